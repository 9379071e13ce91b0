//! What the kernel's work between tasks may cost, which is mostly taking in packets.
//!
//! It is charged to the process that ran last, and more packets come while that pays. Unbounded, a flood would make each charge
//! longer than the one before. Linux gives such work a fair share of a CPU, so here it costs at most half of the time that passes.

use crate::{ClusterNs, budget::Budget};

pub struct Receiving(Budget<ClusterNs>);

impl Receiving {
    pub const NEW: Self = Self(Budget { saved: ClusterNs(2_000_000), ..Budget::on_cluster_time(2) });

    /// How much of what such work has cost is to be paid.
    #[inline]
    pub fn bound(&mut self, now: ClusterNs, cost: ClusterNs) -> ClusterNs {
        let owed = cost.min(ClusterNs(self.0.unspent(now).0 / self.0.time_per_cost));
        self.0.spend(now, owed);
        owed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_costs_what_was_saved_and_then_half_of_the_time() {
        let mut receiving = Receiving::NEW;
        let owed = [9_000_000, 9_000_000, 9_000_100].map(|now| receiving.bound(ClusterNs(now), ClusterNs::MAX).0);
        assert_eq!(owed, [1_000_000, 0, 50]);
        assert_eq!(receiving.bound(ClusterNs(9_001_000), ClusterNs(7)), ClusterNs(7));
    }
}
