//! The terms of one turn. All times are cluster time unless they say "host".

use serde::{Deserialize, Serialize};

/// A time that is never reached.
pub const NEVER: u64 = u64::MAX;

/// During a grace the clock is held this far short of its limit, and each reading adds a
/// nanosecond, so that readings still rise. A limit nearer than this cuts the grace short.
pub const CREEP_NS: u64 = 2_000;

/// The agent's permission to run.
///
/// The guest's clock reads `start_ns` when it wakes and then runs at the stock rate, for
/// `lease_ns` at most and never past `limit_ns`. With `limit_ns <= start_ns` the kernel
/// handles its inbox, and no program runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub start_ns: u64,
    pub limit_ns: u64,
    /// The most real time that this turn adds to the clock.
    pub lease_ns: u64,
    /// Real time for which programs may run on once the clock is held at its limit,
    /// so that a short burst finishes in one turn.
    pub grace_ns: u64,
    /// Sending a packet lowers the limit to this far past the moment it was sent.
    pub packet_lag_ns: u64,
    /// The loan: an idle guest may warp to a timer of its own that is due before this time.
    /// Zero lends nothing. A packet, a flush or a fault request ends the loan.
    pub loan_until_ns: u64,
    /// How late a loaned warp may make a timer, to serve later ones with it.
    pub slack_ns: u64,
    /// The guest waits out a gap shorter than this in place of warping.
    pub least_gap_ns: u64,
    /// The `seq` of the next warp. Loaned warps fill the warp page from `first_slot`.
    pub next_seq: u64,
    /// The sum of all warps so far.
    pub offset_ns: u64,
    /// The member's place in the relay. After this turn it waits at that bell.
    pub seat: Option<u16>,
    /// The turn may be handed on, and goes back by the agent's bell.
    pub relays: bool,
    /// The first slot of the warp page that this turn may fill.
    pub first_slot: u32,
    /// The host's time at which the member that handed this turn on went idle.
    pub idle_since_host_ns: Option<u64>,
}

/// How a turn ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Yield {
    /// The last reading of the clock. No reading in the turn was higher.
    pub now_ns: u64,
    /// The run queue is empty and the inbox has been handled.
    pub idle: bool,
    /// The earliest armed timer, or [`NEVER`].
    pub deadline_ns: u64,
    /// The latest timer within `slack_ns` of the earliest one.
    pub slack_deadline_ns: u64,
    /// How many records of the warp page this turn filled.
    pub warps: u32,
    /// The guest's own sum of all warps.
    pub offset_ns: u64,
    /// Cluster time in this turn for which the run queue was empty, warps included.
    pub idle_ns: u64,
    /// The host's `CLOCK_MONOTONIC` when the guest woke.
    pub host_woke_ns: u64,
    /// The host's `CLOCK_MONOTONIC` at `now_ns`.
    pub host_yielded_ns: u64,
    /// How many host processes the member has.
    pub processes: u32,
    /// It waits at its seat's bell.
    pub seated: bool,
}
