//! Slowing down a thread that grows past `memory.high`.

use super::{Cgroup, Event, limited_groups};
use crate::{
    prelude::*,
    sched::{self, clock},
};
use core::ops::Range;

/// Linux delays a thread for each batch of pages that it takes, and by at most this much.
const BATCH_BYTES: u64 = 64 * PAGE as u64;
const LONGEST_NS: u64 = 2_000_000_000;

#[derive(Clone, Copy, Default)]
struct Owed {
    /// What looks have found, and the depth of the last group that did. A replay has it only from its log.
    found_ns: u64,
    depth: u8,
    /// What has been logged, and is not yet paid.
    due_ns: u64,
}

/// What one thread owes.
#[derive(Default)]
pub struct Delay {
    owed: Cell<Owed>,
    /// While a handler runs.
    put_off: Cell<Owed>,
}

/// Linux's delay for growing from one size to another, both above `high`.
fn delay_ns(high: u64, sizes: Range<u64>) -> u64 {
    // Each batch costs more than the last, so take the one in the middle.
    let (excess, high) = (u128::from(sizes.start.midpoint(sizes.end) - high), u128::from(high.max(1)));
    let per_batch_ns = (64_000_000_000 * excess / high).saturating_mul(excess) / high;
    (per_batch_ns.min(LONGEST_NS.into()) * u128::from(sizes.end - sizes.start) / u128::from(BATCH_BYTES)) as u64
}

fn transfer(from: &Cell<Owed>, to: &Cell<Owed>) {
    let (one, other) = (from.take(), to.get());
    let (found_ns, due_ns) = (one.found_ns + other.found_ns, one.due_ns + other.due_ns);
    to.set(Owed { found_ns, depth: one.depth.max(other.depth), due_ns });
}

impl Delay {
    pub(super) fn note_growth(&self, group: &Cgroup, high: u64, sizes: Range<u64>) {
        if !sizes.is_empty() {
            // It is never nothing, so that the event is counted.
            let more_ns = delay_ns(high, sizes).max(1);
            self.owed.update(|owed| Owed { found_ns: owed.found_ns + more_ns, depth: group.depth(), ..owed });
        }
    }

    /// A signal's handler is about to run. It has taken none of those pages.
    pub fn put_off(&self) {
        transfer(&self.owed, &self.put_off);
    }

    /// The handler has returned.
    pub fn resume(&self) {
        transfer(&self.put_off, &self.owed);
    }

    /// The limit no longer holds the thread.
    pub(in crate::cgroup) fn forgive(&self) {
        self.owed.take();
        self.put_off.take();
    }
}

/// Has the running thread wait for what it owes. Returns false if a signal must be seen to before the rest.
#[inline]
pub(super) fn pay(thread: &Thread, watcher: impl Fn() -> u64) -> bool {
    let owed = &thread.memory_delay.owed;
    let found = || Some(owed.get()).filter(|it| it.found_ns > 0).map(|it| it.found_ns << 8 | u64::from(it.depth));
    if let Some(found) = sched::sighted(watcher, found) {
        owed.update(|it| Owed { due_ns: it.due_ns + (found >> 8), ..Owed::default() });
        let group = limited_groups(thread.task.cgroup.borrow().clone()).find(|it| it.depth() == found as u8);
        group.inspect(|group| group.note(Event::High));
    }
    while owed.get().due_ns > 0 && !thread.is_ending() {
        let piece_ns = owed.get().due_ns.min(LONGEST_NS);
        owed.update(|it| Owed { due_ns: it.due_ns - piece_ns, ..it });
        let deadline_ns = clock::now() + piece_ns;
        while clock::now() < deadline_ns && !thread.is_ending() {
            sched::block_uninterruptibly(deadline_ns);
        }
        if thread.task.is_interrupted() {
            return owed.get().due_ns == 0;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_grows_with_the_square_of_the_excess_up_to_two_seconds() {
        let around = |size: u64| size - BATCH_BYTES / 2..size + BATCH_BYTES / 2;
        let delays_ms = [1, 10, 20].map(|excess| delay_ns(100 << 20, around((100 + excess) << 20)) / 1_000_000);
        assert_eq!(delays_ms, [6, 640, 2000]);
    }
}
