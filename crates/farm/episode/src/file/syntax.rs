//! An episode file as written. The comments here are the descriptions in its JSON Schema.

use crate::units::{self, UnitError};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, de};
use std::{borrow::Cow, collections::BTreeMap, ops::Range, path::PathBuf};

/// A cluster, and the faults that it must survive.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(title = "Lockstep episode")]
pub struct EpisodeFile {
    /// Names the folder of results. Default: the file's stem.
    pub name: Option<String>,
    /// The cluster time at which the episode ends as a timeout. Default: 1h.
    pub limit: Option<Duration>,
    /// How idle time is skipped.
    #[serde(default)]
    pub warp: WarpMode,
    /// With warp = "slack", the most that a timer may be late. Default: 1ms.
    pub slack: Option<Duration>,
    /// The one-way delay between members. Default: none.
    pub latency: Option<Duration>,
    /// Place the members on exactly this many hosts.
    pub spread: Option<u16>,
    /// The image of every member that names none.
    pub image: Option<At<PathBuf>>,
    /// Let guests ask for faults by writing to /run/lockstep/fault.
    #[serde(default)]
    pub guest_faults: bool,
    /// Capture the packets between members.
    #[serde(default)]
    pub pcap: bool,
    /// Run once to this cluster time, then fork the cluster for each branch.
    pub fork_at: Option<Duration>,
    /// The cluster's machines, in address order.
    #[serde(default)]
    pub member: Vec<At<MemberTable>>,
    /// What goes wrong when. Faults after `fork_at` happen in every branch.
    #[serde(default)]
    pub fault: Vec<At<FaultTable>>,
    /// Continuations after `fork_at`, each with its own verdict.
    #[serde(default)]
    pub branch: Vec<At<BranchTable>>,
    /// Branches whose faults are drawn from a seed.
    #[serde(default)]
    pub sweep: Vec<At<SweepTable>>,
}

#[derive(Clone, Copy, Default, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum WarpMode {
    /// Skip idle time. No timer is early or late.
    #[default]
    Jump,
    /// The stock clock.
    Off,
    /// Timers may be late by `slack`, so that one warp serves several.
    Slack,
}

/// One machine, or `count` like ones.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MemberTable {
    /// Also its host name.
    pub name: String,
    /// Makes this many members, named NAME0, NAME1 and so on.
    pub count: Option<u16>,
    /// The program and its arguments. {name}, {index} and {ip} are replaced. Default: the image's entry point.
    #[serde(default)]
    pub command: Vec<String>,
    /// Environment variables. {name}, {index} and {ip} are replaced in their values.
    #[serde(default)]
    pub env: BTreeMap<String, String>,
    /// Where the command starts. Default: the image's working folder, or /.
    pub working_dir: Option<String>,
    /// A root folder, or an OCI or `docker save` archive. Default: the host's system folders.
    pub image: Option<At<PathBuf>>,
    /// Guest path = a file or folder, relative to this file or absolute.
    #[serde(default)]
    pub files: BTreeMap<String, At<PathBuf>>,
    /// Guest paths of files or folders to collect when the episode ends.
    #[serde(default)]
    pub results: Vec<String>,
    /// A cap on its memory. Default: 1GiB.
    pub memory: Option<Size>,
    /// A cap on what it writes to its disk. Default: 4GiB.
    pub disk: Option<Size>,
    /// A cap on the output that is kept. Default: 2GiB.
    pub output: Option<Size>,
    /// The cluster time at which it boots. Default: 0s.
    pub start: Option<Duration>,
    /// The episode ends when all verdict members have exited, and passes if all exited 0.
    #[serde(default)]
    pub verdict: bool,
    /// Trace its system calls.
    #[serde(default)]
    pub strace: bool,
}

/// A time and exactly one action.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FaultTable {
    /// The cluster time.
    #[schemars(required)]
    pub at: Option<Duration>,
    /// Power this member off. Its peers get silence, and its disk stays.
    pub kill: Option<At<String>>,
    /// Power this member off if it is on, and boot it again on the same disk.
    pub restart: Option<At<String>>,
    /// Stop this member, its network stack too. Its clock goes on.
    pub freeze: Option<At<String>>,
    /// Let a frozen member go on.
    pub thaw: Option<At<String>>,
    /// Drop packets between these sides. Members on no side reach all.
    pub partition: Option<Vec<Vec<At<String>>>>,
    /// End the partition. Link settings stay.
    pub heal: Option<bool>,
    /// Replace one direction's conditions.
    pub link: Option<LinkTable>,
    /// Slow a member's flushes.
    pub disk: Option<DiskTable>,
    /// With `kill` or `restart`, drop the writes that were not flushed.
    #[serde(default)]
    pub lose_unsynced: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkTable {
    pub from: At<String>,
    pub to: At<String>,
    /// The one-way delay. Default: none.
    pub latency: Option<Duration>,
    /// The share of packets that are dropped, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    pub loss: f64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiskTable {
    pub member: At<String>,
    /// How long each flush takes.
    pub flush: Duration,
}

/// One continuation of the cluster after `fork_at`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BranchTable {
    /// Its episode is named EPISODE.NAME.
    pub name: String,
    #[serde(default)]
    pub fault: Vec<At<FaultTable>>,
}

/// Branches whose faults are drawn from a seed.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SweepTable {
    /// The branches are named NAME-0, NAME-1 and so on. Default: "sweep".
    pub name: Option<String>,
    /// How many branches.
    pub count: u16,
    /// The same seed draws the same faults.
    #[serde(default)]
    pub seed: u64,
    /// How many faults each branch gets, one after another. Default: 1.
    pub faults: Option<u16>,
    /// What to draw from. Default: kill, freeze and partition.
    pub actions: Option<Vec<SweepAction>>,
    /// Whom to draw from: members, or the name of a table with a `count`. Default: all without a verdict.
    pub members: Option<Vec<At<String>>>,
    /// The least and most time before each fault, from the fork or from the end of the last. Default: 0s to 10s.
    pub gap: Option<[Duration; 2]>,
    /// The least and most time until each fault is undone. Default: 1s to 30s.
    pub lasting: Option<[Duration; 2]>,
    /// The most delay that `link` and `disk` faults add. Default: 500ms.
    pub delay: Option<Duration>,
    /// Kills and restarts drop the writes that were not flushed.
    #[serde(default)]
    pub lose_unsynced: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum SweepAction {
    /// Power a member off, and restart it later.
    Kill,
    /// Restart a member at once.
    Restart,
    /// Freeze a member, and thaw it later.
    Freeze,
    /// Split the members in two, and heal later.
    Partition,
    /// Delay and lose one direction's packets for a while.
    Link,
    /// Slow a member's flushes for a while.
    Disk,
}

/// A value with its place in the file.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct At<T>(toml::Spanned<T>);

impl<T> At<T> {
    pub fn span(&self) -> Range<usize> {
        self.0.span()
    }
}

impl<T> std::ops::Deref for At<T> {
    type Target = T;
    fn deref(&self) -> &T {
        self.0.get_ref()
    }
}

impl<T: JsonSchema> JsonSchema for At<T> {
    fn inline_schema() -> bool {
        true
    }
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }
    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        generator.subschema_for::<T>()
    }
}

/// Takes a string with a unit, and tells someone who wrote a bare number what is missing.
struct Quantity(&'static str, fn(&str) -> Result<u64, UnitError>);

impl de::Visitor<'_> for Quantity {
    type Value = u64;
    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "a number with a unit, in quotes, such as \"{}\"", self.0)
    }
    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        self.1(text).map_err(E::custom)
    }
}

macro_rules! quantity {
    ($name:ident, $parse:path, $example:literal, $units:literal) => {
        #[derive(Clone, Copy)]
        pub struct $name(pub u64);

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str(Quantity($example, $parse)).map(Self)
            }
        }

        impl JsonSchema for $name {
            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }
            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                let pattern = concat!("^ *([0-9.]+ *(", $units, ") *)+$");
                json_schema!({ "type": "string", "pattern": pattern, "examples": [$example] })
            }
        }
    };
}

quantity!(Duration, units::parse_duration, "90s", "ns|us|µs|ms|s|m|h|d");
quantity!(Size, units::parse_size, "512MiB", "B|KiB|MiB|GiB|TiB|kB|MB|GB|TB");
