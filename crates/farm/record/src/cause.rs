//! Why a cluster did not pass, for programs. A record's `reason` says the same to people, and nothing is decided by it.

use crate::{Outcome, Record};
use serde::{Deserialize, Serialize};
use std::io;

/// Where a cluster's shards have the same outcome and different causes, the one that is listed later counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// Its checks passed before a planned fault or fork was due.
    Early,
    /// A fault came due, and found nothing to act on.
    MissedFault,
    /// A member or a test did not run, or an assertion or a history could not be read or checked.
    Unchecked,
    /// It reached its limit of real time.
    RealLimit,
    /// A client or a search cut it off.
    Cancelled,

    /// It reached its limit of cluster time.
    Limit,

    /// A verdict member was killed and not restarted.
    Killed,
    /// A command exited with a code that is not zero.
    Exited,
    /// An assertion was broken, or a history had an anomaly.
    Assertion,

    /// The farm told this shard to stop, for a cause that lies elsewhere.
    Aborted,
    /// The stream to another shard broke. A shard that fails breaks its own.
    LostPeer,
    /// The fork that made it was not completed.
    Uncommitted,
    /// A controller or the object store was out of reach.
    Outage,
    /// A host cannot start the episode as it is written.
    Unfit,
    /// A guest's kernel, or Lockstep itself, went wrong.
    Broken,
    /// A host failed at something that is its own to do, as with a disk that takes no writes.
    HostFault,
    /// A host ran out of disk, processes or descriptors.
    Shortage,
    /// It filled a disk, of which other programs had taken little.
    DiskFull,
    /// A host had too little memory free to fork it.
    NoRoom,
    /// A host ran out of memory.
    OutOfMemory,
    /// An agent ended it to keep its memory for other work.
    CrowdedOut,
    /// An agent ended it, since it alone took too much of the memory.
    Outgrown,
    /// An agent died, or was not heard from.
    LostHost,
    /// It followed a recording, and did something else.
    Differed,

    /// A fault that was generated for it found nothing to act on, or was not yet due at its end.
    Untried,
}

impl Cause {
    pub fn outcome(self) -> Outcome {
        use Cause::*;
        match self {
            Early | MissedFault | Unchecked | RealLimit | Cancelled => Outcome::Incomplete,
            Untried => Outcome::Untried,
            Limit => Outcome::Timeout,
            Killed | Exited | Assertion => Outcome::Fail,
            Aborted | LostPeer | Uncommitted | Outage | Unfit | Broken | HostFault | Shortage | DiskFull | NoRoom
            | OutOfMemory | CrowdedOut | Outgrown | LostHost | Differed => Outcome::ClusterFailed,
        }
    }

    /// Whether a host, a link or a store is to blame, whatever the episode is.
    pub fn is_farms(self) -> bool {
        use Cause::*;
        matches!(self, Aborted | LostPeer | Uncommitted | Outage | HostFault | CrowdedOut | LostHost)
    }

    /// For an error that a host met in its own work.
    pub fn of_host(error: &io::Error) -> Self {
        use io::ErrorKind::*;
        /// `ENFILE` and `EMFILE`, which have no kind.
        const NO_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
        match error.kind() {
            OutOfMemory => Self::OutOfMemory,
            StorageFull | QuotaExceeded | WouldBlock => Self::Shortage,
            // These come of the names that an episode gives its files, on any host.
            InvalidFilename | NotADirectory | IsADirectory | AlreadyExists => Self::Broken,
            _ if NO_DESCRIPTORS.contains(&error.raw_os_error()) => Self::Shortage,
            _ => Self::HostFault,
        }
    }
}

impl Record {
    /// The record of a shard that ended with nothing else to show.
    pub fn failed(cause: Cause, reason: impl ToString) -> Self {
        let mut record = Self::default();
        record.end(cause, reason);
        record
    }

    /// Replaces how it ended.
    pub fn end(&mut self, cause: Cause, reason: impl ToString) {
        (self.outcome, self.cause, self.reason) = (Some(cause.outcome()), Some(cause), Some(reason.to_string()));
        self.pending = None;
    }

    /// Gives a shard that had to be stopped by force the ending that was asked for.
    pub fn force(&mut self, cause: Cause, reason: String) {
        self.end(cause, reason);
        let why = "it was stopped by force, since a host or a guest's kernel did not answer";
        (self.forced, self.culprit, self.not_replayable) = (true, None, Some(why.to_owned()));
    }

    /// Why it did not pass. This also reads results that were stored with only a `reason`.
    pub fn cause(&self) -> Option<Cause> {
        self.cause.or_else(|| self.cause_in_words())
    }

    fn cause_in_words(&self) -> Option<Cause> {
        let says = |words| self.reason.as_deref().is_some_and(|reason| reason.contains(words));
        Some(match self.outcome? {
            Outcome::Pass | Outcome::Skipped => return None,
            Outcome::Untried => Cause::Untried,
            Outcome::Timeout => Cause::Limit,
            Outcome::Fail if says(" broke the assertion ") || says(" reached the unreachable ") => Cause::Assertion,
            Outcome::Fail if says(" was killed and not restarted") => Cause::Killed,
            Outcome::Fail => Cause::Exited,
            Outcome::Incomplete if says("the verdict came before ") || says("it ended before its fork") => Cause::Early,
            Outcome::Incomplete if says(" of real time") => Cause::RealLimit,
            Outcome::Incomplete if says(" cannot be ") || says(" was not checked") => Cause::Unchecked,
            Outcome::Incomplete if says("cancelled") || says("it was removed") => Cause::Cancelled,
            Outcome::Incomplete => Cause::MissedFault,
            Outcome::ClusterFailed if self.differed => Cause::Differed,
            Outcome::ClusterFailed => Cause::Broken,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parts_own_cause_beats_what_its_peers_saw_in_any_order() {
        let full = Cause::of_host(&io::ErrorKind::StorageFull.into());
        for own in [full, Cause::HostFault, Cause::Broken, Cause::Uncommitted, Cause::CrowdedOut] {
            let mut causes = [Cause::Aborted, Cause::LostPeer, own];
            for _ in 0..causes.len() {
                causes.rotate_left(1);
                let whole = Record::merge(causes.map(|cause| Record::failed(cause, format_args!("{cause:?}"))));
                assert_eq!((whole.cause, whole.reason), (Some(own), Some(format!("{own:?}"))));
            }
        }
    }

    #[test]
    fn a_skip_owes_no_fault_on_any_shard_and_hides_no_failure() {
        let (kind, message) = (crate::AssertionKind::Reachable, lockstep_suite_plan::SKIPPED.to_owned());
        let assertions = vec![crate::Assertion::new(kind, message, Some((0, true)))];
        let skipping = Record { outcome: Some(Outcome::Pass), assertions, ..Record::default() };
        let beside = |cause| Record::merge([skipping.clone(), Record::failed(cause, "")]).outcome;
        for cause in [Cause::Early, Cause::MissedFault, Cause::Untried] {
            assert_eq!(beside(cause), Some(Outcome::Skipped));
        }
        for cause in [Cause::Exited, Cause::Limit, Cause::Cancelled, Cause::LostHost] {
            assert_eq!(beside(cause), Some(cause.outcome()));
        }
    }

    #[test]
    fn a_record_that_was_stored_without_a_cause_still_gives_one() {
        for (cause, reason) in [
            (Cause::Early, "the verdict came before the fault `kill a` at 3s"),
            (Cause::RealLimit, "it reached its limit of 5s of real time"),
            (Cause::Assertion, "a broke the assertion \"b exited with 1\""),
            (Cause::Exited, "a exited with 1"),
        ] {
            let mut stored = serde_json::json!(Record::failed(cause, reason));
            stored.as_object_mut().unwrap().remove("cause").unwrap();
            assert_eq!(serde_json::from_value::<Record>(stored).unwrap().cause(), Some(cause));
        }
    }
}
