//! Request bodies.

use super::{Failure, Reply};
use axum::{
    Json,
    extract::{FromRequest, Request},
};
use lockstep_api::ErrorKind;
use serde::{Deserialize, Deserializer, de::DeserializeOwned, de::Error};

/// A JSON body with no unknown field at any depth. A misspelt one would otherwise ask for its default.
pub struct Exact<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Exact<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut unknown = None;
        let value = serde_ignored::deserialize(deserializer, |path| {
            unknown.get_or_insert_with(|| path.to_string().replace("?.", ""));
        })?;
        unknown.map_or(Ok(Self(value)), |path| Err(D::Error::custom(format!("unknown field `{path}`"))))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Exact<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Reply<Self> {
        let body = Json::from_request(request, state).await;
        Ok(body.map_err(|rejection| ErrorKind::BadInput.because(rejection.body_text()))?.0)
    }
}
