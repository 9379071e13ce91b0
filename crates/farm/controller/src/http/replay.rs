//! Recordings, core files and copies of files: the ways from a failure back to its cause.

use super::{Failure, Leading, Reply, clusters::Id, rights::Asking, streamed};
use crate::farm::{
    Inspector, Keeper,
    streams::{bytes_of, open_in_member},
};
use axum::{
    Extension, Json,
    extract::{Path, Query},
    response::Response,
};
use lockstep_api::{ErrorKind, link::Target};
use lockstep_episode::{Episode, Follow, Source};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(keep_recording)).routes(routes!(get_core)).routes(routes!(get_files))
}

/// Store a cluster's recording, and get the episode that replays it
///
/// The cluster must be paused or have a verdict. Start or submit the episode as it is for an exact replay.
#[utoipa::path(post, path = "/v1/clusters/{id}/recording", params(Id),
    responses((status = 200, body = Episode), Failure))]
async fn keep_recording(Extension(leader): Leading, Extension(who): Asking, Id(id): Id) -> Reply<Json<Episode>> {
    let is_own = who.is_operator() || Inspector::of(&leader).team(id, who.team()).await? == *who.team();
    let episode = leader.keep_recording(id, Keeper::Caller).await?;
    // A token that reads another team's can fetch it as it is, and must leave its own team nothing.
    if let Some(Follow { recording: Source::Stored(digest), .. }) = episode.follow.as_ref().filter(|_| is_own) {
        leader.give_files(who.team(), [digest]).await?;
    }
    Ok(Json(episode))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct ProcessPath {
    member: String,
    /// As the member numbers it.
    #[param(maximum = 4_194_304)]
    pid: u32,
}

/// A member's process as a core file
#[utoipa::path(get, path = "/v1/clusters/{id}/members/{member}/cores/{pid}", params(Id, ProcessPath),
    responses((status = 200, content_type = "application/x-coredump"), Failure))]
async fn get_core(Extension(leader): Leading, Id(id): Id, Path(path): Path<ProcessPath>) -> Reply<Response> {
    let core = open_in_member(&leader, id, &path.member, |member| Target::Core { member, pid: path.pid }).await?;
    Ok(streamed("application/x-coredump", bytes_of(core)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct MemberPath {
    member: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct FilesQuery {
    /// An absolute path in the member.
    #[param(max_length = 4095)]
    path: String,
}

/// A member's file or folder as a tar archive
///
/// The cluster is paused meanwhile, and its run is not affected.
#[utoipa::path(get, path = "/v1/clusters/{id}/members/{member}/files", params(Id, MemberPath, FilesQuery),
    responses((status = 200, content_type = "application/x-tar"), Failure))]
async fn get_files(
    Extension(leader): Leading,
    Id(id): Id,
    Path(MemberPath { member }): Path<MemberPath>,
    Query(FilesQuery { path }): Query<FilesQuery>,
) -> Reply<Response> {
    if path.len() > 4095 || path.contains('\0') {
        return Err(ErrorKind::BadInput.because("a path has at most 4,095 bytes, and no NUL").into());
    }
    let files = open_in_member(&leader, id, &member, |member| Target::Files { member, path }).await?;
    Ok(streamed("application/x-tar", bytes_of(files)))
}
