//! A verdict as the store has it.

use super::loss::Loss;
use crate::source::Slot;
use lockstep_api::{ClusterId, DrawnFaults, FailureKind, Outcome};
use lockstep_search::Reach;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Range;

/// Only a batch's last chunk has fewer.
pub const CHUNK_VERDICTS: u64 = 1000;

#[derive(Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VerdictRecord {
    pub slot: Slot,
    pub outcome: Outcome,
    pub cluster: ClusterId,
    /// Of the leader that stored the cluster's ending.
    pub term: u64,
    /// A branch whose base run ended before the fork has the base run's report, under this name.
    pub name: Option<String>,
    /// The attempts that such a branch had lost itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
    #[serde(default, skip_serializing_if = "DrawnFaults::is_empty")]
    pub drawn: DrawnFaults,
    #[serde(default, skip_serializing_if = "Reach::is_empty")]
    pub reach: Reach,
    /// A replayed branch is an episode of its own, and only its name tells of its sweep.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replay: bool,
    /// Only for reading. Up to 9b1f49ad, an untried branch was stored as a pass with this set.
    #[serde(default, skip_serializing)]
    pub untried: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failures: Vec<FailureKind>,
    /// Those are only the first, and its cluster's report has them all.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more_failures: bool,
}

impl Serialize for VerdictRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for VerdictRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = Self::deserialize(deserializer)?;
        Ok(Self { outcome: if stored.untried { Outcome::Untried } else { stored.outcome }, ..stored })
    }
}

/// What a verdict's failures may add to the farm's state, whatever its guests wrote.
const MOST_FAILURE_BYTES: usize = 16 << 10;

impl VerdictRecord {
    /// The name of the sweep that generated its faults. A run that is no branch stands for itself.
    pub fn sweep(&self) -> &str {
        let name = self.name.as_deref().unwrap_or_default();
        let is_branch = |nth: &str| self.slot.branch.is_some() || self.is_replay && nth.starts_with(char::is_numeric);
        name.rsplit_once('-').filter(|(_, nth)| is_branch(nth)).map_or(name, |(sweep, _)| sweep)
    }

    /// As it is stored.
    pub fn bounded(mut self) -> Self {
        let mut bytes = 0;
        let fits = |failure: &&FailureKind| {
            bytes += serde_json::to_vec(failure).expect("it is plain data").len();
            bytes <= MOST_FAILURE_BYTES
        };
        let kept = self.failures.iter().take_while(fits).count();
        self.has_more_failures |= kept < self.failures.len();
        self.failures.truncate(kept);
        self
    }

    /// What it goes by from batch to batch. A sweep generates its branches anew each time, so they count as one.
    pub fn row(&self) -> String {
        let name = self.name.as_deref().unwrap_or("unnamed");
        let sweep = name.rsplit_once('-').filter(|(_, nth)| self.slot.branch.is_some() && nth.parse::<u32>().is_ok());
        sweep.map_or_else(|| name.to_owned(), |(sweep, _)| format!("{sweep}-*"))
    }
}

/// The keys of a batch's verdicts and chunks are in these.
pub fn verdict_folders(id: &str) -> [String; 2] {
    [format!("verdict/{id}/"), format!("chunk/{id}/")]
}

pub fn verdict_key(id: &str, seq: u64) -> String {
    format!("verdict/{id}/{seq:07}")
}

pub fn verdict_keys(id: &str, seqs: &Range<u64>) -> Range<String> {
    verdict_key(id, seqs.start)..verdict_key(id, seqs.end)
}

pub fn chunk_key(id: &str, seq: u64) -> String {
    format!("chunk/{id}/{}", seq / CHUNK_VERDICTS)
}

/// Splits verdicts' numbers where chunks meet.
pub fn by_chunk(seqs: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let chunks = seqs.start / CHUNK_VERDICTS..seqs.end.div_ceil(CHUNK_VERDICTS);
    let within = move |chunk| seqs.start.max(chunk * CHUNK_VERDICTS)..seqs.end.min((chunk + 1) * CHUNK_VERDICTS);
    chunks.map(within).filter(|seqs| !seqs.is_empty())
}

#[cfg(test)]
mod tests {
    use super::{super::Batch, *};
    use lockstep_api::{BatchResult, Record, Report};
    use serde_json::{from_value, json};

    #[test]
    fn a_sweep_that_is_no_pass_counts_wherever_it_is_in_its_batch() {
        let record = json!({
            "submission": "", "files": 5000, "repeat": 1, "slots": 5000, "submitted_at_ns": 0, "state": "running",
            "outcomes": {}, "removed": false,
        });
        let mut batch = Batch::new(from_value(record).unwrap());
        for job in 0..5000 {
            let (slot, is_last) = (Slot { job, trunk: 0, branch: Some(0) }, job == 4999);
            let verdict = json!({
                "slot": slot, "outcome": if is_last { "untried" } else { "pass" }, "cluster": ClusterId(1), "term": 1,
                "name": format!("e{job}.sweep-0"), "drawn": { "kill": !is_last },
            });
            batch.count(&from_value(verdict).unwrap());
        }
        batch.end(lockstep_api::BatchState::Finished, 1);
        assert!(batch.describe("b").conclusion.unwrap().reason.unwrap().starts_with("e4999.sweep is no pass"));
        assert!(json!(batch.record).to_string().len() < 1000);
    }

    #[test]
    fn each_episode_needs_a_test_that_ran_whenever_the_leader_changes() {
        for (second, result) in [("pass", BatchResult::Passed), ("skipped", BatchResult::Incomplete)] {
            let mut stored = json!({
                "submission": "", "files": 2, "repeat": 1, "slots": 4, "submitted_at_ns": 0, "state": "running",
                "outcomes": {}, "removed": false, "skips": crate::farm::state::skips::Skips::default(),
            });
            for (job, outcome) in [(0, "pass"), (1, "skipped"), (0, "skipped"), (1, second)] {
                let mut batch = Batch::new(from_value(stored).unwrap());
                let slot = Slot { job, trunk: 0, branch: Some(0) };
                let verdict = json!({ "slot": slot, "outcome": outcome, "cluster": ClusterId(1), "term": 1 });
                batch.count(&from_value(verdict).unwrap());
                stored = json!(batch.record);
            }
            let mut batch = Batch::new(from_value(stored).unwrap());
            batch.end(lockstep_api::BatchState::Finished, 1);
            assert_eq!(batch.describe("b").conclusion.unwrap().result, result);
        }
    }

    #[test]
    fn what_38a5cfa4_stored_of_a_skipped_test_opens_as_skipped() {
        for outcome in [Outcome::Pass, Outcome::Untried] {
            let record = Record { outcome: Some(outcome), ..Record::default() };
            let stored = Report { skipped: true, ..Report::new("e".into(), &record, <_>::default(), Vec::new()) };
            assert_eq!(from_value::<Report>(json!(stored)).unwrap().outcome, Outcome::Skipped);
        }
    }

    #[test]
    fn what_9b1f49ad_stored_of_an_untried_branch_opens_as_untried() {
        let slot = Slot { job: 0, trunk: 0, branch: Some(0) };
        let stored = json!({ "slot": slot, "outcome": "pass", "cluster": ClusterId(1), "term": 1, "untried": true });
        assert_eq!(from_value::<VerdictRecord>(stored).unwrap().outcome, Outcome::Untried);

        let record = Record { outcome: Some(Outcome::Pass), ..Record::default() };
        let stored = Report { untried: true, ..Report::new("e".into(), &record, <_>::default(), Vec::new()) };
        assert_eq!(from_value::<Report>(json!(stored)).unwrap().outcome, Outcome::Untried);

        let mut stored = json!({
            "submission": "", "files": 1, "repeat": 1, "slots": 5, "submitted_at_ns": 0, "state": "finished", "ended_at_s": 1,
            "outcomes": { "pass": 5 }, "untried": 2, "sweeps": { "0": { "e.sweep": { "kill": false } } }, "removed": false,
        });
        for _ in 0..2 {
            let batch = Batch::new(from_value(stored).unwrap());
            let told = batch.describe("b");
            assert_eq!((told.passed, told.untried, told.conclusion.unwrap().result), (3, 2, BatchResult::Incomplete));
            stored = json!(batch.record);
        }
    }
}
