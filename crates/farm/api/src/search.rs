//! Searches: batches that choose their next runs by the results of their last.

use crate::{ClusterId, Outcome, Record};
use lockstep_episode::{Episode, Fault, ForkPoint};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU64};
use utoipa::ToSchema;

/// What to do with a submission's one episode, or with the two of a retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchSettings {
    pub goal: Goal,
    /// The real time to look for. Branches that have begun by then may end, and failures be shrunk, for as long again, or
    /// a minute.
    pub for_ns: u64,
    /// It also stops looking once this many branches have begun. This is only for the goals `all` and `first`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub branches: Option<NonZeroU64>,
}

impl SearchSettings {
    pub const fn new(goal: Goal, for_ns: u64) -> Self {
        Self { goal, for_ns, branches: None }
    }
}

/// The failure that a retry is about. A shrink that is given one accepts no other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetrySettings {
    /// The failed run's record. Its members' feedback signals tell at which lines the faults came.
    pub record: Record,
    /// Which of that run's failures is meant. Without it a retry is about all that are not muted, and a shrink about the first.
    #[serde(default)]
    pub failure: Option<FailureKind>,
    /// How many runs each of the two episodes gets. Without it 30, and up to 300 while the first fails too seldom to tell,
    /// less those that cannot change the conclusion.
    #[schema(minimum = 1, maximum = 1000)]
    pub runs: Option<u32>,
    /// The failed run's whole plan, as in its folder's `plan.json`. Without it a retry never concludes `fixed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<WholePlan>,
}

/// All faults that a run was to have: its base run's and its branch's, before any shrink, and also those that never came.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WholePlan {
    /// These three are as in an episode.
    pub faults: Vec<Fault>,
    pub as_branch: Vec<ForkPoint>,
    pub after_setup: bool,
}

impl WholePlan {
    /// That of an episode with no branches.
    pub fn of(episode: &Episode) -> Self {
        Self { faults: episode.faults.clone(), as_branch: episode.as_branch.clone(), after_setup: episode.after_setup }
    }

    /// An episode with this in place of its own plan.
    pub fn on(&self, episode: &Episode) -> Episode {
        let Self { faults, as_branch, after_setup } = self.clone();
        Episode { faults, as_branch, after_setup, follow: None, ..episode.clone() }
    }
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
    /// The first episode is a failed run as it ran. Aim its faults at the same moments in runs of it, and of the second.
    Retry,
}

/// How a search is going, or how it went.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct SearchStatus {
    /// The episode's name.
    pub name: String,
    pub goal: Goal,
    /// The real time that it has taken.
    pub seconds: f64,
    /// An estimate of the real time that it still needs, while it runs. Its limit may end it sooner.
    pub seconds_left: Option<f64>,
    /// How many branches have ended.
    pub branches: u64,
    pub outcomes: Outcomes,
    /// How many of them ended before any random fault had acted.
    pub branches_without_faults: u64,
    /// How many runs went into shrinking.
    pub shrink_runs: u64,
    /// How many runs the farm could not finish, and why it could not finish the last of them.
    pub lost_runs: u64,
    pub last_loss: Option<String>,
    /// If it has ended with no finding though a branch failed, as across a change of leader, that failure's reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_failure: Option<String>,
    /// How many distinct feedback signals have been seen: shapes of line, exits and assertions.
    pub signs: u64,
    /// How many runs are kept to grow from.
    pub states: u64,
    /// In the order in which they were found.
    pub findings: Vec<Finding>,
    /// Branches that failed in yet other ways, once there was no room for more findings.
    pub other_failures: u64,
    /// Runs of a shrink that failed in a way that is no finding.
    pub other_failed_tries: u64,
    /// The kinds of branch that got no verdict, any of which could hide a failure.
    pub no_verdict: Vec<NoVerdict>,
    /// How many branches each pattern of `mute` matched.
    pub muted: BTreeMap<String, u64>,
    /// Those of the muted branches that went on past an assertion, and passed. The others ended with what was muted.
    #[serde(default)]
    pub muted_passes: u64,
    pub coverage: Coverage,
    pub drawn_faults: crate::DrawnFaults,
    /// Why its random faults make for no pass, if they do.
    #[serde(default)]
    pub untested: Option<String>,
    /// Set for a retry, whose findings are the failures of the second episode.
    pub retry: Option<Retried>,
    /// In how many branches each assertion held, broke or was not reached.
    pub assertions: Vec<lockstep_record::AssertionCount>,
    /// The messages of assertions that no branch reached.
    pub never_reached: Vec<String>,
    /// The messages of `sometimes` assertions that were reached, and never true.
    pub never_true: Vec<String>,
}

impl SearchStatus {
    /// The branches that a muted failure ended. Each could hide another.
    pub fn ended_by_muted(&self) -> u64 {
        self.outcomes.muted.saturating_sub(self.muted_passes)
    }

    /// The runs that it points to, whose results outlast the search.
    pub fn runs(&self) -> impl Iterator<Item = ClusterId> {
        self.findings.iter().map(|finding| finding.cluster).chain(self.no_verdict.iter().map(|kind| kind.cluster))
    }

    /// Those of them whose results the farm must have.
    pub fn stored_runs(&self) -> impl Iterator<Item = ClusterId> {
        self.runs().filter(|run| self.no_verdict.iter().all(|kind| kind.cluster != *run || kind.is_stored))
    }
}

/// What became of the branches that began. Each is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcomes {
    /// Its checks passed, even if that was before the last fault that was generated for it.
    pub passed: u64,
    /// Its checks passed, but one of the faults that were generated for it found nothing to act on, or none acted.
    #[serde(default)]
    pub untried: u64,
    pub failed: u64,
    /// It broke an assertion, failed or got no verdict, in a way that `mute` names.
    pub muted: u64,
    /// It ended with a check that could not be made, or before one of the episode's own faults.
    pub incomplete: u64,
    /// The farm could not finish it.
    pub lost: u64,
    /// It took too much real time.
    pub cut_off: u64,
    /// It has not ended, and is not among `branches`.
    pub running: u64,
    /// An earlier version gave it up, and it is not among `branches`. Such branches are now run again.
    pub dropped: u64,
}

impl Outcomes {
    /// Each of these could hide a failure.
    pub fn without_verdict(&self) -> u64 {
        self.incomplete + self.lost + self.cut_off + self.running
    }
}

/// Branches that got no verdict for the same reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NoVerdict {
    /// The one with the fewest faults. Its results are kept, if its host could hand them in.
    pub cluster: ClusterId,
    /// Whether the farm has stored that run's results.
    #[serde(default)]
    pub is_stored: bool,
    pub kind: NoVerdictKind,
    /// As in that run's report.
    pub reason: String,
    /// The member that computed most, if it was cut off.
    pub busiest: Option<String>,
    /// The kinds of fault that all of them had, such as `kill of server`.
    pub after: Vec<String>,
    /// How many faults that run had.
    pub faults: u32,
    pub count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NoVerdictKind {
    Incomplete,
    Lost,
    CutOff,
}

/// What a search has tried.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// By action and then by member, how many random faults happened in branches that got a verdict. A fault that branches
    /// share counts once. What the sweeps allow and no branch had reads 0.
    pub faults: BTreeMap<String, BTreeMap<String, u64>>,
    /// How the number of feedback signals rose. The last point is at the last new signal.
    pub signs: Vec<SignCount>,
    pub core_seconds: CoreSeconds,
    /// The instrumented programs, with the edges that any branch reached.
    #[serde(default)]
    pub modules: Vec<lockstep_record::coverage::Module>,
    /// Where the symbols of those may be.
    #[serde(default)]
    pub trees: Vec<MemberTree>,
}

/// All that a member's disk begins with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MemberTree {
    pub image: Option<lockstep_episode::Source>,
    pub files: Vec<lockstep_episode::GuestFile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SignCount {
    pub seconds: f64,
    pub branches: u64,
    pub signs: u64,
    /// Of instrumented programs.
    #[serde(default)]
    pub edges: u64,
}

/// Where the real time went. Each cluster that is not paused counts as one core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CoreSeconds {
    /// Booting, and replaying states up to their forks.
    pub prefixes: f64,
    pub branches: f64,
    /// Branches that got no verdict.
    pub no_verdict: f64,
    pub shrinking: f64,
}

/// How a retry is going, or how it went.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Retried {
    pub failure: FailureKind,
    /// With the programs that it had, and with the new ones.
    pub before: Rate,
    pub after: Rate,
    /// The branches of the second episode, as a batch would run them. Only the failure in question counts in those.
    #[serde(default)]
    pub file: Rate,
    /// The widest range of times at which the faults may begin, and did so in no run that the new programs passed.
    #[serde(default)]
    pub untried_ns: Option<[u64; 2]>,
    /// With no `fork_at`, earlier times of the faults at which both programs failed that way. They count as set-up.
    #[serde(default)]
    pub early_failures_ns: Vec<u64>,
    /// Times of the faults in the run's last quarter at which the new programs failed that way. They count as a last check.
    #[serde(default)]
    pub late_failures_ns: Vec<u64>,
    /// How many of the new programs' runs survived the failure's own faults, and failed in another way in its whole plan.
    #[serde(default)]
    pub other_failures_in_plan: u32,
    /// How many runs of any kind have ended, and an estimate of how many are to come.
    #[serde(default)]
    pub runs_ended: u32,
    #[serde(default)]
    pub runs_left: u32,
    /// The new programs' runs that have passed the failure's own faults, and are not in `after` until they have had their other plans.
    #[serde(default)]
    pub unfinished_passes: u32,
    /// If the two failed equally often, the probability that no more than this share of the failures would be the new ones'.
    pub chance: f64,
    pub conclusion: Conclusion,
}

/// How one episode's runs ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rate {
    /// They failed in the way that the retry is about.
    pub failed: u32,
    pub passed: u32,
    pub failed_otherwise: u32,
    pub no_verdict: u32,
    /// Why the last of those got none.
    pub no_verdict_reason: Option<String>,
    /// How many faults were to follow a line, and how many of them found it. The others kept their distance in time.
    pub cued_faults: u32,
    pub cues_found: u32,
}

impl Rate {
    pub fn runs(&self) -> u32 {
        self.failed + self.passed + self.failed_otherwise + self.no_verdict
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    /// The new programs never failed that way, in the failure's whole plan or in a branch of their own episode either,
    /// and the old ones did too often for that to be chance.
    Fixed,
    StillFails,
    /// The new programs failed in a way in which the old ones did not.
    FailsOtherwise,
    /// Runs of the new programs got no verdict.
    NoVerdict,
    /// The old programs failed too seldom to tell.
    TooSeldom,
}

/// One distinct failure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// The smallest run so far that fails this way. Its results are kept.
    pub cluster: ClusterId,
    pub failure: FailureKind,
    /// How many branches failed this way. It is 0 if only the shrinking of another failure did.
    pub count: u64,
    /// The real time, and the branches, that it took to find.
    pub found_after_seconds: f64,
    pub found_after_branches: u64,
    /// How many faults it had when it was found, and has now. A fault and its recovery action count as one.
    pub faults_found: u32,
    pub faults: u32,
    /// Shrinking has ended: no single fault can be dropped.
    pub shrunk: bool,
    /// The plan of the run that was shrunk to this one, if it is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<WholePlan>,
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
    /// If the member's exit is the failure: its last words, or a test's name and message.
    pub message: String,
    /// The test that failed, if a test runner named one.
    #[serde(default)]
    pub test: Option<String>,
    /// The test's package or file, if its name leaves that out.
    #[serde(default)]
    pub suite: Option<String>,
    /// Where the message was raised, as `FILE:LINE`.
    #[serde(default)]
    pub place: Option<String>,
    /// The member's table in the episode file. A search's findings leave it out.
    #[serde(default)]
    pub table: Option<String>,
}

impl FailureKind {
    /// One of which only the reason is known.
    pub fn new(outcome: Outcome, reason: &str) -> Self {
        let (member, status, assertion, message, test, suite, place, table) = Default::default();
        Self { outcome, member, status, assertion, reason: reason.to_owned(), message, test, suite, place, table }
    }
}
