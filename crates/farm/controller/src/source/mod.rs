//! Where a batch's episodes come from. A source does no I/O.

mod clock;
mod fixed;
mod search;

pub use fixed::Fixed;
pub use search::{Descent, Rank, status_in};

use lockstep_api::{BatchState, ClusterId, Record, Result, SearchStatus, Submission, link::Keeping};
use lockstep_episode::{Episode, PrefixKey, SharedPoint};
use lockstep_search::{Ancestor, Running, Search};
use search::Searching;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::{
    collections::{HashMap, HashSet},
    ops::RangeInclusive,
    sync::Arc,
};

/// One episode of a batch, or one base run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    /// The source's own number for an episode.
    pub job: u32,
    #[serde(default)]
    pub trunk: u16,
    /// `None` for an episode that has branches means their base run.
    pub branch: Option<u32>,
}

impl Slot {
    pub fn name(self, episode: &Episode) -> String {
        self.branch
            .map_or_else(|| episode.name.clone(), |branch| episode.branch_name(&episode.branches[branch as usize]))
    }

    /// The slot that boots: this one, or its base run.
    pub fn root(self) -> Self {
        Self { branch: None, ..self }
    }

    /// Its root, and every branch of that.
    pub fn with_siblings(self) -> RangeInclusive<Self> {
        self.root()..=Self { branch: Some(u32::MAX), ..self }
    }
}

/// One boot, and the branches that grow from it.
pub struct Job {
    pub root: Slot,
    pub episode: Arc<Episode>,
    /// Which of the submitted episodes it comes from.
    pub file: u32,
    pub seed: u64,
    pub date_ns: u64,
    /// Those of the episode's branches that are to run. With none, the episode itself does.
    pub branches: Vec<u32>,
    /// Of the jobs that wait, those of the lowest rank start first.
    pub rank: u32,
    /// These two are as in [`lockstep_api::link::Prefix`].
    pub points: Vec<SharedPoint>,
    pub stops_ns: Option<[u64; 2]>,
    /// An earlier run whose recording it follows at first.
    pub ancestor: Option<Ancestor>,
}

/// How much a job takes of the branches that a boot may serve. However many it has, it is one use of a stage.
pub fn uses_of_trunk(points: &[SharedPoint], branches: usize) -> u32 {
    if points.iter().any(|point| point.steps.is_some()) { 1 } else { branches.max(1) as u32 }
}

/// What stays of a run that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keep {
    Nothing,
    /// Its results, under a verdict for clients to read.
    Verdict,
    /// Its results, until a [`Snapshot`] releases them.
    Run,
}

/// What earlier leaders stored for a source.
#[derive(Default)]
pub struct Saved {
    /// The last [`Source::progress`].
    pub progress: Option<String>,
    /// The slots that got a verdict after that.
    pub later: Vec<Slot>,
    /// The last [`Snapshot::json`].
    pub snapshot: Option<Box<RawValue>>,
}

/// A source's whole state.
pub struct Snapshot {
    pub rank: Rank,
    pub line: u64,
    pub json: Vec<u8>,
    pub status: SearchStatus,
    /// How its batch ends, if this is the last.
    pub end: Option<BatchState>,
    /// The runs that it has let go of since the last. They are needed until this one is durable.
    pub released: Vec<ClusterId>,
}

/// The source of a submission's episodes. Those that have no seed or date of their own get theirs from these.
pub fn open(submission: Submission, seed: u64, date_ns: u64) -> Box<dyn Source> {
    let Submission { episodes, repeat, fresh, keep_warps, keep_passes, search, retry, only, .. } = submission;
    let keeping = if keep_warps { Keeping::OutputAndWarps(keep_passes) } else { Keeping::Output(keep_passes) };
    match search {
        Some(settings) => Box::new(Searching::new(episodes, settings, retry, seed, date_ns, fresh)),
        None => Box::new(Fixed::new(episodes, repeat, seed, date_ns, keeping, fresh).only(&only)),
    }
}

/// Why a submission of valid episodes cannot be opened, if it cannot.
pub fn refusal(submission: &Submission) -> Option<String> {
    match submission.search {
        Some(_) if submission.repeat != 1 => Some("a search takes a repeat of 1".to_owned()),
        Some(_) if !submission.only.is_empty() => Some("a search takes no `only`".to_owned()),
        Some(settings) => Search::refusal(&submission.episodes, settings, submission.retry.as_ref()),
        None => submission.retry.as_ref().map(|_| "`retry` needs a `search` whose goal is `retry`".to_owned()),
    }
}

/// A source outlives its leader in one of two ways: by its verdicts and a note of its progress, or by snapshots.
pub trait Source: Send {
    /// The next job, when the farm has room for it. There may be more once more has been heard.
    fn next(&mut self) -> Option<Job>;

    /// Whether a later leader can go on with the jobs that are under way. If not, nothing is stored about them.
    fn resumes(&self) -> bool;

    /// Whether a job that starts from another's base run goes on with its own seed.
    fn gives_own_seeds(&self) -> bool {
        true
    }

    /// A job that an earlier leader began, if it is still wanted. [`Source::next`] will not give it.
    fn resume(&mut self, root: Slot) -> Option<Job>;

    /// Takes in how a slot ended, and says what to keep.
    fn hear(&mut self, slot: Slot, cluster: ClusterId, record: &Record) -> Keep;

    /// What its runs hand in.
    fn keeping(&self) -> Keeping;

    /// Gives the episodes that have one of these names before the rest, and says which of their branches have one.
    fn put_first(&mut self, _names: &HashSet<String>) -> HashMap<u32, Vec<u32>> {
        HashMap::new()
    }

    /// For each base run that can be stored and that several of its jobs may start from, how many runs have yet to.
    fn shared_trunks(&self) -> HashMap<PrefixKey, u32> {
        HashMap::new()
    }

    /// How many values a job's `file` may have.
    fn files(&self) -> usize {
        1
    }

    /// How many episodes it has still to give, if it knows.
    fn left(&self) -> Option<u64>;

    /// It has no more jobs to give, and of what is running it needs only what it [awaits](Source::awaits).
    fn is_done(&self) -> bool;

    fn awaits(&self, _: Slot) -> bool {
        false
    }

    /// Takes in that a slot has been given a cluster, or has lost one.
    fn begin(&mut self, _: Slot) {}

    /// Whether a slot that waits is still to run. One may be, though the source [is done](Source::is_done).
    fn wants(&self, _: Slot) -> bool {
        !self.is_done()
    }

    /// Takes in which of its clusters run, and gives those that are to be cut off, and why.
    fn watch(&mut self, _: &[Running]) -> Vec<(ClusterId, String)> {
        Vec::new()
    }

    /// Takes in whether any of its clusters is at work, and whether any job that it has given waits for the farm.
    fn note_service(&mut self, _is_served: bool, _has_waiting: bool) {}

    /// A short note for the batch's record, which is saved along with its verdicts.
    fn progress(&self) -> Option<String> {
        None
    }

    /// Whether it has heard things that only a snapshot stores. Its batch then ends with the last of those.
    fn needs_snapshots(&self) -> bool {
        false
    }

    /// What it has found, apart from verdicts.
    fn status(&self) -> Option<SearchStatus> {
        None
    }

    /// The last is told how its batch ends, as far as the store knows.
    fn snapshot(&mut self, _end: Option<BatchState>) -> Result<Option<Snapshot>> {
        Ok(None)
    }

    /// Goes on from what was stored, and gives the runs that it keeps.
    fn restore(&mut self, saved: Saved) -> Result<Vec<ClusterId>>;

    /// Takes in that the results of these runs of its [status](Source::status) are lost.
    fn recover(&mut self, _: &[ClusterId]) {}
}
