//! Searching for failures and shrinking them.
//!
//! A [`Search`] does no I/O and reads no clock. Its driver asks it for a [`Job`] whenever there is room, and tells it
//! how each run ended. Its whole state is bounded and can be stored, so a search outlives its driver.

mod explore;
mod failure;
mod run;
mod shrink;

pub use run::{Ancestor, Job};

use explore::Explorer;
use lockstep_api::{ClusterId, Finding, Goal, SearchSettings, SearchStatus};
use lockstep_episode::Episode;
use lockstep_record::{Assertion, AssertionKind, Record};
use oorandom::Rand64;
use run::{Plan, Run};
use serde::{Deserialize, Serialize};
use shrink::{Failed, Shrinker, Ticket};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const MAX_FINDINGS: usize = 50;
const MAX_ASSERTIONS: usize = 10_000;
/// However short the search, shrinking may go on for this long after it.
const LEAST_OVERTIME: Duration = Duration::from_secs(60);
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
}

#[derive(Serialize, Deserialize)]
struct UnderWay {
    purpose: Purpose,
    ancestor: Option<ClusterId>,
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
        let explorer = Explorer::new(&episode);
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
        }
    }

    /// Why an episode cannot be searched, if it cannot.
    pub fn refusal(episode: &Episode, settings: SearchSettings) -> Option<&'static str> {
        let why = "there is no member to draw faults for; add a [[sweep]] that lists its `members` and `actions`";
        (settings.goal != Goal::Shrink && explore::sweeps(episode).is_empty()).then_some(why)
    }

    /// The next job and its number, or `None` until more has been heard.
    pub fn next(&mut self, elapsed: Duration) -> Option<(u32, Job)> {
        if self.is_done(elapsed) {
            return None;
        }
        let looks = self.is_looking(elapsed);
        // Shrinking comes first, but while the search goes on it gets only half of the runs.
        let shrinks = !looks || self.status.shrink_runs <= self.status.branches;
        let shrink = if shrinks { self.next_shrink() } else { None };
        let (purpose, job, plans) = shrink.or_else(|| looks.then(|| self.next_look())?)?;
        let (number, ancestor) = (self.jobs_given, job.follow.map(|ancestor| ancestor.cluster));
        self.under_way.insert(number, UnderWay { purpose, ancestor, plans: (0..).zip(plans).collect() });
        self.jobs_given += 1;
        Some((number, job))
    }

    fn next_shrink(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
        self.found.iter_mut().enumerate().find_map(|(finding, found)| {
            let (ticket, job, plan) = found.shrinker.next(&self.base)?;
            Some((Purpose::Shrink { finding, ticket }, job, vec![plan]))
        })
    }

    fn next_look(&mut self) -> Option<(Purpose, Job, Vec<Plan>)> {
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
        let (purpose, ancestor) = (under_way.purpose, under_way.ancestor);
        if under_way.plans.is_empty() {
            self.under_way.remove(&job);
        }
        let run = Run::new(cluster, plan, record);
        let lost = run::is_lost(record);
        if lost {
            self.status.lost_runs += 1;
            self.status.last_loss.clone_from(&record.reason);
        }
        let keep = match purpose {
            Purpose::Shrink { finding, ticket } => {
                self.status.shrink_runs += 1;
                self.found[finding].shrinker.hear(&self.base, ticket, run, record)
            }
            _ if lost => {
                ancestor.into_iter().for_each(|ancestor| self.explorer.distrust(ancestor, record.differed));
                false
            }
            _ => {
                self.status.branches += 1;
                self.status.branches_without_faults += u64::from(run.faults_that_happened() == 0);
                for assertion in &record.assertions {
                    assertion.clone().add_to(&mut self.assertions);
                    self.assertions.truncate(MAX_ASSERTIONS);
                }
                match purpose {
                    Purpose::Explore { sweep } => match Failed::of(run.clone().with_faults_of(&self.base), record) {
                        Some(failed) => self.add_failure(failed, elapsed),
                        None => self.explorer.hear(sweep, run, record),
                    },
                    _ => Failed::of(run, record).is_some_and(|failed| self.add_failure(failed, elapsed)),
                }
            }
        };
        if keep {
            self.kept.insert(cluster);
        }
        self.kept.contains(&cluster)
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
        let faults = run.faults_that_happened() as u32;
        let finding = Finding {
            cluster: run.cluster,
            failure: failure.clone(),
            count: 1,
            found_after_seconds: elapsed.as_secs_f64(),
            found_after_branches: self.status.branches,
            faults_found: faults,
            faults,
            shrunk: false,
        };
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
        let needed: BTreeSet<_> = ancestors.chain(smallest).chain(self.explorer.runs()).collect();
        self.kept.extract_if(.., |cluster| !needed.contains(cluster)).collect()
    }

    /// Forgets the jobs that are under way, since they will never be heard of.
    pub fn restart(&mut self) {
        self.under_way.clear();
        self.found.iter_mut().for_each(|found| found.shrinker.restart());
    }

    fn is_looking(&self, elapsed: Duration) -> bool {
        let hopeless = self.status.branches == 0 && self.status.lost_runs >= HOPELESS_AFTER;
        let wanted = match self.settings.goal {
            Goal::All => true,
            Goal::First => self.found.is_empty(),
            Goal::Shrink => {
                let tries = if self.base.follow.is_some() { 1 } else { FIRST_TRIES };
                self.found.is_empty() && self.status.branches + self.status.lost_runs < tries
            }
        };
        wanted && !hopeless && elapsed < Duration::from_nanos(self.settings.for_ns)
    }

    /// Once it is done, the jobs that are still under way are of no use.
    pub fn is_done(&self, elapsed: Duration) -> bool {
        let time = Duration::from_nanos(self.settings.for_ns);
        let overtime = if self.settings.goal == Goal::Shrink { Duration::ZERO } else { time.max(LEAST_OVERTIME) };
        let shrinking = self.found.iter().any(|found| !found.shrinker.is_done());
        !self.is_looking(elapsed) && (!shrinking || elapsed >= time + overtime)
    }

    pub fn status(&self) -> SearchStatus {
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
        let to_reach = [AssertionKind::Always, AssertionKind::Sometimes, AssertionKind::Reachable];
        SearchStatus {
            never_reached: messages(&to_reach, |assertion| assertion.first_reached_ns.is_none()),
            never_true: messages(&[AssertionKind::Sometimes], |assertion| {
                assertion.first_reached_ns.is_some() && assertion.first_true_ns.is_none()
            }),
            signs: self.explorer.signs() as u64,
            states: self.explorer.runs().count() as u64,
            findings: self.found.iter().map(finding).collect(),
            ..self.status.clone()
        }
    }
}
