//! Who is to blame when a cluster runs short of something.

use super::{cluster::Part, farm::Farm, loss::Loss};
use lockstep_api::{Cause, ClusterId};

impl Farm {
    /// Takes in that a cluster has failed. Whatever went wrong on a host whose disk is failing is the host's doing.
    pub fn note_loss(&mut self, id: ClusterId, loss: &mut Loss) {
        let mut hosts = self.clusters[&id].parts.iter().filter_map(|part| self.hosts.get(&part.host));
        loss.of_host |= loss.cause != Cause::DiskFull && hosts.any(|host| host.is_heard() && !host.has_disk());
        if loss.is_shortage() {
            self.note_shortage(id, loss);
        }
    }

    /// A shortage is excused if something else may have caused it, or if the cluster can have more memory next time.
    fn note_shortage(&mut self, id: ClusterId, loss: &mut Loss) {
        // What clients' clusters take of the memory is weighed apart.
        let (is_weighed, mut is_alone) = (loss.is_of_memory() && self.clusters[&id].batch().is_some(), true);
        let has_neighbours = self.has_neighbours(id);
        for name in self.clusters[&id].hosts() {
            let here = self.clusters.on(&name).map(|(_, cluster)| cluster);
            let (paused, working): (Vec<_>, Vec<_>) =
                here.partition(|cluster| cluster.is_paused() || is_weighed && cluster.batch().is_none());
            is_alone &= working.len() <= 1;
            // A disk that one cluster filled alone is free again, so its host needs no rest.
            let is_over = loss.cause == Cause::DiskFull && working.len() <= 1;
            if let Some(host) = self.hosts.get_mut(&name).filter(|host| !is_over || host.crowding.is_resting()) {
                loss.of_host |= host.crowding.cut(paused.len(), working.len()) || host.load.available_processes == 0;
                // Agents on one machine may share a disk, and half of their work is then less than a shard for each.
                if has_neighbours && working.len() <= 1 && !host.has_disk() {
                    host.crowding.most_parts = paused.len();
                }
            }
        }
        if is_weighed && has_neighbours {
            loss.of_host = true;
        } else if is_alone && is_weighed {
            self.note_memory_shortage(id, loss);
        }
    }

    /// Whether another agent on one of a cluster's machines has work from the queue, which draws on the same memory.
    fn has_neighbours(&self, id: ClusterId) -> bool {
        let machine = |part: &Part| self.hosts.get(&part.host).map(|host| host.record.agent.machine);
        let own = &self.clusters[&id];
        let is_near =
            |part: &Part| own.part_on(&part.host).is_none() && own.parts.iter().any(|it| machine(it) == machine(part));
        let working = self.clusters.values().filter(|other| other.batch().is_some() && !other.is_paused());
        working.flat_map(|other| &other.parts).any(is_near)
    }

    /// A cluster that was alone is too large only if it could have most of its hosts' memory, and clients' clusters
    /// held little.
    fn note_memory_shortage(&mut self, id: ClusterId, loss: &mut Loss) {
        self.plan();
        let (cluster, plan) = (&self.clusters[&id], &self.plan);
        let seen_bytes = self.demands.seen(cluster.kind).at_least(cluster.size()).memory_bytes;
        let part_bytes = seen_bytes / cluster.parts.len() as u64;
        let memory_of =
            |part: &Part| Some((self.hosts.get(&part.host)?.record.agent.memory_bytes, plan.left_bytes(&part.host)?));
        let memories: Vec<_> = cluster.parts.iter().filter_map(memory_of).collect();
        let callers = self.clusters.values().filter(|other| other.batch().is_none()).flat_map(|other| &other.parts);
        let beside = callers.filter(|part| part.has_guests() && cluster.part_on(&part.host).is_some());
        let callers_bytes: u64 = beside.map(|part| part.load.memory_bytes).sum();
        let was_starved = |(total_bytes, left_bytes): &&(u64, u64)| {
            // A guest that was killed with plenty to spare was not killed for memory.
            let ran_short = loss.cause != Cause::OutOfMemory || *left_bytes < (2 * part_bytes).max(total_bytes / 10);
            ran_short && (part_bytes.max(*left_bytes) < total_bytes / 2 || callers_bytes > total_bytes / 5)
        };
        let hosts_bytes: u64 = memories.iter().map(|(total_bytes, _)| total_bytes).sum();
        let caps_bytes: u64 = cluster.episode.members.iter().map(|member| member.memory_bytes).sum();
        if let Some((_, left_bytes)) = memories.iter().find(was_starved) {
            // A little more than it had would be the same shortage again.
            (loss.of_host, loss.starved_bytes) = (true, left_bytes + left_bytes / 10);
            loss.would_fit = caps_bytes <= hosts_bytes;
            return;
        }
        // One that grows fast is killed before it is measured.
        let is_large = loss.cause == Cause::Outgrown || seen_bytes >= hosts_bytes / 4 || caps_bytes > hosts_bytes;
        if !loss.of_host
            && is_large
            && plan.has_more_for(&cluster.episode, self.demands.size_beyond(cluster.kind, hosts_bytes))
        {
            self.demands.learn_of_shortage(cluster.kind, hosts_bytes);
            (loss.outgrew, loss.of_host) = (true, true);
        }
    }

    pub fn note_success(&mut self, id: ClusterId) {
        let cluster = &self.clusters[&id];
        if cluster.batch().is_some() && cluster.cut_off.is_none() {
            self.demands.learn_of_verdict(cluster.kind);
        }
        for Part { host, .. } in &cluster.parts {
            if let Some(host) = self.hosts.get_mut(host) {
                host.crowding.most_parts = host.crowding.most_parts.saturating_add(1);
            }
        }
    }
}
