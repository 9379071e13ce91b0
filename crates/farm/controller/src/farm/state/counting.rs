//! Keeps the plan up to date. A shard is counted again when its cluster has changed or its host has reported on it.
//! The host's shards are then added up anew, since subtracting would drift, and cannot undo a maximum.

use super::{
    cluster::{Cluster, Origin, Part, Standing},
    farm::Farm,
    host::Host,
    plan::{Counted, Plan},
    table::Removed,
};
use lockstep_api::ClusterId;
use lockstep_placing::{Demand, Room, Usage};
use std::{collections::BTreeSet, mem::take};

/// A cluster that is handing in its output leaves its core to the next, but not wholly, or short episodes would
/// outrun the object store without end.
const ENDING_CORES: f64 = 0.25;

/// A cluster that waits for a timer or a peer is still at work, and will free its room in time.
const LEAST_WORKING_CORES: f64 = 1e-6;

impl Farm {
    /// The room that is left now. What was taken from it before is given back, unless a cluster has been added for it.
    pub fn plan(&mut self) -> &mut Plan {
        self.plan.room.end_round();
        let mut hosts = self.take_changed_hosts();
        let stale = BTreeSet::from_iter(self.plan.backlog.take(self.demands.revision(), self.plan.names.len()));
        let (removed, changed) = self.clusters.take_changes();
        for Removed { id, origin, hosts: names, has_branches } in removed {
            for name in names {
                hosts.extend(
                    self.plan.index(&name).inspect(|host| self.plan.parts[*host].retain(|part| part.cluster != id)),
                );
            }
            self.agenda.teams.insert(origin.team());
            if let Origin::Batch { batch, slot } = origin {
                self.plan.set_running(&batch, id, false);
                self.agenda.add(&batch, has_branches.then_some(slot));
            }
        }
        for (id, cluster) in changed.into_iter().filter_map(|id| Some((id, self.clusters.get(&id)?))) {
            for Part { host: name, .. } in &cluster.parts {
                let Some(host) = self.plan.index(name) else { continue };
                let (part, parts) = (self.count(id, cluster, name), &mut self.plan.parts[host]);
                match parts.binary_search_by_key(&id, |part| part.cluster) {
                    Ok(place) => parts[place] = part,
                    Err(place) => parts.insert(place, part),
                }
                hosts.insert(host);
            }
            self.agenda.teams.insert(cluster.origin.team());
            let is_running = !self.is_at_ease(id, cluster);
            let has_branches = !cluster.episode.branches.is_empty();
            if let Origin::Batch { batch, slot } = &cluster.origin
                && (self.plan.set_running(batch, id, is_running) || has_branches)
            {
                self.agenda.add(batch, has_branches.then_some(*slot));
            }
        }
        for (name, ids) in self.clusters.take_reports() {
            let Some(host) = self.plan.index(&name) else { continue };
            for id in ids {
                if let Ok(place) = self.plan.parts[host].binary_search_by_key(&id, |part| part.cluster) {
                    self.plan.parts[host][place] = self.count(id, &self.clusters[&id], &name);
                }
            }
            hosts.insert(host);
        }
        for &host in &stale {
            self.plan.parts[host] = self.count_all(&self.plan.names[host]);
        }
        hosts.union(&stale).for_each(|host| self.add_up(*host));
        &mut self.plan
    }

    /// Hosts are numbered in the order of their names, so a name that comes or goes renumbers them.
    fn take_changed_hosts(&mut self) -> BTreeSet<usize> {
        let (changed, plan) = (self.hosts.take_changed(), &mut self.plan);
        if changed.iter().any(|name| self.hosts.contains_key(name) != plan.index(name).is_some()) {
            let mut old = take(&mut plan.parts);
            let kept =
                |name| plan.index(name).map(|host| (plan.room.get(host).1, take(&mut old[host]))).unwrap_or_default();
            let (usages, parts): (Vec<_>, _) = self.hosts.keys().map(String::as_str).map(kept).unzip();
            (plan.room, plan.parts) = (Room::new(self.hosts.values().map(Host::offer).zip(usages)), parts);
            plan.names = self.hosts.keys().cloned().collect();
        }
        changed.iter().filter_map(|name| plan.index(name)).collect()
    }

    fn add_up(&mut self, host: usize) {
        let parts = &self.plan.parts[host];
        for trunk in parts.iter().filter(|part| part.is_trunk) {
            if let Origin::Batch { batch, slot } = &self.clusters[&trunk.cluster].origin {
                self.agenda.add_job(batch, *slot);
            }
        }
        self.plan.room.set(
            host,
            self.hosts[&self.plan.names[host]].offer(),
            parts.iter().map(|part| &part.usage).sum(),
        );
    }

    fn count_all(&self, host: &str) -> Vec<Counted> {
        let mut parts = Vec::with_capacity(self.clusters.count_on(host));
        parts.extend(self.clusters.on(host).map(|(id, cluster)| self.count(id, cluster, host)));
        parts
    }

    fn is_replica(&self, id: ClusterId, cluster: &Cluster) -> bool {
        cluster.is_trunk() && self.replica(id).is_some()
    }

    /// Whether it is paused, and will stay so. A base run that has been told to move on will not, though its hosts have not
    /// said so yet. A batch's other clusters pause only for a moment, as a copy does until its fork is committed.
    fn is_at_ease(&self, id: ClusterId, cluster: &Cluster) -> bool {
        cluster.is_paused() && self.replica(id).map_or(cluster.batch().is_none(), |replica| replica.is_paused())
    }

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

    fn count(&self, id: ClusterId, cluster: &Cluster, host: &str) -> Counted {
        let placed = cluster.batch().map(|_| cluster.placed);
        Counted { cluster: id, is_trunk: cluster.is_trunk(), placed, usage: self.usage(id, cluster, host) }
    }

    /// What a cluster's shard takes of its host.
    fn usage(&self, id: ClusterId, cluster: &Cluster, host: &str) -> Usage {
        let mut usage = Usage::default();
        let Some(part) = cluster.part_on(host).filter(|part| part.standing != Standing::Lost) else { return usage };
        let paused = self.is_at_ease(id, cluster);
        let expected = self.outlook(cluster, self.is_replica(id, cluster), paused).share(cluster.parts.len());
        let demand = match part.has_guests() {
            true => Demand {
                cores: if paused {
                    0.0
                } else if cluster.batch().is_none() {
                    // It may never end, so it must keep no core from the queue that it does not use.
                    part.load.busy_cores.unwrap_or(expected.cores / cluster.parts.len() as f64).max(LEAST_WORKING_CORES)
                } else {
                    let measured = part.load.busy_cores.map(|busy| Demand::cores_of_part(busy, cluster.parts.len()));
                    measured.unwrap_or(expected.cores).max(LEAST_WORKING_CORES)
                },
                memory_bytes: expected.memory_bytes.saturating_sub(part.load.memory_bytes),
                processes: expected.processes.saturating_sub(part.load.processes),
                ..expected
            },
            false => Demand { cores: ENDING_CORES / cluster.parts.len() as f64, ..Demand::default() },
        };
        let demand = Demand { cores: demand.with_claims(demand.cores), ..demand };
        usage.charge(demand);
        // What an earlier leader placed counts as preparing until its hosts are heard from.
        if !part.has_guests() || cluster.is_preparing() && !cluster.inherited && !cluster.is_slow_to_start {
            usage.note_in_transit();
        }
        match cluster.batch() {
            Some(_) => usage.note_passing(part.load.memory_bytes, part.load.processes),
            None if part.has_guests() => usage.note_lasting(demand),
            None => {}
        }
        usage
    }

    /// Compares the plan with one that is made afresh, from every cluster.
    #[cfg(test)]
    pub fn check_plan(&mut self) {
        while self.plan().backlog.hosts > 0 {}
        let usage = |host: &str| {
            let ids = BTreeSet::from_iter(self.clusters.keys());
            Vec::from_iter(ids.into_iter().map(|id| self.usage(*id, &self.clusters[id], host))).iter().sum()
        };
        assert_eq!(self.plan.room, Room::new(self.hosts.iter().map(|(name, host)| (host.offer(), usage(name)))));
        let mut running = super::table::Groups::default();
        for (id, cluster) in self.clusters.iter() {
            cluster.batch().inspect(|batch| _ = running.set(batch, *id, !self.is_at_ease(*id, cluster)));
        }
        assert_eq!(self.plan.running, running);
    }
}
