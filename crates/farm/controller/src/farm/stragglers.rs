//! Moving batches' clusters off starved hosts, onto cores that the queue leaves idle.
//!
//! A moved cluster is the same run, so no outcome is drawn twice, and it does not matter which runs are chosen.

use super::{
    clusters::moving::Mover,
    draining::{MOVES_AT_ONCE, demand_of},
    leader::Leader,
    state::{Cluster, Farm, starved},
};
use lockstep_api::link::Agent;
use lockstep_placing::{Size, Urgency};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::Instant;

const GAP: Duration = Duration::from_millis(200);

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
        if farm.evidence.starved.is_empty() {
            return;
        }
        farm.plan();
        let Farm { clusters, hosts, plan, evidence, epoch, .. } = farm;
        let mut due = Vec::new();
        for name in evidence.starved.keys() {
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
            let is_better = |name: &str| {
                let Agent { machine, build, .. } = &hosts[name].record.agent;
                let has_failed = cluster.moves.shunned.iter().any(|it| it == name);
                *machine != own.machine && *build == own.build && !evidence.starved.contains_key(name) && !has_failed
            };
            let size = Size { seen_bytes: demand.memory_bytes, ..Size::default() };
            let Some(target) = plan.try_place_alone(demand, size, is_better) else { continue };
            let agent = hosts[&target].record.agent.clone();
            clusters.modify(id, |cluster| Mover::start(self, id, cluster, vec![agent], *epoch));
        }
    }
}
