//! How much memory a group uses, and what happens when that is too much.
//!
//! Programs take pages without the kernel's knowledge, so the rule is that a limit is judged each time that a thread
//! under it enters the kernel or ends a call. Measuring takes host calls, and is left out while too little real time has passed
//! for the limit to have been reached. That saves work, and never changes where a kill falls.
//! A replay measures nothing: the recording has each kill and each delay.

use super::{Cgroup, Controllers};
use crate::{
    machine,
    mm::{self, Peak, Precision},
    prelude::*,
    process::{self, Process},
    sched::{self, clock},
    vfs::generated::Changes,
};
use core::cell::{LazyCell, OnceCell};
use linux_raw_sys::general::SIGKILL;
use lockstep_device::layout::MOST_BYTES_PER_NS;
use lockstep_platform::meter;

/// The host's tick ends a lap before it has had this much CPU time, so the clock need not be read to know that.
const LONGEST_LAP_NS: u64 = 25_000_000;
/// Linux's delay for each batch of pages that is taken above `memory.high`.
const BATCH_BYTES: u64 = 64 * PAGE as u64;
const MAX_DELAY_NS: u64 = 2_000_000_000;

/// The groups whose files have given pages back. That can happen under any borrow, so they are measured after the call.
static SHRUNK: Global<RefCell<Vec<Weak<Cgroup>>>> = Global::new(RefCell::new(Vec::new()));

type HostTime = LazyCell<u64>;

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

/// Why a limit is looked at.
#[derive(Clone, Copy)]
pub(super) enum Occasion {
    Entry,
    Burst,
    Setting,
    Growth,
    Return,
    Allocation,
}

#[derive(Default)]
pub struct Account {
    pub(super) settings: Cell<Settings>,
    /// What its processes, and those below, have put in files that are kept in memory.
    pub file_bytes: Cell<u64>,
    pub peak: Peak,
    /// The most that files have held since the peak was measured.
    most_file_bytes: Cell<u64>,
    /// How often each [`Event`] happened here or below.
    pub events: [Cell<u64>; 5],
    pub changes: Rc<Changes>,
    safe_until_host_ns: Cell<u64>,
    /// What is above `high` and is no longer growth. Any look lowers it to what it finds.
    excess_bytes: Cell<u64>,
    /// Its shared memory at the last look that found it within `max`.
    shared_bytes_within_max: Cell<u64>,
}

/// The pages of a file in memory, which count against the group that first wrote it.
#[derive(Default)]
pub struct FileCharge {
    group: OnceCell<Rc<Cgroup>>,
    bytes: Cell<u64>,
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

    pub(super) fn lowest_limit(&self) -> Option<u64> {
        self.settings().max.into_iter().chain(self.settings().high).min()
    }
}

impl FileCharge {
    pub fn set(&self, bytes: u64) {
        let before = self.bytes.replace(bytes);
        if before == bytes {
            return;
        }
        let writers = || process::try_current().map_or_else(super::root, |thread| thread.process.cgroup());
        let group = self.group.get_or_init(writers);
        if bytes < before && group.is_accounted() && group.memory.peak.note_release(before - bytes) {
            SHRUNK.borrow_mut().push(Rc::downgrade(group));
        }
        for Cgroup { memory, .. } in group.ancestry() {
            memory.file_bytes.update(|total| total - before + bytes);
            memory.most_file_bytes.update(|most| most.max(memory.file_bytes.get()));
            // `fallocate` takes pages in no time.
            let lost_ns = bytes.saturating_sub(before) / MOST_BYTES_PER_NS;
            memory.safe_until_host_ns.update(|until_ns| until_ns.saturating_sub(lost_ns));
        }
    }
}

impl Drop for FileCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// Holds a thread's groups to their limits. It may kill the thread, or on an entry delay it.
pub(super) fn enforce(thread: &Thread, occasion: Occasion) {
    // Reading the host's clock is a host call, so the groups share one.
    let host_ns = HostTime::new(meter::host_now_ns);
    let limited = |group: &Option<Rc<Cgroup>>| group.as_ref()?.bounds.borrow().limits_memory.as_ref()?.upgrade();
    let nearest = limited(&thread.task.cgroup.borrow());
    for group in core::iter::successors(nearest, |group| limited(&group.parent)) {
        let used = group.kill_down_to_max(thread, occasion, &host_ns);
        if let (Occasion::Entry, Some(high)) = (occasion, group.memory.settings().high)
            && let Some(delay_ns) =
                sched::sighted(|| group.watcher(thread, Occasion::Growth), || group.delay_ns(high, used?))
        {
            group.note(Event::High);
            let deadline_ns = clock::now() + delay_ns;
            let is_raised = || group.memory.settings().high.is_none_or(|latest| latest > high);
            while clock::now() < deadline_ns && !thread.is_ending() && !is_raised() {
                sched::block_uninterruptibly(deadline_ns.min(clock::now() + MAX_DELAY_NS));
            }
        }
    }
}

/// Call it after each system call.
#[inline]
pub fn measure_shrunk_groups() {
    if !SHRUNK.borrow().is_empty() {
        SHRUNK.take().iter().filter_map(Weak::upgrade).for_each(|group| group.measure_peaks());
    }
}

/// Linux's delay for growing by `grown` bytes to be `excess` above `high`.
fn delay_ns(high: u64, excess: u64, grown: u64) -> u64 {
    let (high, excess) = (u128::from(high.max(1)), u128::from(excess));
    let per_batch_ns = (64_000_000_000 * excess / high).saturating_mul(excess) / high;
    (per_batch_ns.min(MAX_DELAY_NS.into()) * u128::from(grown) / u128::from(BATCH_BYTES)) as u64
}

impl Cgroup {
    /// The agent holds the root to the member's `memory`.
    pub fn shown_memory_settings(&self) -> Settings {
        let whole = || Settings { max: Some(machine::boot().memory_bytes), swap_max: Some(0), ..Settings::default() };
        if self.is_root() { whole() } else { self.memory.settings() }
    }

    pub fn set_memory_settings(self: &Rc<Self>, settings: Settings) {
        self.memory.settings.set(settings);
        self.review_bounds();
        self.doubt_memory();
        if self.memory.lowest_limit().is_some() {
            // What the next look finds is no growth. In a replay, that look comes only in a copy.
            self.memory.excess_bytes.set(u64::MAX);
            self.kill_down_to_max(&process::current(), Occasion::Setting, &HostTime::new(meter::host_now_ns));
        }
    }

    /// Has the next entry to the kernel measure, since more than time has passed.
    pub(super) fn doubt_memory(&self) {
        self.ancestry().for_each(|group| group.memory.safe_until_host_ns.set(0));
    }

    /// The memory of its processes and of those below, apart from files.
    pub fn anonymous_bytes(self: &Rc<Self>) -> u64 {
        process::shown(|precision| process::total_bytes(&self.all_living(), precision))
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
                (process::total_bytes(&group.all_living(), precision) + file_bytes).min(limit)
            });
        }
    }

    /// For a program to see.
    pub fn peak_bytes(self: &Rc<Self>) -> u64 {
        self.measure_peaks();
        process::shown(|_| self.memory.peak.bytes())
    }

    fn watcher(&self, thread: &Thread, occasion: Occasion) -> u64 {
        u64::from(thread.tid()) << 16 | (self.ancestry().count() as u64) << 8 | occasion as u64
    }

    /// Kills until the group is within `memory.max`. Gives what it then uses, if that was measured.
    fn kill_down_to_max(self: &Rc<Self>, thread: &Thread, occasion: Occasion, host_ns: &HostTime) -> Option<u64> {
        let mut used = None;
        let is_undone = || matches!(occasion, Occasion::Allocation) && thread.is_ending();
        while !is_undone()
            && let Some(pid) = sched::sighted(|| self.watcher(thread, occasion), || self.look(host_ns, &mut used))
            && let Some(victim) = process::find(pid as u32)
        {
            machine::notice(&format!(
                "out of memory: {} was killed, since the cgroup {} went past its `memory.max` of {} MiB",
                victim.describe(),
                String::from_utf8_lossy(&self.path_from(&super::root())),
                self.memory.settings().max.unwrap_or(0) >> 20,
            ));
            self.kill_for_memory(&victim);
            // Another thread may have taken private pages in a burst for which it has yet to be judged. Those still count.
            if !matches!(occasion, Occasion::Setting | Occasion::Allocation) && Rc::ptr_eq(&victim, &thread.process) {
                let shared_bytes = sched::off_the_clock(|| self.shared_bytes());
                self.excuse_overshoot(&victim, shared_bytes.saturating_sub(self.memory.shared_bytes_within_max.get()));
            }
        }
        used
    }

    /// Measures what is `used`, if that may be too much. Gives the id of the process to kill if it is.
    fn look(self: &Rc<Self>, host_ns: &HostTime, used: &mut Option<u64>) -> Option<u64> {
        let safe_until_ns = self.memory.safe_until_host_ns.get();
        let is_far_off = meter::lap_began_ns() + LONGEST_LAP_NS < safe_until_ns;
        if used.is_none() && (is_far_off || **host_ns < safe_until_ns) {
            return None;
        }
        let limit = self.memory.lowest_limit().unwrap_or(0);
        let Settings { max, high, .. } = self.memory.settings();
        let used = *used.insert(sched::off_the_clock(|| {
            let used = Precision::exact_past(limit, |precision| self.counted_bytes(precision));
            if max.is_some_and(|max| used <= max) {
                self.memory.shared_bytes_within_max.set(self.shared_bytes());
            }
            used
        }));
        self.memory.excess_bytes.update(|excess| excess.min(high.map_or(0, |high| used.saturating_sub(high))));
        let room_ns = limit.saturating_sub(used) / MOST_BYTES_PER_NS;
        self.memory.safe_until_host_ns.set(meter::lap_began_ns() + room_ns);
        let max = max.filter(|&max| used > max)?;
        sched::off_the_clock(|| process::choose_victim(&self.survivors(), max, Process::used_bytes))
            .map(|(_, victim)| victim.pid.into())
    }

    fn survivors(self: &Rc<Self>) -> Vec<Rc<Process>> {
        self.all_living().into_iter().filter(|process| process.is_alive()).collect()
    }

    fn shared_bytes(self: &Rc<Self>) -> u64 {
        mm::shared_bytes(&Vec::from_iter(self.survivors().iter().filter_map(|process| process.space())))
    }

    /// What counts against its limits. This leaves no trace.
    fn counted_bytes(self: &Rc<Self>, precision: Precision) -> u64 {
        match self.is_root() {
            true => process::member_bytes(precision),
            false => process::total_bytes(&self.survivors(), precision) + self.memory.file_bytes.get(),
        }
    }

    /// Kills a process because this group is short of memory, and with it any group inside that dies together.
    pub fn kill_for_memory(&self, victim: &Rc<Process>) {
        self.note(Event::Max);
        self.note(Event::Oom);
        let own = victim.cgroup();
        let groups = core::iter::successors(Some(&own), |group| group.parent.as_ref());
        let doomed = groups.filter(|group| self.contains(group) && group.memory.settings().dies_together).last();
        doomed.inspect(|group| group.note(Event::OomGroupKill));
        let others =
            doomed.iter().flat_map(|group| group.all_living()).filter(|other| other.may_be_killed_for_memory());
        for process in [victim.clone()].into_iter().chain(others).filter(|process| process.is_alive()) {
            process.cgroup().note(Event::OomKill);
            process::kill(&process, process::Status::Killed(SIGKILL));
        }
    }

    /// Call it once a process has been killed for this group's `memory.max`, with the most that it can have written past that.
    pub fn excuse_overshoot(self: &Rc<Self>, victim: &Process, grown_bytes: u64) {
        if let Some((space, max)) =
            victim.space().filter(|it| it.has_shared_memory()).zip(self.shown_memory_settings().max)
        {
            let survivors = Vec::from_iter(self.survivors().iter().filter_map(|process| process.space()));
            let past_bytes = || {
                (self.counted_bytes(Precision::Exact).min(max.saturating_add(grown_bytes)) as i64)
                    .saturating_sub_unsigned(max)
            };
            sched::off_the_clock(|| mm::excuse_overshoot(&space, &survivors, past_bytes()));
        }
    }

    fn delay_ns(&self, high: u64, used: u64) -> Option<u64> {
        let excess = used.saturating_sub(high);
        let grown = excess.saturating_sub(self.memory.excess_bytes.replace(excess));
        // Each batch costs more than the last, so take the one in the middle.
        (grown > 0).then(|| delay_ns(high, excess - grown / 2, grown))
    }

    fn note(&self, event: Event) {
        for group in self.ancestry() {
            group.memory.events[event as usize].update(|count| count + 1);
            group.memory.changes.announce();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_grows_with_the_square_of_the_excess_up_to_two_seconds() {
        let delays_ms = [1, 10, 20].map(|excess| delay_ns(100 << 20, excess << 20, BATCH_BYTES) / 1_000_000);
        assert_eq!(delays_ms, [6, 640, 2000]);
    }
}
