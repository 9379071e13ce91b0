//! The last few episodes of a batch would leave most cores idle while they run, and so would a long one that had waited
//! for a run slot. So they start early, and their agent has all take turns.

use crate::farm::state::{Farm, Open};
use lockstep_episode::Warp;
use std::{collections::HashSet, time::Duration};

/// A wave that is over sooner is not worth it.
pub(super) const LEAST_AGE: Duration = Duration::from_secs(3);

impl Farm {
    /// How many clusters may start beyond the cores, while only this batch waits. This is for a farm of one host.
    /// One of several has [a plan](super::finishing).
    pub(super) fn last_wave(&self, batch: &str) -> Option<usize> {
        let (name, host) = self.hosts.iter().next().filter(|_| self.hosts.len() == 1)?;
        let queue = self.batches[batch].running_queue()?;
        let (cores, queued) = (host.record.agent.cores, queue.queued() as usize);
        if queue.source.left().is_none() || queued > 2 * cores {
            return None;
        }
        let own = self.clusters.of(batch).filter(|(id, _)| self.replica(*id).is_none());
        let own = Vec::from_iter(own.map(|(_, cluster)| cluster).filter(|cluster| cluster.episode.warp != Warp::Off));
        if own
            .iter()
            .map(|it| &it.episode)
            .chain(queue.waiting().map(|it| &it.job.episode))
            .any(|it| it.claimed_cores() > 1)
        {
            return None;
        }
        let beyond = own.len().checked_sub(cores).filter(|_| own.iter().any(|it| it.placed.elapsed() >= LEAST_AGE))?;
        // Those that take turns end together, so few may before the batch has its first verdict.
        let wave = if queue.last_end_ns.is_some() { cores } else { cores / 2 };
        // One whose base run came late need not wait for the smaller ones that started meanwhile.
        let hefts = HashSet::from_iter(own.iter().map(|cluster| cluster.episode.heft()));
        let has_trunk = |prefix| self.warmth.is_warm(name, &prefix) && self.warmth.booting(&prefix).is_empty();
        let is_overtaken = |open: &Open| open.exceeds_any(&hefts) && queue.prefix(open.job.root).is_some_and(has_trunk);
        let catches_up = beyond < cores && queue.waiting().any(is_overtaken);
        (queued <= wave).then_some(wave).max(catches_up.then_some(beyond + 1))
    }
}
