//! Whether the cluster runs, is paused or stands still for a fork, and the requests that change that.

use super::verdict::Failure;
use lockstep_device::service::News;
use lockstep_episode::FaultLine;
use lockstep_record::{Cause, FaultSource};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};

/// A fork stop's number is also its lease's id, so they count from above every hold's.
pub(super) const FORK_STOPS_FROM: u64 = 1 << 48;
/// No shard has this number.
const FAULT_VISITOR: (u16, u64) = (u16::MAX, 0);

/// What a shard can ask the whole cluster to stop for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StopReason {
    /// Something on the schedule may be due, or a shard wants to be sure that it has seen all earlier requests.
    Tick,
    Pause,
    Resume {
        until_ns: Option<u64>,
    },
    Fault(FaultLine, FaultSource),
    /// A verdict member's command exited with 0, after this many restarts and relaunches.
    Succeeded {
        member: u16,
        restarts: u32,
        at_ns: u64,
    },
    Failed(Failure),
    /// What one member's kernel has sent another's.
    ForPeer {
        from: u16,
        to: u16,
        at_ns: u64,
        bytes: Vec<u8>,
    },
    /// A member's kernel has switched itself off.
    WentOff {
        member: u16,
        at_ns: u64,
        resets: bool,
    },
    /// Ends the episode for this reason, with no verdict unless it has one.
    CutOff(Cause, String),
    /// A client is about to reach into a replay, which is a new run from here.
    StopFollowing,
    /// Keeps everything as it is, for a fork. Other requests wait until each `ForkStop` has had its `EndForkStop`.
    ForkStop,
    EndForkStop {
        id: u64,
    },
    Commit {
        resume: bool,
    },
    /// Lets a paused cluster run until this channel of the asking shard has its `Leave`.
    Visit {
        channel: u64,
    },
    Leave {
        channel: u64,
    },
    /// Each shard fails here if its members may have missed a file. No shard reaches a later stop before all have passed
    /// this one.
    CheckFiles,
    /// A member said this after that many restarts and relaunches.
    News {
        member: u16,
        restarts: u32,
        news: News,
    },
    /// A message about a shared volume.
    Relay {
        member: u16,
        volume: u32,
        bytes: bytes::Bytes,
    },
    /// Something about a member's history of this name.
    History {
        member: u16,
        name: String,
        at_ns: u64,
        news: super::HistoryNews,
    },
}

impl StopReason {
    pub fn may_be_a_guests(&self) -> bool {
        matches!(
            self,
            Self::Fault(..)
                | Self::Succeeded { .. }
                | Self::Failed(_)
                | Self::WentOff { .. }
                | Self::ForPeer { .. }
                | Self::News { .. }
                | Self::Relay { .. }
                | Self::History { .. }
                | Self::CutOff(..)
        )
    }

    /// Whether it makes sense in a cluster of this many members.
    pub fn is_valid(&self, members: usize) -> bool {
        match self {
            Self::Fault(line, _) => line.faults_at(0).all(|fault| fault.validate(members).is_ok()),
            Self::Relay { bytes, .. } => bytes.len() <= lockstep_device::layout::MAX_RELAY_BYTES,
            Self::Succeeded { member, .. }
            | Self::News { member, .. }
            | Self::History { member, .. }
            | Self::WentOff { member, .. }
            | Self::Failed(Failure { member, .. }) => usize::from(*member) < members,
            Self::ForPeer { from, to, .. } => usize::from(*from.max(to)) < members,
            _ => true,
        }
    }
}

/// A request for a stop, and who waits for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    pub part: u16,
    pub ticket: u64,
    pub reason: StopReason,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Control {
    pub paused: bool,
    until_ns: Option<u64>,
    /// A client's `pause` has stopped it, and it has not run since.
    is_paused_by_order: bool,
    /// The shards' channels for which alone the cluster runs. A pause or a resume overrules them,
    /// and the pause at the end of a resume is exact, whatever has opened on the way.
    visitors: BTreeSet<(u16, u64)>,
    fork_stops: BTreeSet<u64>,
    last_fork_stop: u64,
    /// False for a copy whose fork may still be undone.
    committed: bool,
    requests: VecDeque<Asked>,
}

impl Control {
    pub(super) fn new(until_ns: Option<u64>) -> Self {
        Self {
            paused: false,
            until_ns,
            is_paused_by_order: false,
            visitors: BTreeSet::new(),
            fork_stops: BTreeSet::new(),
            last_fork_stop: FORK_STOPS_FROM,
            committed: true,
            requests: VecDeque::new(),
        }
    }

    /// A copy starts paused. Requests that waited for the fork stay with the source. Fork stops are counted afresh,
    /// since others come and go during a fork, and the shards may have seen different numbers of them.
    pub(super) fn of_copy() -> Self {
        Self { paused: true, committed: false, ..Self::new(None) }
    }

    pub(super) fn is_possible(&self, members: usize) -> bool {
        (FORK_STOPS_FROM..2 * FORK_STOPS_FROM).contains(&self.last_fork_stop)
            && self.requests.iter().all(|asked| asked.reason.is_valid(members))
    }

    /// Where it will pause.
    pub fn until_ns(&self) -> Option<u64> {
        self.until_ns
    }

    pub(super) fn pause_at(&mut self, at_ns: u64) {
        self.until_ns = Some(at_ns);
    }

    pub(super) fn pause_if_due(&mut self, now_ns: u64) {
        self.paused |= self.until_ns.take_if(|until_ns| *until_ns <= now_ns).is_some();
    }

    /// A client has its say again while the cluster is paused, or on its way to a pause.
    pub(super) fn awaits_caller(&self) -> bool {
        self.runs_only_for_visitors() || self.until_ns.is_some()
    }

    /// Whether a new channel must ask for a [`StopReason::Visit`] to be sure of being served.
    pub fn runs_only_for_visitors(&self) -> bool {
        self.paused || !self.visitors.is_empty()
    }

    /// Whether new input on an open connection must ask for one too. That does not undo a client's `pause`.
    pub fn needs_visit(&self, part: u16, channel: u64) -> bool {
        self.runs_only_for_visitors() && !self.is_paused_by_order && !self.visitors.contains(&(part, channel))
    }

    fn visit(&mut self, visitor: (u16, u64)) {
        if self.runs_only_for_visitors() {
            self.visitors.insert(visitor);
            (self.paused, self.is_paused_by_order) = (false, false);
        }
    }

    fn leave(&mut self, visitor: (u16, u64)) {
        self.paused |= self.visitors.remove(&visitor) && self.visitors.is_empty();
    }

    /// Lets a paused cluster run until a client's fault has hit. A `pause` holds again afterwards.
    pub(super) fn visit_for_fault(&mut self) {
        let is_paused_by_order = self.is_paused_by_order;
        self.visit(FAULT_VISITOR);
        self.is_paused_by_order = is_paused_by_order;
    }

    pub(super) fn leave_after_fault(&mut self) {
        self.leave(FAULT_VISITOR);
    }

    pub fn is_stopped_for_fork(&self) -> bool {
        !self.fork_stops.is_empty()
    }

    /// Fork stops are numbered alike on every shard. A reading would not do, since a paused cluster can change at one
    /// reading.
    pub fn last_fork_stop(&self) -> u64 {
        self.last_fork_stop
    }

    pub fn has_fork_stop(&self, id: u64) -> bool {
        self.fork_stops.contains(&id)
    }

    /// For a cluster that has moved at this stop. Other stops and requests may have reached only some of its shards.
    pub fn keep_only_fork_stop(&mut self, id: u64) {
        (self.fork_stops, self.last_fork_stop, self.requests) = ([id].into(), id, VecDeque::new());
    }

    pub fn is_committed(&self) -> bool {
        self.committed
    }

    /// An ending waits for a fork that is under way, so that the fork is still all or none.
    pub fn may_end(&self) -> bool {
        self.committed && !self.is_stopped_for_fork()
    }

    pub fn submit(&mut self, asked: Asked) {
        match asked.reason {
            StopReason::ForkStop | StopReason::EndForkStop { .. } => self.requests.push_front(asked),
            _ => self.requests.push_back(asked),
        }
    }

    /// The next request that takes effect now.
    pub(super) fn next_request(&mut self, now_ns: u64) -> Option<Asked> {
        let forking = self.is_stopped_for_fork();
        let asked = self.requests.pop_front_if(|asked| {
            !forking || matches!(asked.reason, StopReason::ForkStop | StopReason::EndForkStop { .. })
        })?;
        if matches!(asked.reason, StopReason::Pause | StopReason::Resume { .. }) {
            self.visitors.clear();
            self.is_paused_by_order = asked.reason == StopReason::Pause;
        }
        match asked.reason {
            StopReason::Tick
            | StopReason::Fault(..)
            | StopReason::Succeeded { .. }
            | StopReason::Failed(_)
            | StopReason::WentOff { .. }
            | StopReason::ForPeer { .. }
            | StopReason::StopFollowing
            | StopReason::CheckFiles
            | StopReason::News { .. }
            | StopReason::Relay { .. }
            | StopReason::History { .. }
            | StopReason::CutOff(..) => {}
            StopReason::Visit { channel } => self.visit((asked.part, channel)),
            StopReason::Leave { channel } => self.leave((asked.part, channel)),
            StopReason::Commit { resume } => (self.committed, self.paused) = (true, self.paused && !resume),
            StopReason::Pause => (self.paused, self.until_ns) = (true, None),
            StopReason::Resume { until_ns } => {
                self.paused = until_ns.is_some_and(|until_ns| until_ns <= now_ns);
                self.until_ns = until_ns.filter(|_| !self.paused);
            }
            StopReason::ForkStop => {
                self.last_fork_stop += 1;
                self.fork_stops.insert(self.last_fork_stop);
            }
            StopReason::EndForkStop { id } => _ = self.fork_stops.remove(&id),
        }
        Some(asked)
    }
}
