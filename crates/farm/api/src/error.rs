//! The one error type of the API. It is also the body of every failed response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed, in words for the person who made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request is wrong, and would be wrong at any time.
    BadInput,
    /// The token is missing or wrong.
    Unauthorized,
    NotFound,
    /// The request does not suit the present state, such as a fork of a cluster that has ended.
    Conflict,
    /// No host has the memory for it.
    NoRoom,
    /// A controller, an agent or a store is out of reach. Asking again may work.
    Unavailable,
    /// The store takes no more writes. What has ended can still be read.
    StoreFull,
    /// Something that was stored is missing from the object store, or has been altered there.
    Damaged,
    Internal,
    /// Another order or another leader came after the moment that the request names. It did nothing.
    Overtaken,
    /// It does not fit on a host's disk, or on that of the objects.
    DiskFull,
    /// The token lacks the right.
    Forbidden,
}

impl ErrorKind {
    pub fn because(self, message: impl ToString) -> Error {
        Error { kind: self, message: message.to_string() }
    }

    pub fn http_status(self) -> u16 {
        match self {
            Self::BadInput => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict | Self::NoRoom => 409,
            Self::Damaged => 410,
            Self::Overtaken => 412,
            Self::Internal => 500,
            Self::Unavailable => 503,
            Self::StoreFull | Self::DiskFull => 507,
        }
    }
}

impl From<&std::io::Error> for ErrorKind {
    fn from(error: &std::io::Error) -> Self {
        if error.kind() == std::io::ErrorKind::StorageFull { Self::DiskFull } else { Self::Internal }
    }
}

const FROM_PROXY: &str = "a proxy answered";
const SILENT_HOST: &str = "the farm does not hear host";

impl Error {
    /// What something in front of a controller says when it gets no answer from that.
    pub fn from_proxy(answer: impl std::fmt::Display) -> Self {
        ErrorKind::Unavailable.because(format!("{FROM_PROXY} {answer}"))
    }

    /// Whether it began as one of those. While the controller is known to work, that is no outage, and may never pass.
    pub fn is_from_proxy(&self) -> bool {
        self.kind == ErrorKind::Unavailable && self.message.contains(FROM_PROXY)
    }

    /// What a request gets whose cluster waits for a lost host. One that must not happen twice has then not happened.
    pub fn of_silent_host(name_and_advice: impl std::fmt::Display) -> Self {
        ErrorKind::Unavailable.because(format!("{SILENT_HOST} {name_and_advice}"))
    }

    pub fn is_of_silent_host(&self) -> bool {
        self.kind == ErrorKind::Unavailable && self.message.starts_with(SILENT_HOST)
    }

    /// Describes an error and all its causes, since libraries often keep the useful part in the last one.
    pub fn with_causes(kind: ErrorKind, error: &(dyn std::error::Error + 'static)) -> Self {
        let causes: Vec<_> =
            std::iter::successors(Some(error), |error| error.source()).map(|e| e.to_string()).collect();
        // This is all that rustls says of a server that answers in plain HTTP.
        let is_plain = causes.iter().any(|cause| cause.contains("InvalidContentType"));
        let hint = if is_plain { "; the server does not speak TLS, and one on loopback needs http://" } else { "" };
        kind.because(causes.join(": ") + hint)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| ErrorKind::from(&error).because(error))
    }
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        ErrorKind::Internal.because(format!("unreadable JSON: {error}"))
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        Self::with_causes(if error.is_builder() { ErrorKind::BadInput } else { ErrorKind::Unavailable }, &error)
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        ErrorKind::Internal.because(error)
    }
}
