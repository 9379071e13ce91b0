//! How much memory a process uses.

use super::Process;
use crate::{
    cgroup::Cgroup,
    mm::{Backing, Region},
    prelude::*,
    sched,
    user::Sink,
};
use alloc::collections::BTreeSet;
use linux_raw_sys::general::PROT_WRITE;
use lockstep_platform::map;

/// Of a longer mapping, only this much at each end is measured. Sanitizers map terabytes, which would take seconds.
const MEASURED_END_BYTES: usize = 16 << 30;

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
pub fn total_bytes(processes: &[Rc<Process>]) -> u64 {
    let own_bytes = |(at, process): (usize, &Rc<Process>)| {
        let Lineage { token, inherited_bytes } = process.lineage.borrow().clone();
        let has_relative = processes[..at].iter().any(|other| Rc::ptr_eq(&other.lineage.borrow().token, &token));
        process.measure_resident_bytes().saturating_sub(if has_relative { inherited_bytes } else { 0 }) as u64
    };
    let mut seen = BTreeSet::new();
    let shared_bytes = processes.iter().map(|process| {
        process.measure(|region| matches!(&region.backing, Backing::Shared(memory) if seen.insert((Rc::as_ptr(memory), region.offset))))
    });
    shared_bytes.sum::<usize>() as u64 + processes.iter().enumerate().map(own_bytes).sum::<u64>()
}

impl Process {
    pub(super) fn lineage_of_child(&self, shares_memory: bool, group: &Cgroup) -> Lineage {
        let inherited_bytes = match shares_memory {
            true => usize::MAX,
            // Nothing limits the root, and measuring would slow every fork.
            false if group.is_root() => 0,
            false => self.measure_resident_bytes(),
        };
        Lineage { inherited_bytes, ..self.lineage.borrow().clone() }
    }

    /// Its mapped and its resident bytes. Redis asks ten times a second, so an answer stands for 20 ms of CPU time.
    pub fn recent_memory_bytes(&self) -> (usize, usize) {
        let Some(space) = self.space() else { return (0, 0) };
        if self.cpu_ns() >= self.memory_sample.get().1 {
            let mapped = space.regions().iter().map(|region| region.end - region.start).sum();
            self.memory_sample.set(((mapped, self.resident_bytes()), self.cpu_ns() + 20_000_000));
        }
        self.memory_sample.get().0
    }

    /// Its private memory that is in use, for a program to see.
    pub fn resident_bytes(&self) -> usize {
        let bytes = sched::measured(|| self.measure_resident_bytes() as u64) as usize;
        self.peak_bytes.update(|peak| peak.max(bytes));
        bytes
    }

    /// Leaves no trace, so that it may be asked at any time. It takes a host call for each 16 MiB that may be written.
    pub fn measure_resident_bytes(&self) -> usize {
        self.measure(|region| region.protection & PROT_WRITE != 0 && matches!(region.backing, Backing::Zero))
    }

    fn measure(&self, counts: impl FnMut(&Region) -> bool) -> usize {
        let Some(space) = self.space() else { return 0 };
        let mut regions = space.regions();
        regions.retain(counts);
        if regions.is_empty() {
            return 0;
        }
        let mut pages = vec![0; 4096];
        let mut count = 0;
        space.visit(|| {
            for region in &regions {
                let is_near_an_end =
                    |start: &usize| (start - region.start).min(region.end - start) < MEASURED_END_BYTES;
                for start in (region.start..region.end).step_by(pages.len() * PAGE).filter(is_near_an_end) {
                    let len = pages.len().min((region.end - start) / PAGE);
                    if map::residency(start, Sink::Kernel(&mut pages[..len])).is_ok() {
                        count += pages[..len].iter().filter(|&&page| page & 1 != 0).count();
                    }
                }
            }
        });
        count * PAGE
    }

    /// The most resident bytes that any measurement has found, this one included.
    pub(super) fn peak_resident_bytes(&self) -> usize {
        self.recent_memory_bytes();
        self.peak_bytes.get()
    }
}
