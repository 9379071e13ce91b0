//! Where a cluster's moves have brought it, and the one that is under way.

use futures_util::{FutureExt, future::BoxFuture};
use lockstep_api::{
    ErrorKind, Result,
    link::{Agent, Answer, Command, Request},
    moving::{Fenced, Placement},
};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::oneshot, time::Instant};
use tokio_util::sync::{CancellationToken, DropGuard};

pub type Call = BoxFuture<'static, Result<Answer>>;

#[derive(Default)]
pub struct Moves {
    pub placement: Placement,
    /// Cancelled, and replaced, as it changes hosts.
    pub next: CancellationToken,
    /// The hosts to which it is being moved, which may hold a part that the farm does not count yet.
    pub targets: Vec<String>,
    pub gate: Option<Gate>,
    /// The agents that can never run it.
    pub unfit: Vec<Agent>,
    /// Why the last try failed, and when the next may begin.
    pub setback: Option<(String, Instant)>,
    /// How many tries have failed after it was fenced.
    pub failures: u32,
    /// Its last setback is unlikely to pass soon.
    pub is_stuck: bool,
}

/// Keeps calls from a cluster's parts while it moves, so that each reaches the host that has it afterwards, in order.
pub struct Gate {
    pub to: Placement,
    /// Until then, callers may finish what they have begun.
    pub is_shut: bool,
    fenced: Option<Fenced>,
    waiting: Vec<(usize, Request, oneshot::Sender<Call>)>,
    opened: DropGuard,
}

impl Gate {
    pub fn new(to: Placement) -> Self {
        Self { to, is_shut: false, fenced: None, waiting: Vec::new(), opened: CancellationToken::new().drop_guard() }
    }

    /// It is cancelled once the move is durable or has been given up.
    pub fn opened(&self) -> CancellationToken {
        self.opened.token().clone()
    }

    pub fn stops(&self, request: &Request) -> bool {
        use Command::{Commit, Release, Renew, StatusAt};
        self.is_shut
            || !matches!(request, Request::Command(Renew { .. } | Release { .. } | StatusAt { .. } | Commit { .. }))
    }

    pub fn keep(&mut self, part: usize, request: Request) -> Call {
        let (sender, call) = oneshot::channel();
        self.answer_or_keep(part, request, sender);
        async { call.await.map_err(|_| ErrorKind::Conflict.because("the cluster has ended"))?.await }.boxed()
    }

    /// Takes in what part 0 said as it was fenced.
    pub fn note_fenced(&mut self, fenced: Fenced) {
        self.fenced = Some(fenced);
        for (part, request, sender) in std::mem::take(&mut self.waiting) {
            self.answer_or_keep(part, request, sender);
        }
    }

    /// A hold's caller cannot wait for as long as a move may take, and need not: its lease starts afresh afterwards.
    fn answer_or_keep(&mut self, part: usize, request: Request, sender: oneshot::Sender<Call>) {
        match (&self.fenced, request) {
            (Some(Fenced { clock_ns, holds }), Request::Command(Command::Renew { lease, lease_ms }))
                if holds.iter().any(|(hold, afresh_ms)| *hold == lease && lease_ms <= *afresh_ms) =>
            {
                let _ = sender.send(std::future::ready(Ok(Answer::Lease { lease, clock_ns: *clock_ns })).boxed());
            }
            (_, request) => self.waiting.push((part, request, sender)),
        }
    }

    pub fn open(self, send: impl Fn(usize, Request) -> Call) {
        self.waiting.into_iter().for_each(|(part, request, sender)| drop(sender.send(send(part, request))));
    }
}

/// The terms on which a host is being drained.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Drain {
    /// Set if it is drained only because this incarnation of its agent is stopping.
    pub only_while: Option<u64>,
    pub deadline_ms: Option<u64>,
    /// How many clusters have failed at the deadline.
    pub unmoved: usize,
    /// Each leader counts the deadline from its own start, since dates may be wrong.
    #[serde(skip)]
    since: Option<Instant>,
}

impl Drain {
    pub fn within(deadline_ms: Option<u64>) -> Self {
        Self { deadline_ms, ..Self::default() }
    }

    pub fn time_left(&mut self) -> Option<Duration> {
        let deadline = Duration::from_millis(self.deadline_ms?);
        Some(deadline.saturating_sub(self.since.get_or_insert_with(Instant::now).elapsed()))
    }
}
