//! What a program can learn and set about its machine and its own place on it.

mod buffers;
mod cpu;
mod identity;
pub mod keys;
mod options;
mod scheduling;
mod sdk;
pub mod seccomp;
mod tuning;

pub use buffers::{Buffered, buffered_bytes};
pub use cpu::{cpu_info, emulate_cpuid};
pub use identity::{MAX_NAME_BYTES, RELEASE, VERSION};
pub use options::Options;
pub use scheduling::{Scheduling, set_scheduling, set_timer_slack};
pub use sdk::{restore_sdk_variable, unless_placeholder};
pub use tuning::{DEFAULT_MAX_MAP_COUNT, Tuning, tuned};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[
    identity::CALLS,
    keys::CALLS,
    crate::machine::CALLS,
    options::CALLS,
    scheduling::CALLS,
    sdk::CALLS,
    seccomp::CALLS,
];
