//! What is left to delete of removed batches. It goes by their folders, so that their names are free meanwhile.

use super::{
    batches::verdicts::read_chunk,
    date,
    late_writes::{Deleted, LATEST_WRITE},
    leader::Leader,
    state::{Batch, VerdictRecord, kept_folder, verdict_folders},
};
use crate::store::Write;
use itertools::Itertools;
use lockstep_api::{ClusterId, ErrorKind, Result};
use lockstep_state::under;
use serde::{Deserialize, Serialize};

/// Another format would have another name.
pub const FOLDER: &str = "doomed-1/";

#[derive(Serialize, Deserialize)]
struct Doomed {
    /// The digests of its chunks of verdicts, in order.
    chunks: Vec<String>,
    /// Those that are in no chunk.
    clusters: Vec<ClusterId>,
    ended_at_s: Option<u64>,
}

fn clusters_of(verdicts: Vec<VerdictRecord>) -> Vec<ClusterId> {
    verdicts.into_iter().map(|verdict| verdict.cluster).unique().collect()
}

impl Leader {
    /// Takes the batch of this name out of the farm, if it has been removed.
    pub(super) async fn free_name(&self, id: &str) -> Result<()> {
        let removed = |batch: &Batch| batch.record.removed.then(|| (batch.folder(id), batch.storing.clone()));
        let Some((folder, storing)) = self.farm().batches.get(id).and_then(removed) else { return Ok(()) };
        storing.close();
        storing.wait().await;
        self.journal.durable().await?;
        let [loose, chunks] = verdict_folders(id);
        let mut clusters = clusters_of(self.store().values(under(&loose)).await?);
        for (run, ()) in self.store().all(&kept_folder(id)).await? {
            clusters.push(run.parse()?);
        }
        let chunks = self.store().all::<String>(&chunks).await?.into_iter();
        let chunks = chunks.sorted_by_key(|(nth, _)| nth.parse::<u64>().ok()).map(|(_, digest)| digest).collect();
        let mut farm = self.farm();
        // Somebody else may have done so meanwhile, and a new batch have the name.
        if farm.batches.get(id).is_some_and(|batch| batch.folder(id) == folder) {
            let doomed =
                Doomed { chunks, clusters, ended_at_s: farm.batches.remove(id).and_then(|it| it.record.ended_at_s) };
            self.journal.write([Batch::erase(id), vec![Write::put(format!("{FOLDER}{folder}"), &doomed)]].concat());
        }
        Ok(())
    }

    /// One that cannot be deleted does not keep the rest.
    pub(super) async fn delete_doomed(&self) -> Result<()> {
        self.journal.durable().await?;
        let mut deleted = Ok(());
        for (folder, doomed) in self.store().all(FOLDER).await? {
            deleted = deleted.and(self.delete_one(folder, doomed).await);
        }
        deleted
    }

    /// The chunks go last, since they are the list of what to delete if this is cut short.
    async fn delete_one(&self, folder: String, Doomed { chunks, clusters, ended_at_s }: Doomed) -> Result<()> {
        let (objects, lease, mut again) = (self.objects(), self.journal.lease(), Deleted::default());
        for digest in chunks {
            // Only the last is likely to have writes under way.
            again.clusters = match read_chunk(objects, &folder, &digest).await {
                // Their results are strays from now on.
                Err(error) if error.kind == ErrorKind::Damaged => continue,
                verdicts => clusters_of(verdicts?),
            };
            objects.delete_results(&lease, again.clusters.clone()).await?;
        }
        objects.delete_results(&lease, clusters.clone()).await?;
        again.clusters.extend(clusters);
        again.batches.push(folder.clone());
        if ended_at_s > Some(date().saturating_sub(LATEST_WRITE).as_secs()) {
            // Once the chunks are gone, a later leader could not tell which deletions to repeat.
            self.journal.write(again.plan());
            self.journal.durable().await?;
        }
        objects.delete_batch(&lease, &folder).await?;
        self.journal.write([Write::Delete(format!("{FOLDER}{folder}"))]);
        Ok(())
    }
}
