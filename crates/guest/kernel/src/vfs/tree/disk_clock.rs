//! The time by which changes age. It stands still while the member is frozen or its disk is stalled, since nothing then writes back.

use crate::{prelude::*, sched::clock};

/// How far it is behind cluster time.
static LAG_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
/// The cluster time at which it stands, while the member is frozen or the disk does what was due then.
static STOPPED_AT_NS: Global<Cell<Option<u64>>> = Global::new(Cell::new(None));

pub fn now_ns() -> u64 {
    cluster_ns() - LAG_NS.get()
}

/// The cluster time that the disk has come to.
pub(super) fn cluster_ns() -> u64 {
    STOPPED_AT_NS.get().unwrap_or_else(clock::now)
}

/// The cluster time at which it will have this reading, unless the member is frozen first.
pub(super) fn to_cluster_ns(reading_ns: u64) -> u64 {
    reading_ns.saturating_add(LAG_NS.get())
}

pub(super) fn set_frozen(is_frozen: bool) {
    let stopped_at_ns = STOPPED_AT_NS.replace(is_frozen.then(clock::now));
    LAG_NS.update(|lag_ns| lag_ns + stopped_at_ns.map_or(0, |at_ns| clock::now() - at_ns));
}

/// Does something as of an earlier cluster time, since which the member has not been frozen.
pub(super) fn as_of(at_ns: u64, work: impl FnOnce()) {
    let before = STOPPED_AT_NS.replace(Some(at_ns));
    work();
    STOPPED_AT_NS.set(before);
}
