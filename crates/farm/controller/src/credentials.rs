//! The three jobs of the farm's token. Nothing else in a controller reads it, except to call other controllers.

use lockstep_api::{ErrorKind, Result, tls};

/// Who has made a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Principal {
    /// Whoever holds the farm's token, which may be a caller or a node.
    Operator,
}

pub struct Credentials {
    /// What a request must show. Hashes are compared in constant time.
    password: blake3::Hash,
    /// What proves to others that this is a node of the farm.
    pub tls: tls::Keys,
    /// What told this farm's logs of format 4 from others of the same name. It is no secret.
    pub log_owner: String,
}

impl Credentials {
    pub fn from_token(token: &str) -> Self {
        let log_owner = blake3::Hash::from(blake3::derive_key("lockstep log owner v1", token.as_bytes())).to_string();
        Self { password: blake3::hash(token.as_bytes()), tls: tls::Keys::from_token(token), log_owner }
    }

    /// Takes a request's `Authorization` header.
    pub fn authenticate(&self, header: Option<&[u8]>) -> Result<Principal> {
        match header.and_then(|value| value.strip_prefix(b"Bearer ")).map(blake3::hash) {
            Some(shown) if shown == self.password => Ok(Principal::Operator),
            Some(_) => Err(ErrorKind::Unauthorized.because("the token is not this farm's; check LOCKSTEP_TOKEN")),
            None => {
                Err(ErrorKind::Unauthorized.because("the request needs the header `Authorization: Bearer <token>`"))
            }
        }
    }
}
