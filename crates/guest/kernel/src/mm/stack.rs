//! A program's first stack. Linux grows it by faults. Here all that it may grow to is mapped at once, since only the pages
//! that are touched cost memory. The part that is not yet used counts against no limit, and goes if a limit
//! is lowered or other mappings need the room.

use super::{AddressSpace, Region, STACK_TOP, census, limits::end_of_gap, page_ceil, page_floor, region::Wishes};
use crate::{prelude::*, sched};
use core::ops::Range;
use lockstep_platform::pages::{self, State};
use rangemap::RangeSet;

const LEAST_BYTES: u64 = 256 << 10;
const MOST_BYTES: u64 = 1000 << 20;
/// What Linux maps below a new program's arguments.
const FIRST_BYTES: usize = 128 << 10;

/// A process's limits on its stack and on all its addresses. `u64::MAX` is none.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct StackLimits {
    pub stack_bytes: u64,
    pub address_bytes: u64,
}

impl StackLimits {
    /// The higher of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            stack_bytes: self.stack_bytes.max(other.stack_bytes),
            address_bytes: self.address_bytes.max(other.address_bytes),
        }
    }

    /// Where a stack may start while this much else is mapped.
    fn start_beside(self, other_bytes: usize) -> usize {
        let bytes = self.stack_bytes.min(page_floor(self.address_bytes as usize).saturating_sub(other_bytes) as u64);
        STACK_TOP - page_ceil(bytes.clamp(LEAST_BYTES, MOST_BYTES) as usize)
    }
}

fn piece(range: Range<usize>, protection: u32) -> Region {
    Region { wishes: Wishes { is_first_stack: true, ..Wishes::default() }, ..Region::anonymous(range, protection) }
}

impl AddressSpace {
    /// Maps it in a new program's space.
    pub fn map_stack(&self, limits: StackLimits, protection: u32) -> Result<()> {
        let range = limits.start_beside(0)..STACK_TOP;
        if !self.regions.borrow().is_free(&range) {
            return Err(Errno::EEXIST);
        }
        self.stack_limits.set(limits);
        self.unused_stack.replace(range.clone());
        self.install(piece(range, protection))
    }

    /// Call it once the program is mapped and its arguments are there.
    pub fn note_stack_pointer(&self, pointer: usize) {
        let start = self.unused_stack.borrow().start;
        self.unused_stack.replace(start..(page_floor(pointer) - FIRST_BYTES).max(start));
        self.fit_stack();
    }

    pub fn stack_limits(&self) -> StackLimits {
        self.stack_limits.get()
    }

    pub fn limit_stack(&self, limits: StackLimits) {
        self.stack_limits.set(limits);
        self.resize_stack();
    }

    /// Gives it what other mappings leave of the limit on addresses. It follows each call that changes their size.
    pub fn fit_stack(&self) {
        if self.stack_limits.get().address_bytes != u64::MAX {
            self.resize_stack();
        }
    }

    /// What has been used stays, and so does what a program has mapped in its way.
    fn resize_stack(&self) {
        let old = self.unused_stack.borrow().start;
        let Some(top) = self.region_at(STACK_TOP - 1) else { return };
        let other_bytes =
            self.regions.borrow().bytes() - self.stack_in(&(old..STACK_TOP)).map(|it| it.bytes()).sum::<usize>();
        let wanted = self.stack_limits.get().start_beside(other_bytes);
        let start = if wanted < old { wanted.max(self.lowest_start_below(old)).min(old) } else { wanted };
        if start == old {
            return;
        }
        let resize = || {
            if start < old {
                return self.install(piece(start..old, top.protection)).map(|()| start);
            }
            self.measure_stack();
            let start = start.min(self.unused_stack.borrow().end);
            let mut parts = self.stack_in(&(old..start)).filter(Region::is_own_memory);
            parts.try_for_each(|part| self.unmap(part.start..part.end)).map(|()| start)
        };
        self.unused_stack.borrow_mut().start = sched::off_the_clock(|| self.visit(resize)).unwrap_or(old);
    }

    /// How far the next mapping down lets it grow.
    fn lowest_start_below(&self, start: usize) -> usize {
        start.checked_sub(1).and_then(|below| self.regions.borrow().around(below).1.map(end_of_gap)).unwrap_or(0)
    }

    /// Its parts in a range.
    fn stack_in(&self, range: &Range<usize>) -> impl Iterator<Item = Region> + use<> {
        self.within(range).into_iter().filter(|part| part.wishes.is_first_stack)
    }

    /// Learns how deep it has been.
    pub fn measure_stack(&self) {
        self.unused_stack.borrow_mut().end = sched::off_the_clock(|| self.visit(|| self.untouched_stack().end));
    }

    /// What lies below the deepest page of the stack in view that has been touched. As on Linux, a load counts as a store does.
    pub(super) fn untouched_stack(&self) -> Range<usize> {
        self.census.forget_count_if_copied();
        let (unused, mut deepest) = (self.unused_stack.borrow().clone(), None);
        for part in census::parts_to_list(unused.clone()).unwrap_or_default() {
            pages::list(part, |run, state| deepest = deepest.or((state != State::Absent).then_some(run.start)));
        }
        unused.start..deepest.unwrap_or(unused.end)
    }

    /// Makes such a range untouched again.
    pub(super) fn forget_stack(&self, range: &Range<usize>) {
        self.stack_in(range).for_each(|part| self.discard(&part).expect("it is mapped"));
    }

    /// Reads whole pages in view, of which the program may not have touched all. The stack seems no deeper for that.
    pub(super) fn read_unnoticed(&self, run: &Range<usize>) -> Result<Vec<u8>> {
        self.census.forget_count_if_copied();
        let (mut bytes, mut untouched) = (vec![0; run.len()], RangeSet::new());
        for part in self.stack_in(&census::common(run, &self.unused_stack.borrow())) {
            pages::list(part.start..part.end, |run, state| untouched.extend((state == State::Absent).then_some(run)));
        }
        for part in untouched.gaps(run) {
            Addr::new(part.start).read_slice(&mut bytes[part.start - run.start..part.end - run.start])?;
        }
        Ok(bytes)
    }

    /// How much of it is mapped, and was unused when last measured.
    pub(super) fn unused_stack_bytes(&self) -> usize {
        self.stack_in(&self.unused_stack.borrow()).map(|part| part.bytes()).sum()
    }
}
