//! How many trials a retry makes, and how many runs it expects that to take.
//!
//! Unless the user gives a count, this is a sequential test with a Haybittle-Peto boundary: it stops before its usual
//! count only on overwhelming evidence. So a false `fixed` is hardly likelier than with a fixed count.
//! `journal/sequential-retries.md` has the rates.

use super::{Retry, chance_of_so_few, shifts};
use lockstep_api::{Conclusion, Rate};

/// With a failure that always comes, so many pairs of trials are overwhelming.
pub const LEAST_PAIRS: u32 = 7;
const OVERWHELMING: f64 = 0.001;
/// Once the new programs have failed, the old ones go on to so many failures, so that the two rates can be compared.
const FAILURES_TO_COMPARE: u32 = 5;

fn is_overwhelming(failed: u32, passed: u32, passed_after: u32) -> bool {
    let rate = |failed, passed| Rate { failed, passed, ..Rate::default() };
    chance_of_so_few(&rate(failed, passed), &rate(0, passed_after)) <= OVERWHELMING
}

impl Retry {
    /// The fewest pairs that it may end with.
    pub(super) fn least_pairs(&self) -> u32 {
        if self.may_stop_early { LEAST_PAIRS } else { self.runs[0] }
    }

    /// For each side, how many of its trials have begun and not ended.
    fn unfinished(&self) -> [u32; 2] {
        [0, 1].map(|side| self.trials.keys().filter(|number| *number % 2 == side).count() as u32)
    }

    pub(super) fn wants_trial(&self) -> bool {
        let ([usual, most], pairs) = (self.runs, self.trials_begun / 2);
        let may_tell = || {
            let status = self.so_far();
            status.conclusion == Conclusion::TooSeldom && status.before.no_verdict < status.before.passed
        };
        match pairs {
            _ if self.trials_begun % 2 == 1 || pairs < self.least_pairs() => true,
            _ if pairs < usual => !self.may_have_enough(),
            _ => pairs < most && may_tell(),
        }
    }

    /// Whether it can stop early if the trials that have begun end as well as they can. It always waits for those, since
    /// the quickest runs are no fair sample.
    fn may_have_enough(&self) -> bool {
        let (status, [old, new]) = (self.so_far(), self.unfinished());
        let (before, after) = (&status.before, &status.after);
        if self.has_recurred() {
            return before.failed + old >= FAILURES_TO_COMPARE;
        }
        // Together those have tried every time that the faults are to be shifted to.
        let survived = after.passed + after.failed_otherwise + new;
        survived >= LEAST_PAIRS
            && match old + new {
                0 => status.conclusion == Conclusion::Fixed && status.chance <= OVERWHELMING,
                _ => is_overwhelming(before.failed + old, before.passed, survived),
            }
    }

    /// How many pairs it will have made, if the old programs go on failing as often as they have.
    fn expected_pairs(&self) -> u32 {
        let ([usual, most], old) = (self.runs, &self.sides[0].rate);
        let failed_of = |pairs: u32| pairs * (old.failed + 1) / (old.runs() + 1);
        let is_enough = |pairs: &u32| match *pairs {
            pairs if self.has_recurred() => pairs >= usual || failed_of(pairs) >= FAILURES_TO_COMPARE,
            pairs if pairs < usual => is_overwhelming(failed_of(pairs), pairs - failed_of(pairs), pairs),
            pairs => failed_of(pairs) >= FAILURES_TO_COMPARE,
        };
        (self.least_pairs().max(self.trials_begun.div_ceil(2))..most).find(is_enough).unwrap_or(most)
    }

    /// An estimate of the runs that have yet to end.
    pub(super) fn runs_left(&self) -> u32 {
        if self.is_done() {
            return 0;
        }
        let pairs = self.expected_pairs();
        let aims = |side: usize| {
            let aiming = self.trials.iter().filter(|(number, it)| **number as usize % 2 == side && !it.is_shifting);
            let so_far: u32 = aiming.clone().map(|(_, trial)| trial.aiming_runs).sum();
            let aimed = (self.trials_begun + 1 - side as u32) / 2 - aiming.count() as u32;
            let each = match aimed {
                0 => (self.target.faults() + 1) as f64,
                _ => f64::from(self.aiming_runs[side] - so_far) / f64::from(aimed),
            };
            ((f64::from(pairs - aimed) * each) as u32).saturating_sub(so_far)
        };
        let planned: usize = self.trials.values().map(|trial| trial.shifts.runs_left()).sum();
        let later = match self.has_recurred() {
            true => 0,
            false => {
                let of_file = self.file.as_ref().map_or(0, |file| file.runs_left());
                let of_shifts = shifts::about_how_many(self.trials_shifted..pairs, self.least_pairs());
                of_file + if self.target.faults() > 0 { of_shifts } else { pairs.saturating_sub(self.trials_shifted) }
            }
        };
        (aims(0) + aims(1) + planned as u32 + later).max(1)
    }
}
