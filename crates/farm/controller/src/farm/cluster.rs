//! A cluster that is on hosts: its record in the store, and what its parts last said.

use super::{
    Farm, Leader,
    demands::{Kind, first_guess},
    placement::Demand,
    queue::Slot,
};
use crate::store::Write;
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lockstep_api::{
    self as api, ClusterId, ClusterState, Error, ErrorKind, MemberStatus, Record, Result,
    link::{Answer, PartLoad, PartMember, PartState, PartStatus, ToAgent, part_of},
};
use lockstep_episode::{Episode, member_address};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, sync::Arc};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

const FOLDER: &str = "cluster/";
const ENDED_FOLDER: &str = "ended/";

pub fn unknown_cluster(id: ClusterId) -> Error {
    ErrorKind::NotFound.because(format!("no cluster has the id {id}"))
}

fn key(id: ClusterId) -> String {
    format!("{FOLDER}{id}")
}

pub fn ended_key(id: ClusterId) -> String {
    format!("{ENDED_FOLDER}{id}")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Origin {
    /// Started or forked by a caller, from the episode with this digest.
    Caller {
        episode: String,
    },
    Batch {
        batch: String,
        slot: Slot,
    },
}

#[derive(Serialize, Deserialize)]
struct ClusterRecord {
    origin: Origin,
    hosts: Vec<String>,
    source: Option<ClusterId>,
    #[serde(default)]
    reached: Reached,
}

/// Why an attempt gave no verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
    pub reason: String,
    /// It was the farm's doing, so another attempt should fare better.
    pub of_host: bool,
    /// A host refused to start the episode as it is written.
    pub bad_input: bool,
    /// Where the attempt ran.
    #[serde(default)]
    pub hosts: Vec<String>,
}

impl Loss {
    pub fn of_host(reason: String) -> Self {
        Self { of_host: true, ..Self::own(reason) }
    }

    pub fn own(reason: String) -> Self {
        Self { reason, of_host: false, bad_input: false, hosts: Vec::new() }
    }
}

impl From<Error> for Loss {
    fn from(error: Error) -> Self {
        let Error { kind, message: reason } = error;
        Self { of_host: kind == ErrorKind::Unavailable, bad_input: kind == ErrorKind::BadInput, ..Self::own(reason) }
    }
}

#[derive(Debug, PartialEq)]
pub enum Standing {
    Held(PartState),
    Lost,
}

pub struct Part {
    pub host: String,
    pub standing: Standing,
    pub load: PartLoad,
}

impl Part {
    pub fn is_over(&self) -> bool {
        matches!(self.standing, Standing::Lost | Standing::Held(PartState::Ended(_)))
    }

    pub fn has_guests(&self) -> bool {
        matches!(self.standing, Standing::Held(PartState::Preparing | PartState::Running | PartState::Paused))
    }
}

/// The furthest that a cluster has been heard to get. It is all that is known if its hosts are lost.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Reached {
    pub clock_ns: u64,
    pub warps: u64,
    pub offset_ns: u64,
}

impl Reached {
    pub fn raise(&mut self, to: Self) {
        self.clock_ns = self.clock_ns.max(to.clock_ns);
        self.warps = self.warps.max(to.warps);
        self.offset_ns = self.offset_ns.max(to.offset_ns);
    }
}

impl From<&Answer> for Reached {
    fn from(answer: &Answer) -> Self {
        match answer {
            Answer::Done => Self::default(),
            Answer::At { clock_ns } | Answer::Lease { clock_ns, .. } => Self { clock_ns: *clock_ns, ..Self::default() },
            Answer::Status(status) => {
                Self { clock_ns: status.clock_ns, warps: status.warps, offset_ns: status.offset_ns }
            }
            Answer::Record(record) => Self::from(&**record),
        }
    }
}

impl From<&Record> for Reached {
    fn from(record: &Record) -> Self {
        Self { clock_ns: record.clock_ns, warps: record.warps, offset_ns: record.skipped_ns }
    }
}

pub struct Cluster {
    pub origin: Origin,
    pub episode: Arc<Episode>,
    pub kind: Kind,
    pub source: Option<ClusterId>,
    pub parts: Vec<Part>,
    /// What it is charged until it has been measured.
    pub expected: Demand,
    pub reached: Reached,
    /// What its record says that it has reached.
    saved: Reached,
    /// Ready once the store knows of it.
    recorded: Shared<BoxFuture<'static, Result<()>>>,
    /// The writes of its results that are under way.
    pub storing: TaskTracker,
    pub loss: Option<Loss>,
    /// It is a prefix, and branches are being forked from it.
    pub forking: bool,
    /// It is a prefix whose branches keep failing on its hosts, so it is to be run again on others.
    pub shunned: bool,
    /// Its ending is being stored.
    pub closing: bool,
    /// Cancelled when the cluster leaves the farm's state.
    pub gone: CancellationToken,
}

impl Cluster {
    pub fn new(origin: Origin, episode: Arc<Episode>, hosts: Vec<String>, expected: Demand) -> Self {
        let part = |host| Part { host, standing: Standing::Held(PartState::Preparing), load: PartLoad::default() };
        let (parts, gone) = (hosts.into_iter().map(part).collect(), CancellationToken::new());
        Self {
            origin,
            kind: Kind::of(&episode),
            episode,
            source: None,
            parts,
            expected,
            reached: Reached::default(),
            saved: Reached::default(),
            recorded: std::future::ready(Ok(())).boxed().shared(),
            storing: TaskTracker::new(),
            loss: None,
            forking: false,
            shunned: false,
            closing: false,
            gone,
        }
    }

    fn save(&mut self, id: ClusterId) -> [Write; 1] {
        self.saved = self.reached;
        let (origin, hosts) = (self.origin.clone(), self.hosts());
        [Write::put(key(id), &ClusterRecord { origin, hosts, source: self.source, reached: self.reached })]
    }

    /// Wraps a write of its results, so that it begins once the store knows of the cluster and ends before any deletion.
    pub fn store_results<F>(&self, write: F) -> impl Future<Output = Result<()>> + use<F>
    where
        F: Future<Output = Result<()>>,
    {
        let recorded = self.recorded.clone();
        self.storing.track_future(async {
            recorded.await?;
            write.await
        })
    }

    pub fn forked_from(self, source: ClusterId) -> Self {
        Self { source: Some(source), ..self }
    }

    pub fn hosts(&self) -> Vec<String> {
        self.parts.iter().map(|part| part.host.clone()).collect()
    }

    pub fn part_on(&self, host: &str) -> Option<&Part> {
        self.parts.iter().find(|part| part.host == host)
    }

    /// Its part on a host, unless that has been fenced.
    pub fn part_on_mut(&mut self, host: &str) -> Option<&mut Part> {
        self.parts.iter_mut().find(|part| part.host == host && part.standing != Standing::Lost)
    }

    pub fn is_paused(&self) -> bool {
        self.loss.is_none() && self.parts.iter().all(|part| part.standing == Standing::Held(PartState::Paused))
    }

    /// What it uses left to itself, once every part has been measured.
    pub fn measured(&self) -> Option<Demand> {
        let is_running = |part: &Part| part.standing == Standing::Held(PartState::Running);
        if matches!(self.origin, Origin::Caller { .. }) || !self.parts.iter().all(is_running) {
            return None;
        }
        let cores = self.parts.iter().map(|part| part.load.busy_cores).sum::<Option<f64>>()?;
        Some(Demand {
            cores,
            memory_bytes: self.parts.iter().map(|part| part.load.memory_bytes).sum(),
            ..self.expected
        })
    }

    /// Its status, from all its parts' at one reading.
    pub fn describe_at(&self, id: ClusterId, parts: &[PartStatus]) -> api::Cluster {
        let members: Vec<_> = parts.iter().flat_map(|part| part.members.iter().copied()).collect();
        let PartStatus { paused, clock_ns, warps, .. } = parts[0];
        let state = if paused { ClusterState::Paused } else { ClusterState::Running };
        api::Cluster { state, clock_ns, warps, ..self.describe(id, &members) }
    }

    /// Its status, with what is known of its members just now.
    pub fn describe(&self, id: ClusterId, members: &[PartMember]) -> api::Cluster {
        let (episode, reached) = (&self.episode, self.reached);
        let (name, batch) = match &self.origin {
            Origin::Batch { batch, slot } => (slot.name(episode), Some(batch.clone())),
            Origin::Caller { .. } => (episode.name.clone(), None),
        };
        let state = match self.parts[0].standing {
            Standing::Held(PartState::Preparing) => ClusterState::Starting,
            _ if self.is_paused() => ClusterState::Paused,
            _ => ClusterState::Running,
        };
        let members = episode.members.iter().zip(0..).map(|(member, index)| {
            let unknown = PartMember { offset_ns: reached.offset_ns, ..PartMember::default() };
            let PartMember { state, offset_ns, exit_code, .. } =
                members.iter().find(|member| member.index == index).copied().unwrap_or(unknown);
            let host = self.parts[part_of(index.into(), self.parts.len())].host.clone();
            let address = member_address(index).to_string();
            (member.name.clone(), MemberStatus { index, host, address, state, offset_ns, exit_code })
        });
        let (clock_ns, warps, limit_ns, source) = (reached.clock_ns, reached.warps, episode.limit_ns, self.source);
        api::Cluster {
            id,
            name,
            state,
            clock_ns,
            limit_ns,
            warps,
            members: members.collect(),
            source,
            batch,
            report: None,
        }
    }
}

impl Farm {
    /// Only the object store can say that an id is unknown. One that is not here may have ended a moment ago.
    pub(super) fn cluster(&self, id: ClusterId) -> Result<&Cluster> {
        self.clusters.get(&id).ok_or_else(|| ErrorKind::Conflict.because(format!("cluster {id} has ended")))
    }
}

impl Leader {
    pub(super) async fn load_clusters(&self, farm: &mut Farm) -> Result<()> {
        for (id, ended_at_s) in self.store().all(ENDED_FOLDER).await? {
            farm.ended.insert(id.parse()?, ended_at_s);
        }
        let mut episodes: HashMap<String, Arc<Episode>> = HashMap::new();
        for (id, ClusterRecord { origin, hosts, source, reached }) in self.store().all(FOLDER).await? {
            let id = id.parse()?;
            let episode = match &origin {
                Origin::Caller { episode: digest } if episodes.contains_key(digest) => Some(episodes[digest].clone()),
                Origin::Caller { episode: digest } => match self.objects().value(digest).await {
                    Err(error) if error.kind == ErrorKind::NotFound => None,
                    episode => Some(episodes.entry(digest.clone()).or_insert(episode?).clone()),
                },
                Origin::Batch { batch, slot } => farm.queue_mut(batch).map(|queue| queue.claim(*slot, id)),
            };
            let Some(episode) = episode else {
                self.journal.write([Write::Delete(key(id))]);
                continue;
            };
            let expected = first_guess(&episode);
            let cluster = Cluster::new(origin, episode, hosts, expected);
            farm.clusters.insert(id, Cluster { source, reached, saved: reached, ..cluster });
        }
        // The last leader may have stopped between fencing a host and ending its clusters. Such a host's lease runs
        // out again, or it comes back and says what it holds.
        for part in farm.clusters.values().flat_map(|cluster| &cluster.parts) {
            farm.hosts.entry(part.host.clone()).and_modify(|host| host.record.lost_at_s = None);
        }
        Ok(())
    }

    pub(super) fn add_cluster(&self, farm: &mut Farm, id: ClusterId, mut cluster: Cluster) {
        self.journal.write(cluster.save(id));
        cluster.recorded = self.journal.durable().boxed().shared();
        farm.clusters.insert(id, cluster);
    }

    /// Notes a reading that a caller may be told. A caller's cluster is not run again, so if it fails, even under a later
    /// leader, its report must not read lower.
    pub(super) fn note_reading(&self, id: ClusterId, cluster: &mut Cluster, reading: Reached) {
        cluster.reached.raise(reading);
        if matches!(cluster.origin, Origin::Caller { .. }) && cluster.reached != cluster.saved {
            self.journal.write(cluster.save(id));
        }
    }

    /// Takes a cluster off its hosts, along with these writes. Its agents keep an ended part until they are durable.
    pub(super) fn retire(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, mut writes: Vec<Write>) {
        writes.push(Write::Delete(key(id)));
        self.journal.write(writes);
        let Some(cluster) = farm.clusters.remove(&id) else { return };
        cluster.gone.cancel();
        self.replan.notify_one();
        let (leader, durable) = (self.clone(), self.journal.durable());
        self.spawn(async move {
            if durable.await.is_ok() {
                let farm = leader.farm();
                cluster.parts.iter().for_each(|part| farm.tell(&part.host, ToAgent::Remove(id)));
            }
        });
    }

    pub(super) fn part_changed(self: &Arc<Self>, farm: &mut Farm, host: &str, id: ClusterId, state: PartState) {
        let Some(part) = farm.clusters.get_mut(&id).and_then(|cluster| cluster.part_on_mut(host)) else {
            return self.disown(farm, host, id);
        };
        if !part.is_over() {
            part.standing = Standing::Held(state);
            self.replan.notify_one();
            self.review(farm, id);
        }
    }

    /// Has an agent remove a part that the farm does not count, once the decision that led to that is durable.
    pub(super) fn disown(&self, farm: &Farm, host: &str, id: ClusterId) {
        let Ok(link) = farm.link(host).cloned() else { return };
        let durable = self.journal.durable();
        self.spawn(async move {
            if durable.await.is_ok() {
                link.send(ToAgent::Remove(id));
            }
        });
    }
}
