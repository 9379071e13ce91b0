//! The jobs of the farm's token. Nothing else in a controller reads it, except to call other controllers.

use axum_extra::extract::cookie::Key;
use lockstep_api::{
    Error, ErrorKind, Result,
    team::authority_in,
    tls::{self, Authority},
};

/// What any controller can tell of a token. Only the leader knows whether a team's holds.
#[derive(Clone)]
pub enum Shown {
    Operators,
    Teams(String),
}

pub struct Credentials {
    /// What the operator and the nodes show. Hashes are compared in constant time.
    password: blake3::Hash,
    /// What proves to others that this is a node of the farm.
    pub tls: tls::Keys,
    pub authority: Authority,
    /// What encrypts the cookies of the page.
    pub sessions: Key,
    /// What told this farm's logs of format 4 from others of the same name. It is no secret.
    pub log_owner: String,
}

pub fn wrong_token() -> Error {
    ErrorKind::Unauthorized.because("the token is not this farm's, or has been revoked; check LOCKSTEP_TOKEN")
}

impl Credentials {
    pub fn from_token(token: &str) -> Self {
        let log_owner = blake3::Hash::from(blake3::derive_key("lockstep log owner v1", token.as_bytes())).to_string();
        let tls = tls::Keys::from_token(token);
        let mut sessions = [0; 64];
        blake3::Hasher::new_derive_key("lockstep page sessions v1")
            .update(token.as_bytes())
            .finalize_xof()
            .fill(&mut sessions);
        Self {
            sessions: Key::from(&sessions),
            password: blake3::hash(token.as_bytes()),
            authority: tls.authority(),
            tls,
            log_owner,
        }
    }

    pub fn recognize(&self, token: &str) -> Result<Shown> {
        if blake3::hash(token.as_bytes()) == self.password {
            Ok(Shown::Operators)
        } else if authority_in(token) == Some(self.authority) {
            Ok(Shown::Teams(token.to_owned()))
        } else {
            Err(wrong_token())
        }
    }
}
