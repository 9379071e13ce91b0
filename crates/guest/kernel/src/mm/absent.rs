//! Lets loads and stores through a mapping wait for the disk, and fail with it.
//!
//! A new mapping of a file that is not all in the member's cache starts *absent*, with no access on the host. A fault there ends a
//! burst and fetches its page, and the cached pages around that are then opened. The kernel's own loads leave absent pages as they are,
//! so a replay has the same ones. Code and the program's own file never wait for the disk.
//!
//! With free computing a file's mapping starts absent anyway, even one of those, and opens a block at a time, so that
//! [its loads](super::file_pages) are known.

use super::{
    AddressSpace, Region,
    census::{blocks_around, common},
    fault, file_pages, page_floor,
};
use crate::{prelude::*, process, vfs};
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, SIGSEGV};
use lockstep_platform::Fault;

/// The `trap_number` of a fault at an absent page. No CPU has it.
pub const AT_ABSENT: u64 = 259;
/// They cut the host's mappings into pieces. With more runs than this, a fault fetches its whole run.
const MOST_RUNS: usize = 4000;

impl Region {
    fn is_of_own_program(&self) -> bool {
        let program = process::current().process.program();
        program.zip(self.file.as_ref()).is_some_and(|(program, file)| Rc::ptr_eq(&program.file, file))
    }
}

impl AddressSpace {
    /// Call it when a program has gained these addresses.
    pub(super) fn close_uncached(&self, range: &Range<usize>) {
        let Some(region) = self.region_at(range.start) else { return };
        let part = region.clipped(range);
        let is_data = part.extent().is_some() && part.protection & PROT_EXEC == 0;
        let is_uncached = |file| vfs::cached_around(file, part.offset).end < part.offsets().end;
        if !part.backed().is_empty()
            && (is_data && part.file.as_ref().is_some_and(is_uncached) || region.are_loads_trapped())
        {
            self.make_room_on_host();
            self.absent.borrow_mut().insert(part.backed());
            self.bar_again(range);
        }
    }

    /// Call it when the kernel has mapped a segment of a program here.
    pub fn close_segment(&self, start: usize) {
        if let Some(region) = self.region_at(start).filter(Region::are_loads_trapped) {
            self.close_uncached(&(region.start..region.end));
        }
    }

    /// Call it when a part of a mapping no longer has its file's pages. Data that may have copies stays open.
    pub(super) fn close_again(&self, part: &Region) {
        if (!part.borrows || part.is_plain_code()) && part.extent().is_some() {
            self.unguard(&part.backed());
            self.close_uncached(&(part.start..part.end));
        }
    }

    /// Call it when a part of a mapping has gained pages with its file, before it is presented anew.
    pub(super) fn close_grown(&self, part: &Region) {
        if self.region_at(part.start).is_some_and(|it| it.are_loads_trapped()) {
            self.absent.borrow_mut().insert(part.start..part.end);
        }
    }

    #[inline]
    pub(super) fn has_absent(&self, range: &Range<usize>) -> bool {
        let absent = self.absent.borrow();
        !absent.is_empty() && absent.overlaps(range)
    }

    pub fn is_absent(&self, address: usize) -> bool {
        address < usize::MAX && !self.absent_in(&(address..address + 1)).is_empty()
    }

    /// The parts of a range that are absent, and still inside their files.
    pub(super) fn absent_in(&self, range: &Range<usize>) -> Vec<Region> {
        let absent = self.absent.borrow();
        let parts = absent.overlapping(range).flat_map(|run| self.within(&common(run, range)));
        parts.map(|part| part.clipped(&part.backed())).filter(|part| part.bytes() > 0).collect()
    }

    /// Opens whole pages with no word to the disk, and says whether any was absent.
    pub(super) fn open_absent(&self, range: &Range<usize>) -> bool {
        if range.is_empty() || !self.has_absent(range) {
            return false;
        }
        self.make_room_on_host();
        let parts = self.absent_in(range);
        self.absent.borrow_mut().remove(range.clone());
        parts.iter().for_each(|part| self.protect_anew(part));
        true
    }

    /// Waits until the disk has given the absent pages of a range.
    pub(super) fn fetch(&self, range: &Range<usize>) -> Result<()> {
        for part in self.absent_in(range) {
            if !file_pages::host_tells_of_loads() && (part.protection & PROT_EXEC != 0 || part.is_of_own_program()) {
                let blocks = self.region_at(part.start).map(|it| it.clipped(&blocks_around(&(part.start..part.end))));
                blocks.inspect(|it| _ = self.open_absent(&(it.start..it.end)));
                continue;
            }
            part.file.iter().try_for_each(|file| vfs::fetch_mapped(file, &part.offsets()))?;
            // Other threads may have changed the mapping meanwhile.
            let run = self.absent.borrow().get(&part.start).cloned();
            let Some(rest) = self.region_at(part.start).zip(run).map(|(region, run)| region.clipped(&run)) else {
                continue;
            };
            let rest = if file_pages::host_tells_of_loads() { rest } else { rest.clipped(&blocks_around(range)) };
            let Some(file) = &rest.file else { continue };
            let cached = super::overlap(&vfs::cached_around(file, rest.offset_of(part.start)), &rest.offsets());
            self.open_absent(&(rest.address_of(cached.start)..rest.address_of(cached.end)));
        }
        Ok(())
    }
}

/// Tells a fault at an absent page from any other. That must be done at once, since another thread may open the page.
pub fn note_absent(fault: &Fault) -> Option<Fault> {
    ((fault.signal, fault.trap_number) == (SIGSEGV, fault::PAGE_FAULT)).then_some(())?;
    let (space, address) = (AddressSpace::current(), fault.address as usize);
    (space.is_absent(address) && space.region_at(address)?.allows(fault))
        .then_some(Fault { trap_number: AT_ABSENT, ..*fault })
}

/// Lets a thread go on from such a fault, or gives the one that Linux would raise.
pub fn pass_absent(fault: Fault) -> Option<Fault> {
    let (space, page) = (AddressSpace::current(), page_floor(fault.address as usize));
    let run = space.absent.borrow().get(&page)?.clone();
    let wanted = if space.absent.borrow().len() > MOST_RUNS { run } else { page..page + PAGE };
    let outcome = space.fetch(&wanted);
    // A first store is counted by itself.
    if outcome.is_ok() && (fault.error_code & fault::IS_WRITE == 0 || space.stored.borrow().contains(&page)) {
        space.region_at(page).inspect(|it| space.note_loads(&it.clipped(&blocks_around(&(page..page + 1)))));
    }
    outcome.is_err().then(|| fault::bus_error(fault))
}
