//! Which uploads are in use. Those of clients' clusters that have ended stay as long as the results, which need them
//! for a replay.

use super::{
    leader::Leader,
    state::{Batch, Farm, Origin, Queue, uploads_of},
};
use crate::store::Write;
use lockstep_api::{ClusterId, ErrorKind, Result, Submission};
use lockstep_episode::Episode;
use std::collections::HashSet;

const FOLDER: &str = "uploads/";
const MOST_LISTED: usize = 5000;

pub fn key(id: ClusterId) -> String {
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
    pub(super) async fn look_up_uploads(&self) -> Result<()> {
        let unknown = |(id, batch): (&String, &Batch)| {
            batch.uploads.is_none().then(|| (id.clone(), batch.record.submission.clone()))
        };
        let unknown: Vec<_> = self.farm().batches.iter().filter_map(unknown).collect();
        for (id, digest) in unknown {
            let uploads = match self.objects().value::<Submission>(&digest).await {
                Err(error) if error.kind == ErrorKind::Damaged => continue,
                submission => uploads_of(&mut submission?.episodes),
            };
            self.farm().batches.entry(id).and_modify(|batch| batch.uploads = Some(uploads));
        }
        Ok(())
    }

    pub(super) async fn load_uploads(&self, farm: &mut Farm) -> Result<()> {
        for (id, uploads) in self.store().all(FOLDER).await? {
            farm.ended_uploads.insert(id.parse()?, uploads);
        }
        Ok(())
    }
}

impl Farm {
    /// What a batch or a cluster uses is not known while its own objects are away, and they may come back.
    pub(super) fn knows_files_in_use(&self) -> bool {
        self.stranded.is_empty()
            && self.knows_ended_uploads()
            && self.batches.values().all(|batch| batch.uploads.is_some() && !batch.is_stranded())
    }

    /// A batch's files stay as long as its results, since a folder of results has a copy of them.
    pub(super) fn files_in_use(&self) -> HashSet<String> {
        let mut digests: HashSet<_> = self.ended_uploads.values().flatten().cloned().collect();
        for batch in self.batches.values() {
            digests.extend(batch.uploads.iter().flatten().chain([&batch.record.submission]).cloned());
            digests.extend(batch.stored.uploads().chain(batch.queue.iter().flat_map(Queue::uploads)).cloned());
        }
        for cluster in self.clusters.values() {
            if let Origin::Caller { episode, .. } = &cluster.origin
                && digests.insert(episode.clone())
            {
                digests.extend(uploads_of(&mut [Episode::clone(&cluster.episode)]));
            }
        }
        digests
    }
}
