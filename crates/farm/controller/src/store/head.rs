//! The key that every commit compares and replaces.

use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const HEAD: &str = "head";
const FIRST_FORMAT_WITH_LOG: u32 = 4;

/// A term and a commit of it, which order the backups of one history.
pub type Moment = (u64, u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Head {
    pub format: u32,
    pub leader: String,
    pub term: u64,
    /// Random for each run of a controller. Its URL would not do, since two may be given the same one by mistake.
    pub process: u64,
    /// Random for each term, whose number a store that has gone back gives out again.
    #[serde(default)]
    pub nonce: u64,
    pub commits: u64,
    #[serde(default)]
    pub logged: Option<Logged>,
    /// What [`Self::left_at`] gave as the term began, until the store is changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgraded_at: Option<Moment>,
}

/// How much of the farm's log a store holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Logged {
    /// Which log, since another farm's may be in the same object store.
    pub log: u64,
    /// Drawn by each store as it joins a log, which another etcd may have too.
    #[serde(default)]
    pub store: u64,
    /// The store has this entry and all before it.
    pub entry: u64,
    /// A snapshot is being restored, so the store is no state that the farm ever had.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_torn: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Gap>,
    /// The latest claims that it has passed. One may have taken the number of an entry that was only late.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub claims: Vec<u64>,
    /// The commits of the latest terms that it has passed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runs: Vec<Run>,
}

/// The entries that one term has made.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub first: u64,
    pub last: u64,
    /// What the term drew, unless it was an earlier build's.
    pub author: Option<u64>,
}

/// Where commits that a store lacks may yet turn up, since it went on without its log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Gap {
    /// The numbers that it left out. A store that was empty has none, and any other log of its name may be its own.
    pub entries: Option<Range<u64>>,
    /// Whether a batch or a cluster has been made or changed since.
    pub has_work: bool,
}

impl Head {
    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("the head is plain data")
    }

    /// The last commit of a release that kept no log, if the store is still as that left it.
    pub fn left_at(&self) -> Option<Moment> {
        if self.format < FIRST_FORMAT_WITH_LOG { Some((self.term, self.commits)) } else { self.upgraded_at }
    }

    /// Whether a stored head is this one, or a later one of its term.
    pub fn is_reached_by(&self, stored: &[u8]) -> bool {
        serde_json::from_slice::<Self>(stored).is_ok_and(|it| it.nonce == self.nonce && it.commits >= self.commits)
    }
}
