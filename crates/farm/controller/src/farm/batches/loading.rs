//! Taking up the batches of earlier leaders, and those whose objects were away.

use super::{Batches, searches::Searches, verdicts::Verdicts};
use crate::{
    farm::state::{
        BATCH_FOLDER, Batch, BatchRecord, batch_key, loss_folder, proven_folder, recording_folder, unknown_batch,
        uploads_of,
    },
    source::Saved,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ErrorKind, Result};
use lockstep_episode::Episode;
use std::collections::BTreeMap;
use tokio_util::task::AbortOnDropHandle;

/// Each open one is a read of the object store. At 30 ms for each, 5,000 then take 0.6 s.
const BATCHES_AT_ONCE: usize = 256;

impl Batches<'_> {
    pub(in crate::farm) async fn load(self) -> Result<BTreeMap<String, Batch>> {
        let load = |(id, record): (String, BatchRecord)| {
            let leader = self.leader.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let batch = Batches::of(&leader).load_one(&id, record).await?;
                batch.damage.iter().for_each(|error| tracing::error!(batch = id, %error, "a batch cannot go on"));
                Ok((id, batch))
            }))
        };
        let records = self.leader.store().all(BATCH_FOLDER).await?;
        stream::iter(records).map(load).buffer_unordered(BATCHES_AT_ONCE).map(|loaded| loaded?).try_collect().await
    }

    /// Damage to its own objects strands it, and holds up nothing else.
    async fn load_one(self, id: &str, record: BatchRecord) -> Result<Batch> {
        let mut batch = Batch::new(record);
        match self.load_queue(id, &mut batch).await {
            Err(error) if error.kind == ErrorKind::Damaged => (batch.queue, batch.damage) = (None, Some(error)),
            loaded => loaded?,
        }
        Ok(batch)
    }

    /// Has a batch wait if a file of this episode has gone, and says whether one has.
    pub(in crate::farm) async fn wait_if_lacking(self, id: &str, episode: &Episode) -> bool {
        // Such a farm reads large uploads from its client's local cache, and never had them.
        if self.leader.controller.config.shares_files {
            return false;
        }
        let uploads = Vec::from_iter(uploads_of(&mut [episode.clone()]));
        let Ok(Some(digest)) = self.leader.objects().missing_file(uploads).await else { return false };
        self.leader.farm().batches.entry(id.to_owned()).and_modify(|batch| batch.lacks = Some(digest));
        true
    }

    pub(in crate::farm) async fn revive_all(self) {
        let lacking =
            |(id, batch): (&String, &Batch)| Some((id.clone(), batch.running_queue().and(batch.lacks.clone())?));
        let lacking: Vec<_> = self.leader.farm().batches.iter().filter_map(lacking).collect();
        for (id, digest) in lacking {
            if let Ok(true) = self.leader.objects().is_file_back(&digest).await {
                self.leader.farm().batches.entry(id).and_modify(|batch| batch.lacks = None);
                self.leader.replan.notify_one();
            }
        }
        let stranded = |(id, batch): (&String, &Batch)| batch.is_stranded().then(|| id.clone());
        let stranded: Vec<_> = self.leader.farm().batches.iter().filter_map(stranded).collect();
        for id in stranded {
            if let Err(error) = self.revive(&id).await {
                self.leader
                    .farm()
                    .batches
                    .entry(id)
                    .and_modify(|batch| _ = batch.damage.as_mut().map(|why| *why = error));
            }
        }
    }

    async fn revive(self, id: &str) -> Result<()> {
        let mut batch =
            self.load_one(id, self.leader.store().get(&batch_key(id)).await?.ok_or_else(|| unknown_batch(id))?).await?;
        batch.damage.take().map_or(Ok(()), Err)?;
        // Objects come back in any order.
        batch.lacks = self.leader.objects().missing_file(batch.uploads.iter().flatten().cloned().collect()).await?;
        let endings = self.leader.unsettled_endings(id).await?;
        let mut farm = self.leader.farm();
        let is_same = |old: &&mut Batch| old.is_stranded() && old.folder(id) == batch.folder(id);
        if let Some(old) = farm.batches.get_mut(id).filter(is_same) {
            tracing::info!(batch = id, "a batch goes on, since its objects are back");
            *old = batch;
            self.leader.settle(&mut farm, id, &endings);
            self.leader.replan.notify_one();
            self.leader.packing.notify_one();
        }
        Ok(())
    }

    async fn load_queue(self, id: &str, batch: &mut Batch) -> Result<()> {
        if batch.record.ended_at_s.is_some() {
            return Ok(());
        }
        let later = Verdicts::of(self.leader).loose_from(id, batch.kept()).await?;
        for verdict in later.iter().cloned() {
            let needs_all = batch.record.fingerprints.len() < crate::farm::state::MAX_FINGERPRINTS;
            batch.count(&if needs_all { Verdicts::of(self.leader).whole(verdict).await? } else { verdict });
        }
        let (progress, later) = (batch.record.progress.clone(), later.iter().map(|verdict| verdict.slot).collect());
        batch.compile_and_open(id, self.leader.objects().value(&batch.record.submission).await?).await?;
        Searches::of(self.leader).restore(id, batch, Saved { progress, later, snapshot: None }).await?;
        if let Some(queue) = &mut batch.queue {
            for (_, (file, hosts)) in self.leader.store().all::<(u32, Vec<String>)>(&proven_folder(id)).await? {
                queue.fitness.of(file).note_start(&hosts);
            }
        }
        let Some(queue) = batch.queue.as_mut().filter(|queue| queue.source.resumes()) else { return Ok(()) };
        queue.losses.extend(self.leader.store().all(&loss_folder(id)).await?.into_iter().map(|(_, losses)| losses));
        queue.recordings.extend(self.leader.store().all(&recording_folder(id)).await?.into_iter().map(|(_, own)| own));
        Ok(())
    }
}
