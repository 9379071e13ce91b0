//! What a whole batch comes to. Exit codes, JUnit, the API, Python and the page all go by this.

use crate::{Batch, BatchState, Canceller};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchResult {
    Passed,
    Failed,
    /// Nothing failed, but something that was to be tested was not.
    Incomplete,
    /// Nothing failed, but a run that got no verdict could hide a failure.
    Undecided,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchConclusion {
    pub result: BatchResult,
    /// Why it is no pass, unless its verdicts or findings say that.
    pub reason: Option<String>,
}

impl BatchResult {
    pub fn because(self, reason: impl ToString) -> BatchConclusion {
        BatchConclusion { result: self, reason: Some(reason.to_string()) }
    }
}

impl From<BatchResult> for BatchConclusion {
    fn from(result: BatchResult) -> Self {
        Self { result, reason: None }
    }
}

impl Batch {
    pub fn verdicts(&self) -> u64 {
        self.passed + self.untried + self.skipped + self.failed + self.timed_out + self.incomplete + self.cluster_failed
    }

    pub fn failures(&self) -> u64 {
        self.failed + self.timed_out
    }

    /// For one that has ended, and is no search.
    pub fn conclude(&self) -> BatchConclusion {
        use BatchResult::*;
        let (failed, verdicts) = (self.failures(), self.verdicts());
        let lacking = (verdicts < self.episodes)
            .then(|| format!("{} of {} episodes have no verdict", self.episodes - verdicts, self.episodes));
        match (self.cancelled_by, lacking) {
            (Some(by), lacking) if by != Canceller::FailFast => {
                let lacking = lacking.map(|words| format!(": {words}")).unwrap_or_default();
                Cancelled.because(format!("the batch was cancelled, since {}{lacking}", by.reason()))
            }
            (None, Some(lacking)) if self.state == BatchState::Cancelled => {
                Cancelled.because(format!("{lacking}: the batch was cancelled"))
            }
            (None, Some(lacking)) => if failed > 0 { Failed } else { Undecided }.because(lacking),
            _ if failed > 0 => Failed.into(),
            _ if self.cluster_failed > 0 => Undecided.into(),
            _ if self.incomplete > 0 => Incomplete.into(),
            _ if self.left_out > 0 => Incomplete.because(format!(
                "nothing failed, but only {} of {} episodes were run again, so this is no pass of the whole",
                self.episodes,
                self.episodes + self.left_out
            )),
            _ if self.skipped > 0 && self.skipped == verdicts => {
                Incomplete.because("every test was skipped, so nothing was tested")
            }
            _ => self.untested.first().map_or(Passed.into(), |flaw| Incomplete.because(flaw)),
        }
    }
}
