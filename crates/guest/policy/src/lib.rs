//! The scheduler's decisions that rest on the host's clock, with no I/O: what a thread is charged, and which bursts are split.
//!
//! The kernel measures, asks, and logs what came of it. A replay follows that log, so nothing here has to come out the same twice.
#![no_std]

mod budget;
pub mod debt;
pub mod exposure;
pub mod looking;
pub mod receiving;
pub mod spare;
pub mod splitting;
mod time;

pub use time::{ClusterNs, HostNs, Throttle};
