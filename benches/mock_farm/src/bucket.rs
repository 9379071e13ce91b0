//! A model of S3 in memory. Of an output it keeps only the size, so that it can take a whole farm's.

use crate::Result;
use axum::{
    Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path, Query, State},
    http::{HeaderMap, StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{net::TcpListener, time::sleep};

pub const NAME: &str = "s3://farm";
/// Just under what the nodes wait for an answer.
const SLOW_WRITE: Duration = Duration::from_secs(15);
const HEADERS: [(&str, &str); 2] = [("etag", "1"), ("last-modified", "Fri, 01 Jan 2100 00:00:00 GMT")];

type Shared = State<Arc<Bucket>>;
type Parameters = Query<HashMap<String, String>>;

#[derive(Default)]
pub struct Bucket {
    /// It stands in for every output.
    pub output: Bytes,
    pub refuses_urls: bool,
    /// Results are slow to write. The log is not, so the leader goes on starting episodes.
    pub is_slow: AtomicBool,
    pub result_bytes: AtomicU64,
    pub objects: Mutex<BTreeMap<String, Bytes>>,
}

impl Bucket {
    /// Gives its endpoint.
    pub async fn serve(self: Arc<Self>) -> Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        let router = Router::new().route("/farm", get(list)).route("/farm/{*key}", get(read).put(write).delete(delete));
        tokio::spawn(axum::serve(listener, router.layer(DefaultBodyLimit::disable()).with_state(self)).into_future());
        Ok(endpoint)
    }
}

async fn read(State(bucket): Shared, Path(key): Path<String>) -> impl IntoResponse {
    bucket.objects.lock().get(&key).map(|bytes| (HEADERS, bytes.clone())).ok_or(StatusCode::NOT_FOUND)
}

async fn write(
    State(bucket): Shared,
    Path(key): Path<String>,
    Query(query): Parameters,
    headers: HeaderMap,
    body: Bytes,
) -> impl IntoResponse {
    if bucket.refuses_urls && query.contains_key("X-Amz-Signature") {
        return Err(StatusCode::FORBIDDEN);
    }
    let kept = if key.contains("/output-") { bucket.output.slice(..body.len()) } else { Bytes::copy_from_slice(&body) };
    drop(body);
    if key.starts_with("v1/results/") {
        if bucket.is_slow.load(Relaxed) {
            sleep(SLOW_WRITE).await;
        }
        bucket.result_bytes.fetch_add(kept.len() as u64, Relaxed);
    }
    let mut objects = bucket.objects.lock();
    if headers.contains_key(header::IF_NONE_MATCH) && objects.contains_key(&key) {
        return Err(StatusCode::PRECONDITION_FAILED);
    }
    objects.insert(key, kept);
    Ok(HEADERS)
}

async fn list(State(bucket): Shared, Query(query): Parameters) -> String {
    let [prefix, after] = ["prefix", "start-after"].map(|name| query.get(name).cloned().unwrap_or_default());
    let (objects, date) = (bucket.objects.lock(), "<LastModified>2100-01-01T00:00:00Z</LastModified>");
    let found = objects.range(prefix.clone().max(after + "\0")..).take_while(|(key, _)| key.starts_with(&prefix));
    let rows =
        found.map(|(key, bytes)| format!("<Contents><Key>{key}</Key><Size>{}</Size>{date}</Contents>", bytes.len()));
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(rows))
}

async fn delete(State(bucket): Shared, Path(key): Path<String>) -> StatusCode {
    bucket.objects.lock().remove(&key);
    StatusCode::NO_CONTENT
}
