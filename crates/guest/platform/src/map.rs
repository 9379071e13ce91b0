//! Changing the current space's mappings. The kernel picks every address, in the guest's half.
//!
//! It also keeps within its own limits, and changes only what is mapped. So a refusal is the host's fault.

use crate::{
    base::BaseFile,
    host::{self, BAD_ARGUMENTS, Result, only_errors},
    store,
    user::{Sink, check_range},
};
use linux_raw_sys::general::{
    __NR_getrusage, __NR_madvise, __NR_mincore, __NR_mmap, __NR_mprotect, __NR_mremap, __NR_munmap, MAP_ANONYMOUS,
    MAP_FIXED, MAP_NORESERVE, MAP_PRIVATE, MAP_SHARED, MREMAP_FIXED, MREMAP_MAYMOVE, PROT_EXEC, RUSAGE_THREAD,
};
use lockstep_device::layout::{MEMORY_FD, STORE_FD};

/// What a mapping shows.
pub enum Pages<'a> {
    /// Private zeroes.
    Zero,
    /// A private view of a base file, from an offset.
    Base(&'a BaseFile, u64),
    /// A private view of a layer of the store, from an offset.
    Layer(store::Layer, u64),
    /// A shared view of the store's top layer, from an offset.
    Top(u64),
    /// Anonymous shared memory, from an offset.
    Shared(u64),
}

/// Makes a call whose first two arguments are a range of the guest's half, and that affects only that range.
fn on_range(number: u32, address: usize, len: usize, rest: [usize; 4]) -> Result<()> {
    check_range(address, len)?;
    // SAFETY: no reference points into the guest's half.
    let changed = unsafe { host::call(number, [address, len, rest[0], rest[1], rest[2], rest[3]]) };
    only_errors(changed.map(drop), BAD_ARGUMENTS, format_args!("change a mapping"))
}

/// Pages that gain the right to run may have an `rdtsc`.
fn trap_counter_for(protection: u32) {
    if protection & PROT_EXEC != 0 {
        crate::counter::trap();
    }
}

/// Maps pages, in place of whatever was there.
pub fn map(address: usize, len: usize, protection: u32, pages: Pages) -> Result<()> {
    let (flags, fd, offset) = match pages {
        Pages::Zero => (MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
        Pages::Base(file, offset) => (MAP_PRIVATE, file.host_fd()?, offset),
        Pages::Layer(layer, offset) => (MAP_PRIVATE, layer.fd(), offset),
        Pages::Top(offset) => (MAP_SHARED, STORE_FD, offset),
        Pages::Shared(offset) => (MAP_SHARED, MEMORY_FD, store::shared_offset(offset, len as u64)?),
    };
    let flags = flags | MAP_FIXED | MAP_NORESERVE;
    trap_counter_for(protection);
    on_range(__NR_mmap, address, len, [protection as usize, flags as usize, fd as usize, offset as usize])
}

pub fn unmap(address: usize, len: usize) -> Result<()> {
    on_range(__NR_munmap, address, len, [0; 4])
}

pub fn protect(address: usize, len: usize, protection: u32) -> Result<()> {
    trap_counter_for(protection);
    protect_searched(address, len, protection)
}

/// The same, for pages that have no `rdtsc` and cannot gain one.
pub fn protect_searched(address: usize, len: usize, protection: u32) -> Result<()> {
    on_range(__NR_mprotect, address, len, [protection as usize, 0, 0, 0])
}

pub fn advise(address: usize, len: usize, advice: u32) -> Result<()> {
    on_range(__NR_madvise, address, len, [advice as usize, 0, 0, 0])
}

/// Moves private pages, with their contents, over whatever is at `to`.
pub fn relocate(from: usize, len: usize, to: usize, new_len: usize) -> Result<()> {
    check_range(to, new_len)?;
    on_range(__NR_mremap, from, len, [new_len, (MREMAP_MAYMOVE | MREMAP_FIXED) as usize, to, 0])
}

/// Writes one byte for each page from `address`, as `mincore` does.
pub fn residency(address: usize, to: Sink) -> Result<()> {
    let (vector, pages) = to.into_raw()?;
    on_range(__NR_mincore, address, pages.saturating_mul(crate::layout::PAGE), [vector, 0, 0, 0])
}

/// What the host has counted for the current space's process.
pub struct Usage {
    /// The most memory that it has had at once, of every kind.
    pub peak_bytes: usize,
    /// Each private page that it has gained took one. A copy of the process counts from zero.
    pub faults: usize,
}

/// It has one thread, and the host is quicker to answer for that.
pub fn usage() -> Usage {
    let mut usage = [0_usize; 18];
    // SAFETY: the array has the size of Linux's `rusage`, which is all that the call writes.
    let asked = unsafe { host::call(__NR_getrusage, [RUSAGE_THREAD as usize, usage.as_mut_ptr().expose_provenance()]) };
    let _ = only_errors(asked, &[], format_args!("count a process's memory"));
    let [_, _, _, _, peak_kib, _, _, _, minor_faults, major_faults, ..] = usage;
    Usage { peak_bytes: peak_kib << 10, faults: minor_faults + major_faults }
}
