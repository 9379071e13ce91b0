//! The farm's agents, as clients see them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub name: String,
    /// The agent's process on its own machine.
    pub pid: u32,
    pub state: HostState,
    /// How many clusters have members here.
    pub clusters: usize,
    /// Where other agents reach it.
    pub address: String,
    pub cores: usize,
    /// How many cores its clusters keep busy.
    pub busy_cores: f64,
    pub memory_bytes: u64,
    pub available_memory_bytes: u64,
    /// Why a host that is being drained is not empty yet, if a cluster has failed to move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// How many clusters have failed during its drain, at the deadline or with any of their hosts.
    #[serde(default)]
    pub unmoved: usize,
    /// Why it gets no work though it is heard, as in `lacks /usr/bin/seq, unlike 3 of the 4 hosts`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed_because: Option<String>,
    /// The same of a host that stays open, since the farm cannot tell whether it or the others are right.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// How often a second one of its cores does a fixed piece of work. Only figures of one build can be compared.
    #[serde(default)]
    pub speed: Option<u64>,
    /// Of its agent. Clusters move only between hosts of one build.
    #[serde(default)]
    pub build: Option<String>,
    /// Such as `GenuineIntel`. A run is replayed, or a cluster moved, only on a CPU of the same vendor.
    #[serde(default)]
    pub cpu_vendor: Option<String>,
}

impl Host {
    /// What is wrong with it, if anything is.
    pub fn trouble(&self) -> Option<String> {
        let closed = self.closed_because.as_ref().map(|why| format!("closed, since it {why}"));
        closed.or_else(|| self.doubt.as_ref().map(|why| format!("in doubt, since it {why}")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Up,
    /// Its clusters move to other hosts, and it gets nothing new.
    Draining,
    /// Its disk, its files or its speed are unfit, so it gets nothing new until that is fixed.
    Closed,
    /// It has gone quiet, and gets nothing new until it is heard from.
    Silent,
    /// Its lease ran out, and its clusters were failed.
    Lost,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainRequest {
    /// False gives the host work again.
    pub drain: bool,
    /// Clusters that are still on the host after this much real time fail. Without it they wait.
    #[schema(maximum = 604_800_000)]
    pub deadline_ms: Option<u32>,
}

impl DrainRequest {
    pub const MAX_DEADLINE_MS: u32 = 604_800_000;
}
