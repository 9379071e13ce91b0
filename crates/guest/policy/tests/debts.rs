//! Made-up programs, charged as the kernel would charge them.

use lockstep_policy::{
    ClusterNs, HostNs, Throttle,
    debt::{DUE, Debt, LEAST_CREDIT, Lap},
    spare::{Spare, Usage},
};
use proptest::{collection::vec, prelude::*};

/// One thread on a host where a check of the clock costs `check`, and is taken to cost `estimate`.
struct Program {
    throttle: Throttle,
    check: HostNs,
    estimate: HostNs,
    debt: Debt,
    lap: Lap,
    now: ClusterNs,
    samples: u64,
}

impl Program {
    fn new(percent: u64, check: u64, estimate: u64) -> Self {
        let (debt, lap, now, samples) = Default::default();
        Self {
            throttle: Throttle { percent },
            check: HostNs(check),
            estimate: HostNs(estimate),
            debt,
            lap,
            now,
            samples,
        }
    }

    /// Computes, and reads the clock.
    fn step(&mut self, burst_ns: u64) -> ClusterNs {
        let earlier = self.throttle.apply(self.lap.used);
        self.lap.used += HostNs(burst_ns) + self.check;
        self.lap.checking += self.estimate;
        if self.lap.used >= self.debt.credit(self.throttle) {
            // What the sample itself takes.
            self.lap.used += HostNs(250);
            let owed = std::mem::take(&mut self.lap).owed(self.throttle);
            self.debt.add(owed);
            self.now += self.debt.take_due(owed - earlier);
            self.samples += 1;
        }
        self.now
    }
}

/// Runs of like bursts, from a tight loop to jobs of milliseconds.
fn bursts() -> impl Strategy<Value = Vec<u64>> {
    let runs = vec(prop_oneof![(0..3000_u64, 1..600_usize), (0..3_000_000_u64, 1..3_usize)], 1..20);
    runs.prop_map(|runs| runs.into_iter().flat_map(|(ns, count)| vec![ns; count]).collect())
}

proptest! {
    #[test]
    fn after_any_history_a_reading_is_close_behind_the_work(bursts in bursts(), percent in 1..20_u64, check in 0..300_u64) {
        let (mut program, mut work) = (Program::new(100 * percent, check, check), HostNs::ZERO);
        for burst_ns in bursts {
            work += HostNs(burst_ns);
            let now = program.step(burst_ns);
            prop_assert!(now + DUE + LEAST_CREDIT > program.throttle.apply(work));
        }
    }

    #[test]
    fn a_job_reads_as_long_as_it_is(bursts in bursts(), job_ns in 100_000..3_000_000_u64) {
        let mut program = Program::new(100, 0, 0);
        let began = bursts.iter().map(|&ns| program.step(ns)).last().unwrap();
        let took = program.step(job_ns) - began;
        prop_assert!((ClusterNs(job_ns)..ClusterNs(job_ns) + DUE + LEAST_CREDIT).contains(&took));
    }

    #[test]
    fn idle_time_pays_for_no_more_than_its_length(turns in vec((0..3_usize, 0..100_u64, 0..100_u64), 1..100)) {
        let (mut spare, mut debts, mut idle, mut work) = (Spare::NEW, [Debt::default(); 3], 0, 0);
        for (process, work_ns, idle_ns) in turns {
            spare.pay_by_idling(&mut debts[process]);
            debts[process].add(ClusterNs(work_ns));
            spare.note_idle(ClusterNs(idle_ns));
            (work, idle) = (work + work_ns, idle + idle_ns);
            prop_assert!(debts.iter().map(|debt| debt.owed().0).sum::<u64>() + idle >= work);
        }
    }

    #[test]
    fn the_grid_never_charges_ahead_of_the_work(now in 0..1_u64 << 40, owed in 2_000_000..9_000_000_u64) {
        let mut debt = Debt::default();
        debt.add(ClusterNs(owed));
        let charge = debt.take_to_grid(ClusterNs(now));
        prop_assert_eq!(((now + charge.0) % 2_000_000, charge + debt.owed()), (0, ClusterNs(owed)));
        prop_assert!(debt.owed().0 < 2_000_000);
    }
}

#[test]
fn a_loop_on_the_clock_gets_on_with_few_samples_even_if_a_check_is_overrated() {
    let mut program = Program::new(100, 200, 900);
    let now = (0..100_000).map(|_| program.step(0)).last().unwrap();
    assert!(now > ClusterNs(100_000 * 40) && program.samples < 2000, "{now:?} {}", program.samples);
}

#[test]
fn a_member_with_no_idle_cpu_is_excused_a_twentieth_which_still_counts_as_cpu_time() {
    let (mut spare, mut debt) = (Spare::NEW, Debt::default());
    debt.add(ClusterNs(10_000_000));
    for now in (1..=100).map(|nth| ClusterNs(nth * 200_000)) {
        spare.excuse(&mut debt, ClusterNs::MAX, || Usage { now, held: now, cpus: 1 });
    }
    assert_eq!((debt.owed(), debt.take_off_clock()), (ClusterNs(9_000_000), ClusterNs(1_000_000)));
}
