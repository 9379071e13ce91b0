//! The guest's share of a snapshot: the room for its processes' private pages, and taking up a kernel that was saved.

use crate::{
    HostError, deadline,
    host::{self, BAD_ARGUMENTS, Result, only_errors},
    store,
    user::{Sink, Source},
};
use linux_raw_sys::general::{__NR_pread64, __NR_pwrite64};
use lockstep_device::layout::{ARENA_OFFSET, MEMORY_FD, SAVED_PAGES_OFFSET, SHARED_MEMORY_OFFSET};

const ROOM_BYTES: usize = (SHARED_MEMORY_OFFSET - SAVED_PAGES_OFFSET) as usize;
const _: () = assert!(ARENA_OFFSET + crate::layout::ARENA_BYTES as u64 <= SAVED_PAGES_OFFSET);

/// Puts pages in the memory file, at this offset among those that are saved.
pub fn write_pages(offset: usize, from: Source) -> Result<()> {
    // SAFETY: it only reads the source.
    unsafe { transfer(__NR_pwrite64, offset, from.into_raw()?) }
}

pub fn read_pages(offset: usize, to: Sink) -> Result<()> {
    // SAFETY: a sink may be written.
    unsafe { transfer(__NR_pread64, offset, to.into_raw()?) }
}

/// # Safety
/// The call must be free to use that memory.
unsafe fn transfer(call: u32, offset: usize, (address, len): (usize, usize)) -> Result<()> {
    if offset.saturating_add(len) > ROOM_BYTES {
        return Err(HostError::NOSPC);
    }
    let (start, mut done) = (SAVED_PAGES_OFFSET as usize + offset, 0);
    while done < len {
        // SAFETY: as the caller promises, and no reference points into that part of the file.
        let moved = unsafe { host::call(call, [MEMORY_FD as usize, address + done, len - done, start + done]) };
        done += only_errors(moved, BAD_ARGUMENTS, format_args!("find memory for a snapshot"))?;
    }
    Ok(())
}

/// Gives the restored processes' pages back to the host, and forgets the times of the host that saved them.
pub fn finish_restoring() {
    store::punch_hole(MEMORY_FD, SAVED_PAGES_OFFSET, ROOM_BYTES as u64);
    deadline::DEADLINE.met_host_ns.set(0);
    crate::counter::forget_scale();
    crate::huge_pages::forget();
}
