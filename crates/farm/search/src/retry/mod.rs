//! Checking a fix: a failure's faults, aimed at the same moments in runs of the old programs and of the new.
//!
//! Other programs, or another seed, reach those moments at other times. So a *trial* goes fault by fault. It runs with the
//! faults that it has placed, looks in that run for the next one's moment, and follows the run up to there.
//!
//! That the old programs fail shows that the aim is good for them, and not that it is for the new ones. So a trial of those
//! goes on with every other plan that the faults could have, and passes only if all of them do. One of those is the failed
//! run's whole plan. Last, the new episode runs once as it is.

mod bursts;
mod conclusion;
mod cues;
mod enough;
mod file;
mod gaps;
mod lacks;
mod margins;
mod own_test;
mod queue;
mod shifts;
mod side;
mod target;
mod whole;

pub use conclusion::chance_of_so_few;

use crate::{
    failure::{self, Fingerprint},
    run::{Ancestor, Job, Plan, Run, could_not_follow, lack_of_verdict, met},
};
use file::FileRun;
use gaps::Gaps;
use lacks::Lacks;
use lockstep_api::{ClusterId, FailureKind, Finding, NoVerdictKind, RetrySettings};
use lockstep_episode::{Episode, derive_seed, units::format_duration};
use lockstep_record::{Cause, Outcome, Record};
use margins::{Margin, Margins};
use own_test::OwnTests;
use queue::Queue;
use serde::{Deserialize, Serialize};
use shifts::{Shift, Times};
use side::Side;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use target::{Aimed, Target};
use whole::Whole;

const MAX_RUNS: u32 = 1000;
/// The usual and the most runs, unless the user says.
const DEFAULT_RUNS: [u32; 2] = [30, 300];

#[derive(Serialize, Deserialize)]
pub struct Retry {
    #[serde(default)]
    own_tests: OwnTests,
    target: Target,
    /// Results of 0ff946fc may lack it.
    #[serde(default)]
    whole: Option<Whole>,
    /// A retry that 0ff946fc began has none.
    #[serde(default)]
    file: Option<FileRun>,
    #[serde(default)]
    recurrence: Recurrence,
    #[serde(default)]
    gaps: Gaps,
    failure: FailureKind,
    /// The run's other failures, if nobody said which is meant.
    #[serde(default)]
    also: Vec<FailureKind>,
    /// The failures that have come in one run with it, and so do not hide it.
    #[serde(default)]
    companions: BTreeSet<Fingerprint>,
    /// The failures of each trial of the new programs that experienced all its faults, and failed only in other ways.
    #[serde(default)]
    otherwise: Vec<BTreeSet<Fingerprint>>,
    /// As in [`lockstep_api::Retried`].
    #[serde(default)]
    other_failures_in_plan: u32,
    /// For each side, the trials whose aimed run failed only in other ways: those ways, and whether it experienced all
    /// its faults.
    #[serde(default)]
    diverted: [Vec<(BTreeSet<Fingerprint>, bool)>; 2],
    #[serde(default)]
    times: Times,
    #[serde(default)]
    margins: Margins,
    /// With the old programs, and with the new.
    sides: [Side; 2],
    /// The usual and the most that each gets.
    runs: [u32; 2],
    /// The user has given no count. A retry that an earlier version began keeps to its plan.
    #[serde(default)]
    may_stop_early: bool,
    /// Even numbers are the old programs'. Each pair has one seed.
    trials_begun: u32,
    /// Those of them that were not needed at their turn, and so have not begun after all.
    #[serde(default)]
    put_off: BTreeSet<u32>,
    /// The old programs have failed again with the failure's own seed.
    #[serde(default)]
    own_seed_failed: bool,
    /// How many have got their shifts.
    #[serde(default)]
    trials_shifted: u32,
    /// How many runs have ended, and for each side how many of those were no shifts.
    #[serde(default)]
    runs_ended: u32,
    #[serde(default)]
    aiming_runs: [u32; 2],
    /// The trials that have begun and not ended, and those of them whose next aimed run has not been given out.
    trials: BTreeMap<u32, Trial>,
    ready: VecDeque<u32>,
}

/// A new run in which the old programs failed that way. It shows what the failure can do without.
#[derive(Default, Serialize, Deserialize)]
struct Recurrence {
    /// Whether it lacked later faults, and its trial's number. The least is kept, whichever run ends first.
    rank: Option<(bool, u32)>,
    lacks: Lacks,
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
    /// What the faults of its aimed run went without.
    #[serde(default)]
    lacks: Lacks,
    /// One of those other ways may have been the failure itself.
    #[serde(default)]
    is_doubtful: bool,
    /// What it goes on with after those plans.
    #[serde(flatten)]
    shifts: Queue,
    #[serde(default)]
    is_shifting: bool,
    /// Which share of the shifts is its own.
    #[serde(default)]
    share: u32,
    /// A run of it that had none of the faults that move, and did not fail.
    #[serde(default)]
    calm: Option<Run>,
    #[serde(default)]
    aiming_runs: u32,
}

/// Names a run: its trial, and which shift of that it is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    trial: u32,
    #[serde(default)]
    shift: Option<u32>,
}

impl Trial {
    fn add_shifts(&mut self, shifts: Vec<Shift>) {
        self.shifts.add(shifts.into_iter().map(|shift| shift.following_further(self.calm.as_ref())));
    }
}

impl Retry {
    /// Why these cannot be compared, if they cannot.
    pub fn refusal(old: &Episode, new: &Episode, settings: &RetrySettings) -> Option<String> {
        let (names, recorded) = (old.member_names(), settings.record.members.iter().map(|member| &member.name));
        let whole = settings.plan.as_ref().map(|plan| plan.on(old));
        let times_ns =
            |it: &Episode| it.faults.iter().map(|it| it.at_ns).chain(it.as_branch.iter().map(|it| it.at_ns)).max();
        Some(if settings.runs.is_some_and(|runs| !(1..=MAX_RUNS).contains(&runs)) {
            format!("a retry takes 1 to {MAX_RUNS} runs")
        } else if failure::all(&settings.record).is_empty() || !recorded.eq(&names) {
            "the record is not of a failed run of the first episode".to_owned()
        } else if !new.member_names().starts_with(&names) {
            format!("the faults are for {}, so the new episode must begin with those members", names.join(", "))
        } else if let Some(Err(invalid)) = whole.as_ref().map(Episode::validate) {
            format!("the `plan` is not one of the first episode: {invalid}")
        } else if times_ns(old).max(whole.as_ref().and_then(times_ns)) >= Some(new.limit_ns) {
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
            // The new programs' certificates may be younger than the failure. The old ones get that date too, or a bug that
            // depends on the date would seem fixed.
            let (name, date_ns, follow, fork_at_ns) = (new.name.clone(), new.date_ns.or(old.date_ns), None, None);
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
        let whole = settings.plan.as_ref().map(|plan| Whole::new(plan, old, old.limit_ns.min(new.limit_ns)));
        Self {
            target: Target::new(old, new, whole.as_ref(), &settings.record),
            whole,
            file: Some(FileRun::new(Episode { mute: sides[1].episode.mute.clone(), ..new.clone() })),
            recurrence: Recurrence::default(),
            gaps: Gaps::default(),
            own_tests: OwnTests::new(also.iter().chain([&failure]), &settings.record),
            failure,
            also,
            companions: in_any_build(old, &failure::all(&settings.record)).collect(),
            otherwise: Vec::new(),
            other_failures_in_plan: 0,
            diverted: Default::default(),
            times: Times::of(new),
            margins: Margins::default(),
            sides,
            runs: settings.runs.map_or(DEFAULT_RUNS, |runs| [runs; 2]),
            may_stop_early: settings.runs.is_none(),
            trials_begun: 0,
            put_off: BTreeSet::new(),
            own_seed_failed: false,
            trials_shifted: 0,
            runs_ended: 0,
            aiming_runs: [0; 2],
            trials: BTreeMap::new(),
            ready: VecDeque::new(),
        }
    }

    /// The first few trials aim before any shift runs, since that shows soonest that a change is no fix.
    pub fn next(&mut self) -> Option<(Ticket, Job, Plan)> {
        let is_early = self.trials_begun < 2 * enough::ENOUGH_FAILURES;
        let aiming = self.ready.pop_front().or_else(|| is_early.then(|| self.begin())?);
        if aiming.is_none()
            && let Some(shift) = self.next_shift()
        {
            return Some(shift);
        }
        let number = aiming.or_else(|| self.begin())?;
        let Trial { aimed, follow, .. } = &self.trials[&number];
        let plan = self.target.plan(aimed);
        let episode = plan.episode(&self.sides[number as usize % 2].episode, u64::MAX);
        let job = Job { episode: Episode { cues: self.target.next_cues(aimed), ..episode }, follow: *follow };
        Some((Ticket { trial: number, shift: None }, job, plan))
    }

    fn next_shift(&mut self) -> Option<(Ticket, Job, Plan)> {
        self.trials.iter_mut().filter(|(_, trial)| trial.is_shifting).find_map(|(&number, trial)| {
            let (shift, Shift { plan, follow, failed, .. }) = trial.shifts.next()?;
            let episode = plan.episode(&self.sides[usize::from(failed.is_none())].episode, u64::MAX);
            Some((Ticket { trial: number, shift: Some(shift) }, Job { episode, follow: *follow }, plan.clone()))
        })
    }

    /// The next base run of the new episode. Like shifts, its branches can only withhold `fixed`.
    pub fn next_of_file(&mut self) -> Option<(u16, Job)> {
        // They are not made again if they are cut off, so they wait until a trial has shown how long a run takes.
        let is_early = self.trials_shifted == 0 && !self.trials.is_empty();
        if self.has_recurred() || is_early { None } else { self.file.as_mut()?.next() }
    }

    /// Whether the new programs have failed that way.
    fn has_recurred(&self) -> bool {
        self.sides[1].rate.failed > 0 || self.file.as_ref().is_some_and(|file| file.rate.failed > 0)
    }

    fn begin(&mut self) -> Option<u32> {
        let number = self.next_trial()?;
        self.put_off.remove(&number);
        self.put_off.extend(self.trials_begun..number);
        self.trials_begun = self.trials_begun.max(number + 1);
        // The failure's own seed is the likeliest to give it again. But it was chosen for failing with the old programs,
        // and any change might pass with it. So it counts only once.
        let (pair, old) = (number / 2, &self.sides[0].episode);
        let seed = old.seed.map(|seed| if pair == 0 { seed } else { derive_seed(seed, &format!("retry {pair}")) });
        let aimed = self.target.start(seed, number % 2 == 1);
        let (follow, later, others, was_cut_short, lacks, is_doubtful) = Default::default();
        let (shifts, is_shifting, share, calm, aiming_runs) = Default::default();
        self.trials.insert(
            number,
            Trial {
                aimed,
                follow,
                later,
                others,
                was_cut_short,
                lacks,
                is_doubtful,
                shifts,
                is_shifting,
                share,
                calm,
                aiming_runs,
            },
        );
        Some(number)
    }

    /// Hears how a trial's run ended. `unmuted` gives those of its failures that the user does not know of.
    pub fn hear(&mut self, ticket: Ticket, run: Run, record: &Record, unmuted: impl FnOnce() -> Vec<FailureKind>) {
        let (number, record) = (ticket.trial, &*self.own_tests.judge(record));
        // One shift may have ended its trial while others ran.
        let Some(mut trial) = self.trials.remove(&number) else { return };
        self.runs_ended += 1;
        match ticket.shift.and_then(|shift| trial.shifts.take(shift)) {
            Some(shift) if shift.is_whole => self.hear_of_whole(number, trial, shift, run, record, unmuted),
            Some(shift) => self.hear_of_shift(number, trial, shift, run, record),
            None => self.hear_of_aimed(number, trial, run, record, unmuted),
        }
        self.end_needless_shifts();
    }

    /// Has a run that will not be heard of given out again.
    pub fn give_again(&mut self, ticket: Ticket) {
        let Some(trial) = self.trials.get_mut(&ticket.trial) else { return };
        match ticket.shift.and_then(|shift| trial.shifts.take(shift)) {
            Some(shift) => trial.shifts.add([shift]),
            None => self.ready.push_back(ticket.trial),
        }
    }

    fn end_needless_shifts(&mut self) {
        let has_recurred = self.has_recurred();
        for (number, trial) in Vec::from_iter(self.trials.extract_if(.., |_, it| has_recurred && it.is_shifting)) {
            self.shift_or_end(number, trial);
        }
    }

    fn hear_of_aimed(
        &mut self,
        number: u32,
        mut trial: Trial,
        run: Run,
        record: &Record,
        unmuted: impl FnOnce() -> Vec<FailureKind>,
    ) {
        trial.aiming_runs += 1;
        self.aiming_runs[number as usize % 2] += 1;
        let (side, has_failed) = (&mut self.sides[number as usize % 2], !failure::all(record).is_empty());
        // A run that lacks some faults only serves to aim the next, and may be over sooner than one that has them all.
        let only_aims = !self.target.is_whole(&trial.aimed) && record.cause() == Some(Cause::Early);
        if !has_failed && trial.follow.take().is_some() && could_not_follow(record) {
            return self.go_on(number, trial);
        } else if !has_failed && !only_aims && lack_of_verdict(&side.episode, record).is_some() {
            return side.note_no_verdict(record.reason.clone());
        }
        if number % 2 == 1 && !has_failed && trial.calm.is_none() && run.plan.spans.is_empty() {
            trial.calm = Some(run.clone());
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
            trial.lacks = Lacks::of(trial.aimed.spans(), &side.episode, record);
            let missed = trial.lacks.first_beyond(&self.recurrence.lacks);
            if record.outcome == Some(Outcome::Untried) {
                return side.note_miss(missed.map(str::to_owned).or(record.reason.clone()));
            }
            trial.was_cut_short = has_failed && (missed.is_some() || !self.target.is_whole(&trial.aimed));
            if number % 2 == 1 && self.target.is_whole(&trial.aimed) {
                // Few trials must try every time, so one that ends before its shifts leaves its share to the next.
                trial.share = if self.may_stop_early { self.trials_shifted } else { number / 2 };
                self.trials_shifted += 1;
                trial.add_shifts(self.shifts_of(trial.share, &run, trial.calm.as_ref(), record));
            }
        }
        if number % 2 == 1 && !has_failed && self.target.is_whole(&trial.aimed) {
            self.gaps.note_survival(shifts::start_ns(&run.plan));
        }
        if has_failed && has_ended && self.hear_of_failures(number, &mut trial, &run, record, unmuted()) {
            self.own_seed_failed |= number == 0;
            let rank = (!self.target.is_whole(&trial.aimed), number);
            if number.is_multiple_of(2) && self.recurrence.rank.is_none_or(|least| rank < least) {
                let lacks = Lacks::of(trial.aimed.spans(), &self.sides[0].episode, record);
                self.recurrence = Recurrence { rank: Some(rank), lacks };
            }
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

    /// What the new programs' trial with the `nth` share goes on with after its aimed run.
    fn shifts_of(&mut self, nth: u32, run: &Run, calm: Option<&Run>, record: &Record) -> Vec<Shift> {
        let episode = &self.sides[1].episode;
        let whole = self.whole.as_ref().map(|whole| whole.plan(run.plan.seed, episode.latency_ns));
        let long = &self.times.unfinished_run(run, calm);
        self.times.range_ns(episode, long).into_iter().for_each(|range_ns| self.gaps.widen(range_ns));
        let mut all =
            self.times.shifts(episode, long, whole.as_ref().map(shifts::unfinished).as_ref(), nth, self.runs[0]);
        all.extend(shifts::survey(long, nth).filter(|_| !record.timeline.busy_ns.is_empty()));
        all.extend(whole.map(|whole| Shift::whole(whole, run)));
        all
    }

    /// Shifts can only withhold `fixed`, so there are none once the failure has come again.
    fn shift_or_end(&mut self, number: u32, trial: Trial) {
        if !trial.shifts.is_empty() && !self.has_recurred() {
            return drop(self.trials.insert(number, Trial { is_shifting: true, follow: None, ..trial }));
        }
        let side = &mut self.sides[number as usize % 2];
        if trial.others.is_empty() {
            side.rate.passed += 1;
            side.lacking.extend(Some(trial.lacks).filter(|lacks| !lacks.is_empty()));
        } else {
            side.rate.failed_otherwise += 1;
            let has_missed = trial.was_cut_short || trial.lacks.first_beyond(&self.recurrence.lacks).is_some();
            self.otherwise.extend((number % 2 == 1 && !has_missed && !trial.is_doubtful).then_some(trial.others));
        }
    }

    /// Every failure counts in a run of the whole plan, as in an aimed one.
    fn hear_of_whole(
        &mut self,
        number: u32,
        mut trial: Trial,
        shift: Shift,
        run: Run,
        record: &Record,
        unmuted: impl FnOnce() -> Vec<FailureKind>,
    ) {
        let new = &mut self.sides[1];
        let missed = self.whole.as_ref().and_then(|whole| whole.first_missed(&new.episode, record));
        if !failure::all(record).is_empty() {
            let was_clean = trial.others.is_empty();
            if self.hear_of_failures(number, &mut trial, &run, record, unmuted()) {
                return self.sides[1].rate.failed += 1;
            }
            self.other_failures_in_plan += u32::from(was_clean);
            trial.was_cut_short |= missed.is_some();
        } else if shift.follow.is_some() && could_not_follow(record) {
            trial.shifts.add([Shift { follow: None, ..shift }]);
        } else if lack_of_verdict(&new.episode, record).is_some() {
            return new.note_no_verdict(record.reason.clone());
        } else if missed.is_some() {
            return new.note_miss(missed);
        }
        self.shift_or_end(number, trial);
    }

    /// Hears how a branch of the new episode ended. Only the failure in question counts in it.
    pub fn hear_of_file(&mut self, trunk: u16, branch: Option<u32>, run: Run, record: &Record) {
        let record = &*self.own_tests.judge(record);
        let all = failure::all(record);
        let own = self.recurrence_in(&all);
        let Some(file) = &mut self.file else { return };
        let Some(alone) = file.take(trunk, branch) else { return };
        self.runs_ended += 1;
        if let Some(own) = own {
            file.rate.failed += 1;
            let run = Run { plan: Plan::of(&alone), ..run };
            // Its times may count from another moment than the failure's do.
            let plan = self.sides[1].note_failure(&run, own, true).map(|finding| &mut finding.plan);
            plan.into_iter().flatten().for_each(|plan| plan.after_setup = alone.after_setup);
        } else if matches!(lack_of_verdict(&alone, record), Some(NoVerdictKind::Lost | NoVerdictKind::CutOff)) {
            file.rate.no_verdict += 1;
            file.rate.no_verdict_reason.clone_from(&record.reason);
        } else if record.outcome.is_some_and(Outcome::is_clean) {
            file.rate.passed += 1;
        } else {
            file.rate.failed_otherwise += 1;
        }
        self.end_needless_shifts();
    }

    /// The one of a run's failures that is the failure in question, if the new programs had them.
    fn recurrence_in(&self, all: &[FailureKind]) -> Option<FailureKind> {
        let wanted = || self.also.iter().chain([&self.failure]);
        let is_it = |own: &&FailureKind| {
            wanted().any(|it| failure::alike_in_any_build(&self.sides[1].episode, own, it))
                && !(has_subtest(own, all) && has_subtest(own, wanted()))
        };
        all.iter().find(is_it).cloned()
    }

    /// Only the failure in question counts in such a run.
    fn hear_of_shift(&mut self, number: u32, mut trial: Trial, mut shift: Shift, run: Run, record: &Record) {
        // It may have been on its way to that failure.
        let lack = lack_of_verdict(&self.sides[1].episode, record);
        if matches!(lack, Some(NoVerdictKind::Lost | NoVerdictKind::CutOff))
            && shift.failed.is_none()
            && failure::all(record).is_empty()
            && !(shift.follow.is_some() && could_not_follow(record))
        {
            return self.sides[1].note_no_verdict(record.reason.clone());
        }
        if let Some(aimed) = &shift.surveys {
            trial.add_shifts(self.times.at_bursts(&self.sides[1].episode, aimed, record, trial.share));
            return self.shift_or_end(number, trial);
        }
        let (all, start_ns) = (failure::all(record), shifts::start_ns(&shift.plan));
        let (own, new) = (self.recurrence_in(&all), &mut self.sides[1]);
        let is_beside = !all.is_empty() && in_any_build(&new.episode, &all).all(|it| self.companions.contains(&it));
        let has_met = shift.plan.spans.iter().map(|it| &it.start).all(met(&new.episode, record));
        let times = Vec::from_iter(shift.plan.spans.iter().map(|span| format_duration(span.start.at_ns))).join(", ");
        let found = match (shift.failed.take(), own, shift.margin) {
            (failed @ Some(_), None, _) if has_met => failed,
            (None, Some(own), _) if shift.is_allowed => Some((run, own)),
            (Some(_), Some(_), Some(margin)) | (None, Some(_), Some(margin @ Margin::Last { .. })) => {
                self.margins.note_failure(margin, start_ns, times);
                None
            }
            (None, None, margin) if has_met && (record.outcome == Some(Outcome::Pass) || is_beside) => {
                margin.into_iter().for_each(|margin| self.margins.note_survival(margin));
                self.gaps.note_survival(start_ns);
                None
            }
            (Some(_), ..) => {
                let advice = "if faults are not allowed at those times, raise `fork_at`, or move the checks to the \
                     last quarter of the run";
                let why = format!(
                    "they fail that way with the faults at {times}, which the old ones do not pass either; {advice}"
                );
                // That the aimed run missed a fault says more.
                let missed = trial.lacks.first_beyond(&self.recurrence.lacks);
                return new.note_no_verdict(Some(missed.map_or(why, str::to_owned)));
            }
            (None, own, _) => {
                if own.is_some() || shift.follow.is_some() && could_not_follow(record) {
                    trial.shifts.add([Shift { follow: None, failed: own.map(|own| (run, own)), ..shift }]);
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
        self.ready = self.trials.iter().filter(|(_, trial)| !trial.is_shifting).map(|(number, _)| *number).collect();
        self.trials.values_mut().for_each(|trial| trial.shifts.restart());
        self.end_needless_shifts();
        self.file.iter_mut().for_each(FileRun::restart);
    }

    pub fn is_done(&self) -> bool {
        let has_run_file = self.has_recurred() || self.file.as_ref().is_none_or(FileRun::is_done);
        self.trials.is_empty() && has_run_file && self.next_trial().is_none()
    }

    /// The ways in which the new programs failed.
    pub fn findings(&self) -> &[Finding] {
        &self.sides[1].failures
    }

    /// What gave one of those. An earlier version did not store it.
    pub fn recipe(&self, finding: usize) -> Option<(Job, Plan)> {
        let Side { episode, plans, failures, .. } = &self.sides[1];
        let plan = plans.get(&finding)?;
        let after_setup = failures[finding].plan.as_ref().map_or(episode.after_setup, |plan| plan.after_setup);
        Some((Job { episode: Episode { after_setup, ..plan.alone(episode) }, follow: None }, plan.clone()))
    }

    /// Has one of them point to another run of its faults.
    pub fn replace(&mut self, finding: usize, cluster: ClusterId, failure: FailureKind) {
        let finding = &mut self.sides[1].failures[finding];
        (finding.cluster, finding.failure) = (cluster, failure);
    }

    /// The runs whose results it needs.
    pub fn runs(&self) -> impl Iterator<Item = ClusterId> {
        let followed = self.trials.values().flat_map(|trial| trial.later.iter().map(|it| it.1).chain([trial.follow]));
        let shifts = || self.trials.values().flat_map(|trial| trial.shifts.iter());
        let followed = followed.chain(shifts().map(|it| it.follow)).flatten().map(|ancestor| ancestor.cluster);
        let followed = followed.chain(shifts().filter_map(|it| Some(it.failed.as_ref()?.0.cluster)));
        let followed = followed.chain(self.trials.values().filter_map(|trial| Some(trial.calm.as_ref()?.cluster)));
        let followed = followed.chain(shifts().filter_map(|it| Some(it.surveys.as_ref()?.cluster)));
        followed.chain(self.findings().iter().map(|finding| finding.cluster))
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
