//! A run's pass conditions, which the code calls its *ledger*. A run passes if nothing has failed and every condition
//! is satisfied. Nothing else makes a pass.
//! A condition that is not yet satisfied is a *debt*. It is a [`Claim`], since whether it counts depends on when the
//! verdict came, and on what other shards have seen.
//! Those of `schedule` follow from what all shards agree on. Those of `faults` are each shard's own.

mod doubts;
mod faults;
mod needs;
mod reach;
mod schedule;
mod signals;
#[cfg(test)]
mod tests;
mod unfinished;

pub use faults::{Effect, Ledger};
pub use needs::Need;
pub use unfinished::UnfinishedFaults;

use super::{Ending, Member, World};
use lockstep_record::{
    AssertionKind, Cause, Outcome,
    pending::{Claim, Evidence},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Every reason for which a run may pass without something that it was to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Waiver {
    /// The fault says `optional = true`.
    Optional,
    /// The fault only undoes another, which was not in force.
    NothingToUndo,
    /// The fault found its member down or was taken back at once, and a guest or a client had a hand in that.
    AskedInVain,
    /// The member was killed before its start, and was never booted.
    KeptOff,
    /// The episode was stored in a format that did not require this.
    EarlierFormat,
    /// The fault is of a whole zone, and found another of its members up.
    RestOfZone,
}

/// One that stands whenever the verdict came.
fn debt(cause: Cause, reason: String) -> Claim {
    Claim { done_ns: [0, u64::MAX], cause, reason, culprit: None, unless: None }
}

/// What a random fault has cost a run leaves it untried.
fn cause_of(is_by_draw: bool, otherwise: Cause) -> Cause {
    if is_by_draw { Cause::Untried } else { otherwise }
}

impl From<Option<Claim>> for Ending {
    fn from(standing: Option<Claim>) -> Self {
        match standing {
            Some(Claim { cause, reason, culprit, .. }) => Self::new(cause, reason, culprit),
            None => Self { outcome: Outcome::Pass, cause: None, reason: None, culprit: None },
        }
    }
}

impl World {
    /// How a run ends whose checks had all passed at this time, by what every shard knows.
    pub(super) fn close(&self, done_ns: u64) -> Ending {
        self.debts_of_schedule(done_ns)
            .min_by_key(|debt| (debt.cause == Cause::Untried, debt.cause == Cause::Early))
            .into()
    }

    /// Those that only this shard knows of.
    pub(super) fn own_debts(&self) -> impl Iterator<Item = Claim> {
        self.debts_of_members().chain(self.debts_of_faults())
    }

    fn debts_of_members(&self) -> impl Iterator<Item = Claim> {
        let from = |cause| move |(at_ns, why)| Claim { done_ns: [at_ns, u64::MAX], ..debt(cause, why) };
        let unchecked = self.members.iter().filter_map(Member::first_unchecked).chain(self.first_unproven_history());
        let unchecked = unchecked.map(from(Cause::Unchecked));
        let unfinished = self.members.iter().filter_map(Member::first_unfinished_fault).map(from(Cause::MissedFault));
        unchecked.chain(self.debts_of_doubts()).chain(unfinished)
    }

    /// A run requires an assertion unless it has a verdict member, a test command, or a `duration` of the user's that
    /// it has lasted for.
    pub(super) fn debt_of_a_check(&self) -> Option<Claim> {
        let (episode, is_early) = (&self.plan.episode, self.services.has_ended_early);
        let has_lasted = !episode.default_duration && (!is_early || self.waiver_of_format().is_some());
        if episode.members.iter().any(|it| it.verdict) || self.has_tests() || has_lasted {
            return None;
        }
        let checks = "name each service whose exit is the test with `--verdict SERVICE` (or `verdict = true`), \
            add a test command or an assertion";
        let why = match is_early {
            true => format!(
                "nothing gave a verdict before every service had exited: \
                {checks}, or keep a server in the foreground and set `duration`"
            ),
            false => format!(
                "nothing gave a verdict before the default `duration` was over: \
                {checks}, or set `duration` (or --duration) if lasting that long is the test"
            ),
        };
        Some(Claim { unless: Some(Evidence::Assertion), ..debt(Cause::Unchecked, why) })
    }

    /// What this shard has seen that meets a debt of any.
    pub(super) fn evidence(&self) -> BTreeSet<Evidence> {
        let has_checked =
            self.assertions.iter().any(|it| it.first_reached_ns.is_some() || it.kind == AssertionKind::Unreachable);
        self.drops().chain(has_checked.then_some(Evidence::Assertion)).collect()
    }

    /// The faults that have come to nothing, or that are this cluster's client's and have yet to act, with their times.
    pub fn missed_faults(&self, now_ns: u64) -> BTreeSet<(u64, String)> {
        let evidence = self.evidence();
        let may_be_met = |needed: &Evidence| evidence.contains(needed) || self.plan.is_spread();
        let stands = |debt: &Claim| debt.done_ns[1] >= now_ns && !debt.unless.as_ref().is_some_and(may_be_met);
        let debts =
            self.debts_of_members().chain(self.debts_of_faults_so_far()).chain(self.debts_of_aiming_so_far(now_ns));
        let missed = debts.filter(|debt| debt.cause == Cause::MissedFault && stands(debt));
        missed.map(|debt| (debt.done_ns[0], debt.reason)).collect()
    }

    fn waiver_of_format(&self) -> Option<Waiver> {
        self.plan.episode.predates(4).then_some(Waiver::EarlierFormat)
    }
}
