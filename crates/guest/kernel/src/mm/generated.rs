//! Looks for [telltales](lockstep_elf::telltale) in code that has no file to search: what a program generates or maps shared.
//!
//! Code and tables lie side by side there, and only a running thread shows which is which. So each page starts *closed*, with no
//! right to run on the host. A fault opens it, and the code is followed from where the thread came in. The first pages to
//! be opened close again at the next call, since they may gain code or be entered elsewhere. Since the same can happen
//! to a page that is open, all its bytes are searched as it closes, and when its mapping or its process ends.
//! At first an open page is also [sealed](super::seals), and closes before a store to it, so no code is erased unseen.
//! Nothing is changed, so no program can tell.

use super::{AddressSpace, Backing, Region, census, patch, space::in_view};
use crate::{machine, place::code_at, prelude::*};
use core::ops::Range;
use linux_raw_sys::general::PROT_EXEC;
use lockstep_elf::telltale::{self, Kind};
use rangemap::RangeSet;

/// A fault and its search take tens of microseconds, so a space closes pages again only this often.
const MOST_CLOSINGS: u32 = 1000;
/// Once so many faults have been at pages that had been open, a range that has run is never closed again. A JIT may
/// change the protection of all its code for each function that it adds.
const MOST_REOPENINGS: u32 = 2 * MOST_CLOSINGS;
/// Stores close a space's pages only this often, since up to 10 µs of each shows on the clock.
const MOST_STORES: u32 = 100;
/// Closed pages cut the host's mappings into pieces. With more runs than this, a fault opens its whole region.
const MOST_RUNS: usize = 2000;

/// Whether any space may have a page that is to close again. It spares most calls a look.
static MAY_CLOSE: Global<Cell<bool>> = Global::new(Cell::new(false));

#[derive(Clone, Default)]
pub(super) struct Generated {
    pub closed: RefCell<RangeSet<usize>>,
    /// The pages that are to close again.
    opened: RefCell<Vec<usize>>,
    closings: Cell<u32>,
    /// The pages that have ever been opened.
    entered: RefCell<RangeSet<usize>>,
    reopenings: Cell<u32>,
    /// How often a store has closed pages.
    stores: Cell<u32>,
    has_told: Cell<bool>,
    /// The pages that have [seals](super::seals).
    pub sealed: RefCell<RangeSet<usize>>,
    /// Pages of any code that a replay runs from a copy. No fault opens them.
    pub shadowed: RefCell<Range<usize>>,
}

impl Region {
    pub fn is_generated_code(&self) -> bool {
        self.protection & PROT_EXEC != 0 && (self.shared || matches!(self.backing, Backing::Zero))
    }
}

impl Generated {
    pub fn start_afresh(&self) {
        self.closings.set(0);
        self.reopenings.set(0);
        self.stores.set(0);
        self.has_told.set(false);
    }

    pub fn forget(&self, range: &Range<usize>) {
        self.note_open(range);
        self.entered.borrow_mut().remove(range.clone());
    }

    pub fn note_open(&self, range: &Range<usize>) {
        self.closed.borrow_mut().remove(range.clone());
    }

    fn may_close(&self, range: &Range<usize>) -> bool {
        self.reopenings.get() < MOST_REOPENINGS || !self.entered.borrow().overlaps(range)
    }

    pub fn closes_at_store(&self) -> bool {
        self.stores.get() < MOST_STORES
    }

    /// Call it for pages that have lost their seals, before they are protected anew.
    pub fn close_for_store(&self, pages: Range<usize>) {
        self.stores.update(|count| count + 1);
        self.closed.borrow_mut().insert(pages);
    }

    /// Each seal may cost a fault, so there are no more than stores are left.
    fn may_watch_more(&self) -> bool {
        let sealed_pages = || self.sealed.borrow().iter().map(Range::len).sum::<usize>() / PAGE;
        self.closes_at_store() && sealed_pages() < (MOST_STORES - self.stores.get()) as usize
    }

    /// The most runs of closed or sealed pages that can cut a region.
    pub fn cuts(&self) -> usize {
        self.closed.borrow().len().min(MOST_RUNS) + self.sealed.borrow().len()
    }

    pub fn has_room_for_seals(&self) -> bool {
        self.sealed.borrow().len() < MOST_RUNS
    }

    pub fn is_closed(&self, page: usize) -> bool {
        self.closed.borrow().contains(&page)
    }

    pub fn note_moved(&self, from: &Range<usize>, to: usize) {
        [&self.closed, &self.entered].into_iter().for_each(|set| census::copy_within(set, from, to));
    }
}

impl AddressSpace {
    /// Closes all of a region that the host has just mapped or protected, if it is generated code.
    pub(super) fn close_code(&self, region: &Region) {
        let range = region.start..region.end;
        if region.is_generated_code() && !range.is_empty() && self.generated.may_close(&range) {
            self.generated.closed.borrow_mut().insert(range);
            self.protect_anew(region);
        } else if !range.is_empty() {
            self.generated.note_open(&range);
        }
    }

    /// Takes from some pages their right to run on the host, or gives that back.
    pub fn set_shadowed(&self, pages: &Range<usize>, is_shadowed: bool) {
        self.generated.shadowed.replace(if is_shadowed { pages.clone() } else { 0..0 });
        self.within(pages).iter().for_each(|part| self.protect_anew(part));
    }

    /// The pages of some generated code that are not closed, sealed or the kernel's own.
    pub(super) fn unsealed_code(&self, region: &Region) -> RangeSet<usize> {
        let (Generated { closed, sealed, .. }, mut pages) = (&self.generated, RangeSet::new());
        closed.borrow().gaps(&region.backed()).for_each(|open| pages.extend(sealed.borrow().gaps(&open)));
        self.stub_rooms.borrow().iter().for_each(|room| pages.remove(room.end - PAGE..room.end));
        pages
    }

    /// The parts of a range that have run.
    pub(super) fn entered_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.generated.entered.borrow().overlapping(range).map(|run| census::common(run, range)).collect()
    }

    pub(super) fn is_shadowed(&self, page: usize) -> bool {
        self.generated.shadowed.borrow().contains(&page)
    }

    /// Whether code here runs with no fault that the kernel must hear of.
    pub fn can_fetch(&self, address: usize) -> bool {
        self.regions.borrow().at(address).is_some_and(|region| region.protection & PROT_EXEC != 0)
            && !self.is_absent(address)
            && !(self.is_wire_to_fetch(address) || self.is_shadowed(address) || self.generated.is_closed(address))
    }

    /// Serves a fetch from a closed page of generated code, by the instruction at `rip`.
    pub(super) fn open_code(&self, region: &Region, page: usize, rip: usize) {
        let (generated, range) = (&self.generated, page..page + PAGE);
        self.unfold(&range);
        let opened = if generated.closed.borrow().len() > MOST_RUNS { region.clone() } else { region.clipped(&range) };
        generated.note_open(&(opened.start..opened.end));
        if opened.bytes() == PAGE && !self.seal_to_keep_counter(&opened) && generated.may_watch_more() {
            self.seal(&opened);
        }
        self.protect_anew(&opened);
        if patch::is_in_stub(self, page) {
            return;
        }
        generated.reopenings.update(|count| count.saturating_add(generated.entered.borrow().contains(&page).into()));
        generated.entered.borrow_mut().insert(range);
        if generated.has_told.get() {
            return;
        }
        if generated.closings.get() < MOST_CLOSINGS {
            generated.closings.update(|count| count + 1);
            generated.opened.borrow_mut().push(page);
            MAY_CLOSE.set(true);
        }
        // The first instruction may begin in the page before, and the last may end in the next.
        let start = page.min(rip.max(page - PAGE));
        let Ok(mut code) = Addr::new(start).read_vec(page + PAGE - start) else { return };
        code.extend(code_at(page + PAGE));
        telltale::find_from(&code, rip.wrapping_sub(start)).into_iter().for_each(|kind| self.bar_replay(kind));
    }

    /// Searches all bytes of the open pages in a range. Call it before they close or go.
    #[inline]
    pub fn search_open_code(&self, range: &Range<usize>) {
        if self.generated.entered.borrow().overlaps(range) && !self.generated.has_told.get() {
            let found = crate::sched::off_the_clock(|| self.visit(|| self.telltale_in_open_code(range)));
            found.into_iter().for_each(|kind| self.bar_replay(kind));
        }
    }

    /// The same before a change of protection, unless the range is to stay open through such changes.
    pub(super) fn search_code_that_will_close(&self, range: &Range<usize>) {
        if self.generated.may_close(range) {
            self.search_open_code(range);
        }
    }

    #[cold]
    fn telltale_in_open_code(&self, range: &Range<usize>) -> Option<Kind> {
        let mut open = Vec::new();
        for run in self.generated.entered.borrow().overlapping(range) {
            open.extend(self.generated.closed.borrow().gaps(&census::common(run, range)));
        }
        let parts = open.iter().flat_map(|run| self.within(run));
        parts.filter(Region::is_generated_code).flat_map(|part| part.backed().step_by(PAGE)).find_map(|page| {
            telltale::find_anywhere(&[Addr::new(page).read_vec(PAGE).ok()?, code_at(page + PAGE)].concat())
        })
    }

    fn bar_replay(&self, kind: Kind) {
        let name = crate::process::try_current().map(|it| String::from_utf8_lossy(&it.name()).into_owned());
        let name = name.as_deref().unwrap_or("a program");
        self.generated.has_told.set(true);
        machine::not_replayable(&match kind {
            Kind::SavesX87 => format!("{name} ran generated code that saves the x87 state"),
            Kind::ReadsHost(it) => format!("{name} ran generated code with `{it}`, whose result comes from the host"),
        });
    }
}

/// Call it at each call.
#[inline]
pub fn close_opened_code() {
    if MAY_CLOSE.get() {
        close_again();
    }
}

#[cold]
fn close_again() {
    MAY_CLOSE.set(false);
    let Some(space) = in_view() else { return };
    crate::sched::off_the_clock(|| {
        for page in space.generated.opened.take() {
            space.search_open_code(&(page..page + PAGE));
            space.within(&(page..page + PAGE)).iter().for_each(|part| space.close_code(part));
        }
    });
}
