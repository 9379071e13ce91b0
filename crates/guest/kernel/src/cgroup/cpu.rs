//! A group's share of the CPU: its weight against its siblings, and its quota in each period.

use super::{Cgroup, Controllers};
use crate::{
    prelude::*,
    sched::{self, CpuSet, Task, Timer, clock},
};

const DEFAULT_WEIGHT: u64 = 100;

/// The root is not charged while it is the only group, so it goes by the scheduler's count.
pub(super) static USED_AT_START_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
/// A container's next start does not move this one.
pub(super) static USED_AT_BOOT_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
pub(super) static IDLE_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

/// The CPU time of the whole machine.
pub fn used_since_boot_ns() -> u64 {
    sched::cpu_ns() - USED_AT_BOOT_NS.get()
}

/// What that leaves of all its CPUs' time. A charge that runs ahead of the clock takes none of it back.
pub fn idle_since_boot_ns(all_ns: u64) -> u64 {
    IDLE_NS.update(|shown_ns| shown_ns.max(all_ns.saturating_sub(used_since_boot_ns())));
    IDLE_NS.get()
}

#[derive(Clone, Copy)]
pub struct Settings {
    pub weight: u64,
    pub quota_ns: Option<u64>,
    pub period_ns: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// The periods in which it ran, while it had a quota.
    pub periods: u64,
    pub throttled_periods: u64,
    pub throttled_ns: u64,
}

#[derive(Default)]
pub struct Share {
    pub rivals: sched::Rivals<Task>,
    settings: Cell<Settings>,
    counts: Cell<Counts>,
    /// By its own threads, and in children that are gone.
    used_ns: Cell<u64>,
    /// Of the quota. A thread runs on to the end of its slice, and the excess is owed to the next period.
    spent_ns: Cell<u64>,
    period_end_ns: Cell<u64>,
    /// Since when it has been throttled, and what ends that. An idle group has no timer, so it costs no warps.
    throttle: RefCell<Option<(u64, Timer)>>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { weight: DEFAULT_WEIGHT, quota_ns: None, period_ns: 100_000_000 }
    }
}

impl Share {
    pub fn settings(&self) -> Settings {
        self.settings.get()
    }

    pub(super) fn is_throttled(&self) -> bool {
        self.throttle.borrow().is_some()
    }

    pub(super) fn add_used(&self, ran_ns: u64) {
        self.used_ns.update(|total| total + ran_ns);
    }

    fn count(&self, change: impl FnOnce(&mut Counts)) {
        let mut counts = self.counts.get();
        change(&mut counts);
        self.counts.set(counts);
    }

    /// Adds to what is spent, and says whether the quota is gone.
    fn spend(&self, ran_ns: u64, now_ns: u64) -> bool {
        let Settings { quota_ns: Some(quota_ns), period_ns, .. } = self.settings() else { return false };
        if let Some(late_ns) = now_ns.checked_sub(self.period_end_ns.get()) {
            let periods = late_ns / period_ns + 1;
            self.period_end_ns.update(|end_ns| end_ns + periods * period_ns);
            self.spent_ns.update(|spent_ns| spent_ns.saturating_sub(quota_ns.saturating_mul(periods)));
            self.count(|counts| counts.periods += 1);
        }
        self.spent_ns.update(|spent_ns| spent_ns + ran_ns);
        self.spent_ns.get() >= quota_ns
    }
}

/// A thread has had the CPU for this long.
pub fn charge(task: &Task, ran_ns: u64) {
    let own = group_of(task);
    own.ancestry().find(|group| !group.is_removed.get()).inspect(|group| group.cpu.add_used(ran_ns));
    let groups = core::iter::successors(Some(&own), |group| group.parent.as_ref());
    for group in groups.take_while(|group| group.bounds.borrow().has_quota) {
        if group.cpu.spend(ran_ns, clock::now()) && !group.cpu.is_throttled() {
            group.set_throttled(true);
        }
    }
}

/// The group in which a thread competes with other threads, unless that is the root.
pub fn weighed_group(task: &Task) -> Option<Rc<Cgroup>> {
    core::iter::successors(task.cgroup.borrow().clone(), |group| group.parent.clone())
        .find(|group| group.controllers().contains(Controllers::CPU))
        .filter(|group| !group.is_root())
}

fn group_of(task: &Task) -> Rc<Cgroup> {
    task.cgroup.borrow().clone().unwrap_or_else(super::root)
}

impl Cgroup {
    /// The CPUs that its threads may have.
    pub fn effective_cpus(&self) -> CpuSet {
        self.bounds.borrow().cpus.within(sched::all_cpus())
    }

    pub fn set_cpus(self: &Rc<Self>, cpus: CpuSet) {
        self.cpuset.cpus.set(cpus);
        self.review_bounds();
        sched::review_all_claims();
    }

    /// The root has the whole of the member's CPUs, so it is never throttled.
    pub fn shown_cpu_settings(&self) -> Settings {
        let own = self.cpu.settings();
        let whole_ns = self.is_root().then(|| own.period_ns * u64::from(crate::machine::boot().cpus));
        Settings { quota_ns: own.quota_ns.or(whole_ns), ..own }
    }

    pub fn cpu_counts(&self) -> Counts {
        self.cpu.counts.get()
    }

    /// Here and below.
    pub fn cpu_used_ns(self: &Rc<Self>) -> u64 {
        match self.is_root() {
            true => sched::cpu_ns() - USED_AT_START_NS.get(),
            false => self.subtree().iter().map(|group| group.cpu.used_ns.get()).sum(),
        }
    }

    pub fn set_cpu_settings(self: &Rc<Self>, new: Settings) {
        let old = self.cpu.settings.replace(new);
        self.cpu.rivals.set_weight(new.weight);
        self.review_bounds();
        if (old.quota_ns, old.period_ns) != (new.quota_ns, new.period_ns) {
            self.cpu.spent_ns.set(0);
            self.cpu.period_end_ns.set(clock::now());
            self.set_throttled(false);
        }
    }

    pub(super) fn forget_cpu_settings(self: &Rc<Self>) {
        self.set_cpu_settings(Settings::default());
    }

    fn set_throttled(self: &Rc<Self>, throttled: bool) {
        let new = throttled.then(|| {
            let this = Rc::downgrade(self);
            let timer = Timer::new(move || {
                this.upgrade().inspect(|group| group.set_throttled(group.cpu.spend(0, clock::now())));
            });
            timer.set(self.cpu.period_end_ns.get());
            self.cpu.count(|counts| counts.throttled_periods += 1);
            (clock::now(), timer)
        });
        if let Some((since_ns, _)) = self.cpu.throttle.replace(new) {
            self.cpu.count(|counts| counts.throttled_ns += clock::now() - since_ns);
        }
        self.update_all_holds();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_quota(quota_ns: u64) -> Share {
        Share { settings: Settings { quota_ns: Some(quota_ns), period_ns: 100, weight: 1 }.into(), ..Share::default() }
    }

    #[test]
    fn an_excess_is_owed_to_later_periods() {
        let share = with_quota(10);
        assert_eq!([(25, 25), (0, 100), (0, 200)].map(|(ran, now)| share.spend(ran, now)), [true, true, false]);
    }

    #[test]
    fn idle_periods_are_not_saved_up() {
        let share = with_quota(10);
        assert_eq!([(1, 1), (9, 950), (1, 951)].map(|(ran, now)| share.spend(ran, now)), [false, false, true]);
        assert_eq!((share.counts.get().periods, share.period_end_ns.get()), (2, 1000));
    }
}
