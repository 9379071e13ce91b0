//! Refuses a query or a body where the API describes none. Where it describes one, the handler's own type does that.

use super::Reply;
use axum::{
    body::Body,
    extract::{MatchedPath, Query, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use lockstep_api::ErrorKind;
use serde_json::Value;
use std::sync::Arc;
use utoipa::openapi::{
    Paths,
    path::{Operation, ParameterIn},
};

/// Enough to name a field.
const MAX_UNWANTED_BYTES: usize = 64 << 10;

fn operation<'a>(paths: &'a Paths, path: &MatchedPath, method: &Method) -> Option<&'a Operation> {
    let item = paths.paths.get(path.as_str())?;
    match *method {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    }
}

pub async fn refuse_undescribed(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Reply<Response> {
    let Some(operation) = operation(&paths, &path, request.method()) else { return Ok(next.run(request).await) };
    let unknown =
        |name: &str, place| ErrorKind::BadInput.because(format!("unknown field `{name}`: this takes no {place}"));
    if !operation.parameters.iter().flatten().any(|parameter| parameter.parameter_in == ParameterIn::Query)
        && let Ok(Query(fields)) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())
        && let Some((name, _)) = fields.first()
    {
        Err(unknown(name, "query"))?;
    }
    if operation.request_body.is_none() {
        let unwanted = || ErrorKind::BadInput.because("this takes no body");
        let body = std::mem::replace(request.body_mut(), Body::empty());
        let body = axum::body::to_bytes(body, MAX_UNWANTED_BYTES).await.map_err(|_| unwanted())?;
        match serde_json::from_slice(&body) {
            Ok(Value::Object(fields)) => fields.keys().next().map_or(Ok(()), |name| Err(unknown(name, "body")))?,
            Ok(Value::Null) => {}
            _ if body.trim_ascii().is_empty() => {}
            _ => Err(unwanted())?,
        }
    }
    Ok(next.run(request).await)
}
