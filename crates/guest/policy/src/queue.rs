//! The threads that wait for a CPU. Those that a timer or a packet woke go first, unless they have had far more than their
//! share. The rest take [their turns](crate::shares).
//!
//! Most threads wake on an idle member, and sleep again before any other wakes. Nobody is owed anything before or after that,
//! so such a thread's shares are reckoned only if it comes to have a rival.

use crate::{
    CpuSet,
    shares::{Claim, Shares, Thread},
};
use alloc::{collections::VecDeque, rc::Rc, vec::Vec};

/// The seed draws each slice's length from between these.
pub const SLICE_NS: u64 = 1_000_000;
pub const LONGEST_SLICE_NS: u64 = 3_000_000;

pub struct Queue<T> {
    /// While there is one, no other thread has a CPU or wants one.
    lone: Option<Lone<T>>,
    /// Each with the CPUs on which it goes first, and when it woke.
    urgent: VecDeque<(Rc<T>, CpuSet, u64)>,
    /// One whose waker has made way for it.
    favoured: Option<Rc<T>>,
    shares: Shares<T>,
}

struct Lone<T> {
    task: Rc<T>,
    has_cpu: bool,
    /// When it got that, or else when it woke.
    since_ns: u64,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { lone: None, urgent: VecDeque::new(), favoured: None, shares: Shares::default() }
    }
}

impl<T: Thread> Queue<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        match &self.lone {
            Some(lone) => lone.has_cpu,
            None => self.urgent.is_empty() && self.favoured.is_none() && self.shares.wanted_cpus().is_empty(),
        }
    }

    /// How many wait to go before other threads.
    #[inline]
    pub fn urgent_count(&self) -> usize {
        self.urgent.len()
    }

    pub fn all(&self, mut holds: impl FnMut(&Rc<T>) -> bool) -> bool {
        let lone = self.lone.iter().filter(|lone| !lone.has_cpu).map(|lone| &lone.task);
        let mut firsts = self.urgent.iter().map(|(task, ..)| task).chain(&self.favoured).chain(lone);
        firsts.all(&mut holds) && self.shares.all_waiting(holds)
    }

    /// Reckons what was put off for a lone thread, if there is one.
    #[inline]
    pub fn catch_up(&mut self) {
        let Some(Lone { task, has_cpu, since_ns }) = self.lone.take() else { return };
        self.shares.join(&task, false);
        let cpus = task.claim().cpus();
        if has_cpu {
            task.claim().note_preferred(cpus);
            task.claim().begin_slice(since_ns);
        } else {
            self.urgent.push_back((task, cpus, since_ns));
        }
    }

    /// Has a thread wait for its turn. One that `is_new` has never run.
    #[inline]
    pub fn push(&mut self, task: Rc<T>, is_new: bool) {
        self.catch_up();
        self.shares.join(&task, is_new);
        self.shares.push(task);
    }

    pub fn can_favour(&self) -> bool {
        self.favoured.is_none()
    }

    pub fn push_favoured(&mut self, task: Rc<T>) {
        self.catch_up();
        self.shares.join(&task, false);
        self.favoured = Some(task);
    }

    /// Queues one that no thread has woken. `holders` have the CPUs that are not `free`. Returns whether they should soon make way.
    #[inline]
    pub fn push_urgent<'a>(
        &mut self,
        (task, is_new): (Rc<T>, bool),
        now_ns: u64,
        free: CpuSet,
        holders: impl ExactSizeIterator<Item = (&'a Claim<T>, u32)> + Clone,
    ) -> bool
    where
        T: 'a,
    {
        if holders.len() == 0 && !is_new && self.is_empty() {
            self.lone = Some(Lone { task, has_cpu: false, since_ns: now_ns });
            return false;
        }
        self.catch_up();
        if !free.meets(task.allowed_cpus()) {
            holders.clone().for_each(|(claim, _)| claim.settle(now_ns));
        }
        self.shares.join(&task, is_new);
        let cpus = task.claim().fair_cpus();
        let mut holders = holders.filter(|(_, cpu)| cpus.has(*cpu));
        if !free.meets(cpus) && holders.all(|(claim, cpu)| task.claim().is_far_ahead(claim, cpu)) {
            self.shares.push(task);
            return false;
        }
        self.urgent.push_back((task, cpus, now_ns));
        self.urgent.len() > (free & cpus).len() as usize
    }

    /// The queued threads whose group or CPUs have changed.
    pub fn misplaced(&mut self) -> Vec<Rc<T>> {
        self.catch_up();
        let mut misplaced = Vec::new();
        self.all(|task| {
            misplaced.extend((!self.shares.is_in_place(task)).then(|| task.clone()));
            true
        });
        misplaced
    }

    /// Places a thread anew, if it is queued.
    pub fn review(&mut self, task: &T) {
        self.catch_up();
        let is_it = |other: &Rc<T>| core::ptr::eq(&**other, task);
        if let Some(task) = self.shares.remove(task) {
            self.push(task, false);
        } else if let Some((_, cpus, _)) = self.urgent.iter_mut().find(|(other, ..)| is_it(other)) {
            self.shares.join(task, false);
            *cpus = cpus.within(task.claim().cpus());
        } else if self.favoured.as_ref().is_some_and(is_it) {
            self.shares.join(task, false);
        }
    }

    /// For a thread that this one makes.
    pub fn claim_for_child(&mut self, maker: &T, now_ns: u64) -> Claim<T> {
        self.catch_up();
        maker.claim().settle(now_ns);
        maker.claim().for_child()
    }

    /// Returns whether its weight has risen, which calls for a [review](Self::review).
    pub fn set_nice(&mut self, task: &T, nice: i32, now_ns: u64) -> bool {
        self.catch_up();
        task.claim().settle(now_ns);
        task.claim().set_nice(nice)
    }

    /// A thread that has a CPU yields it.
    pub fn put_behind(&mut self, task: &T) {
        self.catch_up();
        task.claim().put_behind();
    }

    /// The first that goes first on one of these CPUs. Its group may have used up its share while it waited behind others,
    /// and a group's debt is bounded. So one that has waited long is judged again, and may have to take its turn.
    #[inline]
    fn pop_urgent(&mut self, free: CpuSet, now_ns: u64) -> Option<(Rc<T>, CpuSet)> {
        loop {
            let is_unwanted = !self.shares.wanted_cpus().meets(free);
            let fits = |task: &T| task.claim().cpus().meets(free);
            let at = self.urgent.iter().position(|(task, cpus, _)| cpus.meets(free) || is_unwanted && fits(task))?;
            let (task, cpus, woke_ns) = self.urgent.remove(at)?;
            let is_stale = task.has_groups() && now_ns > woke_ns + SLICE_NS;
            if !is_stale {
                return Some((task, cpus));
            }
            match task.claim().fair_cpus() {
                cpus if cpus.meets(free) => return Some((task, cpus)),
                _ => self.shares.push(task),
            }
        }
    }

    /// Begins the slice of the next of those that may have one of these CPUs, and says which it may have. The `running` have the others.
    #[inline]
    pub fn pop<'a>(
        &mut self,
        free: CpuSet,
        now_ns: u64,
        running: impl Iterator<Item = &'a T>,
    ) -> Option<(Rc<T>, CpuSet)>
    where
        T: 'a,
    {
        if self.is_empty() {
            return None;
        }
        if let Some(lone) = &mut self.lone {
            (lone.has_cpu, lone.since_ns) = (true, now_ns);
            return Some((lone.task.clone(), lone.task.allowed_cpus()));
        }
        let fits = |task: &T| task.claim().cpus().meets(free);
        let urgent = self.pop_urgent(free, now_ns);
        let preferred = urgent.or_else(|| self.favoured.take_if(|task| fits(task)).map(|task| (task, free)));
        let (task, cpus) = match preferred {
            Some((task, cpus)) => {
                let cpus = cpus.within(free & task.claim().cpus());
                task.claim().note_preferred(cpus);
                (task, cpus)
            }
            None => {
                let cpu = (self.shares.wanted_cpus() & free).iter().next()?;
                // A group must not win a CPU for seeming to have had nothing of those that it has.
                running.filter(|task| task.has_groups()).for_each(|task| task.claim().settle(now_ns));
                (self.shares.pop(cpu, free)?, CpuSet::only(cpu))
            }
        };
        task.claim().begin_slice(now_ns);
        let spare = self.shares.spare_cpus(free & task.claim().cpus());
        Some((task, if spare.is_empty() { cpus } else { spare }))
    }

    /// Ends the slice of a thread that wants another. It counts as `extra_ns` longer than it was.
    #[inline]
    pub fn requeue(&mut self, task: Rc<T>, now_ns: u64, extra_ns: u64) {
        self.catch_up();
        task.claim().end_slice(now_ns + extra_ns);
        self.push(task, false);
    }

    /// Ends the slice of one that does not. If it `was_last`, no other has a CPU.
    #[inline]
    pub fn leave(&mut self, task: &T, cpu: u32, now_ns: u64, was_last: bool) {
        let was_lone = self.lone.take().is_some();
        if !was_lone {
            task.claim().end_slice(now_ns);
            self.shares.leave(task.claim(), cpu);
        }
        if was_lone || was_last && self.is_empty() {
            self.shares.note_idle();
        }
    }

    /// A thread whose slice has just begun wants no CPU after all.
    pub fn withdraw(&mut self, task: &T, now_ns: u64) {
        self.catch_up();
        task.claim().end_slice(now_ns);
        task.claim().withdraw();
    }
}
