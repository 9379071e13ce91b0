//! What the host says of the pages of the current space.

use crate::{
    HostError, copy,
    host::{self, Result, fixed_fd, host_failed, private},
    layout::PAGE,
    map,
};
use alloc::{vec, vec::Vec};
use core::ops::Range;
use linux_raw_sys::general::{__NR_dup3, __NR_ioctl, PAGE_IS_PRESENT, PAGE_IS_SWAPPED};
use lockstep_device::layout::{CONTROL_FD, PAGEMAP_SCAN, USAGE_FDS, WANTS_USAGE};
use rustix::{
    fd::{AsRawFd, BorrowedFd},
    io::{pread, retry_on_intr},
    net::{self, RecvFlags, SendFlags},
};

/// Bits of an entry of `pagemap`.
const IS_PRESENT: u64 = 1 << 63;
const IS_SWAPPED: u64 = 1 << 62;
const IS_OF_A_FILE: u64 = 1 << 61;
const IS_EXCLUSIVE: u64 = 1 << 56;
const PAGES_AT_ONCE: usize = 4096;
const RUNS_AT_ONCE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Absent,
    /// Of a file, or of shared memory.
    Backed,
    /// Private, and no other host process has it.
    Exclusive,
    /// Private, and another has it too. Or else it is the page of zeroes, which a read gives.
    Common,
    /// Private, and perhaps another has it too.
    Swapped,
}

impl State {
    fn of(entry: &[u8; 8]) -> Self {
        match u64::from_ne_bytes(*entry) {
            bits if bits & (IS_PRESENT | IS_SWAPPED) == 0 => Self::Absent,
            bits if bits & IS_OF_A_FILE != 0 => Self::Backed,
            bits if bits & IS_SWAPPED != 0 => Self::Swapped,
            bits if bits & IS_EXCLUSIVE != 0 => Self::Exclusive,
            _ => Self::Common,
        }
    }
}

/// The process's `pagemap` and `statm`. No message of the agent may be waiting on the control socket.
fn usage_files() -> [BorrowedFd<'static>; 2] {
    fn ask() -> Result<()> {
        net::send(fixed_fd(CONTROL_FD), &[WANTS_USAGE], SendFlags::NOSIGNAL)?;
        let files = retry_on_intr(|| copy::receive_descriptors::<2>(RecvFlags::empty()))?;
        for (file, number) in files.iter().zip(USAGE_FDS) {
            // SAFETY: only this module uses those numbers.
            unsafe { host::call(__NR_dup3, [file.as_raw_fd() as usize, number as usize]) }?;
        }
        Ok(())
    }
    if !private().has_usage_files.replace(true) {
        ask().unwrap_or_else(|error| failed(error));
    }
    USAGE_FDS.map(fixed_fd)
}

fn failed(error: HostError) -> ! {
    host_failed(error, format_args!("list a process's pages: {error}"))
}

/// Calls `each` with the runs of a range's pages that are alike, in order.
pub fn list(range: Range<usize>, mut each: impl FnMut(Range<usize>, State)) {
    let ([page_map, _], mut entries) = (usage_files(), vec![[0; 8]; PAGES_AT_ONCE.min(range.len() / PAGE)]);
    for mut at in range.clone().step_by(PAGES_AT_ONCE * PAGE) {
        let entries = &mut entries[..PAGES_AT_ONCE.min((range.end - at) / PAGE)];
        match pread(page_map, entries.as_flattened_mut(), (at / PAGE * 8) as u64) {
            Ok(len) if len == size_of_val(entries) => {}
            other => failed(other.err().unwrap_or(HostError::IO)),
        }
        for alike in entries.chunk_by(|one, other| one == other || State::of(one) == State::of(other)) {
            each(at..at + alike.len() * PAGE, State::of(&alike[0]));
            at += alike.len() * PAGE;
        }
    }
}

/// The parts of a range that have pages. Empty parts take no time, but an old host cannot tell.
pub fn populated(mut range: Range<usize>) -> Option<Vec<Range<usize>>> {
    let ([page_map, _], mut found, mut runs) = (usage_files(), vec![[0_usize; 3]; RUNS_AT_ONCE], Vec::new());
    while !range.is_empty() {
        let (into, any_of) = (found.as_mut_ptr().expose_provenance(), (PAGE_IS_PRESENT | PAGE_IS_SWAPPED) as usize);
        // Linux's `pm_scan_arg`.
        let mut request = [96, 0, range.start, range.end, 0, into, RUNS_AT_ONCE, 0, 0, 0, any_of, 0];
        let arguments =
            [page_map.as_raw_fd() as usize, PAGEMAP_SCAN as usize, request.as_mut_ptr().expose_provenance()];
        // SAFETY: it writes only to the request, and as many of Linux's `page_region` as `found` has room for.
        let count = unsafe { host::call(__NR_ioctl, arguments) }.ok()?;
        runs.extend(found[..count].iter().map(|&[start, end, _]| start..end));
        range.start = if count == RUNS_AT_ONCE { found[count - 1][1] } else { range.end };
    }
    Some(runs)
}

/// All its private memory, by a count that the host keeps to within a few pages for each core.
pub fn private_bytes() -> usize {
    let [resident, backed] = counted_bytes();
    resident.saturating_sub(backed)
}

/// All that it has of files and shared memory, by the same count.
pub fn backed_bytes() -> usize {
    counted_bytes()[1]
}

fn counted_bytes() -> [usize; 2] {
    let mut text = [0; 128];
    let len = pread(usage_files()[1], &mut text[..], 0).unwrap_or_else(|error| failed(error));
    let figure = |nth| str::from_utf8(&text[..len]).ok()?.split(' ').nth(nth)?.parse::<usize>().ok();
    [1, 2].map(|nth| figure(nth).unwrap_or_else(|| failed(HostError::IO)) * PAGE)
}

/// A count that rises with each private page that it gains or copies. A copy of a process counts anew, so it has none
/// until its pages have been listed.
pub fn faults() -> Option<usize> {
    has_asked().then(|| map::usage().faults)
}

/// Whether the process has the files by which it lists its pages.
pub fn has_asked() -> bool {
    private().has_usage_files.get()
}
