//! The most memory that a space has had at once, apart from files on the disk.
//!
//! Programs take pages without the kernel's knowledge, but can give them back only by a call. So the peak is the size
//! now, or the size before one of those calls. To measure takes time for each page, so small releases are left to add up first.
//! Which calls are measured follows from what the program did alone, and none of this leaves a trace.

use super::{AddressSpace, Backing, Precision, Region};
use crate::{prelude::*, process, sched};
use core::ops::Range;

/// A peak is too low by at most one part in this many, or by as much as Linux lets its own count fall behind.
const PARTS: u64 = 64;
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

    /// Whether this much more may be given back with no measurement.
    fn tolerates(&self, bytes: u64) -> bool {
        self.released_bytes.get() + bytes <= LEAST_ERROR_BYTES.max(self.bytes() / PARTS)
    }

    /// Says whether a measurement is due.
    pub fn note_release(&self, bytes: u64) -> bool {
        let is_due = !self.tolerates(bytes);
        self.released_bytes.update(|released| released + bytes);
        is_due
    }

    pub fn measure(&self, size: impl Fn(Precision) -> u64) {
        self.released_bytes.set(0);
        self.raise(sched::off_the_clock(|| match Precision::of_shown_figures() {
            Precision::Exact => Precision::exact_past(self.bytes(), size),
            Precision::Rough => size(Precision::Rough),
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
        self.peak.measure(|precision| self.private_bytes(precision) as u64 + shared_bytes);
        self.peak.bytes()
    }

    /// Call it before a call takes the pages of a range of the running space away.
    pub fn before_release(&self, range: &Range<usize>) {
        if range.is_empty() {
            return;
        }
        let shared = if self.has_shared_memory() { self.within(range) } else { Vec::new() };
        let shared_bytes =
            shared.iter().filter(|it| matches!(it.backing, Backing::Shared(_))).map(Region::bytes).sum::<usize>();
        let mut bytes = self.census.opened_bytes_in(range) as u64;
        if !self.peak.tolerates(bytes) {
            bytes = sched::off_the_clock(|| self.census.private_bytes_in(range)) as u64;
        }
        if self.peak.note_release(bytes + (shared_bytes + self.stored_bytes_in(range)) as u64) {
            self.peak_bytes();
            process::current().process.cgroup().measure_peaks();
        }
    }
}
