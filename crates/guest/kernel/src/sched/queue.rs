//! The threads that wait for a CPU. Those that a timer or a packet woke go first, unless they have had far more than their
//! share, and then whichever has had least for its niceness. Control groups share the rest by their weights.

use super::{CpuSet, Task, cpu::LONGEST_SLICE_NS, floors::Pool};
use crate::{cgroup, prelude::*};

const USUAL_WEIGHT: u64 = 1024;
/// Taking turns puts no thread further behind another than this, in its own CPU time.
pub const MOST_LAG_NS: u64 = 2 * LONGEST_SLICE_NS;

static HAS_NEW_RIVALS: Global<Cell<bool>> = Global::new(Cell::new(false));

/// Call it when any thread's CPUs, or the group in which it competes, have changed, or its weight has risen.
/// One that waits may now be too far from its floor.
pub fn note_new_rivals() {
    HAS_NEW_RIVALS.set(true);
}

/// A thread's claim on the CPUs.
pub(super) struct Claim {
    weight: Cell<u64>,
    /// The CPU time that it has had, as if at the usual weight.
    had_ns: Cell<u64>,
}

impl Default for Claim {
    fn default() -> Self {
        Self { weight: Cell::new(USUAL_WEIGHT), had_ns: Cell::new(0) }
    }
}

impl Claim {
    /// For a thread that this one's makes, so far into its slice. Threads that each start the next then gain nothing by it.
    pub(super) fn for_child(&self, ran_ns: u64) -> Self {
        Self { weight: self.weight.clone(), had_ns: Cell::new(self.had_ns.get() + self.weighed_ns(ran_ns)) }
    }

    /// As on Linux, each step of niceness is worth a factor of 1.25.
    pub(super) fn set_nice(&self, nice: i32) {
        let (up, down) = if nice < 0 { (5_u128, 4_u128) } else { (4, 5) };
        let weight = (u128::from(USUAL_WEIGHT) * up.pow(nice.unsigned_abs()) / down.pow(nice.unsigned_abs())) as u64;
        if weight > self.weight.replace(weight) {
            note_new_rivals();
        }
    }

    pub(super) fn is_nicer_than(&self, other: &Self) -> bool {
        self.weight.get() < other.weight.get()
    }

    #[inline]
    fn weighed_ns(&self, ran_ns: u64) -> u64 {
        if self.weight.get() == USUAL_WEIGHT { ran_ns } else { ran_ns * USUAL_WEIGHT / self.weight.get() }
    }

    #[inline]
    pub(super) fn note_ran(&self, ran_ns: u64) {
        self.had_ns.update(|had_ns| had_ns + self.weighed_ns(ran_ns));
    }
}

/// Whether a thread, or the group that it competes in, has had far more than its share beside a rival.
pub(super) fn is_far_ahead(task: &Task, rival: &Task) -> bool {
    let of_groups_ns = cgroup::is_divided().then(|| cgroup::cpu::lead_ns(task, rival)).flatten();
    match of_groups_ns {
        Some(lead_ns) => lead_ns > MOST_LAG_NS,
        None => lead_ns(task) > lead_ns(rival) + rival.claim.weighed_ns(MOST_LAG_NS).cast_signed(),
    }
}

/// How far a thread is above its floor.
#[inline]
fn lead_ns(task: &Task) -> i64 {
    task.claim.had_ns.get().wrapping_sub(Pool::of(task).floor_ns(task.allowed_cpus())).cast_signed()
}

/// A thread saves nothing up while it sleeps. Nor is it far behind for having run while nobody waited, or among others.
#[inline]
fn bring_near(task: &Task) {
    let floor_ns = Pool::of(task).floor_ns(task.allowed_cpus());
    task.claim.had_ns.update(|had_ns| had_ns.clamp(floor_ns, floor_ns + task.claim.weighed_ns(MOST_LAG_NS)));
}

pub(super) fn place_new(task: &Task) {
    task.claim.had_ns.update(|had_ns| had_ns.max(Pool::of(task).start_ns(task.allowed_cpus())));
}

pub(super) struct Queue {
    urgent: VecDeque<Rc<Task>>,
    /// One whose waker has made way for it.
    favoured: Option<Rc<Task>>,
    /// By what they have had, and then by how long they have waited.
    waiting: VecDeque<Rc<Task>>,
}

impl Queue {
    pub(super) const EMPTY: Self = Self { urgent: VecDeque::new(), favoured: None, waiting: VecDeque::new() };

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.favoured.is_none() && self.waiting.is_empty()
    }

    #[inline]
    pub(super) fn urgent_count(&self) -> usize {
        self.urgent.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Rc<Task>> {
        self.urgent.iter().chain(&self.favoured).chain(&self.waiting)
    }

    /// A thread has given up its CPU and wants none. If no rival waits, it owes nothing. If nobody waits, and it `was_last`
    /// to run, nobody does.
    #[inline]
    pub(super) fn note_left(&self, task: &Task, was_last: bool) {
        let (pool, claim, cpus) = (Pool::of(task), &task.claim, task.allowed_cpus());
        let unwanted = self
            .iter()
            .try_fold(cpus, |cpus, other| Some(cpus.without(pool.cpus_of(other))).filter(|cpus| !cpus.is_empty()));
        pool.raise(unwanted.unwrap_or_default(), claim.had_ns.get());
        let lead_ns = lead_ns(task).max(0).cast_unsigned().min(claim.weighed_ns(MOST_LAG_NS));
        // The next new thread need not be as nice.
        pool.note_left(cpus, claim.had_ns.get(), lead_ns * claim.weight.get().min(USUAL_WEIGHT) / USUAL_WEIGHT);
        if was_last && self.is_empty() {
            cgroup::cpu::note_idle();
        }
    }

    /// Whether a thread would go before one that waits for the same CPUs and has had far less.
    #[inline]
    pub(super) fn would_wrong_any(&self, task: &Task) -> bool {
        let rivals = self.waiting.iter().filter(|rival| !(rival.allowed_cpus() & task.allowed_cpus()).is_empty());
        rivals.take(if cgroup::is_divided() { usize::MAX } else { 1 }).any(|rival| is_far_ahead(task, rival))
    }

    #[inline]
    pub(super) fn push_urgent(&mut self, task: Rc<Task>) {
        bring_near(&task);
        self.urgent.push_back(task);
    }

    pub(super) fn can_favour(&self) -> bool {
        self.favoured.is_none()
    }

    pub(super) fn push_favoured(&mut self, task: Rc<Task>) {
        bring_near(&task);
        self.favoured = Some(task);
    }

    #[inline]
    pub(super) fn push(&mut self, task: Rc<Task>) {
        bring_near(&task);
        let place = self.waiting.partition_point(|other| other.claim.had_ns <= task.claim.had_ns);
        self.waiting.insert(place, task);
    }

    /// Has a thread that yields come behind the others, apart from those that are far nicer.
    pub(super) fn put_behind(&self, task: &Task) {
        let (pool, claim) = (Pool::of(task), &task.claim);
        let last_rival = self.waiting.iter().rfind(|other| !(pool.cpus_of(other) & task.allowed_cpus()).is_empty());
        let last_ns = last_rival.or(self.waiting.back()).map_or(0, |last| last.claim.had_ns.get());
        claim.had_ns.update(|had_ns| last_ns.clamp(had_ns, had_ns + MOST_LAG_NS));
    }

    /// The next of those that may have one of these CPUs, while the `running` have the others.
    #[inline]
    pub(super) fn pop<'a>(&mut self, free: CpuSet, running: impl Iterator<Item = &'a Rc<Task>>) -> Option<Rc<Task>> {
        if HAS_NEW_RIVALS.take() {
            core::mem::take(&mut self.waiting).into_iter().for_each(|task| self.push(task));
        }
        let fits = |task: &Rc<Task>| !(task.allowed_cpus() & free).is_empty();
        let elsewhere = match cgroup::is_divided() && free != super::all_cpus() && !self.is_empty() {
            true => {
                running.filter(|it| !fits(it)).cloned().chain(self.iter().filter(|it| !fits(it)).cloned()).collect()
            }
            false => Vec::new(),
        };
        let urgent = self.urgent.iter().position(fits).and_then(|at| self.urgent.remove(at));
        let preferred = urgent.or_else(|| self.favoured.take_if(|task| fits(task)));
        if let Some(task) = preferred.as_ref().filter(|_| cgroup::is_divided()) {
            cgroup::cpu::note_preferred(task, self.waiting.iter().filter(|task| fits(task)), &elsewhere);
        }
        let task = preferred.or_else(|| self.pop_waiting(fits, &elsewhere))?;
        self.raise_floors(&task);
        Some(task)
    }

    #[inline]
    fn pop_waiting(&mut self, fits: impl Fn(&Rc<Task>) -> bool, elsewhere: &[Rc<Task>]) -> Option<Rc<Task>> {
        let mut rivals = self.waiting.iter().enumerate().filter(|(_, task)| fits(task));
        // Even a choice among one raises the groups' floors.
        let at = if cgroup::is_divided() { cgroup::cpu::most_deserving(rivals, elsewhere)? } else { rivals.next()?.0 };
        self.waiting.remove(at)
    }

    /// On each of a chosen thread's CPUs, to the least that it or a rival for that CPU has had.
    #[inline]
    fn raise_floors(&self, chosen: &Task) {
        let (pool, mut cpus) = (Pool::of(chosen), chosen.allowed_cpus());
        for other in self.waiting.iter().take_while(|other| other.claim.had_ns < chosen.claim.had_ns) {
            let shared = cpus & pool.cpus_of(other);
            pool.raise(shared, other.claim.had_ns.get());
            cpus = cpus.without(shared);
            if cpus.is_empty() {
                return;
            }
        }
        pool.raise(cpus, chosen.claim.had_ns.get());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_are_within_a_few_percent_of_linuxs() {
        for (nice, on_linux) in [(-20, 88_761), (-5, 3121), (0, 1024), (1, 820), (10, 110), (19, 15), (25, 3)] {
            let claim = Claim::default();
            claim.set_nice(nice);
            assert!(claim.weight.get().abs_diff(on_linux) <= on_linux / 50 + 1, "{nice}");
        }
    }
}
