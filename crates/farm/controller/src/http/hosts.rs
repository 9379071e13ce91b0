//! Hosts, as clients see them.

use super::{Failure, Leading, Reply, proxy::FORWARDED};
use crate::farm::{Hosts, Moment};
use axum::{
    Extension, Json,
    extract::{Path, Query},
    http::HeaderMap,
    response::IntoResponse,
};
use lockstep_api::{DrainRequest, ErrorKind, Host, LEADERLESS_HEADER, MOMENT_HEADER};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_hosts)).routes(routes!(drain_host)).routes(routes!(ping))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct HostQuery {
    /// Wait until at least this many are up, or for 20 seconds.
    #[serde(default)]
    up: u32,
}

/// Whether the controller that was asked leads
///
/// The leader answers, so any answer shows that requests get through. A client that knows several controllers asks all.
#[utoipa::path(get, path = "/v1/ping", responses((status = 200, body = bool, content_type = "application/json"), Failure))]
async fn ping(Extension(leader): Leading, headers: HeaderMap) -> impl IntoResponse {
    let Moment { term, orders } = leader.moment();
    let leaderless = leader.journal.check_writable().is_err().then_some([(LEADERLESS_HEADER, "1")]);
    ([(MOMENT_HEADER, format!("{term}.{orders}"))], leaderless, Json(!headers.contains_key(FORWARDED)))
}

/// List the agents
#[utoipa::path(get, path = "/v1/hosts", params(HostQuery), responses((status = 200, body = Vec<Host>), Failure))]
async fn list_hosts(
    Extension(leader): Leading,
    Extension(who): super::rights::Asking,
    Query(query): Query<HostQuery>,
) -> Reply<Json<Vec<Host>>> {
    let waited =
        tokio::time::timeout(std::time::Duration::from_secs(20), Hosts::of(&leader).await_up(query.up as usize)).await;
    waited.map_err(|_| ErrorKind::Unavailable.because(format!("fewer than {} hosts are up", query.up)))?;
    Ok(Json(who.view_of_hosts(Hosts::of(&leader).list())))
}

/// Move a host's clusters to others and give it no new work, or give it work again
#[utoipa::path(put, path = "/v1/hosts/{name}/drain", params(("name" = String, Path)), request_body = DrainRequest,
    responses((status = 200, body = Host), Failure))]
async fn drain_host(
    Extension(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<DrainRequest>,
) -> Reply<Json<Host>> {
    if request.deadline_ms > Some(DrainRequest::MAX_DEADLINE_MS) {
        Err(ErrorKind::BadInput.because("a drain's deadline is at most 7 days"))?;
    }
    Ok(Json(Hosts::of(&leader).set_drain(&name, request)?))
}
