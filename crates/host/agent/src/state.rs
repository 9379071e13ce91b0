//! What a shard tells its callers, beside its answers to [`Command`](crate::Command)s.

use lockstep_record::{Record, output::Stream};
use serde::{Deserialize, Serialize};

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
    /// A file that a client has asked for could not be written.
    #[error("its host cannot write the cluster's files: {1}")]
    Unwritten(lockstep_api::ErrorKind, String),
}

impl Error {
    pub(crate) fn unwritten(error: std::io::Error) -> Self {
        Self::Unwritten((&error).into(), error.to_string())
    }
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

/// What comes out of a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelEvent {
    /// No bytes mean that a port has ended its direction of the connection.
    Output { stream: Stream, bytes: Vec<u8> },
    /// When reading files, the output that follows belongs to this one.
    File { path: Vec<u8> },
    /// A command has exited. Its children may still write.
    Exited(i32),
    /// Its output was still open, and is cut off for this reason. The next event is the last.
    Cut(String),
    /// The last event: a command's exit code, zero for other channels, or why it failed.
    Closed(Result<i32, String>),
}
