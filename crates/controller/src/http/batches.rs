//! Files, batches and hosts.

use super::{Failure, JSON_LINES, Leading, Reply, body_stream, leader_changed, streamed};
use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Query},
    response::Response,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use lockstep_api::{Batch, DrainRequest, ErrorKind, Host, Result, Submission, Verdict, link, pipe, upload};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(get_file, put_file))
        .routes(routes!(has_file))
        .routes(routes!(list_batches))
        .routes(routes!(submit_batch, get_batch, remove_batch))
        .routes(routes!(cancel_batch))
        .routes(routes!(list_verdicts))
        .routes(routes!(list_hosts))
        .routes(routes!(drain_host))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct FilePath {
    /// The BLAKE3 hash of the file.
    #[param(pattern = "^[0-9a-f]{64}$")]
    digest: String,
}

impl FilePath {
    fn digest(&self) -> Result<&str> {
        let digest = Some(self.digest.as_str()).filter(|digest| upload::is_digest(digest));
        digest.ok_or_else(|| ErrorKind::BadInput.because("a digest is 64 lower-case hex digits"))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct BatchPath {
    /// Chosen by the caller.
    #[param(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$")]
    id: String,
}

/// Store a file, folder or image
///
/// The body is a tar archive whose one top entry is named `v1`.
#[utoipa::path(put, path = "/v1/files/{digest}", params(FilePath),
    request_body(content_type = "application/x-tar"), responses((status = 200, description = "It is stored"), Failure))]
async fn put_file(Extension(leader): Leading, Path(path): Path<FilePath>, body: Body) -> Reply<()> {
    Ok(leader.objects().put_file(path.digest()?, body_stream(body)).await?)
}

/// Fetch a stored file
#[utoipa::path(get, path = "/v1/files/{digest}", params(FilePath),
    responses((status = 200, content_type = "application/x-tar"), Failure))]
async fn get_file(Extension(leader): Leading, Path(path): Path<FilePath>) -> Reply<Response> {
    Ok(streamed("application/x-tar", leader.objects().file(path.digest()?).await?))
}

/// Whether a file is stored already, and is not about to expire
#[utoipa::path(get, path = "/v1/files/{digest}/present", params(FilePath),
    responses((status = 200, body = bool, content_type = "application/json"), Failure))]
async fn has_file(Extension(leader): Leading, Path(path): Path<FilePath>) -> Reply<Json<bool>> {
    Ok(Json(leader.has_lasting_file(path.digest()?).await?))
}

/// List the batches, oldest first
#[utoipa::path(get, path = "/v1/batches", responses((status = 200, body = Vec<Batch>), Failure))]
async fn list_batches(Extension(leader): Leading) -> Json<Vec<Batch>> {
    Json(leader.batches())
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
    Ok(Json(leader.submit(&path.id, submission).await?))
}

/// A batch's progress
#[utoipa::path(get, path = "/v1/batches/{id}", params(BatchPath), responses((status = 200, body = Batch), Failure))]
async fn get_batch(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<Json<Batch>> {
    Ok(Json(leader.batch(&path.id).await?))
}

/// Cancel a batch and delete its results
#[utoipa::path(delete, path = "/v1/batches/{id}", params(BatchPath),
    responses((status = 200, description = "It is gone"), Failure))]
async fn remove_batch(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<()> {
    Ok(leader.remove_batch(&path.id).await?)
}

/// Stop a batch, and keep its verdicts so far
#[utoipa::path(post, path = "/v1/batches/{id}/cancel", params(BatchPath),
    responses((status = 200, body = Batch), Failure))]
async fn cancel_batch(Extension(leader): Leading, Path(path): Path<BatchPath>) -> Reply<Json<Batch>> {
    Ok(Json(leader.cancel(&path.id).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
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
    responses((status = 200, body = Verdict, content_type = "application/x-ndjson"), Failure))]
async fn list_verdicts(
    Extension(leader): Leading,
    Path(path): Path<BatchPath>,
    Query(query): Query<VerdictQuery>,
) -> Reply<Response> {
    leader.batch(&path.id).await?;
    let lines = stream::try_unfold((leader, path.id, query.from), move |(leader, id, from)| async move {
        if query.follow {
            let news = leader.deposed.run_until_cancelled(leader.await_verdict(&id, from));
            let Ok(news) = tokio::time::timeout(link::HEARTBEAT, news).await else {
                return Ok(Some((Bytes::from_static(b"\n"), (leader, id, from))));
            };
            news.ok_or_else(leader_changed)?;
        }
        let (verdicts, mut lines) = (leader.verdicts(&id, from).await?, Vec::new());
        verdicts.iter().try_for_each(|verdict| pipe::write_json_line(&mut lines, verdict))?;
        Ok(verdicts.last().map(|last| (lines.into(), (leader, id, last.seq + 1))))
    });
    Ok(streamed(JSON_LINES, lines.boxed()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct HostQuery {
    /// Wait until at least this many are up, or for 20 seconds.
    #[serde(default)]
    up: u32,
}

/// List the agents
#[utoipa::path(get, path = "/v1/hosts", params(HostQuery), responses((status = 200, body = Vec<Host>), Failure))]
async fn list_hosts(Extension(leader): Leading, Query(query): Query<HostQuery>) -> Reply<Json<Vec<Host>>> {
    let waited = tokio::time::timeout(std::time::Duration::from_secs(20), leader.await_hosts(query.up as usize)).await;
    waited.map_err(|_| ErrorKind::Unavailable.because(format!("fewer than {} hosts are up", query.up)))?;
    Ok(Json(leader.hosts()))
}

/// Give a host no new work, or give it work again
#[utoipa::path(put, path = "/v1/hosts/{name}/drain", params(("name" = String, Path)), request_body = DrainRequest,
    responses((status = 200, body = Host), Failure))]
async fn drain_host(
    Extension(leader): Leading,
    Path(name): Path<String>,
    Json(request): Json<DrainRequest>,
) -> Reply<Json<Host>> {
    Ok(Json(leader.drain(&name, request.drain).await?))
}
