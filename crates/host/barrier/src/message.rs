//! What hosts send each other. Each pair needs one ordered, lossless stream.

use crate::{Packet, Warp};
use serde::{Deserialize, Serialize};

/// All that one host has for another after a step. Its contents are the barrier's own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The sender's reading.
    pub(crate) now_ns: u64,
    /// The highest limit that the sender knows of. It holds for every host.
    pub(crate) limit_ns: u64,
    pub(crate) round: Round,
    /// Every host has logged the warps up to this one.
    pub(crate) common_seq: u64,
    /// The warps that the receiver may lack.
    pub(crate) warps: Vec<Warp>,
    pub(crate) reports: Vec<Report>,
    pub(crate) calls: Vec<Call>,
    pub(crate) timing: Timing,
}

/// One host's spell as the decider. Each pass of the token starts the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Round {
    pub number: u64,
    pub decider: usize,
}

/// Something that ends its receiver's vote. Both ends count these.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Call {
    Packet(Packet),
    Release,
    /// The right to decide, with the schedule unless the receiver has this version of it.
    Token(Option<Schedule>),
    /// A wish for a stop, on its way to the decider.
    Ask(Stop),
    Stopped(Stop),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stop {
    pub at_ns: u64,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// The stops to come, earliest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Schedule {
    pub version: u64,
    pub stops: Vec<Stop>,
}

/// A host's account of itself, for the decider.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub host: usize,
    pub version: u64,
    pub now_ns: u64,
    pub seq: u64,
    pub stance: Stance,
    /// How many stops the host is ready to go on from.
    pub stops_passed: u64,
    /// Its traffic with each host.
    pub links: Vec<Link>,
    /// When it last had a reason not to warp, on the real clock of whoever holds the report.
    pub free_since_real_ns: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Stance {
    #[default]
    Running,
    /// Idle, with its clock held and no guest running until a [`Call`] comes.
    Voted { deadline_ns: u64 },
    /// Still bound by a vote, but it has work from outside and wants a release.
    Waiting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Link {
    pub sent: u64,
    pub received: u64,
    /// The other host's reading in the last call received, so no later call is from before it.
    pub heard_ns: u64,
}

/// Real times on the sender's clock. They serve measurement, and no promise rests on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Timing {
    pub sent_real_ns: i64,
    /// The least difference seen between arrival and sending, for messages the other way.
    pub least_transit_ns: Option<i64>,
    /// A warp's pause began then, and no member has run since.
    pub paused_since_real_ns: Option<i64>,
}
