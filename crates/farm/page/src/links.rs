//! Each view's address, which means the same to every team.

use lockstep_api::{Batch, ClusterId, Team};
use serde::Serialize;

pub const SIGN_IN: &str = "/sign-in";
pub const SIGN_OUT: &str = "/sign-out";

/// The id may be the farm's key, or what any team calls it.
pub fn batch_of(team: &Team, id: &str) -> String {
    format!("/batches/{}@{team}", id.split_once('@').map_or(id, |(name, _)| name))
}

pub fn batch(batch: &Batch) -> String {
    batch_of(&batch.team, &batch.id)
}

pub fn episode(id: ClusterId) -> String {
    format!("/episodes/{id}")
}

pub fn with_code(code: &str) -> String {
    with(SIGN_IN, &[("code", code)])
}

pub(crate) fn with(path: &str, query: &impl Serialize) -> String {
    match serde_urlencoded::to_string(query).expect("a query is flat") {
        query if query.is_empty() => path.to_owned(),
        query => format!("{path}?{query}"),
    }
}
