//! The requests that a controller is serving or passing on, for clients that wait long.
//!
//! Behind a balancer, a new connection may reach a healthy controller while an older one leads to a stalled one. So a client
//! asks not whether the farm is alive, but whether it has that very request.

use super::{Reply, callers::Caller, leader_changed, proxy};
use crate::{Controller, Role};
use axum::{
    Json,
    body::{Body, HttpBody},
    extract::{Path, Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use lockstep_api::REQUEST_HEADER;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

/// How many requests have each number. A proxy may repeat one.
static IN_HAND: Mutex<BTreeMap<u64, usize>> = Mutex::new(BTreeMap::new());

pub struct InHand(u64);

impl Drop for InHand {
    fn drop(&mut self) {
        if let Entry::Occupied(entry) = IN_HAND.lock().entry(self.0).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}

/// A request is in hand until its reply has ended, and its [`Caller`] has been dropped.
pub async fn note(mut request: Request, next: Next) -> Response {
    let Some(id) = request.headers().get(REQUEST_HEADER).and_then(|id| id.to_str().ok()?.parse().ok()) else {
        return next.run(request).await;
    };
    *IN_HAND.lock().entry(id).or_default() += 1;
    let in_hand = Arc::new(InHand(id));
    request.extensions_mut().insert(in_hand.clone());
    keeping(next.run(request).await, in_hand)
}

/// Keeps a value for as long as a reply streams.
pub fn keeping(response: Response, kept: impl Send + 'static) -> Response {
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    response.map(|body| Body::from_stream(body.into_data_stream().inspect(move |_| _ = &kept)))
}

/// Whether this controller or the leader has the request.
pub async fn tell(
    State(controller): State<Arc<Controller>>,
    Path(id): Path<u64>,
    caller: Caller,
    request: Request,
) -> Reply<Response> {
    let (mut roles, is_here) = (controller.role.subscribe(), IN_HAND.lock().contains_key(&id));
    let role = roles.borrow_and_update().clone();
    match role {
        _ if is_here => Ok(Json(true).into_response()),
        Role::Following { url } => Ok(proxy::forward(&controller.peers, &url, caller, request, roles).await?),
        Role::Leading(_) => Ok(Json(false).into_response()),
        _ => Err(leader_changed())?,
    }
}
