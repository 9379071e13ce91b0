//! How a member's host processes came to an end that nobody asked for.

use lockstep_device::layout::BROKEN_EXIT_CODE;
use nix::sys::signal;
use rustix::process::{Resource, WaitStatus, getrlimit};
use serde::{Deserialize, Serialize};
use std::io;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Death {
    pub demise: Demise,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Demise {
    /// Something on the host killed it, as Linux does when memory runs out.
    Killed,
    /// The host did not do something that it needed.
    Refused { errno: i32 },
    /// It went wrong by itself.
    Crashed,
}

impl Demise {
    /// Guests inherit a limit on address space, under which they are refused memory however much is free.
    fn hint(self) -> String {
        let limit = getrlimit(Resource::As).current.filter(|_| self == Self::Refused { errno: libc::ENOMEM });
        let hint = |bytes| format!("; `ulimit -v` limits its address space to {bytes} bytes, and should be unlimited");
        limit.map(hint).unwrap_or_default()
    }
}

impl Death {
    pub(crate) fn refused(what: &str, error: &io::Error) -> Self {
        let demise = Demise::Refused { errno: error.raw_os_error().unwrap_or(libc::EIO) };
        Self { demise, reason: format!("{what}: {error}{}", demise.hint()) }
    }

    pub(crate) fn of_process(status: WaitStatus, last_words: &str) -> Self {
        let (demise, how) = match status.terminating_signal() {
            Some(libc::SIGSYS) => (Demise::Crashed, "made a host call that the sandbox forbids".to_owned()),
            Some(libc::SIGKILL) => {
                (Demise::Killed, "was killed on the host, which may have run out of memory".to_owned())
            }
            Some(number) => match signal::Signal::try_from(number) {
                Ok(name) => (Demise::Crashed, format!("died of {name}")),
                Err(_) => (Demise::Crashed, format!("died of signal {number}")),
            },
            None => {
                let errno = status.exit_status().unwrap_or_default();
                let demise = if errno == BROKEN_EXIT_CODE { Demise::Crashed } else { Demise::Refused { errno } };
                (demise, format!("exited with status {errno}"))
            }
        };
        let colon = if last_words.is_empty() { "" } else { ": " };
        Self { demise, reason: format!("one of its host processes {how}{colon}{last_words}{}", demise.hint()) }
    }
}
