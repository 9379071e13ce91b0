//! One round of moving episodes from the queue to hosts.

use super::{Demand, Refusal, plan::Plan, replicas, too_few_hosts};
use crate::{
    farm::{
        Batches, Farm, Leader,
        batches::{Activity, Open, Queue, Replica},
        clusters::{Cluster, Loss, Origin},
    },
    source::Slot,
};
use lockstep_api::{ClusterId, ErrorKind, HostState};
use lockstep_episode::Episode;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    sync::Arc,
};

struct Round<'a> {
    leader: &'a Arc<Leader>,
    farm: &'a mut Farm,
    plan: Plan,
    /// The copies that each replica is to make, all at once.
    forks: HashMap<ClusterId, Vec<ClusterId>>,
}

/// Each free place goes to the batch with the fewest clusters, so a small batch starts as soon as any cluster ends.
pub fn hold(leader: &Arc<Leader>, farm: &mut Farm) {
    let live: Vec<_> =
        farm.batches.iter().filter(|(_, batch)| batch.queue.is_some()).map(|(id, _)| id.clone()).collect();
    for id in &live {
        tend_replicas(leader, farm, id);
        Batches::of(leader).end_if_over(farm, id);
    }
    let waiting: Vec<_> = live.into_iter().filter(|id| farm.batches[id].queued() > 0).collect();
    if waiting.is_empty() {
        return;
    }
    let plan = farm.plan();
    let turn = |id: String| {
        Reverse((plan.running.get(&id).copied().unwrap_or(0), farm.batches[&id].record.submitted_at_ns, id))
    };
    let mut turns: BinaryHeap<_> = waiting.into_iter().map(turn).collect();
    let (mut round, mut is_full) = (Round { leader, farm, plan, forks: HashMap::new() }, false);
    while let Some(Reverse((running, age, id))) = turns.pop() {
        // The room that comes next is kept for the batch that found none, or a wide cluster would never get its turn.
        // But paused trunks may be what fills the farm, and only their own batch can use them up.
        if running >= round.queue(&id).jobs || is_full && running > 0 {
            continue;
        }
        let started = if round.use_replica(&id, running == 0) {
            Ok(())
        } else if is_full {
            continue;
        } else {
            round.boot_next(&id)
        };
        match started {
            Ok(()) => turns.push(Reverse((running + 1, age, id))),
            Err(refusal) => is_full |= refusal == Refusal::Full,
        }
    }
    for (source, copies) in round.forks {
        round.farm.replica_mut(source).into_iter().for_each(|replica| replica.activity = Activity::Forking);
        leader.spawn(replicas::fork(leader.clone(), source, copies));
    }
}

fn tend_replicas(leader: &Arc<Leader>, farm: &mut Farm, batch: &str) {
    let mut spent = Vec::new();
    for open in farm.queue_mut(batch).into_iter().flat_map(Queue::all_open) {
        for replica in open.replicas.iter_mut().filter(|replica| replica.activity == Activity::Unknown) {
            replica.activity = Activity::Moving;
            leader.spawn(replicas::locate(leader.clone(), replica.cluster));
        }
        spent.extend(open.replicas.iter().filter(|replica| open.is_spent(replica)).map(|replica| replica.cluster));
    }
    spent.into_iter().for_each(|replica| leader.discard(farm, replica, Vec::new()));
}

fn queue_of<'a>(farm: &'a Farm, batch: &str) -> &'a Queue {
    farm.batches[batch].queue.as_ref().expect("a round ends no batch")
}

impl Round<'_> {
    fn queue(&mut self, batch: &str) -> &mut Queue {
        self.farm.queue_mut(batch).expect("a round ends no batch")
    }

    /// Has a replica whose hosts have room fork a branch, or move on to one.
    fn use_replica(&mut self, batch: &str, idle: bool) -> bool {
        let (farm, plan, forks) = (&*self.farm, &mut self.plan, &self.forks);
        let mut take = |open: &Open, replica: &Replica| {
            let cluster = farm.clusters.get(&replica.cluster).filter(|cluster| cluster.is_paused())?;
            let next = open.next_for(replica).filter(|_| replica.activity == Activity::Idle)?;
            let (hosts, demand) = (cluster.hosts(), farm.demands.expected_of(cluster.kind, &cluster.episode));
            let is_there = next.0 == replica.at_ns;
            let needed = if is_there { demand } else { Demand { cores: demand.cores, ..Demand::default() } };
            let is_heard = |host: &String| matches!(farm.hosts[host].state(), HostState::Up | HostState::Draining);
            let may = (is_there || !forks.contains_key(&replica.cluster)) && hosts.iter().all(is_heard);
            (may && plan.take_on(&hosts, needed, idle)).then(|| (*replica, next.0, open.slot(next), demand))
        };
        let found =
            queue_of(farm, batch).waiting().find_map(|open| open.replicas.iter().find_map(|own| take(open, own)));
        let Some((Replica { cluster: source, at_ns, .. }, fork_ns, slot, demand)) = found else { return false };
        if fork_ns > at_ns {
            self.send(source, fork_ns);
            return true;
        }
        self.queue(batch).claim(slot);
        let (id, origin, trunk) = (ClusterId::random(), origin(batch, slot), &self.farm.clusters[&source]);
        let copy = Cluster::new(origin, trunk.episode.clone(), trunk.hosts(), demand).forked_from(source);
        self.leader.add_cluster(self.farm, id, copy);
        self.forks.entry(source).or_default().push(id);
        true
    }

    fn send(&mut self, id: ClusterId, to_ns: u64) {
        if let Some(replica) = self.farm.replica_mut(id) {
            (replica.at_ns, replica.activity) = (to_ns, Activity::Moving);
            self.leader.spawn(replicas::move_on(self.leader.clone(), id, to_ns));
        }
    }

    /// Boots a plain episode, or a trunk that no replica runs.
    fn boot_next(&mut self, batch: &str) -> Result<(), Refusal> {
        let queue = self.queue(batch);
        let root = queue.waiting().find(|open| open.needs_boot()).map(|open| open.job.root);
        let root = root.or_else(|| queue.open_next()).ok_or(Refusal::TooFewHosts)?;
        let (farm, plan) = (&*self.farm, &mut self.plan);
        let queue = queue_of(farm, batch);
        let job = &queue.open(root).expect("it is waiting").job;
        let (demand, size_bytes) = (farm.demands.expected(&job.episode), farm.demands.size_bytes(&job.episode));
        let mut place = |allowed: &dyn Fn(&str) -> bool| plan.place(&job.episode, demand, size_bytes, allowed);
        let is_fit = |host: &str| queue.unfit.get(&job.file).is_none_or(|unfit| !unfit.contains(host));
        let suspects = queue.suspects(root);
        let hosts = match place(&|host| is_fit(host) && !suspects.contains(host)) {
            Err(Refusal::TooFewHosts) => place(&is_fit),
            hosts => hosts,
        };
        // If no fit host is left, an unfit one's refusal becomes the verdict.
        let (hosts, last_resort) = match hosts {
            Err(Refusal::TooFewHosts) => (place(&|_| true), true),
            hosts => (hosts, false),
        };
        self.queue(batch).waiting_for =
            (hosts == Err(Refusal::TooFewHosts)).then(|| too_few_hosts(&job.episode).message);
        self.boot(batch, root, hosts?, demand, last_resort);
        Ok(())
    }

    fn boot(&mut self, batch: &str, root: Slot, hosts: Vec<String>, demand: Demand, last_resort: bool) {
        let (id, queue) = (ClusterId::random(), self.queue(batch));
        let (since, keep_warps, open) = (queue.since, queue.keep_warps, queue.open_mut(root).expect("it is waiting"));
        let (episode, file, seed, date_ns) = (open.job.episode.clone(), open.job.file, open.job.seed, open.job.date_ns);
        let until_ns = open.pending.first().map(|(fork_ns, _)| *fork_ns).filter(|_| open.is_trunk(root));
        match until_ns {
            Some(fork_ns) => open.replicas.push(Replica::heading_for(id, fork_ns)),
            None => queue.claim(root),
        }
        self.leader.add_cluster(self.farm, id, Cluster::new(origin(batch, root), episode.clone(), hosts, demand));
        let (leader, batch) = (self.leader.clone(), batch.to_owned());
        self.leader.spawn(async move {
            let episode = Episode { seed: Some(seed), date_ns: Some(date_ns), ..Episode::clone(&episode) };
            let Err((host, error)) = leader.launch(id, episode, until_ns, keep_warps).await else {
                leader.controller.metrics.queue_waits.record(since.elapsed());
                if until_ns.is_some() {
                    replicas::arrive(&leader, id).await;
                }
                return;
            };
            let farm = &mut *leader.farm();
            let mut loss = Loss::from(error.clone());
            if let Some(queue) = farm.queue_mut(&batch).filter(|_| error.kind == ErrorKind::BadInput) {
                loss.of_host = true;
                queue.unfit.entry(file).or_default().insert(host);
                if last_resort {
                    queue.give_up(root);
                }
            }
            leader.fail(farm, id, loss);
        });
    }
}

fn origin(batch: &str, slot: Slot) -> Origin {
    Origin::Batch { batch: batch.to_owned(), slot }
}
