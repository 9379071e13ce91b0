//! The room that the farm's clusters leave, for one round of placing.

use super::{
    demands::Size,
    refusal::Refusal,
    room::{Demand, Room, Urgency},
};
use crate::farm::{
    Farm,
    clusters::{Cluster, Origin, Standing},
};
use lockstep_api::ClusterId;
use lockstep_episode::Episode;
use std::collections::HashMap;

/// A cluster that is handing in its output leaves its core to the next, but not wholly, or short episodes would
/// outrun the object store without end.
const ENDING_CORES: f64 = 0.25;

/// A cluster that waits for a timer or a peer is still at work, and will free its room in time.
const LEAST_WORKING_CORES: f64 = 1e-6;

/// The room on every host, with their names in the same order.
pub struct Plan {
    room: Room,
    names: Vec<String>,
    /// How many processes each cluster has together with its copies.
    groups: HashMap<ClusterId, u64>,
    /// How many clusters each batch has at work.
    pub running: HashMap<String, usize>,
}

impl Plan {
    fn index(&self, host: &str) -> Option<usize> {
        self.names.binary_search_by(|name| name.as_str().cmp(host)).ok()
    }

    pub fn overbook(&mut self, clusters: usize) {
        self.room.overbook(clusters);
    }

    /// Whether a trunk and a branch of it would fit among their kin.
    pub fn has_room_among(&self, kin: ClusterId, host: &str, demand: Demand) -> bool {
        let processes = self.groups.get(&kin).unwrap_or(&0) + 2 * demand.processes;
        self.index(host).is_some_and(|host| self.room.fits_in_group(host, processes))
    }

    /// Takes room beside a cluster, on its hosts, if all of them have it.
    pub fn take_beside(&mut self, source: ClusterId, hosts: &[String], demand: Demand, urgency: Urgency) -> bool {
        let Some(hosts) = hosts.iter().map(|host| self.index(host)).collect::<Option<Vec<_>>>() else { return false };
        let processes = self.groups.get(&source).unwrap_or(&0) + demand.processes;
        let fits = |host: &usize| self.room.fits_in_group(*host, processes / hosts.len() as u64);
        let is_taken =
            (urgency == Urgency::Always || hosts.iter().all(fits)) && self.room.take_on(&hosts, demand, urgency);
        if is_taken {
            self.groups.insert(source, processes);
        }
        is_taken
    }

    /// How many copies of a cluster its hosts have the descriptors for, and the host that has the fewest.
    pub fn most_copies<'a>(&self, hosts: &'a [String], copy: Demand) -> (u64, &'a str) {
        let most = |host: &'a String| Some((self.room.most_parts(self.index(host)?, copy.share(hosts.len())), &**host));
        hosts.iter().filter_map(most).min().unwrap_or((u64::MAX, ""))
    }

    pub fn left_bytes(&self, host: &str) -> Option<u64> {
        Some(self.room.left_bytes(self.index(host)?))
    }

    pub fn would_starve(&self, host: &str, starved_bytes: u64) -> bool {
        self.index(host).is_some_and(|host| self.room.would_starve(host, starved_bytes))
    }

    pub fn is_all_kept(&self) -> bool {
        self.room.is_all_kept()
    }

    pub fn spread(&self, episode: &Episode, size: Size) -> usize {
        episode.spread.map_or_else(|| self.room.hosts_needed(size, episode.members.len()), usize::from)
    }

    /// Whether a cluster's next attempt can have more memory than it has outgrown.
    pub fn has_more_for(&self, episode: &Episode, size: Size) -> bool {
        self.room.has_larger(size, self.spread(episode, size))
    }

    /// Whether a host has room just now for a part of a cluster, and is not too small for it.
    pub fn takes(&self, host: &str, episode: &Episode, demand: Demand, size: Size) -> bool {
        let shape = (size, self.spread(episode, size));
        self.index(host)
            .is_some_and(|host| self.room.takes(host, demand, shape) && self.room.suits(host, demand, shape))
    }

    /// Chooses hosts. `size` decides whether a cluster that did not ask to be spread must be.
    pub fn place(
        &mut self,
        episode: &Episode,
        demand: Demand,
        size: Size,
        allowed: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>, Refusal> {
        let hosts = self.room.take(demand, (size, self.spread(episode, size)), |host| allowed(&self.names[host]))?;
        Ok(hosts.into_iter().map(|host| self.names[host].clone()).collect())
    }

    /// The same, but if the farm is full, no later cluster of this round gets the room that this one waits for.
    pub fn place_or_keep(
        &mut self,
        episode: &Episode,
        demand: Demand,
        size: Size,
        allowed: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>, Refusal> {
        let placed = self.place(episode, demand, size, &allowed);
        if placed == Err(Refusal::Full) {
            self.room.keep(demand, (size, self.spread(episode, size)), |host| allowed(&self.names[host]));
        }
        placed
    }
}

impl Farm {
    /// What a cluster may yet come to, by all that is known of its kind by now.
    fn outlook(&self, cluster: &Cluster, is_trunk: bool, is_paused: bool) -> Demand {
        if cluster.batch().is_none() {
            return cluster.expected;
        }
        let boot = self.demands.of_boot(cluster.kind, is_trunk);
        let memory_bytes = match (cluster.is_copy, cluster.size().memory_bytes) {
            _ if is_paused => 0,
            (true, 0) => cluster.expected.memory_bytes,
            (true, _) => self.demands.of_copy(cluster.kind).memory_bytes,
            (false, _) => boot.memory_bytes,
        };
        Demand { memory_bytes, branch_bytes: boot.branch_bytes, ..cluster.expected }
    }

    pub(in crate::farm) fn plan(&self) -> Plan {
        let room = Room::new(self.hosts.values().map(|host| host.offer()).collect());
        let (names, (groups, running)) = (self.hosts.keys().cloned().collect(), Default::default());
        let mut plan = Plan { room, names, groups, running };
        for (id, cluster) in &self.clusters {
            // A trunk that has been told to move on is no longer paused, though its hosts have not said so yet. A batch's
            // other clusters pause only for a moment, as a copy does until its fork is committed.
            let replica = self.replica(*id);
            let paused =
                cluster.is_paused() && replica.map_or(cluster.batch().is_none(), |replica| replica.is_paused());
            *plan.groups.entry(cluster.kin.or(cluster.source).unwrap_or(*id)).or_default() +=
                cluster.expected.at_least(cluster.size()).processes;
            let expected = self.outlook(cluster, replica.is_some(), paused).share(cluster.parts.len());
            for part in cluster.parts.iter().filter(|part| part.standing != Standing::Lost) {
                let demand = match part.has_guests() {
                    true => Demand {
                        cores: if paused {
                            0.0
                        } else {
                            part.load.busy_cores.unwrap_or(expected.cores).max(LEAST_WORKING_CORES)
                        },
                        memory_bytes: expected.memory_bytes.saturating_sub(part.load.memory_bytes),
                        processes: expected.processes.saturating_sub(part.load.processes),
                        ..expected
                    },
                    false => Demand { cores: ENDING_CORES / cluster.parts.len() as f64, ..Demand::default() },
                };
                let Some(host) = plan.index(&part.host) else { continue };
                plan.room.charge(host, demand);
                match cluster.batch() {
                    Some(_) => plan.room.note_passing(host, part.load.memory_bytes, part.load.processes),
                    None if part.has_guests() => plan.room.note_lasting(host, demand),
                    None => {}
                }
            }
            if let Origin::Batch { batch, .. } = &cluster.origin
                && !paused
            {
                *plan.running.entry(batch.clone()).or_default() += 1;
            }
        }
        plan
    }
}
