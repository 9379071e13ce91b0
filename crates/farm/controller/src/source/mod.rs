//! Where a batch's episodes come from. A source does no I/O.

mod fixed;
mod search;

pub use fixed::Fixed;
pub use search::{Searching, Snapshot};

use lockstep_api::{ClusterId, Record};
use lockstep_episode::Episode;
use lockstep_search::Ancestor;
use serde::{Deserialize, Serialize};
use std::{any::Any, ops::RangeInclusive, sync::Arc};

/// One episode of a batch, or one trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    /// The source's own number for an episode.
    pub job: u32,
    #[serde(default)]
    pub trunk: u16,
    /// `None` for an episode that has branches means their trunk.
    pub branch: Option<u32>,
}

impl Slot {
    pub fn name(self, episode: &Episode) -> String {
        self.branch
            .map_or_else(|| episode.name.clone(), |branch| episode.branch_name(&episode.branches[branch as usize]))
    }

    /// The slot that boots: this one, or its trunk.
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
    /// An earlier run whose recording it follows at first.
    pub ancestor: Option<Ancestor>,
}

pub trait Source: Any + Send {
    /// The next job, when the farm has room for it. There may be more once more has been heard.
    fn next(&mut self) -> Option<Job>;

    /// A job that an earlier leader began, if it is still wanted. [`Source::next`] will not give it.
    fn resume(&mut self, root: Slot) -> Option<Job>;

    /// Takes in how a slot ended, and says whether to keep its results.
    fn hear(&mut self, slot: Slot, cluster: ClusterId, record: &Record) -> bool;

    /// How many episodes it has still to give, if it knows.
    fn left(&self) -> Option<u64>;

    /// Nothing that is queued or running is of any more use.
    fn is_done(&self) -> bool;
}
