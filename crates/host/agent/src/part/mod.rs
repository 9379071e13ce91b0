//! The thread that runs one host's shard of a cluster, which the code calls a *part*. While it runs, its guests are all
//! parked.
//!
//! [`PartRunner`] owns one type for each job, and `run` has the loop that calls them. Each uses only those above it:
//!
//! | type | owns |
//! |---|---|
//! | [`Books`] | all that a guest's words can change: the world, the barrier and its log, the recording, the output |
//! | [`Turns`] | the guests, their shared page and their cores |
//! | [`Peering`] | the streams to the cluster's other shards |
//! | [`Upkeep`] | the chores that go by real time |
//! | [`Callers`] | outside clients' leases, and those who wait |
//!
//! A stop, a fork and the end need several of them at once, and borrow them for that long.

mod books;
mod callers;
mod deadline;
mod ending;
mod evidence;
mod extracts;
mod failing;
mod fork;
mod handle;
mod moving;
mod old_reports;
mod peering;
mod run;
mod seating;
mod spec;
mod start;
mod steps;
mod stop;
mod turns;
mod upkeep;

pub(crate) use failing::FAILURE_FILE;
pub use fork::{RestoreAs, Saving};
pub(crate) use handle::{ChannelAct, Mailbox, Request};
pub use handle::{CopySpec, Extract, Gauges, Part, WARPS_FOLDER};
pub(crate) use moving::{Fence, Remainder, Role};
pub use spec::PartSpec;
pub(crate) use start::spawn;

use crate::Host;
use books::Books;
use callers::Callers;
use lockstep_world::Ending;
use peering::Peering;
use turns::Turns;
use upkeep::Upkeep;

/// The folder of a shard's that has its members' `results`.
pub(crate) const RESULTS_FOLDER: &str = "results";

pub(crate) struct PartRunner {
    host: Host,
    books: Books,
    turns: Turns,
    peering: Peering,
    upkeep: Upkeep,
    callers: Callers,
}

/// The host's `CLOCK_MONOTONIC`. Nothing here reads the host's date, so stepping it changes nothing.
fn real_ns() -> u64 {
    lockstep_sandbox::monotonic_ns()
}

/// The loop's steps end it by returning how the cluster ended.
type Flow<T = ()> = Result<T, Ending>;
