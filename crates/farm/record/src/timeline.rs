//! Where cluster time went, in bounded space however long the episode is.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Series over cluster time. Item `i` of each covers `i * bucket_ns..(i + 1) * bucket_ns`, and missing items are zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Timeline {
    /// A power of two, doubled whenever a series would outgrow [`Timeline::MAX_BUCKETS`].
    pub bucket_ns: u64,
    /// The time that warps skipped.
    pub skipped_ns: Vec<u64>,
    /// For each member by index, the time that it ran.
    pub busy_ns: Vec<Vec<u64>>,
}

impl Default for Timeline {
    fn default() -> Self {
        Self { bucket_ns: 1 << 20, skipped_ns: Vec::new(), busy_ns: Vec::new() }
    }
}

impl Timeline {
    const MAX_BUCKETS: u64 = 1024;

    pub(crate) fn is_possible(&self, members: usize) -> bool {
        let fits = |series: &Vec<u64>| series.len() as u64 <= Self::MAX_BUCKETS && crate::are_countable(series);
        self.bucket_ns.is_power_of_two()
            && self.bucket_ns <= u64::MAX / Self::MAX_BUCKETS
            && self.busy_ns.len() <= members
            && self.busy_ns.iter().chain([&self.skipped_ns]).all(fits)
    }

    pub fn add_skipped(&mut self, from_ns: u64, to_ns: u64) {
        self.cover(to_ns);
        spread(&mut self.skipped_ns, self.bucket_ns, from_ns..to_ns, to_ns - from_ns);
    }

    /// A member ran for `busy_ns` of this span, at times that are not known.
    pub fn add_busy(&mut self, member: usize, span_ns: Range<u64>, busy_ns: u64) {
        self.cover(span_ns.end);
        if member >= self.busy_ns.len() {
            self.busy_ns.resize_with(member + 1, Vec::new);
        }
        spread(&mut self.busy_ns[member], self.bucket_ns, span_ns, busy_ns);
    }

    /// Joins another shard's timeline. Shards have their own members, and see the same warps.
    pub fn merge(&mut self, mut other: Self) {
        self.widen(other.bucket_ns);
        other.widen(self.bucket_ns);
        if other.skipped_ns.iter().sum::<u64>() > self.skipped_ns.iter().sum() {
            self.skipped_ns = other.skipped_ns;
        }
        self.busy_ns.resize_with(self.busy_ns.len().max(other.busy_ns.len()), Vec::new);
        self.busy_ns.iter_mut().zip(&other.busy_ns).for_each(|(sums, more)| crate::add_each(sums, more));
    }

    fn cover(&mut self, at_ns: u64) {
        self.widen(at_ns / Self::MAX_BUCKETS + 1);
    }

    fn widen(&mut self, least_bucket_ns: u64) {
        while self.bucket_ns < least_bucket_ns {
            self.bucket_ns = self.bucket_ns.max(1).saturating_mul(2);
            for series in self.busy_ns.iter_mut().chain([&mut self.skipped_ns]) {
                *series = series.chunks(2).map(|pair| pair.iter().sum()).collect();
            }
        }
    }
}

/// Shares `total_ns` evenly over a span.
fn spread(series: &mut Vec<u64>, bucket_ns: u64, span_ns: Range<u64>, total_ns: u64) {
    let shift = bucket_ns.trailing_zeros();
    let (first, last) = ((span_ns.start >> shift) as usize, (span_ns.end >> shift) as usize);
    series.resize(series.len().max(last + 1), 0);
    let mut given_ns = 0;
    for (bucket, sum) in series.iter_mut().enumerate().take(last).skip(first) {
        let passed_ns = u128::from(((bucket as u64 + 1) << shift) - span_ns.start);
        let share_ns = (passed_ns * u128::from(total_ns) / u128::from(span_ns.end - span_ns.start)) as u64;
        *sum += share_ns - std::mem::replace(&mut given_ns, share_ns);
    }
    series[last] += total_ns - given_ns;
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn it_stays_bounded_and_loses_no_time(gaps in proptest::collection::vec((0..1u64 << 50, 0..50u32), 0..50)) {
            let (mut timeline, mut now_ns) = (Timeline::default(), 0);
            for (bits, shift) in &gaps {
                timeline.add_skipped(now_ns, now_ns + (bits >> shift));
                timeline.add_busy(0, now_ns..now_ns + (bits >> shift), bits >> shift);
                now_ns += bits >> shift;
                timeline.add_busy(1, now_ns / 2..now_ns, 7);
            }
            assert_eq!(timeline.skipped_ns.iter().sum::<u64>(), now_ns);
            assert_eq!(timeline.busy_ns.iter().flatten().sum::<u64>(), now_ns + 7 * gaps.len() as u64);
            assert!(timeline.busy_ns.first().is_none_or(|busy_ns| *busy_ns == timeline.skipped_ns));
            assert!(timeline.skipped_ns.len() as u64 <= Timeline::MAX_BUCKETS);
            assert!(timeline.skipped_ns.iter().all(|ns| *ns <= timeline.bucket_ns));
        }
    }
}
