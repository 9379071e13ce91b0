//! The controller's end of one agent's link.

use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{Answer, Request, ToAgent},
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

pub struct Link {
    host: String,
    /// It cannot grow for long: an agent that stops reading loses its lease.
    outbox: mpsc::UnboundedSender<ToAgent>,
    calls: Mutex<HashMap<u64, oneshot::Sender<Result<Answer>>>>,
    /// How many messages have arrived, and wait for the farm's lock.
    unheard: AtomicUsize,
    pub closed: CancellationToken,
}

pub fn out_of_reach(host: &str) -> Error {
    ErrorKind::Unavailable.because(format!("host {host} is out of reach"))
}

impl Link {
    pub fn new(host: String, closed: CancellationToken) -> (Arc<Self>, mpsc::UnboundedReceiver<ToAgent>) {
        let (outbox, messages) = mpsc::unbounded_channel();
        (Arc::new(Self { host, outbox, calls: Mutex::default(), unheard: 0.into(), closed }), messages)
    }

    /// Notes a message until the guard is dropped.
    pub fn note_arrival(&self) -> impl Drop {
        self.unheard.fetch_add(1, Relaxed);
        scopeguard::guard((), |()| _ = self.unheard.fetch_sub(1, Relaxed))
    }

    /// Whether the agent has spoken, and it is the leader that has yet to listen.
    pub fn has_unheard(&self) -> bool {
        self.unheard.load(Relaxed) > 0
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
