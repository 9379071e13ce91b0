//! A batch's failures by cause.

use super::{Failure, Leading, Reply, batches::BatchKey, rights::Asking};
use crate::{farm::Failures, principal::Need};
use axum::{Extension, Json, extract::Query};
use lockstep_api::FailureGroup;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_failures))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Comparison {
    /// A failure is new if this batch lacks it. By default, every earlier batch of the same team must.
    against: Option<String>,
}

/// A batch's failures so far, grouped by cause, the commonest first
#[utoipa::path(get, path = "/v1/batches/{id}/failures", params(BatchKey, Comparison),
    responses((status = 200, body = Vec<FailureGroup>), Failure))]
async fn list_failures(
    Extension(leader): Leading,
    Extension(who): Asking,
    BatchKey(key): BatchKey,
    Query(Comparison { against }): Query<Comparison>,
) -> Reply<Json<Vec<FailureGroup>>> {
    let other = against.map(|id| BatchKey::of(&who, Need::READ, &id)).transpose()?;
    let mut groups = Failures::of(&leader).groups(&key, other.as_ref().map(|other| &*other.0)).await?;
    for FailureGroup { first_batch, resembles, .. } in &mut groups {
        let keys = first_batch.iter_mut().chain(resembles.iter_mut().flat_map(|like| &mut like.batch));
        keys.for_each(|key| *key = who.team().batch_id(key));
    }
    Ok(Json(groups))
}
