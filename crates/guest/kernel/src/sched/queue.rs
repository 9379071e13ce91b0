//! The threads that wait for a CPU. Those that a timer or a packet woke go first, unless they have had far more than their
//! share. The rest take [their turns](shares).

use super::{CpuSet, Task, clock, cpu::SLICE_NS, shares};
use crate::prelude::*;

/// A thread must have [joined](shares::join) before it is queued.
pub(super) struct Queue {
    /// Each with the CPUs on which it goes first, and when it woke.
    urgent: VecDeque<(Rc<Task>, CpuSet, u64)>,
    /// One whose waker has made way for it.
    favoured: Option<Rc<Task>>,
}

impl Queue {
    pub(super) const EMPTY: Self = Self { urgent: VecDeque::new(), favoured: None };

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.favoured.is_none() && shares::wanted_cpus().is_empty()
    }

    #[inline]
    pub(super) fn urgent_count(&self) -> usize {
        self.urgent.len()
    }

    pub(super) fn all(&self, mut holds: impl FnMut(&Rc<Task>) -> bool) -> bool {
        self.urgent.iter().map(|(task, ..)| task).chain(&self.favoured).all(&mut holds) && shares::all_waiting(holds)
    }

    #[inline]
    pub(super) fn push_urgent(&mut self, task: Rc<Task>, cpus: CpuSet) {
        self.urgent.push_back((task, cpus, clock::now()));
    }

    pub(super) fn can_favour(&self) -> bool {
        self.favoured.is_none()
    }

    pub(super) fn push_favoured(&mut self, task: Rc<Task>) {
        self.favoured = Some(task);
    }

    /// Places a thread anew, if it is queued.
    pub(super) fn review(&mut self, task: &Task) {
        let is_it = |other: &Rc<Task>| core::ptr::eq(&**other, task);
        if let Some(task) = shares::remove(task) {
            shares::join(&task, false);
            shares::push(task);
        } else if let Some((_, cpus, _)) = self.urgent.iter_mut().find(|(other, ..)| is_it(other)) {
            shares::join(task, false);
            *cpus = cpus.within(task.claim.cpus());
        } else if self.favoured.as_ref().is_some_and(is_it) {
            shares::join(task, false);
        }
    }

    /// The first that goes first on one of these CPUs. Its group may have used up its share while it waited behind others,
    /// and a group's debt is bounded. So one that has waited long is judged again, and may have to take its turn.
    #[inline]
    fn pop_urgent(&mut self, free: CpuSet) -> Option<(Rc<Task>, CpuSet)> {
        loop {
            let is_unwanted = !shares::wanted_cpus().meets(free);
            let fits = |task: &Task| task.claim.cpus().meets(free);
            let at = self.urgent.iter().position(|(task, cpus, _)| cpus.meets(free) || is_unwanted && fits(task))?;
            let (task, cpus, woke_ns) = self.urgent.remove(at)?;
            let is_stale = crate::cgroup::is_divided() && clock::now() > woke_ns + SLICE_NS;
            if !is_stale {
                return Some((task, cpus));
            }
            match task.claim.fair_cpus() {
                cpus if cpus.meets(free) => return Some((task, cpus)),
                _ => shares::push(task),
            }
        }
    }

    /// The next of those that may have one of these CPUs, and which it may have. The `running` have the others.
    #[inline]
    pub(super) fn pop<'a>(
        &mut self,
        free: CpuSet,
        running: impl Iterator<Item = &'a Rc<Task>>,
    ) -> Option<(Rc<Task>, CpuSet)> {
        let fits = |task: &Task| task.claim.cpus().meets(free);
        let urgent = self.pop_urgent(free);
        let preferred = urgent.or_else(|| self.favoured.take_if(|task| fits(task)).map(|task| (task, free)));
        let (task, cpus) = match preferred {
            Some((task, cpus)) => {
                let cpus = cpus.within(free & task.claim.cpus());
                task.claim.note_preferred(cpus);
                (task, cpus)
            }
            None => {
                let cpu = (shares::wanted_cpus() & free).iter().next()?;
                // A group must not win a CPU for seeming to have had nothing of those that it has.
                running.filter(|_| crate::cgroup::is_divided()).for_each(|task| task.claim.settle());
                (shares::pop(cpu, free)?, CpuSet::only(cpu))
            }
        };
        let spare = shares::spare_cpus(free & task.claim.cpus());
        Some((task, if spare.is_empty() { cpus } else { spare }))
    }
}
