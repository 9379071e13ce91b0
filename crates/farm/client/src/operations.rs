//! One method for each operation of the API.

use super::{Client, RETRY_GAP, json, json_lines, numbered};
use futures_util::stream::BoxStream;
use lockstep_api::socket::{FrameSink, FrameStream};
use lockstep_api::*;
use lockstep_episode::Episode;
use lockstep_packing::upload;
use reqwest::header::HeaderMap;
use reqwest::{Method, StatusCode};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    convert::identity,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// The HTTP libraries take none that is longer.
const MAX_URL_BYTES: usize = 65_534;

const JOINING_PATIENCE: Duration = Duration::from_secs(90);

/// A try whose reply was lost may have been obeyed, which changes what the next is told.
#[derive(Default)]
pub(crate) struct Tries(AtomicU32);

impl Tries {
    pub(crate) fn count<T>(&self, attempt: T) -> T {
        self.0.fetch_add(1, Relaxed);
        attempt
    }

    pub(crate) fn are_several(&self) -> bool {
        self.0.load(Relaxed) > 1
    }
}

/// Batches.
impl Client {
    /// Queues a batch under an id of the client's choice, such as [`random_name`]. The same submission under the same
    /// id is not run again. The batch is durable when this returns.
    pub async fn submit(&self, id: &str, submission: &Submission) -> Result<Batch> {
        let request = numbered(|| self.request(Method::PUT, &["batches", id]).json(submission));
        let named_none = AtomicBool::new(false);
        self.patiently(|| async { json(self.order_again(&request, &named_none).await?).await }).await
    }

    pub async fn batches(&self) -> Result<Vec<Batch>> {
        self.page_of_batches(None, None).await
    }

    /// The oldest of those that were submitted after one.
    pub async fn page_of_batches(&self, after: Option<&str>, limit: Option<usize>) -> Result<Vec<Batch>> {
        self.ask(|| self.request(Method::GET, &["batches"]).query(&[("after", after)]).query(&[("limit", limit)])).await
    }

    pub async fn batch(&self, id: &str) -> Result<Batch> {
        self.get(&["batches", id]).await
    }

    /// How a search is going, as last stored. Once its batch is no longer running, this is how it went.
    pub async fn search(&self, id: &str) -> Result<SearchStatus> {
        self.get(&["batches", id, "search"]).await
    }

    /// One of a batch's episodes as it was submitted, with all its branches.
    pub async fn submitted_episode(&self, id: &str, index: u32) -> Result<Episode> {
        let index = index.to_string();
        self.ask_at_length(|| self.request(Method::GET, &["batches", id, "episodes", &index])).await
    }

    /// A batch's failures so far, grouped by cause, the commonest first.
    pub async fn failures(&self, id: &str) -> Result<Vec<FailureGroup>> {
        self.ask_at_length(|| self.request(Method::GET, &["batches", id, "failures"])).await
    }

    /// Stops what is running and drops what is queued. Verdicts so far are kept, and each episode that was
    /// stopped gets the verdict `incomplete`, with its output.
    pub async fn cancel(&self, id: &str) -> Result<Batch> {
        self.insist(|| self.request(Method::POST, &["batches", id, "cancel"])).await
    }

    pub async fn renew_owner(&self, name: &str) -> Result<()> {
        self.ask(|| self.request(Method::PUT, &["owners", name])).await
    }

    /// Cancels a batch, and deletes its results.
    pub async fn remove_batch(&self, id: &str) -> Result<()> {
        let (request, tries) = (|| self.request(Method::DELETE, &["batches", id]), Tries::default());
        match self.patiently(|| tries.count(async { json(self.order(request).await?).await })).await {
            Err(error) if tries.are_several() && error.kind == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

/// Clusters.
impl Client {
    /// Starts a cluster for the client to work with. It is not run again if it loses a host.
    pub async fn start(&self, request: &StartRequest) -> Result<Cluster> {
        loop {
            let (has_settled, mut cluster): (_, Cluster) = self.make_clusters(&["clusters"], request).await?;
            if let Some(until_ns) = request.until_ns.filter(|_| !has_settled) {
                let path = ["clusters", &cluster.id.to_string(), "pause"];
                cluster =
                    match self.await_answer(|| self.request(Method::GET, &path).query(&[("until_ns", until_ns)])).await
                    {
                        // Nobody has asked after it for too long.
                        Err(error) if error.kind == ErrorKind::NotFound => continue,
                        settled => settled?,
                    };
            }
            if self.claim(std::slice::from_ref(&cluster)).await? {
                return Ok(cluster);
            }
        }
    }

    /// A proxy may pass a request on when its client has gone, so the farm keeps new clusters only if they are claimed, which
    /// those of an earlier try never are. It also says whether they have got to where they were asked to pause.
    async fn make_clusters<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Result<(bool, T)> {
        let request = || self.request(Method::POST, path).header(CLAIM_HEADER, 1).header("prefer", "respond-async");
        self.patiently(|| async {
            let response = self.send(|| request().json(body)).await?;
            Ok((response.status() != StatusCode::ACCEPTED, json(response).await?))
        })
        .await
    }

    /// Gives `false` if the claim was lost on its way for so long that they have gone.
    async fn claim(&self, clusters: &[Cluster]) -> Result<bool> {
        let (ids, tries) = (Vec::from_iter(clusters.iter().map(|cluster| cluster.id)), Tries::default());
        match self.ask::<()>(|| tries.count(self.request(Method::POST, &["claims"]).json(&ids))).await {
            Err(error) if error.kind == ErrorKind::Conflict && tries.are_several() => Ok(false),
            // An earlier release has no such path, and keeps them anyway.
            Err(error) if error.kind != ErrorKind::NotFound => Err(error),
            _ => Ok(true),
        }
    }

    /// Those that are on hosts now, and those that clients started and have not removed.
    pub async fn clusters(&self) -> Result<Vec<Cluster>> {
        self.get(&["clusters"]).await
    }

    pub async fn status(&self, id: ClusterId) -> Result<Cluster> {
        self.get(&["clusters", &id.to_string()]).await
    }

    /// The same, but it does not wait for a lost host that may bring the cluster back.
    pub async fn status_within_reach(&self, id: ClusterId) -> Result<Cluster> {
        self.ask(|| self.request(Method::GET, &["clusters", &id.to_string()]).header("prefer", "wait=0")).await
    }

    /// Returns when the cluster has a report.
    pub async fn wait(&self, id: ClusterId) -> Result<Cluster> {
        self.await_answer(|| self.request(Method::GET, &["clusters", &id.to_string(), "wait"])).await
    }

    /// Fails unless the member exists, and may then wait for its cluster's end. It needs only the right `exec`.
    pub async fn check_ports(&self, id: ClusterId, member: &str, until_end: bool) -> Result<()> {
        let path = ["clusters", &id.to_string(), "members", member, "ports"];
        self.await_answer(|| self.request(Method::GET, &path).query(&[("until_end", until_end)])).await
    }

    pub async fn remove(&self, id: ClusterId) -> Result<()> {
        let (request, tries) = (|| self.request(Method::DELETE, &["clusters", &id.to_string()]), Tries::default());
        // Tries that could reach no leader would say nothing of what an earlier one has done.
        self.grant().await?;
        match self.patiently(|| tries.count(async { json(self.send(request).await?).await })).await {
            // An earlier try has removed it, or has stopped it if it is a batch's.
            Err(error) if tries.are_several() && error.kind == ErrorKind::NotFound => Ok(()),
            Err(error) if tries.are_several() && error.kind == ErrorKind::Conflict => {
                let report = self.status(id).await.ok().and_then(|cluster| cluster.report);
                report.filter(|report| report.outcome == lockstep_api::Outcome::Incomplete).map(drop).ok_or(error)
            }
            removed => removed,
        }
    }

    pub async fn pause(&self, id: ClusterId) -> Result<Cluster> {
        self.insist(|| self.request(Method::POST, &["clusters", &id.to_string(), "pause"])).await
    }

    pub async fn resume(&self, id: ClusterId, until_ns: Option<u64>) -> Result<Cluster> {
        let (body, tries) = (ResumeRequest { until_ns }, Tries::default());
        let request = numbered(|| self.request(Method::POST, &["clusters", &id.to_string(), "resume"]).json(&body));
        let named_none = AtomicBool::new(false);
        let before = match self.status(id).await {
            Err(error) if error.kind == ErrorKind::Forbidden => None,
            status => Some(status?),
        };
        // The cluster obeys only one of the tries.
        let order = || tries.count(async { json(self.order_again(&request, &named_none).await?).await });
        let had_ended = before.as_ref().is_some_and(|before| before.report.is_some());
        match self.keep_waiting(order).await {
            // An earlier try may have run it to its end.
            Err(error) if tries.are_several() && !had_ended && error.kind == ErrorKind::Conflict => {
                Some(self.status(id).await?).filter(|cluster| cluster.report.is_some()).ok_or(error)
            }
            resumed => resumed,
        }
    }

    /// Makes all the copies or none. Each one's `clock_ns` is the reading at the fork.
    pub async fn fork(&self, id: ClusterId, request: ForkRequest) -> Result<Vec<Cluster>> {
        let path = ["clusters", &id.to_string(), "forks"];
        loop {
            let (_, copies): (_, Vec<_>) = self.make_clusters(&path, &request).await?;
            if self.claim(&copies).await? {
                return Ok(copies);
            }
        }
    }

    /// Returns when a fault such as `kill = "etcd3"` is in force.
    pub async fn fault(&self, id: ClusterId, action: &str) -> Result<Reading> {
        let (path, body) = (["clusters", &id.to_string(), "faults"], FaultRequest { action: action.to_owned() });
        json(self.once_within_reach(|| self.order(|| self.request(Method::POST, &path).json(&body))).await?).await
    }

    /// Returns once no warp can begin. A hold whose answer was lost runs out by itself.
    pub async fn hold(&self, id: ClusterId, lease_ms: u32) -> Result<Hold> {
        let body = HoldRequest { lease_ms, run: false, yields: false };
        self.ask_at_length(|| self.request(Method::POST, &["clusters", &id.to_string(), "holds"]).json(&body)).await
    }

    /// Starts a hold's lease again. It fails with [`ErrorKind::Conflict`] if the hold was lost.
    async fn renew(&self, id: ClusterId, hold: u64, lease_ms: u32) -> Result<()> {
        let path = ["clusters", &id.to_string(), "holds", &hold.to_string()];
        let body = HoldRequest { lease_ms, run: false, yields: false };
        let request = || self.request(Method::PUT, &path).header("prefer", "return=minimal").json(&body);
        self.patiently(|| self.promptly(self.send(request))).await.map(drop)
    }

    /// Ends a hold. Success shows that it lasted until the reading given.
    pub async fn release(&self, id: ClusterId, hold: u64) -> Result<Reading> {
        let path = ["clusters", &id.to_string(), "holds", &hold.to_string()];
        // All its tries get the answer of the first that arrives.
        self.ask_at_length(|| self.request(Method::DELETE, &path)).await
    }

    /// Renews a hold for as long as it is awaited, and returns only to say that the hold was lost.
    pub async fn keep_hold(&self, id: ClusterId, hold: u64, lease_ms: u32) -> Error {
        let lease = Duration::from_millis(lease_ms.into());
        let (mut renewed, mut gap) = (Instant::now(), lease / 4);
        loop {
            tokio::time::sleep(gap).await;
            let asked = Instant::now();
            match tokio::time::timeout_at((renewed + lease).into(), self.renew(id, hold, lease_ms)).await {
                Ok(Ok(())) => (renewed, gap) = (asked, (lease / 4).saturating_sub(asked.elapsed())),
                // Such as a proxy's 500, which says nothing of the hold.
                Ok(Err(error)) if error.kind == ErrorKind::Internal && renewed.elapsed() + RETRY_GAP < lease => {
                    gap = RETRY_GAP;
                }
                Ok(Err(error)) => return error,
                Err(_) => return ErrorKind::Conflict.because("the hold was lost: it could not be renewed in time"),
            }
        }
    }

    /// Runs a command in a member, under a hold. Dropping both halves kills it.
    pub async fn exec(&self, id: ClusterId, member: &str, command: &[String]) -> Result<(FrameSink, FrameStream)> {
        let query: Vec<_> = command.iter().map(|word| ("arg", word.as_str())).chain([("exit_first", "true")]).collect();
        let path = ["clusters", &id.to_string(), "members", member, "exec"];
        let url_bytes = self.request(Method::GET, &path).query(&query).build()?.url().as_str().len();
        if url_bytes > MAX_URL_BYTES {
            return Err(ErrorKind::BadInput.because(format!(
                "the command takes {url_bytes} bytes in a URL, which may have {MAX_URL_BYTES}; give it its data as input"
            )));
        }
        self.frames(&path, &query).await
    }

    /// Connects to a member's TCP port, under a hold. Each direction ends by itself, and `Exit` comes after both.
    pub async fn connect(
        &self,
        id: ClusterId,
        member: &str,
        port: u16,
        hold: Option<u64>,
    ) -> Result<(FrameSink, FrameStream)> {
        let path = ["clusters", &id.to_string(), "members", member, "ports", &port.to_string()];
        let hold = hold.map(|hold| hold.to_string());
        let query = [("half_close", "true")].into_iter().chain(hold.as_deref().map(|hold| ("hold", hold)));
        self.frames(&path, &Vec::from_iter(query)).await
    }
}

/// What a cluster has written, while it runs or afterwards.
impl Client {
    pub async fn warps(&self, id: ClusterId) -> Result<BoxStream<'static, Result<WarpRecord>>> {
        Ok(json_lines(self.download_objects(&["clusters", &id.to_string(), "warps"], identity).await?.1))
    }

    /// All that the report sums up, and the timeline.
    pub async fn record(&self, id: ClusterId) -> Result<Record> {
        self.get(&["clusters", &id.to_string(), "record"]).await
    }

    /// A member's process as a core file. The run goes on as if nobody had asked.
    pub async fn core(&self, id: ClusterId, member: &str, pid: u32) -> Result<ByteStream> {
        self.download(&["clusters", &id.to_string(), "members", member, "cores", &pid.to_string()], &()).await
    }

    /// A member's file or folder as a tar archive with one top entry. The run goes on as if nobody had asked.
    pub async fn files(&self, id: ClusterId, member: &str, path: &str) -> Result<ByteStream> {
        self.download(&["clusters", &id.to_string(), "members", member, "files"], &[("path", path)]).await
    }

    /// Stores the recording of a cluster that is paused or has a verdict, and gives the episode that replays it.
    pub async fn keep_recording(&self, id: ClusterId) -> Result<Episode> {
        self.ask_at_length(|| self.request(Method::POST, &["clusters", &id.to_string(), "recording"])).await
    }

    /// Fills a folder, made if need be, with the files of all the cluster's shards, as [`lockstep_record`] lists them.
    /// A cluster that failed may lack some or all of them, so this gives the number of members whose files were lost.
    pub async fn save_output(&self, id: ClusterId, folder: &Path) -> Result<usize> {
        self.patiently(|| async {
            let (headers, archives) = self.download_objects(&["clusters", &id.to_string(), "output"], identity).await?;
            upload::unpack_output(archives, folder.to_owned()).await?;
            Ok(lost_members(&headers))
        })
        .await
    }
}

/// Hosts.
impl Client {
    pub async fn hosts(&self) -> Result<Vec<Host>> {
        self.get(&["hosts"]).await
    }

    /// Returns once at least this many hosts are up, and fails if they are not up soon.
    pub async fn await_hosts(&self, up: usize) -> Result<Vec<Host>> {
        let joined = self.ask_at_length(|| self.request(Method::GET, &["hosts"]).query(&[("up", up)]));
        let late = |_| ErrorKind::Unavailable.because(format!("fewer than {up} hosts are up"));
        tokio::time::timeout(JOINING_PATIENCE, joined).await.map_err(late)?
    }

    pub async fn drain(&self, name: &str, request: DrainRequest) -> Result<Host> {
        self.insist(|| self.request(Method::PUT, &["hosts", name, "drain"]).json(&request)).await
    }
}

pub(super) fn lost_members(headers: &HeaderMap) -> usize {
    headers.get(lockstep_api::LOST_MEMBERS_HEADER).and_then(|count| count.to_str().ok()?.parse().ok()).unwrap_or(0)
}
