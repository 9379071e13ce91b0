//! The agent's end of its link to the controllers.

use super::{Node, parcels::Line, parts::Held};
use futures_util::{
    FutureExt, SinkExt, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, PollNext, SplitSink},
};
use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{self, Answer, Command, HEARTBEAT, PartState, Request, SILENCE, ToAgent, ToController},
    socket::{Message, Socket, broken},
};
use std::{
    collections::VecDeque,
    convert::Infallible,
    future::ready,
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
use tokio_util::sync::CancellationToken;

/// How soon after a shard starts its load is reported, so that the controller can admit more.
const EARLY_REPORT: Duration = Duration::from_millis(200);
const MAX_REDIAL_GAP_MS: u64 = 400;
/// So many links take far longer than a lease to go quiet.
const MOST_QUIET_LINKS: usize = 8;

/// Links that have gone quiet, the latest first. They stay open until another works, since a leader takes a close for a death.
type QuietLinks = VecDeque<SplitSink<Socket, Message>>;

impl Node {
    /// Serves the farm. It returns only if the farm refuses the agent's token before ever taking it in. A controller of
    /// another version is waited out, since it may be about to be upgraded.
    pub async fn run(self: Arc<Self>) -> Result<Infallible> {
        tokio::select! {
            refusal = self.keep_linked() => refusal,
            never = self.stop_while_cut_off() => Ok(never),
            never = self.stop_copies_while_short() => Ok(never),
            never = self.shed_while_exhausted() => Ok(never),
            never = self.keep_disk_free() => Ok(never),
            never = self.report_new_modules() => Ok(never),
            never = self.probes.keep_counting() => Ok(never),
            never = self.seen.keep_noting() => Ok(never),
            never = self.share_time() => Ok(never),
        }
    }

    async fn keep_linked(self: &Arc<Self>) -> Result<Infallible> {
        let (joined, mut last_error, mut quiet) = (AtomicBool::new(false), None, QuietLinks::new());
        loop {
            let Err(error) = self.serve_link(&joined, &mut quiet).await;
            let was_linked = self.state.lock().outbox.take().is_some();
            if error.kind == ErrorKind::Unauthorized && !joined.load(Ordering::Relaxed) {
                return Err(error);
            }
            if was_linked {
                self.unlinked.notify_waiters();
                self.client.fail_over();
            } else if error.kind == ErrorKind::BadInput {
                self.client.fail_over();
            }
            if last_error.as_ref() != Some(&error) {
                tracing::warn!(%error, "no link to a controller");
            }
            last_error = Some(error);
            sleep(Duration::from_millis(rand::random_range(0..MAX_REDIAL_GAP_MS))).await;
        }
    }

    async fn serve_link(self: &Arc<Self>, joined: &AtomicBool, quiet: &mut QuietLinks) -> Result<Infallible> {
        let (version, seen) = (link::VERSION.to_string(), self.seen.as_json());
        let Ok(socket) = timeout(SILENCE, self.client.socket(&["link", &version], &[("seen", &seen)])).await else {
            self.client.fail_over();
            return Err(broken("the controller does not answer"));
        };
        let (mut sink, mut incoming) = socket?.split();
        let (outbox, mut outgoing) = mpsc::unbounded_channel();
        let line = Line { outbox, number: <_>::default(), closed: CancellationToken::new() };
        let _open = line.closed.clone().drop_guard();
        let (hello, ended) = {
            let (mut state, mut ended) = (self.state.lock(), Vec::new());
            let name = |(id, held): (&ClusterId, &Held)| match held.state {
                PartState::Ended(..) => {
                    ended.push(*id);
                    (*id, PartState::Uploading)
                }
                _ => (*id, held.state.clone()),
            };
            let (parts, load) = (state.parts.iter().map(name).collect(), self.measure(&mut state));
            state.outbox = Some(line.outbox.clone());
            let standings = state.parts.iter().map(|(id, held)| (*id, held.standing));
            let moved = standings.filter(|(_, standing)| *standing != <_>::default()).collect();
            let failed = state.parts.iter().filter_map(|(id, held)| Some((*id, held.failed.clone()?))).collect();
            (ToController::Hello { agent: self.agent.clone().into(), load, parts, moved, failed }, ended)
        };
        // These records may be many, so each waits until there is nothing else to say.
        let records = stream::iter(ended).filter_map(|cluster| {
            let state = self.state.lock().parts.get(&cluster).map(|held| held.state.clone());
            ready(state.map(|state| ToController::Changed { cluster, state }))
        });
        let news = stream::poll_fn(|context| outgoing.poll_recv(context));
        let outgoing = stream::select_with_strategy(news, records, |(): &mut ()| PollNext::Left);
        let outgoing =
            stream::once(ready(hello)).chain(outgoing).filter_map(|message| ready(self.encode(&line, message)));
        let send = outgoing.map(|bytes| Ok(Message::Binary(bytes))).forward((&mut sink).sink_map_err(broken));
        let heard = AtomicBool::new(false);
        let receive = async {
            while let Some(message) = incoming.try_next().await.map_err(broken)? {
                let Message::Binary(bytes) = message else { continue };
                self.obey(link::decode(&bytes)?, &line)?;
                heard.store(true, Ordering::Relaxed);
                quiet.clear();
                if !joined.swap(true, Ordering::Relaxed) {
                    tracing::info!(host = self.agent.name, address = %self.agent.address, "joined the farm");
                }
            }
            Result::<()>::Ok(())
        };
        tokio::select! {
            ended = send => ended?,
            ended = receive => ended?,
            () = self.report_until_silence(&line.outbox, &heard) => {
                let notice = sink.send(Message::Binary(link::encode(&ToController::Redialling)));
                tokio::task::unconstrained(notice).now_or_never();
                quiet.push_front(sink);
                quiet.truncate(MOST_QUIET_LINKS);
                return Err(broken("the controller has gone quiet"));
            }
        }
        Err(broken("the controller closed it"))
    }

    /// Silence is counted in the gaps that were planned, so an agent that was itself stalled keeps its link.
    async fn report_until_silence(&self, outbox: &mpsc::UnboundedSender<ToController>, heard: &AtomicBool) {
        let [mut silence, mut since_heartbeat] = [Duration::ZERO; 2];
        while silence < SILENCE {
            let last = Instant::now();
            let is_young =
                self.state.lock().parts.values().any(|held| held.state == PartState::Running && held.meter.is_young());
            let rest = HEARTBEAT - since_heartbeat;
            let gap = tokio::select! {
                () = sleep(EARLY_REPORT), if is_young => EARLY_REPORT,
                () = async { self.started.notified().await; sleep(EARLY_REPORT).await }, if !is_young => EARLY_REPORT,
                () = sleep_until(last + rest) => rest,
            };
            silence = if heard.swap(false, Ordering::Relaxed) { Duration::ZERO } else { silence + gap };
            since_heartbeat = Some(since_heartbeat + gap).filter(|since| *since < HEARTBEAT).unwrap_or_default();
            let is_due = |held: &Held| since_heartbeat.is_zero() || held.meter.is_young();
            let _ = outbox.send(ToController::Load(self.measure_some(&mut self.state.lock(), is_due)));
        }
    }

    fn obey(self: &Arc<Self>, message: ToAgent, line: &Line) -> Result<()> {
        match message {
            ToAgent::Welcome { controller, link } => {
                line.number.send_replace(Some(link));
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
                let held = self.parts_that(|state| !state.is_left());
                held.into_iter().for_each(|id| drop(tokio::spawn(self.remove(id))));
                return Err(ErrorKind::Conflict.because(why));
            }
            ToAgent::Stored(position) => self.seen.set(position),
            ToAgent::Abort(id) => self.abort(id),
            ToAgent::Remove(id) => drop(tokio::spawn(self.remove(id))),
            ToAgent::Call { call, cluster, request: Request::Command(Command::ForkStop { lease_ms }) } => {
                self.answer(
                    line,
                    call,
                    cluster,
                    self.clone().stop_while_linked(cluster, lease_ms, line.closed.clone()).boxed(),
                );
            }
            ToAgent::Call { call, cluster, request } => self.answer(line, call, cluster, self.call(cluster, request)),
            ToAgent::Parcel { call, cluster, prepares } => {
                self.answer(line, call, cluster, self.call_by_parcel(line, call, cluster, prepares));
            }
        }
        Ok(())
    }

    fn answer(
        self: &Arc<Self>,
        line: &Line,
        call: u64,
        cluster: ClusterId,
        answer: BoxFuture<'static, Result<Answer>>,
    ) {
        let (outbox, node) = (line.outbox.clone(), self.clone());
        tokio::spawn(async move {
            let mut answer = answer.await;
            if let Err(error @ Error { kind: ErrorKind::Internal | ErrorKind::DiskFull, .. }) = &mut answer {
                if error.kind == ErrorKind::DiskFull && !node.has_had_whole_disk(cluster).await {
                    error.kind = ErrorKind::Internal;
                }
                node.report_trouble();
            }
            let _ = outbox.send(ToController::Answer { call, cluster, answer });
        });
    }
}
