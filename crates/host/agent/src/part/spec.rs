//! What a shard is asked to run, and how that maps to its world's [`Plan`].

use crate::Replay;
use lockstep_episode::{Episode, Member};
use lockstep_world::{PeerHost, Plan};
use std::{path::PathBuf, sync::Arc};

/// One host's share of a cluster.
#[derive(Clone, Debug)]
pub struct PartSpec {
    /// The same on all shards, and never used again, even for another attempt at the episode.
    pub cluster: String,
    /// Every source of this shard's members is `Local`, and an image is an unpacked root folder, with its command,
    /// environment and working folder already laid into the member. They must outlive the shard and its copies.
    pub episode: Episode,
    /// Its members as they were submitted, for the episode that goes with the recording.
    pub submitted: Vec<Member>,
    /// What the episode follows, if it is a replay.
    pub replay: Option<Arc<Replay>>,
    /// Every shard's host. It may be empty if there is only one shard.
    pub hosts: Vec<PeerHost>,
    /// This shard's position in `hosts`.
    pub part: u16,
    /// Each member's shard.
    pub placement: Vec<u16>,
    /// The date at cluster time zero, from the Unix epoch. The same on all shards.
    pub epoch_ns: u64,
    /// Pause at this cluster time. The same on all shards.
    pub until_ns: Option<u64>,
    /// Clients may ask for faults, so disks must be ready to lose unflushed writes. The same on all shards.
    pub steered: bool,
    /// For a base run that other episodes may share: the seed from which its branches derive theirs, whatever it booted with.
    pub own_seed: Option<u64>,
    /// A folder, made if need be, for the files that [`lockstep_record`] lists and the warp log. The caller removes it.
    pub folder: PathBuf,
}

impl PartSpec {
    /// What would ask for the shard that has this plan, but for its name and folder.
    pub(super) fn of(plan: &Plan, submitted: Vec<Member>) -> Self {
        let Plan { episode, hosts, part, epoch_ns, steered, own_seed, .. } = plan.clone();
        let ((cluster, replay, until_ns, folder), placement) = (Default::default(), plan.placement());
        Self {
            cluster,
            episode,
            submitted,
            replay,
            hosts,
            part,
            placement,
            epoch_ns,
            until_ns,
            steered,
            own_seed,
            folder,
        }
    }

    /// A snapshot's plan, on these hosts. All that can be derived is derived anew.
    pub(super) fn place(&self, saved: &Plan) -> Result<Plan, String> {
        saved.episode.check_rules().map_err(|invalid| invalid.to_string())?;
        if saved.episode.member_names() != self.episode.member_names() || saved.cpus.len() != self.placement.len() {
            return Err("it is of an episode with other members".to_owned());
        }
        if (saved.part, saved.placement()) != (self.part, self.placement.clone()) {
            return Err("its members were spread over hosts in another way".to_owned());
        }
        let (episode, hosts) = (saved.episode.clone(), self.hosts.clone());
        let new = Plan::new(episode, hosts, self.part, &self.placement, saved.epoch_ns, saved.steered);
        Ok(Plan { own_seed: saved.own_seed, cpus: saved.cpus.clone(), ..new })
    }
}
