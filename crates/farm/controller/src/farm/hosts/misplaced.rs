//! Clusters that are not where a restored store has them. None is looked for: each fails, and says why.

use super::Hosts;
use crate::farm::state::{Cluster, Farm, Loss, cluster_key};
use lockstep_api::{
    Cause, ClusterId,
    link::PartState,
    moving::{Finding, Standing},
};
use std::collections::HashMap;

const RESTORED: &str = "the farm was restored";

impl Hosts<'_> {
    /// Compares the shards of an agent that joins with their clusters' records.
    pub(super) fn lose_misplaced(
        self,
        farm: &mut Farm,
        host: &str,
        held: &HashMap<ClusterId, PartState>,
        moved: &HashMap<ClusterId, Standing>,
    ) {
        // A folder that was left does not say how its cluster came there.
        for (id, _) in held.iter().filter(|(_, state)| !state.is_left()) {
            let Some(cluster) = farm.clusters.get(id) else { continue };
            let (standing, is_named) = (moved.get(id).copied().unwrap_or_default(), cluster.part_on(host).is_some());
            match cluster.moves.register.judge(farm.epoch, standing, is_named) {
                Finding::Recorded => {}
                Finding::Other => self.lose_to_restore(farm, *id, host),
                // The record's hosts may have been shut down since, and are not waited for.
                Finding::Later => cluster.hosts().iter().for_each(|own| self.lose_to_restore(farm, *id, own)),
            }
        }
    }

    /// It does nothing unless the record has a shard on that host. Only a restore can make that the wrong one.
    pub(super) fn lose_to_restore(self, farm: &mut Farm, id: ClusterId, host: &str) {
        if farm.clusters.get(&id).is_some_and(|cluster| cluster.part_on(host).is_some()) {
            let reason = format!("{RESTORED}, and its store does not know the outcome of the cluster's last move");
            self.lose_part(farm, id, host, Loss::new(Cause::Outage, reason));
        }
    }

    /// A cluster that has not been found since a restore may have moved or ended in the history that was given up.
    pub(super) fn naming_any_restore(self, farm: &Farm, id: ClusterId, loss: Loss) -> Loss {
        let is_unfound = farm.clusters.get(&id).is_some_and(|cluster: &Cluster| cluster.inherited);
        if is_unfound
            && !loss.reason.starts_with(RESTORED)
            && self.leader.journal.state().is_restored_since(&cluster_key(id))
        {
            // It outranks what its other shards say of their lost peer.
            let reason = format!("{RESTORED} since its store last recorded the cluster, and {}", loss.reason);
            return Loss { cause: loss.cause.max(Cause::Outage), reason, ..loss };
        }
        loss
    }
}
