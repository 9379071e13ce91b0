//! Clusters, and what clients ask of one.

use crate::{Error, ErrorKind, Report, Team};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, str::FromStr};
use utoipa::ToSchema;

/// Names one attempt at one episode. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{16}$")]
pub struct ClusterId(pub u64);

impl ClusterId {
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let id = u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text);
        id.ok_or_else(|| ErrorKind::NotFound.because(format!("no cluster has the id {text:?}; an id is 16 hex digits")))
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    pub id: ClusterId,
    pub name: String,
    pub state: ClusterState,
    /// In a list of clusters, this and the counts are as last reported, up to a second ago. For a cluster that has
    /// failed they are the highest that were heard of. For a client's, they are never lower than in an earlier reply.
    pub clock_ns: u64,
    pub limit_ns: u64,
    pub warps: u64,
    /// Set for a paused replay, except in a list, if a member has printed and sent too much for all of it to be compared at once.
    /// A difference after this time would show only if the replay went on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked_only_to_ns: Option<u64>,
    pub members: BTreeMap<String, MemberStatus>,
    /// The cluster that it was forked from.
    pub source: Option<ClusterId>,
    pub batch: Option<String>,
    #[serde(default)]
    pub team: Team,
    /// Set once it has ended or failed.
    pub report: Option<Report>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClusterState {
    Starting,
    Running,
    Paused,
    /// It has a verdict.
    Ended,
    /// It lost a host, or could not go on for another reason that is not its programs'.
    Failed,
    /// Only in a list: what the object store has of it is missing or damaged, so nothing but its id is known.
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    /// Its position in the episode file.
    pub index: u16,
    pub host: String,
    pub address: String,
    pub state: MemberState,
    /// The sum of all warps that it has received. It may be out of date if the state is unknown.
    pub offset_ns: u64,
    pub exit_code: Option<i32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// Its host was not asked, as in a list of clusters.
    #[default]
    Unknown,
    /// Its first boot is still to come.
    Waiting,
    /// It is powered on. Its command may have ended.
    Running,
    Frozen,
    /// It was killed, or the cluster has ended.
    Off,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartRequest {
    /// Its files and images must have been uploaded.
    pub episode: Episode,
    /// For a saved cluster, as `PUT /v1/snapshots` gave them. It starts paused at its own clock, unless `until_ns` is later.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub snapshots: Vec<String>,
    /// Answer only once the cluster is paused at this cluster time, or has ended.
    pub until_ns: Option<u64>,
    /// Without one, the cluster stays until it is removed.
    pub owner: Option<Owner>,
    /// Run from the boot, even if a stored base run lies on the way to `until_ns`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fresh: bool,
}

/// A client whose clusters are removed when it stops renewing its lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Owner {
    /// Chosen by the client, such as a random one.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$")]
    pub name: String,
    /// The most real time between two renewals.
    #[schema(minimum = 1, maximum = 600_000)]
    pub lease_ms: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResumeRequest {
    /// Answer only once the cluster is paused at this cluster time, or has ended.
    pub until_ns: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForkRequest {
    /// All copies start from one reading of the clock.
    #[schema(minimum = 1, maximum = 1000)]
    pub count: u32,
    /// Leave the copies paused.
    #[serde(default)]
    pub paused: bool,
    /// Without one, the copies stay until they are removed, whoever owns their source.
    pub owner: Option<Owner>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FaultRequest {
    /// One action as an episode file has it, such as `kill = "etcd3"`.
    pub action: String,
}

/// The cluster time at which something took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    pub clock_ns: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    /// The hold ends after this much real time, unless it is renewed.
    #[schema(minimum = 1, maximum = 600_000)]
    pub lease_ms: u32,
    /// A cluster that is paused now runs until the hold ends, as it would for a command in a member.
    #[serde(default)]
    pub run: bool,
    /// Taken with this, it does not hold while the cluster is on its way to an `until_ns`, as an idle connection does not.
    #[serde(default)]
    pub yields: bool,
}

/// While it lasts, no warp happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    pub id: u64,
    /// The cluster time at which it was granted.
    pub clock_ns: u64,
}

/// One line of the warp log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WarpRecord {
    pub seq: u64,
    pub from_ns: u64,
    pub to_ns: u64,
}
