//! How much work waits, for an autoscaler.

use super::{farm::Farm, queue::Queue};
use lockstep_api::Team;
use std::collections::HashMap;

/// An average follows about this many of the last verdicts.
const WINDOW: u32 = 200;

/// What an episode takes, on average.
#[derive(Clone, Copy, Default)]
pub struct Costs {
    core_seconds: f64,
    verdicts: u32,
}

impl Costs {
    pub fn learn(&mut self, core_seconds: f64) {
        self.verdicts = WINDOW.min(self.verdicts + 1);
        self.core_seconds += (core_seconds - self.core_seconds) / f64::from(self.verdicts);
    }
}

impl Farm {
    fn queues_with_work(&self) -> impl Iterator<Item = (&String, &Queue)> {
        self.batches.iter().filter(|(_, it)| it.may_have_work()).filter_map(|(id, it)| Some((id, it.queue.as_ref()?)))
    }

    /// The cores on which queued episodes would start now if the farm had them, after `jobs` and teams' caps.
    pub fn wanted_cores(&self) -> f64 {
        let mut allowances = HashMap::<&Team, u64>::new();
        let wanted = |(id, queue): (&String, &'_ Queue), allowance: &mut u64| {
            let clusters = queue.queued().min(queue.jobs.saturating_sub(self.plan.running.count(id)) as u64);
            let clusters = clusters.min(*allowance);
            *allowance -= clusters;
            clusters as f64 * queue.kind().map_or(1.0, |kind| self.demands.seen(kind).cores)
        };
        self.queues_with_work().fold(0.0, |cores, (id, queue)| {
            let allowance = allowances.entry(&queue.team).or_insert_with(|| {
                let quota = self.quota(&queue.team);
                quota.most.saturating_sub(quota.held) as u64
            });
            cores + wanted((id, queue), allowance)
        })
    }

    /// A batch that has no verdict yet goes by the farm's.
    pub fn queued_core_seconds(&self) -> f64 {
        let each = |queue: &Queue| if queue.costs.verdicts > 0 { queue.costs } else { self.costs }.core_seconds;
        self.queues_with_work().fold(0.0, |sum, (_, queue)| sum + queue.queued() as f64 * each(queue))
    }
}
