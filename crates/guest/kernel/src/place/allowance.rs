//! How often a process may be given a place. A name costs real time for each page that it covers.

use crate::{mm::AddressSpace, prelude::*};
use rangemap::RangeSet;

/// About what a name costs: once, and for each page that it covers.
const NAME_NS: u64 = 400_000;
const PAGE_NS: u64 = 500;
/// In the long run, a process computes for this many times what its names cost.
const CPU_TIME_PER_COST: u64 = 6;
/// It may be this far short of that, so that a rare time-out is exact even in a large heap.
const CREDIT_NS: u64 = 600_000_000;
/// A thread runs on for at most this long in the hope of a first store, and is that much further ahead.
const LONGEST_WAIT_NS: u64 = 2_000_000;

/// The CPU time at which a process will have made up for its names.
#[derive(Default)]
pub struct Allowance(Cell<u64>);

impl Allowance {
    /// How much longer a process that has had this much CPU time must compute before its next name.
    pub fn wait_ns(&self, cpu_ns: u64) -> u64 {
        self.0.get().saturating_sub(cpu_ns + CREDIT_NS)
    }

    /// A name has taken `used_ns`, with the faults at its guards.
    pub fn spend(&self, cpu_ns: u64, used_ns: u64) {
        self.0.update(|even_ns| even_ns.max(cpu_ns) + CPU_TIME_PER_COST * used_ns);
    }
}

/// About how much CPU time a name would cost now.
pub fn cost_ns() -> u64 {
    let space = AddressSpace::current();
    let pages = space.written().iter().map(|run| run.len() / PAGE).sum::<usize>();
    NAME_NS + PAGE_NS * pages as u64 + space.guard_faults_ns()
}

/// If a digest would cost much, makes ready for a [`FirstStore`](super::FirstStore). Says how long to wait for one.
pub fn lie_in_wait() -> u64 {
    let space = AddressSpace::current();
    let written: RangeSet<_> = space.written().into_iter().collect();
    let pages_ns = PAGE_NS * written.iter().map(|run| (run.len() / PAGE) as u64).sum::<u64>();
    if pages_ns < NAME_NS {
        return 0;
    }
    space.guard_untouched(&written);
    pages_ns.min(LONGEST_WAIT_NS)
}
