//! What a thread's CPU time is measured against. Its rivals are the threads of its control group that may have one of
//! its CPUs, so each group has a floor for each CPU.

use super::{CpuSet, Task};
use crate::{
    cgroup::{self, Cgroup},
    prelude::*,
};
use core::ops::Deref;

pub struct Floors {
    /// The least that any runnable thread has had. One that was asleep starts from here, and has saved nothing up.
    floor_ns: ByCpu,
    /// New threads start no lower. Threads that work and then end or sleep for good would otherwise never raise the floor.
    start_ns: ByCpu,
    /// The most that any thread had had when it left.
    top_ns: Cell<u64>,
    idle_spells: Cell<u64>,
}

/// Times that only rise.
struct ByCpu([Cell<u64>; 64]);

impl ByCpu {
    #[inline]
    fn highest(&self, cpus: CpuSet) -> u64 {
        cpus.iter().map(|cpu| self.0[cpu as usize].get()).max().unwrap_or(0)
    }

    #[inline]
    fn raise(&self, cpus: CpuSet, to_ns: u64) {
        cpus.iter().for_each(|cpu| self.0[cpu as usize].update(|ns| ns.max(to_ns)));
    }
}

impl Default for Floors {
    fn default() -> Self {
        Self::new()
    }
}

impl Floors {
    const fn new() -> Self {
        Self {
            floor_ns: ByCpu([const { Cell::new(0) }; 64]),
            start_ns: ByCpu([const { Cell::new(0) }; 64]),
            top_ns: Cell::new(0),
            idle_spells: Cell::new(0),
        }
    }

    /// A thread that may have several CPUs goes by the one on which threads get most.
    #[inline]
    pub(super) fn floor_ns(&self, cpus: CpuSet) -> u64 {
        self.floor_ns.highest(cpus)
    }

    pub(super) fn start_ns(&self, cpus: CpuSet) -> u64 {
        self.start_ns.highest(cpus)
    }

    #[inline]
    pub(super) fn raise(&self, cpus: CpuSet, to_ns: u64) {
        self.floor_ns.raise(cpus, to_ns);
    }

    /// A thread that has had so much wants no more, and leaves this lead over the floor to the next new ones.
    #[inline]
    pub(super) fn note_left(&self, cpus: CpuSet, had_ns: u64, lead_ns: u64) {
        self.top_ns.update(|top_ns| top_ns.max(had_ns));
        cpus.iter().map(CpuSet::only).for_each(|cpu| self.start_ns.raise(cpu, self.floor_ns(cpu) + lead_ns));
    }
}

static OF_ROOT: Global<Floors> = Global::new(Floors::new());

/// The floors of the group in which a thread competes.
pub(super) struct Pool(Option<Rc<Cgroup>>);

impl Pool {
    #[inline]
    pub(super) fn of(task: &Task) -> Self {
        let pool = Self(cgroup::is_divided().then(|| cgroup::cpu::weighed_group(task)).flatten());
        // An idle spell ends all leads.
        if pool.idle_spells.replace(cgroup::cpu::idle_spells()) != cgroup::cpu::idle_spells() {
            pool.raise(super::all_cpus(), pool.top_ns.get());
        }
        pool
    }

    /// The CPUs for which a thread competes here.
    #[inline]
    pub(super) fn cpus_of(&self, task: &Task) -> CpuSet {
        if core::ptr::eq::<Floors>(&**self, &*Self::of(task)) { task.allowed_cpus() } else { CpuSet::default() }
    }
}

impl Deref for Pool {
    type Target = Floors;

    #[inline]
    fn deref(&self) -> &Floors {
        self.0.as_ref().map_or(&OF_ROOT, |group| &group.cpu.floors)
    }
}
