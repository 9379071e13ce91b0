//! Batches and their verdicts.

use super::{
    Committed, Failure, JSON_LINES, Leading, Reply, leader_changed,
    rights::{Asking, asking},
    spool::spooled,
    streamed,
};
use crate::{
    farm::{Batches, Leader, Searches, Verdicts, unknown_batch, uploads_of},
    principal::{Need, Principal},
};
use axum::{
    Extension, Json,
    extract::{FromRequestParts, Path, Query, Request},
    http::{Method, request::Parts},
    middleware::{self, Next},
    response::Response,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{
    BATCH_STAMP, Batch, ErrorKind, Result, SearchStatus, Submission, Team, VerdictLine, pipe, socket::with_beats,
};
use lockstep_episode::Episode;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(submit_batch, get_batch, remove_batch))
        .routes(routes!(cancel_batch))
        .routes(routes!(list_verdicts))
        .routes(routes!(get_search))
        .routes(routes!(get_episode))
        .route_layer(middleware::from_fn(tell_apart))
        .routes(routes!(list_batches))
}

/// The farm's key for the batch in a request's path, if that is the client's to use.
#[derive(IntoParams)]
#[into_params(names("id"), parameter_in = Path)]
pub struct BatchKey(
    /// Chosen by the client. Another team's is `NAME@TEAM`.
    #[param(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}(@[A-Za-z0-9][A-Za-z0-9._-]{0,99})?$")]
    pub String,
);

impl BatchKey {
    pub fn of(who: &Principal, need: Need, id: &str) -> Result<Self> {
        let key = who.team().batch_key(id);
        who.check_for(need, &Team::of_batch(&key), || unknown_batch(id)).map(|()| Self(key))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for BatchKey {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        let (id, (who, need)) = (super::id_in_path(parts).await?, asking(parts)?);
        Ok(Self::of(&who, need, &id)?)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Page {
    /// Only those that were submitted after the batch with this id.
    after: Option<String>,
    /// At most this many.
    limit: Option<usize>,
}

fn for_caller(leader: &std::sync::Arc<Leader>, who: &Principal, batch: Batch) -> Batch {
    let batch = Batches::of(leader).explain_wait(batch);
    Batch { page_url: leader.page_url(), ..who.name_batch(batch) }
}

/// List the batches, oldest first
#[utoipa::path(get, path = "/v1/batches", params(Page), responses((status = 200, body = Vec<Batch>), Failure))]
async fn list_batches(
    Extension(leader): Leading,
    Extension(who): Asking,
    Query(page): Query<Page>,
) -> Reply<(Extension<Committed>, Json<Vec<Batch>>)> {
    let after = page.after.map(|id| who.team().batch_key(&id));
    let batches = Batches::of(&leader).list(&who, after.as_deref(), page.limit.unwrap_or(usize::MAX))?;
    Ok((Extension(Committed), Json(batches.into_iter().map(|batch| for_caller(&leader, &who, batch)).collect())))
}

const OTHER_VERSION: &str =
    "this command is of another version than the farm, and could not read the results: install the farm's version";

/// Queue a batch
///
/// It is durable once this answers. The same submission under the same id is not run again.
#[utoipa::path(put, path = "/v1/batches/{id}", params(BatchKey), request_body = Submission,
    responses((status = 200, body = Batch), Failure))]
async fn submit_batch(
    Extension(leader): Leading,
    BatchKey(key): BatchKey,
    Extension(who): Asking,
    headers: axum::http::HeaderMap,
    Json(text): Json<Box<RawValue>>,
) -> Reply<Json<Batch>> {
    let formats = headers.get(lockstep_api::FORMATS_HEADER);
    if formats.is_some_and(|formats| *formats != lockstep_api::formats()) {
        Err(ErrorKind::BadInput.because(OTHER_VERSION))?;
    }
    // A large one takes seconds, in which the leader must renew its lease and hear its hosts.
    let parsed = tokio::task::spawn_blocking(move || Json::from_bytes(text.get().as_bytes())).await?;
    let Json::<Submission>(mut submission) =
        parsed.map_err(|rejection| ErrorKind::BadInput.because(rejection.body_text()))?;
    // Commands up to 0ff946fc name no formats. Only they both number their tries and write earlier episodes.
    if formats.is_none()
        && headers.contains_key(lockstep_api::TRY_HEADER)
        && submission.episodes.iter().any(|it| it.predates(5))
    {
        Err(ErrorKind::BadInput.because(OTHER_VERSION))?;
    }
    let team = lockstep_api::Team::of_batch(&key);
    let files = if team.is_operator() { Vec::new() } else { Vec::from_iter(uploads_of(&mut submission.episodes)) };
    leader.check_sees_files(&who, &files).await?;
    let batch = Batches::of(&leader).submit(&key, submission).await?;
    if who.is_operator() {
        leader.give_files(&team, &files).await?;
    }
    Ok(Json(for_caller(&leader, &who, batch)))
}

/// A batch's progress
#[utoipa::path(get, path = "/v1/batches/{id}", params(BatchKey), responses((status = 200, body = Batch), Failure))]
async fn get_batch(
    Extension(who): Asking,
    Extension(leader): Leading,
    BatchKey(key): BatchKey,
) -> Reply<(Extension<Committed>, Json<Batch>)> {
    Batches::of(&leader).complete(&key).await?;
    Ok((Extension(Committed), Json(for_caller(&leader, &who, Batches::of(&leader).describe_committed(&key)?))))
}

/// Cancel a batch and delete its results
#[utoipa::path(delete, path = "/v1/batches/{id}", params(BatchKey),
    responses((status = 200, description = "It is gone"), Failure))]
async fn remove_batch(Extension(leader): Leading, BatchKey(key): BatchKey) -> Reply<()> {
    Ok(Batches::of(&leader).remove(&key)?)
}

/// Stop a batch, and keep its verdicts so far
///
/// Each episode that is running gets the verdict `incomplete`, with its output so far.
#[utoipa::path(post, path = "/v1/batches/{id}/cancel", params(BatchKey),
    responses((status = 200, body = Batch), Failure))]
async fn cancel_batch(
    Extension(leader): Leading,
    Extension(who): Asking,
    BatchKey(key): BatchKey,
) -> Reply<Json<Batch>> {
    Ok(Json(for_caller(&leader, &who, Batches::of(&leader).cancel(&key).await?)))
}

/// One of a batch's episodes, as it was submitted
#[utoipa::path(get, path = "/v1/batches/{id}/episodes/{index}",
    params(BatchKey, ("index" = u32, Path, description = "As in a verdict's `episode`")),
    responses((status = 200, body = Episode), Failure))]
async fn get_episode(
    Extension(leader): Leading,
    BatchKey(key): BatchKey,
    Path((_, index)): Path<(String, u32)>,
) -> Reply<Json<Episode>> {
    Ok(Json(Batches::of(&leader).episode(&key, index).await?))
}

/// What a search has found
///
/// It is as last stored, about a second ago. A finding's cluster can be read until a smaller failure replaces it.
#[utoipa::path(get, path = "/v1/batches/{id}/search", params(BatchKey),
    responses((status = 200, body = SearchStatus), Failure))]
async fn get_search(Extension(leader): Leading, BatchKey(key): BatchKey) -> Reply<Json<SearchStatus>> {
    Ok(Json(Searches::of(&leader).status(&key).await?))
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
#[utoipa::path(get, path = "/v1/batches/{id}/verdicts", params(BatchKey, VerdictQuery),
    responses((status = 200, body = VerdictLine, content_type = "application/x-ndjson"), Failure))]
async fn list_verdicts(
    Extension(leader): Leading,
    BatchKey(key): BatchKey,
    Query(query): Query<VerdictQuery>,
) -> Reply<Response> {
    let (id, stamp) = (key.clone(), Verdicts::of(&leader).stamp(&key)?);
    // A stream that has begun can no longer say why it fails.
    if query.follow && leader.journal.check_writable().is_err() {
        Verdicts::of(&leader).await_one(&id, query.from).await?;
    }
    let pieces = stream::try_unfold((leader, id, query.from), move |(leader, id, from)| async move {
        let read = async {
            if query.follow {
                Verdicts::of(&leader).await_one(&id, from).await?;
            }
            Verdicts::of(&leader).read(&id, from).await
        };
        let verdicts = leader.deposed.run_until_cancelled(read).await.ok_or_else(leader_changed)??;
        check_stamp(&leader, &id, stamp)?;
        let count = verdicts.len() as u64;
        if count == 0 {
            return Ok(None);
        }
        let lines = spooled(move |into| verdicts.iter().try_for_each(|verdict| pipe::write_json_line(into, verdict)));
        Result::<_>::Ok(Some((lines.await?.0, (leader, id, from + count))))
    });
    let mut lines = pieces.map_err(std::io::Error::from).try_flatten().boxed().fuse();
    if query.follow {
        // A line that waits for the disk must not be cut in two.
        let beat = |is_mid_line: &mut bool, bytes: Option<std::io::Result<Bytes>>| {
            let bytes = bytes.unwrap_or_else(|| Ok(Bytes::from_static(if *is_mid_line { b"" } else { b"\n" })));
            *is_mid_line =
                bytes.as_ref().ok().and_then(|bytes| bytes.last()).map_or(*is_mid_line, |last| *last != b'\n');
            std::future::ready(Some(bytes))
        };
        return Ok(streamed(JSON_LINES, with_beats(lines).scan(false, beat).boxed()));
    }
    let first = lines.try_next().await?;
    Ok(streamed(JSON_LINES, stream::iter(first.map(Ok)).chain(lines).boxed()))
}

fn check_stamp(leader: &Arc<Leader>, id: &str, stamp: u64) -> Result<()> {
    match Verdicts::of(leader).stamp(id)? == stamp {
        true => Ok(()),
        false => Err(ErrorKind::NotFound.because(format!("batch {id} was deleted, and another has its name now"))),
    }
}

/// Tells clients which batch of its name they have reached, and refuses those that ask for an earlier one.
async fn tell_apart(
    Extension(leader): Leading,
    BatchKey(key): BatchKey,
    request: Request,
    next: Next,
) -> Reply<Response> {
    let asked =
        request.headers().get(BATCH_STAMP).map(|stamp| stamp.to_str().ok().and_then(|stamp| stamp.parse().ok()));
    let asked =
        asked.map(|stamp| stamp.ok_or_else(|| ErrorKind::BadInput.because(format!("{BATCH_STAMP} is no number"))));
    if let Some(stamp) = asked.transpose()? {
        check_stamp(&leader, &key, stamp)?;
    }
    let before = Verdicts::of(&leader).stamp(&key).ok();
    let (is_read, mut response) = (request.method() == Method::GET, next.run(request).await);
    if let Some(stamp) = before.filter(|_| is_read) {
        check_stamp(&leader, &key, stamp)?;
    }
    if let Ok(stamp) = Verdicts::of(&leader).stamp(&key) {
        response.headers_mut().insert(BATCH_STAMP, stamp.into());
    }
    Ok(response)
}
