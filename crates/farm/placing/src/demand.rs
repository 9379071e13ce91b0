//! The room that a cluster takes.

use crate::Size;

/// What a cluster, or a part of one, is expected to use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    pub cores: f64,
    pub memory_bytes: u64,
    pub processes: u64,
    pub members: usize,
    /// For a trunk, the memory of one branch. A machine keeps that free once, for all its trunks, so they cannot fill it.
    pub branch_bytes: u64,
}

impl Demand {
    pub fn share(self, parts: usize) -> Self {
        Self {
            cores: self.cores / parts as f64,
            memory_bytes: self.memory_bytes / parts as u64,
            processes: self.processes.div_ceil(parts as u64),
            members: self.members.div_ceil(parts),
            branch_bytes: self.branch_bytes / parts as u64,
        }
    }

    /// A share of it, with no room to grow.
    pub(crate) fn least_share(self, size: Size, parts: usize) -> Self {
        Self { memory_bytes: self.memory_bytes.min(size.seen_bytes), branch_bytes: 0, ..self }.share(parts)
    }

    /// The same, but at least as large as something that has been measured.
    pub fn at_least(self, size: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.max(size.memory_bytes),
            processes: self.processes.max(size.processes),
            ..self
        }
    }

    pub(crate) fn descriptors(self) -> u64 {
        lockstep_api::link::descriptors_of_part(self.members as u64)
    }
}
