//! Signing in. A session is a cookie with the token, encrypted, so any controller can read it and it ends with the token.
//!
//! Browsers send a cookie to every port of its host, so it must not give the token away. The API does not take it.

use crate::{
    Controller,
    credentials::Shown,
    farm::date,
    http::{Leading, Reply, lead_or_follow, rights},
    principal::Need,
};
use axum::{
    Extension, Form, Router,
    extract::{DefaultBodyLimit, Query, Request, State},
    http::{HeaderMap, StatusCode, Uri, header},
    middleware::{self, Next},
    response::{Html, IntoResponse, Redirect, Response},
    routing::{get, post},
};
use axum_extra::extract::cookie::{Cookie, PrivateCookieJar, SameSite};
use lockstep_api::ErrorKind;
use lockstep_page::links::{SIGN_IN, SIGN_OUT};
use parking_lot::Mutex;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};

pub const WRONG_TOKEN: &str = "That token is not this farm's, or has been revoked.";
const SESSION_LIFE: Duration = Duration::from_secs(7 * 86_400);
const MAX_FORM_BYTES: usize = 16 << 10;

/// The hash of the code that works once, until it has.
type Code = Arc<Mutex<Option<blake3::Hash>>>;

pub fn routes(controller: &Arc<Controller>) -> Router {
    let code = controller.config.page.code.as_ref().map(|code| blake3::hash(code.as_bytes()));
    Router::new()
        .route(SIGN_OUT, post(end_session))
        .route_layer(middleware::from_fn_with_state(controller.clone(), lead_or_follow))
        .route_layer(middleware::from_fn_with_state(controller.clone(), sign_out))
        .route(SIGN_IN, get(enter).post(sign_in))
        .route_layer(Extension(Code::new(code.into())))
        .route_layer(DefaultBodyLimit::max(MAX_FORM_BYTES))
        .with_state(controller.clone())
}

impl Controller {
    fn jar(&self, headers: &HeaderMap) -> PrivateCookieJar {
        PrivateCookieJar::from_headers(headers, self.credentials.sessions.clone())
    }

    /// Several farms may be on one host.
    fn cookie_name(&self) -> String {
        format!("lockstep-{}", &self.credentials.log_owner[..8])
    }

    /// Its token, and the date of its end in nanoseconds.
    fn session(&self, headers: &HeaderMap) -> Option<(Shown, u64)> {
        let cookie = self.jar(headers).get(&self.cookie_name())?;
        let (end_ns, token) = cookie.value().split_once(' ')?;
        let end_ns = end_ns.parse().ok().filter(|end_ns| date() < Duration::from_nanos(*end_ns));
        self.credentials.recognize(token).ok().zip(end_ns)
    }

    fn begin_session(&self, token: &str, is_secure: bool, next: &str) -> Response {
        let cookie = Cookie::build((self.cookie_name(), format!("{} {token}", (date() + SESSION_LIFE).as_nanos())));
        let cookie = cookie.path("/").http_only(true).same_site(SameSite::Lax).secure(is_secure);
        let cookie = cookie.max_age(SESSION_LIFE.try_into().expect("a week is not long"));
        (self.jar(&HeaderMap::new()).add(cookie), Redirect::to(next)).into_response()
    }
}

pub fn asked(request: &Request) -> String {
    request.uri().path_and_query().map_or("/", |asked| asked.as_str()).to_owned()
}

fn form(next: &str, refusal: Option<&str>) -> Response {
    // At the root, the form is what a stranger came for.
    let status = if next == "/" && refusal.is_none() { StatusCode::OK } else { StatusCode::UNAUTHORIZED };
    (status, Html(lockstep_page::sign_in(next, refusal).into_string())).into_response()
}

/// Asks a stranger to sign in, before the request waits for a leader.
pub async fn recognize(State(controller): State<Arc<Controller>>, mut request: Request, next: Next) -> Response {
    let headers = request.headers();
    let Some(shown) =
        controller.session(headers).map(|(shown, _)| shown).or_else(|| rights::shown(&controller, headers).ok())
    else {
        return form(&asked(&request), None);
    };
    request.extensions_mut().insert(shown);
    next.run(request).await
}

pub async fn authorize(
    State(controller): State<Arc<Controller>>,
    Extension(leader): Leading,
    Extension(shown): Extension<Shown>,
    request: Request,
    next: Next,
) -> Reply<Response> {
    if let Some((_, end_ns)) = controller.session(request.headers())
        && (leader.has_restored_since(Duration::from_nanos(end_ns).saturating_sub(SESSION_LIFE))
            || leader.has_signed_out(&shown, end_ns).await?)
    {
        return Ok(form(&asked(&request), None));
    }
    rights::serve(leader.principal(&shown)?, Need::READ, request, next).await
}

fn check_same_site(headers: &HeaderMap) -> Reply<()> {
    match headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin" && site != "none") {
        true => Err(ErrorKind::BadInput.because("another site cannot sign you in or out"))?,
        false => Ok(()),
    }
}

#[derive(Deserialize)]
struct SignIn {
    token: String,
    next: Option<String>,
}

/// The leader checks a team's token at each view.
async fn sign_in(
    State(controller): State<Arc<Controller>>,
    headers: HeaderMap,
    Form(SignIn { token, next }): Form<SignIn>,
) -> Reply<Response> {
    check_same_site(&headers)?;
    let is_here = |path: &&str| {
        path.parse::<Uri>().is_ok()
            && path.bytes().all(|byte| byte.is_ascii_graphic())
            && path.strip_prefix('/').is_some_and(|rest| !rest.starts_with(['/', '\\']))
    };
    let (token, next) = (token.trim(), next.as_deref().filter(is_here).unwrap_or("/"));
    // Only the browser knows, since a proxy may have ended its TLS.
    let is_secure = headers.get(header::ORIGIN).is_some_and(|origin| origin.as_bytes().starts_with(b"https:"));
    Ok(match controller.credentials.recognize(token) {
        Ok(_) => controller.begin_session(token, is_secure, next),
        Err(_) => form(next, Some(WRONG_TOKEN)),
    })
}

#[derive(Deserialize)]
struct Entry {
    code: Option<String>,
}

async fn enter(
    State(controller): State<Arc<Controller>>,
    Extension(unused): Extension<Code>,
    headers: HeaderMap,
    Query(Entry { code }): Query<Entry>,
) -> Response {
    let (config, Some(code)) = (&controller.config, code) else { return form("/", None) };
    if unused.lock().take_if(|hash| *hash == blake3::hash(code.as_bytes())).is_some() {
        let is_secure = config.page.url.as_ref().unwrap_or(&config.url).starts_with("https:");
        controller.begin_session(&config.token, is_secure, "/")
    } else if controller.session(&headers).is_some() {
        Redirect::to("/").into_response()
    } else {
        form("/", Some("That link works only once, and has been used."))
    }
}

/// The browser drops its cookie even if no leader can be told.
async fn sign_out(State(controller): State<Arc<Controller>>, request: Request, next: Next) -> Reply<impl IntoResponse> {
    check_same_site(request.headers())?;
    let jar = controller.jar(request.headers()).remove(Cookie::build(controller.cookie_name()).path("/"));
    Ok((jar, next.run(request).await))
}

async fn end_session(
    State(controller): State<Arc<Controller>>,
    Extension(leader): Leading,
    headers: HeaderMap,
) -> Reply<Redirect> {
    let session = controller.session(&headers).filter(|(shown, _)| leader.principal(shown).is_ok());
    if let Some((shown, end_ns)) = session {
        leader.sign_out(&shown, end_ns).await?;
    }
    Ok(Redirect::to("/"))
}
