//! The bytes of one file, wherever each is kept.
//!
//! A file is read from the base or from a frozen layer of the store until it is changed. Then the chunk around the
//! change moves to the top layer. Reads, writes and shared mappings all see the same pages.

use super::{layers, pages_around, pages_inside, view, window::Window};
use crate::{prelude::*, sched, user};
use core::{cell::OnceCell, ops::Range};
use lockstep_elf::telltale::Findings;
use lockstep_platform::{
    base::BaseFile,
    store::{self, Layer},
    user::Source,
};
use rangemap::{RangeMap, RangeSet};
use smallvec::SmallVec;

const LEAST_CHUNK_BYTES: u64 = 64 << 10;
/// Chunks grow with their offset, since a mapping may need a host mapping for each, and a host allows about 65,000.
const CHUNKS_PER_DOUBLING: u64 = 2048;
/// Stores that go through a file in order open this share of their run ahead, which saves most of their faults.
const AHEAD_SHARE: u64 = 32;
/// To part shared pages takes a fork of each relative, so a write that does renews this much more.
const PARTED_AHEAD_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Home {
    Base,
    Store(Layer),
}

/// A run of bytes, and where it is kept. With no home it is a hole, for which the top layer has zeroes.
pub(super) type Run = (Range<u64>, Option<Home>);

#[derive(Default)]
pub struct Extent {
    size: Cell<u64>,
    pub(super) base: Option<Rc<BaseFile>>,
    /// Its place in every layer, once it has been changed or shared.
    window: OnceCell<Window>,
    /// In whole chunks.
    homes: RefCell<RangeMap<u64, Home>>,
    /// The pages that are not holes.
    written: RefCell<RangeSet<u64>>,
    /// The pages that shared mappings may store to unseen, while they are in the top layer.
    pub(super) open: RefCell<RangeSet<u64>>,
    /// A private mapping has been given pages that stay where they are, whatever becomes of their home.
    pub(super) was_borrowed: Cell<bool>,
    /// The chunks of which one may still show an earlier home, whose pages are the same but for those that it has stored to.
    old_views: RefCell<RangeSet<u64>>,
    /// Renewing those has just made [twins](super::twins).
    pub(super) has_parted: Cell<bool>,
    /// Some borrowed pages are in the top layer.
    pub(super) top_is_borrowed: Cell<bool>,
    /// Its holes may have been given pages.
    pub(super) top_was_mapped: Cell<bool>,
    /// Once it has been mapped as code, and until it changes.
    pub(super) findings: RefCell<Option<Rc<Findings>>>,
    /// The pages that may be [sealed](super::seals) in some mapping. None can be stored to without a fault.
    pub(super) sealed: RefCell<RangeSet<u64>>,
}

fn chunk_at(offset: u64) -> Range<u64> {
    let bytes = ((1 << offset.max(1).ilog2()) / CHUNKS_PER_DOUBLING).max(LEAST_CHUNK_BYTES);
    let start = offset & !(bytes - 1);
    start..start + bytes
}

fn chunks_around(range: &Range<u64>) -> Range<u64> {
    chunk_at(range.start).start..chunk_at(range.end - 1).end
}

/// What two ranges share. It may be empty, and then its end may lie before its start.
pub fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// The parts of a set inside a range.
pub fn parts(set: &RangeSet<u64>, within: &Range<u64>) -> SmallVec<[Range<u64>; 2]> {
    set.overlapping(within).map(|part| overlap(part, within)).filter(|part| !part.is_empty()).collect()
}

impl Extent {
    /// The largest size of a file.
    pub const BYTES: u64 = Window::BYTES;

    pub fn over(base: Rc<BaseFile>, size: u64) -> Self {
        let mut extent = Self::default();
        (extent.base, extent.size) = (Some(base), Cell::new(size));
        if size > 0 {
            extent.homes.get_mut().insert(chunks_around(&(0..size)), Home::Base);
            extent.written.get_mut().insert(pages_around(&(0..size)));
        }
        extent
    }

    pub fn size(&self) -> u64 {
        self.size.get()
    }

    /// The end of its last page. A mapping has nothing from there on.
    pub(super) fn mappable_bytes(&self) -> u64 {
        self.size().next_multiple_of(PAGE as u64)
    }

    pub fn is_from_base(&self) -> bool {
        self.base.is_some()
    }

    pub fn note_opening(&self) {
        self.base.as_deref().into_iter().for_each(BaseFile::note_opening);
    }

    pub fn note_use(&self) {
        self.base.as_deref().into_iter().for_each(BaseFile::note_use);
    }

    /// Its file in the base, if it is still just that.
    pub(super) fn pristine(&self) -> Option<&BaseFile> {
        self.base.as_deref().filter(|_| self.window.get().is_none())
    }

    pub(super) fn window(self: &Rc<Self>) -> Result<&Window> {
        if let Some(window) = self.window.get() {
            return Ok(window);
        }
        let new = Window::new()?;
        let window = self.window.get_or_init(|| new);
        layers::register(window, self);
        if self.base.is_some() && self.size() > 0 {
            // What stays in the base is then whole chunks, whatever becomes of the size.
            self.lift(&(self.size() - 1..self.size()))?;
        }
        Ok(window)
    }

    pub(super) fn runs(&self, range: &Range<u64>) -> SmallVec<[Run; 2]> {
        let (mut runs, mut next) = (SmallVec::new(), range.start);
        for (run, &home) in self.homes.borrow().overlapping(range) {
            let run = overlap(run, range);
            runs.extend([(next..run.start, None), (run.clone(), Some(home))]);
            next = run.end;
        }
        runs.push((next..range.end, None));
        runs.retain(|(run, _): &mut Run| !run.is_empty());
        runs
    }

    /// The whole pages of a range that are not holes.
    pub fn data_in(&self, range: &Range<u64>) -> SmallVec<[Range<u64>; 2]> {
        parts(&self.written.borrow(), range)
    }

    /// The first run of data from `offset` on.
    pub fn next_data(&self, offset: u64) -> Option<Range<u64>> {
        let rest = Some(offset..self.size()).filter(|rest| !rest.is_empty())?;
        self.written.borrow().overlapping(&rest).next().map(|data| overlap(data, &rest))
    }

    /// Reads up to the end of the file.
    pub fn read(&self, offset: u64, to: &mut Writer) -> Result {
        let wanted = offset..offset.saturating_add(to.remaining() as u64).min(self.size());
        let (mut done, window_start) = (0, self.window.get().map_or(0, |window| window.start));
        for (run, home) in if wanted.is_empty() { SmallVec::new() } else { self.runs(&wanted) } {
            let len = (run.end - run.start) as usize;
            let fetch = |home, at, sink: user::Sink| match (home, &self.base) {
                (Home::Store(layer), _) => layer.read(window_start + at, sink),
                (Home::Base, base) => base.as_ref().expect("only a base file has that home").read(at, sink),
            };
            let read = match home {
                None => to.write_zeroes(len),
                Some(home) => to.fill_with(len, |sink, moved| {
                    user::fill(sink, usize::MAX, |sink| Ok(fetch(home, run.start + moved as u64, sink)?))
                }),
            };
            match read {
                Ok(read) if read == len => done += read,
                Err(error) if done == 0 => return Err(error),
                read => return Ok(done + read.unwrap_or(0)),
            }
        }
        Ok(done)
    }

    /// Writes up to `most` bytes, and grows to hold them.
    pub fn write(self: &Rc<Self>, offset: u64, most: usize, from: &mut Reader) -> Result {
        let range = offset..offset + most.min(from.remaining()) as u64;
        if range.is_empty() {
            return Ok(0);
        }
        let start = self.window()?.locate(offset, (range.end - offset) as usize)?;
        self.clear_tail(offset)?;
        self.forget_findings()?;
        self.break_seals(&range)?;
        self.lift_unchanged(&range)?;
        let write = || from.drain_with(most, |source, moved| Ok(store::write(start + moved as u64, source)?));
        let written = self.renewing_views(&range, write)?;
        let range = offset..offset + written as u64;
        if written > 0 {
            self.written.borrow_mut().insert(pages_around(&range));
            self.set_size(self.size().max(range.end))?;
        }
        Ok(written)
    }

    /// Makes a change to a range of the top layer, and renews the old views that it makes wrong.
    fn renewing_views(self: &Rc<Self>, range: &Range<u64>, change: impl FnOnce() -> Result) -> Result {
        if !self.old_views.borrow().overlaps(range) {
            return change();
        }
        let (pages, start) = (pages_around(range), self.window()?.start);
        let contents = || {
            let mut bytes = vec![0; (pages.end - pages.start) as usize];
            Layer::top().read(start + pages.start, user::Sink::Kernel(&mut bytes)).map(|_| bytes)
        };
        let (before, outcome, after) = (contents()?, change(), contents()?);
        let pairs = pages.clone().step_by(PAGE).zip(before.chunks(PAGE).zip(after.chunks(PAGE)));
        let changed = pairs.filter(|(_, (old, new))| old != new).map(|(page, _)| page..page + PAGE as u64).collect();
        self.has_parted.set(false);
        self.renew_views(range, Some(&changed))?;
        if self.has_parted.get() && pages.end < self.mappable_bytes() {
            self.lift(&(pages.end..(pages.end + PARTED_AHEAD_BYTES).min(self.mappable_bytes())))?;
        }
        outcome
    }

    fn renew_views(self: &Rc<Self>, range: &Range<u64>, changed: Option<&RangeSet<u64>>) -> Result<()> {
        let runs = parts(&self.old_views.borrow(), &chunks_around(range));
        runs.iter().try_for_each(|run| {
            self.old_views.borrow_mut().remove(run.clone());
            view::lend_again(self, run, changed)
        })
    }

    pub(super) fn note_old_view(&self, range: &Range<u64>) {
        self.old_views.borrow_mut().insert(chunks_around(range));
    }

    pub fn resize(self: &Rc<Self>, size: u64) -> Result<()> {
        let before = self.size();
        if size == before {
            return Ok(());
        }
        self.window()?;
        view::keep_peaks(self, &pages_inside(&(size..self.mappable_bytes().max(size))))?;
        self.clear_tail(size)?;
        self.set_size(size)?;
        if size < before { self.discard(size..Self::BYTES) } else { Ok(()) }
    }

    fn set_size(self: &Rc<Self>, size: u64) -> Result<()> {
        let before = self.mappable_bytes();
        self.size.set(size);
        let after = self.mappable_bytes();
        view::for_each_mapping(self, &(before.min(after)..before.max(after)), |space, part| {
            if after > before {
                space.close_grown(&part);
            }
            space.outdate(part.start..part.end);
            Ok(())
        })
    }

    /// Before the file grows to `end`, forgets what a mapping stored past its old end.
    fn clear_tail(self: &Rc<Self>, end: u64) -> Result<()> {
        let tail = self.size()..end.min(self.mappable_bytes());
        if tail.is_empty() { Ok(()) } else { self.discard(tail) }
    }

    /// Forgets what a mapping stored past the end, if the last page is among those that go to the disk.
    pub fn clear_tail_among(self: &Rc<Self>, pages: &Range<u64>) -> Result<()> {
        let (size, end) = (self.size(), self.mappable_bytes());
        let is_open = size < end && pages.contains(&size) && self.open.borrow().contains(&size);
        let Some(Home::Store(layer)) = self.homes.borrow().get(&size).copied().filter(|_| is_open) else {
            return Ok(());
        };
        let mut tail = vec![0; (end - size) as usize];
        layer.read(self.window()?.start + size, user::Sink::Kernel(&mut tail))?;
        // To clear it may copy its chunk, and hardly any program stores there.
        if tail.iter().any(|byte| *byte != 0) { self.clear_tail(end) } else { Ok(()) }
    }

    /// Zeroes a range and frees its memory.
    pub fn discard(self: &Rc<Self>, range: Range<u64>) -> Result<()> {
        if range.is_empty() || self.homes.borrow().is_empty() {
            return Ok(());
        }
        self.forget_findings()?;
        view::keep_peaks(self, &overlap(&pages_inside(&range), &(0..self.mappable_bytes())))?;
        let start = self.window()?.start;
        for edge in [range.start, range.end] {
            if chunk_at(edge).start != edge && self.homes.borrow().contains_key(&edge) {
                self.lift(&(edge..edge + 1))?;
            }
        }
        let pages = pages_inside(&range);
        if !pages.is_empty() {
            self.written.borrow_mut().remove(pages.clone());
            self.close(&pages)?;
        }
        for run in self.runs_below_top(&range) {
            self.homes.borrow_mut().remove(run.clone());
            view::outdate(self, &run, view::follows)?;
            view::lend_again(self, &run, None)?;
        }
        self.renew_views(&range, None)?;
        store::discard(start + range.start, range.end - range.start);
        Ok(())
    }

    /// Frees what the top layer has for its holes.
    pub(super) fn free_holes(&self) {
        let Some(window) = self.window.get() else { return };
        for hole in self.written.borrow().gaps(&(0..Self::BYTES)) {
            store::discard(window.start + hole.start, hole.end - hole.start);
        }
    }

    fn runs_below_top(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let is_below = |home: &Home| *home != Home::Store(Layer::top());
        self.homes.borrow().overlapping(range).filter(|run| is_below(run.1)).map(|run| overlap(run.0, range)).collect()
    }

    /// Moves the chunks around a range to the top layer, where any change then shows in every mapping.
    pub(super) fn lift(self: &Rc<Self>, range: &Range<u64>) -> Result<()> {
        self.lift_unchanged(range).and_then(|()| self.renew_views(range, None))
    }

    /// The same, but it may leave old views.
    pub(super) fn lift_unchanged(self: &Rc<Self>, range: &Range<u64>) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        self.window()?;
        let mut elsewhere = self.runs(&chunks_around(range));
        elsewhere.retain(|(_, home)| *home != Some(Home::Store(Layer::top())));
        elsewhere.iter().try_for_each(|(run, _)| {
            self.move_to_top(run).and_then(|()| view::lend_again(self, run, Some(&RangeSet::new())))
        })
    }

    /// Lifts the chunk that has an offset, and gives its range.
    pub(super) fn lift_around(self: &Rc<Self>, offset: u64) -> Result<Range<u64>> {
        self.lift(&chunk_at(offset)).map(|()| chunk_at(offset))
    }

    /// As [`lift`](Self::lift), with no word to borrowers.
    pub(super) fn move_to_top(self: &Rc<Self>, range: &Range<u64>) -> Result<()> {
        let (chunks, top, start) = (chunks_around(range), Home::Store(Layer::top()), self.window()?.start);
        let moved = self.runs_below_top(&chunks);
        if moved.is_empty() {
            self.homes.borrow_mut().insert(chunks, top);
            return Ok(());
        }
        // Linux has each page in one place, and would copy nothing.
        sched::off_the_clock(|| {
            for data in moved.iter().flat_map(|run| self.data_in(run)) {
                let mut buffer = vec![0; (data.end - data.start).min(LEAST_CHUNK_BYTES) as usize];
                for at in data.clone().step_by(buffer.len()) {
                    let room = buffer.len().min((data.end - at) as usize);
                    let len = self.read(at, &mut Writer::kernel(&mut buffer[..room]))?;
                    store::write(start + at, Source::Kernel(&buffer[..len]))?;
                }
            }
            self.homes.borrow_mut().insert(chunks, top);
            moved.iter().try_for_each(|run| view::outdate(self, run, view::follows))
        })
    }

    /// The pages to open for a store to `page`. They count as data, so few may be left with no store.
    pub fn pages_to_open(&self, page: u64) -> Range<u64> {
        let run_start = page.checked_sub(1).and_then(|before| self.open.borrow().get(&before).map(|run| run.start));
        let ahead = (page - run_start.unwrap_or(page)) / AHEAD_SHARE / PAGE as u64 * PAGE as u64;
        page..(page + PAGE as u64 + ahead).min(chunk_at(page).end).min(self.mappable_bytes())
    }

    /// Lets shared mappings store to whole pages.
    pub fn open(self: &Rc<Self>, pages: Range<u64>) -> Result<()> {
        self.forget_findings()?;
        self.lift(&pages)?;
        self.written.borrow_mut().insert(pages.clone());
        self.open.borrow_mut().insert(pages);
        Ok(())
    }

    pub fn open_bytes(&self) -> u64 {
        self.open.borrow().iter().map(|pages| pages.end - pages.start).sum()
    }

    /// Makes the next store to each of these pages a fault again.
    pub fn close(self: &Rc<Self>, pages: &Range<u64>) -> Result<()> {
        let closed = parts(&self.open.borrow(), pages);
        let (Some(first), Some(last)) = (closed.first(), closed.last()) else { return Ok(()) };
        self.open.borrow_mut().remove(pages.clone());
        view::refuse_stores(self, &(first.start..last.end))
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        if let Some(window) = self.window.get() {
            layers::forget(window);
            store::discard(window.start, Self::BYTES);
        }
    }
}
