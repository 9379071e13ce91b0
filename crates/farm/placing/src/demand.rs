//! The room that a cluster takes.

use crate::Size;

/// What a cluster, or a shard of one, is expected to use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    pub cores: f64,
    /// With more than one, each shard counts as using so many cores while it uses any.
    pub claimed_cores: usize,
    pub memory_bytes: u64,
    pub processes: u64,
    pub members: usize,
    /// For a base run, the memory of one branch. A machine keeps that free once, for all its base runs, so they cannot
    /// fill it.
    pub branch_bytes: u64,
}

impl Demand {
    /// Each shard needs as much of a core as the whole. They take turns, and one that finds its core taken makes all wait.
    pub fn share(self, parts: usize) -> Self {
        Self {
            cores: self.with_claims(self.cores.min(1.0)),
            claimed_cores: self.claimed_cores,
            memory_bytes: self.memory_bytes / parts as u64,
            processes: self.processes.div_ceil(parts as u64),
            members: self.members.div_ceil(parts),
            branch_bytes: self.branch_bytes / parts as u64,
        }
    }

    /// What a shard counts for that is busy for this share of the time.
    pub fn with_claims(self, cores: f64) -> f64 {
        if self.claimed_cores > 1 && cores > 0.0 { self.claimed_cores as f64 } else { cores }
    }

    /// What one of so many shards needs of a core, if it has been busy for this share of the time.
    pub fn cores_of_part(busy_cores: f64, parts: usize) -> f64 {
        Self { cores: busy_cores * parts as f64, ..Self::default() }.share(parts).cores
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
