//! Searches: batches that choose their next runs by the results of their last.

use crate::{ClusterId, Outcome};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What to do with a submission's one episode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchSettings {
    pub goal: Goal,
    /// The real time to look for. Failures that were found by then may be shrunk for as long again, or a minute.
    pub for_ns: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// Find as many distinct failures as time allows, with the faults that the episode's sweeps allow.
    #[default]
    All,
    /// Stop at the first.
    First,
    /// The episode fails as it is. Only shrink it.
    Shrink,
}

/// How a search is going, or how it went.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchStatus {
    /// The episode's name.
    pub name: String,
    pub goal: Goal,
    /// How many branches have ended.
    pub branches: u64,
    /// How many of them ended before any drawn fault.
    pub branches_without_faults: u64,
    /// How many runs went into shrinking.
    pub shrink_runs: u64,
    /// How many runs the farm could not finish, and why it could not finish the last of them.
    pub lost_runs: u64,
    pub last_loss: Option<String>,
    /// How many distinct signs have been seen: shapes of line, exits and assertions.
    pub signs: u64,
    /// How many runs are kept to grow from.
    pub states: u64,
    /// In the order in which they were found.
    pub findings: Vec<Finding>,
    /// Branches that failed in yet other ways, once there was no room for more findings.
    pub other_failures: u64,
    /// The messages of assertions that no branch reached.
    pub never_reached: Vec<String>,
    /// The messages of `sometimes` assertions that were reached, and never true.
    pub never_true: Vec<String>,
}

impl SearchStatus {
    /// The runs that it points to, whose results outlast the search.
    pub fn runs(&self) -> impl Iterator<Item = ClusterId> {
        self.findings.iter().map(|finding| finding.cluster)
    }
}

/// One distinct failure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// The smallest run so far that fails this way. Its results are kept.
    pub cluster: ClusterId,
    pub failure: FailureKind,
    /// How many branches failed this way.
    pub count: u64,
    /// The real time, and the branches, that it took to find.
    pub found_after_seconds: f64,
    pub found_after_branches: u64,
    /// How many faults it had when it was found, and has now. A fault and its undoing count as one.
    pub faults_found: u32,
    pub faults: u32,
    /// Shrinking has ended: no single fault can be dropped.
    pub shrunk: bool,
}

/// How a run failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailureKind {
    pub outcome: Outcome,
    pub member: Option<String>,
    /// The member's exit code, if its command had ended.
    pub status: Option<i32>,
    /// The message of the assertion that it broke.
    pub assertion: Option<String>,
    /// As in the run's report.
    pub reason: String,
    /// The member's last words, if its exit is the failure.
    pub message: String,
}
