//! The store's record of which clusters are where, and keeping the agents to it.

use super::{Cluster, Origin, Reached, Standing};
use crate::{
    farm::{Batch, Farm, Leader, Searches},
    objects::Ending,
    store::Write,
};
use futures_util::FutureExt;
use lockstep_api::{
    ClusterId, Error, ErrorKind, Owner, Result,
    link::{PartState, ToAgent},
};
use lockstep_episode::Episode;
use lockstep_placing::Kind;
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

const FOLDER: &str = "cluster/";
const ENDED_FOLDER: &str = "ended/";
/// The term of each such cluster's ending. Earlier versions stored none.
const ENDING_FOLDER: &str = "ending/";

fn key(id: ClusterId) -> String {
    format!("{FOLDER}{id}")
}

pub fn ended_key(id: ClusterId) -> String {
    format!("{ENDED_FOLDER}{id}")
}

pub fn ending_key(id: ClusterId) -> String {
    format!("{ENDING_FOLDER}{id}")
}

#[derive(Serialize, Deserialize)]
pub struct ClusterRecord {
    origin: Origin,
    pub hosts: Vec<String>,
    source: Option<ClusterId>,
    #[serde(default)]
    reached: Reached,
    owner: Option<Owner>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    horizon_ns: Option<u64>,
    /// Those of its hosts that have connected without it, while it is stranded.
    #[serde(skip)]
    lacking: HashSet<String>,
}

impl ClusterRecord {
    /// Notes what a host says of it as it connects.
    pub fn note_holding(&mut self, host: &str, is_held: bool) {
        if is_held {
            self.lacking.remove(host);
        } else if self.hosts.iter().any(|own| own == host) {
            self.lacking.insert(host.to_owned());
        }
    }

    /// The hosts that may still have it.
    pub fn holders(&self) -> impl Iterator<Item = &String> {
        self.hosts.iter().filter(|host| !self.lacking.contains(*host))
    }
}

impl Cluster {
    fn save(&mut self, id: ClusterId) -> [Write; 1] {
        self.saved = self.reached;
        let (origin, hosts, owner) = (self.origin.clone(), self.hosts(), self.owner.clone());
        let Self { source, reached, horizon_ns, .. } = *self;
        let lacking = HashSet::new();
        [Write::put(key(id), &ClusterRecord { origin, hosts, source, reached, owner, horizon_ns, lacking })]
    }
}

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
        let ClusterRecord { origin, hosts, source, reached, owner, horizon_ns, .. } = record;
        let (kind, recorded) = (Kind::of(&episode), Some(std::future::ready(Ok(())).boxed().shared()));
        let cluster = Cluster::new(origin, episode, kind, hosts, kind.first_guess);
        let cluster = Cluster { is_copy: source.is_some(), horizon_ns, ..cluster };
        self.clusters
            .insert(id, Cluster { source, reached, recorded, saved: reached, owner, inherited: true, ..cluster });
    }

    pub(super) fn may_have_results(&self, id: ClusterId) -> bool {
        self.clusters.get(&id).is_none_or(|cluster| cluster.recorded.is_some())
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
        for (id, record) in self.store().all::<ClusterRecord>(FOLDER).await? {
            let id = id.parse()?;
            farm.lease(id, record.owner.clone());
            match &record.origin {
                Origin::Caller { episode: digest } if episodes.contains_key(digest) => {
                    farm.inherit(id, episodes[digest].clone(), record);
                }
                Origin::Caller { episode: digest } => match self.objects().value(digest).await {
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
            Origin::Caller { episode } => Some((*id, episode.clone())),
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
        farm.lease(id, cluster.owner.clone());
        farm.clusters.insert(id, cluster);
    }

    fn record(&self, id: ClusterId, cluster: &mut Cluster) -> impl Future<Output = Result<()>> + use<> {
        if cluster.recorded.is_none() {
            self.journal.write(cluster.save(id));
        }
        cluster.recorded.get_or_insert_with(|| self.journal.durable().boxed().shared()).clone()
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

    /// Notes a reading that a caller may be told. A caller's cluster is not run again, so if it fails, even under a later
    /// leader, its report must not read lower.
    pub(in crate::farm) fn note_reading(&self, id: ClusterId, cluster: &mut Cluster, reading: Reached) {
        cluster.reached.raise(reading);
        if matches!(cluster.origin, Origin::Caller { .. }) && cluster.reached != cluster.saved {
            self.journal.write(cluster.save(id));
        }
    }

    /// Takes a cluster off its hosts, along with these writes. Its agents keep an ended part until they are durable.
    pub(in crate::farm) fn retire(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, mut writes: Vec<Write>) {
        writes.extend(farm.may_have_results(id).then(|| Write::Delete(key(id))));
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
        let (leader, durable) = (self.clone(), self.journal.durable());
        self.spawn(async move {
            if durable.await.is_ok() {
                let farm = leader.farm();
                cluster.parts.iter().for_each(|part| farm.tell(&part.host, ToAgent::Remove(id)));
            }
        });
    }

    pub(in crate::farm) fn part_changed(
        self: &Arc<Self>,
        farm: &mut Farm,
        host: &str,
        id: ClusterId,
        state: PartState,
    ) {
        let Some(part) = farm.clusters.get_mut(&id).and_then(|cluster| cluster.part_on_mut(host)) else {
            return self.disown(farm, host, id);
        };
        if !part.is_over() {
            part.standing = Standing::Held(state);
            farm.clusters.modify(id, |cluster| cluster.inherited &= !cluster.is_alive());
            self.replan.notify_one();
            self.ask_to_end_once_durable(farm, id);
            self.review(farm, id);
        }
    }

    /// Has an agent remove a part that the farm does not count, once the decision that led to that is durable.
    pub(in crate::farm) fn disown(&self, farm: &Farm, host: &str, id: ClusterId) {
        let Some(link) = farm.link(host).ok().filter(|_| !farm.stranded.contains_key(&id)).cloned() else { return };
        let durable = self.journal.durable();
        self.spawn(async move {
            if durable.await.is_ok() {
                link.send(ToAgent::Remove(id));
            }
        });
    }
}
