//! What the leader and agents say to each other about moving a cluster: journal/moving-clusters.md.

use crate::link::Agent;
use serde::{Deserialize, Serialize};

pub use lockstep_moving::{Change, Event, Fate, Finding, Placement, Recorded, Register, Standing, Try};

/// One try at a move, and where it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    pub id: Try,
    /// Every shard's agent afterwards.
    pub agents: Vec<Agent>,
}

/// The steps of a move, in order. None ends it: each fenced shard's agent asks the leader for the placement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Answers with the spec from which another host can prepare this shard.
    Describe,
    /// Is refused if this host cannot connect to that one just now.
    Reach(Agent),
    /// Answers once the shard has no open stream, or is refused after a moment.
    AwaitStreams,
    /// The same, but after that moment it cuts them.
    CutStreams,
    /// Fences a shard at the fork stop that this lease keeps. It is refused while a client is being served.
    Fence { lease: u64, attempt: Move },
    /// Takes a fenced shard's snapshot.
    Pack,
    /// Makes a prepared shard from that snapshot, and leaves it fenced too. It waits longer for a transfer that seems to
    /// have stalled for each earlier try that has failed. `left_ms` is the time until its drain's deadline.
    Arrive { attempt: Move, failures: u32, left_ms: Option<u64> },
}

/// A shard that has been fenced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fenced {
    pub clock_ns: u64,
    /// Each hold, with the lease in milliseconds that it will have afresh when the cluster goes on.
    pub holds: Vec<(u64, u64)>,
}

/// What an agent that has been told to stop says, until it does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Leaving {
    pub incarnation: u64,
    /// How long its clusters have left to move.
    pub deadline_ms: u64,
}

/// The answer to [`Leaving`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    Moving,
    NoOtherHost,
    Empty,
}
