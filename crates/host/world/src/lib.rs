//! The episode's world: members, links, faults and the verdict. It does no I/O and reads no clock, and a fork clones it.
//!
//! A shard's world has only that shard's members and the packets on their way to them. The rest changes only at the barrier's
//! stops, which all shards see at the same readings and in the same order. So each shard keeps its own copy of that, and
//! none has to ask another.

mod activity;
mod addresses;
mod aiming;
mod assertions;
mod continuation;
mod control;
mod coverage;
mod faults;
pub mod footprint;
mod histories;
mod inbox;
mod inquiry;
mod ledger;
mod life;
mod lineage;
mod lines;
mod members;
mod packets;
mod plan;
mod possible;
mod power;
mod relays;
mod services;
mod steps;
mod switch;
#[cfg(test)]
mod tests;
mod trouble;
mod verdict;
mod yielding;

pub use activity::Activity;
pub use control::{Asked, StopReason};
pub use histories::HistoryNews;
pub use inbox::Inbox;
pub use lines::Writer;
pub use members::{Member, Power};
pub use plan::{Home, PeerHost, Plan};
pub use power::PowerLoss;
pub use switch::{Lookaheads, Routes};
pub use trouble::{Lost, Trouble};
pub use verdict::Ending;

use control::Control;
use lineage::Lineage;
use lockstep_device::ToGuest;
use lockstep_episode::{Branch, Fault, FaultKey, InForce};
use lockstep_record::{Assertion, Event, EventKind, FaultSource};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::Ipv4Addr,
    sync::Arc,
};
use switch::Switch;
use verdict::Findings;

const MAX_EVENTS: usize = lockstep_record::Record::MAX_EVENTS;

#[derive(Clone, Serialize, Deserialize)]
pub struct World {
    pub plan: Arc<Plan>,
    /// The branch that this copy runs.
    pub branch: Option<String>,
    /// It is a copy for one of its episode's branches. A base run may have a branch's name too, from an earlier run.
    is_branch: bool,
    /// Only this shard's. An index into it is a slot.
    pub members: Vec<Member>,
    pub switch: Switch,
    pub control: Control,
    pub events: Vec<Event>,
    /// Those of this shard's members, in order.
    pub assertions: Vec<Assertion>,
    /// Those still to come, in order.
    faults: VecDeque<Fault>,
    /// The conditions of links, disks, CPUs and dates.
    in_force: InForce<(life::Origin, Option<FaultKey>)>,
    void: Vec<yielding::Void>,
    /// Of every member of the cluster.
    lives: Vec<life::Life>,
    ledger: ledger::Ledger,
    /// The pairs of members that have run commands in each other since both last booted, each way round.
    relaying: BTreeSet<(u16, u16)>,
    #[serde(default)]
    histories: histories::Histories,
    findings: Findings,
    #[serde(default)]
    aiming: aiming::Aiming,
    lineage: Lineage,
    services: services::Services,
    /// Each address of the episode's that a member has left, with the one that it has now.
    moves: BTreeMap<Ipv4Addr, Ipv4Addr>,
}

impl World {
    /// It pauses at `until_ns`.
    pub fn new(plan: Plan, until_ns: Option<u64>) -> Self {
        let (episode, lineage) = (&plan.episode, Lineage::new(&plan.episode));
        let members = (0..).zip(&episode.members).zip(&plan.homes);
        let here = members.filter(|(_, home)| matches!(home, Home::Here { .. }));
        let mut new = Self {
            branch: None,
            is_branch: false,
            members: here.map(|((index, spec), _)| Member::new(index, spec)).collect(),
            switch: Switch::new(episode.members.len(), episode.latency_ns, lineage.entropy("links"))
                .with_zones(episode),
            control: Control::new(None),
            events: Vec::new(),
            assertions: Vec::new(),
            faults: episode.faults.iter().filter(|_| !episode.after_setup).cloned().collect(),
            services: services::Services::new(episode),
            in_force: InForce::default(),
            void: Vec::new(),
            lives: episode.members.iter().map(life::Life::new).collect(),
            ledger: Default::default(),
            relaying: BTreeSet::new(),
            moves: BTreeMap::new(),
            histories: Default::default(),
            findings: Findings::new(episode.members.len()),
            aiming: Default::default(),
            lineage,
            plan: Arc::new(plan),
        };
        new.control = Control::new(new.place_pause(until_ns));
        new
    }

    /// Gives each member a message that [takes no time](ToGuest::is_timeless).
    pub fn tell_all(&mut self, message: &ToGuest) {
        self.members.iter_mut().for_each(|member| member.inbox.push(0, message));
    }

    /// A copy that starts paused, has luck of its own, and meets the branch's faults too.
    pub fn fork(self, branch: Option<&Branch>, cluster: &str, now_ns: u64) -> Self {
        let mut copy = Self { control: Control::of_copy(), ..self };
        copy.become_copy(branch, cluster, now_ns);
        if let Some(branch) = branch {
            copy.is_branch = true;
            let origin_ns = copy.origin_ns();
            copy.faults.extend(branch.faults.iter().map(|it| Fault { at_ns: origin_ns + it.at_ns, ..it.clone() }));
            copy.faults.make_contiguous().sort_by_key(|fault| fault.at_ns);
        }
        copy
    }

    /// A paused copy that has the same future.
    pub fn into_attempt(self) -> Self {
        Self { control: Control::of_copy(), ..self }
    }

    pub fn slot_of(&self, member: u16) -> Option<usize> {
        self.plan.slot_of(member)
    }

    /// What the episode says of one of this shard's members.
    pub fn spec(&self, slot: usize) -> &lockstep_episode::Member {
        &self.plan.episode.members[usize::from(self.members[slot].record.index)]
    }

    /// The earliest of the agent's own timers: delayed packets and late starts. Slack never delays these.
    pub fn own_deadline_ns(&self) -> u64 {
        self.members.iter().map(Member::own_deadline_ns).fold(self.switch.deadline_ns(), u64::min)
    }

    /// The latest arrival of the packets that members here have been given.
    pub fn flight_until_ns(&self) -> u64 {
        self.members.iter().map(|member| member.last_arrival_ns).fold(0, u64::max)
    }

    /// The next reading at which the schedule needs a stop.
    pub fn next_tick_ns(&self) -> u64 {
        let next_fault_ns = self.faults.front().map(|fault| fault.at_ns);
        [next_fault_ns, self.lineage.next_fork_ns(), self.control.until_ns(), Some(self.next_machine_ns())]
            .into_iter()
            .flatten()
            .fold(self.plan.episode.limit_ns.min(self.next_service_tick_ns()).min(self.aiming.next_tick_ns()), u64::min)
    }

    pub fn submit(&mut self, mut asked: Asked) {
        if let StopReason::Resume { until_ns } = &mut asked.reason {
            *until_ns = self.place_pause(*until_ns);
        }
        self.control.submit(asked);
    }

    /// The next request that takes effect at this stop. If it is a fault, the caller applies it.
    pub fn next_request(&mut self, now_ns: u64) -> Option<Asked> {
        let asked = self.control.next_request(now_ns)?;
        match asked.reason {
            StopReason::Fault(ref line, FaultSource::Caller) => {
                line.faults_at(now_ns).for_each(|fault| self.lineage.note_fault(Fault { by_caller: true, ..fault }));
            }
            StopReason::ForPeer { from, to, at_ns, ref bytes } => self.pass_to_peer(from, to, at_ns, bytes, now_ns),
            StopReason::Resume { .. } => self.take_own_seed(now_ns),
            StopReason::Succeeded { member, restarts, at_ns } => self.findings.succeeded(member, restarts, at_ns),
            StopReason::News { member, restarts, ref news } => self.hear_news(member, restarts, news, now_ns),
            StopReason::Relay { member, volume, ref bytes } => self.relay(member, volume, bytes, now_ns),
            StopReason::History { member, ref name, at_ns, ref news } => {
                self.hear_history(member, name, at_ns, news, now_ns)
            }
            StopReason::Failed(ref failure) => self.hear_failure(failure),
            StopReason::CutOff(cause, ref reason) => {
                _ = self.findings.cut_off.get_or_insert_with(|| (cause, reason.clone()))
            }
            _ => {}
        }
        Some(asked)
    }

    fn add_event(&mut self, at_ns: u64, kind: EventKind, member: Option<u16>, text: String) {
        self.record(Event { at_ns, kind, member, text, source: None });
    }

    fn record(&mut self, event: Event) {
        if let Some(member) = self.members.first_mut().filter(|_| self.events.len() + 1 == MAX_EVENTS) {
            member.add_notice(event.at_ns, "the record of faults, boots and exits is full, and ends here");
        }
        if self.events.len() < MAX_EVENTS {
            self.events.push(event);
        }
    }
}
