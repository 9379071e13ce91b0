//! Backing off from a host that has run short of something that its clusters share.
//!
//! Placement counts what it can measure, but a cluster may grow after it is admitted, and other programs share the host.
//! So a shortage halves the host's work, until whoever still fails has failed alone. Its share then creeps back.

use std::time::Duration;

/// For this long after a shortage a host starts nothing, and more failures count as the same one.
const REST: Duration = Duration::from_millis(1250);
/// A host gains one shard with each verdict, and this often.
const GAIN_GAP: Duration = Duration::from_secs(10);

pub struct Crowding {
    pub(super) most_parts: usize,
    since_shortage: Duration,
}

impl Default for Crowding {
    fn default() -> Self {
        Self { most_parts: usize::MAX, since_shortage: REST }
    }
}

impl Crowding {
    pub(super) fn is_resting(&self) -> bool {
        self.since_shortage < REST
    }

    pub fn most_parts(&self) -> usize {
        if self.is_resting() {
            return 0;
        }
        self.most_parts.saturating_add(self.since_shortage.div_duration_f64(GAIN_GAP) as usize)
    }

    pub fn tick(&mut self, gap: Duration) {
        self.since_shortage += gap;
    }

    /// Takes in a shortage with this many shards on the host, and says whether the one that failed had company.
    pub(super) fn cut(&mut self, paused: usize, working: usize) -> bool {
        if self.is_resting() {
            return true;
        }
        // Whatever one shard alone ran into, fewer would not have helped.
        let most_parts = if working > 1 { paused + working / 2 } else { self.most_parts() };
        *self = Self { most_parts, since_shortage: Duration::ZERO };
        working > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shortages_halve_a_hosts_work_until_a_cluster_fails_alone() {
        let (mut crowding, mut working, mut seen) = (Crowding::default(), 40, Vec::new());
        while crowding.cut(1, working) {
            assert!(crowding.cut(1, 1) && crowding.most_parts() == 0, "the rest fail in the same spell");
            crowding.tick(REST);
            working = crowding.most_parts() - 1;
            seen.push(working);
        }
        assert_eq!(seen, [20, 10, 5, 2, 1]);
        crowding.tick(GAIN_GAP * 3);
        assert_eq!(crowding.most_parts(), 5);
    }
}
