//! A program's first stack. Linux grows it by faults. Here all that it may grow to is mapped at once, since only the pages
//! that are touched cost memory. The part that is not yet used counts against no limit, and goes if a limit is lowered.

use super::{AddressSpace, Region, STACK_TOP, census, page_ceil, page_floor};
use crate::{prelude::*, sched};
use core::ops::Range;
use lockstep_platform::pages::{self, State};

const LEAST_BYTES: u64 = 256 << 10;
const MOST_BYTES: u64 = 1000 << 20;
/// What Linux maps below a new program's arguments.
const FIRST_BYTES: usize = 128 << 10;

fn start_for(limit: u64) -> usize {
    STACK_TOP - page_ceil(limit.clamp(LEAST_BYTES, MOST_BYTES) as usize)
}

impl AddressSpace {
    /// Maps it in an empty space.
    pub fn map_stack(&self, limit: u64, protection: u32) -> Result<()> {
        let start = start_for(limit);
        self.check_free(&(start..STACK_TOP))?;
        self.unused_stack.replace(start..STACK_TOP);
        self.install(Region::anonymous(start..STACK_TOP, protection))
    }

    /// Call it once the arguments are there.
    pub fn note_stack_pointer(&self, pointer: usize) {
        let unused = &mut *self.unused_stack.borrow_mut();
        unused.end = (page_floor(pointer) - FIRST_BYTES).max(unused.start);
    }

    /// Follows a change of its limit, unless the room below it is taken. What has been used stays.
    pub fn resize_stack(&self, limit: u64) {
        let (old, wanted) = (self.unused_stack.borrow().start, start_for(limit));
        let Some(top) = self.region_at(STACK_TOP - 1).filter(|_| wanted != old) else { return };
        let resized = self.visit(|| {
            if wanted < old {
                self.check_free(&(wanted..old))?;
                return self.install(Region::anonymous(wanted..old, top.protection)).map(|()| wanted);
            }
            self.measure_stack();
            let start = wanted.min(self.unused_stack.borrow().end);
            let parts = self.within(&(old..start)).into_iter();
            parts.filter(Region::is_own_memory).try_for_each(|part| self.unmap(part.start..part.end)).map(|()| start)
        });
        self.unused_stack.borrow_mut().start = resized.unwrap_or(old);
    }

    fn check_free(&self, range: &Range<usize>) -> Result<()> {
        if self.regions.borrow().is_free(range) { Ok(()) } else { Err(Errno::EEXIST) }
    }

    /// Learns how deep it has been. Pages that were only read do not count, since the kernel's own loads differ in a replay.
    pub fn measure_stack(&self) {
        let unused = self.unused_stack.borrow().clone();
        let deepest = || {
            let mut present = Vec::new();
            for part in census::parts_to_list(unused.clone()).unwrap_or_default() {
                pages::list(part, |run, state| present.extend((state != State::Absent).then_some((run, state))));
            }
            let mut pages =
                present.into_iter().flat_map(|(run, state)| run.step_by(PAGE).map(move |page| (page, state)));
            pages.find(|&(page, state)| self.was_written(page, state) == Ok(true)).map_or(unused.end, |(page, _)| page)
        };
        self.unused_stack.borrow_mut().end = sched::off_the_clock(|| self.visit(deepest));
    }

    /// How much of it is mapped, and was unused when last measured.
    pub(super) fn unused_stack_bytes(&self) -> usize {
        self.within(&self.unused_stack.borrow()).iter().map(Region::bytes).sum()
    }
}
