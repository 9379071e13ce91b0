//! What each route asks of a token. Whose batch or cluster a path names is checked as that is extracted.

use super::{
    Failure, Leading, Reply,
    admission::{Admission, is_following, room_to_download},
    agents, cut_by, leader_changed,
};
use crate::{
    Controller, Role,
    credentials::{Shown, wrong_token},
    principal::{Need, Principal},
};
use axum::{
    Extension,
    extract::{MatchedPath, Request, State},
    http::{HeaderMap, Method, header, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use lockstep_api::{
    Error, ErrorKind, Result, Team,
    team::{Grant, Right},
};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use tokio_util::sync::CancellationToken;

const REVOCATION_GAP: Duration = Duration::from_secs(2);

pub type Asking = Extension<Principal>;

/// A route that is not listed is the operator's.
fn need(method: &Method, route: &str) -> Need {
    let method = if method == Method::HEAD { "GET" } else { method.as_str() };
    let route = route.strip_prefix("/v1").unwrap_or(route);
    match (method, &Vec::from_iter(route.split('/').skip(1))[..]) {
        ("GET", ["ping" | "token"] | ["lifelines" | "requests", _] | ["files", _, "present"]) => Need::Token,
        ("GET", ["metrics"]) => Need::Right(&[Right::ReadAll]),
        ("GET", ["hosts" | "teams" | "batches" | "clusters"] | ["files" | "batches" | "clusters", _])
        | ("GET", ["batches", _, "verdicts" | "search" | "failures"] | ["batches", _, "episodes", _])
        | ("GET", ["clusters", _, "wait" | "record" | "logs" | "warps" | "output"])
        | ("POST", ["clusters", _, "recording"]) => Need::READ,
        ("PUT", ["files" | "batches" | "owners", _] | ["snapshots"])
        | ("DELETE", ["batches" | "clusters", _])
        | ("POST", ["clusters" | "claims"] | ["batches", _, "cancel"])
        | ("GET", ["clusters", _, "pause"])
        | ("POST", ["clusters", _, "pause" | "resume" | "forks" | "faults"]) => Need::Right(&[Right::Submit]),
        (_, ["clusters", _, "holds", ..]) => Need::Right(&[Right::Submit, Right::Exec]),
        (
            "GET",
            ["clusters", _, "snapshot"] | ["clusters", _, "members", _, "exec" | "files" | "ports" | "cores", ..],
        ) => Need::Right(&[Right::Exec]),
        _ => Need::Operator,
    }
}

pub fn shown(controller: &Controller, headers: &HeaderMap) -> Result<Shown> {
    let token = headers.get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    let lacking = || ErrorKind::Unauthorized.because("the request needs the header `Authorization: Bearer <token>`");
    controller.credentials.recognize(&String::from_utf8_lossy(token.ok_or_else(lacking)?))
}

/// Refuses strangers, and counts agents, before the request waits for a leader.
pub async fn recognize(State(controller): State<Arc<Controller>>, mut request: Request, next: Next) -> Reply<Response> {
    let shown = shown(&controller, request.headers())?;
    if let Some(name) = request.headers().get(lockstep_api::AGENT_HEADER).filter(|_| matches!(shown, Shown::Operators))
    {
        let name = String::from_utf8_lossy(name.as_bytes()).into_owned();
        controller.petitioners.lock().note(controller.since.elapsed(), name);
    }
    request.extensions_mut().insert(shown);
    Ok(next.run(request).await)
}

/// For the leader's routes.
pub async fn authorize(
    Extension(leader): Leading,
    Extension(shown): Extension<Shown>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Reply<Response> {
    serve(leader.principal(&shown)?, need(request.method(), route.as_str()), request, next).await
}

/// For those that any controller serves itself. It asks the leader about a team's token.
pub async fn authorize_anywhere(
    State(controller): State<Arc<Controller>>,
    Extension(shown): Extension<Shown>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Reply<Response> {
    let role = controller.role.borrow().clone();
    let who = match (&shown, role) {
        (Shown::Operators, _) => Principal::operator(),
        (_, Role::Leading(leader)) => leader.principal(&shown)?,
        (Shown::Teams(token), Role::Following { url }) => {
            let who = Principal::new(controller.peers.with_server(&url)?.with_token(token).grant().await?);
            tokio::spawn(await_revocation(controller, token.clone(), Arc::downgrade(&who.grant), who.revoked.clone()));
            who
        }
        _ => Err(ErrorKind::Unavailable.because("no controller leads"))?,
    };
    serve(who, need(request.method(), route.as_str()), request, next).await
}

/// Only the leader hears of a revocation, so a follower asks it again for as long as a request is open.
async fn await_revocation(controller: Arc<Controller>, token: String, open: Weak<Grant>, revoked: CancellationToken) {
    loop {
        tokio::time::sleep(REVOCATION_GAP).await;
        let leader = super::transfers::leader_of(&controller);
        let ask = async { controller.peers.with_server(&leader?)?.with_token(&token).grant().await };
        if open.strong_count() == 0 || ask.await.is_err_and(|error| error.kind == ErrorKind::Unauthorized) {
            return revoked.cancel();
        }
    }
}

/// Answers for as long as the token holds.
pub async fn serve(who: Principal, need: Need, mut request: Request, next: Next) -> Reply<Response> {
    who.check(need)?;
    request.extensions_mut().insert(who.clone());
    request.extensions_mut().insert(need);
    let (team, revoked) = (who.team().clone(), who.revoked.clone());
    if who.is_operator() {
        return Ok(admit(&team, request, next).await);
    }
    let why = move || if who.has_outlived_term() { leader_changed() } else { wrong_token() };
    let response = revoked.run_until_cancelled(admit(&team, request, next)).await.ok_or_else(&why)?;
    Ok(cut_by(revoked, why, response))
}

/// Answers within what a team may have open. Agents' own requests never wait for clients', and nor do owners' renewals.
async fn admit(team: &Team, mut request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let is_upload = matches!(route, "/v1/files/{digest}" | "/v1/snapshots");
    // Agents have the farm's token, and fetch uploads as clients do.
    let is_fetch = team.is_operator() && request.method() == Method::GET && route == "/v1/files/{digest}";
    if agents::is_theirs(request.uri()) || is_fetch || route == "/v1/owners/{name}" {
        return next.run(request).await;
    }
    let refuse = |refusal| ([(header::CONNECTION, "close")], Failure(refusal)).into_response();
    let admission = match Admission::of(team) {
        Ok(admission) => admission,
        Err(refusal) => return refuse(refusal),
    };
    let leader = request.extensions().get::<Arc<crate::farm::Leader>>().filter(|_| !is_following(&request));
    let memory_bytes = leader.map(|leader| leader.controller.config.memory_bytes);
    request.extensions_mut().insert(admission.clone());
    let response = next.run(if is_upload { request } else { admission.clone().meter(request) }).await;
    let room = memory_bytes.map(|bytes| room_to_download(team, &response, bytes)).transpose();
    room.map_or_else(refuse, |room| super::in_hand::keeping(response, (admission, room)))
}

/// Who has asked, and what the route needs.
pub fn asking(request: &Parts) -> Result<(Principal, Need), Error> {
    let both = request.extensions.get().cloned().zip(request.extensions.get().copied());
    both.ok_or_else(|| ErrorKind::Internal.because("the route is not behind `authorize`"))
}
