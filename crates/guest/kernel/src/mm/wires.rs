//! Takes patched calls and marks back from a program that reads its own code.
//!
//! No host can let a page run and refuse to have it read. But a checksum also reads pages that do not run. So the nearest such
//! page below each patch is a *wire*, with no access on the host. If it turns out to run, the wire moves down. If it is read,
//! that mapping's patches above it go for good. So do all those of a small mapping that has no page left for a wire.
//!
//! A fault at a wire ends a burst, and the kernel's own loads leave wires as they are. So a replay has the same ones.

use super::{AddressSpace, Region, page_floor, patch};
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
}

impl Region {
    pub(super) fn is_small(&self) -> bool {
        self.bytes() <= LONGEST_SMALL_BYTES
    }
}

impl AddressSpace {
    /// Sees to it that a reader meets a wire before this page, which runs, and says whether the page may have a patch.
    pub(super) fn lay_wire(&self, region: &Region, page: usize) -> bool {
        let mut wires = self.wires.borrow_mut();
        if wires.barred.contains(&page) {
            return false;
        }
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
                self.wires.borrow_mut().withdrawn.insert(address);
            }
        }
    }

    /// Call it before a program moves a range or changes its protection. Each mapping there is then as its file has it.
    pub(super) fn withdraw_patches_in(&self, range: &Range<usize>) {
        if self.wires.borrow().running.overlaps(range)
            || self.wires.borrow().pages.range(range.clone()).next().is_some()
        {
            let wholes = self.within(range).into_iter().filter_map(|part| self.region_at(part.start));
            wholes.for_each(|region| self.withdraw_patches(&region));
        }
    }

    pub(super) fn forget_wires(&self, range: &Range<usize>) {
        let wires = &mut *self.wires.borrow_mut();
        [&mut wires.running, &mut wires.barred].into_iter().for_each(|set| set.remove(range.clone()));
        for set in [&mut wires.pages, &mut wires.withdrawn] {
            set.extract_if(range.clone(), |_| true).for_each(drop);
        }
        wires.patches.extract_if(range.clone(), |_, _| true).for_each(drop);
        self.counter.diverted.borrow_mut().retain(|end, _| !range.contains(end));
    }

    pub(super) fn wires_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.wires.borrow().pages.range(range.clone()).map(|&page| page..page + PAGE).collect()
    }
}

/// Tells a fault at a wire from any other. That must be done at once, since another thread may move the wire.
pub fn note_wire(fault: &Fault) -> Option<Fault> {
    let is_at_wire = (fault.signal, fault.trap_number) == (SIGSEGV, super::fault::PAGE_FAULT)
        && AddressSpace::current().is_wire(fault.address as usize);
    is_at_wire.then_some(Fault { trap_number: AT_WIRE, ..*fault })
}

/// Lets a thread go on from a wire, if that is what has ended its burst.
pub fn pass_wire(fault: &Fault) -> bool {
    let (space, page) = (AddressSpace::current(), page_floor(fault.address as usize));
    match space.region_at(page).filter(|_| fault.trap_number == AT_WIRE && space.is_wire(page)) {
        Some(region) if fault.error_code & super::fault::IS_FETCH != 0 => _ = space.lay_wire(&region, page),
        Some(region) => space.withdraw_patches(&region.clipped(&(page..region.end))),
        None => {}
    }
    fault.trap_number == AT_WIRE
}
