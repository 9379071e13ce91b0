//! The store's record of which clusters are where, and keeping the agents to it.

use crate::{
    farm::{
        leader::Leader,
        state::{Change, Cluster, Farm, Origin, Reached, Standing, cluster_key},
    },
    store::Write,
};
use futures_util::FutureExt;
use lockstep_api::{ClusterId, Error, Result, link::ToAgent};
use std::sync::Arc;

impl Farm {
    pub(super) fn may_have_results(&self, id: ClusterId) -> bool {
        self.clusters.get(&id).is_none_or(|cluster| cluster.recorded.is_some())
    }
}

impl Leader {
    /// Says why nothing can be done with a cluster but to remove it, if that is so.
    pub fn check_not_stranded(&self, id: ClusterId) -> Result<()> {
        let why = |(_, error): &(_, Error)| error.kind.because(format!("cluster {id} cannot be reached: {error}"));
        self.farm().stranded.get(&id).map(why).map_or(Ok(()), Err)
    }

    pub(in crate::farm) fn add_cluster(&self, farm: &mut Farm, id: ClusterId, mut cluster: Cluster) {
        let queue = cluster.batch().and_then(|batch| farm.queue_mut(batch));
        if queue.is_none_or(|queue| queue.source.resumes()) {
            drop(self.record(id, &mut cluster));
        }
        if let Some(commit) = cluster.recorded.clone().filter(|_| !cluster.is_trunk())
            && let Some(batch) = cluster.batch().and_then(|batch| farm.batches.get_mut(batch))
        {
            batch.uncommitted.stage(Change::Placed);
            batch.uncommitted.await_commit(commit);
        }
        farm.lease(id, cluster.owner.clone());
        farm.clusters.insert(id, cluster);
    }

    fn record(&self, id: ClusterId, cluster: &mut Cluster) -> impl Future<Output = Result<()>> + use<> {
        if cluster.recorded.is_none() {
            self.journal.write(cluster.save(id));
        }
        cluster.recorded.get_or_insert_with(|| self.journal.next_commit().shared()).clone()
    }

    /// Wraps a write of a cluster's results, so that it begins once the store knows of it and ends before any deletion.
    pub(super) fn store_results<F>(
        &self,
        id: ClusterId,
        cluster: &mut Cluster,
        write: F,
    ) -> impl Future<Output = Result<()>> + use<F>
    where
        F: Future<Output = Result<()>>,
    {
        let recorded = self.record(id, cluster);
        cluster.storing.track_future(async {
            recorded.await?;
            write.await
        })
    }

    /// Notes a reading that a client may be told. A client's cluster is not run again, so if it fails, even under a later
    /// leader, its report must not read lower.
    pub(in crate::farm) fn note_reading(&self, id: ClusterId, cluster: &mut Cluster, reading: Reached) {
        cluster.reached.raise(reading);
        if matches!(cluster.origin, Origin::Caller { .. }) && cluster.reached != cluster.saved {
            self.journal.write(cluster.save(id));
        }
    }

    /// Returns once a later leader would know of a batch's cluster. It removes any other, whatever that has come to.
    pub(in crate::farm) async fn await_placement(&self, id: ClusterId) -> Result<()> {
        let is_recorded = self.farm().cluster(id)?.recorded.is_some();
        if is_recorded { self.journal.durable().await } else { Ok(()) }
    }

    /// Takes a cluster off its hosts, along with these writes. Its agents keep an ended shard until they are durable.
    pub(in crate::farm) fn retire(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, mut writes: Vec<Write>) {
        writes.extend(farm.may_have_results(id).then(|| Write::Delete(cluster_key(id))));
        self.journal.write(writes);
        farm.stranded.remove(&id);
        farm.warmth.forget(id);
        let Some(cluster) = farm.clusters.remove(&id) else { return };
        cluster.gone.cancel();
        if let Origin::Batch { batch, slot } = &cluster.origin
            && let Some(open) = farm.queue_mut(batch).and_then(|queue| queue.open_mut(*slot))
        {
            open.replicas.retain(|replica| replica.cluster != id);
        }
        self.replan.notify_one();
        cluster.parts.iter().for_each(|part| self.disown(farm, &part.host, id));
    }

    /// Has an agent remove a shard that the farm does not count, once the decision that led to that is durable.
    pub(in crate::farm) fn disown(self: &Arc<Self>, farm: &Farm, host: &str, id: ClusterId) {
        let Some(link) = farm.link(host).ok().filter(|_| !farm.may_hold(host, id)).cloned() else { return };
        let (durable, may_move) = (self.journal.next_commit(), farm.clusters.contains_key(&id).then(|| self.clone()));
        self.spawn_serial(async move {
            if durable.await.is_ok() {
                // A move may have brought the cluster there meanwhile.
                let farm = may_move.as_ref().map(|leader| leader.farm());
                if !farm.as_ref().is_some_and(|farm| farm.may_hold(&link.host, id)) {
                    link.send(ToAgent::Remove(id));
                }
            }
        });
    }
}

impl Farm {
    fn may_hold(&self, host: &str, id: ClusterId) -> bool {
        let is_there = |cluster: &Cluster| {
            cluster.moves.targets.iter().any(|target| target == host)
                || cluster.part_on(host).is_some_and(|part| part.standing != Standing::Lost)
        };
        self.stranded.contains_key(&id) || self.clusters.get(&id).is_some_and(is_there)
    }
}
