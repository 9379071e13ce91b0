//! Three members on one host or several, with the shipping [`Window`] and [`Protocol`] on each.
//!
//! The world sees everything at once, so it can judge each act against the promises. `agent` has the hosts' acts, and
//! `member` the members'.

mod agent;
mod member;

use crate::{
    Config, Position, Stop, Warp,
    message::Letter,
    protocol::{Protocol, Tuning},
};
use agent::Host;
use lockstep_device::NEVER;
use member::{Deed, Member, Phase, Place};
use std::collections::VecDeque;

/// With less, no event could fall strictly within the flight of a packet from an earlier window.
pub const BASE_NS: u64 = 3;
pub const MEMBERS: usize = 3;
pub const LATE_PACKET: &str = "a packet came after its time";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scenario {
    pub timers_ns: [u64; MEMBERS],
    /// Each member's host, and its lane there.
    pub homes: [usize; MEMBERS],
    pub lanes: [usize; MEMBERS],
    pub latency_ns: u64,
    /// The post serves links with the base latency, and those with up to this much. Kernels get packets this early.
    pub posted_ns: u64,
    /// The members of zone 1 have the base latency between them, and all other pairs this lookahead, if it is the greater.
    pub zones: [usize; MEMBERS],
    pub far_lookahead_ns: u64,
    /// Above the latency it breaks the rules, to show that the check can fail.
    pub lookahead_ns: u64,
    pub stop_ns: Option<u64>,
    /// The stop drops the packets that still wait on their links, as a partition would.
    pub stop_cuts: bool,
    /// How many more packets, and how many more waits, members may begin.
    pub packets: u8,
    pub waits: u8,
    /// How many more windows may be closed early.
    pub ticks: u8,
}

impl Scenario {
    fn latency_ns(&self, from: usize, to: usize) -> u64 {
        if [from, to].map(|member| self.zones[member]) == [1, 1] { BASE_NS } else { self.latency_ns }
    }
}

pub type Window = lockstep_device::Window<MEMBERS, BASE_NS, MEMBERS>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Deliver {
        from: usize,
        to: usize,
    },
    /// A host's agent goes round its loop.
    Decide(usize),
    Open(usize),
    Tick(usize),
    /// A member's kernel goes round its loop.
    Step(usize),
    Do(usize, Deed),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    left: Scenario,
    hosts: Vec<Host>,
    /// By sender, then receiver.
    streams: Vec<Vec<VecDeque<Letter>>>,
    members: [Member; MEMBERS],
    warps: Vec<Warp>,
    /// The cluster has lived up to this time, or is sure to: the latest reading, stop, end of a charge, or arrival.
    lived_ns: u64,
    /// A member takes its packet to be in flight at once, though it may first wait on a slow link. That may be lived too.
    presumed_ns: u64,
    pub has_used_loan: bool,
    pub ran_side_by_side: bool,
    pub broken: Option<&'static str>,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let hosts = scenario.homes.into_iter().fold(0, usize::max) + 1;
        let tuning = Tuning { base_ns: BASE_NS, ..Tuning::default() };
        let host = |host| {
            let (lookahead_ns, start) = (scenario.lookahead_ns, Position::default());
            let config = Config { host, hosts, warps: true, lookahead_ns, flush_before_resume: false, start };
            let mut protocol = Protocol::new(config, tuning);
            if let Some(at_ns) = scenario.stop_ns.filter(|_| host == 0) {
                protocol.ask_stop(Stop { at_ns, rank: 0, payload: Vec::new() });
            }
            Host::new(protocol)
        };
        Self {
            left: scenario,
            hosts: (0..hosts).map(host).collect(),
            streams: vec![vec![VecDeque::new(); hosts]; hosts],
            members: scenario.timers_ns.map(Member::new),
            warps: Vec::new(),
            lived_ns: 0,
            presumed_ns: 0,
            has_used_loan: false,
            ran_side_by_side: false,
            broken: None,
        }
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(otherwise));
    }

    /// Every host's window has a seat for each member, at its index. Those of other hosts' members are never due.
    fn window_of(&self, member: usize) -> &Window {
        &self.hosts[self.left.homes[member]].window
    }

    fn members_of(&self, host: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let homes = self.left.homes;
        (0..MEMBERS).filter(move |member| homes[*member] == host)
    }

    /// The cluster comes to a member's event or a stop, with no warp.
    fn judge_gap(&mut self, to_ns: u64) {
        self.require(to_ns <= self.lived_ns.max(self.presumed_ns) + BASE_NS, "a long gap passed with no warp");
        self.live_to(to_ns);
    }

    /// Each packet that has then begun its flight will be lived through too.
    fn live_to(&mut self, to_ns: u64) {
        let flying = self.arrivals_ns().filter(|arrival_ns| arrival_ns - BASE_NS < to_ns);
        self.lived_ns = flying.fold(self.lived_ns.max(to_ns), u64::max);
    }

    /// The cluster lives through the flights that begin before this time and that it can come to with no warp.
    fn fly_towards(&mut self, to_ns: u64) {
        let mut arrivals_ns = Vec::from_iter(self.arrivals_ns().filter(|arrival_ns| arrival_ns - BASE_NS < to_ns));
        arrivals_ns.sort_unstable();
        for arrival_ns in arrivals_ns {
            if arrival_ns - BASE_NS <= self.lived_ns.max(self.presumed_ns) + BASE_NS {
                self.lived_ns = self.lived_ns.max(arrival_ns);
            }
        }
    }

    fn arrivals_ns(&self) -> impl Iterator<Item = u64> {
        self.members.iter().flat_map(|member| &member.packets).map(|packet| packet.arrival_ns)
    }

    /// Judges a warp as it is made, by a host or by a member that has a loan.
    fn judge_warp(&mut self, warp: Warp, maker: Option<usize>) {
        self.require(warp.seq == self.warps.len() as u64 + 1, "a warp has another's number");
        self.require(warp.from_ns >= self.lived_ns, "a warp passed a reading, a charge or a packet in flight");
        self.require(warp.from_ns <= self.presumed_ns.max(self.lived_ns + 1), "a warp began late");
        self.require(warp.to_ns >= warp.from_ns + BASE_NS, "a short gap had a warp");
        self.require(self.members.iter().all(|member| member.timer_ns > warp.to_ns), "a warp passed a timer");
        self.require(
            self.left.stop_ns.is_none_or(|at_ns| at_ns <= warp.from_ns || at_ns > warp.to_ns),
            "a warp passed a stop",
        );
        let is_clear = |arrival_ns: u64| arrival_ns <= warp.from_ns || arrival_ns - BASE_NS > warp.to_ns;
        let are_clear = self.arrivals_ns().all(is_clear);
        self.require(are_clear, "a warp passed a packet that waited on its link");
        let is_alone = (0..MEMBERS).all(|other| Some(other) == maker || self.members[other].phase == Phase::Parked);
        self.require(is_alone, "a member ran during a warp");
        self.warps.push(warp);
        self.lived_ns = warp.to_ns;
    }

    /// Whether a member has something left to do.
    pub fn has_work(&self) -> bool {
        let is_heeded = |member: &Member| member.rest(Place::Outbox).due_ns < NEVER;
        self.members.iter().any(is_heeded)
    }

    pub fn acts(&self, acts: &mut Vec<Act>) {
        if self.broken.is_none() {
            (0..self.hosts.len()).for_each(|host| self.acts_of_host(host, acts));
            (0..MEMBERS).for_each(|member| self.acts_of_member(member, acts));
        }
    }

    pub fn apply(&mut self, act: Act) {
        match act {
            Act::Deliver { from, to } => self.deliver(from, to),
            Act::Decide(host) => self.decide(host),
            Act::Open(host) => self.open(host),
            Act::Tick(host) => (self.hosts[host].window.close(), self.left.ticks -= 1).0,
            Act::Step(member) => self.step(member),
            Act::Do(member, deed) => self.act(member, deed),
        }
    }
}
