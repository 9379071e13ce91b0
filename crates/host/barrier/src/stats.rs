//! What one host has measured. A cluster's figures are the sums of its hosts'.

use lockstep_record::{Declined, Histogram};

/// Why the cluster did not warp when a host's members went idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decline {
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

impl Decline {
    pub(crate) fn count_in(self, counts: &mut Declined) {
        *match self {
            Self::Busy => &mut counts.busy,
            Self::Message => &mut counts.message,
            Self::Disk => &mut counts.disk,
            Self::Hold => &mut counts.hold,
            Self::Short => &mut counts.short,
            Self::Log => &mut counts.log,
        } += 1;
    }
}

/// The number of warps and the time that they skipped are in [`Position`](crate::Position).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Cluster time in which every member was idle, warps included.
    pub idle_ns: u64,
    /// How many idle spells met each reason.
    pub declined: Declined,
    /// For every warp, the real time from the last member going idle to the next one running.
    pub pauses: Histogram,
    /// The same for those warps that had to wait for a message between hosts.
    pub cross_host_pauses: Histogram,
}
