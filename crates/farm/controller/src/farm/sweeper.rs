//! Deletes results, files and lost hosts once they are older than the farm's retention.

use super::{
    batches::{Batches, searches::Searches, verdicts::Verdicts},
    clusters::discard::discard_removed,
    date,
    leader::Leader,
    state::{BATCH_FOLDER, BatchRecord, batch_key, by_chunk, host_key, loss_folder, proven_folder, recording_folder},
};
use crate::store::Write;
use futures_util::future::try_join_all;
use lockstep_api::{ErrorKind, Result};
use lockstep_state::Records;
use std::{collections::HashSet, convert::Infallible, ops::Range, sync::Arc, time::Duration};

const SWEEP_GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// A file must outlive the time between its upload and its submission, even if dates differ by hours.
const LEAST_FILE_AGE: Duration = Duration::from_secs(86_400);
const MAX_STRAY_GAP: Duration = Duration::from_secs(86_400);
const RETRY_GAP: Duration = Duration::from_secs(10);
const FILES_AT_ONCE: usize = 64;

fn ago(age: Duration) -> u64 {
    date().saturating_sub(age).as_secs()
}

impl Leader {
    fn file_life(&self) -> Duration {
        self.controller.config.retention.max(LEAST_FILE_AGE)
    }

    /// Whether a file is stored, and will still be when its client submits. An old one is uploaded again.
    pub async fn has_lasting_file(&self, digest: &str) -> Result<bool> {
        let date_s = self.objects().intact_file_date_s(digest).await?;
        Ok(date_s.is_some_and(|date_s| date_s >= ago(self.file_life() / 2)))
    }
}

pub struct Sweeper<'a> {
    leader: &'a Arc<Leader>,
    retention: Duration,
}

impl<'a> Sweeper<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader, retention: leader.controller.config.retention }
    }

    #[cfg(test)]
    pub fn with_retention(self, retention: Duration) -> Self {
        Self { retention, ..self }
    }

    pub async fn keep_sweeping(&self) -> Infallible {
        loop {
            while let Err(error) = self.sweep_once().await {
                tracing::warn!(%error, "cannot delete old results");
                tokio::time::sleep(RETRY_GAP).await;
            }
            let gap = (self.retention / 4).clamp(SWEEP_GAPS.0, SWEEP_GAPS.1);
            let _ = tokio::time::timeout(gap, self.leader.sweep.notified()).await;
        }
    }

    /// A write that a paused leader had begun can land after its successor has deleted the rest, and no key names it.
    /// Finding such results lists every object, so it is rare. It goes by the date, so that no change of leader puts it off.
    pub async fn keep_deleting_strays(&self) -> Infallible {
        loop {
            let gap_ms = (self.retention / 4).clamp(SWEEP_GAPS.0, MAX_STRAY_GAP).as_millis() as u64;
            tokio::time::sleep(Duration::from_millis(gap_ms - date().as_millis() as u64 % gap_ms)).await;
            if let Err(error) = self.delete_strays(ago(self.retention)).await {
                tracing::warn!(%error, "cannot delete stray results");
            }
        }
    }

    /// The dates before this one in which an object that no key names is garbage. One from before the farm was begun,
    /// imported or restored may be a later copy's, so a person gets some time in which to go back to that.
    fn sure_dates(&self, before_s: u64) -> Range<u64> {
        let began_s = self.leader.journal.state().began_s;
        (if began_s < ago(self.leader.file_life()) { 0 } else { began_s })..before_s
    }

    pub async fn delete_strays(&self, before_s: u64) -> Result<()> {
        let dates_s = self.sure_dates(before_s);
        self.delete_stray_folders(&dates_s).await?;
        self.delete_stray_results(&dates_s).await
    }

    async fn delete_stray_folders(&self, dates_s: &Range<u64>) -> Result<()> {
        let mut strays = self.leader.objects().batches_from(dates_s).await?;
        let named: HashSet<_> = self.leader.farm().batches.iter().map(|(id, batch)| batch.folder(id)).collect();
        strays.retain(|folder| !named.contains(folder));
        for folder in strays {
            self.prove_lead().await?;
            self.leader.objects().delete_batch(&self.leader.journal.lease(), &folder).await?;
        }
        Ok(())
    }

    async fn delete_stray_results(&self, dates_s: &Range<u64>) -> Result<()> {
        let mut strays = self.leader.objects().results_from(dates_s).await?;
        let batches: Vec<_> = {
            let farm = self.leader.farm();
            strays.retain(|id| !farm.stranded.contains_key(id));
            strays.retain(|id| !farm.clusters.contains_key(id) && !farm.ended.contains_key(id));
            farm.batches.iter().map(|(id, batch)| (id.clone(), batch.kept())).collect()
        };
        if strays.is_empty() {
            return Ok(());
        }
        for (id, kept) in batches {
            for run in Searches::of(self.leader).kept_runs(&id).await? {
                strays.remove(&run);
            }
            for seqs in by_chunk(0..kept) {
                let verdicts = match Verdicts::of(self.leader).records(&id, seqs).await {
                    Err(error) if error.kind == ErrorKind::NotFound => break,
                    verdicts => verdicts?,
                };
                for verdict in verdicts {
                    strays.remove(&verdict.cluster);
                }
            }
        }
        self.prove_lead().await?;
        self.leader.objects().delete_results(&self.leader.journal.lease(), strays.into_iter().collect()).await
    }

    /// A commit shows that this still leads, so that nothing that it has read so far is a later leader's.
    async fn prove_lead(&self) -> Result<()> {
        self.leader.journal.write([Write::put("swept".to_owned(), &ago(Duration::ZERO))]);
        self.leader.journal.durable().await
    }

    /// What a key names goes whatever else fails, since that may be for want of room.
    pub async fn sweep_once(&self) -> Result<()> {
        let (leader, file_dates_s) = (self.leader, self.sure_dates(ago(self.leader.file_life())));
        // Whoever restores results wants to read them.
        let restored_at_s = leader.journal.state().restored_at_s().unwrap_or(0);
        let is_old = |date_s: Option<u64>| date_s.is_some_and(|date_s| date_s.max(restored_at_s) < ago(self.retention));
        let (batches, clusters): (Vec<_>, Vec<_>) = {
            let farm = &mut *leader.farm();
            let mut in_use: HashSet<_> = farm.clusters.values().flat_map(|cluster| cluster.hosts()).collect();
            in_use.extend(farm.stranded.values().flat_map(|(record, _)| record.hosts.clone()));
            let old = farm.hosts.iter().filter(|(_, host)| is_old(host.record.lost_at_s) && !host.stays_drained());
            let is_needless = |name: &&String| !in_use.contains(*name) && !farm.may_wait_for(name);
            for name in Vec::from_iter(old.map(|(name, _)| name).filter(is_needless).cloned()) {
                farm.hosts.remove_in_order(&name);
                leader.journal.write([Write::Delete(host_key(&name))]);
            }
            let batches =
                farm.batches.iter().filter(|(_, batch)| batch.record.removed || is_old(batch.record.ended_at_s));
            let batches = Vec::from_iter(batches.map(|(id, _)| id.clone()));
            // One is not found if a client has removed it already.
            batches.iter().for_each(|id| drop(Batches::of(leader).hide(farm, id)));
            let clusters = farm.ended.iter().filter(|(_, date_s)| is_old(Some(**date_s)));
            (batches, clusters.map(|(id, _)| *id).collect())
        };
        for id in clusters {
            leader.discard(&mut leader.farm(), id, Vec::new());
        }
        let deleted = self.delete_batches(&batches).await;
        leader.objects().delete_unfinished_files(&leader.journal.lease(), file_dates_s.end).await?;
        deleted.and(self.delete_files(&file_dates_s).await)
    }

    async fn delete_files(&self, dates_s: &Range<u64>) -> Result<()> {
        let leader = self.leader;
        let old = leader.objects().files_from(dates_s).await?;
        if !old.is_empty() {
            leader.look_up_uploads().await?;
        }
        if !leader.farm().knows_files_in_use() {
            return Ok(());
        }
        for digests in old.chunks(FILES_AT_ONCE) {
            let _no_submissions = leader.accepting.write().await;
            let in_use = leader.farm().files_in_use();
            let delete = async |digest: &String| {
                // It may have been stored again since it was listed.
                match leader.objects().file_date_s(digest).await? {
                    Some(date_s) if dates_s.contains(&date_s) => {
                        // A later leader's client may have stored it again while this one was paused.
                        leader.journal.still_leads().await?;
                        leader.forget_holders(digest);
                        leader.objects().delete_file(&leader.journal.lease(), digest).await
                    }
                    _ => Ok(()),
                }
            };
            try_join_all(digests.iter().filter(|digest| !in_use.contains(*digest)).map(delete)).await?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub async fn delete_batch(&self, id: &str) -> Result<()> {
        let _ = Batches::of(self.leader).hide(&mut self.leader.farm(), id);
        self.delete_batches(&[id.to_owned()]).await
    }

    async fn delete_batches(&self, removed: &[String]) -> Result<()> {
        for id in removed {
            self.leader.free_name(id).await?;
        }
        self.leader.delete_doomed().await
    }
}

/// Removes from some records the batches and clusters that later ones no longer have, and the stored base runs.
pub fn drop_deleted(records: &mut Records, later: &Records) -> Result<()> {
    for (id, mut record) in records.all::<BatchRecord>(BATCH_FOLDER)? {
        let same = later.get::<BatchRecord>(&batch_key(&id))?.filter(|it| it.submitted_at_ns == record.submitted_at_ns);
        if same.is_none_or(|later| later.removed) {
            let while_running =
                [loss_folder, recording_folder, proven_folder].map(|folder| Write::delete_under(&folder(&id)));
            // The sweeper still has to delete what is left of its objects.
            (record.removed, record.ended_at_s) = (true, record.ended_at_s.or(Some(ago(Duration::ZERO))));
            record.state = lockstep_api::BatchState::Cancelled;
            records.apply([Write::put(batch_key(&id), &record)].into_iter().chain(while_running));
        }
    }
    records.apply([Write::delete_under(super::stored_trunks::FOLDER)]);
    records.apply(discard_removed(records, later)?);
    Ok(())
}
