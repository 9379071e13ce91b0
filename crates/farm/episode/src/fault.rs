//! Resolved faults.

use crate::Signal;
use serde::{Deserialize, Serialize};

/// An action at a cluster time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_ns: u64,
    pub action: Action,
    /// The episode can pass though it ended before this fault. The undoing of a drawn fault is optional.
    #[serde(default)]
    pub optional: bool,
    /// A caller asked for it in the run that this replays, so the verdict did not wait for it.
    #[serde(default)]
    pub by_caller: bool,
}

/// What a fault does. Members are given by index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// A power loss.
    Kill {
        member: u16,
        /// Drop all writes that Linux has not yet written back, or keep them all. Without it, the seed chooses.
        lose_unsynced: Option<bool>,
    },
    /// A power loss if the member is on, then a boot on the same disk.
    Restart {
        member: u16,
        lose_unsynced: Option<bool>,
    },
    Freeze {
        member: u16,
    },
    Thaw {
        member: u16,
    },
    /// Replaces any earlier partition. Members that share a side reach each other, and members on none reach all.
    Partition {
        sides: Vec<Vec<u16>>,
        /// Lose only what a side sends to the sides after it.
        #[serde(default)]
        one_way: bool,
        /// Lose only TCP and UDP packets from or to this port.
        #[serde(default)]
        port: Option<u16>,
    },
    /// Ends the partition. Link settings stay.
    Heal,
    /// Replaces one direction's conditions.
    Link {
        from: u16,
        to: u16,
        latency_ns: u64,
        /// The share of packets that are dropped, from 0 to 1.
        loss: f64,
        /// Each packet takes up to this much longer, so packets may pass each other.
        #[serde(default)]
        jitter_ns: u64,
        /// The share of packets that arrive twice, from 0 to 1.
        #[serde(default)]
        duplicate: f64,
        /// Without it, there is no limit.
        #[serde(default)]
        bits_per_second: Option<u64>,
    },
    /// Replaces the conditions of the member's disk.
    Disk {
        member: u16,
        /// Each flush takes this long.
        flush_ns: u64,
        /// Whatever needs more room gets `ENOSPC`.
        #[serde(default)]
        full: bool,
        /// The share of writes and flushes that get `EIO`, from 0 to 1.
        #[serde(default)]
        fail: f64,
    },
    /// Kills the member's processes. Its kernel stays up, so peers get resets and no write is lost.
    Crash {
        member: u16,
    },
    /// Kills the member's processes if it has any, and starts its command again.
    Relaunch {
        member: u16,
    },
    /// Steps the member's date forward. Steps add up.
    Clock {
        member: u16,
        ahead_ns: u64,
    },
    /// Makes the member's CPU this many times slower than usual. 1 ends that.
    Throttle {
        member: u16,
        by: f64,
    },
    /// Signals each of the member's processes of this name, in any namespace.
    Signal {
        member: u16,
        process: String,
        signal: Signal,
    },
}

impl Fault {
    /// A fault that must happen for the episode to pass.
    pub fn new(at_ns: u64, action: Action) -> Self {
        Self { at_ns, action, optional: false, by_caller: false }
    }

    /// One that a sweep or a search drew. Neither can know whether a process of some name runs on a member by then.
    pub fn drawn(at_ns: u64, action: Action) -> Self {
        Self { optional: matches!(action, Action::Signal { .. }), ..Self::new(at_ns, action) }
    }

    /// Whether a verdict that comes before it is no pass.
    pub fn is_awaited(&self) -> bool {
        !self.optional && !self.by_caller
    }
}

impl Action {
    /// A link with this latency, and nothing wrong with it.
    pub fn sound_link(from: u16, to: u16, latency_ns: u64) -> Self {
        Self::Link { from, to, latency_ns, loss: 0.0, jitter_ns: 0, duplicate: 0.0, bits_per_second: None }
    }

    /// Its key in an episode file.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Kill { .. } => "kill",
            Self::Restart { .. } => "restart",
            Self::Freeze { .. } => "freeze",
            Self::Thaw { .. } => "thaw",
            Self::Partition { .. } => "partition",
            Self::Heal => "heal",
            Self::Link { .. } => "link",
            Self::Disk { .. } => "disk",
            Self::Crash { .. } => "crash",
            Self::Relaunch { .. } => "relaunch",
            Self::Clock { .. } => "clock",
            Self::Throttle { .. } => "throttle",
            Self::Signal { .. } => "signal",
        }
    }

    /// The member that it acts on, unless it acts on the network.
    pub fn member(&self) -> Option<u16> {
        match *self {
            Self::Kill { member, .. }
            | Self::Restart { member, .. }
            | Self::Freeze { member }
            | Self::Thaw { member }
            | Self::Disk { member, .. }
            | Self::Crash { member }
            | Self::Relaunch { member }
            | Self::Clock { member, .. }
            | Self::Signal { member, .. }
            | Self::Throttle { member, .. } => Some(member),
            Self::Partition { .. } | Self::Heal | Self::Link { .. } => None,
        }
    }

    /// Every member that it names.
    pub fn members(&self) -> Vec<u16> {
        match self {
            Self::Partition { sides, .. } => sides.concat(),
            Self::Link { from, to, .. } => vec![*from, *to],
            _ => Vec::from_iter(self.member()),
        }
    }

    /// Makes two members change places.
    pub fn swap(&mut self, one: u16, other: u16) {
        let named = match self {
            Self::Kill { member, .. }
            | Self::Restart { member, .. }
            | Self::Freeze { member }
            | Self::Thaw { member }
            | Self::Disk { member, .. }
            | Self::Crash { member }
            | Self::Relaunch { member }
            | Self::Clock { member, .. }
            | Self::Signal { member, .. }
            | Self::Throttle { member, .. } => vec![member],
            Self::Partition { sides, .. } => sides.iter_mut().flatten().collect(),
            Self::Link { from, to, .. } => vec![from, to],
            Self::Heal => Vec::new(),
        };
        for member in named.into_iter().filter(|member| [one, other].contains(member)) {
            *member = if *member == one { other } else { one };
        }
    }

    /// The action that ends this one, if it lasts. `latency_ns` is the episode's.
    pub fn undoing(&self, latency_ns: u64) -> Option<Self> {
        let undoing = match *self {
            Self::Kill { member, .. } => Self::Restart { member, lose_unsynced: None },
            Self::Crash { member } => Self::Relaunch { member },
            Self::Freeze { member } => Self::Thaw { member },
            Self::Partition { .. } => Self::Heal,
            Self::Link { from, to, .. } => Self::sound_link(from, to, latency_ns),
            Self::Disk { member, .. } => Self::Disk { member, flush_ns: 0, full: false, fail: 0.0 },
            Self::Throttle { member, .. } => Self::Throttle { member, by: 1.0 },
            Self::Signal { member, ref process, signal } => {
                return (signal == Signal::STOP).then(|| Self::Signal {
                    member,
                    process: process.clone(),
                    signal: Signal::CONT,
                });
            }
            Self::Restart { .. } | Self::Relaunch { .. } | Self::Thaw { .. } | Self::Heal | Self::Clock { .. } => {
                return None;
            }
        };
        (undoing != *self).then_some(undoing)
    }

    /// Whether both set the same thing, so that the later one would replace or end the earlier.
    pub fn clashes_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Partition { .. } | Self::Heal, Self::Partition { .. } | Self::Heal) => true,
            (Self::Link { .. }, Self::Link { .. })
            | (Self::Disk { .. }, Self::Disk { .. })
            | (Self::Throttle { .. }, Self::Throttle { .. }) => self.members() == other.members(),
            (Self::Signal { member, process, .. }, Self::Signal { member: other, process: others, .. }) => {
                (member, process) == (other, others)
            }
            _ => self.stops_or_starts() && other.stops_or_starts() && self.member() == other.member(),
        }
    }

    fn stops_or_starts(&self) -> bool {
        self.member().is_some() && !matches!(self, Self::Disk { .. } | Self::Throttle { .. } | Self::Clock { .. })
    }

    /// Whether this action ends an earlier one. `latency_ns` is the episode's.
    pub fn undoes(&self, earlier: &Self, latency_ns: u64) -> bool {
        match (self, earlier) {
            (Self::Restart { member, .. }, Self::Kill { member: other, .. } | Self::Crash { member: other }) => {
                member == other
            }
            _ => earlier.undoing(latency_ns).as_ref() == Some(self),
        }
    }
}
