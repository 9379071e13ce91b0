//! Hosts, batches and clusters together.

use super::{
    agenda::Agenda,
    batch::{Batch, unknown_batch},
    cluster::{Cluster, Origin},
    host::Host,
    job::Open,
    link::{Link, out_of_reach},
    moves::{Call, Gate},
    plan::Plan,
    queue::Queue,
    record::{ClusterRecord, Lease},
    replica::Replica,
    table::Clusters,
    tracked::Tracked,
    warmth::Warmth,
};
use lockstep_api::{
    ClusterId, Error, ErrorKind, Owner, Result, Team,
    link::{Request, ToAgent},
    team::Share,
};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};
use tokio_util::task::TaskTracker;

#[derive(Default)]
pub struct Farm {
    /// In the order of their names.
    pub hosts: Tracked<String, Host>,
    pub batches: Tracked<String, Batch>,
    pub clusters: Clusters,
    /// Clients' clusters that have ended, with the date, until they are removed.
    pub ended: HashMap<ClusterId, u64>,
    /// It leaves out the operator.
    pub ended_teams: HashMap<ClusterId, Team>,
    /// Of the teams that have been given one.
    pub shares: HashMap<Team, Share>,
    pub ended_uploads: HashMap<ClusterId, HashSet<String>>,
    /// Clients' clusters whose episodes cannot be read from the object store. Their hosts keep them meanwhile.
    pub stranded: HashMap<ClusterId, (ClusterRecord, Error)>,
    /// The copies of each fork that an earlier leader left unconfirmed, while they are stranded.
    pub doubted: Vec<Vec<ClusterId>>,
    /// Clients' clusters that have an owner.
    pub leases: HashMap<ClusterId, Lease>,
    /// Those that have renewed their leases since the batches' were last counted.
    pub renewed_owners: HashSet<(Team, String)>,
    /// New clusters whose client has yet to say that it has their ids, with the time since it was told them.
    pub unclaimed: HashMap<ClusterId, Option<Duration>>,
    /// Clusters whose results are still to be deleted, with the writes that must end first.
    pub discarded: HashMap<ClusterId, TaskTracker>,
    /// Clusters that an earlier leader placed, and that nothing wants.
    pub orphans: Vec<ClusterId>,
    /// Those of each stranded batch. They run no more, but may have left verdicts among its objects.
    pub unsettled: HashMap<String, Vec<(ClusterId, ClusterRecord)>>,
    /// That of the farm, which no term outlasts.
    pub epoch: u64,
    /// Hosts' silence is counted in ticks, and none ends while the store hangs.
    pub lease_tick_began: Option<tokio::time::Instant>,
    pub health: super::Health,
    pub evidence: super::evidence::Evidence,
    pub audits: super::Audits,
    pub demands: lockstep_placing::Demands,
    /// What verdicts have taken, of all batches.
    pub costs: super::outlook::Costs,
    pub failed: super::failed::Failed,
    pub warmth: Warmth,
    /// These two follow from the hosts, the batches and the clusters, as of the last call of [`Farm::plan`].
    pub plan: Plan,
    pub agenda: Agenda,
}

impl Farm {
    pub fn lease(&mut self, id: ClusterId, owner: Option<Owner>) {
        self.leases.extend(owner.map(|owner| (id, Lease { owner, unrenewed: Duration::ZERO })));
    }

    /// Only the object store can say that an id is unknown. One that is not here may have ended a moment ago.
    pub fn cluster(&self, id: ClusterId) -> Result<&Cluster> {
        self.clusters.get(&id).ok_or_else(|| ErrorKind::Conflict.because(format!("cluster {id} has ended")))
    }

    pub fn clusters_of(&self, batch: &str) -> Vec<ClusterId> {
        self.clusters.of(batch).map(|(id, _)| id).collect()
    }

    pub fn link(&self, host: &str) -> Result<&Arc<Link>> {
        self.hosts.get(host).and_then(|host| host.link.as_ref()).ok_or_else(|| out_of_reach(host))
    }

    pub fn call_part(&mut self, id: ClusterId, part: usize, request: Request) -> Call {
        if self.gate(id).is_some_and(|gate| gate.stops(&request))
            && let Some(gate) = self.clusters.get_mut(&id).and_then(|cluster| cluster.moves.gate.as_mut())
        {
            return gate.keep(part, request);
        }
        match self.cluster(id) {
            Ok(cluster) => self.call_host(&cluster.parts[part].host, id, request),
            Err(error) => Box::pin(std::future::ready(Err(error))),
        }
    }

    pub fn gate(&self, id: ClusterId) -> Option<&Gate> {
        self.clusters.get(&id)?.moves.gate.as_ref()
    }

    /// Sends a request at once, even while the cluster moves.
    pub fn call_host(&self, host: &str, id: ClusterId, request: Request) -> Call {
        let call = self.link(host).map(|link| link.call(id, request));
        Box::pin(async { call?.await })
    }

    /// Sends a message that need not arrive, since the agent is set right when it next connects.
    pub fn tell(&self, host: &str, message: ToAgent) {
        if let Ok(link) = self.link(host) {
            link.send(message);
        }
    }

    /// Whether a host has nothing from the queue that will end by itself, and so free its disk.
    pub fn is_at_rest(&self, host: &str) -> bool {
        let is_at_rest =
            |cluster: &Cluster| cluster.batch().is_none() || cluster.is_paused() && cluster.source.is_none();
        self.clusters.on(host).all(|(_, cluster)| is_at_rest(cluster))
    }

    /// Whether an episode that no other host can run would wait for this one. A stranded batch cannot say.
    pub fn may_wait_for(&self, name: &str) -> bool {
        let is_expected = self.hosts.get(name).is_some_and(Host::is_expected);
        let mut open = self.batches.values().filter(|batch| batch.record.ended_at_s.is_none());
        open.any(|batch| is_expected || batch.queue.as_ref().is_none_or(|queue| queue.fitness.has_proven(name)))
    }

    pub fn heard_hosts(&self) -> usize {
        self.hosts.values().filter(|host| host.is_heard()).count()
    }

    pub fn clusters_on(&self, host: &str) -> Vec<ClusterId> {
        self.clusters.on(host).map(|(id, _)| id).collect()
    }

    pub fn queue_mut(&mut self, batch: &str) -> Option<&mut Queue> {
        self.batches.get_mut(batch)?.queue.as_mut()
    }

    pub fn batch(&self, id: &str) -> Result<&Batch> {
        self.batches.get(id).filter(|batch| !batch.record.removed).ok_or_else(|| unknown_batch(id))
    }

    pub fn replica(&self, id: ClusterId) -> Option<&Replica> {
        let Origin::Batch { batch, slot } = &self.clusters.get(&id).filter(|own| own.source.is_none())?.origin else {
            return None;
        };
        self.batches.get(batch)?.queue.as_ref()?.open(*slot)?.replicas.iter().find(|replica| replica.cluster == id)
    }

    pub fn replica_mut(&mut self, id: ClusterId) -> Option<&mut Replica> {
        self.job_of(id)?.replica_mut(id)
    }

    pub fn job_of(&mut self, id: ClusterId) -> Option<&mut Open> {
        self.clusters.touch(id);
        let Origin::Batch { batch, slot } = &self.clusters.get(&id)?.origin else { return None };
        self.batches.get_mut(batch)?.queue.as_mut()?.open_mut(*slot)
    }
}
