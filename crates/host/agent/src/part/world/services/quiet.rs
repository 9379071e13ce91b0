//! Quiet spells, in which every fault is undone and planned ones are left out.

use super::{
    super::life::{Author, Command},
    World,
};
use lockstep_episode::{Action, Fault};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Quiet {
    until_ns: u64,
    /// The faults in force have yet to be undone.
    pub is_new: bool,
}

impl Quiet {
    pub fn extend_to(&mut self, until_ns: u64) {
        (self.until_ns, self.is_new) = (self.until_ns.max(until_ns), true);
    }
}

impl World {
    /// What the caller must apply, if a quiet spell has just begun.
    pub fn take_undoings(&mut self) -> Vec<Action> {
        if !std::mem::take(&mut self.services.quiet.is_new) {
            return Vec::new();
        }
        let (plan, is_past_verdict) = (self.plan.clone(), self.services.is_past_verdict);
        let is_judge = |member: u16| plan.episode.members[usize::from(member)].verdict;
        let lasting = self
            .faults_in_force()
            .filter(|(it, _)| !(is_past_verdict && it.stops_or_starts() && it.member().is_some_and(is_judge)));
        let mut undoings = Vec::new();
        for (fault, origin) in Vec::from_iter(lasting.map(|(fault, origin)| (fault.clone(), origin))) {
            if self.services.tests.forbid_faults() {
                self.note_undone_early(&fault, origin, "it was undone for the `first_` command, before any driver ran");
            }
            undoings.extend(fault.undoing(plan.episode.latency_ns));
            self.void.extend((!origin.1.asks()).then_some((fault, origin.1 == Author::Draw)));
        }
        undoings.dedup_by(|one, other| (&*one, &*other) == (&Action::Heal, &Action::Heal));
        let signalled = (0..).zip(&self.lives).filter(|(member, life)| {
            matches!(life.command(), Command::Exited { by, .. } if by != Author::Itself) && !is_judge(*member)
        });
        undoings.extend(signalled.map(|(member, _)| Action::Relaunch { member }));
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
