//! Hosts, as callers see them.

use super::{Failure, Leading, Reply};
use crate::farm::Hosts;
use axum::{
    Extension, Json,
    extract::{Path, Query},
};
use lockstep_api::{DrainRequest, ErrorKind, Host};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_hosts)).routes(routes!(drain_host))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct HostQuery {
    /// Wait until at least this many are up, or for 20 seconds.
    #[serde(default)]
    up: u32,
}

/// List the agents
#[utoipa::path(get, path = "/v1/hosts", params(HostQuery), responses((status = 200, body = Vec<Host>), Failure))]
async fn list_hosts(Extension(leader): Leading, Query(query): Query<HostQuery>) -> Reply<Json<Vec<Host>>> {
    let waited =
        tokio::time::timeout(std::time::Duration::from_secs(20), Hosts::of(&leader).await_up(query.up as usize)).await;
    waited.map_err(|_| ErrorKind::Unavailable.because(format!("fewer than {} hosts are up", query.up)))?;
    Ok(Json(Hosts::of(&leader).list()))
}

/// Give a host no new work, or give it work again
#[utoipa::path(put, path = "/v1/hosts/{name}/drain", params(("name" = String, Path)), request_body = DrainRequest,
    responses((status = 200, body = Host), Failure))]
async fn drain_host(
    Extension(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<DrainRequest>,
) -> Reply<Json<Host>> {
    Ok(Json(Hosts::of(&leader).drain(&name, request.drain)?))
}
