//! Paying for a long burst in short *strides*, while members run side by side.
//!
//! A member's promise stands still until it pays, and other lanes cannot get more than a lookahead past it. So members that
//! paid only at the host's ticks would take turns. Strides end at the same readings in all members, so that they begin the
//! next together. The burst is charged the same in all, and is stopped no sooner.

use super::{charge, clock, cpu};
use crate::prelude::*;
use lockstep_platform::{timer::USUAL_TICK_NS, turn::cluster_page};

/// Strides end at multiples of this.
const STRIDE_NS: u64 = 1_000_000;
/// One runs this much longer, since what falls just short of its end has to be made up while the others wait.
const SPARE_NS: u64 = 20_000;
/// A throttled member's are no shorter than this.
const SHORTEST_NS: u64 = 100_000;
/// A thread's next long burst is expected within this many of its last. Each costs two host calls.
const RECURS_BURSTS: u32 = 8;

/// How many more of a thread's bursts begin with a stride, and do not wait for a tick to show that they are long.
#[derive(Default)]
pub(super) struct Expected(Cell<u32>);

impl Expected {
    pub(super) fn note_leg(&self, used_ns: u64) {
        if used_ns >= USUAL_TICK_NS {
            self.0.set(RECURS_BURSTS);
        }
    }

    /// Whether the burst that is about to begin does so with a stride.
    #[inline]
    pub(super) fn begins(&self) -> bool {
        self.0.get().checked_sub(1).inspect(|left| self.0.set(*left)).is_some() && are_wanted()
    }
}

/// Whether to go on in strides. Threads on other CPUs have to be looked after in other ways.
pub(super) fn are_wanted() -> bool {
    cluster_page().window.has_lanes() && charge::is_paid_as_measured() && cpu::has_one_running()
}

/// The CPU time of the next.
pub(super) fn next_ns() -> u64 {
    let left_ns = (STRIDE_NS - clock::now() % STRIDE_NS).saturating_sub(charge::debt_ns());
    (charge::unthrottled(left_ns) + SPARE_NS).max(SHORTEST_NS)
}

/// Takes as much of the debt as brings the clock to the end of a stride. The burst's end pays the rest.
pub(super) fn take_charge_ns() -> u64 {
    let end_ns = (clock::now() + charge::debt_ns()) / STRIDE_NS * STRIDE_NS;
    charge::take_ns(end_ns.saturating_sub(clock::now()))
}
