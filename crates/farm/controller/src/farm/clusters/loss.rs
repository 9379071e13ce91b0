//! Attempts that gave no verdict.

use lockstep_api::{Cause, Error, ErrorKind, Record};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Why an attempt gave no verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
    /// Earlier versions stored none.
    #[serde(default = "unknown")]
    pub cause: Cause,
    pub reason: String,
    /// It was the farm's doing, so another attempt should fare better.
    pub of_host: bool,
    /// A host refused to start the episode as it is written.
    pub bad_input: bool,
    /// Where the attempt ran.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// The real time from its placing until it was known to be lost.
    #[serde(default)]
    pub wall: Duration,
    /// Its hosts are too small for it, and the next attempt gets more.
    #[serde(skip)]
    pub outgrew: bool,
}

fn unknown() -> Cause {
    Cause::Broken
}

impl Loss {
    pub fn new(cause: Cause, reason: String) -> Self {
        let (of_host, bad_input) = (cause.is_farms(), cause == Cause::Unfit);
        Self { cause, reason, of_host, bad_input, hosts: Vec::new(), wall: Duration::ZERO, outgrew: false }
    }

    /// A failure that the cluster's own parts tell of.
    pub fn reported(record: &Record) -> Self {
        Self::new(record.cause.unwrap_or_else(unknown), record.reason.clone().unwrap_or_default())
    }

    /// Whether its hosts may do better with less work.
    pub fn is_shortage(&self) -> bool {
        self.is_of_memory() || matches!(self.cause, Cause::Shortage | Cause::HostFault)
    }

    pub fn is_of_memory(&self) -> bool {
        matches!(self.cause, Cause::OutOfMemory | Cause::CrowdedOut | Cause::Outgrown)
    }
}

/// A host's answer to a request to start or to copy a cluster.
impl From<Error> for Loss {
    fn from(Error { kind, message }: Error) -> Self {
        let cause = match kind {
            ErrorKind::BadInput => Cause::Unfit,
            ErrorKind::Unavailable | ErrorKind::StoreFull => Cause::Outage,
            ErrorKind::NoRoom => Cause::OutOfMemory,
            ErrorKind::Internal | ErrorKind::Unauthorized => Cause::HostFault,
            ErrorKind::NotFound | ErrorKind::Conflict | ErrorKind::Damaged => Cause::Broken,
        };
        Self::new(cause, message)
    }
}
