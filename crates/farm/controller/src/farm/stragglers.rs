//! Moving batches' clusters off starved hosts, onto cores that the queue leaves idle, and off full disks.
//!
//! A moved cluster is the same run, so no outcome is drawn twice, and it does not matter which runs are chosen. A base run that
//! cannot move has no outcome yet, and boots again. Any other run is given up only on a full disk.

use super::{
    clusters::moving::Mover,
    draining::{MOVES_AT_ONCE, demand_of},
    leader::Leader,
    state::{Cluster, Farm, Loss, starved},
};
use lockstep_api::{Cause, ClusterId, link::Agent};
use lockstep_placing::{Demand, Size, Urgency};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::Instant;

const GAP: Duration = Duration::from_millis(200);
/// A disk that is full often has room again at once, since what has filled it fails.
const FULL_PATIENCE: Duration = Duration::from_secs(5);
/// A boot that waits for its host's disk can make each host in turn look starved.
const MOST_REBOOTS: u32 = 2;

/// A spread cluster's shards cannot leave one by one without stopping all, and a paused base run needs no core.
fn is_straggling(cluster: &Cluster) -> bool {
    cluster.batch().is_some() && cluster.parts.len() == 1 && !cluster.is_paused() && cluster.may_try_to_move()
}

impl Leader {
    pub(super) async fn keep_relieving_starved_hosts(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(GAP).await;
            let farm = &mut *self.farm();
            self.find_starved_hosts(farm);
            farm.find_full_hosts();
            self.move_stragglers(farm);
        }
    }

    fn find_starved_hosts(&self, farm: &mut Farm) {
        let (open, now) = (farm.hosts.iter().filter(|(_, host)| host.is_open()), Instant::now());
        let shares = open.map(|(name, host)| (name.as_str(), host.record.agent.machine, host.cpu_share.lately(now)));
        let before = std::mem::replace(&mut farm.evidence.starved, starved(&Vec::from_iter(shares)));
        for (host, why) in farm.evidence.starved.iter().filter(|(name, _)| !before.contains_key(*name)) {
            tracing::warn!(host, why, "host starved");
        }
        if !before.keys().eq(farm.evidence.starved.keys()) {
            self.replan.notify_one();
        }
    }

    fn move_stragglers(self: &Arc<Self>, farm: &mut Farm) {
        let full = farm.evidence.full.iter().filter(|(_, since)| since.elapsed() >= FULL_PATIENCE);
        let full = Vec::from_iter(full.map(|(name, _)| name.clone()));
        if farm.evidence.starved.is_empty() && full.is_empty() {
            return;
        }
        self.give_up_spread_runs(farm, &full);
        farm.plan();
        let Farm { clusters, hosts, plan, evidence, epoch, .. } = farm;
        let (mut due, mut unmovable) = (Vec::new(), Vec::new());
        for name in evidence.starved.keys().chain(&full) {
            let mut free = MOVES_AT_ONCE;
            for (_, moving) in clusters.on(name).filter(|(_, cluster)| !cluster.moves.targets.is_empty()) {
                plan.take_beside(0, &moving.moves.targets, demand_of(moving, &moving.parts[0]), Urgency::Always);
                free = free.saturating_sub(1);
            }
            due.extend(clusters.on(name).filter(|(_, cluster)| is_straggling(cluster)).take(free).map(|(id, _)| id));
        }
        for id in due {
            let cluster = &clusters[&id];
            let (demand, own) = (demand_of(cluster, &cluster.parts[0]), &hosts[&cluster.parts[0].host].record.agent);
            let is_full = full.contains(&own.name);
            // In real time it would hardly end, so it waits for no core.
            let demand = if is_full { Demand { cores: 0.0, ..demand } } else { demand };
            let is_better = |name: &str| {
                !evidence.starved.contains_key(name) && (is_full || hosts[name].record.agent.machine != own.machine)
            };
            let can_take = |name: &str| {
                let Agent { build, .. } = &hosts[name].record.agent;
                *build == own.build && !cluster.moves.shunned.iter().any(|it| it == name)
            };
            let size = Size { seen_bytes: demand.memory_bytes, ..Size::default() };
            let has_tried =
                cluster.moves.setback.is_some() && (cluster.is_trunk() || is_full && cluster.moves.is_stuck);
            let Some(target) =
                plan.try_place_alone(demand, size, |name| is_better(name) && (has_tried || can_take(name)))
            else {
                continue;
            };
            if has_tried {
                unmovable.push((id, is_full, can_take(&target).then_some(target)));
                continue;
            }
            let agent = hosts[&target].record.agent.clone();
            clusters.modify(id, |cluster| Mover::start(self, id, cluster, vec![agent], *epoch));
        }
        for (id, is_full, target) in unmovable {
            self.start_elsewhere(farm, id, is_full, target);
        }
    }

    /// For a cluster that has failed to move, while another host has room. One that must go on tries `target` again.
    fn start_elsewhere(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, is_full: bool, target: Option<String>) {
        let Some(cluster) = farm.clusters.get(&id) else { return };
        let (host, is_trunk) = (cluster.parts[0].host.clone(), cluster.is_trunk());
        if is_full {
            self.fail(farm, id, full_disk(&host));
        } else if let Some(open) = farm.job_of(id).filter(|open| is_trunk && open.reboots < MOST_REBOOTS) {
            open.reboots += 1;
            tracing::info!(cluster = %id, host, "a base run boots again, since it cannot leave a starved host");
            self.discard(farm, id, Vec::new());
        } else if let Some(target) = target {
            let (agent, epoch) = (farm.hosts[&target].record.agent.clone(), farm.epoch);
            farm.clusters.modify(id, |cluster| Mover::start(self, id, cluster, vec![agent], epoch));
        }
    }

    /// They run again once enough other hosts are open.
    fn give_up_spread_runs(self: &Arc<Self>, farm: &mut Farm, full: &[String]) {
        let open = farm.hosts.values().filter(|host| host.is_open()).count();
        let can_restart =
            |it: &Cluster| it.batch().is_some() && (2..=open).contains(&it.parts.len()) && it.may_try_to_move();
        for host in full {
            for id in Vec::from_iter(farm.clusters.on(host).filter(|(_, it)| can_restart(it)).map(|(id, _)| id)) {
                self.fail(farm, id, full_disk(host));
            }
        }
    }
}

/// It counts as an attempt, since the run may be what filled the disk.
fn full_disk(host: &str) -> Loss {
    Loss::new(Cause::HostFault, format!("host {host} has no disk that takes writes, and the cluster could not move"))
}

impl Farm {
    fn find_full_hosts(&mut self) {
        let (before, full) = (&self.evidence.full, self.hosts.iter().filter(|(_, host)| host.is_full()));
        let since = |name: &String| before.get(name).copied().unwrap_or_else(Instant::now);
        self.evidence.full = full.map(|(name, _)| (name.clone(), since(name))).collect();
    }
}
