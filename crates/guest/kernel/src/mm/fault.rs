//! Page faults that the host reports, but that are the kernel's to serve or to explain.

use super::{AddressSpace, Backing, Region, page_ceil, page_floor, space::in_view, view, writes};
use crate::{cgroup::memory, prelude::*, process, vfs::tree::durability};
use core::ops::Range;
use linux_raw_sys::general::{BUS_ADRERR, BUS_MCEERR_AR, PROT_EXEC, PROT_NONE, SEGV_MAPERR, SIGBUS, SIGSEGV};
use lockstep_platform::{Fault, HostError, host_failed, layout::GUEST_END, meter};

/// A copy of this length fits in the room that is kept below each limit on memory.
pub const SHORT_COPY_BYTES: usize = 64 << 10;
pub(super) const PAGE_FAULT: u64 = 14;
/// Bits of a page fault's error code.
const IS_PRESENT: u64 = 1;
pub const IS_WRITE: u64 = 1 << 1;
pub const IS_FETCH: u64 = 1 << 4;

impl Region {
    pub(super) fn allows(&self, fault: &Fault) -> bool {
        match fault.error_code & IS_FETCH {
            _ if fault.error_code & IS_WRITE != 0 => self.is_writable(),
            0 => self.protection != PROT_NONE,
            _ => self.protection & PROT_EXEC != 0,
        }
    }
}

pub(super) fn bus_error(fault: Fault) -> Fault {
    Fault { signal: SIGBUS, code: BUS_ADRERR as i32, trap_number: PAGE_FAULT, ..fault }
}

/// A fault as a program sees it. Which pages the host has mapped differs between a fork and its replay,
/// so a page counts as present if the program may use it in some way.
pub fn shown_fault(fault: Fault) -> Fault {
    // Above a program's half of the addresses, Linux always says that it is.
    if fault.trap_number != PAGE_FAULT || fault.address.cast_signed() < 0 {
        return fault;
    }
    let region = AddressSpace::current().region_at(fault.address as usize);
    let is_present = fault.signal == SIGSEGV && region.is_some_and(|region| region.protection != PROT_NONE);
    Fault { error_code: fault.error_code & !IS_PRESENT | u64::from(is_present), ..fault }
}

/// The region that a store has faulted in, if the program may write there.
fn stored_to(fault: &Fault) -> Option<Region> {
    let is_store = (fault.signal, fault.trap_number) == (SIGSEGV, PAGE_FAULT) && fault.error_code & IS_WRITE != 0;
    is_store.then(|| AddressSpace::current().region_at(fault.address as usize))?.filter(Region::is_writable)
}

/// Whether serving a fault would make a page of a file dirty, or stamp the file. The time of that shows, so it ends a burst.
pub fn is_first_store(fault: &Fault) -> bool {
    stored_to(fault).is_some_and(|region| region.is_shared_file())
        && !AddressSpace::current().stored.borrow().contains(&(fault.address as usize))
}

/// As [`serve_fault`], for one that has ended a burst. Others may have run since. One that `is_early` only comes again.
pub fn serve_fault_late(fault: Fault, is_early: bool) -> Option<Fault> {
    match stored_to(&fault) {
        Some(_) if is_early => None,
        Some(_) => serve_fault(fault, 0).filter(|refusal| refusal.signal == SIGBUS),
        None => Some(fault),
    }
}

/// Serves a program's fault, so that it can try again, or gives the fault that Linux would raise. Only a fetch needs `rip`.
pub fn serve_fault(fault: Fault, rip: usize) -> Option<Fault> {
    let (space, page) = (AddressSpace::current(), page_floor(fault.address as usize));
    let refusal = if space.is_watched(page) && fault.error_code & IS_WRITE != 0 {
        Some(fault)
    } else {
        serve(&space, page, fault, rip)
    };
    if refusal.is_none() {
        space.guard_watched();
    }
    refusal
}

fn serve(space: &AddressSpace, page: usize, fault: Fault, rip: usize) -> Option<Fault> {
    if fault.signal == SIGBUS && (BUS_ADRERR..=BUS_MCEERR_AR).contains(&(fault.code as u32)) {
        note_missing_page(page);
    }
    if (fault.signal, fault.trap_number) != (SIGSEGV, PAGE_FAULT) {
        return Some(fault);
    }
    let Some(region) = space.region_at(page) else {
        // The host may have a fold there.
        return space.grow_down_to(page).is_err().then_some(Fault { code: SEGV_MAPERR as i32, ..fault });
    };
    let is_write = fault.error_code & IS_WRITE != 0;
    let is_allowed = region.allows(&fault);
    let was_folded = is_allowed && !matches!(region.backing, Backing::Zero) && space.unfold(&(page..page + 1));
    // A first store ends a burst, and must do so only once, whether or not a run had folded its page.
    if was_folded && !(is_write && region.is_shared_file()) {
        return None;
    }
    let was_guarded = space.is_guarded(page);
    if is_write && is_allowed && !(was_guarded || region.shared) && space.generated.sealed.borrow().contains(&page) {
        off_the_clock(true, || space.break_seals(&(page..page + PAGE)));
        return None;
    }
    if is_write && is_allowed && space.serve_guard_fault(&region, page) {
        return None;
    }
    let bus_error = bus_error(fault);
    let is_closed = region.is_generated_code() && space.generated.is_closed(page);
    match &region.backing {
        // A disk with no room for the page gives this too.
        Backing::File(_) if is_allowed && is_write && region.shared => {
            let admit = || {
                view::gather_pieces(space);
                view::admit_store(space, &region, page).err().map(|_| bus_error)
            };
            // Only the first would be a fault on Linux.
            if space.stored.borrow().contains(&page) { off_the_clock(!was_guarded, admit) } else { admit() }
        }
        _ if is_allowed && page >= region.backed().end => Some(bus_error),
        _ if fault.error_code & IS_FETCH != 0 && is_closed && !space.is_shadowed(page) => {
            off_the_clock(true, || space.open_code(&region, page, rip));
            None
        }
        _ if is_allowed && !(is_write && space.is_guarded(page)) && space.unfold(&(page..page + 1)) => None,
        _ if is_allowed
            && fault.error_code & IS_FETCH != 0
            && !space.is_shadowed(page)
            && !space.is_wire_to_fetch(page) =>
        {
            off_the_clock(true, || space.open_page_in_doubt(&region, page));
            None
        }
        _ => Some(fault),
    }
}

/// Serves a fault that Linux would not have had. The host's report of it may have been left out already.
fn off_the_clock<T>(with_report: bool, serve: impl FnOnce() -> T) -> T {
    meter::lap();
    let outcome = serve();
    meter::restart();
    meter::leave_out(if with_report { writes::FAULT_NS } else { 0 });
    outcome
}

/// Does for the kernel's own stores to a range in view what a program's faults would. It says whether that changed anything.
#[cold]
pub fn admit_stores(range: Range<usize>) -> bool {
    let Some(space) = in_view() else { return false };
    view::gather_pieces(&space);
    let mut page = page_floor(range.start);
    let mut changed = space.region_at(page).is_none() && space.grow_down_to(page).is_ok();
    changed |= space.unfold(&range);
    changed |= space.open_absent(&(page..page_ceil(range.end)));
    changed |= space.open_shared(&(page..page_ceil(range.end)), true).unwrap_or(true);
    changed |= space.unguard(&(page..page_ceil(range.end)));
    space.sparing(&range, || {
        while let Some(region) = space.region_at(page).filter(|region| page < range.end && region.is_writable()) {
            page = match region {
                Region { backing: Backing::File(_), shared: true, .. } => {
                    let Ok(end) = view::admit_store(&space, &region, page) else { break };
                    changed = true;
                    end
                }
                _ => region.end,
            };
        }
    });
    changed
}

/// Comes before a long copy, which cannot wait. It opens the shared pages of a range piece by piece, and waits for any victim of that.
pub fn await_shared_pages(range: Range<usize>) {
    let (space, thread) = (AddressSpace::current(), process::current());
    for part in space.within(&(page_floor(range.start)..page_ceil(range.end.min(GUEST_END)))) {
        let lacks_pages = |piece: &Range<usize>| {
            space.has_absent(piece) || part.is_shared_file() && space.stored.borrow().gaps(piece).next().is_some()
        };
        let pieces = part.backed().step_by(SHORT_COPY_BYTES).map(|at| at..part.backed().end.min(at + SHORT_COPY_BYTES));
        for piece in pieces.take_while(|_| part.shared && part.is_writable() && !thread.is_ending()).filter(lacks_pages)
        {
            admit_stores(piece);
            memory::await_room(&thread);
            durability::await_owed(&thread);
        }
    }
}

/// Does for the kernel's own loads from a range in view what a program's faults would. If that changed anything, it has `load` try again.
#[cold]
pub fn admitting_loads(range: Range<usize>, load: &mut dyn FnMut() -> Result) -> Option<Result> {
    let (space, pages) = (in_view()?, page_floor(range.start)..page_ceil(range.end));
    let outcome = (space.unfold(&range) | space.lift_bars(&pages)).then(load);
    space.bar_again(&pages);
    outcome
}

/// The same where a program has offered the bytes, so that those which are taken count as its own loads.
#[cold]
pub fn admitting_offered_loads(range: Range<usize>, load: &mut dyn FnMut() -> Result) -> Option<Result> {
    let outcome = admitting_loads(range.clone(), load)?;
    let (space, taken) = (in_view()?, range.start..range.start + outcome.unwrap_or(0));
    space.note_loads_by_call(&taken);
    space.cache_loads_by_call(&taken);
    if !taken.is_empty() {
        space.charge_loads_by_call(&(page_floor(taken.start)..page_ceil(taken.end)));
    }
    Some(outcome)
}

/// Takes note that the host had no page for an address in view, and fails the cluster unless it is past a file's end.
#[cold]
pub fn note_missing_page(address: usize) {
    match in_view().and_then(|space| space.region_at(address)) {
        Some(ref region @ Region { backing: Backing::File(ref extent), .. }) if extent.is_from_base() => {
            extent.base.iter().for_each(|file| file.note_unreadable_page(region.offset_of(address)));
        }
        _ => host_failed(HostError::NOMEM, format_args!("find memory for a page")),
    }
}
