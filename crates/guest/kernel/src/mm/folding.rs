//! More mappings than the host allows a process.
//!
//! A space that has nearly that many is *folded* now and then: neighbours become one host mapping with no access, which
//! keeps their private pages. A fault unfolds one region again. No program can tell.

use super::protection::{Access, allow_only};
use super::{AddressSpace, Backing, Region, region::Regions, view};
use crate::{prelude::*, sched};
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};
use lockstep_platform::map::{self, Pages};

const FOLDED_FROM_PIECES: usize = 60_000;
/// A little under the host's default limit, which also counts the kernel's own mappings.
const MOST_HOST_PIECES: usize = 64_000;
/// Folding copies pages, so a longer region that may have some is left alone.
const LONGEST_COPIED_BYTES: usize = 1 << 20;
/// Past this many pieces, regions of every kind are folded, but for this many of the longest.
const MOST_CHEAP_PIECES: usize = 62_000;
const SPARED_REGIONS: usize = 1000;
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
    /// Others cost more to fold or to unfold, so they are left alone for as long as the host has room.
    fn is_cheap_to_fold(&self, region: &Region) -> bool {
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

    /// Runs `work` with a range in no fold, so that what it does there on the host lasts.
    pub fn sparing<T>(&self, range: &Range<usize>, work: impl FnOnce() -> T) -> T {
        self.spared.borrow_mut().push(range.clone());
        self.unfold(range);
        let outcome = work();
        self.spared.borrow_mut().pop();
        outcome
    }

    /// The most host mappings that it has beyond one for each region, but for those of guards.
    pub(super) fn extra_pieces(&self) -> usize {
        2 * (self.cuts.borrow().len()
            + self.openings.get() as usize
            + self.generated.cuts()
            + self.moved_runs.get()
            + self.absent.borrow().len())
    }

    /// How many changes the host surely has room for.
    pub(super) fn changes_left(&self) -> usize {
        let unfolded = || MOST_HOST_PIECES.saturating_sub(self.regions.borrow().count() + self.extra_pieces()) / 2;
        self.folds.get().map_or_else(unfolded, |folds| folds.changes_left)
    }

    /// Counts changes for which no room was made.
    pub(super) fn note_changes(&self, count: usize) {
        self.folds.set(self.folds.get().map(|it| Folds { changes_left: it.changes_left.saturating_sub(count), ..it }));
    }

    /// Call it before each change of a mapping, while the record agrees with the host.
    #[inline]
    pub(super) fn make_room_on_host(&self) {
        match self.folds.get() {
            _ if self.needs_no_folds() => {}
            Some(folds) if folds.changes_left > 0 => self.note_changes(1),
            _ => sched::off_the_clock(|| self.fold_all()),
        }
    }

    pub(super) fn needs_no_folds(&self) -> bool {
        self.folds.get().is_none() && self.regions.borrow().count() + self.extra_pieces() < FOLDED_FROM_PIECES
    }

    #[cold]
    fn fold_all(&self) {
        self.fold_each(|regions, span| self.fold(regions, span).expect("what was mapped can be mapped again"));
        self.guard_watched();
    }

    /// What its host process is to map when it is rebuilt from a snapshot. A fold is one region with no access.
    /// Afterwards the record no longer agrees with the present process.
    pub(super) fn regions_for_rebuilding(&self) -> Regions {
        let mut regions = self.regions.borrow().clone();
        if self.folds.get().is_some() {
            self.unguard(&(0..usize::MAX));
            self.folded_views.take();
            self.fold_each(|_, span| {
                let _folded = regions.remove(&span);
                regions.insert(Region::anonymous(span, PROT_NONE));
            });
        }
        regions
    }

    /// Chooses the folds, and records them.
    fn fold_each(&self, mut fold: impl FnMut(&[Region], Range<usize>)) {
        self.unguard(&(0..usize::MAX));
        let (regions, spared) = (self.regions(), self.spared.borrow().clone());
        let folds_of = |may_fold: &dyn Fn(&Region) -> bool| -> Vec<_> {
            let is_spared = |span: Range<usize>| spared.iter().any(|it| it.start < span.end && span.start < it.end);
            let runs =
                regions.chunk_by(|one, other| may_fold(one) && may_fold(other) && !is_spared(one.start..other.end));
            runs.flat_map(|run| run.chunks(REGIONS_IN_A_FOLD)).collect()
        };
        let mut folds = folds_of(&|region| self.is_cheap_to_fold(region));
        if folds.len() + self.extra_pieces() >= MOST_CHEAP_PIECES && regions.len() > SPARED_REGIONS {
            let mut lengths: Vec<_> = regions.iter().map(Region::bytes).collect();
            let longest_bytes = *lengths.select_nth_unstable(regions.len() - SPARED_REGIONS).1;
            folds = folds_of(&|region| self.is_cheap_to_fold(region) || region.bytes() <= longest_bytes);
            self.note_written_before_fold();
        }
        for neighbours in &folds {
            if let [first, .., last] = neighbours {
                fold(neighbours, first.start..last.end);
                let views = neighbours.iter().filter(|it| !matches!(it.backing, Backing::Zero));
                self.folded_views.borrow_mut().extend(views.map(|it| it.start..it.end));
                self.cuts.borrow_mut().remove(first.start..last.end);
            }
        }
        let pieces = folds.len() + self.extra_pieces();
        let changes_left = (MOST_HOST_PIECES.saturating_sub(pieces) / 2).max(LEAST_CHANGES_BETWEEN_FOLDS);
        self.folds.set(Some(Folds { pieces, changes_left }));
    }

    /// The gaps between the regions become part of it.
    fn fold(&self, regions: &[Region], span: Range<usize>) -> Result<()> {
        let opened = regions.iter().filter(|it| it.borrows || self.census.has_opened(&(it.start..it.end)));
        let copies = opened.map(|it| self.copy_own_pages(it.start..it.end)).collect::<Result<Vec<_>>>()?;
        let copies: Vec<_> = copies.into_iter().flatten().collect();
        map::map(
            span.start,
            span.len(),
            if copies.is_empty() { PROT_NONE } else { PROT_READ | PROT_WRITE },
            Pages::Zero,
        )?;
        copies.iter().try_for_each(|(page, bytes)| Addr::new(*page).write_slice(bytes))?;
        allow_only(span, Access::None)
    }

    /// Unfolds the regions that a range touches. It says whether any may have been folded.
    pub(super) fn unfold(&self, range: &Range<usize>) -> bool {
        if self.folds.get().is_none() {
            return false;
        }
        let mut regions: Vec<_> = self.within(range).iter().filter_map(|part| self.region_at(part.start)).collect();
        regions.retain(|region| matches!(region.backing, Backing::Zero) || self.is_folded_view(region));
        regions.iter().for_each(|_| self.make_room_on_host());
        // Making room may have folded the others.
        let had_views = self.unfold_views(range);
        for region in regions.iter().filter(|it| matches!(it.backing, Backing::Zero)) {
            self.unguard(&(region.start..region.end));
            self.protect_on_host(&(region.start..region.end), region.protection);
        }
        had_views || !regions.is_empty()
    }

    pub(super) fn is_folded_view(&self, region: &Region) -> bool {
        self.folded_views.borrow().overlaps(&(region.start..region.end))
    }

    /// Unfolds those that are not private and anonymous, and says whether there were any. Call it before changing their
    /// protection on the host, which would show the fold's pages. It folds nothing, so it is safe in the middle of a change.
    pub(super) fn unfold_views(&self, range: &Range<usize>) -> bool {
        if range.is_empty() || !self.folded_views.borrow().overlaps(range) {
            return false;
        }
        let wholes = self.within(range).into_iter().filter_map(|part| self.region_at(part.start));
        let runs_in = |it: Region| -> Vec<_> {
            self.folded_views.borrow().overlapping(it.start..it.end).map(|run| it.clipped(run)).collect()
        };
        for part in wholes.flat_map(runs_in) {
            self.note_changes(1);
            let unfolded = match &part.backing {
                Backing::File(extent) if part.borrows => {
                    view::present_around_copies(self, extent, &part, None).map(drop)
                }
                _ => self.map_on_host(&part),
            };
            unfolded.expect("what was mapped can be mapped again");
        }
        true
    }

    /// A range is to be mapped anew on the host, or not at all.
    pub(super) fn note_unfolded(&self, range: &Range<usize>) {
        if !range.is_empty() {
            self.cuts.borrow_mut().remove(range.clone());
            self.folded_views.borrow_mut().remove(range.clone());
            self.writes.forget_folded(range);
        }
    }
}
