//! Huge pages for the start of the arena, which has the statics, the scheduler's stack and the small blocks.
//!
//! A member's processes take turns, and each has its own page tables, which have left the caches by its next turn. Finding
//! a page then takes longer than reading from it: journal/first-touches.md.

use crate::{Global, host, layout::ARENA};
use core::cell::Cell;
use linux_raw_sys::general::{__NR_madvise, MADV_COLLAPSE};

const HUGE_BYTES: usize = 2 << 20;
/// A page takes about a millisecond to make, and up to its size in memory. So a member gets one for each so much CPU time.
const USED_NS_FOR_EACH: u64 = 50_000_000;

/// The highest small block so far, and up to where huge pages have been asked for.
static HIGHEST: Global<Cell<usize>> = Global::new(Cell::new(ARENA));
static ASKED_END: Global<Cell<usize>> = Global::new(Cell::new(ARENA));
/// The member's CPU time at which it may have the next one, once that is known.
static DUE_NS: Global<Cell<Option<u64>>> = Global::new(Cell::new(None));

#[cfg(feature = "runtime")]
#[inline]
pub(crate) fn note_used(address: usize) {
    HIGHEST.update(|highest| highest.max(address));
}

/// The arena is in a new file, which has small pages.
pub(crate) fn forget() {
    ASKED_END.set(ARENA);
    DUE_NS.set(None);
}

/// Whether to [ask for one](ask), now that the member has used this much CPU time.
#[inline]
pub fn is_due(used_ns: u64) -> bool {
    ASKED_END.get() <= HIGHEST.get() && {
        let due_ns = DUE_NS.get().unwrap_or(used_ns + USED_NS_FOR_EACH);
        DUE_NS.set(Some(due_ns));
        used_ns >= due_ns
    }
}

/// A host that refuses, as any before Linux 6.18 does, leaves the pages as they are. No program can tell.
#[cold]
pub fn ask() {
    let start = ASKED_END.replace(ASKED_END.get() + HUGE_BYTES);
    DUE_NS.set(None);
    // SAFETY: the contents stay as they are.
    let _ = unsafe { host::call(__NR_madvise, [start, HUGE_BYTES, MADV_COLLAPSE as usize]) };
}
