//! Pages that can outlive the process that took them. Each counts against the group that took it, until it is freed.

use super::Cgroup;
use crate::{cgroup, mm::overlap, prelude::*, process};
use core::ops::Range;
use rangemap::RangeMap;

/// The groups whose files have given pages back. That can happen under any borrow, so they are measured after the call.
static SHRUNK: Global<RefCell<Vec<Weak<Cgroup>>>> = Global::new(RefCell::new(Vec::new()));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Those of a file in memory. The member has a cap of their own for them, so they count only against other groups' limits.
    File,
    /// Anonymous shared memory.
    Shared,
}

#[derive(Clone)]
struct Owner(Rc<Cgroup>);

impl PartialEq for Owner {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Owner {}

/// The pages that one file or shared memory has, by offset.
pub struct Charge {
    kind: Kind,
    owners: RefCell<RangeMap<u64, Owner>>,
}

fn len(range: &Range<u64>) -> u64 {
    range.end - range.start
}

pub fn running_group() -> Rc<Cgroup> {
    process::try_current().map_or_else(cgroup::root, |thread| thread.process.cgroup())
}

impl Charge {
    pub fn new(kind: Kind) -> Self {
        Self { kind, owners: RefCell::default() }
    }

    /// The parts of a range that it lacks.
    pub fn gaps(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        if pages.is_empty() { Vec::new() } else { self.owners.borrow().gaps(pages).collect() }
    }

    pub fn missing_bytes(&self, pages: &Range<u64>) -> u64 {
        self.gaps(pages).iter().map(len).sum()
    }

    /// Where to stop giving pages ahead of those that are needed. Whoever needs no new page gets none, so that it is not killed for them.
    pub fn end_ahead(&self, needed: &Range<u64>, most_end: u64) -> u64 {
        let first_gap = || self.gaps(&(needed.end..most_end)).first().map(|gap| gap.start);
        (self.missing_bytes(needed) == 0).then(first_gap).flatten().unwrap_or(most_end)
    }

    /// The parts of a range that it has.
    pub fn runs(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        self.owners.borrow().overlapping(pages).map(|(run, _)| overlap(run, pages)).collect()
    }

    /// What of it counts against a group.
    pub(super) fn bytes_in(&self, group: &Cgroup) -> u64 {
        self.owners.borrow().iter().filter(|(_, owner)| group.contains(&owner.0)).map(|(run, _)| len(run)).sum()
    }

    /// Charges the running thread's group with the pages of a range that are new. [`make_room`](super::make_room) comes first.
    pub fn add(&self, pages: &Range<u64>) {
        self.add_to(&running_group(), pages);
    }

    pub fn add_to(&self, group: &Rc<Cgroup>, pages: &Range<u64>) {
        for gap in self.gaps(pages) {
            super::Leeway::end_all();
            for Cgroup { memory, .. } in group.ancestry() {
                memory.charged(self.kind).update(|total| total + len(&gap));
                memory.most_file_bytes.update(|most| most.max(memory.file_bytes.get()));
            }
            self.owners.borrow_mut().insert(gap, Owner(group.clone()));
        }
    }

    pub fn remove(&self, pages: &Range<u64>) {
        if pages.is_empty() {
            return;
        }
        for (run, Owner(group)) in self.owners.borrow().overlapping(pages) {
            let bytes = len(&overlap(run, pages));
            if self.kind == Kind::File && group.is_accounted() && group.memory.peak.note_release(bytes) {
                SHRUNK.borrow_mut().push(Rc::downgrade(group));
            }
            group.ancestry().for_each(|above| above.memory.charged(self.kind).update(|total| total - bytes));
        }
        self.owners.borrow_mut().remove(pages.clone());
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.remove(&(0..u64::MAX));
    }
}

/// Call it after each system call.
#[inline]
pub fn measure_shrunk_groups() {
    if !SHRUNK.borrow().is_empty() {
        SHRUNK.take().iter().filter_map(Weak::upgrade).for_each(|group| group.measure_peaks());
    }
}
