//! The link's messages that are too large for it.

use super::{Leading, Reply, body_stream};
use crate::{
    budget::{ENDINGS, READINGS, Room},
    farm::{Hosts, Inspector, Leader, Link},
};
use axum::{
    Extension, Router,
    body::Body,
    extract::Path,
    routing::{get, put},
};
use bytes::Bytes;
use futures_util::{
    FutureExt, TryStreamExt,
    future::{BoxFuture, Shared},
};
use lockstep_api::{
    ClusterId, ErrorKind, Result,
    link::{self, MAX_INLINE_BYTES, Request, SILENCE, ToAgent},
    socket::broken,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

/// An agent that sends none of a parcel for this long must not keep others' waiting.
const PARCEL_SILENCE: Duration = SILENCE.saturating_mul(5);

/// Each open link's, by the number that its agent was told.
static DESKS: Mutex<BTreeMap<u64, Arc<Desk>>> = Mutex::new(BTreeMap::new());
/// One cluster's shards share their room, or two clusters could each wait for the other's.
static ENDING: Mutex<BTreeMap<ClusterId, SharedRoom>> = Mutex::new(BTreeMap::new());

type SharedRoom = Shared<BoxFuture<'static, Arc<Room>>>;

/// Where one link's parcels come and go.
pub struct Desk {
    pub number: u64,
    link: Arc<Link>,
    /// The calls that its agent has yet to fetch.
    waiting: Mutex<HashMap<u64, Bytes>>,
}

impl Desk {
    /// It is open for as long as the guard lives.
    pub fn open(link: Arc<Link>) -> impl std::ops::Deref<Target = Arc<Self>> {
        let desk = Arc::new(Self { number: rand::random(), link, waiting: Mutex::default() });
        DESKS.lock().insert(desk.number, desk.clone());
        scopeguard::guard(desk, |desk| drop(DESKS.lock().remove(&desk.number)))
    }

    fn find(number: u64) -> Result<Arc<Self>> {
        DESKS.lock().get(&number).cloned().ok_or_else(|| ErrorKind::Unavailable.because("the link has closed"))
    }

    /// What goes over the link for a message.
    pub fn encode(&self, message: &ToAgent) -> Bytes {
        let bytes = link::encode(message);
        match message {
            &ToAgent::Call { call, cluster, ref request } if bytes.len() > MAX_INLINE_BYTES => {
                self.waiting.lock().insert(call, bytes);
                link::encode(&ToAgent::Parcel { call, cluster, prepares: matches!(request, Request::Prepare(_)) })
            }
            _ => bytes,
        }
    }

    /// A call has been answered, so its parcel is not needed, fetched or not.
    pub fn forget(&self, call: u64) {
        self.waiting.lock().remove(&call);
    }
}

pub fn routes() -> Router {
    Router::new()
        .route("/v1/link/parcels/{link}/{call}", get(give))
        .route("/v1/link/parcels/{link}/{cluster}/{kind}/{bytes}", put(take))
}

async fn give(Path((link, call)): Path<(u64, u64)>) -> Reply<Bytes> {
    let parcel = Desk::find(link)?.waiting.lock().get(&call).cloned();
    Ok(parcel.ok_or_else(|| ErrorKind::NotFound.because("the call is over"))?)
}

/// The agent keeps a parcel until there is room for it.
async fn take(
    Extension(leader): Leading,
    Path((link, id, kind, bytes)): Path<(u64, ClusterId, String, usize)>,
    body: Body,
) -> Reply<()> {
    let desk = Desk::find(link)?;
    let _room = match kind.as_str() {
        "ending" => room_to_end(&leader, id, bytes).await,
        _ => Arc::new(READINGS.take(bytes).await),
    };
    let (mut body, mut parcel) = (body_stream(body), Vec::new());
    while let Some(chunk) = tokio::time::timeout(PARCEL_SILENCE, body.try_next()).await.map_err(broken)?? {
        parcel.extend_from_slice(&chunk);
    }
    let message = tokio::task::spawn_blocking(move || link::decode(&parcel)).await??;
    Hosts::of(&leader).hear(&desk.link, message);
    Ok(())
}

/// Room for all of a cluster's records, which lasts until it has left the farm.
async fn room_to_end(leader: &Arc<Leader>, id: ClusterId, part_bytes: usize) -> Arc<Room> {
    let Some((parts, gone)) = Inspector::of(leader).parts(id).zip(Inspector::of(leader).gone(id)) else {
        return Arc::new(READINGS.take(part_bytes).await);
    };
    let ask = || {
        let deposed = leader.deposed.clone();
        let room = ENDINGS.take(part_bytes.saturating_mul(parts)).map(Arc::new).boxed().shared();
        // It is awaited here too, since a wait that nobody polls would keep its turn.
        let waiting = room.clone();
        let kept = async move {
            let _room = waiting.await;
            gone.cancelled().await;
        };
        tokio::spawn(async move {
            deposed.run_until_cancelled(kept).await;
            ENDING.lock().remove(&id);
        });
        room
    };
    let room = ENDING.lock().entry(id).or_insert_with(ask).clone();
    room.await
}
