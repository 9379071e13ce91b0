//! Deletes results, files and lost hosts once they are older than the farm's retention.

use super::{
    Farm, Leader,
    batch::{self, VerdictRecord, verdict_folder},
    cluster::Origin,
    host,
};
use crate::store::Write;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ErrorKind, Result};
use lockstep_episode::{Episode, Source};
use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

const SWEEP_GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// A file must outlive the time between its upload and its submission, even if dates differ by hours.
const LEAST_FILE_AGE: Duration = Duration::from_secs(86_400);

impl Leader {
    pub(super) async fn keep_sweeping(self: &Arc<Self>) -> Infallible {
        let retention = self.controller.config.retention;
        loop {
            let _ =
                tokio::time::timeout((retention / 4).clamp(SWEEP_GAPS.0, SWEEP_GAPS.1), self.sweep.notified()).await;
            if let Err(error) = self.sweep_once(retention).await {
                tracing::warn!(%error, "cannot delete old results");
            }
        }
    }

    async fn sweep_once(self: &Arc<Self>, retention: Duration) -> Result<()> {
        let ago = |age| super::date().saturating_sub(age).as_secs();
        let is_old = |date_s: Option<u64>| date_s.is_some_and(|date_s| date_s < ago(retention));
        let (batches, clusters): (Vec<_>, Vec<_>) = {
            let farm = &mut *self.farm();
            let in_use: HashSet<_> = farm.clusters.values().flat_map(|cluster| cluster.hosts()).collect();
            for (name, _) in
                farm.hosts.extract_if(.., |name, host| is_old(host.record.lost_at_s) && !in_use.contains(name))
            {
                self.journal.write([Write::Delete(host::key(&name))]);
            }
            let batches =
                farm.batches.iter().filter(|(_, batch)| batch.record.removed || is_old(batch.record.ended_at_s));
            let clusters = farm.ended.iter().filter(|(_, date_s)| is_old(Some(**date_s)));
            (batches.map(|(id, _)| id.clone()).collect(), clusters.map(|(id, _)| *id).collect())
        };
        for id in batches {
            self.delete_batch(&id).await?;
        }
        for id in clusters {
            self.remove(id).await?;
        }
        self.objects().delete_files(ago(retention.max(LEAST_FILE_AGE)), || self.farm().files_in_use()).await
    }

    /// The verdicts go last, since they are the list of what to delete if this is cut short.
    async fn delete_batch(self: &Arc<Self>, id: &str) -> Result<()> {
        match self.remove_batch(id).await {
            Err(error) if error.kind == ErrorKind::NotFound => self.journal.durable().await?,
            marked => marked?,
        }
        let verdicts = self.store().all::<VerdictRecord>(&verdict_folder(id)).await?;
        let deletions = stream::iter(verdicts).map(|(_, verdict)| self.objects().delete_results(verdict.cluster));
        deletions.buffer_unordered(16).try_collect::<()>().await?;
        let mut farm = self.farm();
        farm.batches.remove(id);
        self.journal.write([Write::DeleteUnder(verdict_folder(id)), Write::Delete(batch::key(id))]);
        Ok(())
    }
}

impl Farm {
    fn files_in_use(&self) -> HashSet<String> {
        let mut digests = HashSet::new();
        let mut episodes: Vec<&Episode> = Vec::new();
        for batch in self.batches.values() {
            if let Some(queue) = &batch.queue {
                digests.insert(batch.record.submission.clone());
                episodes.extend(queue.episodes.iter().map(|episode| &**episode));
            }
        }
        for cluster in self.clusters.values() {
            if let Origin::Caller { episode } = &cluster.origin {
                digests.insert(episode.clone());
                episodes.push(&cluster.episode);
            }
        }
        for member in episodes.into_iter().flat_map(|episode| &episode.members) {
            for source in member.image.iter().chain(member.files.iter().map(|file| &file.source)) {
                if let Source::Stored(digest) = source {
                    digests.insert(digest.clone());
                }
            }
        }
        digests
    }
}
