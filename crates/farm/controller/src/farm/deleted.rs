//! Deletes again what was lately deleted.
//!
//! An object store may apply a write after its sender has given it up or died, and nothing tells when. No cluster's id
//! and no batch's folder is used twice, so whatever turns up under one that was deleted is garbage.

use super::Leader;
use crate::store::Write;
use lockstep_api::{ClusterId, Result};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, convert::Infallible, time::Duration};
use tokio::time::Instant;

/// An earlier release stored a date here, and never read it.
const KEY: &str = "swept";
/// Before each further deletion. A new leader begins them again.
const GAPS: [Duration; 4] =
    [Duration::from_secs(10), Duration::from_secs(20), Duration::from_secs(60), Duration::from_secs(240)];
/// They are stored as one value, and each costs S3 a request after each gap.
const MOST_KEPT: usize = 2000;
const TICK: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Folder {
    Results(ClusterId),
    /// Its name has a hyphen, so it is never read as an id.
    Batch(String),
}

#[derive(Serialize, Deserialize)]
struct Stored {
    deleted: Vec<Folder>,
}

struct Deletion {
    folder: Folder,
    repeats: usize,
    last: Instant,
}

impl Deletion {
    fn is_due(&self, now: Instant) -> bool {
        self.last + GAPS[self.repeats] <= now
    }
}

#[derive(Default)]
pub struct Deleted {
    /// The latest last.
    deletions: VecDeque<Deletion>,
    is_unsaved: bool,
}

impl Deleted {
    pub fn note(&mut self, folders: impl IntoIterator<Item = Folder>) {
        for folder in folders {
            self.deletions.push_back(Deletion { folder, repeats: 0, last: Instant::now() });
            self.is_unsaved = true;
        }
        self.deletions.drain(..self.deletions.len().saturating_sub(MOST_KEPT));
    }

    pub fn save(&mut self) -> [Write; 1] {
        self.is_unsaved = false;
        let deleted = self.deletions.iter().map(|deletion| deletion.folder.clone()).collect();
        [Write::put(KEY.to_owned(), &Stored { deleted })]
    }

    fn due(&self, now: Instant) -> Vec<Folder> {
        self.deletions.iter().filter(|deletion| deletion.is_due(now)).map(|deletion| deletion.folder.clone()).collect()
    }

    /// Counts a repeat for those that were due at this moment.
    fn note_repeat(&mut self, moment: Instant) {
        for deletion in self.deletions.iter_mut().filter(|deletion| deletion.is_due(moment)) {
            (deletion.repeats, deletion.last) = (deletion.repeats + 1, moment);
            self.is_unsaved |= deletion.repeats == GAPS.len();
        }
        self.deletions.retain(|deletion| deletion.repeats < GAPS.len());
    }
}

impl Leader {
    pub(super) async fn load_deleted(&self) -> Result<Deleted> {
        let stored = self.store().get(KEY).await?.and_then(|value| serde_json::from_value::<Stored>(value).ok());
        let mut deleted = Deleted::default();
        deleted.note(stored.into_iter().flat_map(|stored| stored.deleted));
        Ok(Deleted { is_unsaved: false, ..deleted })
    }

    pub(super) async fn keep_deleting_again(&self) -> Infallible {
        loop {
            tokio::time::sleep(TICK).await;
            if let Err(error) = self.delete_again(Instant::now()).await {
                tracing::warn!(%error, "cannot delete what may have been stored late");
            }
        }
    }

    /// A repeat that fails counts all the same, and leaves its work to the next one or to the sweep for strays.
    pub(super) async fn delete_again(&self, now: Instant) -> Result<()> {
        let due = self.farm().deleted.due(now);
        let done = if due.is_empty() { Ok(()) } else { self.delete_folders(due).await };
        let deleted = &mut self.farm().deleted;
        deleted.note_repeat(now);
        if deleted.is_unsaved {
            self.journal.write(deleted.save());
        }
        done
    }

    async fn delete_folders(&self, folders: Vec<Folder>) -> Result<()> {
        self.journal.can_answer().await?;
        let mut clusters = Vec::new();
        for folder in folders {
            match folder {
                Folder::Results(id) => clusters.push(id),
                // A date that went back could give a new batch the same one.
                Folder::Batch(name) if self.farm().batches.iter().any(|(id, batch)| batch.folder(id) == name) => {}
                Folder::Batch(name) => self.objects().delete_batch(&name).await?,
            }
        }
        self.objects().delete_results(clusters).await
    }
}
