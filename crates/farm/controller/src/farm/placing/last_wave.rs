//! The last few episodes of a batch would leave most cores idle while they run. So they start early, and their agent has
//! all take turns.

use crate::farm::Farm;
use lockstep_episode::Warp;
use std::time::Duration;

/// A wave that is over sooner is not worth it.
const LEAST_AGE: Duration = Duration::from_secs(3);

impl Farm {
    /// How many clusters may start beyond the cores, given the batches that wait. Only a farm of one host has any: on
    /// others, the host that is first to have room may be twice as fast.
    pub(super) fn last_wave(&self, waiting: &[String]) -> usize {
        let ([batch], Some(host), 1) = (waiting, self.hosts.values().next(), self.hosts.len()) else { return 0 };
        let Some(queue) = self.batches[batch].running_queue() else { return 0 };
        let (cores, queued) = (host.record.agent.cores, queue.queued() as usize);
        if queue.source.left().is_none() || queued > cores / 2 {
            return 0;
        }
        let own = self.clusters.iter().filter(|(id, it)| it.batch() == Some(batch) && self.replica(**id).is_none());
        let warped = own.map(|(_, cluster)| cluster).filter(|cluster| cluster.episode.warp != Warp::Off);
        let ages = Vec::from_iter(warped.map(|cluster| cluster.placed.elapsed()));
        if ages.len() >= cores && ages.iter().any(|age| *age >= LEAST_AGE) { cores / 2 } else { 0 }
    }
}
