//! A small cluster round the shipping [`Protocol`]: hosts, their guests and logs, and streams that delay at will.
//!
//! The world sees everything at once, so it can judge each act against the promises.

use crate::{
    Config, Event, Local, Message, Mode, Packet, Position, Warp,
    message::{Call, Stop},
    protocol::{Protocol, Tuning},
};
use lockstep_device::NEVER;
use std::collections::VecDeque;

pub const PASSED_A_PACKET: &str = "a warp passed a packet";
const LAG_NS: u64 = 3;
/// How far ahead a guest sets its next timer.
const SLEEP_NS: u64 = 4;
const LAST_STOP: &[u8] = b"end";

/// How many of each optional act the world may still make.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub packets: u8,
    pub timers: u8,
    pub bursts: u8,
    pub holds: u8,
    pub flushes: u8,
    pub stops: u8,
    pub crashes: u8,
    /// Sleeps that run to their end although something else could happen first.
    pub delays: u8,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub mode: Mode,
    /// Each host's first timer.
    pub deadlines_ns: Vec<u64>,
    pub end_ns: u64,
    pub budget: Budget,
    /// Cleared, it takes packets out of the hosts' counts again, to show that the check can fail.
    pub counts_packets: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Deliver {
        from: usize,
        to: usize,
    },
    Step(usize),
    /// The agent dies in a step, having logged its warp or not, and having sent nothing.
    CrashInStep {
        host: usize,
        logged: bool,
    },
    /// The agent dies at any other moment. What it has sent may or may not be delivered.
    Crash(usize),
    Sleep {
        host: usize,
        impatient: bool,
    },
    Run(usize, Deed),
    Hold(usize),
    EndHold(usize),
    EndFlush(usize),
    AskStop(usize),
}

/// What a guest does in its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Nothing,
    Send(usize),
    Sleep,
    /// It stays busy while its clock runs as far as it may.
    Compute,
    /// It sets a timer and warps to it on its loan.
    Borrow,
    Flush,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Host {
    protocol: Protocol,
    local: Local,
    log: Vec<Warp>,
    stops_seen: usize,
    /// Something has happened since the last step.
    stirred: bool,
    dead: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    hosts: Vec<Host>,
    /// The stream from `a` to `b` is at `a * hosts + b`.
    streams: Vec<VecDeque<Message>>,
    budget: Budget,
    counts_packets: bool,
    /// Every warp that any host has decided.
    pub warps: Vec<Warp>,
    stops_ns: Vec<u64>,
    packets_in_flight: u8,
    /// The first promise that was broken.
    pub broken: Option<&'static str>,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        let hosts = scenario.deadlines_ns.len();
        let tuning = Tuning {
            lag_ns: LAG_NS,
            stall_ns: 0,
            stride_ns: LAG_NS - 1,
            patience_ns: 0,
            least_gap_ns: 1,
            batch_warps: 2,
            window_warps: 3,
        };
        let new_host = |(host, &deadline_ns)| {
            let start = Position::default();
            let config = Config { host, hosts, mode: scenario.mode, flush_before_resume: false, start };
            let mut protocol = Protocol::new(config, tuning);
            if host == 0 {
                protocol.ask_stop(Stop { at_ns: scenario.end_ns, payload: LAST_STOP.into() });
            }
            let local = Local { deadline_ns, ..Local::default() };
            Host { protocol, local, log: Vec::new(), stops_seen: 0, stirred: true, dead: false }
        };
        Self {
            hosts: scenario.deadlines_ns.iter().enumerate().map(new_host).collect(),
            streams: vec![VecDeque::new(); hosts * hosts],
            budget: scenario.budget,
            counts_packets: scenario.counts_packets,
            warps: Vec::new(),
            stops_ns: Vec::new(),
            packets_in_flight: 0,
            broken: None,
        }
    }

    pub fn finished(&self) -> bool {
        self.hosts.iter().all(|host| host.local.paused && host.log == self.warps)
    }

    pub fn crashed(&self) -> bool {
        self.hosts.iter().any(|host| host.dead)
    }

    /// Everything that may happen next. An agent steps only when something wakes it, so a lost wake-up is a dead end.
    pub fn acts(&self, acts: &mut Vec<Act>) {
        if self.broken.is_some() {
            return;
        }
        let living = || self.hosts.iter().enumerate().filter(|(_, host)| !host.dead);
        for (me, host) in living() {
            let senders = (0..self.hosts.len()).filter(|from| !self.streams[from * self.hosts.len() + me].is_empty());
            acts.extend(senders.map(|from| Act::Deliver { from, to: me }));
            if host.stirred {
                acts.push(Act::Step(me));
            } else if host.can_run() {
                acts.extend(self.deeds(me).map(|deed| Act::Run(me, deed)));
            }
        }
        let impatient = !acts.is_empty();
        for (me, host) in living().filter(|(_, host)| !host.stirred) {
            let sleeps = !host.can_run() && host.protocol.sleep_real_ns().is_some();
            let live = !host.local.paused;
            let options = [
                (sleeps && (!impatient || self.budget.delays > 0), Act::Sleep { host: me, impatient }),
                (live && self.budget.holds > 0 && !host.local.held, Act::Hold(me)),
                (host.protocol.hold_granted(), Act::EndHold(me)),
                (host.local.flushing, Act::EndFlush(me)),
                (live && self.budget.stops > 0, Act::AskStop(me)),
            ];
            acts.extend(options.into_iter().filter_map(|(possible, act)| possible.then_some(act)));
        }
        for (host, state) in living().filter(|_| self.budget.crashes > 0) {
            acts.push(Act::Crash(host));
            if state.stirred {
                acts.extend([false, true].map(|logged| Act::CrashInStep { host, logged }));
            }
        }
    }

    fn deeds(&self, me: usize) -> impl Iterator<Item = Deed> {
        let Budget { packets, timers, bursts, flushes, .. } = self.budget;
        let Host { protocol, local, .. } = &self.hosts[me];
        let wake_ns = protocol.at.now_ns + SLEEP_NS;
        let lent = wake_ns < protocol.loan_until_ns() && local.deadline_ns <= protocol.at.now_ns;
        let others = [
            (true, Deed::Nothing),
            (timers > 0, Deed::Sleep),
            (timers > 0 && lent, Deed::Borrow),
            (bursts > 0, Deed::Compute),
            (flushes > 0, Deed::Flush),
        ];
        let sends = (0..self.hosts.len()).map(move |to| (to != me && packets > 0, Deed::Send(to)));
        others.into_iter().chain(sends).filter_map(|(possible, deed)| possible.then_some(deed))
    }

    pub fn apply(&mut self, act: Act) {
        let before: Vec<_> = self.hosts.iter().map(|host| host.protocol.at.now_ns).collect();
        match act {
            Act::Deliver { from, to } => {
                let message = self.streams[from * self.hosts.len() + to].pop_front().expect("it is waiting");
                let uncounted = if self.counts_packets { 0 } else { packets_in(&message) };
                let received = self.stir(to).protocol.receive(from, message);
                self.hosts[to].protocol.ledger.links[from].received -= uncounted as u64;
                self.broken = self.broken.or(received.err().map(|violation| violation.0));
            }
            Act::Step(me) => {
                self.step(me);
                self.take_events(me);
                self.send(me);
            }
            Act::CrashInStep { host, logged } => {
                self.step(host);
                if logged {
                    self.take_events(host);
                }
                self.apply(Act::Crash(host));
            }
            Act::Crash(me) => {
                self.budget.crashes -= 1;
                self.hosts[me].dead = true;
            }
            Act::Sleep { host, impatient } => {
                self.budget.delays -= u8::from(impatient);
                let protocol = &mut self.stir(host).protocol;
                protocol.elapse(protocol.sleep_real_ns().expect("it sleeps").max(1).saturating_add(LAG_NS));
            }
            Act::Run(me, deed) => self.run(me, deed),
            Act::Hold(me) => {
                self.budget.holds -= 1;
                self.stir(me).local.held = true;
            }
            Act::EndHold(me) => self.stir(me).local.held = false,
            Act::EndFlush(me) => {
                let local = &mut self.stir(me).local;
                (local.flushing, local.busy) = (false, true);
            }
            Act::AskStop(me) => {
                self.budget.stops -= 1;
                self.stir(me).protocol.ask_stop(Stop { at_ns: 0, payload: Vec::new() });
            }
        }
        let forward = self.hosts.iter().zip(before).all(|(host, before_ns)| host.protocol.at.now_ns >= before_ns);
        self.require(forward, "a clock went back");
    }

    fn stir(&mut self, me: usize) -> &mut Host {
        self.hosts[me].stirred = true;
        &mut self.hosts[me]
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(otherwise));
    }

    fn step(&mut self, me: usize) {
        let host = &mut self.hosts[me];
        host.stirred = false;
        if host.protocol.step(host.local).warped {
            let Some(&Event::Warp(warp)) = host.protocol.events.back() else { unreachable!("a warp is an event") };
            self.judge_warp(me, warp);
        }
    }

    fn judge_warp(&mut self, decider: usize, warp: Warp) {
        self.require(warp.seq == self.warps.len() as u64 + 1, "two warps have one number");
        self.require(self.packets_in_flight == 0, PASSED_A_PACKET);
        let late_ns = self.slack_ns();
        for me in 0..self.hosts.len() {
            let Host { protocol, local, .. } = &self.hosts[me];
            let promises = [
                (!local.busy, "a warp passed a busy guest"),
                (!local.flushing, "a warp passed a flush"),
                (!protocol.hold_granted(), "a warp passed a hold"),
                (warp.to_ns < local.deadline_ns.saturating_add(late_ns), "a warp passed a timer"),
                (me == decider || protocol.at.now_ns <= warp.from_ns, "a warp began below a reading"),
            ];
            promises.into_iter().for_each(|(holds, otherwise)| self.require(holds, otherwise));
        }
        self.warps.push(warp);
    }

    fn slack_ns(&self) -> u64 {
        if let Mode::Slack { late_ns } = self.hosts[0].protocol.mode { late_ns } else { 0 }
    }

    fn take_events(&mut self, me: usize) {
        while let Some(event) = self.hosts[me].protocol.events.pop_front() {
            let slack_ns = self.slack_ns();
            let host = self.stir(me);
            let now_ns = host.protocol.at.now_ns;
            match event {
                Event::Warp(warp) => {
                    host.log.push(warp);
                    self.require(self.warps.starts_with(&self.hosts[me].log), "two logs differ");
                }
                Event::Packet(Packet { sent_ns, .. }) => {
                    host.local.busy = true;
                    self.packets_in_flight -= 1;
                    self.require(sent_ns <= now_ns, "a packet came before it was sent");
                    self.require(now_ns <= sent_ns + LAG_NS + slack_ns, "a packet came late");
                }
                Event::Stopped { at_ns, payload } => {
                    host.local.paused |= payload == LAST_STOP;
                    host.stops_seen += 1;
                    let number = host.stops_seen;
                    if self.stops_ns.len() < number {
                        self.stops_ns.push(at_ns);
                    }
                    self.require(self.stops_ns[number - 1] == at_ns && now_ns == at_ns, "hosts stopped apart");
                    let none_past = self.hosts.iter().all(|host| host.protocol.at.now_ns <= at_ns);
                    self.require(none_past, "a host ran past a stop");
                    let drained = self.streams.iter().flatten().all(|message| packets_in(message) == 0);
                    self.require(drained && self.hosts[me].protocol.early.is_empty(), "a stop left a packet");
                }
            }
        }
    }

    fn send(&mut self, me: usize) {
        while let Some((to, message)) = self.hosts[me].protocol.next_message() {
            self.streams[me * self.hosts.len() + to].push_back(message);
        }
    }

    fn run(&mut self, me: usize, deed: Deed) {
        let host = &self.hosts[me];
        let (now_ns, deadline_ns) = (host.protocol.at.now_ns, host.local.deadline_ns);
        self.require(host.log == self.warps, "a guest ran with a warp unlogged or unapplied: the cluster is split");
        self.require(now_ns <= deadline_ns.saturating_add(self.slack_ns()), "a timer fired late");
        let stops = self.stops_ns.len();
        self.require(self.hosts.iter().all(|host| host.stops_seen == stops), "a guest ran during a stop");
        let host = self.stir(me);
        host.local.busy = false;
        if deadline_ns <= now_ns {
            host.local.deadline_ns = NEVER;
        }
        host.protocol.ran(now_ns);
        match deed {
            Deed::Nothing => {}
            Deed::Send(to) => {
                host.protocol.send_packet(to, Packet { from: 0, to: 0, sent_ns: now_ns, bytes: Vec::new() });
                self.budget.packets -= 1;
                self.packets_in_flight += 1;
                self.hosts[me].protocol.ledger.links[to].sent -= u64::from(!self.counts_packets);
            }
            Deed::Sleep => {
                host.local.deadline_ns = host.local.deadline_ns.min(now_ns + SLEEP_NS);
                self.budget.timers -= 1;
            }
            Deed::Compute => {
                host.protocol.ran(host.protocol.turn_limit_ns().min(host.local.deadline_ns).min(now_ns + SLEEP_NS));
                host.local.busy = true;
                self.budget.bursts -= 1;
            }
            Deed::Borrow => {
                let warp = Warp { seq: host.protocol.at.seq + 1, from_ns: now_ns, to_ns: now_ns + SLEEP_NS - 1 };
                let applied = host.protocol.apply(warp);
                host.protocol.ran(now_ns + SLEEP_NS);
                self.require(applied, "a loaned warp was refused");
                self.judge_warp(me, warp);
                self.hosts[me].local.busy = true;
                self.budget.timers -= 1;
            }
            Deed::Flush => {
                host.local.flushing = true;
                self.budget.flushes -= 1;
            }
        }
    }
}

fn packets_in(message: &Message) -> usize {
    message.calls.iter().filter(|call| matches!(call, Call::Packet(_))).count()
}

impl Host {
    fn can_run(&self) -> bool {
        self.protocol.may_run() && (self.local.busy || self.local.deadline_ns <= self.protocol.at.now_ns)
    }
}
