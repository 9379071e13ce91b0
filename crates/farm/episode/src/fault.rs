//! Resolved faults.

use serde::{Deserialize, Serialize};

/// An action at a cluster time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Fault {
    pub at_ns: u64,
    pub action: Action,
}

/// What a fault does. Members are given by index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Power off.
    Kill {
        member: u16,
        lose_unsynced: bool,
    },
    /// Power off if on, then boot on the same disk.
    Restart {
        member: u16,
        lose_unsynced: bool,
    },
    Freeze {
        member: u16,
    },
    Thaw {
        member: u16,
    },
    /// Replaces any earlier partition. No member is on two sides, and members on none reach all.
    Partition {
        sides: Vec<Vec<u16>>,
    },
    /// Ends the partition. Link settings stay.
    Heal,
    /// Replaces one direction's conditions. `loss` is from 0 to 1.
    Link {
        from: u16,
        to: u16,
        latency_ns: u64,
        loss: f64,
    },
    /// Each of the member's flushes takes this long.
    Disk {
        member: u16,
        flush_ns: u64,
    },
}
