//! Keeps the kernel's work between tasks apart from theirs, since it has [a bound](lockstep_policy::receiving).
//!
//! After a slow hand-off it mostly goes on filling the caches again, which says how crowded the host is, and nothing of the guest.

use super::{charge, clock};
use crate::prelude::*;
use lockstep_platform::meter;
use lockstep_policy::{ClusterNs, HostNs, receiving::Receiving};

/// Keeping packets' work apart from a task's takes two readings of the host's clock, so fewer than this are not.
const MANY_PACKETS: u32 = 16;
/// The most that fewer cost after a slow hand-off: each of them, and beginning the turn.
const COLD_PIECE: HostNs = HostNs(5_000);

struct Share {
    /// No task has run in the present lap.
    is_apart: Cell<bool>,
    /// Nor since a slow hand-off.
    is_cold: Cell<bool>,
    /// Since a task last ran.
    packets: Cell<u32>,
    bound: RefCell<Receiving>,
}

static SHARE: Global<Share> = Global::new(Share {
    is_apart: Cell::new(false),
    is_cold: Cell::new(false),
    packets: Cell::new(0),
    bound: RefCell::new(Receiving::NEW),
});

/// A lap has begun with the member's turn.
#[inline]
pub fn note_turn_begun() {
    SHARE.is_apart.set(true);
    SHARE.is_cold.set(meter::is_cold());
}

/// A packet is about to be taken in.
#[inline]
pub fn note_packet() {
    SHARE.packets.update(|count| count.saturating_add(1));
    if SHARE.packets.get() >= MANY_PACKETS && !SHARE.is_apart.get() {
        end_lap();
        SHARE.is_apart.set(true);
    }
}

/// A task is about to run. Returns whether it is the first since a slow hand-off.
#[inline]
pub(super) fn note_resumed() -> bool {
    if SHARE.packets.get() >= MANY_PACKETS || SHARE.is_cold.get() {
        end_lap();
    }
    SHARE.packets.set(0);
    SHARE.is_apart.set(false);
    SHARE.is_cold.take()
}

#[cold]
fn end_lap() {
    meter::lap();
    charge::book_laps();
}

/// How much of what a lap has cost is to be paid.
#[inline]
pub(super) fn bounded(owed: ClusterNs) -> ClusterNs {
    if !SHARE.is_apart.get() {
        return owed;
    }
    let owed = match SHARE.packets.get() {
        packets @ ..MANY_PACKETS if SHARE.is_cold.get() => {
            owed.min(charge::present_throttle().apply(COLD_PIECE * u64::from(packets + 1)))
        }
        _ => owed,
    };
    SHARE.bound.borrow_mut().bound(ClusterNs(clock::now()), owed)
}
