//! `mlock` and its family. Nothing is ever swapped out, so a lock is a mark and a limit.

use super::{AddressSpace, Backing, Region, page_ceil, page_floor, region::Wishes};
use crate::{prelude::*, process};
use core::ops::Range;
use linux_raw_sys::general::*;
use lockstep_platform::layout::GUEST_END;

pub const CALLS: &[Call] = calls![
    __NR_mlock => |thread: &Thread, address, len| mlock2(thread, address, len, 0),
    __NR_mlock2 => mlock2,
    __NR_munlock => munlock,
    __NR_mlockall => mlockall,
    __NR_munlockall => munlockall,
];

impl AddressSpace {
    /// Whether `len` locked bytes in place of `replaced` would be more than the running thread may have.
    pub(super) fn locks_too_much(&self, replaced: &Range<usize>, len: usize) -> bool {
        process::try_current().is_some_and(|thread| !thread.credentials().can(CAP_IPC_LOCK))
            && self.exceeds(RLIMIT_MEMLOCK, |region| region.wishes.locked, replaced, len)
    }

    pub fn locked_bytes(&self) -> usize {
        self.regions.borrow().sum(|region| if region.wishes.locked { region.bytes() } else { 0 })
    }

    /// Brings a range's pages in. As on Linux, one that cannot be had is no error.
    pub(super) fn fill(&self, range: &Range<usize>) {
        let mut populator = Populator::new();
        for region in self.within(range).iter().filter(|region| region.protection != PROT_NONE) {
            let _ = populator.populate(&populator.within_room(region));
        }
    }

    /// The same for pages that have just become usable, if `mlockall` has asked for it.
    pub(super) fn fill_if_locking(&self, range: &Range<usize>) {
        if self.locks_new_mappings.get().is_some_and(|flags| flags & MCL_ONFAULT == 0) {
            self.fill(range);
        }
    }

    fn mark(&self, regions: Vec<Region>, locked: bool) {
        for region in regions.into_iter().filter(|region| region.wishes.locked != locked) {
            self.record(Region { wishes: Wishes { locked, ..region.wishes }, ..region });
        }
    }
}

pub(super) fn require_may_lock(thread: &Thread) -> Result<()> {
    let may_lock = thread.process.limit(RLIMIT_MEMLOCK).soft > 0 || thread.credentials().can(CAP_IPC_LOCK);
    if may_lock { Ok(()) } else { Err(Errno::EPERM) }
}

fn pages(address: usize, len: usize) -> Result<Range<usize>> {
    Ok(page_floor(address)..page_ceil(address.checked_add(len).ok_or(Errno::EINVAL)?))
}

fn mlock2(thread: &Thread, address: usize, len: usize, flags: u32) -> Result<()> {
    if flags & !MLOCK_ONFAULT != 0 {
        return Err(Errno::EINVAL);
    }
    require_may_lock(thread)?;
    let (space, range) = (AddressSpace::current(), pages(address, len)?);
    if space.locks_too_much(&range, range.len()) {
        return Err(Errno::ENOMEM);
    }
    let regions = space.covering(&range)?;
    space.mark(regions.clone(), true);
    if flags & MLOCK_ONFAULT == 0 {
        let mut populator = Populator::new();
        regions.iter().try_for_each(|it| populator.populate(it).or(Err(Errno::ENOMEM)))
    } else {
        Ok(())
    }
}

/// Brings pages in for one call. By twice its memory the member has run out, and the host needs no more proof.
pub(super) struct Populator {
    room_bytes: usize,
}

impl Populator {
    pub fn new() -> Self {
        Self { room_bytes: 2 * crate::machine::boot().memory_bytes as usize }
    }

    fn within_room(&self, region: &Region) -> Region {
        region.clipped(&(region.start..region.start.saturating_add(self.room_bytes)))
    }

    /// Makes a region's pages resident, so that they count as the process's memory.
    pub fn populate(&mut self, region: &Region) -> Result<()> {
        let takes_memory = match region.backing {
            Backing::Zero => region.is_writable(),
            Backing::File(_) => region.is_writable() && region.borrows,
            Backing::Shared(_) => true,
        };
        let region = if takes_memory { self.within_room(region) } else { region.clone() };
        self.room_bytes -= if takes_memory { region.bytes() } else { 0 };
        let space = AddressSpace::current();
        space.fetch(&(region.start..region.end)).or(Err(Errno::EFAULT))?;
        space.within(&(region.start..region.end)).iter().for_each(|part| space.note_loads(part));
        (region.start..region.end).step_by(PAGE).map(Addr::new).try_for_each(|byte| {
            let value = byte.read()?;
            if region.is_writable() && !region.shared { byte.write(&value) } else { Ok(()) }
        })
    }
}

fn munlock(_: &Thread, address: usize, len: usize) -> Result<()> {
    let space = AddressSpace::current();
    space.mark(space.covering(&pages(address, len)?)?, false);
    Ok(())
}

/// The first stack is left out: here it is mapped whole, where on Linux it would be small.
fn mlockall(thread: &Thread, flags: u32) -> Result<()> {
    if flags & !(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0 || flags & !MCL_ONFAULT == 0 {
        return Err(Errno::EINVAL);
    }
    require_may_lock(thread)?;
    let space = AddressSpace::current();
    if flags & MCL_CURRENT != 0 {
        let is_counted = |region: &&Region| region.end <= super::space::MAPPINGS_TOP;
        if space
            .locks_too_much(&(0..GUEST_END), space.regions.borrow().iter().filter(is_counted).map(Region::bytes).sum())
        {
            return Err(Errno::ENOMEM);
        }
        space.mark(space.regions().iter().filter(is_counted).cloned().collect(), true);
        if flags & MCL_ONFAULT == 0 {
            space.fill(&(0..super::space::MAPPINGS_TOP));
        }
    }
    space.locks_new_mappings.set(Some(flags).filter(|flags| flags & MCL_FUTURE != 0));
    Ok(())
}

fn munlockall(_: &Thread) -> Result<()> {
    let space = AddressSpace::current();
    space.locks_new_mappings.set(None);
    space.mark(space.regions(), false);
    Ok(())
}
