//! Keeps the plan up to date. A host is counted again, part by part, when it or one of its clusters has changed.

use super::{
    cluster::{Cluster, Origin, Standing},
    farm::Farm,
    plan::Plan,
    table::Removed,
};
use lockstep_api::ClusterId;
use lockstep_placing::{Demand, Room, Usage};
use std::collections::BTreeSet;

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
        hosts.extend(self.plan.backlog.take(self.demands.revision(), self.plan.names.len()));
        let (removed, changed) = self.clusters.take_changes();
        for Removed { id, origin, hosts: names } in removed {
            hosts.extend(names.iter().filter_map(|name| self.plan.index(name)));
            if let Origin::Batch { batch, slot } = origin {
                self.plan.running.set(&batch, id, false);
                self.agenda.add_job(&batch, slot);
            }
        }
        for (id, cluster) in changed.into_iter().filter_map(|id| Some((id, self.clusters.get(&id)?))) {
            hosts.extend(cluster.parts.iter().filter_map(|part| self.plan.index(&part.host)));
            let is_running = !self.is_at_ease(id, cluster);
            if let Origin::Batch { batch, slot } = &cluster.origin
                && (self.plan.running.set(batch, id, is_running) || !cluster.episode.branches.is_empty())
            {
                self.agenda.add_job(batch, *slot);
            }
        }
        hosts.into_iter().for_each(|host| self.recount(host));
        &mut self.plan
    }

    /// Hosts are numbered in the order of their names, so a name that comes or goes renumbers them.
    fn take_changed_hosts(&mut self) -> BTreeSet<usize> {
        let (changed, plan) = (self.hosts.take_changed(), &mut self.plan);
        if changed.iter().any(|name| self.hosts.contains_key(name) != plan.index(name).is_some()) {
            let usage = |name| plan.index(name).map(|host| plan.room.get(host).1).unwrap_or_default();
            plan.room = Room::new(self.hosts.iter().map(|(name, host)| (host.offer(), usage(name))));
            plan.names = self.hosts.keys().cloned().collect();
        }
        changed.iter().filter_map(|name| plan.index(name)).collect()
    }

    fn recount(&mut self, host: usize) {
        let (name, mut usage) = (&self.plan.names[host], Usage::default());
        for (id, cluster) in self.clusters.on(name) {
            self.count(id, cluster, name, &mut usage);
            if let Origin::Batch { batch, slot } = &cluster.origin
                && cluster.is_trunk()
            {
                self.agenda.add_job(batch, *slot);
            }
        }
        self.plan.room.set(host, self.hosts[name].offer(), usage);
    }

    fn is_replica(&self, id: ClusterId, cluster: &Cluster) -> bool {
        cluster.is_trunk() && self.replica(id).is_some()
    }

    /// Whether it is paused, and will stay so. A trunk that has been told to move on will not, though its hosts have not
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

    /// Adds a cluster's part on a host to that host's usage.
    fn count(&self, id: ClusterId, cluster: &Cluster, host: &str, usage: &mut Usage) {
        let Some(part) = cluster.part_on(host).filter(|part| part.standing != Standing::Lost) else { return };
        let paused = self.is_at_ease(id, cluster);
        let expected = self.outlook(cluster, self.is_replica(id, cluster), paused).share(cluster.parts.len());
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
        usage.charge(demand);
        // What an earlier leader placed counts as preparing until its hosts are heard from.
        if !part.has_guests() || cluster.is_preparing() && !cluster.inherited {
            usage.note_in_transit();
        }
        match cluster.batch() {
            Some(_) => usage.note_passing(part.load.memory_bytes, part.load.processes),
            None if part.has_guests() => usage.note_lasting(demand),
            None => {}
        }
    }

    /// Compares the plan with one that is made afresh, from every cluster.
    #[cfg(test)]
    pub fn check_plan(&mut self) {
        while self.plan().backlog.hosts > 0 {}
        let usage = |host: &str| {
            let mut usage = Usage::default();
            let ids = BTreeSet::from_iter(self.clusters.keys());
            ids.into_iter().for_each(|id| self.count(*id, &self.clusters[id], host, &mut usage));
            usage
        };
        assert_eq!(self.plan.room, Room::new(self.hosts.iter().map(|(name, host)| (host.offer(), usage(name)))));
        let mut running = super::table::Groups::default();
        for (id, cluster) in self.clusters.iter() {
            cluster.batch().inspect(|batch| _ = running.set(batch, *id, !self.is_at_ease(*id, cluster)));
        }
        assert_eq!(self.plan.running, running);
    }
}
