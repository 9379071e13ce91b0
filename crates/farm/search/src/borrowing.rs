//! Starting from the boots that earlier commands have left: a run's stages, or its base run at `fork_at`.

use crate::{Job, Search, run::Plan};
use lockstep_api::{ClusterId, Goal};
use lockstep_episode::{Episode, ForkPoint, SharedPoint};
use lockstep_record::Record;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Default, Serialize, Deserialize)]
pub struct Borrowed {
    /// In cluster time, if it comes after the boot.
    fork_at_ns: Option<u64>,
    /// For each job that may have started there, the cluster that booted, once that is known.
    boots: BTreeMap<u32, Option<ClusterId>>,
}

impl Borrowed {
    pub fn new(episode: &Episode) -> Self {
        Self { fork_at_ns: episode.fork_at_ns.filter(|at_ns| *at_ns > 0 && !episode.after_setup), ..Self::default() }
    }
}

impl Search {
    /// Whether a job that follows no recording may start from a stage or from the base run at `fork_at`, and so have that
    /// boot's seed and date.
    ///
    /// A retry's may not, since its conclusion rests on runs that have no boot or install in common.
    fn may_borrow_boots(&self) -> bool {
        let Self { base, retry, settings, explorer, .. } = self;
        let explores = retry.is_none() && settings.goal != Goal::Shrink;
        explores && !base.is_derived() && explorer.needs_one_boot()
    }

    /// Those places, for the episode as it was submitted.
    pub fn shared_points(&self, submitted: &Episode) -> Vec<SharedPoint> {
        let Episode { seed, date_ns, after_setup, .. } = *submitted;
        let fork_at_ns = if after_setup { Some(0) } else { self.borrowed.fork_at_ns };
        let episode = self.may_borrow_boots().then(|| Episode { seed, date_ns, fork_at_ns, ..self.base.clone() });
        episode.map(|it| it.kept_points(0)).unwrap_or_default()
    }

    /// Whether a job that was just given out may start at `fork_at`. Only the first do, so that later boots bring new luck.
    pub fn borrows_boot(&self, job: &Job) -> bool {
        let is_first = job.follow.is_none() && !job.episode.branches.is_empty() && self.status.branches == 0;
        is_first && self.borrowed.fork_at_ns.is_some() && self.may_borrow_boots()
    }

    /// Notes a job that borrows a boot, or tells one that follows such a job's run which boot that was.
    pub(crate) fn trace_boot(&mut self, number: u32, job: &mut Job) {
        if self.borrows_boot(job) {
            self.borrowed.boots.insert(number, None);
        }
        let (Some(ancestor), Some(fork_ns)) = (&mut job.follow, self.borrowed.fork_at_ns) else { return };
        // A shrink may drop a fault that the base run has had, and a branch's may come at the very time of the fork.
        let [own, trunks] =
            [&job.episode, &self.base].map(|it| &it.faults[..it.faults.partition_point(|it| it.at_ns <= fork_ns)]);
        let comes_by = ancestor.until_ns >= fork_ns && own == trunks;
        ancestor.origin = self.borrowed.boots.get(&ancestor.boot).copied().flatten().filter(|_| comes_by);
    }

    /// Gives the plan of a run that followed no recording the seed and date that its boot really had.
    pub(crate) fn adopt_boot(&mut self, job: u32, plan: &mut Plan, record: &Record) {
        let origin = self.borrowed.boots.get_mut(&job);
        let from_stages = self.base.after_setup && self.base.staged_member().is_some();
        let Some(boot) = record.boot.as_ref().filter(|_| origin.is_some() || from_stages) else { return };
        origin.into_iter().for_each(|origin| *origin = boot.parse().ok());
        if self.may_borrow_boots() {
            let changes = record.seed_changes.iter();
            plan.seed = record.seed.map(|own| changes.clone().fold(own, |seed, change| seed ^ change.bits));
            plan.date_ns = Some(record.epoch_ns);
            plan.forks.splice(..0, changes.map(|it| ForkPoint::to_own_seed([0, it.bits], it.at_ns, it.after_faults)));
        }
    }
}
