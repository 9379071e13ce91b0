//! Choosing among a farm's controllers. One that is stalled still accepts connections, so only a question shows it.

use super::{CONNECT_TIMEOUT, Client, DEAD_PEER_TIMEOUT};
use crate::{ErrorKind, Result};
use futures_util::{StreamExt, future::select_ok, stream::FuturesUnordered};
use reqwest::{StatusCode, Url};
use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

/// A controller that answered this lately is used without a question.
const TRUST: Duration = Duration::from_secs(1);
/// The leader gets this long to answer before another controller is asked, or used.
const HEAD_START: Duration = Duration::from_millis(250);
/// Longer than a takeover. After this, the request itself finds out what is wrong.
const CHOICE_PATIENCE: Duration = Duration::from_secs(6);
const CHOICE_GAP: Duration = Duration::from_millis(100);
/// A controller that keeps a request waiting is asked this often whether it is alive, and must say so in time.
const WATCH_GAP: Duration = Duration::from_secs(1);
pub(super) const STALL: Duration = Duration::from_secs(3);

/// When the controller in use was found to work.
#[derive(Clone, Copy)]
pub struct Chosen {
    at: Instant,
    leads: bool,
}

impl Client {
    /// The controller that requests go to now.
    pub(super) fn server(&self) -> &Url {
        &self.servers[self.failures.load(Relaxed) % self.servers.len()]
    }

    /// Sends later requests to the next controller.
    pub fn fail_over(&self) {
        self.fail_over_from(self.failures.load(Relaxed));
    }

    /// Of many requests that fail together, only one moves on to the next controller.
    pub(super) fn fail_over_from(&self, failures: usize) {
        if self.failures.compare_exchange(failures, failures + 1, Relaxed, Relaxed).is_ok() {
            *self.chosen.lock() = None;
        }
    }

    /// Turns to the leader, or else to a controller through which that answers, so that no request is handed to one
    /// that is stalled. It gives the count of failures that picks it.
    pub(super) async fn choose(&self) -> usize {
        let (failures, count, last) = (self.failures.load(Relaxed), self.servers.len(), *self.chosen.lock());
        if count == 1 || last.is_some_and(|last| last.at.elapsed() < TRUST) {
            return failures;
        }
        let ask = async |choice: usize| {
            if choice != failures && last.is_some_and(|last| last.leads) {
                sleep(HEAD_START).await;
            }
            let url = self.servers[choice % count].join("/v1/ping").expect("an HTTP URL has a path");
            loop {
                let answer = self.http.get(url.clone()).bearer_auth(&self.token).send().await.ok()?;
                if answer.status() != StatusCode::SERVICE_UNAVAILABLE {
                    return Some((choice, answer.json().await.unwrap_or(false)));
                }
                sleep(CHOICE_GAP).await;
            }
        };
        let asked: FuturesUnordered<_> = (failures..failures + count).map(ask).collect();
        let mut answers = asked.filter_map(std::future::ready);
        if let Ok(Some(mut best)) = timeout(CHOICE_PATIENCE, answers.next()).await {
            while !best.1
                && let Ok(Some(next)) = timeout(HEAD_START, answers.next()).await
            {
                best = if next.1 { next } else { best };
            }
            let _ = self.failures.compare_exchange(failures, best.0, Relaxed, Relaxed);
            *self.chosen.lock() = Some(Chosen { at: Instant::now(), leads: best.1 });
        }
        self.failures.load(Relaxed)
    }

    /// Whether the leader answers through the controller that this count picks.
    pub(super) async fn gets_through(&self, failures: usize) -> bool {
        let url = self.servers[failures % self.servers.len()].join("/v1/ping").expect("an HTTP URL has a path");
        let answer = self.http.get(url).bearer_auth(&self.token).timeout(STALL).send().await;
        answer.is_ok_and(|answer| answer.status().is_success())
    }

    /// Waits for something from the controller that this count picks, unless that stalls while another does not, or
    /// takes no connections any more.
    pub(super) async fn unless_stalled<T>(&self, failures: usize, answer: impl Future<Output = T>) -> Result<T> {
        let count = self.servers.len();
        let is_alive = async |choice: usize| {
            let url = self.servers[choice % count].join("/healthz").expect("an HTTP URL has a path");
            // The token tells the controller that a caller still reaches it, and so that a silent host is to blame.
            self.http.get(url).bearer_auth(&self.token).timeout(STALL).send().await
        };
        let stall = async {
            let mut unreachable_since = None;
            while unreachable_since.is_none_or(|since: Instant| since.elapsed() < DEAD_PEER_TIMEOUT) {
                sleep(WATCH_GAP).await;
                let failure = is_alive(failures).await.err();
                let others = (failures + 1..failures + count).map(|other| Box::pin(is_alive(other)));
                if failure.is_some() && count > 1 && select_ok(others).await.is_ok() {
                    break;
                }
                // A probe that had no descriptor says nothing about the farm.
                let could_probe = failure.is_some() && std::fs::File::open("/dev/null").is_ok();
                let is_unreachable = could_probe && !takes_connections(&self.servers[failures % count]).await;
                unreachable_since = is_unreachable.then(|| unreachable_since.unwrap_or_else(Instant::now));
            }
            self.fail_over_from(failures);
        };
        tokio::select! {
            biased;
            answer = answer => Ok(answer),
            () = stall => Err(ErrorKind::Unavailable.because(format!("{} has stalled", self.servers[failures % count]))),
        }
    }
}

/// The machine of a controller that is only stalled still does.
async fn takes_connections(server: &Url) -> bool {
    let address = format!("{}:{}", server.host_str().unwrap_or_default(), server.port_or_known_default().unwrap_or(0));
    timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.is_ok_and(|connected| connected.is_ok())
}
