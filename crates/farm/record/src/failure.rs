//! The verdict of a run that has failed or timed out, apart from all that can still be lost.

use crate::{Cause, Outcome, Record};
use serde::{Deserialize, Deserializer, Serialize};

/// A shard makes it once, before it collects anything, and it is the episode's verdict whatever befalls the run later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub cause: Cause,
    pub reason: String,
    pub culprit: Option<String>,
    /// These two say which of a base run's branches it precedes.
    pub clock_ns: u64,
    pub setup_ns: Option<u64>,
    /// The files of its host that the run looked for in vain. It is void if most hosts have one.
    #[serde(default)]
    pub missed: Vec<String>,
}

impl Failure {
    /// Reads a stored one, or the flag that 38a5cfa4 stored in its place.
    pub fn or_flag<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Self>, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Stored {
            Whole(Failure),
            Flag(bool),
        }
        Ok(match Stored::deserialize(from)? {
            Stored::Whole(failure) => Some(failure),
            Stored::Flag(has_failed) => has_failed.then(|| {
                let reason = "an earlier attempt failed or timed out, and its results were lost".to_owned();
                Self { cause: Cause::Unchecked, reason, culprit: None, clock_ns: 0, setup_ns: None, missed: Vec::new() }
            }),
        })
    }
}

impl Outcome {
    pub fn is_failure(self) -> bool {
        matches!(self, Self::Fail | Self::Timeout)
    }
}

impl Record {
    pub fn failure(&self) -> Option<Failure> {
        let cause = self.cause().filter(|cause| cause.outcome().is_failure())?;
        let (reason, culprit) = (self.reason.clone().unwrap_or_default(), self.culprit.clone());
        Some(Failure { cause, reason, culprit, clock_ns: self.clock_ns, setup_ns: self.setup_ns, missed: Vec::new() })
    }

    /// Gives it a verdict that its own figures and files do not show.
    pub fn take_over(&mut self, Failure { cause, reason, culprit, .. }: Failure) {
        self.end(cause, reason);
        self.culprit = culprit;
        self.not_replayable = Some("the recording of the run that failed was lost".to_owned());
    }
}
