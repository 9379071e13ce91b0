//! Where a farm with several controllers kept its records, through etcd's JSON gateway (version 3.4 or later).

use super::store::{HEAD, Page};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures_util::{StreamExt, stream::FuturesUnordered};
use lockstep_api::{ErrorKind, IDLE_CONNECTION_LIFE, Result};
use reqwest::{Certificate, Identity, StatusCode, Url, header::CONTENT_TYPE};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{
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
const QUOTA_REACHED: &str = "database space exceeded";
const FULL: &str = "the store is full: etcd has reached its quota, so the farm cannot be imported. \
                    Compact and defragment etcd or raise its --quota-backend-bytes, then run `etcdctl alarm disarm`";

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
}

// The gateway leaves out every field that has its default value.
#[derive(Deserialize)]
struct RangeAnswer {
    #[serde(default)]
    kvs: Vec<Entry>,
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
    pub fn new(endpoints: &[String], prefix: &str, tls: EtcdTls) -> Result<Self> {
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
        Ok(Self { http: http.build()?, endpoints, current: AtomicUsize::new(0), prefix })
    }

    pub fn name(&self) -> &str {
        &self.prefix
    }

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.prefix))
    }

    /// It says if the answer lags, and reads on.
    async fn post<T: DeserializeOwned>(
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
            (index, self.post(member, path, request, REQUEST_TIMEOUT, || lags.notify_one()).await)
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

    pub async fn range(&self, keys: Range<String>, limit: usize) -> Result<Page> {
        let request = json!({"key": self.key(&keys.start), "range_end": self.key(&keys.end), "limit": limit});
        let decode = |entry: Entry| {
            let key = String::from_utf8(BASE64_STANDARD.decode(entry.key).ok()?).ok()?;
            Some((key.strip_prefix(&self.prefix)?.to_owned(), BASE64_STANDARD.decode(entry.value).ok()?))
        };
        let page = self.call::<RangeAnswer>("kv/range", &request).await?.kvs.into_iter().map(decode);
        page.collect::<Option<_>>().ok_or_else(|| ErrorKind::Internal.because("etcd gave a key that was not asked for"))
    }

    pub async fn swap(&self, expected: Option<&[u8]>, new: &[u8]) -> Result<bool> {
        let head = self.key(HEAD);
        let compare = match expected {
            Some(value) => json!({"key": head, "target": "VALUE", "value": BASE64_STANDARD.encode(value)}),
            None => json!({"key": head, "target": "CREATE", "create_revision": 0}),
        };
        let put = json!({"request_put": {"key": head, "value": BASE64_STANDARD.encode(new)}});
        Ok(self.call::<TransactionAnswer>("kv/txn", &json!({"compare": [compare], "success": [put]})).await?.succeeded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_idle_connection_is_soon_closed() {
        crate::idle::expect_closed(async |url| {
            let etcd = Etcd::new(&[url], "/test", EtcdTls::default()).unwrap();
            etcd.post::<Value>(&etcd.endpoints[0], "kv/range", &json!({}), Duration::from_secs(300), || ())
                .await
                .unwrap();
            etcd
        })
        .await;
    }
}
