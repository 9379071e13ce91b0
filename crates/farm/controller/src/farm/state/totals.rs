//! The sums of a batch's first so many verdicts.

use super::VerdictRecord;
use lockstep_api::{FailureKind, Outcome};
use lockstep_page::Tally;
use lockstep_search::failure::Groups;
use std::{collections::HashMap, sync::Arc};

#[derive(Default)]
pub struct Totals {
    pub verdicts: u64,
    pub groups: Groups,
    /// By [`VerdictRecord::row`].
    pub episodes: Arc<HashMap<String, Tally>>,
}

impl Totals {
    pub fn add(&mut self, verdict: &VerdictRecord) {
        self.verdicts += 1;
        Arc::make_mut(&mut self.episodes).entry(verdict.row()).or_default().add(verdict.outcome, verdict.cluster);
        let (name, id) = (verdict.name.as_deref().unwrap_or_default(), Some(verdict.cluster));
        if verdict.failures.is_empty() && matches!(verdict.outcome, Outcome::Fail | Outcome::Timeout) {
            self.groups.add(name, id, &[FailureKind::unknown(verdict.outcome)], 1);
        } else if !verdict.failures.is_empty() {
            self.groups.add(name, id, &verdict.failures, 1);
        }
    }
}
