//! The handles that the rest of the agent holds. Their futures need no particular runtime.

use crate::{ChannelEvent, ChannelTarget, Command, Error, Reply, State};
use lockstep_episode::{Branch, Episode};
use serde::{Deserialize, Serialize};
use std::{net::SocketAddr, path::PathBuf, sync::atomic::AtomicU64};
use tokio::sync::watch;

/// An agent that runs a part of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHost {
    pub name: String,
    pub incarnation: u64,
    pub address: SocketAddr,
}

/// One host's share of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartSpec {
    /// The same on all parts, and never used again, even for another attempt at the episode.
    pub cluster: String,
    /// Every source of this part's members is `Local`, and an image is an unpacked root folder, with its command,
    /// environment and working folder already laid into the member. They must outlive the part and its copies.
    pub episode: Episode,
    /// Every part's host. It may be empty if there is only one part.
    pub hosts: Vec<PeerHost>,
    /// This part's place in `hosts`.
    pub part: u16,
    /// Each member's part.
    pub placement: Vec<u16>,
    /// The date at cluster time zero, from the Unix epoch. The same on all parts.
    pub epoch_ns: u64,
    /// Pause at this cluster time. The same on all parts.
    pub until_ns: Option<u64>,
    /// A folder, made if need be, for the files that [`lockstep_record`] lists and the warp log. The caller removes it.
    pub folder: PathBuf,
}

/// One copy that a fork makes. It runs on the same hosts as its source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopySpec {
    pub cluster: String,
    /// Its faults are added to those still to come.
    pub branch: Option<Branch>,
    pub folder: PathBuf,
}

/// Figures that can be read at any time without disturbing the cluster. They lag by a few tens of milliseconds.
#[derive(Debug, Default)]
pub struct Gauges {
    pub clock_ns: AtomicU64,
    pub warps: AtomicU64,
    pub skipped_ns: AtomicU64,
    /// The real time for which the part has used its core.
    pub busy_ns: AtomicU64,
    pub memory_bytes: AtomicU64,
}

/// What an agent's parts share.
#[derive(Clone, Default)]
pub struct Host {}

impl Host {
    /// Starts a part's thread and returns at once. A part that cannot boot ends as failed.
    pub fn start(&self, spec: PartSpec) -> Result<Part, Error> {
        Err(Error::Host(format!("cannot run {} yet", spec.cluster)))
    }
}

/// A running part. It is removed, with its guests, when the last clone is dropped.
#[derive(Clone)]
pub struct Part {
    state: watch::Receiver<State>,
    gauges: std::sync::Arc<Gauges>,
}

impl Part {
    pub async fn command(&self, _command: Command) -> Result<Reply, Error> {
        Err(Error::Ended)
    }

    /// The sender closes when the part's thread is gone.
    pub fn state(&self) -> watch::Receiver<State> {
        self.state.clone()
    }

    pub fn gauges(&self) -> &Gauges {
        &self.gauges
    }

    /// Makes all these copies of this part, or none. Call it on every part, with the reading that
    /// [`Command::BeginFork`] gave. A copy ends as failed unless it gets [`Command::Commit`] within `lease_ms`.
    pub async fn fork(&self, _clock_ns: u64, _copies: Vec<CopySpec>, _lease_ms: u64) -> Result<Vec<Part>, Error> {
        Err(Error::Ended)
    }

    /// Opens a stream into one of this part's members. No warp happens while it is open.
    pub async fn open(&self, _member: u16, _to: ChannelTarget) -> Result<(ChannelInput, ChannelOutput), Error> {
        Err(Error::Ended)
    }

    /// Ends the part, and waits until its guests are gone. Its peers see the cluster fail.
    pub async fn remove(&self) {}
}

/// Dropping it ends the input.
pub struct ChannelInput {}

impl ChannelInput {
    /// Waits while the guest is a window behind.
    pub async fn send(&mut self, _bytes: &[u8]) -> Result<(), Error> {
        Err(Error::Ended)
    }
}

/// Dropping it closes the channel.
pub struct ChannelOutput {}

impl ChannelOutput {
    /// The next event. [`ChannelEvent::Closed`] is the last.
    pub async fn recv(&mut self) -> ChannelEvent {
        ChannelEvent::Closed(Err(Error::Ended.to_string()))
    }
}
