//! Which of a file's pages a read must fetch from the disk. The host's memory has them all, so this only costs time.

use super::durability;
use crate::{
    mm::{Extent, pages_around, pages_inside, parts},
    prelude::*,
};
use core::{cell::RefMut, ops::Range};
use rangemap::RangeSet;

/// Linux's default `read_ahead_kb`.
const READ_AHEAD_BYTES: u64 = 128 << 10;

/// How often programs have had all clean pages dropped.
static DROPS: Global<Cell<u32>> = Global::new(Cell::new(0));

fn emptyings() -> u32 {
    durability::losses() + DROPS.get()
}

/// Drops every clean page. A file that is all clean finds that out when it is next used.
pub fn drop_caches() -> Result<()> {
    durability::catch_up();
    let inodes = durability::listed_files();
    let files = || inodes.iter().filter_map(|inode| Some((inode, inode.regular()?)));
    files().try_for_each(|(inode, file)| file.evict(inode, &durability::WHOLE_FILE))?;
    DROPS.update(|count| count + 1);
    files().for_each(|(_, file)| file.cache.emptyings.set(emptyings()));
    Ok(())
}

#[derive(Default)]
pub(super) struct Cache {
    uncached: RefCell<RangeSet<u64>>,
    /// How many power losses and drops of the whole cache it has heard of.
    emptyings: Cell<u32>,
    has_changed: Cell<bool>,
}

impl Cache {
    /// A power loss leaves all pages uncached, which each file finds out when it is next used.
    /// What comes from the base counts as cached until it is changed, or every start of a program would wait.
    fn uncached(&self, extent: &Extent) -> RefMut<'_, RangeSet<u64>> {
        let mut uncached = self.uncached.borrow_mut();
        if self.emptyings.replace(emptyings()) != emptyings() && (self.has_changed.get() || !extent.is_from_base()) {
            *uncached = extent.data_in(&durability::WHOLE_FILE).into_iter().collect();
        }
        uncached
    }

    /// Called before a range is written, or made a hole.
    pub fn note_change(&self, extent: &Extent, range: &Range<u64>) {
        self.fill(extent, range);
        self.has_changed.set(true);
    }

    pub fn fill(&self, extent: &Extent, range: &Range<u64>) {
        let mut uncached = self.uncached(extent);
        if !uncached.is_empty() && !range.is_empty() {
            uncached.remove(pages_around(range));
        }
    }

    pub fn evict(&self, extent: &Extent, range: &Range<u64>) {
        let pages = pages_inside(range);
        if !pages.is_empty() {
            self.uncached(extent).extend(extent.data_in(&pages));
        }
    }

    /// It is empty if the page is not cached.
    pub fn run_around(&self, extent: &Extent, page: u64) -> Range<u64> {
        let uncached = self.uncached(extent);
        let (before, after) =
            (uncached.overlapping(0..page + 1).next_back(), uncached.overlapping(page..u64::MAX).next());
        before.map_or(0, |run| run.end.min(page))..after.map_or(u64::MAX, |run| run.start.max(page))
    }

    /// The pages that a read must fetch, with what follows if the reader seems to go in order, and how many bytes that takes.
    pub fn missing(&self, extent: &Extent, range: &Range<u64>) -> Option<(Range<u64>, u64)> {
        let (uncached, mut pages) = (self.uncached(extent), pages_around(range));
        if !uncached.overlaps(&pages) {
            return None;
        }
        if pages.start == 0 || !uncached.contains(&(pages.start - 1)) {
            pages.end += READ_AHEAD_BYTES;
        }
        let bytes = parts(&uncached, &pages).iter().map(|part| part.end - part.start).sum();
        Some((pages, bytes))
    }
}
