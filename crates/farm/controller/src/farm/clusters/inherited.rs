//! Clusters that an earlier leader placed.

use crate::{
    farm::{
        batches::searches::Searches,
        leader::Leader,
        state::{Batch, CLUSTER_FOLDER, Cluster, ClusterRecord, ENDED_FOLDER, ENDING_FOLDER, Farm, Origin},
    },
    objects::Ending,
};
use futures_util::FutureExt;
use lockstep_api::{ClusterId, Error, ErrorKind, Result, moving::Register};
use lockstep_episode::Episode;
use lockstep_placing::Kind;
use std::{collections::HashMap, sync::Arc};

impl Farm {
    /// Counts a cluster that an earlier leader placed.
    fn inherit(&mut self, id: ClusterId, episode: Arc<Episode>, record: ClusterRecord) {
        // The last leader may have stopped between fencing a host and ending its clusters. Such a host's lease runs
        // out again, or it comes back and says what it holds.
        for host in &record.hosts {
            self.hosts.entry(host.clone()).and_modify(|host| host.record.lost_at_s = None);
        }
        self.insert_stored(id, episode, record);
    }

    fn insert_stored(&mut self, id: ClusterId, episode: Arc<Episode>, record: ClusterRecord) {
        let ClusterRecord { origin, hosts, placement, source, reached, owner, horizon_ns, failure, .. } = record;
        let (kind, recorded) = (Kind::of(&episode), Some(std::future::ready(Ok(())).boxed().shared()));
        let cluster = Cluster::new(origin, episode, kind, hosts, kind.first_guess);
        let mut cluster = Cluster { is_copy: source.is_some(), horizon_ns, failure, ..cluster };
        cluster.moves.register = Register::stored(placement);
        self.clusters
            .insert(id, Cluster { source, reached, recorded, saved: reached, owner, inherited: true, ..cluster });
    }
}

impl Leader {
    pub(in crate::farm) async fn load_clusters(self: &Arc<Self>, farm: &mut Farm) -> Result<()> {
        for (id, ended_at_s) in self.store().all(ENDED_FOLDER).await? {
            farm.ended.insert(id.parse()?, ended_at_s);
        }
        let endings = self.store().all(ENDING_FOLDER).await?.into_iter().map(|(id, term)| Ok((id.parse()?, term)));
        self.objects().name_endings(endings.collect::<Result<_>>()?);
        self.load_owners(farm).await?;
        let mut episodes: HashMap<String, Arc<Episode>> = HashMap::new();
        for (id, record) in self.store().all::<ClusterRecord>(CLUSTER_FOLDER).await? {
            let id = id.parse()?;
            farm.lease(id, record.owner.clone());
            match &record.origin {
                Origin::Caller { episode: digest, .. } if episodes.contains_key(digest) => {
                    farm.inherit(id, episodes[digest].clone(), record);
                }
                Origin::Caller { episode: digest, .. } => match self.objects().value(digest).await {
                    Err(error) if error.kind == ErrorKind::Damaged => drop(farm.stranded.insert(id, (record, error))),
                    episode => farm.inherit(id, episodes.entry(digest.clone()).or_insert(episode?).clone(), record),
                },
                Origin::Batch { batch, slot } => {
                    match farm.queue_mut(batch).and_then(|queue| queue.inherit(*slot, id, record.horizon_ns)) {
                        Some(episode) => farm.inherit(id, episode, record),
                        None => {
                            self.journal.write(Vec::from_iter(Searches::adopt(farm, batch, id)));
                            match farm.batches.get(batch).is_some_and(Batch::is_stranded) {
                                true => farm.unsettled.entry(batch.clone()).or_default().push((id, record)),
                                false => farm.orphans.push(id),
                            }
                        }
                    }
                }
            }
        }
        self.abandon_unconfirmed_forks(farm).await
    }

    /// The endings that a stranded batch's clusters have left.
    pub(in crate::farm) async fn unsettled_endings(&self, batch: &str) -> Result<HashMap<ClusterId, Ending>> {
        let reading = |(id, record): &(ClusterId, ClusterRecord)| (*id, record.reached.clock_ns);
        let readings: Vec<_> = self.farm().unsettled.get(batch).into_iter().flatten().map(reading).collect();
        let mut endings = HashMap::new();
        for (id, reached_ns) in readings {
            endings.extend(self.standing_ending(id, reached_ns).await?.map(|ending| (id, ending)));
        }
        Ok(endings)
    }

    /// Keeps these endings for a batch that is stranded no longer, and gives up the rest of its clusters.
    pub(in crate::farm) fn settle(
        self: &Arc<Self>,
        farm: &mut Farm,
        batch: &str,
        endings: &HashMap<ClusterId, Ending>,
    ) {
        let Some(unsettled) = farm.unsettled.remove(batch) else { return };
        for (id, record) in unsettled {
            if let Origin::Batch { slot, .. } = record.origin
                && endings.contains_key(&id)
                && let Some(episode) = farm.queue_mut(batch).and_then(|it| it.inherit(slot, id, record.horizon_ns))
            {
                farm.insert_stored(id, episode, record);
            } else {
                farm.orphans.push(id);
            }
        }
        endings.iter().for_each(|(id, ending)| self.keep_ending(farm, *id, ending));
        self.discarding.notify_one();
    }

    /// Takes in the stranded clusters whose episodes are back in the object store.
    pub(in crate::farm) async fn revive_clusters(self: &Arc<Self>) {
        self.settle_doubted_forks().await;
        let digest_of = |(id, (record, _)): (&ClusterId, &(ClusterRecord, Error))| match &record.origin {
            Origin::Caller { episode, .. } => Some((*id, episode.clone())),
            Origin::Batch { .. } => None,
        };
        let stranded: Vec<_> = self.farm().stranded.iter().filter_map(digest_of).collect();
        for (id, digest) in stranded {
            let Ok(episode) = self.objects().value(&digest).await else { continue };
            let farm = &mut *self.farm();
            if farm.doubted.iter().any(|copies| copies.contains(&id)) {
                continue;
            }
            let Some((record, _)) = farm.stranded.remove(&id) else { continue };
            // An agent says what it holds when it connects.
            record.hosts.iter().filter_map(|host| farm.link(host).ok()).for_each(|link| link.closed.cancel());
            farm.inherit(id, episode, record);
        }
    }
}
