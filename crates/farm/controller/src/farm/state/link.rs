//! The controller's end of one agent's link.

use itertools::Itertools;
use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{Answer, Load, Request, ToAgent, ToController},
};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

pub struct Link {
    pub host: String,
    /// It cannot grow for long: an agent that stops reading loses its lease.
    outbox: mpsc::UnboundedSender<ToAgent>,
    calls: Mutex<HashMap<u64, oneshot::Sender<Result<Answer>>>>,
    heartbeat: Mutex<Heartbeat>,
    pub closed: CancellationToken,
}

#[derive(Default)]
struct Heartbeat {
    waiting: Option<Load>,
    answer: Option<Heard>,
}

/// As in [`ToAgent::Heard`].
#[derive(Clone, PartialEq)]
pub struct Heard {
    pub witnesses: Vec<std::net::SocketAddr>,
    pub draining: bool,
}

impl From<Heard> for ToAgent {
    fn from(Heard { witnesses, draining }: Heard) -> Self {
        Self::Heard { witnesses, draining }
    }
}

/// What a link has for the leader.
pub enum Mail {
    Message(Box<ToController>),
    /// The link has the latest.
    Load,
    HangUp,
}

pub fn out_of_reach(host: &str) -> Error {
    ErrorKind::Unavailable.because(format!("host {host} is out of reach"))
}

impl Link {
    pub fn new(host: String, closed: CancellationToken) -> (Arc<Self>, mpsc::UnboundedReceiver<ToAgent>) {
        let (outbox, messages) = mpsc::unbounded_channel();
        (Arc::new(Self { host, outbox, calls: Mutex::default(), heartbeat: Mutex::default(), closed }), messages)
    }

    /// Answers a report at once, and keeps it for the leader. Gives `false` if it joins one that is still waiting.
    pub fn answer_heartbeat(&self, mut load: Load) -> bool {
        let mut heartbeat = self.heartbeat.lock();
        heartbeat.answer.clone().into_iter().for_each(|answer| self.send(answer.into()));
        if let Some(older) = &mut heartbeat.waiting {
            load.parts = load.parts.into_iter().chain(older.parts.drain(..)).unique_by(|(id, _)| *id).collect();
        }
        heartbeat.waiting.replace(load).is_none()
    }

    pub fn take_load(&self) -> Option<Load> {
        self.heartbeat.lock().waiting.take()
    }

    /// The agent hears at once of an answer that is new.
    pub fn answer_heartbeats_with(&self, answer: Heard) {
        let mut heartbeat = self.heartbeat.lock();
        if heartbeat.answer.as_ref() != Some(&answer) {
            self.send(heartbeat.answer.insert(answer).clone().into());
        }
    }

    /// Whether the agent has reported, and it is the leader that has yet to listen.
    pub fn has_unheard(&self) -> bool {
        self.heartbeat.lock().waiting.is_some()
    }

    pub fn send(&self, message: ToAgent) {
        let _ = self.outbox.send(message);
    }

    /// Sends a request at once. Its answer comes, or else the link closes.
    pub fn call(
        self: &Arc<Self>,
        cluster: ClusterId,
        request: Request,
    ) -> impl Future<Output = Result<Answer>> + use<> {
        let (link, call, (answer, answered)) = (self.clone(), rand::random(), oneshot::channel());
        self.calls.lock().insert(call, answer);
        self.send(ToAgent::Call { call, cluster, request });
        async move {
            tokio::select! {
                biased;
                Ok(answer) = answered => answer,
                () = link.closed.cancelled() => Err(out_of_reach(&link.host)),
            }
        }
    }

    pub fn answer(&self, call: u64, answer: Result<Answer>) {
        if let Some(caller) = self.calls.lock().remove(&call) {
            let _ = caller.send(answer);
        }
    }
}
