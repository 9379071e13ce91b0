//! What a retry's runs come to.

use super::Retry;
use crate::failure;
use lockstep_api::{Conclusion, FailureKind, Rate, Retried};

/// A fix is shown if chance would give its figures no more often than this.
const SIGNIFICANCE: f64 = 0.05;
/// Going on until the figures look good gives chance so many tries.
const LOOKS: f64 = 8.0;
const ROUNDING: f64 = 1e-9;
const NO_PLAN: &str = "these results have no `plan.json` that lists all the faults of the failed branch; reproduce \
     the failure with `lockstep run` or `search` of the old programs, and retry those results";

impl Retry {
    pub fn status(&self) -> Retried {
        let mut status = Retried { runs_left: self.runs_left(), ..self.so_far() };
        // The runs that are left when time is up may be the ones that fail or hang.
        if !self.is_done() && !matches!(status.conclusion, Conclusion::StillFails | Conclusion::FailsOtherwise) {
            (status.conclusion, status.after.no_verdict_reason) = (Conclusion::NoVerdict, None);
        }
        status
    }

    /// What the runs that have ended come to.
    pub(super) fn so_far(&self) -> Retried {
        let [old, new] = &self.sides;
        let counts = self.sides.each_ref().map(|side| side.counts(&self.recurrence.lacks));
        let (before, mut after) = (counts[0].rate.clone(), counts[1].rate.clone());
        let file = self.file.as_ref().map(|file| file.rate.clone()).unwrap_or_default();
        // Another failure may have come in its place, unless the two have been seen together.
        let beside = self.otherwise.iter().filter(|others| others.is_subset(&self.companions)).count() as u32;
        // That seed was picked for failing. If it counted, one that goes on and on would need only four failures by luck.
        let has_gone_on = self.has_gone_on();
        let failed = before.failed - u32::from(has_gone_on && self.own_seed_failed);
        let chance_with = |more: u32| {
            // The old programs' runs then count too, or their rate would seem higher than it is.
            let passed = before.passed + if more > 0 { before.failed_otherwise } else { 0 };
            chance_of_so_few(
                &Rate { failed, passed, ..before.clone() },
                &Rate { passed: after.passed + more, ..after.clone() },
            )
        };
        let could_have_told = chance_with(after.failed_otherwise) <= SIGNIFICANCE + ROUNDING;
        // Another failure may have taken just the runs that would have failed. So those count as failures on both sides too.
        let [hidden_before, hidden] = self.diverted.each_ref().map(|trials| {
            trials.iter().filter(|(others, was_tried)| !was_tried || !others.is_subset(&self.companions)).count() as u32
        });
        let share = |failed: u32, of: &Rate| Rate {
            failed,
            passed: (of.runs() - of.no_verdict).saturating_sub(failed),
            ..Rate::default()
        };
        let looks = if has_gone_on { LOOKS } else { 1.0 };
        let at_worst = looks * chance_of_so_few(&share(before.failed + hidden_before, &before), &share(hidden, &after));
        let chance = chance_with(beside).max(if hidden > 0 { at_worst.min(1.0) } else { 0.0 });
        let has_grown = chance_of_so_few(&share(hidden, &after), &share(hidden_before, &before)) <= SIGNIFICANCE;
        let conclusion = if self.has_recurred() {
            Conclusion::StillFails
        } else if new.fails_otherwise_than(old) {
            Conclusion::FailsOtherwise
        } else if counts[1].may_hide_it(&counts[0]) {
            Conclusion::NoVerdict
        } else if chance > SIGNIFICANCE + ROUNDING
            && could_have_told
            && (has_grown || after.failed_otherwise > after.passed + 2 * beside)
        {
            after.no_verdict_reason = Some("many failed in another way, which may have come first".to_owned());
            Conclusion::NoVerdict
        } else if chance > SIGNIFICANCE + ROUNDING {
            Conclusion::TooSeldom
        } else if let Some(why) = new.missed_aim(old) {
            after.no_verdict_reason = Some(why);
            Conclusion::NoVerdict
        } else if let Some(times) = self.margins.unexcused() {
            let advice =
                "if faults are not allowed at those times, set `fork_at` and a sweep's `gap` to say when they are";
            after.no_verdict_reason = Some(format!("they fail that way with the faults at {times}; {advice}"));
            Conclusion::NoVerdict
        } else if file.no_verdict > 0 {
            let why = file.no_verdict_reason.as_deref().unwrap_or_default();
            after.no_verdict_reason = Some(format!("a branch of the file was not run to its end: {why}"));
            Conclusion::NoVerdict
        } else if self.whole.is_none() {
            after.no_verdict_reason = Some(NO_PLAN.to_owned());
            Conclusion::NoVerdict
        } else {
            Conclusion::Fixed
        };
        let recurs = |it: &&FailureKind| {
            self.has_recurred()
                && new.failures.iter().any(|own| failure::alike_in_any_build(&new.episode, &own.failure, it))
        };
        let failure = [&self.failure].into_iter().chain(&self.also).find(recurs).unwrap_or(&self.failure).clone();
        let (untried_ns, [early_failures_ns, late_failures_ns]) = (self.gaps.widest_ns(), self.margins.failures_ns());
        Retried {
            failure,
            before,
            after,
            file,
            untried_ns,
            early_failures_ns,
            late_failures_ns,
            other_failures_in_plan: self.other_failures_in_plan,
            runs_ended: self.runs_ended,
            runs_left: 0,
            unfinished_passes: self.trials.values().filter(|it| it.is_shifting && it.others.is_empty()).count() as u32,
            chance,
            conclusion,
        }
    }
}

/// Fisher's exact test, one-sided. Runs that failed otherwise or got no verdict say nothing, and are left out.
pub fn chance_of_so_few(before: &Rate, after: &Rate) -> f64 {
    let ln_choose = |n: u32, k: u32| (0..k).map(|nth| (f64::from(n - nth) / f64::from(k - nth)).ln()).sum::<f64>();
    let ([old, new], failed) = ([before, after].map(|rate| rate.failed + rate.passed), before.failed + after.failed);
    let chance =
        |of_new| (ln_choose(new, of_new) + ln_choose(old, failed - of_new) - ln_choose(old + new, failed)).exp();
    (failed.saturating_sub(old)..=after.failed).map(chance).sum::<f64>().min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_chance_is_that_of_fishers_test() {
        let rate = |failed, passed| Rate { failed, passed, ..Rate::default() };
        // The last is the lady who tasted tea.
        for (before, after, chance) in [
            (rate(0, 9), rate(0, 9), 1.0),
            (rate(1, 9), rate(0, 10), 0.5),
            (rate(3, 0), rate(0, 3), 0.05),
            (rate(5, 0), rate(0, 0), 1.0),
            (rate(3, 1), rate(1, 3), 17.0 / 70.0),
        ] {
            assert!((chance_of_so_few(&before, &after) - chance).abs() < ROUNDING, "{before:?} {after:?}");
        }
    }
}
