//! Which trials a retry makes, and how many runs it expects that to take.
//!
//! Unless the user gives a count, it leaves out the trials that cannot change its conclusion, and no others. So `fixed`
//! always takes the full count of the new programs' trials. `journal/sequential-retries.md` has the rates.

use super::{Retry, chance_of_so_few, shifts};
use lockstep_api::{Conclusion, Rate};

/// So many failures in the usual count of the old programs' trials, against none of the new ones', are no luck.
pub const ENOUGH_FAILURES: u32 = 5;
/// Stopping at a failure makes a rate look higher. So `fixed` leaves out trials only if the luck that it states is this small.
const OVERWHELMING: f64 = 0.001;

impl Retry {
    /// How many of a side's trials have begun.
    fn begun(&self, side: u32) -> u32 {
        (self.trials_begun + 1 - side) / 2 - self.put_off.iter().filter(|number| *number % 2 == side).count() as u32
    }

    pub(super) fn has_gone_on(&self) -> bool {
        self.trials_begun / 2 > self.runs[0]
    }

    /// Whether something in the new programs' trials can only be judged beside all of the old ones'.
    fn has_doubts(&self) -> bool {
        let new = &self.sides[1];
        // A later trial of the old programs may yet show that the failure needs more of its faults.
        let lacks_are_final = self.recurrence.rank.is_some_and(|(is_partial, _)| !is_partial);
        let rate = new.counts(&self.recurrence.lacks).rate;
        rate.failed_otherwise + rate.no_verdict > 0
            || !(lacks_are_final || new.lacking.is_empty())
            || new.may_have_missed_aim()
    }

    /// How many of so many trials the old programs will have failed, if they go on as they have.
    fn expected_failures(&self, trials: u32) -> u32 {
        let old = &self.sides[0].rate;
        old.failed + (trials - old.runs()) * (old.failed + 1) / (old.runs() + 1)
    }

    /// Whether so many trials of the old programs will do, in place of the usual count.
    fn are_enough(&self, trials: u32) -> bool {
        let (failed, rate) =
            (self.expected_failures(trials), |failed, passed| Rate { failed, passed, ..Rate::default() });
        let is_overwhelming =
            || chance_of_so_few(&rate(failed, trials - failed), &rate(0, self.runs[0])) <= OVERWHELMING;
        self.may_stop_early
            && failed >= ENOUGH_FAILURES
            && (self.has_recurred() || is_overwhelming() && !self.has_doubts())
    }

    fn needs_new_trial(&self) -> bool {
        !self.may_stop_early || !self.has_recurred()
    }

    /// The number of the trial to begin now, if any.
    ///
    /// Going on until the old programs have failed often enough is fair: that many failures in a row would be as unlikely
    /// to be all theirs whenever it stopped.
    pub(super) fn next_trial(&self) -> Option<u32> {
        let ([usual, most], next) = (self.runs, self.trials_begun);
        let needs = [!self.are_enough(self.begun(0)), self.needs_new_trial()];
        let may_tell = || {
            let status = self.so_far();
            status.conclusion == Conclusion::TooSeldom && status.before.no_verdict < status.before.passed
        };
        let goes_on = || next % 2 == 1 || next / 2 < most && (needs[0] || self.has_gone_on()) && may_tell();
        let mut usual_ones = self.put_off.iter().copied().chain(next..2 * usual);
        usual_ones
            .find(|number| needs[*number as usize % 2])
            .or_else(|| (next >= 2 * usual && goes_on()).then_some(next))
    }

    /// How many trials each side will have had, if the old programs go on failing as often as they have.
    fn expected_trials(&self) -> [u32; 2] {
        let [usual, most] = self.runs;
        let will_do = |trials: &u32| match *trials {
            trials if trials < usual => self.are_enough(trials),
            trials => self.has_recurred() || self.expected_failures(trials) >= ENOUGH_FAILURES,
        };
        let old = (self.begun(0)..most).find(will_do).unwrap_or(most);
        [old, self.begun(1).max(if self.needs_new_trial() { old.max(usual) } else { 0 })]
    }

    /// An estimate of the runs that have yet to end.
    pub(super) fn runs_left(&self) -> u32 {
        if self.is_done() {
            return 0;
        }
        let trials = self.expected_trials();
        let aims = |side: usize| {
            let aiming = self.trials.iter().filter(|(number, it)| **number as usize % 2 == side && !it.is_shifting);
            let so_far: u32 = aiming.clone().map(|(_, trial)| trial.aiming_runs).sum();
            let aimed = self.begun(side as u32) - aiming.count() as u32;
            let each = match aimed {
                0 => (self.target.faults() + 1) as f64,
                _ => f64::from(self.aiming_runs[side] - so_far) / f64::from(aimed),
            };
            ((f64::from(trials[side] - aimed) * each) as u32).saturating_sub(so_far)
        };
        let planned: usize = self.trials.values().map(|trial| trial.shifts.runs_left()).sum();
        let later = match self.has_recurred() {
            true => 0,
            false => {
                let (of_file, shares) =
                    (self.file.as_ref().map_or(0, |file| file.runs_left()), self.trials_shifted..trials[1]);
                let of_shifts = shifts::about_how_many(shares.clone(), self.runs[0]);
                of_file + if self.target.faults() > 0 { of_shifts } else { shares.len() as u32 }
            }
        };
        (aims(0) + aims(1) + planned as u32 + later).max(1)
    }
}
