//! Searching for failures and shrinking them.
//!
//! A [`Search`] does no I/O and reads no clock. Its driver asks it for a [`Job`] whenever there is room, and tells it
//! how each run ended. Its whole state is bounded and can be stored, so a search outlives its driver.

mod explore;
mod failure;
mod retry;
mod run;
mod shrink;
mod tally;
mod watch;

pub use run::{Ancestor, Job};
pub use watch::Running;

use explore::Explorer;
use lockstep_api::{
    ClusterId, Finding, Goal, NoVerdictKind, Outcomes, RetrySettings, SearchSettings, SearchStatus, SignCount,
};
use lockstep_episode::{Episode, units::format_duration};
use lockstep_record::{Assertion, AssertionKind, Record};
use oorandom::Rand64;
use retry::Retry;
use run::{Plan, Run};
use serde::{Deserialize, Serialize};
use shrink::{Failed, Shrinker, Ticket};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tally::Tally;
use watch::{Leeway, Watch};

const MAX_FINDINGS: usize = 50;
const MAX_ASSERTIONS: usize = 10_000;
/// However short the search, shrinking may go on for this long after it.
const LEAST_OVERTIME: Duration = Duration::from_secs(60);
/// A run that is cut off when that is over has this long to say so.
const GRACE: Duration = Duration::from_secs(10);
const MAX_OVERRUNS: usize = 100;
/// An episode that is to be shrunk, and has no recording, may take this many runs to fail again.
const FIRST_TRIES: u64 = 20;
/// If the farm loses this many runs before it finishes any, the episode cannot be run.
const HOPELESS_AFTER: u64 = 16;

#[derive(Serialize, Deserialize)]
pub struct Search {
    base: Episode,
    settings: SearchSettings,
    seed: u64,
    jobs_given: u32,
    under_way: BTreeMap<u32, UnderWay>,
    explorer: Explorer,
    found: Vec<Found>,
    /// Over all branches, in the order of their keys.
    assertions: Vec<Assertion>,
    /// Its counts are up to date, and [`Search::status`] fills in the rest.
    status: SearchStatus,
    /// The runs whose results the driver has been told to keep.
    kept: BTreeSet<ClusterId>,
    #[serde(default)]
    tally: Tally,
    #[serde(default)]
    watch: Watch,
    #[serde(default)]
    overruns: Vec<Overrun>,
    retry: Option<Retry>,
}

/// A branch that was cut off. It is run again if others turn out to need as long.
#[derive(Serialize, Deserialize)]
struct Overrun {
    sweep: usize,
    plan: Plan,
    /// The patience that it was given.
    had: Duration,
    /// Its place in the tally.
    kind: Option<usize>,
    /// The job that runs it again.
    job: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct UnderWay {
    purpose: Purpose,
    ancestor: Option<ClusterId>,
    #[serde(default)]
    boot: u32,
    /// The runs still to be heard of, by branch. A job with no branches has one.
    plans: BTreeMap<u32, Plan>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Purpose {
    /// By the rules of the sweep with this index.
    Explore {
        sweep: usize,
    },
    /// Run the episode as it is, to learn how it fails.
    Confirm,
    Shrink {
        finding: usize,
        ticket: Ticket,
    },
    Retry {
        trial: u32,
    },
}

#[derive(Serialize, Deserialize)]
struct Found {
    /// As it was when it was found.
    finding: Finding,
    shrinker: Shrinker,
}

impl Search {
    /// The episode must be valid, and have its seed and date. `seed` is for the search's own choices.
    pub fn new(mut episode: Episode, settings: SearchSettings, seed: u64) -> Self {
        let (explorer, tally) = (Explorer::new(&episode), Tally::new(&episode, &explore::sweeps(&episode)));
        (episode.branches, episode.sweeps, episode.fork_at_ns, episode.signs) = (Vec::new(), Vec::new(), None, true);
        Self {
            status: SearchStatus { name: episode.name.clone(), goal: settings.goal, ..SearchStatus::default() },
            base: episode,
            settings,
            seed,
            jobs_given: 0,
            under_way: BTreeMap::new(),
            explorer,
            found: Vec::new(),
            assertions: Vec::new(),
            kept: BTreeSet::new(),
            tally,
            watch: Watch::default(),
            overruns: Vec::new(),
            retry: None,
        }
    }

    /// Makes it a retry of the failure that this run of other programs had.
    pub fn retrying(mut self, old: &Episode, new: &Episode, settings: &RetrySettings) -> Self {
        self.watch.hear_of_verdict(Duration::from_nanos(settings.record.wall_ns));
        Self { retry: Retry::new(old, new, settings), ..self }
    }

    /// Why a submission's episodes cannot be searched, if they cannot.
    pub fn refusal(episodes: &[Episode], settings: SearchSettings, retry: Option<&RetrySettings>) -> Option<String> {
        let why = match (settings.goal, episodes, retry) {
            (Goal::Retry, [old, new], Some(retry)) => return Retry::refusal(old, new, retry),
            (Goal::Retry, ..) | (.., Some(_)) => "a retry takes two episodes, the goal `retry`, and `retry` itself",
            (Goal::All | Goal::First, [episode], _) if explore::sweeps(episode).is_empty() => {
                "there is no member to draw faults for; add a [[sweep]] that lists its `members` and `actions`"
            }
            (_, [_], _) => return None,
            _ => "a search takes one episode",
        };
        Some(why.to_owned())
    }

    /// The next job and its number, or `None` until more has been heard.
    pub fn next(&mut self, elapsed: Duration) -> Option<(u32, Job)> {
        if self.is_done(elapsed) {
            return None;
        }
        let looks = self.is_looking(elapsed);
        // Shrinking comes first, but while the search goes on it gets only half of the runs.
        let shrinks = !looks || self.status.shrink_runs <= self.status.branches;
        let first = self.next_overrun().or_else(|| shrinks.then(|| self.next_shrink())?);
        let (purpose, job, plans) = first.or_else(|| looks.then(|| self.next_look())?)?;
        let (number, ancestor) = (self.jobs_given, job.follow.map(|ancestor| ancestor.cluster));
        self.under_way
            .insert(number, UnderWay { purpose, ancestor, boot: job.boot(number), plans: (0..).zip(plans).collect() });
        self.jobs_given += 1;
        Some((number, job))
    }

    fn next_shrink(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
        self.found.iter_mut().enumerate().find_map(|(finding, found)| {
            let (ticket, job, plan) = found.shrinker.next(&self.base)?;
            Some((Purpose::Shrink { finding, ticket }, job, vec![plan]))
        })
    }

    /// The place of a branch that was cut off, and would now get much longer.
    fn due_overrun(&self) -> Option<usize> {
        let is_due = |overrun: &Overrun| overrun.job.is_none() && self.watch.patience() > Some(2 * overrun.had);
        self.overruns.iter().position(is_due).filter(|_| self.wants_verdicts())
    }

    fn next_overrun(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
        let place = self.due_overrun()?;
        let Overrun { sweep, plan, job, .. } = &mut self.overruns[place];
        *job = Some(self.jobs_given);
        let again = Job { episode: plan.episode(&self.base, u64::MAX), follow: None };
        Some((Purpose::Explore { sweep: *sweep }, again, vec![plan.clone()]))
    }

    fn next_look(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
        if let Some(retry) = &mut self.retry {
            return retry.next().map(|(trial, job, plan)| (Purpose::Retry { trial }, job, vec![plan]));
        }
        if self.settings.goal == Goal::Shrink {
            let job = Job { episode: self.base.clone(), follow: None };
            return self.under_way.is_empty().then(|| (Purpose::Confirm, job, vec![Plan::of(&self.base)]));
        }
        let mut random = Rand64::new_inc(self.seed.into(), self.jobs_given.into());
        let (sweep, job, plans) = self.explorer.next(&self.base, self.jobs_given, &mut random);
        Some((Purpose::Explore { sweep }, job, plans))
    }

    /// Hears how one run of a job ended, and says whether to keep its results.
    pub fn hear(
        &mut self,
        elapsed: Duration,
        job: u32,
        branch: Option<u32>,
        cluster: ClusterId,
        record: &Record,
    ) -> bool {
        let Some(under_way) = self.under_way.get_mut(&job) else { return false };
        let Some(plan) = under_way.plans.remove(&branch.unwrap_or(0)) else { return false };
        let UnderWay { purpose, ancestor, boot, .. } = *under_way;
        if under_way.plans.is_empty() {
            self.under_way.remove(&job);
        }
        let (run, watched) = (Run::new(cluster, boot, plan.clone(), record), self.watch.forget(cluster));
        let lack = run::lack_of_verdict(record, &self.base.faults);
        if lack.is_none() {
            self.watch.hear_of_verdict(watched.age.max(Duration::from_nanos(record.wall_ns)));
        } else if lack == Some(NoVerdictKind::Lost) {
            self.status.lost_runs += 1;
            self.status.last_loss.clone_from(&record.reason);
            ancestor.into_iter().for_each(|ancestor| self.explorer.distrust(ancestor, record.differed));
        }
        if let Some(overrun) = self.overruns.extract_if(.., |overrun| overrun.job == Some(job)).next() {
            self.tally.take_back(overrun.kind);
            self.status.branches -= 1;
        }
        let keep = match (purpose, lack) {
            (Purpose::Shrink { finding, ticket }, _) => {
                self.status.shrink_runs += 1;
                self.found[finding].shrinker.hear(&self.base, ticket, run, record)
            }
            (Purpose::Retry { trial }, _) => self.retry.as_mut().is_some_and(|retry| {
                retry.hear(trial, run, record, |failure| self.tally.mute(&failure::messages(failure)));
                retry.runs().any(|run| run == cluster)
            }),
            _ if ancestor.is_some() && run::could_not_follow(record) => {
                self.tally.outcomes.dropped += 1;
                false
            }
            (Purpose::Confirm, _) => {
                self.status.branches += 1;
                self.tally.outcomes.lost += u64::from(lack == Some(NoVerdictKind::Lost));
                Failed::of(run, record).is_some_and(|failed| self.add_failure(failed, elapsed))
            }
            (Purpose::Explore { sweep }, None) => self.hear_of_verdict(elapsed, sweep, run, record),
            (Purpose::Explore { sweep }, Some(lack)) => {
                let time = &mut self.tally.coverage.core_seconds;
                let took = watched.age.as_secs_f64().min(time.branches);
                (time.branches, time.no_verdict) = (time.branches - took, time.no_verdict + took);
                self.count_branch(&run, record);
                if self.tally.mute(&[record.reason.as_deref().unwrap_or_default()]) {
                    return self.kept.contains(&cluster);
                }
                let kind = self.tally.add(&self.base, lack, &run, record);
                let had = self.watch.patience().filter(|_| watched.is_cut_off && self.overruns.len() < MAX_OVERRUNS);
                self.overruns.extend(had.map(|had| Overrun { sweep, plan, had, kind, job: None }));
                self.tally.runs().any(|run| run == cluster)
            }
        };
        if keep {
            self.kept.insert(cluster);
        }
        self.kept.contains(&cluster)
    }

    fn count_branch(&mut self, run: &Run, record: &Record) {
        self.status.branches += 1;
        self.status.branches_without_faults += u64::from(run.faults_that_acted(record).next().is_none());
        for assertion in &record.assertions {
            assertion.clone().add_to(&mut self.assertions);
            self.assertions.truncate(MAX_ASSERTIONS);
        }
    }

    /// Hears of a branch that passed or failed, and says whether to keep it.
    fn hear_of_verdict(&mut self, elapsed: Duration, sweep: usize, run: Run, record: &Record) -> bool {
        self.count_branch(&run, record);
        self.tally.cover(&self.base, &run, record);
        if let Some(failed) = Failed::of(run.clone().with_faults_of(&self.base), record) {
            let is_muted = self.tally.mute(&failure::messages(&failed.failure));
            self.tally.outcomes.failed += u64::from(!is_muted);
            return !is_muted && self.add_failure(failed, elapsed);
        }
        self.tally.outcomes.passed += 1;
        let is_state = self.explorer.hear(sweep, run, record);
        if is_state {
            let (seconds, branches, signs) = (elapsed.as_secs_f64(), self.status.branches, self.explorer.signs());
            self.tally.note_signs(SignCount { seconds, branches, signs: signs as u64 });
        }
        is_state
    }

    /// Takes in which of its clusters run, a few times a second. It gives those that are to be cut off, and why.
    pub fn watch(&mut self, elapsed: Duration, running: &[Running]) -> Vec<(ClusterId, String)> {
        let purposes = running.iter().filter_map(|run| Some((*run, self.under_way.get(&run.job)?.purpose)));
        let is_branch = |run: Running, purpose| !run.is_trunk && matches!(purpose, Purpose::Explore { .. });
        let passed = self.watch.look(elapsed, purposes.clone().map(|(run, purpose)| (run, is_branch(run, purpose))));
        let time = &mut self.tally.coverage.core_seconds;
        let mut needless = Vec::new();
        for (run, purpose) in purposes {
            if let Purpose::Shrink { finding, ticket } = purpose
                && self.found[finding].shrinker.is_past(ticket)
                && self.watch.cut_off(run.cluster)
            {
                needless.push((run.cluster, "another try has failed first".to_owned()));
            }
            *match purpose {
                Purpose::Shrink { .. } | Purpose::Confirm => &mut time.shrinking,
                _ if run.is_trunk => &mut time.prefixes,
                _ => &mut time.branches,
            } += passed.as_secs_f64();
        }
        let leeway = match self.is_looking(elapsed) {
            true => Leeway::SomeSlow,
            false if elapsed < self.deadline() => Leeway::NoSlow,
            false => Leeway::None,
        };
        let why = |age: Duration| {
            format!("it had not ended after {} of real time", format_duration(age.as_secs() * 1_000_000_000))
        };
        self.watch.overdue(leeway).into_iter().map(|(cluster, age)| (cluster, why(age))).chain(needless).collect()
    }

    fn add_failure(&mut self, failed: Failed, elapsed: Duration) -> bool {
        let Failed { run, failure, .. } = &failed;
        if let Some(found) = self.found.iter_mut().find(|found| failure::alike(&found.finding.failure, failure)) {
            found.finding.count += 1;
            return found.shrinker.offer(&self.base, failed);
        }
        if self.found.len() >= if self.settings.goal == Goal::All { MAX_FINDINGS } else { 1 } {
            self.status.other_failures += 1;
            return false;
        }
        let (found_after_seconds, found_after_branches) = (elapsed.as_secs_f64(), self.status.branches);
        let finding = Finding { found_after_seconds, found_after_branches, ..run.finding(failure.clone()) };
        self.found.push(Found { finding, shrinker: Shrinker::new(&self.base, failed) });
        true
    }

    /// The runs whose results it has asked to keep.
    pub fn kept(&self) -> impl Iterator<Item = ClusterId> {
        self.kept.iter().copied()
    }

    /// The runs that were to be kept, and are no longer needed. A state that was stored earlier may still need them.
    pub fn take_released(&mut self) -> Vec<ClusterId> {
        let ancestors = self.under_way.values().filter_map(|job| job.ancestor);
        let smallest = self.found.iter().map(|found| found.shrinker.best().run.cluster);
        let others = self.explorer.runs().chain(self.tally.runs()).chain(self.retry.iter().flat_map(Retry::runs));
        let needed: BTreeSet<_> = ancestors.chain(smallest).chain(others).collect();
        self.kept.extract_if(.., |cluster| !needed.contains(cluster)).collect()
    }

    /// Forgets the jobs that are under way, since they will never be heard of.
    pub fn restart(&mut self) {
        self.under_way.clear();
        self.found.iter_mut().for_each(|found| found.shrinker.restart());
        self.overruns.iter_mut().for_each(|overrun| overrun.job = None);
        self.retry.iter_mut().for_each(Retry::restart);
        self.tally.outcomes.dropped += self.watch.restart();
    }

    fn is_looking(&self, elapsed: Duration) -> bool {
        let hopeless = self.status.branches == self.tally.outcomes.lost && self.status.lost_runs >= HOPELESS_AFTER;
        let wanted = match self.settings.goal {
            Goal::All => true,
            Goal::First => self.found.is_empty(),
            Goal::Retry => return self.retry.as_ref().is_some_and(|retry| !retry.is_done()) && elapsed < self.time(),
            Goal::Shrink => {
                let tries = if self.base.follow.is_some() { 1 } else { FIRST_TRIES };
                self.found.is_empty() && self.status.branches < tries
            }
        };
        wanted && !hopeless && elapsed < self.time()
    }

    fn time(&self) -> Duration {
        Duration::from_nanos(self.settings.for_ns)
    }

    /// When shrinking stops, and the last branches are cut off.
    fn deadline(&self) -> Duration {
        match self.settings.goal {
            Goal::All | Goal::First => self.time() + self.time().max(LEAST_OVERTIME),
            Goal::Shrink | Goal::Retry => self.time(),
        }
    }

    /// Whether a branch could still change what it concludes.
    fn wants_verdicts(&self) -> bool {
        self.settings.goal == Goal::All || self.found.is_empty()
    }

    /// Whether it wants no more runs to begin.
    pub fn is_done(&self, elapsed: Duration) -> bool {
        let shrinking = self.found.iter().any(|found| !found.shrinker.is_done());
        let runs_again = self.due_overrun().is_some() || self.overruns.iter().any(|overrun| overrun.job.is_some());
        !self.is_looking(elapsed) && (!(shrinking || runs_again) || elapsed >= self.deadline())
    }

    /// Whether a run of this job that has begun must be heard of, even once the search is done. Those that are still
    /// running then are the likeliest to hang.
    pub fn awaits(&self, elapsed: Duration, job: u32) -> bool {
        let explores = self.under_way.get(&job).is_some_and(|job| matches!(job.purpose, Purpose::Explore { .. }));
        explores && self.wants_verdicts() && elapsed < self.deadline() + GRACE
    }

    pub fn status(&self, elapsed: Duration) -> SearchStatus {
        let finding = |Found { finding, shrinker }: &Found| Finding {
            cluster: shrinker.best().run.cluster,
            failure: shrinker.best().failure.clone(),
            faults: shrinker.best().run.faults_that_happened() as u32,
            shrunk: shrinker.is_done(),
            ..*finding
        };
        let messages = |kinds: &[AssertionKind], missed: fn(&Assertion) -> bool| {
            let missed =
                self.assertions.iter().filter(|assertion| kinds.contains(&assertion.kind) && missed(assertion));
            missed.map(|assertion| assertion.message.clone()).collect()
        };
        let retried = self.retry.iter().flat_map(Retry::findings);
        let to_reach = [AssertionKind::Always, AssertionKind::Sometimes, AssertionKind::Reachable];
        SearchStatus {
            never_reached: messages(&to_reach, |assertion| assertion.first_reached_ns.is_none()),
            never_true: messages(&[AssertionKind::Sometimes], |assertion| {
                assertion.first_reached_ns.is_some() && assertion.first_true_ns.is_none()
            }),
            signs: self.explorer.signs() as u64,
            states: self.explorer.states() as u64,
            findings: self.found.iter().map(finding).chain(retried.cloned()).collect(),
            seconds: elapsed.as_secs_f64(),
            outcomes: Outcomes { running: self.watch.branches(), ..self.tally.outcomes },
            no_verdict: self.tally.kinds().cloned().collect(),
            muted: self.tally.muted.clone(),
            coverage: self.tally.coverage.clone(),
            retry: self.retry.as_ref().map(Retry::status),
            ..self.status.clone()
        }
    }
}
