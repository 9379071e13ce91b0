//! The resolved episode. It uses only plain serde shapes, so that JSON and binary formats can both carry it.

use crate::{
    Action, Fault, FaultError, FaultLine, OwnAction, Role, Service, Step, Sweep, branch_seed, limits, trunk_seed,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

/// The value of [`Episode::version`] that this build writes. Earlier ones are upgraded as they are read.
pub const FORMAT_VERSION: u32 = 6;

/// A member's `PATH`, unless its image or its `env` sets one.
pub const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// A cluster and what happens to it. Check one that came from outside with [`Episode::validate`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Episode {
    #[serde(deserialize_with = "crate::upgrade::known_version")]
    pub version: u32,
    /// The earlier version in which it was stored. It keeps the meaning that it had there.
    #[serde(default)]
    pub upgraded_from: Option<u32>,
    pub name: String,
    /// Reaching this cluster time ends the episode as a timeout.
    pub limit_ns: u64,
    /// Taking this much real time ends the episode as incomplete.
    #[serde(default)]
    pub real_limit_ns: Option<u64>,
    /// For how much real time a client's cluster waits for a host that is unreachable. It changes no run.
    #[serde(default)]
    pub patience_ns: Option<u64>,
    /// The seed of all randomness. Without it, the farm chooses one when it accepts the episode.
    #[serde(default)]
    pub seed: Option<u64>,
    /// The date at cluster time 0, from the Unix epoch. Without it, when the farm accepts the episode.
    #[serde(default)]
    pub date_ns: Option<u64>,
    #[serde(default)]
    pub computing: Computing,
    pub warp: Warp,
    /// The one-way delay between members, on links that no fault has changed. It is never below the base latency.
    pub latency_ns: u64,
    /// In place of that, the delay from each zone to others. It holds both ways, unless the way back is given too.
    #[serde(default)]
    pub zones: BTreeMap<String, BTreeMap<String, u64>>,
    /// The exact number of hosts to use. Without it, the farm chooses.
    pub spread: Option<u16>,
    // It lets a large cluster's members run side by side. Off, since charges read differently on several cores, and one
    // core for each episode runs the most episodes. Turn it on when one large episode is what you wait for: journal/claimed-cores.md.
    /// How many cores it claims on each of its hosts, for its whole run. Without it, one.
    #[serde(default)]
    pub cores: Option<u16>,
    // It lets a driver aim a fault by what it sees, and gains no speed. Off, since any program in the cluster could then
    // break any member. Turn it on for such a driver. No journal entry measures it.
    /// Guests may write to `/run/lockstep/fault`.
    pub guest_faults: bool,
    // Off, since it stores every packet. That cost was not measured, and has no journal entry. Turn it on in the replay
    // of a failure, which it does not change: journal/recording.md.
    /// Capture every packet between members.
    pub pcap: bool,
    /// Patterns of assertions that fail nothing, so that the run goes on past them.
    #[serde(default)]
    pub mute: Vec<String>,
    /// In address order.
    pub members: Vec<Member>,
    /// Nothing reads it. Episodes that 0ff946fc stored have a hash of their uploads here.
    #[serde(default)]
    pub contents: Option<u32>,
    /// In time order; equal times keep the file's order. Those after the fork happen in every branch.
    pub faults: Vec<Fault>,
    /// When the branches are forked, and how far other episodes may share the run. Without it, each branch is forked just before its first fault.
    pub fork_at_ns: Option<u64>,
    /// The times of faults and forks count from the moment at which set-up is complete.
    #[serde(default)]
    pub after_setup: bool,
    /// With it, set-up counts as complete this long after all members have started, unless they have test templates.
    #[serde(default)]
    pub setup_wait_ns: Option<u64>,
    /// With it, the members' test templates run for this long once set-up is complete, and the verdict waits for their end.
    #[serde(default)]
    pub duration_ns: Option<u64>,
    /// Nobody chose the duration, so lasting that long is no test.
    #[serde(default)]
    pub default_duration: bool,
    pub branches: Vec<Branch>,
    /// The rules by which branches were generated, for a search to go by.
    #[serde(default)]
    pub sweeps: Vec<Sweep>,
    /// Record when each shape of line was printed, for a search to go by.
    #[serde(default)]
    pub signs: bool,
    /// Shapes of line, each with a time. No line of that shape near that time is left out of the feedback signals.
    #[serde(default)]
    pub cues: Vec<(u32, u64)>,
    /// In time order. At each, the cluster becomes that branch as a copy would, though it is not copied.
    #[serde(default)]
    pub as_branch: Vec<ForkPoint>,
    /// Makes it a replay.
    #[serde(default)]
    pub follow: Option<Follow>,
}

/// An earlier run that this one repeats, and is checked against.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Follow {
    /// The `recording` folder of that run's results.
    pub recording: Source,
    /// From this cluster time on, the run goes its own way, and the episode may differ. Without it, all must be the same.
    pub until_ns: Option<u64>,
}

/// Where a run became a branch: from then on members read this name, and randomness comes from its own seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ForkPoint {
    pub at_ns: u64,
    pub name: String,
    /// How many of the faults at that very time come before the fork.
    #[serde(default)]
    pub after_faults: u32,
    /// A client made the copy, so members do not read its name.
    #[serde(default)]
    pub unnamed: bool,
    /// The seed from which the branch derives its own, if that is not the one that the run had until then.
    #[serde(default)]
    pub seed: Option<u64>,
    /// With it, the fork changes `get_random()` only for the members that it names, once each has drawn so many numbers.
    #[serde(default)]
    pub draws: Option<BTreeMap<String, u64>>,
}

impl ForkPoint {
    /// No client's copy has this name, since those are named by their clusters' ids.
    const OWN_SEED: &str = "own-seed";

    /// Where a run that began as another episode goes from one seed to its own. That makes it no branch.
    /// It has the bits in which the two differ, so that another seed at the boot gives other randomness from here on too.
    pub fn to_own_seed([from, own]: [u64; 2], at_ns: u64, after_faults: u32) -> Self {
        Self {
            at_ns,
            name: Self::OWN_SEED.to_owned(),
            after_faults,
            unnamed: true,
            seed: Some(from ^ own),
            draws: None,
        }
    }

    pub fn is_to_own_seed(&self) -> bool {
        self.unnamed && self.name == Self::OWN_SEED
    }

    /// The seed from here on, of a run that has had this one.
    pub fn next_seed(&self, seed: u64) -> u64 {
        match self.is_to_own_seed() {
            true => seed ^ self.seed.unwrap_or(0),
            false => branch_seed(self.seed.unwrap_or(seed), &self.name),
        }
    }
}

/// What computing costs in cluster time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Computing {
    /// The CPU time that it took.
    #[default]
    Charged,
    // It gains exact readings, and one digest for a seed on any host. Its gain in speed was not measured alone. Off, since
    // slow work then beats every time-out. Turn it on to compare runs: journal/time-model.md and journal/short-work.md.
    /// Nothing, so the seed and the date name the run.
    Free,
}

/// How idle time is skipped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Warp {
    /// Real time.
    Off,
    /// No timer is early or late.
    #[default]
    Jump,
    // 1 ms made the etcd example 9% faster, and 10 ms 15%. Off, since late timers can change a verdict. Turn it on where
    // `explain` foretells a gain and time-outs are far longer: journal/slack-estimate.md and journal/second-release-figures.md.
    /// A timer may be this late, so that one warp serves several.
    Slack { slack_ns: u64 },
}

/// One machine of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Also its host name.
    pub name: String,
    /// The name of the table that made it, which is its own unless that has a `count`. Without it, members that are
    /// numbered from 0, such as `db0` and `db1`, are one table.
    #[serde(default)]
    pub table: String,
    #[serde(default)]
    pub zone: Option<String>,
    /// Empty only with an image, whose entry point then runs.
    pub command: Vec<String>,
    /// Laid over the image's environment and the default `PATH`.
    pub env: BTreeMap<String, String>,
    /// Without it, the image's working folder or `/`.
    pub working_dir: Option<String>,
    /// Who runs the command: `USER` or `USER:GROUP`, as names or numbers. Without it, the image's user or root.
    #[serde(default)]
    pub user: Option<String>,
    /// A root folder or an image archive. Without it, the host's system folders.
    pub image: Option<Source>,
    /// The name that the image was asked for by. The client finds it, fills in `image`, and adds `@` and its digest here.
    #[serde(default)]
    pub image_name: Option<String>,
    pub files: Vec<GuestFile>,
    /// Guest paths of files or folders to collect when the episode ends.
    pub results: Vec<String>,
    /// Runs in a fork that is made as the episode fails or times out, and then thrown away. So it changes no run.
    #[serde(default)]
    pub on_failure: Vec<String>,
    /// How many CPUs it has.
    #[serde(default = "one_cpu")]
    pub cpus: u16,
    /// Guest paths, with `*`, of log files whose new lines count as its output.
    #[serde(default)]
    pub follow: Vec<String>,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// The most output that is kept, both streams together.
    pub output_bytes: u64,
    /// The cluster time of its first boot.
    pub start_ns: u64,
    /// The episode ends when all such members have exited, and passes if all exited 0.
    pub verdict: bool,
    /// Otherwise its command's own non-zero exit or fatal signal fails the episode.
    #[serde(default)]
    pub may_crash: bool,
    /// When its command is started again after it ends. A service has its own.
    #[serde(default)]
    pub restart: crate::Restart,
    // Off, since it stores a line for every call. That cost was not measured, and has no journal entry. Turn it on in the
    // replay of a failure, which it does not change: journal/recording.md.
    /// Trace its system calls.
    pub strace: bool,
    /// Set if it comes from a Compose file.
    #[serde(default)]
    pub service: Option<Box<Service>>,
    /// They run first, one after another.
    #[serde(default)]
    pub steps: Vec<Step>,
    /// If the episode's times count from set-up, the run is kept for other episodes just before its start and after each step.
    #[serde(default)]
    pub has_stages: bool,
    /// By name. A fault can aim at whichever member has one when it comes due.
    #[serde(default)]
    pub roles: BTreeMap<String, Role>,
    /// The user's own faults, by name.
    #[serde(default)]
    pub actions: BTreeMap<String, OwnAction>,
    /// It is no part of the system under test, so a sweep or a search hits it only if that names it.
    #[serde(default)]
    pub bystander: bool,
    #[serde(skip)]
    pub needs: Needs,
}

/// What a member has yet to get from the user's machine, which may take running commands there.
///
/// Only the tables `[test]` and `[kubernetes]` fill it in. It is in no format, so no variable or stored episode can.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    pub suite: Option<Box<lockstep_suite_plan::Plan>>,
    /// Whether the plan in its variable [`lockstep_node_plan::PLAN_VARIABLE`] is Lockstep's own, and is not yet supplied.
    pub node_plan: bool,
    /// The `inputs` of a test as they were written, which may lead through links.
    pub inputs: Vec<PathBuf>,
}

fn one_cpu() -> u16 {
    1
}

/// A file or folder that a member sees at `path`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct GuestFile {
    /// Absolute, with no `.` or `..` parts.
    pub path: String,
    pub source: Source,
}

/// Where the contents of a file, folder or image are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// An absolute path on the machine that holds this value.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    Local(PathBuf),
    /// The digest of an upload to the farm.
    Stored(String),
}

impl Source {
    /// Where a folder of results keeps its uploads.
    pub const PACKED_FOLDER: &str = "uploads";

    /// Where a folder of results keeps this upload. An episode file may name that in place of the file or folder itself.
    pub fn packed_path(digest: &str) -> PathBuf {
        Path::new(Self::PACKED_FOLDER).join(format!("{digest}.tar"))
    }

    /// Its digest, if it is such a path.
    pub fn packed_digest(&self) -> Option<&str> {
        let Self::Local(path) = self else { return None };
        path.file_stem()?.to_str().filter(|digest| digest.len() == 64 && path.ends_with(Self::packed_path(digest)))
    }
}

/// One continuation of the cluster after the fork.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Branch {
    pub name: String,
    /// Its own faults, in time order and none before the fork.
    pub faults: Vec<Fault>,
    /// Which boot it grows from, counted from 0.
    #[serde(default)]
    pub trunk: u16,
}

impl Branch {
    /// No sweep has generated any of its faults.
    pub fn is_written(&self) -> bool {
        !self.faults.iter().any(|fault| fault.drawn)
    }
}

/// The address of the member at this index.
pub fn member_address(index: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(10, 0, 0, 1).to_bits() + u32::from(index))
}

/// A name that fits a folder. Different names stay different.
pub fn folder_name(name: &str) -> String {
    shortened(name, limits::MAX_FOLDER_NAME_BYTES)
}

/// A digest takes the place of a long name's middle, since its end tells what it is.
fn shortened(name: &str, most_bytes: usize) -> String {
    if name.len() <= most_bytes {
        return name.to_owned();
    }
    let digest = format!("~{}~", &blake3::hash(name.as_bytes()).to_hex()[..12]);
    let kept = (most_bytes - digest.len()) / 2;
    [&name[..name.floor_char_boundary(kept)], &digest, &name[name.ceil_char_boundary(name.len() - kept)..]].concat()
}

impl Member {
    /// A member with every default.
    pub fn new(name: impl Into<String>, command: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let name = name.into();
        Self {
            table: name.clone(),
            zone: None,
            name,
            command: command.into_iter().map(Into::into).collect(),
            env: BTreeMap::new(),
            working_dir: None,
            user: None,
            image: None,
            image_name: None,
            files: Vec::new(),
            results: Vec::new(),
            on_failure: Vec::new(),
            cpus: one_cpu(),
            follow: Vec::new(),
            memory_bytes: limits::DEFAULT_MEMORY_BYTES,
            disk_bytes: limits::DEFAULT_DISK_BYTES,
            output_bytes: limits::DEFAULT_OUTPUT_BYTES,
            start_ns: 0,
            verdict: false,
            may_crash: false,
            restart: crate::Restart::No,
            strace: false,
            service: None,
            steps: Vec::new(),
            has_stages: false,
            roles: BTreeMap::new(),
            actions: BTreeMap::new(),
            bystander: false,
            needs: Needs::default(),
        }
    }

    fn sources_mut(&mut self) -> Vec<&mut Source> {
        let own = self.image.iter_mut().chain(self.files.iter_mut().map(|file| &mut file.source));
        own.chain(self.steps.iter_mut().flat_map(|step| step.machine.sources_mut())).collect()
    }
}

impl Episode {
    /// An episode with every default and no faults.
    pub fn new(name: impl Into<String>, members: Vec<Member>) -> Self {
        Self {
            version: FORMAT_VERSION,
            upgraded_from: None,
            name: name.into(),
            limit_ns: limits::DEFAULT_LIMIT_NS,
            real_limit_ns: None,
            patience_ns: None,
            seed: None,
            date_ns: None,
            computing: Computing::Charged,
            warp: Warp::Jump,
            latency_ns: 0,
            zones: BTreeMap::new(),
            spread: None,
            cores: None,
            guest_faults: false,
            mute: Vec::new(),
            pcap: false,
            members,
            faults: Vec::new(),
            fork_at_ns: None,
            after_setup: false,
            setup_wait_ns: None,
            duration_ns: None,
            default_duration: false,
            contents: None,
            branches: Vec::new(),
            sweeps: Vec::new(),
            signs: false,
            cues: Vec::new(),
            as_branch: Vec::new(),
            follow: None,
        }
    }

    /// Gives it this seed and date, unless it has its own. The farm does so when it accepts an episode.
    pub fn settle(&mut self, seed: u64, date_ns: u64) {
        self.seed.get_or_insert(seed);
        self.date_ns.get_or_insert(date_ns);
    }

    /// How many cores it keeps busy on a host that has enough. A member uses one at a time.
    pub fn claimed_cores(&self) -> usize {
        usize::from(self.cores.unwrap_or(1)).min(self.members.len()).max(1)
    }

    pub fn member_names(&self) -> Vec<String> {
        self.members.iter().map(|member| member.name.clone()).collect()
    }

    pub fn member_index(&self, name: &str) -> Option<u16> {
        self.members.iter().position(|member| member.name == name).and_then(|index| index.try_into().ok())
    }

    /// The table that made a member. Any other name stands for itself.
    pub fn table_of<'a>(&'a self, member: &'a str) -> &'a str {
        self.members.iter().find(|known| known.name == member).map_or(member, |known| &known.table)
    }

    /// Whether it spells out an earlier run or a branch. Its name and its faults are then the sums of several.
    pub fn is_derived(&self) -> bool {
        !self.as_branch.is_empty() || self.follow.is_some()
    }

    pub(crate) fn most_name_bytes(&self) -> usize {
        if self.is_derived() { limits::MAX_FOLDER_NAME_BYTES } else { limits::MAX_NAME_BYTES }
    }

    /// The same under a name that Lockstep has put together, which is shortened if it must be.
    pub fn named(self, name: &str) -> Self {
        Self { name: shortened(name, self.most_name_bytes()), ..self }
    }

    /// Whether anything but the limit can end the episode.
    pub fn has_verdict(&self) -> bool {
        self.duration_ns.is_some() || self.members.iter().any(|member| member.verdict)
    }

    /// The same cluster, there to be looked at: no verdict or limit ends it.
    pub fn without_end(mut self) -> Self {
        self.members.iter_mut().for_each(|member| member.verdict = false);
        Self { limit_ns: limits::MAX_DURATION_NS, real_limit_ns: None, duration_ns: None, ..self }
    }

    /// Reads the actions of a one-line fault such as `kill = "etcd3"`. A table's name gives an action for each of its members.
    pub fn parse_fault(&self, line: &str) -> Result<Vec<Action>, FaultError> {
        self.parse_fault_line(line).map(|line| line.actions)
    }

    /// The same, with their aim and marks.
    pub fn parse_fault_line(&self, line: &str) -> Result<FaultLine, FaultError> {
        crate::file::parse_fault(line, &self.members).map(|line| self.as_its_version_meant(line))
    }

    /// The name of a branch's own episode.
    pub fn branch_name(&self, branch: &Branch) -> String {
        folder_name(&format!("{}.{}", self.name, branch.name))
    }

    /// When a branch is forked. Its faults at that time come after the fork.
    pub fn fork_time_ns(&self, branch: &Branch) -> u64 {
        self.fork_at_ns.or(branch.faults.first().map(|first| first.at_ns)).unwrap_or(0)
    }

    /// The episode that runs one branch from the start, with no copy made, to the verdict that the copy would give.
    pub fn only_branch(&self, branch: &Branch) -> Self {
        let mut faults = [self.faults.as_slice(), &branch.faults].concat();
        faults.sort_by_key(|fault| fault.at_ns);
        let at_ns = self.fork_time_ns(branch);
        let after_faults = self.faults.iter().filter(|fault| fault.at_ns == at_ns).count() as u32;
        let fork =
            ForkPoint { at_ns, name: branch.name.clone(), after_faults, unnamed: false, seed: None, draws: None };
        Self {
            name: self.branch_name(branch),
            seed: self.seed.map(|seed| trunk_seed(seed, branch.trunk)),
            zones: self.zones.clone(),
            mute: self.mute.clone(),
            members: self.members.clone(),
            faults,
            fork_at_ns: None,
            branches: Vec::new(),
            sweeps: Vec::new(),
            as_branch: self.as_branch.iter().cloned().chain([fork]).collect(),
            follow: self.follow.clone(),
            cues: self.cues.clone(),
            ..*self
        }
    }

    /// For how long a client's cluster waits for a host that is unreachable.
    pub fn patience(&self) -> std::time::Duration {
        std::time::Duration::from_nanos(self.patience_ns.unwrap_or(crate::limits::DEFAULT_PATIENCE_NS))
    }

    /// Every image, file and recording, for a client to upload or an agent to fetch.
    pub fn sources_mut(&mut self) -> impl Iterator<Item = &mut Source> {
        self.members
            .iter_mut()
            .flat_map(Member::sources_mut)
            .chain(self.follow.iter_mut().map(|follow| &mut follow.recording))
    }

    /// Makes it that of a replay's copy, which is a new run. An exact replay has no limit of real time, so neither has that.
    pub fn stop_following(&mut self) {
        if self.follow.take().is_some_and(|follow| follow.until_ns.is_none()) {
            self.real_limit_ns = None;
        }
    }
}
