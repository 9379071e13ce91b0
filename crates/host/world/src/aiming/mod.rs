//! Faults that take time: those that choose their targets when they come due, and those that must wait for one of them.
//!
//! Each is a [`Hunt`], and is in one [`Stage`]. It may first send errands to ask who has a role, or which pods there
//! are. It then chooses, and hits its targets with plain faults and with further errands. The end of an errand is news,
//! which all shards hear at one stop, so all have the same hunts. Only the fault that was asked for is in the run's
//! lineage: a replay derives the rest again.

mod course;
mod errands;
mod members;
mod pods;
mod roles;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod twins;
mod waiters;

pub use roles::OpenLines;

use super::life::{Author, Origin};
use errands::Sent;
use lockstep_device::NEVER;
use lockstep_episode::{Action, Fault, FaultKey};
use lockstep_record::FaultSource;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Aiming {
    /// In the order in which they came due.
    hunts: Vec<Hunt>,
    last_id: u32,
    /// The plain faults that the caller has yet to apply.
    due: VecDeque<Due>,
    /// The last that it has taken.
    #[serde(skip)]
    taken: Option<Due>,
    holders: roles::Holders,
    /// The `holds` of all hunts.
    held: BTreeSet<String>,
    /// Who was found to have a role at the time of the last hunt that asked. Others of that time need not ask again.
    last_answers: Option<(Arc<Fault>, Vec<Sent>)>,
    /// A random fault has hit a pod, or run an action.
    has_met_draw: bool,
    waiters: waiters::Waiters,
}

#[derive(Clone, Serialize, Deserialize)]
struct Due {
    fault: Fault,
    source: FaultSource,
    asked: Arc<AsAsked>,
}

/// The fault that a plain one carries out. Lineages and searches know only that.
#[derive(Serialize, Deserialize)]
pub struct AsAsked {
    pub fault: Fault,
    /// The members that it has chosen.
    pub chosen: Vec<u16>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Hunt {
    fault: Arc<Fault>,
    source: FaultSource,
    /// That of the plain faults which it comes to.
    id: Option<u32>,
    seed: u64,
    stage: Stage,
    /// Those of this stage.
    errands: Vec<Sent>,
    /// The errands that wait for a packet, once it has hit. It has acted when one of them succeeds.
    witnesses: Vec<Step>,
    /// What no other hunt may hit until this one has ended.
    holds: Vec<String>,
    /// What is to end it.
    undoings: Vec<Step>,
    /// The members in which it runs an action of theirs.
    runners: Vec<u16>,
    end: Option<End>,
    hit_ns: Option<u64>,
    /// From when it is known to have acted, or not to.
    concluded_ns: Option<u64>,
    /// When its undoing began, and when all of it was over.
    undo_ns: Option<u64>,
    over_ns: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    /// It waits for the faults that come before it at its time.
    Queued,
    /// It chooses when all its errands are answered, but not before `from_ns`.
    Asking {
        from_ns: u64,
        until_ns: u64,
    },
    Hitting,
    Watching,
    InForce,
    Undoing,
    Over,
}

/// The end that has been asked for.
#[derive(Clone, Serialize, Deserialize)]
struct End {
    fault: Fault,
    source: FaultSource,
    /// It comes as much later as the hit did.
    counts_from_hit: bool,
    /// The record tells of it.
    has_come: bool,
}

#[derive(Clone, Serialize, Deserialize)]
enum Step {
    Fault(Action),
    /// `what` says what it does, in words that follow "could not".
    Errand {
        member: u16,
        command: Vec<String>,
        what: String,
    },
}

/// The targets that a hunt has chosen.
#[derive(Default)]
struct Strike {
    /// What the record says of each that no plain fault names, and its member.
    titles: Vec<(String, u16)>,
    chosen: Vec<u16>,
    steps: Vec<Step>,
    witnesses: Vec<Step>,
    holds: Vec<String>,
    undoings: Vec<Step>,
}

/// Why a hunt has come to nothing, and after a colon what to change.
type Miss = String;

impl Strike {
    fn add_faults(&mut self, actions: Vec<Action>, latency_ns: u64) {
        self.undoings.extend(actions.iter().filter_map(|action| action.undoing(latency_ns)).map(Step::Fault));
        self.steps.extend(actions.into_iter().map(Step::Fault));
    }
}

impl Hunt {
    fn new(fault: Fault, source: FaultSource, stage: Stage) -> Self {
        let (errands, witnesses, holds, undoings, runners, end) = Default::default();
        let (seed, hit_ns, concluded_ns, undo_ns, over_ns) = Default::default();
        let (id, fault) = (fault.id, Arc::new(fault));
        Self {
            fault,
            source,
            id,
            seed,
            stage,
            errands,
            witnesses,
            holds,
            undoings,
            runners,
            end,
            hit_ns,
            concluded_ns,
            undo_ns,
            over_ns,
        }
    }

    fn author(&self) -> Author {
        Author::of(&self.fault, self.source)
    }

    fn key(&self) -> Option<FaultKey> {
        self.id.map(|id| FaultKey { drawn: self.fault.drawn, id })
    }

    /// When its undoing is due, once that is known.
    fn end_ns(&self) -> Option<u64> {
        let End { fault, counts_from_hit, .. } = self.end.as_ref()?;
        let late_ns = if *counts_from_hit { self.hit_ns?.saturating_sub(self.fault.at_ns) } else { 0 };
        Some(fault.at_ns.saturating_add(late_ns))
    }

    fn is_ended(&self) -> bool {
        self.end.as_ref().is_some_and(|end| end.has_come)
    }

    /// Whether it is on its way to a hit, or to being over.
    fn is_acting(&self) -> bool {
        self.stage < Stage::Watching || self.stage == Stage::Undoing
    }

    /// Faults of one time happen in their order, so a later one waits for this one's choice, or for its end.
    fn holds_up(&self, later: &Fault) -> bool {
        let is_ending = |end: &End| end.fault.at_ns == later.at_ns && self.stage < Stage::Undoing;
        let are_apart = || {
            let (own, its) = (self.fault.members(), later.members());
            !own.is_empty() && !its.is_empty() && !its.iter().any(|member| own.contains(member))
        };
        self.stage < Stage::Hitting && self.fault.at_ns == later.at_ns
            || self.end.as_ref().is_some_and(is_ending) && !are_apart()
    }

    /// What it had yet to do at a time, in words that follow "had not yet".
    fn lack(&self, at_ns: u64) -> Option<&'static str> {
        if self.fault.at_ns <= at_ns && self.concluded_ns.is_none_or(|ns| ns > at_ns) {
            return Some(if self.stage == Stage::Watching { "met a packet" } else { "acted" });
        }
        // An `undo` that hangs looks like one that is slow, and neither has tested the recovery.
        let is_undoing = self.undo_ns.is_some_and(|ns| ns < at_ns) && self.over_ns.is_none_or(|ns| at_ns < ns);
        (is_undoing && !self.runners.is_empty()).then_some("finished its `undo`")
    }

    /// Only an errand can end it, and nobody has had it do so.
    fn awaits_errand(&self) -> bool {
        !self.is_ended() && matches!(self.undoings[..], [Step::Errand { .. }, ..])
    }
}

impl Aiming {
    pub fn next_tick_ns(&self) -> u64 {
        let tick_ns = |hunt: &Hunt| {
            let end_ns = hunt.end_ns().filter(|_| !hunt.is_ended()).unwrap_or(NEVER);
            match hunt.stage {
                Stage::Asking { from_ns, .. } if hunt.is_answered() => from_ns.min(end_ns),
                Stage::Asking { until_ns, .. } => until_ns.min(end_ns),
                Stage::Hitting | Stage::Watching | Stage::InForce => end_ns,
                Stage::Queued | Stage::Undoing | Stage::Over => NEVER,
            }
        };
        self.hunts.iter().map(tick_ns).fold(NEVER, u64::min)
    }

    /// The faults that had come due by a time, and of which it was not yet known whether they act or end. Each comes with its author and what it lacked.
    pub fn undecided(&self, at_ns: u64) -> impl Iterator<Item = (&Fault, Author, &'static str)> {
        self.hunts.iter().filter_map(move |hunt| Some((&*hunt.fault, hunt.author(), hunt.lack(at_ns)?)))
    }

    /// The faults that have yet to hit, or whose undoing has begun and not finished.
    pub fn acting(&self) -> impl Iterator<Item = &Fault> {
        self.hunts.iter().filter(|hunt| hunt.is_acting()).map(|hunt| &*hunt.fault)
    }

    /// Whether the end of a fault has come due, and waits since that hit late.
    pub fn has_late_end(&self) -> bool {
        self.hunts.iter().any(|hunt| hunt.end.is_some() && hunt.stage < Stage::Undoing)
    }

    /// Whether such an end will start a member again.
    pub fn will_start(&self, member: u16) -> bool {
        let starts = |step: &Step| matches!(step, Step::Fault(action) if action.started_member() == Some(member));
        let is_to_start = |hunt: &Hunt| hunt.stage == Stage::Queued && hunt.fault.started_members().contains(&member);
        self.hunts.iter().any(|hunt| is_to_start(hunt) || hunt.end.is_some() && hunt.undoings.iter().any(starts))
    }

    /// Whether an action runs in a member, or has yet to be undone there.
    pub fn has_action_in(&self, member: u16) -> bool {
        self.hunts.iter().any(|hunt| hunt.stage < Stage::Over && hunt.runners.contains(&member))
    }

    /// What was asked for, while the plain fault that it has come to is being applied.
    pub fn asked(&self, fault: &Fault) -> Option<&Arc<AsAsked>> {
        self.taken.as_ref().filter(|due| due.fault == *fault).map(|due| &due.asked)
    }

    /// The fault that has put something with this key in force.
    pub fn fault_of(&self, key: FaultKey) -> Option<&Arc<Fault>> {
        self.hunts.iter().find(|hunt| hunt.key() == Some(key)).map(|hunt| &hunt.fault)
    }

    /// Those that only an errand can end.
    pub fn in_force(&self) -> impl Iterator<Item = (&Action, Origin)> {
        let in_force = self.hunts.iter().filter(|hunt| hunt.awaits_errand());
        in_force.map(|hunt| (&hunt.fault.action, (hunt.fault.at_ns, hunt.author())))
    }

    pub fn is_possible(&self, members: usize) -> bool {
        let is_member = |member: &u16| usize::from(*member) < members;
        let is_step = |step: &Step| match step {
            Step::Fault(action) => action.validate(members).is_ok(),
            Step::Errand { member, .. } => is_member(member),
        };
        let is_hunt = |hunt: &Hunt| {
            super::possible::are_valid(hunt.end.iter().map(|end| &end.fault).chain([&*hunt.fault]), members)
                && hunt.errands.iter().all(|sent| is_member(&sent.member))
                && hunt.undoings.iter().chain(&hunt.witnesses).all(is_step)
        };
        let mut answers = self.last_answers.iter().flat_map(|(_, answers)| answers);
        self.due.is_empty()
            && self.hunts.iter().all(is_hunt)
            && answers.all(|sent| is_member(&sent.member))
            && self.waiters.are_possible(members)
    }

    pub fn heap_bytes(&self) -> usize {
        self.hunts.iter().map(|hunt| (1 + hunt.errands.len() + hunt.undoings.len()) * 2 * size_of::<Hunt>()).sum()
    }
}
