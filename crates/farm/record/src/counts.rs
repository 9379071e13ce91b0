//! The figures of a record that a farm adds up. A copy's include its source's, which must count only once.

use crate::{Declined, Histogram, Record};
use serde::{Deserialize, Serialize};

/// Each is as in a record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct WarpCounts {
    pub clock_ns: u64,
    pub warps: u64,
    pub skipped_ns: u64,
    pub busy_ns: u64,
    pub declined: Declined,
    pub pauses: Histogram,
    pub cross_host_pauses: Histogram,
}

impl WarpCounts {
    pub fn of(record: &Record) -> Self {
        let Record { clock_ns, warps, skipped_ns, busy_ns, declined, .. } = *record;
        let (pauses, cross_host_pauses) = (record.pauses.clone(), record.cross_host_pauses.clone());
        Self { clock_ns, warps, skipped_ns, busy_ns, declined, pauses, cross_host_pauses }
    }

    /// Those that no other cluster's record answers for.
    pub fn own(record: &Record) -> Self {
        let (mut own, others) = (Self::of(record), &*record.counted_elsewhere);
        own.combine(others, u64::saturating_sub, u64::saturating_sub);
        own.pauses.take_out(&others.pauses);
        own.cross_host_pauses.take_out(&others.cross_host_pauses);
        own
    }

    /// Joins those of another shard.
    pub(crate) fn merge(&mut self, other: &Self) {
        self.combine(other, u64::max, u64::saturating_add);
        self.pauses.merge(&other.pauses);
        self.cross_host_pauses.merge(&other.cross_host_pauses);
    }

    /// Each shard has the `whole` of some figures, and a `share` of the others.
    fn combine(&mut self, other: &Self, whole: fn(u64, u64) -> u64, share: fn(u64, u64) -> u64) {
        self.clock_ns = whole(self.clock_ns, other.clock_ns);
        self.warps = whole(self.warps, other.warps);
        self.skipped_ns = whole(self.skipped_ns, other.skipped_ns);
        self.busy_ns = share(self.busy_ns, other.busy_ns);
        self.declined.combine(other.declined, share);
    }
}
