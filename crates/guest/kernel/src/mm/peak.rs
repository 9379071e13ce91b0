//! The most memory that a space has had at once.
//!
//! Programs take pages without the kernel's knowledge, but can give them back only by a call. So the peak is the size
//! now, or the size before one of those calls. To measure takes time for each page, so small releases are left to add up first.
//! Which calls are measured follows from what the program did alone, and none of this leaves a trace.

use super::{AddressSpace, Backing, Precision, Region};
use crate::{machine, prelude::*, process, sched};
use core::ops::Range;

/// Releases and growth may each go unmeasured up to one part in this many, or as far as Linux lets its own count fall behind.
const PARTS: u64 = 128;
const LEAST_ERROR_BYTES: u64 = 64 * PAGE as u64;

#[derive(Default)]
pub struct Peak {
    bytes: Cell<u64>,
    /// The most that has been given back since the last measurement.
    released_bytes: Cell<u64>,
}

impl Peak {
    pub fn bytes(&self) -> u64 {
        self.bytes.get()
    }

    pub fn raise(&self, bytes: u64) {
        self.bytes.update(|peak| peak.max(bytes));
    }

    fn slack_bytes(&self) -> u64 {
        LEAST_ERROR_BYTES.max(self.bytes() / PARTS)
    }

    /// A size up to this need not raise it.
    fn limit_bytes(&self) -> u64 {
        if self.bytes() == 0 { 0 } else { self.bytes() + self.slack_bytes() }
    }

    /// Says whether a measurement is due.
    pub fn note_release(&self, bytes: u64) -> bool {
        self.released_bytes.update(|released| released + bytes);
        self.released_bytes.get() > self.slack_bytes()
    }

    pub fn measure(&self, size: impl Fn(Precision) -> u64) {
        self.released_bytes.set(0);
        // A rough figure depends on the host, so where that must not show it only says whether an exact one is needed.
        let limit = self.limit_bytes();
        self.raise(sched::off_the_clock(|| match Precision::of_shown_figures() {
            Precision::Exact => Some(Precision::exact_past(limit, size)).filter(|bytes| *bytes > limit).unwrap_or(0),
            precision => size(precision),
        }));
    }

    pub fn reset(&self) {
        self.bytes.set(0);
        self.released_bytes.set(0);
    }
}

impl AddressSpace {
    /// Up to now.
    pub fn peak_bytes(&self) -> u64 {
        let shared_bytes = sched::off_the_clock(|| self.used_shared_bytes());
        // Most children exec or end with little more than they were born with.
        let is_near = |most: usize| most as u64 + shared_bytes <= self.peak.limit_bytes();
        self.peak.measure(|precision| {
            match self.is_entered() && self.census.most_bytes_unasked().is_some_and(is_near) {
                true => 0,
                false => self.private_bytes(precision) as u64 + shared_bytes,
            }
        });
        self.peak.bytes()
    }

    /// Call it before a file gives up the pages that a region of any space maps.
    pub(super) fn before_truncation(&self, region: &Region) {
        let range = region.start..region.end;
        let bytes = if region.borrows {
            region.bytes()
        } else {
            self.census.file_bytes_in(&range).max(region.loadable_bytes())
        };
        if machine::is_on() && self.peak.note_release(bytes as u64) {
            self.peak_bytes();
        }
        self.census.of_files.borrow_mut().remove(range);
    }

    /// Call it before a call takes the pages of a range of the running space away.
    pub fn before_release(&self, range: &Range<usize>) {
        self.peak.note_release(self.within(range).iter().map(Region::loadable_bytes).sum::<usize>() as u64);
        self.before_replacement(range);
    }

    /// The most that it has had mapped.
    pub fn peak_mapped_bytes(&self) -> usize {
        self.most_mapped_bytes.update(|most| most.max(self.mapped_bytes()));
        self.most_mapped_bytes.get()
    }

    /// As [`before_release`](Self::before_release), but it does not look for loads, since a dynamic linker maps over each library.
    pub(super) fn before_replacement(&self, range: &Range<usize>) {
        if range.is_empty() {
            return;
        }
        self.peak_mapped_bytes();
        let shared = if self.has_shared_memory() { self.within(range) } else { Vec::new() };
        if shared.iter().any(|it| it.shared_memory().is_some()) {
            self.catch_up_on_loose();
        }
        let shared_bytes =
            shared.iter().filter(|it| matches!(it.backing, Backing::Shared(_))).map(Region::bytes).sum::<usize>();
        let list = || sched::off_the_clock(|| self.census.private_bytes_in(range)) as u64;
        let bytes = if self.census.has_opened(range) { list() } else { 0 };
        if self.peak.note_release(bytes + (shared_bytes + self.census.file_bytes_in(range)) as u64) {
            self.peak_bytes();
            process::current().process.cgroup().measure_peaks();
        }
    }
}
