//! Made-up threads, given CPUs as the kernel would give them.

use lockstep_policy::{
    CpuSet,
    queue::{LONGEST_SLICE_NS, Queue, SLICE_NS},
    shares::{self, Claim, Rivals},
};
use proptest::{collection::vec, prelude::*};
use std::{cell::Cell, rc::Rc};

#[derive(Default)]
struct Group(Rivals<Thread>);

#[derive(Default)]
struct Thread {
    claim: Claim<Self>,
    cpus: CpuSet,
    group: Option<Rc<Group>>,
    /// It sleeps once this is done.
    work_ns: Cell<u64>,
    had_ns: Cell<u64>,
}

impl shares::Group<Thread> for Group {
    fn rivals(&self) -> &Rivals<Thread> {
        &self.0
    }

    fn parent(&self) -> Option<&Self> {
        None
    }
}

impl shares::Thread for Thread {
    type Group = Group;

    fn claim(&self) -> &Claim<Self> {
        &self.claim
    }

    fn allowed_cpus(&self) -> CpuSet {
        self.cpus
    }

    fn group(&self) -> Option<Rc<Group>> {
        self.group.clone()
    }

    fn has_groups(&self) -> bool {
        true
    }
}

#[derive(Default)]
struct Member {
    queue: Queue<Thread>,
    cpus: CpuSet,
    /// Each with its CPU and its end.
    slices: Vec<(Rc<Thread>, u32, u64)>,
    slice_ns: u64,
    now_ns: u64,
}

impl Member {
    fn new(cpus: u32, slice_ns: u64) -> Self {
        Self { cpus: CpuSet::first(cpus), slice_ns, ..Self::default() }
    }

    fn thread(&mut self, nice: i32, affinity: u64, group: Option<&Rc<Group>>) -> Rc<Thread> {
        let thread = Thread { cpus: CpuSet(affinity).within(self.cpus), group: group.cloned(), ..Thread::default() };
        self.queue.set_nice(&thread, nice, self.now_ns);
        thread.into()
    }

    fn free(&self) -> CpuSet {
        self.slices.iter().fold(self.cpus, |free, (_, cpu, _)| free.without(CpuSet::only(*cpu)))
    }

    fn wake(&mut self, thread: &Rc<Thread>, work_ns: u64) {
        if thread.work_ns.replace(thread.work_ns.get() + work_ns) == 0 {
            let (free, holders) = (self.free(), self.slices.iter().map(|(thread, cpu, _)| (&thread.claim, *cpu)));
            self.queue.push_urgent((thread.clone(), false), self.now_ns, free, holders);
        }
    }

    fn run_for(&mut self, ns: u64) {
        let until_ns = self.now_ns + ns;
        while self.now_ns < until_ns {
            while let free @ CpuSet(1..) = self.free()
                && let Some((thread, cpus)) = self.queue.pop(free, self.now_ns, self.slices.iter().map(|it| &*it.0))
            {
                assert_eq!(cpus & free & thread.cpus, cpus);
                let end_ns = self.now_ns + self.slice_ns.min(thread.work_ns.get());
                self.slices.push((thread, cpus.iter().next().unwrap(), end_ns));
            }
            assert!(self.queue.all(|thread| !thread.cpus.meets(self.free())), "a thread waits beside a free CPU");
            let step_ns = self.slices.iter().map(|it| it.2).fold(until_ns, u64::min) - self.now_ns;
            self.now_ns += step_ns;
            for (thread, ..) in &self.slices {
                thread.work_ns.update(|ns| ns - step_ns);
                thread.had_ns.update(|ns| ns + step_ns);
            }
            while let Some(at) = self.slices.iter().position(|it| it.2 == self.now_ns) {
                match self.slices.remove(at) {
                    (thread, ..) if thread.work_ns.get() > 0 => self.queue.requeue(thread, self.now_ns, 0),
                    (thread, cpu, _) => self.queue.leave(&thread, cpu, self.now_ns, self.slices.is_empty()),
                }
            }
        }
    }
}

const RUN_NS: u64 = 3_000_000_000;

fn group(percent: u64) -> Rc<Group> {
    let group = Group::default();
    group.0.set_weight(percent);
    group.into()
}

/// Whether each has had its weight's share of a run, to a hundredth of that run.
fn is_by_weight(had_ns: impl Iterator<Item = u64>, weights: &[f64]) -> bool {
    let sum: f64 = weights.iter().sum();
    had_ns.zip(weights).all(|(had_ns, weight)| (had_ns as f64 / RUN_NS as f64 - weight / sum).abs() < 0.01)
}

proptest! {
    #[test]
    fn threads_share_a_cpu_by_niceness(nices in vec(-20..20, 2..8), slice_ns in SLICE_NS..LONGEST_SLICE_NS) {
        let mut member = Member::new(1, slice_ns);
        let threads: Vec<_> = nices.iter().map(|nice| member.thread(*nice, 1, None)).collect();
        threads.iter().for_each(|thread| member.wake(thread, RUN_NS));
        member.run_for(RUN_NS);
        let weights: Vec<_> = nices.iter().map(|nice| 0.8_f64.powi(*nice)).collect();
        prop_assert!(is_by_weight(threads.iter().map(|it| it.had_ns.get()), &weights));
    }

    #[test]
    fn groups_share_a_cpu_by_weight_however_many_threads_they_have(groups in vec((1..1000_u64, 1..6), 2..5)) {
        let mut member = Member::new(1, SLICE_NS);
        let mut fill = |group, count| Vec::from_iter((0..count).map(|nice| member.thread(nice, 1, Some(&group))));
        let threads: Vec<_> = groups.iter().map(|(percent, count)| fill(group(*percent), *count)).collect();
        threads.iter().flatten().for_each(|thread| member.wake(thread, RUN_NS));
        member.run_for(RUN_NS);
        let weights: Vec<_> = groups.iter().map(|(percent, _)| *percent as f64).collect();
        prop_assert!(is_by_weight(threads.iter().map(|all| all.iter().map(|it| it.had_ns.get()).sum()), &weights));
    }

    #[test]
    fn nobody_starves_or_waits_beside_a_free_cpu(cpus in 1..5_u32, kinds in vec((-5..5, 0..16_u64, 0..3_usize), 1..10)) {
        let (mut member, groups) = (Member::new(cpus, SLICE_NS), [group(50), group(300)]);
        let threads: Vec<_> = kinds.iter().map(|(nice, cpus, nth)| member.thread(*nice, *cpus, groups.get(*nth))).collect();
        for thread in &threads {
            member.wake(thread, 2 * RUN_NS);
            member.run_for(SLICE_NS / 3);
        }
        member.run_for(RUN_NS);
        prop_assert!(threads.iter().all(|it| it.had_ns.get() > LONGEST_SLICE_NS));
    }

    #[test]
    fn putting_off_a_lone_threads_shares_changes_no_turn(
        cpus in 1..3_u32,
        wakes in vec((0..5_usize, 1..4 * SLICE_NS, 0..6 * SLICE_NS), 1..60),
    ) {
        let [short, long] = [false, true].map(|is_eager| {
            let (mut member, groups) = (Member::new(cpus, SLICE_NS), [group(50), group(300)]);
            let threads: Vec<_> = (0..5).map(|nth| member.thread(nth, 0, groups.get(nth as usize / 2))).collect();
            Vec::from_iter(wakes.iter().map(|(nth, work_ns, gap_ns)| {
                member.wake(&threads[*nth], *work_ns);
                if is_eager {
                    member.queue.catch_up();
                }
                member.run_for(*gap_ns);
                Vec::from_iter(threads.iter().map(|it| it.had_ns.get()))
            }))
        });
        prop_assert_eq!(short, long);
    }
}
