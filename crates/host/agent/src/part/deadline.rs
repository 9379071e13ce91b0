//! When a shard must have ended. Its own thread cannot see to that: the stop that ends it needs every peer, and its
//! guests' answers.

use super::real_ns;
use lockstep_record::Cause;
use parking_lot::Mutex;

/// How long the stop that ends a cluster may take to come.
const GRACE_NS: u64 = 10_000_000_000;

/// An end that has been asked for, or will be.
#[derive(Clone, Debug)]
pub struct Due {
    pub real_ns: u64,
    pub cause: Cause,
    pub reason: String,
}

#[derive(Debug, Default)]
pub struct Deadline(Mutex<Dues>);

#[derive(Debug, Default)]
struct Dues {
    limit: Option<Due>,
    cancel: Option<Due>,
    /// No grace begins before this.
    excused_until_ns: u64,
}

impl Deadline {
    /// The limit of real time, while the cluster runs.
    pub fn set_limit(&self, limit: Option<Due>) {
        self.0.lock().limit = limit;
    }

    pub fn cancel(&self, reason: &str) {
        self.0.lock().cancel.get_or_insert(Due { real_ns: real_ns(), cause: Cause::Cancelled, reason: reason.into() });
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.lock().cancel.is_some()
    }

    /// The shard has its ending, and may take its time over its results.
    pub fn meet(&self) {
        self.0.lock().excused_until_ns = u64::MAX;
    }

    /// After that, each single turn of a guest still has only the grace.
    pub fn bound<T>(&self, turn: impl FnOnce() -> T) -> T {
        self.0.lock().excused_until_ns = real_ns();
        let outcome = turn();
        self.meet();
        outcome
    }

    pub fn missed(&self) -> Option<Due> {
        let dues = self.0.lock();
        let first = dues.limit.iter().chain(&dues.cancel).min_by_key(|due| due.real_ns)?;
        (real_ns() >= first.real_ns.max(dues.excused_until_ns).saturating_add(GRACE_NS)).then(|| first.clone())
    }
}
