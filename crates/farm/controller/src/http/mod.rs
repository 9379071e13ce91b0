//! The HTTP API. The handlers only translate: the leader does the work.

mod admission;
mod agents;
mod batches;
mod callers;
mod channels;
mod clusters;
mod failures;
mod files;
mod hosts;
mod in_hand;
mod listener;
mod orders;
mod output;
pub mod page;
mod parcels;
mod proxy;
pub(crate) mod readiness;
mod replay;
mod rights;
mod snapshots;
mod spool;
mod strictness;
mod teams;
mod transfers;

use crate::{Controller, Role, farm::Leader, metrics::Gauges};
use axum::{
    Extension, Json, Router,
    body::{Body, HttpBody},
    extract::{ConnectInfo, DefaultBodyLimit, FromRequestParts, Path, Request, State},
    http::{Method, StatusCode, Version, header, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
    serve::ListenerExt,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{ByteStream, Error, ErrorKind, Result};
use std::{net::TcpListener, sync::Arc, time::Duration};
use tokio_rustls::rustls::ServerConfig;
use tokio_util::sync::CancellationToken;
use utoipa::{
    IntoResponses, OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::router::OpenApiRouter;

/// The largest JSON body, which is room for 40,000 different episodes.
const MAX_JSON_BYTES: usize = 256 << 20;
/// How long a request waits for a leader to be chosen.
const ELECTION_PATIENCE: Duration = Duration::from_secs(2);
const JSON_LINES: &str = "application/x-ndjson";

type Leading = Extension<Arc<Leader>>;
type Reply<T> = Result<T, Failure>;

/// An [`Error`] as a response.
pub struct Failure(Error);

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.kind.http_status()).expect("every kind has a real status");
        (status, Json(self.0)).into_response()
    }
}

impl IntoResponses for Failure {
    fn responses() -> std::collections::BTreeMap<String, utoipa::openapi::RefOr<utoipa::openapi::Response>> {
        use utoipa::openapi::{Content, Ref, ResponseBuilder};
        let meanings = [
            (400, "The request is wrong"),
            (401, "The token is missing or wrong"),
            (403, "The token lacks the right"),
            (404, "No such thing exists"),
            (409, "The request conflicts with the current state, or there is no room"),
            (410, "What was stored is missing from the object store, or has been altered"),
            (412, "A later request overtook this one, which had no effect"),
            (503, "Part of the farm is unreachable, and a retry may work"),
            (507, "The store is full"),
        ];
        let body = Content::new(Some(Ref::from_schema_name("Error")));
        let response = |meaning| ResponseBuilder::new().description(meaning).content("application/json", body.clone());
        meanings.into_iter().map(|(status, meaning)| (status.to_string(), response(meaning).build().into())).collect()
    }
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Lockstep", description = "Runs, warps and forks whole clusters."),
    components(schemas(Error)),
    security(("token" = []))
)]
struct Description;

fn api() -> OpenApiRouter {
    let mut description = Description::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    OpenApiRouter::with_openapi(description)
        .merge(files::routes())
        .merge(batches::routes())
        .merge(failures::routes())
        .merge(hosts::routes())
        .merge(clusters::routes())
        .merge(output::routes())
        .merge(channels::routes())
        .merge(replay::routes())
        .merge(snapshots::routes())
        .merge(teams::routes())
}

/// The API's OpenAPI description, in JSON.
pub fn openapi() -> String {
    api().into_openapi().to_pretty_json().expect("the description is plain data")
}

pub async fn serve(listener: TcpListener, controller: Arc<Controller>) -> Result<()> {
    let own_routes = transfers::own_routes(controller.clone())
        .route("/v1/lifelines/{id}", get(callers::keep_lifeline))
        .route("/v1/requests/{id}", get(in_hand::tell).with_state(controller.clone()))
        .route("/metrics", get(metrics).with_state(controller.clone()))
        .route_layer(middleware::from_fn_with_state(controller.clone(), rights::authorize_anywhere));
    let page = page::routes(&controller);
    let (described, description) = api().split_for_parts();
    let router = described
        .route_layer(middleware::from_fn(once_durable))
        .route_layer(middleware::from_fn_with_state(Arc::new(description.paths), strictness::refuse_undescribed))
        .route_layer(middleware::from_fn(orders::refuse_overtaken))
        .merge(channels::forwarders_routes().route_layer(middleware::from_fn(once_durable)))
        .merge(agents::routes())
        .merge(parcels::routes())
        .merge(transfers::routes())
        .merge(snapshots::agents_routes())
        .route_layer(middleware::from_fn(rights::authorize))
        .route_layer(middleware::from_fn_with_state(controller.clone(), lead_or_follow))
        .merge(own_routes)
        .route_layer(middleware::from_fn(in_hand::note))
        .route_layer(middleware::from_fn_with_state(controller.clone(), rights::recognize))
        .merge(readiness::routes(controller.clone()))
        .route("/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], openapi())))
        .merge(page.clone());
    let is_loopback = listener.local_addr()?.ip().is_loopback();
    let tls = (!is_loopback).then(|| lockstep_api::tls::api_server_config(&controller.credentials.tls));
    let serve_page = async {
        let Some((own, certificate)) = &controller.config.page.listener else { return Ok(()) };
        serve_on(own.try_clone()?, certificate.as_ref().map(|it| it.0.clone()), page).await
    };
    tokio::try_join!(serve_on(listener, tls, router), serve_page).map(drop)
}

async fn serve_on(listener: TcpListener, tls: Option<Arc<ServerConfig>>, router: Router) -> Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let service = router
        .layer(middleware::from_fn(refuse_unmarked_end))
        .layer(middleware::map_response(explain_rejection))
        .layer(middleware::map_response(write_before_failing))
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .into_make_service_with_connect_info::<listener::Peer>();
    let listener = listener::Plain(listener);
    // Only a tapped listener tells handlers its peers.
    match tls {
        None => Ok(axum::serve(listener.tap_io(|_| ()), service).await?),
        Some(config) => Ok(axum::serve(listener::Tls::new(listener, config).tap_io(|_| ()), service).await?),
    }
}

async fn id_in_path(request: &mut Parts) -> Result<String> {
    #[derive(serde::Deserialize)]
    struct Named {
        id: String,
    }
    let path = Path::<Named>::from_request_parts(request, &()).await;
    Ok(path.map_err(|rejection| ErrorKind::BadInput.because(rejection))?.0.id)
}

fn leader_changed() -> Error {
    ErrorKind::Unavailable.because("the leading controller changed")
}

async fn lead_or_follow(
    State(controller): State<Arc<Controller>>,
    caller: callers::Caller,
    mut request: Request,
    next: Next,
) -> Reply<Response> {
    let mut roles = controller.role.subscribe();
    let _ = tokio::time::timeout(ELECTION_PATIENCE, roles.wait_for(|role| !matches!(role, Role::Waiting))).await;
    let role = roles.borrow_and_update().clone();
    match role {
        Role::Waiting => Err(ErrorKind::Unavailable.because("no controller leads yet; is the store up?"))?,
        Role::Following { url } => Ok(proxy::forward(&controller.peers, &url, caller, request, roles).await?),
        Role::Refusing { why, .. } if agents::is_theirs(request.uri()) => {
            snapshots::answer_while_halted(&controller, request, ErrorKind::Unavailable.because(why)).await
        }
        Role::Refusing { why, farm: Some(farm) } if request.method() == Method::GET => {
            request.extensions_mut().insert(farm.read(&controller, why).await?);
            Ok(next.run(request).await)
        }
        Role::Refusing { why, .. } => Err(why)?,
        Role::Leading(leader) => {
            let is_bare = clusters::is_bare_renewal(&request);
            if !is_bare {
                leader.journal.still_leads().await?;
            }
            request.extensions_mut().insert(leader.clone());
            let response = leader.deposed.run_until_cancelled(next.run(request)).await.ok_or_else(leader_changed)?;
            if is_bare && response.status() != StatusCode::NO_CONTENT {
                leader.journal.still_leads().await?;
            }
            // A submission whose file is missing is bad input.
            if matches!(response.status(), StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND | StatusCode::GONE) {
                leader.journal.check_store().await?;
            }
            Ok(response)
        }
    }
}

/// Marks a reply that shows only what is in the store already.
#[derive(Clone)]
struct Committed;

/// Holds a reply back until all that it may have shown is in the store, so that no later leader can take it back.
async fn once_durable(Extension(leader): Leading, request: Request, next: Next) -> Reply<Response> {
    let response = next.run(request).await;
    if response.extensions().get::<Committed>().is_none() {
        leader.journal.durable().await?;
    }
    Ok(response)
}

/// Gives the framework's own refusals, such as a body that does not parse, the same form as ours.
async fn explain_rejection(response: Response) -> Response {
    let kind = response.headers().get(header::CONTENT_TYPE);
    let is_ours = kind.is_some_and(|kind| kind == "application/json" || kind.as_bytes().starts_with(b"text/html"));
    let kind = match response.status() {
        status if is_ours || !status.is_client_error() || status == StatusCode::METHOD_NOT_ALLOWED => return response,
        StatusCode::NOT_FOUND => ErrorKind::NotFound,
        _ => ErrorKind::BadInput,
    };
    let text = axum::body::to_bytes(response.into_body(), 1 << 16).await.unwrap_or_default();
    let text = String::from_utf8_lossy(&text);
    Failure(kind.because(if text.is_empty() { "the API has no such path" } else { &text })).into_response()
}

/// HTTP/1.0 has no chunks, so a stream that was cut would end as a whole one does.
async fn refuse_unmarked_end(request: Request, next: Next) -> Reply<Response> {
    let lacks_chunks = request.version() < Version::HTTP_11 && request.method() == Method::GET;
    let response = next.run(request).await;
    let has_length =
        response.body().size_hint().exact().is_some() || response.headers().contains_key(header::CONTENT_LENGTH);
    if lacks_chunks && !has_length {
        let why = "this is a stream, and HTTP/1.0 cannot show that a stream was truncated; in nginx, set \
             `proxy_http_version 1.1`";
        Err(ErrorKind::BadInput.because(why))?;
    }
    Ok(response)
}

/// The server drops what it has buffered when a body fails, so the failure waits behind that.
async fn write_before_failing(ConnectInfo(peer): ConnectInfo<listener::Peer>, response: Response) -> Response {
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let fail = move |error| {
        let peer = peer.clone();
        async move {
            peer.written().await;
            Err::<_, axum::Error>(error)
        }
    };
    response.map(|body| Body::from_stream(body.into_data_stream().or_else(fail)))
}

async fn metrics(State(controller): State<Arc<Controller>>) -> impl IntoResponse {
    let gauges =
        if let Role::Leading(leader) = &*controller.role.borrow() { leader.gauges() } else { Gauges::default() };
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], controller.metrics.encode(&gauges))
}

/// A failure part way ends the response without its last chunk, which a client sees as an error.
fn streamed(kind: &'static str, bytes: ByteStream) -> Response {
    ([(header::CONTENT_TYPE, kind)], Body::from_stream(bytes)).into_response()
}

/// Has a streamed response fail if this is cancelled before its end.
fn cut_by(cut: CancellationToken, why: impl FnOnce() -> Error + Send + 'static, response: Response) -> Response {
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let cancelled = cut.clone().cancelled_owned();
    let failure = stream::once(async move { cut.is_cancelled().then(|| Err(axum::Error::new(why()))) });
    let failure = failure.filter_map(std::future::ready);
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(cancelled).chain(failure)))
}

fn body_stream(body: Body) -> ByteStream {
    body.into_data_stream().map_err(|error| ErrorKind::Unavailable.because(error).into()).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpSocket,
    };

    #[tokio::test]
    async fn a_slow_reader_gets_all_that_came_before_a_failure() {
        for bytes in [0, 10, 200_000] {
            let reply = async move || {
                let pieces = [Ok(vec![b'~'; bytes].into()), Err(std::io::Error::other("lost"))];
                streamed(JSON_LINES, stream::iter(pieces).boxed())
            };
            let router = Router::new().route("/", get(reply)).layer(middleware::map_response(write_before_failing));
            let [server, client] = [(); 2].map(|()| TcpSocket::new_v4().unwrap());
            server.set_send_buffer_size(8192).and(client.set_recv_buffer_size(8192)).unwrap();
            server.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let address = server.local_addr().unwrap();
            let listener = listener::Plain(server.listen(1).unwrap()).tap_io(|_| ());
            let service = router.into_make_service_with_connect_info::<listener::Peer>();
            tokio::spawn(axum::serve(listener, service).into_future());

            let (mut client, mut read) = (client.connect(address).await.unwrap(), String::new());
            client.write_all(b"GET / HTTP/1.1\r\nHost: farm\r\n\r\n").await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
            client.read_to_string(&mut read).await.unwrap();
            assert!(read.starts_with("HTTP/1.1 200") && !read.ends_with("\r\n0\r\n\r\n"));
            assert_eq!(read.matches('~').count(), bytes);
        }
    }
}
