//! The thread that runs one host's part of a cluster.
//!
//! While it runs, its guests are all parked. The episode's state
//! and rules are the [`World`]. [`PartRunner`] joins that to guests, peers, the log and real time: each file here adds
//! one such job, and `run` has the loop that calls them.

mod callers;
mod ending;
mod extracts;
mod fork;
mod handle;
mod memory_use;
mod outbox;
mod recorder;
mod report;
mod run;
mod seating;
mod sequel;
mod start;
mod stops;
mod turns;
mod upkeep;
mod world;

pub(crate) use handle::{ChannelAct, Mailbox, Request};
pub use handle::{CopySpec, Extract, Gauges, Part, PartSpec, PeerHost, WARPS_FOLDER};
pub(crate) use start::spawn;

use crate::{
    Host,
    capture::{Console, CoreFiles, Pcap},
    files::FileTree,
    guest::Guest,
    peer::{Peers, SpinWait},
    warp_log::WarpLog,
};
use lockstep_barrier::{Barrier, Position};
use lockstep_device::{ClusterPage, Mapped};
use lockstep_record::Record;
use std::{io, path::PathBuf, sync::Arc};
use world::{Ending, World};

pub(crate) struct PartRunner {
    world: World,
    /// What runs each of the world's members, at the same index.
    slots: Vec<Slot>,
    host: Host,
    folder: PathBuf,
    mailbox: Arc<Mailbox>,
    barrier: Barrier,
    peers: Peers,
    spin_wait: SpinWait,
    log: WarpLog,
    page: Mapped<ClusterPage>,
    pcap: Option<Pcap>,
    /// All but what the world has recorded, and what the barrier has counted since this part began.
    record: Record,
    recorder: recorder::Recorder,
    seen: sequel::SeenPaths,
    turns: turns::Turns,
    stops: stops::Stops,
    callers: callers::Callers,
    upkeep: upkeep::Upkeep,
    seating: seating::Seating,
}

/// What a part starts from, and all that a fork's copy takes over beside its guests.
struct Past {
    world: World,
    position: Position,
    record: Record,
    recorder: recorder::Recorder,
    seen: sequel::SeenPaths,
}

/// What the host keeps for one member.
struct Slot {
    guest: Guest,
    console: Console,
    cores: CoreFiles,
    memory: memory_use::MemoryUse,
    /// Keeps the member's `files` on disk.
    files: Option<Arc<FileTree>>,
}

/// The host's `CLOCK_MONOTONIC`. Nothing here reads the host's date, so stepping it changes nothing.
fn real_ns() -> u64 {
    lockstep_sandbox::monotonic_ns()
}

/// The loop's steps end it by returning how the cluster ended.
type Flow<T = ()> = Result<T, Ending>;

impl From<io::Error> for Ending {
    fn from(error: io::Error) -> Self {
        Self::failure(error)
    }
}

impl PartRunner {
    fn crash_point(&self, step: &str) {
        crate::hooks::crash_point(self.world.plan.part, self.barrier.position().seq, step);
    }
}
