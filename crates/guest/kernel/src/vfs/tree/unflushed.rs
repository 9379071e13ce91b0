//! How one file differs from what the disk has of it.

use super::{
    journal::{self, Position},
    old_pages::OldPages,
};
use crate::{
    entropy,
    mm::{Extent, overlap, pages_around, pages_inside, parts},
    prelude::*,
};
use core::ops::Range;
use rangemap::RangeSet;
use smallvec::SmallVec;

/// What a disk writes whole or not at all.
pub const SECTOR_BYTES: u64 = 512;
const PAGE_BYTES: u64 = PAGE as u64;
/// A file remembers up to this many of the sizes that it had.
const MAX_ENDS: usize = 64;

/// What a power loss does with a file's dirty pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Dropped,
    Kept,
    /// They were being written in order, and the power failed at some sector.
    Torn,
    /// Each had been written or not, by chance.
    Scattered,
    /// The journal has a size that ext4 recorded ahead of the data.
    Zeroed,
}

pub struct Unflushed {
    /// Whole pages that wait to be written back.
    dirty: RangeSet<u64>,
    dirty_bytes: u64,
    /// Whole pages whose write-back failed. As on Linux they count as clean, and the disk never gets them.
    failed: RangeSet<u64>,
    /// What the disk has for both.
    old: OldPages,
    /// The size that the disk has once the journal is committed. An append reaches it only with its data.
    pub size: u64,
    /// Sizes that appends have given it since, each with the journal's end at the time.
    ends: Vec<(Position, u64)>,
    /// Its write-back may have begun, which records the size before the new blocks are written.
    pub may_be_in_flight: bool,
}

/// The pages of one write-back, and the file as the disk had it before.
pub struct Sent {
    runs: SmallVec<[Range<u64>; 2]>,
    old: OldPages,
    size: u64,
    ends: Vec<(Position, u64)>,
    /// It changes the file's size or blocks, which only a commit of the journal makes durable.
    pub reshapes: bool,
    /// It changes the size, even if it fails.
    pub grows: bool,
}

impl Sent {
    pub fn bytes(&self) -> u64 {
        bytes_in(self.runs.iter().cloned())
    }

    /// Gives up the pages that a later write-back has too, which then knows what the disk has for them.
    pub fn leave_to(&mut self, heir: &mut Self) {
        let mut own = RangeSet::from_iter(self.runs.drain(..));
        for run in &heir.runs {
            for part in parts(&own, run) {
                heir.old.take(&part);
                heir.old.append(self.old.take(&part));
                own.remove(part);
            }
        }
        self.runs.extend(own);
    }
}

fn bytes_in(parts: impl IntoIterator<Item = Range<u64>>) -> u64 {
    parts.into_iter().map(|part| part.end - part.start).sum()
}

impl Unflushed {
    pub fn new(size: u64) -> Self {
        let (dirty, failed, old, ends) = Default::default();
        Self { dirty, dirty_bytes: 0, failed, old, size, ends, may_be_in_flight: false }
    }

    pub fn dirty_bytes(&self) -> u64 {
        self.dirty_bytes
    }

    /// Whether the disk has no block yet for some dirty page.
    pub fn fills_holes(&self) -> bool {
        self.dirty_bytes > self.old.bytes()
    }

    pub fn has_failed_pages(&self) -> bool {
        !self.failed.is_empty()
    }

    pub fn clean_parts<'a>(&'a self, range: &'a Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.dirty.gaps(range)
    }

    /// The runs of pages that are as the disk has them.
    fn unchanged(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        self.dirty.gaps(pages).flat_map(|clean| self.failed.gaps(&clean).collect::<Vec<_>>()).collect()
    }

    /// Called before a range is written.
    pub fn note_write(&mut self, extent: &Extent, range: &Range<u64>) -> Result<()> {
        let pages = pages_around(range);
        if self.dirty.gaps(&pages).next().is_some() {
            self.unchanged(&pages).iter().try_for_each(|pages| self.old.save(extent, pages))?;
            self.mark_dirty(pages);
        }
        Ok(())
    }

    fn mark_dirty(&mut self, pages: Range<u64>) {
        self.dirty_bytes += bytes_in(self.dirty.gaps(&pages));
        self.failed.remove(pages.clone());
        self.dirty.insert(pages);
    }

    pub fn note_append(&mut self, size: u64) {
        if self.ends.len() == MAX_ENDS {
            self.ends = self.ends.iter().copied().step_by(2).collect();
        }
        self.ends.push((journal::end(), size));
    }

    /// The journal has recorded a new size.
    pub fn note_resize(&mut self, size: u64) {
        (self.size, self.ends) = (size, Vec::new());
    }

    /// Called before a range becomes a hole. It gives what the disk has there, if `saves`.
    pub fn cut(&mut self, extent: &Extent, range: &Range<u64>, saves: bool) -> Result<OldPages> {
        let mut unchanged = OldPages::default();
        if saves {
            self.unchanged(&pages_around(range)).iter().try_for_each(|pages| unchanged.save(extent, pages))?;
        }
        let mut taken = self.old.split_off(range)?;
        taken.append(unchanged);
        let pages = pages_inside(range);
        if !pages.is_empty() {
            self.clean(&pages);
            self.failed.remove(pages);
        }
        Ok(taken)
    }

    fn clean(&mut self, pages: &Range<u64>) {
        self.dirty_bytes -= bytes_in(parts(&self.dirty, pages));
        self.dirty.remove(pages.clone());
    }

    pub fn is_dirty_in(&self, range: &Range<u64>) -> bool {
        self.dirty.overlaps(&pages_around(range))
    }

    /// Sends a range's dirty pages to the disk.
    pub fn write_back(&mut self, extent: &Extent, range: &Range<u64>) -> Sent {
        let (pages, size) = (pages_around(range), self.size);
        let runs = parts(&self.dirty, &pages);
        self.size = runs.last().map_or(size, |last| size.max(last.end.min(extent.size())));
        self.clean(&pages);
        let mut old = self.old.take(&pages);
        // The disk still has these as they were.
        parts(&self.failed, &pages).iter().for_each(|failed| self.old.append(old.take(failed)));
        let ends = self.ends.drain(..self.ends.partition_point(|&(_, end)| end <= self.size)).collect();
        let grows = self.size != size;
        let reshapes = grows || old.bytes() != bytes_in(runs.iter().cloned());
        Sent { runs, old, size, ends, reshapes, grows }
    }

    /// The disk has failed a write-back's pages. Some may have been written again since it began.
    pub fn fail(&mut self, sent: &mut Sent) {
        for run in sent.runs.drain(..) {
            self.old.take(&run);
            self.failed.extend(self.dirty.gaps(&run));
        }
        self.old.append(core::mem::take(&mut sent.old));
        sent.reshapes = sent.grows;
    }

    /// Undoes a write-back that the disk never finished.
    pub fn take_back(&mut self, sent: Sent) {
        for run in sent.runs {
            self.old.take(&run);
            self.mark_dirty(run);
        }
        self.old.append(sent.old);
        (self.size, self.may_be_in_flight) = (sent.size, true);
        self.ends.splice(..0, sent.ends);
    }

    /// Takes a range's failed pages out of the cache, so that reads show what the disk has.
    pub fn evict(&mut self, extent: &Rc<Extent>, range: &Range<u64>) -> Result<()> {
        for pages in parts(&self.failed, &pages_inside(range)) {
            self.old.restore(extent, &pages)?;
            self.old.take(&pages);
            self.failed.remove(pages);
        }
        Ok(())
    }

    /// Leaves the file as a power loss would that keeps the journal up to `kept`.
    pub fn lose(self, extent: &Rc<Extent>, fate: Fate, kept: Position) -> Result<()> {
        extent.close(&(0..Extent::BYTES))?;
        let size = self.size_after_loss(fate, kept);
        extent.resize(size)?;
        // An append's data is written in order, so it is never torn in its middle.
        let is_whole = size > self.size && fate != Fate::Zeroed;
        let appended = if is_whole { pages_around(&(self.size..size)).start } else { size };
        let overwritten = parts(&self.dirty, &(0..appended));
        let mut lost: Vec<_> = self.failed.iter().cloned().collect();
        match fate {
            Fate::Kept => {}
            // The blocks that it had needed no record, so they alone may have been written.
            Fate::Zeroed if self.may_be_in_flight && entropy::below(2) == 0 => {
                let pages = overwritten.into_iter().flat_map(|run| run.step_by(PAGE));
                lost.extend(pages.filter(|&page| !self.old.has(page)).map(|page| page..page + PAGE_BYTES));
            }
            Fate::Dropped | Fate::Zeroed => lost.extend(overwritten),
            Fate::Torn => {
                let sectors = bytes_in(overwritten.clone()).div_ceil(SECTOR_BYTES);
                let mut written = entropy::below(sectors + 1) * SECTOR_BYTES;
                for run in overwritten {
                    lost.push(overlap(&run, &(run.start + written..u64::MAX)));
                    written = written.saturating_sub(run.end - run.start);
                }
            }
            Fate::Scattered => {
                let pages = overwritten.into_iter().flat_map(|run| run.step_by(PAGE));
                lost.extend(pages.filter(|_| entropy::below(2) == 0).map(|page| page..page + PAGE_BYTES));
            }
        }
        lost.iter().try_for_each(|range| self.old.restore(extent, range))
    }

    /// A size is recorded in the journal, so it can last only if every change before its append does.
    fn size_after_loss(&self, fate: Fate, kept: Position) -> u64 {
        let ends = &self.ends[..self.ends.partition_point(|&(position, _)| position <= kept)];
        let Some(&(_, longest)) = ends.last() else { return self.size };
        match fate {
            Fate::Dropped => self.size,
            Fate::Kept => longest,
            Fate::Zeroed if self.may_be_in_flight && entropy::below(2) == 0 => longest,
            // What fits in the last block needs no new one, so its size is recorded at the write.
            Fate::Zeroed if self.old.has(self.size / PAGE_BYTES * PAGE_BYTES) => {
                longest.min(self.size.next_multiple_of(PAGE_BYTES))
            }
            Fate::Zeroed => self.size,
            _ if entropy::below(2) == 0 => ends[entropy::below(ends.len() as u64) as usize].1,
            _ => ((self.size + entropy::below(longest - self.size + 1)) / PAGE_BYTES * PAGE_BYTES).max(self.size),
        }
    }
}
