//! A batch's failures, grouped by their causes.

use crate::{ClusterId, FailureKind, Outcome};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The episodes of a batch that failed in one way. An episode may be in several groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailureGroup {
    /// The same in every batch of the same programs.
    pub signature: String,
    pub count: u64,
    /// Its share of all verdicts, from 0 to 1.
    pub rate: f64,
    /// The example's cause in one line.
    pub message: String,
    pub failure: FailureKind,
    /// The id of the first episode that failed this way. Folders of earlier releases have none.
    pub example: Option<ClusterId>,
    /// That episode's name.
    pub episode: String,
    /// What it was compared with did not fail this way. By default that is every earlier batch of its team that the farm
    /// still has. It is null if there was no comparison, or an earlier release kept no causes for one.
    pub new: Option<bool>,
    /// The earliest of those batches that failed this way, or else its own.
    pub first_batch: Option<String>,
    /// If it is new, a known failure that differs from it only in its line. An edit may have moved that line.
    #[serde(default)]
    pub resembles: Option<Resemblance>,
}

/// A known failure with the same words and file as a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Resemblance {
    pub signature: String,
    /// Where it was raised, as `FILE:LINE`.
    pub place: String,
    /// The latest earlier batch that had such a failure, unless the comparison was with one batch or folder.
    pub batch: Option<String>,
}

impl Resemblance {
    pub fn hint(&self) -> String {
        let batch = self.batch.as_ref().map(|batch| format!(" in {batch}")).unwrap_or_default();
        format!("resembles the one at {}{batch}", self.place)
    }
}

const UNKNOWN: &str = "an earlier release kept no cause; `lockstep collect` reads it from the output";

impl FailureKind {
    /// It may be any other.
    pub fn unknown(outcome: Outcome) -> Self {
        Self::new(outcome, UNKNOWN)
    }

    pub fn is_unknown(&self) -> bool {
        self.reason == UNKNOWN
    }

    /// What the member said, and where.
    pub fn words(&self) -> String {
        self.place.as_ref().map_or_else(|| self.message.clone(), |place| format!("{} ({place})", self.message))
    }

    /// The reason, and then those words.
    pub fn headline(&self) -> String {
        match (&self.reason, self.words()) {
            (reason, words) if reason.is_empty() || words.is_empty() => format!("{reason}{words}"),
            (reason, words) => format!("{reason}: {words}"),
        }
    }
}
