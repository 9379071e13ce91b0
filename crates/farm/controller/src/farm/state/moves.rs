//! Where a cluster's moves have brought it, and the one that is under way.

use futures_util::{FutureExt, future::BoxFuture};
use lockstep_api::{
    ErrorKind, Result,
    link::{Agent, Answer, Command, Request},
    moving::{Fenced, Placement, Register},
};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::oneshot, time::Instant};
use tokio_util::sync::{CancellationToken, DropGuard};

pub type Call = BoxFuture<'static, Result<Answer>>;

#[derive(Default)]
pub struct Moves {
    pub register: Register,
    /// Cancelled, and replaced, as it changes hosts.
    pub next: CancellationToken,
    /// The hosts to which it is being moved, which may hold a shard that the farm does not count yet.
    pub targets: Vec<String>,
    /// Ends the try that is under way, unless it has been decided.
    pub give_up: CancellationToken,
    pub gate: Option<Gate>,
    /// The agents that can never run it.
    pub unfit: Vec<Agent>,
    /// The hosts on which a try has failed, the latest last.
    pub shunned: Vec<String>,
    /// Why the last try failed, and when the next may begin.
    pub setback: Option<(String, Instant)>,
    /// How long the last try took to fence it, or to fail at that.
    pub last_fence: Duration,
    /// How many tries have failed after it was fenced.
    pub failures: u32,
    /// Its last setback is unlikely to pass soon.
    pub is_stuck: bool,
    /// When its drain first found no host with room for it.
    pub roomless_since: Option<Instant>,
    /// How many tries were only to end its batch sooner.
    pub reliefs: u32,
    /// Its hosts' drains have counted it as failed.
    pub is_unmoved: bool,
}

/// Keeps calls from a cluster's shards while it moves, so that each reaches the host that has it afterwards, in order.
pub struct Gate {
    pub to: Placement,
    /// Until then, clients may finish what they have begun.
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
            || !matches!(
                request,
                Request::Command(Renew { .. } | Release { .. } | StatusAt { .. } | Commit { .. })
                    | Request::ReleaseOnce { .. }
            )
    }

    pub fn keep(&mut self, part: usize, request: Request) -> Call {
        let (sender, call) = oneshot::channel();
        self.answer_or_keep(part, request, sender);
        async { call.await.map_err(|_| ErrorKind::Conflict.because("the cluster has ended"))?.await }.boxed()
    }

    /// Takes in what shard 0 said as it was fenced.
    pub fn note_fenced(&mut self, fenced: Fenced) {
        self.fenced = Some(fenced);
        for (part, request, sender) in std::mem::take(&mut self.waiting) {
            self.answer_or_keep(part, request, sender);
        }
    }

    /// A hold's client cannot wait for as long as a move may take, and need not: its lease starts afresh afterwards.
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
    /// How many clusters have failed at the deadline, or with any of their hosts.
    pub unmoved: usize,
    /// How much of that time leaders have seen pass, before `since`. Dates may be wrong.
    spent_ms: u64,
    #[serde(skip)]
    since: Option<Instant>,
}

impl Drain {
    /// New terms for the same drain.
    pub fn within(&self, deadline_ms: Option<u64>) -> Self {
        Self { deadline_ms, since: Some(Instant::now()), unmoved: self.unmoved, ..Self::default() }
    }

    pub fn time_left(&self) -> Option<Duration> {
        let left = Duration::from_millis(self.deadline_ms?.saturating_sub(self.spent_ms));
        Some(left.saturating_sub(self.since.map(|since| since.elapsed()).unwrap_or_default()))
    }

    /// Whether half of its time has gone, so that moves wait for clients no longer.
    pub fn is_pressing(&self) -> bool {
        self.time_left()
            .zip(self.deadline_ms)
            .is_some_and(|(left, whole_ms)| left <= Duration::from_millis(whole_ms / 2))
    }

    /// Leaves a stall out, and says whether enough time has passed for the next leader to be told.
    pub fn count_time(&mut self, stall: Duration) -> bool {
        let Some(deadline_ms) = self.deadline_ms.filter(|deadline_ms| self.spent_ms < *deadline_ms) else {
            return false;
        };
        let since = self.since.get_or_insert_with(Instant::now);
        *since += stall.min(since.elapsed());
        let passed_ms = since.elapsed().as_millis() as u64;
        let is_due = passed_ms >= (deadline_ms / 100).max(1000);
        if is_due {
            *since += Duration::from_millis(passed_ms);
            self.spent_ms += passed_ms;
        }
        is_due
    }
}
