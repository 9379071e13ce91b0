//! When a part must have ended. Its own thread cannot see to that: the stop that ends it needs every peer, and its guests' answers.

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
    is_met: bool,
}

impl Deadline {
    /// The limit of real time, while the cluster runs.
    pub fn set_limit(&self, limit: Option<Due>) {
        self.0.lock().limit = limit;
    }

    pub fn cancel(&self, reason: &str) {
        self.0.lock().cancel.get_or_insert(Due { real_ns: real_ns(), cause: Cause::Cancelled, reason: reason.into() });
    }

    /// The part has its ending, and may take its time over its results.
    pub fn meet(&self) {
        self.0.lock().is_met = true;
    }

    pub fn missed(&self) -> Option<Due> {
        let dues = self.0.lock();
        let first = dues.limit.iter().chain(&dues.cancel).min_by_key(|due| due.real_ns)?;
        (!dues.is_met && real_ns() >= first.real_ns.saturating_add(GRACE_NS)).then(|| first.clone())
    }
}
