//! What a Compose service has beyond any other member: names and addresses, start conditions, a health check and mounts.

use crate::{Action, Episode, Invalid, Member, SweepAction, validate::*};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::Ipv4Addr,
    path::Path,
};

/// A volume begins with what a member's `files` have under its name in this folder.
pub const VOLUMES_FOLDER: &str = "/var/lib/lockstep/volumes";
/// Docker's own network, on which services know each other by no names but those of their links.
pub const BRIDGE_NETWORK: &str = "bridge";
/// All that a service has, as JSON. Every member is told of every other's names as it boots.
const MAX_BYTES: usize = 128 << 10;
const MAX_NAMES_BYTES: usize = 2 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Service {
    /// Without it, the member's name.
    pub hostname: Option<String>,
    /// It reaches the members that are on one of these too.
    pub networks: Vec<Attachment>,
    /// Names that only it knows, each with the members that it stands for in place of any others.
    pub links: BTreeMap<String, Vec<String>>,
    /// Further lines of its `/etc/hosts`.
    pub extra_hosts: Vec<String>,
    /// And of its `/etc/resolv.conf`.
    pub resolver: Vec<String>,
    /// Its command waits for these members.
    pub depends_on: BTreeMap<String, Readiness>,
    /// Those of them that it starts without, once they have failed.
    pub optional_dependencies: BTreeSet<String>,
    pub health_check: HealthCheck,
    pub restart: Restart,
    /// The number of the signal that a shutdown gives its first process. Without it, that of its image or `TERM`.
    pub stop_signal: Option<u8>,
    /// The `grace` of a shutdown that names none. Without it, 10 s.
    pub stop_grace_ns: Option<u64>,
    /// Its image is the user's to build, so no registry is asked for it.
    pub is_built: bool,
    /// Otherwise the member's command takes the place of only the image's `Cmd`.
    pub replaces_entrypoint: bool,
    /// Variables that it does not get from its image.
    pub unset_env: BTreeSet<String>,
    /// Its user's further groups, as names or numbers.
    pub groups: Vec<String>,
    pub limits: Vec<ResourceLimit>,
    /// Its standard input never ends.
    pub stdin_open: bool,
    /// Only its mounts can be written.
    pub read_only: bool,
    /// Kernel settings, such as `net.core.somaxconn`, that are made at each boot.
    pub sysctls: BTreeMap<String, String>,
    /// The numbers of those that none of its programs can have.
    pub dropped_capabilities: Vec<u8>,
    /// Set-id bits and files' capabilities give nothing.
    pub no_new_privileges: bool,
    /// Outer ones come first.
    pub mounts: Vec<Mount>,
    /// The user and group of its `files` at or under each of these paths. The longest path counts.
    pub owners: BTreeMap<String, [u32; 2]>,
    /// These run one after the other, once its command has started. One that has run to its end runs again only after a wipe.
    pub post_start: Vec<Hook>,
    /// No such fault is generated for it.
    pub spared: BTreeSet<FaultClass>,
    /// Format 4 set it for a service that published or exposed a port. It has no effect.
    pub has_ports: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Attachment {
    pub network: String,
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: Ipv4Addr,
    /// The length of the subnet's prefix.
    pub prefix: u8,
    /// What it is called on this network. Several members may share a name. A reverse lookup gives the first.
    pub names: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    Started,
    Healthy,
    /// Its command has exited with 0.
    Completed,
}

/// As in Docker, what is empty or zero is left to the image, and then to a default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct HealthCheck {
    /// `CMD` and a command, `CMD-SHELL` and a script, or `NONE`.
    pub test: Vec<String>,
    pub interval_ns: u64,
    pub timeout_ns: u64,
    pub start_period_ns: u64,
    pub start_interval_ns: u64,
    pub retries: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Restart {
    #[default]
    No,
    Always,
    /// At most this many times.
    OnFailure(u32),
}

/// As Compose writes it.
impl std::str::FromStr for Restart {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        match (text, text.strip_prefix("on-failure:").and_then(|most| most.parse().ok())) {
            ("no", _) => Ok(Self::No),
            ("always" | "unless-stopped", _) => Ok(Self::Always),
            ("on-failure", _) | (_, Some(0)) => Ok(Self::OnFailure(u32::MAX)),
            (_, Some(most)) => Ok(Self::OnFailure(most)),
            _ => {
                let help = r#"use "no", "always", "on-failure" or "on-failure:3""#;
                Err(Invalid::new("restart", format!("{text:?} is no restart policy"), help))
            }
        }
    }
}

impl std::fmt::Display for Restart {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::No => out.write_str("no"),
            Self::Always => out.write_str("always"),
            Self::OnFailure(u32::MAX) => out.write_str("on-failure"),
            Self::OnFailure(most) => write!(out, "on-failure:{most}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ResourceLimit {
    /// Its number for `setrlimit`.
    pub resource: u32,
    /// -1 is no limit.
    pub soft: i64,
    pub hard: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Mount {
    pub path: String,
    /// Members that name the same one share it. Without it, the mount is a tmpfs.
    pub volume: Option<String>,
    /// The file or folder of the volume that is mounted, if that is not all of it.
    pub subpath: String,
    /// The links that were followed to find it and that lie in volumes, each as `VOLUME/SUBPATH`. None may change before a start.
    /// `VOLUME/` stands for all that are in it.
    pub links: Vec<String>,
    /// Format 4's way to `subpath` through links. An upgrade moves it to `links`.
    pub linked_subpath: Option<String>,
    /// A start makes a folder at `subpath` if a program has removed what was there. On a shared volume it always does.
    pub remakes_subpath: bool,
    /// Those of a tmpfs, and the flags `noexec`, `nosuid` and `nodev`.
    pub options: String,
    pub read_only: bool,
    /// An empty volume first gets what the image has at `path`.
    pub copies_image: bool,
    /// The service's faults need not act on it, though it is shared.
    pub spared: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Hook {
    pub command: Vec<String>,
    pub user: Option<String>,
    pub working_dir: Option<String>,
    pub env: BTreeMap<String, String>,
    /// It has the capabilities that its service drops.
    pub is_privileged: bool,
}

/// The kinds of fault that a service can be exempt from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FaultClass {
    Network,
    /// Whatever ends its processes without warning, or harms its disk.
    Kill,
    /// Whatever stalls it, or changes its pace or its date.
    Pause,
    /// Signals and graceful stops.
    Stop,
}

impl SweepAction {
    pub(crate) fn class(self) -> FaultClass {
        match self {
            _ if self.members_needed() > 1 => FaultClass::Network,
            Self::SlowLookup | Self::FailLookup | Self::Reset => FaultClass::Network,
            Self::Freeze
            | Self::Throttle
            | Self::Disk
            | Self::Read
            | Self::Write
            | Self::Stall
            | Self::Clock
            | Self::Behind
            | Self::Drift => FaultClass::Pause,
            Self::Signal | Self::Shutdown | Self::Reboot => FaultClass::Stop,
            _ => FaultClass::Kill,
        }
    }
}

impl HealthCheck {
    const SECOND_NS: u64 = 1_000_000_000;
    pub const DEFAULT: Self = Self {
        test: Vec::new(),
        interval_ns: 30 * Self::SECOND_NS,
        timeout_ns: 30 * Self::SECOND_NS,
        start_period_ns: 0,
        start_interval_ns: 5 * Self::SECOND_NS,
        retries: 3,
    };

    /// With what it leaves open taken from another.
    pub fn or(&self, other: &Self) -> Self {
        let pick = |of: fn(&Self) -> u64| if of(self) == 0 { of(other) } else { of(self) };
        Self {
            test: if self.test.is_empty() { &other.test } else { &self.test }.clone(),
            interval_ns: pick(|it| it.interval_ns),
            timeout_ns: pick(|it| it.timeout_ns),
            start_period_ns: pick(|it| it.start_period_ns),
            start_interval_ns: pick(|it| it.start_interval_ns),
            retries: pick(|it| it.retries),
        }
    }

    pub fn command(&self) -> Option<Vec<String>> {
        let (form, words) = self.test.split_first()?;
        match form.as_str() {
            "CMD" => Some(words.to_vec()),
            "CMD-SHELL" => Some([&["/bin/sh".to_owned(), "-c".to_owned()], words].concat()),
            _ => None,
        }
    }
}

impl Member {
    pub(crate) fn is_spared(&self, kind: SweepAction) -> bool {
        match kind {
            SweepAction::Run => self.actions.is_empty(),
            SweepAction::Readdress if self.keeps_address() => true,
            _ => self.service.as_ref().is_some_and(|service| service.spared.contains(&kind.class())),
        }
    }

    pub fn restart_policy(&self) -> Restart {
        self.service.as_ref().map_or(self.restart, |service| service.restart)
    }

    /// Whether its command's starts and ends are watched, as Docker watches a container's.
    pub(crate) fn is_supervised(&self) -> bool {
        self.service.is_some() || self.restart != Restart::No
    }

    pub fn hostname(&self) -> &str {
        self.service.as_ref().and_then(|service| service.hostname.as_ref()).unwrap_or(&self.name)
    }

    pub fn mounts(&self) -> &[Mount] {
        self.service.as_ref().map_or(&[], |service| &service.mounts)
    }

    pub fn networks(&self) -> &[Attachment] {
        self.service.as_ref().map_or(&[], |service| &service.networks)
    }

    pub fn dependencies(&self) -> impl Iterator<Item = (&String, &Readiness)> {
        self.service.iter().flat_map(|service| &service.depends_on)
    }
}

impl Episode {
    /// The members that mount a volume, if there are several and one of them can change or fill it. Otherwise each has its own copy.
    /// They are in the order in which Compose would make their containers: each after those that it depends on.
    pub fn sharers(&self, volume: &str) -> Vec<u16> {
        let is_of = |mount: &&Mount| mount.volume.as_deref() == Some(volume);
        let mounting = (0..).zip(&self.members).filter(|(_, member)| member.mounts().iter().any(|it| is_of(&it)));
        let mut mounting = Vec::from_iter(mounting.map(|(index, _)| index));
        let mut mounts = self.members.iter().flat_map(Member::mounts).filter(is_of);
        if mounting.len() < 2 || mounts.all(|mount| mount.read_only && !mount.copies_image) {
            return Vec::new();
        }
        let rounds = self.starting_rounds();
        mounting.sort_by_key(|index| rounds.get(&self.members[usize::from(*index)].name));
        mounting
    }

    /// How long each member's longest chain of dependencies is. Those that wait for a cycle are left out.
    fn starting_rounds(&self) -> BTreeMap<&String, usize> {
        let (mut rounds, mut waiting) = (BTreeMap::new(), Vec::from_iter(&self.members));
        for round in 0.. {
            let is_ready = |member: &mut &Member| member.dependencies().all(|(other, _)| rounds.contains_key(other));
            let ready = Vec::from_iter(waiting.extract_if(.., is_ready));
            if ready.is_empty() {
                break;
            }
            rounds.extend(ready.into_iter().map(|member| (&member.name, round)));
        }
        rounds
    }

    /// Whether any member but this one has `results` on a volume.
    pub fn is_collected_by_another(&self, volume: &str, member: &Member) -> bool {
        self.members.iter().filter(|other| other.name != member.name).any(|other| {
            let mut mounts = other.mounts().iter().filter(|mount| mount.volume.as_deref() == Some(volume));
            let is_within = |inner: &str, outer: &str| Path::new(inner).starts_with(outer);
            mounts.any(|it| other.results.iter().any(|path| is_within(path, &it.path) || is_within(&it.path, path)))
        })
    }

    /// Whether an action would hit a member that is to be exempt from it.
    pub(crate) fn hits_spared(&self, action: &Action) -> bool {
        let is_spared = |kind, member: &u16| self.members[usize::from(*member)].is_spared(kind);
        action.drawn_as().is_some_and(|kind| action.members().iter().any(|member| is_spared(kind, member)))
    }

    pub(crate) fn check_services(&self) -> Result<(), Invalid> {
        let plain = (0..).zip(&self.members).filter(|(_, member)| member.service.is_none());
        let mut addresses = BTreeSet::from_iter(plain.map(|(index, _)| crate::member_address(index)));
        for (member, service) in self.members.iter().filter_map(|it| Some((it, it.service.as_ref()?))) {
            let name = &member.name;
            service.check(name)?;
            require!(member.start_ns == 0, "start", "the service `{name}` has a `start`", "use `depends_on`");
            for Attachment { address, prefix, .. } in &service.networks {
                let is_free = addresses.insert(*address) && (1..=30).contains(prefix) && !address.is_loopback();
                require!(is_free, "service", "`{name}` cannot have the address {address}/{prefix}", "give it its own");
            }
            for other in service.depends_on.keys() {
                let is_known = self.member_index(other).is_some();
                require!(is_known, "service", "`{name}` depends on `{other}`, which is not a member", "add that");
            }
        }
        let rounds = self.starting_rounds();
        for Member { name, .. } in &self.members {
            require!(
                rounds.contains_key(name),
                "service",
                "`{name}` would never start, since its dependencies form a cycle",
                "remove one from `depends_on`"
            );
        }
        Ok(())
    }
}

impl Service {
    fn check(&self, name: &str) -> Result<(), Invalid> {
        let names = self.networks.iter().flat_map(|it| it.names.iter().chain([&it.network]));
        let links_bytes: usize = self.links.iter().map(|(alias, members)| alias.len() * members.len()).sum();
        require!(
            serde_json::to_vec(self).is_ok_and(|json| json.len() + links_bytes * self.networks.len() <= MAX_BYTES)
                && names.map(|name| name.len() + 8).sum::<usize>() <= MAX_NAMES_BYTES,
            "service",
            "`{name}` has too many settings",
            "keep them within {MAX_BYTES} bytes, and its names on all networks within {MAX_NAMES_BYTES}"
        );
        let fits = self.hostname.as_ref().is_none_or(|hostname| (1..=64).contains(&hostname.len()));
        require!(fits, "service", "the `hostname` of `{name}` is empty or too long", "use 1 to 64 bytes");
        let are_known = self.dropped_capabilities.iter().all(|number| *number < 64);
        require!(are_known, "service", "`{name}` drops a capability that Linux lacks", "use numbers below 64");
        let is_signal = self.stop_signal.is_none_or(|number| (1..=crate::signal::LAST).contains(&number));
        require!(is_signal, "service", "the `stop_signal` of `{name}` is not a signal", "use a number from 1 to 64");
        check_duration("stop_grace_period", self.stop_grace_ns.unwrap_or(0))?;
        let is_limit = |it: &ResourceLimit| it.resource < 16 && it.soft.cast_unsigned() <= it.hard.cast_unsigned();
        let are_limits = self.limits.iter().all(is_limit);
        require!(
            are_limits,
            "service",
            "one of the `ulimits` of `{name}` is unknown or above its hard limit",
            "use a known limit, with a soft value no higher than its hard one"
        );
        let HealthCheck { interval_ns, timeout_ns, start_period_ns, start_interval_ns, .. } = self.health_check;
        for ns in [interval_ns, timeout_ns, start_period_ns, start_interval_ns] {
            check_duration("healthcheck", ns)?;
        }
        for Mount { path, volume, subpath, .. } in &self.mounts {
            check_path("volumes", path)?;
            if let Some(volume) = volume {
                require!(!volume.contains('/'), "service", "{volume:?} cannot name a volume", "leave out `/`");
                check_path("volumes", format!("/{volume}/{subpath}").trim_end_matches('/'))?;
            }
        }
        Ok(())
    }
}

/// A guest path as container runtimes read it: from the root, and with no look at its links.
pub fn plain_path(path: &str) -> String {
    let mut parts = Vec::new();
    for part in path.split('/') {
        match part {
            "" | "." => {}
            ".." => drop(parts.pop()),
            name => parts.push(name),
        }
    }
    format!("/{}", parts.join("/"))
}

/// Either half of a container's `USER:GROUP` may be left out.
pub fn plain_user(user: &str) -> Option<String> {
    match user.split_once(':').unwrap_or((user, "")) {
        ("", "") => None,
        ("", group) => Some(format!("0:{group}")),
        (user, "") => Some(user.to_owned()),
        _ => Some(user.to_owned()),
    }
}
