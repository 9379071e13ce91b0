//! The agent's end of its link to the controllers.

use super::Node;
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use lockstep_api::{
    ErrorKind, Result,
    link::{self, HEARTBEAT, PartState, SILENCE, ToAgent, ToController},
    socket::{Message, broken},
};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};

/// How soon after a part starts its load is reported, so that the controller can admit more.
const EARLY_REPORT: Duration = Duration::from_millis(200);
const MAX_REDIAL_GAP_MS: u64 = 400;

impl Node {
    /// Serves the farm. It returns only if the farm refuses the agent's token or version before ever taking it in.
    pub async fn run(self: Arc<Self>) -> Result<Infallible> {
        tokio::select! {
            refusal = self.keep_linked() => refusal,
            never = self.stop_while_cut_off() => Ok(never),
            never = self.stop_copies_while_short() => Ok(never),
            never = self.shed_while_exhausted() => Ok(never),
            never = self.keep_rota() => Ok(never),
        }
    }

    async fn keep_linked(self: &Arc<Self>) -> Result<Infallible> {
        let (joined, mut last_error) = (AtomicBool::new(false), None);
        loop {
            let Err(error) = self.serve_link(&joined).await;
            let was_linked = self.state.lock().outbox.take().is_some();
            if matches!(error.kind, ErrorKind::Unauthorized | ErrorKind::BadInput) && !joined.load(Ordering::Relaxed) {
                return Err(error);
            }
            if was_linked {
                self.unlinked.notify_waiters();
                self.client.fail_over();
            }
            if last_error.as_ref() != Some(&error) {
                tracing::warn!(%error, "no link to a controller");
            }
            last_error = Some(error);
            sleep(Duration::from_millis(rand::random_range(0..MAX_REDIAL_GAP_MS))).await;
        }
    }

    async fn serve_link(self: &Arc<Self>, joined: &AtomicBool) -> Result<Infallible> {
        let Ok(socket) = timeout(SILENCE, self.client.socket(&["link", &link::VERSION.to_string()], &[])).await else {
            self.client.fail_over();
            return Err(broken("the controller does not answer"));
        };
        let (sink, mut incoming) = socket?.split();
        let (outbox, mut outgoing) = mpsc::unbounded_channel();
        {
            let mut state = self.state.lock();
            let parts = state.parts.iter().map(|(id, held)| (*id, held.state.clone())).collect();
            let load = self.measure(&mut state);
            let _ = outbox.send(ToController::Hello { agent: self.agent.clone(), load, parts });
            state.outbox = Some(outbox.clone());
        }
        let outgoing = stream::poll_fn(|context| outgoing.poll_recv(context));
        let send =
            outgoing.map(|message| Ok(Message::Binary(link::encode(&message)))).forward(sink.sink_map_err(broken));
        let heard = AtomicBool::new(false);
        let receive = async {
            while let Some(message) = incoming.try_next().await.map_err(broken)? {
                let Message::Binary(bytes) = message else { continue };
                self.obey(link::decode(&bytes)?, &outbox)?;
                heard.store(true, Ordering::Relaxed);
                if !joined.swap(true, Ordering::Relaxed) {
                    tracing::info!(host = self.agent.name, address = %self.agent.address, "joined the farm");
                }
            }
            Result::<()>::Ok(())
        };
        tokio::select! {
            ended = send => ended?,
            ended = receive => ended?,
            () = self.report_until_silence(&outbox, &heard) => return Err(broken("the controller has gone quiet")),
        }
        Err(broken("the controller closed it"))
    }

    /// Silence is counted in the gaps that were planned, so an agent that was itself stalled keeps its link.
    async fn report_until_silence(&self, outbox: &mpsc::UnboundedSender<ToController>, heard: &AtomicBool) {
        let mut silence = Duration::ZERO;
        while silence < SILENCE {
            let last = Instant::now();
            let is_young =
                self.state.lock().parts.values().any(|held| held.state == PartState::Running && held.meter.is_young());
            let gap = tokio::select! {
                () = sleep(EARLY_REPORT), if is_young => EARLY_REPORT,
                () = async { self.started.notified().await; sleep(EARLY_REPORT).await }, if !is_young => EARLY_REPORT,
                () = sleep_until(last + HEARTBEAT) => HEARTBEAT,
            };
            silence = if heard.swap(false, Ordering::Relaxed) { Duration::ZERO } else { silence + gap };
            let _ = outbox.send(ToController::Load(self.measure(&mut self.state.lock())));
        }
    }

    fn obey(self: &Arc<Self>, message: ToAgent, outbox: &mpsc::UnboundedSender<ToController>) -> Result<()> {
        match message {
            ToAgent::Welcome { controller } => {
                let (known, takeover) = &mut self.state.lock().controller;
                if known.replace(controller) != Some(controller) {
                    std::mem::take(takeover).cancel();
                }
            }
            ToAgent::Heard { witnesses, draining } => {
                let mut state = self.state.lock();
                state.witnesses = witnesses;
                state.trunks.retain(|_| !draining);
            }
            ToAgent::Refused(why) => {
                // Its name is another's, so nothing that it holds counts.
                let held = Vec::from_iter(self.state.lock().parts.keys().copied());
                held.into_iter().for_each(|id| drop(tokio::spawn(self.remove(id))));
                return Err(ErrorKind::Conflict.because(why));
            }
            ToAgent::Abort(id) => self.abort(id),
            ToAgent::Remove(id) => drop(tokio::spawn(self.remove(id))),
            ToAgent::Call { call, cluster, request } => {
                let (answer, outbox, node) = (self.call(cluster, request), outbox.clone(), self.clone());
                tokio::spawn(async move {
                    let answer = answer.await;
                    if answer.as_ref().is_err_and(|error| error.kind == ErrorKind::Internal) {
                        node.report_trouble();
                    }
                    let _ = outbox.send(ToController::Answer { call, cluster, answer });
                });
            }
        }
        Ok(())
    }
}
