//! Quiet spells, in which every fault is undone and planned ones are left out.

use super::{
    super::life::{Author, Command, Life},
    World,
};
use lockstep_episode::{Action, Fault, Signal};
use serde::{Deserialize, Serialize};

const MOST_SPELLS: usize = 1000;
pub const UNDONE_FOR_FIRST: &str = "it was undone for the `first_` command, before any driver ran";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Quiet {
    until_ns: u64,
    /// The faults in force have yet to be undone.
    pub is_new: bool,
    /// The members that had been signalled as it began, and had not ended.
    ending: Vec<u16>,
    /// As in [`lockstep_record::Record::quiet_ns`].
    spells_ns: Vec<[u64; 2]>,
}

impl Quiet {
    pub fn extend_to(&mut self, until_ns: u64) {
        (self.until_ns, self.is_new) = (self.until_ns.max(until_ns), true);
    }

    pub fn note_spell(&mut self, from_ns: u64, until_ns: u64) {
        let has_room = self.spells_ns.len() < MOST_SPELLS;
        match self.spells_ns.last_mut() {
            Some([_, last_ns]) if from_ns <= *last_ns => *last_ns = until_ns.max(*last_ns),
            _ => self.spells_ns.extend((has_room && from_ns < until_ns).then_some([from_ns, until_ns])),
        }
    }

    /// The end that a later signal brings is not a spell's to undo.
    pub fn note_fault(&mut self, action: &Action) {
        if matches!(action, Action::Signal(it) if it.signal != Signal::CONT) {
            self.ending.retain(|member| action.member() != Some(*member));
        }
    }
}

impl World {
    pub fn quiet_spells_ns(&self) -> &[[u64; 2]] {
        &self.services.quiet.spells_ns
    }

    /// The members that a signal has ended, and that only a quiet spell or another fault would start again.
    pub(super) fn ended_by_signals(&self) -> impl Iterator<Item = u16> {
        let all = (0..).zip(self.lives.iter().zip(&self.plan.episode.members));
        let is_ended = |life: &Life| matches!(life.command(), Command::Exited { by, .. } if by != Author::Itself);
        all.filter(move |(_, (life, spec))| is_ended(life) && !spec.verdict).map(|(member, _)| member)
    }

    /// What the caller must apply, if a quiet spell has just begun, or an earlier signal has taken effect in one.
    pub fn take_undoings(&mut self, now_ns: u64) -> Vec<Action> {
        if !std::mem::take(&mut self.services.quiet.is_new) {
            let mut ending = std::mem::take(&mut self.services.quiet.ending);
            let ended = ending.extract_if(.., |member| self.ended_by_signals().any(|ended| ended == *member));
            let undoings = ended.map(|member| Action::Relaunch { member }).collect();
            self.services.quiet.ending = ending;
            return undoings;
        }
        self.services.quiet.note_spell(now_ns, self.services.quiet.until_ns);
        let ending = (0..).zip(&self.lives).filter(|(_, life)| life.is_running() && life.signaller() != Author::Itself);
        self.services.quiet.ending = ending.map(|(member, _)| member).collect();
        let (plan, mut undoings) = (self.plan.clone(), self.steps_back(now_ns));
        let lasting = self.plain_faults_in_force().filter(|(fault, ..)| self.may_undo(fault));
        for (fault, origin, key) in Vec::from_iter(lasting.map(|(fault, origin, key)| (fault.clone(), origin, key))) {
            if self.services.tests.forbid_faults() {
                self.note_undone_early(&fault, origin, UNDONE_FOR_FIRST);
            }
            undoings.extend(fault.undoing(plan.episode.latency_ns));
            self.note_void(&fault, origin, key);
        }
        for (fault, by) in self.end_hunts(now_ns) {
            if self.services.tests.forbid_faults() {
                self.note_fault_undone_early(&fault, by, UNDONE_FOR_FIRST);
            }
        }
        undoings.dedup_by(|one, other| (&*one, &*other) == (&Action::Heal, &Action::Heal));
        undoings.extend(self.ended_by_signals().map(|member| Action::Relaunch { member }));
        undoings
    }

    /// Why a planned fault must be left out for the tests' sake, if it must.
    pub(in super::super) fn why_hushed(&self, fault: &Fault) -> Option<&'static str> {
        let tests = &self.services.tests;
        if (fault.optional || fault.drawn) && tests.would_spoil(&fault.action) {
            return Some("a test command there had to get to its end");
        }
        (fault.at_ns < self.services.quiet.until_ns || tests.forbid_faults()).then_some("it came in a quiet spell")
    }
}
