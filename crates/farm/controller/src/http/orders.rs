//! Reads the headers that say when a request was made.

use super::{Leading, Reply};
use crate::farm::{Moment, Sent, Try};
use axum::{Extension, extract::Request, http::Method, middleware::Next, response::Response};
use lockstep_api::{ErrorKind, MOMENT_HEADER, Result, TRY_HEADER};
use std::str::FromStr;

fn pair<A: FromStr, B: FromStr>(request: &Request, name: &str) -> Result<Option<(A, B)>> {
    let Some(header) = request.headers().get(name) else { return Ok(None) };
    let parts = header.to_str().ok().and_then(|text| text.split_once('.'));
    let pair = parts.and_then(|(first, second)| first.parse().ok().zip(second.parse().ok()));
    pair.map(Some).ok_or_else(|| ErrorKind::BadInput.because(format!("{name} is not two numbers with a dot between")))
}

pub async fn refuse_overtaken(Extension(leader): Leading, request: Request, next: Next) -> Reply<Response> {
    if request.method() == Method::GET {
        return Ok(next.run(request).await);
    }
    let sent = Sent {
        as_try: pair(&request, TRY_HEADER)?.map(|(id, nth)| Try { id, nth }),
        after: pair(&request, MOMENT_HEADER)?.map(|(term, orders)| Moment { term, orders }),
    };
    Ok(leader.serve(sent, next.run(request)).await?)
}
