//! Callers' streams cannot move with their cluster. A move waits for them, and cuts them once it can wait no longer.

use super::{Node, parts::Held};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{ClusterId, Error, ErrorKind, Result, socket::Frame};
use std::time::{Duration, Instant};
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::task_tracker::TaskTrackerToken};

/// New requests wait meanwhile.
const PATIENCE: Duration = Duration::from_millis(250);
const CHECK_GAP: Duration = Duration::from_millis(5);
/// For a stream that has been cut to say so.
const LAST_WORDS: Duration = Duration::from_millis(100);

/// A move waits until this is dropped. The default holds none up, and is never cut.
#[derive(Default)]
pub struct Awaited {
    pub cut: CancellationToken,
    _open: Option<TaskTrackerToken>,
}

pub fn cut_by_move() -> Error {
    ErrorKind::Unavailable.because("the connection was cut, since its cluster had to move to another host")
}

impl Awaited {
    pub fn of(held: &Held) -> Self {
        Self { cut: held.cut.clone(), _open: Some(held.streams.token()) }
    }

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
        self.cut.cancelled().await;
        sleep(LAST_WORDS).await;
    }
}

impl Node {
    pub(super) fn check_no_streams(&self, id: ClusterId) -> Result<()> {
        match self.state.lock().parts.get(&id).is_some_and(|held| !held.streams.is_empty()) {
            true => Err(ErrorKind::Conflict.because("a caller's command, connection or download is open")),
            false => Ok(()),
        }
    }

    pub(super) async fn await_streams(&self, id: ClusterId) -> Result<()> {
        let began = Instant::now();
        while self.check_no_streams(id).is_err() && began.elapsed() < PATIENCE {
            sleep(CHECK_GAP).await;
        }
        self.check_no_streams(id)
    }

    /// Those that are about to end are spared.
    pub(super) async fn cut_streams(&self, id: ClusterId) -> Result<()> {
        if self.await_streams(id).await.is_err() {
            self.state.lock().parts.entry(id).and_modify(|held| std::mem::take(&mut held.cut).cancel());
        }
        self.await_streams(id).await
    }
}
