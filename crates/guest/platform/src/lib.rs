//! All the `unsafe` code under the guest kernel, behind safe types.
//!
//! Its soundness rests on three conditions, which hold inside the linked image and nowhere else:
//!
//! 1. **One runner.** A member has several single-threaded host processes, and only the one with
//!    the baton runs kernel code. Host signal handlers touch no kernel state while the kernel runs.
//! 2. **One arena.** Statics, the heap and fiber stacks are shared mappings at the same address in
//!    all of them, so a pointer means the same wherever the baton is.
//! 3. **Two halves.** Programs live below [`layout::GUEST_END`] and the kernel above it. No
//!    reference points below that line, so mapping or copying there cannot break one.
//!
//! A program that writes above the line can wreck its own kernel. The sandbox contains that.
#![no_std]

extern crate alloc;

pub mod base;
pub mod copied_pages;
mod copy;
pub mod counter;
mod cpu;
pub mod deadline;
pub mod fiber;
mod global;
#[cfg(feature = "runtime")]
mod heap;
mod host;
pub mod huge_pages;
pub mod layout;
pub mod map;
pub mod meter;
pub mod pages;
#[cfg(feature = "runtime")]
mod runtime;
mod segments;
mod signals;
pub mod snapshot;
mod space;
pub mod step_page;
pub mod store;
pub mod timer;
pub mod turn;
pub mod user;
mod vdso;

pub use cpu::{
    EXTENDED_STATE_BYTES, Fault, OFFERED_FEATURES, Registers, TRAP_FLAG, Trap, USER_FLAGS, UserContext,
    direct_entry_address, reader_stub,
};
pub use global::Global;
pub use host::{HostError, host_failed};
pub use space::{Heir, Space};
pub use vdso::{CLOCK, MONOTONIC_CLOCKS, REAL_CLOCKS, vdso_address};

/// What the kernel has allocated for itself.
pub fn heap_bytes() -> usize {
    #[cfg(feature = "runtime")]
    return runtime::HEAP.used_bytes.get();
    #[cfg(not(feature = "runtime"))]
    0
}
