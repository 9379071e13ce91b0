//! Choosing among a farm's controllers. One that is stalled still accepts connections, so only a question shows it.

use super::{CONNECT_TIMEOUT, Client, DEAD_PEER_TIMEOUT};
use futures_util::{StreamExt, future::select_ok, stream::FuturesUnordered};
use lockstep_api::REQUEST_HEADER;
use lockstep_api::{ErrorKind, Result};
use reqwest::{RequestBuilder, Response, StatusCode, Url};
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
/// The farm is asked this often whether it has a request that waits, which is lost once it has denied that so often in a row.
const INQUIRY_GAP: Duration = Duration::from_secs(3);
const MOST_DENIALS: u32 = 5;
/// A proxy may take any time to gather a larger body, before it passes the request on.
const PROMPT_BODY_BYTES: usize = 1 << 20;

/// The number by which the farm knows a request.
#[derive(Clone, Copy)]
pub(super) struct RequestId(u64);

/// Where a reply comes from.
pub(super) struct Origin {
    pub url: Url,
    pub request: Option<RequestId>,
}

impl Origin {
    pub fn of(response: &Response) -> Self {
        Self { url: response.url().clone(), request: response.extensions().get().copied() }
    }
}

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

    /// Sends a request once, and waits for its reply unless the controller stalls or the request is lost.
    pub(super) async fn send_watched(
        &self,
        failures: usize,
        request: RequestBuilder,
    ) -> Result<reqwest::Result<Response>> {
        let (pool, request) = request.build_split();
        let mut request = request?;
        let is_prompt = request.body().is_none_or(|it| it.as_bytes().is_some_and(|it| it.len() <= PROMPT_BODY_BYTES));
        let id = is_prompt.then(|| RequestId(rand::random()));
        id.map(|id| request.headers_mut().insert(REQUEST_HEADER, id.0.into()));
        let mut answer = self.unless_lost(failures, id, pool.execute(request)).await?;
        answer.as_mut().ok().zip(id).map(|(response, id)| response.extensions_mut().insert(id));
        Ok(answer)
    }

    /// As [`Self::unless_stalled`], but it also gives up if the farm answers, and does not have the request. That has then
    /// been left with a stalled controller behind a balancer.
    pub(super) async fn unless_lost<T>(
        &self,
        failures: usize,
        request: Option<RequestId>,
        answer: impl Future<Output = T>,
    ) -> Result<T> {
        let loss = Box::pin(async {
            let url = self.servers[failures % self.servers.len()].join(&format!("/v1/requests/{}", request?.0));
            let (url, mut denials) = (url.expect("an HTTP URL has a path"), 0);
            while denials < MOST_DENIALS {
                sleep(INQUIRY_GAP).await;
                let inquiry = self.http.get(url.clone()).bearer_auth(&self.token).timeout(STALL);
                match async { inquiry.send().await?.json().await }.await {
                    Ok(true) => denials = 0,
                    Ok(false) => denials += 1,
                    Err(_) => {}
                }
            }
            Some(ErrorKind::Unavailable.because("the controller that had the request has stalled"))
        });
        tokio::select! {
            biased;
            answer = self.unless_stalled(failures, answer) => answer,
            Some(error) = loss => Err(error),
        }
    }

    /// Waits for something from the controller that this count picks, unless that stalls while another does not, or
    /// takes no connections any more.
    pub(super) async fn unless_stalled<T>(&self, failures: usize, answer: impl Future<Output = T>) -> Result<T> {
        let count = self.servers.len();
        let is_alive = async |choice: usize| {
            let url = self.servers[choice % count].join("/healthz").expect("an HTTP URL has a path");
            self.http.get(url).timeout(STALL).send().await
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
