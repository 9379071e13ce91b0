//! What one team's requests may hold at once, so that the farm's own work and other teams always have room.

use super::spool::MAX_UNSPOOLED_BYTES;
use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request},
    http::header::CONTENT_LENGTH,
    response::Response,
};
use futures_util::{TryStreamExt, stream};
use lockstep_api::{
    ErrorKind, Result, Team,
    portions::{Portion, Portions},
};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

/// A request has its own connection, and often a file or a connection to an agent or the store.
const DESCRIPTORS_EACH: u64 = 2;
/// A JSON body up to this size waits for no other.
const SMALL_BODY_BYTES: usize = 64 << 10;
/// A download whose reader has stalled keeps up to three quarters of this.
const DOWNLOAD_BYTES: u64 = 2 << 20;

static REQUESTS: Portions = Portions::new(1);
static DOWNLOADS: Portions = Portions::new(1);
static JSON_BYTES: Mutex<BTreeMap<Team, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());

/// A request counts as open for as long as this lasts.
pub struct Admission {
    _open: Portion,
    json_bytes: Arc<Semaphore>,
    room: OnceCell<Option<OwnedSemaphorePermit>>,
}

impl Admission {
    pub fn of(team: &Team) -> Result<Arc<Self>> {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTORS_EACH;
        let why = || format!("team {team} has as many requests open as the controller's limit on open files allows");
        let _open = REQUESTS.take(team, 1, most).ok_or_else(|| ErrorKind::Unavailable.because(why()))?;
        let unused = || Arc::new(Semaphore::new(super::MAX_JSON_BYTES));
        let json_bytes = JSON_BYTES.lock().entry(team.clone()).or_insert_with(unused).clone();
        Ok(Arc::new(Self { _open, json_bytes, room: OnceCell::new() }))
    }

    /// Has a large body, which will be in memory whole, wait at its sender while the team's others fill their room.
    pub fn meter(self: Arc<Self>, request: Request) -> Request {
        let bytes = request.body().size_hint().upper().unwrap_or(u64::MAX).min(super::MAX_JSON_BYTES as u64);
        if bytes <= SMALL_BODY_BYTES as u64 {
            return request;
        }
        request.map(|body| {
            let start = (self, body.into_data_stream(), 0);
            Body::from_stream(stream::try_unfold(start, move |(admission, mut body, read)| async move {
                if read > SMALL_BODY_BYTES {
                    let room = admission.json_bytes.clone().acquire_many_owned(bytes as u32);
                    admission.room.get_or_init(|| async { room.await.ok() }).await;
                }
                let Some(chunk) = body.try_next().await? else { return Ok::<_, axum::Error>(None) };
                let read = read + chunk.len();
                Ok(Some((chunk, (admission, body, read))))
            }))
        })
    }
}

/// Whether a request's reply is mostly a wait, of which a well-behaved team may have thousands.
pub fn is_following(request: &Request) -> bool {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let follows = request.uri().query().is_some_and(|query| query.split('&').any(|field| field == "follow=true"));
    follows && matches!(route, "/v1/clusters/{id}/logs" | "/v1/batches/{id}/verdicts")
}

/// Room for a reply's buffers in the controller's memory, if it is a stream that may be long.
pub fn room_to_download(team: &Team, response: &Response, memory_bytes: u64) -> Result<Option<Portion>> {
    let bytes = response.headers().get(CONTENT_LENGTH).and_then(|bytes| bytes.to_str().ok()?.parse::<usize>().ok());
    if response.body().size_hint().exact().is_some() || bytes.is_some_and(|bytes| bytes <= MAX_UNSPOOLED_BYTES) {
        return Ok(None);
    }
    let why = || format!("team {team} has as many downloads under way as the controller's memory allows");
    DOWNLOADS.take(team, DOWNLOAD_BYTES, memory_bytes).map(Some).ok_or_else(|| ErrorKind::Unavailable.because(why()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn a_teams_large_bodies_wait_for_its_own_and_for_no_others() {
        let [first, second, small, others] =
            ["large", "large", "large", "other"].map(|team| Admission::of(&team.parse().unwrap()).unwrap());
        let is_read = |admission: &Arc<Admission>, chunks| {
            let body = Body::from_stream(stream::iter((0..chunks).map(|_| std::io::Result::Ok(vec![0; 1 << 10]))));
            axum::body::to_bytes(admission.clone().meter(Request::new(body)).into_body(), usize::MAX)
                .now_or_never()
                .is_some()
        };
        let read = [is_read(&first, 99), is_read(&second, 99), is_read(&small, 9), is_read(&others, 99)];
        assert_eq!(read, [true, false, true, true]);
        drop(first);
        assert!(is_read(&second, 99));
    }
}
