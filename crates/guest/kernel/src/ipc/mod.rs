//! System V shared memory and semaphores.

mod registry;
mod semaphores;
mod shared_memory;

pub use semaphores::process_exited;

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[semaphores::CALLS, shared_memory::CALLS];

/// These objects outlive processes, but not the machine.
pub fn power_off() {
    semaphores::SETS.clear();
    shared_memory::SEGMENTS.clear();
}
