//! The controller's end of one agent's link.

use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{Answer, Request, ToAgent},
};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

pub struct Link {
    host: String,
    /// It cannot grow for long: an agent that stops reading loses its lease.
    outbox: mpsc::UnboundedSender<ToAgent>,
    calls: Mutex<HashMap<u64, oneshot::Sender<Result<Answer>>>>,
    pub closed: CancellationToken,
}

pub fn out_of_reach(host: &str) -> Error {
    ErrorKind::Unavailable.because(format!("host {host} is out of reach"))
}

impl Link {
    pub fn new(host: String, closed: CancellationToken) -> (Arc<Self>, mpsc::UnboundedReceiver<ToAgent>) {
        let (outbox, messages) = mpsc::unbounded_channel();
        (Arc::new(Self { host, outbox, calls: Mutex::default(), closed }), messages)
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
