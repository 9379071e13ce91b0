//! System V shared memory and semaphores.

mod registry;
mod semaphores;
mod shared_memory;

pub use registry::Registry;
pub use semaphores::{Set, undo_changes};
pub use shared_memory::Segment;

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[semaphores::CALLS, shared_memory::CALLS];
