//! Starting and steering clusters.

use super::{
    Committed, Failure, Leading, Reply,
    rights::Asking,
    spool::{large_json, spool, spooled_json},
};
use crate::farm::{Inspector, Steering, unknown_cluster, uploads_of};
use axum::{
    Extension, Json,
    extract::{FromRequestParts, MatchedPath, Path, Query, Request},
    http::{HeaderMap, Method, StatusCode, request::Parts},
    response::{IntoResponse, Response},
};
use futures_util::TryStreamExt;
use lockstep_api::{
    CLAIM_HEADER, Cluster, ClusterId, ErrorKind, FaultRequest, ForkRequest, Hold, HoldRequest, Reading, Record,
    ResumeRequest, StartRequest,
};
use serde::Deserialize;
use std::{
    io::{self, Read, Seek, SeekFrom, Write},
    pin::pin,
    time::Duration,
};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

/// Most starts need no second request, and few proxies cut one sooner.
const SHORT_START: Duration = Duration::from_secs(2);

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(start_cluster, list_clusters))
        .routes(routes!(get_cluster, remove_cluster))
        .routes(routes!(wait_for_cluster))
        .routes(routes!(get_record))
        .routes(routes!(pause_cluster, await_pause))
        .routes(routes!(resume_cluster))
        .routes(routes!(fork_cluster))
        .routes(routes!(apply_fault))
        .routes(routes!(take_hold))
        .routes(routes!(renew_hold, release_hold))
        .routes(routes!(renew_owner))
        .routes(routes!(claim_clusters))
}

/// The cluster in a request's path, unless it has been removed or is not the client's to use.
#[derive(IntoParams)]
#[into_params(names("id"), parameter_in = Path)]
pub struct Id(#[param(value_type = String, pattern = "^[0-9a-f]{16}$")] pub ClusterId);

impl<S: Send + Sync> FromRequestParts<S> for Id {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Reply<Self> {
        let id = super::id_in_path(parts).await?.parse()?;
        let leading = Leading::from_request_parts(parts, state).await;
        let leader = leading.map_err(|rejection| ErrorKind::Internal.because(rejection))?;
        let (who, need) = super::rights::asking(parts)?;
        if !who.is_operator() {
            who.check_for(need, &Inspector::of(&leader).team(id, who.team()).await?, || unknown_cluster(id))?;
        }
        if parts.method != Method::DELETE {
            leader.check_not_stranded(id)?;
        }
        leader.check_not_removed(id).await?;
        Ok(Self(id))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct HoldPath {
    hold: u64,
}

pub fn files_of(request: &mut StartRequest) -> Vec<String> {
    uploads_of(std::slice::from_mut(&mut request.episode)).into_iter().chain(request.snapshots.clone()).collect()
}

/// Start a cluster to work with
///
/// It is not run again if it loses a host. With `Prefer: respond-async`, one that takes over 2 s to get to its `until_ns`
/// is answered with 202, and `GET /v1/clusters/{id}/pause` waits for the rest.
#[utoipa::path(post, path = "/v1/clusters", request_body = StartRequest,
    responses((status = 200, body = Cluster), (status = 202, body = Cluster, description = "It has yet to pause"), Failure))]
async fn start_cluster(
    Extension(leader): Leading,
    headers: HeaderMap,
    Extension(who): Asking,
    Json(mut request): Json<StartRequest>,
) -> Reply<(StatusCode, Json<Cluster>)> {
    leader.check_sees_files(&who, &files_of(&mut request)).await?;
    let will_claim = headers.contains_key(CLAIM_HEADER);
    let most = prefers(&headers, "respond-async").then_some(SHORT_START);
    let (cluster, has_settled) =
        Steering::of(&leader).start_within(request, who.team().clone(), will_claim, most).await?;
    leader.await_claim(will_claim.then_some(cluster.id));
    Ok((if has_settled { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(cluster)))
}

/// List the clusters on hosts, and clients' clusters that have ended
#[utoipa::path(get, path = "/v1/clusters", responses((status = 200, body = Vec<Cluster>), Failure))]
async fn list_clusters(Extension(leader): Leading, Extension(who): Asking) -> Reply<Response> {
    // Their reports may not fit in memory together, so they are sorted in a file.
    let (mut unsorted, mut places) = (spool(), Vec::new());
    let mut clusters = pin!(Inspector::of(&leader).list(&who).map_ok(|cluster| who.name_batch_of(cluster)));
    while let Some(cluster) = clusters.try_next().await? {
        let (start, bytes) = (unsorted.stream_position()?, serde_json::to_vec(&cluster)?);
        places.push((cluster.name, cluster.id, start, bytes.len() as u64));
        unsorted.write_all(&bytes)?;
    }
    places.sort();
    spooled_json(move |into| {
        into.write_all(b"[")?;
        for (nth, (_, _, start, bytes)) in places.into_iter().enumerate() {
            into.write_all(if nth == 0 { b"" } else { b"," })?;
            unsorted.seek(SeekFrom::Start(start))?;
            io::copy(&mut Read::take(&mut unsorted, bytes), into)?;
        }
        into.write_all(b"]")
    })
    .await
}

/// A cluster's status, with all its members at one reading
///
/// While it waits for a host that is lost, it answers 503. With `Prefer: wait=0` it answers 409 then.
#[utoipa::path(get, path = "/v1/clusters/{id}", params(Id), responses((status = 200, body = Cluster), Failure))]
async fn get_cluster(
    Extension(leader): Leading,
    Extension(who): Asking,
    Id(id): Id,
    headers: HeaderMap,
) -> Reply<Response> {
    let status = Inspector::of(&leader).status(id).await.map_err(|error| {
        if error.is_of_silent_host() && prefers(&headers, "wait=0") {
            ErrorKind::Conflict.because(error)
        } else {
            error
        }
    });
    let status = who.name_batch_of(status?);
    let committed = Inspector::of(&leader).is_committed(id).then_some(Extension(Committed));
    Ok((committed, large_json(status).await?).into_response())
}

/// End a cluster and delete its output
///
/// A batch's cluster is only stopped: it gets the verdict `incomplete`, and keeps its output.
#[utoipa::path(delete, path = "/v1/clusters/{id}", params(Id),
    responses((status = 200, description = "It is gone"), Failure))]
async fn remove_cluster(Extension(leader): Leading, Id(id): Id) -> Reply<()> {
    Ok(Steering::of(&leader).remove(id).await?)
}

/// Wait until a cluster has a report
///
/// While it waits for a host that is lost, it answers 503.
#[utoipa::path(get, path = "/v1/clusters/{id}/wait", params(Id), responses((status = 200, body = Cluster), Failure))]
async fn wait_for_cluster(Extension(leader): Leading, Extension(who): Asking, Id(id): Id) -> Reply<Response> {
    large_json(who.name_batch_of(leader.while_within_reach(id, Inspector::of(&leader).wait(id)).await?)).await
}

/// A cluster's full record: the details behind its report, and the timeline
#[utoipa::path(get, path = "/v1/clusters/{id}/record", params(Id), responses((status = 200, body = Record), Failure))]
async fn get_record(Extension(leader): Leading, Id(id): Id) -> Reply<Response> {
    large_json(leader.while_within_reach(id, Inspector::of(&leader).record(id)).await?).await
}

/// Stop a whole cluster, with its clock
#[utoipa::path(post, path = "/v1/clusters/{id}/pause", params(Id), responses((status = 200, body = Cluster), Failure))]
async fn pause_cluster(Extension(leader): Leading, Id(id): Id) -> Reply<Json<Cluster>> {
    Ok(Json(leader.while_within_reach(id, Steering::of(&leader).pause(id)).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Until {
    /// As its start had it.
    #[param(format = "uint64")]
    until_ns: u64,
}

/// Wait until a new cluster has paused, or has a report
///
/// It follows a start that was answered with 202, and is safe to repeat. The time for the cluster's claim begins as it ends.
#[utoipa::path(get, path = "/v1/clusters/{id}/pause", params(Id, Until), responses((status = 200, body = Cluster), Failure))]
async fn await_pause(
    Extension(leader): Leading,
    Extension(who): Asking,
    Id(id): Id,
    Query(Until { until_ns }): Query<Until>,
) -> Reply<Response> {
    large_json(who.name_batch_of(Steering::of(&leader).await_pause(id, until_ns).await?)).await
}

/// Resume a cluster
#[utoipa::path(post, path = "/v1/clusters/{id}/resume", params(Id), request_body = ResumeRequest,
    responses((status = 200, body = Cluster), Failure))]
async fn resume_cluster(
    Extension(leader): Leading,
    Id(id): Id,
    Json(request): Json<ResumeRequest>,
) -> Reply<Json<Cluster>> {
    Ok(Json(leader.while_within_reach(id, Steering::of(&leader).resume(id, request.until_ns)).await?))
}

/// Fork a whole cluster
///
/// It makes all the copies or none. Each one's `clock_ns` is the reading at the fork.
#[utoipa::path(post, path = "/v1/clusters/{id}/forks", params(Id), request_body = ForkRequest,
    responses((status = 200, body = Vec<Cluster>), Failure))]
async fn fork_cluster(
    Extension(leader): Leading,
    headers: HeaderMap,
    Id(id): Id,
    Extension(who): Asking,
    Json(mut request): Json<ForkRequest>,
) -> Reply<Json<Vec<Cluster>>> {
    request.owner = request.owner.map(|owner| leader.owner_of_copies(id, owner, who.team())).transpose()?;
    let will_claim = headers.contains_key(CLAIM_HEADER);
    let copies = leader.while_within_reach(id, Steering::of(&leader).fork(id, request, will_claim)).await?;
    leader.await_claim(copies.iter().map(|copy| copy.id).filter(|_| will_claim));
    Ok(Json(copies))
}

/// Inject a fault
#[utoipa::path(post, path = "/v1/clusters/{id}/faults", params(Id), request_body = FaultRequest,
    responses((status = 200, body = Reading), Failure))]
async fn apply_fault(
    Extension(leader): Leading,
    Id(id): Id,
    Json(request): Json<FaultRequest>,
) -> Reply<Json<Reading>> {
    leader.hear_from_hosts_of(id).await?;
    Ok(Json(Steering::of(&leader).fault(id, &request.action).await?))
}

/// Stop warps for a while
///
/// It answers once no warp can begin.
#[utoipa::path(post, path = "/v1/clusters/{id}/holds", params(Id), request_body = HoldRequest,
    responses((status = 200, body = Hold), Failure))]
async fn take_hold(Extension(leader): Leading, Id(id): Id, Json(request): Json<HoldRequest>) -> Reply<Response> {
    Ok((Extension(Committed), Json(Steering::of(&leader).hold(id, request).await?)).into_response())
}

/// Start a hold's lease again
///
/// It answers 409 if the hold was lost. With `Prefer: return=minimal` it gives no reading, and so waits for no commit.
#[utoipa::path(put, path = "/v1/clusters/{id}/holds/{hold}", params(Id, HoldPath), request_body = HoldRequest,
    responses((status = 200, body = Reading), (status = 204, description = "It is renewed"), Failure))]
async fn renew_hold(
    Extension(leader): Leading,
    Id(id): Id,
    Path(path): Path<HoldPath>,
    headers: HeaderMap,
    Json(request): Json<HoldRequest>,
) -> Reply<Response> {
    if request.run {
        leader.journal.still_leads().await?;
    }
    let reading = Steering::of(&leader).renew(id, path.hold, request).await?;
    Ok(match wants_no_reading(&headers) {
        true => (Extension(Committed), StatusCode::NO_CONTENT).into_response(),
        false => Json(reading).into_response(),
    })
}

fn prefers(headers: &HeaderMap, wish: &str) -> bool {
    headers.get("prefer").is_some_and(|its| its == wish)
}

fn wants_no_reading(headers: &HeaderMap) -> bool {
    prefers(headers, "return=minimal")
}

/// Its success is the agent's word alone, and so need not wait until a slow store shows who leads.
pub fn is_bare_renewal(request: &Request) -> bool {
    let route = request.extensions().get().map(MatchedPath::as_str);
    request.method() == Method::PUT
        && route == Some("/v1/clusters/{id}/holds/{hold}")
        && wants_no_reading(request.headers())
}

/// End a hold
///
/// Success shows that it lasted until the reading given. Tries that `Lockstep-Try` numbers all get the first one's answer.
#[utoipa::path(delete, path = "/v1/clusters/{id}/holds/{hold}", params(Id, HoldPath),
    responses((status = 200, body = Reading), Failure))]
async fn release_hold(Extension(leader): Leading, Id(id): Id, Path(path): Path<HoldPath>) -> Reply<Json<Reading>> {
    Ok(Json(Steering::of(&leader).release(id, path.hold).await?))
}

/// Start the lease again for each cluster and batch that has this owner
///
/// The operator renews that of another team as `NAME@TEAM`.
#[utoipa::path(put, path = "/v1/owners/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "It is renewed"), Failure))]
async fn renew_owner(Extension(leader): Leading, Extension(who): Asking, Path(name): Path<String>) {
    let team = lockstep_api::Team::of_batch(&who.team().batch_key(&name));
    if who.may_change(&team) {
        leader.renew_owner(name.split_once('@').map_or(&name, |(name, _)| name), &team);
    }
}

/// Keep new clusters
///
/// Those of a start or a fork that had the header `lockstep-claim` are removed unless this follows within 8 s.
#[utoipa::path(post, path = "/v1/claims", request_body = Vec<ClusterId>,
    responses((status = 200, description = "They stay"), Failure))]
async fn claim_clusters(
    Extension(leader): Leading,
    Extension(who): Asking,
    Json(clusters): Json<Vec<ClusterId>>,
) -> Reply<()> {
    Ok(leader.claim(&clusters, &who)?)
}
