//! The protocol's face to the agent, where real time comes in and measurements are taken.

use crate::{
    Config, Event, LAG_NS, Lie, Local, Message, Mode, Packet, Position, STALL_NS, Stats, Violation,
    message::{Call, Stop},
    meter::{Meter, OpenPause},
    protocol::{Protocol, Tuning},
    skew::Skew,
    turn,
};
use lockstep_device::{Grant, WarpRecord, Yield};

/// The real time of one turn, unless the agent sets another.
const LEASE_NS: u64 = 1_000_000;
/// A peer that nothing wakes gets its warps this long after they happen, in real time.
const SHARE_AFTER_NS: u64 = 100_000_000;

/// One host's share of a cluster's clock. The crate's page says how to drive it.
#[derive(Debug)]
pub struct Barrier {
    config: Config,
    protocol: Protocol,
    meter: Meter,
    skews: Vec<Skew>,
    /// The latest real time that the owner has given.
    real_ns: u64,
    received_real_ns: i64,
    share_at_real_ns: Option<u64>,
    /// At the last step, something other than a member kept this host from warping.
    obstructed: bool,
    /// The last step warped, so the time until the next is the cost of logging.
    just_warped: bool,
    loaned: Vec<WarpRecord>,
}

impl Barrier {
    /// The cluster starts as if at a stop: time begins once no host is [`Local::paused`].
    pub fn new(config: Config, real_ns: u64) -> Self {
        Self {
            config,
            protocol: Protocol::new(config, Tuning::default()),
            meter: Meter::starting_at(config.start.now_ns),
            skews: vec![Skew::default(); config.hosts],
            real_ns,
            received_real_ns: i64::MIN,
            share_at_real_ns: None,
            obstructed: true,
            just_warped: false,
            loaned: Vec::new(),
        }
    }

    fn elapse(&mut self, real_ns: u64) {
        let elapsed_ns = real_ns.saturating_sub(self.real_ns);
        self.real_ns += elapsed_ns;
        self.protocol.elapse(elapsed_ns);
        if std::mem::take(&mut self.just_warped) && self.config.flush_before_resume {
            // A running median, so that one slow flush changes little.
            let gap_ns = &mut self.protocol.tuning.least_gap_ns;
            *gap_ns = if elapsed_ns > *gap_ns { *gap_ns + *gap_ns / 8 } else { *gap_ns - *gap_ns / 9 };
            *gap_ns = (*gap_ns).clamp(Tuning::default().least_gap_ns, LAG_NS);
        }
    }

    pub fn receive(&mut self, real_ns: u64, from: usize, mut message: Message) -> Result<(), Violation> {
        self.elapse(real_ns);
        let (timing, real_ns) = (message.timing, self.real_ns.cast_signed());
        let skew_ns = self.skews.get_mut(from).ok_or(Violation("no such host"))?.observe(real_ns, timing);
        for report in &mut message.reports {
            report.free_since_real_ns = report.free_since_real_ns.saturating_add(skew_ns).min(real_ns);
        }
        if let Some(since_real_ns) = timing.paused_since_real_ns {
            let since_real_ns = since_real_ns.saturating_add(skew_ns);
            self.meter.open(OpenPause { since_real_ns, crosses_hosts: true }, real_ns);
        }
        self.received_real_ns = real_ns;
        let has_token = message.calls.iter().any(|call| matches!(call, Call::Token(_)));
        self.protocol.receive(from, message)?;
        if skew_ns != 0 && self.skews[from].owes_echo(real_ns) {
            self.protocol.write_to(from);
        }
        if has_token {
            // The stock clock ran on while the token travelled, so passing it never loses time.
            let transit_ns = real_ns.saturating_sub(timing.sent_real_ns.saturating_add(skew_ns));
            self.protocol.elapse(u64::try_from(transit_ns).unwrap_or(0).min(STALL_NS));
        }
        Ok(())
    }

    /// Moves the clock, and votes or warps if it can.
    pub fn step(&mut self, real_ns: u64, local: Local) {
        self.elapse(real_ns);
        let real_ns = self.real_ns.cast_signed();
        if self.obstructed {
            self.protocol.free_since_real_ns = real_ns;
        }
        let local_idle = !local.busy && local.deadline_ns > self.now_ns();
        let outcome = self.protocol.step(local);
        self.obstructed = self.protocol.obstacle().is_some() || self.protocol.at_stop();
        self.meter.stepped(outcome, self.protocol.at.now_ns, local_idle);
        if outcome.warped {
            let own_real_ns = self.protocol.free_since_real_ns;
            let since_real_ns = self.protocol.peers_free_since_real_ns().unwrap_or(own_real_ns).max(own_real_ns);
            let crosses_hosts = self.received_real_ns >= since_real_ns;
            self.meter.open(OpenPause { since_real_ns, crosses_hosts }, real_ns);
            self.just_warped = true;
        } else if self.obstructed {
            self.meter.close_pause(real_ns);
        }
        self.share_warps_if_due();
    }

    fn share_warps_if_due(&mut self) {
        if !self.protocol.withholds_warps() {
            self.share_at_real_ns = None;
        } else if *self.share_at_real_ns.get_or_insert(self.real_ns + SHARE_AFTER_NS) <= self.real_ns {
            self.share_at_real_ns = None;
            self.protocol.share_warps();
        }
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.protocol.events.pop_front()
    }

    /// The next message and the host that it is for.
    pub fn next_message(&mut self) -> Option<(usize, Message)> {
        let (host, mut message) = self.protocol.next_message()?;
        // If the warp woke no member here, the pause ends where this message wakes one.
        let wakes = message.calls.iter().any(|call| matches!(call, Call::Packet(_) | Call::Token(_)));
        let handed_on = self.meter.open_pause.take_if(|_| wakes);
        message.timing = self.skews[host].stamp(self.real_ns.cast_signed());
        message.timing.paused_since_real_ns = handed_on.map(|pause| pause.since_real_ns);
        Some((host, message))
    }

    /// When to step again if nothing else happens. It may be in the past.
    pub fn wake_at_real_ns(&self) -> Option<u64> {
        let clock_real_ns = self.protocol.sleep_real_ns().map(|sleep_ns| self.real_ns.saturating_add(sleep_ns));
        clock_real_ns.into_iter().chain(self.share_at_real_ns).min()
    }

    /// Whether a program may run, or a packet be sent, before the next step.
    pub fn may_run(&self) -> bool {
        self.protocol.may_run()
    }

    /// Whether [`Local::held`] is in force: no warp can begin on any host until it is cleared.
    pub fn hold_granted(&self) -> bool {
        self.protocol.hold_granted()
    }

    /// The terms of a turn that starts now. The agent may lower the limit and set the lease and the grace.
    ///
    /// `lend_until_ns` is the earliest local timer that is not this member's own,
    /// or zero if another local member is busy.
    pub fn grant(&self, lend_until_ns: u64) -> Grant {
        let Position { now_ns, seq, offset_ns } = self.protocol.at;
        let lends = lend_until_ns > 0 && !self.config.flush_before_resume;
        Grant {
            start_ns: now_ns,
            limit_ns: self.protocol.turn_limit_ns(),
            lease_ns: LEASE_NS,
            grace_ns: 0,
            packet_lag_ns: STALL_NS,
            loan_until_ns: if lends { self.protocol.loan_until_ns().min(lend_until_ns) } else { 0 },
            slack_ns: if let Mode::Slack { late_ns } = self.config.mode { late_ns } else { 0 },
            least_gap_ns: self.protocol.tuning.least_gap_ns,
            next_seq: seq.saturating_add(1),
            offset_ns,
            ..Grant::default()
        }
    }

    /// Checks how a turn ended and adopts its clock. Its loaned warps become events.
    pub fn end_turn(
        &mut self,
        grant: &Grant,
        end: &Yield,
        read_slot: impl Fn(usize) -> Option<WarpRecord>,
    ) -> Result<(), Lie> {
        turn::check(grant, end, read_slot, &mut self.loaned)?;
        for &record in &self.loaned {
            assert!(self.protocol.apply(turn::warp_of(record)), "the barrier moved during a turn");
            self.meter.stats.pauses.record(record.pause_ns);
        }
        if grant.loan_until_ns > 0 {
            self.meter.stats.idle_ns += end.idle_ns.min(end.now_ns - grant.start_ns);
        }
        self.protocol.ran(end.now_ns);
        self.protocol.free_since_real_ns = end.host_yielded_ns.cast_signed();
        self.meter.ran(end.host_woke_ns.cast_signed(), end.now_ns);
        Ok(())
    }

    /// Sends a packet to another host. The last step must have left [`may_run`](Self::may_run) true.
    pub fn send_packet(&mut self, host: usize, packet: Packet) {
        self.protocol.send_packet(host, packet);
    }

    /// Asks every host to stop at `at_ns`, or as soon after it as all can, and to see `payload` there.
    ///
    /// The time is exact if it is asked for before the cluster starts or during a stop, before this
    /// host steps with [`Local::paused`] clear, or at least [`LAG_NS`] and a round trip ahead.
    pub fn ask_stop(&mut self, at_ns: u64, payload: Vec<u8>) {
        self.protocol.ask_stop(Stop { at_ns, payload });
    }

    pub fn now_ns(&self) -> u64 {
        self.protocol.at.now_ns
    }

    /// A host whose members are idle may be behind the others, except at a stop.
    pub fn position(&self) -> Position {
        self.protocol.at
    }

    pub fn stats(&self) -> &Stats {
        &self.meter.stats
    }
}
