//! Where a cluster is, through moves, changes of leader and restores. It does no I/O, and reads no clock.
//!
//! A move is a two-phase commit, whose decision is the cluster's record in the store. A restore may set that record back,
//! so that it has forgotten a move. Three rules keep an old copy from running, and any shard from waiting for ever:
//!
//! 1. A record that names a try's placement shows that the move has happened, in any epoch.
//! 2. Only the epoch that began a try may say that it has not.
//! 3. A shard that gets neither answer is dropped, and one that the record does not describe counts as missing.
//!
//! An agent has a [`Standing`] for each shard, and the leader a [`Register`] for each cluster. `tests/model.rs` runs them
//! through every order of events.

#![forbid(unsafe_code)]

mod register;
mod standing;

pub use register::{Change, Finding, Register};
pub use standing::{Event, Fate, Standing};

use serde::{Deserialize, Serialize};

/// Names one assignment of a cluster to hosts. The first is the default, and each move draws another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement(pub u64);

impl Placement {
    pub fn is_first(&self) -> bool {
        *self == Self::default()
    }
}

/// One try at a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Try {
    /// The placement that the cluster will have if it succeeds.
    pub to: Placement,
    /// The farm's epoch when it began. Each restore begins another.
    pub epoch: u64,
}

/// What a leader's store says of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recorded {
    pub epoch: u64,
    /// There is none unless the cluster is on hosts.
    pub placement: Option<Placement>,
}
