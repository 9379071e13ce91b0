//! What a member needs to play a Compose service, and what it tells the others.

use alloc::{string::String, vec::Vec};
use core::net::Ipv4Addr;
use serde::{Deserialize, Serialize};

/// A plain member has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// It is a service, so `/run` is on its disk, and each start of its command finds its tmpfs mounts empty.
    pub is_container: bool,
    pub hostname: Option<String>,
    /// Set in a cluster that has any service.
    pub addressing: Option<Addressing>,
    /// The other services that have stopped, and so have no names.
    pub absent: Vec<u16>,
    pub moves: crate::names::Moves,
    pub mounts: Vec<Mount>,
    /// The user and group of its `files` at or under each path. Outer ones come first.
    pub owners: Vec<(String, [u32; 2])>,
    /// The links of its volumes through which some service's mounts were found, as paths in a [`Mount::folder`].
    /// One that ends with `/` stands for all that are in that folder.
    pub followed_links: Vec<String>,
    pub read_only: bool,
    /// Further lines for its `/etc/resolv.conf`.
    pub resolver: String,
    /// Files of `/proc/sys`, and what is written to them.
    pub sysctls: Vec<(String, String)>,
    /// A bit for each.
    pub dropped_capabilities: u64,
    pub no_new_privileges: bool,
    pub groups: Vec<String>,
    /// A resource's number, and its soft and hard limits.
    pub limits: Vec<(u32, [u64; 2])>,
    pub stdin_open: bool,
    pub health_check: Option<HealthCheck>,
    /// A shutdown sends this to its command's first process alone, and ends the others with that one.
    pub stop_signal: Option<u8>,
    pub post_start: Vec<(Vec<String>, Overrides)>,
    /// Its command waits for a [`Start`](crate::ToGuest::Start).
    pub is_held: bool,
    pub sends_news: bool,
}

/// The cluster's network as one member sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addressing {
    /// Each member's addresses, with the lengths of their prefixes.
    pub members: Vec<Vec<(Ipv4Addr, u8)>>,
    /// Those that this one reaches, each with its domain and its names.
    pub names: Vec<(Ipv4Addr, String, Vec<String>)>,
    /// Lines for its `/etc/hosts`.
    pub hosts: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mount {
    pub path: String,
    /// Where the volume is on the member's disk, or what a shared one begins with. Without it, the mount is a tmpfs.
    pub folder: Option<String>,
    pub shared: Option<Sharing>,
    /// What other members mount of a shared one, as absolute paths in it.
    pub others_parts: Vec<String>,
    pub subpath: String,
    pub remakes_subpath: bool,
    pub options: String,
    pub read_only: bool,
    pub copies_image: bool,
    /// The member's faults need not act on it, though it is shared.
    pub is_spared: bool,
}

/// A member's part in a volume that it shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharing {
    pub volume: u32,
    /// Its changes cannot wait, since the episode may end at any time, and another member's results must have them.
    pub is_urgent: bool,
    /// How many members may fill the volume before this one.
    pub turn: u16,
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthCheck {
    pub command: Vec<String>,
    pub interval_ns: u64,
    pub timeout_ns: u64,
    pub start_period_ns: u64,
    pub start_interval_ns: u64,
    pub retries: u64,
}

/// How a further command's surroundings differ from those of the member's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overrides {
    pub user: Option<String>,
    pub working_dir: Option<String>,
    pub env: Vec<String>,
    pub is_privileged: bool,
}

/// What every shard of the cluster must hear of a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// Its command has started, and its hooks have run.
    Started {
        is_checked: bool,
    },
    HookFailed(i32),
    Healthy(bool),
    /// It cannot mount its volumes, so its command can never start.
    CannotMount,
    Exited {
        code: i32,
        by_fault: bool,
    },
    /// None of the processes of this name that a fault has stopped is stopped any more, and no fault did that.
    Resumed(String),
    SetupComplete,
    /// It asks for this long without faults.
    Quiet(u64),
    /// It has these files among the templates. A test command is `TEMPLATE/NAME`.
    Tests(Vec<String>),
    /// It has no more of them.
    Listed,
    /// It has no code if a fault's signal or the member's own end took it along.
    TestEnded {
        id: u32,
        code: Option<i32>,
    },
    /// It has removed, replaced or moved one of its [`Service::followed_links`], or a folder above that.
    LinkChanged(String),
    /// This has begun to hold, or has ended. Only its own shard hears of it.
    Doubt(Doubt, bool),
    /// A writer's failure has cut a line after these bytes, on its way from the first end of a connection to the second.
    Cut {
        ends: [u64; 2],
        tail: Vec<u8>,
    },
    /// With the end of both its streams.
    ErrandEnded {
        id: u32,
        code: i32,
        output: Vec<u8>,
    },
    /// It has printed the line with which it takes a role, or gives that up. The agent sees that, and no kernel says it.
    Role {
        role: String,
        has_it: bool,
    },
}

/// A command that the agent runs in a member for a fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    pub id: u32,
    pub command: Vec<String>,
    pub as_root: bool,
    /// How much of the end of its output is wanted, up to [`MAX_ERRAND_BYTES`].
    pub kept_bytes: u32,
}

pub const MAX_ERRAND_BYTES: usize = 256 << 10;

/// How much of the end of a line that was cut is known.
pub const CUT_TAIL_BYTES: usize = 16;

/// Something that a kernel cannot judge, and that may hide a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// A file of assertions can be stored to through a mapping.
    MappedAssertions,
    /// A freeze holds the member's command in its skew, and it has never run.
    Unbegun,
}

/// What the names of test commands begin with.
const TEST_PREFIXES: [(&str, TestKind); 7] = [
    ("first_", TestKind::First),
    ("parallel_driver_", TestKind::Parallel),
    ("serial_driver_", TestKind::Serial),
    ("singleton_driver_", TestKind::Singleton),
    ("anytime_", TestKind::Anytime),
    ("eventually_", TestKind::Eventually),
    ("finally_", TestKind::Finally),
];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TestKind {
    First,
    Parallel,
    Serial,
    Singleton,
    Anytime,
    Eventually,
    Finally,
}

impl TestKind {
    pub fn of(file: &str) -> Option<Self> {
        TEST_PREFIXES.into_iter().find_map(|(prefix, kind)| file.starts_with(prefix).then_some(kind))
    }
}
