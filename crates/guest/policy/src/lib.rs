//! The scheduler's decisions, with no I/O: whose turn it is, what a thread is charged, and which bursts are split.
//!
//! The [`queue`] must answer a replay as it did its run. For the rest the kernel measures, asks, and logs what came of it.
//! A replay follows that log.
#![no_std]

extern crate alloc;

mod budget;
mod cpu_set;
pub mod debt;
pub mod exposure;
pub mod looking;
pub mod queue;
pub mod receiving;
pub mod shares;
pub mod spare;
pub mod splitting;
mod time;

pub use cpu_set::{BadList, CpuSet};
pub use time::{ClusterNs, HostNs, Throttle};
