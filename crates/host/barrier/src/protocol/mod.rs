//! The protocol itself. It is what the model check explores, so it holds no statistics.
//!
//! One host has the token, and with it every host's vote, the packets between hosts and the stops to come. Any other
//! host stands still, except between a grant and the vote that answers it. So the holder always knows who may be
//! running, and how early they could act.
//!
//! This file has what every host does, and `holder` what one does with the token. `rounds` and `errands` save messages.

mod errands;
mod holder;
#[cfg(test)]
mod model;
mod rounds;

use crate::{
    Config, Decline, Event, Local, Packet, Position, Stop, Violation, Warp,
    message::{Body, Grant, Letter, News, Standing, Token, Vote, Window},
};
use lockstep_device::{BASE_LATENCY_NS, NEVER, Terms, reach_without_warp};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, mem};

/// The protocol's distances. The model check shrinks them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Tuning {
    pub base_ns: u64,
    /// At the real rate, the clock catches up on at most this much lag.
    pub catch_up_ns: u64,
    /// A host that lacks this many warps, or this many bytes of packets, is sent them unasked.
    pub batch_warps: u64,
    pub batch_bytes: usize,
    /// With more hosts than this, sending each vote to all would take longer than a message's delay.
    pub round_hosts: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            base_ns: BASE_LATENCY_NS,
            catch_up_ns: 1_000_000,
            batch_warps: 1024,
            batch_bytes: 16 << 10,
            round_hosts: 8,
        }
    }
}

/// What the statistics have yet to hear of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Passed {
    pub busy_ns: u64,
    pub transit_ns: u64,
    pub short_gap_ns: u64,
    pub paced_ns: u64,
}

/// Of a stretch of time that passed with no warp, how much was computing, and how much more was a packet's flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Shares {
    pub busy_ns: u64,
    pub transit_ns: u64,
}

impl Shares {
    /// Takes out as much as fits in a stretch of this length.
    pub fn take(&mut self, length_ns: u64) -> Self {
        let busy_ns = self.busy_ns.min(length_ns);
        let transit_ns = self.transit_ns.min(length_ns - busy_ns);
        *self = Self { busy_ns: self.busy_ns - busy_ns, transit_ns: self.transit_ns - transit_ns };
        Self { busy_ns, transit_ns }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Outcome {
    pub declined: Option<Decline>,
    pub warped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Holder(Token),
    /// It has a grant from this host, or from itself in a round, and time has passed in these ways under it.
    Awake {
        holder: usize,
        shares: Shares,
    },
    /// It has voted this, and may have wished since.
    Bound {
        vote: Local,
        has_wished: bool,
        /// Whose errand it is on, and the number of its news.
        errand: Option<(usize, u64)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Protocol {
    me: usize,
    warps: bool,
    tuning: Tuning,
    pub lookahead_ns: u64,
    pub at: Position,
    role: Role,
    local: Local,
    /// What this host's members may do, as of the last step.
    window: Window,
    loan_until_ns: u64,
    /// While time passes at the real rate, where a real clock would be, and the reading that it need not pass.
    pace: Option<(u64, u64)>,
    /// What has yet to go to the token's holder.
    asks: Vec<Stop>,
    packets: Vec<(usize, Packet)>,
    /// How often each host is known to have wished.
    wishes: Vec<u64>,
    /// The warps that some host may lack.
    history: VecDeque<Warp>,
    round: Option<rounds::Round>,
    /// How many have ended.
    rounds: u64,
    /// The number of the last news that it has taken.
    news: u64,
    /// The letters that have overtaken a round or an errand, with their senders.
    early: VecDeque<(usize, Letter)>,
    /// This host's packets, until it is called.
    kept: Vec<Packet>,
    /// What the next step has to tell.
    outcome: Outcome,
    pub events: VecDeque<Event>,
    pub outgoing: VecDeque<(usize, Letter)>,
    pub passed: Passed,
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation(otherwise)) }
}

impl Local {
    /// What keeps a host from warping while its members are idle.
    pub(crate) fn obstacle(&self) -> Option<Decline> {
        [(self.held, Decline::Hold), (self.flushing, Decline::Disk), (self.log_full, Decline::Log)]
            .into_iter()
            .find_map(|(applies, reason)| applies.then_some(reason))
    }

    /// Whether all that it calls for follows from cluster time, so that any host can decide it.
    fn is_plain(&self) -> bool {
        !self.paused && !self.has_input && self.obstacle().is_none()
    }
}

impl Protocol {
    /// The start counts as a stop, at which every host has had a grant from the first.
    pub fn new(config: Config, tuning: Tuning) -> Self {
        let Config { host, hosts, warps, lookahead_ns, start, .. } = config;
        assert!(host < hosts, "a host is one of its cluster's hosts");
        let local = Local { due_ns: start.now_ns, paused: true, ..Local::default() };
        let standing = |host| Standing {
            local,
            granted_ns: (host != 0).then_some(start.now_ns),
            seq: start.seq,
            news: 0,
            wishes: 0,
            packets: Vec::new(),
            packet_bytes: 0,
            on_errand: false,
            arrival_ns: NEVER,
            has_quiet: false,
            lands_ns: 0,
        };
        let token = Token { hosts: (0..hosts).map(standing).collect(), schedule: Vec::new() };
        Self {
            me: host,
            warps,
            tuning,
            lookahead_ns,
            at: start,
            role: if host == 0 { Role::Holder(token) } else { Role::Awake { holder: 0, shares: Shares::default() } },
            local,
            window: Window::default(),
            loan_until_ns: 0,
            pace: None,
            asks: Vec::new(),
            packets: Vec::new(),
            wishes: vec![0; hosts],
            history: VecDeque::new(),
            round: None,
            rounds: 0,
            news: 0,
            early: VecDeque::new(),
            kept: Vec::new(),
            outcome: Outcome::default(),
            events: VecDeque::new(),
            outgoing: VecDeque::new(),
            passed: Passed::default(),
        }
    }

    /// Lets real time pass.
    pub fn elapse(&mut self, real_ns: u64) {
        if let Some((pace_ns, _)) = &mut self.pace {
            *pace_ns = pace_ns.saturating_add(real_ns);
        }
    }

    pub fn step(&mut self, local: Local) -> Outcome {
        self.act(local);
        mem::take(&mut self.outcome)
    }

    fn act(&mut self, local: Local) {
        // `local` says nothing of packets and stops that the owner has yet to take.
        if self.events.iter().any(|event| !matches!(event, Event::Warp(_))) {
            self.local.paused = true;
            return;
        }
        self.local = local;
        match mem::replace(&mut self.role, Role::Bound { vote: local, has_wished: false, errand: None }) {
            Role::Holder(token) => self.decide(token),
            busy @ (Role::Awake { .. } | Role::Bound { errand: Some(_), .. }) if self.terms_of_window().is_some() => {
                self.role = busy;
            }
            Role::Awake { holder, shares } => {
                let (now_ns, wishes) = (self.at.now_ns, self.wishes[self.me]);
                let (packets, asks) = (mem::take(&mut self.packets), mem::take(&mut self.asks));
                let vote = Vote { now_ns, shares, local, wishes, packets, asks };
                if self.round.is_none() {
                    return self.send(holder, Body::Vote(vote));
                }
                self.cast(vote);
                // Its ballot was the last, and it is due again.
                if self.is_awake() {
                    self.act(local);
                }
            }
            Role::Bound { vote, has_wished, errand } => {
                let vote = errand.map_or(vote, |errand| self.end_errand(errand, vote));
                let wishes = !has_wished && (local != vote || local.has_input || !self.asks.is_empty());
                self.role = Role::Bound { vote, has_wished: has_wished || wishes, errand: None };
                if wishes {
                    self.wishes[self.me] += 1;
                    self.others().for_each(|host| self.write_to(host));
                }
            }
        }
    }

    fn send(&mut self, host: usize, body: Body) {
        self.outgoing.push_back((host, Letter { rounds: self.rounds, body }));
    }

    /// Whether this host may act at its reading. One that is bound by its vote may be far behind.
    pub fn is_awake(&self) -> bool {
        !matches!(self.role, Role::Bound { .. })
    }

    /// The terms on which members can run now, if one is due.
    pub fn terms(&self) -> Option<Terms> {
        self.terms_of_window().filter(|_| self.is_called())
    }

    fn is_called(&self) -> bool {
        !matches!(self.role, Role::Bound { errand: None, .. })
    }

    fn terms_of_window(&self) -> Option<Terms> {
        let Local { due_ns, busy_until_ns, flight_until_ns, paused, .. } = self.local;
        let lived_ns = reach_without_warp(self.at.now_ns, busy_until_ns.max(flight_until_ns), self.tuning.base_ns);
        let (limit_ns, covered_ns) = (self.window.limit_ns, self.window.covered_ns.max(lived_ns));
        let (now_ns, loan_until_ns, lookahead_ns) = (self.at.now_ns, self.loan_until_ns, self.lookahead_ns);
        let terms = Terms {
            now_ns,
            limit_ns,
            covered_ns,
            loan_until_ns,
            lookahead_ns,
            next_seq: self.at.seq.saturating_add(1),
        };
        (!paused && due_ns < limit_ns && due_ns <= covered_ns).then_some(terms)
    }

    /// The holder cannot count this host as idle before it says so again.
    pub fn hold_granted(&self) -> bool {
        self.local.held && !matches!(self.role, Role::Bound { vote: Local { held: false, .. }, .. })
    }

    /// Something other than a member keeps the cluster from warping, as far as this host can tell.
    pub fn is_obstructed(&self) -> bool {
        self.local.paused || self.local.obstacle().is_some() || self.pace.is_some()
    }

    /// How much real time may pass before the next step, if nothing arrives.
    pub fn sleep_real_ns(&self) -> Option<u64> {
        let (pace_ns, target_ns) = self.pace.filter(|(pace_ns, target_ns)| pace_ns <= target_ns)?;
        Some((target_ns - pace_ns).saturating_add(1))
    }

    /// Members have lived up to `now_ns`.
    pub fn ran(&mut self, now_ns: u64, mut shares: Shares) {
        let passed_ns = now_ns.saturating_sub(self.at.now_ns);
        let Shares { busy_ns, transit_ns } = shares.take(passed_ns);
        self.at.now_ns += passed_ns;
        if let Role::Awake { shares: total, .. } = &mut self.role {
            total.busy_ns += busy_ns;
            total.transit_ns += transit_ns;
            return;
        }
        self.passed.busy_ns += busy_ns;
        if self.pace.is_some() {
            self.passed.paced_ns += passed_ns - busy_ns;
        } else {
            self.passed.transit_ns += transit_ns;
            self.passed.short_gap_ns += passed_ns - busy_ns - transit_ns;
        }
    }

    /// Applies a warp and has it logged. Returns false if it does not follow from the present position.
    #[must_use]
    pub fn apply(&mut self, warp: Warp) -> bool {
        let Some(after) = self.at.after(warp) else { return false };
        self.at = after;
        self.events.push_back(Event::Warp(warp));
        if self.wishes.len() > 1 {
            self.history.push_back(warp);
        }
        true
    }

    pub fn send_packet(&mut self, host: usize, packet: Packet) {
        assert!(host != self.me && self.is_called(), "only a host that has been called sends, and only to others");
        self.packets.push((host, packet));
    }

    /// Sends a peer a message that says nothing new.
    pub fn write_to(&mut self, host: usize) {
        self.send(host, Body::Wish(self.wishes[self.me]));
    }

    pub fn ask_stop(&mut self, stop: Stop) {
        self.asks.push(stop);
    }

    pub fn receive(&mut self, from: usize, letter: Letter) -> Result<(), Violation> {
        require(from < self.wishes.len() && from != self.me, "no such host")?;
        if let Body::Wish(_) | Body::Noted(..) = letter.body {
            return self.obey(from, letter.body);
        }
        require(letter.rounds >= self.rounds, "a message from a past round")?;
        require(letter.body.news().is_none_or(|news| news.number > self.news), "old news")?;
        self.early.push_back((from, letter));
        while let Some(place) = self.early.iter().position(|(_, letter)| self.is_timely(letter))
            && let Some((from, letter)) = self.early.remove(place)
        {
            self.obey(from, letter.body)?;
        }
        Ok(())
    }

    fn is_timely(&self, letter: &Letter) -> bool {
        letter.rounds == self.rounds
            && matches!(letter.body, Body::Ballot { .. }) == self.round.is_some()
            && letter.body.news().is_none_or(|news| news.number == self.news + 1)
    }

    fn obey(&mut self, from: usize, body: Body) -> Result<(), Violation> {
        match body {
            Body::Wish(count) => self.wishes[from] = self.wishes[from].max(count),
            Body::Vote(vote) => self.count_vote(from, vote)?,
            Body::Ballot { vote, needs_holder } => self.count_ballot(from, vote, needs_holder)?,
            Body::Noted(number, vote) => self.take_noted(from, number, vote),
            Body::Grant(news, Grant { window, stops }) => {
                self.catch_up(news)?;
                self.check_stops(&stops)?;
                self.wake(Role::Awake { holder: from, shares: Shares::default() }, window);
                self.events.extend(stops.into_iter().map(Event::Stopped));
            }
            Body::Errand(news, window) => {
                self.catch_up(news)?;
                require(window.limit_ns <= self.at.now_ns, "an errand into the future")?;
                if let Role::Bound { vote, has_wished, .. } = self.role {
                    self.wake(Role::Bound { vote, has_wished, errand: Some((from, self.news)) }, window);
                }
            }
            Body::Token(news, token) => {
                self.catch_up(news)?;
                self.check_token(&token)?;
                self.wake(Role::Holder(token), Window::default());
            }
            Body::Copy(news, token, stops) => {
                self.catch_up(news)?;
                self.check_token(&token)?;
                self.check_stops(&stops)?;
                self.begin_round(token, stops);
            }
        }
        Ok(())
    }

    fn check_stops(&self, stops: &[Stop]) -> Result<(), Violation> {
        require(stops.iter().all(|stop| stop.at_ns == self.at.now_ns), "a stop away from the reading")
    }

    fn check_token(&self, token: &Token) -> Result<(), Violation> {
        let is_whole = token.hosts.len() == self.wishes.len() && token.hosts[self.me].packets.is_empty();
        let stands = |host: &Standing| host.is_still() && host.seq <= self.at.seq;
        require(is_whole && token.hosts.iter().all(stands), "a malformed token")?;
        require(token.schedule.iter().all(|stop| stop.at_ns >= self.at.now_ns), "a stop in the past")
    }

    fn catch_up(&mut self, news: News) -> Result<(), Violation> {
        require(!self.is_awake(), "a call to a host that has not voted")?;
        self.news = news.number;
        for warp in news.warps {
            require(self.apply(warp), "a warp out of order")?;
        }
        require(news.common_seq <= self.at.seq, "a warp is missing")?;
        require(news.now_ns >= self.at.now_ns, "a clock that went back")?;
        self.at.now_ns = news.now_ns;
        self.forget_warps(news.common_seq);
        self.kept.extend(news.packets);
        Ok(())
    }

    /// Answers a call: the members get their packets, and this window.
    fn wake(&mut self, role: Role, window: Window) {
        self.events.extend(self.kept.drain(..).map(Event::Packet));
        (self.role, self.window, self.loan_until_ns) = (role, window, 0);
    }

    fn forget_warps(&mut self, common_seq: u64) {
        while self.history.pop_front_if(|warp| warp.seq <= common_seq).is_some() {}
    }
}
