//! Has the host put a busy process's heap in huge pages.

use super::AddressSpace;
use crate::{prelude::*, probe, sched};
use core::ops::Range;
use lockstep_platform::{
    map,
    meter::host_now_ns,
    pages::{self, HUGE_PAGE},
    timer::USUAL_TICK_NS,
};
use rangemap::RangeSet;

#[derive(Default)]
pub(super) struct HugePages {
    used_ns: Cell<u64>,
    due_ns: Cell<u64>,
    next: Cell<usize>,
    pub has_any: Cell<bool>,
}

pub fn block_at(address: usize) -> Range<usize> {
    address & !(HUGE_PAGE - 1)..(address | (HUGE_PAGE - 1)) + 1
}

fn blocks(range: &Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
    (range.start.next_multiple_of(HUGE_PAGE)..range.end & !(HUGE_PAGE - 1)).step_by(HUGE_PAGE).map(block_at)
}

impl AddressSpace {
    pub fn note_tick(&self) {
        probe::report();
        let state = &self.huge_pages;
        state.used_ns.update(|used| used + USUAL_TICK_NS);
        if probe::s(0) > 0 && state.used_ns.get() >= state.due_ns.get().max(probe::s(7) as u64 * 1_000_000) {
            sched::off_the_clock(|| {
                let began_ns = host_now_ns();
                let is_done = self.collapse_until(began_ns + 1_000_000);
                let took_ns = host_now_ns().saturating_sub(began_ns);
                probe::add("h_us", took_ns / 1000);
                let rest_ns = if is_done { (state.used_ns.get() / 4).min(100_000_000) } else { 0 };
                state.due_ns.set(state.used_ns.get() + took_ns * probe::s(1) as u64 + rest_ns);
            });
        }
    }

    fn collapse_until(&self, until_ns: u64) -> bool {
        let state = &self.huge_pages;
        let heaps = self.regions_where(|it| it.is_own_memory() && !it.wishes.grows_down && it.protection == 3);
        let mut heaps: RangeSet<_> = heaps.iter().map(|it| it.start..it.end).collect();
        heaps.remove(0..state.next.take().max(1));
        for heap in heaps.into_iter().filter(|heap| heap.len() >= HUGE_PAGE) {
            let small: RangeSet<_> = pages::small(heap.clone()).into_iter().collect();
            let touched: RangeSet<_> = small.iter().map(|run| block_at(run.start).start..block_at(run.end - 1).end).collect();
            for block in touched.iter().flat_map(|run| blocks(&super::census::common(run, &heap))) {
                let gaps: Vec<_> = small.gaps(&block).collect();
                let padding = gaps.iter().map(Range::len).sum::<usize>();
                if (HUGE_PAGE - padding) * 100 < HUGE_PAGE * probe::s(0) {
                    continue;
                }
                if self.census.may_share(&block) {
                    continue;
                }
                self.unguard(&block);
                if map::collapse(block.start, block.len()) {
                    probe::add("h_ok", 1);
                    probe::add("h_padkb", padding as u64 >> 10);
                    state.has_any.set(true);
                    self.census.note_padding(gaps);
                } else {
                    probe::add("h_bad", 1);
                }
                if host_now_ns() > until_ns {
                    state.next.set(block.end);
                    return false;
                }
            }
        }
        if probe::s(3) > 0 && state.used_ns.get() > 100_000_000 {
            if probe::s(3) & 1 > 0 { map::collapse(0x7ef0_0000_0000, 4 << 20); }
            if probe::s(3) > 1 {
                let bytes = (lockstep_platform::heap_bytes() + (1 << 20)).next_multiple_of(HUGE_PAGE);
                blocks(&(0x7ef0_0200_0000..0x7ef0_0200_0000 + bytes)).for_each(|it| _ = map::collapse(it.start, it.len()));
            }
        }
        if probe::s(5) > 0 && state.used_ns.get() > 100_000_000 {
            for region in self.regions_where(|it| !it.is_writable() && !it.shared && it.file.is_some()) {
                blocks(&region.backed()).filter(|it| !pages::small(it.clone()).is_empty()).for_each(|it| _ = map::collapse(it.start, it.len()));
            }
        }
        true
    }
}
