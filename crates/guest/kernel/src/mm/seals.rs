//! Lets generated code run while the kernel has the [counter](super::counter).
//!
//! A *sealed* page has been searched, has not even the bytes of a reader, and cannot be written on the host through any mapping.
//! So it may run with no trap. A store breaks the seal, and the page is searched again before it next runs. No program can tell.

use super::{AddressSpace, Backing, Extent, Region, census::common, patch, view};
use crate::prelude::*;
use core::ops::Range;
use linux_raw_sys::general::{PROT_EXEC, PROT_READ};
use lockstep_elf::counter::{RDTSCP, may_have_reader};
use lockstep_platform::counter;

/// How far a reader can reach into the next page.
const REACH_BYTES: usize = RDTSCP.len() - 1;

impl Region {
    /// Whether the kernel hears of all stores to its pages that it wants to, and can read them unseen.
    fn can_be_sealed(&self) -> bool {
        !(matches!(self.backing, Backing::Shared(_)) || self.wishes.is_first_stack || self.wishes.grows_down)
    }
}

impl AddressSpace {
    /// Seals what it can of some generated code, and says whether that was all. The caller must then protect it anew.
    pub(super) fn seal(&self, part: &Region) -> bool {
        let pages = (part.start..part.end).step_by(PAGE);
        let is_whole = part.can_be_sealed() && pages.filter(|page| !self.seal_page(*page)).count() == 0;
        if let Backing::File(extent) = &part.backing {
            extent.seal(part.offsets());
        }
        is_whole
    }

    fn seal_page(&self, page: usize) -> bool {
        let is_sealed = |page: usize| self.generated.sealed.borrow().contains(&page);
        if is_sealed(page) {
            return true;
        }
        // A reader that lies across two pages is found with the later one to be sealed.
        let reach = |neighbour: usize| if is_sealed(neighbour) { REACH_BYTES } else { 0 };
        let (start, end) = (page - reach(page - PAGE), page + PAGE + reach(page + PAGE));
        let is_clear = self.generated.has_room_for_seals()
            && !patch::is_in_stub(self, page)
            && Addr::new(start).read_vec(end - start).is_ok_and(|code| !may_have_reader(&code));
        self.generated.sealed.borrow_mut().extend(is_clear.then_some(page..page + PAGE));
        is_clear
    }

    /// Call it before a range in view may change. It says whether any of it was sealed.
    #[inline]
    pub(super) fn break_seals(&self, range: &Range<usize>) -> bool {
        !self.generated.sealed.borrow().is_empty() && !range.is_empty() && self.break_some_seals(range)
    }

    #[cold]
    fn break_some_seals(&self, range: &Range<usize>) -> bool {
        let runs: Vec<_> = self.generated.sealed.borrow().overlapping(range).map(|run| common(run, range)).collect();
        self.generated.sealed.borrow_mut().remove(range.clone());
        for part in runs.iter().flat_map(|run| self.within(run)) {
            if part.is_generated_code() && self.generated.closes_at_store() {
                self.search_open_code(&(part.start..part.end));
                self.generated.close_for_store(part.start..part.end);
            } else {
                self.counter.note_broken_seal();
            }
            if counter::is_lifted() { self.keep_from_running(part) } else { self.protect_anew(&part) }
        }
        !runs.is_empty()
    }

    /// Until it is next protected anew.
    pub(super) fn keep_from_running(&self, part: Region) {
        let protection = part.protection & !PROT_EXEC | PROT_READ;
        self.protect_anew(&Region { protection, ..part });
    }
}

impl Extent {
    /// Makes each store to some pages a fault, until their seals are broken.
    fn seal(self: &Rc<Self>, offsets: Range<u64>) {
        let refuse_stores = |space: &AddressSpace, part: Region| {
            if part.shared && part.is_writable() {
                space.visit(|| space.protect_anew(&part));
            }
            Ok(())
        };
        view::for_each_mapping(self, &offsets, refuse_stores).expect("that cannot fail");
        self.sealed.borrow_mut().insert(offsets);
    }

    /// Call it before these bytes may change.
    #[inline]
    pub(super) fn break_seals(self: &Rc<Self>, offsets: &Range<u64>) -> Result<()> {
        if !self.sealed.borrow().overlaps(offsets) {
            return Ok(());
        }
        let pages = super::pages_around(offsets);
        self.sealed.borrow_mut().remove(pages.clone());
        view::for_each_mapping(self, &pages, |space, part| {
            if part.is_generated_code() {
                space.visit(|| space.break_seals(&(part.start..part.end)));
            }
            Ok(())
        })
    }
}
