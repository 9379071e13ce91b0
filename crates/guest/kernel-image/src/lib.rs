//! The guest kernel as bytes, so that the one installed program carries it.
#![no_std]

/// A static x86-64 ELF program. It expects the descriptors that `lockstep_device::layout` names.
#[cfg(not(feature = "link"))]
pub static KERNEL: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/kernel"));
