//! How a command ends.

use crate::print::{Printer, harmless};
use lockstep_api::{BatchConclusion, BatchResult, Canceller, ErrorKind, Outcome};
use std::{
    fmt::Display,
    io::{self, Write},
    path::Path,
    process::ExitCode,
};

pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// An exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exit(pub u8);

impl Exit {
    pub const PASSED: Self = Self(0);
    pub const FAILED: Self = Self(1);
    pub const BAD_INPUT: Self = Self(2);
    pub const SERVICE: Self = Self(3);
    pub const SUPERSEDED: Self = Self(4);
    pub const PARTIAL: Self = Self(5);
    pub const INTERRUPTED: Self = Self(130);
    pub const BROKEN_PIPE: Self = Self(141);

    pub fn because(self, message: impl Display) -> Failure {
        Failure { exit: self, message: message.to_string(), kind: None }
    }

    /// CI may run a job again that exits with 3, which would hide a failure. So one that was seen outranks that.
    pub fn after(has_failure: bool, ended: Result<Self>) -> Result<Self> {
        let outranked = |exit| if has_failure && exit == Self::SERVICE { Self::FAILED } else { exit };
        ended.map(outranked).map_err(|failure| Failure { exit: outranked(failure.exit), ..failure })
    }

    pub fn of_batch(BatchConclusion { result, reason }: &BatchConclusion, by: Option<Canceller>) -> Result<Self> {
        let exit = match result {
            BatchResult::Passed => Self::PASSED,
            BatchResult::Failed | BatchResult::Incomplete => Self::FAILED,
            BatchResult::Cancelled if by == Some(Canceller::Supersede) => Self::SUPERSEDED,
            BatchResult::Undecided | BatchResult::Cancelled => Self::SERVICE,
        };
        reason.as_ref().map_or(Ok(exit), |reason| Err(exit.because(harmless(reason))))
    }
}

impl From<Outcome> for Exit {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Pass => Self::PASSED,
            Outcome::Fail | Outcome::Timeout | Outcome::Incomplete | Outcome::Untried | Outcome::Skipped => {
                Self::FAILED
            }
            Outcome::ClusterFailed => Self::SERVICE,
        }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        exit.0.into()
    }
}

/// Why a command could not do its job.
#[derive(Debug)]
pub struct Failure {
    pub exit: Exit,
    pub message: String,
    /// Set if the farm refused, or was out of reach.
    pub kind: Option<ErrorKind>,
}

impl Failure {
    /// A file or folder that the user named is of no use.
    pub fn bad_path<E: Display>(path: &Path) -> impl FnOnce(E) -> Self {
        move |error| Exit::BAD_INPUT.because(format!("{}: {error}", path.display()))
    }

    /// Results could not be stored.
    pub fn writing<E: Display>(path: &Path) -> impl FnOnce(E) -> Self {
        move |error| Exit::SERVICE.because(format!("cannot write {}: {error}", path.display()))
    }

    /// This one, and then another that came of dealing with it.
    pub fn and(self, later: Self) -> Self {
        if later.message == self.message || later.exit == Exit::BROKEN_PIPE {
            return self;
        }
        let exit = if self.exit == Exit::BROKEN_PIPE { later.exit } else { self.exit };
        exit.because(format!("{}, and then: {}", self.message, later.message))
    }

    pub fn report(self, printer: Printer) -> Exit {
        // The terminal may have hung up.
        let _ = match self.exit {
            // The reader, such as `head`, has all that it wants.
            Exit::BROKEN_PIPE => Ok(()),
            Exit(code) if printer.json => {
                writeln!(
                    io::stderr(),
                    "{}",
                    serde_json::json!({ "error": self.message, "code": code, "kind": self.kind })
                )
            }
            _ => writeln!(io::stderr(), "error: {}", self.message),
        };
        self.exit
    }
}

impl From<lockstep_api::Error> for Failure {
    fn from(error: lockstep_api::Error) -> Self {
        let exit = match error.kind {
            ErrorKind::BadInput | ErrorKind::Unauthorized | ErrorKind::Forbidden | ErrorKind::NotFound => {
                Exit::BAD_INPUT
            }
            ErrorKind::Conflict
            | ErrorKind::NoRoom
            | ErrorKind::Unavailable
            | ErrorKind::Overtaken
            | ErrorKind::StoreFull
            | ErrorKind::DiskFull
            | ErrorKind::Damaged
            | ErrorKind::Internal => Exit::SERVICE,
        };
        Self { exit, message: error.message, kind: Some(error.kind) }
    }
}

impl From<lockstep_episode::FileError> for Failure {
    fn from(error: lockstep_episode::FileError) -> Self {
        Exit::BAD_INPUT.because(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::BrokenPipe { Exit::BROKEN_PIPE } else { Exit::SERVICE }.because(error)
    }
}

impl From<serde_json::Error> for Failure {
    fn from(error: serde_json::Error) -> Self {
        io::Error::from(error).into()
    }
}
