//! What callers ask of one cluster.

use super::{
    Leader,
    cluster::{Cluster, Origin, Standing},
    placement::{Demand, Refusal},
    schedule::too_few_hosts,
};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use lockstep_api::{
    self as api, ClusterId, ClusterState, Error, ErrorKind, Hold, Reading, Record, Result, StartRequest,
    link::{Answer, Command, PartState, PartStatus, Request},
};
use lockstep_episode::{Episode, Source, derive_seed};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Longer than a host's lease, by which time a cluster that cannot answer has failed.
const STATUS_PATIENCE: Duration = Duration::from_secs(15);
const STATUS_RETRY_GAP: Duration = Duration::from_millis(100);
const STATUS_STOP_MS: u64 = 2000;
const REMOVAL_PATIENCE: Duration = Duration::from_secs(2);
const MAX_HOLD_LEASE_MS: u32 = 600_000;

pub fn unexpected() -> Error {
    ErrorKind::Internal.because("an agent gave the wrong kind of answer")
}

fn of_a_batch(id: ClusterId, batch: &str) -> Error {
    ErrorKind::Conflict.because(format!("batch {batch} runs cluster {id} and owns its results"))
}

fn reading(answer: Answer) -> Result<Reading> {
    match answer {
        Answer::At { clock_ns } | Answer::Lease { clock_ns, .. } => Ok(Reading { clock_ns }),
        _ => Err(unexpected()),
    }
}

fn hold_lease(lease_ms: u32) -> Result<u64> {
    let lease_ms = Some(lease_ms).filter(|lease_ms| (1..=MAX_HOLD_LEASE_MS).contains(lease_ms)).map(u64::from);
    lease_ms.ok_or_else(|| ErrorKind::BadInput.because(format!("lease_ms must be from 1 to {MAX_HOLD_LEASE_MS}")))
}

impl Leader {
    /// Sends a request to one part at once.
    pub fn call<R: Into<Request>>(
        &self,
        id: ClusterId,
        part: usize,
        request: R,
    ) -> impl Future<Output = Result<Answer>> + use<R> {
        let farm = self.farm();
        let link = farm.cluster(id).and_then(|cluster| farm.link(&cluster.parts[part].host));
        let call = link.map(|link| link.call(id, request.into()));
        async { call?.await }
    }

    /// The episode and number of parts of a cluster that is on hosts.
    pub async fn live(&self, id: ClusterId) -> Result<(Arc<Episode>, usize)> {
        if let Ok(cluster) = self.farm().cluster(id) {
            return Ok((cluster.episode.clone(), cluster.parts.len()));
        }
        let reason = self.objects().status(id).await?.report.and_then(|report| report.reason);
        let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
        Err(ErrorKind::Conflict.because(format!("cluster {id} has ended{reason}")))
    }

    /// How many parts a cluster has, if it is on hosts.
    pub fn parts(&self, id: ClusterId) -> Option<usize> {
        self.farm().clusters.get(&id).map(|cluster| cluster.parts.len())
    }

    pub async fn member_names(&self, id: ClusterId) -> Result<Vec<String>> {
        if let Ok(cluster) = self.farm().cluster(id) {
            return Ok(cluster.episode.member_names());
        }
        let mut members: Vec<_> = self.objects().status(id).await?.members.into_iter().collect();
        members.sort_by_key(|(_, member)| member.index);
        Ok(members.into_iter().map(|(name, _)| name).collect())
    }

    /// A batch's verdicts must follow from its files alone.
    pub(super) async fn check_steerable(&self, id: ClusterId) -> Result<Arc<Episode>> {
        let (episode, _) = self.live(id).await?;
        match &self.farm().cluster(id)?.origin {
            Origin::Caller { .. } => Ok(episode),
            Origin::Batch { batch, .. } => Err(of_a_batch(id, batch)),
        }
    }

    /// Refuses episodes that could never start.
    pub(super) async fn check_episodes(&self, episodes: &mut [Episode]) -> Result<()> {
        let (hosts, mut digests) = (self.farm().hosts.len(), BTreeSet::new());
        for episode in episodes {
            let name = episode.name.clone();
            let refuse = |why: String| ErrorKind::BadInput.because(format!("episode {name:?}: {why}"));
            episode.validate().map_err(|invalid| refuse(format!("{}; {}", invalid.message, invalid.help)))?;
            if let Some(spread) = episode.spread.filter(|spread| hosts > 0 && usize::from(*spread) > hosts) {
                return Err(refuse(format!("it asks to be spread over {spread} hosts, and the farm has {hosts}")));
            }
            for source in episode.sources_mut() {
                match source {
                    Source::Local(_) if self.controller.config.shares_files => {}
                    Source::Stored(digest) if api::upload::is_digest(digest) => drop(digests.insert(digest.clone())),
                    _ => return Err(refuse("its files must be uploaded, and named by digest".to_owned())),
                }
            }
        }
        let check = |digest: String| async move {
            let missing = ErrorKind::BadInput.because(format!("the file {digest} has not been uploaded"));
            self.objects().file_date_s(&digest).await?.map(drop).ok_or(missing)
        };
        stream::iter(digests).map(check).buffer_unordered(16).try_collect().await
    }

    /// A caller's cluster is mostly paused or held, and its caller is waiting, so only memory can keep it out.
    pub async fn start(self: &Arc<Self>, request: StartRequest) -> Result<api::Cluster> {
        let StartRequest { mut episode, until_ns } = request;
        let accepting = self.accepting.read().await;
        self.check_episodes(std::slice::from_mut(&mut episode)).await?;
        episode.settle(derive_seed(rand::random(), "start"), super::date().as_nanos() as u64);
        let (id, origin) = (ClusterId::random(), Origin::Caller { episode: self.objects().put_value(&episode).await? });
        {
            let farm = &mut *self.farm();
            let (expected, size_bytes) = (farm.demands.expected(&episode), farm.demands.size_bytes(&episode));
            let hosts = farm.plan().place(&episode, Demand { cores: 0.0, ..expected }, size_bytes, |_| true);
            let hosts = hosts.map_err(|refusal| match refusal {
                Refusal::TooFewHosts => too_few_hosts(&episode),
                Refusal::Full => ErrorKind::NoRoom.because(format!("no host has the memory for {}", episode.name)),
            })?;
            self.add_cluster(farm, id, Cluster::new(origin, Arc::new(episode), hosts, expected));
        }
        drop(accepting);
        // A caller that gets an error, or has gone, never learns the id.
        let unclaimed = scopeguard::guard((), |()| self.discard(&mut self.farm(), id, Vec::new()));
        self.launch(id, until_ns, true).await.map_err(|(_, error)| error)?;
        let status = if until_ns.is_some() { self.settle(id).await? } else { self.status(id).await? };
        scopeguard::ScopeGuard::into_inner(unclaimed);
        Ok(status)
    }

    /// Waits until a cluster is paused or has a report.
    async fn settle(&self, id: ClusterId) -> Result<api::Cluster> {
        loop {
            match self.call(id, 0, Request::Settle).await {
                Ok(_) => return self.status(id).await,
                Err(error) if error.kind == ErrorKind::Unavailable => tokio::time::sleep(api::link::HEARTBEAT).await,
                Err(_) => return self.wait(id).await,
            }
        }
    }

    pub async fn wait(&self, id: ClusterId) -> Result<api::Cluster> {
        let gone = self.farm().cluster(id).map(|cluster| cluster.gone.clone());
        if let Ok(gone) = gone {
            gone.cancelled().await;
        }
        self.objects().status(id).await
    }

    /// It never answers from an old report. If a host is out of reach, it waits until it is back or lost.
    pub async fn status(&self, id: ClusterId) -> Result<api::Cluster> {
        let read = async {
            loop {
                match self.read_status(id).await {
                    Err(error) if error.kind == ErrorKind::Unavailable => tokio::time::sleep(STATUS_RETRY_GAP).await,
                    Err(_) => return self.wait(id).await,
                    status => return status,
                }
            }
        };
        let silent = |_| ErrorKind::Unavailable.because(format!("the hosts of cluster {id} do not answer"));
        tokio::time::timeout(STATUS_PATIENCE, read).await.map_err(silent)?
    }

    async fn read_status(&self, id: ClusterId) -> Result<api::Cluster> {
        let parts = {
            let farm = self.farm();
            let cluster = farm.cluster(id)?;
            cluster.parts.iter().try_for_each(|part| farm.link(&part.host).map(drop))?;
            if cluster.loss.is_none()
                && cluster.parts.iter().any(|part| part.standing == Standing::Held(PartState::Preparing))
            {
                return Ok(api::Cluster { state: ClusterState::Starting, ..cluster.describe(id, &[]) });
            }
            cluster.parts.len()
        };
        let mut stop = None;
        if parts > 1 {
            let Answer::Lease { lease, .. } = self.call(id, 0, Command::ForkStop { lease_ms: STATUS_STOP_MS }).await?
            else {
                return Err(unexpected());
            };
            stop = Some(lease);
        }
        let statuses = self.ask_statuses(id, parts, stop).await;
        if let Some(lease) = stop {
            drop(self.call(id, 0, Command::Release { lease }));
        }
        Ok(self.farm().cluster(id)?.describe_at(id, &statuses?))
    }

    /// Asks every part at once. The caller keeps the cluster still, so their readings differ only if its lease ran out.
    pub(super) fn ask_statuses(
        &self,
        id: ClusterId,
        parts: usize,
        stop: Option<u64>,
    ) -> impl Future<Output = Result<Vec<PartStatus>>> + use<> {
        let request = stop.map_or(Command::Status, |lease| Command::StatusAt { lease });
        let answers = try_join_all((0..parts).map(|part| self.call(id, part, request.clone())));
        async move {
            let status = |answer| if let Answer::Status(status) = answer { Ok(status) } else { Err(unexpected()) };
            let statuses: Vec<PartStatus> = answers.await?.into_iter().map(status).collect::<Result<_>>()?;
            match statuses.iter().all(|status| status.clock_ns == statuses[0].clock_ns) {
                true => Ok(statuses),
                false => Err(ErrorKind::Unavailable.because(format!("a host of cluster {id} stalled"))),
            }
        }
    }

    pub async fn record(&self, id: ClusterId) -> Result<Record> {
        let Some(parts) = self.parts(id) else {
            return self.objects().record(id).await;
        };
        let record = |answer| if let Answer::Record(record) = answer { Ok(*record) } else { Err(unexpected()) };
        let answers = try_join_all((0..parts).map(|part| self.call(id, part, Command::Record))).await?;
        Ok(Record::merge(answers.into_iter().map(record).collect::<Result<Vec<_>>>()?))
    }

    pub async fn clusters(&self) -> Result<Vec<api::Cluster>> {
        let (mut clusters, ended): (Vec<_>, Vec<_>) = {
            let farm = &mut *self.farm();
            let live = farm.clusters.iter_mut().map(|(id, cluster)| {
                self.note_reading(*id, cluster, cluster.reached);
                cluster.describe(*id, &[])
            });
            (live.collect(), farm.ended.keys().copied().collect())
        };
        let ended = stream::iter(ended).map(|id| self.objects().status(id)).buffer_unordered(16);
        // One that was removed meanwhile is left out.
        clusters.extend(ended.filter_map(|status| std::future::ready(status.ok())).collect::<Vec<_>>().await);
        clusters.sort_by(|a, b| (&a.name, a.id).cmp(&(&b.name, b.id)));
        Ok(clusters)
    }

    pub async fn remove(self: &Arc<Self>, id: ClusterId) -> Result<()> {
        let live = self.farm().clusters.get(&id).map(|cluster| cluster.describe(id, &[]));
        let batch = match live {
            Some(status) => status.batch,
            None if self.farm().ended.contains_key(&id) => None,
            // The store does not list a caller's cluster whose report a deposed leader wrote after it was removed.
            None => self.objects().status(id).await?.batch,
        };
        if let Some(batch) = batch {
            return Err(of_a_batch(id, &batch));
        }
        let removals: Vec<_> = {
            let farm = &mut *self.farm();
            let parts = farm.clusters.get(&id).into_iter().flat_map(|cluster| &cluster.parts);
            let links = parts.filter_map(|part| farm.link(&part.host).ok());
            let removals = links.map(|link| link.call(id, Request::Remove)).collect();
            self.discard(farm, id, Vec::new());
            removals
        };
        // A host that does not answer is told when it is next heard from.
        let _ = tokio::time::timeout(REMOVAL_PATIENCE, futures_util::future::join_all(removals)).await;
        Ok(())
    }

    pub async fn pause(&self, id: ClusterId) -> Result<api::Cluster> {
        self.check_steerable(id).await?;
        self.call(id, 0, Command::Pause).await?;
        self.status(id).await
    }

    pub async fn resume(&self, id: ClusterId, until_ns: Option<u64>) -> Result<api::Cluster> {
        self.check_steerable(id).await?;
        self.call(id, 0, Command::Resume { until_ns }).await?;
        if until_ns.is_some() { self.settle(id).await } else { self.status(id).await }
    }

    pub async fn fault(&self, id: ClusterId, line: &str) -> Result<Reading> {
        let episode = self.check_steerable(id).await?;
        let action = episode.parse_fault(line).map_err(|error| ErrorKind::BadInput.because(error))?;
        reading(self.call(id, 0, Command::Fault(action)).await?)
    }

    pub async fn hold(&self, id: ClusterId, lease_ms: u32) -> Result<Hold> {
        let lease_ms = hold_lease(lease_ms)?;
        self.live(id).await?;
        match self.call(id, 0, Command::Hold { lease_ms }).await? {
            Answer::Lease { lease, clock_ns } => Ok(Hold { id: lease, clock_ns }),
            _ => Err(unexpected()),
        }
    }

    pub async fn renew(&self, id: ClusterId, lease: u64, lease_ms: u32) -> Result<Reading> {
        let lease_ms = hold_lease(lease_ms)?;
        self.live(id).await?;
        reading(self.call(id, 0, Command::Renew { lease, lease_ms }).await?)
    }

    pub async fn release(&self, id: ClusterId, lease: u64) -> Result<Reading> {
        self.live(id).await?;
        reading(self.call(id, 0, Command::Release { lease }).await?)
    }
}
