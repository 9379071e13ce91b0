//! What a barrier and its owner tell each other.

use lockstep_device::NEVER;
use serde::{Deserialize, Serialize};

/// A point in a cluster's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub now_ns: u64,
    /// How many warps there have been.
    pub seq: u64,
    /// The sum of those warps.
    pub offset_ns: u64,
}

/// One warp, the same on every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Warp {
    pub seq: u64,
    pub from_ns: u64,
    pub to_ns: u64,
}

impl Position {
    /// The position after `warp`, unless it is out of sequence or would turn the clock back.
    pub fn after(self, warp: Warp) -> Option<Self> {
        let follows = Some(warp.seq) == self.seq.checked_add(1) && self.now_ns <= warp.from_ns;
        let gap_ns = warp.to_ns.checked_sub(warp.from_ns).filter(|&gap_ns| follows && gap_ns > 0)?;
        Some(Self { now_ns: warp.to_ns, seq: warp.seq, offset_ns: self.offset_ns.checked_add(gap_ns)? })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// This host's index among the cluster's hosts.
    pub host: usize,
    pub hosts: usize,
    /// Without warps, idle time passes at the real rate.
    pub warps: bool,
    /// What a member does reaches no other for this long. It is at least the base latency.
    pub lookahead_ns: u64,
    /// Every warp is flushed to disk before a guest runs, so guests get no loans.
    pub flush_before_resume: bool,
    /// Zero for a new cluster, and the source's position for a fork.
    pub start: Position,
}

/// A set of members, which may seem to hold more than were put in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members(u64);

impl Members {
    pub fn insert(&mut self, member: u16) {
        self.0 |= 1 << (member % 64);
    }

    pub(crate) fn may_hold(self, member: u16) -> bool {
        self.0 >> (member % 64) & 1 != 0
    }
}

/// The state of this host's members. To the token's holder, it is the host's vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Local {
    /// Nothing happens here before this time, unless a packet comes.
    pub due_ns: u64,
    /// That time is a timer's which a quiet acknowledgement may cancel.
    pub due_may_lapse: bool,
    /// The members that a quiet acknowledgement could make do something.
    pub awaiting: Members,
    /// Some member is known to compute until then.
    pub busy_until_ns: u64,
    /// Some packet is on its way until then. It may wake nobody, and no warp may pass it all the same.
    pub flight_until_ns: u64,
    /// An outside client has input for a member. It needs a time, which only a host that [is
    /// awake](crate::Barrier::is_awake) can give.
    pub has_input: bool,
    /// A guest's disk flush is in flight.
    pub flushing: bool,
    /// An outside client has a hold, or wants one.
    pub held: bool,
    /// The warp log has no room.
    pub log_full: bool,
    /// This host is not ready to go on from the last stop.
    pub paused: bool,
}

impl Default for Local {
    fn default() -> Self {
        Self {
            due_ns: NEVER,
            due_may_lapse: false,
            awaiting: Members::default(),
            busy_until_ns: 0,
            flight_until_ns: 0,
            has_input: false,
            flushing: false,
            held: false,
            log_full: false,
            paused: false,
        }
    }
}

/// A guest's packet, between members on different hosts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packet {
    pub from: u16,
    pub to: u16,
    /// It is in flight for one base latency before this, and until then it waits as under a timer.
    pub arrival_ns: u64,
    /// It is a quiet acknowledgement.
    pub is_quiet: bool,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// A time at which the whole cluster is to stand still.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stop {
    pub at_ns: u64,
    /// Of stops at one time, the lowest comes first. Equal ones come in the order asked for.
    pub rank: u32,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

impl Stop {
    /// The rank of a stop that has no time of its own, and comes as soon as it can.
    pub const AT_ONCE: u32 = u32::MAX;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A packet from another host, whose time may be still to come. That of a quiet one may be long past.
    Packet(Packet),
    /// This must be logged before any guest runs or any message is sent.
    Warp(Warp),
    /// All that comes before this time has happened on every host, and every packet is at its receiver's host.
    /// All hosts see stops in one order. Time goes on once each of them has stepped with [`Local::paused`] clear.
    Stopped(Stop),
}

/// A peer sent what no correct peer would. The cluster cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer broke the barrier protocol: {0}")]
pub struct Violation(pub &'static str);
