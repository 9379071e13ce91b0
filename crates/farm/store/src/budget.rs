//! Bounds the memory that large episodes, records and reports take together. Small ones never wait for them.

use lockstep_api::link::MAX_INLINE_BYTES;
use std::sync::{Arc, LazyLock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each is in memory several times over while it is worked on. One that is larger than this goes alone.
const BUDGET_BYTES: usize = 64 << 20;
/// What a large one counts as if its size is not known.
pub const UNKNOWN_BYTES: usize = BUDGET_BYTES / 3;

/// Episodes that are on their way to hosts.
pub static LAUNCHES: Budget = Budget::new();
/// Records of ended shards, until they are stored.
pub static ENDINGS: Budget = Budget::new();
/// What is being decoded for clients.
pub static READINGS: Budget = Budget::new();

pub struct Budget(LazyLock<Arc<Semaphore>>);

pub type Room = Option<OwnedSemaphorePermit>;

impl Budget {
    const fn new() -> Self {
        Self(LazyLock::new(|| Arc::new(Semaphore::new(BUDGET_BYTES))))
    }

    pub async fn take(&'static self, bytes: usize) -> Room {
        if bytes <= MAX_INLINE_BYTES {
            return None;
        }
        Arc::clone(&self.0).acquire_many_owned(bytes.min(BUDGET_BYTES) as u32).await.ok()
    }
}
