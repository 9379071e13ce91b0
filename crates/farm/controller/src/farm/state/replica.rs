//! A cluster that runs a base run, and the recording that it may follow.

use lockstep_api::ClusterId;
use lockstep_episode::{ForkPoint, PlanNs, Source};
use serde::{Deserialize, Serialize};

/// What other hosts need to run a base run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Recording {
    None,
    /// The head must stay where it is meanwhile.
    Taking,
    Stored {
        upload: Source,
        until_ns: PlanNs,
        /// The seed and date that the head booted with, which are another job's if it is a copy of a cached base run.
        #[serde(default)]
        boot: Option<(u64, u64)>,
        /// Where it changed from one episode's seed to the next one's.
        #[serde(default)]
        forks: Vec<ForkPoint>,
        /// The cluster whose boot the head has.
        #[serde(default)]
        booted_as: Option<ClusterId>,
    },
    /// The base run cannot be replayed, so its branches stay where it ran.
    Impossible,
}

impl Recording {
    pub fn digest(&self) -> Option<&String> {
        if let Self::Stored { upload: Source::Stored(digest), .. } = self { Some(digest) } else { None }
    }
}

/// A cluster that runs a base run.
#[derive(Clone, Copy, Debug)]
pub struct Replica {
    pub cluster: ClusterId,
    /// Where it is paused, or will be.
    pub at_ns: PlanNs,
    /// Where the recording that it follows ends. A head has none.
    pub horizon_ns: Option<PlanNs>,
    /// The cluster time at which it completed its set-up. Only an inherited one is asked for that.
    pub setup_ns: Option<u64>,
    pub activity: Activity,
    /// Its branches keep failing on its hosts, or those are being drained, so the base run is to run on others.
    pub must_relocate: bool,
    /// It was last forked on a host with little disk, so it is given up if a branch is lost.
    pub is_cramped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// An earlier leader placed it, and it has not been asked where it is.
    Unknown,
    /// It has been asked, and will say once it pauses.
    Locating,
    Moving,
    Forking,
    Idle,
}

impl Replica {
    pub fn heading_for(cluster: ClusterId, at_ns: PlanNs) -> Self {
        Self {
            cluster,
            at_ns,
            horizon_ns: None,
            setup_ns: None,
            activity: Activity::Moving,
            must_relocate: false,
            is_cramped: false,
        }
    }

    pub fn inherited(cluster: ClusterId, horizon_ns: Option<PlanNs>) -> Self {
        Self { activity: Activity::Unknown, horizon_ns, ..Self::heading_for(cluster, PlanNs::START) }
    }

    /// Where it was sent, unless only an earlier leader knew.
    pub fn goal_ns(&self) -> Option<PlanNs> {
        (!matches!(self.activity, Activity::Unknown | Activity::Locating)).then_some(self.at_ns)
    }

    pub fn can_reach(&self, at_ns: PlanNs) -> bool {
        (self.at_ns..=self.horizon_ns.unwrap_or(PlanNs::NEVER)).contains(&at_ns)
    }

    pub fn is_paused(&self) -> bool {
        matches!(self.activity, Activity::Forking | Activity::Idle)
    }
}
