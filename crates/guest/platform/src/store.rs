//! The sparse part of the memory file that holds file contents and shared mappings.

use crate::{
    HostError,
    host::{self, BAD_ARGUMENTS, Result, fixed_fd, only_errors},
    user::{Sink, Source},
};
use linux_raw_sys::general::{__NR_pread64, __NR_pwrite64};
use lockstep_device::layout::{MEMORY_FD, MEMORY_FILE_BYTES, STORE_OFFSET};
use rustix::fs::{self, FallocateFlags, SeekFrom};

/// The size of the store. What was never written reads as zeroes.
pub const STORE_BYTES: u64 = MEMORY_FILE_BYTES - STORE_OFFSET;

/// Keeps a range clear of the arena, which is in the same file.
pub(crate) fn file_offset(offset: u64, len: usize) -> Result<u64> {
    if offset.saturating_add(len as u64) <= STORE_BYTES { Ok(STORE_OFFSET + offset) } else { Err(HostError::INVAL) }
}

pub fn read(offset: u64, to: Sink) -> Result<usize> {
    let (address, len) = to.into_raw()?;
    // SAFETY: a sink may be written.
    let read =
        unsafe { host::call(__NR_pread64, [MEMORY_FD as usize, address, len, file_offset(offset, len)? as usize]) };
    only_errors(read, BAD_ARGUMENTS, format_args!("read its disk from memory"))
}

pub fn write(offset: u64, from: Source) -> Result<usize> {
    let (address, len) = from.into_raw()?;
    // SAFETY: it writes inside the store, to which no reference points.
    let written =
        unsafe { host::call(__NR_pwrite64, [MEMORY_FD as usize, address, len, file_offset(offset, len)? as usize]) };
    only_errors(written, BAD_ARGUMENTS, format_args!("find memory for its disk"))
}

/// Zeroes a range and frees its memory.
pub fn discard(offset: u64, len: u64) -> Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fs::fallocate(fixed_fd(MEMORY_FD), flags, file_offset(offset, len as usize)?, len)
}

/// The first run of written pages that ends after `offset`.
pub fn next_data(offset: u64) -> Option<core::ops::Range<u64>> {
    let start = fs::seek(fixed_fd(MEMORY_FD), SeekFrom::Data(file_offset(offset, 0).ok()?)).ok()?;
    let end = fs::seek(fixed_fd(MEMORY_FD), SeekFrom::Hole(start)).ok()?;
    Some(start - STORE_OFFSET..end - STORE_OFFSET)
}
