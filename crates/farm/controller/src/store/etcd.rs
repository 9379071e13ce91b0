//! The store of a farm with several controllers, through etcd's JSON gateway (version 3.4 or later).

use super::{HEAD, Page, Write, under};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures_util::{StreamExt, stream::FuturesUnordered};
use lockstep_api::{ErrorKind, IDLE_CONNECTION_LIFE, Result};
use reqwest::{Certificate, Identity, StatusCode, Url, header::CONTENT_TYPE};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{
    convert::Infallible,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};
use tokio::{sync::Notify, time};

/// For how long a member may be silent. It is short enough to try another within a leader's lease.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// A request gets this much more for each of its bytes, since nothing shows how far it has got. An answer that takes
/// longer for each of its own lags.
const BYTE_TIME: Duration = Duration::from_micros(1);
const NO_GATEWAY: &str = "its JSON gateway is off; set `enable-grpc-gateway: true` in its configuration file";
/// Rewriting a database of several gigabytes takes this long at most.
const UPKEEP_TIMEOUT: Duration = Duration::from_secs(300);
const QUOTA_REACHED: &str = "database space exceeded";
const FULL: &str = "the store is full: etcd has reached its quota, so the farm can only show what has ended. \
                    Compact and defragment etcd or raise its --quota-backend-bytes, then run `etcdctl alarm disarm`";

/// Whether the leader drops etcd's history, which it can only do for all keys at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compaction {
    /// Only while etcd holds no key but the farm's.
    IfAlone,
    Always,
    Never,
}

impl Compaction {
    fn history_kept(self) -> Duration {
        // Other programs may be watching, and get as long as Kubernetes gives. The farm itself reads no history.
        Duration::from_secs(if self == Self::Always { 300 } else { 10 })
    }
}

/// For `https` endpoints, in PEM.
#[derive(Default)]
pub struct EtcdTls {
    /// The authority to trust in place of the system's.
    pub authority: Option<Vec<u8>>,
    /// The client's certificate and key.
    pub identity: Option<Vec<u8>>,
}

pub struct Etcd {
    http: reqwest::Client,
    endpoints: Vec<Url>,
    /// The endpoint that answered last.
    current: AtomicUsize,
    prefix: String,
    compaction: Compaction,
}

// The gateway leaves out every field that has its default value.
#[derive(Deserialize)]
struct RangeAnswer {
    #[serde(default)]
    kvs: Vec<Entry>,
}

#[derive(Deserialize)]
struct RangesAnswer {
    responses: [RangeResponse; 2],
}

#[derive(Deserialize)]
struct RangeResponse {
    response_range: RangeAnswer,
}

#[derive(Deserialize)]
struct Entry {
    key: String,
    #[serde(default)]
    value: String,
}

#[derive(Deserialize)]
struct TransactionAnswer {
    #[serde(default)]
    succeeded: bool,
}

impl Etcd {
    pub fn new(endpoints: &[String], prefix: &str, tls: EtcdTls, compaction: Compaction) -> Result<Self> {
        let wants_tls = tls.authority.is_some() || tls.identity.is_some();
        let parse = |text: &String| match Url::parse(text) {
            Ok(url) if url.scheme() == "http" && wants_tls => {
                Err(ErrorKind::BadInput.because(format!("certificates were given for etcd, but {text} is not https")))
            }
            Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(url),
            _ => Err(ErrorKind::BadInput.because(format!("{text:?} is not a URL such as http://etcd1:2379"))),
        };
        let endpoints = endpoints.iter().map(parse).collect::<Result<_>>()?;
        let _ = lockstep_api::tls::provider().install_default();
        let mut http = reqwest::Client::builder().no_proxy().pool_idle_timeout(IDLE_CONNECTION_LIFE);
        if let Some(pem) = tls.authority {
            let certificates = Certificate::from_pem_bundle(&pem).ok().filter(|found| !found.is_empty());
            let why = "the file for etcd's authority has no certificate in PEM";
            http = http.tls_certs_only(certificates.ok_or_else(|| ErrorKind::BadInput.because(why))?);
        }
        if let Some(pem) = tls.identity {
            let why = "the file for the identity shown to etcd needs both a certificate and its key, in PEM";
            http = http.identity(Identity::from_pem(&pem).map_err(|_| ErrorKind::BadInput.because(why))?);
        }
        let prefix = format!("{}/", prefix.trim_end_matches('/'));
        Ok(Self { http: http.build()?, endpoints, current: AtomicUsize::new(0), prefix, compaction })
    }

    pub fn name(&self) -> &str {
        &self.prefix
    }

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.prefix))
    }

    async fn post<T: DeserializeOwned>(&self, member: &Url, path: &str, body: &Value, timeout: Duration) -> Result<T> {
        self.post_watched(member, path, body, timeout, || ()).await
    }

    /// It says if the answer lags, and reads on.
    async fn post_watched<T: DeserializeOwned>(
        &self,
        member: &Url,
        path: &str,
        body: &Value,
        timeout: Duration,
        on_lag: impl FnOnce(),
    ) -> Result<T> {
        let mut url = member.clone();
        url.set_path(&format!("/v3/{path}"));
        let (body, silent) = (serde_json::to_vec(body)?, |_| ErrorKind::Unavailable.because("operation timed out"));
        let first_timeout = timeout + BYTE_TIME * body.len() as u32;
        let request = self.http.post(url).header(CONTENT_TYPE, "application/json").body(body);
        let mut response = time::timeout(first_timeout, request.send()).await.map_err(silent)??;
        let (mut answer, began, mut on_lag) = (Vec::new(), time::Instant::now(), Some(on_lag));
        while let Some(chunk) = time::timeout(timeout, response.chunk()).await.map_err(silent)?? {
            answer.extend_from_slice(&chunk);
            if let Some(tell) = on_lag.take_if(|_| began.elapsed() > timeout + BYTE_TIME * answer.len() as u32) {
                tell();
            }
        }
        match response.status() {
            StatusCode::OK => Ok(serde_json::from_slice(&answer)?),
            StatusCode::NOT_FOUND => Err(ErrorKind::Unavailable.because(NO_GATEWAY)),
            _ => Err(ErrorKind::Unavailable.because(String::from_utf8_lossy(&answer).trim_end())),
        }
    }

    /// Tries each member once: the next when one fails, or beside one that lags, since all may be as slow.
    /// A repeated transaction does no harm, since it changes the head that it compares.
    async fn call<T: DeserializeOwned>(&self, path: &str, request: &Value) -> Result<T> {
        let first = self.current.load(Ordering::Relaxed);
        let (mut failure, lags) = (String::new(), &Notify::new());
        let ask = |index: usize| async move {
            let member = &self.endpoints[index];
            (index, self.post_watched(member, path, request, REQUEST_TIMEOUT, || lags.notify_one()).await)
        };
        let (mut untried, mut tries) = ((first..self.endpoints.len()).chain(0..first), FuturesUnordered::new());
        loop {
            if let Some(index) = untried.next() {
                // Other calls stay with a member that lags until another has done better.
                if tries.is_empty() {
                    self.current.store(index, Ordering::Relaxed);
                }
                tries.push(ask(index));
            }
            let ended = tokio::select! { ended = tries.next() => ended, () = lags.notified() => continue };
            let Some((index, answer)) = ended else { break };
            match answer {
                Ok(answer) => {
                    if index != first {
                        self.current.store(index, Ordering::Relaxed);
                    }
                    return Ok(answer);
                }
                Err(error) if error.message.contains(QUOTA_REACHED) => return Err(ErrorKind::StoreFull.because(FULL)),
                Err(error) => failure = error.message,
            }
        }
        Err(ErrorKind::Unavailable.because(format!("etcd failed: {failure}")))
    }

    /// Reads two ranges at one moment.
    pub async fn ranges(&self, ranges: [Range<String>; 2], limit: usize) -> Result<[Page; 2]> {
        let read = |keys: Range<String>| json!({"request_range": {"key": self.key(&keys.start), "range_end": self.key(&keys.end), "limit": limit}});
        let answer: RangesAnswer = self.call("kv/txn", &json!({"success": ranges.map(read)})).await?;
        let decode = |entry: Entry| {
            let key = String::from_utf8(BASE64_STANDARD.decode(entry.key).ok()?).ok()?;
            Some((key.strip_prefix(&self.prefix)?.to_owned(), BASE64_STANDARD.decode(entry.value).ok()?))
        };
        let [first, second] =
            answer.responses.map(|it| it.response_range.kvs.into_iter().map(decode).collect::<Option<Page>>());
        first
            .zip(second)
            .map(Into::into)
            .ok_or_else(|| ErrorKind::Internal.because("etcd gave a key that was not asked for"))
    }

    pub async fn swap(&self, expected: Option<&[u8]>, writes: &[Write]) -> Result<bool> {
        let head = self.key(HEAD);
        let compare = match expected {
            Some(value) => json!({"key": head, "target": "VALUE", "value": BASE64_STANDARD.encode(value)}),
            None => json!({"key": head, "target": "CREATE", "create_revision": 0}),
        };
        let operation = |write: &Write| match write {
            Write::Put(key, value) => {
                json!({"request_put": {"key": self.key(key), "value": BASE64_STANDARD.encode(value)}})
            }
            Write::Delete(key) => json!({"request_delete_range": {"key": self.key(key)}}),
            Write::DeleteRange(keys) => {
                json!({"request_delete_range": {"key": self.key(&keys.start), "range_end": self.key(&keys.end)}})
            }
        };
        let request = json!({"compare": [compare], "success": writes.iter().map(operation).collect::<Vec<_>>()});
        Ok(self.call::<TransactionAnswer>("kv/txn", &request).await?.succeeded)
    }
}

/// Staying within etcd's quota.
impl Etcd {
    /// The present revision, if the history up to it is the farm's to drop.
    async fn droppable_revision(&self) -> Result<Option<Value>> {
        if self.compaction == Compaction::Never {
            return Ok(None);
        }
        let count = async |start: &str, end: &str| {
            let [start, end] = [start, end].map(|key| BASE64_STANDARD.encode(key));
            self.call::<Value>("kv/range", &json!({"key": start, "range_end": end, "count_only": true})).await
        };
        // A zero byte stands for either end of all keys.
        let (before, after) = (count("\0", &self.prefix).await?, count(&under(&self.prefix).end, "\0").await?);
        let is_alone = before["count"].is_null() && after["count"].is_null();
        Ok((is_alone || self.compaction == Compaction::Always).then(|| before["header"]["revision"].clone()))
    }

    async fn compact(&self, revision: Value) -> Result<()> {
        let (member, request) =
            (&self.endpoints[self.current.load(Ordering::Relaxed)], json!({"revision": revision, "physical": true}));
        match self.post::<Value>(member, "kv/compaction", &request, UPKEEP_TIMEOUT).await {
            // Somebody else has done it.
            Err(error) if error.message.contains("has been compacted") => Ok(()),
            compacted => compacted.map(drop),
        }
    }

    pub async fn keep_compacting(&self) -> Infallible {
        let (mut earlier, mut warned) = (None, self.compaction == Compaction::Never);
        loop {
            let mut compact = async || {
                let now = self.droppable_revision().await?;
                if now.is_none() && !std::mem::replace(&mut warned, true) {
                    tracing::warn!("etcd holds other keys too, so give it --auto-compaction-retention or it will fill");
                }
                match std::mem::replace(&mut earlier, now).filter(|_| earlier.is_some()) {
                    Some(revision) => self.compact(revision).await,
                    None => Ok(()),
                }
            };
            if let Err(error) = compact().await {
                tracing::warn!(%error, "cannot compact the store");
            }
            time::sleep(self.compaction.history_kept()).await;
        }
    }

    /// Drops all history, has each member give the space back, and lifts the alarm. A write raises it again if need be.
    pub async fn make_room(&self) -> Result<()> {
        let Some(revision) = self.droppable_revision().await? else { return Ok(()) };
        self.compact(revision).await?;
        for member in &self.endpoints {
            if let Err(error) = self.post::<Value>(member, "maintenance/defragment", &json!({}), UPKEEP_TIMEOUT).await {
                tracing::warn!(%error, "cannot defragment a member of etcd");
            }
        }
        let answer: Value = self.call("maintenance/alarm", &json!({"action": "GET"})).await?;
        for alarm in answer["alarms"].as_array().into_iter().flatten().filter(|alarm| alarm["alarm"] == "NOSPACE") {
            let disarm = json!({"action": "DEACTIVATE", "memberID": alarm["memberID"], "alarm": "NOSPACE"});
            self.call::<Value>("maintenance/alarm", &disarm).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        net::TcpListener,
        process::{Command, Stdio},
    };

    #[tokio::test]
    async fn an_idle_connection_is_soon_closed() {
        crate::idle::expect_closed(async |url| {
            let etcd = Etcd::new(&[url], "/test", EtcdTls::default(), Compaction::Never).unwrap();
            etcd.post::<Value>(&etcd.endpoints[0], "kv/range", &json!({}), UPKEEP_TIMEOUT).await.unwrap();
            etcd
        })
        .await;
    }

    #[tokio::test]
    async fn a_real_etcd_swaps_and_drops_only_history_that_is_the_farms() {
        let folder = tempfile::tempdir().unwrap();
        let [_, a, b, c] = std::process::id().to_be_bytes();
        let free_url = || {
            format!("http://{}", TcpListener::bind(format!("127.{}.{b}.{c}:0", a + 128)).unwrap().local_addr().unwrap())
        };
        let (url, mut command) = (free_url(), Command::new("etcd"));
        command.args([
            "--listen-client-urls",
            &url,
            "--advertise-client-urls",
            &url,
            "--listen-peer-urls",
            &free_url(),
        ]);
        let server = command.current_dir(&folder).stderr(Stdio::null()).spawn().unwrap();
        let _server = scopeguard::guard(server, |mut server| drop(server.kill().and_then(|()| server.wait())));
        let open = |prefix, compaction| Etcd::new(std::slice::from_ref(&url), prefix, EtcdTls::default(), compaction);
        let etcd = open("/test", Compaction::IfAlone).unwrap();
        let is_up = async {
            while etcd.droppable_revision().await.is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), is_up).await.unwrap();

        let head = |value: &[u8]| [Write::Put(HEAD.to_owned(), String::from_utf8_lossy(value).into())];
        assert!(etcd.swap(None, &head(b"1")).await.unwrap());
        let first = etcd.droppable_revision().await.unwrap().unwrap();
        assert!(!etcd.swap(None, &head(b"x")).await.unwrap());
        assert!(etcd.swap(Some(b"1"), &head(b"2")).await.unwrap());
        assert!(!etcd.swap(Some(b"1"), &head(b"x")).await.unwrap());

        let past = json!({"key": etcd.key(HEAD), "revision": first});
        let has_history = async || etcd.call::<Value>("kv/range", &past).await.is_ok();
        open("/test", Compaction::Never).unwrap().make_room().await.unwrap();
        for neighbour in ["/a", "/test2"].map(|prefix| open(prefix, Compaction::Never).unwrap()) {
            assert!(neighbour.swap(None, &head(b"theirs")).await.unwrap());
            etcd.make_room().await.unwrap();
            assert!(has_history().await);
            assert!(open("/test", Compaction::Always).unwrap().droppable_revision().await.unwrap().is_some());
            assert!(neighbour.swap(Some(b"theirs"), &[Write::Delete(HEAD.to_owned())]).await.unwrap());
        }
        etcd.make_room().await.unwrap();
        assert!(!has_history().await);
        etcd.compact(first).await.unwrap();
        let pages = etcd.ranges(["a".into().."z".into(), "a".into().."b".into()], 10).await.unwrap();
        assert_eq!(pages, [vec![(HEAD.to_owned(), b"2".to_vec())], Vec::new()]);
    }
}
