//! A histogram of durations that is cheap enough to fill at every warp, and small enough to store with every episode.

use serde::{Deserialize, Serialize};

/// Each power of two is split into this many buckets, so a bucket is at most an eighth wide.
const STEPS: u64 = 8;

/// Counts of durations, in buckets of even relative width.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Histogram {
    counts: Vec<u64>,
    max_ns: u64,
}

fn bucket_of(ns: u64) -> usize {
    let shift = (ns / STEPS).checked_ilog2().unwrap_or(0);
    (u64::from(shift) * STEPS + (ns >> shift)) as usize
}

fn top_of(bucket: usize) -> u64 {
    let shift = (bucket as u64 / STEPS).saturating_sub(1);
    let past = u128::from(bucket as u64 - shift * STEPS + 1) << shift.min(64);
    u64::try_from(past - 1).unwrap_or(u64::MAX)
}

impl Histogram {
    pub(crate) fn is_possible(&self) -> bool {
        self.counts.len() <= bucket_of(u64::MAX) + 1 && crate::are_countable(&self.counts)
    }

    pub fn record(&mut self, ns: u64) {
        let bucket = bucket_of(ns);
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.max_ns = self.max_ns.max(ns);
    }

    pub fn merge(&mut self, other: &Self) {
        crate::add_each(&mut self.counts, &other.counts);
        self.max_ns = self.max_ns.max(other.max_ns);
    }

    /// Removes samples that it has. Its maximum stays.
    pub(crate) fn take_out(&mut self, other: &Self) {
        self.counts.iter_mut().zip(&other.counts).for_each(|(own, other)| *own = own.saturating_sub(*other));
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Each bucket that is in use, in rising order: its longest duration and its count.
    pub fn buckets(&self) -> impl Iterator<Item = (u64, u64)> + '_ {
        let used = self.counts.iter().enumerate().filter(|(_, count)| **count > 0);
        used.map(|(bucket, count)| (top_of(bucket).min(self.max_ns), *count))
    }

    /// A duration that this share (0 to 1) of the samples do not exceed. It errs upward, and is zero with no samples.
    pub fn quantile_ns(&self, share: f64) -> u64 {
        let wanted = (share * self.count() as f64).ceil() as u64;
        let mut seen = 0;
        let mut enough = self.buckets().filter(|(_, count)| {
            seen += count;
            seen >= wanted
        });
        enough.next().map_or(0, |(top_ns, _)| top_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_quantile_is_never_low_and_at_most_an_eighth_high(
            samples in proptest::collection::vec((0..u64::MAX, 0..64u32), 1..100),
            share in 0.01..1.0f64,
        ) {
            let mut samples: Vec<u64> = samples.into_iter().map(|(bits, shift)| bits >> shift).collect();
            let mut histogram = Histogram::default();
            samples.iter().for_each(|ns| histogram.record(*ns));
            samples.sort_unstable();
            let exact = samples[(share * samples.len() as f64).ceil() as usize - 1];
            assert!((exact..=exact.saturating_add(exact / STEPS)).contains(&histogram.quantile_ns(share)));
        }
    }
}
