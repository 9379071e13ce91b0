//! A write that a paused leader or a slow object store has begun can land after its folder was deleted.
//! So the state lists what was lately deleted, and whoever leads deletes it again. None of those names is used twice.

use super::{date, leader::Leader};
use crate::store::Write;
use itertools::Itertools;
use lockstep_api::{ClusterId, Result};
use lockstep_state::Records;
use serde::{Deserialize, Serialize};
use std::{collections::HashSet, convert::Infallible, time::Duration};

const FOLDER: &str = "deleted/";
const LOOK_GAP: Duration = Duration::from_secs(5);
/// Before each time that it is deleted again.
const WAITS_S: [u64; 3] = [5, 60, 600];
/// No write is expected this long after a batch has ended.
pub const LATEST_WRITE: Duration = Duration::from_secs(3600);

#[derive(Default, Serialize, Deserialize)]
pub struct Deleted {
    pub clusters: Vec<ClusterId>,
    /// Their folders.
    pub batches: Vec<String>,
    repeats: usize,
    key: String,
}

fn due_at(date_s: u64) -> String {
    format!("{FOLDER}{date_s:020}")
}

impl Deleted {
    /// It must be committed no later than the keys that named these are erased.
    pub fn plan(self) -> Vec<Write> {
        self.plan_from(date().as_secs())
    }

    fn plan_from(mut self, now_s: u64) -> Vec<Write> {
        let is_empty = self.clusters.is_empty() && self.batches.is_empty();
        let Some(wait_s) = WAITS_S.get(self.repeats).filter(|_| !is_empty) else { return Vec::new() };
        self.key = format!("{}-{}", due_at(now_s + wait_s), rand::random::<u64>());
        vec![Write::put(self.key.clone(), &self)]
    }
}

/// Whether a deletion of one of these clusters or batches' folders has lately been sent, or may have been.
pub fn may_be_deleting(records: &Records, owners: &HashSet<&str>) -> bool {
    let names_one = |(_, list): &(String, Deleted)| {
        list.clusters.iter().map(ClusterId::to_string).chain(list.batches.clone()).any(|it| owners.contains(&*it))
    };
    records.has_any(super::doomed::FOLDER)
        || records.names(super::clusters::discard::FOLDER).any(|id| owners.contains(id))
        || records.all(FOLDER).map_or(true, |lists| lists.iter().any(names_one))
}

impl Leader {
    pub(super) async fn keep_deleting_late_writes(&self) -> Infallible {
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            if let Err(error) = self.repeat_deletions(date().as_secs()).await {
                tracing::warn!(%error, "cannot delete late writes");
            }
        }
    }

    pub(super) async fn repeat_deletions(&self, now_s: u64) -> Result<()> {
        let due = self.store().values::<Deleted>(due_at(0)..due_at(now_s + 1)).await?;
        for (repeats, lists) in due.into_iter().into_group_map_by(|list| list.repeats) {
            let (mut all, mut writes) = (Deleted { repeats: repeats + 1, ..Deleted::default() }, Vec::new());
            for list in lists {
                all.clusters.extend(list.clusters);
                all.batches.extend(list.batches);
                writes.push(Write::Delete(list.key));
            }
            self.objects().delete_results(&self.journal.lease(), all.clusters.clone()).await?;
            for folder in &all.batches {
                self.objects().delete_batch(&self.journal.lease(), folder).await?;
            }
            self.journal.write([writes, all.plan_from(now_s)].concat());
        }
        self.journal.durable().await
    }
}
