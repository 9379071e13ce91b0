//! Clients' streams cannot move with their cluster. A move waits for them, and cuts them once it can wait no longer.

use super::Node;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{ClusterId, Error, ErrorKind, Result, link::PartState, socket::Frame};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Notify, time::sleep};
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

/// New requests wait meanwhile.
const PATIENCE: Duration = Duration::from_millis(250);
const CHECK_GAP: Duration = Duration::from_millis(5);
/// For a stream that has been cut to say so.
const LAST_WORDS: Duration = Duration::from_millis(100);

/// Those of one shard.
#[derive(Default)]
pub struct Streams {
    open: TaskTracker,
    /// Cancelled, and replaced, when a move can wait no longer.
    cut: CancellationToken,
    /// Told while a move waits and the cluster is paused.
    stands_still: Arc<Notify>,
}

/// A move waits until this is dropped. The default holds none up, and is never cut.
#[derive(Default)]
pub struct Awaited {
    pub cut: CancellationToken,
    /// Cancelled once the client of a port has sent all that it will. It may have gone, which nothing shows.
    pub hung_up: CancellationToken,
    stands_still: Arc<Notify>,
    _open: Option<TaskTrackerToken>,
}

pub fn cut_by_move() -> Error {
    ErrorKind::Unavailable.because("the connection was closed, since its cluster had to move to another host")
}

impl Streams {
    pub fn add(&self) -> Awaited {
        let (cut, stands_still) = (self.cut.child_token(), self.stands_still.clone());
        Awaited { cut, hung_up: CancellationToken::new(), stands_still, _open: Some(self.open.token()) }
    }
}

impl Awaited {
    pub fn until_cut(&self, frames: BoxStream<'static, Frame>) -> BoxStream<'static, Frame> {
        let frames = stream::unfold(Some((frames, self.cut.clone())), async |open| {
            let (mut frames, cut) = open?;
            match cut.run_until_cancelled(frames.next()).await {
                Some(frame) => Some((frame?, Some((frames, cut)))),
                None => Some((Frame::Failed(cut_by_move()), None)),
            }
        });
        frames.boxed()
    }

    /// Returns when the stream must close, whether or not its reader has heard why.
    pub async fn overdue(&self) {
        // A paused server would never close its own end.
        let forsaken = async {
            self.hung_up.cancelled().await;
            self.stands_still.notified().await;
            self.cut.cancel();
        };
        self.cut.run_until_cancelled(forsaken).await;
        sleep(LAST_WORDS).await;
    }
}

impl Node {
    pub(super) fn check_no_streams(&self, id: ClusterId) -> Result<()> {
        match self.state.lock().parts.get(&id).is_some_and(|held| !held.streams.open.is_empty()) {
            true => Err(ErrorKind::Conflict.because("a client's command, connection or download is open")),
            false => Ok(()),
        }
    }

    pub(super) async fn await_streams(&self, id: ClusterId) -> Result<()> {
        let began = Instant::now();
        while self.check_no_streams(id).is_err() && began.elapsed() < PATIENCE {
            if let Some(held) = self.state.lock().parts.get(&id).filter(|held| held.state == PartState::Paused) {
                held.streams.stands_still.notify_waiters();
            }
            sleep(CHECK_GAP).await;
        }
        self.check_no_streams(id)
    }

    /// Those that are about to end are spared.
    pub(super) async fn cut_streams(&self, id: ClusterId) -> Result<()> {
        if self.await_streams(id).await.is_err() {
            self.state.lock().parts.entry(id).and_modify(|held| std::mem::take(&mut held.streams.cut).cancel());
        }
        self.await_streams(id).await
    }
}
