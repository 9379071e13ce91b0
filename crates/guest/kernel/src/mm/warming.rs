//! Giving a space back the page tables that a fork or a move of its member has taken. No program can tell, but by its clock.
//!
//! The host would otherwise fault at each page of shared memory and of mapped files, and that would be charged.

use super::{AddressSpace, Region, census::common, space::follows_host_files};
use crate::{prelude::*, sched, user::Sink};
use core::ops::Range;
use linux_raw_sys::general::{MADV_POPULATE_READ, MADV_POPULATE_WRITE};
use lockstep_platform::map;

const PAGES_AT_ONCE: usize = 4096;

impl AddressSpace {
    /// Call it before one of its threads goes on. A process that never does costs a fork nothing.
    #[inline]
    pub fn warm(&self) {
        if self.is_cold.take() && sched::is_measuring() {
            sched::off_the_clock(|| self.map_used_pages());
        }
    }

    #[cold]
    fn map_used_pages(&self) {
        for region in self.regions_where(|it| (it.shared || follows_host_files(it)) && !it.backed().is_empty()) {
            let is_memory = region.shared_memory().is_some();
            let used = if is_memory { &self.census.used } else { &self.census.of_files };
            for run in used.borrow().overlapping(&region.backed()) {
                let part = region.clipped(&common(run, &region.backed()));
                map_held_pages(&part, is_memory && region.is_writable());
            }
        }
    }
}

/// Maps those that the host has, so that it takes no more memory.
fn map_held_pages(part: &Region, for_stores: bool) {
    let mut held = vec![0; PAGES_AT_ONCE.min(part.bytes() / PAGE)];
    for mut at in (part.start..part.end).step_by(PAGES_AT_ONCE * PAGE) {
        let held = &mut held[..PAGES_AT_ONCE.min((part.end - at) / PAGE)];
        map::residency(at, Sink::Kernel(held)).expect("it is mapped");
        for alike in held.chunk_by(|one, other| (one ^ other) & 1 == 0) {
            let run = at..at + alike.len() * PAGE;
            at = run.end;
            if alike[0] & 1 != 0 {
                populate(&run, for_stores);
            }
        }
    }
}

/// The host refuses where it has no such access just now. The program's own fault then does it.
pub(super) fn populate(pages: &Range<usize>, for_stores: bool) {
    // A load maps many pages at a fault, and a store only one.
    for advice in [MADV_POPULATE_READ].into_iter().chain(for_stores.then_some(MADV_POPULATE_WRITE)) {
        let _ = map::advise(pages.start, pages.len(), advice);
    }
}
