//! The pages of files that a space has used. They are in the figures that programs see, and decide no kill.
//!
//! The kernel hears of each first store. Only the host knows of loads, and it maps the pages around one by what its own cache holds.
//! So it is asked only when computing is charged. With free computing, the first load from each block is [trapped](super::absent).

use super::{
    AddressSpace, Precision, Region,
    census::{BLOCK_BYTES, blocks_around, common, parts_to_list},
};
use crate::{
    prelude::*,
    vfs::{self, Storage},
};
use core::ops::Range;
use lockstep_platform::{
    layout::GUEST_END,
    pages::{self, State},
};
use rangemap::RangeSet;

/// A process that maps less, as a shell does, is not made to ask the sandbox for its page map just for this.
const LEAST_ASKED_FOR_BYTES: usize = 4 << 20;

/// A shorter list is quickly made anew, and the lag of the host's count would be much of it.
const LEAST_KEPT_BYTES: usize = 32 << 20;
/// An old list will do while the host's count has strayed from it by at most one part in this many.
const STRAY_PARTS: usize = 256;
/// A loss can hide a gain from that count, so the faults since must not be able to add more than one part in this many.
const HIDDEN_PARTS: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct HostCounts {
    faults: usize,
    /// What it counts beside the list. That is negative where it has forgotten pages.
    other_bytes: isize,
}

impl HostCounts {
    fn beside(listed_bytes: usize) -> Option<Self> {
        Some(Self { faults: pages::faults()?, other_bytes: pages::backed_bytes() as isize - listed_bytes as isize })
    }

    /// Whether the list that was made at these counts is still near.
    fn vouch_for(self, listed_bytes: usize) -> bool {
        listed_bytes >= LEAST_KEPT_BYTES
            && Self::beside(listed_bytes).is_some_and(|now| {
                now.other_bytes.abs_diff(self.other_bytes) <= listed_bytes / STRAY_PARTS
                    && now.faults.abs_diff(self.faults) * BLOCK_BYTES <= listed_bytes / HIDDEN_PARTS
            })
    }
}

pub(super) fn host_tells_of_loads() -> bool {
    Precision::of_shown_figures() != Precision::Exact
}

impl Region {
    pub(super) fn is_of_memory_file(&self) -> bool {
        let storage = |open| vfs::location_of(open).as_last_seen().dentry.volume().kind.storage;
        self.file.as_ref().map(storage) == Some(Storage::Memory)
    }

    pub(super) fn are_loads_trapped(&self) -> bool {
        self.extent().is_some() && self.file.is_some() && !self.is_generated_code() && !host_tells_of_loads()
    }

    /// The most that loads from it can add to its space's figures.
    pub(super) fn loadable_bytes(&self) -> usize {
        if self.extent().is_some() && host_tells_of_loads() { self.backed().len() } else { 0 }
    }
}

impl AddressSpace {
    pub(super) fn note_loads(&self, part: &Region) {
        if !host_tells_of_loads() && part.extent().is_some() && !part.backed().is_empty() {
            self.census.of_files.borrow_mut().extend(self.absent.borrow().gaps(&part.backed()));
        }
    }

    /// A call has read a range for its program. That opens no absent page.
    pub(super) fn note_loads_by_call(&self, range: &Range<usize>) {
        if !host_tells_of_loads() && !range.is_empty() {
            let read = self.absent_in(range).into_iter().filter(|part| part.extent().is_some()).filter_map(|part| {
                Some(common(&blocks_around(&(part.start..part.end)), &self.region_at(part.start)?.backed()))
            });
            self.census.of_files.borrow_mut().extend(read);
        }
    }

    /// What it has used of files in a range, less the pages that it has since made its own.
    pub(super) fn uncopied_bytes_in(&self, range: &Range<usize>) -> usize {
        let mut bytes = self.census.file_bytes_in(range);
        if !host_tells_of_loads() {
            let used = Vec::from_iter(self.census.of_files.borrow().overlapping(range).map(|run| common(run, range)));
            for run in used.iter().filter(|run| self.census.has_opened(run)) {
                self.private_bytes(Precision::Exact);
                bytes -= self.census.named_in(run).iter().map(|(copies, _)| copies.len()).sum::<usize>();
            }
        }
        bytes
    }

    /// Learns of the loads so far. The host forgets them at a fork of the member, and when a range is mapped anew.
    pub(super) fn list_loads(&self, precision: Precision) {
        if !host_tells_of_loads() {
            return;
        }
        let listed_bytes = || self.census.file_bytes_in(&(0..GUEST_END));
        self.visit(|| {
            let is_due = match pages::faults() {
                None => self.regions.borrow().sum(Region::loadable_bytes) >= LEAST_ASKED_FOR_BYTES,
                Some(faults) => !self.census.counts_at_loads.get().is_some_and(|then| {
                    then.faults == faults || precision == Precision::Estimate && then.vouch_for(listed_bytes())
                }),
            };
            if is_due {
                // A program's libraries lie side by side, so a few host calls list them all.
                let regions = self.regions_where(|it| it.loadable_bytes() > 0);
                RangeSet::from_iter(regions.iter().map(Region::backed))
                    .into_iter()
                    .for_each(|run| self.list_loads_in(run));
                self.census.counts_at_loads.set(HostCounts::beside(listed_bytes()));
            }
        });
    }

    /// Call it before a region in view is given the same pages anew.
    pub(super) fn keep_loads(&self, region: &Region) {
        if region.loadable_bytes() >= LEAST_ASKED_FOR_BYTES {
            crate::sched::off_the_clock(|| self.list_loads_in(region.backed()));
        }
    }

    fn list_loads_in(&self, range: Range<usize>) {
        self.census.forget_count_if_copied();
        let mut used = self.census.of_files.borrow_mut();
        for part in parts_to_list(range).into_iter().flatten() {
            pages::list(part, |run, state| match state {
                State::Absent => {}
                State::Backed => used.insert(run),
                State::Exclusive | State::Common | State::Swapped => used.remove(run),
            });
        }
    }

    /// What it has used of files on a disk, and of shared memory and files in memory. This leaves no trace.
    pub fn backed_bytes(&self) -> [u64; 2] {
        let all = self.used_shared_bytes();
        let on_disk =
            self.regions_where(|it| self.census.file_bytes_in(&(it.start..it.end)) > 0 && !it.is_of_memory_file());
        let on_disk = on_disk.iter().map(|it| self.uncopied_bytes_in(&(it.start..it.end)) as u64).sum();
        [on_disk, all - on_disk]
    }
}
