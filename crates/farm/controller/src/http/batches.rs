//! Batches and their verdicts.

use super::{Failure, JSON_LINES, Leading, Reply, leader_changed, streamed};
use crate::farm::{Batches, Searches, Verdicts};
use axum::{
    Extension, Json,
    extract::{Path, Query},
    response::Response,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use lockstep_api::{Batch, SearchStatus, Submission, VerdictLine, link, pipe};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(list_batches))
        .routes(routes!(submit_batch, get_batch, remove_batch))
        .routes(routes!(cancel_batch))
        .routes(routes!(list_verdicts))
        .routes(routes!(get_search))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct BatchPath {
    /// Chosen by the caller.
    #[param(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$")]
    id: String,
}

/// List the batches, oldest first
#[utoipa::path(get, path = "/v1/batches", responses((status = 200, body = Vec<Batch>), Failure))]
async fn list_batches(Extension(leader): Leading) -> Json<Vec<Batch>> {
    Json(Batches::of(&leader).list())
}

/// Queue a batch
///
/// It is durable once this answers. The same submission under the same id is not run again.
#[utoipa::path(put, path = "/v1/batches/{id}", params(BatchPath), request_body = Submission,
    responses((status = 200, body = Batch), Failure))]
async fn submit_batch(
    Extension(leader): Leading,
    Path(path): Path<BatchPath>,
    Json(submission): Json<Submission>,
) -> Reply<Json<Batch>> {
    Ok(Json(Batches::of(&leader).submit(&path.id, submission).await?))
}

/// A batch's progress
#[utoipa::path(get, path = "/v1/batches/{id}", params(BatchPath), responses((status = 200, body = Batch), Failure))]
async fn get_batch(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<Json<Batch>> {
    Ok(Json(Batches::of(&leader).describe(&path.id)?))
}

/// Cancel a batch and delete its results
#[utoipa::path(delete, path = "/v1/batches/{id}", params(BatchPath),
    responses((status = 200, description = "It is gone"), Failure))]
async fn remove_batch(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<()> {
    Ok(Batches::of(&leader).remove(&path.id)?)
}

/// Stop a batch, and keep its verdicts so far
///
/// Each episode that is running gets the verdict `incomplete`, with its output so far.
#[utoipa::path(post, path = "/v1/batches/{id}/cancel", params(BatchPath),
    responses((status = 200, body = Batch), Failure))]
async fn cancel_batch(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<Json<Batch>> {
    Ok(Json(Batches::of(&leader).cancel(&path.id).await?))
}

/// What a search has found
///
/// It is as last stored, about a second ago. A finding's cluster can be read until a smaller one takes its place.
#[utoipa::path(get, path = "/v1/batches/{id}/search", params(BatchPath),
    responses((status = 200, body = SearchStatus), Failure))]
async fn get_search(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<Json<SearchStatus>> {
    Ok(Json(Searches::of(&leader).status(&path.id).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct VerdictQuery {
    /// The first verdict's `seq`.
    #[serde(default)]
    from: u64,
    /// Go on until the batch ends, with an empty line each second while there is no news.
    #[serde(default)]
    follow: bool,
}

/// A batch's verdicts, one on each line
#[utoipa::path(get, path = "/v1/batches/{id}/verdicts", params(BatchPath, VerdictQuery),
    responses((status = 200, body = VerdictLine, content_type = "application/x-ndjson"), Failure))]
async fn list_verdicts(
    Extension(leader): Leading,
    Path(path): Path<BatchPath>,
    Query(query): Query<VerdictQuery>,
) -> Reply<Response> {
    Batches::of(&leader).describe(&path.id)?;
    // A stream that has begun can no longer say why it fails.
    if query.follow && leader.journal.check_writable().is_err() {
        Verdicts::of(&leader).await_one(&path.id, query.from).await?;
    }
    let lines = stream::try_unfold((leader, path.id, query.from), move |(leader, id, from)| async move {
        if query.follow {
            let news = leader.deposed.run_until_cancelled(Verdicts::of(&leader).await_one(&id, from));
            let Ok(news) = tokio::time::timeout(link::HEARTBEAT, news).await else {
                return Ok(Some((Bytes::from_static(b"\n"), (leader, id, from))));
            };
            news.ok_or_else(leader_changed)??;
        }
        let (verdicts, mut lines) = (Verdicts::of(&leader).read(&id, from).await?, Vec::new());
        verdicts.iter().try_for_each(|verdict| pipe::write_json_line(&mut lines, verdict))?;
        Ok((!verdicts.is_empty()).then(|| (lines.into(), (leader, id, from + verdicts.len() as u64))))
    });
    Ok(streamed(JSON_LINES, lines.boxed()))
}
