//! `/readyz`: whether this controller can serve a client now.

use super::proxy::FORWARDED;
use crate::{Controller, Role};
use axum::{
    extract::State,
    http::{HeaderMap, StatusCode},
};
use lockstep_api::{Error, Result};
use std::{sync::Arc, time::Duration};

/// A probe of Kubernetes waits for a second by default.
const PATIENCE: Duration = Duration::from_millis(800);

pub async fn tell(State(controller): State<Arc<Controller>>, headers: HeaderMap) -> (StatusCode, String) {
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
    let request = controller.peers.http().get(format!("{}/readyz", url.trim_end_matches('/')));
    let answer = request.header(FORWARDED, "1").timeout(PATIENCE).send().await?;
    answer.error_for_status().map(drop).map_err(Error::from)
}
