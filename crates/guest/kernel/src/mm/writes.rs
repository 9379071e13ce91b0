//! Which pages a space may have written lately.
//!
//! A *guarded* page is read-only on the host, though its program may write it. The first store there faults, and lifts
//! the guard. So a page that is still guarded has not been written since it was guarded. No program can tell.

use super::{AddressSpace, Backing, Region, census::common, overlap, page_floor, view};
use crate::{prelude::*, sched, user::Sink};
use core::ops::Range;
use linux_raw_sys::general::{MADV_DONTNEED, PROT_READ, PROT_WRITE};
use lockstep_platform::{map, meter};
use rangemap::RangeSet;

/// A fault costs about as much as hashing this much, so it lifts the guard from that much at once.
const CHUNK_BYTES: usize = 64 << 10;
/// After this many faults, stores are taken to be dense wherever a few have met. A block of each of these sizes then loses all
/// its guards at a fault, if this much of it has lost them already.
const MANY_FAULTS: u64 = 24;
const BLOCKS: [(usize, usize); 2] = [(2 << 20, 256 << 10), (256 << 10, CHUNK_BYTES)];
/// But a fault can [end a leg](crate::place::FirstStore) with no digest. So those that come this far apart lift only this
/// much, and keep coming, for this much of the member's CPU time after a leg has needed an end.
const LEISURELY_NS: u64 = 400_000;
const LEISURELY_BYTES: usize = 32 << 10;
const EAGER_NS: u64 = 200_000_000;
/// What the host takes to report a fault and to go back, which no lap here can leave out.
pub(super) const FAULT_NS: u64 = 3_000;
/// A lift that takes longer has waited for the host's core.
const SLOWEST_LIFT_NS: u64 = 200_000;
/// Guards cut the host's mappings into pieces, of which it allows a process about 65,000.
const MOST_PIECES: usize = 30_000;
/// Only a sanitizer's shadow is longer, and merely listing its pages would take seconds.
const LONGEST_REGION_BYTES: usize = 64 << 30;
/// Each run of untouched pages takes a host call to guard, and a program is unlikely to be filling a shorter one.
const SHORTEST_UNTOUCHED_BYTES: usize = 128 << 10;
const MOST_COPIES: usize = 24;
/// So many runs of guards may stay through a fork.
const MOST_FORKED_RUNS: usize = 1000;
/// Guards cut a shorter mapping into too few pieces to matter.
const SHORTEST_PREPARED_BYTES: usize = 1 << 20;
const ZEROES: [u8; PAGE] = [0; PAGE];

/// A page's address, and its words before a store.
pub type PageCopy = (usize, Vec<u32>);

/// What it takes to undo stores.
#[derive(Clone, Default)]
struct Undo {
    /// Each page as it was when it first lost its guard, unless it held only zeroes.
    copies: BTreeMap<usize, Vec<u8>>,
    copied: RangeSet<usize>,
    copied_bytes: usize,
    untouched_stack: Range<usize>,
}

impl Undo {
    fn keep(mut self, space: &AddressSpace, runs: &[Range<usize>]) -> Option<Self> {
        let new: Vec<_> = runs.iter().flat_map(|run| self.copied.gaps(run)).collect();
        if new.iter().map(Range::len).sum::<usize>() > LONGEST_REGION_BYTES {
            return None;
        }
        for page in new.into_iter().flat_map(|run| run.step_by(PAGE)) {
            let Ok(bytes) = space.read_unnoticed(&(page..page + PAGE)) else { continue };
            self.copied.insert(page..page + PAGE);
            self.copied_bytes += PAGE;
            self.copies.extend((bytes != ZEROES).then_some((page, bytes)));
        }
        Some(self)
    }
}

#[derive(Clone, Default)]
pub(super) struct Writes {
    guarded: RefCell<RangeSet<usize>>,
    /// The shared pages that may have been written before they were folded. The host no longer lists them.
    folded: RefCell<RangeSet<usize>>,
    faults: Cell<u64>,
    faults_ns: Cell<u64>,
    /// By the host's clock.
    last_fault_ns: Cell<u64>,
    eager_until_ns: Cell<u64>,
    copies: RefCell<Option<Vec<PageCopy>>>,
    undo: RefCell<Option<Undo>>,
    /// Pages at which a store is not served, but stops the program.
    watched: RefCell<Vec<usize>>,
    /// Whether a store to any guarded page of private memory does too, and the page at which one has.
    catches: Cell<bool>,
    caught: Cell<Option<usize>>,
}

impl Writes {
    pub fn forget_folded(&self, range: &Range<usize>) {
        self.folded.borrow_mut().remove(range.clone());
    }

    /// What is to lose its guards at a store to `page`.
    fn chunk_at(&self, page: usize, now_ns: u64) -> Range<usize> {
        let block = |bytes: usize| page & !(bytes - 1)..(page | (bytes - 1)) + 1;
        if self.last_fault_ns.replace(now_ns) + LEISURELY_NS < now_ns && sched::used_ns() < self.eager_until_ns.get() {
            return block(LEISURELY_BYTES);
        }
        let is_dense = |&&(bytes, open_bytes): &&(usize, usize)| {
            self.guarded.borrow().gaps(&block(bytes)).map(|run| run.len()).sum::<usize>() >= open_bytes
        };
        let dense = BLOCKS.iter().filter(|_| self.faults.get() > MANY_FAULTS).find(is_dense);
        block(dense.map_or(CHUNK_BYTES, |(bytes, _)| *bytes))
    }
}

/// Readies a writable private mapping that has no pages yet. Linux joins the pieces of a mapping again only if it had
/// a page before it was cut, and otherwise they would add up to the host's limit.
pub(super) fn prepare_for_guards(range: Range<usize>) -> Result<()> {
    if range.len() >= SHORTEST_PREPARED_BYTES {
        Addr::new(range.start).write(&0)?;
        map::advise(range.start, PAGE, MADV_DONTNEED)?;
    }
    Ok(())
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
                Backing::Shared(_) => self.open_parts(region).iter().for_each(add),
                Backing::Zero => add(&region.offsets()),
            }
        }
        runs
    }

    /// The runs of pages that may have been written since [`guard`](Self::guard), or since the space began.
    pub fn written(&self) -> RangeSet<usize> {
        self.resident().into_iter().chain(self.writes.folded.borrow().iter().cloned()).collect()
    }

    /// Whether a page of private memory is among those. To read any other could show.
    pub fn has_written(&self, page: usize) -> bool {
        let mut resident = [0];
        self.region_at(page).is_some_and(|region| region.is_writable() && !region.shared)
            && !self.is_guarded(page)
            && map::residency(page, Sink::Kernel(&mut resident)).is_ok_and(|()| resident[0] & 1 != 0)
    }

    /// Call it before shared pages that can be written are folded.
    pub(super) fn note_written_before_fold(&self) {
        let parts = self.resident().into_iter().flat_map(|run| self.within(&run));
        self.writes.folded.borrow_mut().extend(parts.filter(|part| part.shared).map(|part| part.start..part.end));
    }

    /// The runs of unguarded pages that the host has.
    fn resident(&self) -> Vec<Range<usize>> {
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
        self.guard_within(&RangeSet::from_iter(Some(0..usize::MAX)));
    }

    /// The same, for a part of the space. Faults at guards are counted from here on.
    pub fn guard_within(&self, ranges: &RangeSet<usize>) {
        self.writes.faults.set(0);
        self.writes.faults_ns.set(0);
        if !ranges.is_empty() && self.has_room_for_guards() {
            for (run, protection) in self.unguarded() {
                ranges.overlapping(&run).for_each(|range| self.guard_run(common(range, &run), protection));
            }
        }
    }

    fn has_room_for_guards(&self) -> bool {
        self.regions.borrow().count() <= MOST_PIECES / 3
    }

    /// Guards the longer runs of private memory that are not among the [`written`](Self::written). They have no pages,
    /// so this is quick.
    pub fn guard_untouched(&self, written: &RangeSet<usize>) {
        for (run, protection) in self.unguarded() {
            if self.region_at(run.start).is_some_and(|it| it.is_own_memory()) {
                let is_worth_it = |gap: &Range<usize>| gap.len() >= SHORTEST_UNTOUCHED_BYTES && !self.is_crowded();
                written.gaps(&run).filter(is_worth_it).for_each(|gap| self.guard_run(gap, protection));
            }
        }
    }

    /// Call it before a fork of any kind. The host never joins the pieces that a copy was born with.
    pub(super) fn join_pieces(&self) {
        if self.writes.guarded.borrow().len() > MOST_FORKED_RUNS {
            self.visit(|| self.unguard(&(0..usize::MAX)));
        }
        view::gather_pieces_for_fork(self);
    }

    fn is_crowded(&self) -> bool {
        let others = self.regions.borrow().count() + self.extra_pieces().saturating_sub(MOST_PIECES);
        others + 2 * self.writes.guarded.borrow().len() > MOST_PIECES
    }

    /// Runs `work`, in which a store to a guarded page of private memory is a trap that the kernel does not serve.
    /// Returns that page too.
    pub fn catching_a_store<T>(&self, work: impl FnOnce() -> T) -> (T, Option<usize>) {
        self.writes.catches.set(true);
        self.writes.eager_until_ns.set(sched::used_ns() + EAGER_NS);
        let outcome = work();
        self.writes.catches.set(false);
        (outcome, self.writes.caught.take())
    }

    fn guard_run(&self, run: Range<usize>, protection: u32) {
        self.protect_on_host(&run, protection & !PROT_WRITE | PROT_READ);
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

    pub(super) fn is_guarded(&self, page: usize) -> bool {
        self.writes.guarded.borrow().contains(&page)
    }

    pub(super) fn guards_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.writes
            .guarded
            .borrow()
            .overlapping(range)
            .map(|run| run.start.max(range.start)..run.end.min(range.end))
            .collect()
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

    /// What those have cost.
    pub fn guard_faults_ns(&self) -> u64 {
        self.writes.faults_ns.get()
    }

    /// Runs `work`, and returns the first few guarded pages that it wrote, as they were before.
    pub fn copying_on_write<T>(&self, work: impl FnOnce() -> T) -> (T, Vec<PageCopy>) {
        self.writes.copies.replace(Some(Vec::new()));
        (work(), self.writes.copies.take().unwrap_or_default())
    }

    /// Guards all, and keeps what it takes to come back to the memory as it is now. Says whether it can, which it cannot
    /// if some stores would meet no guard.
    pub fn begin_undo(&self) -> bool {
        self.guard();
        let long = self.long_regions();
        let sees_all = self.has_room_for_guards() && long.iter().all(|it| matches!(it.backing, Backing::Zero));
        if sees_all {
            long.iter().for_each(|it| self.guard_run(it.start..it.end, it.protection));
        }
        self.writes.undo.replace(sees_all.then(|| Undo { untouched_stack: self.untouched_stack(), ..Undo::default() }));
        sees_all
    }

    /// Those that are guarded only for an undo, which need not list their pages.
    fn long_regions(&self) -> Vec<Region> {
        self.regions_where(|it| it.is_writable() && it.bytes() > LONGEST_REGION_BYTES)
    }

    /// How much it has had to look at since.
    pub fn undo_bytes(&self) -> usize {
        self.writes.undo.borrow().as_ref().map_or(0, |undo| undo.copied_bytes)
    }

    /// Ends what [`begin_undo`](Self::begin_undo) began, if anything, and says whether it went back. No mapping may have changed since.
    pub fn end_undo(&self, goes_back: bool) -> bool {
        let undo = self.writes.undo.take();
        self.long_regions().iter().for_each(|it| _ = self.unguard(&(it.start..it.end)));
        let Some(undo) = undo.filter(|_| goes_back) else { return false };
        for page in undo.copied.iter().flat_map(|run| run.clone().step_by(PAGE)) {
            let old = undo.copies.get(&page).map_or(&ZEROES[..], Vec::as_slice);
            // A store to any other page would make it the program's own.
            if self.read_unnoticed(&(page..page + PAGE)).as_deref() != Ok(old) {
                Addr::new(page).write_slice(old).expect("it was writable");
            }
        }
        self.forget_stack(&undo.untouched_stack);
        true
    }

    /// Lifts any guards and seals from a range, and says whether there were any. Call it before changing a mapping on the host.
    #[inline]
    pub fn unguard(&self, range: &Range<usize>) -> bool {
        let was_sealed = self.break_seals(range);
        !self.writes.guarded.borrow().is_empty() && !range.is_empty() && self.unguard_some(range) || was_sealed
    }

    #[cold]
    fn unguard_some(&self, range: &Range<usize>) -> bool {
        let range = if self.is_crowded() { &(0..usize::MAX) } else { range };
        let runs = self.guards_in(range);
        self.writes.guarded.borrow_mut().remove(range.clone());
        self.writes.undo.replace(self.writes.undo.take().and_then(|undo| undo.keep(self, &runs)));
        // A shared mapping of a file opens its pages by its own rules, at the next fault.
        for part in runs.iter().flat_map(|run| self.within(run)).filter(|part| !part.is_shared_file()) {
            self.protect_on_host(&(part.start..part.end), part.protection);
        }
        !runs.is_empty()
    }

    /// Serves a program's store to a guarded page, off its clock. It says whether the store will now succeed.
    pub(super) fn serve_guard_fault(&self, region: &Region, address: usize) -> bool {
        let (writes, page) = (&self.writes, page_floor(address));
        if !self.is_guarded(page) {
            return false;
        }
        // A replay could not guard a page that its stack has yet to grow into.
        if writes.catches.get() && region.is_own_memory() && !region.wishes.grows_down {
            writes.caught.set(Some(page));
            return false;
        }
        let now_ns = meter::lap();
        writes.faults.update(|count| count + 1);
        let chunk = match &mut *writes.copies.borrow_mut() {
            Some(copies) if copies.len() < MOST_COPIES => {
                copies.extend(Ptr::new(page).read_vec(PAGE / size_of::<u32>()).map(|words| (page, words)));
                page..page + PAGE
            }
            _ => writes.chunk_at(page, now_ns),
        };
        self.unguard(&chunk);
        let took_ns = (meter::restart() - now_ns).min(SLOWEST_LIFT_NS);
        writes.faults_ns.update(|total| total + took_ns + FAULT_NS);
        meter::leave_out(FAULT_NS);
        !region.is_shared_file()
    }
}
