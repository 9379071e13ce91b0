//! What one host has measured. A cluster's figures are the sums of its hosts'.

use lockstep_record::{Declined, Histogram};

/// Why idle time passed without a warp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Decline {
    /// Another member was computing.
    Busy,
    /// A packet was in flight.
    Message,
    /// A guest's disk flush was in flight.
    Disk,
    /// An outside client had a hold.
    Hold,
    /// The next event was within the base latency.
    Short,
    /// A warp log was full.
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
    /// The cluster time that passed while this host had the token, apart from warps: some member was computing,
    pub busy_ns: u64,
    /// all waited while a packet was in flight,
    pub transit_ns: u64,
    /// The beginnings of flights, which some host had already counted as computing or as short gaps.
    pub late_transit_ns: u64,
    /// all waited for something else within the base latency,
    pub short_gap_ns: u64,
    /// or all were idle and time passed at the real rate.
    pub paced_ns: u64,
    /// How many idle spells met each reason.
    pub declined: Declined,
    /// For every warp, the real time from the last member going idle to the next one running.
    pub pauses: Histogram,
    /// The same for those warps that had to wait for a message between hosts.
    pub cross_host_pauses: Histogram,
}
