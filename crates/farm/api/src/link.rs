//! The link between an agent and the leading controller: one WebSocket, which the agent opens.
//!
//! It is never on the path of a warp. An agent says all that it holds each time it connects, so a message that is
//! lost with a link needs no repeat.
//!
//! A large message would hold up the heartbeats and everybody's calls behind it. So it is a *parcel*, and travels in an
//! HTTP request of its own, which the agent makes.

use crate::{
    ClusterId, ErrorKind, KeepPasses, LogQuery, MemberState, Outcome, Record, Result,
    moving::{Fenced, Standing, Step},
};
use bytes::Bytes;
use lockstep_episode::{Branch, Episode, FaultLine, PrefixKey, SharedPoint};
use lockstep_record::{Failure, Lookups};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
    time::Duration,
};

/// Agents and controllers must agree on this. It is part of the link's URL.
pub const VERSION: u32 = 11;
/// A record or a call that is larger than this is a parcel.
pub const MAX_INLINE_BYTES: usize = 256 << 10;
/// An output up to this size travels with its record, and is stored in one object with it.
pub const MAX_INLINE_OUTPUT_BYTES: usize = 64 << 10;
/// A host with less free disk would only fail what it was given.
pub const LEAST_DISK_BYTES: u64 = 32 << 20;
/// An agent reports its load at least this often, and the controller answers each report.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// After this much silence an agent tries another controller, and a controller gives the agent no more work.
pub const SILENCE: Duration = Duration::from_secs(3);

/// This machine's address on the way to another. It asks the routing table, and sends nothing.
pub fn address_towards(peer: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(peer)?;
    Ok(socket.local_addr()?.ip())
}

/// The frame with which a leader asks at an agent's own address whether it lives. Only this life of it sends that back.
pub fn knock(incarnation: u64) -> Vec<u8> {
    const KNOCK_TAG: u8 = 3;
    let frame = [&[KNOCK_TAG][..], &incarnation.to_le_bytes()].concat();
    [&(frame.len() as u32).to_le_bytes()[..], &frame].concat()
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToController {
    /// The first message. A shard that has ended is `Uploading` here, and its record follows.
    Hello {
        agent: Box<Agent>,
        load: Load,
        parts: Vec<(ClusterId, PartState)>,
        /// Of those shards, the ones that a move has touched.
        moved: HashMap<ClusterId, Standing>,
        /// Of those shards, the ones that have failed or timed out.
        failed: Vec<(ClusterId, Failed)>,
    },
    Load(Load),
    /// It comes before anything of the shard is collected or uploaded.
    Failed(ClusterId, Box<Failed>),
    Changed {
        cluster: ClusterId,
        state: PartState,
    },
    Answer {
        call: u64,
        cluster: ClusterId,
        answer: Result<Answer>,
    },
    /// The last message on a link that has gone quiet. The agent lives, and so keeps its whole lease.
    Redialling,
    /// It has removed a fenced shard, since the store's record is not of that.
    Dropped(ClusterId),
}

/// What the leader needs to keep a shard's failure, if nothing more comes of that shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failed {
    pub failure: Failure,
    /// They show whether its host lacked a file.
    pub lookups: Lookups,
    /// As in its [`LaunchSpec`].
    pub search: Option<(String, u64)>,
}

impl Failed {
    /// The news must not wait for a parcel, so it goes without lookups that would make it one.
    pub fn new(mut failure: Failure, lookups: Lookups) -> Self {
        failure.reason.truncate(failure.reason.floor_char_boundary(MAX_INLINE_BYTES / 16));
        let fit = encoded_bytes(&lookups) <= MAX_INLINE_BYTES / 2;
        Self { failure, lookups: if fit { lookups } else { Lookups::default() }, search: None }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToAgent {
    /// The first message. It names the controller's process, so that an agent can leave what it began with another.
    Welcome {
        controller: u64,
        /// Names this link in the requests that carry its parcels.
        link: u64,
    },
    /// Answers `Hello` and each `Load`. An agent with no link tries these others, to learn whether it is cut off.
    Heard {
        witnesses: Vec<SocketAddr>,
        /// It is to become empty, or is closed, so it keeps no base runs.
        draining: bool,
    },
    /// How far the farm's state has got. The agent gives that back, as `seen` in the URL of each later link.
    Stored(crate::Position),
    /// Answers `Hello`, and ends the link.
    Refused(String),
    Call {
        call: u64,
        cluster: ClusterId,
        request: Request,
    },
    /// Stands for a `Call` that is a parcel.
    Parcel {
        call: u64,
        cluster: ClusterId,
        /// It is a [`Request::Prepare`], so the shard counts as held from now on.
        prepares: bool,
    },
    /// Ends a shard as failed. It still hands in its output.
    Abort(ClusterId),
    /// Ends a shard if need be, and forgets it.
    Remove(ClusterId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agent {
    pub name: String,
    /// Random, and new each time the agent starts.
    pub incarnation: u64,
    /// Where other agents reach it.
    pub address: SocketAddr,
    pub pid: u32,
    /// Agents with the same value share their cores and memory.
    pub machine: u64,
    /// Names its data folder on that machine. Two agents with the same value never live at once.
    #[serde(default)]
    pub home: u64,
    pub cores: usize,
    pub memory_bytes: u64,
    /// How many descriptors it can spare for shards.
    pub descriptors: u64,
    /// The farm forgets it when it goes.
    #[serde(default)]
    pub ephemeral: bool,
    /// Snapshots and recordings fit only the build that made them. Earlier releases stored none.
    #[serde(default)]
    pub build: String,
    /// As `cpuid` names it. Earlier releases stored none.
    #[serde(default)]
    pub cpu_vendor: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub available_memory_bytes: u64,
    pub available_disk_bytes: u64,
    /// Its disk has not finished a small write for 10 s.
    pub has_disk_stalled: bool,
    /// How often a second one of its cores does a fixed piece of work, or zero if that is not known.
    pub speed: u64,
    /// Hosts with the same value have CPUs that guests and replays cannot tell apart.
    pub cpu_kind: u64,
    pub cpu_time: CpuTime,
    /// The Python modules that its guests have imported from its own folders.
    pub modules: Vec<String>,
    /// How many more processes the machine can spare.
    pub available_processes: u64,
    /// The most processes that a shard and all its copies may have together.
    pub group_processes: u64,
    /// A report between two heartbeats has only those that have just started.
    pub parts: Vec<(ClusterId, PartLoad)>,
    pub trunks: Vec<KeptTrunk>,
}

/// What an agent's guests have asked of its cores since it started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CpuTime {
    /// The real time for which they had work to do.
    pub wanted_ns: u64,
    /// The part of that in which they had a core.
    pub had_ns: u64,
}

/// A paused run that an agent keeps for later episodes with the same prefix.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeptTrunk {
    pub key: PrefixKey,
    /// The cluster that booted.
    pub boot: ClusterId,
    /// How many more branches may grow from it.
    pub left: u32,
}

/// What an episode asks of a cached base run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    /// In time order. It starts at the last that has a base run, and leaves one at each later point that is wanted.
    pub points: Vec<SharedPoint>,
    pub branches: u32,
    /// Set if it follows a recording. The latest base run along that serves it, and base runs are kept at these times,
    /// in order.
    pub stops_ns: Option<[u64; 2]>,
    /// The boot that this recording begins with, if its base run at the last point may be kept.
    pub origin: Option<ClusterId>,
    pub start: Start,
}

/// Where the leader would have a launch start from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// Any base run that serves, or else a boot.
    #[default]
    Anywhere,
    /// A boot, since its batch will need more base runs than there are.
    Boot,
    /// The stored base run of this boot, if that serves.
    Stored(ClusterId),
}

impl Prefix {
    pub fn has(&self, key: PrefixKey) -> bool {
        self.points.iter().any(|point| point.key == key)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartLoad {
    /// The share of a core that it has used lately, once it has run long enough to tell.
    pub busy_cores: Option<f64>,
    pub memory_bytes: u64,
    /// Its members' files from before a fork. They are not in `memory_bytes`, since copies share them, but a move copies them.
    pub frozen_bytes: u64,
    pub processes: u64,
    pub clock_ns: u64,
    pub warps: u64,
    pub skipped_ns: u64,
    /// It should have been stopped by force by now, for a cancel or its limit of real time.
    pub is_overdue: bool,
}

/// The state of one host's shard of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartState {
    Preparing,
    Running,
    Paused,
    /// Its guests are gone, and its output is on its way to the object store.
    Uploading,
    /// With its output, compressed, if that is small. Otherwise it has been handed in, or is withheld.
    Ended(Box<Record>, Option<Bytes>),
    /// An earlier agent has left its files in this one's folder. Only `Hello` has this.
    Left {
        /// That agent ended it in good order, so the files are whole.
        has_record: bool,
        /// It had come to its verdict by then.
        has_verdict: bool,
    },
}

impl PartState {
    pub fn is_left(&self) -> bool {
        matches!(self, Self::Left { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Fetches a new shard's files and looks for its programs. [`ErrorKind::BadInput`] means that this host cannot
    /// run it, now or later.
    Prepare(Box<LaunchSpec>),
    /// Starts a shard, once every shard is prepared.
    Launch,
    /// Both at once, for a cluster of one shard. It is never a parcel.
    ///
    /// Each of these three may be sent again on another link. It is done once, and has the same answer.
    Start(Box<LaunchSpec>),
    /// Answers once a shard has passed this point of its prefix. A refusal says why it has left no base run there.
    AwaitTrunk(PrefixKey),
    Command(Command),
    /// Answers once the shard is not running, or runs only for commands, connections and holds.
    Settle,
    /// Copies a shard at the fork stop that this lease keeps. A copy that is not committed within the lease ends.
    Fork {
        lease: u64,
        copies: Vec<(ClusterId, Option<Branch>)>,
        lease_ms: u64,
    },
    /// In place of a launch, makes a prepared shard from the snapshot with this digest. It is then like a fork's copy.
    Restore {
        digest: String,
        lease_ms: u64,
    },
    Move(Step),
    /// Hands in the output that an ended shard has withheld, or that the object store has lost.
    HandIn,
    /// Like [`ToAgent::Remove`], and answers once the guests are gone.
    Remove,
    /// Answers [`Answer::Found`] for these paths of the host's own folders. It is of no cluster.
    LookFor(Vec<String>),
    /// Has the agent open a WebSocket under this number, and serve [`crate::socket::Frame`]s on it.
    Open {
        stream: u64,
        /// Whose share of the agent's streams it counts against.
        team: crate::Team,
        target: Target,
    },
    /// [`Command::Release`] for a client that may repeat its `order`. A repeat gets the answer of the first try.
    ReleaseOnce {
        order: u64,
        lease: u64,
    },
    /// Has a shard that was [left](PartState::Left) hand in its files under this number, and then end.
    HandInLeft {
        part: u16,
        /// For a shard that has none of its own.
        record: Box<Record>,
    },
    /// Fetches and unpacks an episode's files, which a launch will soon need. It is of no cluster.
    Fetch(Box<Episode>),
}

/// What a running shard can be asked to do.
///
/// `Pause`, `Resume`, `Fault`, `ForkStop`, `Commit` and `CutOff` go to shard 0, which leads the others through them in order.
/// The exception is a `Fault` that signals a process, which goes to its member's shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Answers [`Answer::At`] once every shard has stopped at that one reading.
    Pause,
    /// Answers [`Answer::At`] once running. With `until_ns` it pauses there, or at once if that is past.
    Resume { until_ns: Option<u64> },
    /// The same for a client that may repeat its `order`. A repeat changes nothing, since it could undo a later order.
    ResumeOnce { order: u64, until_ns: Option<u64> },
    /// Answers [`Answer::At`] once every shard has stopped for the fault, so that no guest runs without it.
    Fault(FaultLine),
    /// Answers [`Answer::Lease`] once no warp can begin. None does until the lease is released or runs out.
    /// One that `yields` does not hold while the cluster is on its way to a time that a client has set.
    Hold { lease_ms: u64, yields: bool },
    /// Answers [`Answer::Lease`] once every shard stands still at one reading, for [`Request::Fork`].
    /// When the lease is released or runs out, the cluster goes on if it was running.
    ForkStop { lease_ms: u64 },
    /// Extends a lease, counting from now, and answers [`Answer::Lease`].
    Renew { lease: u64, lease_ms: u64 },
    /// Lets a paused cluster run until this hold ends, and answers [`Answer::At`]. A batch's cluster stays as it is.
    RunFor { lease: u64 },
    /// Ends a lease, and answers [`Answer::At`] with the last reading that it covered.
    Release { lease: u64 },
    /// Keeps a fork's copy, on all its shards. Answers [`Answer::At`].
    Commit { resume: bool },
    /// Ends the whole cluster, running or paused, as incomplete unless a check has failed. Its output is handed in as
    /// usual. Answers [`Answer::At`].
    CutOff { reason: String },
    /// Makes the warp log durable and the shard's files current, and answers [`Answer::Status`].
    Status,
    /// The same, once this shard has reached the stop of a [`Command::ForkStop`] that another shard answered.
    StatusAt { lease: u64 },
    /// Answers [`Answer::Status`] as of the last pause, though commands, connections and holds may have run the
    /// cluster since. It is refused once the cluster has been resumed.
    StatusAtPause,
    /// Like `Status`, but answers [`Answer::Record`] with the record so far.
    Record,
    /// Writes the recording so far to the folder of a shard that is paused.
    SaveRecording,
}

impl From<Command> for Request {
    fn from(command: Command) -> Self {
        Self::Command(command)
    }
}

impl From<Step> for Request {
    fn from(step: Step) -> Self {
        Self::Move(step)
    }
}

/// All that an agent needs to run a shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchSpec {
    /// Its [outline](Episode::outline), since each fork brings its own branches.
    pub episode: Episode,
    /// Every shard's agent.
    pub agents: Vec<Agent>,
    pub part: u16,
    /// The date at cluster time zero. The controller reads it, so hosts' dates do not matter.
    pub epoch_ns: u64,
    pub until_ns: Option<u64>,
    pub keeping: Keeping,
    /// A client started it, and may ask for any fault.
    pub steered: bool,
    /// A cached base run with this prefix may stand in for the first part of the run.
    pub prefix: Option<Prefix>,
    /// Its seed, or that from which its branches derive theirs, if it may have booted with another.
    pub own_seed: Option<u64>,
    /// If it follows a base run's head: that one's prefix, and the cluster that booted for it.
    pub head: Option<(PrefixKey, ClusterId)>,
    /// The earlier attempts from whose checkpoints it may go on, oldest first.
    pub lost_attempts: Vec<ClusterId>,
    /// It stores and finds only this team's checkpoints.
    pub team: crate::Team,
    /// Otherwise nothing need be stored for other hosts.
    pub has_other_hosts: bool,
    /// The name and the stamp of its batch, if that is a search. No later leader knows a search's clusters.
    pub search: Option<(String, u64)>,
}

/// What a shard hands in when it ends, and its copies too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keeping {
    Output(KeepPasses),
    OutputAndWarps(KeepPasses),
    /// The output of a run in which nothing failed waits for [`Request::HandIn`]. A search wants few of those.
    Failures,
    /// The farm wants only its record.
    Nothing,
}

impl Default for Keeping {
    fn default() -> Self {
        Self::Output(KeepPasses::All)
    }
}

impl Keeping {
    pub fn has_warps(self) -> bool {
        matches!(self, Self::OutputAndWarps(_))
    }

    /// How much of its output a shard hands in. One of several cannot know that its cluster has passed.
    pub fn of_output(self, parts: usize, record: &Record) -> KeepPasses {
        match self {
            Self::Output(kept) | Self::OutputAndWarps(kept) if parts == 1 && record.outcome == Some(Outcome::Pass) => {
                kept
            }
            _ => KeepPasses::All,
        }
    }

    /// The shards of a spread cluster may not agree on its outcome, so they withhold nothing.
    pub fn withholds(self, parts: usize, record: &Record) -> bool {
        let is_clean = record.outcome.is_some_and(|it| it.is_clean() || it == Outcome::Incomplete);
        self == Self::Nothing || self == Self::Failures && parts == 1 && is_clean
    }
}

/// The shard that runs a member. Members are dealt out in turn, so that a service's replicas land on different hosts.
pub fn part_of(member: usize, parts: usize) -> usize {
    member % parts
}

/// The most that an agent keeps open for one with so many members.
pub fn descriptors_of_part(members: u64) -> u64 {
    8 + 6 * members
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    Exec {
        member: u16,
        command: Vec<String>,
    },
    Port {
        member: u16,
        port: u16,
        /// A hold runs the cluster for it.
        in_hold: bool,
    },
    /// A process as a core file.
    Core {
        member: u16,
        pid: u32,
    },
    /// A file or folder as a tar archive.
    Files {
        member: u16,
        path: String,
    },
    /// A [`crate::LogLine`] a line.
    Logs(LogQuery),
    /// A [`crate::WarpRecord`] a line.
    Warps,
    /// The shard's folder, as a tar archive.
    Output,
    /// The same with only the recording and the episode as it ran, of a shard that is paused or has ended.
    Recording,
    /// A paused shard's share of a [saved cluster](crate::saved), as tar archives, at the fork stop that this lease keeps.
    Saved {
        lease: u64,
        lease_ms: u64,
    },
    /// A fenced shard, for its new host.
    Departure,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    At {
        clock_ns: u64,
    },
    Lease {
        lease: u64,
        clock_ns: u64,
    },
    Status(PartStatus),
    Record(Box<Record>),
    /// For each path, whether guests would find something there, if that can be told.
    Found(Vec<Option<bool>>),
    Spec(Box<LaunchSpec>),
    Fenced(Fenced),
    /// Why the last fault that a client asked for did nothing in this shard. It answers a fault with no actions.
    Missed(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartStatus {
    pub paused: bool,
    pub clock_ns: u64,
    pub warps: u64,
    /// The sum of all warps.
    pub offset_ns: u64,
    /// Only this shard's.
    pub members: Vec<PartMember>,
    pub checked_only_to_ns: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartMember {
    pub index: u16,
    pub state: MemberState,
    pub offset_ns: u64,
    pub exit_code: Option<i32>,
    /// Its first address, once a `readdress` has changed that.
    #[serde(default)]
    pub moved_to: Option<std::net::Ipv4Addr>,
}

/// What a shard hands in when it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Upload {
    Output,
    Warps,
}

impl Upload {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Output => "output",
            Self::Warps => "warps",
        }
    }
}

pub fn compress_output(archive: &[u8]) -> Bytes {
    zstd::bulk::compress(archive, 1).expect("it writes to memory").into_boxed_slice().into()
}

pub fn expand_output(compressed: &[u8]) -> Result<Bytes> {
    Ok(zstd::bulk::decompress(compressed, MAX_INLINE_OUTPUT_BYTES)?.into())
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("link messages are plain data").into()
}

pub fn encoded_bytes(message: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
        .expect("link messages are plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| ErrorKind::BadInput.because(format!("a bad link message: {error}")))
}
