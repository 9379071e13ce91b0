//! System V shared memory, semaphores and message queues, and POSIX message queues.

mod limits;
mod line;
mod messages;
mod named_queues;
mod registry;
mod semaphores;
mod shared_memory;

pub use limits::Limits;
pub use messages::Queue as MessageQueue;
pub use named_queues::NamedQueue;
pub use registry::Registry;
pub use semaphores::{Set, undo_changes};
pub use shared_memory::{Segment, force_removal};

use crate::{
    prelude::*,
    process,
    vfs::generated::Node::{self, Made},
};

pub const CALLS: &[&[Call]] = &[messages::CALLS, named_queues::CALLS, semaphores::CALLS, shared_memory::CALLS];

/// `/proc/sysvipc`.
pub const PROC_FILES: &[(&str, Node)] = &[
    ("msg", Made(|| messages::table(&process::current()))),
    ("sem", Made(|| semaphores::table(&process::current()))),
    ("shm", Made(|| shared_memory::table(&process::current()))),
];
