//! The Rust client.

mod controllers;
mod files;
mod lifeline;
mod logs;
mod moving;
mod objects;
mod operations;
mod patience;
mod teams;
mod verdicts;

pub use objects::Movement;

use controllers::Origin;
use futures_util::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{
    AGENT_HEADER, ByteStream, FORMATS_HEADER, IDLE_CONNECTION_LIFE, LIFELINE_HEADER, MOMENT_HEADER, TRY_HEADER,
};
use lockstep_api::{
    BATCH_STAMP, Error, ErrorKind, Result,
    socket::{self, FrameSink, FrameStream, Socket},
    tls,
};
use lockstep_packing::upload::{Archive, Shelf, Unwanted};
use parking_lot::Mutex;
use reqwest::{
    Method, RequestBuilder, Response, StatusCode, Url,
    header::{self, HeaderName, HeaderValue},
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};
use tokio_tungstenite::tungstenite::{
    handshake::client::generate_key,
    protocol::{Role, WebSocketConfig},
};
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a controller whose machine has vanished is noticed.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a request that is safe to repeat waits for a farm that answers nothing else either,
const ANSWER_PATIENCE: Duration = Duration::from_secs(20);
/// and for one that does, and may be reading a slow store.
const SLOW_ANSWER_PATIENCE: Duration = Duration::from_secs(600);
const KEEP_ALIVE_GAP: Duration = Duration::from_secs(2);
/// An order that is overtaken this often races with other clients, and then takes whatever turn its leader gives it.
/// After as many refusals again its pings must be stale, as from a cache, and it names no moment.
const MOST_OVERTAKINGS: usize = 3;
const RETRY_GAP: Duration = Duration::from_millis(200);
/// How Linux, HTTP and TLS each say that the peer has hung up. The HTTP client wraps them all in one type.
const HANG_UPS: [&str; 5] = ["reset by peer", "Broken pipe", "closed before message", "handshake eof", "close_notify"];

/// Whose certificate a client accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The farm's own, which the token names.
    Farm,
    /// One that this machine trusts for the URL's host, as a browser would. `HTTPS_PROXY` is followed.
    System,
}

/// A connection to a farm. Clones share it.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    streaming: reqwest::Client,
    servers: Arc<[Url]>,
    /// Counts the controllers that have failed, and so picks the one to use.
    failures: Arc<AtomicUsize>,
    chosen: Arc<Mutex<Option<controllers::Chosen>>>,
    /// Whether a controller has ever answered. Until one has, a failure is more likely a wrong address than an outage,
    answered: Arc<AtomicBool>,
    /// unless something there has taken a connection and hung up, as a controller that is killed does.
    hung_up: Arc<AtomicBool>,
    /// The stamp of each batch that it has dealt with, so that it never takes a later one of that name for it.
    stamps: Arc<Mutex<HashMap<String, HeaderValue>>>,
    lifelines: Arc<lifeline::Lifelines>,
    routes: Arc<objects::Routes>,
    token: Arc<str>,
    is_agents: bool,
    trust: Trust,
    outlasts_store: Arc<AtomicBool>,
    /// Is told why a request keeps waiting.
    on_wait: fn(&Error),
    shelf: Shelf,
    /// For a farm that reads the local cache itself, the archives that it needs.
    lent: Option<Arc<Mutex<HashMap<String, Archive>>>>,
    unwanted: Option<Arc<Unwanted>>,
}

impl Client {
    /// `servers` is one controller's URL, or several with commas between them. Nothing is sent yet.
    pub fn new(servers: &str, token: &str) -> Result<Self> {
        Self::trusting(servers, token, Trust::Farm)
    }

    pub fn trusting(servers: &str, token: &str, trust: Trust) -> Result<Self> {
        let formats = HeaderValue::from_str(&lockstep_api::formats()).expect("it has only digits and dots");
        Self::with_headers(
            servers,
            token,
            trust,
            [(HeaderName::from_static(FORMATS_HEADER), formats)].into_iter().collect(),
        )
    }

    /// The same, for the agent of this host.
    pub fn for_agent(servers: &str, token: &str, host: &str) -> Result<Self> {
        let host = HeaderValue::from_str(host).map_err(|error| ErrorKind::BadInput.because(error))?;
        let headers = [(HeaderName::from_static(AGENT_HEADER), host)].into_iter().collect();
        Ok(Self { is_agents: true, ..Self::with_headers(servers, token, Trust::Farm, headers)? })
    }

    fn with_headers(servers: &str, token: &str, trust: Trust, headers: header::HeaderMap) -> Result<Self> {
        let servers: Arc<[Url]> = servers.split(',').map(parse_server).collect::<Result<_>>()?;
        // A proxy would see the token, and cannot reach this machine's loopback.
        let is_plain = servers.iter().any(|server| server.scheme() == "http");
        let tls = tls::api_client_config(token);
        let builder = || {
            let builder = match trust {
                Trust::Farm => reqwest::Client::builder().tls_backend_preconfigured(tls.clone()),
                Trust::System => {
                    let _ = tls::provider().install_default();
                    reqwest::Client::builder().http1_only()
                }
            };
            let builder = if trust == Trust::Farm || is_plain { builder.no_proxy() } else { builder };
            builder
                .default_headers(headers.clone())
                .pool_idle_timeout(IDLE_CONNECTION_LIFE)
                .connect_timeout(CONNECT_TIMEOUT)
                .tcp_keepalive(KEEP_ALIVE_GAP)
                .tcp_keepalive_interval(KEEP_ALIVE_GAP)
                .tcp_keepalive_retries(4)
        };
        Ok(Self {
            http: builder().tcp_user_timeout(DEAD_PEER_TIMEOUT).build()?,
            streaming: builder().tcp_user_timeout(None).build()?,
            servers,
            failures: Arc::default(),
            chosen: Arc::default(),
            answered: Arc::default(),
            hung_up: Arc::default(),
            stamps: Arc::default(),
            lifelines: Arc::new(lifeline::Lifelines::new()),
            routes: Arc::default(),
            token: token.into(),
            is_agents: false,
            trust,
            outlasts_store: Arc::default(),
            on_wait: |_| {},
            shelf: Shelf::default(),
            lent: None,
            unwanted: None,
        })
    }

    /// The same connection pools, for this controller alone.
    pub fn with_server(&self, server: &str) -> Result<Self> {
        Ok(Self { servers: [parse_server(server)?].into(), ..self.clone() })
    }

    /// The same farm over other connections. A connection works only while the runtime that opened it does.
    pub fn apart(&self) -> Result<Self> {
        Self::trusting(&Vec::from_iter(self.servers.iter().map(Url::as_str)).join(","), &self.token, self.trust)
    }

    /// The same, with another token of the same farm.
    pub fn with_token(self, token: &str) -> Self {
        Self { token: token.into(), ..self }
    }

    /// Has this called with the reason, each time that a request which has long been waiting is sent again.
    pub fn on_wait(self, on_wait: fn(&Error)) -> Self {
        Self { on_wait, ..self }
    }

    /// For the results of a batch that the farm has accepted. It waits for a leader for an hour, while a controller answers.
    pub fn outlasting_store(&self) -> Self {
        Self { outlasts_store: Arc::new(true.into()), ..self.clone() }
    }

    /// Undoes that, for requests that are waiting too. A command that has been told to stop must not stay for an hour.
    pub fn stop_outlasting_store(&self) {
        self.outlasts_store.store(false, Ordering::Relaxed);
    }

    /// Keeps large uploads here, for later commands.
    pub fn with_shelf(self, shelf: Shelf) -> Self {
        Self { shelf, ..self }
    }

    /// For a farm that reads the local cache and root folders in place, so that [`Client::upload`] leaves them there.
    pub fn sharing_files(self) -> Self {
        Self { lent: Some(Arc::default()), ..self }
    }

    /// Has [`Client::upload`] leave these paths out of each folder that is among a member's `files`.
    pub fn leaving_out(self, unwanted: impl Fn(&Path) -> HashSet<PathBuf> + Send + Sync + 'static) -> Self {
        Self { unwanted: Some(Arc::new(unwanted)), ..self }
    }

    fn shares_files(&self) -> bool {
        self.lent.is_some()
    }

    /// Every controller, of which there is at least one.
    pub fn servers(&self) -> &[Url] {
        &self.servers
    }

    /// The underlying connection pool, which trusts only this farm.
    pub fn http(&self) -> &reqwest::Client {
        &self.http
    }

    /// The same, for sending to a reader that may be slow. Linux counts a living peer's full buffer against the other
    /// pool's time-out.
    pub fn streaming_http(&self) -> &reqwest::Client {
        &self.streaming
    }

    /// Starts a request for `/v1/` and these path segments, which are escaped.
    pub fn request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        self.request_by(&self.http, method, path)
    }

    fn request_by(&self, pool: &reqwest::Client, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.server().clone();
        // A URL would drop these, and so name another route.
        let kept = path.iter().map(|&it| if matches!(it, "." | "..") { format!("'{it}'") } else { it.to_owned() });
        url.path_segments_mut().expect("an HTTP URL has a path").clear().push("v1").extend(kept);
        let stamp = match path {
            ["batches", batch, ..] if method != Method::PUT => self.stamps.lock().get(*batch).cloned(),
            _ => None,
        };
        let stamp = stamp.map(|stamp| (HeaderName::from_static(BATCH_STAMP), stamp));
        pool.request(method, url).bearer_auth(&self.token).headers(stamp.into_iter().collect())
    }

    /// Sends a request that must not happen twice. It goes to another controller only if it never left.
    pub async fn send(&self, request: impl Fn() -> RequestBuilder) -> Result<Response> {
        let mut left = self.servers.len();
        loop {
            left -= 1;
            let failures = self.choose().await;
            let error = match self.send_watched(failures, request()).await? {
                Ok(response) => {
                    // A controller that is cut off from the leader or the store is no use while it stays so.
                    if is_out_of_reach(response.status()) {
                        self.fail_over_from(failures);
                    }
                    return self.check(response).await;
                }
                Err(error) => error,
            };
            self.fail_over_from(failures);
            let never_left = error.is_connect();
            let error = Error::from(error);
            if error.message.contains("invalid peer certificate") {
                return Err(ErrorKind::Unauthorized.because(match self.trust {
                    Trust::Farm => "the token is not this farm's: its certificate differs\n help: behind an Ingress or a proxy that ends TLS, set LOCKSTEP_TRUST=system".to_owned(),
                    Trust::System => format!("this machine does not trust the server's certificate: {error}"),
                }));
            }
            self.hung_up.fetch_or(HANG_UPS.iter().any(|words| error.message.contains(words)), Ordering::Relaxed);
            if !never_left || left == 0 {
                let so_far =
                    if self.answered.load(Ordering::Relaxed) { "" } else { "; no controller has answered yet" };
                let may_have_acted = !never_left && request().build().is_ok_and(|it| !it.method().is_safe());
                let doubt = if may_have_acted { "; the request may have taken effect" } else { "" };
                return Err(error.kind.because(format!("cannot reach the farm: {error}{so_far}{doubt}")));
            }
        }
    }

    /// The same, for an order that must not undo a later one, however late it arrives.
    async fn order(&self, request: impl Fn() -> RequestBuilder) -> Result<Response> {
        self.order_again(request, &AtomicBool::new(false)).await
    }

    /// Once a try has named no moment, no later one does. Only those are stored, and a new leader must know that it was overtaken.
    async fn order_again(&self, request: impl Fn() -> RequestBuilder, named_none: &AtomicBool) -> Result<Response> {
        for refusals in (0..2 * MOST_OVERTAKINGS).take_while(|_| !named_none.load(Ordering::Relaxed)) {
            let Some(moment) = self.moment().await? else { break };
            let moment = match moment.split_once('.') {
                Some((term, _)) if refusals >= MOST_OVERTAKINGS => format!("{term}.{}", u64::MAX),
                _ => moment,
            };
            match self.send(|| request().header(MOMENT_HEADER, &moment)).await {
                Err(error) if error.kind == ErrorKind::Overtaken => {}
                answer => return answer,
            }
        }
        named_none.store(true, Ordering::Relaxed);
        self.send(request).await
    }

    /// A farm of an earlier version has none.
    async fn moment(&self) -> Result<Option<String>> {
        let answer = match self.send(|| self.request(Method::GET, &["ping"])).await {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            answer => answer?,
        };
        let moment = answer.headers().get(MOMENT_HEADER).and_then(|it| it.to_str().ok()).map(str::to_owned);
        // Only then is its connection used again.
        answer.bytes().await?;
        Ok(moment)
    }

    async fn check(&self, response: Response) -> Result<Response> {
        self.answered.store(true, Ordering::Relaxed);
        let status = response.status();
        if !status.is_client_error() && !status.is_server_error() {
            let batch = response.url().path_segments().and_then(|mut segments| segments.nth(2));
            if let Some((batch, stamp)) = batch.zip(response.headers().get(BATCH_STAMP)) {
                self.stamps.lock().insert(batch.to_owned(), stamp.clone());
            }
            return Ok(response);
        }
        let body = response.bytes().await?;
        Err(serde_json::from_slice(&body).unwrap_or_else(|_| {
            let answer = format!("{status}: {}", String::from_utf8_lossy(&body));
            match is_out_of_reach(status) {
                true => Error::from_proxy(answer),
                false => ErrorKind::Internal.because(format!("the server answered {answer}")),
            }
        }))
    }

    /// Sends a request that is safe to repeat, and reads its JSON answer.
    async fn ask<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder) -> Result<T> {
        let request = numbered(request);
        self.ask_by(|| self.send(&request)).await
    }

    /// The same, for an order.
    async fn insist<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder) -> Result<T> {
        let (request, named_none) = (numbered(request), AtomicBool::new(false));
        self.ask_by(|| self.order_again(&request, &named_none)).await
    }

    async fn ask_by<T: DeserializeOwned, F: Future<Output = Result<Response>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<T> {
        self.patiently(|| async {
            let (mut response, mut body) = (self.promptly(send()).await?, Vec::new());
            while let Some(chunk) = self.promptly(async { Ok(response.chunk().await?) }).await? {
                body.extend_from_slice(&chunk);
            }
            parse(&body)
        })
        .await
    }

    /// Sends a request that is safe to repeat, and may take any time.
    async fn ask_at_length<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder) -> Result<T> {
        let request = numbered(request);
        self.patiently(|| async { json(self.send(&request).await?).await }).await
    }

    /// The same, for one that waits for a cluster.
    async fn await_answer<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder) -> Result<T> {
        let request = numbered(request);
        self.keep_waiting(|| async { json(self.send(&request).await?).await }).await
    }

    /// Gives up on a farm that is stalled as a whole, though its machines keep the connection open.
    async fn promptly<T>(&self, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let failures = self.failures.load(Ordering::Relaxed);
        let began = Instant::now();
        let stall = async {
            tokio::time::sleep(ANSWER_PATIENCE - controllers::STALL).await;
            while began.elapsed() < SLOW_ANSWER_PATIENCE && self.gets_through(failures).await {
                tokio::time::sleep(controllers::STALL).await;
            }
            tokio::time::sleep_until((began + ANSWER_PATIENCE).into()).await;
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = stall => {
                // It has taken the connection, so it is there, and may yet answer.
                self.hung_up.store(true, Ordering::Relaxed);
                self.fail_over_from(failures);
                Err(ErrorKind::Unavailable.because(format!("the farm did not answer within {}s", began.elapsed().as_secs())))
            }
        }
    }

    async fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        self.ask(|| self.request(Method::GET, path)).await
    }

    /// The body of a `GET`, as it arrives.
    pub async fn download(&self, path: &[&str], query: &(impl Serialize + ?Sized)) -> Result<ByteStream> {
        Ok(self.download_with_headers(path, query, header::HeaderMap::new()).await?.1)
    }

    async fn download_with_headers(
        &self,
        path: &[&str],
        query: &(impl Serialize + ?Sized),
        headers: header::HeaderMap,
    ) -> Result<(header::HeaderMap, ByteStream)> {
        let request = || self.request(Method::GET, path).query(query).headers(headers.clone());
        let response = self.patiently(|| self.promptly(self.send(request))).await?;
        let (from, headers) = (Origin::of(&response), response.headers().clone());
        Ok((headers, self.watched(&from, response.bytes_stream().map_err(Error::from)).map_err(Into::into).boxed()))
    }

    /// Ends a stream with an error if the controller that it comes from stalls.
    fn watched<T: Send + 'static>(
        &self,
        &Origin { ref url, request }: &Origin,
        items: impl Stream<Item = Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let from = self.servers.iter().position(|server| server.origin() == url.origin()).unwrap_or(0);
        let items = stream::try_unfold((self.clone(), items.boxed()), move |(client, mut items)| async move {
            let failures = client.failures.load(Ordering::Relaxed);
            let failures = if failures % client.servers.len() == from { failures } else { from };
            match client.unless_lost(failures, request, items.try_next()).await? {
                Ok(item) => Ok(item.map(|item| (item, (client, items)))),
                Err(cut) => Err(client.refusal_of_token().await.unwrap_or(cut)),
            }
        });
        items.fuse().boxed()
    }

    /// A stream that is cut cannot say that its team's token was revoked.
    async fn refusal_of_token(&self) -> Option<Error> {
        lockstep_api::team::authority_in(&self.token)?;
        let answer = self.request(Method::GET, &["ping"]).timeout(controllers::STALL).send().await.ok()?;
        self.check(answer).await.err().filter(|error| error.kind == ErrorKind::Unauthorized)
    }

    /// Opens a WebSocket that speaks frames, and is cut if its controller stalls.
    async fn frames(&self, path: &[&str], query: &[(&str, &str)]) -> Result<(FrameSink, FrameStream)> {
        let (socket, from) = self.once_within_reach(|| self.open_socket(path, query)).await?;
        let ((sink, frames), lifeline) = (socket::frames(socket), self.lifeline(&from.url));
        let frames = frames.inspect(move |_| {
            let _ = &lifeline;
        });
        Ok((sink, self.watched(&from, frames)))
    }

    /// Opens a WebSocket.
    pub async fn socket(&self, path: &[&str], query: &[(&str, &str)]) -> Result<Socket> {
        Ok(self.open_socket(path, query).await?.0)
    }

    async fn open_socket(&self, path: &[&str], query: &[(&str, &str)]) -> Result<(Socket, Origin)> {
        let request = || {
            self.request_by(&self.streaming, Method::GET, path)
                .query(query)
                .header(LIFELINE_HEADER, self.lifelines.id)
                .header(header::CONNECTION, "upgrade")
                .header(header::UPGRADE, "websocket")
                .header(header::SEC_WEBSOCKET_VERSION, "13")
                .header(header::SEC_WEBSOCKET_KEY, generate_key())
        };
        let response = self.send(request).await?;
        let (from, upgraded) = (Origin::of(&response), response.upgrade().await?);
        // The default buffer is zeroed before each read, which costs more than a small message does.
        let config = WebSocketConfig::default().read_buffer_size(16 << 10).max_frame_size(None);
        Ok((Socket::from_raw_socket(upgraded, Role::Client, Some(config)).await, from))
    }
}

fn numbered(request: impl Fn() -> RequestBuilder) -> impl Fn() -> RequestBuilder {
    let (id, tries) = (rand::random::<u64>(), AtomicU32::new(0));
    move || request().header(TRY_HEADER, format!("{id}.{}", tries.fetch_add(1, Ordering::Relaxed)))
}

/// A controller or a proxy could not get an answer, which says nothing of the request.
fn is_out_of_reach(status: StatusCode) -> bool {
    matches!(status, StatusCode::BAD_GATEWAY | StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT)
}

fn parse_server(text: &str) -> Result<Url> {
    let bad = |why: &str| ErrorKind::BadInput.because(format!("the server {text:?} {why}"));
    let url = Url::parse(text.trim()).map_err(|_| bad("is not a URL such as https://farm.example:7480"))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let loopback = host == "localhost" || host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback());
    match url.scheme() {
        "https" => Ok(url),
        "http" if loopback => Ok(url),
        "http" => Err(bad("is not on this machine, so it needs https://")),
        _ => Err(bad("must start with https://, or http:// on loopback")),
    }
}

async fn json<T: DeserializeOwned>(response: Response) -> Result<T> {
    parse(&response.bytes().await?)
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    Ok(serde_json::from_slice(if body.is_empty() { b"null" } else { body })?)
}

/// Reads a JSON value from each line that is not empty.
pub fn json_lines<T: DeserializeOwned + Send + 'static>(bytes: ByteStream) -> BoxStream<'static, Result<T>> {
    let lines = FramedRead::with_capacity(StreamReader::new(bytes), LinesCodec::new(), 64 << 10);
    let lines = lines.try_filter(|line| std::future::ready(!line.is_empty()));
    lines.map(|line| Ok(serde_json::from_str(&line.map_err(socket::broken)?)?)).boxed()
}
