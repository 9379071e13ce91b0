//! How much memory a process uses.

use super::Process;
use crate::{
    cgroup::Cgroup,
    machine,
    mm::{Backing, Precision, Region},
    prelude::*,
    sched,
};
use alloc::collections::BTreeSet;

/// A sample stands for this much of its process's CPU time, in which it could touch a few MiB, and for this much cluster time.
const SAMPLE_CPU_NS: u64 = 2_000_000;
const SAMPLE_AGE_NS: u64 = 10_000_000_000;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    mapped_bytes: usize,
    resident_bytes: usize,
    cpu_ns: u64,
    at_ns: u64,
}

/// Which processes may share private pages through forks.
#[derive(Clone, Default)]
pub struct Lineage {
    /// The same for all that have run no new program since one of them forked.
    token: Rc<()>,
    /// What was resident when this one was forked.
    inherited_bytes: usize,
}

/// What some processes use together, oldest first. The host does not tell which pages are shared,
/// so those that one had from birth are taken to be shared still if a relative is there too.
pub fn total_bytes(processes: &[Rc<Process>], precision: Precision) -> u64 {
    let own_bytes = |(at, process): (usize, &Rc<Process>)| {
        let Lineage { token, inherited_bytes } = process.lineage.borrow().clone();
        let has_relative = processes[..at].iter().any(|other| Rc::ptr_eq(&other.lineage.borrow().token, &token));
        match has_relative {
            // A small share of the whole may be far more than its own part.
            true => process.measure_resident_bytes(Precision::Exact).saturating_sub(inherited_bytes) as u64,
            false => process.measure_resident_bytes(precision) as u64,
        }
    };
    let mut seen = BTreeSet::new();
    let mut is_new = |region: &Region| matches!(&region.backing, Backing::Shared(memory) if seen.insert((Rc::as_ptr(memory), region.offset)));
    let shared_bytes = processes.iter().filter_map(|process| process.space()).map(|space| {
        match space.regions_where(&mut is_new).as_slice() {
            [] => 0,
            regions => space.visit(|| regions.iter().map(Region::measure_resident_bytes).sum()),
        }
    });
    shared_bytes.sum::<usize>() as u64 + processes.iter().enumerate().map(own_bytes).sum::<u64>()
}

/// That of the figures which programs see. With free computing they must be the same on every host.
pub fn shown_precision() -> Precision {
    if machine::boot().free_computing { Precision::Exact } else { Precision::Rough }
}

impl Process {
    pub(super) fn lineage_of_child(&self, shares_memory: bool, group: &Cgroup) -> Lineage {
        let inherited_bytes = match shares_memory {
            true => usize::MAX,
            // Nothing limits the root, and measuring would slow every fork.
            false if group.is_root() => 0,
            false => self.measure_resident_bytes(Precision::Exact),
        };
        Lineage { inherited_bytes, ..self.lineage.borrow().clone() }
    }

    /// Its mapped and its resident bytes. Redis asks ten times a second, so an answer stands while little can have changed.
    pub fn recent_memory_bytes(&self) -> (usize, usize) {
        let Some(space) = self.space() else { return (0, 0) };
        let mapped_bytes = space.mapped_bytes();
        let (cpu_ns, at_ns) = (self.cpu_ns(), sched::clock::now());
        let stands = |old: &Sample| {
            let is_fresh = cpu_ns < old.cpu_ns + SAMPLE_CPU_NS && at_ns < old.at_ns + SAMPLE_AGE_NS;
            old.mapped_bytes == mapped_bytes && (is_fresh || cpu_ns == old.cpu_ns)
        };
        let take = || Sample { mapped_bytes, resident_bytes: self.resident_bytes(), cpu_ns, at_ns };
        let sample = self.memory_sample.get().filter(stands).unwrap_or_else(take);
        self.memory_sample.set(Some(sample));
        (mapped_bytes, sample.resident_bytes)
    }

    /// Its private memory that is in use, for a program to see.
    pub fn resident_bytes(&self) -> usize {
        let measure = || self.measure_resident_bytes(shown_precision()) as u64;
        let bytes = sched::measured(|| sched::off_the_clock(measure)) as usize;
        self.peak_bytes.update(|peak| peak.max(bytes));
        bytes
    }

    /// Leaves no trace, so that it may be asked at any time.
    pub fn measure_resident_bytes(&self, precision: Precision) -> usize {
        self.space().map_or(0, |space| space.private_bytes(precision))
    }

    /// The most resident bytes that any measurement has found, this one included.
    pub(super) fn peak_resident_bytes(&self) -> usize {
        self.recent_memory_bytes();
        self.peak_bytes.get()
    }
}
