//! Episodes whose faults and forks count from the moment at which set-up is complete.

use crate::{Branch, Episode, Fault, limits::MAX_DURATION_NS};
use serde::{Deserialize, Serialize};

/// A time as an episode gives it, which may count from set-up. Only a run can say what cluster time that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PlanNs(pub u64);

impl PlanNs {
    pub const START: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);
}

impl Episode {
    /// The cluster time from which its own times count, in a run that has completed its set-up then or not at all.
    pub fn origin_ns(&self, setup_ns: Option<u64>) -> Option<u64> {
        if self.after_setup { setup_ns } else { Some(0) }
    }

    /// How far such a run has got by this cluster time, unless its own times have yet to begin.
    pub fn plan_time(&self, clock_ns: u64, setup_ns: Option<u64>) -> Option<PlanNs> {
        clock_ns.checked_sub(self.origin_ns(setup_ns)?).map(PlanNs)
    }

    pub fn cluster_time_ns(&self, at: PlanNs, setup_ns: Option<u64>) -> Option<u64> {
        Some(self.origin_ns(setup_ns)?.saturating_add(at.0))
    }

    pub fn cues_in_cluster_time(&self, setup_ns: Option<u64>) -> Vec<(u32, u64)> {
        self.cues
            .iter()
            .filter_map(|(shape, at_ns)| Some((*shape, self.cluster_time_ns(PlanNs(*at_ns), setup_ns)?)))
            .collect()
    }

    pub fn fork_time(&self, branch: &Branch) -> PlanNs {
        PlanNs(self.fork_time_ns(branch))
    }

    /// The same in cluster time, for a run that is known to complete its set-up then. What would then pass the limit is left out.
    pub fn with_setup_at(mut self, setup_ns: u64) -> Self {
        if !self.after_setup {
            return self;
        }
        let limit_ns = self.limit_ns;
        let delay = |faults: &mut Vec<Fault>| {
            faults.iter_mut().for_each(|fault| fault.at_ns += setup_ns);
            faults.retain(|fault| fault.at_ns < limit_ns);
        };
        self.branches.iter_mut().map(|branch| &mut branch.faults).chain([&mut self.faults]).for_each(delay);
        self.cues.iter_mut().for_each(|(_, at_ns)| *at_ns = at_ns.saturating_add(setup_ns));
        for at_ns in self.as_branch.iter_mut().map(|fork| &mut fork.at_ns).chain(&mut self.fork_at_ns) {
            *at_ns = (*at_ns + setup_ns).min(limit_ns - 1);
        }
        self.counting_from_boot()
    }

    /// Whether its runs track set-up. Guests can tell, since they may then ask for a quiet spell.
    pub fn tracks_setup(&self) -> bool {
        self.members.iter().any(crate::Member::is_supervised) || self.has_setup()
    }

    /// Whether anything waits for set-up to be complete.
    pub fn has_setup(&self) -> bool {
        self.after_setup || self.duration_ns.is_some() || self.setup_wait_ns.is_some()
    }

    /// The same, with its times taken for cluster times. It goes on tracking set-up.
    pub fn counting_from_boot(mut self) -> Self {
        if std::mem::take(&mut self.after_setup) && !self.has_setup() {
            self.setup_wait_ns = Some(MAX_DURATION_NS);
        }
        self
    }
}
