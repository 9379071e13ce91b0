//! The store of a farm with several controllers, through etcd's JSON gateway (version 3.4 or later).

use super::{HEAD, Write, under};
use base64::{Engine, prelude::BASE64_STANDARD};
use lockstep_api::{Error, ErrorKind, Result};
use reqwest::{Certificate, Identity, StatusCode, Url};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

/// Short enough to try another member within a leader's lease.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const NO_GATEWAY: &str = "its JSON gateway is off; set `enable-grpc-gateway: true` in its configuration file";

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
        let mut http = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT);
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

    fn key(&self, key: &str) -> String {
        BASE64_STANDARD.encode(format!("{}{key}", self.prefix))
    }

    /// Tries each member once. A repeated transaction does no harm, since it changes the head that it compares.
    async fn call<T: DeserializeOwned>(&self, method: &str, request: &Value) -> Result<T> {
        let first = self.current.load(Ordering::Relaxed);
        let mut failure = String::new();
        for index in (first..self.endpoints.len()).chain(0..first) {
            let mut url = self.endpoints[index].clone();
            url.set_path(&format!("/v3/kv/{method}"));
            self.current.store(index, Ordering::Relaxed);
            let attempt = async {
                let response = self.http.post(url).json(request).send().await?;
                match response.status() {
                    StatusCode::OK => Ok::<_, Error>(response.json().await?),
                    StatusCode::NOT_FOUND => Err(ErrorKind::Unavailable.because(NO_GATEWAY)),
                    _ => Err(ErrorKind::Unavailable.because(response.text().await?.trim_end())),
                }
            };
            match attempt.await {
                Ok(answer) => return Ok(answer),
                Err(error) => failure = error.message,
            }
        }
        Err(ErrorKind::Unavailable.because(format!("etcd failed: {failure}")))
    }

    pub async fn range(&self, keys: Range<String>, limit: usize) -> Result<Vec<(String, Vec<u8>)>> {
        let request = json!({"key": self.key(&keys.start), "range_end": self.key(&keys.end), "limit": limit});
        let answer: RangeAnswer = self.call("range", &request).await?;
        let decode = |entry: Entry| {
            let key = String::from_utf8(BASE64_STANDARD.decode(entry.key).ok()?).ok()?;
            Some((key.strip_prefix(&self.prefix)?.to_owned(), BASE64_STANDARD.decode(entry.value).ok()?))
        };
        let entries: Option<_> = answer.kvs.into_iter().map(decode).collect();
        entries.ok_or_else(|| ErrorKind::Internal.because("etcd gave a key that was not asked for"))
    }

    pub async fn compact(&self, before: Option<String>) -> Result<Option<String>> {
        if let Some(revision) = before
            && let Err(error) = self.call::<Value>("compaction", &json!({"revision": revision})).await
            // Somebody else has done it.
            && !error.message.contains("has been compacted")
        {
            return Err(error);
        }
        let answer: Value = self.call("range", &json!({"key": self.key(HEAD), "count_only": true})).await?;
        Ok(answer["header"]["revision"].as_str().map(str::to_owned))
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
            Write::DeleteUnder(folder) => {
                json!({"request_delete_range": {"key": self.key(folder), "range_end": self.key(&under(folder).end)}})
            }
        };
        let request = json!({"compare": [compare], "success": writes.iter().map(operation).collect::<Vec<_>>()});
        Ok(self.call::<TransactionAnswer>("txn", &request).await?.succeeded)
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
    async fn a_real_etcd_swaps_and_drops_its_history() {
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
        let etcd = Etcd::new(&[url], "/test", EtcdTls::default()).unwrap();
        let is_up = async {
            while etcd.compact(None).await.is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), is_up).await.unwrap();

        let head = |value: &[u8]| [Write::Put(HEAD.to_owned(), value.to_vec())];
        assert!(etcd.swap(None, &head(b"1")).await.unwrap());
        let first = etcd.compact(None).await.unwrap();
        assert!(!etcd.swap(None, &head(b"x")).await.unwrap());
        assert!(etcd.swap(Some(b"1"), &head(b"2")).await.unwrap());
        assert!(!etcd.swap(Some(b"1"), &head(b"x")).await.unwrap());

        let past = json!({"key": etcd.key(HEAD), "revision": first});
        etcd.call::<Value>("range", &past).await.unwrap();
        etcd.compact(etcd.compact(None).await.unwrap()).await.unwrap();
        assert!(etcd.call::<Value>("range", &past).await.is_err());
        etcd.compact(first).await.unwrap();
        assert_eq!(etcd.range("a".into().."z".into(), 10).await.unwrap(), [(HEAD.to_owned(), b"2".to_vec())]);
    }
}
