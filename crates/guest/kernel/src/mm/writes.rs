//! Which pages a space may have written lately.
//!
//! A *guarded* page is read-only on the host, though its program may write it. The first store there faults, and lifts
//! the guard. So a page that is still guarded has not been written since it was guarded. No program can tell.

use super::{AddressSpace, Backing, Region, overlap, page_floor};
use crate::{prelude::*, user::Sink};
use core::ops::Range;
use linux_raw_sys::general::{PROT_READ, PROT_WRITE};
use lockstep_platform::{map, meter};
use rangemap::RangeSet;

/// A fault costs about as much as hashing this much, so it lifts the guard from that much at once.
const CHUNK_BYTES: usize = 64 << 10;
/// Stores that go straight on through memory get ever larger chunks, up to this.
const LARGEST_CHUNK_BYTES: usize = 2 << 20;
/// What the host takes to report a fault and to go back, which no lap here can leave out.
const FAULT_NS: u64 = 3_000;
/// Guards cut the host's mappings into pieces, of which it allows a process about 65,000.
const MOST_PIECES: usize = 30_000;
/// Only a sanitizer's shadow is longer, and merely listing its pages would take seconds.
const LONGEST_REGION_BYTES: usize = 64 << 30;
const MOST_COPIES: usize = 24;

/// A page's address, and its words before a store.
pub type PageCopy = (usize, Vec<u32>);
/// The same for the bytes of several pages.
type RunCopy = (usize, Vec<u8>);

#[derive(Clone, Default)]
pub(super) struct Writes {
    guarded: RefCell<RangeSet<usize>>,
    /// The start and the end of the chunk that the last fault opened.
    last_chunk: Cell<(usize, usize)>,
    faults: Cell<u64>,
    copies: RefCell<Option<Vec<PageCopy>>>,
    /// While stores can be undone, each run that has lost its guard, as it was.
    undo: RefCell<Option<Vec<RunCopy>>>,
    /// Pages at which a store is not served, but stops the program.
    watched: RefCell<Vec<usize>>,
}

impl AddressSpace {
    /// The runs of pages that may have been written since they were last guarded, each with its protection.
    fn unguarded(&self) -> Vec<(Range<usize>, u32)> {
        let (guarded, mut runs) = (self.writes.guarded.borrow(), Vec::new());
        for region in self.regions.borrow().iter().filter(|it| it.is_writable() && it.bytes() <= LONGEST_REGION_BYTES) {
            let mut add = |offsets: &Range<u64>| {
                let offsets = overlap(offsets, &region.offsets());
                if !offsets.is_empty() {
                    let range = region.address_of(offsets.start)..region.address_of(offsets.end);
                    runs.extend(guarded.gaps(&range).map(|run| (run, region.protection)));
                }
            };
            match &region.backing {
                Backing::File(extent) if region.shared => {
                    let open = extent.open.borrow();
                    let open = open.overlapping(region.offsets());
                    open.for_each(|run| add(&overlap(run, &(0..extent.mappable_bytes()))));
                }
                Backing::File(extent) => add(&(0..extent.mappable_bytes())),
                _ => add(&region.offsets()),
            }
        }
        runs
    }

    /// The runs of pages that may have been written since [`guard`](Self::guard), or since the space began.
    pub fn written(&self) -> Vec<Range<usize>> {
        let (mut runs, mut resident) = (Vec::<Range<usize>>::new(), vec![0; 4 * PAGE]);
        for (range, _) in self.unguarded() {
            for start in range.clone().step_by(resident.len() * PAGE) {
                let pages = resident.len().min((range.end - start) / PAGE);
                map::residency(start, Sink::Kernel(&mut resident[..pages])).expect("it is mapped");
                let mut at = start;
                for alike in resident[..pages].chunk_by(|one, other| (one ^ other) & 1 == 0) {
                    let run = at..at + alike.len() * PAGE;
                    at = run.end;
                    match runs.last_mut() {
                        _ if alike[0] & 1 == 0 => {}
                        Some(last) if last.end == run.start => last.end = run.end,
                        _ => runs.push(run),
                    }
                }
            }
        }
        runs
    }

    /// Guards all that is not guarded.
    pub fn guard(&self) {
        self.writes.faults.set(0);
        if self.regions.borrow().count() > MOST_PIECES / 3 {
            return;
        }
        self.unguarded().into_iter().for_each(|(run, protection)| self.guard_run(run, protection));
    }

    fn guard_run(&self, run: Range<usize>, protection: u32) {
        map::protect(run.start, run.len(), protection & !PROT_WRITE | PROT_READ).expect("it is mapped");
        self.writes.guarded.borrow_mut().insert(run);
    }

    /// The pages through which the program could write the one at `page`. Shared memory may be mapped twice.
    pub fn writable_views(&self, page: usize) -> Vec<usize> {
        let regions = self.regions.borrow();
        let Some(own) = regions.at(page) else { return Vec::new() };
        let offset = own.offset_of(page);
        let is_view =
            |it: &&Region| it.start == own.start || it.shares_pages_with(own) && it.offsets().contains(&offset);
        regions.iter().filter(is_view).filter(|it| it.is_writable()).map(|it| it.address_of(offset)).collect()
    }

    /// From now on, a store to one of these pages, and to no other, is a trap that the kernel does not serve.
    pub fn watch(&self, pages: &[usize]) {
        self.writes.watched.replace(pages.to_vec()).into_iter().for_each(|page| _ = self.unguard(&(page..page + PAGE)));
        self.guard_watched();
    }

    pub(super) fn is_watched(&self, page: usize) -> bool {
        self.writes.watched.borrow().contains(&page)
    }

    /// Serving a store nearby may have opened them too.
    pub(super) fn guard_watched(&self) {
        for &page in self.writes.watched.borrow().iter() {
            self.region_at(page).into_iter().for_each(|region| self.guard_run(page..page + PAGE, region.protection));
        }
    }

    /// How many stores have met a guard since [`guard`](Self::guard).
    pub fn guard_faults(&self) -> u64 {
        self.writes.faults.get()
    }

    /// Runs `work`, and returns the first few guarded pages that it wrote, as they were before.
    pub fn copying_on_write<T>(&self, work: impl FnOnce() -> T) -> (T, Vec<PageCopy>) {
        self.writes.copies.replace(Some(Vec::new()));
        (work(), self.writes.copies.take().unwrap_or_default())
    }

    /// Guards all, and keeps what it takes to come back to the memory as it is now.
    pub fn begin_undo(&self) {
        self.guard();
        self.writes.undo.replace(Some(Vec::new()));
    }

    /// Ends what [`begin_undo`](Self::begin_undo) began, if anything. No mapping may have changed since.
    pub fn end_undo(&self, goes_back: bool) {
        for (address, bytes) in self.writes.undo.take().into_iter().flatten().rev().filter(|_| goes_back) {
            Addr::new(address).write_slice(&bytes).expect("it was writable");
        }
    }

    /// Lifts any guards from a range, and says whether there were any. Call it before changing a mapping on the host.
    #[inline]
    pub fn unguard(&self, range: &Range<usize>) -> bool {
        !self.writes.guarded.borrow().is_empty() && !range.is_empty() && self.unguard_some(range)
    }

    #[cold]
    fn unguard_some(&self, range: &Range<usize>) -> bool {
        let mut guarded = self.writes.guarded.borrow_mut();
        let is_crowded = self.regions.borrow().count() + 2 * guarded.len() > MOST_PIECES;
        let range = if is_crowded { &(0..usize::MAX) } else { range };
        let runs: Vec<_> =
            guarded.overlapping(range).map(|run| run.start.max(range.start)..run.end.min(range.end)).collect();
        guarded.remove(range.clone());
        if let Some(undo) = &mut *self.writes.undo.borrow_mut() {
            undo.extend(
                runs.iter().filter_map(|run| Some((run.start, Addr::new(run.start).read_vec(run.len()).ok()?))),
            );
        }
        // A shared mapping of a file opens its pages by its own rules, at the next fault.
        for part in runs.iter().flat_map(|run| self.within(run)).filter(|part| !part.is_shared_file()) {
            map::protect(part.start, part.bytes(), part.protection).expect("it is mapped");
        }
        !runs.is_empty()
    }

    /// Serves a program's store to a guarded page, off its clock. It says whether the store will now succeed.
    pub(super) fn serve_guard_fault(&self, region: &Region, address: usize) -> bool {
        let (writes, page) = (&self.writes, page_floor(address));
        if !writes.guarded.borrow().contains(&page) {
            return false;
        }
        meter::lap();
        writes.faults.update(|count| count + 1);
        let chunk = match &mut *writes.copies.borrow_mut() {
            Some(copies) if copies.len() < MOST_COPIES => {
                copies.extend(Ptr::new(page).read_vec(PAGE / size_of::<u32>()).map(|words| (page, words)));
                page..page + PAGE
            }
            _ => {
                let (start, (last_start, last_end)) = (page & !(CHUNK_BYTES - 1), writes.last_chunk.get());
                let bytes = if start == last_end { 2 * (last_end - last_start) } else { 0 };
                let end = start + bytes.clamp(CHUNK_BYTES, LARGEST_CHUNK_BYTES);
                writes.last_chunk.set((start, end));
                start..end
            }
        };
        self.unguard(&chunk);
        meter::restart();
        meter::leave_out(FAULT_NS);
        !region.is_shared_file()
    }
}
