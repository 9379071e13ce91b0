//! Whether a base run saves more time than it costs. Where little could be lost the answer is yes, so that it does not
//! depend on the host's load.
//!
//! `journal/bugs/cheap-trunk-restores-slower-than-it-boots.md` has the measurements.

use crate::Part;
use parking_lot::Mutex;
use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

const SMALL_LOSS: Duration = Duration::from_millis(1500);
/// What a save and a restore take together, at worst.
const SNAPSHOT_NS_PER_PROCESS: u64 = 10_000_000;
const SNAPSHOT_NS_PER_BYTE: u64 = 5;
const FEW_PROCESSES: u32 = 150;
/// One makes the base run and one takes it, and ending it costs as much again.
const FORKS_PER_SHARE: u32 = 3;
const FORK_PER_PROCESS: Duration = Duration::from_micros(1700);
const FEW_FORKS: u32 = 100;
/// Base runs that are left this far apart are taken to be for different batches.
const BATCH_GAP: Duration = Duration::from_secs(1);

fn processes(part: &Part) -> u32 {
    part.gauges().processes.load(Relaxed).max(1) as u32
}

/// `cost` is the real time in which the base run was reached. Ask before its first copy, after which its files no
/// longer count as its own.
pub(super) fn is_worth_storing(part: &Part, cost: Duration) -> bool {
    let memory_bytes = part.gauges().memory_bytes.load(Relaxed);
    let snapshot_ns = u64::from(processes(part)) * SNAPSHOT_NS_PER_PROCESS + memory_bytes * SNAPSHOT_NS_PER_BYTE;
    Duration::from_nanos(snapshot_ns) <= cost.max(SMALL_LOSS)
}

/// For a base run at a `fork_at`.
pub(super) fn is_worth_keeping(part: &Part, cost: Duration) -> bool {
    processes(part) <= FEW_PROCESSES || FORK_PER_PROCESS * FORKS_PER_SHARE * processes(part) <= cost
}

/// The time that goes into base runs that no `fork_at` has asked for.
#[derive(Default)]
pub struct SharingCosts(Mutex<Option<Forks>>);

struct Forks {
    count: u32,
    /// The sum of their times for one process.
    total: Duration,
    asked: Instant,
}

impl SharingCosts {
    pub(super) fn note_fork(&self, part: &Part, took: Duration) {
        self.add(processes(part), took, Instant::now());
    }

    pub(super) fn is_worth_sharing(&self, part: &Part, cost: Duration) -> bool {
        self.pays(processes(part), cost, Instant::now())
    }

    fn add(&self, processes: u32, took: Duration, now: Instant) {
        let forks = &mut *self.0.lock();
        let forks = forks.get_or_insert(Forks { count: 0, total: Duration::ZERO, asked: now });
        (forks.count, forks.total) = (forks.count.saturating_add(1), forks.total + took / processes);
    }

    fn pays(&self, processes: u32, cost: Duration, now: Instant) -> bool {
        let forks = &mut *self.0.lock();
        forks.take_if(|forks| now > std::mem::replace(&mut forks.asked, now) + BATCH_GAP);
        forks.as_ref().is_none_or(|forks| {
            forks.count < FEW_FORKS || forks.total / forks.count * FORKS_PER_SHARE * processes <= cost
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_batch_stops_sharing_only_boots_that_are_quicker_than_their_forks() {
        let (costs, now, ms) = (SharingCosts::default(), Instant::now(), Duration::from_millis);
        let shared = (0..1000).filter(|_| costs.pays(2, ms(10), now)).inspect(|_| costs.add(2, ms(10), now)).count();
        assert_eq!(shared, 100);
        assert!(costs.pays(2, ms(30), now) && !costs.pays(4, ms(30), now));
        assert!(costs.pays(2, ms(10), now + 2 * BATCH_GAP));
    }
}
