//! Has a farm of several machines end a batch on all of them together. [`Finish`] says how.
//!
//! It only lets episodes start early and moves clusters, so a wrong estimate costs time and changes no verdict.

use super::last_wave::LEAST_AGE;
use crate::farm::{
    clusters::moving::Mover,
    draining::{MOVES_AT_ONCE, demand_of},
    leader::Leader,
    state::{Cluster, Clusters, Farm, Host, LastWave, Open, Origin, Pacing, Part, Queue},
};
use itertools::Itertools;
use lockstep_api::ClusterId;
use lockstep_episode::{Heft, Warp};
use lockstep_placing::{Backlog, Demand, Finish, Queued, Size, Work};
use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

const GAP: Duration = Duration::from_millis(500);
/// A batch is near its end once it has no more than this many episodes queued for each core.
const NEAR_END: usize = 3;
/// Estimates change, and must not send a cluster to and fro.
const MOST_RELIEFS: u32 = 2;

pub async fn keep_finishing(leader: &Arc<Leader>) -> Infallible {
    loop {
        tokio::time::sleep(GAP).await;
        look(leader, &mut leader.farm());
    }
}

pub(super) fn look(leader: &Arc<Leader>, farm: &mut Farm) {
    farm.agenda.last_wave = None;
    if let Some(batch) = farm.main_batch() {
        farm.watch_progress(&batch);
        finish(leader, farm, batch);
    }
}

/// Whether an agent can have it wait for its turn.
fn takes_turns(cluster: &Cluster) -> bool {
    cluster.parts.len() == 1 && cluster.episode.warp != Warp::Off && cluster.parts[0].has_guests()
}

/// What a move would cost a cluster and two full hosts, if one may be tried: journal/whole-farm.md.
fn move_seconds(cluster: &Cluster) -> Option<f64> {
    let may = cluster.may_try_to_move() && !cluster.is_trunk() && cluster.moves.reliefs < MOST_RELIEFS;
    let size = cluster.size();
    may.then_some(1.0 + 0.08 * size.processes as f64 + 5e-9 * size.memory_bytes as f64)
}

/// The most that a move takes of either host. It copies the files that the cluster shares, and holds the rest twice for a while.
fn move_bytes(part: &Part) -> u64 {
    2 * part.load.memory_bytes + part.load.frozen_bytes
}

/// What the moves under way may yet take of the hosts at their two ends, whose own figures may show none of it.
#[derive(Default)]
struct Transit {
    bytes: HashMap<String, u64>,
    /// The hosts that a client's cluster is moving to.
    awaiting_clients: HashSet<String>,
}

impl Transit {
    fn of(clusters: &Clusters) -> Self {
        let mut transit = Self::default();
        clusters.values().filter(|cluster| !cluster.moves.targets.is_empty()).for_each(|cluster| transit.add(cluster));
        transit
    }

    fn add(&mut self, cluster: &Cluster) {
        let (bytes, targets) = (cluster.parts.iter().map(move_bytes).max().unwrap_or(0), &cluster.moves.targets);
        for host in cluster.hosts().into_iter().chain(targets.iter().cloned()).unique() {
            *self.bytes.entry(host).or_default() += bytes;
        }
        self.awaiting_clients.extend(targets.iter().filter(|_| cluster.batch().is_none()).cloned());
    }

    fn bytes(&self, host: &str) -> u64 {
        self.bytes.get(host).copied().unwrap_or(0)
    }
}

/// Whether a host can take this much more, and still let its clusters grow by half. Those that take turns all end late.
fn can_spare(clusters: &Clusters, host: &Host, bytes: u64) -> bool {
    let held: u64 =
        clusters.on(&host.record.agent.name).map(|(_, it)| it.size().memory_bytes / it.parts.len() as u64).sum();
    host.load.available_memory_bytes >= held / 2 + bytes
}

/// A host as the plan sees it.
struct Place<'a> {
    name: &'a String,
    host: &'a Host,
    /// The batch's, with those that are moving there.
    clusters: Vec<(ClusterId, &'a Cluster)>,
    /// Those that other work leaves.
    cores: usize,
}

impl Farm {
    /// The only batch that waits, or if none does the one that has most at work. Only a farm of several machines has one.
    fn main_batch(&self) -> Option<String> {
        let machines = || self.hosts.values().map(|host| host.record.agent.machine);
        if self.hosts.len() < 2 || !machines().all_unique() {
            return None;
        }
        let live = || self.batches.iter().filter(|(_, batch)| batch.running_queue().is_some());
        let waiting = live().filter(|(_, batch)| batch.may_have_work()).at_most_one().ok()?;
        let (id, batch) = waiting.or_else(|| live().max_by_key(|(id, _)| self.plan.running.count(id)))?;
        // A search cannot say what it has left.
        batch.running_queue()?.source.left().map(|_| id.clone())
    }

    fn watch_progress(&mut self, batch: &str) {
        let Some(queue) = self.batches.get_mut(batch).and_then(|batch| batch.queue.as_mut()) else { return };
        let runs = self.clusters.of(batch).filter(|(_, cluster)| takes_turns(cluster) && !cluster.is_trunk());
        queue.progress.look(runs, Instant::now());
    }

    fn places(&self, batch: &str, transit: &Transit) -> Vec<Place<'_>> {
        // A paused base run stands for its branch only if it has just one.
        let is_stock = |id, cluster: &Cluster| cluster.episode.branches.len() > 1 && self.replica(id).is_some();
        let is_forked = |id| self.replica(id).is_some() && self.unforked_branches(id) == 0;
        let own = self.clusters.of(batch).filter(|(id, it)| takes_turns(it) && !is_stock(*id, it) && !is_forked(*id));
        let mut own: HashMap<_, _> =
            own.into_group_map_by(|(_, cluster)| cluster.moves.targets.first().unwrap_or(&cluster.parts[0].host));
        let place = |(name, host): (_, _)| {
            let (name, host): (&String, &Host) = (name, host);
            let others = self.clusters.on(name).filter(|(_, it)| it.batch() != Some(batch) || it.parts.len() > 1);
            let busy = others.filter(|(_, it)| !it.is_paused()).filter_map(|(_, it)| it.part_on(name)?.load.busy_cores);
            let cores = host.record.agent.cores.checked_sub(busy.sum::<f64>().round() as usize)?;
            // The plan fills a host's memory by estimates, and a client's cluster cannot run again if they are wrong.
            let has_clients =
                transit.awaiting_clients.contains(name) || self.clusters.on(name).any(|(_, it)| it.batch().is_none());
            (host.is_open() && cores > 0 && !has_clients).then(|| Place {
                name,
                host,
                clusters: own.remove(name).unwrap_or_default(),
                cores,
            })
        };
        self.hosts.iter().filter_map(place).collect()
    }

    fn unforked_branches(&self, id: ClusterId) -> usize {
        let Origin::Batch { batch, slot } = &self.clusters[&id].origin else { return 0 };
        self.batches[batch].running_queue().and_then(|queue| queue.open(*slot)).map_or(0, |open| open.pending.len())
    }

    /// The episodes that have no host yet, in their order. It cannot say if many must be forked where their base runs are.
    fn queued(&self, queue: &Queue, pacing: &Pacing, running: &HashSet<Heft>) -> Option<Vec<Queued>> {
        if queue.waiting().any(|open| open.pending.len() > 1 || open.job.episode.warp == Warp::Off) {
            return None;
        }
        let has_trunk = |open: &Open| queue.prefix(open.job.root).is_some_and(|it| self.warmth.has_booted(&it));
        let queued = |open: &Open| Queued {
            seconds: pacing.seconds_left(&open.job.episode, 0),
            is_overtaken: open.exceeds_any(running) && has_trunk(open),
        };
        let mut all = Vec::from_iter(queue.waiting().filter(|open| open.replicas.is_empty()).map(queued));
        // The longest come first, so the last that has been taken from the source is a guide to the rest.
        let rest = |last| Queued { is_overtaken: false, ..queued(last) };
        let left = queue.source.left()? as usize;
        if left > 0 {
            all.extend(std::iter::repeat_n(rest(queue.last_taken()?), left));
        }
        Some(all)
    }
}

fn finish(leader: &Arc<Leader>, farm: &mut Farm, batch: String) {
    let mut transit = Transit::of(&farm.clusters);
    let (Some(queue), places) = (farm.batches[&batch].running_queue(), farm.places(&batch, &transit)) else { return };
    let clusters = || places.iter().flat_map(|place| &place.clusters).map(|(_, cluster)| *cluster);
    let running = clusters().map(|cluster| cluster.episode.heft()).collect();
    let is_near_end = queue.queued() as usize <= NEAR_END * places.iter().map(|place| place.cores).sum::<usize>();
    if !is_near_end || clusters().all(|cluster| cluster.is_trunk() || cluster.placed.elapsed() < LEAST_AGE) {
        return;
    }
    let pacing = queue.progress.pacing();
    let work = |(_, cluster): &(_, &Cluster)| Work {
        seconds: pacing.seconds_left(&cluster.episode, cluster.parts[0].load.clock_ns),
        move_seconds: move_seconds(cluster).filter(|_| pacing.knows_end),
    };
    let backlog = |place: &Place| Backlog {
        cores: place.cores,
        slowness: pacing.slowness(place.name),
        work: place.clusters.iter().map(work).collect(),
    };
    let Some(queued) = farm.queued(queue, &pacing, &running) else { return };
    let Finish { starts, moves } = Finish::plan(&Vec::from_iter(places.iter().map(backlog)), &queued);
    // Clusters take no turns while they start, so many at once would starve the rest.
    let at_once = |(place, starts): (&Place, usize)| {
        let starting = place.clusters.iter().filter(|(_, it)| it.is_preparing() || it.is_trunk()).count();
        (place.name.clone(), starts.min((place.cores / 4).max(2).saturating_sub(starting)))
    };
    let mut starts: HashMap<_, _> = places
        .iter()
        .zip(starts)
        .filter(|(place, _)| can_spare(&farm.clusters, place.host, 0))
        .map(at_once)
        .filter(|(_, starts)| *starts > 0)
        .collect();
    let target = |to: usize| places[to].host.record.agent.name.clone();
    let moves = Vec::from_iter(moves.iter().map(|it| (places[it.from].clusters[it.cluster].0, target(it.to))));
    let overtakers = queued.iter().any(|episode| episode.is_overtaken).then_some(running);
    farm.plan();
    moves.into_iter().for_each(|(id, target)| relieve(leader, farm, &mut transit, id, &target));
    // Placing counts no move, so it would give out the same memory again.
    starts.retain(|host, _| !transit.bytes.contains_key(host));
    farm.agenda.last_wave = Some(LastWave { batch, starts, overtakers });
    leader.replan.notify_one();
}

/// Starts a move, if the target can restore the cluster and both hosts have the memory for it.
fn relieve(leader: &Arc<Leader>, farm: &mut Farm, transit: &mut Transit, id: ClusterId, target: &str) {
    let Farm { clusters, hosts, plan, evidence, epoch, .. } = farm;
    let (cluster, new) = (&clusters[&id], &hosts[target]);
    let (part, old) = (&cluster.parts[0], &hosts[&cluster.parts[0].host]);
    let leaving = clusters.on(&part.host).filter(|(_, cluster)| !cluster.moves.targets.is_empty()).count();
    let demand = Demand { cores: 0.0, ..demand_of(cluster, part) };
    let size = Size { seen_bytes: demand.memory_bytes, ..Size::default() };
    let needed = |host: &str| transit.bytes(host) + move_bytes(part);
    if leaving < MOVES_AT_ONCE
        && [&part.host, target].into_iter().all(|host| needed(host) <= plan.unpromised_bytes(host))
        && can_spare(clusters, new, needed(target))
        && (&new.record.agent.build, new.load.cpu_kind) == (&old.record.agent.build, old.load.cpu_kind)
        && !evidence.starved.contains_key(target)
        && !cluster.moves.shunned.iter().any(|host| host == target)
        && plan.try_place_alone(demand, size, |host| host == target).is_some()
    {
        clusters.modify(id, |cluster| {
            cluster.moves.reliefs += 1;
            Mover::start(leader, id, cluster, vec![new.record.agent.clone()], *epoch);
            transit.add(cluster);
        });
    }
}
