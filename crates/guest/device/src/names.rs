//! Faults of names and addresses, as a kernel is told of them.

use alloc::vec::Vec;
use core::net::Ipv4Addr;
use serde::{Deserialize, Serialize};

/// Each address that the episode gave and that a member has left, with the one that it has in its place.
pub type Moves = Vec<(Ipv4Addr, Ipv4Addr)>;

/// What the name server knows beyond what the episode says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub moves: Moves,
    /// The services that have stopped.
    pub absent: Vec<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupFault {
    pub delay_ns: u64,
    /// The response code of every answer, unless it is zero.
    pub error_code: u8,
    pub drops: bool,
    pub is_stale: bool,
}

/// What a fault has done to an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookupFlaw {
    Delay,
    Error,
    /// It differs from the true one.
    Stale,
}
