//! The kernel's record of what is mapped where.

use super::Extent;
use crate::{file::OpenFile, prelude::*};
use core::ops::Range;
use lockstep_platform::base::BaseFile;

/// Where a mapping's pages come from.
#[derive(Clone)]
pub enum Backing {
    Zero,
    /// A file of the read-only base.
    Base(Rc<BaseFile>),
    /// A file of the disk, or shared memory.
    Extent(Rc<Extent>),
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
    pub wipe_on_fork: bool,
    pub omit_on_fork: bool,
}

impl Region {
    pub(super) fn bytes(&self) -> usize {
        self.end - self.start
    }

    /// The part of this region inside `range`.
    pub(super) fn clipped(&self, range: &Range<usize>) -> Self {
        let start = self.start.max(range.start);
        Self { start, end: self.end.min(range.end), offset: self.offset + (start - self.start) as u64, ..self.clone() }
    }

    pub(super) fn shared_extent(&self) -> Option<&Rc<Extent>> {
        match &self.backing {
            Backing::Extent(extent) if self.shared => Some(extent),
            _ => None,
        }
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        let follows = self.offset + self.bytes() as u64 == next.offset;
        let same_pages = match (&self.backing, &next.backing) {
            (Backing::Zero, Backing::Zero) => true,
            (Backing::Base(one), Backing::Base(other)) => follows && Rc::ptr_eq(one, other),
            (Backing::Extent(one), Backing::Extent(other)) => follows && Rc::ptr_eq(one, other),
            _ => false,
        };
        let traits = |of: &Self| (of.protection, of.shared, of.may_write, of.wipe_on_fork, of.omit_on_fork);
        self.end == next.start && same_pages && traits(self) == traits(next)
    }
}

/// Regions that do not overlap, by start address. Neighbours that are alike are merged.
#[derive(Clone, Default)]
pub(super) struct Regions(BTreeMap<usize, Region>);

impl Regions {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Region> {
        self.0.values()
    }

    pub fn at(&self, address: usize) -> Option<&Region> {
        self.0.range(..=address).next_back().map(|(_, region)| region).filter(|region| address < region.end)
    }

    pub fn is_free(&self, range: &Range<usize>) -> bool {
        self.0.range(..range.end).next_back().is_none_or(|(_, region)| region.end <= range.start)
    }

    /// The mapped parts of a range, in order.
    pub fn within(&self, range: &Range<usize>) -> Vec<Region> {
        let first = self.at(range.start).map_or(range.start, |region| region.start);
        self.0.range(first..range.end).map(|(_, region)| region.clipped(range)).collect()
    }

    /// The highest place for `len` bytes inside `bounds`.
    pub fn find_gap(&self, len: usize, bounds: Range<usize>) -> Option<usize> {
        let mut top = bounds.end;
        for region in self.0.range(..bounds.end).map(|(_, region)| region).rev() {
            if top.saturating_sub(region.end) >= len {
                break;
            }
            top = region.start;
        }
        top.checked_sub(len).filter(|&start| start >= bounds.start)
    }

    /// Forgets a range, and returns what was there, so that the caller can drop its files with no borrow held.
    #[must_use]
    pub fn remove(&mut self, range: &Range<usize>) -> Vec<Region> {
        let mut removed = Vec::new();
        while !self.is_free(range) {
            let Some(last) = self.0.range(..range.end).next_back().map(|(&start, _)| start) else { break };
            removed.extend(self.0.remove(&last));
            let region = &removed[removed.len() - 1];
            if region.start < range.start {
                self.0.insert(region.start, region.clipped(&(0..range.start)));
            }
            if region.end > range.end {
                self.0.insert(range.end, region.clipped(&(range.end..usize::MAX)));
            }
        }
        removed
    }

    /// Records a region in a range that is free.
    pub fn insert(&mut self, mut region: Region) {
        if let Some(end) = self.0.get(&region.end).filter(|next| region.is_continued_by(next)).map(|next| next.end) {
            self.0.remove(&region.end);
            region.end = end;
        }
        match self.0.range_mut(..region.start).next_back() {
            Some((_, previous)) if previous.is_continued_by(&region) => previous.end = region.end,
            _ => drop(self.0.insert(region.start, region)),
        }
    }
}
