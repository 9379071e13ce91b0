//! The count of the branches that may still grow from one boot.

use super::store::Store;
use lockstep_api::{
    ClusterId, Result,
    catalog::{Label, MAX_AGE, Request},
};
use lockstep_episode::limits::BRANCHES_PER_TRUNK;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Instant,
};
use tokio::sync::Mutex;

/// What the base runs that grew from one boot have in common.
pub struct Boot {
    /// The cluster that booted.
    pub id: ClusterId,
    pub epoch_ns: u64,
    /// For one that came from the store, only the catalog knows the true age.
    pub since: Instant,
    left: AtomicU32,
    /// Once other hosts can have it, the catalog keeps count, and `left` is only what that last said.
    is_stored: Mutex<bool>,
}

impl Boot {
    /// One that has these branches of its own.
    pub fn new(id: ClusterId, epoch_ns: u64, branches: u32) -> Arc<Self> {
        Self::serving(id, epoch_ns, BRANCHES_PER_TRUNK.saturating_sub(branches))
    }

    pub(super) fn serving(id: ClusterId, epoch_ns: u64, left: u32) -> Arc<Self> {
        Arc::new(Self { id, epoch_ns, since: Instant::now(), left: left.into(), is_stored: false.into() })
    }

    pub(super) fn stored(&Label { boot: id, epoch_ns, .. }: &Label) -> Arc<Self> {
        Arc::new(Self { id, epoch_ns, since: Instant::now(), left: BRANCHES_PER_TRUNK.into(), is_stored: true.into() })
    }

    pub(super) fn left(&self) -> u32 {
        self.left.load(Relaxed)
    }

    pub(super) fn expires(&self) -> Instant {
        self.since + MAX_AGE
    }

    /// Whether this many more may grow from it. They then count.
    pub(super) async fn claim(&self, store: &Store, branches: u32) -> bool {
        let is_stored = self.is_stored.lock().await;
        let Some(own) = self.left().checked_sub(branches) else { return false };
        let ask = async { store.ask(Request::Claim { boot: self.id, branches }).await.ok()?.first()?.left };
        let left = if *is_stored { ask.await } else { Some(own) };
        self.left.store(left.unwrap_or(branches.saturating_sub(1)), Relaxed);
        left.is_some()
    }

    /// Lets other hosts use a snapshot that is whole, and gives the catalog the count.
    pub(super) async fn hand_over(&self, store: &Store, id: ClusterId, bytes: u64) -> Result<()> {
        let mut is_stored = self.is_stored.lock().await;
        let left = if *is_stored { 0 } else { self.left() };
        // Even a request that fails may have acted.
        *is_stored = true;
        store.ask(Request::Finish { id, bytes, left }).await.map(drop)
    }
}
