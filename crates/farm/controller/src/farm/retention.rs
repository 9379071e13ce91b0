//! Deletes results, files and lost hosts once they are older than the farm's retention.

use super::{
    Farm, Leader,
    batch::{self, VerdictRecord, verdict_folder},
    cluster::Origin,
    host,
};
use crate::store::Write;
use futures_util::future::try_join_all;
use lockstep_api::Result;
use lockstep_episode::{Episode, Source};
use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

const SWEEP_GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// A file must outlive the time between its upload and its submission, even if dates differ by hours.
const LEAST_FILE_AGE: Duration = Duration::from_secs(86_400);
/// As long as Kubernetes keeps, since other users of the same etcd may be watching it.
const HISTORY_KEPT: Duration = Duration::from_secs(300);
const MAX_STRAY_GAP: Duration = Duration::from_secs(86_400);
const RETRY_GAP: Duration = Duration::from_secs(10);
const FILES_AT_ONCE: usize = 64;

fn ago(age: Duration) -> u64 {
    super::date().saturating_sub(age).as_secs()
}

impl Leader {
    pub(super) async fn keep_sweeping(self: &Arc<Self>) -> Infallible {
        let retention = self.controller.config.retention;
        loop {
            while let Err(error) = self.sweep_once(retention).await {
                tracing::warn!(%error, "cannot delete old results");
                tokio::time::sleep(RETRY_GAP).await;
            }
            let gap = (retention / 4).clamp(SWEEP_GAPS.0, SWEEP_GAPS.1);
            let _ = tokio::time::timeout(gap, self.sweep.notified()).await;
        }
    }

    /// etcd keeps every old value until it is told not to, and stops when they fill its quota.
    pub(super) async fn keep_compacting(&self) -> Infallible {
        let mut revision = None;
        loop {
            match self.store().compact(revision.clone()).await {
                Ok(now) => revision = now,
                Err(error) => tracing::warn!(%error, "cannot compact the store"),
            }
            tokio::time::sleep(HISTORY_KEPT).await;
        }
    }

    /// A write that a paused leader had begun can land after its successor has deleted the rest, and no key names it.
    /// Finding such results lists every object, so it is rare.
    pub(super) async fn keep_deleting_strays(&self) -> Infallible {
        let retention = self.controller.config.retention;
        loop {
            tokio::time::sleep((retention / 4).clamp(SWEEP_GAPS.0, MAX_STRAY_GAP)).await;
            if let Err(error) = self.delete_strays(retention).await {
                tracing::warn!(%error, "cannot delete stray results");
            }
        }
    }

    async fn delete_strays(&self, retention: Duration) -> Result<()> {
        let mut strays = self.objects().results_before(ago(retention)).await?;
        let batches: Vec<_> = {
            let farm = self.farm();
            strays.retain(|id| !farm.clusters.contains_key(id) && !farm.ended.contains_key(id));
            farm.batches.keys().cloned().collect()
        };
        if strays.is_empty() {
            return Ok(());
        }
        // This also lands queued verdicts.
        self.prove_lead().await?;
        for batch in batches {
            for (_, verdict) in self.store().all::<VerdictRecord>(&verdict_folder(&batch)).await? {
                strays.remove(&verdict.cluster);
            }
        }
        self.objects().delete_results(strays.into_iter().collect()).await
    }

    /// A commit shows that this still leads, so that nothing that it has read so far is a later leader's.
    async fn prove_lead(&self) -> Result<()> {
        self.journal.write([Write::put("swept".to_owned(), &ago(Duration::ZERO))]);
        self.journal.durable().await
    }

    async fn sweep_once(self: &Arc<Self>, retention: Duration) -> Result<()> {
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
        for id in clusters {
            self.discard(&mut self.farm(), id, Vec::new());
        }
        for id in batches {
            self.delete_batch(&id).await?;
        }
        self.objects().delete_unfinished_files(ago(self.file_life())).await?;
        self.delete_files(ago(self.file_life())).await
    }

    fn file_life(&self) -> Duration {
        self.controller.config.retention.max(LEAST_FILE_AGE)
    }

    /// Whether a file is stored, and will still be when its caller submits. An old one is uploaded again.
    pub async fn has_lasting_file(&self, digest: &str) -> Result<bool> {
        let date_s = self.objects().file_date_s(digest).await?;
        Ok(date_s.is_some_and(|date_s| date_s >= ago(self.file_life() / 2)))
    }

    async fn delete_files(&self, before_s: u64) -> Result<()> {
        for digests in self.objects().files_before(before_s).await?.chunks(FILES_AT_ONCE) {
            let _no_submissions = self.accepting.write().await;
            let in_use = self.farm().files_in_use();
            let delete = async |digest: &String| {
                // It may have been stored again since it was listed.
                match self.objects().file_date_s(digest).await? {
                    Some(date_s) if date_s < before_s => {
                        // A later leader's caller may have stored it again while this one was paused.
                        self.journal.still_leads().await?;
                        self.objects().delete_file(digest).await
                    }
                    _ => Ok(()),
                }
            };
            try_join_all(digests.iter().filter(|digest| !in_use.contains(*digest)).map(delete)).await?;
        }
        Ok(())
    }

    /// The verdicts go last, since they are the list of what to delete if this is cut short.
    pub(super) async fn delete_batch(self: &Arc<Self>, id: &str) -> Result<()> {
        // It is not found if a caller has removed it already.
        let _ = self.remove_batch(id);
        self.journal.durable().await?;
        let verdicts = self.store().all::<VerdictRecord>(&verdict_folder(id)).await?;
        // A later leader may have given the name to a new batch.
        self.prove_lead().await?;
        self.objects().delete_results(verdicts.into_iter().map(|(_, verdict)| verdict.cluster).collect()).await?;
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
