//! The sparse host files that hold the contents of the member's files, and its anonymous shared memory.
//!
//! Only the top layer is written. Before a fork it can be frozen, and the source and its copies then read the
//! same one, each under a new top. The kernel knows which layer holds what.

use crate::{
    Global, HostError, base, copy,
    host::{self, BAD_ARGUMENTS, Result, fixed_fd, host_failed, only_errors},
    space,
    user::{Sink, Source},
};
use core::cell::Cell;
use linux_raw_sys::general::{__NR_close, __NR_dup3, __NR_pread64, __NR_pwrite64};
use lockstep_device::layout::{MEMORY_FD, MEMORY_FILE_BYTES, NEW_MEMORY_FD, SHARED_MEMORY_OFFSET, STORE_FD};
use rustix::{
    fd::AsRawFd,
    fs::{self, FallocateFlags},
    net::RecvFlags,
};

/// The size of each layer, and of the room for shared memory. What was never written reads as zeroes.
pub const STORE_BYTES: u64 = MEMORY_FILE_BYTES - SHARED_MEMORY_OFFSET;
/// Above the base files that a process keeps open, and the descriptors that a fork brings.
const FIRST_FROZEN_FD: i32 = 32;

static TOP: Global<Cell<Layer>> = Global::new(Cell::new(Layer(0)));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Layer(u8);

impl Layer {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..32).map(Self)
    }

    pub fn top() -> Self {
        TOP.get()
    }

    pub(crate) fn fd(self) -> i32 {
        if self == Self::top() { STORE_FD } else { self.frozen_fd() }
    }

    fn frozen_fd(self) -> i32 {
        FIRST_FROZEN_FD + i32::from(self.0)
    }

    pub fn read(self, offset: u64, to: Sink) -> Result<usize> {
        let (address, len) = to.into_raw()?;
        // SAFETY: a sink may be written.
        let read = unsafe { host::call(__NR_pread64, [self.fd() as usize, address, len, offset as usize]) };
        only_errors(read, BAD_ARGUMENTS, format_args!("read its disk from memory"))
    }
}

/// Writes to the top layer.
pub fn write(offset: u64, from: Source) -> Result<usize> {
    let (address, len) = from.into_raw()?;
    // SAFETY: no reference points into the store.
    let written = unsafe { host::call(__NR_pwrite64, [STORE_FD as usize, address, len, offset as usize]) };
    only_errors(written, BAD_ARGUMENTS, format_args!("find memory for its disk"))
}

/// Zeroes a range of the top layer and frees its memory.
pub fn discard(offset: u64, len: u64) {
    punch_hole(STORE_FD, offset, len);
}

/// Zeroes a range of shared memory and frees it.
pub fn discard_shared(offset: u64, len: u64) -> Result<()> {
    punch_hole(MEMORY_FD, shared_offset(offset, len)?, len);
    Ok(())
}

pub(crate) fn punch_hole(fd: i32, offset: u64, len: u64) {
    let punched = fs::fallocate(fixed_fd(fd), FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len);
    let _ = only_errors(punched, &[], format_args!("free memory"));
}

/// Keeps a range of shared memory clear of the arena, which is in the same file.
pub(crate) fn shared_offset(offset: u64, len: u64) -> Result<u64> {
    if offset.saturating_add(len) <= STORE_BYTES { Ok(SHARED_MEMORY_OFFSET + offset) } else { Err(HostError::INVAL) }
}

/// Freezes the top layer. The file that the agent has offered becomes `next`, and the `unused` layers are let go.
/// Afterwards the current space is unspecified.
pub fn freeze(next: Layer, unused: &[Layer]) {
    let frozen = TOP.replace(next);
    let switch = || {
        base::free_number(NEW_MEMORY_FD);
        let [offered] = copy::receive_descriptors(RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
        // SAFETY: only `Layer::fd` gives these numbers out, and `STORE_FD` stays open.
        unsafe {
            for layer in unused {
                host::call(__NR_close, [layer.frozen_fd() as usize])?;
            }
            host::call(__NR_dup3, [STORE_FD as usize, frozen.frozen_fd() as usize])?;
            host::call(__NR_dup3, [offered.as_raw_fd() as usize, STORE_FD as usize])
        }
    };
    space::in_each_process(|| {
        if let Err(error) = switch() {
            host_failed(error, format_args!("freeze its disk: {error}"));
        }
    });
}
