//! The uploads of callers' clusters that have ended. They stay as long as the results, which need them for a replay.

use super::{Farm, Leader, sweeper::uploads_of};
use crate::store::Write;
use lockstep_api::{ClusterId, Result};
use lockstep_episode::Episode;

const FOLDER: &str = "uploads/";
const MOST_LISTED: usize = 5000;

fn key(id: ClusterId) -> String {
    format!("{FOLDER}{id}")
}

impl Farm {
    /// Gives the write that keeps those of a cluster that is ending. With too many there is none, and a later leader
    /// keeps every upload for as long.
    pub(super) fn keep_uploads(&mut self, id: ClusterId) -> Option<Write> {
        let uploads = uploads_of(&mut [Episode::clone(&self.clusters[&id].episode)]);
        let uploads = self.ended_uploads.entry(id).or_insert(uploads);
        (uploads.len() <= MOST_LISTED).then(|| Write::put(key(id), uploads))
    }

    pub(super) fn release_uploads(&mut self, id: ClusterId) -> Option<Write> {
        self.ended_uploads.remove(&id).map(|_| Write::Delete(key(id)))
    }

    /// Formats 1 to 3 did not list them.
    pub(super) fn knows_ended_uploads(&self) -> bool {
        self.ended.keys().all(|id| self.ended_uploads.contains_key(id))
    }
}

impl Leader {
    pub(super) async fn load_uploads(&self, farm: &mut Farm) -> Result<()> {
        for (id, uploads) in self.store().all(FOLDER).await? {
            farm.ended_uploads.insert(id.parse()?, uploads);
        }
        Ok(())
    }
}
