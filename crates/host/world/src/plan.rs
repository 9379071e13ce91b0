//! What a shard was asked to run, and where.

use super::footprint;
use lockstep_device::{Cpu, Date};
use lockstep_episode::{Episode, Member, Source};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// An agent that runs a shard of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHost {
    pub name: String,
    pub incarnation: u64,
    pub address: SocketAddr,
}

/// What never changes, and is the same in every copy that is not a continuation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub episode: Episode,
    /// What that takes of the agent's memory.
    pub episode_bytes: usize,
    pub names: Vec<String>,
    pub hosts: Vec<PeerHost>,
    pub part: u16,
    pub homes: Vec<Home>,
    pub epoch_ns: u64,
    pub steered: bool,
    /// The seed from which its branches derive theirs, if it may have booted with another.
    pub own_seed: Option<u64>,
    /// What each member is offered.
    pub cpus: Vec<Cpu>,
}

impl Plan {
    /// `placement` has each member's shard.
    pub fn new(
        episode: Episode,
        hosts: Vec<PeerHost>,
        part: u16,
        placement: &[u16],
        epoch_ns: u64,
        steered: bool,
    ) -> Self {
        let mut slots = 0..;
        let home = |on: &u16| match (*on == part).then(|| slots.next()).flatten() {
            Some(slot) => Home::Here { slot },
            None => Home::On { part: usize::from(*on) },
        };
        let homes = placement.iter().map(home).collect();
        let cpus = vec![Cpu::of_this_host(); placement.len()];
        let (names, episode_bytes) = (episode.member_names(), footprint::episode_bytes(&episode));
        Self { names, episode, episode_bytes, hosts, part, homes, epoch_ns, steered, own_seed: None, cpus }
    }

    pub fn slot_of(&self, member: u16) -> Option<usize> {
        match self.homes.get(usize::from(member))? {
            Home::Here { slot } => Some(*slot),
            Home::On { .. } => None,
        }
    }

    /// Each member's shard.
    pub fn placement(&self) -> Vec<u16> {
        self.homes.iter().map(|home| if let Home::On { part } = home { *part as u16 } else { self.part }).collect()
    }

    /// As a snapshot holds it: with none of this host's paths and peers.
    pub fn without_host(&self, submitted: &[Member]) -> Self {
        let mut episode = Episode { members: submitted.to_vec(), ..self.episode.clone() };
        episode.follow.iter_mut().for_each(|follow| follow.recording = Source::Stored("0".repeat(64)));
        Self { episode, hosts: Vec::new(), ..self.clone() }
    }

    /// That of a member whose clock is right.
    pub fn date(&self) -> Date {
        Date::default().set(0, self.epoch_ns)
    }

    pub fn is_spread(&self) -> bool {
        self.hosts.len() > 1
    }
}

/// Where a member runs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Home {
    Here { slot: usize },
    On { part: usize },
}
