//! The handle that the rest of the agent holds on a shard. Its futures need no particular runtime.

use super::PartSpec;
use super::deadline::{Deadline, Due};
use super::moving::{Fence, FenceRequest, Role};
use crate::{
    Answer, ChannelInput, ChannelOutput, ChannelTarget, Command, Error, Saving, State, bell::Bell, cores::Awaited,
    snapshot::Key,
};
use lockstep_api::{link::Failed, moving::Fenced};
use lockstep_episode::{Branch, Episode};
use lockstep_record::Cause;
use lockstep_world::Ending;
use rustix::event::{PollFd, Timespec, poll};
use std::{
    fs::File,
    io,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};
use tokio::sync::{oneshot, watch};

/// Where the warp log is, in a shard's folder.
pub const WARPS_FOLDER: &str = "warps";

/// One copy that a fork makes. It runs on the same hosts as its source.
#[derive(Clone, Debug)]
pub struct CopySpec {
    pub cluster: String,
    /// Its faults are added to those still to come.
    pub branch: Option<Branch>,
    /// Makes it a *continuation*: the same run, with no fork in its past, which goes on as an episode that has the same
    /// prefix.
    pub continuation: Option<Box<PartSpec>>,
    pub folder: PathBuf,
}

/// Figures that can be read at any time without disturbing the cluster. They lag by a few tens of milliseconds.
#[derive(Debug, Default)]
pub struct Gauges {
    pub clock_ns: AtomicU64,
    pub warps: AtomicU64,
    pub skipped_ns: AtomicU64,
    /// Its guests', and what the agent itself keeps for it.
    pub memory_bytes: AtomicU64,
    /// The files that it shares with its source and its copies.
    pub frozen_bytes: AtomicU64,
    pub processes: AtomicU64,
    /// How long the thread has slept in all, and since when if it is asleep now.
    sleep: parking_lot::Mutex<(Duration, Option<Instant>)>,
}

impl Gauges {
    /// The real time for which the shard has had nothing to do. It does not lag, and a wait for a core is not part of it.
    pub fn idle(&self) -> Duration {
        let (slept, since) = *self.sleep.lock();
        slept + since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

pub(crate) type Responder<T> = oneshot::Sender<Result<T, Error>>;

/// A fork stop at the stage that has this many steps behind it.
pub(crate) struct StageStop {
    pub steps: u16,
    pub lease_ms: u64,
    pub answer: Responder<Answer>,
}

/// The queue of these needs no bound of its own: each waits for its answer, or is within a channel's window.
pub(crate) enum Request {
    Command(Command, Responder<Answer>),
    ForkStopAt { at_ns: u64, lease_ms: u64, answer: Responder<Answer> },
    ForkStopAtStage(StageStop),
    Fork(ForkRequest),
    Open(OpenRequest),
    Extract(ExtractRequest),
    Channel { channel: u64, act: ChannelAct },
    Reading(Responder<Answer>),
    WriteOut(Responder<()>),
    NoteCheckpoint { run: u64, answer: Responder<Episode> },
    Fence(Box<FenceRequest>),
}

pub(crate) enum ChannelAct {
    Input(Vec<u8>),
    InputEnd,
    /// A connection's client has gone, after the end of its input.
    Desert,
    /// The client has taken this many bytes of output.
    Taken(u32),
    /// Ends the channel for this reason.
    Close(String),
}

pub enum Extract {
    /// A process as a core file.
    Core { pid: u32 },
    /// A file or folder as a tar archive.
    Files { path: String },
}

pub(crate) struct ExtractRequest {
    pub member: u16,
    pub what: Extract,
    pub answer: Responder<File>,
}

pub(crate) struct OpenRequest {
    pub member: u16,
    pub to: ChannelTarget,
    /// Whether a paused cluster runs for it.
    pub visits: bool,
    pub answer: Responder<(ChannelInput, ChannelOutput)>,
}

pub(crate) struct ForkRequest {
    pub lease: u64,
    pub lease_ms: u64,
    pub target: ForkTarget,
}

pub(crate) enum ForkTarget {
    Copies(Vec<CopySpec>, Responder<Vec<Part>>),
    File(File, Option<Key>, Responder<Saving>),
}

impl ForkRequest {
    pub fn is_abandoned(&self) -> bool {
        match &self.target {
            ForkTarget::Copies(_, answer) => answer.is_closed(),
            ForkTarget::File(.., answer) => answer.is_closed(),
        }
    }
}

/// What a shard's thread shares with its callers.
pub(crate) struct Mailbox {
    requests: mpsc::Sender<Request>,
    /// Ends the thread's sleep.
    bell: Bell,
    pub removed: AtomicBool,
    pub(super) forgoes_evidence: AtomicBool,
    /// The state's watchers are woken as it is set.
    pub(super) failed: OnceLock<Failed>,
    pub gauges: Gauges,
    pub awaited: Awaited,
    pub(super) deadline: Deadline,
}

impl Mailbox {
    /// A request to a shard that has ended is dropped, with its answer.
    pub fn post(&self, request: Request) {
        let _ = self.requests.send(request);
        self.bell.ring();
    }

    pub fn wake(&self) {
        self.bell.ring();
    }

    /// Sleeps until a client or one of `others` has something to say.
    pub fn sleep<'a>(&'a self, others: impl IntoIterator<Item = PollFd<'a>>, timeout: Option<Duration>) {
        let mut fds = vec![self.bell.poll_fd()];
        fds.extend(others);
        self.gauges.sleep.lock().1 = Some(Instant::now());
        let _ = poll(&mut fds, timeout.and_then(|timeout| Timespec::try_from(timeout).ok()).as_ref());
        let slept = self.gauges.idle();
        *self.gauges.sleep.lock() = (slept, None);
        if !fds[0].revents().is_empty() {
            self.bell.silence();
        }
    }

    /// It blames no member, since a shard is also removed when another has lost one.
    pub(super) fn removal(&self) -> Option<Ending> {
        self.removed.load(Ordering::Relaxed).then(|| Ending::failure(Cause::Aborted, "the cluster was removed"))
    }

    fn remove(&self) {
        self.removed.store(true, Ordering::Relaxed);
        self.bell.ring();
    }
}

/// The thread's end of a [`Part`].
pub(crate) struct PartEndpoint {
    pub mailbox: Arc<Mailbox>,
    pub requests: mpsc::Receiver<Request>,
    pub state: watch::Sender<State>,
    pub rests: watch::Sender<bool>,
}

struct Owner(Arc<Mailbox>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.remove();
    }
}

/// A running shard. It is removed, with its guests, when the last clone is dropped.
#[derive(Clone)]
pub struct Part {
    owner: Arc<Owner>,
    state: watch::Receiver<State>,
    rests: watch::Receiver<bool>,
}

impl Part {
    pub(crate) fn new(state: State) -> io::Result<(Self, PartEndpoint)> {
        let (sender, requests) = mpsc::channel();
        let (bell, (removed, forgoes_evidence, failed, gauges, awaited, deadline)) = (Bell::new()?, Default::default());
        let mailbox =
            Arc::new(Mailbox { requests: sender, bell, removed, forgoes_evidence, failed, gauges, awaited, deadline });
        let (state, watcher) = watch::channel(state);
        let (tells_rest, rests) = watch::channel(false);
        Ok((
            Self { owner: Arc::new(Owner(mailbox.clone())), state: watcher, rests },
            PartEndpoint { mailbox, requests, state, rests: tells_rest },
        ))
    }

    /// The request is sent at once.
    fn ask<T, R: FnOnce(Responder<T>) -> Request>(
        &self,
        request: R,
    ) -> impl Future<Output = Result<T, Error>> + use<T, R> {
        let (answer, answered) = oneshot::channel();
        self.owner.0.post(request(answer));
        async { answered.await.unwrap_or(Err(Error::Ended)) }
    }

    /// Books a [`Command::ForkStop`] for a point. If that is a time which has passed, it comes at once.
    pub(crate) fn fork_stop_at(
        &self,
        lockstep_episode::SharedPoint { at_ns, steps, .. }: lockstep_episode::SharedPoint,
        lease_ms: u64,
    ) -> impl Future<Output = Result<Answer, Error>> + use<> {
        self.ask(move |answer| match steps {
            Some(steps @ 1..) => Request::ForkStopAtStage(StageStop { steps, lease_ms, answer }),
            _ => Request::ForkStopAt { at_ns, lease_ms, answer },
        })
    }

    /// Once the shard has ended, only [`Command::Record`] still works.
    pub async fn command(&self, command: Command) -> Result<Answer, Error> {
        if let Command::CutOff { reason } = &command {
            self.owner.0.deadline.cancel(reason);
        }
        self.ask(|answer| Request::Command(command, answer)).await
    }

    /// Answers [`Answer::At`] with the cluster's present reading, which a shard's own status may be far behind.
    pub async fn reading(&self) -> Result<Answer, Error> {
        self.ask(Request::Reading).await
    }

    /// Makes its files current, which those of an ended shard are. It fails if they have no room.
    pub(crate) async fn write_out(&self) -> Result<(), Error> {
        match self.ask(Request::WriteOut).await {
            Err(Error::Ended) => Ok(()),
            written => written,
        }
    }

    /// Has its recording name a run that stores checkpoints, and gives its episode as it has run so far.
    pub(crate) async fn note_checkpoint(&self, run: u64) -> Result<Episode, Error> {
        self.ask(|answer| Request::NoteCheckpoint { run, answer }).await
    }

    /// Keeps it from running `on_failure` commands. A search has many failures, and wants the evidence of few.
    pub(crate) fn forgo_evidence(&self) {
        self.owner.0.forgoes_evidence.store(true, Ordering::Relaxed);
    }

    /// Stops a shard that should have ended long since, and says why it should.
    pub fn stop_if_overdue(&self) -> Option<(Cause, String)> {
        let Due { cause, reason, .. } = self.owner.0.deadline.missed()?;
        self.owner.0.remove();
        Some((cause, reason))
    }

    pub fn is_overdue(&self) -> bool {
        self.owner.0.deadline.missed().is_some()
    }

    /// The sender closes when the shard's thread is gone.
    pub fn state(&self) -> watch::Receiver<State> {
        self.state.clone()
    }

    /// Whether it is paused, or would be but for clients' commands, connections and holds.
    pub fn rests(&self) -> watch::Receiver<bool> {
        self.rests.clone()
    }

    /// Set once it has failed or timed out, however it ends after that.
    pub fn failed(&self) -> Option<&Failed> {
        self.owner.0.failed.get()
    }

    pub fn gauges(&self) -> &Gauges {
        &self.owner.0.gauges
    }

    pub(crate) fn awaited(&self) -> &Awaited {
        &self.owner.0.awaited
    }

    /// Makes all these copies of this shard, or none. Call it on every shard, with the lease that
    /// [`Command::ForkStop`] gave. A copy ends as failed unless it gets [`Command::Commit`] within `lease_ms`.
    pub async fn fork(&self, lease: u64, copies: Vec<CopySpec>, lease_ms: u64) -> Result<Vec<Part>, Error> {
        self.ask(|answer| Request::Fork(ForkRequest { lease, lease_ms, target: ForkTarget::Copies(copies, answer) }))
            .await
    }

    /// Like a [fork](Self::fork), whose copy is a snapshot in this empty file. It returns once the shard may go on.
    pub async fn save(&self, lease: u64, lease_ms: u64, to: File, key: Option<Key>) -> Result<Saving, Error> {
        self.ask(|answer| Request::Fork(ForkRequest { lease, lease_ms, target: ForkTarget::File(to, key, answer) }))
            .await
    }

    /// Opens a stream into one of this shard's members. No warp happens while it is open.
    pub async fn open(&self, member: u16, to: ChannelTarget) -> Result<(ChannelInput, ChannelOutput), Error> {
        self.ask(|answer| Request::Open(OpenRequest { member, to, visits: true, answer })).await
    }

    /// The same for a stream that leaves it to its client's hold to run a paused cluster.
    pub async fn open_in_hold(&self, member: u16, to: ChannelTarget) -> Result<(ChannelInput, ChannelOutput), Error> {
        self.ask(|answer| Request::Open(OpenRequest { member, to, visits: false, answer })).await
    }

    pub(crate) async fn fence(&self, role: Role) -> Result<(Fence, Fenced), Error> {
        self.ask(|answer| Request::Fence(Box::new(FenceRequest { role, answer }))).await
    }

    /// Takes something out of one of this shard's members. The run goes on as if nobody had asked.
    pub async fn extract(&self, member: u16, what: Extract) -> Result<File, Error> {
        self.ask(|answer| Request::Extract(ExtractRequest { member, what, answer })).await
    }

    /// Ends the shard, and waits until it has let go of its guests and its files. Its peers see the cluster fail.
    pub async fn remove(&self) {
        self.owner.0.remove();
        let _ = self.state().wait_for(|_| false).await;
    }
}
