//! Checking a fix: a failure's faults, aimed at the same moments in runs of the old programs and of the new.
//!
//! Other programs, or another seed, reach those moments at other times. So a *trial* goes fault by fault. It runs with the
//! faults that it has placed, looks in that run for the next one's moment, and follows the run up to there.
//!
//! That the old programs fail shows that the aim is good for them, and not that it is for the new ones. So a trial of those
//! goes on with every other plan that the faults could have, and passes only if all of them do.

mod bursts;
mod cues;
mod margins;
mod shifts;
mod side;
mod target;

use crate::{
    failure::{self, Fingerprint},
    run::{Ancestor, Job, Plan, Run, could_not_follow, lack_of_verdict, met},
};
use lockstep_api::{ClusterId, Conclusion, FailureKind, Finding, Rate, Retried, RetrySettings};
use lockstep_episode::{Episode, derive_seed, units::format_duration};
use lockstep_record::{Cause, Outcome, Record};
use margins::{Margin, Margins};
use serde::{Deserialize, Serialize};
use shifts::{Shift, Times};
use side::Side;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use target::{Aimed, Target};

const MAX_RUNS: u32 = 1000;
/// The least and most runs, unless the user says.
const DEFAULT_RUNS: [u32; 2] = [30, 300];
/// A fix is shown if chance would give its figures no more often than this.
const SIGNIFICANCE: f64 = 0.05;
/// Going on until the figures look good gives chance so many tries.
const LOOKS: f64 = 8.0;
const ROUNDING: f64 = 1e-9;

#[derive(Serialize, Deserialize)]
pub struct Retry {
    target: Target,
    failure: FailureKind,
    /// The run's other failures, if nobody said which is meant.
    #[serde(default)]
    also: Vec<FailureKind>,
    /// The failures that have come in one run with it, and so do not hide it.
    #[serde(default)]
    companions: BTreeSet<Fingerprint>,
    /// The failures of each trial of the new programs that met all its faults, and failed only in other ways.
    #[serde(default)]
    otherwise: Vec<BTreeSet<Fingerprint>>,
    /// For each side, the trials whose aimed run failed only in other ways: those ways, and whether it met all its faults.
    #[serde(default)]
    diverted: [Vec<(BTreeSet<Fingerprint>, bool)>; 2],
    #[serde(default)]
    times: Times,
    #[serde(default)]
    margins: Margins,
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
struct Trial {
    aimed: Aimed,
    /// Its last run, and how far the next one is the same.
    follow: Option<Ancestor>,
    /// The same of the plans that it has yet to go on with.
    #[serde(default)]
    later: Vec<(Aimed, Option<Ancestor>)>,
    /// The other ways in which it has failed.
    #[serde(default)]
    others: BTreeSet<Fingerprint>,
    /// One of those kept a fault from acting.
    #[serde(default)]
    was_cut_short: bool,
    /// One of those may have been the failure itself.
    #[serde(default)]
    is_doubtful: bool,
    /// What it goes on with after those plans, the last first.
    #[serde(default)]
    shifts: Vec<Shift>,
    #[serde(default)]
    is_shifting: bool,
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
    pub fn new(
        old: &Episode,
        new: &Episode,
        settings: &RetrySettings,
        failure: FailureKind,
        also: Vec<FailureKind>,
    ) -> Self {
        // The old programs must get as far as they did then. Neither side goes past the failure itself.
        let is_other = |pattern: &String| !also.iter().chain([&failure]).any(|it| failure::is_muted_by(it, pattern));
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
            Side::new(episode)
        };
        let sides = [side(old, old.mute.clone()), side(new, failure::patterns(new))];
        Self {
            target: Target::new(old, new, &settings.record),
            failure,
            also,
            companions: in_any_build(old, &failure::all(&settings.record)).collect(),
            otherwise: Vec::new(),
            diverted: Default::default(),
            times: Times::of(new, old, settings.record.clock_ns),
            margins: Margins::default(),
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
        let Trial { aimed, follow, shifts, is_shifting, .. } = &self.trials[&number];
        if let Some(Shift { plan, follow, failed, .. }) = shifts.last().filter(|_| *is_shifting) {
            let episode = plan.episode(&self.sides[usize::from(failed.is_none())].episode, u64::MAX);
            return Some((number, Job { episode, follow: *follow }, plan.clone()));
        }
        let plan = self.target.plan(aimed);
        let episode = plan.episode(&self.sides[number as usize % 2].episode, u64::MAX);
        Some((
            number,
            Job { episode: Episode { cues: self.target.next_cues(aimed), ..episode }, follow: *follow },
            plan,
        ))
    }

    /// Stopping once the old programs have failed often enough is fair: that many failures in a row would be as unlikely
    /// to be all theirs whenever it stopped.
    fn wants_trial(&self) -> bool {
        let ([least, most], pairs) = (self.runs, self.trials_begun / 2);
        let before = &self.sides[0].rate;
        let may_tell = || self.so_far().conclusion == Conclusion::TooSeldom && before.no_verdict < before.passed;
        self.trials_begun % 2 == 1 || pairs < least || pairs < most && may_tell()
    }

    fn begin(&mut self) -> Option<u32> {
        let number = self.wants_trial().then_some(self.trials_begun)?;
        self.trials_begun += 1;
        // The failure's own seed is the likeliest to give it again. But it was chosen for failing with the old programs,
        // and any change might pass with it. So it counts only once.
        let (pair, old) = (number / 2, &self.sides[0].episode);
        let seed = old.seed.map(|seed| if pair == 0 { seed } else { derive_seed(seed, &format!("retry {pair}")) });
        let (aimed, (follow, later, others, was_cut_short, is_doubtful, shifts, is_shifting)) =
            (self.target.start(seed, number % 2 == 1), Default::default());
        self.trials
            .insert(number, Trial { aimed, follow, later, others, was_cut_short, is_doubtful, shifts, is_shifting });
        Some(number)
    }

    /// Hears how a trial's run ended. `unmuted` gives those of its failures that the user does not know of.
    pub fn hear(&mut self, number: u32, run: Run, record: &Record, unmuted: impl FnOnce() -> Vec<FailureKind>) {
        let Some(mut trial) = self.trials.remove(&number) else { return };
        if trial.is_shifting {
            return self.hear_of_shift(number, trial, run, record);
        }
        let (side, has_failed) = (&mut self.sides[number as usize % 2], !failure::all(record).is_empty());
        // A run that lacks some faults only serves to aim the next, and may be over sooner than one that has them all.
        let only_aims = !self.target.is_whole(&trial.aimed) && record.cause() == Some(Cause::Early);
        if !has_failed && trial.follow.take().is_some() && could_not_follow(record) {
            return self.go_on(number, trial);
        } else if !has_failed && !only_aims && lack_of_verdict(&side.episode, record).is_some() {
            side.rate.no_verdict += 1;
            return side.rate.no_verdict_reason.clone_from(&record.reason);
        }
        let mut next = self.target.place_next(&trial.aimed, record);
        // A run that fails may only have lacked the next fault, which starts a server again, say. And a killed verdict
        // member ends a run at once if no fault is to start it.
        let is_late =
            |(at_ns, _): &mut (u64, Aimed)| has_failed && *at_ns > run.end_ns && record.cause() != Some(Cause::Killed);
        let has_ended = next.extract_if(.., is_late).count() > 0 || next.is_empty();
        let goes_on_by_cue = next.iter().any(|(_, aimed)| aimed.is_by_cue());
        if goes_on_by_cue {
            let (nth, sightings) = self.target.sightings(&trial.aimed, record);
            side.note_sightings(nth, &sightings);
        } else if trial.aimed.is_by_cue() {
            match self.target.first_missed(&trial.aimed, &side.episode, record) {
                missed @ Some(_) if !has_failed => return side.note_miss(missed),
                None if record.outcome == Some(Outcome::Untried) => return side.note_miss(record.reason.clone()),
                missed => trial.was_cut_short = missed.is_some() || !self.target.is_whole(&trial.aimed),
            }
            if number % 2 == 1 && self.target.is_whole(&trial.aimed) {
                trial.shifts = self.times.shifts(&side.episode, &run, number / 2, self.runs[0]);
                let is_timed = !record.timeline.busy_ns.is_empty();
                trial.shifts.extend(shifts::survey(&run, number / 2).filter(|_| is_timed));
            }
        }
        if has_failed && has_ended && self.hear_of_failures(number, &mut trial, &run, record, unmuted()) {
            self.target.hear_of_recurrence(&trial.aimed, &self.sides[number as usize % 2].episode, record);
            return self.sides[number as usize % 2].rate.failed += 1;
        } else if has_failed && trial.aimed.is_by_cue() && !goes_on_by_cue {
            let was_tried = !trial.was_cut_short && !trial.is_doubtful;
            self.diverted[number as usize % 2].push((trial.others.clone(), was_tried));
        }
        trial
            .later
            .extend(next.into_iter().rev().map(|(at_ns, aimed)| (aimed, run.follow_until(at_ns.min(run.end_ns)))));
        match trial.later.pop() {
            Some((aimed, follow)) => self.go_on(number, Trial { aimed, follow, ..trial }),
            None => self.shift_or_end(number, trial),
        }
    }

    /// Shifts can only withhold `fixed`, so there are none once the failure has come again.
    fn shift_or_end(&mut self, number: u32, trial: Trial) {
        let rate = &mut self.sides[number as usize % 2].rate;
        if !trial.shifts.is_empty() && rate.failed == 0 {
            self.go_on(number, Trial { is_shifting: true, follow: None, ..trial });
        } else if trial.others.is_empty() {
            rate.passed += 1;
        } else {
            rate.failed_otherwise += 1;
            let may_count = number % 2 == 1 && !trial.was_cut_short && !trial.is_doubtful;
            self.otherwise.extend(may_count.then_some(trial.others));
        }
    }

    /// Only the failure in question counts in such a run.
    fn hear_of_shift(&mut self, number: u32, mut trial: Trial, run: Run, record: &Record) {
        let Some(mut shift) = trial.shifts.pop() else { return };
        if let Some(aimed) = &shift.surveys {
            trial.shifts.extend(self.times.at_bursts(&self.sides[1].episode, aimed, record, number / 2));
            return self.shift_or_end(number, trial);
        }
        let (new, all) = (&mut self.sides[1], failure::all(record));
        let wanted = || self.also.iter().chain([&self.failure]);
        let is_it = |own: &&FailureKind| {
            wanted().any(|it| failure::alike_in_any_build(&new.episode, own, it))
                && !(has_subtest(own, &all) && has_subtest(own, wanted()))
        };
        let is_beside = !all.is_empty() && in_any_build(&new.episode, &all).all(|it| self.companions.contains(&it));
        let has_met = shift.plan.spans.iter().map(|it| &it.start).all(met(&new.episode, record));
        let times = Vec::from_iter(shift.plan.spans.iter().map(|span| format_duration(span.start.at_ns))).join(", ");
        let found = match (shift.failed.take(), all.iter().find(is_it).cloned(), shift.margin) {
            (failed @ Some(_), None, _) if has_met => failed,
            (None, Some(own), _) if shift.is_allowed => Some((run, own)),
            (Some(_), Some(_), Some(margin)) | (None, Some(_), Some(margin @ Margin::Last { .. })) => {
                self.margins.note_failure(margin, times);
                None
            }
            (None, None, Some(margin)) if has_met && (record.outcome == Some(Outcome::Pass) || is_beside) => {
                self.margins.note_survival(margin);
                None
            }
            (Some(_), ..) => {
                let advice = "if no fault may come then, raise `fork_at`, or give the checks the run's last quarter";
                new.rate.no_verdict_reason = Some(format!(
                    "they fail that way with the faults at {times}, which the old ones do not pass either; {advice}"
                ));
                return new.rate.no_verdict += 1;
            }
            (None, own, _) => {
                if own.is_some() || shift.follow.is_some() && could_not_follow(record) {
                    trial.shifts.push(Shift { follow: None, failed: own.map(|own| (run, own)), ..shift });
                }
                None
            }
        };
        let Some((run, failure)) = found else { return self.shift_or_end(number, trial) };
        new.note_failure(&run, failure, true);
        new.rate.failed += 1;
    }

    /// Notes each failure of a run, and says whether it failed in the way that the retry is about.
    fn hear_of_failures(
        &mut self,
        number: u32,
        trial: &mut Trial,
        run: &Run,
        record: &Record,
        unmuted: Vec<FailureKind>,
    ) -> bool {
        let side = &mut self.sides[number as usize % 2];
        let all = failure::distinct(&side.episode, failure::all(record));
        let mut recurring = 0;
        for wanted in self.also.iter().chain([&self.failure]) {
            let recurs = all.iter().any(|own| failure::alike_in_any_build(&side.episode, own, wanted));
            // Go prints a test's log lines like its errors, so beside a subtest's failure they show neither a bug nor a fix.
            if number % 2 == 1
                && has_subtest(wanted, &all)
                && has_subtest(wanted, self.also.iter().chain([&self.failure]))
            {
                trial.is_doubtful |= recurs;
                continue;
            }
            recurring += usize::from(recurs);
        }
        // Of several, the old programs must show each, and the new ones none.
        let is_it = recurring > if number % 2 == 1 { 0 } else { self.also.len() };
        if is_it { &mut self.companions } else { &mut trial.others }.extend(in_any_build(&side.episode, &all));
        for own in all {
            let is_wanted =
                self.also.iter().chain([&self.failure]).any(|it| failure::alike_in_any_build(&side.episode, &own, it));
            if is_wanted || unmuted.contains(&own) {
                side.note_failure(run, own, is_wanted);
            }
        }
        is_it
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
        let followed = self.trials.values().flat_map(|trial| trial.later.iter().map(|it| it.1).chain([trial.follow]));
        let shifts = || self.trials.values().flat_map(|trial| &trial.shifts);
        let followed = followed.chain(shifts().map(|it| it.follow)).flatten().map(|ancestor| ancestor.cluster);
        let followed = followed.chain(shifts().filter_map(|it| Some(it.failed.as_ref()?.0.cluster)));
        followed.chain(self.findings().iter().map(|finding| finding.cluster))
    }

    pub fn status(&self) -> Retried {
        let mut status = self.so_far();
        // The new programs' trials take longer. If those that are left could tell, the old programs are not to blame.
        let left = self.trials.keys().filter(|number| *number % 2 == 1).count() as u32;
        let at_best = Rate { passed: status.after.passed + left, ..Rate::default() };
        let could_tell = |after| chance_of_so_few(&status.before, after) <= SIGNIFICANCE + ROUNDING;
        if status.conclusion == Conclusion::TooSeldom && could_tell(&at_best) && !could_tell(&status.after) {
            (status.conclusion, status.after.no_verdict_reason) = (Conclusion::NoVerdict, None);
        }
        status
    }

    /// What the trials that have ended come to.
    fn so_far(&self) -> Retried {
        let [old, new] = &self.sides;
        let (before, mut after) = (old.rate.clone(), new.rate.clone());
        // Another failure may have come in its place, unless the two have been seen together.
        let beside = self.otherwise.iter().filter(|others| others.is_subset(&self.companions)).count() as u32;
        let chance_with = |more: u32| {
            // The old programs' runs then count too, or their rate would seem higher than it is.
            let passed = before.passed + if more > 0 { before.failed_otherwise } else { 0 };
            chance_of_so_few(&Rate { passed, ..before.clone() }, &Rate { passed: after.passed + more, ..after.clone() })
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
        let looks = if self.trials_begun / 2 > self.runs[0] { LOOKS } else { 1.0 };
        let at_worst = looks * chance_of_so_few(&share(before.failed + hidden_before, &before), &share(hidden, &after));
        let chance = chance_with(beside).max(if hidden > 0 { at_worst.min(1.0) } else { 0.0 });
        let has_grown = chance_of_so_few(&share(hidden, &after), &share(hidden_before, &before)) <= SIGNIFICANCE;
        let conclusion = if after.failed > 0 {
            Conclusion::StillFails
        } else if new.fails_otherwise_than(old) {
            Conclusion::FailsOtherwise
        } else if new.may_hide_it(old) {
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
            let advice = "if no fault may come then, say when they may with `fork_at` and a sweep's `gap`";
            after.no_verdict_reason = Some(format!("they fail that way with the faults at {times}; {advice}"));
            Conclusion::NoVerdict
        } else if self.trials.keys().any(|number| number % 2 == 1) {
            // Those that are left when time is up may be the ones that hang.
            Conclusion::NoVerdict
        } else {
            Conclusion::Fixed
        };
        let recurs = |it: &&FailureKind| {
            after.failed > 0
                && new.failures.iter().any(|own| failure::alike_in_any_build(&new.episode, &own.failure, it))
        };
        let failure = [&self.failure].into_iter().chain(&self.also).find(recurs).unwrap_or(&self.failure).clone();
        Retried { failure, before, after, chance, conclusion }
    }
}

fn has_subtest<'a>(parent: &FailureKind, among: impl IntoIterator<Item = &'a FailureKind>) -> bool {
    let Some(prefix) = parent.test.as_ref().map(|test| format!("{test}/")) else { return false };
    among
        .into_iter()
        .any(|it| it.suite == parent.suite && it.test.as_ref().is_some_and(|test| test.starts_with(&prefix)))
}

fn in_any_build(episode: &Episode, failures: &[FailureKind]) -> impl Iterator<Item = Fingerprint> {
    failures.iter().map(|failure| Fingerprint::within(episode, failure).in_any_build())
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
