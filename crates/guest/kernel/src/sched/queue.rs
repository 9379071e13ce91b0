//! The threads that wait for a CPU. Those that a timer or a packet woke go first, and then whichever has had least for its
//! niceness. Control groups share the rest by their weights.

use super::{CpuSet, Task, cpu::LONGEST_SLICE_NS};
use crate::{cgroup, prelude::*};

const USUAL_WEIGHT: u64 = 1024;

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
    /// As on Linux, each step of niceness is worth a factor of 1.25.
    pub(super) fn set_nice(&self, nice: i32) {
        let (up, down) = if nice < 0 { (5_u128, 4_u128) } else { (4, 5) };
        self.weight
            .set((u128::from(USUAL_WEIGHT) * up.pow(nice.unsigned_abs()) / down.pow(nice.unsigned_abs())) as u64);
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

pub(super) struct Queue {
    urgent: VecDeque<Rc<Task>>,
    /// One whose waker has made way for it.
    favoured: Option<Rc<Task>>,
    /// By what they have had, and then by how long they have waited.
    waiting: VecDeque<Rc<Task>>,
    /// The least that any runnable thread has had. One that was asleep starts from here, and has saved nothing up.
    floor_ns: u64,
}

impl Queue {
    pub(super) const EMPTY: Self =
        Self { urgent: VecDeque::new(), favoured: None, waiting: VecDeque::new(), floor_ns: 0 };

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

    /// Nor is a thread far behind for having run while nobody waited, or for its group's weight.
    #[inline]
    fn bring_near(&self, claim: &Claim) {
        let most_ns = self.floor_ns + claim.weighed_ns(2 * LONGEST_SLICE_NS);
        claim.had_ns.update(|had_ns| had_ns.clamp(self.floor_ns, most_ns));
    }

    #[inline]
    pub(super) fn push_urgent(&mut self, task: Rc<Task>) {
        self.bring_near(&task.claim);
        self.urgent.push_back(task);
    }

    pub(super) fn can_favour(&self) -> bool {
        self.favoured.is_none()
    }

    pub(super) fn push_favoured(&mut self, task: Rc<Task>) {
        self.bring_near(&task.claim);
        self.favoured = Some(task);
    }

    #[inline]
    pub(super) fn push(&mut self, task: Rc<Task>) {
        self.bring_near(&task.claim);
        let place = self.waiting.partition_point(|other| other.claim.had_ns <= task.claim.had_ns);
        self.waiting.insert(place, task);
    }

    /// Has a thread that yields come behind the others, apart from those that are far nicer.
    pub(super) fn put_behind(&self, claim: &Claim) {
        let last_ns = self.waiting.back().map_or(0, |last| last.claim.had_ns.get());
        claim.had_ns.update(|had_ns| last_ns.clamp(had_ns, had_ns + 2 * LONGEST_SLICE_NS));
    }

    /// The next of those that may have one of these CPUs.
    #[inline]
    pub(super) fn pop(&mut self, free: CpuSet) -> Option<Rc<Task>> {
        let fits = |task: &Rc<Task>| !(task.allowed_cpus() & free).is_empty();
        let urgent = self.urgent.iter().position(fits).and_then(|at| self.urgent.remove(at));
        let task = urgent.or_else(|| self.favoured.take_if(|task| fits(task))).or_else(|| self.pop_waiting(fits))?;
        let least_ns = self.waiting.front().unwrap_or(&task).claim.had_ns.get().min(task.claim.had_ns.get());
        self.floor_ns = self.floor_ns.max(least_ns);
        Some(task)
    }

    #[inline]
    fn pop_waiting(&mut self, fits: impl Fn(&Rc<Task>) -> bool) -> Option<Rc<Task>> {
        let mut rivals = self.waiting.iter().enumerate().filter(|(_, task)| fits(task));
        let is_weighed = self.waiting.len() > 1 && cgroup::is_divided();
        let at = if is_weighed { cgroup::cpu::most_deserving(rivals)? } else { rivals.next()?.0 };
        self.waiting.remove(at)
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
