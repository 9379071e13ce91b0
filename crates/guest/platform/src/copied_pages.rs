//! What the host spends on copying a process's pages after a fork of its member. Linux would not, so it is kept off the clock.
//!
//! The host counts the faults but does not time them. So a few pages of the kernel's own are timed, which the fork left as it
//! left the program's. A fault that raises the process's peak size is for a new page, and is the program's own.

use crate::{
    host::private,
    layout::{PAGE, PROBE_PAGES, PROBES},
    map::{self, Usage},
    meter::host_now_ns,
};
use core::{
    cell::Cell,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// A probe that takes longer than this has met something else.
const SLOWEST_COPY_NS: u64 = 10_000;

/// All zeroes is a process that no fork has copied.
pub(crate) struct CopiedPages {
    /// How many of the pages that it had at the fork may still be shared.
    left: Cell<usize>,
    faults: Cell<usize>,
    peak_bytes: Cell<usize>,
    /// What a copy takes, or zero if that is not yet known.
    each_ns: Cell<u64>,
}

fn probe(nth: usize) -> &'static AtomicBool {
    // SAFETY: start-up maps these pages in each process, as zeroes, and nothing else uses them.
    unsafe { &*((PROBES + nth * PAGE) as *const AtomicBool) }
}

/// Call it just before the fork. Storing again would leave an earlier copy with probes of its own.
pub(crate) fn prepare() {
    (0..PROBE_PAGES).map(probe).filter(|probe| !probe.load(Relaxed)).for_each(|probe| probe.store(true, Relaxed));
}

impl CopiedPages {
    /// Call it on both sides of the fork.
    pub(crate) fn begin(&self) {
        let Usage { peak_bytes, faults } = map::usage();
        self.left.set(peak_bytes / PAGE);
        self.faults.set(faults);
        self.peak_bytes.set(peak_bytes);
        self.each_ns.set(0);
    }

    /// A program's own `fork` has its copies on Linux too.
    pub(crate) fn end(&self) {
        self.left.set(0);
    }

    #[cold]
    fn take_ns(&self) -> u64 {
        let Usage { peak_bytes, faults } = map::usage();
        let new_pages = peak_bytes.saturating_sub(self.peak_bytes.replace(peak_bytes)) / PAGE;
        let copies = faults.saturating_sub(self.faults.replace(faults) + new_pages).min(self.left.get());
        self.left.update(|left| left - copies);
        if copies > 0 && self.each_ns.get() == 0 {
            let mut took_ns: [u64; PROBE_PAGES] = core::array::from_fn(|nth| {
                let began_ns = host_now_ns();
                probe(nth).store(true, Relaxed);
                host_now_ns().saturating_sub(began_ns)
            });
            took_ns.sort_unstable();
            self.each_ns.set(took_ns[PROBE_PAGES / 2].clamp(1, SLOWEST_COPY_NS));
        }
        copies as u64 * self.each_ns.get()
    }
}

/// About how long the current process's copies have taken since the last call.
#[inline]
pub fn take_copying_ns() -> u64 {
    let pages = &private().copied_pages;
    if pages.left.get() == 0 { 0 } else { pages.take_ns() }
}
