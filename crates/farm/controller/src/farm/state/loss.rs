//! Attempts that gave no verdict.

use lockstep_api::{Cause, ClusterId, Error, ErrorKind, Outcome, Record, Report};
use lockstep_record::Failure;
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
    /// Others held the memory that it lacked, and its hosts could have held its caps.
    #[serde(default)]
    pub would_fit: bool,
    /// Its host was drained, which no episode can bring about.
    #[serde(default)]
    pub was_drained: bool,
    /// It ran on a host that has been closed, or grew from a base run that did.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub of_sick_host: bool,
    /// If it failed there, the files that it lacked and most hosts have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_without: Vec<String>,
    /// How it had failed by the time that it was lost. That is its episode's verdict.
    #[serde(
        default,
        alias = "had_failed",
        deserialize_with = "Failure::or_flag",
        skip_serializing_if = "Option::is_none"
    )]
    pub failure: Option<Failure>,
    /// The attempt's cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<ClusterId>,
    /// Where the attempt ran.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// The real time from its placing until it was known to be lost.
    #[serde(default)]
    pub wall: Duration,
    /// Its hosts are too small for it, and the next attempt gets more.
    #[serde(skip)]
    pub outgrew: bool,
    /// Others held the memory that it lacked, and the next attempt waits for a host of which they leave this much.
    #[serde(skip)]
    pub starved_bytes: u64,
}

fn unknown() -> Cause {
    Cause::Broken
}

impl Loss {
    pub fn new(cause: Cause, reason: String) -> Self {
        let bad_input = cause == Cause::Unfit;
        let of_host = cause.is_farms() || bad_input;
        Self {
            cause,
            reason,
            of_host,
            bad_input,
            would_fit: false,
            was_drained: false,
            of_sick_host: false,
            failed_without: Vec::new(),
            failure: None,
            cluster: None,
            hosts: Vec::new(),
            wall: Duration::ZERO,
            outgrew: false,
            starved_bytes: 0,
        }
    }

    /// A failure that the cluster's own shards tell of.
    pub fn reported(record: &Record) -> Self {
        Self::new(record.cause.unwrap_or_else(unknown), record.reason.clone().unwrap_or_default())
    }

    /// Lists earlier attempts in a report.
    pub fn add_to(report: &mut Report, losses: Vec<Self>) {
        for loss in losses {
            report.attempts += 1;
            // What fits later has found a larger host, or room that others have given back.
            let lacked_room = matches!(loss.cause, Cause::NoRoom | Cause::DiskFull);
            report.flaky |= !loss.of_host && !lacked_room && report.outcome != Outcome::ClusterFailed;
            report.wall_seconds += loss.wall.as_secs_f64();
            report.retries.push(match loss.failure {
                Some(_) => format!("it had failed or timed out, and then {}", loss.reason),
                None => loss.reason,
            });
        }
    }

    /// Whether what the attempt left behind may be why it was lost.
    pub fn is_doubtful(&self) -> bool {
        !self.of_host || self.of_sick_host
    }

    /// Whether it brings the episode nearer to being given up. An episode may be what kills or exhausts its hosts, but
    /// it cannot cut a link or stop a store. A host's refusal is not repeated.
    pub fn counts(&self) -> bool {
        use Cause::*;
        match self.cause {
            Aborted | LostPeer | Uncommitted | Outage | Unfit => false,
            LostHost => !self.was_drained,
            NoRoom | OutOfMemory | CrowdedOut | Outgrown => !self.would_fit,
            Broken | HostFault | Shortage | DiskFull | Differed => true,
            // These are verdicts, and lose no attempt.
            Early | MissedFault | Unchecked | RealLimit | Cancelled | Limit | Killed | Exited | Assertion | Untried => {
                true
            }
        }
    }

    /// Whether its hosts may do better with less work.
    pub fn is_shortage(&self) -> bool {
        self.is_of_memory() || matches!(self.cause, Cause::Shortage | Cause::DiskFull | Cause::HostFault)
    }

    /// Whether it filled a disk that it had to itself. Only a larger one would help.
    pub fn is_too_large(&self) -> bool {
        self.cause == Cause::DiskFull && !self.of_host
    }

    pub fn is_of_memory(&self) -> bool {
        matches!(self.cause, Cause::NoRoom | Cause::OutOfMemory | Cause::CrowdedOut | Cause::Outgrown)
    }
}

/// A host's answer to a request to start or to copy a cluster.
impl From<Error> for Loss {
    fn from(Error { kind, message }: Error) -> Self {
        let cause = match kind {
            ErrorKind::BadInput => Cause::Unfit,
            ErrorKind::Unavailable | ErrorKind::StoreFull => Cause::Outage,
            ErrorKind::NoRoom => Cause::NoRoom,
            ErrorKind::DiskFull => Cause::DiskFull,
            ErrorKind::Internal | ErrorKind::Unauthorized | ErrorKind::Forbidden => Cause::HostFault,
            // Its source or one of its shards has ended, and that says why.
            ErrorKind::Conflict | ErrorKind::Overtaken => Cause::Aborted,
            ErrorKind::NotFound | ErrorKind::Damaged => Cause::Broken,
        };
        Self::new(cause, message)
    }
}
