//! What callers ask of a part, and its answers. They are plain data, so that the farm can pass them on as they are.

use lockstep_episode::Action;
use lockstep_record::{Record, output::Stream};
use serde::{Deserialize, Serialize};

/// `Pause`, `Resume`, `Fault`, `BeginFork` and `Commit` go to part 0, which leads the others through them in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Answers [`Reply::At`] once every part has stopped at that one reading.
    Pause,
    /// Answers [`Reply::At`] once running. With `until_ns` it pauses there, or at once if that is past.
    Resume { until_ns: Option<u64> },
    /// Answers [`Reply::At`] once every part has stopped for the fault, so that no guest runs without it.
    Fault(Vec<Action>),
    /// Answers [`Reply::Lease`] once no warp can begin. None does until the lease is released or runs out.
    Hold { lease_ms: u64 },
    /// Answers [`Reply::Lease`] once every part stands still at one reading, for [`Part::fork`](crate::Part::fork).
    /// When the lease is released or runs out, the cluster goes on if it was running.
    BeginFork { lease_ms: u64 },
    /// Extends a lease, counting from now, and answers [`Reply::Lease`].
    Renew { lease: u64, lease_ms: u64 },
    /// Ends a lease, and answers [`Reply::At`] with the last reading that it covered.
    Release { lease: u64 },
    /// Keeps a fork's copy, on all its parts. It stays paused. Answers [`Reply::At`].
    Commit,
    /// Makes the warp log durable and the part's files current, and answers [`Reply::Status`].
    Status,
    /// The same, once this part has reached the stop of a [`Command::BeginFork`] that another part answered.
    StatusAt { lease: u64 },
    /// Like `Status`, but answers [`Reply::Record`] with the record so far.
    Record,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    At { clock_ns: u64 },
    Lease { lease: u64, clock_ns: u64 },
    Status(Status),
    Record(Box<Record>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request cannot be met in this state, or is wrong in itself.
    #[error("{0}")]
    Refused(String),
    #[error("the fork needs about {} MiB of memory, and {} MiB are free", needed_bytes >> 20, free_bytes >> 20)]
    NoRoom { needed_bytes: u64, free_bytes: u64 },
    #[error("the lease has run out")]
    LeaseLost,
    #[error("the cluster has ended")]
    Ended,
    /// The host failed to do it.
    #[error("{0}")]
    Host(String),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Host(error.to_string())
    }
}

/// What a cluster is doing. The short stops for a fault or a fork count as running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Running,
    Paused {
        clock_ns: u64,
    },
    /// The guests are gone, the files are complete and the warp log is durable.
    Ended(Box<Record>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub clock_ns: u64,
    pub warps: u64,
    /// The sum of all warps.
    pub offset_ns: u64,
    /// Only this part's.
    pub members: Vec<MemberStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub index: u16,
    pub name: String,
    pub state: MemberState,
    pub exit_code: Option<i32>,
    /// The sum of all warps, as its host grants it. Each turn's end is checked against this.
    pub offset_ns: u64,
    pub memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// Its `start` has not come.
    Waiting,
    Running,
    Frozen,
    Off,
}

/// What comes out of a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelEvent {
    Output {
        stream: Stream,
        bytes: Vec<u8>,
    },
    /// When reading files, the output that follows belongs to this one.
    File {
        path: String,
    },
    /// The last event: a command's exit code, zero for other channels, or why it failed.
    Closed(Result<i32, String>),
}
