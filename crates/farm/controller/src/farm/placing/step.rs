//! What a paused base run needs of its hosts for its next branch.

use super::replicas::is_leaving;
use crate::farm::state::{Farm, Open, Pending, Plan, Replica};
use lockstep_placing::Demand;
use std::time::Instant;

/// A fork, or the way on to one.
pub struct Step {
    pub next: Pending,
    pub hosts: Vec<String>,
    /// The branch's.
    pub demand: Demand,
    /// On the way there, that is only a core.
    pub needed: Demand,
    /// Those that the base run and its copies have.
    pub processes: u64,
}

impl Step {
    /// There is none if the replica waits for something other than room.
    pub fn of(farm: &Farm, plan: &Plan, open: &Open, replica: &Replica) -> Option<Self> {
        let cluster =
            farm.clusters.get(&replica.cluster).filter(|cluster| cluster.is_paused() && replica.is_paused())?;
        let (hosts, now) = (cluster.hosts(), Instant::now());
        // Only its own branches can use up a base run that fills a disk, so they go on one at a time.
        let can_work =
            |host: &String| farm.hosts[host].can_work() || farm.hosts[host].is_cramped() && farm.is_at_rest(host);
        if is_leaving(farm, cluster) || !hosts.iter().all(can_work) {
            return None;
        }
        let is_fed = |(_, branch)| !hosts.iter().any(|host| plan.would_starve(host, open.starved_bytes(branch, now)));
        let (next, demand) =
            (open.next_for(replica, is_fed)?, farm.demands.of_copy(cluster.kind).at_least(cluster.size()));
        let needed = if next.0 == replica.at_ns { demand } else { Demand { cores: demand.cores, ..Demand::default() } };
        let processes = farm.processes_of(cluster.kin.unwrap_or(replica.cluster), &hosts[0]);
        Some(Self { next, hosts, demand, needed, processes })
    }
}
