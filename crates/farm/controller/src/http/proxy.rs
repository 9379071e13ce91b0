//! Passes a request on to the leader, WebSockets included.

use super::{callers::Caller, leader_changed};
use crate::Role;
use axum::{
    body::Body,
    extract::Request,
    http::{HeaderValue, StatusCode, header},
    response::Response,
};
use futures_util::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use lockstep_api::{Error, LIFELINE_HEADER, Result};
use lockstep_client::Client;
use tokio::sync::watch;

/// Marks a request that has been passed on, so that two controllers that each take the other for the leader stop.
pub const FORWARDED: &str = "x-lockstep-forwarded";
/// A body of this size never waits for its reader.
const SHORT_BODY_BYTES: u64 = 16 << 10;

/// All that was passed on is cut when the role changes, since a leader that hangs would keep it open for ever.
pub async fn forward(
    peers: &Client,
    url: &str,
    peer: Caller,
    mut request: Request,
    mut roles: watch::Receiver<Role>,
) -> Result<Response> {
    if request.headers_mut().insert(FORWARDED, HeaderValue::from_static("1")).is_some() {
        return Err(leader_changed());
    }
    let is_agents = super::agents::is_theirs(request.uri());
    let caller = hyper::upgrade::on(&mut request);
    let (mut head, body) = request.into_parts();
    head.headers.remove(header::HOST);
    // It leads to this controller, and says nothing of the way on.
    head.headers.remove(LIFELINE_HEADER);
    let url = format!("{}{}", url.trim_end_matches('/'), head.uri.path_and_query().map_or("/", |path| path.as_str()));
    let has_body = !axum::body::HttpBody::is_end_stream(&body);
    let is_short = axum::body::HttpBody::size_hint(&body).upper().is_some_and(|bytes| bytes <= SHORT_BODY_BYTES);
    let pool =
        if is_short && !head.headers.contains_key(header::UPGRADE) { peers.http() } else { peers.streaming_http() };
    let mut request = pool.request(head.method, url).headers(head.headers);
    if has_body {
        request = request.body(reqwest::Body::wrap_stream(body.into_data_stream()));
    }
    let answer = tokio::select! {
        answer = request.send() => answer?,
        _ = roles.changed() => return Err(leader_changed()),
    };
    let mut response = Response::new(Body::empty());
    (*response.status_mut(), *response.headers_mut()) = (answer.status(), answer.headers().clone());
    if answer.status() == StatusCode::SWITCHING_PROTOCOLS {
        tokio::spawn(async move {
            let (Ok(caller), Ok(mut leader)) = tokio::join!(caller, answer.upgrade()) else { return };
            let mut caller = TokioIo::new(caller);
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut caller, &mut leader) => {}
                _ = roles.changed() => {}
                () = peer.vanished(), if !is_agents => {}
            }
        });
    } else {
        let chunks = stream::unfold((answer.bytes_stream(), roles), async |(mut chunks, mut roles)| {
            let chunk = tokio::select! {
                chunk = chunks.next() => chunk?.map_err(Error::from),
                _ = roles.changed() => Err(leader_changed()),
            };
            Some((chunk, (chunks, roles)))
        });
        *response.body_mut() = Body::from_stream(chunks);
    }
    Ok(response)
}
