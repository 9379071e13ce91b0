//! `/healthz`, and `/readyz`: whether this controller can serve a client now.

use super::proxy::FORWARDED;
use crate::{Controller, Role};
use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderMap, StatusCode},
    middleware::{self, Next},
    response::Response,
    routing::get,
};
use lockstep_api::{Error, ErrorKind, Result};
use std::{sync::Arc, time::Duration};

/// A probe of Kubernetes waits for a second by default.
const PATIENCE: Duration = Duration::from_millis(800);
/// A controller's probe names its token by this, which is no secret. Without TLS nothing else would show that it differs.
const AUTHORITY: &str = "lockstep-authority";

pub fn routes<S: Clone + Send + Sync + 'static>(controller: Arc<Controller>) -> Router<S> {
    let routes = Router::new().route("/healthz", get(async || "ok\n")).route("/readyz", get(tell));
    routes.route_layer(middleware::from_fn_with_state(controller.clone(), refuse_strangers)).with_state(controller)
}

fn authority(controller: &Controller) -> String {
    blake3::hash(&controller.credentials.authority.0).to_string()
}

/// A request for one of these of another controller. It gets 401 if that has another token.
pub fn probe(controller: &Controller, url: &str, path: &str) -> reqwest::RequestBuilder {
    let request = controller.peers.http().get(format!("{}/{path}", url.trim_end_matches('/')));
    request.header(AUTHORITY, authority(controller))
}

async fn refuse_strangers(
    State(controller): State<Arc<Controller>>,
    request: Request,
    next: Next,
) -> super::Reply<Response> {
    match request.headers().get(AUTHORITY) {
        Some(theirs) if *theirs != authority(&controller) => Err(crate::credentials::wrong_token().into()),
        _ => Ok(next.run(request).await),
    }
}

async fn tell(State(controller): State<Arc<Controller>>, headers: HeaderMap) -> (StatusCode, String) {
    let role = controller.role.borrow().clone();
    let why = match role {
        Role::Leading(_) => return (StatusCode::OK, "leading\n".to_owned()),
        Role::Waiting => "no leader".to_owned(),
        Role::Refusing { why, .. } => why.to_string(),
        Role::Following { .. } if headers.contains_key(FORWARDED) => "it does not lead".to_owned(),
        Role::Following { url } => match ask_leader(&controller, &url).await {
            Ok(()) => return (StatusCode::OK, format!("following {url}\n")),
            Err(error) => format!("cannot reach the leader at {url}, which is its --advertise: {error}"),
        },
    };
    (StatusCode::SERVICE_UNAVAILABLE, why + "\n")
}

async fn ask_leader(controller: &Controller, url: &str) -> Result<()> {
    let answer = probe(controller, url, "readyz").header(FORWARDED, "1").timeout(PATIENCE).send().await?;
    if answer.status() == StatusCode::UNAUTHORIZED {
        return Err(ErrorKind::Unauthorized.because("it has another token; check LOCKSTEP_TOKEN on both"));
    }
    answer.error_for_status().map(drop).map_err(Error::from)
}
