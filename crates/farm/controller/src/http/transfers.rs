//! The routes by which objects travel past the leader: signed URLs, and the other controllers.

use super::{Leading, Reply, body_stream, proxy::FORWARDED, streamed};
use crate::{Controller, Role, farm::Leader, principal::Principal};
use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{FromRequestParts, Path, Query, State},
    http::{HeaderMap, header, request::Parts},
    response::{IntoResponse, Response},
    routing::get,
};
use futures_util::future::join_all;
use lockstep_api::{
    ErrorKind, Object, Result,
    object::{Location, ROUTES_HEADER, Route, Writing},
};
use std::{convert::Infallible, sync::Arc};

const BYTES: &str = "application/octet-stream";
const UNCACHED: (header::HeaderName, &str) = (header::CACHE_CONTROL, "no-store");

/// Those that the leader serves.
pub fn routes() -> Router {
    Router::new()
        .route("/v1/link/writable", get(writable))
        .route("/v1/link/written", get(written))
        .route("/v1/link/snapshots/{name}", get(get_snapshot).put(put_snapshot))
}

/// Those that a follower serves itself.
pub fn own_routes(controller: Arc<Controller>) -> Router {
    Router::new().route("/v1/link/objects/{*key}", get(get_object).put(put_object)).with_state(controller)
}

/// The routes that a request's sender can take.
#[derive(Clone, Copy)]
pub struct Routes {
    by_url: bool,
    by_follower: bool,
}

impl<S: Sync> FromRequestParts<S> for Routes {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let open = request.headers.get(ROUTES_HEADER).and_then(|list| serde_json::from_slice(list.as_bytes()).ok());
        let open: Vec<Route> = open.unwrap_or_default();
        let by_follower = open.contains(&Route::OtherController)
            || open.contains(&Route::SameController) && request.headers.contains_key(FORWARDED);
        // A follower does not know whose each object is.
        let is_operator = request.extensions.get().is_some_and(Principal::is_operator);
        Ok(Self { by_url: open.contains(&Route::SignedUrl), by_follower: by_follower && is_operator })
    }
}

impl Routes {
    /// Says where these objects are, if the sender can fetch them there.
    pub async fn redirect(self, leader: &Leader, objects: Option<Vec<Object>>) -> Option<Response> {
        let locate = async |object: Object| {
            let url = if self.by_url { leader.objects().url_to_read(&object).await } else { None };
            (url.is_some() || self.by_follower).then_some(Location { object, url, by_follower: self.by_follower })
        };
        let locations: Option<Vec<_>> = join_all(objects?.into_iter().map(locate)).await.into_iter().collect();
        Some(([(ROUTES_HEADER, "1")], [UNCACHED], Json(locations?)).into_response())
    }
}

async fn writable(
    Extension(leader): Leading,
    routes: Routes,
    Query(writing): Query<Writing>,
) -> Reply<impl IntoResponse> {
    let is_new = match &writing.object {
        &Object::Part { cluster, kind, part } => leader.expect_hand_in(cluster, part, kind).await.map(|()| true)?,
        // Only the leader replaces one that is damaged, or about to expire.
        object => leader.objects().stored_bytes(object).await == Ok(None),
    };
    let url = if is_new && routes.by_url { leader.objects().url_to_write(&writing).await } else { None };
    Ok(([UNCACHED], Json(Location { object: writing.object, url, by_follower: is_new && routes.by_follower })))
}

async fn written(Extension(leader): Leading, Query(writing): Query<Writing>) -> Reply<impl IntoResponse> {
    let Writing { object, bytes, .. } = writing;
    let is_written = leader.objects().stored_bytes(&object).await.map(|it| it == Some(object.stored_bytes(bytes)));
    if let Object::Part { cluster, .. } = object
        && is_written != Ok(false)
    {
        leader.note_storing(cluster, is_written.clone().map(drop))?;
    } else {
        leader.journal.check_store().await?;
    }
    Ok(([UNCACHED], Json(is_written?)))
}

fn snapshot(name: String) -> Result<Object> {
    Object::Snapshot(name).key().try_into()
}

async fn get_snapshot(Extension(leader): Leading, routes: Routes, Path(name): Path<String>) -> Reply<Response> {
    let object = snapshot(name)?;
    match routes.redirect(&leader, Some(vec![object.clone()])).await {
        Some(elsewhere) => Ok(elsewhere),
        None => Ok(streamed(BYTES, leader.objects().object(&object).await?)),
    }
}

async fn put_snapshot(Extension(leader): Leading, Path(name): Path<String>, body: Body) -> Reply<()> {
    Ok(leader.objects().put_object(&snapshot(name)?, body_stream(body), true).await?)
}

async fn get_object(State(controller): State<Arc<Controller>>, Path(key): Path<String>) -> Reply<Response> {
    leader_of(&controller)?;
    Ok(streamed(BYTES, controller.config.objects.object(&key.try_into()?).await?))
}

/// The request may have been long on its way, so the leader is asked again.
async fn put_object(State(controller): State<Arc<Controller>>, Path(key): Path<String>, body: Body) -> Reply<()> {
    let writing = Writing { object: key.try_into()?, bytes: 0, md5: None };
    controller.peers.with_server(&leader_of(&controller)?)?.begin_writing(&writing, HeaderMap::new()).await?;
    Ok(controller.config.objects.put_object(&writing.object, body_stream(body), true).await?)
}

pub fn leader_of(controller: &Controller) -> Result<String> {
    match &*controller.role.borrow() {
        Role::Following { url } => Ok(url.clone()),
        Role::Leading(_) => Ok(controller.config.url.clone()),
        _ => Err(ErrorKind::Unavailable.because("no controller leads")),
    }
}
