//! A mock's share in a move. Its snapshot is its count of steps, and the real [`Standing`](lockstep_api::moving::Standing) decides.

use super::{Mock, State, parts::Part};
use futures_util::{
    FutureExt, SinkExt, StreamExt, TryStreamExt,
    future::{BoxFuture, ready},
};
use lockstep_api::{
    ClusterId, ErrorKind, Result,
    link::{self, Answer, ToController},
    moving::{Event, Fate, Fenced, Move, Standing, Step},
    socket::{Frame, broken, frames},
};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// The most that packing takes, and unpacking too, so that faults can meet a move.
const SNAPSHOT_TIME: Duration = Duration::from_millis(600);
const STALL: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(200);

async fn take_time() {
    sleep(SNAPSHOT_TIME.mul_f64(rand::random())).await;
}

impl Mock {
    pub(super) fn take_step(
        self: &Arc<Self>,
        state: &mut State,
        cluster: ClusterId,
        step: Step,
    ) -> Result<BoxFuture<'static, Result<Answer>>> {
        let part = state.live(cluster)?;
        let answer = match step {
            Step::Describe => Answer::Spec(part.spec.clone()),
            Step::Reach(_) | Step::AwaitStreams | Step::CutStreams => Answer::Done,
            Step::Fence { .. } if matches!(part.standing, Standing::Fenced { .. }) => {
                return Err(ErrorKind::Conflict.because("it is fenced for an earlier try"));
            }
            Step::Fence { attempt, .. } => {
                part.standing
                    .take(Event::Fenced { attempt: attempt.id, is_kept: attempt.agents.contains(&self.agent) });
                part.tasks.spawn(self.clone().await_decision(cluster, attempt));
                Answer::Fenced(Fenced { clock_ns: 0, holds: Vec::new() })
            }
            Step::Pack => return Ok(take_time().map(|()| Ok(Answer::Done)).boxed()),
            Step::Arrive { attempt, .. } => {
                part.standing.take(Event::Arrived(attempt.id));
                return Ok(self.clone().arrive(cluster, part.spec.part, attempt).boxed());
            }
        };
        Ok(ready(Ok(answer)).boxed())
    }

    pub(super) async fn depart(self: Arc<Self>, steps: Result<u32>, stream: u64) -> Result<Answer> {
        let snapshot = link::encode(&steps?);
        let (mut sink, rest) = frames(self.client.socket(&["link", "streams", &stream.to_string()], &[]).await?);
        sink.send(Frame::Output(snapshot)).await?;
        sink.send(Frame::Exit(0)).await?;
        tokio::spawn(timeout(STALL, rest.count()));
        Ok(Answer::Done)
    }

    async fn arrive(self: Arc<Self>, cluster: ClusterId, index: u16, attempt: Move) -> Result<Answer> {
        let fetch = async {
            Result::<Vec<_>>::Ok(self.client.departure(cluster, attempt.id.to, index).await?.try_collect().await?)
        };
        let steps = link::decode(&timeout(STALL, fetch).await.map_err(broken)??.concat())?;
        take_time().await;
        let state = &mut *self.state.lock();
        let is_its =
            |part: &&mut Part| matches!(part.standing, Standing::Fenced { attempt: its, .. } if its == attempt.id);
        let part = state.live(cluster).ok().filter(is_its);
        let part = part.ok_or_else(|| ErrorKind::Conflict.because("the move has been given up"))?;
        part.steps = steps;
        part.tasks.spawn(self.clone().await_decision(cluster, attempt));
        self.launch(state, cluster).map(|()| Answer::Done)
    }

    async fn await_decision(self: Arc<Self>, cluster: ClusterId, attempt: Move) {
        let recorded = loop {
            match timeout(STALL, self.client.placement_after(cluster, attempt.id.to)).await {
                Ok(Ok(recorded)) => break recorded,
                _ => sleep(RETRY_GAP).await,
            }
        };
        let state = &mut *self.state.lock();
        let Ok(part) = state.live(cluster) else { return };
        match part.standing.take(Event::Heard(attempt.id, recorded)) {
            Some(Fate::Move) => part.spec.agents = attempt.agents,
            Some(Fate::Drop) => {
                state.parts.remove(&cluster);
                state.tell(ToController::Dropped(cluster));
            }
            Some(Fate::Stay) | None => {}
        }
    }
}
