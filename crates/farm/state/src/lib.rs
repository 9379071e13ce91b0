//! A farm's state, as a log in its object store with one writer at a time.
//!
//! The log is numbered entries, each of which can be created only once, and snapshots that replace those before them.
//! A term begins by *claiming* the next number, which is the one that its predecessor needs.
//!
//! A number that a snapshot has replaced is free again, so a writer that was paused can create an entry that is no part of
//! the log. One rule keeps such entries out: **what has been read or written counts only if a later listing shows that the
//! newest snapshot lies on the same history.** The same rule stops a leader whose store is emptied, replaced or restored.
//!
//! A living leader may always be first to the next number, so a rival that must replace it leaves a *stop* among the entries.
//!
//! Clocks decide when a claim is tried, and for how long a leader may answer from memory, but never whether a write is safe.

mod epoch;
mod follower;
mod format;
mod lease;
mod records;
mod state;
#[cfg(test)]
mod tests;
mod writer;

pub use epoch::Epoch;
pub use follower::{Follower, LOOK_GAP, is_latest, is_overwritten, salvage, stop_any_leader};
pub use format::{FIRST_FORMAT, is_snapshot, read_intact, seal, unseal};
pub use lease::{LEASE, Lease, RENEWAL, Renewal};
pub use records::{Records, Write, under};
pub use state::{CLUSTERS, Candidate, HOSTS, REVOCATIONS, State, TOKENS};
pub use writer::{Appender, Writer};

use bytes::Bytes;
use lockstep_api::Result;

/// The folder of an object store that holds the log. Reads and listings must show every write that has been confirmed.
/// A request that fails may still take effect, at any later time.
#[async_trait::async_trait]
pub trait Bucket: Send + Sync {
    /// Gives `false` if the name is taken. Of several that race, only one may succeed.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool>;

    async fn get(&self, name: &str) -> Result<Option<Bytes>>;

    /// The names that sort after this one. Those that come or go meanwhile may be left out.
    async fn list(&self, after: &str) -> Result<Vec<String>>;

    async fn delete(&self, names: Vec<String>) -> Result<()>;

    /// The date that entries are given, from the Unix epoch.
    fn date(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    /// Returns when old entries should go at once.
    async fn short_of_room(&self) {
        std::future::pending().await
    }
}
