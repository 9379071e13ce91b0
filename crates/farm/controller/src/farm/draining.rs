//! Emptying the hosts that are being drained, and forgetting ephemeral ones that have gone.

use super::{
    clusters::moving::Mover,
    leader::Leader,
    state::{Cluster, Drain, Farm, Host, Loss, Part, host_key},
};
use crate::store::Write;
use lockstep_api::{
    Cause, ClusterId, Result,
    link::Agent,
    moving::{Leaving, Progress},
};
use lockstep_placing::Demand;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::Instant;

const BUSY_GAP: Duration = Duration::from_millis(50);
const IDLE_GAP: Duration = Duration::from_millis(250);
/// Most of a batch's episodes end sooner than they would move.
const LEAST_AGE: Duration = Duration::from_secs(2);
const NO_ROOM_GAP: Duration = Duration::from_millis(250);
const LEAST_AT_ONCE: usize = 4;
/// The deadline that an agent repeats differs by the time on the way.
const DEADLINE_SLACK: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) async fn keep_draining(self: &Arc<Self>) -> Infallible {
        loop {
            let is_busy = self.drain_hosts(&mut self.farm());
            tokio::time::sleep(if is_busy { BUSY_GAP } else { IDLE_GAP }).await;
        }
    }

    /// Says whether any still has clusters.
    fn drain_hosts(self: &Arc<Self>, farm: &mut Farm) -> bool {
        let closed = farm.hosts.iter().filter(|(_, host)| host.record.draining || has_gone_for_good(host));
        let (empty, occupied): (Vec<_>, Vec<_>) =
            closed.map(|(name, _)| name.clone()).partition(|name| farm.is_unused(name));
        for name in empty {
            if has_gone_for_good(&farm.hosts[&name]) {
                farm.hosts.remove(&name);
                self.journal.write([Write::Delete(host_key(&name))]);
                self.replan.notify_one();
            }
        }
        for name in &occupied {
            match farm.hosts.get_mut(name).and_then(|host| host.record.drain.time_left()) {
                Some(Duration::ZERO) => self.fail_unmoved(farm, name),
                _ => self.start_moves(farm, name),
            }
        }
        !occupied.is_empty()
    }

    /// Callers' clusters go first, since they cannot run again, and then those that have run longest.
    fn start_moves(self: &Arc<Self>, farm: &mut Farm, host: &str) {
        let under_way = farm.clusters.on(host).filter(|(_, cluster)| !cluster.moves.targets.is_empty()).count();
        let mut free = farm.hosts[host].record.agent.cores.max(LEAST_AT_ONCE).saturating_sub(under_way);
        let due = farm.clusters.on(host).filter(|(_, cluster)| is_due(cluster));
        let mut due = Vec::from_iter(due.map(|(id, cluster)| (cluster.batch().is_some(), cluster.placed, id)));
        if free == 0 || due.is_empty() {
            return;
        }
        due.sort_unstable();
        farm.plan();
        for (.., id) in due {
            let (agents, cluster) = (farm.choose_agents(id), farm.clusters.get_mut(&id).expect("it is on the host"));
            match agents {
                Some(agents) => Mover::start(self, id, cluster, agents),
                None => {
                    let refusal = cluster.moves.setback.take().filter(|_| !cluster.moves.unfit.is_empty());
                    let why = refusal.map_or_else(|| "no other host is up and has room for it".to_owned(), |it| it.0);
                    cluster.moves.setback = Some((why, Instant::now() + NO_ROOM_GAP));
                    continue;
                }
            }
            free -= 1;
            if free == 0 {
                break;
            }
        }
    }

    fn fail_unmoved(self: &Arc<Self>, farm: &mut Farm, name: &str) {
        let is_live = |cluster: &Cluster| cluster.loss.is_none() && cluster.parts.iter().all(Part::has_guests);
        for id in Vec::from_iter(farm.clusters.on(name).filter(|(_, cluster)| is_live(cluster)).map(|(id, _)| id)) {
            let Some(cluster) = farm.clusters.get(&id) else { continue };
            if cluster.is_trunk() {
                self.discard(farm, id, Vec::new());
                continue;
            }
            let why = cluster.moves.setback.as_ref().map(|(why, _)| format!(": {why}")).unwrap_or_default();
            let reason = format!("host {name} was drained, and the cluster had not moved by the deadline{why}");
            self.fail(farm, id, Loss::new(Cause::LostHost, reason));
            if let Some(host) = farm.hosts.get_mut(name) {
                host.record.drain.unmoved += 1;
                self.journal.write(host.save());
            }
        }
    }

    /// Drains a host for as long as this incarnation of its agent lives.
    pub async fn let_leave(&self, name: &str, Leaving { incarnation, deadline_ms }: Leaving) -> Result<Progress> {
        let progress = {
            let farm = &mut *self.farm();
            let host = farm.hosts.get_mut(name).filter(|host| host.record.agent.incarnation == incarnation);
            let Some(host) = host else { return Ok(Progress::Empty) };
            let latest = Duration::from_millis(deadline_ms) + DEADLINE_SLACK;
            if host.record.drain.time_left().is_none_or(|left| left > latest) {
                let only_while = if host.record.draining { host.record.drain.only_while } else { Some(incarnation) };
                (host.record.draining, host.record.drain) = (true, Drain::within(Some(deadline_ms)));
                host.record.drain.only_while = only_while;
                self.journal.write(host.save());
                self.replan.notify_one();
            }
            if farm.is_unused(name) {
                Progress::Empty
            } else if farm.hosts.values().any(Host::is_open) {
                Progress::Moving
            } else {
                Progress::NoOtherHost
            }
        };
        self.journal.durable().await.map(|()| progress)
    }
}

fn has_gone_for_good(host: &Host) -> bool {
    let has_left = host.record.draining && host.has_hung_up;
    host.record.agent.ephemeral
        && (host.record.lost_at_s.is_some() || has_left && host.record.drain.only_while.is_some())
}

/// A trunk is not moved: its batch boots or replays it elsewhere.
fn is_due(cluster: &Cluster) -> bool {
    cluster.can_move()
        && !cluster.is_trunk()
        && cluster.moves.targets.is_empty()
        && cluster.moves.setback.as_ref().is_none_or(|(_, until)| *until <= Instant::now())
        && (cluster.batch().is_none() || cluster.placed.elapsed() >= LEAST_AGE)
}

impl Farm {
    fn is_unused(&self, host: &str) -> bool {
        self.clusters.on(host).next().is_none()
            && !self.stranded.values().any(|(record, _)| record.hosts.iter().any(|own| own == host))
    }

    /// An agent for each part. Those on hosts that are not being drained stay there.
    fn choose_agents(&mut self, id: ClusterId) -> Option<Vec<Agent>> {
        let (Self { clusters, hosts, plan, .. }, mut chosen) = (self, Vec::<Agent>::new());
        let cluster = &clusters[&id];
        for Part { host, load, .. } in &cluster.parts {
            let is_allowed = |name: &str| {
                cluster.part_on(name).is_none()
                    && chosen.iter().all(|agent| agent.name != name)
                    && !cluster.moves.unfit.contains(&hosts[name].record.agent.incarnation)
            };
            let demand = Demand {
                cores: load.busy_cores.unwrap_or(1.0),
                memory_bytes: load.memory_bytes,
                processes: load.processes,
                branch_bytes: 0,
                ..cluster.expected.share(cluster.parts.len())
            };
            let name = if hosts[host].record.draining { &plan.place_part(demand, is_allowed)? } else { host };
            chosen.push(hosts[name].record.agent.clone());
        }
        Some(chosen)
    }

    /// Why a host that is being drained still has a cluster, if a try at moving one has failed.
    pub(super) fn why_occupied(&self, host: &str) -> Option<String> {
        let why =
            |(id, cluster): (_, &Cluster)| Some(format!("cluster {id} waits: {}", cluster.moves.setback.as_ref()?.0));
        self.clusters.on(host).take_while(|_| self.hosts[host].record.draining).find_map(why)
    }
}
