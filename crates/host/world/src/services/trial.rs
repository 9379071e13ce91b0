//! Nobody can declare what a random fault does to a service, and a fault in each of its runs excuses all its errors. So
//! a run tries such a service at its verdict: it undoes the faults, and goes on until the service has recovered or has
//! failed.
//! What becomes of the others does not count.
//!
//! The verdict members have ended by then. A service may need them, or may crash only on their requests. So a trial can only
//! fail a service that was looping by itself while they ran, and can only clear one whose errors the faults excuse.

use super::{
    super::{life::Life, verdict::Failure},
    World,
    recovery::Errors,
};
use lockstep_device::NEVER;
use lockstep_episode::Action;
use lockstep_record::{Cause, pending::Claim};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Trial {
    /// What else the schedule required at the verdict. Undoing the faults neither meets that nor adds to it.
    pub debts: Vec<Claim>,
    /// Why the run cannot pass even if every service recovers.
    pub own_loop: Option<String>,
}

/// The state of a service that a trial can only clear.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    Open,
    /// It has gone on looping.
    Stands,
}

impl Trial {
    pub fn is_possible(&self) -> bool {
        self.debts.iter().all(|debt| debt.culprit.is_none())
    }
}

impl World {
    pub(in super::super) fn trial(&self) -> Option<&Trial> {
        self.services.trial.as_ref()
    }

    /// Whether a trial has neither cleared nor failed some service.
    pub(in super::super) fn doubts_a_loop(&self) -> bool {
        let is_open = |it: &Errors| it.doubt == Some(Doubt::Stands) || it.doubt.is_some() && it.is_watched();
        self.services.states.iter().any(|state| is_open(&state.errors))
    }

    /// Format 4 tried every service that had exited with an error of late, whatever the faults were.
    fn tries_every_error(&self) -> bool {
        self.plan.episode.upgraded_from == Some(4)
    }

    /// Whether the run goes on after its verdict.
    pub(in super::super) fn awaits_trial(&self) -> bool {
        let is_in_doubt = || {
            self.services.states.iter().any(|state| state.errors.may_be_looping())
                && (self.looping().next().is_none() || self.lives.iter().any(Life::has_met_draw))
                && !self.plan.episode.predates(4)
        };
        self.first_unrecovered().is_some() && (self.trial().is_some() || self.tries_every_error() || is_in_doubt())
    }

    pub(super) fn begin_trial_if_due(&mut self) {
        if self.trial().is_none()
            && self.awaits_trial()
            && let Some(done_ns) = self.verdict_ns()
        {
            let own_loop = self.own_loop().filter(|_| !self.tries_every_error());
            self.services.trial = Some(Trial { debts: self.debts_of_plan(done_ns), own_loop });
            if !self.tries_every_error() {
                for errors in self.services.states.iter_mut().map(|state| &mut state.errors) {
                    if !errors.may_be_looping() {
                        errors.stop_watching();
                    } else if !errors.loops_by_itself() {
                        errors.doubt = Some(Doubt::Open);
                    }
                }
            }
            self.services.quiet.extend_to(NEVER);
        }
    }

    /// Whether a trial is under way, and is not of this member.
    pub(super) fn has_left_behind(&self, member: u16) -> bool {
        self.trial().is_some() && !self.services.states[usize::from(member)].errors.is_watched()
    }

    /// The end of the tests, or the undoing of their faults, may well end the others.
    pub(in super::super) fn is_left_behind(&self, Failure { at_ns, member, cause, .. }: &Failure) -> bool {
        let is_in_doubt = || self.services.states.get(usize::from(*member)).is_some_and(|it| it.errors.doubt.is_some());
        *cause == Cause::Exited
            && (self.has_left_behind(*member) || is_in_doubt())
            && self.verdict_ns().is_some_and(|ns| ns < *at_ns)
    }

    /// A trial starts no verdict member again.
    pub(super) fn may_undo(&self, fault: &Action) -> bool {
        let is_judge = |member: u16| self.plan.episode.members[usize::from(member)].verdict;
        !(self.trial().is_some() && fault.stops_or_starts() && fault.member().is_some_and(is_judge))
    }
}
