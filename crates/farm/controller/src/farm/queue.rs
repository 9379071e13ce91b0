//! What a batch has still to run.

use super::cluster::Loss;
use crate::store::Write;
use lockstep_api::{ClusterId, Submission};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Instant,
};

/// An episode that fails by itself this often, with all its hosts alive, always will.
const MAX_OWN_FAILURES: usize = 4;
/// After this many, the hosts may be to blame. Not sooner, since the queue waits for room on another.
const SUSPECT_AFTER: usize = 2;
/// An episode that loses a host this often is probably what kills them.
const MAX_ATTEMPTS: usize = 30;
/// After this many, it may be an agent that keeps dying and starting again.
const SUSPECT_ANY_AFTER: usize = 10;

/// One episode of a batch. Jobs count through the submission's episodes, repeat by repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    pub job: u32,
    /// `None` for an episode that has branches means their prefix.
    pub branch: Option<u32>,
}

impl Slot {
    pub fn name(self, episode: &Episode) -> String {
        self.branch
            .map_or_else(|| episode.name.clone(), |branch| episode.branch_name(&episode.branches[branch as usize]))
    }

    pub fn all_of(job: u32) -> RangeInclusive<Self> {
        Self { job, branch: None }..=Self { job, branch: Some(u32::MAX) }
    }
}

pub struct Queue {
    pub episodes: Vec<Arc<Episode>>,
    pub jobs: usize,
    pub keep_warps: bool,
    pub since: Instant,
    pub pending: BTreeSet<Slot>,
    /// By job.
    pub prefixes: BTreeMap<u32, ClusterId>,
    pub losses: BTreeMap<Slot, Vec<Loss>>,
    hopeless: HashSet<Slot>,
    /// For each of the episodes, the hosts that have said that they cannot run it.
    pub unfit: HashMap<usize, HashSet<String>>,
    pub waiting_for: Option<String>,
}

pub fn loss_folder(id: &str) -> String {
    format!("loss/{id}/")
}

fn own_failures(losses: &[Loss]) -> usize {
    losses.iter().filter(|loss| !loss.of_host).count()
}

impl Queue {
    pub fn new(submission: Submission) -> Self {
        let Submission { episodes, repeat, jobs, keep_warps } = submission;
        let slots_of = |job: u32| {
            let branches = episodes[job as usize % episodes.len()].branches.len() as u32;
            (0..branches.max(1)).map(move |branch| Slot { job, branch: (branches > 0).then_some(branch) })
        };
        Self {
            pending: (0..repeat * episodes.len() as u32).flat_map(slots_of).collect(),
            episodes: episodes.into_iter().map(Arc::new).collect(),
            jobs: jobs.map_or(usize::MAX, |jobs| jobs as usize),
            keep_warps,
            since: Instant::now(),
            prefixes: BTreeMap::new(),
            losses: BTreeMap::new(),
            hopeless: HashSet::new(),
            unfit: HashMap::new(),
            waiting_for: None,
        }
    }

    /// A slot's place in `episodes`.
    pub fn index(&self, slot: Slot) -> usize {
        slot.job as usize % self.episodes.len()
    }

    pub fn episode(&self, slot: Slot) -> &Arc<Episode> {
        &self.episodes[self.index(slot)]
    }

    pub fn is_prefix(&self, slot: Slot) -> bool {
        slot.branch.is_none() && !self.episode(slot).branches.is_empty()
    }

    /// Takes a slot out of the queue, for a cluster.
    pub fn claim(&mut self, slot: Slot, cluster: ClusterId) -> Arc<Episode> {
        if self.is_prefix(slot) {
            self.prefixes.insert(slot.job, cluster);
        }
        self.pending.remove(&slot);
        self.episode(slot).clone()
    }

    fn unclaim(&mut self, slot: Slot) {
        if self.is_prefix(slot) {
            self.prefixes.remove(&slot.job);
        } else {
            self.pending.insert(slot);
        }
    }

    /// The reason for each attempt that a slot has lost, its prefix's included.
    pub fn retries(&self, slot: Slot) -> Vec<String> {
        let slots = slot.branch.map(|_| Slot { branch: None, ..slot }).into_iter().chain([slot]);
        slots.filter_map(|slot| self.losses.get(&slot)).flatten().map(|loss| loss.reason.clone()).collect()
    }

    /// The hosts on which a job keeps failing. A sick host fails fast, and so always has room for the next attempt.
    pub fn suspects(&self, job: u32) -> HashSet<&str> {
        let repeated = self.losses.range(Slot::all_of(job)).map(|(_, losses)| losses);
        let repeated =
            repeated.filter(|losses| own_failures(losses) >= SUSPECT_AFTER || losses.len() >= SUSPECT_ANY_AFTER);
        repeated.flatten().flat_map(|loss| &loss.hosts).map(String::as_str).collect()
    }

    /// Puts a slot back and gives the write that records why, unless it has had its last attempt.
    pub fn requeue(&mut self, id: &str, slot: Slot, mut loss: Loss) -> Option<Write> {
        loss.reason.truncate(loss.reason.floor_char_boundary(400));
        let losses = self.losses.entry(slot).or_default();
        losses.push(loss);
        if losses.len() >= MAX_ATTEMPTS || own_failures(losses) >= MAX_OWN_FAILURES || self.hopeless.contains(&slot) {
            return None;
        }
        let name = format!("{}.{}", slot.job, slot.branch.map_or(0, |branch| branch + 1));
        let write = Write::put(loss_folder(id) + &name, &(slot, &losses));
        self.unclaim(slot);
        Some(write)
    }

    /// Makes the attempt that is under way a slot's last.
    pub fn give_up(&mut self, slot: Slot) {
        self.hopeless.insert(slot);
    }
}
