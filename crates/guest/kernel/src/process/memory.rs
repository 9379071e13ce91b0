//! How much memory a process uses.

use super::Process;
use crate::{
    machine,
    mm::{self, Precision},
    prelude::*,
    sched, system,
};

/// A sample stands for this much of its process's CPU time, in which it could touch a few MiB, and for this much cluster time.
const SAMPLE_CPU_NS: u64 = 2_000_000;
const SAMPLE_AGE_NS: u64 = 10_000_000_000;
/// The kernel has this much for its caches and tables. The agent gives up on a member that takes a little more.
const KERNEL_BYTES: u64 = 384 << 20;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    mapped_bytes: usize,
    resident: Resident,
    cpu_ns: u64,
    at_ns: u64,
}

/// What a process has in memory, in bytes.
#[derive(Clone, Copy, Default)]
pub struct Resident {
    pub private: usize,
    pub of_files: usize,
    pub shared: usize,
}

impl Resident {
    pub fn bytes(self) -> usize {
        self.private + self.of_files + self.shared
    }
}

/// The private pages that some processes hold together. This leaves no trace.
pub fn total_bytes(processes: &[Rc<Process>], precision: Precision) -> u64 {
    mm::held_bytes(processes.iter().filter_map(|process| process.space()), precision)
}

/// What programs have made the kernel hold beyond what it may have for nothing. Each 4 KiB of a cap allows an inode, which
/// takes under 2 KiB.
pub fn kernel_excess_bytes() -> u64 {
    let boot = machine::boot();
    let free_bytes = KERNEL_BYTES + (boot.disk_bytes + boot.memory_bytes) / 2 + system::buffered_bytes() as u64;
    (lockstep_platform::heap_bytes() as u64).saturating_sub(free_bytes)
}

/// A figure for a program to see.
pub fn shown(measure: impl FnOnce(Precision) -> u64) -> u64 {
    sched::measured(|| sched::off_the_clock(|| measure(Precision::of_shown_figures())))
}

/// For a program to see.
fn resident(space: &mm::AddressSpace) -> Resident {
    let private = shown(|precision| space.private_bytes(precision) as u64) as usize;
    let backed = core::cell::LazyCell::new(|| space.backed_bytes());
    let [of_files, shared] = [0, 1].map(|kind| shown(|_| backed[kind]) as usize);
    let resident = Resident { private, of_files, shared };
    space.peak.raise(resident.bytes() as u64);
    resident
}

impl Process {
    /// Its mapped and its resident bytes. Redis asks ten times a second, so an answer stands while little can have changed.
    /// Only CPU time tells that, and free computing takes none.
    pub fn recent_memory_bytes(&self) -> (usize, Resident) {
        let Some(space) = self.space() else { return Default::default() };
        let mapped_bytes = space.mapped_bytes();
        let (cpu_ns, at_ns) = (self.survey_threads(|_| self.cpu_ns()), sched::clock::now());
        let stands = |old: &Sample| {
            let is_fresh = cpu_ns < old.cpu_ns + SAMPLE_CPU_NS && at_ns < old.at_ns + SAMPLE_AGE_NS;
            !machine::boot().free_computing && old.mapped_bytes == mapped_bytes && (is_fresh || cpu_ns == old.cpu_ns)
        };
        let take = || {
            space.measure_stack();
            Sample { mapped_bytes: space.mapped_bytes(), resident: resident(&space), cpu_ns, at_ns }
        };
        let sample = self.memory_sample.get().filter(stands).unwrap_or_else(take);
        self.memory_sample.set(Some(sample));
        (sample.mapped_bytes, sample.resident)
    }

    /// Its size as a victim of a kill for memory. This leaves no trace.
    pub fn used_bytes(&self) -> usize {
        self.space().map_or(0, |space| space.used_bytes())
    }

    /// The most that it has had resident, in this program or an earlier one. This leaves no trace.
    pub(super) fn peak_bytes(&self) -> u64 {
        self.earlier_peak_bytes.get().max(self.space().map_or(0, |space| space.peak_bytes()))
    }

    /// Call it before it gives up its space, at an exec or its end. Nobody is left to ask once the power has failed.
    pub(super) fn keep_peaks(&self, thread: &Thread) {
        if machine::is_on() {
            self.earlier_peak_bytes.set(self.peak_bytes());
            // A child of `vfork` leaves all its pages to its parent.
            let parent = thread.vfork_parent.borrow().as_ref().and_then(|task| task.owner::<Thread>());
            if parent.is_none_or(|it| it.is_ending() || !Rc::ptr_eq(&it.process.cgroup(), &self.cgroup())) {
                self.cgroup().measure_peaks();
            }
        }
    }
}
