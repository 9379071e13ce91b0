//! What a search does as real time passes: when it stops looking, what it cuts off, and when it is over.

use crate::{Purpose, Running, Search, watch::Leeway};
use lockstep_api::{ClusterId, Goal, Retried};
use lockstep_episode::units::format_duration;
use std::time::Duration;

/// However short the search, shrinking may go on for this long after it.
const LEAST_OVERTIME: Duration = Duration::from_secs(60);
/// A run that is cut off when that is over has this long to say so.
const GRACE: Duration = Duration::from_secs(10);
/// An episode that is to be shrunk, and has no recording, may take this many runs to fail again.
const FIRST_TRIES: u64 = 20;
/// If the farm loses this many runs before it finishes any, the episode cannot be run.
const HOPELESS_AFTER: u64 = 16;

impl Search {
    /// Takes in which of its clusters run, a few times a second. It gives those that are to be cut off, and why.
    pub fn watch(&mut self, elapsed: Duration, running: &[Running]) -> Vec<(ClusterId, String)> {
        let purposes = Vec::from_iter(running.iter().filter_map(|run| Some((*run, self.under_way.purpose(run.job)?))));
        let timed = purposes.iter().filter(|(_, purpose)| !matches!(purpose, Purpose::Recover { .. }));
        let passed = self.watch.look(elapsed, timed.map(|(run, _)| *run));
        let trunks = running.iter().filter(|run| run.is_trunk);
        self.under_way.note_running_trunks(&trunks.clone().map(|run| run.job).collect());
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
                Purpose::Shrink { .. } | Purpose::Confirm | Purpose::Recover { .. } => &mut time.shrinking,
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
        let overdue = self.watch.overdue(leeway);
        let stopped = trunks.filter(|run| overdue.iter().any(|(cluster, _)| *cluster == run.cluster));
        stopped.for_each(|run| self.under_way.owe(run.job, None));
        overdue.into_iter().map(|(cluster, age)| (cluster, why(age))).chain(needless).collect()
    }

    pub(crate) fn is_looking(&self, elapsed: Duration) -> bool {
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
        let has_enough = self.settings.branches.is_some_and(|most| self.branches_begun() >= most.get());
        wanted && !hopeless && !has_enough && elapsed < self.time()
    }

    /// One that was cut off and runs again counts once.
    fn branches_begun(&self) -> u64 {
        self.status.branches + (self.under_way.begun(&self.overrun_jobs()) + self.orphans.len()) as u64
    }

    pub(crate) fn time(&self) -> Duration {
        Duration::from_nanos(self.settings.for_ns)
    }

    /// When shrinking stops, and the last branches are cut off.
    fn deadline(&self) -> Duration {
        match self.settings.goal {
            Goal::All | Goal::First => self.time() + self.time().max(LEAST_OVERTIME),
            Goal::Shrink | Goal::Retry => self.time(),
        }
    }

    /// An estimate of the real time that it needs to end by itself, if it has not ended and its runs so far give one.
    pub(crate) fn seconds_left(&self, elapsed: Duration, retried: Option<&Retried>) -> Option<f64> {
        if self.is_over(elapsed) {
            return None;
        }
        let tries_left = self.found.iter().map(|found| found.shrinker.tries_left()).sum::<usize>() as u64;
        let (ended, left) = match (retried, self.settings.goal) {
            (Some(retried), _) => (retried.runs_ended.into(), retried.runs_left.into()),
            (_, Goal::All | Goal::First) if self.is_looking(elapsed) => {
                let pace = elapsed.as_secs_f64() / self.status.branches as f64;
                let left = self.settings.branches.map(|most| most.get().saturating_sub(self.status.branches));
                return Some((self.time() - elapsed).as_secs_f64().min(left.map_or(f64::MAX, |it| it as f64 * pace)));
            }
            _ => (self.status.branches + self.status.shrink_runs, tries_left),
        };
        (ended > 0 && left > 0).then(|| elapsed.as_secs_f64() * left as f64 / ended as f64)
    }

    /// Whether a branch could still change what it concludes.
    pub(crate) fn wants_verdicts(&self) -> bool {
        self.settings.goal == Goal::All || self.found.is_empty()
    }

    /// Whether it wants no more runs to begin.
    pub fn is_done(&self, elapsed: Duration) -> bool {
        self.is_over(elapsed) && !self.recovers(elapsed)
    }

    /// Has it look and shrink no more.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub(crate) fn is_over(&self, elapsed: Duration) -> bool {
        let shrinking = self.found.iter().any(|found| !found.shrinker.is_done());
        let runs_again = self.due_overrun().is_some() || self.overruns.iter().any(|overrun| overrun.job.is_some());
        let runs_again = runs_again || !self.orphans.is_empty() && self.wants_verdicts();
        self.is_closed || !self.is_looking(elapsed) && (!(shrinking || runs_again) || elapsed >= self.deadline())
    }

    /// Whether a run of this job that has begun must be heard of, even once the search is done. Those that are still
    /// running then are the likeliest to hang.
    pub fn awaits(&self, elapsed: Duration, job: u32) -> bool {
        let explores = matches!(self.under_way.purpose(job), Some(Purpose::Explore { .. }));
        explores && self.wants_verdicts() && elapsed < self.deadline() + GRACE
    }

    /// Whether a run that waits for a cluster is to get one. Once the time to look is over, a branch is only if it has
    /// begun before.
    pub fn wants(&self, elapsed: Duration, job: u32, branch: Option<u32>) -> bool {
        let is_owed = || self.wants_verdicts() && self.under_way.is_owed(job, branch) && elapsed < self.deadline();
        match self.under_way.purpose(job) {
            Some(Purpose::Explore { .. }) => self.is_looking(elapsed) || is_owed(),
            Some(Purpose::Recover { .. }) => self.recovers(elapsed),
            _ => !self.is_over(elapsed),
        }
    }
}
