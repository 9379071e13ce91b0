//! A job that is under way.

use super::replica::{Recording, Replica};
use crate::{
    source::{Job, Slot, Source},
    store::Write,
};
use lockstep_api::ClusterId;
use lockstep_episode::{Heft, PlanNs};
use lockstep_placing::Kind;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::{Duration, Instant},
};

/// A slot that waits for a cluster, after the time at which it forks.
pub type Pending = (PlanNs, Option<u32>);

/// A job that is under way.
pub struct Open {
    pub job: Job,
    pub kind: Kind,
    pub pending: BTreeSet<Pending>,
    /// How many slots have not ended.
    pub unfinished: usize,
    /// The clusters that run its base run.
    pub replicas: Vec<Replica>,
    pub recording: Recording,
    /// The head whose recording was last asked for.
    pub recorded: Option<ClusterId>,
    /// The hosts that could not follow that recording.
    pub refused: HashSet<String>,
    /// For each slot that has starved, the memory that it waits for, and until when.
    pub starved: HashMap<Option<u32>, (u64, Instant)>,
    /// How often its hosts could not reach each other, or its files. The least loaded hosts may be those that never can.
    pub cuts: u64,
    /// How long its last fork took, if that failed. It may have outlasted its leases.
    pub failed_fork: Duration,
    /// How often its base run was booted again to leave a starved host.
    pub reboots: u32,
    /// When its next boot first found the farm full.
    pub waits_since: Option<Instant>,
    /// The branches that go ahead of the others that fork at their time.
    pub first: Vec<u32>,
}

impl Open {
    pub fn new(job: Job) -> Self {
        let plain = job.branches.is_empty().then_some(None);
        let slots = job.branches.iter().copied().map(Some).chain(plain);
        let pending: BTreeSet<_> = slots.map(|branch| place_of(&job, branch)).collect();
        Self {
            kind: Kind::of(&job.episode),
            job,
            unfinished: pending.len(),
            pending,
            replicas: Vec::new(),
            recording: Recording::None,
            recorded: None,
            refused: HashSet::new(),
            starved: HashMap::new(),
            cuts: 0,
            failed_fork: Duration::ZERO,
            reboots: 0,
            waits_since: None,
            first: Vec::new(),
        }
    }

    /// The memory that others must leave of a host for one of its slots.
    pub fn starved_bytes(&self, branch: Option<u32>, now: Instant) -> u64 {
        self.starved.get(&branch).filter(|(_, until)| now < *until).map_or(0, |(bytes, _)| *bytes)
    }

    /// The same for a boot, which is of use once any slot can run.
    pub fn starved_bytes_of_boot(&self, now: Instant) -> u64 {
        if self.starved.is_empty() {
            return 0;
        }
        let least = self.pending.iter().map(|(_, branch)| self.starved_bytes(*branch, now)).min();
        least.unwrap_or(0).max(self.starved_bytes(None, now))
    }

    pub fn is_wanted_by(&self, source: &dyn Source) -> bool {
        self.pending.iter().any(|pending| source.wants(self.slot(*pending)))
    }

    /// Whether it is likely to take much longer than some of these.
    pub fn exceeds_any(&self, hefts: &HashSet<Heft>) -> bool {
        hefts.iter().any(|other| self.job.episode.heft().exceeds(*other))
    }

    pub fn is_trunk(&self, slot: Slot) -> bool {
        slot.branch.is_none() && !self.job.branches.is_empty()
    }

    /// Gives the write that lets a later leader go on with the same base run.
    pub fn save_recording(&self, id: &str) -> Write {
        Write::put(recording_key(id, self.job.root), &(self.job.root, &self.recording))
    }

    pub fn slot(&self, (_, branch): Pending) -> Slot {
        Slot { branch, ..self.job.root }
    }
}

pub fn place_of(job: &Job, branch: Option<u32>) -> Pending {
    (branch.map_or(PlanNs::START, |branch| job.episode.fork_time(&job.episode.branches[branch as usize])), branch)
}

pub fn recording_folder(id: &str) -> String {
    format!("trunk/{id}/")
}

pub fn recording_key(id: &str, root: Slot) -> String {
    format!("{}{}.{}", recording_folder(id), root.job, root.trunk)
}
