//! A write that a paused leader or a slow object store has begun can land after its folder was deleted.
//! So the state lists the folders that were lately deleted, and whoever leads deletes them again.

use super::Leader;
use crate::store::Write;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::Result;
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, time::Duration};

const FOLDER: &str = "deleted/";
const LOOK_GAP: Duration = Duration::from_secs(5);
/// Before each time that they are deleted again.
const WAITS_S: [u64; 3] = [5, 60, 600];
const FOLDERS_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
struct Deleted {
    due_s: u64,
    nonce: u64,
    repeats: usize,
    folders: Vec<String>,
}

fn due_at(date_s: u64) -> String {
    format!("{FOLDER}{date_s:020}")
}

impl Deleted {
    fn key(&self) -> String {
        format!("{}-{}", due_at(self.due_s), self.nonce)
    }

    fn plan(folders: Vec<String>, repeats: usize, now_s: u64) -> Option<Write> {
        let due_s = now_s + WAITS_S.get(repeats).filter(|_| !folders.is_empty())?;
        let deleted = Self { due_s, nonce: rand::random(), repeats, folders };
        Some(Write::put(deleted.key(), &deleted))
    }
}

impl Leader {
    pub(super) async fn keep_deleting_late_writes(&self) -> Infallible {
        // What this controller deleted in an earlier term may have been restored since.
        self.objects().take_deleted();
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            if let Err(error) = self.repeat_deletions(super::date().as_secs()).await {
                tracing::warn!(%error, "cannot delete late writes");
            }
        }
    }

    pub(super) async fn repeat_deletions(&self, now_s: u64) -> Result<()> {
        self.journal.write(Vec::from_iter(Deleted::plan(self.objects().take_deleted(), 0, now_s)));
        for deleted in self.store().values::<Deleted>(due_at(0)..due_at(now_s + 1)).await? {
            let delete = |folder: String| async move {
                self.journal.still_leads().await?;
                self.objects().delete_again(&folder).await
            };
            stream::iter(deleted.folders.clone()).map(Ok).try_for_each_concurrent(FOLDERS_AT_ONCE, delete).await?;
            let done = Write::Delete(deleted.key());
            let next = Deleted::plan(deleted.folders, deleted.repeats + 1, now_s);
            self.journal.write(Vec::from_iter([done].into_iter().chain(next)));
        }
        self.journal.durable().await
    }
}
