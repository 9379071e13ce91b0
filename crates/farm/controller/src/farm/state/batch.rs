//! A batch, and its record in the store.

use super::{
    bits,
    fitness::Fitnesses,
    kept::{Stored, kept_folder},
    queue::Queue,
    record::Lease,
    skips::Skips,
    uncommitted::{Change, Uncommitted},
    verdict::{CHUNK_VERDICTS, VerdictRecord, verdict_folders, verdict_key},
};
use crate::{
    source::{self, Rank},
    store::Write,
};
use lockstep_api::{self as api, BatchState, Error, ErrorKind, Outcome, SearchSettings, Submission, Team};
use lockstep_episode::{Episode, Source, derive_seed, units::format_date};
use lockstep_search::failure::Fingerprint;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};
use tokio::sync::watch;
use tokio_util::task::TaskTracker;

pub const CANCELLED: &str = "its batch was cancelled";
pub const BATCH_FOLDER: &str = "batch/";
/// A batch lists only so many of the sweeps that are no pass.
const MAX_UNTESTED: usize = 100;
/// A batch with this many kinds of failure may have more in its verdicts.
pub const MAX_FINGERPRINTS: usize = 500;

#[derive(Serialize, Deserialize)]
pub struct BatchRecord {
    pub submission: String,
    /// How many episodes the submission lists.
    pub files: u32,
    pub repeat: u32,
    #[serde(default)]
    pub numbered: bool,
    pub slots: u64,
    #[serde(default)]
    pub left_out: u64,
    #[serde(default)]
    pub keep_warps: bool,
    /// As earlier versions listed them, which can take more than etcd holds under a key.
    #[serde(default)]
    pub namesakes: Vec<u32>,
    pub namesake_bits: Option<String>,
    pub submitted_at_ns: u64,
    /// A cancelled batch has ended only once its clusters have.
    pub state: BatchState,
    #[serde(default)]
    pub cancelled_by: Option<api::Canceller>,
    #[serde(default)]
    pub priority: i32,
    #[serde(default)]
    pub supersede: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supersede_order: Option<u64>,
    /// How many verdicts have each outcome. Until the batch ends, the store has more after those that this counts.
    pub outcomes: BTreeMap<Outcome, u64>,
    /// Of the same verdicts.
    #[serde(default)]
    pub sweeps: lockstep_search::Sweeps,
    /// Of the same verdicts. A batch that began under 38a5cfa4 or earlier has none.
    #[serde(default)]
    pub skips: Option<Skips>,
    /// That of a search, once it has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conclusion: Option<api::BatchConclusion>,
    /// Only for reading. Up to 9b1f49ad, so many of the passes were untried.
    #[serde(default, skip_serializing)]
    pub untried: u64,
    /// The kinds of their failures, by which later batches tell what is new.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub fingerprints: Arc<BTreeSet<Fingerprint>>,
    /// The [`Fingerprint::RULE`] by which those were made.
    #[serde(default)]
    pub fingerprint_rule: u32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    pub search: Option<SearchSettings>,
    /// The reasons of a search's first few failures, by cluster. Its findings are stored only with its next snapshot.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_failures: Vec<(lockstep_api::ClusterId, String)>,
    /// Its source's note of how far it had got by then.
    pub progress: Option<String>,
    /// The digest of its source's last snapshot.
    pub snapshot: Option<String>,
    #[serde(default)]
    pub snapshot_rank: Rank,
    #[serde(default)]
    pub snapshot_line: u64,
    /// How many verdicts are in chunks.
    #[serde(default)]
    pub packed: u64,
    pub ended_at_s: Option<u64>,
    /// Its results are being deleted, and clients no longer see it.
    pub removed: bool,
}

pub struct Batch {
    pub record: BatchRecord,
    /// Until the batch ends.
    pub queue: Option<Queue>,
    /// The digests of its episodes' files. For a batch that ended under an earlier leader, the sweeper looks them up.
    pub uploads: Option<HashSet<String>>,
    pub stored: Stored,
    /// Why it can neither go on nor end by itself.
    pub damage: Option<Error>,
    /// An upload that has gone from the object store. Nothing is started until it is back.
    pub lacks: Option<String>,
    /// Told of each verdict, and of the end.
    pub progress: watch::Sender<()>,
    pub uncommitted: Uncommitted,
    /// The writes to its folder that are under way.
    pub storing: TaskTracker,
}

pub fn batch_key(id: &str) -> String {
    format!("{BATCH_FOLDER}{id}")
}

pub fn unknown_batch(id: &str) -> Error {
    ErrorKind::NotFound.because(format!("no batch has the id {id:?}"))
}

pub fn missing_upload(digest: &str) -> Error {
    ErrorKind::Damaged.because(format!("the file {digest} is missing from the object store, or damaged"))
}

pub fn uploads_of(episodes: &mut [Episode]) -> HashSet<String> {
    let sources = episodes.iter_mut().flat_map(Episode::sources_mut);
    sources.filter_map(|source| if let Source::Stored(digest) = source { Some(digest.clone()) } else { None }).collect()
}

impl BatchRecord {
    /// Notes what clients need to know of its submission.
    pub fn note(&mut self, submission: &Submission) {
        (self.keep_warps, self.namesakes) = (submission.keep_warps, Vec::new());
        self.namesake_bits = Some(bits::encode(RoaringBitmap::from_iter(submission.namesakes())));
    }

    pub fn namesakes(&self) -> Vec<u32> {
        self.namesake_bits.as_deref().and_then(bits::decode).map_or_else(|| self.namesakes.clone(), Vec::from_iter)
    }
}

impl Batch {
    pub fn new(mut record: BatchRecord) -> Self {
        // Formats 1 and 2 kept a search's snapshot there.
        record.snapshot = record.snapshot.or(record.progress.take_if(|_| record.search.is_some()));
        if let untried @ 1.. = std::mem::take(&mut record.untried) {
            record.outcomes.entry(Outcome::Pass).and_modify(|passed| *passed -= untried);
            record.outcomes.insert(Outcome::Untried, untried);
        }
        Self {
            record,
            queue: None,
            uploads: None,
            stored: Default::default(),
            damage: None,
            lacks: None,
            uncommitted: Uncommitted::default(),
            progress: watch::Sender::default(),
            storing: TaskTracker::new(),
        }
    }

    /// As [`Self::open`]. A search matches its patterns under the farm's lock, so they are compiled first.
    pub async fn compile_and_open(&mut self, id: &str, submission: Submission) -> lockstep_api::Result<&mut Queue> {
        let searched = submission.episodes.last().filter(|_| submission.search.is_some());
        let patterns = crate::farm::clusters::launch::compiled_patterns(searched).await?;
        let queue = self.open(id, submission);
        queue.patterns = patterns;
        Ok(queue)
    }

    pub fn open(&mut self, id: &str, mut submission: Submission) -> &mut Queue {
        let date_ns = self.record.submitted_at_ns;
        let seed = crate::hooks::seed(derive_seed(date_ns, id));
        self.uploads = Some(uploads_of(&mut submission.episodes));
        if self.record.namesake_bits.is_none() {
            self.record.note(&submission);
        }
        // A search numbers its episodes in its own way.
        let (jobs, fitness) =
            (submission.jobs, Fitnesses::new(if submission.search.is_some() { &[] } else { &submission.episodes }));
        let (fail_fast, owner) = (submission.fail_fast, submission.owner.take());
        let queue = self.queue.insert(Queue::new(source::open(submission, seed, date_ns), jobs));
        (queue.fitness, queue.team) = (fitness, Team::of_batch(id));
        (queue.fail_fast, queue.lease) = (fail_fast, owner.map(|owner| Lease { owner, unrenewed: Duration::ZERO }));
        queue
    }

    /// Whether it cannot end before one more snapshot is stored.
    pub fn owes_snapshot(&self) -> bool {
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

    /// Its location in the object store. A later batch may have the same id.
    pub fn folder(&self, id: &str) -> String {
        format!("{id}-{}", self.record.submitted_at_ns)
    }

    pub fn save(&mut self, id: &str) -> Write {
        self.record.progress = self.queue.as_ref().and_then(|queue| queue.source.progress());
        Write::put(batch_key(id), &self.record)
    }

    /// Names those of its clusters that do not count, whatever turns up of them in the object store.
    pub fn void_folder(id: &str) -> String {
        format!("void/{id}/")
    }

    /// The writes that take it out of the store.
    pub fn erase(id: &str) -> Vec<Write> {
        let folders = verdict_folders(id).into_iter().chain([kept_folder(id), Self::void_folder(id)]);
        folders.map(|folder| Write::delete_under(&folder)).chain([Write::Delete(batch_key(id))]).collect()
    }

    /// Comes before it is cancelled, ended or removed.
    pub fn stage_change(&mut self, id: &str) {
        self.uncommitted.stage(Change::From(Box::new(self.describe(id))));
    }

    /// As the store has it just now, if that has it.
    pub fn describe_committed(&self, id: &str) -> Option<api::Batch> {
        self.uncommitted.undo((!self.record.removed).then(|| self.describe(id)))
    }

    pub fn describe(&self, id: &str) -> api::Batch {
        let count = |outcome| self.record.outcomes.get(&outcome).copied().unwrap_or(0);
        let lack = self.running_queue().and(self.lacks.as_deref()).map(missing_upload);
        let damage = self.damage.as_ref().filter(|_| self.is_stranded()).or(lack.as_ref());
        let damage = damage.map(|error| format!("it cannot go on: {error}"));
        let date = |date_s: u64| format_date(date_s * 1_000_000_000);
        // A cancel may come when nothing is left to stop.
        let has_all_verdicts = self.record.outcomes.values().sum::<u64>() >= self.record.slots;
        let is_whole = self.record.left_out == 0 && (self.record.state == BatchState::Finished || has_all_verdicts);
        let flaws = is_whole.then(|| self.record.skips.iter().flat_map(Skips::flaws).chain(self.record.sweeps.flaws()));
        let batch = api::Batch {
            conclusion: self.record.conclusion.clone(),
            id: id.to_owned(),
            team: Team::of_batch(id),
            state: if self.owes_snapshot() { BatchState::Running } else { self.record.state },
            cancelled_by: self.record.cancelled_by,
            priority: self.record.priority,
            episodes: self.record.slots,
            left_out: self.record.left_out,
            repeat: self.record.repeat,
            numbered: self.record.numbered || self.record.repeat > 1,
            queued: self.queued(),
            running: self.queue.as_ref().map_or(0, |queue| queue.running(self.record.state)),
            passed: count(Outcome::Pass),
            untried: count(Outcome::Untried),
            skipped: count(Outcome::Skipped),
            failed: count(Outcome::Fail),
            timed_out: count(Outcome::Timeout),
            incomplete: count(Outcome::Incomplete),
            cluster_failed: count(Outcome::ClusterFailed),
            untested: flaws.into_iter().flatten().take(MAX_UNTESTED).collect(),
            search: self.record.search,
            keep_warps: self.record.keep_warps,
            namesakes: self.record.namesakes(),
            labels: self.record.labels.clone(),
            submitted_at: date(self.record.submitted_at_ns / 1_000_000_000),
            ended_at: self.record.ended_at_s.map(date),
            page_url: None,
            behind: None,
            waiting_for: damage
                .or_else(|| self.queue.as_ref()?.unstored.clone())
                .or_else(|| self.running_queue()?.waiting_for.clone()),
        };
        match (&batch.ended_at, batch.search) {
            (Some(_), None) if batch.conclusion.is_none() => api::Batch { conclusion: Some(batch.conclude()), ..batch },
            _ => batch,
        }
    }

    pub fn end(&mut self, state: BatchState, date_s: u64) {
        // A cancel has dropped an episode that had failed, and waited to run again for its files.
        let is_own = self.record.search.is_none() && self.record.cancelled_by != Some(api::Canceller::Supersede);
        let losses = self.queue.iter().filter(|_| is_own).flat_map(|queue| queue.losses.values().flatten());
        if let Some(failure) = losses.filter_map(|loss| loss.failure.as_ref()).next() {
            let why = "an episode failed, its files were lost, and the batch was cancelled before it could run again";
            self.record.conclusion = Some(api::BatchResult::Failed.because(format_args!("{why}: {}", failure.reason)));
        }
        (self.queue, self.record.state, self.record.ended_at_s) = (None, state, Some(date_s));
        self.record.sweeps.keep_flawed(MAX_UNTESTED);
        self.record.skips.iter_mut().for_each(|skips| skips.keep_flawed(MAX_UNTESTED));
    }

    /// A cancel overrides how its search would end.
    pub fn end_state(&self, otherwise: BatchState) -> BatchState {
        if self.record.state == BatchState::Cancelled { BatchState::Cancelled } else { otherwise }
    }

    /// Gives the write that keeps one more verdict.
    pub fn append(&mut self, id: &str, verdict: &VerdictRecord) -> Write {
        let write = Write::put(verdict_key(id, self.kept()), &verdict.clone().bounded());
        self.count(verdict);
        self.uncommitted.stage(Change::Verdict(verdict.outcome));
        self.progress.send_replace(());
        write
    }

    pub fn note_failures<'a>(&mut self, failures: impl IntoIterator<Item = &'a api::FailureKind>) {
        for failure in failures {
            if self.record.fingerprints.len() < MAX_FINGERPRINTS {
                Arc::make_mut(&mut self.record.fingerprints).insert(Fingerprint::of(failure));
            }
        }
    }

    pub fn count(&mut self, verdict: &VerdictRecord) {
        *self.record.outcomes.entry(verdict.outcome).or_default() += 1;
        self.note_failures(&verdict.failures);
        let episode = if verdict.is_replay { 0 } else { verdict.slot.job % self.record.files };
        self.record.sweeps.add(episode, verdict.sweep(), &verdict.drawn, &verdict.reach);
        if let Some(skips) = &mut self.record.skips {
            skips.add(episode, verdict.name.as_deref().unwrap_or_default(), verdict.outcome == Outcome::Skipped);
        }
    }

    /// The verdicts that fill chunks, and once it has ended all that are left.
    pub fn to_pack(&self) -> Range<u64> {
        let rest = if self.record.ended_at_s.is_some() { 0 } else { self.kept() % CHUNK_VERDICTS };
        self.record.packed..self.kept() - rest
    }

    pub fn has_chunk_to_pack(&self) -> bool {
        !self.record.removed && !self.is_stranded() && !self.to_pack().is_empty()
    }
}
