//! Batches.
//!
//! The queue itself is never stored: it is every slot of a submission that has neither a verdict nor a cluster. So
//! submitting 40,000 episodes is one object and one key.

mod attempts;
mod earlier;
mod queue;
mod searches;
mod trunk;
mod verdicts;

pub use queue::{Open, Queue};
pub use searches::Searches;
pub use trunk::{Activity, Recording, Replica};
pub use verdicts::folders as verdict_folders;
pub use verdicts::{Verdicts, by_chunk};

use super::{Farm, Leader, orders::Subject, sweeper::uploads_of};
use crate::{
    Objects,
    source::{self, Descent, Rank, Saved},
    store::Write,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use lockstep_api::{self as api, BatchState, Error, ErrorKind, Outcome, Result, SearchSettings, Submission};
use lockstep_episode::{Episode, derive_seed};
use queue::{loss_folder, proven_folder, recording_folder};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::{
    collections::{BTreeMap, HashSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::watch, task::spawn_blocking};
use tokio_util::task::TaskTracker;

/// The most episodes in a batch, with each repeat and branch counted.
const MAX_SLOTS: u64 = 1_000_000;
/// How long the reply to a cancellation waits for the output so far. A host that is silent takes longer.
const CANCEL_PATIENCE: Duration = Duration::from_secs(5);
const CANCELLED: &str = "its batch was cancelled";
const FOLDER: &str = "batch/";

#[derive(Serialize, Deserialize)]
pub struct BatchRecord {
    pub submission: String,
    /// How many episodes the submission lists.
    files: u32,
    repeat: u32,
    slots: u64,
    #[serde(default)]
    keep_warps: bool,
    /// As earlier versions listed them, which can take more than etcd holds under a key.
    #[serde(default)]
    namesakes: Vec<u32>,
    namesake_bits: Option<String>,
    pub submitted_at_ns: u64,
    /// A cancelled batch has ended only once its clusters have.
    pub state: BatchState,
    /// How many verdicts have each outcome. Until the batch ends, the store has more after those that this counts.
    outcomes: BTreeMap<Outcome, u64>,
    /// Of the same verdicts.
    #[serde(default)]
    sweeps: api::Sweeps,
    pub search: Option<SearchSettings>,
    /// Its source's note of how far it had got by then.
    progress: Option<String>,
    /// The digest of its source's last snapshot.
    snapshot: Option<String>,
    #[serde(default)]
    snapshot_rank: Rank,
    #[serde(default)]
    snapshot_line: u64,
    /// How many verdicts are in chunks.
    #[serde(default)]
    packed: u64,
    pub ended_at_s: Option<u64>,
    /// Its results are being deleted, and callers no longer see it.
    pub removed: bool,
}

pub struct Batch {
    pub record: BatchRecord,
    /// Until the batch ends.
    pub queue: Option<Queue>,
    /// The digests of its episodes' files. For a batch that ended under an earlier leader, the sweeper looks them up.
    pub uploads: Option<HashSet<String>>,
    pub stored: searches::Stored,
    /// Why it can neither go on nor end by itself.
    damage: Option<Error>,
    /// An upload that has gone from the object store. Nothing is started until it is back.
    lacks: Option<String>,
    /// When this leader last kept one.
    last_verdict: Option<tokio::time::Instant>,
    /// Told of each verdict, and of the end.
    progress: watch::Sender<()>,
    /// The writes to its folder that are under way.
    pub storing: TaskTracker,
}

pub fn batch_folder(id: &str, submitted_at_ns: u64) -> String {
    format!("{id}-{submitted_at_ns}")
}

fn key(id: &str) -> String {
    format!("{FOLDER}{id}")
}

fn unknown(id: &str) -> Error {
    ErrorKind::NotFound.because(format!("no batch has the id {id:?}"))
}

fn missing(digest: &str) -> Error {
    ErrorKind::Damaged.because(format!("the file {digest} is missing from the object store, or damaged"))
}

impl BatchRecord {
    /// Notes what callers need to know of its submission.
    fn note(&mut self, submission: &Submission) {
        let (mut namesakes, mut bytes) = (RoaringBitmap::from_iter(submission.namesakes()), Vec::new());
        namesakes.optimize();
        namesakes.serialize_into(&mut bytes).expect("a vector takes any bytes");
        (self.keep_warps, self.namesakes) = (submission.keep_warps, Vec::new());
        self.namesake_bits = Some(BASE64_STANDARD.encode(bytes));
    }

    fn namesakes(&self) -> Vec<u32> {
        let read = |bits| RoaringBitmap::deserialize_from(&BASE64_STANDARD.decode(bits).ok()?[..]).ok();
        self.namesake_bits.as_ref().and_then(read).map_or_else(|| self.namesakes.clone(), Vec::from_iter)
    }

    /// A search's, with its digest. Only one that has grown from it can stand in for the one that this names, whose findings callers have seen.
    async fn latest_snapshot(&self, folder: &str, objects: &Objects) -> Result<Option<(String, Box<RawValue>)>> {
        let named = self.snapshot.as_ref();
        let (mut latest, mut highest, mut damage) = (None, None, None);
        let mut base = named.map(|_| (self.snapshot_line, self.snapshot_rank));
        let (mut names, spares) = objects.snapshots(folder).await?;
        names.retain(|name| Some(name) != named);
        names.splice(..0, named.cloned());
        let first_spare = names.len();
        for (nth, name) in names.into_iter().chain(spares).enumerate() {
            // A spare may be from much later in a copy than the results are.
            if nth == first_spare && latest.is_some() {
                break;
            }
            let (digest, snapshot) = match objects.snapshot(folder, &name).await {
                Err(error) if error.kind == ErrorKind::Damaged => {
                    damage = damage.or((Some(&name) == named).then_some(error));
                    continue;
                }
                snapshot => snapshot?,
            };
            let descent = Descent::of(&snapshot)?;
            // Earlier releases stored no rank.
            if Some(&name) == named {
                base = Some((descent.line, descent.rank));
            }
            if base.is_none_or(|(line, rank)| descent.includes(line, rank)) && Some(descent.rank) > highest {
                (latest, highest) = (Some((digest, snapshot)), Some(descent.rank));
            }
        }
        damage.filter(|_| latest.is_none()).map_or(Ok(latest), Err)
    }
}

impl Batch {
    fn new(mut record: BatchRecord) -> Self {
        // Formats 1 and 2 kept a search's snapshot there.
        record.snapshot = record.snapshot.or(record.progress.take_if(|_| record.search.is_some()));
        Self {
            record,
            queue: None,
            uploads: None,
            stored: Default::default(),
            damage: None,
            lacks: None,
            last_verdict: None,
            progress: watch::Sender::default(),
            storing: TaskTracker::new(),
        }
    }

    fn open(&mut self, id: &str, mut submission: Submission) -> &mut Queue {
        let (seed, date_ns) = (derive_seed(self.record.submitted_at_ns, id), self.record.submitted_at_ns);
        self.uploads = Some(uploads_of(&mut submission.episodes));
        if self.record.namesake_bits.is_none() {
            self.record.note(&submission);
        }
        let jobs = submission.jobs;
        self.queue.insert(Queue::new(source::open(submission, seed, date_ns), jobs))
    }

    /// Whether it cannot end before one more snapshot is stored.
    fn owes_snapshot(&self) -> bool {
        self.queue.as_ref().is_some_and(|queue| queue.source.needs_snapshots())
    }

    pub fn kept(&self) -> u64 {
        self.record.outcomes.values().sum()
    }

    pub fn is_stranded(&self) -> bool {
        self.damage.is_some() && self.record.ended_at_s.is_none()
    }

    /// Its queue, if more is to be started from it.
    pub fn running_queue(&self) -> Option<&Queue> {
        self.queue.as_ref().filter(|queue| self.record.state == BatchState::Running && !queue.is_done())
    }

    pub fn may_have_work(&self) -> bool {
        self.lacks.is_none() && self.running_queue().is_some_and(Queue::may_have_work)
    }

    pub fn queued(&self) -> u64 {
        self.running_queue().map_or(0, Queue::queued)
    }

    /// Its place in the object store. A later batch may have the same id.
    pub fn folder(&self, id: &str) -> String {
        batch_folder(id, self.record.submitted_at_ns)
    }

    fn save(&mut self, id: &str) -> Write {
        self.record.progress = self.queue.as_ref().and_then(|queue| queue.source.progress());
        Write::put(key(id), &self.record)
    }

    /// Names those of its clusters that do not count, whatever turns up of them in the object store.
    pub fn void_folder(id: &str) -> String {
        format!("void/{id}/")
    }

    /// The writes that take it out of the store.
    pub fn erase(id: &str) -> Vec<Write> {
        let folders = verdicts::folders(id).into_iter().chain([searches::kept_folder(id), Self::void_folder(id)]);
        folders.map(|folder| Write::delete_under(&folder)).chain([Write::Delete(key(id))]).collect()
    }

    fn describe(&self, id: &str) -> api::Batch {
        let count = |outcome| self.record.outcomes.get(&outcome).copied().unwrap_or(0);
        let lack = self.running_queue().and(self.lacks.as_deref()).map(missing);
        let damage = self.damage.as_ref().filter(|_| self.is_stranded()).or(lack.as_ref());
        let damage = damage.map(|error| format!("it cannot go on: {error}"));
        api::Batch {
            id: id.to_owned(),
            state: if self.owes_snapshot() { BatchState::Running } else { self.record.state },
            episodes: self.record.slots,
            repeat: self.record.repeat,
            queued: self.queued(),
            running: self.queue.as_ref().map_or(0, |queue| queue.running(self.record.state)),
            passed: count(Outcome::Pass),
            failed: count(Outcome::Fail),
            timed_out: count(Outcome::Timeout),
            incomplete: count(Outcome::Incomplete),
            cluster_failed: count(Outcome::ClusterFailed),
            untested: self.record.sweeps.flaws().filter(|_| self.record.state == BatchState::Finished).collect(),
            search: self.record.search,
            keep_warps: self.record.keep_warps,
            namesakes: self.record.namesakes(),
            waiting_for: damage
                .or_else(|| self.queue.as_ref()?.unstored.clone())
                .or_else(|| self.running_queue()?.waiting_for.clone()),
        }
    }
}

impl Farm {
    pub(super) fn queue_mut(&mut self, batch: &str) -> Option<&mut Queue> {
        self.batches.get_mut(batch)?.queue.as_mut()
    }

    fn batch(&self, id: &str) -> Result<&Batch> {
        self.batches.get(id).filter(|batch| !batch.record.removed).ok_or_else(|| unknown(id))
    }
}

/// Accepts, describes and ends batches.
#[derive(Clone, Copy)]
pub struct Batches<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Batches<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    pub(super) async fn load(self) -> Result<BTreeMap<String, Batch>> {
        let mut batches = BTreeMap::new();
        for (id, record) in self.leader.store().all::<BatchRecord>(FOLDER).await? {
            let batch = self.load_one(&id, record).await?;
            batch.damage.iter().for_each(|error| tracing::error!(batch = id, %error, "a batch cannot go on"));
            batches.insert(id, batch);
        }
        Ok(batches)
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
        // Such a farm reads large uploads from its caller's shelf, and never had them.
        if self.leader.controller.config.shares_files {
            return false;
        }
        let uploads = Vec::from_iter(uploads_of(&mut [episode.clone()]));
        let Ok(Some(digest)) = self.leader.objects().missing_file(uploads).await else { return false };
        self.leader.farm().batches.entry(id.to_owned()).and_modify(|batch| batch.lacks = Some(digest));
        true
    }

    pub(super) async fn revive_all(self) {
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
        let mut batch = self.load_one(id, self.leader.store().get(&key(id)).await?.ok_or_else(|| unknown(id))?).await?;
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
        later.iter().for_each(|verdict| batch.count(verdict));
        let (progress, later) = (batch.record.progress.clone(), later.iter().map(|verdict| verdict.slot).collect());
        batch.open(id, self.leader.objects().value(&batch.record.submission).await?);
        Searches::of(self.leader).restore(id, batch, Saved { progress, later, snapshot: None }).await?;
        if let Some(queue) = &mut batch.queue {
            for (_, (file, hosts)) in self.leader.store().all::<(u32, Vec<String>)>(&proven_folder(id)).await? {
                queue.fitness.entry(file).or_default().note_start(&hosts);
            }
        }
        let Some(queue) = batch.queue.as_mut().filter(|queue| queue.source.resumes()) else { return Ok(()) };
        queue.losses.extend(self.leader.store().all(&loss_folder(id)).await?.into_iter().map(|(_, losses)| losses));
        queue.recordings.extend(self.leader.store().all(&recording_folder(id)).await?.into_iter().map(|(_, own)| own));
        Ok(())
    }

    pub async fn submit(self, id: &str, mut submission: Submission) -> Result<api::Batch> {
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
        let accepting = self.leader.accepting.read().await;
        self.leader.check_episodes(&mut submission.episodes).await?;
        if let Some(why) = source::refusal(&submission) {
            return refuse(why);
        }
        let (json, submission) = spawn_blocking(|| (serde_json::to_vec(&submission), submission)).await?;
        let mut batch = Batch::new(BatchRecord {
            submission: self.leader.objects().put_json(json?).await?,
            files: submission.episodes.len() as u32,
            repeat: submission.repeat,
            keep_warps: submission.keep_warps,
            namesakes: Vec::new(),
            namesake_bits: None,
            slots: 0,
            search: submission.search,
            submitted_at_ns: super::date().as_nanos() as u64,
            state: BatchState::Running,
            outcomes: BTreeMap::new(),
            sweeps: api::Sweeps::default(),
            progress: None,
            snapshot: None,
            snapshot_rank: Rank::default(),
            snapshot_line: 0,
            packed: 0,
            ended_at_s: None,
            removed: false,
        });
        let earlier = self.earlier_digest(id, &batch.record.submission).await?;
        let digest = earlier.unwrap_or_else(|| batch.record.submission.clone());
        let source = &batch.open(id, submission).source;
        (batch.record.slots, batch.stored.status) = (source.left().unwrap_or(0), source.status());
        self.leader.obey(Subject::Batch(id.to_owned()), || self.add(id, batch, &digest))??;
        drop(accepting);
        self.leader.replan.notify_one();
        self.leader.outdate_copies().await;
        self.complete(id).await?;
        self.describe(id)
    }

    /// Does nothing if the batch of this id has the submission with this digest.
    fn add(self, id: &str, mut batch: Batch, digest: &str) -> Result<()> {
        let farm = &mut *self.leader.farm();
        batch.queue.iter_mut().for_each(|queue| queue.served = farm.agenda.served.advance());
        match farm.batches.entry(id.to_owned()) {
            Entry::Vacant(new) => self.leader.journal.write([new.insert(batch).save(id)]),
            Entry::Occupied(old) if old.get().record.removed => {
                return Err(ErrorKind::Unavailable.because(format!("an earlier batch {id} is still being deleted")));
            }
            Entry::Occupied(old) if old.get().record.submission == digest => {}
            Entry::Occupied(_) => return Err(ErrorKind::Conflict.because(format!("another batch has the id {id}"))),
        }
        Ok(())
    }

    pub fn describe(self, id: &str) -> Result<api::Batch> {
        Ok(self.leader.farm().batch(id)?.describe(id))
    }

    /// Oldest first.
    pub fn list(self) -> Vec<api::Batch> {
        let farm = self.leader.farm();
        let mut batches: Vec<_> = farm.batches.iter().filter(|(_, batch)| !batch.record.removed).collect();
        batches.sort_by_key(|(_, batch)| batch.record.submitted_at_ns);
        batches.into_iter().map(|(id, batch)| batch.describe(id)).collect()
    }

    /// Drops what is queued, and has what is running hand in its output so far.
    pub async fn cancel(self, id: &str) -> Result<api::Batch> {
        self.leader.obey(Subject::Batch(id.to_owned()), || {
            let farm = &mut *self.leader.farm();
            if let Some(batch) = farm.batches.get_mut(id).filter(|batch| batch.record.state == BatchState::Running) {
                batch.record.state = BatchState::Cancelled;
                self.leader.journal.write([batch.save(id)]);
                self.end_if_over(farm, id);
            }
        })?;
        let _ = tokio::time::timeout(CANCEL_PATIENCE, Verdicts::of(self.leader).await_one(id, u64::MAX)).await;
        self.describe(id)
    }

    pub fn remove(self, id: &str) -> Result<()> {
        self.leader.obey(Subject::Batch(id.to_owned()), || self.hide(id))?
    }

    /// Ends a batch, and leaves it to the sweeper.
    pub(super) fn hide(self, id: &str) -> Result<()> {
        let farm = &mut *self.leader.farm();
        farm.batch(id)?;
        self.end(farm, id, BatchState::Cancelled);
        if let Some(batch) = farm.batches.get_mut(id) {
            batch.record.removed = true;
            self.leader.journal.write([batch.save(id)]);
        }
        self.leader.sweep.notify_one();
        Ok(())
    }

    /// Ends a batch whose source is done, and winds down one that was cancelled. A last snapshot is stored first.
    pub(in crate::farm) fn end_if_over(self, farm: &mut Farm, id: &str) {
        let Some(batch) = farm.batches.get(id) else { return };
        if batch.running_queue().is_some() || batch.record.ended_at_s.is_some() {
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
        self.leader.settle(farm, id, &Default::default());
        farm.clusters_of(id).into_iter().for_each(|cluster| self.leader.discard(farm, cluster, Vec::new()));
        let Some(batch) = farm.batches.get_mut(id).filter(|batch| batch.record.ended_at_s.is_none()) else { return };
        (batch.queue, batch.record.state, batch.record.ended_at_s) = (None, state, Some(super::date().as_secs()));
        batch.progress.send_replace(());
        self.leader.journal.write([
            batch.save(id),
            Write::delete_under(&loss_folder(id)),
            Write::delete_under(&recording_folder(id)),
            Write::delete_under(&proven_folder(id)),
        ]);
        self.leader.packing.notify_one();
    }
}

impl Farm {
    /// Whether a cluster of a cancelled batch has run, and is not a trunk that only waits to be forked.
    fn has_output_to_give(&self, id: api::ClusterId) -> bool {
        let cluster = &self.clusters[&id];
        // What an earlier leader placed counts as preparing until its hosts are heard from.
        (cluster.inherited || !cluster.is_preparing()) && !self.replica(id).is_some_and(Replica::is_paused)
    }
}
