//! What a barrier and its owner tell each other.

use lockstep_device::NEVER;
use serde::{Deserialize, Serialize};

/// How far a host's clock may run past the time that every host has confirmed.
pub const LAG_NS: u64 = 10_000_000;
/// The most that a stall of the local agent adds to the clock of a busy guest.
pub const STALL_NS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    /// The stock clock.
    Off,
    /// Warps make no timer late.
    Jump,
    /// A warp may make a timer this late, to serve later ones with it.
    Slack { late_ns: u64 },
}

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
    pub mode: Mode,
    /// Every warp is flushed to disk before a guest runs, so guests get no loans.
    pub flush_before_resume: bool,
    /// Zero for a new cluster, and the source's position for a fork.
    pub start: Position,
}

/// The state of this host's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Local {
    /// A member has something to do now, apart from timers.
    pub busy: bool,
    /// The earliest timer: of members, delayed packets, slow flushes and boots.
    pub deadline_ns: u64,
    /// In slack mode, the latest timer that is within the slack of the earliest.
    pub slack_deadline_ns: u64,
    /// A guest's disk flush is in flight.
    pub flushing: bool,
    /// An outside caller has a hold, or wants one.
    pub held: bool,
    /// The warp log has no room.
    pub log_full: bool,
    /// This host is not ready to go on from the last stop.
    pub paused: bool,
}

impl Default for Local {
    fn default() -> Self {
        Self {
            busy: false,
            deadline_ns: NEVER,
            slack_deadline_ns: 0,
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
    /// It is never delivered at an earlier reading.
    pub sent_ns: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A packet from another host is due.
    Packet(Packet),
    /// This must be logged before any guest runs or any message is sent.
    Warp(Warp),
    /// Every host reads `at_ns`, and no packet is in flight. All hosts see stops in one order.
    /// Time goes on once each of them has stepped with [`Local::paused`] clear.
    Stopped { at_ns: u64, payload: Vec<u8> },
}

/// A peer sent what no correct peer would. The cluster cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer broke the barrier protocol: {0}")]
pub struct Violation(pub &'static str);
