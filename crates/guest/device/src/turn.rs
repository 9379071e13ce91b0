//! What a turn is for, and how it ended. All times are cluster time unless they say "host".

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A time that is never reached.
pub const NEVER: u64 = u64::MAX;

/// The least time that a packet takes between members. An idle gap this short passes without a warp.
pub const BASE_LATENCY_NS: u64 = 250_000;

/// What a member does with its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum TurnKind {
    /// It runs as far as the window lets it, and hands the turn on.
    Running,
    /// The cluster is at a stop. It comes to the window's limit and obeys the agent's messages, and no program runs.
    Still,
    /// It only empties its inbox and fills its outbox, for messages that did not fit at once.
    Exchange,
}

/// What a quiet TCP acknowledgement would do to a member, until it is due.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct QuietAcks(u8);

impl QuietAcks {
    /// Anything, as another packet might.
    pub const AWAITED: Self = Self(0);
    /// At most it makes the member due later. That is worth a turn, which can come at any time before it is due.
    pub const MAY_CANCEL: Self = Self(1);
    /// Nothing that it could not do when the member wakes anyway.
    pub const CAN_WAIT: Self = Self(2);
}

/// How a member's latest turn left it. The counts are from its launch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Yield {
    /// Its reading.
    pub now_ns: u64,
    /// It does nothing before this time, unless a message comes.
    pub due_ns: u64,
    /// Its threads compute until then.
    pub busy_until_ns: u64,
    /// The time for which its threads have had its CPU.
    pub busy_ns: u64,
    /// The host's CPU time that it has used, without hand-offs.
    pub used_ns: u64,
    pub turns: u64,
    /// The warps that it made itself.
    pub warps: u64,
    pub flushes: u64,
    /// It has collected its letters of this window that have a lower number.
    pub collected: u64,
    /// How many host processes it has. Zero after a panic.
    pub processes: u32,
    /// Nonzero while a slow flush is in flight.
    pub flushing: u8,
    pub quiet_acks: QuietAcks,
    /// Nonzero if it has messages that did not fit its outbox.
    pub has_more: u8,
    /// Nonzero if `rdtsc` does not trap in the process that it ended in.
    pub has_counter: u8,
}
