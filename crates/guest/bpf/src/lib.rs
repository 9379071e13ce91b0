//! Checks and runs BPF filters: [`classic`] ones for seccomp, and [`extended`] ones for a cgroup's devices.
//!
//! A program is decoded once, and only one that decodes can be run. Jumps only go forward, so every run ends.
#![no_std]

extern crate alloc;

pub mod classic;
pub mod extended;
mod operation;

/// Linux's limit for a classic program, and for an extended one of an unprivileged user.
pub const MAX_INSTRUCTIONS: usize = 4096;
