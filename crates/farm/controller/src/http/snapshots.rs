//! Saved clusters, and what agents ask while clusters move.

use super::{
    Failure, Leading, Reply, body_stream,
    clusters::{Id, files_of},
    rights::Asking,
    streamed,
};
use crate::{Controller, credentials::Shown};
use axum::{
    Extension, Json, RequestExt, Router,
    body::Body,
    extract::{MatchedPath, Path, Request},
    response::{IntoResponse, Response},
    routing::{get, put},
};
use lockstep_api::{
    ClusterId, Error, StartRequest,
    moving::{Leaving, Placement, Progress, Recorded},
};
use utoipa_axum::{router::OpenApiRouter, routes};

const PLACEMENT: &str = "/v1/link/moves/{cluster}/{attempt}";

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(save_cluster)).routes(routes!(upload_saved_cluster))
}

pub fn agents_routes() -> Router {
    Router::new()
        .route(PLACEMENT, get(placement_after))
        .route("/v1/link/moves/{cluster}/{attempt}/{part}", get(departure))
        .route("/v1/link/leaving/{host}", put(let_leave))
}

/// A paused cluster as one file, with its guests' memory and disks and all their secrets
///
/// It is a tar archive, which also holds the cluster's episode, uploads, output and recording.
#[utoipa::path(get, path = "/v1/clusters/{id}/snapshot", params(Id),
    responses((status = 200, content_type = "application/x-tar"), Failure))]
async fn save_cluster(Extension(leader): Leading, Id(id): Id) -> Reply<Response> {
    Ok(streamed("application/x-tar", leader.save(id).await?))
}

/// Store a saved cluster, and get the request that starts it
#[utoipa::path(put, path = "/v1/snapshots", request_body(content_type = "application/x-tar"),
    responses((status = 200, body = StartRequest), Failure))]
async fn upload_saved_cluster(
    Extension(leader): Leading,
    Extension(who): Asking,
    body: Body,
) -> Reply<Json<StartRequest>> {
    let mut request = leader.take_saved(who.team(), body_stream(body)).await?;
    leader.give_files(who.team(), &files_of(&mut request)).await?;
    Ok(Json(request))
}

async fn placement_after(
    Extension(leader): Leading,
    Path((id, attempt)): Path<(ClusterId, u64)>,
) -> Reply<Json<Recorded>> {
    Ok(Json(leader.placement_after(id, Placement(attempt)).await?))
}

/// Of agents' requests, only that for a placement can be answered with no leader.
pub async fn answer_while_halted(controller: &Controller, mut request: Request, why: Error) -> Reply<Response> {
    let is_due = request.extensions().get().map(MatchedPath::as_str) == Some(PLACEMENT)
        && matches!(request.extensions().get(), Some(Shown::Operators));
    match request.extract_parts::<Path<(ClusterId, u64)>>().await {
        Ok(Path((id, _))) if is_due => Ok(Json(controller.placement_at_halt(id, why).await?).into_response()),
        _ => Err(why)?,
    }
}

async fn departure(
    Extension(leader): Leading,
    Path((id, attempt, part)): Path<(ClusterId, u64, usize)>,
) -> Reply<Response> {
    Ok(streamed("application/x-tar", leader.departure(id, Placement(attempt), part).await?))
}

async fn let_leave(
    Extension(leader): Leading,
    Path(host): Path<String>,
    Json(leaving): Json<Leaving>,
) -> Reply<Json<Progress>> {
    Ok(Json(leader.let_leave(&host, leaving).await?))
}
