//! Batches.
//!
//! The queue itself is never stored: it is every slot of a submission that has neither a verdict nor a cluster. So
//! submitting 40,000 episodes is one object and one key.

mod attempts;
pub mod browsing;
mod cancelling;
mod earlier;
pub mod failures;
mod loading;
pub mod recording;
pub mod searches;
mod submitting;
pub mod verdicts;

use super::{
    leader::Leader,
    orders::Subject,
    state::{
        Batch, CANCELLED, Cluster, Farm, Life, Origin, Replica, loss_folder, proven_folder, recording_folder,
        unknown_batch,
    },
};
use crate::{principal::Principal, source::Slot, store::Write};
use futures_util::FutureExt;
use lockstep_api::{self as api, BatchState, ClusterId, Result, Team};
use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc};

/// Accepts, describes and ends batches.
#[derive(Clone, Copy)]
pub struct Batches<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Batches<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    pub fn describe(self, id: &str) -> Result<api::Batch> {
        Ok(self.leader.farm().batch(id)?.describe(id))
    }

    /// One of its episodes, as it was submitted.
    pub async fn episode(self, id: &str, index: u32) -> Result<lockstep_episode::Episode> {
        let digest = self.leader.farm().batch(id)?.record.submission.clone();
        let api::Submission { episodes, .. } = self.leader.objects().value(&digest).await?;
        let beyond = api::ErrorKind::NotFound.because(format!("the index must be below {}", episodes.len()));
        episodes.into_iter().nth(index as usize).ok_or(beyond)
    }

    /// It need not wait for the store.
    pub fn describe_committed(self, id: &str) -> Result<api::Batch> {
        self.leader
            .farm()
            .batches
            .get(id)
            .and_then(|batch| batch.describe_committed(id))
            .ok_or_else(|| unknown_batch(id))
    }

    /// The oldest of those that were submitted after one, as they are committed.
    pub fn list(self, who: &Principal, after: Option<&str>, limit: usize) -> Result<Vec<api::Batch>> {
        let farm = self.leader.farm();
        let is_seen = |id: &str| who.sees_all() || who.sees(&Team::of_batch(id));
        let place = |id| {
            let batch = farm.batches.get(id).filter(|_| is_seen(id)).ok_or_else(|| unknown_batch(id));
            batch.map(|batch| (batch.record.submitted_at_ns, id))
        };
        let after = after.map(place).transpose()?;
        let places = farm.batches.iter().map(|(id, batch)| (batch.record.submitted_at_ns, id.as_str()));
        let mut later =
            BinaryHeap::from_iter(places.filter(|place| Some(*place) > after && is_seen(place.1)).map(Reverse));
        let batches =
            std::iter::from_fn(|| later.pop()).filter_map(|Reverse((_, id))| farm.batches[id].describe_committed(id));
        Ok(batches.take(limit).collect())
    }

    /// Comes after the writes of the changes that a batch has staged.
    fn note_written(self, batch: &mut Batch) {
        batch.uncommitted.await_commit(self.leader.journal.next_commit().shared());
    }

    pub fn remove(self, id: &str) -> Result<()> {
        self.leader.obey(Subject::Batch(id.to_owned()), || self.hide(&mut self.leader.farm(), id))?
    }

    /// Ends a batch, and leaves it to the sweeper.
    pub(super) fn hide(self, farm: &mut Farm, id: &str) -> Result<()> {
        farm.batch(id)?;
        self.end(farm, id, BatchState::Cancelled);
        if let Some(batch) = farm.batches.get_mut(id) {
            batch.stage_change(id);
            batch.record.removed = true;
            self.leader.journal.write([batch.save(id)]);
            self.note_written(batch);
        }
        self.leader.sweep.notify_one();
        Ok(())
    }

    /// Ends a batch whose source is done, and winds down one that was cancelled. A last snapshot is stored first.
    pub(in crate::farm) fn end_if_over(self, farm: &mut Farm, id: &str) {
        let Some(batch) = farm.batches.get(id) else { return };
        if batch.has_failed_enough() {
            return self.begin_cancel(farm, id, Some(api::Canceller::FailFast));
        } else if batch.running_queue().is_some() || batch.record.ended_at_s.is_some() {
            return;
        }
        if batch.owes_snapshot() {
            if farm.awaits_runs(id) {
                return;
            }
            farm.clusters_of(id).into_iter().for_each(|cluster| self.leader.discard(farm, cluster, Vec::new()));
            self.leader.search_over.notify_one();
        } else if batch.record.state == BatchState::Running && batch.queue.is_some() {
            self.end(farm, id, BatchState::Finished);
        } else if batch.record.state == BatchState::Cancelled {
            for cluster in farm.clusters_of(id) {
                if !farm.has_output_to_give(cluster) {
                    self.leader.discard(farm, cluster, Vec::new());
                } else if let Some(own) = farm.clusters.get_mut(&cluster).filter(|own| own.cut_off.is_none()) {
                    own.cut_off = Some(CANCELLED.to_owned());
                    self.leader.ask_to_end_once_durable(farm, cluster);
                }
            }
            if farm.clusters_of(id).is_empty() {
                self.end(farm, id, BatchState::Cancelled);
            }
        }
    }

    /// Its clusters go first, so that the store never holds a cluster of a batch that has ended.
    fn end(self, farm: &mut Farm, id: &str, state: BatchState) {
        if let Some(unsettled) = farm.unsettled.remove(id) {
            farm.orphans.extend(unsettled.into_iter().map(|(cluster, _)| cluster));
            self.leader.discarding.notify_one();
        }
        farm.clusters_of(id).into_iter().for_each(|cluster| self.leader.discard(farm, cluster, Vec::new()));
        let Some(batch) = farm.batches.get_mut(id).filter(|batch| batch.record.ended_at_s.is_none()) else { return };
        batch.stage_change(id);
        batch.end(state, super::date().as_secs());
        batch.progress.send_replace(());
        self.leader.journal.write([
            batch.save(id),
            Write::delete_under(&loss_folder(id)),
            Write::delete_under(&recording_folder(id)),
            Write::delete_under(&proven_folder(id)),
        ]);
        self.note_written(batch);
        self.leader.packing.notify_one();
    }
}

impl Farm {
    /// Whether a search must wait for a branch or a base run that runs, or for results that are on their way. It hears
    /// of a pass at once, and of a failure once it is stored. If it ended in between, a slow store would leave it with
    /// only the passes.
    fn awaits_runs(&self, id: &str) -> bool {
        let running = self.batches.get(id).filter(|batch| batch.record.state == BatchState::Running);
        let Some(queue) = running.and_then(|batch| batch.queue.as_ref()) else { return false };
        self.runs_of(id).any(|(_, run, slot, is_trunk)| {
            run.life > Life::OnHosts || !(is_trunk && run.is_paused()) && queue.source.awaits(slot)
        })
    }

    /// A batch's clusters, each with its slot and whether it is a base run.
    fn runs_of(&self, id: &str) -> impl Iterator<Item = (ClusterId, &Cluster, Slot, bool)> {
        self.clusters.of(id).filter_map(|(cluster, run)| match run.origin {
            Origin::Batch { slot, .. } => Some((cluster, run, slot, self.replica(cluster).is_some())),
            Origin::Caller { .. } => None,
        })
    }

    /// Whether a cluster of a cancelled batch has run, and is not a base run that only waits to be forked.
    fn has_output_to_give(&self, id: api::ClusterId) -> bool {
        let cluster = &self.clusters[&id];
        // What an earlier leader placed counts as preparing until its hosts are heard from.
        (cluster.inherited || !cluster.is_preparing()) && !self.replica(id).is_some_and(Replica::is_paused)
    }
}
