//! Searching for failures and shrinking them.
//!
//! A [`Search`] does no I/O and reads no clock. Its driver asks it for a [`Job`] whenever there is room, and tells it
//! how each run ended. Its whole state is bounded and can be stored, so a search outlives its driver.

mod borrowing;
mod conclusion;
mod drawn;
mod edits;
mod explore;
pub mod failure;
mod hearing;
mod ledger;
mod lost;
mod pace;
mod postponed;
mod reach;
mod retry;
mod run;
mod setup;
mod shrink;
pub mod summary;
mod tally;
mod watch;
pub mod why;
mod zones;

pub use conclusion::conclude;
pub use drawn::drawn_faults;
pub use reach::{Reach, Sweeps};
pub use run::{Ancestor, Job};
pub use watch::Running;

use borrowing::Borrowed;
use explore::Explorer;
use ledger::{Ledger, Orphan};
use lockstep_api::{
    ClusterId, Coverage, FailureKind, Finding, Goal, Outcomes, RetrySettings, SearchSettings, SearchStatus, WholePlan,
};
use lockstep_episode::{Episode, MAX_MUTES};
use lockstep_record::{Assertion, AssertionKind, AssertionTable};
use lost::Lost;
use oorandom::Rand64;
use retry::Retry;
use run::Plan;
use serde::{Deserialize, Serialize};
use shrink::{Shrinker, Ticket};
use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};
use tally::Tally;
use watch::Watch;

#[derive(Serialize, Deserialize)]
pub struct Search {
    base: Episode,
    settings: SearchSettings,
    seed: u64,
    jobs_given: u32,
    under_way: Ledger,
    #[serde(default)]
    orphans: VecDeque<Orphan>,
    explorer: Explorer,
    found: Vec<Found>,
    /// Over all branches, in the order of their keys.
    assertions: Vec<Assertion>,
    #[serde(default)]
    assertion_table: AssertionTable,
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
    /// A restart gives all of a retry's runs out again, so these are not stored.
    #[serde(skip)]
    postponed: Vec<postponed::Postponed>,
    /// The failure that it is to shrink, if it was told.
    #[serde(default)]
    wanted: Option<FailureKind>,
    /// The whole plan of that failure's run, if it was told.
    #[serde(default)]
    given_plan: Option<WholePlan>,
    #[serde(default)]
    borrowed: Borrowed,
    /// Each driver finds these out anew.
    #[serde(skip)]
    lost: Vec<Lost>,
    #[serde(skip)]
    is_closed: bool,
}

/// A branch that was cut off. It is run again if others turn out to need as long.
#[derive(Serialize, Deserialize)]
struct Overrun {
    sweep: usize,
    plan: Plan,
    /// Its run, since another with the same faults might not hang.
    #[serde(default)]
    follow: Option<Ancestor>,
    /// The patience that it was given.
    had: Duration,
    /// Its position in the tally.
    kind: Option<usize>,
    /// The job that runs it again.
    job: Option<u32>,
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
    Retry(retry::Ticket),
    /// A retry runs this base run of the new episode as it is.
    File {
        trunk: u16,
    },
    /// Have a finding's results again.
    Recover {
        finding: usize,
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
        let borrowed = Borrowed::new(&episode);
        // A shrink must do what its recording did.
        if settings.goal != Goal::Shrink {
            episode.mute = failure::patterns(&episode);
        }
        (episode.branches, episode.sweeps, episode.fork_at_ns, episode.signs) = (Vec::new(), Vec::new(), None, true);
        Self {
            status: SearchStatus { name: episode.name.clone(), goal: settings.goal, ..SearchStatus::default() },
            base: episode,
            settings,
            seed,
            jobs_given: 0,
            under_way: Ledger::default(),
            orphans: VecDeque::new(),
            explorer,
            found: Vec::new(),
            assertions: Vec::new(),
            assertion_table: AssertionTable::default(),
            kept: BTreeSet::new(),
            tally,
            watch: Watch::default(),
            overruns: Vec::new(),
            retry: None,
            postponed: Vec::new(),
            wanted: None,
            given_plan: None,
            borrowed,
            lost: Vec::new(),
            is_closed: false,
        }
    }

    /// Makes it about the failure that a run of `old` had: a retry with the programs of `new`, or else a shrink.
    pub fn retrying(mut self, old: &Episode, new: &Episode, settings: &RetrySettings) -> Self {
        self.watch.hear_of_verdict(Duration::from_nanos(settings.record.wall_ns));
        let all = failure::all(&settings.record);
        let named = settings.failure.as_ref().and_then(|named| failure::meant(old, &all, named)).cloned();
        let choices = [Vec::from_iter(named), self.tally.unmuted(&settings.record).collect(), all];
        let mut meant =
            failure::distinct(old, choices.into_iter().find(|it| !it.is_empty()).unwrap_or_default()).into_iter();
        match (self.settings.goal, meant.next()) {
            (Goal::Retry, Some(first)) => {
                let (old, record) = setup::in_times_of(new, old.clone(), settings.record.clone());
                let (old, plan) = setup::in_one_time(old, settings.plan.as_ref(), record.setup_ns);
                let settings = &RetrySettings { record, failure: None, runs: settings.runs, plan };
                self.base.after_setup = old.after_setup;
                Self { retry: Some(Retry::new(&old, new, settings, first, meant.collect())), ..self }
            }
            (_, wanted) => Self { wanted, given_plan: settings.plan.clone(), ..self },
        }
    }

    /// Why a submission's episodes cannot be searched, if they cannot.
    pub fn refusal(episodes: &[Episode], settings: SearchSettings, retry: Option<&RetrySettings>) -> Option<String> {
        if episodes.iter().any(|episode| failure::patterns(episode).len() > MAX_MUTES) {
            return Some(format!("the episode and its sweeps mute too many patterns; list at most {MAX_MUTES}"));
        }
        let why = match (settings.goal, episodes, retry) {
            (Goal::Shrink | Goal::Retry, ..) if settings.branches.is_some() => {
                "only the goals `all` and `first` take `branches`"
            }
            (Goal::Retry, [old, new], Some(retry)) => return Retry::refusal(old, new, retry),
            (Goal::Shrink, [_], Some(RetrySettings { record, .. })) if !failure::all(record).is_empty() => return None,
            (Goal::Shrink, [_], Some(_)) => "the record is not of a failed run",
            (Goal::Retry, ..) | (.., Some(_)) => "a retry takes two episodes, the goal `retry`, and `retry` itself",
            (Goal::All | Goal::First, [episode], _) if explore::sweeps(episode).is_empty() => {
                "there is no member to inject faults into; add a [[sweep]] that lists its `members` and `actions`, \
                 or has actions = [] to vary only the seed"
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
        let again = match self.next_lost(elapsed) {
            None if self.is_over(elapsed) => return None,
            lost => lost.or_else(|| self.next_orphan()).or_else(|| self.next_overrun()),
        };
        let is_again = again.is_some();
        let first = again.or_else(|| shrinks.then(|| self.next_shrink())?);
        let (purpose, mut job, plans) = first.or_else(|| looks.then(|| self.next_look())?)?;
        let number = self.jobs_given;
        self.trace_boot(number, &mut job);
        self.under_way.add(number, purpose, &job, plans, is_again);
        self.jobs_given += 1;
        Some((number, job.in_cluster_time()))
    }

    /// Takes in that a run has begun, or that a base run was lost on its way to a fork.
    pub fn begin(&mut self, job: u32, branch: Option<u32>) {
        self.under_way.owe(job, branch);
    }

    fn next_orphan(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
        let Orphan { sweep, plan, follow } = self.wants_verdicts().then(|| self.orphans.pop_front())??;
        Some((Purpose::Explore { sweep }, Job { episode: plan.episode(&self.base, u64::MAX), follow }, vec![plan]))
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
        let Overrun { sweep, plan, follow, job, .. } = &mut self.overruns[place];
        *job = Some(self.jobs_given);
        let again = Job { episode: plan.episode(&self.base, u64::MAX), follow: *follow };
        Some((Purpose::Explore { sweep: *sweep }, again, vec![plan.clone()]))
    }

    fn next_look(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
        if let Some(retry) = &mut self.retry {
            let trial = retry.next().map(|(ticket, job, plan)| (Purpose::Retry(ticket), job, vec![plan]));
            return trial.or_else(|| {
                let (trunk, job) = retry.next_of_file()?;
                let plans = vec![Plan::default(); job.episode.branches.len().max(1)];
                Some((Purpose::File { trunk }, job, plans))
            });
        }
        if self.settings.goal == Goal::Shrink {
            let job = Job { episode: self.base.clone(), follow: None };
            return self.under_way.is_empty().then(|| (Purpose::Confirm, job, vec![Plan::of(&self.base)]));
        }
        let mut random = Rand64::new_inc(self.seed.into(), self.jobs_given.into());
        let (sweep, job, plans) = self.explorer.next(&self.base, self.jobs_given, &mut random);
        Some((Purpose::Explore { sweep }, job, plans))
    }

    /// The runs whose results it has asked to keep.
    pub fn kept(&self) -> impl Iterator<Item = ClusterId> {
        self.kept.iter().copied()
    }

    /// The runs that were to be kept, and are no longer needed. A state that was stored earlier may still need them.
    pub fn take_released(&mut self) -> Vec<ClusterId> {
        let again = self.orphans.iter().map(|it| it.follow).chain(self.overruns.iter().map(|it| it.follow));
        let ancestors = self.under_way.ancestors().chain(again.flatten().map(|ancestor| ancestor.cluster));
        let smallest = self.found.iter().map(|found| found.shrinker.best().run.cluster);
        let others = self.explorer.runs().chain(self.tally.runs()).chain(self.retry.iter().flat_map(Retry::runs));
        let needed: BTreeSet<_> = ancestors.chain(smallest).chain(others).collect();
        self.kept.extract_if(.., |cluster| !needed.contains(cluster)).collect()
    }

    /// The jobs that are under way will never be heard of, so the runs that had begun are to be given out again.
    pub fn restart(&mut self) {
        let overruns = BTreeSet::from_iter(self.overruns.iter_mut().filter_map(|overrun| overrun.job.take()));
        self.orphans.extend(std::mem::take(&mut self.under_way).into_orphans(&overruns));
        self.found.iter_mut().for_each(|found| found.shrinker.restart(&self.base));
        self.retry.iter_mut().for_each(Retry::restart);
        self.postponed.clear();
        self.watch.restart();
    }

    fn overrun_jobs(&self) -> BTreeSet<u32> {
        self.overruns.iter().filter_map(|overrun| overrun.job).collect()
    }

    /// The branches that have begun and are in no other count. Once it has all that it wants, it has given them up.
    fn unheard(&self, elapsed: Duration) -> u64 {
        let unheard = self.under_way.unheard(&self.overrun_jobs()) + self.orphans.len();
        if self.wants_verdicts() || !self.is_over(elapsed) { unheard as u64 } else { 0 }
    }

    pub fn status(&self, elapsed: Duration) -> SearchStatus {
        let finding = |Found { finding, shrinker }: &Found| Finding {
            cluster: shrinker.best().run.cluster,
            failure: shrinker.best().failure.clone(),
            faults: shrinker.best().run.faults_that_happened() as u32,
            shrunk: shrinker.is_done(),
            ..finding.clone()
        };
        let messages = |kinds: &[AssertionKind], missed: fn(&Assertion) -> bool| {
            let missed =
                self.assertions.iter().filter(|assertion| kinds.contains(&assertion.kind) && missed(assertion));
            missed.map(|assertion| assertion.message.clone()).collect()
        };
        let retried = self.retry.iter().flat_map(Retry::findings);
        let to_reach = [AssertionKind::Always, AssertionKind::Sometimes, AssertionKind::Reachable];
        let retry = self.retry.as_ref().map(Retry::status);
        SearchStatus {
            seconds_left: self.seconds_left(elapsed, retry.as_ref()),
            never_reached: messages(&to_reach, |assertion| assertion.first_reached_ns.is_none()),
            never_true: messages(&[AssertionKind::Sometimes], |assertion| {
                assertion.first_reached_ns.is_some() && assertion.first_true_ns.is_none()
            }),
            signs: self.explorer.signs() as u64,
            states: self.explorer.states() as u64,
            findings: self.found.iter().map(finding).chain(retried.cloned()).collect(),
            seconds: elapsed.as_secs_f64(),
            outcomes: Outcomes { running: self.unheard(elapsed), ..self.tally.outcomes },
            no_verdict: self.tally.kinds().cloned().collect(),
            muted: self.tally.muted.clone(),
            untested: self.tally.untested(&self.status.drawn_faults),
            muted_passes: self.tally.muted_passes,
            assertions: self.assertion_table.counts(),
            coverage: Coverage { modules: self.explorer.edges.modules(), ..self.tally.coverage.clone() },
            retry,
            ..self.status.clone()
        }
    }
}
