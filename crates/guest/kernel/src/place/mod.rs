//! Places in a burst, named by the program's state, so that a replay can stop where its run was preempted.
//!
//! A place is an instruction, the registers, and a digest of every page that the burst may have written. Two visits that
//! agree in all that have the same whole state, so it does not matter at which of them a replay stops. Less than that is
//! not enough: an inner loop repeats its registers and its stack, while the outer one counts somewhere on the heap.
//! Only a [`Counted`] place and a [`FirstStore`] can do without the digest.

mod choosing;
mod comparator;
mod cost;
mod counted;
mod delay;
mod first_store;
mod go_select;
mod guarding;
mod naming;
mod operands;
mod program;
mod seeking;
mod shadow;
mod site;
mod spin;
mod stepping;

pub use choosing::{Choices, Recount, count_soon, counts_too_often, recount, take_recounts};
pub use cost::{DEAR_NS, cost_ns, lie_in_wait, saving_ns};
pub use counted::{Counted, restart_count};
pub use first_store::FirstStore;
pub use go_select::find_select_spin;
pub use guarding::take_spared_ns;
pub use naming::{name, name_once, name_soon, watched_ns};
pub use operands::Span;
pub use program::Program;
pub use seeking::{Passed, seek};
pub use site::{JUMP_BYTES, Site, code_at, decode};
pub use spin::{Spin, find_spin};
pub use stepping::with_saving;

use crate::prelude::*;
use core::ops::Range;
use lockstep_platform::user::read_in_place;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Serialize, Deserialize)]
pub struct Place {
    site: site::Site,
    registers: program::Snapshot,
    /// Values that change from one round to the next. They only make the search cheap.
    probes: Vec<comparator::Probe>,
    memory: Memory,
    onward: Onward,
}

/// How far past its site a thread is left.
#[derive(Default, Serialize, Deserialize)]
struct Onward {
    steps: u8,
    /// Models differ in those that an instruction leaves undefined.
    flags: u64,
}

impl Place {
    /// Whether a run could have named it, in a space where this many pages can be written. A recording is anyone's file.
    fn is_sound(&self, writable_pages: usize) -> bool {
        let add = |(end, count): (usize, usize), &(passed, taken): &(usize, usize)| {
            Some((end.checked_add(passed)?.checked_add(taken)?, count + taken))
        };
        let pages = self.memory.runs.iter().try_fold((0, 0), add);
        pages.is_some_and(|(end, count)| end <= usize::MAX / PAGE && count <= writable_pages)
            && self.site.is_sound()
            && self.probes.iter().all(comparator::Probe::is_sound)
    }
}

/// Where a thread was stopped with no digest. This only checks a replay.
#[derive(Serialize, Deserialize)]
struct Arrival {
    rip: usize,
    registers: program::Snapshot,
}

impl Arrival {
    fn of(program: Program) -> Self {
        Self { rip: program.rip(), registers: program.snapshot() }
    }

    /// Models differ in the flags that an instruction leaves undefined. So those are set, and not compared.
    fn confirm(&self, program: Program) -> bool {
        program.stand_at(program.rip(), self.registers.flags);
        (program.rip(), program.snapshot()) == (self.rip, self.registers)
    }
}

/// A digest of some pages.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Memory {
    /// Counts of pages: those passed over, and then those taken.
    runs: Vec<(usize, usize)>,
    /// A short digest of each group of pages, by which most wrong visits are refused at little cost.
    groups: Vec<[u8; 2]>,
    digest: [u8; 8],
}

impl Memory {
    /// `runs` are in order, and do not overlap. It gives the digest of each of its pages too.
    fn of(runs: impl Iterator<Item = Range<usize>>) -> (Self, Vec<u64>) {
        let mut end = 0;
        let counts = |run: Range<usize>| ((run.start - core::mem::replace(&mut end, run.end)) / PAGE, run.len() / PAGE);
        let mut memory = Self { runs: runs.map(counts).collect(), groups: Vec::new(), digest: [0; 8] };
        let each = Vec::from_iter(page_digests(&memory.pages()));
        let digests: Vec<_> = groups(&each).map(|group| chained(group.iter().copied())).collect();
        memory.groups = digests.iter().copied().map(shortened).collect();
        memory.digest = xxh3_64(digests.as_bytes()).to_le_bytes();
        (memory, each)
    }

    fn bytes(&self) -> usize {
        self.runs.iter().map(|(_, taken)| taken * PAGE).sum()
    }

    fn pages(&self) -> Vec<usize> {
        let mut end = 0;
        let addresses = |&(passed, taken): &(usize, usize)| {
            end += (passed + taken) * PAGE;
            (end - taken * PAGE..end).step_by(PAGE)
        };
        self.runs.iter().flat_map(addresses).collect()
    }

    /// How many groups of its `pages` hold something else now, counting up to `most`. If fewer do, the digest is that of all.
    /// It begins at the `suspect` group, and leaves that at one that differs.
    fn differences(&self, pages: &[usize], most: usize, suspect: &mut usize) -> (usize, u64) {
        let (count, mut digests, mut found) = (self.groups.len(), vec![0; self.groups.len()], 0);
        for nth in (*suspect..count).chain(0..*suspect) {
            digests[nth] = groups(pages).nth(nth).map_or(0, |group| chained(page_digests(group)));
            if shortened(digests[nth]) != self.groups[nth] {
                (*suspect, found) = (nth, found + 1);
                if found == most {
                    break;
                }
            }
        }
        let digest = xxh3_64(digests.as_bytes());
        (found.max((digest.to_le_bytes() != self.digest).into()), digest)
    }
}

fn groups<T>(pages: &[T]) -> core::slice::Chunks<'_, T> {
    pages.chunks(pages.len().div_ceil(256).max(1))
}

fn shortened(digest: u64) -> [u8; 2] {
    (digest as u16).to_le_bytes()
}

fn chained(digests: impl Iterator<Item = u64>) -> u64 {
    digests.fold(0, |so_far, digest| xxh3_64([so_far, digest].as_bytes()))
}

fn page_digests(pages: &[usize]) -> impl Iterator<Item = u64> {
    pages.iter().map(|&page| {
        // A stack may not have grown this far yet.
        let by_copy = |_| Addr::new(page).read_vec(PAGE).map_or(0, |bytes| xxh3_64(&bytes));
        read_in_place(page, |bytes| xxh3_64(bytes)).unwrap_or_else(by_copy)
    })
}

#[cfg(test)]
mod tests {
    use super::{comparator::Probe, *};

    #[test]
    fn a_place_that_no_run_names_is_unsound() {
        let is_sound = |damage: fn(&mut Place)| {
            let (site, _) = site::Site::new(PAGE, &[0x90; 8]).unwrap();
            let memory = Memory { runs: vec![(9, 2), (1, 1)], groups: Vec::new(), digest: [0; 8] };
            let probes = vec![Probe::Register(15), Probe::Lane { nth: 63, value: 0 }];
            let mut place = Place { site, registers: Default::default(), probes, memory, onward: Onward::default() };
            damage(&mut place);
            place.is_sound(3)
        };
        assert!(is_sound(|_| {}));
        assert!(!is_sound(|place| place.probes.push(Probe::Register(16))));
        assert!(!is_sound(|place| place.probes.push(Probe::Lane { nth: 64, value: 0 })));
        assert!(!is_sound(|place| place.probes.push(Probe::Sum { address: PAGE, words: 0, value: [0; 8] })));
        assert!(!is_sound(|place| place.site.code.truncate(4)));
        assert!(!is_sound(|place| place.site.address = 2 * PAGE - 4));
        assert!(!is_sound(|place| place.memory.runs.push((0, 1))));
        assert!(!is_sound(|place| place.memory.runs.push((usize::MAX, 0))));
    }
}
