//! Sending a request again. A client gives up after a minute with no leader, or ten minutes of failures under one.

use super::{Client, RETRY_GAP, controllers::STALL};
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use lockstep_api::LEADERLESS_HEADER;
use lockstep_api::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use std::{future::ready, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_secs(60);
/// What has failed for this long, with a leader all the while, has no outage to blame.
const LONGEST_FAILURE: Duration = Duration::from_secs(600);
/// How long a client whose batch the farm has accepted waits for a leader, while some controller answers.
const LONGEST_OUTAGE: Duration = Duration::from_secs(3600);
/// A shorter wait is no news, since a change of leader takes some seconds.
const NOTABLE_WAIT: Duration = Duration::from_secs(10);
const PING_GAP: Duration = Duration::from_secs(1);

pub(super) fn patience() -> Duration {
    let shortened =
        cfg!(feature = "test-hooks").then(|| std::env::var("LOCKSTEP_LEADER_PATIENCE_MS").ok()?.parse().ok());
    shortened.flatten().map_or(PATIENCE, Duration::from_millis)
}

/// Repeats an attempt while its error `may_pass`. From its first failure on, it also keeps asking whether a leader answers,
/// since an attempt that takes long and then fails does not say. A wait for an unreachable host is no part of
/// `longest_failure`.
async fn repeat<T, F: Future<Output = Result<T>>, P: Future<Output = bool>>(
    mut attempt: impl FnMut() -> F,
    mut may_pass: impl FnMut(&Error) -> bool,
    leader_answers: impl Fn() -> P,
    on_wait: impl Fn(&Error),
    longest_failure: Duration,
) -> Result<T> {
    let mut error = match attempt().await {
        Err(error) if may_pass(&error) => error,
        done => return done,
    };
    let began = Instant::now();
    let (answered, excused) = (Mutex::new(began), Mutex::new(began));
    let ping =
        || leader_answers().inspect(|answers| *(if *answers { &answered } else { &excused }).lock() = Instant::now());
    let keep_pinging = async {
        loop {
            sleep(PING_GAP).await;
            ping().await;
        }
    };
    let keep_trying = async {
        // The last ping is for a client that has itself stood still.
        while { answered.lock().elapsed() < patience() } || ping().await {
            if error.is_of_silent_host() {
                *excused.lock() = Instant::now();
            } else if excused.lock().elapsed() >= longest_failure {
                return Err(error.kind.because(format!("the request keeps failing, though a leader answers: {error}")));
            }
            if error.is_of_silent_host() || began.elapsed() >= NOTABLE_WAIT {
                on_wait(&error);
            }
            sleep(if error.is_of_silent_host() { PING_GAP } else { RETRY_GAP }).await;
            error = match attempt().await {
                Err(error) if may_pass(&error) => error,
                done => return done,
            };
        }
        Err(error)
    };
    Box::pin(async {
        tokio::select! { done = keep_trying => done, never = keep_pinging => never }
    })
    .await
}

impl Client {
    /// Repeats something that is safe to repeat. An agent gives up after a minute even if a leader answers, since that leader
    /// can then give the work to another host.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(&self, attempt: impl FnMut() -> F) -> Result<T> {
        self.repeat_within(LONGEST_FAILURE, attempt).await
    }

    /// The same for a wait for a cluster, which a proxy's time limit may cut any number of times.
    pub(super) async fn keep_waiting<T, F: Future<Output = Result<T>>>(&self, attempt: impl FnMut() -> F) -> Result<T> {
        self.repeat_within(Duration::MAX, attempt).await
    }

    async fn repeat_within<T, F: Future<Output = Result<T>>>(
        &self,
        longest_failure: Duration,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let mut untried = self.servers.len();
        let mut may_pass = |error: &Error| {
            untried = untried.saturating_sub(1);
            error.kind == ErrorKind::Unavailable
                && (untried > 0 || self.answered.load(Relaxed) || self.hung_up.load(Relaxed))
        };
        let mut outage = None;
        let leader_answers = || async { !self.is_agents && self.leader_answers().await };
        loop {
            match repeat(&mut attempt, &mut may_pass, leader_answers, self.on_wait, longest_failure).await {
                Err(error)
                    if self.outlasts_store.load(Relaxed)
                        && may_pass(&error)
                        && outage.get_or_insert_with(Instant::now).elapsed() < LONGEST_OUTAGE
                        && !self.is_pinged(|_| true).await
                        && self.controller_answers().await =>
                {
                    (self.on_wait)(&error)
                }
                done => return done,
            }
        }
    }

    /// Repeats something that must not happen twice, for as long as the farm says that it has not.
    pub(super) async fn once_within_reach<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnMut() -> F,
    ) -> Result<T> {
        repeat(attempt, Error::is_of_silent_host, || self.leader_answers(), self.on_wait, LONGEST_FAILURE).await
    }

    async fn controller_answers(&self) -> bool {
        let ask = |server: &reqwest::Url| {
            self.http.get(server.join("/healthz").expect("an HTTP URL has a path")).timeout(STALL).send()
        };
        FuturesUnordered::from_iter(self.servers.iter().map(ask))
            .any(|it| ready(it.is_ok_and(|it| it.status().is_success())))
            .await
    }

    async fn leader_answers(&self) -> bool {
        self.is_pinged(|answer| !answer.headers().contains_key(LEADERLESS_HEADER)).await
    }

    /// A farm whose store is full answers with no leader. That is no outage, and needs a person.
    async fn is_pinged(&self, counts: fn(&reqwest::Response) -> bool) -> bool {
        let ping = |server: &reqwest::Url| {
            let url = server.join("/v1/ping").expect("an HTTP URL has a path");
            self.http.get(url).bearer_auth(&self.token).timeout(STALL).send()
        };
        let is_answer = |it: reqwest::Response| it.status().is_success() && counts(&it);
        FuturesUnordered::from_iter(self.servers.iter().map(ping)).any(|it| ready(it.is_ok_and(is_answer))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    /// A request that needs a leader for `needs_s` on end, and has none in these spells. It gives whether the request
    /// succeeded, the second in which it ended, and that in which it first said why it waits.
    async fn request(needs_s: u64, outages_s: &[Range<u64>]) -> (bool, u64, Option<u64>) {
        let (began, said_s) = (Instant::now(), Mutex::new(None));
        let is_led = || !outages_s.iter().any(|outage| outage.contains(&began.elapsed().as_secs()));
        let attempt = || async {
            for _ in 0..needs_s {
                is_led().then_some(()).ok_or(ErrorKind::Unavailable.because("no leader"))?;
                sleep(Duration::from_secs(1)).await;
            }
            Ok(())
        };
        let say = |_: &Error| _ = said_s.lock().get_or_insert(began.elapsed().as_secs());
        let done = repeat(attempt, |_| true, || ready(is_led()), say, LONGEST_FAILURE).await;
        (done.is_ok(), began.elapsed().as_secs(), *said_s.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_given_up_only_after_a_minute_with_no_leader() {
        assert_eq!(request(100, &[5..6, 66..67]).await, (true, 167, Some(66)));
        assert_eq!(request(100, &[5..63, 70..128]).await, (true, 228, Some(15)));
        assert_eq!(request(100, &[5..6, 66..200]).await, (false, 125, Some(66)));
        assert_eq!(request(1, &[0..1, 1..200]).await, (false, 60, Some(10)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_always_fails_under_a_leader_is_given_up_unless_it_waits_for_a_cluster_or_its_host() {
        // The second in which it ends, if within an hour. There is no leader, or the host is unreachable, in those spells.
        let given_up_s = async |longest_failure, unled_s: Range<u64>, silent_s: Range<u64>| {
            let began = Instant::now();
            let now_s = || began.elapsed().as_secs();
            let attempt = || {
                let is_silent = silent_s.contains(&now_s());
                ready(Err::<(), _>(if is_silent { Error::of_silent_host("a") } else { Error::from_proxy("502") }))
            };
            let tries = repeat(attempt, |_| true, || ready(!unled_s.contains(&now_s())), |_| {}, longest_failure);
            tokio::time::timeout(Duration::from_secs(3600), tries).await.ok().map(|_| now_s())
        };
        assert_eq!(given_up_s(LONGEST_FAILURE, 0..0, 0..0).await, Some(600));
        assert_eq!(given_up_s(LONGEST_FAILURE, 500..551, 0..0).await, Some(1150));
        assert_eq!(given_up_s(LONGEST_FAILURE, 0..0, 0..2001).await, Some(2600));
        assert_eq!(given_up_s(Duration::MAX, 0..0, 0..0).await, None);
    }
}
