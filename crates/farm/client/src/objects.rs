//! Moving objects: by a signed URL, or else through a controller that does not lead, or else through the leader.

use super::{CONNECT_TIMEOUT, Client, json, parse};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use lockstep_api::{ByteStream, IDLE_CONNECTION_LIFE};
use lockstep_api::{
    Error, ErrorKind, Object, Result,
    object::{Location, MD5_HEADER, ROUTES_HEADER, Route, Writing},
    seal,
};
use lockstep_packing::upload;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use reqwest::{
    Body, Method, RequestBuilder, Response, StatusCode,
    header::{CONTENT_LENGTH, HeaderMap, HeaderName, IF_NONE_MATCH},
};
use serde::de::DeserializeOwned;
use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::{sync::Notify, time::timeout};

/// A bucket that moves no byte for this long is out of reach.
const BUCKET_PATIENCE: Duration = Duration::from_secs(20);
/// A route that has failed is left alone for this long.
const ROUTE_REST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Routes {
    /// Unlike the farm's own pools, it trusts the system's certificates and uses its proxy.
    bucket: OnceLock<Result<reqwest::Client>>,
    failed: Mutex<HashMap<Route, Instant>>,
}

/// Watches bodies as they are sent.
#[derive(Default)]
pub struct Movement(Arc<Notify>);

impl Movement {
    pub fn watch(&self, body: ByteStream) -> ByteStream {
        let moved = self.0.clone();
        body.inspect(move |_| moved.notify_one()).boxed()
    }

    /// Returns once none has moved for this long.
    pub async fn stalled(&self, patience: Duration) {
        while timeout(patience, self.0.notified()).await.is_ok() {}
    }
}

/// A signed URL is a secret, so no message has it.
fn bucket_failed(error: reqwest::Error) -> Error {
    Error::with_causes(ErrorKind::Unavailable, &error.without_url())
}

fn bucket_stalled() -> Error {
    ErrorKind::Unavailable.because(format!("the bucket moved nothing for {BUCKET_PATIENCE:?}"))
}

/// Where the leader takes and gives an object.
fn leaders_path(object: &Object) -> String {
    match object {
        Object::Part { cluster, kind, part } => format!("link/results/{cluster}/{part}/{}", kind.as_str()),
        Object::Snapshot(name) => format!("link/snapshots/{name}"),
        Object::File(digest) => format!("files/{digest}"),
    }
}

fn checked_if_file(object: &Object, body: ByteStream) -> ByteStream {
    if let Object::File(digest) = object { upload::checked(digest, body) } else { body }
}

fn as_stored(object: &Object, body: ByteStream) -> ByteStream {
    match object {
        Object::File(digest) => upload::checked(digest, body),
        _ => seal::sealing(&object.key(), body),
    }
}

impl Client {
    /// Tries each route once. `body` gives the same `bytes` each time. It succeeds only if the leader has seen the object.
    pub async fn put_object(&self, object: &Object, bytes: u64, body: impl Fn() -> ByteStream) -> Result<()> {
        // A team holds only the files whose bytes the leader has had from it.
        if lockstep_api::team::authority_in(&self.token).is_some() {
            return self.put_by_leader(object, body()).await;
        }
        let mut writing = Writing { object: object.clone(), bytes, md5: None };
        let Location { mut url, by_follower, .. } = match self.begin_writing(&writing, self.open_routes()).await {
            // A farm of an earlier version has no other routes.
            Err(error) if error.kind == ErrorKind::NotFound => return self.put_by_leader(object, body()).await,
            location => location?,
        };
        // Only this route needs the checksum, which takes a reading of its own, and must be signed too.
        if url.is_some() {
            let add = async |md5: Md5, chunk| Ok(md5.chain_update(chunk));
            writing.md5 =
                Some(BASE64_STANDARD.encode(as_stored(object, body()).try_fold(Md5::new(), add).await?.finalize()));
            url = self.begin_writing(&writing, self.open_routes()).await?.url;
        }
        if let Some(url) = url {
            let sent = self.put_by_url(&url, &writing, body()).await;
            // An answer may be lost, or come from another server of that name. A store that is down is no fault of the route.
            if self.is_written(&writing).await? {
                return Ok(());
            }
            match sent {
                Ok(status) if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS => {}
                Ok(status) => self.rest(Route::SignedUrl, format_args!("it answered {status}, and stored nothing")),
                Err(error) => self.rest(Route::SignedUrl, error),
            }
        }
        if by_follower {
            let (follower, request) = self.ask_follower(Method::PUT, object);
            match self.send_stream(follower, request, body()).await {
                Ok(()) if self.is_written(&writing).await? => return Ok(()),
                Ok(()) => self.rest(self.follower_route(), "the leader does not see what it stored"),
                Err(error) if error.kind == ErrorKind::Conflict => return Err(error),
                Err(error) => self.rest(self.follower_route(), error),
            }
        }
        self.put_by_leader(object, body()).await
    }

    /// Fails unless the leader wants this object.
    pub async fn begin_writing(&self, writing: &Writing, routes: HeaderMap) -> Result<Location> {
        let request = || self.request(Method::GET, &["link", "writable"]).query(writing).headers(routes.clone());
        json(self.promptly(self.send(request)).await?).await
    }

    async fn is_written(&self, writing: &Writing) -> Result<bool> {
        json(self.promptly(self.send(|| self.request(Method::GET, &["link", "written"]).query(writing))).await?).await
    }

    async fn put_by_leader(&self, object: &Object, body: ByteStream) -> Result<()> {
        self.put_stream(&Vec::from_iter(leaders_path(object).split('/')), body).await
    }

    async fn put_by_url(
        &self,
        url: &str,
        Writing { object, bytes, md5 }: &Writing,
        body: ByteStream,
    ) -> Result<StatusCode> {
        let (movement, length) = (Movement::default(), object.stored_bytes(*bytes));
        let body = as_stored(object, body);
        let request = self.bucket()?.put(url).header(IF_NONE_MATCH, "*").header(CONTENT_LENGTH, length);
        let request = md5.iter().fold(request, |request, md5| request.header(MD5_HEADER, md5));
        tokio::select! {
            answer = request.body(Body::wrap_stream(movement.watch(whole_or_short(body, length)))).send() => {
                Ok(answer.map_err(bucket_failed)?.status())
            }
            () = movement.stalled(BUCKET_PATIENCE) => Err(bucket_stalled()),
        }
    }

    /// Sends the leader a body that can be read only once, so with no second try.
    pub async fn put_stream(&self, path: &[&str], body: ByteStream) -> Result<()> {
        self.put_for(path, body).await
    }

    pub(super) async fn put_for<T: DeserializeOwned>(&self, path: &[&str], body: ByteStream) -> Result<T> {
        self.send_stream(self.choose().await, self.request_by(&self.streaming, Method::PUT, path), body).await
    }

    async fn send_stream<T: DeserializeOwned>(
        &self,
        controller: usize,
        request: RequestBuilder,
        body: ByteStream,
    ) -> Result<T> {
        // The HTTP client would report a failure to read the body as one of the connection.
        let unreadable = Arc::new(OnceLock::new());
        let noted = unreadable.clone();
        let body = body.inspect_err(move |error| drop(noted.set(ErrorKind::Internal.because(error))));
        let sent = self.unless_stalled(controller, request.body(Body::wrap_stream(body)).send()).await?;
        unreadable.get().cloned().map_or(Ok(()), Err)?;
        json(self.check(sent?).await?).await
    }

    /// A snapshot's or a file's contents. The stream ends in an error if they are not as they were written. After one of
    /// the kind `Unavailable`, the next call takes another route.
    pub async fn get_object(&self, object: &Object) -> Result<ByteStream> {
        let path = leaders_path(object);
        Ok(self.download_objects(&Vec::from_iter(path.split('/')), |body| checked_if_file(object, body)).await?.1)
    }

    /// The body of a `GET` that the leader may answer with the locations of its objects. `check` wraps one that it does not.
    pub(super) async fn download_objects(
        &self,
        path: &[&str],
        check: impl FnOnce(ByteStream) -> ByteStream,
    ) -> Result<(HeaderMap, ByteStream)> {
        let (mut headers, mut body) = self.download_with_headers(path, &(), self.open_routes()).await?;
        if headers.contains_key(ROUTES_HEADER) {
            let locations: Vec<Location> = parse(&body.map_ok(Vec::from).try_concat().await?)?;
            if let Ok(bodies) = try_join_all(locations.into_iter().map(|location| self.open(location))).await {
                return Ok((headers, stream::iter(bodies).flatten().boxed()));
            }
            (headers, body) = self.download_with_headers(path, &(), HeaderMap::new()).await?;
        }
        Ok((headers, check(body)))
    }

    /// Only the leader can say that an object is lost, so here every failure is worth another try.
    async fn open(&self, Location { object, url, .. }: Location) -> Result<ByteStream> {
        let (route, body) = match url {
            Some(url) => (Route::SignedUrl, self.get_by_url(&url, &object).await),
            None => (self.follower_route(), self.get_by_follower(&object).await),
        };
        let client = self.clone();
        let give_up = move |error: Error| {
            client.rest(route, &error);
            ErrorKind::Unavailable.because(error)
        };
        match body {
            Ok(body) => Ok(checked_if_file(&object, body).map_err(move |error| give_up(error.into()).into()).boxed()),
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => Err(error),
            Err(error) => Err(give_up(error)),
        }
    }

    async fn get_by_url(&self, url: &str, object: &Object) -> Result<ByteStream> {
        let answer = timeout(BUCKET_PATIENCE, self.bucket()?.get(url).send()).await.map_err(|_| bucket_stalled())?;
        let answer = answer.and_then(Response::error_for_status).map_err(|error| match error.status() {
            Some(status) if status == StatusCode::NOT_FOUND || status.is_server_error() => {
                ErrorKind::NotFound.because(status)
            }
            _ => bucket_failed(error),
        })?;
        let body = stream::try_unfold(answer, async |mut answer| {
            let chunk = timeout(BUCKET_PATIENCE, answer.chunk()).await.map_err(|_| bucket_stalled())?;
            Ok(chunk.map_err(bucket_failed)?.map(|chunk| (chunk, answer)))
        });
        let altered = || ErrorKind::Damaged.because("it gave an object that has been altered");
        Ok(match object {
            Object::File(_) => body.boxed(),
            _ => seal::checked(&object.key(), body.boxed(), altered),
        })
    }

    async fn get_by_follower(&self, object: &Object) -> Result<ByteStream> {
        let (follower, request) = self.ask_follower(Method::GET, object);
        let answer = self.check(self.send_watched(follower, request).await??).await?;
        Ok(self
            .watched(&super::Origin::of(&answer), answer.bytes_stream().map_err(Error::from))
            .map_err(Into::into)
            .boxed())
    }

    /// A request for any controller but the one in use, if there is one, and the count that picks it.
    fn ask_follower(&self, method: Method, object: &Object) -> (usize, RequestBuilder) {
        let count = self.servers.len();
        let follower = self.failures.load(Relaxed) + rand::random_range(1..count.max(2));
        let mut url = self.servers[follower % count].clone();
        url.set_path(&format!("/v1/link/objects/{}", object.key()));
        (follower, self.streaming.request(method, url).bearer_auth(&self.token))
    }

    fn follower_route(&self) -> Route {
        if self.servers.len() > 1 { Route::OtherController } else { Route::SameController }
    }

    fn open_routes(&self) -> HeaderMap {
        let mut failed = self.routes.failed.lock();
        failed.retain(|_, at| at.elapsed() < ROUTE_REST);
        let open = [Route::SignedUrl, self.follower_route()].into_iter().filter(|route| !failed.contains_key(route));
        let list = serde_json::json!(Vec::from_iter(open)).to_string().try_into().expect("it is plain words");
        HeaderMap::from_iter([(HeaderName::from_static(ROUTES_HEADER), list)])
    }

    fn rest(&self, route: Route, why: impl std::fmt::Display) {
        if self.routes.failed.lock().insert(route, Instant::now()).is_none() {
            tracing::info!(route = lockstep_api::word(route), %why, "a route to the object store failed");
        }
    }

    fn bucket(&self) -> Result<reqwest::Client> {
        let build = || {
            let _ = lockstep_api::tls::provider().install_default();
            let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
            Ok(builder.pool_idle_timeout(IDLE_CONNECTION_LIFE).connect_timeout(CONNECT_TIMEOUT).build()?)
        };
        self.routes.bucket.get_or_init(build).clone()
    }
}

/// S3 keeps an object once it has had this many bytes, so the last of them wait until the body has ended well.
fn whole_or_short(body: ByteStream, length: u64) -> ByteStream {
    let chunks = stream::try_unfold((body.fuse(), length), async |(mut body, left)| {
        let changed = || ErrorKind::Internal.because("its size changed while it was sent").into();
        let Some(chunk) = body.try_next().await? else { return if left == 0 { Ok(None) } else { Err(changed()) } };
        let left = left.checked_sub(chunk.len() as u64).ok_or_else(changed)?;
        if left == 0 && body.by_ref().try_any(|more| std::future::ready(!more.is_empty())).await? {
            return Err(changed());
        }
        Ok(Some((chunk, (body, left))))
    });
    chunks.fuse().boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_body_that_is_not_what_was_announced_never_reaches_its_length() {
        let digest = blake3::hash(b"abcd").to_string();
        for (chunks, is_whole) in [(&["ab", "cd"][..], true), (&["ab", "cx"], false), (&["ab", "cd", "e"], false)] {
            let body = upload::checked(&digest, stream::iter(chunks).map(|chunk| Ok((*chunk).into())).boxed());
            let sent: Vec<_> = whole_or_short(body, 4).collect().await;
            assert_eq!(sent.iter().flatten().map(|chunk| chunk.len()).sum::<usize>() == 4, is_whole, "{chunks:?}");
            assert_eq!(sent.iter().all(Result::is_ok), is_whole);
        }
    }
}
