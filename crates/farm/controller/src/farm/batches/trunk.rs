//! A trunk is the run that branches have in common. A replica of it goes from one branch's fork to the next.

use super::queue::{Open, Pending};
use crate::farm::{Farm, clusters::Origin};
use lockstep_api::ClusterId;

/// A cluster that runs a trunk.
#[derive(Clone, Copy, Debug)]
pub struct Replica {
    pub cluster: ClusterId,
    /// Where it is paused, or will be.
    pub at_ns: u64,
    pub activity: Activity,
    /// Its branches keep failing on its hosts, so the trunk is to run on others.
    pub shunned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// An earlier leader placed it, and it has not been asked where it is.
    Unknown,
    Moving,
    Forking,
    Idle,
}

impl Replica {
    pub fn heading_for(cluster: ClusterId, at_ns: u64) -> Self {
        Self { cluster, at_ns, activity: Activity::Moving, shunned: false }
    }

    pub fn inherited(cluster: ClusterId) -> Self {
        Self { activity: Activity::Unknown, ..Self::heading_for(cluster, 0) }
    }

    pub fn is_paused(&self) -> bool {
        matches!(self.activity, Activity::Forking | Activity::Idle)
    }
}

impl Farm {
    pub(in crate::farm) fn replica(&self, id: ClusterId) -> Option<&Replica> {
        let Origin::Batch { batch, slot } = &self.clusters.get(&id).filter(|own| own.source.is_none())?.origin else {
            return None;
        };
        self.batches.get(batch)?.queue.as_ref()?.open(*slot)?.replicas.iter().find(|replica| replica.cluster == id)
    }

    pub(in crate::farm) fn replica_mut(&mut self, id: ClusterId) -> Option<&mut Replica> {
        let Origin::Batch { batch, slot } = &self.clusters.get(&id)?.origin else { return None };
        self.batches.get_mut(batch)?.queue.as_mut()?.open_mut(*slot)?.replica_mut(id)
    }
}

impl Open {
    pub fn replica_mut(&mut self, cluster: ClusterId) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.cluster == cluster)
    }

    /// The pending branches that a replica can still get to.
    fn ahead_of(&self, replica: &Replica) -> impl Iterator<Item = Pending> {
        self.pending.range((replica.at_ns, None)..).copied()
    }

    /// The branch that an idle replica should fork now, or move on to. It leaves a time to a replica that is there first.
    pub fn next_for(&self, replica: &Replica) -> Option<Pending> {
        let is_taken = |at_ns| self.replicas.iter().any(|other| other.at_ns == at_ns);
        self.ahead_of(replica).find(|(at_ns, _)| *at_ns == replica.at_ns || !is_taken(*at_ns))
    }

    pub fn is_spent(&self, replica: &Replica) -> bool {
        replica.activity == Activity::Idle && (replica.shunned || self.ahead_of(replica).next().is_none())
    }

    /// Whether the first of what is pending needs a cluster booted for it.
    pub fn needs_boot(&self) -> bool {
        self.pending.first().is_some_and(|(at_ns, _)| self.replicas.iter().all(|replica| replica.at_ns > *at_ns))
    }
}
