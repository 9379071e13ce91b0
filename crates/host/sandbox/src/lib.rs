//! Starts, confines, copies and ends the host processes of guests.
//!
//! ```text
//! agent ── warden            one per agent: the empty network namespace, and the read-only trees
//!            └─ init         one per sandbox group: user and PID namespaces, an empty root
//!                 └─ guests  one process group per member, under seccomp and resource limits
//! ```
//!
//! Each level ends when its socket to the agent closes, so nothing outlives the agent.

mod audit;
mod confine;
mod death;
mod filter;
mod handles;
mod init;
mod member;
mod memory;
#[allow(unsafe_code)]
mod raw;
mod tally;
mod trees;
mod usage;
mod warden;
mod wire;

pub use confine::{LEAST_OPEN_FILES, MAX_GROUP_PROCESSES, is_root};
pub use death::{Death, Demise};
pub use handles::{Launch, Sandbox, SandboxGroup};
pub use member::Member;
pub use memory::MemoryFile;
pub use raw::{
    limit_allocator, monotonic_ns, release_freed_memory, set_preempting, shorten_time_slice, trap_like_guests,
};
pub use tally::Tally;

use std::{
    io, thread,
    time::{Duration, Instant},
};

/// Tries again for a while, since what is in the way may be a process that has yet to get its core.
fn patiently(timeout: Duration, mut attempt: impl FnMut() -> io::Result<io::Result<()>>) -> io::Result<()> {
    let began = Instant::now();
    loop {
        // Only one that began late is the last, since the caller may have been stopped.
        let waited = began.elapsed();
        match attempt()? {
            Err(_) if waited < timeout => thread::sleep((waited / 4).min(Duration::from_millis(100))),
            outcome => return outcome,
        }
    }
}

/// Says what was being done when a call failed.
trait Doing<T> {
    fn doing(self, what: impl std::fmt::Display) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, what: impl std::fmt::Display) -> io::Result<T> {
        self.map_err(Into::into).map_err(|error| io::Error::new(error.kind(), format!("{what}: {error}")))
    }
}
