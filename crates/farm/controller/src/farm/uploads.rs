//! The uploads of callers' clusters that have ended. They stay as long as the results, which need them for a replay.

use super::{Farm, Leader, sweeper::uploads_of};
use crate::store::Write;
use lockstep_api::{ClusterId, Result};
use lockstep_episode::Episode;

const FOLDER: &str = "uploads/";

fn key(id: ClusterId) -> String {
    format!("{FOLDER}{id}")
}

impl Farm {
    /// Gives the write that keeps those of a cluster that is ending.
    pub(super) fn keep_uploads(&mut self, id: ClusterId) -> Write {
        let uploads = uploads_of(&mut [Episode::clone(&self.clusters[&id].episode)]);
        Write::put(key(id), self.ended_uploads.entry(id).or_insert(uploads))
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
