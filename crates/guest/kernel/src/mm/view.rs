//! How a mapping of a file is laid out on the host, and kept in step with the file.
//!
//! Pages past the file's end have no access, and a fault there becomes `SIGBUS`. A shared mapping starts read-only, and
//! so is each page again once it is written back. So the kernel hears of the store that makes a page dirty.
//!
//! A private mapping that has been writable or executable *borrows*: it is given a private view of wherever the file's pages
//! are, for the host to copy at a store. When they get another home it is given that, and keeps its copies. Every other
//! mapping *follows* its file.
//!
//! Copies that relatives share cannot pass to another view, but only stay where they are, with a host mapping for each gap between
//! them. So such a borrower keeps its old view for as long as that shows what the file holds in those gaps.

use super::{
    AddressSpace, Backing, Extent, Region, census,
    extent::{Home, overlap},
    space::spaces,
    telltales, warming, writes,
};
use crate::prelude::*;
use core::ops::Range;
use linux_raw_sys::general::{PROT_NONE, PROT_READ, PROT_WRITE};
use lockstep_platform::{
    map::{self, Pages},
    pages::State,
    store::Layer,
};
use rangemap::RangeSet;

/// Each page that is made writable may cut a host mapping in three, and a host allows a process about 65,000.
const OPENINGS_BEFORE_RESET: u32 = 12_000;
/// So may each gap between a borrower's copies that is mapped anew by itself.
const MOST_CUTS: usize = 8000;
/// A library's relocations make fewer runs of copies than this.
const LEAST_SCATTERED_RUNS: usize = 64;
/// So many runs of pages that have been stored to may stay writable through a fork.
const MOST_FORKED_RUNS: usize = 32;
/// A borrower's copies pass through the kernel's memory in pieces of this size.
const KEPT_AT_ONCE_BYTES: usize = 1 << 20;

pub(super) fn follows(region: &Region) -> bool {
    !region.borrows
}

/// Gives a region fresh pages from its file.
pub(super) fn present(extent: &Rc<Extent>, region: &Region) -> Result<()> {
    let guarded = |protection| if region.shared { protection & !PROT_WRITE | readable(region) } else { protection };
    telltales::present_marked(extent, region, |protection| present_with(extent, region, guarded(protection)))
}

/// The same for a private region whose pages the host shows already, read-only.
pub(super) fn present_again(space: &AddressSpace, extent: &Rc<Extent>, region: &Region) -> Result<()> {
    extent.was_borrowed.update(|before| before || region.borrows);
    telltales::present_marked(extent, region, |protection| match protection {
        PROT_READ => Ok(()),
        _ => space
            .protect_as_mapped(&(region.start..region.end), protection)
            .and_then(|()| prepare_for_guards(extent, region, &region.offsets())),
    })
}

fn prepare_for_guards(extent: &Extent, region: &Region, run: &Range<u64>) -> Result<()> {
    let inside = overlap(run, &(0..extent.mappable_bytes()));
    if region.borrows && region.is_writable() && !inside.is_empty() {
        writes::prepare_for_guards(region.address_of(inside.start)..region.address_of(inside.end))?;
    }
    Ok(())
}

pub(super) fn present_with(extent: &Rc<Extent>, region: &Region, guarded: u32) -> Result<()> {
    let show = |run: &Range<u64>, protection, pages: Pages| {
        map::map(region.address_of(run.start), (run.end - run.start) as usize, protection, pages)?;
        if protection & PROT_WRITE == 0 { Ok(()) } else { prepare_for_guards(extent, region, run) }
    };
    extent.was_borrowed.update(|before| before || region.borrows);
    if let Some(base) = extent.pristine() {
        // The host itself has nothing past the end of this one.
        return show(&region.offsets(), guarded, Pages::Base(base, region.offset));
    }
    let (inside, outside) = split_at_end(extent, region);
    if !outside.is_empty() {
        show(&outside, PROT_NONE, Pages::Zero)?;
    }
    if inside.is_empty() {
        return Ok(());
    }
    let window_start = extent.window()?.start;
    for (run, home) in extent.runs(&inside) {
        let is_top = home.is_none_or(|home| home == Home::Store(Layer::top()));
        let pages = match (home, &extent.base) {
            _ if is_top && follows(region) => Pages::Top(window_start + run.start),
            (Some(Home::Store(layer)), _) => Pages::Layer(layer, window_start + run.start),
            (Some(Home::Base), Some(base)) => Pages::Base(base, run.start),
            _ => Pages::Zero,
        };
        extent.top_is_borrowed.update(|before| before || is_top && matches!(pages, Pages::Layer(..)));
        extent.top_was_mapped.update(|before| before || is_top);
        show(&run, guarded, pages)?;
    }
    Ok(())
}

/// On x86, what may be written may be read.
fn readable(region: &Region) -> u32 {
    if region.is_writable() { PROT_READ } else { PROT_NONE }
}

/// A region's offsets that the file has, and those that it lacks.
fn split_at_end(extent: &Extent, region: &Region) -> (Range<u64>, Range<u64>) {
    let Range { start, end } = region.offsets();
    let middle = extent.mappable_bytes().clamp(start, end);
    (start..middle, middle..end)
}

/// Calls `each` with every mapping of a range of an extent, cut to that range.
pub(super) fn for_each_mapping(
    extent: &Rc<Extent>,
    offsets: &Range<u64>,
    mut each: impl FnMut(&AddressSpace, Region) -> Result<()>,
) -> Result<()> {
    if Rc::strong_count(extent) == 1 || offsets.is_empty() {
        return Ok(());
    }
    // Each process that maps it is searched, and has a few dozen regions at least.
    crate::sched::off_the_clock_if_many(Rc::strong_count(extent) * 24, || {
        for space in spaces() {
            let regions = space.regions.borrow().of_extent(extent, offsets);
            regions.into_iter().try_for_each(|region| each(&space, region))?;
        }
        Ok(())
    })
}

/// Has the mappings that `is_affected` picks present some pages anew, before their spaces are next used.
pub(super) fn outdate(extent: &Rc<Extent>, pages: &Range<u64>, is_affected: impl Fn(&Region) -> bool) -> Result<()> {
    for_each_mapping(extent, pages, |space, region| {
        if is_affected(&region) {
            space.outdate(region.start..region.end);
        }
        Ok(())
    })
}

/// Call it before a file gives up some pages.
pub(super) fn keep_peaks(extent: &Rc<Extent>, pages: &Range<u64>) -> Result<()> {
    for_each_mapping(extent, pages, |space, region| {
        space.before_truncation(&region);
        Ok(())
    })
}

/// Makes the next store to some pages a first one, in every shared mapping.
pub(super) fn refuse_stores(extent: &Rc<Extent>, pages: &Range<u64>) -> Result<()> {
    for_each_mapping(extent, pages, |space, region| {
        space.stored.borrow_mut().remove(region.start..region.end);
        if region.shared && region.is_writable() {
            space.outdate(region.start..region.end);
        }
        Ok(())
    })
}

/// Shows each borrower the new home of a run, but for the pages that it has stored to. If only the `changed` pages differ from
/// what any of them shows, one may keep its old view.
pub(super) fn lend_again(extent: &Rc<Extent>, run: &Range<u64>, changed: Option<&RangeSet<u64>>) -> Result<()> {
    if !extent.was_borrowed.get() {
        return Ok(());
    }
    let run = overlap(run, &(0..extent.mappable_bytes()));
    let is_shared = |space: &AddressSpace, it: &Region| it.borrows && space.census.has_inherited(&(it.start..it.end));
    let mut may_part = false;
    for_each_mapping(extent, &run, |space, region| {
        may_part |= room_for_cuts(space) < region.bytes() / PAGE && is_shared(space, &region);
        Ok(())
    })?;
    if !may_part || changed.is_some_and(RangeSet::is_empty) {
        return present_to_borrowers(extent, &run, changed).map(drop);
    }
    let mut relatives = spaces();
    relatives.retain(|space| space.regions.borrow().of_extent(extent, &run).iter().any(|it| is_shared(space, it)));
    super::twins::keeping_names(&relatives, || {
        present_to_borrowers(extent, &run, changed).inspect(|&now| extent.has_parted.update(|before| before || now))
    })
}

fn room_for_cuts(space: &AddressSpace) -> usize {
    MOST_CUTS.saturating_sub(space.cuts.borrow().len()).min(space.changes_left() + KEPT_AT_ONCE_BYTES / PAGE / 2)
}

/// Says whether that parted any shared page.
fn present_to_borrowers(extent: &Rc<Extent>, run: &Range<u64>, changed: Option<&RangeSet<u64>>) -> Result<bool> {
    let mut has_parted = false;
    for_each_mapping(extent, run, |space, region| {
        let starts = (region.start..region.end).step_by(KEPT_AT_ONCE_BYTES);
        let mut pieces = starts.map(|start| region.clipped(&(start..start + KEPT_AT_ONCE_BYTES)));
        let present = |piece: Region| {
            space.make_room_on_host();
            // What is folded is presented when it is next used.
            let unfolded: Vec<_> = space.folded_views.borrow().gaps(&(piece.start..piece.end)).collect();
            unfolded.iter().try_for_each(|run| {
                present_around_copies(space, extent, &piece.clipped(run), changed).map(|parted| has_parted |= parted)
            })
        };
        if follows(&region) { Ok(()) } else { space.visit(|| pieces.try_for_each(present)) }
    })?;
    Ok(has_parted)
}

/// Says whether it parted any shared page.
pub(super) fn present_around_copies(
    space: &AddressSpace,
    extent: &Rc<Extent>,
    region: &Region,
    changed: Option<&RangeSet<u64>>,
) -> Result<bool> {
    space.unguard(&(region.start..region.end));
    let own = space.own_pages(region.start..region.end)?;
    let runs: RangeSet<_> = own.iter().map(|&(page, _)| page..page + PAGE).collect();
    let gaps: Vec<_> = runs.gaps(&(region.start..region.end)).collect();
    // A page that a relative may have too stays where it is, since to write it anew would make it two.
    let is_shared = own.iter().any(|(_, state)| *state != State::Exclusive);
    let is_current = |changed: &RangeSet<u64>| !gaps.iter().any(|gap| changed.overlaps(&region.clipped(gap).offsets()));
    let keeps_view = is_shared && changed.is_some_and(is_current);
    if !keeps_view {
        space.note_unfolded(&(region.start..region.end));
    }
    let has_room = gaps.len() <= room_for_cuts(space);
    if keeps_view {
        extent.note_old_view(&region.offsets());
    } else if is_shared && has_room {
        space.cuts.borrow_mut().extend(gaps.iter().cloned());
        space.note_changes(gaps.len());
        gaps.iter().try_for_each(|gap| present_with(extent, &region.clipped(gap), PROT_READ | PROT_WRITE))?;
    } else if !gaps.is_empty() {
        let copies = census::copy_pages(&own)?;
        present_with(extent, region, PROT_READ | PROT_WRITE)?;
        copies.iter().try_for_each(|(page, bytes)| Addr::new(*page).write_slice(bytes))?;
    }
    space.protect_as_mapped(&region.backed(), region.protection).map(|()| is_shared && !keeps_view && !has_room)
}

/// Call it before a process forks, once its pages are listed. A view of the top layer needs no other when its file changes, and is cheap to give while no
/// copy is shared. That copies the file's pages, so it is only for scattered copies, and for a file that was opened read-only
/// only up to the size of the member's memory.
pub(super) fn prepare_views_for_relatives(space: &AddressSpace) -> Result<()> {
    let runs_in = |it: &Region| space.census.private_runs_in(&(it.start..it.end));
    let mut room = crate::machine::boot().memory_bytes as usize;
    let mut fits = |it: &Region| room.checked_sub(it.backed().len()).map(|left| room = left).is_some();
    let regions = space.regions_where(|it| {
        let is_for_writing = it.file.as_ref().is_some_and(|open| open.is_writable());
        it.borrows && (is_for_writing || runs_in(it) >= LEAST_SCATTERED_RUNS && !it.is_plain_code() && fits(it))
    });
    if regions.iter().map(runs_in).sum::<usize>() < MOST_CUTS / 2 {
        return Ok(());
    }
    regions.iter().try_for_each(|region| match &region.backing {
        Backing::File(extent) => extent.lift_unchanged(&split_at_end(extent, region).0),
        _ => Ok(()),
    })
}

impl Extent {
    /// Whether a shared mapping is writable, or could be made so.
    pub fn may_be_stored_to(self: &Rc<Self>) -> bool {
        let refuse_writer = |_: &_, region: Region| match region.shared && region.may_write {
            true => Err(Errno::EBUSY),
            false => Ok(()),
        };
        for_each_mapping(self, &(0..u64::MAX), refuse_writer).is_err()
    }
}

/// Makes one page of a shared mapping writable, and perhaps some around it. It returns the end of all that.
pub(super) fn admit_store(space: &AddressSpace, region: &Region, page: usize) -> Result {
    let (Backing::File(extent), Some(file)) = (&region.backing, &region.file) else { return Err(Errno::EFAULT) };
    let offset = region.offset_of(page);
    if offset >= extent.mappable_bytes() {
        return Err(Errno::EFAULT);
    }
    let stored = space.stored.borrow().get(&page).map(|run| region.clipped(run).offsets());
    let was_stored = stored.is_some();
    let opened = match stored {
        // Its neighbours keep their seals.
        Some(_) if !extent.sealed.borrow().is_empty() => {
            overlap(&extent.lift_around(offset)?, &(offset..offset + PAGE as u64))
        }
        // It lost the right to a guard, to a change of its mapping, or to a fork that has frozen the page since.
        Some(stored) => overlap(&extent.lift_around(offset)?, &stored),
        None => overlap(&crate::vfs::admit_stores(file, offset)?, &region.offsets()),
    };
    extent.break_seals(&opened)?;
    let range = region.address_of(opened.start)..region.address_of(opened.end);
    // To lift it may have folded it.
    space.unfold_views(&range);
    for set in [&space.stored, &space.census.of_files] {
        set.borrow_mut().insert(range.clone());
    }
    space.unguard(&range);
    space.protect_as_mapped(&range, region.protection)?;
    if was_stored {
        // Linux would still have these mapped.
        warming::populate(&range, true);
    }
    space.openings.update(|count| count + 1);
    Ok(range.end)
}

/// Call it before a store is admitted.
pub(super) fn gather_pieces(space: &AddressSpace) {
    if space.openings.get() >= OPENINGS_BEFORE_RESET {
        close_openings(space);
    }
    space.make_room_on_host();
}

/// Call it before a fork of any kind, which would take time for each piece.
pub(super) fn gather_pieces_for_fork(space: &AddressSpace) {
    if space.openings.get() > 0 && space.stored.borrow().len() > MOST_FORKED_RUNS {
        space.visit(|| close_openings(space));
    }
}

/// Makes the shared mappings of the space in view read-only again, so that the host joins their pieces. No program can tell.
fn close_openings(space: &AddressSpace) {
    space.openings.set(0);
    let is_cut =
        |it: &Region| it.is_shared_file() && it.is_writable() && space.stored.borrow().overlaps(&(it.start..it.end));
    for region in space.regions_where(is_cut) {
        let unfolded: Vec<_> = space.folded_views.borrow().gaps(&(region.start..region.end)).collect();
        unfolded.iter().for_each(|run| space.protect_anew(&region.clipped(run)));
    }
}
