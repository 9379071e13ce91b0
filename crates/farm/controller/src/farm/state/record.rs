//! The store's record of a cluster.

use super::{
    cluster::{Cluster, Origin},
    reached::Reached,
};
use crate::store::Write;
use lockstep_api::{ClusterId, Owner, moving::Placement};
use lockstep_episode::PlanNs;
use lockstep_record::Failure;
use serde::{Deserialize, Serialize};
use std::{collections::HashSet, time::Duration};

pub const CLUSTER_FOLDER: &str = lockstep_state::CLUSTERS;
pub const ENDED_FOLDER: &str = "ended/";
/// The term of each such cluster's ending. Earlier versions stored none.
pub const ENDING_FOLDER: &str = "ending/";
/// A cluster that is on hosts has its owner in its placement. One that has ended has it here.
pub const OWNER_FOLDER: &str = "owner/";

pub fn cluster_key(id: ClusterId) -> String {
    format!("{CLUSTER_FOLDER}{id}")
}

pub fn ended_key(id: ClusterId) -> String {
    format!("{ENDED_FOLDER}{id}")
}

pub fn ending_key(id: ClusterId) -> String {
    format!("{ENDING_FOLDER}{id}")
}

pub fn owner_key(id: ClusterId) -> String {
    format!("{OWNER_FOLDER}{id}")
}

pub struct Lease {
    pub owner: Owner,
    /// The time since its owner was heard from.
    pub unrenewed: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct ClusterRecord {
    pub origin: Origin,
    pub hosts: Vec<String>,
    #[serde(default, skip_serializing_if = "Placement::is_first")]
    pub placement: Placement,
    pub source: Option<ClusterId>,
    #[serde(default)]
    pub reached: Reached,
    pub owner: Option<Owner>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub horizon_ns: Option<PlanNs>,
    #[serde(
        default,
        alias = "has_failed",
        deserialize_with = "Failure::or_flag",
        skip_serializing_if = "Option::is_none"
    )]
    pub failure: Option<Failure>,
    /// Those of its hosts that have connected without it, while it is stranded.
    #[serde(skip)]
    pub lacking: HashSet<String>,
}

impl ClusterRecord {
    /// Notes what a host says of it as it connects.
    pub fn note_holding(&mut self, host: &str, is_held: bool) {
        if is_held {
            self.lacking.remove(host);
        } else if self.hosts.iter().any(|own| own == host) {
            self.lacking.insert(host.to_owned());
        }
    }

    /// The hosts that may still have it.
    pub fn holders(&self) -> impl Iterator<Item = &String> {
        self.hosts.iter().filter(|host| !self.lacking.contains(*host))
    }
}

impl Cluster {
    pub fn save(&mut self, id: ClusterId) -> [Write; 1] {
        self.saved = self.reached;
        let (origin, hosts, owner) = (self.origin.clone(), self.hosts(), self.owner.clone());
        let Self { source, reached, horizon_ns, .. } = *self;
        let failure = self.failure.clone();
        let (placement, lacking) = (self.moves.register.placement(), HashSet::new());
        [Write::put(
            cluster_key(id),
            &ClusterRecord { origin, hosts, placement, source, reached, owner, horizon_ns, failure, lacking },
        )]
    }
}

impl Lease {
    /// Counts a tick. The first after a renewal does not count, since only a part of it came after that.
    pub fn runs_out_in(&mut self, tick: Duration) -> bool {
        let has_run_out = self.unrenewed.as_millis() >= self.owner.lease_ms.into();
        self.unrenewed += tick;
        has_run_out
    }
}
