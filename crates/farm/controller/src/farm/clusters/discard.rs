//! Deletes the results that nobody will ask for.
//!
//! A key in the store names a cluster from before its first result is written until after its last is deleted: first
//! its placement, and then its verdict, its `ended/` key or its `discarded/` key. So whatever a leader leaves undone,
//! the next one finds.

use crate::{
    farm::{
        batches::verdicts::Verdicts,
        late_writes::Deleted,
        leader::Leader,
        state::{Batch, ENDED_FOLDER, Farm, Life, ended_key, ending_key, kept_key, owner_key, unknown_cluster},
        teams::ended_team_key,
        uploads,
    },
    store::Write,
};
use lockstep_api::{ClusterId, ErrorKind, Result};
use lockstep_state::Records;
use std::{collections::hash_map::Entry, convert::Infallible, sync::Arc, time::Duration};
use tokio_util::task::TaskTracker;

pub const FOLDER: &str = "discarded/";
const RETRY_GAP: Duration = Duration::from_secs(1);

fn key(id: ClusterId) -> String {
    format!("{FOLDER}{id}")
}

fn void_key(batch: &str, id: ClusterId) -> String {
    format!("{}{id}", Batch::void_folder(batch))
}

/// Discards the ended clusters that later records no longer have.
pub fn discard_removed(records: &Records, later: &Records) -> Result<Vec<Write>> {
    // A claim that has come since would not come again.
    let mut writes = vec![Write::delete_under(super::owners::UNCLAIMED_FOLDER)];
    for (id, _) in records.all::<u64>(ENDED_FOLDER)? {
        let id = id.parse()?;
        if later.get::<u64>(&ended_key(id))?.is_none() {
            writes.extend(
                [ended_key(id), ending_key(id), owner_key(id), uploads::key(id), ended_team_key(id)].map(Write::Delete),
            );
            writes.push(Write::put(key(id), &()));
        }
    }
    Ok(writes)
}

impl Leader {
    pub(in crate::farm) async fn load_discarded(&self, farm: &mut Farm) -> Result<()> {
        for (id, ()) in self.store().all(FOLDER).await? {
            farm.discarded.insert(id.parse()?, TaskTracker::new());
        }
        Ok(())
    }

    /// Takes a cluster out of the farm along with these writes, whether or not it has ended, and deletes its results.
    pub(in crate::farm) fn discard(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, mut writes: Vec<Write>) {
        if farm.may_have_results(id)
            && let Entry::Vacant(entry) = farm.discarded.entry(id)
        {
            entry.insert(farm.clusters.get(&id).map(|cluster| cluster.storing.clone()).unwrap_or_default());
            writes.push(Write::put(key(id), &()));
        }
        farm.clusters.get(&id).inspect(|cluster| self.delete_late_writes(id, cluster));
        // An earlier leader or this one may have begun to store its ending, which can land after the deletion.
        let in_doubt =
            farm.clusters.get(&id).filter(|it| it.inherited || it.life.is_closing() && !it.storing.is_empty());
        writes.extend(in_doubt.and_then(|it| it.batch()).map(|batch| Write::put(void_key(batch, id), &())));
        let wanted = farm.clusters.get(&id).filter(|it| it.life == Life::Wanted);
        writes.extend(wanted.and_then(|it| it.batch()).map(|batch| Write::Delete(kept_key(batch, id))));
        if farm.ended.remove(&id).is_some() {
            writes.extend([ended_key(id), ending_key(id)].map(Write::Delete));
        }
        writes.extend(farm.release_uploads(id));
        writes.extend(farm.release_team(id));
        writes.extend(farm.end_wait_for_claim(id));
        writes.extend(farm.leases.remove(&id).map(|_| Write::Delete(owner_key(id))));
        self.retire(farm, id, writes);
        self.discarding.notify_one();
    }

    /// A cluster is gone as soon as it or its batch is removed. The store decides that, since deleting the results
    /// takes a while, and a dead leader's write may bring some back. It also decides which of its endings is read from now on.
    pub async fn check_not_removed(self: &Arc<Self>, id: ClusterId) -> Result<()> {
        {
            let farm = self.farm();
            if farm.discarded.contains_key(&id) {
                return Err(unknown_cluster(id));
            } else if farm.clusters.contains_key(&id) {
                return self.journal.check_writable();
            } else if farm.ended.contains_key(&id) || farm.stranded.contains_key(&id) {
                return Ok(());
            }
        }
        let its = match self.objects().belonging(id).await {
            // The rest of its results may still be read.
            Err(error) if error.kind == ErrorKind::Damaged => return Ok(()),
            its => its?,
        };
        let is_its = |batch: &Batch| {
            !batch.record.removed && its.batch_stamp.is_none_or(|stamp| stamp == batch.record.submitted_at_ns)
        };
        let batch = match its.batch.as_ref().filter(|batch| self.farm().batches.get(*batch).is_some_and(is_its)) {
            Some(batch) if self.store().get::<()>(&void_key(batch, id)).await?.is_none() => batch,
            _ => return Err(unknown_cluster(id)),
        };
        if its.is_ambiguous
            && let Some(term) = Verdicts::of(self).term_of(batch, id).await?
        {
            self.objects().name_ending(id, term);
        }
        Ok(())
    }

    pub(in crate::farm) async fn keep_deleting_discarded(self: &Arc<Self>) -> Infallible {
        loop {
            match self.delete_discarded().await {
                Ok(()) => self.discarding.notified().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot delete a cluster's output");
                    tokio::time::sleep(RETRY_GAP).await;
                }
            }
        }
    }

    async fn delete_discarded(self: &Arc<Self>) -> Result<()> {
        let orphans = self.farm().orphans.clone();
        for &id in &orphans {
            match self.objects().ending_of_attempt(id).await? {
                // A later copy of the store may have confirmed it.
                Some(_) => self.retire(&mut self.farm(), id, Vec::new()),
                None => self.discard(&mut self.farm(), id, Vec::new()),
            }
        }
        self.farm().orphans.drain(..orphans.len());
        let discarded = self.farm().discarded.clone();
        self.journal.durable().await?;
        for storing in discarded.values() {
            storing.close();
            storing.wait().await;
        }
        self.objects().delete_results(&self.journal.lease(), discarded.keys().copied().collect()).await?;
        let mut deleted = Deleted::default();
        deleted.clusters.extend(discarded.keys());
        if !discarded.is_empty() {
            self.journal.write(deleted.plan());
        }
        let mut farm = self.farm();
        for id in discarded.into_keys() {
            farm.discarded.remove(&id);
            self.objects().forget_ending(id);
            self.journal.write([Write::Delete(key(id))]);
        }
        Ok(())
    }
}
