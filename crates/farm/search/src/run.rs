//! Runs: what a search asks for, and what it remembers of each.

use lockstep_api::ClusterId;
use lockstep_episode::{Episode, Fault, ForkPoint, Span};
use lockstep_record::{Outcome, Record};
use serde::{Deserialize, Serialize};

/// An episode to run, with all its branches if it has any.
pub struct Job {
    pub episode: Episode,
    pub follow: Option<Ancestor>,
}

/// A kept run whose recording a job follows up to a time. A branch stops following at its fork.
#[derive(Clone, Copy, Debug)]
pub struct Ancestor {
    pub cluster: ClusterId,
    pub until_ns: u64,
}

/// All in which one run of a search differs from another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub seed: Option<u64>,
    /// In the order of their starts.
    pub spans: Vec<Span>,
    pub forks: Vec<ForkPoint>,
}

/// A run that has ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub cluster: ClusterId,
    pub plan: Plan,
    pub end_ns: u64,
    pub replayable: bool,
}

impl Plan {
    /// The plan of an episode with no branches.
    pub fn of(episode: &Episode) -> Self {
        let spans = pair(&episode.faults, episode.latency_ns);
        Self { seed: episode.seed, spans, forks: episode.as_branch.clone() }
    }
}

impl Run {
    pub fn new(cluster: ClusterId, mut plan: Plan, record: &Record) -> Self {
        plan.forks.retain(|fork| fork.at_ns <= record.clock_ns);
        Self { cluster, plan, end_ns: record.clock_ns, replayable: record.not_replayable.is_none() }
    }

    /// A fault and its undoing count as one.
    pub fn faults_that_happened(&self) -> usize {
        self.faults_by(self.end_ns)
    }

    pub fn faults_by(&self, at_ns: u64) -> usize {
        self.plan.spans.partition_point(|span| span.start.at_ns <= at_ns)
    }

    /// Adds the episode's own faults to those that were drawn.
    pub fn with_faults_of(mut self, episode: &Episode) -> Self {
        self.plan.spans.splice(..0, pair(&episode.faults, episode.latency_ns));
        self.plan.spans.sort_by_key(|span| span.start.at_ns);
        self
    }

    /// With no recording to follow, the same seed and faults still come close.
    pub fn follow_until(&self, until_ns: u64) -> Option<Ancestor> {
        (self.replayable && until_ns > 0).then_some(Ancestor { cluster: self.cluster, until_ns })
    }
}

/// Joins each fault with its undoing, unless another has replaced it by then.
fn pair(faults: &[Fault], latency_ns: u64) -> Vec<Span> {
    let mut spans = Vec::<Span>::new();
    for fault in faults {
        let last = spans.iter_mut().rfind(|span| span.start.action.clashes_with(&fault.action));
        match last.filter(|span| span.end.is_none() && fault.action.undoes(&span.start.action, latency_ns)) {
            Some(span) => span.end = Some(fault.clone()),
            None => spans.push(Span { start: fault.clone(), end: None }),
        }
    }
    spans
}

/// The farm gave the run no verdict.
pub fn is_lost(record: &Record) -> bool {
    record.outcome.is_none_or(|outcome| outcome == Outcome::ClusterFailed)
}
