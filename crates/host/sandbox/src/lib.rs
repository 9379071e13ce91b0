//! Starts, confines, copies and ends the host processes of guests.
//!
//! ```text
//! agent ── warden            one per agent: the empty network namespace, and the read-only trees
//!            └─ init         one per sandbox group: user and PID namespaces, an empty root
//!                 └─ guests  one process group per member, under seccomp and resource limits
//! ```
//!
//! Each level ends when its socket to the agent closes, so nothing outlives the agent.

mod confine;
mod death;
mod filter;
mod handles;
mod init;
mod member;
mod memory;
#[allow(unsafe_code)]
mod raw;
mod trees;
mod usage;
mod warden;
mod wire;

pub use confine::MAX_GROUP_PROCESSES;
pub use death::{Death, Demise};
pub use handles::{Launch, Sandbox, SandboxGroup};
pub use member::Member;
pub use memory::MemoryFile;
pub use raw::{
    limit_allocator, monotonic_ns, release_freed_memory, set_preempting, shorten_time_slice, trap_like_guests,
};

use std::io;

/// Says what was being done when a call failed.
trait Doing<T> {
    fn doing(self, what: impl std::fmt::Display) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, what: impl std::fmt::Display) -> io::Result<T> {
        self.map_err(Into::into).map_err(|error| io::Error::new(error.kind(), format!("{what}: {error}")))
    }
}
