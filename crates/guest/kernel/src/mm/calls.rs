//! `mmap` and its family.

use super::{AddressSpace, Backing, Mapping, Placement, Region, locking, page_ceil, page_floor, region::Wishes};
use crate::{machine, prelude::*, vfs};
use core::ops::Range;
use linux_raw_sys::general::*;
use lockstep_platform::map;

pub const CALLS: &[Call] = calls![
    __NR_mmap => mmap,
    __NR_munmap => munmap,
    __NR_mprotect => mprotect,
    __NR_mremap => mremap,
    __NR_remap_file_pages => remap_file_pages,
    __NR_brk => brk,
    __NR_madvise => madvise,
    __NR_msync => msync,
    __NR_mincore => mincore,
    __NR_get_mempolicy => no_numa,
    __NR_set_mempolicy => no_numa,
    __NR_mbind => no_numa,
    __NR_pkey_alloc => no_protection_keys,
];

const ACCESS: u32 = PROT_READ | PROT_WRITE | PROT_EXEC;
/// The flags of `mmap` that `MAP_SHARED_VALIDATE` lets through.
const KNOWN_FLAGS: u32 = MAP_TYPE
    | MAP_FIXED
    | MAP_ANONYMOUS
    | MAP_32BIT
    | MAP_DENYWRITE
    | MAP_EXECUTABLE
    | MAP_GROWSDOWN
    | MAP_LOCKED
    | MAP_NORESERVE
    | MAP_POPULATE
    | MAP_NONBLOCK
    | MAP_STACK
    | MAP_HUGETLB
    | MAP_HUGE_MASK << MAP_HUGE_SHIFT;

fn pages(address: usize, len: usize) -> Result<Range<usize>> {
    if !address.is_multiple_of(PAGE) {
        return Err(Errno::EINVAL);
    }
    Ok(address..address.checked_add(page_ceil(len)).ok_or(Errno::ENOMEM)?)
}

fn mmap(thread: &Thread, address: usize, len: usize, protection: u32, flags: u32, fd: i32, offset: u64) -> Result {
    let open = if flags & MAP_ANONYMOUS == 0 { Some(thread.files().get(fd)?) } else { None };
    let shared = match flags & MAP_TYPE {
        MAP_SHARED | MAP_SHARED_VALIDATE => true,
        MAP_PRIVATE => false,
        _ => return Err(Errno::EINVAL),
    };
    if len == 0 || !offset.is_multiple_of(PAGE as u64) {
        return Err(Errno::EINVAL);
    }
    let wishes = Wishes {
        grows_down: flags & MAP_GROWSDOWN != 0,
        locked: flags & MAP_LOCKED != 0,
        unreserved: flags & MAP_NORESERVE != 0,
        ..Wishes::default()
    };
    let validates = flags & MAP_TYPE == MAP_SHARED_VALIDATE;
    if wishes.grows_down && (shared || open.is_some()) || validates && open.is_none() {
        return Err(Errno::EINVAL);
    }
    if flags & MAP_SYNC != 0 && open.is_some() || validates && flags & !KNOWN_FLAGS != 0 {
        return Err(Errno::EOPNOTSUPP);
    }
    if wishes.locked {
        locking::require_may_lock(thread)?;
    }
    if flags & MAP_HUGETLB != 0 {
        return Err(Errno::ENOMEM);
    }
    let placement = match flags {
        _ if flags & MAP_FIXED_NOREPLACE != 0 => Placement::Exactly(pages(address, len)?.start),
        _ if flags & MAP_FIXED != 0 => Placement::Replace(pages(address, len)?.start),
        _ if flags & MAP_32BIT != 0 => Placement::Below(1 << 31),
        _ => Placement::Near(page_floor(address)),
    };
    open.as_deref().map_or(Ok(()), crate::vfs::await_current)?;
    let (space, mapping) =
        (AddressSpace::current(), Mapping { wishes, ..Mapping::anonymous(placement, len, protection & ACCESS) });
    if let Placement::Replace(start) = placement {
        space.before_replacement(&pages(start, len)?);
    }
    let start = space.map(match open {
        None => Mapping { shared, ..mapping },
        Some(_) if offset > (i64::MAX as u64).saturating_sub(len as u64) => return Err(Errno::EOVERFLOW),
        Some(open) if open.is_readable() => mapping.of_file(&open, offset, shared)?,
        Some(_) => return Err(Errno::EACCES),
    })?;
    if flags & MAP_ANONYMOUS == 0 {
        space.close_uncached(&pages(start, len)?);
    }
    space.fit_stack();
    if wishes.locked || flags & (MAP_POPULATE | MAP_NONBLOCK) == MAP_POPULATE {
        space.fill(&pages(start, len)?);
    } else {
        space.fill_if_locking(&pages(start, len)?);
    }
    Ok(start)
}

fn munmap(_: &Thread, address: usize, len: usize) -> Result<()> {
    let range = pages(address, len).ok().filter(|range| !range.is_empty()).ok_or(Errno::EINVAL)?;
    let space = AddressSpace::current();
    space.before_release(&range);
    space.unmap(range).map(|()| space.fit_stack())
}

fn mprotect(_: &Thread, address: usize, len: usize, protection: u32) -> Result<()> {
    if protection & !(ACCESS | PROT_SEM | PROT_GROWSDOWN) != 0 {
        return Err(Errno::EINVAL);
    }
    let (space, mut range) = (AddressSpace::current(), pages(address, len)?);
    if protection & PROT_GROWSDOWN != 0 {
        range.start = space.region_at(address).ok_or(Errno::ENOMEM)?.start;
    }
    if protection & PROT_WRITE != 0 {
        ask_for_stores(&space, &range)?;
    }
    space.protect(range.clone(), protection & ACCESS).map(|()| space.fill_if_locking(&range))
}

/// A shared volume decides only when a mapping first asks to store. The mappings may change while its lease is awaited.
fn ask_for_stores(space: &AddressSpace, range: &Range<usize>) -> Result<()> {
    let barred = || space.within(range).into_iter().filter(|part| !part.may_write);
    barred().filter_map(|part| part.file).try_for_each(|file| vfs::await_current(&file))?;
    for part in barred().filter(|part| part.file.as_ref().is_some_and(vfs::allows_stores_after_all)) {
        space.record(Region { may_write: true, ..part });
    }
    Ok(())
}

fn mremap(_: &Thread, address: usize, len: usize, new_len: usize, flags: u32, target: usize) -> Result {
    let space = AddressSpace::current();
    let outcome = remap(&space, pages(address, len)?, page_ceil(new_len), flags, target);
    space.fit_stack();
    outcome
}

fn remap(space: &AddressSpace, mut old: Range<usize>, new_len: usize, flags: u32, target: usize) -> Result {
    let address = old.start;
    let [may_move, fixed, keeps_old] = [MREMAP_MAYMOVE, MREMAP_FIXED, MREMAP_DONTUNMAP].map(|flag| flags & flag != 0);
    let is_known = flags & !(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP) == 0;
    if !is_known || (fixed || keeps_old) && !may_move || new_len == 0 || keeps_old && new_len != old.len() {
        return Err(Errno::EINVAL);
    }
    if fixed && pages(target, new_len).is_ok_and(|new| new.start < old.end && old.start < new.end) {
        return Err(Errno::EINVAL);
    }
    let whole = space.region_at(address).ok_or(Errno::EFAULT)?;
    // With no length, it maps shared pages a second time.
    if old.is_empty() && !whole.shared {
        return Err(Errno::EINVAL);
    }
    if new_len <= old.len() {
        space.before_release(&(address + new_len..old.end));
        space.unmap(address + new_len..old.end)?;
        old.end = address + new_len;
        if !fixed && !keeps_old {
            return Ok(address);
        }
    }
    if whole.end < old.end {
        return Err(Errno::EFAULT);
    }
    let (region, old_len) = (whole.clipped(&old), old.len());
    let grown = |start: usize| Region { start, end: start + new_len, ..region.clone() };
    let tail_of = |start: usize| grown(start).clipped(&(start + old.len()..usize::MAX));
    space.check_growth(&region, new_len - old.len())?;
    if !fixed && !keeps_old && space.place(Placement::Exactly(old.end), new_len - old.len()).is_ok() {
        space.install(tail_of(address))?;
        space.close_uncached(&(old.end..address + new_len));
        space.fill_if_locking(&(old.end..address + new_len));
        return Ok(address);
    }
    if !may_move {
        return Err(Errno::ENOMEM);
    }
    let placement = if fixed { Placement::Replace(pages(target, new_len)?.start) } else { Placement::Near(0) };
    let start = space.place_in_exchange(placement, new_len, old.len())?.start;
    space.catch_up_on_loose();
    space.before_release(&(start..start + new_len));
    space.withdraw_patches_in(&old);
    space.make_room_on_host();
    space.unfold_views(&old);
    space.forget_pages(&(start..start + new_len));
    if !old.is_empty() {
        [&old, &(start..start + new_len)].into_iter().for_each(|range| _ = space.unguard(range));
        move_pages(&old, start)?;
        space.note_moved(&old, start);
    }
    if new_len > old.len() {
        space.map_on_host(&tail_of(start))?;
    }
    space.record(grown(start));
    if keeps_old { space.map_on_host(&region) } else { space.unmap(old) }?;
    space.close_uncached(&(start + old_len..start + new_len));
    space.fill_if_locking(&(start..start + new_len));
    Ok(start)
}

/// One region can be several mappings on the host, and older hosts move only one at a time.
pub(super) fn move_pages(from: &Range<usize>, to: usize) -> Result<()> {
    match map::relocate(from.start, from.len(), to, from.len()).map_err(Errno::from) {
        Err(Errno::EFAULT) if from.len() > PAGE => {
            let half = page_floor(from.len() / 2);
            move_pages(&(from.start..from.start + half), to)?;
            move_pages(&(from.start + half..from.end), to + half)
        }
        outcome => outcome,
    }
}

/// As on Linux, it is a new shared mapping of the same file in the old one's place.
fn remap_file_pages(_: &Thread, address: usize, len: usize, protection: u32, page: u64) -> Result<()> {
    let (space, start, len) = (AddressSpace::current(), page_floor(address), page_floor(len));
    let parts = pages(start, len).and_then(|range| space.covering(&range)).or(Err(Errno::EINVAL))?;
    let first = parts.first().filter(|first| first.shared && protection == 0).ok_or(Errno::EINVAL)?;
    let is_alike = |file: &&Rc<_>| parts.iter().all(|part| part.file.as_ref().is_some_and(|it| Rc::ptr_eq(it, file)));
    let file = first.file.as_ref().filter(is_alike).ok_or(Errno::EINVAL)?;
    let offset = page.checked_mul(PAGE as u64).filter(|&offset| offset <= (i64::MAX as u64).saturating_sub(len as u64));
    let mapping = Mapping::anonymous(Placement::Replace(start), len, first.protection);
    let mapping = mapping.of_file(file, offset.ok_or(Errno::EINVAL)?, true)?;
    space.map(Mapping { may_write: first.may_write, ..mapping }).map(drop)
}

fn brk(_: &Thread, wanted: usize) -> Result {
    let space = AddressSpace::current();
    let heap = space.heap.borrow().clone();
    let (mapped_end, wanted_end) = (page_ceil(heap.end), page_ceil(wanted));
    let moved = wanted >= heap.start
        && if wanted_end > mapped_end {
            let growth =
                Mapping::anonymous(Placement::Exactly(mapped_end), wanted_end - mapped_end, PROT_READ | PROT_WRITE);
            space.map(growth).map(|_| space.fill_if_locking(&(mapped_end..wanted_end))).is_ok()
        } else {
            space.before_release(&(wanted_end..mapped_end));
            space.unmap(wanted_end..mapped_end).is_ok()
        };
    if moved {
        space.heap.borrow_mut().end = wanted;
        space.fit_stack();
    }
    Ok(space.heap.borrow().end)
}

fn madvise(_: &Thread, address: usize, len: usize, advice: u32) -> Result<()> {
    if !matches!(advice, MADV_NORMAL..=MADV_DONTNEED | MADV_FREE..=MADV_DONTNEED_LOCKED) {
        return Err(machine::unsupported(&format!("madvise {advice}"), Errno::EINVAL));
    }
    let (space, range) = (AddressSpace::current(), pages(address, len)?);
    if matches!(advice, MADV_DONTNEED | MADV_DONTNEED_LOCKED | MADV_FREE | MADV_REMOVE | MADV_PAGEOUT) {
        space.before_release(&range);
    }
    let mut populator = locking::Populator::new();
    // As on Linux, the parts that are mapped take the advice even if others are not.
    for part in space.within(&range) {
        let anonymous = matches!(part.backing, Backing::Zero);
        let wish = |wishes| space.record(Region { wishes, ..part.clone() });
        match advice {
            MADV_DONTNEED | MADV_FREE | MADV_REMOVE | MADV_COLD | MADV_PAGEOUT if part.wishes.locked => {
                return Err(Errno::EINVAL);
            }
            MADV_DONTNEED | MADV_DONTNEED_LOCKED if part.borrows => {
                space.census.note_discarded(&(part.start..part.end));
                space.map_on_host(&part).map(|()| space.close_uncached(&(part.start..part.end)))?;
            }
            MADV_DONTNEED | MADV_DONTNEED_LOCKED => space.discard(&part).map(|()| space.close_again(&part))?,
            // There is no swap for other pages to go to.
            MADV_PAGEOUT if part.extent().is_some() && !part.borrows && !part.is_of_memory_file() => {
                part.file.iter().try_for_each(|file| vfs::evict_mapped(file, &part.offsets()))?;
                space.discard(&part).map(|()| space.close_again(&part))?;
            }
            // Lazily freed pages would count against the member's cap.
            MADV_FREE if anonymous => space.discard(&part)?,
            MADV_REMOVE if !(anonymous || part.shared && part.may_write) => return Err(Errno::EACCES),
            MADV_REMOVE => match (&part.backing, &part.file) {
                (Backing::Shared(memory), _) => space.discard(&part).map(|()| memory.remove(&part.offsets()))?,
                (Backing::File(_), Some(file)) => vfs::punch_mapped(file, part.offsets())?,
                _ => return Err(Errno::EINVAL),
            },
            MADV_DONTFORK | MADV_DOFORK => wish(Wishes { omit_on_fork: advice == MADV_DONTFORK, ..part.wishes }),
            MADV_WIPEONFORK if anonymous => wish(Wishes { wipe_on_fork: true, ..part.wishes }),
            MADV_KEEPONFORK => wish(Wishes { wipe_on_fork: false, ..part.wishes }),
            MADV_POPULATE_READ if part.protection & PROT_READ != 0 => {
                populator.populate(&Region { protection: PROT_READ, ..part.clone() })?;
            }
            MADV_POPULATE_WRITE if part.is_writable() => {
                populator.populate(&Region { shared: false, ..part.clone() })?
            }
            MADV_WILLNEED => part.file.iter().for_each(|file| vfs::read_mapped_ahead(file, &part.offsets())),
            MADV_NORMAL | MADV_RANDOM | MADV_SEQUENTIAL | MADV_MERGEABLE | MADV_UNMERGEABLE | MADV_HUGEPAGE
            | MADV_NOHUGEPAGE | MADV_DONTDUMP | MADV_DODUMP | MADV_COLD | MADV_PAGEOUT => {}
            _ => return Err(Errno::EINVAL),
        }
    }
    space.covering(&range).map(drop)
}

fn msync(_: &Thread, address: usize, len: usize, flags: u32) -> Result<()> {
    if flags & !(MS_SYNC | MS_ASYNC | MS_INVALIDATE) != 0 || (flags & MS_SYNC != 0 && flags & MS_ASYNC != 0) {
        return Err(Errno::EINVAL);
    }
    // As on Linux, the parts that are mapped are flushed even if others are not.
    let (space, range) = (AddressSpace::current(), pages(address, len)?);
    let (parts, whole) = (space.within(&range), space.covering(&range));
    if flags & MS_INVALIDATE != 0 && parts.iter().any(|part| part.wishes.locked) {
        return Err(Errno::EBUSY);
    }
    let mut to_flush = parts.iter().filter(|part| flags & MS_SYNC != 0 && part.shared && part.may_write);
    to_flush.try_for_each(|part| part.file.as_deref().map_or(Ok(()), |file| vfs::sync_mapped(file, part.offsets())))?;
    whole.map(drop)
}

fn mincore(_: &Thread, address: usize, len: usize, vector: Addr) -> Result<()> {
    let space = AddressSpace::current();
    for part in space.covering(&pages(address, len)?)? {
        space.unfold_views(&(part.start..part.end));
        for start in (part.start..part.end).step_by(PAGE * PAGE) {
            vector.at((start - address) / PAGE).write_slice(&part.residency(start, PAGE)?)?;
        }
    }
    Ok(())
}

/// What a Linux built without NUMA answers.
fn no_numa(_: &Thread) -> Result<()> {
    Err(Errno::ENOSYS)
}

/// What Linux answers on a CPU without them.
fn no_protection_keys(_: &Thread) -> Result<()> {
    Err(Errno::ENOSPC)
}
