//! The runs that have been given out. A branch that has begun leaves the ledger only by being heard of.

use crate::{
    Purpose,
    explore::BRANCHES_PER_JOB,
    run::{Ancestor, Job, Plan},
};
use lockstep_api::ClusterId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// By job.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<u32, UnderWay>);

#[derive(Serialize, Deserialize)]
struct UnderWay {
    purpose: Purpose,
    ancestor: Option<ClusterId>,
    #[serde(default)]
    follows_until_ns: u64,
    #[serde(default)]
    setup_ns: Option<u64>,
    #[serde(default)]
    boot: u32,
    /// The runs still to be heard of, by branch. A job with no branches has one.
    plans: BTreeMap<u32, Plan>,
    #[serde(default = "Progress::unknown")]
    progress: Progress,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    has_trunk: bool,
    begun: BTreeSet<u32>,
    trunk_runs: bool,
    /// Its base run was stopped on its way, and may have been about to hang or fail.
    owes_trunk: bool,
}

/// A branch that is to be given out again, since its driver has gone or it could not follow its recording.
#[derive(Serialize, Deserialize)]
pub struct Orphan {
    pub sweep: usize,
    pub plan: Plan,
    pub follow: Option<Ancestor>,
}

/// A run that has left the ledger.
pub struct Entry {
    pub purpose: Purpose,
    pub ancestor: Option<ClusterId>,
    pub boot: u32,
    pub plan: Plan,
}

impl Progress {
    /// Of a job that an earlier version stored.
    fn unknown() -> Self {
        Self { begun: (0..BRANCHES_PER_JOB).collect(), ..Self::default() }
    }

    fn is_booting(&self) -> bool {
        self.trunk_runs || self.owes_trunk
    }
}

impl UnderWay {
    fn sweep(&self) -> Option<usize> {
        if let Purpose::Explore { sweep } = self.purpose { Some(sweep) } else { None }
    }
}

impl Ledger {
    /// A run that is given `again` has begun before.
    pub fn add(&mut self, number: u32, purpose: Purpose, job: &Job, plans: Vec<Plan>, again: bool) {
        let has_trunk = !job.episode.branches.is_empty();
        let under_way = UnderWay {
            purpose,
            ancestor: job.follow.map(|ancestor| ancestor.cluster),
            follows_until_ns: job.follow.map_or(0, |ancestor| ancestor.until_ns),
            boot: job.boot(number),
            setup_ns: job.follow.and_then(|ancestor| ancestor.setup_ns),
            plans: (0..).zip(plans).collect(),
            progress: Progress { has_trunk, begun: again.then_some(0).into_iter().collect(), ..Progress::default() },
        };
        self.0.insert(number, under_way);
    }

    pub fn purpose(&self, job: u32) -> Option<Purpose> {
        Some(self.0.get(&job)?.purpose)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A run must be heard of from now on. For a base run, one of its branches will do.
    pub fn owe(&mut self, job: u32, branch: Option<u32>) {
        let Some(UnderWay { progress, .. }) = self.0.get_mut(&job) else { return };
        progress.owes_trunk = progress.has_trunk && branch.is_none();
        progress.begun.extend(branch.or((!progress.has_trunk).then_some(0)));
    }

    pub fn is_owed(&self, job: u32, branch: Option<u32>) -> bool {
        let is_owed = |progress: &Progress| progress.owes_trunk || progress.begun.contains(&branch.unwrap_or(0));
        self.0.get(&job).is_some_and(|job| is_owed(&job.progress))
    }

    pub fn note_running_trunks(&mut self, jobs: &BTreeSet<u32>) {
        self.0.iter_mut().for_each(|(number, job)| job.progress.trunk_runs = jobs.contains(number));
    }

    /// Takes out a run that has been heard of.
    pub fn remove(&mut self, job: u32, branch: Option<u32>) -> Option<Entry> {
        let (under_way, branch) = (self.0.get_mut(&job)?, branch.unwrap_or(0));
        let UnderWay { purpose, ancestor, boot, .. } = *under_way;
        let entry = Entry { purpose, ancestor, boot, plan: under_way.plans.remove(&branch)? };
        under_way.progress.begun.remove(&branch);
        if under_way.plans.is_empty() {
            self.0.remove(&job);
        }
        Some(entry)
    }

    /// How many branches have begun and not been heard of, but for some jobs'.
    pub fn begun(&self, left_out: &BTreeSet<u32>) -> usize {
        self.exploring(left_out).map(|progress| progress.begun.len()).sum()
    }

    /// Those, and one for each base run on its way.
    pub fn unheard(&self, left_out: &BTreeSet<u32>) -> usize {
        self.begun(left_out) + self.exploring(left_out).filter(|progress| progress.is_booting()).count()
    }

    fn exploring(&self, left_out: &BTreeSet<u32>) -> impl Iterator<Item = &Progress> {
        let jobs = self.0.iter().filter(|(number, job)| job.sweep().is_some() && !left_out.contains(number));
        jobs.map(|(_, job)| &job.progress)
    }

    /// The runs that jobs follow.
    pub fn ancestors(&self) -> impl Iterator<Item = ClusterId> {
        self.0.values().filter_map(|job| job.ancestor)
    }

    /// The branches that have begun, but for some jobs'. One more stands for a base run that is on its way.
    pub fn into_orphans(self, left_out: &BTreeSet<u32>) -> Vec<Orphan> {
        let mut orphans = Vec::new();
        for (_, job) in self.0.into_iter().filter(|(number, _)| !left_out.contains(number)) {
            let Some(sweep) = job.sweep() else { continue };
            let (begun, waiting): (Vec<_>, Vec<_>) =
                job.plans.into_iter().partition(|(branch, _)| job.progress.begun.contains(branch));
            for (_, plan) in begun.into_iter().chain(waiting.into_iter().take(job.progress.is_booting().into())) {
                let until_ns = plan.forks.last().map_or(u64::MAX, |fork| fork.at_ns).min(job.follows_until_ns);
                let follow = job.ancestor.map(|cluster| Ancestor {
                    cluster,
                    until_ns,
                    boot: job.boot,
                    setup_ns: job.setup_ns,
                    origin: None,
                });
                orphans.push(Orphan { sweep, plan, follow: follow.filter(|_| until_ns > 0 || job.setup_ns.is_some()) });
            }
        }
        orphans
    }
}
