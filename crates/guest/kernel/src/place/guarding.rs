//! When guards are worth their cost. Only a run decides that, and whatever it decides, a name covers all that has no guard.
//!
//! To guard a page, meet the guard and lift it costs about five times as much as to hash the page. So once a space's guards have
//! proved dear, all of it is guarded only while its names come close together. Otherwise its digests show which blocks stay the same,
//! and only those get guards.

use crate::{mm::AddressSpace, prelude::*, sched};
use core::ops::Range;
use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

/// Names are close together if so many in a row have come within this much of the member's CPU time after the last.
const CLOSE_NAMES: u8 = 4;
const CLOSE_NS: u64 = 20_000_000;
/// Guards are dear if the faults at them have cost this much from one name to the next.
const DEAR_FAULTS_NS: u64 = 400_000;
/// Without guards, less is seen of what a loop changes, and a replay may trap in each round. A longer burst cannot risk that.
const LONGEST_UNGUARDED_NS: u64 = 10_000_000;
const BLOCK_BYTES: usize = 256 << 10;
/// A block that has been hashed in vain this often has cost as much as its guard would.
const VAIN_DIGESTS: u8 = 3;
/// About what guards would have added to the cost of a page that has changed.
const SPARED_PAGE_NS: u64 = 700;

/// What one space's names have shown.
#[derive(Default)]
pub struct History {
    /// When the last one was made, and how many in a row have been close.
    named_ns: Cell<Option<u64>>,
    close_names: Cell<u8>,
    are_guards_dear: Cell<bool>,
    /// The blocks that the last one covered, by their numbers.
    blocks: RefCell<BTreeMap<usize, Block>>,
    spared_ns: Cell<u64>,
}

#[derive(Clone, Copy)]
struct Block {
    digest: u64,
    /// How many digests in a row have found it as it was.
    vain_digests: u8,
}

impl History {
    /// Says whether a name that is begun now is to guard all of the space.
    fn begin_name(&self, used_ns: u64, faults_ns: u64) -> bool {
        self.spared_ns.take();
        let is_close = self.named_ns.get().is_some_and(|then_ns| sched::used_ns() < then_ns + CLOSE_NS);
        self.close_names.update(|count| if is_close { count.saturating_add(1) } else { 0 });
        self.are_guards_dear
            .update(|were| (were || faults_ns > DEAR_FAULTS_NS) && self.close_names.get() < CLOSE_NAMES);
        !self.are_guards_dear.get() || used_ns > LONGEST_UNGUARDED_NS
    }

    pub(super) fn end_name(&self) {
        self.named_ns.set(Some(sched::used_ns()));
    }

    /// Learns from the digest of each page of a name, and gives the ranges that have stayed the same for long enough.
    fn learn(&self, pages: &[usize], mut digests: &[u64]) -> RangeSet<usize> {
        let (old, mut still, mut changed_pages) = (self.blocks.take(), RangeSet::new(), 0);
        let blocks = pages.chunk_by(|one, other| one / BLOCK_BYTES == other / BLOCK_BYTES).map(|pages| {
            let number = pages[0] / BLOCK_BYTES;
            let digest = xxh3_64(digests.split_off(..pages.len()).expect("each page has one").as_bytes());
            let vain_digests = old.get(&number).filter(|it| it.digest == digest).map_or(0, |it| it.vain_digests + 1);
            match vain_digests {
                0 => changed_pages += pages.len() as u64,
                VAIN_DIGESTS => still.insert(block(number)),
                _ => {}
            }
            (number, Block { digest, vain_digests: vain_digests % VAIN_DIGESTS })
        });
        self.blocks.replace(blocks.collect());
        self.spared_ns.set(changed_pages * SPARED_PAGE_NS);
        still
    }
}

fn block(number: usize) -> Range<usize> {
    number * BLOCK_BYTES..(number + 1) * BLOCK_BYTES
}

/// Call it as a name is begun, in a burst that has used this much. Says whether to guard all of the running space.
pub(super) fn begin_name(used_ns: u64) -> bool {
    let space = AddressSpace::current();
    space.choices.history.begin_name(used_ns, space.guard_faults_ns())
}

/// Call it at a place whose name has laid no guards, with the digest of each of its pages.
pub(super) fn guard_what_is_still(space: &AddressSpace, pages: &[usize], digests: &[u64]) {
    space.guard_within(&space.choices.history.learn(pages, digests));
    space.choices.savings.forget();
}

/// What guards would have added to the cost of the running space's last name, if that has not been taken.
pub fn take_spared_ns() -> u64 {
    AddressSpace::current().choices.history.spared_ns.take()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_block_that_several_digests_in_a_row_found_the_same_is_still() {
        let (history, pages) = (History::default(), [0, PAGE, BLOCK_BYTES, 2 * BLOCK_BYTES + PAGE]);
        // The first block never changes, the second always does, and the third does once.
        let learn = |nth: u64| Vec::from_iter(history.learn(&pages, &[7, 7, nth, (nth >= 2).into()]));
        assert_eq!([0, 1, 2].map(learn).concat(), []);
        assert_eq!(history.spared_ns.get(), 2 * SPARED_PAGE_NS);
        assert_eq!([3, 4, 5].map(learn), [vec![block(0)], vec![], vec![block(2)]]);
    }
}
