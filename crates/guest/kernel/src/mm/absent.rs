//! Lets loads and stores through a mapping wait for the disk, and fail with it.
//!
//! A new mapping of a file that is not all in the member's cache starts *absent*, with no access on the host. A fault there ends a
//! burst and fetches its page, and the cached pages around that are then opened. The kernel's own loads leave absent pages as they are,
//! so a replay has the same ones, and a call that copies a program's data [fetches them first](await_mapped). Code and the program's own file never wait for the disk.
//!
//! With free computing a file's mapping starts absent anyway, and opens a block at a time, so that
//! [its loads](super::file_pages) are known. A page that is absent only for that never asks the disk.
//!
//! [Shared memory](super::shared) starts absent too.

use super::{
    AddressSpace, Region,
    census::{blocks_around, common},
    fault, file_pages, page_ceil, page_floor, writes,
};
use crate::{machine, prelude::*, vfs};
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, SIGSEGV};
use lockstep_platform::{Fault, meter};

/// The `trap_number` of a fault at an absent page. No CPU has it.
pub const AT_ABSENT: u64 = 259;
/// They cut the host's mappings into pieces. With more runs than this, a fault fetches its whole run.
const MOST_RUNS: usize = 4000;

impl Region {
    /// Data that may have copies stays open.
    fn can_close_again(&self) -> bool {
        (!self.borrows || self.is_plain_code()) && self.extent().is_some()
    }
}

impl AddressSpace {
    /// Call it when a program has gained these addresses.
    pub(super) fn close_uncached(&self, range: &Range<usize>) {
        let Some(region) = self.region_at(range.start) else { return };
        let part = region.clipped(range);
        self.close_shared(&part);
        let is_data = part.extent().is_some() && part.protection & PROT_EXEC == 0;
        let is_uncached = |file| vfs::cached_around(file, part.offset).end < part.offsets().end;
        let needs_disk = !part.backed().is_empty() && is_data && part.file.as_ref().is_some_and(is_uncached);
        if needs_disk {
            self.unfetched.borrow_mut().insert(part.backed());
        }
        if needs_disk || region.are_loads_trapped() {
            self.close(&part);
        }
    }

    fn close(&self, part: &Region) {
        if !part.backed().is_empty() {
            self.make_room_on_host();
            self.absent.borrow_mut().insert(part.backed());
            self.bar_again(&(part.start..part.end));
        }
    }

    /// Call it when the kernel has mapped a segment of a program here.
    pub fn close_segment(&self, start: usize) {
        self.region_at(start).filter(Region::are_loads_trapped).inspect(|region| self.close(region));
    }

    /// Call it when a part of a mapping no longer has its pages.
    pub(super) fn close_again(&self, part: &Region) {
        self.close_shared(part);
        if part.can_close_again() {
            self.unguard(&part.backed());
            self.close_uncached(&(part.start..part.end));
        }
    }

    /// Lets a new child's own loads from a region be known.
    pub(super) fn close_inherited(&self, region: &Region) {
        if region.can_close_again() {
            self.unguard(&region.backed());
            self.close(region);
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

    /// Opens whole pages of files with no word to the disk, and says whether any was absent.
    pub(super) fn open_absent(&self, range: &Range<usize>) -> bool {
        if range.is_empty() || !self.has_absent(range) {
            return false;
        }
        self.make_room_on_host();
        let (shared, of_files): (Vec<_>, Vec<_>) =
            self.absent_in(range).into_iter().partition(|part| part.shared_memory().is_some());
        [&self.absent, &self.unfetched].into_iter().for_each(|set| set.borrow_mut().remove(range.clone()));
        self.absent.borrow_mut().extend(shared.iter().map(|part| part.start..part.end));
        of_files.iter().for_each(|part| self.protect_anew(part));
        true
    }

    /// Opens the absent pages of a range for loads, and waits for those that the disk must give.
    pub(super) fn fetch(&self, range: &Range<usize>) -> Result<()> {
        self.open_shared(range, false)?;
        for part in self.absent_in(range) {
            let wanted = part.start..part.end;
            let unfetched = Vec::from_iter(self.unfetched.borrow().overlapping(&wanted).map(|it| common(it, &wanted)));
            unfetched.iter().try_for_each(|run| self.fetch_from_disk(&part.clipped(run)))?;
            // Other threads may have changed the mapping meanwhile.
            let run = self.absent.borrow().get(&part.start).cloned();
            let Some(rest) = self.region_at(part.start).zip(run).map(|(region, run)| region.clipped(&run)) else {
                continue;
            };
            let rest = if file_pages::host_tells_of_loads() { rest } else { rest.clipped(&blocks_around(range)) };
            let fetched = Vec::from_iter(self.unfetched.borrow().gaps(&(rest.start..rest.end)));
            fetched.iter().for_each(|run| _ = self.open_absent(run));
        }
        Ok(())
    }

    fn unfetched_in(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        let pages = page_floor(range.start)..page_ceil(range.end);
        let unfetched = self.unfetched.borrow();
        if range.is_empty() {
            Vec::new()
        } else {
            unfetched.overlapping(&pages).map(|run| common(run, &pages)).collect()
        }
    }

    /// A call has read a range for its program, so the cache has that now.
    pub(super) fn cache_loads_by_call(&self, range: &Range<usize>) {
        for part in self.unfetched_in(range).iter().flat_map(|run| self.within(run)) {
            part.file.iter().for_each(|file| vfs::read_mapped_ahead(file, &part.offsets()));
        }
    }

    /// Afterwards neither these pages nor the cached ones around them need the disk.
    fn fetch_from_disk(&self, part: &Region) -> Result<()> {
        part.file.iter().try_for_each(|file| vfs::fetch_mapped(file, &part.offsets()))?;
        let run = self.unfetched.borrow().get(&part.start).cloned();
        if let Some(rest) = self.region_at(part.start).zip(run).map(|(region, run)| region.clipped(&run))
            && let Some(file) = &rest.file
            && let cached = super::overlap(&vfs::cached_around(file, rest.offset_of(part.start)), &rest.offsets())
            && !cached.is_empty()
        {
            self.unfetched.borrow_mut().remove(rest.address_of(cached.start)..rest.address_of(cached.end));
        }
        Ok(())
    }
}

/// Comes before a call copies from or to a program's buffers, so that the disk's faults meet the mapped pages among them.
#[inline]
pub fn await_mapped(buffers: &[Range<usize>]) -> Result<()> {
    if machine::are_reads_sound() { Ok(()) } else { fetch_buffers(buffers).or(Err(Errno::EFAULT)) }
}

#[cold]
fn fetch_buffers(buffers: &[Range<usize>]) -> Result<()> {
    let space = AddressSpace::current();
    buffers.iter().flat_map(|buffer| space.unfetched_in(buffer)).try_for_each(|run| space.fetch(&run))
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
    if space.region_at(page)?.shared_memory().is_some() {
        meter::leave_out(writes::FAULT_NS);
        // A thread that is refused has been killed.
        let _ = space.open_shared(&(page..page + PAGE), fault.error_code & fault::IS_WRITE != 0);
        return None;
    }
    let wanted = if space.absent.borrow().len() > MOST_RUNS { run } else { page..page + PAGE };
    let outcome = space.fetch(&wanted);
    // A first store is counted by itself.
    if outcome.is_ok() && (fault.error_code & fault::IS_WRITE == 0 || space.stored.borrow().contains(&page)) {
        space.region_at(page).inspect(|it| space.note_loads(&it.clipped(&blocks_around(&(page..page + 1)))));
    }
    outcome.is_err().then(|| fault::bus_error(fault))
}
