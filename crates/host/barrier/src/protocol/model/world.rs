//! A small cluster round the shipping [`Protocol`]: hosts with one member each, their logs, and streams that delay at will.
//!
//! The world sees everything at once, so it can judge each act against the promises.

use crate::{
    Config, Event, Local, Packet, Position, Stop, Warp,
    message::{Body, Letter},
    protocol::{Protocol, Tuning},
    window::warp_of,
};
use lockstep_device::{Hearing, NEVER, Rest, Terms, TurnKind, Window};
use std::collections::VecDeque;

pub const LATE_PACKET: &str = "a packet came after its time";
pub const BASE_NS: u64 = 2;
/// How far ahead a member sets its next timer, and how long it computes or flushes.
const SLEEP_NS: u64 = 5;
const LAST_STOP: &[u8] = b"end";
/// The cluster stays at this stop until another, which the first host asks for there.
const PAUSE: &[u8] = b"pause";

/// The host at which a client asked for this stop, and how many were left to ask for.
fn caller_of(stop: &Stop) -> Option<[u8; 2]> {
    stop.payload.last_chunk().copied().filter(|_| stop.rank == Stop::AT_ONCE)
}

/// How many of each optional act the world may still make.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub packets: u8,
    pub acks: u8,
    pub timers: u8,
    pub charges: u8,
    pub flushes: u8,
    pub guest_stops: u8,
    pub holds: u8,
    pub inputs: u8,
    pub stops: u8,
    /// Those stops are pauses.
    pub pauses: bool,
    /// Times that the holder finds it has kept warps to itself for long enough.
    pub shares: u8,
    pub crashes: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Scenario {
    pub warps: bool,
    /// Clusters of many hosts have none.
    pub rounds: bool,
    /// Each host's first timer.
    pub timers_ns: Vec<u64>,
    pub end_ns: u64,
    pub latency_ns: u64,
    /// Above the latency it breaks the protocol, to show that the check can fail.
    pub lookahead_ns: u64,
    pub budget: Budget,
}

/// What a member does when it is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Nothing,
    /// It then awaits acknowledgements, until it next runs.
    Send(usize),
    /// It also sleeps, if it has no timer.
    Acknowledge(usize),
    /// It sets a timer that an acknowledgement would cancel.
    Expect,
    /// It also warps to its new timer, if it has a loan.
    Sleep,
    Compute,
    Flush,
    AskStop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Deliver {
        from: usize,
        to: usize,
    },
    Step(usize),
    Run(usize, Deed),
    /// Real time passes for a host that keeps to the real rate.
    Wait(usize),
    Hold(usize),
    Release(usize),
    Input(usize),
    AskStop(usize),
    Share(usize),
    /// The agent dies. What it has sent may or may not be delivered.
    Crash(usize),
    /// It dies in a step, having logged its warp and sent nothing.
    CrashInStep(usize),
}

/// What a quiet acknowledgement does to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Effect {
    Nothing,
    CancelsTimer,
    Wakes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Host {
    protocol: Protocol,
    /// Something has happened since its last step. An agent steps for nothing else.
    stirred: bool,
    gone: bool,
    timer_ns: u64,
    busy_until_ns: u64,
    flushing: bool,
    held: bool,
    has_input: bool,
    paused: bool,
    arrivals_ns: Vec<u64>,
    acks_ns: Vec<u64>,
    ack_effect: Effect,
    /// Its member has done nothing at or after this time.
    front_ns: u64,
    logged: usize,
    stops_seen: usize,
}

impl Host {
    fn has_taken_off(&self, arrival_ns: u64) -> bool {
        arrival_ns - BASE_NS < self.protocol.at.now_ns
    }

    /// A packet that has yet to begin its flight is a timer.
    fn due_ns(&self) -> u64 {
        let due_ns = |&at_ns: &u64| if self.has_taken_off(at_ns) { at_ns } else { at_ns - BASE_NS };
        let acks =
            self.acks_ns.iter().filter(|at_ns| self.ack_effect != Effect::Nothing || !self.has_taken_off(**at_ns));
        self.arrivals_ns.iter().chain(acks).map(due_ns).fold(self.timer_ns, u64::min)
    }

    /// Whether it is due only to cancel its timer.
    fn only_notes(&self) -> bool {
        let due_ns = self.due_ns();
        let has_more = self.timer_ns == due_ns || self.arrivals_ns.contains(&due_ns);
        self.ack_effect == Effect::CancelsTimer && self.acks_ns.contains(&due_ns) && !has_more
    }

    fn local(&self) -> Local {
        let Self { busy_until_ns, has_input, flushing, held, paused, .. } = *self;
        let mut local =
            Local { due_ns: self.due_ns(), busy_until_ns, has_input, flushing, held, paused, ..Local::default() };
        local.flight_until_ns =
            self.acks_ns.iter().copied().filter(|at_ns| self.has_taken_off(*at_ns)).fold(0, u64::max);
        local.due_may_lapse = self.ack_effect == Effect::CancelsTimer && local.due_ns == self.timer_ns;
        if self.ack_effect == Effect::Wakes {
            local.awaiting.insert(0);
        }
        local
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    scenario: Scenario,
    hosts: Vec<Host>,
    /// By sender, then receiver.
    streams: Vec<Vec<VecDeque<Letter>>>,
    /// The arrival of each packet that no member has had yet.
    in_transit_ns: Vec<u64>,
    /// That of every acknowledgement so far.
    acks_ns: Vec<u64>,
    pub has_had_errand: bool,
    pub warps: Vec<Warp>,
    stops: Vec<Stop>,
    pub crashed: bool,
    pub broken: Option<&'static str>,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        let count = scenario.timers_ns.len();
        let round_hosts = if scenario.rounds { count } else { 0 };
        let tuning = Tuning { base_ns: BASE_NS, catch_up_ns: 1, batch_warps: 2, batch_bytes: 2, round_hosts };
        let host = |(host, &timer_ns)| {
            let (warps, lookahead_ns, start) = (scenario.warps, scenario.lookahead_ns, Position::default());
            let config = Config { host, hosts: count, warps, lookahead_ns, flush_before_resume: false, start };
            Host {
                protocol: Protocol::new(config, tuning),
                stirred: true,
                gone: false,
                timer_ns,
                busy_until_ns: 0,
                flushing: false,
                held: false,
                has_input: false,
                paused: false,
                arrivals_ns: Vec::new(),
                acks_ns: Vec::new(),
                ack_effect: Effect::Nothing,
                front_ns: 0,
                logged: 0,
                stops_seen: 0,
            }
        };
        let mut hosts: Vec<_> = scenario.timers_ns.iter().enumerate().map(host).collect();
        hosts[0].protocol.ask_stop(Stop { at_ns: scenario.end_ns, rank: 0, payload: LAST_STOP.to_vec() });
        Self {
            scenario: scenario.clone(),
            hosts,
            streams: vec![vec![VecDeque::new(); count]; count],
            in_transit_ns: Vec::new(),
            acks_ns: Vec::new(),
            has_had_errand: false,
            warps: Vec::new(),
            stops: Vec::new(),
            crashed: false,
            broken: None,
        }
    }

    pub fn finished(&self) -> bool {
        self.hosts.iter().all(|host| host.gone) && !self.crashed
    }

    pub fn has_had_round(&self) -> bool {
        self.hosts.iter().any(|host| host.protocol.rounds > 0)
    }

    pub fn has_overtaken_errand(&self) -> bool {
        let is_ahead = |host: &Host| {
            let mut news = host.protocol.early.iter().filter_map(|(_, letter)| letter.body.news());
            news.any(|news| news.number > host.protocol.news + 1)
        };
        self.hosts.iter().any(is_ahead)
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(otherwise));
    }

    pub fn acts(&self, acts: &mut Vec<Act>) {
        let budget = self.scenario.budget;
        for (at, host) in self.hosts.iter().enumerate().filter(|(_, host)| !host.gone && self.broken.is_none()) {
            let others = (0..self.hosts.len()).filter(|other| *other != at);
            let waiting = others.clone().filter(|from| !self.streams[*from][at].is_empty());
            acts.extend(waiting.map(|from| Act::Deliver { from, to: at }));
            let runs = !host.stirred && host.protocol.terms().is_some();
            let decides = runs && !host.only_notes();
            let is_free = decides && [host.due_ns(), NEVER].contains(&host.timer_ns);
            acts.extend(
                others.clone().filter(|_| decides && budget.acks > 0).map(|to| Act::Run(at, Deed::Acknowledge(to))),
            );
            acts.extend(others.filter(|_| decides && budget.packets > 0).map(|to| Act::Run(at, Deed::Send(to))));
            let possible = [
                (host.stirred, Act::Step(at)),
                (runs, Act::Run(at, Deed::Nothing)),
                (is_free && budget.timers > 0, Act::Run(at, Deed::Sleep)),
                (is_free && budget.timers > 0 && budget.acks > 0, Act::Run(at, Deed::Expect)),
                (is_free && budget.charges > 0, Act::Run(at, Deed::Compute)),
                (is_free && budget.flushes > 0, Act::Run(at, Deed::Flush)),
                (decides && budget.guest_stops > 0, Act::Run(at, Deed::AskStop)),
                (!host.stirred && !runs && host.protocol.sleep_real_ns().is_some(), Act::Wait(at)),
                (!host.held && budget.holds > 0, Act::Hold(at)),
                (host.held && host.protocol.hold_granted(), Act::Release(at)),
                (budget.inputs > 0, Act::Input(at)),
                (budget.stops > 0, Act::AskStop(at)),
                (budget.shares > 0 && host.protocol.withholds_warps(), Act::Share(at)),
                (budget.crashes > 0, Act::Crash(at)),
                (budget.crashes > 0 && host.stirred, Act::CrashInStep(at)),
            ];
            acts.extend(possible.into_iter().filter_map(|(is_possible, act)| is_possible.then_some(act)));
        }
    }

    pub fn apply(&mut self, act: Act) {
        let before: Vec<_> = self.hosts.iter().map(|host| host.protocol.at.now_ns).collect();
        self.act(act);
        let forward = self.hosts.iter().zip(before).all(|(host, before_ns)| host.protocol.at.now_ns >= before_ns);
        self.require(forward, "a clock went back");
    }

    fn act(&mut self, act: Act) {
        let budget = &mut self.scenario.budget;
        let at = match act {
            Act::Step(at) => return self.step(at, true),
            Act::Deliver { from, to } => {
                let body = self.streams[from][to].pop_front().expect("only what waits is delivered");
                let obeyed = self.hosts[to].protocol.receive(from, body);
                self.require(obeyed.is_ok(), obeyed.err().map_or("", |violation| violation.0));
                // The last ballot of a round decides its warp, so that is when it is judged.
                self.hosts[to].stirred = true;
                while let Some(Event::Warp(warp)) =
                    self.hosts[to].protocol.events.pop_front_if(|event| matches!(event, Event::Warp(_)))
                {
                    self.log(to, warp);
                }
                to
            }
            Act::Run(at, deed) => (self.run(at, deed), at).1,
            Act::Wait(at) => (self.hosts[at].protocol.elapse(BASE_NS), at).1,
            Act::Hold(at) => (budget.holds -= 1, self.hosts[at].held = true, at).2,
            Act::Release(at) => (self.hosts[at].held = false, at).1,
            Act::Input(at) => (budget.inputs -= 1, self.hosts[at].has_input = true, at).2,
            Act::Share(at) => (budget.shares -= 1, self.hosts[at].protocol.share_warps(), at).2,
            Act::AskStop(at) => {
                budget.stops -= 1;
                let payload = [if budget.pauses { PAUSE } else { b"" }, &[at as u8, budget.stops]].concat();
                self.hosts[at].protocol.ask_stop(Stop { at_ns: 0, rank: Stop::AT_ONCE, payload });
                at
            }
            Act::Crash(at) | Act::CrashInStep(at) => {
                budget.crashes -= 1;
                if act == Act::CrashInStep(at) {
                    self.step(at, false);
                }
                (self.hosts[at].gone, self.crashed) = (true, true);
                at
            }
        };
        self.hosts[at].stirred = true;
    }

    fn step(&mut self, at: usize, sends: bool) {
        let host = &mut self.hosts[at];
        if host.protocol.is_awake() && std::mem::take(&mut host.has_input) {
            host.arrivals_ns.push(host.protocol.at.now_ns.max(BASE_NS));
            self.in_transit_ns.push(host.protocol.at.now_ns.max(BASE_NS));
        }
        let before = host.local();
        host.protocol.step(before);
        host.stirred = host.local() != before;
        self.take_events(at);
        while let Some((to, body)) = self.hosts[at].protocol.outgoing.pop_front().filter(|_| sends) {
            self.streams[at][to].push_back(body);
        }
    }

    fn take_events(&mut self, at: usize) {
        while let Some(event) = self.hosts[at].protocol.events.pop_front() {
            match event {
                Event::Warp(warp) => self.log(at, warp),
                Event::Packet(packet) => {
                    self.require(packet.arrival_ns >= self.hosts[at].front_ns, LATE_PACKET);
                    self.require(!packet.bytes.is_empty(), "a packet lost its bytes");
                    let host = &mut self.hosts[at];
                    if packet.is_quiet { &mut host.acks_ns } else { &mut host.arrivals_ns }.push(packet.arrival_ns);
                    host.stirred = true;
                }
                Event::Stopped(stop) => self.stop(at, stop),
            }
        }
    }

    fn log(&mut self, at: usize, warp: Warp) {
        let nth = self.hosts[at].logged;
        self.hosts[at].logged += 1;
        if let Some(known) = self.warps.get(nth) {
            return self.require(*known == warp, "two logs differ");
        }
        self.warps.push(warp);
        let flies = self.in_transit_ns.iter().any(|arrival_ns| arrival_ns - BASE_NS < warp.to_ns);
        let passes = |arrival_ns: &u64| arrival_ns - BASE_NS < warp.to_ns && *arrival_ns > warp.from_ns;
        self.require(!flies && !self.acks_ns.iter().any(passes), "a warp passed a packet in flight");
        for host in self.hosts.clone() {
            self.require(host.front_ns <= warp.from_ns, "a warp began below a reading");
            self.require(host.timer_ns > warp.to_ns, "a warp passed a timer");
            self.require(host.busy_until_ns <= warp.from_ns, "a warp passed a charge");
            self.require(!host.flushing, "a warp passed a flush");
            self.require(host.stirred || !host.protocol.hold_granted(), "a warp passed a hold");
        }
    }

    /// The time that hosts have counted. The first counts the rounds', so it is given the ballots that are on their way.
    fn counted_ns(&self) -> u64 {
        let mut first = self.hosts[0].protocol.clone();
        for (from, host) in self.hosts.iter().enumerate() {
            let unsent = host.protocol.outgoing.iter().filter(|(to, _)| *to == 0).map(|(_, letter)| letter);
            for letter in self.streams[from][0].iter().chain(unsent) {
                if !matches!(letter.body, Body::Vote(_)) {
                    first.receive(from, letter.clone()).expect("letters can come in any order");
                }
            }
        }
        let passed = self.hosts[1..].iter().map(|host| host.protocol.passed).chain([first.passed]);
        passed.map(|it| it.busy_ns + it.transit_ns + it.short_gap_ns + it.paced_ns).sum()
    }

    fn stop(&mut self, at: usize, stop: Stop) {
        let nth = self.hosts[at].stops_seen;
        if nth == self.stops.len() {
            let is_exact = |host: &Host| host.front_ns <= stop.at_ns && host.timer_ns >= stop.at_ns;
            let on_time = self.in_transit_ns.iter().all(|arrival_ns| *arrival_ns >= stop.at_ns);
            self.require(self.hosts.iter().all(is_exact) && on_time, "a stop came early or late");
            self.require(stop.rank != 1 || stop.payload == stop.at_ns.to_le_bytes(), "a guest's stop was moved");
            let overtook = |earlier: &Stop| match (caller_of(earlier), caller_of(&stop)) {
                (Some([its_host, its_left]), Some([host, left])) => its_host == host && its_left < left,
                _ => false,
            };
            self.require(!self.stops.iter().any(overtook), "a caller's stop overtook another");
            self.stops.push(stop.clone());
        }
        let host = &self.hosts[at];
        let agrees = host.protocol.at.now_ns == stop.at_ns && host.logged == self.warps.len();
        self.require(agrees && self.stops[nth] == stop, "hosts disagree at a stop");
        self.require(
            self.counted_ns() + self.hosts[at].protocol.at.offset_ns == stop.at_ns,
            "time was counted wrongly",
        );
        let host = &self.hosts[at];
        let has_missed = host.ack_effect == Effect::Wakes && host.acks_ns.iter().any(|at_ns| *at_ns < stop.at_ns);
        self.require(!has_missed, "a stop passed an acknowledgement that was awaited");
        let host = &mut self.hosts[at];
        (host.stops_seen, host.stirred) = (nth + 1, true);
        host.gone |= stop.payload == LAST_STOP;
        host.paused = stop.payload.starts_with(PAUSE);
        if host.paused && at == 0 {
            host.protocol.ask_stop(Stop { at_ns: 0, rank: Stop::AT_ONCE, payload: Vec::new() });
        }
    }

    /// Judges the moment at which a host's member is let run.
    fn judge_turn(&mut self, at: usize) {
        let Host { timer_ns, front_ns, ack_effect, ref acks_ns, .. } = self.hosts[at];
        let timer_ns = acks_ns.iter().copied().filter(|_| ack_effect == Effect::Wakes).fold(timer_ns, u64::min);
        // Other members may be ahead of it, but by no more than the lookahead.
        let reach_ns = timer_ns.saturating_add(self.scenario.lookahead_ns);
        let is_within = self.hosts.iter().all(|host| host.protocol.at.now_ns <= reach_ns);
        self.require(is_within && front_ns.saturating_sub(1) <= timer_ns, "a timer fired late");
        let resumed = self.hosts.iter().all(|host| host.stops_seen == self.stops.len());
        self.require(resumed, "a member ran during a stop");
    }

    fn run(&mut self, at: usize, deed: Deed) {
        self.judge_turn(at);
        let (host, budget) = (&mut self.hosts[at], &mut self.scenario.budget);
        let (terms, now_ns) = (host.protocol.terms().expect("only a host with terms runs"), host.due_ns());
        // On an errand it may lack the warps that come after all that it does.
        let (only_notes, is_errand) = (host.only_notes(), !host.protocol.is_awake());
        let knows = self.warps[host.logged..].iter().all(|warp| is_errand && only_notes && warp.from_ns > now_ns);
        self.has_had_errand |= is_errand;
        // The agent lends nothing past its own timers.
        let takeoffs_ns = host.acks_ns.iter().filter(|at_ns| !host.has_taken_off(**at_ns)).map(|at_ns| at_ns - BASE_NS);
        let loan_until_ns = takeoffs_ns.fold(terms.loan_until_ns, u64::min);
        host.protocol.ran(now_ns + 1, crate::protocol::Shares { busy_ns: 1, transit_ns: 0 });
        host.front_ns = host.front_ns.max(now_ns + 1);
        host.acks_ns.retain(|at_ns| *at_ns > now_ns);
        if only_notes {
            host.timer_ns = NEVER;
        }
        let arrived = host.arrivals_ns.iter().position(|arrival_ns| *arrival_ns == now_ns);
        if let Some(place) = arrived.filter(|_| host.timer_ns != now_ns) {
            host.arrivals_ns.remove(place);
            self.in_transit_ns.remove(self.in_transit_ns.iter().position(|it| *it == now_ns).expect("it was sent"));
        } else if host.timer_ns == now_ns {
            (host.timer_ns, host.flushing) = (NEVER, false);
        }
        host.ack_effect = match deed {
            Deed::Expect => Effect::CancelsTimer,
            Deed::Send(_) | Deed::Compute if budget.acks > 0 => Effect::Wakes,
            _ => Effect::Nothing,
        };
        match deed {
            Deed::Nothing => {}
            Deed::Acknowledge(to) => {
                budget.acks -= 1;
                if host.timer_ns == NEVER {
                    host.timer_ns = now_ns + SLEEP_NS;
                }
                let arrival_ns = now_ns + self.scenario.latency_ns;
                self.acks_ns.push(arrival_ns);
                self.acks_ns.sort_unstable();
                host.protocol.send_packet(to, Packet { from: 0, to: 0, arrival_ns, is_quiet: true, bytes: vec![0] });
            }
            Deed::Send(to) => {
                budget.packets -= 1;
                let arrival_ns = now_ns + self.scenario.latency_ns;
                self.in_transit_ns.push(arrival_ns);
                self.in_transit_ns.sort_unstable();
                host.protocol.send_packet(to, Packet { from: 0, to: 0, arrival_ns, is_quiet: false, bytes: vec![0] });
            }
            Deed::AskStop => {
                budget.guest_stops -= 1;
                let at_ns = now_ns + self.scenario.lookahead_ns;
                host.protocol.ask_stop(Stop { at_ns, rank: 1, payload: at_ns.to_le_bytes().to_vec() });
            }
            Deed::Sleep | Deed::Expect | Deed::Compute | Deed::Flush => {
                host.timer_ns = now_ns + if deed == Deed::Expect { 2 * SLEEP_NS } else { SLEEP_NS };
                match deed {
                    Deed::Compute => (budget.charges, host.busy_until_ns) = (budget.charges - 1, host.timer_ns),
                    Deed::Flush => (budget.flushes, host.flushing) = (budget.flushes - 1, true),
                    _ => budget.timers -= 1,
                }
            }
        }
        if deed == Deed::Sleep {
            self.use_loan(at, Terms { loan_until_ns, ..terms });
        }
        self.require(knows, "a member ran before a warp was logged on its host");
    }

    /// A member that has gone to sleep warps to its next event, if the shipping window lets it.
    fn use_loan(&mut self, at: usize, terms: Terms) {
        let (host, window, mut warp) = (&mut self.hosts[at], Window::<1, BASE_NS, 1>::default(), None);
        let Local { due_ns, busy_until_ns, flight_until_ns, .. } = host.local();
        let rest = Rest { due_ns, busy_until_ns, hearing: Hearing::All };
        window.open(TurnKind::Running, terms, 0, 0..1, |_| lockstep_device::Seated { rest, lane: 0, zone: 0 });
        window.begin_turn(0, 0);
        window.note_flight(flight_until_ns);
        window.note_computed(host.front_ns);
        window.pass_to(0, due_ns, |_, record| warp = Some(warp_of(record)));
        if let Some(warp) = warp {
            host.protocol.ran(warp.from_ns, crate::protocol::Shares::default());
            let applied = host.protocol.apply(warp);
            self.require(applied, "a loaned warp was refused");
            self.take_events(at);
        }
    }
}
