//! Uploaded files, folders and images.

use super::{Failure, Leading, Reply, body_stream, rights::Asking, streamed, transfers::Routes};
use crate::farm::missing_upload;
use axum::{Extension, Json, body::Body, extract::Path, response::Response};
use lockstep_api::{ErrorKind, Object, Result};
use lockstep_packing::upload;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(get_file, put_file)).routes(routes!(has_file))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct FilePath {
    /// The BLAKE3 hash of the file.
    #[param(pattern = "^[0-9a-f]{64}$")]
    pub digest: String,
}

impl FilePath {
    pub fn digest(&self) -> Result<&str> {
        let digest = Some(self.digest.as_str()).filter(|digest| upload::is_digest(digest));
        digest.ok_or_else(|| ErrorKind::BadInput.because("a digest is 64 lower-case hex digits"))
    }
}

/// Store a file, folder or image
///
/// The body is a tar archive whose one top entry is named `v1`.
#[utoipa::path(put, path = "/v1/files/{digest}", params(FilePath),
    request_body(content_type = "application/x-tar"), responses((status = 200, description = "It is stored"), Failure))]
async fn put_file(
    Extension(leader): Leading,
    Extension(who): Asking,
    Path(path): Path<FilePath>,
    body: Body,
) -> Reply<()> {
    leader.objects().for_team(who.team()).put_file(path.digest()?, body_stream(body)).await?;
    leader.give_files(who.team(), [&path.digest]).await?;
    Ok(leader.journal.check_store().await?)
}

/// Fetch a stored file
#[utoipa::path(get, path = "/v1/files/{digest}", params(FilePath),
    responses((status = 200, content_type = "application/x-tar"), Failure))]
async fn get_file(
    Extension(leader): Leading,
    Extension(who): Asking,
    routes: Routes,
    Path(path): Path<FilePath>,
) -> Reply<Response> {
    if !leader.sees_file(&who, path.digest()?).await? {
        Err(ErrorKind::NotFound.because(missing_upload(&path.digest)))?;
    }
    if let Some(elsewhere) = routes.redirect(&leader, Some(vec![Object::File(path.digest()?.to_owned())])).await {
        return Ok(elsewhere);
    }
    Ok(streamed("application/x-tar", leader.objects().file(path.digest()?).await?))
}

/// Whether a file is stored already, and is not about to expire
#[utoipa::path(get, path = "/v1/files/{digest}/present", params(FilePath),
    responses((status = 200, body = bool, content_type = "application/json"), Failure))]
async fn has_file(Extension(leader): Leading, Extension(who): Asking, Path(path): Path<FilePath>) -> Reply<Json<bool>> {
    Ok(Json(leader.sees_file(&who, path.digest()?).await? && leader.has_lasting_file(path.digest()?).await?))
}
