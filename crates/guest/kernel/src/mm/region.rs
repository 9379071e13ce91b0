//! The kernel's record of what is mapped where.

use super::{Extent, overlap, shared::SharedMemory};
use crate::{file::OpenFile, prelude::*, sched};
use alloc::collections::BTreeSet;
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_READ, PROT_WRITE};
use rangemap::RangeSet;

/// Where a mapping's pages come from.
#[derive(Clone)]
pub enum Backing {
    Zero,
    File(Rc<Extent>),
    Shared(Rc<SharedMemory>),
}

/// What a program has asked for a region, apart from its protection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Wishes {
    pub wipe_on_fork: bool,
    pub omit_on_fork: bool,
    pub grows_down: bool,
    pub locked: bool,
    /// `MAP_NORESERVE`: it may be larger than the machine.
    pub unreserved: bool,
    /// The kernel has mapped it for the [first stack](super::stack), and may take it back while it is unused.
    pub is_first_stack: bool,
}

/// A run of pages that are all alike.
#[derive(Clone)]
pub struct Region {
    pub start: usize,
    pub end: usize,
    pub protection: u32,
    pub shared: bool,
    /// Whether `mprotect` may add `PROT_WRITE`.
    pub may_write: bool,
    pub backing: Backing,
    /// The offset of `start` in the backing.
    pub offset: u64,
    /// The file that was mapped, which the mapping keeps open.
    pub file: Option<Rc<OpenFile>>,
    /// It is a private mapping of a file that has been writable or executable, so it may have pages of its own.
    pub(super) borrows: bool,
    pub wishes: Wishes,
}

impl Region {
    /// Private zeroes.
    pub(super) fn anonymous(Range { start, end }: Range<usize>, protection: u32) -> Self {
        let (backing, wishes) = (Backing::Zero, Wishes::default());
        Self {
            start,
            end,
            protection,
            shared: false,
            may_write: true,
            backing,
            offset: 0,
            file: None,
            borrows: false,
            wishes,
        }
    }

    pub fn is_writable(&self) -> bool {
        self.protection & PROT_WRITE != 0
    }

    pub(super) fn is_own_memory(&self) -> bool {
        self.is_writable() && matches!(self.backing, Backing::Zero)
    }

    pub(super) fn is_shared_file(&self) -> bool {
        self.shared && self.extent().is_some()
    }

    /// Whether both are shared mappings of one file, or of the same memory.
    pub(super) fn shares_pages_with(&self, other: &Self) -> bool {
        let is_same = match (&self.backing, &other.backing) {
            (Backing::File(one), Backing::File(other)) => Rc::ptr_eq(one, other),
            (Backing::Shared(one), Backing::Shared(other)) => Rc::ptr_eq(one, other),
            _ => false,
        };
        is_same && self.shared && other.shared
    }

    /// The part of its backing that it shows.
    pub(super) fn offsets(&self) -> Range<u64> {
        self.offset..self.offset_of(self.end)
    }

    pub(super) fn offset_of(&self, address: usize) -> u64 {
        self.offset + (address - self.start) as u64
    }

    pub(super) fn address_of(&self, offset: u64) -> usize {
        self.start + (offset - self.offset) as usize
    }

    pub fn bytes(&self) -> usize {
        self.end - self.start
    }

    /// Whether it is a file's code, which its program neither writes nor shares.
    pub fn is_plain_code(&self) -> bool {
        !self.shared && self.protection == PROT_READ | PROT_EXEC && !matches!(self.backing, Backing::Zero)
    }

    /// Its addresses up to the end of its backing. The rest have no access on the host, and give `SIGBUS`.
    pub(super) fn backed(&self) -> Range<usize> {
        let size = match &self.backing {
            Backing::Zero => return self.start..self.end,
            Backing::File(extent) => extent.mappable_bytes(),
            Backing::Shared(memory) => memory.size,
        };
        self.start..self.start + (size.saturating_sub(self.offset) as usize).min(self.bytes())
    }

    /// The part of this region inside `range`.
    pub(super) fn clipped(&self, range: &Range<usize>) -> Self {
        let start = self.start.max(range.start);
        Self { start, end: self.end.min(range.end), offset: self.offset_of(start), ..self.clone() }
    }

    pub(super) fn extent(&self) -> Option<&Rc<Extent>> {
        match &self.backing {
            Backing::File(extent) => Some(extent),
            _ => None,
        }
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        let follows = self.offset + self.bytes() as u64 == next.offset;
        let same_pages = match (&self.backing, &next.backing) {
            (Backing::Zero, Backing::Zero) => true,
            (Backing::File(one), Backing::File(other)) => follows && Rc::ptr_eq(one, other),
            (Backing::Shared(one), Backing::Shared(other)) => follows && Rc::ptr_eq(one, other),
            _ => false,
        };
        // Each keeps its own opening of a file, with that one's locks, so a merge never closes one.
        let file = |of: &Self| of.file.as_ref().map(Rc::as_ptr);
        let traits = |of: &Self| (of.protection, of.shared, of.may_write, of.borrows, of.wishes, file(of));
        self.end == next.start && same_pages && traits(self) == traits(next)
    }
}

/// Regions that do not overlap, by start address. Neighbours that are alike are merged.
#[derive(Clone, Default)]
pub(super) struct Regions {
    by_start: BTreeMap<usize, Region>,
    /// Their addresses, with neighbours joined, so that thousands of threads' stacks are one step in a search for room.
    taken: RangeSet<usize>,
    taken_bytes: usize,
    /// The address of each extent that is mapped, and of some that were. It spares most searches for one.
    extents: BTreeSet<usize>,
    /// Whether any has been a shared one that could be written.
    pub has_shared: bool,
}

impl Regions {
    /// The mappings of a range of an extent, cut to that range.
    pub fn of_extent(&self, extent: &Rc<Extent>, offsets: &Range<u64>) -> Vec<Region> {
        if !self.extents.contains(&Rc::as_ptr(extent).addr()) {
            return Vec::new();
        }
        let part_of = |region: &Region| {
            let common = overlap(&region.offsets(), offsets);
            (region.extent().is_some_and(|own| Rc::ptr_eq(own, extent)) && !common.is_empty())
                .then(|| region.clipped(&(region.address_of(common.start)..region.address_of(common.end))))
        };
        sched::off_the_clock_if_many(self.count(), || self.iter().filter_map(part_of).collect())
    }

    /// The total of a figure for each region.
    pub fn sum(&self, figure: impl Fn(&Region) -> usize) -> usize {
        sched::off_the_clock_if_many(self.count(), || self.iter().map(figure).sum())
    }

    /// The first region that starts above an address, and the last that starts at or below it.
    pub fn around(&self, address: usize) -> (Option<&Region>, Option<&Region>) {
        let (above, below) = (self.by_start.range(address + 1..).next(), self.by_start.range(..=address).next_back());
        (above.map(|it| it.1), below.map(|it| it.1))
    }

    pub fn unlock_all(&mut self) {
        for mut region in Vec::from_iter(self.iter().filter(|region| region.wishes.locked).cloned()) {
            drop(self.remove(&(region.start..region.end)));
            region.wishes.locked = false;
            self.insert(region);
        }
    }

    pub fn bytes(&self) -> usize {
        self.taken_bytes
    }

    pub fn count(&self) -> usize {
        self.by_start.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Region> {
        self.by_start.values()
    }

    pub fn at(&self, address: usize) -> Option<&Region> {
        self.by_start.range(..=address).next_back().map(|(_, region)| region).filter(|region| address < region.end)
    }

    pub fn is_free(&self, range: &Range<usize>) -> bool {
        self.by_start.range(..range.end).next_back().is_none_or(|(_, region)| region.end <= range.start)
    }

    /// The mapped parts of a range, in order.
    pub fn within(&self, range: &Range<usize>) -> Vec<Region> {
        let first = self.at(range.start).map_or(range.start, |region| region.start);
        self.by_start.range(first..range.end).map(|(_, region)| region.clipped(range)).collect()
    }

    /// The highest place for `len` bytes inside `bounds`.
    pub fn find_gap(&self, len: usize, bounds: Range<usize>) -> Option<usize> {
        let mut top = bounds.end;
        for run in self.taken.iter().rev().skip_while(|run| run.start >= bounds.end) {
            if top.saturating_sub(run.end) >= len {
                break;
            }
            top = run.start;
        }
        top.checked_sub(len).filter(|&start| start >= bounds.start)
    }

    /// Forgets a range, and returns what was there, so that the caller can drop its files with no borrow held.
    #[must_use]
    pub fn remove(&mut self, range: &Range<usize>) -> Vec<Region> {
        let mut removed = Vec::new();
        while !self.is_free(range) {
            let Some(last) = self.by_start.range(..range.end).next_back().map(|(&start, _)| start) else { break };
            removed.extend(self.by_start.remove(&last));
            let region = &removed[removed.len() - 1];
            if region.start < range.start {
                self.by_start.insert(region.start, region.clipped(&(0..range.start)));
            }
            if region.end > range.end {
                self.by_start.insert(range.end, region.clipped(&(range.end..usize::MAX)));
            }
        }
        if !removed.is_empty() && !range.is_empty() {
            self.taken.remove(range.clone());
            self.taken_bytes -= removed.iter().map(|region| region.clipped(range).bytes()).sum::<usize>();
        }
        removed
    }

    /// Records a region in a range that is free.
    pub fn insert(&mut self, mut region: Region) {
        self.has_shared |= region.shared && region.may_write;
        if region.bytes() > 0 {
            self.taken.insert(region.start..region.end);
            self.taken_bytes += region.bytes();
        }
        if self.extents.len() > 2 * self.count() {
            self.extents = self.iter().filter_map(Region::extent).map(|extent| Rc::as_ptr(extent).addr()).collect();
        }
        self.extents.extend(region.extent().map(|extent| Rc::as_ptr(extent).addr()));
        if let Some(end) =
            self.by_start.get(&region.end).filter(|next| region.is_continued_by(next)).map(|next| next.end)
        {
            self.by_start.remove(&region.end);
            region.end = end;
        }
        match self.by_start.range_mut(..region.start).next_back() {
            Some((_, previous)) if previous.is_continued_by(&region) => previous.end = region.end,
            _ => drop(self.by_start.insert(region.start, region)),
        }
    }
}
