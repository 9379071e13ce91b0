//! Attempts that gave no verdict.

use lockstep_api::{
    Error, ErrorKind,
    link::{CROWDED_OUT, OUTGROWN, UNCOMMITTED},
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How guests' kernels, agents and the C library say that a host has run out of something that its clusters share.
const SHORTAGES: [&str; 7] = [
    "No space left on device",
    "Disk quota exceeded",
    "Too many open files",
    "too many files are open",
    "Resource temporarily unavailable",
    "could not start a process",
    "refused to start more processes",
];
const MEMORY_SHORTAGES: [&str; 4] = ["may have run out of memory", "MiB are free", CROWDED_OUT, OUTGROWN];

/// Why an attempt gave no verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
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

impl Loss {
    pub fn of_host(reason: String) -> Self {
        Self { of_host: true, ..Self::own(reason) }
    }

    /// A failure that the cluster's own parts tell of. A fork is left uncommitted when its leader or a link is lost.
    pub fn reported(reason: String) -> Self {
        Self { of_host: reason == UNCOMMITTED || reason.ends_with(CROWDED_OUT), ..Self::own(reason) }
    }

    pub fn is_shortage(&self) -> bool {
        self.is_of_memory() || SHORTAGES.iter().any(|words| self.reason.contains(words))
    }

    pub fn is_of_memory(&self) -> bool {
        MEMORY_SHORTAGES.iter().any(|words| self.reason.contains(words))
    }

    pub fn own(reason: String) -> Self {
        Self { reason, of_host: false, bad_input: false, hosts: Vec::new(), wall: Duration::ZERO, outgrew: false }
    }
}

impl From<Error> for Loss {
    fn from(error: Error) -> Self {
        let Error { kind, message: reason } = error;
        Self { of_host: kind == ErrorKind::Unavailable, bad_input: kind == ErrorKind::BadInput, ..Self::own(reason) }
    }
}
