//! Puts the time-stamp counter out of a busy program's reach, so that the kernel can [have it](lockstep_platform::counter).
//!
//! Each `rdtsc` that [its file's search](lockstep_elf::counter) has found gets a mark, which traps in its place. Programs can see
//! marks, so those are made after a number of calls, as in a replay.
//!
//! To lift the trap, the kernel [seals](super::seals) generated code, and closes every page that may still have a reader. If one
//! is run, or if the process gains other code, the trap is back. No program can tell any of that, so it may differ between runs.

use super::{AddressSpace, Backing, Extent, Region, overlap, page_floor, patch, view};
use crate::{prelude::*, sched};
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_READ, SI_KERNEL, SIGSEGV};
use lockstep_elf::{
    counter::{RDTSC, RDTSCP},
    telltale::Findings,
};
use lockstep_platform::{Fault, counter};
use rangemap::RangeSet;

/// With only these bits of its last byte, a reader is `wrmsr` or `lmsw`. Those fault just as it does under the trap, where an
/// invalid opcode takes three times as long in a VM.
const MARK: u8 = 0xf0;
/// One in so many of a member's calls is counted for its process. It is prime, so that processes which call in turn each have some.
const CALLS_PER_COUNT: u32 = 61;
/// New code is left alone for so many counts, since the trap has by then cost about as much as marks do.
const FIRST_WAIT: u32 = 8;
/// Credit is in host calls. A count earns those that it stands for, but only this many while they are not being saved.
const TRAPPED_EARNING: i32 = 4;
const MOST_CREDIT: i32 = 20_000;
/// What new marks bring, and what a try at lifting, a fault that makes or breaks a seal, and the loss of the counter to one cost.
const FIRST_CREDIT: i32 = 500;
const TRY_COST: i32 = 60;
const SEAL_COST: i32 = 40;
const FAILURE_COST: i32 = 250;
/// A try costs one more for so many regions and cuts, which it walks, and so many for each page that it searches.
const PIECES_PER_CALL: usize = 4;
const PAGE_COST: usize = 3;
/// Closed pages cut the host's mappings into pieces.
const MOST_CLOSED_RUNS: usize = 256;

static CALLS_LEFT: Global<Cell<u32>> = Global::new(Cell::new(0));

#[derive(Clone, Default)]
pub(super) struct Counter {
    /// The counts that are left until new code is marked, if there is any.
    until_marks: Cell<Option<u32>>,
    has_marks: Cell<bool>,
    /// It has a try at lifting, or a page sealed, only while this is above zero.
    credit: Cell<i32>,
    /// Some of its code may not be as its file's search found it.
    has_changed_code: Cell<bool>,
    /// The busy readers, by where they end. Some could be given no [stub](super::reader_stubs).
    pub diverted: RefCell<BTreeMap<usize, Option<super::reader_stubs::Diverted>>>,
}

impl Counter {
    pub fn become_like(&self, other: &Self) {
        self.until_marks.set(other.until_marks.get().map(|_| FIRST_WAIT));
        self.has_marks.set(other.has_marks.get());
        self.credit.set(other.credit.get().min(0));
        self.has_changed_code.set(other.has_changed_code.get());
        self.diverted.replace(other.diverted.borrow().clone());
    }

    pub fn note_mapped(&self, region: &Region) {
        if region.borrows && region.protection & PROT_EXEC != 0 {
            self.until_marks.set(Some(FIRST_WAIT));
            self.credit.update(|credit| credit.min(-2 * FIRST_WAIT as i32 * TRAPPED_EARNING));
        }
    }

    /// Call it in the space's own process.
    pub fn note_changed_code(&self) {
        self.has_changed_code.set(true);
        counter::trap();
    }

    pub fn note_broken_seal(&self) {
        self.earn(-SEAL_COST);
    }

    fn earn(&self, calls: i32) {
        self.credit.update(|credit| credit.saturating_add(calls).min(MOST_CREDIT));
    }
}

impl Extent {
    /// Call it before its bytes change.
    #[inline]
    pub(super) fn forget_findings(self: &Rc<Self>) -> Result<()> {
        if self.findings.take().is_none() {
            return Ok(());
        }
        view::for_each_mapping(self, &(0..u64::MAX), |space, region| {
            if region.protection & PROT_EXEC != 0 {
                space.visit(|| space.counter.note_changed_code());
            }
            Ok(())
        })
    }
}

impl Region {
    /// What its file's search has found, if it is code that nobody can change unseen.
    pub(super) fn findings(&self) -> Option<Rc<Findings>> {
        let Backing::File(extent) = &self.backing else { return None };
        let is_fixed = !self.shared && self.protection == PROT_READ | PROT_EXEC && extent.open.borrow().is_empty();
        extent.findings.borrow().clone().filter(|_| is_fixed)
    }

    fn readers<'a>(&'a self, findings: &'a Findings) -> impl Iterator<Item = usize> + 'a {
        findings.readers.sites.iter().filter(|at| self.offsets().contains(at)).map(|at| self.address_of(*at))
    }
}

/// A reader's last byte, unless a mark or a jump has taken its place.
fn unmarked_byte(site: usize) -> Option<u8> {
    let is_there = |reader: &&[u8]| Addr::new(site + 1 - reader.len()).read_vec(reader.len()).as_deref() == Ok(*reader);
    [&RDTSC[..], &RDTSCP].into_iter().find(is_there)?.last().copied()
}

impl AddressSpace {
    fn code(&self) -> Vec<Region> {
        self.regions_where(|region| region.protection & PROT_EXEC != 0)
    }

    fn mark_readers(&self) {
        // A small mapping may have no page for a wire.
        for region in self.code().iter().filter(|region| !region.is_small()) {
            for site in region.findings().iter().flat_map(|findings| region.readers(findings)) {
                if let Some(byte) = unmarked_byte(site)
                    && self.hide_mark(region, site, byte & MARK, byte)
                {
                    self.counter.has_marks.set(true);
                    patch::overwrite_code(site, &[byte & MARK], region.protection).expect("it has just been read");
                }
            }
        }
    }

    /// The pages that can run and may have a reader, unless some of them cannot be closed.
    fn pages_in_doubt(&self) -> Option<RangeSet<usize>> {
        let mut pages = RangeSet::new();
        for region in &self.code() {
            if region.is_generated_code() {
                pages.extend(self.unsealed_code(region));
                continue;
            }
            let findings = region.findings()?;
            pages.extend(Some(region.backed()).filter(|backed| !backed.is_empty()));
            let sure = findings.readers.sure_pages.iter().map(|run| overlap(run, &region.offsets()));
            for Range { start, end } in sure.filter(|run| !run.is_empty()) {
                pages.remove(page_floor(region.address_of(start))..super::page_ceil(region.address_of(end)));
            }
            let is_live = |site: &usize| !self.is_wire(*site) && unmarked_byte(*site).is_some();
            pages.extend(region.readers(&findings).filter(is_live).map(page_floor).map(|page| page..page + PAGE));
        }
        (pages.len() <= MOST_CLOSED_RUNS).then_some(pages)
    }

    /// Seals the generated code that has run.
    fn seal_all(&self) {
        for region in self.code().iter().filter(|region| region.is_generated_code()) {
            for part in self.unsealed_code(region).iter().flat_map(|run| self.entered_in(run)) {
                let part = region.clipped(&part);
                self.counter.earn(-((part.bytes() / PAGE * PAGE_COST) as i32));
                self.seal(&part);
                self.protect_anew(&part);
            }
        }
    }

    fn try_lifting(&self) {
        let state = &self.counter;
        state.earn(TRAPPED_EARNING);
        if state.credit.get() <= 0 || state.has_changed_code.get() || self.folds.get().is_some() {
            return;
        }
        state.earn(-TRY_COST - ((self.regions.borrow().count() + self.generated.cuts()) / PIECES_PER_CALL) as i32);
        sched::off_the_clock(|| {
            self.seal_all();
            let Some(pages) = self.pages_in_doubt() else { return state.earn(-FAILURE_COST) };
            for run in pages {
                self.within(&run).into_iter().for_each(|part| self.keep_from_running(part));
            }
            counter::lift();
        });
    }

    /// Seals a page of generated code that is about to run, if that is worth it, and says whether it did.
    pub(super) fn seal_to_keep_counter(&self, page: &Region) -> bool {
        counter::is_lifted() && self.counter.credit.get() > 0 && {
            self.counter.earn(-SEAL_COST);
            self.seal(page)
        }
    }

    /// Serves a fetch from a page that was closed here.
    pub(super) fn open_page_in_doubt(&self, region: &Region, page: usize) {
        // A JIT's code may be in thousands of pieces.
        let is_alone = region.is_generated_code() && counter::is_lifted();
        let opened = if is_alone { &region.clipped(&(page..page + PAGE)) } else { region };
        if !(is_alone && self.seal_to_keep_counter(opened)) {
            self.counter.earn(-FAILURE_COST);
        }
        self.protect_anew(opened);
    }
}

/// Call it at each call.
#[inline]
pub fn count_call() {
    match CALLS_LEFT.get().checked_sub(1) {
        Some(left) => CALLS_LEFT.set(left),
        None => count_for_process(),
    }
}

#[inline(never)]
fn count_for_process() {
    CALLS_LEFT.set(CALLS_PER_COUNT - 1);
    let space = AddressSpace::current();
    let state = &space.counter;
    let left = state.until_marks.replace(state.until_marks.get().and_then(|left| left.checked_sub(1)));
    if left == Some(0) && !state.has_changed_code.get() {
        sched::off_the_clock(|| space.mark_readers());
        state.credit.update(|credit| credit.max(FIRST_CREDIT));
    }
    if counter::is_lifted() { state.earn(CALLS_PER_COUNT as i32) } else { space.try_lifting() }
}

/// Call it at each reading that has trapped, so that a program which makes no calls is served too.
#[inline]
pub fn count_reading() {
    if !counter::is_lifted() {
        AddressSpace::current().try_lifting();
    }
}

/// If a fault stands for `rdtsc` or `rdtscp`, the length of that instruction.
pub fn trapped_reader_bytes(fault: &Fault, rip: u64) -> Option<usize> {
    if fault.trap_number == Fault::READER_STUB {
        return Some(fault.error_code as usize);
    }
    ((fault.signal, fault.code) == (SIGSEGV, SI_KERNEL as i32)).then_some(())?;
    let space = AddressSpace::current();
    let has_marks = space.counter.has_marks.get();
    [&RDTSC[..], &RDTSCP].into_iter().find_map(|reader| {
        let (code, mut marked) = (Addr::new(rip as usize).read_vec(reader.len()).ok()?, reader.to_vec());
        *marked.last_mut()? &= MARK;
        // Another thread may have had it patched since.
        let is_diverted = || code[0] == patch::JMP && space.diverted_before(rip as usize + reader.len()).is_some();
        (code == reader || has_marks && code == marked || is_diverted()).then_some(reader.len())
    })
}
