//! What one host has measured. A cluster's figures are its hosts' merged.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Why the cluster did not warp when a host's members went idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decline {
    /// A member on another host was running.
    Busy,
    /// A packet was in flight.
    Message,
    /// A guest's disk flush was in flight.
    Disk,
    /// An outside caller had a hold.
    Hold,
    /// The next timer was too near to gain anything.
    Short,
    /// A warp log was full, or too far behind.
    Log,
}

/// How many idle spells met each [`Decline`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declines {
    pub busy: u64,
    pub message: u64,
    pub disk: u64,
    pub hold: u64,
    pub short: u64,
    pub log: u64,
}

impl Declines {
    pub(crate) fn count(&mut self, reason: Decline) {
        *match reason {
            Decline::Busy => &mut self.busy,
            Decline::Message => &mut self.message,
            Decline::Disk => &mut self.disk,
            Decline::Hold => &mut self.hold,
            Decline::Short => &mut self.short,
            Decline::Log => &mut self.log,
        } += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.busy += other.busy;
        self.message += other.message;
        self.disk += other.disk;
        self.hold += other.hold;
        self.short += other.short;
        self.log += other.log;
    }
}

/// A histogram of pauses, exact to 1%. It serializes as pairs of nanoseconds and a count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Pauses(Histogram<u64>);

impl Default for Pauses {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two significant figures are allowed"))
    }
}

impl Pauses {
    pub(crate) fn record(&mut self, pause_ns: u64, count: u64) {
        const DAY_NS: u64 = 86_400_000_000_000;
        self.0.record_n(pause_ns.min(DAY_NS), count).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The pause that this share of all pauses is within: 0.5 for the median, 1 for the longest.
    pub fn quantile_ns(&self, share: f64) -> u64 {
        self.0.value_at_quantile(share)
    }

    /// Pairs of a pause in nanoseconds and how often it was seen, shortest first.
    pub fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }

    pub fn merge(&mut self, other: &Self) {
        other.buckets().for_each(|(pause_ns, count)| self.record(pause_ns, count));
    }
}

impl From<Vec<(u64, u64)>> for Pauses {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut pauses = Self::default();
        buckets.into_iter().for_each(|(pause_ns, count)| pauses.record(pause_ns, count));
        pauses
    }
}

impl From<Pauses> for Vec<(u64, u64)> {
    fn from(pauses: Pauses) -> Self {
        pauses.buckets().collect()
    }
}

/// The number of warps and the time that they skipped are in [`Position`](crate::Position).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// Cluster time in which every member was idle, warps included.
    pub idle_ns: u64,
    pub declined: Declines,
    /// For every warp, the real time from the last member going idle to the next one running.
    pub pauses: Pauses,
    /// The same for those warps that had to wait for a message between hosts.
    pub cross_host_pauses: Pauses,
}

impl Stats {
    pub fn merge(&mut self, other: &Self) {
        self.idle_ns += other.idle_ns;
        self.declined.merge(&other.declined);
        self.pauses.merge(&other.pauses);
        self.cross_host_pauses.merge(&other.cross_host_pauses);
    }
}
