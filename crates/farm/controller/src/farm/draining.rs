//! Emptying the hosts that are being drained, and forgetting ephemeral ones that have gone.

use super::{
    clusters::moving::Mover,
    leader::Leader,
    state::{Cluster, Farm, Host, Loss, MovingPart, Part, host_key},
};
use crate::store::Write;
use lockstep_api::{
    Cause, ClusterId, Result,
    link::{Agent, SILENCE},
    moving::{Leaving, Progress},
};
use lockstep_placing::{Demand, Urgency};
use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::Instant;

const BUSY_GAP: Duration = Duration::from_millis(100);
const IDLE_GAP: Duration = Duration::from_millis(250);
/// Most of a batch's episodes end sooner than they would move.
const LEAST_AGE: Duration = Duration::from_secs(2);
/// For each host. An agent packs fewer at once, and a cluster stands still while it waits for that.
pub(super) const MOVES_AT_ONCE: usize = 4;
/// A shard waits so long for a host that surely has room for it, before it tries one that may have.
const ROOM_PATIENCE: Duration = Duration::from_secs(10);
/// The deadline that an agent repeats differs by the time on the way.
const DEADLINE_SLACK: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) async fn keep_draining(self: &Arc<Self>) -> Infallible {
        let mut last_turn = Instant::now();
        loop {
            let is_busy = {
                let farm = &mut *self.farm();
                let began = std::mem::replace(&mut last_turn, Instant::now());
                let has_stalled = farm.lease_tick_began.map_or(began, |tick| tick.min(began)).elapsed() > SILENCE;
                self.drain_hosts(farm, if has_stalled { last_turn - began } else { Duration::ZERO })
            };
            let _ = tokio::time::timeout(if is_busy { BUSY_GAP } else { IDLE_GAP }, self.may_move.notified()).await;
        }
    }

    /// Says whether any still has clusters. Nothing can move while the leader or its store stalls, so no deadline nears.
    fn drain_hosts(self: &Arc<Self>, farm: &mut Farm, stall: Duration) -> bool {
        let closed = farm.hosts.iter().filter(|(_, host)| host.record.draining || has_gone_for_good(host));
        let (empty, occupied): (Vec<_>, Vec<_>) =
            closed.map(|(name, _)| name.clone()).partition(|name| farm.is_unused(name));
        for name in empty {
            if has_gone_for_good(&farm.hosts[&name]) {
                farm.hosts.remove_in_order(&name);
                self.journal.write([Write::Delete(host_key(&name))]);
                self.replan.notify_one();
            }
        }
        for name in &occupied {
            if let Some(host) = farm.hosts.get_mut(name)
                && host.record.drain.count_time(stall)
            {
                self.journal.write(host.save());
            }
            if farm.hosts[name].record.drain.time_left() == Some(Duration::ZERO) {
                self.fail_unmoved(farm, name);
            }
            farm.give_up_vain_moves(name);
        }
        self.start_moves(farm, &occupied);
        !occupied.is_empty()
    }

    /// Clients' clusters go first, since they cannot run again, and then those that have run longest.
    fn start_moves(self: &Arc<Self>, farm: &mut Farm, hosts: &[String]) {
        if farm.plan.unplaced_part.take().is_some() {
            self.replan.notify_one();
        }
        let (mut due, mut arriving, mut free) = (Vec::new(), HashMap::new(), vec![MOVES_AT_ONCE; hosts.len()]);
        for (nth, host) in hosts.iter().enumerate() {
            for (id, cluster) in farm.clusters.on(host) {
                due.extend(is_due(cluster).then(|| (cluster.batch().is_some(), cluster.placed, id, nth)));
                if let Some(part) = cluster.part_on(host).filter(|_| !cluster.moves.targets.is_empty()) {
                    arriving.insert(id, (cluster.moves.targets.clone(), demand_of(cluster, part)));
                    free[nth] = free[nth].saturating_sub(1);
                }
            }
        }
        if due.is_empty() {
            return;
        }
        let plan = farm.plan();
        for (targets, demand) in arriving.values() {
            targets.chunks(1).for_each(|target| _ = plan.take_beside(0, target, *demand, Urgency::Always));
        }
        due.sort_unstable();
        for (.., id, nth) in due {
            if free[nth] == 0 || !is_due(&farm.clusters[&id]) {
                continue;
            }
            let (agents, epoch) = (farm.choose_agents(id), farm.epoch);
            let cluster = farm.clusters.get_mut(&id).expect("it is on a host");
            if let Some(agents) = agents {
                Mover::start(self, id, cluster, agents, epoch);
                free[nth] -= 1;
            } else if cluster.moves.unfit.is_empty() {
                cluster.moves.setback = Some(("no other host is up and has room for it".to_owned(), Instant::now()));
                cluster.moves.is_stuck = true;
                cluster.moves.roomless_since.get_or_insert_with(Instant::now);
            }
        }
    }

    fn fail_unmoved(self: &Arc<Self>, farm: &mut Farm, name: &str) {
        let is_live = |cluster: &Cluster| cluster.loss.is_none() && cluster.parts.iter().all(Part::has_guests);
        for id in Vec::from_iter(farm.clusters.on(name).filter(|(_, cluster)| is_live(cluster)).map(|(id, _)| id)) {
            let Some(cluster) = farm.clusters.get(&id) else { continue };
            if cluster.failure.is_some() {
                // That ends only the collection of its evidence.
                farm.abort_parts(id);
                continue;
            } else if cluster.is_trunk() {
                self.discard(farm, id, Vec::new());
                continue;
            }
            let why = cluster.moves.setback.as_ref().map(|(why, _)| format!(": {why}")).unwrap_or_default();
            let reason = format!("host {name} was drained, and the cluster had not moved by the deadline{why}");
            self.fail_in_good_order(farm, id, Loss { was_drained: true, ..Loss::new(Cause::LostHost, reason) });
        }
    }

    /// Has a host's clusters try to move at once, whatever has stopped them before.
    pub(super) fn begin_drain(&self, farm: &mut Farm, host: &str) {
        farm.give_up_vain_moves(host);
        for id in farm.clusters_on(host) {
            farm.clusters.modify(id, |Cluster { moves, .. }| {
                (moves.unfit, moves.shunned, moves.setback, moves.failures, moves.is_stuck) = Default::default();
                moves.roomless_since = None;
            });
        }
        self.may_move.notify_one();
        self.replan.notify_one();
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
                (host.record.draining, host.record.drain) = (true, host.record.drain.within(Some(deadline_ms)));
                host.record.drain.only_while = only_while;
                self.journal.write(host.save());
                self.begin_drain(farm, name);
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

/// One that has left in good order is listed for its last seconds too, so that whoever waits for its drain sees it empty.
fn has_gone_for_good(host: &Host) -> bool {
    host.record.agent.ephemeral && host.record.lost_at_s.is_some()
}

/// What a shard needs of a host that it moves to. There it shares none of the files that it has inherited.
pub(super) fn demand_of(cluster: &Cluster, Part { load, .. }: &Part) -> Demand {
    Demand {
        cores: Demand::cores_of_part(load.busy_cores.unwrap_or(1.0), cluster.parts.len()),
        memory_bytes: load.memory_bytes + load.frozen_bytes,
        processes: load.processes,
        branch_bytes: 0,
        ..cluster.expected.share(cluster.parts.len())
    }
}

fn is_due(cluster: &Cluster) -> bool {
    cluster.may_try_to_move()
        && (cluster.batch().is_none() || cluster.is_trunk() || cluster.placed.elapsed() >= LEAST_AGE)
}

impl Farm {
    fn is_unused(&self, host: &str) -> bool {
        self.clusters.on(host).next().is_none()
            && !self.stranded.values().any(|(record, _)| record.hosts.iter().any(|own| own == host))
    }

    /// Ends the tries at moving a host's clusters whose drain has been undone, or whose new hosts take no more work.
    fn give_up_vain_moves(&self, host: &str) {
        for (_, Cluster { parts, moves, .. }) in self.clusters.on(host) {
            let is_open = |name| self.hosts.get(name).is_some_and(Host::is_open);
            if !parts.iter().any(|part| self.hosts[&part.host].record.draining) || !moves.targets.iter().all(is_open) {
                moves.give_up.cancel();
            }
        }
    }

    /// An agent for each shard, if any can leave a drained host. The others stay, and the nearest deadline chooses first.
    fn choose_agents(&mut self, id: ClusterId) -> Option<Vec<Agent>> {
        let Self { clusters, hosts, plan, .. } = self;
        let (cluster, record_of) = (&clusters[&id], |part: &Part| &hosts[&part.host].record);
        let is_unfit = |agent: &&Agent| hosts.get(&agent.name).is_some_and(|host| host.record.agent == **agent);
        let unfit = cluster.moves.unfit.iter().filter(is_unfit).map(|agent| agent.name.clone());
        let (mut chosen, mut excluded) = (cluster.hosts(), Vec::from_iter(unfit.chain(cluster.hosts())));
        let mut leaving = Vec::from_iter(cluster.parts.iter().enumerate().filter(|(_, part)| record_of(part).draining));
        leaving.sort_by_cached_key(|(_, part)| record_of(part).drain.time_left().unwrap_or(Duration::MAX));
        for (nth, part) in leaving {
            let (demand, is_callers) = (demand_of(cluster, part), cluster.batch().is_none());
            let has_waited = cluster.moves.roomless_since.is_some_and(|since| since.elapsed() >= ROOM_PATIENCE);
            // It may have deleted the files that it inherited, and a host refuses it safely if it has not.
            let least = Demand { memory_bytes: part.load.memory_bytes, ..demand };
            let hope = Some(least).filter(|_| has_waited || record_of(part).drain.is_pressing());
            let place = |demand| {
                plan.place_part(MovingPart { demand, excluded: excluded.clone(), is_callers }, &cluster.moves.shunned)
            };
            if let Some(name) = [demand].into_iter().chain(hope).find_map(place) {
                excluded.push(name.clone());
                chosen[nth] = name;
            }
        }
        (chosen != cluster.hosts()).then(|| chosen.iter().map(|name| hosts[name].record.agent.clone()).collect())
    }

    /// Why a host that is being drained still has a cluster, if a try at moving one has failed.
    pub(super) fn why_occupied(&self, host: &str) -> Option<String> {
        let why =
            |(id, cluster): (_, &Cluster)| Some(format!("cluster {id} waits: {}", cluster.moves.setback.as_ref()?.0));
        self.clusters.on(host).take_while(|_| self.hosts[host].record.draining).find_map(why)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::farm::{
        Hosts,
        hosts::fake::FakeAgent,
        state::Origin,
        tests::{HOST, Stores, add_callers, episode},
    };
    use futures_util::FutureExt;
    use lockstep_api::{DrainRequest, Record, link::PartState};
    use lockstep_placing::Kind;

    #[tokio::test]
    async fn a_drain_counts_its_failed_clusters_until_it_is_undone() {
        let work = async |leader: &Arc<Leader>| {
            let agent = FakeAgent::join(leader, HOST);
            agent.report(add_callers(leader).await, PartState::Paused);
            let drain = |drain| Hosts::of(leader).set_drain(HOST, DrainRequest { drain, deadline_ms: Some(0) });
            drain(true).unwrap();
            leader.drain_hosts(&mut leader.farm(), Duration::ZERO);
            assert_eq!([true, false, true].map(|it| drain(it).unwrap().unmoved), [1, 0, 0]);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test]
    async fn a_drain_that_is_asked_for_again_keeps_its_deadline() {
        let work = async |leader: &Arc<Leader>| {
            let _agent = FakeAgent::join(leader, HOST);
            [(true, Some(5000)), (true, None), (true, Some(9000)), (false, None), (true, None)].map(
                |(drain, deadline_ms)| {
                    Hosts::of(leader).set_drain(HOST, DrainRequest { drain, deadline_ms }).unwrap();
                    leader.farm().hosts[HOST].record.drain.deadline_ms
                },
            )
        };
        let deadlines = Stores::new().term(usize::MAX, work).await.unwrap();
        assert_eq!(deadlines, [Some(5000), Some(5000), Some(9000), None, None]);
    }

    #[tokio::test]
    async fn a_spread_cluster_that_fails_at_a_deadline_counts_on_each_of_its_drained_hosts() {
        let work = async |leader: &Arc<Leader>| {
            let (id, names) = (ClusterId::random(), ["a", "b", "undrained"]);
            let agents = names.map(|name| FakeAgent::join(leader, name));
            let origin =
                Origin::Caller { episode: leader.objects().put_value(&episode()).await.unwrap(), team: <_>::default() };
            let hosts = names.map(str::to_owned).into();
            let cluster = Cluster::new(origin, Arc::new(episode()), Kind::of(&episode()), hosts, Demand::default());
            leader.add_cluster(&mut leader.farm(), id, cluster);
            agents.iter().for_each(|agent| agent.report(id, PartState::Paused));
            for name in ["a", "b"] {
                Hosts::of(leader).set_drain(name, DrainRequest { drain: true, deadline_ms: Some(0) }).unwrap();
            }
            let farm = &mut *leader.farm();
            leader.drain_hosts(farm, Duration::ZERO);
            assert_eq!(names.map(|name| farm.hosts[name].record.drain.unmoved), [1, 1, 0]);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test]
    async fn so_does_one_that_fails_with_its_other_host_whether_a_peer_or_the_leader_notices_first() {
        for is_peer_first in [true, false] {
            let work = async |leader: &Arc<Leader>| {
                let (id, [drained, _, dying]) = add_spread(leader).await;
                Hosts::of(leader).drain("a", true).unwrap();
                let notice = || drained.end(id, Record::failed(Cause::LostPeer, "its peer has gone"));
                let unmoved = || Hosts::of(leader).list()[0].unmoved;
                if is_peer_first {
                    notice();
                    assert_eq!(unmoved(), 1);
                }
                dying.hang_up();
                let restarted = Agent { incarnation: 2, ..FakeAgent::describe("undrained") };
                FakeAgent::join_as(leader, restarted, Vec::new()).unwrap();
                notice();
                unmoved()
            };
            assert_eq!(Stores::new().term(usize::MAX, work).await, Some(1));
        }
    }

    /// It is on the hosts `a`, `b` and `undrained`.
    async fn add_spread(leader: &Arc<Leader>) -> (ClusterId, [FakeAgent; 3]) {
        let (id, names) = (ClusterId::random(), ["a", "b", "undrained"]);
        let agents = names.map(|name| FakeAgent::join(leader, name));
        let origin =
            Origin::Caller { episode: leader.objects().put_value(&episode()).await.unwrap(), team: <_>::default() };
        let hosts = names.map(str::to_owned).into();
        let cluster = Cluster::new(origin, Arc::new(episode()), Kind::of(&episode()), hosts, Demand::default());
        leader.add_cluster(&mut leader.farm(), id, cluster);
        agents.iter().for_each(|agent| agent.report(id, PartState::Paused));
        (id, agents)
    }

    #[tokio::test]
    async fn a_stall_of_the_leader_or_its_store_does_not_use_up_a_drains_deadline() {
        let work = async |leader: &Arc<Leader>| {
            let agent = FakeAgent::join(leader, HOST);
            let id = add_callers(leader).await;
            agent.report(id, PartState::Paused);
            tokio::time::pause();
            Hosts::of(leader).set_drain(HOST, DrainRequest { drain: true, deadline_ms: Some(10_000) }).unwrap();
            let mut draining = std::pin::pin!(leader.keep_draining());
            let mut fails_in = async |turns: usize, gap_s: u64| {
                for _ in 0..turns {
                    tokio::time::advance(Duration::from_secs(gap_s)).await;
                    leader.may_move.notify_one();
                    draining.as_mut().now_or_never();
                }
                leader.farm().clusters[&id].loss.is_some()
            };
            assert!(!fails_in(1, 0).await && !fails_in(1, 60).await);
            leader.farm().lease_tick_began = Some(Instant::now());
            assert!(!fails_in(20, 1).await);
            leader.farm().lease_tick_began = None;
            assert!(fails_in(10, 1).await);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
}
