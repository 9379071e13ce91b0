//! The web page. It only reads, and [`lockstep_page`] draws what these handlers have read.

mod batches;
mod episodes;
mod logs;
mod sessions;

use super::{Failure, Reply, explain_rejection, lead_or_follow, once_durable};
use crate::{Controller, farm::date, principal::Principal};
use axum::{
    Extension, Router,
    extract::Request,
    handler::Handler,
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{Html, IntoResponse, Response},
    routing::get,
};
use lockstep_api::{Error, ErrorKind, Result, tls};
use lockstep_page::{ASSETS, Markup, POLICY, Viewer};
use std::{future::ready, net::TcpListener, sync::Arc};
use tokio_rustls::rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

/// How people reach the page. The API's own listener always serves it.
#[derive(Default)]
pub struct Page {
    /// Where links lead, if not to the address that their client knows the farm by.
    pub url: Option<String>,
    /// One that serves nothing else.
    pub listener: Option<(TcpListener, Option<Certificate>)>,
    /// It signs one browser in as the operator.
    pub code: Option<String>,
}

/// One that browsers trust.
pub struct Certificate(pub(super) Arc<ServerConfig>);

impl Certificate {
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self> {
        let read = || -> Result<_, Box<dyn std::error::Error>> {
            let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>()?;
            chain.first().ok_or("its file has no certificate in PEM")?;
            let key = PrivateKeyDer::from_pem_slice(key).or(Err("the key's file has no unencrypted key in PEM"))?;
            let builder = ServerConfig::builder_with_provider(tls::provider().into());
            Ok(builder.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?)
        };
        let unusable = |error| ErrorKind::BadInput.because(format!("cannot use the page's certificate: {error}"));
        Ok(Self(read().map_err(unusable)?.into()))
    }
}

type View = Reply<Html<String>>;

fn show(who: &Principal, view: impl FnOnce(&Viewer) -> Markup) -> View {
    Ok(Html(view(&Viewer { team: who.team().clone(), now_s: date().as_secs() }).into_string()))
}

pub fn routes(controller: &Arc<Controller>) -> Router {
    let views = Router::new()
        .route("/", get(batches::farm))
        .route("/alive", get(Html("")))
        .route("/hosts", get(batches::hosts))
        .route("/batches", get(batches::list))
        .route("/batches/{id}", get(batches::batch))
        .route("/batches/{id}/episodes", get(batches::verdicts))
        .route("/history", get(batches::history))
        .route("/episodes/{id}", get(episodes::episode))
        .route("/episodes/{id}/file", get(episodes::file))
        .route_layer(Extension(Arc::new(episodes::Archives::default())))
        .route_layer(middleware::from_fn(once_durable))
        .route_layer(middleware::from_fn_with_state(controller.clone(), sessions::authorize))
        .route_layer(middleware::from_fn_with_state(controller.clone(), lead_or_follow))
        .route_layer(middleware::from_fn_with_state(controller.clone(), sessions::recognize))
        .merge(sessions::routes(controller));
    let with_asset = |router: Router, (path, kind, text): (&str, &'static str, &'static str)| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CACHE_CONTROL, "max-age=86400")];
        router.route(path, get(async move || (headers, text)))
    };
    ASSETS
        .into_iter()
        .fold(views, with_asset)
        .route_layer(middleware::map_response(explain_rejection))
        .route_layer(middleware::from_fn(dress))
        .fallback(unknown_path)
}

/// Only a browser gets a page. Others get the API's error.
async fn unknown_path(request: Request) -> Response {
    let wants_page = request.headers().get(header::ACCEPT).is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    let error = || ready(Failure::from(ErrorKind::NotFound.because("the farm has no such page")));
    match wants_page {
        true => error.layer(middleware::from_fn(dress)).call(request, ()).await,
        false => StatusCode::NOT_FOUND.into_response(),
    }
}

/// Turns the API's errors into pages, and has browsers run nothing but the page's own script.
async fn dress(request: Request, next: Next) -> Response {
    let (asked, mut response) = (sessions::asked(&request), next.run(request).await);
    if response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json") {
        let (status, body) = (response.status(), axum::body::to_bytes(response.into_body(), 1 << 20).await);
        let error: Error = serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_else(Error::from);
        let page = match error.kind {
            ErrorKind::Unauthorized => lockstep_page::sign_in(&asked, Some(sessions::WRONG_TOKEN)),
            _ => lockstep_page::error(&error),
        };
        response = (status, Html(page.into_string())).into_response();
    }
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "same-origin"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}
