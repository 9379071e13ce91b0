//! Telling a cluster's hosts to end it.

use crate::farm::{
    leader::Leader,
    state::{Cluster, Farm, Loss},
};
use lockstep_api::{
    ClusterId, Result,
    link::{Command, ToAgent},
};
use std::sync::Arc;

impl Leader {
    /// Fails a cluster whose hosts still work. A client's cannot run again, so it first collects its members' results.
    pub(in crate::farm) fn fail_in_good_order(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, loss: Loss) {
        let can_stop = |cluster: &&Cluster| cluster.batch().is_none() && cluster.is_alive();
        let Some(cluster) = farm.clusters.get(&id).filter(can_stop) else { return self.fail(farm, id, loss) };
        // The order waits until the old shards go on.
        cluster.moves.give_up.cancel();
        let stop = farm.call_part(id, 0, Command::CutOff { reason: loss.reason.clone() }.into());
        let leader = self.clone();
        self.count_unmoved(farm, id);
        farm.clusters.modify(id, |cluster| cluster.loss = Some(loss));
        self.spawn(async move {
            if stop.await.is_err() {
                leader.farm().abort_parts(id);
            }
        });
    }

    /// No later leader can undo a cut-off, so the cancel that led to it must be durable first.
    pub(in crate::farm) fn ask_to_end_once_durable(self: &Arc<Self>, farm: &Farm, id: ClusterId) {
        if farm.clusters.get(&id).is_some_and(|cluster| cluster.cut_off.is_some()) {
            let (leader, durable) = (self.clone(), self.journal.durable());
            self.spawn(async move {
                if durable.await.is_ok() {
                    leader.farm().ask_to_end(id);
                }
            });
        }
    }
}

impl Farm {
    /// Has a cluster end as incomplete, and hand in its output so far.
    pub(in crate::farm) fn cut_off(&mut self, id: ClusterId, reason: &str) {
        self.clusters.modify(id, |cluster| cluster.cut_off = Some(reason.to_owned()));
        self.ask_to_end(id);
    }

    /// Stops a batch's cluster. A base run that has reached its fork, or only repeats another, stands for no branch's run.
    /// So it gives no verdict, and is made again for those that are queued.
    pub(super) fn stop_for_caller(&mut self, id: ClusterId) -> Result<()> {
        let cluster = self.cluster(id)?;
        // A new leader learns a base run's state as its hosts join.
        if cluster.inherited && cluster.is_trunk() && cluster.is_preparing() {
            cluster.parts.iter().try_for_each(|part| self.link(&part.host).map(drop))?;
        }
        let is_paused = cluster.is_paused();
        match self.replica_mut(id) {
            Some(trunk) if trunk.horizon_ns.is_some() || is_paused => {
                trunk.must_relocate = true;
            }
            _ => self.cut_off(id, "it was removed"),
        }
        Ok(())
    }

    /// This is done again with each report of a shard's state, since the cluster may not have started, or a link be lost.
    fn ask_to_end(&self, id: ClusterId) {
        let Some(cluster) = self.clusters.get(&id).filter(|cluster| !cluster.is_preparing()) else { return };
        if let Some(reason) = cluster.cut_off.clone().filter(|_| cluster.parts[0].has_guests())
            && let Ok(link) = self.link(&cluster.parts[0].host)
        {
            drop(link.call(id, Command::CutOff { reason }.into()));
        }
    }

    pub(in crate::farm) fn abort_parts(&self, id: ClusterId) {
        let parts = self.clusters.get(&id).into_iter().flat_map(|cluster| &cluster.parts);
        parts.filter(|part| part.has_guests()).for_each(|part| self.tell(&part.host, ToAgent::Abort(id)));
    }
}
