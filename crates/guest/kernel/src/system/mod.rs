//! What a program can learn and set about its machine and its own place on it.

mod buffers;
mod cpu;
mod identity;
mod options;
mod scheduling;
mod sdk;
pub mod seccomp;

pub use buffers::{Buffered, buffered_bytes};
pub use cpu::{cpu_info, emulate_cpuid};
pub use identity::{RELEASE, VERSION, domain_name, host_name};
pub use options::Options;
pub use scheduling::{Scheduling, set_scheduling, set_timer_slack};

use crate::prelude::*;

pub const CALLS: &[&[Call]] = &[identity::CALLS, options::CALLS, scheduling::CALLS, sdk::CALLS, seccomp::CALLS];
