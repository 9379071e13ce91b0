//! How often a process may be given a place. A name costs real time for each page that it covers.

use crate::{mm::AddressSpace, prelude::*};

/// About what a name costs: once, for each page that it covers, and for each store that met a guard before it.
const NAME_NS: u64 = 400_000;
const PAGE_NS: u64 = 500;
const FAULT_NS: u64 = 10_000;
/// In the long run, a process computes for this many times what its names cost.
const CPU_TIME_PER_COST: u64 = 6;
/// It may be this far short of that, so that a rare time-out is exact even in a large heap.
const CREDIT_NS: u64 = 600_000_000;

/// The CPU time at which a process will have made up for its names.
#[derive(Default)]
pub struct Allowance(Cell<u64>);

impl Allowance {
    /// How much longer a process that has had this much CPU time must compute before its next name.
    pub fn wait_ns(&self, cpu_ns: u64) -> u64 {
        self.0.get().saturating_sub(cpu_ns + CREDIT_NS)
    }

    /// A name has taken `used_ns`, after so many stores had met a guard.
    pub fn spend(&self, cpu_ns: u64, used_ns: u64, faults: u64) {
        self.0.update(|even_ns| even_ns.max(cpu_ns) + CPU_TIME_PER_COST * (used_ns + FAULT_NS * faults));
    }
}

/// About how much CPU time a name would cost now.
pub fn cost_ns() -> u64 {
    let space = AddressSpace::current();
    let pages = space.written().iter().map(|run| run.len() / PAGE).sum::<usize>();
    NAME_NS + PAGE_NS * pages as u64 + FAULT_NS * space.guard_faults()
}
