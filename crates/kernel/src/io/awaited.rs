//! Stands in for the calls of other families until they exist.

use crate::{file::OpenFile, prelude::*};

pub fn with_mask(mask: Addr, _size: usize, wait: impl FnOnce() -> Result) -> Result {
    if mask.is_null() { wait() } else { Err(Errno::ENOSYS) }
}

pub fn raise(_signal: u32) {}

pub fn cpu_clock_ns(_id: i32) -> Result<u64> {
    Err(Errno::EINVAL)
}

pub fn lock_command(_open: &OpenFile, _command: u32, _argument: usize) -> Result {
    Err(Errno::ENOSYS)
}

pub fn unshare_files(_thread: &Thread) {}
