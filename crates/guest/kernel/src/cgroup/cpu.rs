//! A group's share of the CPU: its weight against its siblings, and its quota in each period.

use super::{Cgroup, Controllers};
use crate::{
    prelude::*,
    sched::{self, CpuSet, Task, Timer, clock},
};
use smallvec::SmallVec;

const DEFAULT_WEIGHT: u64 = 100;

/// The root is not charged while it is the only group, so it goes by the scheduler's count.
pub(super) static USED_AT_BOOT_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

/// How often no thread has wanted a CPU.
static IDLE_SPELLS: Global<Cell<u64>> = Global::new(Cell::new(0));

#[derive(Clone, Copy)]
pub struct Settings {
    pub weight: u64,
    pub quota_ns: Option<u64>,
    pub period_ns: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// Here and below.
    pub used_ns: u64,
    /// The periods in which it ran, while it had a quota.
    pub periods: u64,
    pub throttled_periods: u64,
    pub throttled_ns: u64,
}

/// CPU time that was had while others waited, divided by weight. It counts from the last idle spell.
#[derive(Default)]
struct Standing {
    /// Against its siblings.
    of_group_ns: Cell<u64>,
    /// That of its own threads, against its children, and how many were last seen waiting. Each has the default weight.
    of_threads_ns: Cell<u64>,
    threads: Cell<u64>,
    /// The least among those inside it at the last choice. One that was asleep starts from here, and has saved nothing up.
    floor_ns: Cell<u64>,
    idle_spells: Cell<u64>,
}

impl Standing {
    fn renewed(&self) -> &Self {
        if self.idle_spells.replace(IDLE_SPELLS.get()) != IDLE_SPELLS.get() {
            [&self.of_group_ns, &self.of_threads_ns, &self.floor_ns].iter().for_each(|ns| ns.set(0));
        }
        self
    }

    /// That of the child in which a path ends, or with an empty one, that of its own threads.
    fn side<'a>(&'a self, path: &[&'a Cgroup]) -> &'a Cell<u64> {
        let had_ns =
            path.last().map_or(&self.renewed().of_threads_ns, |child| &child.cpu.standing.renewed().of_group_ns);
        had_ns.update(|ns| ns.max(self.floor_ns.get()));
        had_ns
    }

    fn had_ns(&self, path: &[&Cgroup]) -> u64 {
        self.side(path).get()
    }

    /// The sides that want only other CPUs had no part in the choice, so they keep their leads over the floor.
    fn raise_floor(&self, to_ns: u64, rivals: &[(usize, Path)], elsewhere: &[Path]) {
        let mut carried: SmallVec<[_; 8]> = elsewhere.iter().map(|path| self.side(path)).collect();
        carried.sort_unstable_by_key(|side| side.as_ptr());
        carried.dedup_by_key(|side| side.as_ptr());
        carried.retain(|side| !rivals.iter().any(|(_, path)| core::ptr::eq(self.side(path), *side)));
        let rise_ns = to_ns - self.floor_ns.replace(to_ns);
        carried.iter().for_each(|side| side.update(|ns| ns + rise_ns));
    }
}

#[derive(Default)]
pub struct Share {
    standing: Standing,
    /// Of the threads that compete in it.
    pub floors: sched::Floors,
    settings: Cell<Settings>,
    counts: Cell<Counts>,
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

/// A thread has had the CPU for this long. It `is_contested` if another is waiting.
pub fn charge(task: &Task, ran_ns: u64, is_contested: bool) {
    let own = group_of(task);
    for group in core::iter::successors(Some(&own), |group| group.parent.as_ref()) {
        group.cpu.count(|counts| counts.used_ns += ran_ns);
        if group.cpu.spend(ran_ns, clock::now()) && !group.cpu.is_throttled() {
            group.set_throttled(true);
        }
    }
    if is_contested {
        let mut weighed = weighed_ancestry(&own).peekable();
        let Standing { of_threads_ns, threads, .. } = &weighed.peek().expect("the root is weighed").cpu.standing;
        of_threads_ns.update(|ns| ns + ran_ns / threads.get().max(1));
        for Cgroup { cpu, .. } in weighed {
            cpu.standing.of_group_ns.update(|ns| ns + ran_ns * DEFAULT_WEIGHT / cpu.settings().weight);
        }
    }
}

/// No thread wants a CPU, so no group is owed anything.
#[inline]
pub fn note_idle() {
    IDLE_SPELLS.update(|count| count + 1);
}

#[inline]
pub fn idle_spells() -> u64 {
    IDLE_SPELLS.get()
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

/// The groups that have a weight, upward from this one. The threads of any other count as its parent's.
fn weighed_ancestry(group: &Cgroup) -> impl Iterator<Item = &Cgroup> {
    group.ancestry().skip_while(|group| !group.controllers().contains(Controllers::CPU))
}

/// Groups, from a thread's own up to the one in which it competes.
type Path<'a> = SmallVec<[&'a Cgroup; 6]>;

/// Of some threads and their places in a queue, the place of the one to run next. From the root down, the choice falls on whichever has had least:
/// one of a group's children, or its own threads. Of equals, it is the first in the queue. The threads `elsewhere` want only other CPUs.
pub fn most_deserving<'a>(
    threads: impl Iterator<Item = (usize, &'a Rc<Task>)>,
    elsewhere: &[Rc<Task>],
) -> Option<usize> {
    choose(threads, elsewhere, false)
}

/// A thread goes before these, whatever it has had. The floors rise all the same: a group that was asleep would otherwise
/// seem to be owed all the time that such threads have had.
pub fn note_preferred<'a>(task: &'a Rc<Task>, waiting: impl Iterator<Item = &'a Rc<Task>>, elsewhere: &[Rc<Task>]) {
    choose(core::iter::once(task).chain(waiting).enumerate(), elsewhere, true);
}

/// Raises the floor of each group on the way down to the thread that is chosen.
fn choose<'a>(
    threads: impl Iterator<Item = (usize, &'a Rc<Task>)>,
    elsewhere: &[Rc<Task>],
    prefers_first: bool,
) -> Option<usize> {
    let groups: SmallVec<[_; 8]> = threads.map(|(at, task)| (at, group_of(task))).collect();
    let mut rivals: SmallVec<[(usize, Path); 8]> =
        groups.iter().map(|(at, group)| (*at, weighed_ancestry(group).collect())).collect();
    let groups_elsewhere: Vec<_> = elsewhere.iter().map(|task| group_of(task)).collect();
    let mut elsewhere: Vec<Path> = groups_elsewhere.iter().map(|group| weighed_ancestry(group).collect()).collect();
    loop {
        let level = rivals.iter_mut().filter_map(|(_, path)| path.pop()).last()?;
        elsewhere.retain_mut(|path| path.pop().is_some_and(|group| core::ptr::eq(group, level)));
        let standing = &level.cpu.standing;
        let sides = rivals.iter().map(|(at, path)| (standing.had_ns(path), *at, path.last().copied()));
        let least = sides.clone().min_by_key(|it| it.0)?;
        let (_, at, child) = if prefers_first { sides.clone().next()? } else { least };
        standing.raise_floor(least.0, &rivals, &elsewhere);
        standing.threads.set(rivals.iter().filter(|(_, path)| path.is_empty()).count() as u64);
        let Some(child) = child else { return Some(at) };
        rivals.retain(|(_, path)| path.last().is_some_and(|other| core::ptr::eq(*other, child)));
    }
}

/// The CPU time that a rival's side needs to draw level with a thread's, in the group where their paths part.
/// Nothing if they compete as threads of one group.
pub fn lead_ns(task: &Task, rival: &Task) -> Option<u64> {
    let groups = [task, rival].map(group_of);
    let [mut own, mut rivals]: [Path; 2] = groups.each_ref().map(|group| weighed_ancestry(group).collect());
    let mut level = None;
    while own.last().zip(rivals.last()).is_some_and(|(one, other)| core::ptr::eq(*one, *other)) {
        level = own.pop().and(rivals.pop());
    }
    let standing = &level.filter(|_| !own.is_empty() || !rivals.is_empty())?.cpu.standing;
    let weight = rivals.last().map_or(DEFAULT_WEIGHT * standing.threads.get().max(1), |it| it.cpu.settings().weight);
    Some(standing.had_ns(&own).saturating_sub(standing.had_ns(&rivals)).saturating_mul(weight) / DEFAULT_WEIGHT)
}

impl Cgroup {
    /// The CPUs that its threads may have.
    pub fn effective_cpus(&self) -> CpuSet {
        self.cpuset.cpus.get().within(self.parent.as_ref().map_or_else(sched::all_cpus, |it| it.effective_cpus()))
    }

    pub fn set_cpus(&self, cpus: CpuSet) {
        self.cpuset.cpus.set(cpus);
        sched::note_new_rivals();
    }

    pub fn cpu_counts(&self) -> Counts {
        let counts = self.cpu.counts.get();
        if self.is_root() { Counts { used_ns: sched::cpu_ns() - USED_AT_BOOT_NS.get(), ..counts } } else { counts }
    }

    pub fn set_cpu_settings(self: &Rc<Self>, new: Settings) {
        let old = self.cpu.settings.replace(new);
        // One slice at a low weight is a lead that would take very long to work off at a high one.
        if let Some(parent) = self.parent.as_ref().filter(|_| new.weight > old.weight) {
            let level = parent.cpu.standing.renewed();
            let most_ns = level.floor_ns.get() + sched::MOST_LAG_NS * DEFAULT_WEIGHT / new.weight;
            level.side(&[self]).update(|had_ns| had_ns.min(most_ns));
        }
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
