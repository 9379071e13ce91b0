//! The CPUs' time that no thread has held. Only that can pay for work which is kept off the clock, or a member that is overloaded
//! would do more than a second of work in each second.

use super::{clock, cpu};
use crate::prelude::*;

/// Time that was spare long ago pays for no more than this.
const MOST_SAVED_NS: i64 = 1_000_000;
/// This share of all time counts as spare, so that a heartbeat beside a thread that always computes is excused its cold caches.
const TIME_PER_SPARE: u64 = 20;

struct Spare {
    /// Below zero if two debts were paid by the same time.
    left_ns: Cell<i64>,
    /// The reading up to which that counts, and how long CPUs had been held by then.
    counted_ns: Cell<u64>,
    held_ns: Cell<u64>,
}

static SPARE: Global<Spare> =
    Global::new(Spare { left_ns: Cell::new(0), counted_ns: Cell::new(0), held_ns: Cell::new(0) });

/// Notes work that idle time has paid for.
#[inline]
pub(super) fn spend(work_ns: u64) {
    SPARE.left_ns.update(|left_ns| left_ns.saturating_sub_unsigned(work_ns));
}

/// Takes up to this much, and returns what there was.
pub(super) fn take_ns(wanted_ns: u64) -> u64 {
    let (now_ns, held_ns) = (clock::now(), cpu::held_ns());
    let (passed_ns, held_ns) = (now_ns - SPARE.counted_ns.replace(now_ns), held_ns - SPARE.held_ns.replace(held_ns));
    let unheld_ns = passed_ns.saturating_mul(cpu::all_cpus().len().into()).saturating_sub(held_ns);
    let more_ns = unheld_ns.saturating_add(passed_ns / TIME_PER_SPARE);
    SPARE.left_ns.update(|left_ns| left_ns.saturating_add_unsigned(more_ns).min(MOST_SAVED_NS));
    let taken_ns = wanted_ns.min(SPARE.left_ns.get().max(0).cast_unsigned());
    spend(taken_ns);
    taken_ns
}
