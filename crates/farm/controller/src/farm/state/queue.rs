//! The jobs that a batch has taken from its source, until each of their slots has ended.

use super::{
    backoff::Backoff,
    fitness::Fitnesses,
    job::{Open, place_of, recording_key},
    loss::Loss,
    outlook::Costs,
    progress::Progress,
    record::Lease,
    replica::{Recording, Replica},
};
use crate::{
    source::{Job, Slot, Source, uses_of_trunk},
    store::Write,
};
use lockstep_api::{BatchState, Cause, ClusterId, Team, link::Prefix};
use lockstep_episode::{Episode, PlanNs, PrefixKey};
use lockstep_placing::{Kind, Served};
use lockstep_record::Failure;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    num::NonZeroU32,
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
    time::{Duration, Instant},
};

/// An episode that fails by itself this often, with all its hosts alive, always will.
const MAX_OWN_FAILURES: usize = 4;
/// After this many, the hosts may be to blame. Not sooner, since the queue waits for room on another.
const SUSPECT_AFTER: usize = 2;
/// An episode that loses a host this often is probably what kills them.
const MAX_ATTEMPTS: usize = 30;
/// Of the attempts that do not count, this many are remembered.
const MAX_UNCOUNTED: usize = 10;
/// After this many, it may be an agent that keeps dying and starting again.
const SUSPECT_ANY_AFTER: usize = 10;
/// For each attempt that it has lost, a slot waits this long for memory that others hold. It may need more than they have.
const STARVED_WAIT: Duration = Duration::from_secs(5);

pub struct Queue {
    pub patterns: lockstep_episode::HeldPatterns,
    pub source: Box<dyn Source>,
    pub team: Team,
    /// The most clusters at once.
    pub jobs: usize,
    pub fail_fast: Option<NonZeroU32>,
    pub lease: Option<Lease>,
    pub since: Instant,
    pub served: Served,
    /// By root.
    open: BTreeMap<Slot, Open>,
    /// The roots that have something pending, by their ranks.
    waiting: BTreeSet<(u32, Slot)>,
    pub losses: BTreeMap<Slot, Vec<Loss>>,
    /// What earlier leaders stored for base runs that this one has not come to.
    pub recordings: HashMap<Slot, Recording>,
    hopeless: HashSet<Slot>,
    pub fitness: Fitnesses,
    /// From a loss that was the farm's doing until the next verdict.
    pub backoff: Option<Backoff>,
    pub waiting_for: Option<String>,
    /// Why its last turn found no room, though cores were free.
    pub hindrance: Option<String>,
    /// For each submitted episode, the branches that start first.
    first: HashMap<u32, Vec<u32>>,
    /// What its verdicts have taken.
    pub costs: Costs,
    /// Why the object store last refused results, until it next takes any.
    pub unstored: Option<String>,
    /// How far its last episode had got when it ended.
    pub last_end_ns: Option<PlanNs>,
    pub progress: Progress,
    /// As [`Source::shared_trunks`] gave it when the first job was taken, less what has been placed since.
    shared_trunks: Option<HashMap<PrefixKey, u32>>,
    /// The base runs whose episodes' files have been sent ahead.
    pub sent_ahead: HashSet<PrefixKey>,
}

pub fn loss_folder(id: &str) -> String {
    format!("loss/{id}/")
}

pub fn proven_folder(id: &str) -> String {
    format!("proven/{id}/")
}

fn loss_key(id: &str, slot: Slot) -> String {
    let trunk = if slot.trunk == 0 { String::new() } else { format!(".{}", slot.trunk) };
    format!("{}{}.{}{trunk}", loss_folder(id), slot.job, slot.branch.map_or(0, |branch| branch + 1))
}

fn own_failures(losses: &[Loss]) -> usize {
    losses.iter().filter(|loss| !loss.of_host).count()
}

impl Queue {
    pub fn new(source: Box<dyn Source>, jobs: Option<u32>) -> Self {
        let (open, waiting, losses, recordings, hopeless, fitness, backoff, waiting_for, last_end_ns) =
            Default::default();
        let (jobs, since) = (jobs.map_or(usize::MAX, |jobs| jobs as usize), Instant::now());
        Self {
            source,
            patterns: <_>::default(),
            team: Team::OPERATOR,
            jobs,
            fail_fast: None,
            lease: None,
            since,
            served: Served::default(),
            open,
            waiting,
            losses,
            recordings,
            hopeless,
            fitness,
            backoff,
            waiting_for,
            hindrance: None,
            first: HashMap::new(),
            costs: Costs::default(),
            unstored: None,
            last_end_ns,
            progress: Progress::default(),
            shared_trunks: None,
            sent_ahead: HashSet::new(),
        }
    }

    /// Whether nothing more is to start. A run that has begun gets all its attempts, or its failure would go unheard.
    pub fn is_done(&self) -> bool {
        self.source.is_done() && self.waiting().next().is_none()
    }

    pub fn may_have_work(&self) -> bool {
        !self.waiting.is_empty() || self.source.left() != Some(0)
    }

    pub fn queued(&self) -> u64 {
        self.source.left().unwrap_or(0) + self.waiting().map(|open| open.pending.len() as u64).sum::<u64>()
    }

    /// A base run that is being stopped counts too, since one of its branches gets its verdict.
    pub fn running(&self, state: BatchState) -> u64 {
        let stopping = |open: &Open| if state == BatchState::Cancelled { open.replicas.len() } else { 0 };
        self.open.values().map(|open| (open.unfinished - open.pending.len() + stopping(open)) as u64).sum()
    }

    /// The jobs that have something pending which their source still wants.
    pub fn waiting(&self) -> impl Iterator<Item = &Open> {
        self.waiting_after(None)
    }

    pub fn waiting_job(&self, root: Slot) -> Option<&Open> {
        self.open.get(&root).filter(|open| open.is_wanted_by(&*self.source))
    }

    pub fn waiting_after(&self, root: Option<Slot>) -> impl Iterator<Item = &Open> {
        let after = root.and_then(|root| Some((self.open(root)?.job.rank, root))).map_or(Unbounded, Excluded);
        let waiting = self.waiting.range((after, Unbounded)).map(|(_, root)| &self.open[root]);
        waiting.filter(|open| open.is_wanted_by(&*self.source))
    }

    /// Has the base runs of the other jobs give up their room, once they have come to a fork.
    pub fn relocate_unwanted(&mut self) {
        let unwanted =
            self.open.values_mut().filter(|open| !open.pending.is_empty() && !open.is_wanted_by(&*self.source));
        unwanted.flat_map(|open| &mut open.replicas).for_each(|replica| replica.must_relocate = true);
    }

    /// What a job's pending branches would ask of a cached base run. One that has failed by itself, or by a sick host,
    /// trusts none.
    pub fn prefix(&self, root: Slot) -> Option<Prefix> {
        let open = self.open(root)?;
        let has_failed =
            self.losses.range(root.with_siblings()).any(|(_, losses)| losses.iter().any(Loss::is_doubtful));
        let points = &open.job.points;
        (!points.is_empty() && !has_failed && self.suspects(root).is_empty()).then(|| Prefix {
            points: points.clone(),
            branches: uses_of_trunk(points, open.pending.len()),
            stops_ns: open.job.stops_ns,
            origin: open.job.ancestor.and_then(|ancestor| ancestor.origin),
            start: <_>::default(),
        })
    }

    /// The digests of its base runs' recordings.
    pub fn uploads(&self) -> impl Iterator<Item = &String> {
        self.open.values().map(|open| &open.recording).chain(self.recordings.values()).filter_map(Recording::digest)
    }

    pub fn open(&self, slot: Slot) -> Option<&Open> {
        self.open.get(&slot.root())
    }

    pub fn open_mut(&mut self, slot: Slot) -> Option<&mut Open> {
        self.open.get_mut(&slot.root())
    }

    /// The last point of a prefix that other jobs have too, and how many runs have yet to start from it.
    pub fn shared_trunk(&self, prefix: &Prefix) -> Option<(PrefixKey, u32)> {
        let wanted = self.shared_trunks.as_ref().filter(|_| prefix.stops_ns.is_none())?;
        prefix.points.iter().rev().find_map(|point| Some((point.key, prefix.branches.max(*wanted.get(&point.key)?))))
    }

    pub fn note_placed(&mut self, prefix: &Prefix) {
        for point in &prefix.points {
            let wanted = self.shared_trunks.as_mut().and_then(|wanted| wanted.get_mut(&point.key));
            wanted.into_iter().for_each(|wanted| *wanted = wanted.saturating_sub(prefix.branches));
        }
    }

    fn add(&mut self, mut job: Job) -> Slot {
        let as_teams = |(mut key, runs)| {
            self.team.claim(&mut key);
            (key, runs)
        };
        self.shared_trunks.get_or_insert_with(|| self.source.shared_trunks().into_iter().map(as_teams).collect());
        job.points.iter_mut().for_each(|point| self.team.claim(&mut point.key));
        let root = job.root;
        let recording = self.recordings.remove(&root).unwrap_or(Recording::None);
        self.waiting.insert((job.rank, root));
        let first = self.first.get(&job.file).cloned().unwrap_or_default();
        self.open.insert(root, Open { recording, first, ..Open::new(job) });
        root
    }

    /// Has the episodes and branches of these names start before the rest. It comes before any job is taken.
    pub fn put_first(&mut self, names: &HashSet<String>) {
        self.first = self.source.put_first(names);
    }

    /// The kind of some episode that it has taken from its source.
    pub fn kind(&self) -> Option<Kind> {
        self.waiting().chain(self.open.values()).next().map(|open| open.kind)
    }

    /// Of the jobs that are under way or waiting, the one that the source gave last.
    pub fn last_taken(&self) -> Option<&Open> {
        self.open.values().max_by_key(|open| open.job.rank)
    }

    /// Takes another job from the source, and gives its root.
    pub fn open_next(&mut self) -> Option<Slot> {
        self.source.next().map(|job| self.add(job))
    }

    /// Counts a cluster that an earlier leader placed, if it is still wanted.
    pub fn inherit(&mut self, slot: Slot, cluster: ClusterId, horizon_ns: Option<PlanNs>) -> Option<Arc<Episode>> {
        if self.open(slot).is_none() {
            self.source.resume(slot.root()).map(|job| self.add(job))?;
        }
        let open = self.open_mut(slot)?;
        let episode = open.job.episode.clone();
        match open.is_trunk(slot) {
            true => open.replicas.push(Replica::inherited(cluster, horizon_ns)),
            false => self.claim(slot),
        }
        Some(episode)
    }

    /// Takes a slot out of the queue, for a cluster.
    pub fn claim(&mut self, slot: Slot) {
        self.source.begin(slot);
        let Some(open) = self.open.get_mut(&slot.root()) else { return };
        open.pending.remove(&place_of(&open.job, slot.branch));
        if open.pending.is_empty() {
            self.waiting.remove(&(open.job.rank, slot.root()));
        }
    }

    /// Counts a claimed slot as ended, and gives the writes that forget what no longer matters.
    pub fn finish(&mut self, id: &str, slot: Slot) -> Vec<Write> {
        let Some(open) = self.open_mut(slot) else { return Vec::new() };
        open.unfinished -= 1;
        let is_last = open.unfinished == 0;
        let closed = is_last.then(|| self.open.remove(&slot.root())).flatten();
        let recording = closed.filter(|open| open.recording != Recording::None).map(|_| recording_key(id, slot));
        let over = [slot].into_iter().chain(is_last.then_some(slot.root()));
        over.filter(|slot| self.losses.remove(slot).is_some())
            .map(|slot| loss_key(id, slot))
            .chain(recording)
            .map(Write::Delete)
            .collect()
    }

    /// Each attempt that a slot has lost, its base run's included. A base run's failure is not that of an earlier fork.
    pub fn retries(&self, slot: Slot) -> Vec<Loss> {
        let of = |slot| self.losses.get(&slot).into_iter().flatten().cloned();
        let is_before_fork = |failure: &Failure| {
            let Some(Open { job, .. }) = self.open(slot) else { return true };
            let failed_ns = job.episode.plan_time(failure.clock_ns, failure.setup_ns).unwrap_or(PlanNs::START);
            failed_ns <= place_of(job, slot.branch).0
        };
        let shared = slot.branch.into_iter().flat_map(|_| of(slot.root()));
        shared.map(|loss| Loss { failure: loss.failure.filter(is_before_fork), ..loss }).chain(of(slot)).collect()
    }

    /// Takes in the failure of an attempt that it has given up, and gives the write that keeps that.
    pub fn note_late_failure(&mut self, id: &str, attempt: ClusterId, failure: &Failure) -> Option<Write> {
        self.losses.iter_mut().find_map(|(slot, losses)| {
            let is_its =
                |loss: &&mut Loss| loss.cluster == Some(attempt) && !loss.of_sick_host && loss.failure.is_none();
            losses.iter_mut().find(is_its)?.failure = Some(failure.clone());
            Some(Write::put(loss_key(id, *slot), &(slot, &losses)))
        })
    }

    /// Takes in that these hosts have started an episode. If one is new, it gives the write that tells a later leader.
    pub fn note_start(&mut self, id: &str, file: u32, hosts: &[String]) -> Option<Write> {
        let new = self.fitness.of(file).note_start(hosts);
        Some(Write::put(format!("{}{file}.{}", proven_folder(id), new.first()?), &(file, new)))
    }

    pub fn is_fit(&self, job: &Job, host: &str) -> bool {
        self.fitness.get(job.file).is_none_or(|fitness| !fitness.has_refused(host))
    }

    /// The hosts on which a job keeps failing. A sick host fails fast, and so always has room for the next attempt.
    pub fn suspects(&self, slot: Slot) -> HashSet<&str> {
        let repeated = self.losses.range(slot.with_siblings()).map(|(_, losses)| losses);
        // A host that lacks a file may stay open, if too many others are closed.
        let doubtful = |losses: &[Loss]| losses.iter().filter(|loss| loss.is_doubtful()).count();
        let repeated = repeated.filter(|losses| doubtful(losses) >= SUSPECT_AFTER || losses.len() >= SUSPECT_ANY_AFTER);
        repeated.flatten().flat_map(|loss| &loss.hosts).map(String::as_str).collect()
    }

    /// Puts a slot back and gives the write that records why, unless it has had its last attempt.
    pub fn requeue(&mut self, id: &str, slot: Slot, mut loss: Loss) -> Option<Write> {
        loss.reason.truncate(loss.reason.floor_char_boundary(400));
        let open = self.open.get_mut(&slot.root())?;
        self.source.begin(slot);
        let losses = self.losses.entry(slot).or_default();
        open.cuts += u64::from(matches!(loss.cause, Cause::LostPeer | Cause::Outage));
        if loss.starved_bytes > 0 {
            let wait = STARVED_WAIT * (losses.len() as u32 + 1);
            open.starved.insert(slot.branch, (loss.starved_bytes, Instant::now() + wait));
        }
        // With a store or a controller out of reach, nothing was attempted.
        losses.extend(Some(loss).filter(|loss| loss.cause != Cause::Outage || loss.failure.is_some()));
        let counted = losses.iter().filter(|loss| loss.counts()).count();
        if losses.len() - counted > MAX_UNCOUNTED {
            let first_failure = losses.iter().position(|loss| loss.failure.is_some());
            let may_go = |nth: &usize| !losses[*nth].counts() && Some(*nth) != first_failure;
            (0..losses.len()).find(may_go).map(|oldest| losses.remove(oldest));
        }
        let failures = own_failures(losses) - losses.iter().filter(|loss| loss.is_too_large()).count();
        if counted >= MAX_ATTEMPTS || failures >= MAX_OWN_FAILURES || self.hopeless.remove(&slot) {
            return None;
        }
        let write = Write::put(loss_key(id, slot), &(slot, &losses));
        self.put_back(slot);
        Some(write)
    }

    /// Has a slot run again. A base run needs nothing, since it boots again for the branches that still wait.
    fn put_back(&mut self, slot: Slot) {
        if let Some(open) = self.open.get_mut(&slot.root()).filter(|open| !open.is_trunk(slot)) {
            open.pending.insert(place_of(&open.job, slot.branch));
            self.waiting.insert((open.job.rank, slot.root()));
        }
    }

    /// Makes the attempt that is under way a slot's last.
    pub fn give_up(&mut self, slot: Slot) {
        self.hopeless.insert(slot);
    }
}
