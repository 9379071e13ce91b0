//! More mappings than the host allows a process.
//!
//! A space that has nearly that many is *folded* now and then: neighbours become one host mapping with no access, which
//! keeps their private pages. A fault unfolds one region again. No program can tell.

use super::{AddressSpace, Backing, Region, space::in_view, view};
use crate::{prelude::*, sched};
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};
use lockstep_platform::map::{self, Pages};

const FOLDED_FROM_REGIONS: usize = 60_000;
/// A little under the host's default limit, which also counts the kernel's own mappings.
const MOST_HOST_PIECES: usize = 64_000;
/// Folding copies pages, so a longer region that may have some is left alone.
const LONGEST_COPIED_BYTES: usize = 1 << 20;
const REGIONS_IN_A_FOLD: usize = 64;
const LEAST_CHANGES_BETWEEN_FOLDS: usize = 250;

/// What is known of a space that has been folded.
#[derive(Clone, Copy)]
pub(super) struct Folds {
    /// How many host mappings were left.
    pieces: usize,
    /// Each change can add two.
    changes_left: usize,
}

impl AddressSpace {
    /// Code may be patched, and a page that may be stored to through a shared mapping has a state of its own on the host.
    fn may_fold(&self, region: &Region) -> bool {
        match region.backing {
            _ if region.protection & PROT_EXEC != 0 => false,
            Backing::Zero => {
                region.bytes() <= LONGEST_COPIED_BYTES || !self.census.has_opened(&(region.start..region.end))
            }
            Backing::File(_) => view::follows(region) && !region.is_writable(),
            Backing::Shared(_) => false,
        }
    }

    /// Whether folding leaves too many host mappings.
    pub(super) fn fills_the_host(&self) -> bool {
        self.folds.get().is_some_and(|folds| folds.pieces >= MOST_HOST_PIECES)
    }

    /// Call it before each change of a mapping, while the record agrees with the host.
    #[inline]
    pub(super) fn make_room_on_host(&self) {
        match self.folds.get() {
            None if self.regions.borrow().count() < FOLDED_FROM_REGIONS => {}
            Some(folds) if folds.changes_left > 0 => {
                self.folds.set(Some(Folds { changes_left: folds.changes_left - 1, ..folds }));
            }
            _ => sched::off_the_clock(|| self.fold_all()),
        }
    }

    #[cold]
    fn fold_all(&self) {
        self.unguard(&(0..usize::MAX));
        let (regions, mut pieces) = (self.regions(), 0);
        let are_together = |one: &Region, other: &Region| self.may_fold(one) && self.may_fold(other);
        for neighbours in regions.chunk_by(are_together).flat_map(|run| run.chunks(REGIONS_IN_A_FOLD)) {
            if let [first, .., last] = neighbours {
                self.fold(neighbours, first.start..last.end).expect("what was mapped can be mapped again");
            }
            pieces += 1;
        }
        self.guard_watched();
        let changes_left = (MOST_HOST_PIECES.saturating_sub(pieces) / 2).max(LEAST_CHANGES_BETWEEN_FOLDS);
        self.folds.set(Some(Folds { pieces, changes_left }));
    }

    /// The gaps between the regions become part of it.
    fn fold(&self, regions: &[Region], span: Range<usize>) -> Result<()> {
        let opened = regions.iter().map(|it| it.start..it.end).filter(|range| self.census.has_opened(range));
        let copies = opened.map(|range| self.copy_own_pages(range)).collect::<Result<Vec<_>>>()?.concat();
        map::map(
            span.start,
            span.len(),
            if copies.is_empty() { PROT_NONE } else { PROT_READ | PROT_WRITE },
            Pages::Zero,
        )?;
        copies.iter().try_for_each(|(page, bytes)| Addr::new(*page).write_slice(bytes))?;
        Ok(map::protect(span.start, span.len(), PROT_NONE)?)
    }

    /// Unfolds the regions that a range touches. It says whether any may have been folded.
    pub(super) fn unfold(&self, range: &Range<usize>) -> bool {
        if self.folds.get().is_none() {
            return false;
        }
        let mut regions: Vec<_> = self.within(range).iter().filter_map(|part| self.region_at(part.start)).collect();
        // An anonymous one may have grown since it was folded.
        regions.retain(|region| matches!(region.backing, Backing::Zero) || self.may_fold(region));
        regions.iter().for_each(|_| self.make_room_on_host());
        for region in &regions {
            self.unguard(&(region.start..region.end));
            let unfolded = match region.backing {
                Backing::Zero => map::protect(region.start, region.bytes(), region.protection).map_err(Errno::from),
                _ => self.map_on_host(region),
            };
            unfolded.expect("what was mapped can be mapped again");
        }
        !regions.is_empty()
    }
}

/// Does for the kernel's own loads from a range in view what a program's faults would. It says whether that changed anything.
#[cold]
pub fn admit_loads(range: Range<usize>) -> bool {
    in_view().is_some_and(|space| space.unfold(&range))
}
