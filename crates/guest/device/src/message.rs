//! The messages in the mailboxes.

use crate::{
    Cpu, Date,
    names::{LookupFault, LookupFlaw, Moves, Whereabouts},
    service::{Errand, News, Service},
};
use alloc::{boxed::Box, string::String, vec::Vec};
use lockstep_elf::telltale::Findings;
use serde::{Deserialize, Serialize, Serializer};

/// The most that [`ToGuest::DrawKeys`] has, and that a record keeps for a member.
pub const MAX_DRAW_KEYS: usize = 1000;
/// Why a command's channel ends before its output has, in the one case in which the command has succeeded all the same.
pub const LEFT_TO_DAEMONS: &str = "its children still held it, and are daemons";

/// A message and the cluster time at which it takes effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery<'a> {
    pub at_ns: u64,
    #[serde(borrow)]
    pub message: ToGuest<'a>,
}

/// A host file's device, its inode, and the seconds and nanoseconds of that inode's last change.
pub type FileId = [u64; 4];

/// From the agent to a guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGuest<'a> {
    /// Boots the command, on the disk that earlier boots left.
    PowerOn(Box<Boot>),
    /// Ends every process and connection in silence, within this turn and whatever its limit.
    /// The disk stays, and [`Channel::ReadFiles`] still works.
    /// The disk loses all that it could, none of it, or with `None` what the seed chooses.
    PowerOff { lose_unsynced: Option<bool> },
    /// The same at the episode's end, where every file and mount stays as programs last saw it.
    Halt,
    /// The disk's conditions from now on. They outlast a power-off.
    DiskFault(DiskFault),
    /// Gives a member that is off a blank disk.
    Wipe,
    /// Damages the files at or under a path with `*`, and answers with [`FromGuest::Found`].
    Corrupt { path: &'a str, damage: Damage, entropy: [u8; 32] },
    /// Ends every process gracefully, flushes the disk, and says [`FromGuest::WentOff`].
    ShutDown { grace_ns: u64 },
    /// From now on computing takes this share of its usual time. It outlasts a power-off.
    Throttle { percent: u64 },
    /// Kills every process, and says nothing of the command's end. Once they are gone, it may be started again.
    Crash { relaunch: bool },
    /// Signals each process of this name, and answers with [`FromGuest::Found`].
    Signal { process: &'a str, signal: u8, is_expected: bool },
    /// As [`Date::changed`].
    ChangeDate { step_ns: i64, drift: Option<i64> },
    /// Whether the member stands still, with no timers and no packets.
    Freeze(bool),
    /// An IPv4 or IPv6 packet. Those that arrive at one instant come in the order of their senders.
    Packet {
        from: u16,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// A piece of what [`FromGuest::Measured`] gave in an earlier run. From the first, the kernel follows them and measures nothing.
    Recorded(#[serde(serialize_with = "whole")] &'a [u8]),
    /// That log's host had other registers, which left other bytes here and there in programs' memory.
    RecordedOnOtherCpu,
    /// The kernel drops what is left of those.
    MeasureAfresh,
    /// The kernel drops the packets that it has been given and that arrive at or after this time. They are still on their links.
    RecallPackets { from_ns: u64 },
    /// What the kernel would find if it searched these files for telltales.
    Telltales(Vec<(FileId, Findings)>),
    /// One of several names of a file in the image, or else in `files`. Both paths are relative to that tree's root.
    HardLink { is_in_base: bool, path: &'a [u8], first: &'a [u8] },
    /// What to find at an absolute path in the host's own system folders, whatever is there.
    StandIn {
        path: &'a [u8],
        #[serde(borrow)]
        part: StandIn<'a>,
    },
    /// What another member sent in a [`FromGuest::ForPeer`].
    FromPeer {
        from: u16,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// That member is off or has booted again, so all commands between the two have ended.
    PeerLost { member: u16 },
    /// Answers [`FromGuest::Fault`] or [`FromGuest::ForPeer`]: it has taken effect, or was refused.
    FaultAnswered { id: u64, accepted: bool },
    /// The run goes its own way from here, as the branch of this name if it has one. A replay gets it too, with no copy.
    Branched { entropy: [u8; 32], name: Option<&'a str> },
    /// The keys for `get_random()`, each after the count of draws from which it serves. The last that is due holds.
    DrawKeys(Vec<(u64, u64)>),
    /// Asks for a process as [`FromGuest::Core`]s.
    DumpCore { pid: u32 },
    /// Asks for the next [`FromGuest::Copied`]s of a file or folder. It comes again until they have ended.
    CopyOut { path: &'a str },
    /// Opens a byte stream for an outside client.
    Open { channel: u64, to: Channel },
    /// Input for a channel, within the credit given.
    Input {
        channel: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// No more input will come.
    InputEnd { channel: u64 },
    /// The guest may send this many more bytes.
    Credit { channel: u64, bytes: u32 },
    /// The client is gone: the command is killed, or the connection closed.
    Close { channel: u64 },
    /// Starts the command, which was held back or has ended.
    Start,
    /// Another member's [`News::Cut`].
    Cut { ends: [u64; 2], tail: &'a [u8] },
    /// Another service has stopped, and has no names, or has started again.
    Absent { member: u16, is_absent: bool },
    /// Asks for [`News::Tests`].
    ListTests,
    /// Runs a test command, and answers with [`News::TestEnded`].
    RunTest { id: u32, name: &'a str },
    /// Kills the test commands that run.
    KillTests,
    /// A [`FromGuest::Relay`] of another member's, or else of its own.
    Relayed {
        volume: u32,
        from: Option<u16>,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// The conditions of one file or folder from now on, beside the disk's. They outlast a power-off.
    PathFault { path: &'a str, fault: DiskFault },
    /// What becomes of lookups from now on, which outlasts a power-off. Stale ones keep to what `now` says.
    LookupFault { fault: LookupFault, now: Whereabouts },
    /// Another member's addresses have changed. It has all that differ from those that the episode gave.
    Moved(Moves),
    /// Resets the connections that leave a namespace, and answers with [`FromGuest::Found`].
    Reset { port: Option<u16> },
    /// It answers with [`News::ErrandEnded`], unless it loses power first.
    RunErrand(Errand),
    /// No answer comes after this.
    KillErrand { id: u32 },
}

impl ToGuest<'_> {
    /// Whether programs can see nothing of it. It is then obeyed at the member's next turn, and does not call for one.
    pub fn is_timeless(&self) -> bool {
        matches!(
            self,
            Self::Recorded(_)
                | Self::RecordedOnOtherCpu
                | Self::MeasureAfresh
                | Self::RecallPackets { .. }
                | Self::Telltales(_)
                | Self::HardLink { .. }
                | Self::StandIn { .. }
        )
    }
}

/// From a guest to the agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromGuest<'a> {
    /// An IP packet for the member with this index.
    Packet {
        to: u16,
        sent_ns: u64,
        /// Its number in the [`Post`](crate::Post), if it was sent that way too.
        letter: Option<u64>,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// What the member's command printed.
    Output {
        stream: Stream,
        at_ns: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// A whole line for its standard error, from a file that it follows.
    Line {
        at_ns: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// The next piece of the log of all that the kernel has measured.
    Measured(#[serde(serialize_with = "whole")] &'a [u8]),
    /// No replay could repeat this run.
    NotReplayable {
        at_ns: u64,
        why: &'a str,
    },
    /// A replay has not done as its run did.
    Astray {
        why: &'a str,
    },
    /// A line written to `/run/lockstep/fault`.
    Fault {
        id: u64,
        at_ns: u64,
        line: &'a str,
    },
    /// Encoded [`Relayed`] values for another member's kernel. They arrive at a stop, whatever the network's faults.
    ForPeer {
        id: u64,
        at_ns: u64,
        to: u16,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// The member's command ended by itself, with 128 plus the signal if it was killed. The member stays on.
    Exited {
        code: i32,
        at_ns: u64,
        /// It was the doing of a [`ToGuest::Signal`].
        by_fault: bool,
    },
    /// The next piece of what a thread wrote to `/run/lockstep/assertions`.
    Assertions {
        process: u32,
        thread: u32,
        at_ns: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// A process that wrote there has ended.
    AsserterEnded {
        process: u32,
        at_ns: u64,
    },
    /// The start of a fault's line has been written, and waits for the rest.
    FaultBegun {
        at_ns: u64,
    },
    /// Such a line has been taken up again. One that is refused at an exit never is.
    FaultResumed,
    /// Whether a fault found a process or a file to act on, and if not, why.
    /// Of a power loss, a wipe, or a corruption that has already found a file: what it had to spare.
    Found(Result<(), &'a str>),
    /// A fault's signal that is not expected has reached a process of this test command.
    ReachedTest {
        id: u32,
    },
    /// The same of a command that this member runs through `/run/lockstep/exec`, and that has yet to exit.
    ReachedExec {
        caller: u16,
    },
    /// The first request of its kind since a [`ToGuest::DiskFault`]. On a shared volume, the fault does not act on it.
    DiskUsed {
        at_ns: u64,
        request: DiskRequest,
        is_shared: bool,
    },
    /// A shutdown has ended the last process.
    Stopped {
        at_ns: u64,
    },
    /// The fault that it has just been told of is held up until this.
    Awaits(Delay),
    /// That has come.
    Awaited {
        delay: Delay,
        at_ns: u64,
    },
    /// The kernel has switched itself off: at the end of a shutdown, or to fence the member.
    WentOff {
        at_ns: u64,
        resets: bool,
    },
    /// A process of this name made a call that the kernel lacks.
    Unsupported {
        call: &'a str,
        process: &'a str,
    },
    /// It looked for a file of `/proc` or `/sys` that the kernel lacks.
    MissingFile {
        at_ns: u64,
        path: &'a str,
        process: &'a str,
    },
    /// A crash, a full disk or the like, in words for the report.
    Notice {
        at_ns: u64,
        text: &'a str,
    },
    /// One system call, when [`Boot::strace`] is set.
    Trace {
        at_ns: u64,
        line: &'a str,
    },
    /// How often this owner's timers ended an idle spell, since the last such message.
    /// Sent now and then, and at power-off.
    Wakeups {
        process: &'a str,
        owner: &'a str,
        count: u64,
        busy_ns: u64,
    },
    /// Output of a channel, within the credit given.
    ChannelOutput {
        channel: u64,
        stream: Stream,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// On a [`Channel::ReadFiles`], the output that follows belongs to this file.
    ChannelFile {
        channel: u64,
        #[serde(serialize_with = "whole")]
        path: &'a [u8],
    },
    /// The agent may send this many more bytes.
    Credit {
        channel: u64,
        bytes: u32,
    },
    /// A client's command has exited. Its output goes on, with a second window of credit, until nothing holds it.
    CommandExited {
        channel: u64,
        code: i32,
    },
    /// A connection is between requests, until its next input or output.
    Idle {
        channel: u64,
    },
    /// A channel's last message: a command's exit code, zero otherwise, or why it failed.
    Closed {
        channel: u64,
        result: Result<i32, &'a str>,
    },
    /// A program is about to read this file of the host's own system folders. The turn ends, so the agent hears first.
    BaseOpened {
        #[serde(serialize_with = "whole")]
        path: &'a [u8],
    },
    /// A program first read this file, followed this link or listed this folder of the host's own system folders.
    BaseUsed {
        #[serde(serialize_with = "whole")]
        path: &'a [u8],
    },
    /// The kernel looked this path up there, and remembers what it found.
    BaseSeen {
        look: Option<Look>,
        /// The host's number for what it found, which no program sees.
        inode: u64,
        #[serde(serialize_with = "whole")]
        path: &'a [u8],
    },
    /// A program looked for this path there, and the kernel knew from a listing that it is absent.
    BaseMissed {
        #[serde(serialize_with = "whole")]
        path: &'a [u8],
    },
    /// The kernel searched this file of its base, or else of its `files`, for telltales.
    Scanned {
        file: FileId,
        found: Findings,
        is_in_base: bool,
        #[serde(serialize_with = "whole")]
        path: &'a [u8],
    },
    /// The next bytes of a process's core file.
    Core {
        pid: u32,
        offset: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    Copied(#[serde(borrow)] Copied<'a>),
    News {
        at_ns: u64,
        news: News,
    },
    /// For the kernels of all members that share a volume.
    Relay {
        at_ns: u64,
        volume: u32,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// A program has used an SDK's `get_random()` for the first time with this key, after so many draws with others.
    Draws {
        count: u64,
        key: u64,
    },
    /// An instrumented program or library has been loaded for the first time. Its edges come after those of the last.
    Module {
        name: &'a str,
        edges: u32,
        is_native: bool,
    },
    /// More of the log of edges, all from before this time.
    Hits {
        at_ns: u64,
        /// Just before the last `get_random()` that came before them.
        drawn_ns: u64,
        #[serde(serialize_with = "whole")]
        bytes: &'a [u8],
    },
    /// The guest kernel hit a bug and cannot go on.
    Panic {
        text: &'a str,
    },
    /// From this time the member may not do as it would on Linux. The words follow its name.
    Unjudged {
        at_ns: u64,
        why: &'a str,
    },
    /// The first request of its kind for a path since its [`ToGuest::PathFault`].
    PathUsed {
        at_ns: u64,
        request: DiskRequest,
        path: &'a str,
    },
    /// The first answer that has been changed in this way since a [`ToGuest::LookupFault`].
    LookupMet {
        at_ns: u64,
        flaw: LookupFlaw,
    },
}

/// A member runs a command in another through a channel, as an outside client does.
#[derive(Serialize, Deserialize)]
pub enum Relayed<'a> {
    FromCaller(#[serde(borrow)] ToGuest<'a>),
    ToCaller(#[serde(borrow)] FromGuest<'a>),
}

/// What a fault waits for, if a freeze or the disk holds it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delay {
    /// The command starts again.
    Launch,
    /// The member is thawed, so that a signal is delivered.
    Thaw,
}

/// What a program asks of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskRequest {
    /// Of pages that are not cached.
    Read,
    /// A write to the cache, or its write-back.
    Change,
    /// One that waits for the disk.
    Write,
    Flush,
    /// For a new block, or for the number of free ones.
    Room,
    /// Any call that a read-only file system refuses.
    Modify,
}

/// What is wrong with a disk. Shares are in parts per million.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskFault {
    pub flush_ns: u64,
    pub read_ns: u64,
    pub write_ns: u64,
    pub is_full: bool,
    pub is_stalled: bool,
    pub is_read_only: bool,
    pub failing_writes: u32,
    pub failing_reads: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Flips different bits, anywhere in the files.
    Scattered { bits: u32 },
    /// Flips bits in a row, in one of them.
    Burst { bits: u32, offset: u64 },
    /// Takes the end off one of them.
    Cut { bytes: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stream {
    Stdout,
    Stderr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandIn<'a> {
    Nothing,
    /// More of a file's contents, or of a folder's names. Each name comes after the top four bits of its mode, and ends in a zero.
    Bytes(&'a [u8]),
}

/// All that the status of one of the host's own files shows a guest. To see the size of one that is carried is to use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Look {
    pub mode: u32,
    size: i64,
    modified_s: i64,
}

impl Look {
    pub fn new(path: &[u8], mode: u32, size: i64, modified_s: i64) -> Self {
        let is_regular = mode >> 12 == 0o10;
        let shows_size = is_regular && !crate::layout::is_carried(path);
        let shows_time = is_regular && crate::layout::keeps_its_time(path);
        Self { mode, size: if shows_size { size } else { 0 }, modified_s: if shows_time { modified_s } else { 0 } }
    }

    pub fn is_folder(&self) -> bool {
        self.mode >> 12 == 0o04
    }
}

/// The next piece of the files that a client has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copied<'a> {
    /// `name` goes on from the path that was asked for. A regular file's bytes follow, and a link has a `target`.
    Entry {
        name: &'a [u8],
        mode: u32,
        modified_s: u64,
        /// Within that second.
        modified_ns: u32,
        size: u64,
        target: &'a [u8],
    },
    Bytes(#[serde(serialize_with = "whole")] &'a [u8]),
    End {
        why_not: Option<&'a str>,
    },
}

/// What a channel leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// A command, run with the member's environment.
    Exec { command: Vec<String> },
    /// A TCP connection to one of the member's ports.
    Connect { port: u16 },
    /// The regular files at or under a path.
    ReadFiles { path: String },
}

/// All that a member needs to boot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// This member's place in `members`.
    pub index: u16,
    /// Every member's host name. The one at index `i` has the address 10.0.0.0 + `i` + 1.
    pub members: Vec<String>,
    pub command: Vec<String>,
    /// `USER` or `USER:GROUP`, if commands do not run as root.
    pub user: Option<String>,
    /// The environment, as `NAME=value`. Unless it has `HOME`, the user's is added.
    pub env: Vec<String>,
    pub working_dir: String,
    /// Paths, with `*`, of the files whose new lines go to its standard error.
    pub follow: Vec<String>,
    /// A line of its output can give it a role, so the agent must hear each one before the cluster's time moves on.
    pub prints_roles: bool,
    /// `CLOCK_REALTIME`.
    pub date: Date,
    /// Its reading at cluster time zero, for a member whose date was never changed.
    pub true_epoch_ns: u64,
    pub entropy: [u8; 32],
    pub cpu: Cpu,
    /// How many it has, from 1 to 64.
    pub cpus: u16,
    /// The base is the host's own system folders, and not an image.
    pub host_base: bool,
    /// It may become a cached base run, so the agent must hear of those files before they are read.
    pub may_be_kept: bool,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// The contents of `/run/lockstep/branch`.
    pub branch: String,
    pub guest_faults: bool,
    pub strace: bool,
    /// A process that crashes leaves a core file.
    pub dumps_cores: bool,
    /// Computing takes no cluster time.
    pub free_computing: bool,
    /// The cluster has several hosts.
    pub is_spread: bool,
    /// How late an idle member may let a timer be.
    pub slack_ns: u64,
    /// Its command starts within this long.
    pub skew_ns: u64,
    pub service: Service,
}

impl Boot {
    pub fn hostname(&self) -> &str {
        self.service.hostname.as_ref().unwrap_or(&self.members[usize::from(self.index)])
    }
}

/// Copies bytes in one piece. Left to itself, serde takes them one at a time.
pub fn whole<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Appends a value to a mailbox's contents.
pub fn encode(value: &impl Serialize, into: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(into)).expect("messages always serialize");
}

/// Postcard's own way to extend a vector copies a byte at a time.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Bytes that are not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

/// Takes the next value off the front of a mailbox's contents.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    *bytes = rest;
    Ok(value)
}
