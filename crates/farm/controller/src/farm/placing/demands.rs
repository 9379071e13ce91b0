//! What episodes have been measured to use, so that the next of a kind is admitted on more than a guess.

use super::Demand;
use lockstep_episode::{Episode, limits::DEFAULT_MEMORY_BYTES};
use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

/// What a member is taken to need until its episode has been measured.
const FIRST_MEMBER_BYTES: u64 = 32 << 20;
/// Booting costs something however idle the cluster will be, so this paces a flood of idle ones.
const LEAST_STARTING_CORES: f64 = 0.02;
/// Past this, all is forgotten and learnt again.
const MAX_KINDS: usize = 100_000;

/// Episodes are of one kind if they run the same members in the same way, whatever their names and faults.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Kind(u64);

impl Kind {
    pub fn of(episode: &Episode) -> Self {
        let bytes = lockstep_api::link::encode(&(&episode.members, episode.warp, episode.spread));
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes))
    }
}

#[derive(Default)]
pub struct Demands(HashMap<Kind, Demand>);

/// A cluster keeps at most one core busy while it is on one host, and about one when it is spread.
pub fn first_guess(episode: &Episode) -> Demand {
    let memory_bytes = episode.members.iter().map(|member| member.memory_bytes.min(FIRST_MEMBER_BYTES)).sum();
    Demand { cores: 1.0, memory_bytes, processes: 2 * episode.members.len() as u64, members: episode.members.len() }
}

impl Demands {
    pub fn expected(&self, episode: &Episode) -> Demand {
        self.expected_of(Kind::of(episode), episode)
    }

    /// The same, for an episode whose kind is known.
    pub fn expected_of(&self, kind: Kind, episode: &Episode) -> Demand {
        let demand = self.0.get(&kind).copied().unwrap_or_else(|| first_guess(episode));
        Demand { cores: demand.cores.max(LEAST_STARTING_CORES), ..demand }
    }

    /// The most memory that an episode has been seen to use, or else what it asks for. The default cap asks for nothing.
    pub fn size_bytes(&self, episode: &Episode) -> u64 {
        let asked = |cap| if cap == DEFAULT_MEMORY_BYTES { FIRST_MEMBER_BYTES } else { cap };
        let caps = || episode.members.iter().map(|member| asked(member.memory_bytes)).sum();
        self.0.get(&Kind::of(episode)).map_or_else(caps, |known| known.memory_bytes)
    }

    pub fn learn(&mut self, kind: Kind, measured: Demand) {
        if self.0.len() >= MAX_KINDS {
            self.0.clear();
        }
        let known = self.0.entry(kind).or_insert(measured);
        // It rises faster than it falls, since a cluster that waits for a stalled peer looks idle.
        let weight = if measured.cores > known.cores { 0.3 } else { 0.1 };
        known.cores += (measured.cores - known.cores) * weight;
        *known = known.at_least(measured);
    }
}
