//! Takes patched calls and marks back from a program that reads its own code.
//!
//! No host can let a page run and refuse to have it read. But a checksum also reads pages that do not run. So the nearest such
//! page below each patch is a *wire*, with no access on the host. If it turns out to run, the wire moves down. If it is read,
//! that mapping's patches above it go for good. So do all those of a small mapping that has no page left for a wire.
//!
//! Only the marks of telltales come back, since no replay is safe without them. That is when their page next runs. One that had
//! run before may hold the reader's own code, so it runs freely until the reader has come to a wire above it.
//!
//! A fault at a wire ends a burst, and the kernel's own loads leave wires as they are. So a replay has the same ones.

use super::{AddressSpace, IS_FETCH, Region, page_floor, patch};
use crate::prelude::*;
use alloc::collections::BTreeSet;
use core::ops::Range;
use linux_raw_sys::general::SIGSEGV;
use lockstep_platform::Fault;
use rangemap::RangeSet;

/// The `trap_number` of a fault at a wire. No CPU has it.
const AT_WIRE: u64 = 257;
/// A longer mapping keeps a patch that can have no wire. Go makes most calls from its first pages, and would be charged for a signal at each.
const LONGEST_SMALL_BYTES: usize = 64 << 10;
/// A reader is past a page when it comes to the first bytes of the second after it. One load can span two.
const PASSED_BYTES: usize = 2 * PAGE;
const FIRST_BYTES: usize = 256;
/// One that comes to the last bytes of a wire goes down, and is past all that lies above.
const LAST_BYTES: usize = 64;
/// A space's marks come back only so often, since code with a table on each side of one would fault at both for ever.
const MOST_RETURNS: u32 = 64;

#[derive(Clone, Default)]
pub(super) struct Wires {
    pages: BTreeSet<usize>,
    /// The pages that are known to run.
    running: RangeSet<usize>,
    /// Where nothing may be patched.
    barred: RangeSet<usize>,
    /// Each patch, and what it replaced.
    patches: BTreeMap<usize, [Vec<u8>; 2]>,
    /// The addresses of patches that have gone. A thread may still stand in one.
    withdrawn: BTreeSet<usize>,
    /// Those of them that are to come back, and how often some have.
    lifted: BTreeMap<usize, [Vec<u8>; 2]>,
    returns: u32,
}

impl Wires {
    /// The pages that lack their marks.
    fn unmarked(&self, range: Range<usize>, are_running: bool) -> Vec<Range<usize>> {
        let pages = self.lifted.range(range).map(|(address, _)| page_floor(*address));
        pages.filter(|page| self.running.contains(page) == are_running).map(|page| page..page + PAGE).collect()
    }
}

impl Region {
    pub(super) fn is_small(&self) -> bool {
        self.bytes() <= LONGEST_SMALL_BYTES
    }
}

impl AddressSpace {
    /// Sees to it that a reader meets a wire before this page, which runs, and says whether the page may have a patch.
    pub(super) fn lay_wire(&self, region: &Region, page: usize) -> bool {
        !self.wires.borrow().barred.contains(&page) && self.lay_wire_below(region, page)
    }

    fn lay_wire_below(&self, region: &Region, page: usize) -> bool {
        let mut wires = self.wires.borrow_mut();
        wires.running.insert(page..page + PAGE);
        let below = wires.running.get(&page).map(|run| run.start - PAGE).filter(|below| *below >= region.start);
        let (was_wire, is_new) = (wires.pages.remove(&page), below.is_some_and(|below| wires.pages.insert(below)));
        drop(wires);
        if was_wire {
            self.protect_on_host(&(page..page + PAGE), region.protection);
        }
        match below {
            Some(below) if is_new => self.protect_on_host(&(below..below + PAGE), region.protection),
            None if region.is_small() => {
                self.withdraw_patches(region);
                return false;
            }
            _ => {}
        }
        true
    }

    pub(super) fn note_patch(&self, address: usize, new: &[u8], old: &[u8]) {
        self.wires.borrow_mut().patches.insert(address, [new.to_vec(), old.to_vec()]);
    }

    /// Notes a mark that a reader must not see, and says whether it may be made. Until its page has run, that is its own wire.
    /// No certified library is small, and a small mapping may have no page for a wire, so its marks stay.
    pub(super) fn hide_mark(&self, region: &Region, address: usize, mark: u8, opcode: u8) -> bool {
        let (wires, page) = (&mut *self.wires.borrow_mut(), page_floor(address));
        let is_allowed = !wires.barred.contains(&page);
        if is_allowed && !region.is_small() {
            wires.patches.insert(address, [vec![mark], vec![opcode]]);
            wires.pages.extend(Some(page).filter(|page| !wires.running.contains(page)));
        }
        is_allowed
    }

    pub(super) fn had_patch_at(&self, address: usize) -> bool {
        self.wires.borrow().withdrawn.contains(&address)
    }

    pub fn is_wire(&self, address: usize) -> bool {
        self.wires.borrow().pages.contains(&page_floor(address))
    }

    /// The pages that lack their marks and have yet to run. They can only be read.
    pub(super) fn unmarked_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.wires.borrow().unmarked(range.clone(), false)
    }

    pub(super) fn is_wire_to_fetch(&self, address: usize) -> bool {
        let page = page_floor(address);
        self.is_wire(page) || !self.unmarked_in(&(page..page.saturating_add(PAGE))).is_empty()
    }

    fn is_at_wire(&self, fault: &Fault) -> bool {
        let address = fault.address as usize;
        if fault.error_code & IS_FETCH == 0 { self.is_wire(address) } else { self.is_wire_to_fetch(address) }
    }

    fn withdraw_patches(&self, region: &Region) {
        let range = region.start..region.end;
        self.wires.borrow_mut().barred.insert(range.clone());
        let pages: Vec<_> = self.wires.borrow_mut().pages.extract_if(range.clone(), |_| true).collect();
        pages.into_iter().for_each(|page| self.protect_on_host(&(page..page + PAGE), region.protection));
        let patches: Vec<_> = self.wires.borrow_mut().patches.extract_if(range, |_, _| true).collect();
        for (address, [new, old]) in patches {
            // Its page may have been dropped since.
            if Addr::new(address).read_vec(new.len()).as_ref() == Ok(&new) {
                patch::withdraw(address, &new, &old, region.protection);
                let wires = &mut *self.wires.borrow_mut();
                wires.withdrawn.insert(address);
                wires.lifted.extend(super::telltales::is_mark(&new, &old).then_some((address, [new, old])));
            }
        }
    }

    fn add_wire(&self, region: &Region, page: usize) {
        if self.wires.borrow_mut().pages.insert(page) {
            self.protect_on_host(&(page..page + PAGE), region.protection);
        }
    }

    fn lay_wires_above_lifted(&self, region: &Region) {
        let (wires, end) = (self.wires.borrow(), region.backed().end);
        let starts = wires.unmarked(region.start..end, true).into_iter().map(|page| page.start + PASSED_BYTES);
        let gaps = starts.filter(|start| *start < end).filter_map(|start| wires.running.gaps(&(start..end)).next());
        let pages = Vec::from_iter(gaps.map(|gap| gap.start));
        drop(wires);
        pages.into_iter().for_each(|page| self.add_wire(region, page));
    }

    /// A program has read this address of a wire.
    fn make_way_for_reader(&self, region: &Region, address: usize) {
        let page = page_floor(address);
        self.withdraw_patches(&region.clipped(&(page..region.end)));
        self.bar_again(&(page..region.end));
        let mut wires = self.wires.borrow_mut();
        let goes_down = address - page >= PAGE - LAST_BYTES;
        let below = region.start..(page + PAGE - PASSED_BYTES).max(region.start);
        let behind = if goes_down && wires.unmarked(below.clone(), true).is_empty() { page..region.end } else { below };
        let passed = wires.unmarked(behind.clone(), true);
        if passed.is_empty() {
            return;
        }
        if address - page >= FIRST_BYTES && behind.start != page || wires.returns == MOST_RETURNS {
            // It holds a table, so it can be no wire.
            return wires.running.insert(page..page + PAGE);
        }
        wires.returns += 1;
        passed.into_iter().for_each(|page| wires.running.remove(page));
        drop(wires);
        self.bar_again(&behind);
    }

    fn bring_marks_back(&self, region: &Region, range: Range<usize>) {
        let marks: Vec<_> = self.wires.borrow_mut().lifted.extract_if(range, |_, _| true).collect();
        for (at, [mark, opcode]) in marks {
            patch::overwrite_code(at, &mark, region.protection).expect("it was written before");
            self.note_patch(at, &mark, &opcode);
        }
    }

    /// Call it before a program moves a range or changes its protection. Each mapping there is then as its file has it.
    pub(super) fn withdraw_patches_in(&self, range: &Range<usize>) {
        if self.wires.borrow().running.overlaps(range)
            || self.wires.borrow().pages.range(range.clone()).next().is_some()
        {
            let wholes = self.within(range).into_iter().filter_map(|part| self.region_at(part.start));
            for region in wholes {
                self.withdraw_patches(&region);
                self.wires.borrow_mut().lifted.extract_if(region.start..region.end, |_, _| true).for_each(drop);
            }
        }
    }

    pub(super) fn forget_wires(&self, range: &Range<usize>) {
        let wires = &mut *self.wires.borrow_mut();
        [&mut wires.running, &mut wires.barred].into_iter().for_each(|set| set.remove(range.clone()));
        for set in [&mut wires.pages, &mut wires.withdrawn] {
            set.extract_if(range.clone(), |_| true).for_each(drop);
        }
        for patches in [&mut wires.patches, &mut wires.lifted] {
            patches.extract_if(range.clone(), |_, _| true).for_each(drop);
        }
        self.counter.diverted.borrow_mut().retain(|end, _| !range.contains(end));
    }

    pub(super) fn wires_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.wires.borrow().pages.range(range.clone()).map(|&page| page..page + PAGE).collect()
    }
}

/// Tells a fault at a wire from any other. That must be done at once, since another thread may move the wire.
pub fn note_wire(fault: &Fault) -> Option<Fault> {
    let is_at_wire = (fault.signal, fault.trap_number) == (SIGSEGV, super::fault::PAGE_FAULT)
        && AddressSpace::current().is_at_wire(fault);
    is_at_wire.then_some(Fault { trap_number: AT_WIRE, ..*fault })
}

/// Lets a thread go on from a wire, if that is what has ended its burst.
pub fn pass_wire(fault: &Fault) -> bool {
    let (space, page) = (AddressSpace::current(), page_floor(fault.address as usize));
    if let Some(region) = space.region_at(page).filter(|_| fault.trap_number == AT_WIRE && space.is_at_wire(fault)) {
        if fault.error_code & IS_FETCH != 0 {
            space.lay_wire_below(&region, page);
            space.bring_marks_back(&region, page..page + PAGE);
        } else {
            space.make_way_for_reader(&region, fault.address as usize);
        }
        space.lay_wires_above_lifted(&region);
    }
    fault.trap_number == AT_WIRE
}
