//! The protocol itself. It is what the model check explores, so it holds no statistics.
//!
//! This file keeps the clock. `exchange` builds and reads messages, `voter` is what a host does
//! while another decides, and `decider` is what it does with the token.

mod decider;
mod exchange;
mod ledger;
#[cfg(test)]
mod model;
mod voter;

use crate::{
    Config, Decline, Event, LAG_NS, Local, Mode, Packet, Position, STALL_NS, Warp,
    message::{Call, Round, Schedule, Stop},
};
use exchange::Peer;
use ledger::Ledger;
use lockstep_device::NEVER;
use std::collections::VecDeque;

/// The protocol's distances. The model check shrinks them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tuning {
    pub lag_ns: u64,
    pub stall_ns: u64,
    /// A running host reports, and gets a new limit, after this much progress.
    pub stride_ns: u64,
    /// A host does not vote with a timer this near, since the release would take longer.
    pub patience_ns: u64,
    /// A shorter gap is waited out.
    pub least_gap_ns: u64,
    /// A host that lacks this many warps is sent them unasked, and confirms them.
    pub batch_warps: u64,
    /// Warps stop while a host has this many unconfirmed.
    pub window_warps: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            lag_ns: LAG_NS,
            stall_ns: STALL_NS,
            stride_ns: LAG_NS / 4,
            patience_ns: 30_000,
            least_gap_ns: 1_000,
            batch_warps: 1024,
            window_warps: 16 * 1024,
        }
    }
}

/// What a step found, for the statistics.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outcome {
    /// Every member is known to have been idle up to this step, and remote ones since this time.
    pub all_idle_since_ns: Option<u64>,
    pub declined: Option<Decline>,
    pub warped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Protocol {
    me: usize,
    mode: Mode,
    pub tuning: Tuning,
    pub at: Position,
    /// Where a stock clock would be. The reading follows it, but halts at each timer until it is served.
    pace_ns: u64,
    /// The highest reading of any peer. The cluster has lived through it, so the reading follows it too.
    heard_ns: u64,
    /// The highest limit that a decider has published. No stop is ever put below it.
    limit_ns: u64,
    local: Local,
    /// This host has voted, and no call has come since.
    bound: bool,
    /// The reading from which progress is counted toward the next report.
    reported_ns: u64,
    round: Round,
    has_token: bool,
    /// Current only while this host has the token.
    schedule: Schedule,
    asks: Vec<Stop>,
    /// The start counts as a stop.
    stops_reached: u64,
    stops_passed: u64,
    /// As the decider: some host may not be ready to go on from the last stop.
    stopped: bool,
    ledger: Ledger,
    /// Reports have come that the decider may lack.
    must_relay: bool,
    peers: Vec<Peer>,
    /// The warps after `common_seq`, which some peer may lack.
    history: VecDeque<Warp>,
    common_seq: u64,
    /// Packets from peers that are ahead, by stamp.
    early: VecDeque<Packet>,
    pub events: VecDeque<Event>,
    /// Copied into reports.
    pub free_since_real_ns: i64,
}

impl Protocol {
    pub fn new(config: Config, tuning: Tuning) -> Self {
        let Config { host, hosts, mode, start, .. } = config;
        assert!(host < hosts, "a host is one of its cluster's hosts");
        Self {
            me: host,
            mode,
            tuning,
            at: start,
            pace_ns: start.now_ns,
            heard_ns: start.now_ns,
            limit_ns: start.now_ns,
            local: Local { paused: true, ..Local::default() },
            bound: false,
            reported_ns: start.now_ns,
            round: Round::default(),
            has_token: host == 0,
            schedule: Schedule::default(),
            asks: Vec::new(),
            stops_reached: 1,
            stops_passed: 0,
            stopped: host == 0,
            ledger: Ledger::new(host, hosts, start),
            must_relay: false,
            peers: vec![Peer::new(hosts, start); hosts],
            history: VecDeque::new(),
            common_seq: start.seq,
            early: VecDeque::new(),
            events: VecDeque::new(),
            free_since_real_ns: 0,
        }
    }

    /// Lets real time pass. What passes at the limit, under a vote or in a stall is dropped.
    pub fn elapse(&mut self, real_ns: u64) {
        if !self.bound {
            let served_ns = if self.local.busy { self.at.now_ns } else { self.next_timer_ns().max(self.at.now_ns) };
            let most_ns = served_ns.saturating_add(self.tuning.stall_ns).min(self.hard_limit_ns());
            self.pace_ns = self.pace_ns.saturating_add(real_ns).min(most_ns).max(self.at.now_ns);
        }
    }

    pub fn step(&mut self, local: Local) -> Outcome {
        self.local = local;
        let unseen_stop = self.events.iter().any(|event| matches!(event, Event::Stopped { .. }));
        if !local.paused && !unseen_stop {
            self.stops_passed = self.stops_reached;
        }
        self.local.busy |= unseen_stop || self.events.iter().any(|event| matches!(event, Event::Packet(_)));
        let was_idle = self.idle();
        self.advance();
        if self.has_token { self.decide(was_idle) } else { self.follow() }
    }

    /// Moves the reading toward the stock clock and the peers, without passing a timer.
    fn advance(&mut self) {
        if !self.bound {
            let target_ns = self.pace_ns.max(self.heard_ns).min(self.next_timer_ns()).min(self.hard_limit_ns());
            self.at.now_ns = self.at.now_ns.max(target_ns);
            self.pace_ns = self.pace_ns.max(self.at.now_ns);
            self.deliver_due();
        }
    }

    fn deliver_due(&mut self) {
        while let Some(packet) = self.early.pop_front_if(|packet| packet.sent_ns <= self.at.now_ns) {
            self.events.push_back(Event::Packet(packet));
            self.local.busy = true;
        }
    }

    fn idle(&self) -> bool {
        !self.local.busy && self.local.deadline_ns > self.at.now_ns
    }

    /// What keeps this host from warping while its members are idle.
    pub fn obstacle(&self) -> Option<Decline> {
        let Local { held, flushing, log_full, .. } = self.local;
        [(held, Decline::Hold), (flushing, Decline::Disk), (log_full, Decline::Log)]
            .into_iter()
            .find_map(|(applies, reason)| applies.then_some(reason))
    }

    /// This host has nothing to do before its next timer, and nothing against a warp.
    fn willing(&self) -> bool {
        self.idle() && self.obstacle().is_none() && self.early.is_empty() && self.asks.is_empty()
    }

    /// The next reading at which this host has something to do.
    fn next_timer_ns(&self) -> u64 {
        let packet_ns = self.early.front().map_or(NEVER, |packet| packet.sent_ns);
        self.local.deadline_ns.min(packet_ns).min(self.next_release_ns())
    }

    fn hard_limit_ns(&self) -> u64 {
        // While all others are bound, only the decider's own clock moves, and it need not publish a limit.
        let quiet_until_ns = (self.has_token && !self.stopped).then(|| self.ledger.quiet_until_ns()).flatten();
        quiet_until_ns.map_or(self.limit_ns, |until_ns| self.limit_above(until_ns).max(self.limit_ns))
    }

    /// The highest reading that a turn may reach.
    pub fn turn_limit_ns(&self) -> u64 {
        if self.bound { self.at.now_ns } else { self.hard_limit_ns().min(self.next_release_ns()) }
    }

    pub fn may_run(&self) -> bool {
        self.at.now_ns < self.turn_limit_ns()
    }

    /// No decider can count this host as idle before it says so again, and it is at the cluster's time.
    pub fn hold_granted(&self) -> bool {
        self.local.held && !self.bound && self.at.now_ns >= self.heard_ns
    }

    /// The cluster waits at a stop, as far as this host can tell.
    pub fn at_stop(&self) -> bool {
        self.stopped || self.stops_passed < self.stops_reached
    }

    /// How much real time may pass before the next step, if nothing arrives.
    pub fn sleep_real_ns(&self) -> Option<u64> {
        let limit_ns = self.hard_limit_ns();
        if self.bound || self.at.now_ns >= limit_ns {
            return None;
        }
        let duty_ns = if self.has_token { NEVER } else { self.next_report_ns() };
        let wake_ns = self.next_timer_ns().min(limit_ns).min(duty_ns);
        (wake_ns != NEVER).then(|| wake_ns.saturating_sub(self.pace_ns.max(self.heard_ns)))
    }

    /// A member ran until `now_ns`.
    pub fn ran(&mut self, now_ns: u64) {
        self.at.now_ns = self.at.now_ns.max(now_ns);
        self.local.busy = true;
        if self.has_token {
            self.publish_limit();
        }
    }

    /// Applies a warp and has it logged. Returns false if it does not follow from the present position.
    #[must_use]
    pub fn apply(&mut self, warp: Warp) -> bool {
        let Some(after) = self.at.after(warp) else { return false };
        self.at = after;
        self.events.push_back(Event::Warp(warp));
        if self.peers.len() > 1 {
            self.history.push_back(warp);
        }
        true
    }

    pub fn send_packet(&mut self, host: usize, mut packet: Packet) {
        assert!(host != self.me && !self.bound, "only a running host sends, and only to others");
        packet.sent_ns = packet.sent_ns.min(self.at.now_ns);
        self.call(host, Call::Packet(packet));
    }

    pub fn ask_stop(&mut self, stop: Stop) {
        self.asks.push(stop);
    }

    /// The latest moment at which another host had a reason not to warp.
    pub fn peers_free_since_real_ns(&self) -> Option<i64> {
        self.ledger.others().map(|report| report.free_since_real_ns).max()
    }

    fn other_hosts(&self) -> impl Iterator<Item = usize> + use<> {
        let me = self.me;
        (0..self.peers.len()).filter(move |&host| host != me)
    }
}
