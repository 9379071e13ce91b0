//! An episode file as written. The comments here are the descriptions in its JSON Schema.

use super::compose::ForkAt;
use super::kubernetes::KubernetesTable;
use super::test::TestTable;
use super::values::{At, Date, Duration, Listed, OneOrMany, Size, Word};
use crate::{
    Computing, OwnAction, Protocol, Role, Service, SweepAction,
    fault::{
        clock::ClockTable, corrupt::CorruptTable, disk::DiskTable, link::LinkTable, lookup::LookupTable,
        pods::PodsTable, run::RunTable, signalling::SignalTable, throttle::ThrottleTable,
    },
};
use schemars::JsonSchema;
use serde::Deserialize;
use std::{collections::BTreeMap, path::PathBuf};

/// A cluster, and the faults that it must survive.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(title = "Lockstep episode")]
pub struct EpisodeFile {
    /// Episode files to include. Their members, faults, branches and sweeps come first.
    #[expect(dead_code, reason = "the files are joined before this is read")]
    include: Option<OneOrMany<PathBuf>>,
    /// Names the folder of results. Default: the file's stem.
    pub name: Option<String>,
    /// The cluster time at which the episode ends as a timeout. Default: 1h.
    pub limit: Option<Duration>,
    /// The most real time for one episode, which then ends as incomplete. Default: none.
    pub real_limit: Option<Duration>,
    /// The real time for which a cluster from `start` or `fork` waits for an unreachable host, before it fails. Default: 10m.
    pub patience: Option<Duration>,
    /// The seed of all randomness. Each repeat and branch derives its own seed from it. Default: a random seed, which
    /// is reported.
    pub seed: Option<u64>,
    /// The date at cluster time 0, such as "2027-01-05T12:00:00Z". Default: now.
    pub date: Option<Date>,
    /// What computing costs in cluster time.
    #[serde(default)]
    pub computing: Computing,
    /// Values for {NAME} in commands, `env`, `files`, `image`, `count` and `zone`. `--set NAME=VALUE` changes one.
    #[serde(default)]
    pub vars: BTreeMap<String, At<Word>>,
    /// How idle time is skipped.
    #[serde(default)]
    pub warp: WarpMode,
    /// With warp = "slack", the most that a timer may be late. Default: 1ms.
    pub slack: Option<Duration>,
    /// The one-way delay between members. It is never below the base latency, which is the default.
    pub latency: Option<Duration>,
    /// The one-way delays between zones, as in east = { west = "30ms" }. Each applies in both directions, unless the
    /// reverse is given too.
    #[serde(default)]
    pub zones: BTreeMap<String, BTreeMap<String, Duration>>,
    /// Place the members on exactly this many hosts.
    pub spread: Option<u16>,
    /// Claim this many of the host's cores for the whole run, and run members side by side on them. Default: 1.
    pub cores: Option<u16>,
    /// The image of every member that names none.
    pub image: Option<At<PathBuf>>,
    /// Let guests ask for faults by writing to /run/lockstep/fault.
    #[serde(default)]
    pub guest_faults: bool,
    /// Capture the packets between members.
    #[serde(default)]
    pub pcap: bool,
    /// Patterns of assertions that are known to fail. They do not fail the episode, and the run continues.
    #[serde(default)]
    pub mute: Vec<String>,
    /// Run once to this cluster time, then fork the cluster for each branch. Other episodes may share the run so far, with its faults.
    /// Default: each branch at its first fault.
    /// With "setup_complete", the default for Compose, faults count their time from that event.
    pub fork_at: Option<ForkAt>,
    /// How long members with no test template have to send setup_complete, once all have started. Default: 5m for Compose with no `fork_at`.
    pub setup_wait: Option<Duration>,
    /// How long test templates run once set-up is complete. Default: 2m for Compose services with no verdict member.
    pub duration: Option<Duration>,
    /// The `duration` is a default, so running for that long does not count as a test. Lockstep writes this into
    /// `branch.toml`.
    #[serde(default)]
    pub default_duration: bool,
    /// A Compose file, or several that are merged in order. Each service is a member.
    pub compose: Option<At<Listed<PathBuf>>>,
    /// The profiles of the Compose file to enable.
    #[serde(default)]
    pub profiles: Vec<String>,
    /// Settings for services that a Compose file cannot express.
    #[serde(default)]
    pub service: BTreeMap<String, At<ServiceTable>>,
    pub kubernetes: Option<At<KubernetesTable>>,
    pub test: Option<At<TestTable>>,
    /// Continue as these branches at these times, without a fork. Lockstep writes this into `branch.toml`.
    #[serde(default)]
    pub as_branch: Vec<ForkPointTable>,
    /// The cluster's machines, in address order.
    #[serde(default)]
    pub member: Vec<At<MemberTable>>,
    /// What goes wrong when. Faults after `fork_at` happen in every branch.
    #[serde(default)]
    pub fault: Vec<At<FaultTable>>,
    /// Continuations after `fork_at`, each with its own verdict.
    #[serde(default)]
    pub branch: Vec<At<BranchTable>>,
    /// Branches with random faults, generated from a seed.
    #[serde(default)]
    pub sweep: Vec<At<SweepTable>>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ForkPointTable {
    pub at: Duration,
    pub name: String,
    /// How many of the faults at that very time come before the fork.
    #[serde(default)]
    pub after_faults: u32,
    /// A client made the copy, so members do not read its name.
    #[serde(default)]
    pub unnamed: bool,
    /// The seed from which the branch derives its own, if its base run was booted for another episode.
    pub seed: Option<u64>,
    /// For each member, how many numbers it gets from `get_random()` before this fork changes them, whenever that is.
    pub draws: Option<BTreeMap<String, u64>>,
}

#[derive(Clone, Copy, Default, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum WarpMode {
    /// Skip idle time. No timer is early or late.
    #[default]
    Jump,
    /// Skip nothing: idle time passes in real time.
    Off,
    /// Timers may be late by `slack`, so that one warp serves several.
    Slack,
}

/// One machine, or `count` identical machines.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MemberTable {
    /// The member's name, which is also its host name.
    pub name: String,
    /// Makes this many members, named NAME0, NAME1 and so on. It may be a variable, as in "{nodes}".
    pub count: Option<Word>,
    /// Its zone, or several that the members of a `count` take in turn. In a fault, a zone's name stands for all its members.
    pub zone: Option<OneOrMany<String>>,
    /// The table that it belongs to. Lockstep writes it when it spells out a table with a `count`.
    pub table: Option<String>,
    /// The program and its arguments. {name}, {index} and {ip} are replaced. Default: the image's entry point.
    #[serde(default)]
    pub command: Vec<String>,
    /// Environment variables. {name}, {index} and {ip} are replaced in their values.
    #[serde(default)]
    pub env: BTreeMap<String, String>,
    /// Where the command starts. Default: the image's working folder, or /.
    pub working_dir: Option<String>,
    /// Who runs the command: USER or USER:GROUP, as names or numbers. Default: the image's user, or root.
    pub user: Option<Word>,
    /// A root folder, or an OCI or `docker save` archive, or a name such as "redis:7". Default: the host's system folders.
    pub image: Option<At<PathBuf>>,
    /// Guest path = a file or folder, relative to this file or absolute.
    #[serde(default)]
    pub files: BTreeMap<String, At<PathBuf>>,
    /// Guest paths of files or folders to collect when the episode ends.
    #[serde(default)]
    pub results: Vec<String>,
    /// A command to run in a fork as the episode fails or times out. Its output and the files that it leaves in /dev/shm/evidence are kept.
    #[serde(default)]
    pub on_failure: Vec<String>,
    /// How many CPUs it has. Default: 1.
    #[schemars(range(min = 1, max = 64))]
    pub cpus: Option<u16>,
    /// Guest paths of log files, whose new lines count as its output. `*` stands for part of a name, and `**` for any folders.
    #[serde(default)]
    pub follow: Vec<String>,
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
    /// Let its command crash. Without this, a non-zero exit or a fatal signal that no fault caused fails the episode.
    #[serde(default)]
    pub may_crash: bool,
    /// When its command is started again after it ends: "no", "always", "on-failure" or "on-failure:3". Default: "no".
    pub restart: Option<At<String>>,
    /// Trace its system calls.
    #[serde(default)]
    pub strace: bool,
    /// The name and digest that its image had. Lockstep writes it when it spells out a run.
    pub image_name: Option<String>,
    /// What a Compose file said of it. Lockstep writes it when it spells out a run.
    pub service: Option<Box<Service>>,
    /// Machines that run before the member, in its place, one after another. Lockstep writes them for the install of a
    /// [kubernetes] table.
    #[serde(default)]
    pub step: Vec<StepTable>,
    /// Cache the run before the member's start and after each step, for other episodes. Lockstep writes it for a
    /// [kubernetes] table.
    #[serde(default)]
    pub stages: bool,
    /// How to tell whether it has a role, by the role's name. A fault can name a role in place of a member.
    #[serde(default)]
    pub roles: BTreeMap<String, Role>,
    /// Faults of your own, by name, for `run` and for sweeps.
    #[serde(default)]
    pub actions: BTreeMap<String, OwnAction>,
    /// The member is not part of the system under test, so a sweep or a search injects faults into it only if the sweep
    /// names it.
    #[serde(default)]
    pub bystander: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "MemberStepTable")]
pub struct StepTable {
    /// Cache the run after this step. Default: true.
    pub keep: Option<bool>,
    /// A member of the same name.
    pub machine: MemberTable,
}

/// Except for `spared`, these keys mean what they do for any member.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ServiceTable {
    pub verdict: bool,
    pub may_crash: bool,
    pub cpus: Option<u16>,
    pub memory: Option<Size>,
    pub disk: Option<Size>,
    pub results: Vec<String>,
    pub on_failure: Vec<String>,
    pub follow: Vec<String>,
    pub roles: BTreeMap<String, Role>,
    pub actions: BTreeMap<String, OwnAction>,
    /// The paths of its mounts of shared volumes that its faults need not act on, such as logs and configuration.
    pub spared: Vec<String>,
}

/// A time and exactly one action. A table's name stands for all its members.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FaultTable {
    /// The cluster time.
    #[schemars(required)]
    pub at: Option<Duration>,
    /// Power this member off. Its peers get no replies, and its disk stays.
    pub kill: Option<At<String>>,
    /// Power this member off if it is on, and boot it again on the same disk.
    pub restart: Option<At<String>>,
    /// Kill this member's processes. Its kernel stays up, so peers get resets and no write is lost.
    pub crash: Option<At<String>>,
    /// Kill this member's processes if it has any, and start its command again.
    pub relaunch: Option<At<String>>,
    /// Stop this member, its network stack too. Its clock goes on.
    pub freeze: Option<At<String>>,
    /// Resume a frozen member.
    pub thaw: Option<At<String>>,
    /// Drop packets between these sides, beside any earlier partitions. Members on no side reach all, and one on two sides is a bridge.
    pub partition: Option<Vec<Vec<At<String>>>>,
    /// With `partition`, lose only what a side sends to the sides after it.
    #[serde(default)]
    pub one_way: bool,
    /// With `partition`, lose only TCP and UDP packets from or to this port. With `reset`, only its connections.
    pub port: Option<u16>,
    /// With `partition`, lose only packets of this protocol.
    pub protocol: Option<Protocol>,
    /// With `partition`, tell each sender at once, as a firewall's REJECT does.
    #[serde(default)]
    pub refuse: bool,
    /// Reset this member's open TCP connections, at both ends.
    pub reset: Option<At<String>>,
    /// Make a member's name lookups slow, stale or fail. It replaces any earlier `lookup` fault.
    pub lookup: Option<LookupTable>,
    /// Give this member another IPv4 address. If it is on, it loses power and boots again.
    pub readdress: Option<At<String>>,
    /// With `partition`, end every other partition.
    #[serde(default)]
    pub replace: bool,
    /// End every partition. Link settings stay.
    pub heal: Option<bool>,
    /// Replace one direction's conditions.
    pub link: Option<LinkTable>,
    /// Replace the conditions of a member's disk.
    pub disk: Option<DiskTable>,
    /// Give this member a blank disk. If it is on, it loses power and boots again.
    pub wipe: Option<At<String>>,
    /// Flip bits in a member's files, or truncate one.
    pub corrupt: Option<CorruptTable>,
    /// Send this member's processes TERM, or stop a service as Docker does. Then flush its disk and power it off.
    pub shutdown: Option<At<String>>,
    /// Shut this member down if it is on, and then boot it.
    pub reboot: Option<At<String>>,
    /// With `shutdown` or `reboot`, how long processes have before they are killed. Default: 90s, or a service's `stop_grace_period`.
    pub grace: Option<Duration>,
    /// Step a member's date, or make it drift.
    pub clock: Option<ClockTable>,
    /// Slow a member's CPU.
    pub throttle: Option<ThrottleTable>,
    /// Signal a member's processes of one name.
    pub signal: Option<SignalTable>,
    /// Run one of a member's own `actions`.
    pub run: Option<RunTable>,
    /// Hit some of the pods that have these labels when the fault comes due.
    pub pods: Option<PodsTable>,
    /// End the fault after this long, and leave all others.
    pub lasting: Option<Duration>,
    /// The seed that chooses among equal members or pods. Default: the run's seed.
    pub seed: Option<u32>,
    /// With `signal`: it may reach a verdict member or a test command, and a command may take 90s to end for it.
    #[serde(default)]
    pub expected: bool,
    /// With `kill` or `restart`: drop all writes that are not yet written back, or keep all. Default: the seed chooses.
    pub lose_unsynced: Option<bool>,
    /// Add this `partition`, `link`, `disk`, `throttle` or `lookup` to the active faults, instead of replacing them.
    #[serde(default)]
    pub add: bool,
    /// End only this fault, which was added with `add` or chose its own targets. Other faults stay active.
    #[serde(default)]
    pub remove: bool,
    /// The episode can pass though this fault came too late, or found nothing to act on.
    #[serde(default)]
    pub optional: bool,
    /// It is a random fault from a sweep or a search. Lockstep writes this into `branch.toml`.
    #[serde(default)]
    pub drawn: bool,
    /// It is skipped if this many random faults are still active. Lockstep writes this into `branch.toml`.
    pub overlap: Option<u16>,
    /// The number by which its end names it. Lockstep writes this into `branch.toml`.
    pub id: Option<u32>,
    /// It ends the fault that has this `id`, unless that is over. Lockstep writes this into `branch.toml`.
    pub ends: Option<u32>,
}

/// One continuation of the cluster after `fork_at`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BranchTable {
    /// Its episode is named EPISODE.NAME.
    pub name: String,
    /// Which base run it is forked from, counted from 0.
    #[serde(default)]
    pub trunk: u16,
    #[serde(default)]
    pub fault: Vec<At<FaultTable>>,
}

/// Branches with random faults, generated from a seed.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SweepTable {
    /// The branches are named NAME-0, NAME-1 and so on. Default: "sweep".
    pub name: Option<String>,
    /// How many branches. A search ignores it.
    #[serde(default = "default_count")]
    pub count: u16,
    /// The same seed generates the same faults.
    #[serde(default)]
    pub seed: u64,
    /// How many faults each branch gets. Default: 1, and a search chooses.
    pub faults: Option<u16>,
    /// The most faults that are active at once. Default: 1.
    pub overlap: Option<u16>,
    /// How many base runs, each with its own boot, the branches are forked from. Default: one for every 50.
    pub trunks: Option<u16>,
    /// The kinds of fault to choose from. Default: kill, freeze and partition, with signal, port, corrupt and cut if
    /// their `processes`, `ports` or `paths` are given.
    pub actions: Option<Vec<SweepAction>>,
    /// The members to choose from: members, or the name of a table with a `count`. Default: all without a verdict.
    pub members: Option<Vec<At<String>>>,
    /// Each fault hits all of `members` that are in one zone, and partitions run between zones.
    #[serde(default)]
    pub by_zone: bool,
    /// The least and most size of a step of the date. Default: `lasting`.
    pub step: Option<[Duration; 2]>,
    /// The least and most time before each fault, from when there is room for it. Default: 0s to 10s.
    pub gap: Option<[Duration; 2]>,
    /// The least and most time until each fault is undone. Default: 1s to 30s.
    pub lasting: Option<[Duration; 2]>,
    /// The most delay that faults of links and disks add. Default: 500ms.
    pub delay: Option<Duration>,
    /// As in a fault, for shutdowns and reboots.
    pub grace: Option<Duration>,
    /// As in a fault, for signals.
    #[serde(default)]
    pub expected: bool,
    /// As in a fault, for kills and restarts.
    pub lose_unsynced: Option<bool>,
    /// Regular expressions for known failures' messages. A search counts those, and neither shrinks them nor fails for them.
    #[serde(default)]
    pub mute: Vec<String>,
    /// The names of the processes that the action `signal` chooses from.
    #[serde(default)]
    pub processes: Vec<String>,
    /// The ports that the action `port` blocks, one at a time.
    #[serde(default)]
    pub ports: Vec<u16>,
    /// The guest paths, with `*`, that the actions `corrupt` and `cut` choose from.
    #[serde(default)]
    pub paths: Vec<String>,
    /// The files or folders that disk faults choose from, one at a time. Default: the whole disk.
    #[serde(default)]
    pub disk_paths: Vec<String>,
    /// Whom each fault hits, as chosen when it comes due: "one", "minority", "majority", "all", a role, or both as in "one follower".
    pub pick: Option<OneOrMany<String>>,
    /// Labels such as "app=db". The sweep then injects faults into those pods. Default `actions`: delete, evict, kill,
    /// freeze, partition and link.
    #[serde(default)]
    pub pods: Vec<String>,
    /// The namespace of `pods`. Default: all namespaces.
    pub namespace: Option<String>,
    /// Tells drivers when a branch's faults are over, so that they can check and exit. That saves the rest of the run, and
    /// would miss a failure that comes later, so it is off by default. Use it where `explain` shows a long time after
    /// the last fault. See `journal/ending-early.md`.
    pub finish: Option<FinishTable>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishTable {
    /// The time from a branch's last fault or recovery action.
    pub after: Duration,
    /// The verdict members' processes of this name then get `WINCH`, which a program with no handler ignores.
    pub process: String,
}

fn default_count() -> u16 {
    100
}
