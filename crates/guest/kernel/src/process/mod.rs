//! Processes and threads.
//!
//! Process 1 is the kernel itself: it adopts orphans and reaps them at once. So a member's
//! command is an ordinary process, without the special signal rules of an init.

mod clone;
mod compare;
mod core_dump;
mod credentials;
mod exec;
mod exit;
mod gaps;
mod groups;
mod halt;
mod ids;
mod inspect;
mod launch;
mod limits;
mod loader;
mod memory;
mod model;
mod notices;
mod numbers;
mod oom;
mod pidfd;
mod run;
mod trace;
mod usage;
mod user;
mod wait;

pub use crate::ns::INIT_PID;
pub use core_dump::dump_core;
pub use credentials::{Credentials, Ids, SecureBits};
pub use exit::{kill, kill_by, notify_parent};
pub use groups::{in_group, is_orphaned};
pub use inspect::{offer_to_tracer, open_files};
pub use launch::{Launch, kill_all, kill_session, launch};
pub use loader::Program;
pub use memory::{kernel_excess_bytes, shown, total_bytes};
pub use model::{
    MAX_THREADS, Process, State, Status, Thread, all, current, find, find_thread, thread_count, try_current,
};
pub use notices::report_crash;
pub use oom::{choose_victim, notice_of_kill};
pub use pidfd::{process_of_pidfd, process_to_signal};
pub use usage::{CpuClock, TICK_NS, cpu_clock_ns};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[
    clone::CALLS,
    compare::CALLS,
    exec::CALLS,
    exit::CALLS,
    groups::CALLS,
    ids::CALLS,
    inspect::CALLS,
    limits::CALLS,
    pidfd::CALLS,
    usage::CALLS,
    wait::CALLS,
];
