//! A token bucket, kept as the time at which all that was spent will have been earned.

use crate::{ClusterNs, HostNs};
use core::ops::{Add, Mul, Sub};

/// It earns as `Clock` passes. Costs are known only afterwards, so the last may overdraw it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget<Clock = HostNs> {
    /// A cost is earned in so many times as long.
    pub time_per_cost: u64,
    /// How far it may spend ahead of its clock, and how much of the clock's past it may draw on.
    pub ahead: Clock,
    pub saved: Clock,
    pub earned_at: Clock,
}

impl Budget {
    pub const fn new(time_per_cost: u64) -> Self {
        Self { time_per_cost, ahead: HostNs::ZERO, saved: HostNs::ZERO, earned_at: HostNs::ZERO }
    }
}

impl Budget<ClusterNs> {
    pub const fn on_cluster_time(time_per_cost: u64) -> Self {
        Self { time_per_cost, ahead: ClusterNs::ZERO, saved: ClusterNs::ZERO, earned_at: ClusterNs::ZERO }
    }
}

impl<Clock: Copy + Ord + Add<Output = Clock> + Sub<Output = Clock> + Mul<u64, Output = Clock>> Budget<Clock> {
    #[inline]
    pub fn is_open(&self, now: Clock) -> bool {
        self.earned_at <= now + self.ahead
    }

    pub fn spend(&mut self, now: Clock, cost: Clock) {
        self.earned_at = self.earned_at.max(now - self.saved) + cost * self.time_per_cost;
    }

    /// How much of the clock's time it has to spend.
    pub fn unspent(&self, now: Clock) -> Clock {
        now + self.ahead - self.earned_at.max(now - self.saved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn no_stretch_of_time_spends_more_than_its_share_and_what_was_saved(
            (time_per_cost, ahead, saved) in (1..100_u64, 0..5000_u64, 0..5000_u64),
            tries in prop::collection::vec((0..2000_u64, 0..=100_u64), 1..200),
            first in any::<prop::sample::Index>(),
        ) {
            let mut budget = Budget { ahead: HostNs(ahead), saved: HostNs(saved), ..Budget::new(time_per_cost) };
            let (mut now, mut passed, mut spent) = (HostNs::ZERO, 0, 0);
            for (nth, &(gap, cost)) in tries.iter().enumerate() {
                now += HostNs(gap);
                let cost = if budget.is_open(now) { cost } else { 0 };
                budget.spend(now, HostNs(cost));
                if nth >= first.index(tries.len()) {
                    (passed, spent) = (passed + gap, spent + cost);
                }
            }
            prop_assert!(spent <= (passed + ahead + saved) / time_per_cost + 100);
            prop_assert!(budget.is_open(now + HostNs(100 * time_per_cost)));
        }
    }
}
