//! The last few episodes of a batch would leave most cores idle while they run. So they start early, and their agent has
//! all take turns.

use crate::farm::state::Farm;
use lockstep_episode::Warp;
use std::time::Duration;

/// A wave that is over sooner is not worth it.
const LEAST_AGE: Duration = Duration::from_secs(3);

impl Farm {
    /// How many clusters may start beyond the cores, while only this batch waits. Only a farm of one host has any: on
    /// others, the host that is first to have room may be twice as fast.
    pub(super) fn last_wave(&self, batch: &str) -> Option<usize> {
        let host = self.hosts.values().next().filter(|_| self.hosts.len() == 1)?;
        let queue = self.batches[batch].running_queue()?;
        let (cores, queued) = (host.record.agent.cores, queue.queued() as usize);
        if queue.source.left().is_none() || queued > cores / 2 {
            return None;
        }
        let own = self.clusters.of(batch).filter(|(id, _)| self.replica(*id).is_none());
        let warped = own.map(|(_, cluster)| cluster).filter(|cluster| cluster.episode.warp != Warp::Off);
        let ages = Vec::from_iter(warped.map(|cluster| cluster.placed.elapsed()));
        (ages.len() >= cores && ages.iter().any(|age| *age >= LEAST_AGE)).then_some(cores / 2)
    }
}
