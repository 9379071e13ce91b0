//! How much memory a group uses, and what happens when that is too much.
//!
//! Programs take pages without the kernel's knowledge, so the rule is that a limit is judged each time that a thread
//! under it enters the kernel. Measuring takes host calls, and is left out while too little real time has passed for
//! the limit to have been reached. That saves work, and never changes where a kill falls.

use super::Cgroup;
use crate::{
    machine,
    prelude::*,
    process::{self, Process},
    sched::{self, clock},
    vfs::generated::Changes,
};
use core::cell::OnceCell;
use linux_raw_sys::general::SIGKILL;
use lockstep_platform::meter::host_now_ns;

/// No host gives a process new pages faster than this.
const MOST_BYTES_PER_NS: u64 = 16;
/// Linux's delay for each batch of pages that is taken above `memory.high`.
const BATCH_BYTES: u64 = 64 * PAGE as u64;
const MAX_DELAY_NS: u128 = 2_000_000_000;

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
    /// How often each [`Event`] happened here or below.
    pub events: [Cell<u64>; 5],
    pub changes: Rc<Changes>,
    safe_until_host_ns: Cell<u64>,
    /// What was above `high` at the last look.
    excess_bytes: Cell<u64>,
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

    fn lowest_limit(&self) -> Option<u64> {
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
        for Cgroup { memory, .. } in self.group.get_or_init(writers).ancestry() {
            memory.file_bytes.update(|total| total - before + bytes);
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

/// Holds a thread's groups to their limits. It may kill the thread, or delay it.
pub(super) fn enforce(own: &Rc<Cgroup>, thread: &Thread) {
    let groups = core::iter::successors(Some(own), |group| group.parent.as_ref());
    for group in groups.filter(|group| group.memory.lowest_limit().is_some()) {
        if host_now_ns() >= group.memory.safe_until_host_ns.get() {
            let deadline_ns = clock::now() + group.delay_ns(group.kill_down_to_max());
            while clock::now() < deadline_ns && !thread.is_ending() {
                sched::block_uninterruptibly(deadline_ns);
            }
        }
    }
}

pub(super) fn kill_if_over(own: &Rc<Cgroup>) {
    let groups = core::iter::successors(Some(own), |group| group.parent.as_ref());
    groups.filter(|group| group.memory.lowest_limit().is_some()).for_each(|group| _ = group.kill_down_to_max());
}

/// Linux's delay for growing by `grown` bytes to be `excess` above `high`.
fn delay_ns(high: u64, excess: u64, grown: u64) -> u64 {
    let (high, excess) = (u128::from(high.max(1)), u128::from(excess));
    let per_batch_ns = (64_000_000_000 * excess / high).saturating_mul(excess) / high;
    (per_batch_ns.min(MAX_DELAY_NS) * u128::from(grown) / u128::from(BATCH_BYTES)) as u64
}

impl Cgroup {
    pub fn set_memory_settings(self: &Rc<Self>, settings: Settings) {
        self.memory.settings.set(settings);
        if settings.max.is_some() {
            self.kill_down_to_max();
        }
        self.doubt_memory();
    }

    /// Has the next entry to the kernel measure, since more than time has passed.
    pub(super) fn doubt_memory(&self) {
        self.ancestry().for_each(|group| group.memory.safe_until_host_ns.set(0));
    }

    /// The memory of its processes and of those below, apart from files.
    pub fn anonymous_bytes(self: &Rc<Self>) -> u64 {
        process::total_bytes(&self.all_living())
    }

    /// Gives what is used afterwards.
    fn kill_down_to_max(self: &Rc<Self>) -> u64 {
        loop {
            let mut living = self.all_living();
            living.retain(|process| process.is_alive());
            let measured_host_ns = host_now_ns();
            let used = process::total_bytes(&living) + self.memory.file_bytes.get();
            let room = self.memory.lowest_limit().unwrap_or(0).saturating_sub(used);
            self.memory.safe_until_host_ns.set(measured_host_ns + room / MOST_BYTES_PER_NS);
            let Some(max) = self.memory.settings().max.filter(|&max| used > max) else { return used };
            let Some((_, victim)) = process::choose_victim(&living, max, Process::measure_resident_bytes) else {
                return used;
            };
            self.note(Event::Max);
            self.note(Event::Oom);
            machine::notice(&format!(
                "out of memory: {} was killed, since the cgroup {} went past its `memory.max` of {} MiB",
                victim.describe(),
                String::from_utf8_lossy(&self.path_from(&super::root())),
                max >> 20,
            ));
            self.kill_for_memory(&victim);
        }
    }

    /// Kills a process because this group is short of memory, and with it any group inside that dies together.
    pub fn kill_for_memory(&self, victim: &Rc<Process>) {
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

    fn delay_ns(&self, used: u64) -> u64 {
        let Some(high) = self.memory.settings().high else { return 0 };
        let excess = used.saturating_sub(high);
        let grown = excess.saturating_sub(self.memory.excess_bytes.replace(excess));
        if grown > 0 {
            self.note(Event::High);
        }
        // Each batch costs more than the last, so take the one in the middle.
        delay_ns(high, excess - grown / 2, grown)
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
