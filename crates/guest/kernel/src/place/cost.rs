//! What a name costs in real time, which is some for each page that it covers.

use crate::{mm::AddressSpace, prelude::*};

/// About what a name costs: once, and for each page that it covers.
const NAME_NS: u64 = 400_000;
const PAGE_NS: u64 = 500;
/// Of a higher cost, the pages are most.
pub const DEAR_NS: u64 = 2 * NAME_NS;
const MOST_SAVED_NS: u64 = 10_000_000;
const GUARDING_GROWTH: u64 = 6;
/// A thread runs on for at most this long in the hope of a first store, and is that much further ahead.
const LONGEST_WAIT_NS: u64 = 2_000_000;

/// About how much CPU time a name would cost now.
pub fn cost_ns() -> u64 {
    let space = AddressSpace::current();
    let pages = space.written().iter().map(|run| run.len() / PAGE).sum::<usize>();
    NAME_NS + PAGE_NS * pages as u64 + space.guard_faults_ns()
}

/// What one space's names would have cost, had none of its places been counted.
#[derive(Default)]
pub struct Savings {
    /// The cost at the first counted place since its memory was guarded.
    each_ns: Cell<Option<u64>>,
    places: Cell<u64>,
}

impl Savings {
    pub(super) fn forget(&self) {
        self.each_ns.take();
    }
}

pub(super) fn guard(space: &AddressSpace) {
    space.guard();
    space.choices.savings.forget();
}

/// What a thread that stands at a counted place has saved, where a name would cost `cost_ns` now. That only grows with the age of
/// the guards, so they are laid anew at ever longer intervals. A program that writes little then goes back to names.
pub fn saving_ns(cost_ns: u64) -> u64 {
    let space = AddressSpace::current();
    let Savings { each_ns, places } = &space.choices.savings;
    let saved_ns = each_ns.get().unwrap_or(cost_ns.min(MOST_SAVED_NS));
    each_ns.set(Some(saved_ns));
    places.update(|count| count + 1);
    if places.get() == GUARDING_GROWTH.pow(places.get().ilog(GUARDING_GROWTH)) {
        guard(&space);
    }
    saved_ns
}

/// If a digest would cost much, makes ready for a [`FirstStore`](super::FirstStore). Says how long to wait for one.
pub fn lie_in_wait() -> u64 {
    let space = AddressSpace::current();
    let written = space.written();
    let pages_ns = PAGE_NS * written.iter().map(|run| (run.len() / PAGE) as u64).sum::<u64>();
    if pages_ns < NAME_NS {
        return 0;
    }
    space.guard_untouched(&written);
    pages_ns.min(LONGEST_WAIT_NS)
}
