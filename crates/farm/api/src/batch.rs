//! Batches: episodes that the farm queues, runs and keeps a verdict for.

use crate::{BatchConclusion, ClusterId, Error, Owner, Report, RetrySettings, SearchSettings, Team};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap},
    num::NonZeroU32,
};
use utoipa::ToSchema;

/// The header that tells a batch from others that have had its name.
pub const BATCH_STAMP: &str = "lockstep-batch";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// Their files and images must have been uploaded.
    pub episodes: Vec<Episode>,
    /// How often to run each one.
    #[schema(minimum = 1)]
    pub repeat: u32,
    /// Have folders of results end in the number of their repeat, even if there is only one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub numbered: bool,
    /// The most clusters that the batch may have at once.
    #[schema(minimum = 1)]
    pub jobs: Option<u32>,
    /// Boot every base run, even where a cached one could be used. A `repeat` above 1 does that too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fresh: bool,
    /// Also store each warp log, which can take megabytes.
    #[serde(default)]
    pub keep_warps: bool,
    #[serde(default, skip_serializing_if = "KeepPasses::is_all")]
    pub keep_passes: KeepPasses,
    /// Search the one episode, or shrink it. Such a batch has findings and no verdicts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search: Option<SearchSettings>,
    /// Goes with the goal `retry`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry: Option<RetrySettings>,
    /// What the batch is of, such as its commit. There may be 32, each with a value of up to 500 bytes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// Among a team's batches, those with the highest priority run first. The default is 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = -1000, maximum = 1000)]
    pub priority: Option<i32>,
    /// Cancel the batch once this many episodes have not passed. A search has no such verdicts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 4_294_967_295u32)]
    pub fail_fast: Option<NonZeroU32>,
    /// Cancel the team's running batches that were given the same text here, such as the name of a git branch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 1000)]
    pub supersede: Option<String>,
    /// The age of its job, such as a pipeline's number. Of two batches with the same `supersede`, the lower is cancelled,
    /// whichever came first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 0, maximum = 9_007_199_254_740_991u64)]
    pub supersede_order: Option<u64>,
    /// Cancel the batch if this client stops renewing its lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<Owner>,
    /// Start the episodes of these names first, as their reports give them. Only the first 1,000 count. Those that the
    /// farm has lately seen fail start first anyway.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first: Vec<String>,
    /// Run only these of its episodes, if there are any here. A batch that leaves some out never concludes `passed`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub only: Vec<Rerun>,
}

/// One episode or branch of a batch that is repeated in part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rerun {
    /// As its report gives it.
    pub name: String,
    #[serde(default)]
    #[schema(maximum = 4_294_967_295u32)]
    pub repeat: u32,
    /// The seed in its earlier report. It counts if its episode sets none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seed: Option<u64>,
}

/// What is stored of an episode that passes. A cluster that is spread over several hosts keeps all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeepPasses {
    #[default]
    All,
    /// All but what a replay needs.
    Output,
    /// Its report and its record.
    Report,
}

impl KeepPasses {
    pub fn is_all(&self) -> bool {
        *self == Self::All
    }
}

const MAX_LABELS: usize = 32;
const MAX_LABEL_BYTES: usize = 500;

/// Says what is wrong with a batch's labels, if anything is.
pub fn check_labels(labels: &BTreeMap<String, String>) -> Result<(), Error> {
    let refuse = |why: String| Err(crate::ErrorKind::BadInput.because(why));
    if labels.len() > MAX_LABELS {
        return refuse(format!("a batch may have {MAX_LABELS} labels; this has {}", labels.len()));
    }
    for (name, value) in labels {
        if !crate::is_name(&name.replace('/', "-")) {
            return refuse(format!("a label's name must be {}, and may have slashes", crate::NAME_RULE));
        } else if value.len() > MAX_LABEL_BYTES {
            return refuse(format!("the label `{name}` has more than {MAX_LABEL_BYTES} bytes"));
        }
    }
    Ok(())
}

impl Submission {
    /// The most episodes in a batch, with each repeat and branch counted.
    pub const MAX_SLOTS: u64 = 1_000_000;
    pub const MOST_FIRST: usize = 1000;
    pub const MAX_PRIORITY: u32 = 1000;
    pub const MAX_SUPERSEDE_CHARS: usize = 1000;

    /// Runs each once, and keeps all but their warp logs.
    pub fn of(episodes: Vec<Episode>) -> Self {
        Self { episodes, repeat: 1, ..Self::default() }
    }

    /// See [`Batch::namesakes`].
    pub fn namesakes(&self) -> Vec<u32> {
        let mut owners = HashMap::new();
        let mut is_namesake = |index: u32, episode: &Episode| {
            let branches = episode.branches.iter().map(|branch| episode.branch_name(branch));
            let names = branches.chain(episode.branches.is_empty().then(|| episode.name.clone()));
            names.filter(|name| *owners.entry(name.clone()).or_insert(index) != index).count() > 0
        };
        (0..)
            .zip(&self.episodes)
            .filter(|(index, episode)| is_namesake(*index, episode))
            .map(|(index, _)| index)
            .collect()
    }
}

/// A batch's progress. Each branch of each repeat counts as one episode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// Its name if it is the client's team's, and otherwise `NAME@TEAM`.
    pub id: String,
    #[serde(default)]
    pub team: Team,
    pub state: BatchState,
    /// Set once it has ended, but for a search that ended under 9b1f49ad or earlier.
    #[serde(default)]
    pub conclusion: Option<BatchConclusion>,
    /// Set if the farm itself has cancelled it.
    #[serde(default)]
    pub cancelled_by: Option<Canceller>,
    #[serde(default)]
    pub priority: i32,
    /// How often each submitted episode runs.
    pub repeat: u32,
    /// Folders of results end in the number of their repeat.
    #[serde(default)]
    pub numbered: bool,
    pub episodes: u64,
    /// How many more its submission has, which [`Submission::only`] left out.
    #[serde(default)]
    pub left_out: u64,
    pub queued: u64,
    pub running: u64,
    pub passed: u64,
    /// The branches of sweeps that missed a random fault, and so have not survived it.
    #[serde(default)]
    pub untried: u64,
    /// The runs whose tests were skipped. A batch that ran under 38a5cfa4 or earlier counts them as passed.
    #[serde(default)]
    pub skipped: u64,
    pub failed: u64,
    pub timed_out: u64,
    pub incomplete: u64,
    pub cluster_failed: u64,
    /// Once it has finished: the first 100 sweeps and episodes that are no pass, although no run failed, and why.
    #[serde(default)]
    pub untested: Vec<String>,
    /// Set for a search, which counts only its queued and running episodes here.
    #[serde(default)]
    pub search: Option<SearchSettings>,
    /// Each verdict has a warp log.
    #[serde(default)]
    pub keep_warps: bool,
    /// The indexes in [`Submission::episodes`] of those that share a name with an earlier one, branches' names included.
    #[serde(default)]
    pub namesakes: Vec<u32>,
    /// Why nothing is starting, if the reason is not just that the farm is busy.
    pub waiting_for: Option<String>,
    /// Otherwise what its queued episodes wait behind: its `jobs`, its team's cap or other work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind: Option<String>,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    /// As in `2027-01-05T12:00:00Z`.
    #[serde(default)]
    pub submitted_at: String,
    #[serde(default)]
    pub ended_at: Option<String>,
    /// Where people reach the farm's page, if the operator has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub page_url: Option<String>,
}

impl Batch {
    /// The label that says what a batch replays.
    pub const REPLAY_LABEL: &str = "replay";

    pub fn why_waiting(&self) -> Option<&String> {
        self.waiting_for.as_ref().or(self.behind.as_ref())
    }

    /// The seconds from its submission to its end.
    pub fn took_s(&self) -> Option<u64> {
        let date_s = |date| Some(lockstep_episode::units::parse_date(date).ok()? / 1_000_000_000);
        Some(date_s(self.ended_at.as_ref()?)?.saturating_sub(date_s(&self.submitted_at)?))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchState {
    Running,
    Finished,
    Cancelled,
}

/// The key of a [`Submission`] that has had a batch cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Canceller {
    FailFast,
    Supersede,
    Owner,
}

impl Canceller {
    pub fn reason(self) -> &'static str {
        match self {
            Self::FailFast => "it reached its limit of failures",
            Self::Supersede => "a newer batch superseded it",
            Self::Owner => "its client had disconnected",
        }
    }
}

/// The one result of one episode of a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// Verdicts are numbered from 0 in the order in which they were kept.
    pub seq: u64,
    /// The index in [`Submission::episodes`].
    pub episode: u32,
    /// Which repeat, from 0.
    pub repeat: u32,
    /// The index in [`Episode::branches`].
    pub branch: Option<u32>,
    /// The cluster whose logs and files belong to this verdict.
    pub cluster: ClusterId,
    pub report: Report,
}

/// A verdict that was kept, and that the object store no longer has as it was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostVerdict {
    pub seq: u64,
    pub error: Error,
}

/// One line of a batch's verdicts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum VerdictLine {
    Intact(Box<Verdict>),
    Lost(LostVerdict),
}
