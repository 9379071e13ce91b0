//! How much memory a group uses, and what happens when that is too much. The root's limit is the member's `memory`.

mod charge;
mod delay;
mod growth;
mod killing;

pub use charge::{Charge, Kind, measure_shrunk_groups, running_group};
pub use delay::Delay;
pub use growth::{Leeway, is_far_past_cap, note_switch};
pub use killing::{Request, Room, await_room, enforce, enforce_before_blocking, enforce_in_burst, make_room, note_end};

use super::{Cgroup, Controllers};
use crate::{
    machine,
    mm::{Peak, Precision},
    prelude::*,
    process::{self, Process},
    system,
    vfs::generated::Changes,
};

/// `None` is no limit.
#[derive(Clone, Copy)]
pub struct Settings {
    pub max: Option<u64>,
    pub high: Option<u64>,
    /// A guest has no swap, and reclaims nothing. So these three always hold.
    pub min: Option<u64>,
    pub low: Option<u64>,
    pub swap_max: Option<u64>,
    /// A kill for memory takes the whole group.
    pub dies_together: bool,
}

#[derive(Clone, Copy)]
pub enum Event {
    High,
    Max,
    Oom,
    OomKill,
    OomGroupKill,
}

#[derive(Default)]
pub struct Account {
    pub(super) settings: Cell<Settings>,
    /// What its processes, and those below, have put in files that are kept in memory.
    pub file_bytes: Cell<u64>,
    /// And in anonymous shared memory.
    shared_bytes: Cell<u64>,
    pub peak: Peak,
    /// The most that files have held since the peak was measured.
    most_file_bytes: Cell<u64>,
    /// How often each [`Event`] happened here or below.
    pub events: [Cell<u64>; 5],
    pub changes: Rc<Changes>,
    growth: growth::Growth,
}

impl Default for Settings {
    fn default() -> Self {
        Self { max: None, high: None, min: Some(0), low: Some(0), swap_max: None, dies_together: false }
    }
}

impl Account {
    pub fn settings(&self) -> Settings {
        self.settings.get()
    }

    pub(super) fn forget_peak(&self) {
        self.peak.reset();
        self.most_file_bytes.set(self.file_bytes.get());
    }

    fn charged(&self, kind: Kind) -> &Cell<u64> {
        match kind {
            Kind::File => &self.file_bytes,
            Kind::Shared => &self.shared_bytes,
        }
    }
}

/// The groups from this one up that have a limit. The root comes last, and is what `None` stands for.
#[inline]
fn limited_groups(nearest: Option<Rc<Cgroup>>) -> impl Iterator<Item = Rc<Cgroup>> {
    let limited = |group: &Option<Rc<Cgroup>>| group.as_ref()?.bounds.borrow().limits_memory.as_ref()?.upgrade();
    core::iter::successors(limited(&nearest), move |group| limited(&group.parent)).chain([super::root()])
}

impl Cgroup {
    #[inline]
    pub fn shown_memory_settings(&self) -> Settings {
        let whole = || Settings { max: Some(machine::boot().memory_bytes), swap_max: Some(0), ..Settings::default() };
        if self.is_root() { whole() } else { self.memory.settings() }
    }

    #[inline]
    pub(super) fn lowest_limit(&self) -> Option<u64> {
        let Settings { max, high, .. } = self.shown_memory_settings();
        max.into_iter().chain(high).min()
    }

    pub fn set_memory_settings(self: &Rc<Self>, settings: Settings) {
        let old = self.memory.settings.replace(settings);
        self.review_bounds();
        if old.high.unwrap_or(u64::MAX) < settings.high.unwrap_or(u64::MAX) {
            self.all_living().iter().for_each(|process| forgive_delays(process));
        }
        self.look_afresh();
        killing::enforce_setting(self);
    }

    /// Call it when a process has come here from another group. What it brings along is no growth.
    pub(super) fn note_memory_moved(self: &Rc<Self>, process: &Process, from: &Rc<Self>) {
        forgive_delays(process);
        let changed = [self, from].into_iter().flat_map(|group| limited_groups(Some(group.clone())));
        changed.filter(|group| group.contains(self) != group.contains(from)).for_each(|group| group.look_afresh());
    }

    /// The private memory of its processes and of those below, and the shared memory that they have been given.
    pub fn anonymous_bytes(self: &Rc<Self>) -> u64 {
        process::shown(|precision| process::total_bytes(&self.all_living(), precision) + self.memory.shared_bytes.get())
    }

    /// Raises its peak and those above it. Call it before memory leaves it. This leaves no trace.
    pub fn measure_peaks(self: &Rc<Self>) {
        let groups = core::iter::successors(Some(self), |group| group.parent.as_ref()).filter(|it| it.is_accounted());
        for group in groups.filter(|group| group.controllers().contains(Controllers::MEMORY)) {
            let file_bytes = group.memory.most_file_bytes.replace(group.memory.file_bytes.get());
            group.memory.peak.measure(|precision| {
                // A program can pass `memory.max` before it is killed, where Linux would have stopped it there.
                let limit =
                    group.ancestry().filter_map(|above| above.shown_memory_settings().max).min().unwrap_or(u64::MAX);
                (process::total_bytes(&group.all_living(), precision) + group.memory.shared_bytes.get() + file_bytes)
                    .min(limit)
            });
        }
    }

    /// For a program to see.
    pub fn peak_bytes(self: &Rc<Self>) -> u64 {
        self.measure_peaks();
        process::shown(|_| self.memory.peak.bytes())
    }

    fn depth(&self) -> u8 {
        self.ancestry().count() as u8
    }

    fn survivors(self: &Rc<Self>) -> Vec<Rc<Process>> {
        self.all_living().into_iter().filter(|process| process.is_alive()).collect()
    }

    /// What counts against its limits. A process that is dying has as good as given its own back. This leaves no trace.
    pub fn counted_bytes(self: &Rc<Self>, precision: Precision) -> u64 {
        self.measured_bytes(precision) + self.kept_bytes() - self.doomed_bytes()
    }

    /// The part of that which has to be measured.
    fn measured_bytes(self: &Rc<Self>, precision: Precision) -> u64 {
        let kernels_bytes = if self.is_root() { process::kernel_excess_bytes() } else { 0 };
        process::total_bytes(&self.survivors(), precision) + kernels_bytes
    }

    /// The part of which the kernel keeps count.
    #[inline]
    fn kept_bytes(&self) -> u64 {
        self.memory.shared_bytes.get() + self.held_open_bytes()
    }

    /// Its buffers and files in memory. A process that holds them frees them only as it ends.
    #[inline]
    fn held_open_bytes(&self) -> u64 {
        if self.is_root() { system::buffered_bytes() as u64 } else { self.memory.file_bytes.get() }
    }

    /// Its shared memory that only dying processes map.
    fn doomed_bytes(&self) -> u64 {
        if self.memory.shared_bytes.get() == 0 {
            return 0;
        }
        let (living, dying): (Vec<_>, Vec<_>) = process::all().into_iter().partition(|it| it.is_alive());
        let mapped = |processes: Vec<Rc<Process>>| {
            processes.into_iter().filter_map(|it| it.space()).flat_map(|space| space.shared_memories())
        };
        let mut doomed: BTreeMap<_, _> = mapped(dying).map(|memory| (Rc::as_ptr(&memory), memory)).collect();
        if !doomed.is_empty() {
            mapped(living).for_each(|memory| _ = doomed.remove(&Rc::as_ptr(&memory)));
        }
        doomed.values().map(|memory| memory.charge.bytes_in(self)).sum()
    }
}

pub(super) fn forgive_delays(process: &Process) {
    process.threads.borrow().iter().for_each(|thread| thread.memory_delay.forgive());
}
