//! A trial: busy processes get huge pages. The days of `--date` past 2027-01-05 are switches.

use super::{AddressSpace, Backing};
use crate::probe;
use core::ops::Range;
use linux_raw_sys::general::PROT_NONE;
use lockstep_platform::{
    map,
    pages::{self, State},
};

const HUGE: usize = 2 << 20;

fn blocks(range: &Range<usize>) -> impl Iterator<Item = usize> + use<> {
    (range.start.next_multiple_of(HUGE)..range.end & !(HUGE - 1)).step_by(HUGE)
}

impl AddressSpace {
    pub fn note_tick(&self) {
        self.ticks.update(|it| it + 1);
        if self.ticks.get() % 48 == 16 && probe::on(8 | 16 | 32) {
            crate::sched::off_the_clock(|| self.collapse());
        }
    }

    fn collapse(&self) {
        if probe::on(8) {
            if self.choices.most_waits_succeed() {
                self.unguard(&(0..usize::MAX));
            }
            for region in self.regions_where(|it| it.is_own_memory() && (HUGE..1 << 30).contains(&it.bytes())) {
                let mut own = rangemap::RangeSet::new();
                pages::list(region.start..region.end, |run, state| {
                    own.extend((state == State::Exclusive).then_some(run))
                });
                for block in blocks(&(region.start..region.end)) {
                    if own.gaps(&(block..block + HUGE)).map(|it| it.len()).sum::<usize>() <= HUGE / 4 {
                        map::collapse(block);
                    }
                }
            }
        }
        if probe::on(16) && self.ticks.get() == 64 {
            let is_text = |it: &super::Region| {
                matches!(it.backing, Backing::File(_)) && !it.is_writable() && !it.shared && it.protection != PROT_NONE
            };
            self.regions_where(is_text).iter().flat_map(|it| blocks(&it.backed())).for_each(map::collapse);
        }
        if probe::on(32) {
            let image = 0x7ef0_0000_0000;
            map::collapse(image);
            blocks(&(image + (32 << 20)..image + (34 << 20) + lockstep_platform::heap_bytes())).for_each(map::collapse);
        }
    }
}
