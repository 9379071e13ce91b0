//! Moves episodes from the queue to hosts, whenever there is new work or new room.

use super::{
    Farm, Leader,
    cluster::{Cluster, Loss, Origin, Standing},
    placement::{Demand, Refusal, Room},
    queue::{Queue, Slot},
};
use futures_util::future::join_all;
use lockstep_api::{
    ClusterId, Error, ErrorKind, HostState, Result,
    link::{LaunchSpec, Request},
};
use lockstep_episode::Episode;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    convert::Infallible,
    sync::Arc,
};

/// A cluster that is handing in its output leaves its core to the next, but not wholly, or short episodes would
/// outrun the object store without end.
const ENDING_CORES: f64 = 0.25;

/// The room on every host, with their names in the same order.
pub struct Plan {
    pub room: Room,
    names: Vec<String>,
    /// How many clusters each batch has at work.
    running: HashMap<String, usize>,
}

impl Plan {
    fn index(&self, host: &str) -> Option<usize> {
        self.names.binary_search_by(|name| name.as_str().cmp(host)).ok()
    }

    /// Chooses hosts. `size_bytes` decides whether a cluster that did not ask to be spread must be.
    pub fn place(
        &mut self,
        episode: &Episode,
        demand: Demand,
        size_bytes: u64,
        allowed: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>, Refusal> {
        let spread =
            episode.spread.map_or_else(|| self.room.hosts_needed(size_bytes, episode.members.len()), usize::from);
        let hosts = self.room.take(demand, spread, |host| allowed(&self.names[host]))?;
        Ok(hosts.into_iter().map(|host| self.names[host].clone()).collect())
    }
}

impl Queue {
    /// The first slot that needs a cluster booted: a plain episode, or a prefix that is not running.
    fn next_to_boot(&self) -> Option<Slot> {
        let mut job = self.pending.first()?.job;
        while self.prefixes.contains_key(&job) {
            job = self.pending.range(Slot { job: job + 1, branch: None }..).next()?.job;
        }
        Some(Slot { job, branch: None })
    }
}

impl Farm {
    pub(super) fn plan(&self) -> Plan {
        let room = Room::new(self.hosts.values().map(|host| host.offer()).collect());
        let mut plan = Plan { room, names: self.hosts.keys().cloned().collect(), running: HashMap::new() };
        for cluster in self.clusters.values() {
            let (expected, paused) = (cluster.expected.share(cluster.parts.len()), cluster.is_paused());
            for part in cluster.parts.iter().filter(|part| part.standing != Standing::Lost) {
                let demand = match part.has_guests() {
                    true => Demand {
                        cores: if paused { 0.0 } else { part.load.busy_cores.unwrap_or(expected.cores) },
                        memory_bytes: expected.memory_bytes.saturating_sub(part.load.memory_bytes),
                        ..expected
                    },
                    false => Demand { cores: ENDING_CORES / cluster.parts.len() as f64, ..Demand::default() },
                };
                if let Some(host) = plan.index(&part.host) {
                    plan.room.charge(host, demand);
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

impl Leader {
    pub(super) async fn keep_scheduling(self: &Arc<Self>) -> Infallible {
        loop {
            self.replan.notified().await;
            self.schedule(&mut self.farm());
            // Reports that have already arrived are then served by one round.
            tokio::task::yield_now().await;
        }
    }

    /// Each turn goes to the batch with the fewest clusters, so a small batch starts as soon as any cluster ends.
    fn schedule(self: &Arc<Self>, farm: &mut Farm) {
        self.drop_spent_prefixes(farm);
        let waiting: Vec<_> = farm.batches.iter().filter(|(_, batch)| batch.queued() > 0).collect();
        if waiting.is_empty() {
            return;
        }
        let mut plan = farm.plan();
        let turn = |(id, batch): (&String, &super::Batch)| {
            Reverse((plan.running.get(id).copied().unwrap_or(0), batch.submitted_at_ns(), id.clone()))
        };
        let mut turns: BinaryHeap<_> = waiting.into_iter().map(turn).collect();
        let mut forks = HashMap::new();
        while let Some(Reverse((running, age, id))) = turns.pop() {
            if farm.queue_mut(&id).is_none_or(|queue| running >= queue.jobs) {
                continue;
            }
            let started = match self.plan_branch(farm, &mut plan, &id, running == 0) {
                Some((source, copy)) => {
                    forks.entry(source).or_insert_with(Vec::new).push(copy);
                    Ok(())
                }
                None => self.boot_next(farm, &mut plan, &id),
            };
            match started {
                Ok(()) => turns.push(Reverse((running + 1, age, id))),
                // The room that comes next is kept for this batch, or a wide cluster would never get its turn.
                Err(Refusal::Full) => break,
                Err(Refusal::TooFewHosts) => {}
            }
        }
        for (source, copies) in forks {
            farm.clusters.entry(source).and_modify(|prefix| prefix.forking = true);
            self.spawn(self.clone().fork_branches(source, copies));
        }
    }

    fn drop_spent_prefixes(self: &Arc<Self>, farm: &mut Farm) {
        let mut spent = Vec::new();
        for queue in farm.batches.values_mut().filter_map(|batch| batch.queue.as_mut()) {
            let is_spent = |job: &u32, prefix: &mut ClusterId| {
                let idle = farm.clusters.get(prefix).filter(|prefix| !prefix.forking);
                idle.is_some_and(|prefix| prefix.shunned || queue.pending.range(Slot::all_of(*job)).next().is_none())
            };
            spent.extend(queue.prefixes.extract_if(.., is_spent).map(|(_, prefix)| prefix));
        }
        spent.into_iter().for_each(|prefix| self.discard(farm, prefix, Vec::new()));
    }

    /// Adds a cluster for one branch of a prefix that has reached its fork, if its hosts have room.
    fn plan_branch(&self, farm: &mut Farm, plan: &mut Plan, batch: &str, idle: bool) -> Option<(ClusterId, ClusterId)> {
        let queue = farm.batches.get_mut(batch)?.queue.as_mut()?;
        let (slot, source, hosts) = queue.prefixes.iter().find_map(|(job, id)| {
            let slot = *queue.pending.range(Slot::all_of(*job)).next()?;
            let hosts = farm.clusters.get(id).filter(|prefix| prefix.is_paused() && !prefix.forking)?.hosts();
            let is_heard = |host: &&String| matches!(farm.hosts[*host].state(), HostState::Up | HostState::Draining);
            let indexes: Vec<_> = hosts.iter().filter(is_heard).filter_map(|host| plan.index(host)).collect();
            (indexes.len() == hosts.len()
                && plan.room.take_on(&indexes, farm.demands.expected(queue.episode(slot)), idle))
            .then_some((slot, *id, hosts))
        })?;
        let (id, origin) = (ClusterId::random(), Origin::Batch { batch: batch.to_owned(), slot });
        let copy = Cluster::new(origin, queue.claim(slot, id), hosts, farm.demands.expected(queue.episode(slot)));
        self.add_cluster(farm, id, copy.forked_from(source));
        Some((source, id))
    }

    fn boot_next(self: &Arc<Self>, farm: &mut Farm, plan: &mut Plan, batch: &str) -> Result<(), Refusal> {
        let queue = farm.batches.get_mut(batch).and_then(|batch| batch.queue.as_mut()).ok_or(Refusal::TooFewHosts)?;
        let slot = queue.next_to_boot().ok_or(Refusal::TooFewHosts)?;
        let (episode, index) = (queue.episode(slot).clone(), queue.index(slot));
        let (demand, size_bytes) = (farm.demands.expected(&episode), farm.demands.size_bytes(&episode));
        let is_fit = |host: &str| queue.unfit.get(&index).is_none_or(|unfit| !unfit.contains(host));
        let suspects = queue.suspects(slot.job);
        let hosts = match plan.place(&episode, demand, size_bytes, |host| is_fit(host) && !suspects.contains(host)) {
            Err(Refusal::TooFewHosts) => plan.place(&episode, demand, size_bytes, is_fit),
            hosts => hosts,
        };
        // If no fit host is left, an unfit one's refusal becomes the verdict.
        let (hosts, last_resort) = match hosts {
            Err(Refusal::TooFewHosts) => (plan.place(&episode, demand, size_bytes, |_| true), true),
            hosts => (hosts, false),
        };
        queue.waiting_for = (hosts == Err(Refusal::TooFewHosts)).then(|| too_few_hosts(&episode).message);
        let (hosts, id, since, keep_warps) = (hosts?, ClusterId::random(), queue.since, queue.keep_warps);
        let origin = Origin::Batch { batch: batch.to_owned(), slot };
        let cluster = Cluster::new(origin, queue.claim(slot, id), hosts, demand);
        self.add_cluster(farm, id, cluster);
        let (leader, batch) = (self.clone(), batch.to_owned());
        self.spawn(async move {
            let Err((host, error)) = leader.launch(id, episode.fork_at_ns, keep_warps).await else {
                return leader.controller.metrics.queue_waits.record(since.elapsed());
            };
            let farm = &mut *leader.farm();
            let mut loss = Loss::from(error.clone());
            if let Some(queue) = farm.queue_mut(&batch).filter(|_| error.kind == ErrorKind::BadInput) {
                loss.of_host = true;
                queue.unfit.entry(index).or_default().insert(host);
                if last_resort {
                    queue.give_up(slot);
                }
            }
            leader.fail(farm, id, loss);
        });
        Ok(())
    }

    /// Prepares every part, and only then starts them, so that none waits for a peer's download.
    /// A failure comes with the host that it happened on.
    pub(super) async fn launch(
        &self,
        id: ClusterId,
        until_ns: Option<u64>,
        keep_warps: bool,
    ) -> Result<(), (String, Error)> {
        let (hosts, order) = {
            let farm = self.farm();
            let cluster = farm.cluster(id).map_err(|error| (String::new(), error))?;
            let agents = cluster.parts.iter().map(|part| farm.hosts[&part.host].record.agent.clone()).collect();
            let mut episode = Episode::clone(&cluster.episode);
            if let Origin::Batch { batch, slot, .. } = &cluster.origin {
                farm.batches[batch].settle(batch, *slot, &mut episode);
            }
            let epoch_ns = episode.date_ns.unwrap_or_default();
            let steered = matches!(cluster.origin, Origin::Caller { .. });
            (cluster.hosts(), LaunchSpec { episode, agents, part: 0, epoch_ns, until_ns, keep_warps, steered })
        };
        let prepare = |part: usize| Request::Prepare(Box::new(LaunchSpec { part: part as u16, ..order.clone() }));
        let steps: [&(dyn Fn(usize) -> Request + Sync); 2] = [&prepare, &|_| Request::Launch];
        for step in steps {
            let answers = join_all((0..hosts.len()).map(|part| self.call(id, part, step(part)))).await;
            hosts
                .iter()
                .zip(answers)
                .try_for_each(|(host, answer)| answer.map(drop).map_err(|error| (host.clone(), error)))?;
        }
        Ok(())
    }
}

pub fn too_few_hosts(episode: &Episode) -> Error {
    let needed = episode.spread.unwrap_or(1);
    ErrorKind::NoRoom.because(format!("{} needs {needed} host(s) that are up and have free disk", episode.name))
}
