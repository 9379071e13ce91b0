//! What looking for spins may cost where there are none.
//!
//! One vain look at a long stretch of code costs as much as dozens at short loops, which nearly all spins are. So the two have
//! purses of their own, and a member that cannot afford the first still has the second.

use super::cpu;
use crate::{place::Look, prelude::*};

/// Each purse gets this share of a member's CPU time, and may be this far ahead of that.
const CPU_TIME_PER_LOOK: u64 = 100;
const CREDIT_NS: u64 = 2_000_000_000;
/// Cold caches and page faults can make a burst of a few hundred instructions last nearly this long.
const SURELY_LOOPS_NS: u64 = 500_000;

/// The member's CPU time at which it will have made up for its vain glances, and for its other vain looks.
static PAID_NS: Global<[Cell<u64>; 2]> = Global::new([Cell::new(0), Cell::new(0)]);

fn paid_ns(look: Look) -> &'static Cell<u64> {
    &PAID_NS[usize::from(look != Look::Glance)]
}

/// How to look at code that has no known spin, in a burst that has used this much.
pub(super) fn afford(used_ns: u64) -> Option<Look> {
    let mut looks = [Look::Brief, Look::Glance].into_iter().skip(usize::from(used_ns < SURELY_LOOPS_NS));
    looks.find(|look| paid_ns(*look).get() <= cpu::used_ns() + CREDIT_NS)
}

pub(super) fn note_vain(look: Look, cost_ns: u64) {
    paid_ns(look).update(|paid_ns| paid_ns.max(cpu::used_ns()) + CPU_TIME_PER_LOOK * cost_ns);
}
