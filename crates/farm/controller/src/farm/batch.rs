//! Batches and their verdicts.
//!
//! The queue itself is never stored: it is every slot of a submission that has neither a verdict nor a cluster. So
//! submitting 40,000 episodes is one object and one key.

use super::{
    Farm, Leader,
    cluster::Origin,
    queue::{Queue, Slot, loss_folder},
};
use crate::store::Write;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{self as api, BatchState, ClusterId, ErrorKind, Outcome, Result, Submission, Verdict};
use lockstep_episode::{Episode, derive_seed, repeat_seed};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};
use tokio::sync::watch;

/// The most episodes in a batch, with each repeat and branch counted.
const MAX_SLOTS: u64 = 1_000_000;
const VERDICTS_AT_ONCE: usize = 256;
const FOLDER: &str = "batch/";

#[derive(Serialize, Deserialize)]
pub struct BatchRecord {
    pub submission: String,
    /// How many episodes the submission lists.
    files: u32,
    repeat: u32,
    slots: u64,
    submitted_at_ns: u64,
    state: BatchState,
    /// How many verdicts have each outcome. It is stored when the batch ends.
    outcomes: BTreeMap<Outcome, u64>,
    pub ended_at_s: Option<u64>,
    /// Its results are being deleted, and callers no longer see it.
    pub removed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct VerdictRecord {
    slot: Slot,
    outcome: Outcome,
    pub cluster: ClusterId,
    term: u64,
    /// For a branch whose prefix ended before the fork, and so has the prefix's report.
    name: Option<String>,
}

pub struct Batch {
    pub record: BatchRecord,
    /// Until the batch ends.
    pub queue: Option<Queue>,
    /// Told of each verdict, and of the end.
    progress: watch::Sender<()>,
}

pub fn key(id: &str) -> String {
    format!("{FOLDER}{id}")
}

pub fn verdict_folder(id: &str) -> String {
    format!("verdict/{id}/")
}

fn verdict_name(seq: u64) -> String {
    format!("{seq:07}")
}

impl Batch {
    fn kept(&self) -> u64 {
        self.record.outcomes.values().sum()
    }

    pub fn queued(&self) -> u64 {
        self.queue.as_ref().map_or(0, |queue| queue.pending.len() as u64)
    }

    pub fn submitted_at_ns(&self) -> u64 {
        self.record.submitted_at_ns
    }

    /// Gives a slot's episode its seed and date. Both follow from the submission, so every attempt has the same.
    pub fn settle(&self, id: &str, slot: Slot, episode: &mut Episode) {
        let BatchRecord { submitted_at_ns, files, .. } = self.record;
        episode.settle(derive_seed(submitted_at_ns, &format!("{id} {}", slot.job % files)), submitted_at_ns);
        episode.seed = episode.seed.map(|seed| repeat_seed(seed, slot.job / files));
    }

    /// Gives the writes that record its end.
    fn end(&mut self, id: &str, state: BatchState) -> [Write; 2] {
        (self.queue, self.record.state, self.record.ended_at_s) = (None, state, Some(super::date().as_secs()));
        self.progress.send_replace(());
        [Write::put(key(id), &self.record), Write::DeleteUnder(loss_folder(id))]
    }

    fn describe(&self, id: &str) -> api::Batch {
        let count = |outcome| self.record.outcomes.get(&outcome).copied().unwrap_or(0);
        api::Batch {
            id: id.to_owned(),
            state: self.record.state,
            episodes: self.record.slots,
            repeat: self.record.repeat,
            queued: self.queued(),
            running: self.queue.as_ref().map_or(0, |_| self.record.slots - self.kept() - self.queued()),
            passed: count(Outcome::Pass),
            failed: count(Outcome::Fail),
            timed_out: count(Outcome::Timeout),
            incomplete: count(Outcome::Incomplete),
            cluster_failed: count(Outcome::ClusterFailed),
            waiting_for: self.queue.as_ref().and_then(|queue| queue.waiting_for.clone()),
        }
    }
}

impl Farm {
    pub(super) fn queue_mut(&mut self, batch: &str) -> Option<&mut Queue> {
        self.batches.get_mut(batch)?.queue.as_mut()
    }

    fn batch(&self, id: &str) -> Result<&Batch> {
        let batch = self.batches.get(id).filter(|batch| !batch.record.removed);
        batch.ok_or_else(|| ErrorKind::NotFound.because(format!("no batch has the id {id:?}")))
    }
}

impl Leader {
    pub(super) async fn load_batches(&self) -> Result<BTreeMap<String, Batch>> {
        let mut batches = BTreeMap::new();
        for (id, mut record) in self.store().all::<BatchRecord>(FOLDER).await? {
            let mut queue = None;
            if record.state == BatchState::Running {
                let submission = match self.objects().value(&record.submission).await {
                    // One missing object must not keep every controller from leading. The batch stays in the store.
                    Err(error) if error.kind == ErrorKind::NotFound => {
                        tracing::error!(batch = id, %error, "a batch's episodes are gone, so it is left out");
                        continue;
                    }
                    submission => submission?,
                };
                let queue = queue.insert(Queue::new(submission));
                for (_, verdict) in self.store().all::<VerdictRecord>(&verdict_folder(&id)).await? {
                    queue.pending.remove(&verdict.slot);
                    *record.outcomes.entry(verdict.outcome).or_default() += 1;
                }
                queue.losses.extend(self.store().all(&loss_folder(&id)).await?.into_iter().map(|(_, losses)| losses));
            }
            batches.insert(id, Batch { record, queue, progress: watch::Sender::default() });
        }
        Ok(batches)
    }

    pub async fn submit(&self, id: &str, mut submission: Submission) -> Result<api::Batch> {
        let refuse = |why: String| Err(ErrorKind::BadInput.because(why));
        if !api::is_name(id) {
            return refuse(format!("a batch's id must be {}", api::NAME_RULE));
        }
        let per_repeat: u64 = submission.episodes.iter().map(|episode| episode.branches.len().max(1) as u64).sum();
        let slots = per_repeat.saturating_mul(submission.repeat.into());
        if !(1..=MAX_SLOTS).contains(&slots) || submission.jobs == Some(0) {
            return refuse(format!("a batch needs 1 to {MAX_SLOTS} episodes and at least one job; this has {slots}"));
        }
        if let Some(episode) = submission.episodes.iter().find(|episode| !episode.has_verdict()) {
            return refuse(format!("{} has no verdict member, so it could only time out", episode.name));
        }
        let _accepting = self.accepting.read().await;
        self.check_episodes(&mut submission.episodes).await?;
        let record = BatchRecord {
            submission: self.objects().put_value(&submission).await?,
            files: submission.episodes.len() as u32,
            repeat: submission.repeat,
            slots,
            submitted_at_ns: super::date().as_nanos() as u64,
            state: BatchState::Running,
            outcomes: BTreeMap::new(),
            ended_at_s: None,
            removed: false,
        };
        let batch = Batch { record, queue: Some(Queue::new(submission)), progress: watch::Sender::default() };
        match self.farm().batches.entry(id.to_owned()) {
            Entry::Vacant(new) => self.journal.write([Write::put(key(id), &new.insert(batch).record)]),
            Entry::Occupied(old) if old.get().record.removed => {
                return Err(ErrorKind::Unavailable.because(format!("an earlier batch {id} is still being deleted")));
            }
            Entry::Occupied(old) if old.get().record.submission == batch.record.submission => {}
            Entry::Occupied(_) => return Err(ErrorKind::Conflict.because(format!("another batch has the id {id}"))),
        }
        self.replan.notify_one();
        self.batch(id)
    }

    pub fn batch(&self, id: &str) -> Result<api::Batch> {
        Ok(self.farm().batch(id)?.describe(id))
    }

    /// Oldest first.
    pub fn batches(&self) -> Vec<api::Batch> {
        let farm = self.farm();
        let mut batches: Vec<_> = farm.batches.iter().filter(|(_, batch)| !batch.record.removed).collect();
        batches.sort_by_key(|(_, batch)| batch.submitted_at_ns());
        batches.into_iter().map(|(id, batch)| batch.describe(id)).collect()
    }

    pub fn cancel(self: &Arc<Self>, id: &str) -> Result<api::Batch> {
        let farm = &mut *self.farm();
        self.discard_clusters(farm, id, None);
        if let Some(batch) = farm.batches.get_mut(id).filter(|batch| batch.queue.is_some()) {
            self.journal.write(batch.end(id, BatchState::Cancelled));
        }
        Ok(farm.batch(id)?.describe(id))
    }

    pub fn remove_batch(self: &Arc<Self>, id: &str) -> Result<()> {
        self.cancel(id)?;
        if let Some(batch) = self.farm().batches.get_mut(id) {
            batch.record.removed = true;
            self.journal.write([Write::put(key(id), &batch.record)]);
        }
        self.sweep.notify_one();
        Ok(())
    }

    /// This comes before a batch's end, so that the store never holds a cluster of a batch that has ended.
    fn discard_clusters(self: &Arc<Self>, farm: &mut Farm, id: &str, except: Option<ClusterId>) {
        let is_its = |origin: &Origin| matches!(origin, Origin::Batch { batch, .. } if batch == id);
        let left = farm.clusters.iter().filter(|(other, cluster)| is_its(&cluster.origin) && Some(**other) != except);
        for cluster in left.map(|(cluster, _)| *cluster).collect::<Vec<_>>() {
            self.discard(farm, cluster, Vec::new());
        }
    }

    /// Keeps a cluster's verdict and retires the cluster, in one commit. A prefix's goes to each branch still queued, in
    /// as many commits. It retires in the first, or a later leader could discard the results that a verdict points to.
    pub(super) fn keep_verdict(
        self: &Arc<Self>,
        farm: &mut Farm,
        id: &str,
        slot: Slot,
        cluster: ClusterId,
        outcome: Outcome,
    ) {
        let Some(batch) = farm.batches.get_mut(id) else { return };
        let mut seq = batch.kept();
        let Some(queue) = &mut batch.queue else { return };
        let mut slots = vec![(slot, None)];
        if queue.is_prefix(slot) {
            let (episode, branches) = (queue.episode(slot).clone(), Slot::all_of(slot.job));
            queue.prefixes.remove(&slot.job);
            slots =
                queue.pending.extract_if(branches, |_| true).map(|slot| (slot, Some(slot.name(&episode)))).collect();
        }
        let mut commits = Vec::new();
        for (slot, name) in slots {
            let verdict = VerdictRecord { slot, outcome, cluster, term: self.journal.term(), name };
            commits.push(vec![Write::put(verdict_folder(id) + &verdict_name(seq), &verdict)]);
            *batch.record.outcomes.entry(outcome).or_default() += 1;
            seq += 1;
        }
        batch.progress.send_replace(());
        let Some(last) = commits.last_mut() else { return self.discard(farm, cluster, Vec::new()) };
        if seq == batch.record.slots {
            last.extend(batch.end(id, BatchState::Finished));
            self.discard_clusters(farm, id, Some(cluster));
        }
        self.retire(farm, cluster, commits.remove(0));
        commits.into_iter().for_each(|writes| self.journal.write(writes));
    }

    /// Returns once a batch has the verdict with this number, or never will.
    pub async fn await_verdict(&self, id: &str, seq: u64) {
        let subscribe = || {
            let farm = self.farm();
            let batch = farm.batch(id).ok().filter(|batch| batch.kept() <= seq && batch.queue.is_some());
            batch.map(|batch| batch.progress.subscribe())
        };
        while let Some(mut progress) = subscribe() {
            let _ = progress.changed().await;
        }
    }

    /// Some of the durable verdicts from number `from` on, or none if there are no more yet.
    pub async fn verdicts(&self, id: &str, from: u64) -> Result<Vec<Verdict>> {
        let files = self.farm().batch(id)?.record.files;
        self.journal.durable().await?;
        let names = verdict_name(from.min(MAX_SLOTS));
        let page = self.store().page::<VerdictRecord>(&verdict_folder(id), &names, VERDICTS_AT_ONCE).await?;
        let read = |((_, kept), seq): ((String, VerdictRecord), u64)| async move {
            let VerdictRecord { slot: Slot { job, branch }, cluster, term, name, .. } = kept;
            let report = self.objects().status_in_term(cluster, term).await?.report;
            let mut report = report.ok_or_else(|| ErrorKind::Internal.because("a stored status has no report"))?;
            report.name = name.unwrap_or(report.name);
            Ok(Verdict { seq, episode: job % files, repeat: job / files, branch, cluster, report })
        };
        stream::iter(page.into_iter().zip(from..u64::MAX)).map(read).buffered(16).try_collect().await
    }
}
