//! Checking a fix: a failure's faults, aimed at the same moments in runs of the old programs and of the new.
//!
//! Other programs, or another seed, reach those moments at other times. So a *trial* goes fault by fault. It runs with the
//! faults that it has placed, looks in that run for the next one's moment, and follows the run up to there.

mod target;

use crate::{
    failure,
    run::{Ancestor, Job, Plan, Run, could_not_follow, lack_of_verdict},
};
use lockstep_api::{ClusterId, Conclusion, FailureKind, Finding, Rate, Retried, RetrySettings};
use lockstep_episode::{Episode, derive_seed, mutes, units::format_duration};
use lockstep_record::{Cause, Record};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use target::{Aimed, Target};

const MAX_RUNS: u32 = 1000;
/// The least and most runs, unless the user says.
const DEFAULT_RUNS: [u32; 2] = [30, 300];
const MAX_OTHER_FAILURES: usize = 20;
/// A fix is shown if chance would give its figures no more often than this.
const SIGNIFICANCE: f64 = 0.05;
const ROUNDING: f64 = 1e-9;

#[derive(Serialize, Deserialize)]
pub struct Retry {
    target: Target,
    failure: FailureKind,
    /// With the old programs, and with the new.
    sides: [Side; 2],
    /// The least and most that each gets.
    runs: [u32; 2],
    /// Even numbers are the old programs'. Each pair has one seed.
    trials_begun: u32,
    /// The trials that have begun and not ended, and those of them whose next run has not been given out.
    trials: BTreeMap<u32, Trial>,
    ready: VecDeque<u32>,
}

#[derive(Serialize, Deserialize)]
struct Side {
    /// With no faults.
    episode: Episode,
    rate: Rate,
    /// One for each way in which it failed.
    failures: Vec<Finding>,
    /// By the places of those.
    #[serde(default)]
    plans: BTreeMap<usize, Plan>,
    /// For each fault that has a cue, how often it was placed, and how often on that cue.
    #[serde(default)]
    aims: BTreeMap<usize, [u64; 2]>,
}

#[derive(Serialize, Deserialize)]
struct Trial {
    aimed: Aimed,
    /// Its last run, and how far the next one is the same.
    follow: Option<Ancestor>,
}

impl Retry {
    /// Why these cannot be compared, if they cannot.
    pub fn refusal(old: &Episode, new: &Episode, settings: &RetrySettings) -> Option<String> {
        let (names, recorded) = (old.member_names(), settings.record.members.iter().map(|member| &member.name));
        let last_ns = old.faults.iter().map(|fault| fault.at_ns).chain(old.as_branch.iter().map(|fork| fork.at_ns));
        Some(if settings.runs.is_some_and(|runs| !(1..=MAX_RUNS).contains(&runs)) {
            format!("a retry takes 1 to {MAX_RUNS} runs")
        } else if failure::all(&settings.record).is_empty() || !recorded.eq(&names) {
            "the record is not of a failed run of the first episode".to_owned()
        } else if !new.member_names().starts_with(&names) {
            format!("the faults are for {}, so the new episode must begin with those members", names.join(", "))
        } else if last_ns.max() >= Some(new.limit_ns) {
            "the new episode's `limit` comes before the last fault".to_owned()
        } else {
            return None;
        })
    }

    /// [`Retry::refusal`] must have nothing against them.
    pub fn new(old: &Episode, new: &Episode, settings: &RetrySettings, failure: FailureKind) -> Self {
        // The old programs must get as far as they did then. Neither side goes past the failure itself.
        let is_other = |pattern: &String| !failure::messages(&failure).iter().any(|message| mutes(pattern, message));
        let side = |episode: &Episode, mut mute: Vec<String>| {
            mute.retain(is_other);
            let (faults, branches, sweeps) = Default::default();
            let (name, date_ns, follow, fork_at_ns) = (new.name.clone(), old.date_ns, None, None);
            let episode = Episode {
                name,
                date_ns,
                faults,
                branches,
                sweeps,
                follow,
                fork_at_ns,
                after_setup: old.after_setup,
                mute,
                signs: true,
                ..episode.clone()
            };
            Side { episode, rate: Rate::default(), failures: Vec::new(), plans: BTreeMap::new(), aims: BTreeMap::new() }
        };
        let sides = [side(old, old.mute.clone()), side(new, failure::patterns(new))];
        Self {
            target: Target::new(old, new, &settings.record),
            failure,
            sides,
            runs: settings.runs.map_or(DEFAULT_RUNS, |runs| [runs; 2]),
            trials_begun: 0,
            trials: BTreeMap::new(),
            ready: VecDeque::new(),
        }
    }

    /// A trial's number, and its next run.
    pub fn next(&mut self) -> Option<(u32, Job, Plan)> {
        let number = self.ready.pop_front().or_else(|| self.begin())?;
        let Trial { aimed, follow } = &self.trials[&number];
        let plan = self.target.plan(aimed);
        let episode = plan.episode(&self.sides[number as usize % 2].episode, u64::MAX);
        Some((number, Job { episode, follow: *follow }, plan))
    }

    /// Stopping once the old programs have failed often enough is fair: that many failures in a row would be as unlikely
    /// to be all theirs whenever it stopped.
    fn wants_trial(&self) -> bool {
        let ([least, most], pairs) = (self.runs, self.trials_begun / 2);
        let before = &self.sides[0].rate;
        let may_tell = || self.status().conclusion == Conclusion::TooSeldom && before.no_verdict < before.passed;
        self.trials_begun % 2 == 1 || pairs < least || pairs < most && may_tell()
    }

    fn begin(&mut self) -> Option<u32> {
        let number = self.wants_trial().then_some(self.trials_begun)?;
        self.trials_begun += 1;
        // The failure's own seed is the likeliest to give it again. But it was chosen for failing with the old programs,
        // and any change might pass with it. So it counts only once.
        let (pair, old) = (number / 2, &self.sides[0].episode);
        let seed = old.seed.map(|seed| if pair == 0 { seed } else { derive_seed(seed, &format!("retry {pair}")) });
        self.trials.insert(number, Trial { aimed: self.target.start(seed), follow: None });
        Some(number)
    }

    /// Hears how a trial's run ended. `unmuted` gives a failure of it that the user does not know of.
    pub fn hear(&mut self, number: u32, run: Run, record: &Record, unmuted: impl FnOnce() -> Option<FailureKind>) {
        let Some(mut trial) = self.trials.remove(&number) else { return };
        let Side { episode, rate, failures, plans, aims } = &mut self.sides[number as usize % 2];
        let all = failure::all(record);
        let is_judged = all.is_empty() && lack_of_verdict(episode, record).is_none();
        let step = (is_judged || !all.is_empty()).then(|| self.target.place_next(&mut trial.aimed, record)).flatten();
        // A run that fails may only have lacked the next fault, which starts a server again, say. And a killed verdict
        // member ends a run at once if no fault is to start it.
        let step = step.filter(|step| is_judged || step.at_ns <= run.end_ns || record.cause() == Some(Cause::Killed));
        if !all.is_empty() && step.is_none() {
            let it = all.into_iter().find(|failure| failure::alike_in_any_build(episode, failure, &self.failure));
            let is_it = it.is_some();
            *if is_it { &mut rate.failed } else { &mut rate.failed_otherwise } += 1;
            let Some(failure) = it.or_else(unmuted) else { return };
            if let Some(known) = failures.iter_mut().find(|known| failure::alike(episode, &known.failure, &failure)) {
                known.count += 1;
            } else if is_it || failures.len() < MAX_OTHER_FAILURES {
                failures.push(run.finding(failure));
                plans.insert(failures.len() - 1, run.plan);
            }
        } else if trial.follow.take().is_some() && could_not_follow(record) {
            self.go_on(number, trial);
        } else if lack_of_verdict(episode, record).is_some() {
            rate.no_verdict += 1;
            rate.no_verdict_reason.clone_from(&record.reason);
        } else if let Some(step) = step {
            rate.cued_faults += u32::from(step.found_cue.is_some());
            rate.cues_found += u32::from(step.found_cue == Some(true));
            if step.found_cue.is_some() {
                let [placed, on_cue] = aims.entry(step.nth).or_default();
                (*placed, *on_cue) = (*placed + 1, *on_cue + u64::from(step.is_on_cue));
            }
            self.target.place_plain_ones(&mut trial.aimed);
            trial.follow = run.follow_until(step.at_ns.min(run.end_ns));
            self.go_on(number, trial);
        } else if let Some(missed) = self.target.first_missed(&trial.aimed, episode, record) {
            let (line, at) = (missed.action.to_line(&episode.member_names()), format_duration(missed.at_ns));
            rate.no_verdict += 1;
            rate.no_verdict_reason = Some(format!("the fault `{line}` at {at} came after the verdict, or did nothing"));
        } else {
            rate.passed += 1;
        }
    }

    fn go_on(&mut self, number: u32, trial: Trial) {
        self.trials.insert(number, trial);
        self.ready.push_back(number);
    }

    /// The runs that are under way will never be heard of.
    pub fn restart(&mut self) {
        self.ready = self.trials.keys().copied().collect();
    }

    pub fn is_done(&self) -> bool {
        self.trials.is_empty() && !self.wants_trial()
    }

    /// The ways in which the new programs failed.
    pub fn findings(&self) -> &[Finding] {
        &self.sides[1].failures
    }

    /// What gave one of those. An earlier version did not store it.
    pub fn recipe(&self, finding: usize) -> Option<(Job, Plan)> {
        let Side { episode, plans, .. } = &self.sides[1];
        plans.get(&finding).map(|plan| (Job { episode: plan.episode(episode, u64::MAX), follow: None }, plan.clone()))
    }

    /// Has one of them point to another run of its faults.
    pub fn replace(&mut self, finding: usize, cluster: ClusterId, failure: FailureKind) {
        let finding = &mut self.sides[1].failures[finding];
        (finding.cluster, finding.failure) = (cluster, failure);
    }

    /// The runs whose results it needs.
    pub fn runs(&self) -> impl Iterator<Item = ClusterId> {
        let followed = self.trials.values().filter_map(|trial| Some(trial.follow?.cluster));
        followed.chain(self.findings().iter().map(|finding| finding.cluster))
    }

    /// The first fault that came on its cue less than half as often with the new programs. They were not put to that test.
    fn first_off_cue(&self) -> Option<usize> {
        let [old, new] = &self.sides;
        let is_off = |(nth, [placed, on_cue]): &(&usize, &[u64; 2])| {
            old.aims.get(nth).is_some_and(|[old_placed, old_on_cue]| 2 * on_cue * old_placed < old_on_cue * placed)
        };
        new.aims.iter().find(is_off).map(|(nth, _)| *nth)
    }

    pub fn status(&self) -> Retried {
        let [old, new] = &self.sides;
        let (before, mut after) = (old.rate.clone(), new.rate.clone());
        let chance = chance_of_so_few(&before, &after);
        let is_new = |own: &Finding| {
            !old.failures.iter().any(|known| failure::alike_in_any_build(&new.episode, &known.failure, &own.failure))
        };
        let conclusion = if after.failed > 0 {
            Conclusion::StillFails
        } else if new.failures.iter().any(is_new) {
            Conclusion::FailsOtherwise
        } else if after.no_verdict > 0 {
            Conclusion::NoVerdict
        } else if chance > SIGNIFICANCE + ROUNDING {
            Conclusion::TooSeldom
        } else if let Some(nth) = self.first_off_cue() {
            let why = format!("fault {} seldom found the line that it followed; keep that line's words", nth + 1);
            after.no_verdict_reason = Some(why);
            Conclusion::NoVerdict
        } else if self.trials.keys().any(|number| number % 2 == 1) {
            // Those that are left when time is up may be the ones that hang.
            Conclusion::NoVerdict
        } else {
            Conclusion::Fixed
        };
        Retried { failure: self.failure.clone(), before, after, chance, conclusion }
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
