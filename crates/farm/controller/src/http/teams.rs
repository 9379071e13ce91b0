//! Teams and their tokens.

use super::{Failure, Leading, Reply, rights::Asking};
use axum::{Extension, Json, extract::Path};
use lockstep_api::{
    Team,
    team::{Grant, NewToken, Share, TeamStatus, Token},
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(get_grant))
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(revoke_token))
        .routes(routes!(list_teams))
        .routes(routes!(set_share))
}

/// The team and the rights of the request's own token
#[utoipa::path(get, path = "/v1/token", responses((status = 200, body = Grant), Failure))]
async fn get_grant(Extension(who): Asking) -> Json<Grant> {
    Json(Grant::clone(&who.grant))
}

/// Make a token for a team
#[utoipa::path(post, path = "/v1/tokens", request_body = Grant, responses((status = 200, body = NewToken), Failure))]
async fn create_token(Extension(leader): Leading, Json(grant): Json<Grant>) -> Reply<Json<NewToken>> {
    Ok(Json(leader.create_token(grant)?))
}

/// List the teams' tokens
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, body = Vec<Token>), Failure))]
async fn list_tokens(Extension(leader): Leading) -> Json<Vec<Token>> {
    Json(leader.tokens())
}

/// Revoke a token
///
/// Its open requests and streams are closed. The team's batches and clusters go on.
#[utoipa::path(delete, path = "/v1/tokens/{id}", params(("id" = String, Path)),
    responses((status = 200, body = Token), Failure))]
async fn revoke_token(Extension(leader): Leading, Path(id): Path<String>) -> Reply<Json<Token>> {
    let id = lockstep_api::team::id_in(&id).map_err(|why| lockstep_api::ErrorKind::NotFound.because(why))?;
    Ok(Json(leader.revoke_token(&id)?))
}

/// List the teams that the client can see, with their shares and their use
#[utoipa::path(get, path = "/v1/teams", responses((status = 200, body = Vec<TeamStatus>), Failure))]
async fn list_teams(Extension(leader): Leading, Extension(who): Asking) -> Json<Vec<TeamStatus>> {
    Json(leader.teams().into_iter().filter(|team| who.sees(&team.name)).collect())
}

/// Set a team's weight and cap
#[utoipa::path(put, path = "/v1/teams/{name}", params(("name" = String, Path)), request_body = Share,
    responses((status = 200, body = TeamStatus), Failure))]
async fn set_share(
    Extension(leader): Leading,
    Path(name): Path<String>,
    Json(share): Json<Share>,
) -> Reply<Json<Option<TeamStatus>>> {
    let name: Team = name.parse()?;
    leader.set_share(&name, share)?;
    Ok(Json(leader.teams().into_iter().find(|team| team.name == name)))
}
