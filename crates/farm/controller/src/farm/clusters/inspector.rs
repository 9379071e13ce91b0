//! What clients read of a cluster.

use super::launch::unexpected;
use crate::farm::{
    Verdicts,
    leader::Leader,
    state::{STATUS_RETRY_GAP, has_landed},
};
use crate::principal::Principal;
use futures_util::{
    Stream, StreamExt, TryStreamExt,
    future::{self, try_join_all},
    stream,
};
use lockstep_api::{
    self as api, ClusterId, ClusterState, ErrorKind, Record, Result, Team,
    link::{Answer, Command},
};
use lockstep_episode::Episode;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Longer than a host's lease, by which time a host that does not answer is lost.
const STATUS_PATIENCE: Duration = Duration::from_secs(15);
const STATUS_STOP_MS: u64 = 2000;

/// Reads clusters: live ones from their hosts, and ended ones from the object store.
#[derive(Clone, Copy)]
pub struct Inspector<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Inspector<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    /// The episode and number of shards of a cluster that is on hosts.
    pub async fn live(self, id: ClusterId) -> Result<(Arc<Episode>, usize)> {
        self.leader.await_links().await;
        if let Ok(cluster) = self.leader.farm().cluster(id) {
            return Ok((cluster.episode.clone(), cluster.parts.len()));
        }
        let reason = self.leader.objects().status(id).await?.report.and_then(|report| report.reason);
        let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
        Err(ErrorKind::Conflict.because(format!("cluster {id} has ended{reason}")))
    }

    /// The same, once its hosts are heard. It fails, having done nothing, if the cluster waits for one that is lost.
    pub async fn within_reach(self, id: ClusterId) -> Result<(Arc<Episode>, usize)> {
        self.leader.await_hosts_of(id).await?;
        self.live(id).await
    }

    /// If it is a batch's and what says so is damaged, it counts as the operator's, unless a verdict of the team that asks names it.
    pub async fn team(self, id: ClusterId, asking: &Team) -> Result<Team> {
        if let Some(team) = self.leader.farm().team_of(id) {
            return Ok(team);
        }
        match self.leader.objects().belonging(id).await {
            Err(error) if error.kind == ErrorKind::Damaged => {
                let is_its = Verdicts::of(self.leader).any_names(asking, id).await?;
                Ok(if is_its { asking.clone() } else { Team::OPERATOR })
            }
            its => Ok(its?.batch.as_deref().map(Team::of_batch).unwrap_or_default()),
        }
    }

    /// How many shards a cluster has, if it is on hosts.
    pub fn parts(self, id: ClusterId) -> Option<usize> {
        self.leader.farm().clusters.get(&id).map(|cluster| cluster.parts.len())
    }

    /// Whether the store has all that it will of a cluster while that is on its hosts. Only a client's has its readings
    /// stored.
    pub fn is_committed(self, id: ClusterId) -> bool {
        let farm = self.leader.farm();
        farm.clusters
            .get(&id)
            .is_some_and(|cluster| cluster.batch().is_some() && cluster.recorded.as_ref().is_some_and(has_landed))
    }

    /// What is cancelled when a cluster leaves its hosts, if it is on them.
    pub fn gone(self, id: ClusterId) -> Option<CancellationToken> {
        self.leader.farm().clusters.get(&id).map(|cluster| cluster.gone.clone())
    }

    pub async fn member_names(self, id: ClusterId) -> Result<Vec<String>> {
        if let Ok(cluster) = self.leader.farm().cluster(id) {
            return Ok(cluster.episode.member_names());
        }
        let mut members: Vec<_> = self.leader.objects().status(id).await?.members.into_iter().collect();
        members.sort_by_key(|(_, member)| member.index);
        Ok(members.into_iter().map(|(name, _)| name).collect())
    }

    pub async fn wait(self, id: ClusterId) -> Result<api::Cluster> {
        let batch = self.leader.farm().clusters.get(&id).and_then(|cluster| cluster.batch().map(str::to_owned));
        if let Some(gone) = self.gone(id) {
            gone.cancelled().await;
        }
        let mut status = self.leader.objects().status(id).await;
        status.iter_mut().flat_map(|it| &mut it.report).for_each(|it| self.leader.farm().health.add_notices(it));
        status.map_err(|error| match batch {
            Some(batch) if error.kind == ErrorKind::NotFound => error.kind.because(format!(
                "cluster {id} has gone with no verdict of its own, as a base run or a lost attempt does; \
                 `lockstep collect {batch}` gives its batch's results"
            )),
            _ => error,
        })
    }

    /// It never answers from an old report. If a host is out of reach, it waits until it is back or lost.
    pub async fn status(self, id: ClusterId) -> Result<api::Cluster> {
        self.leader.between_moves(id, |_| ()).await;
        let read = async {
            loop {
                self.leader.farm().check_within_reach(id)?;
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

    async fn read_status(self, id: ClusterId) -> Result<api::Cluster> {
        let (parts, shared) = {
            let farm = self.leader.farm();
            let cluster = farm.cluster(id)?;
            cluster.parts.iter().try_for_each(|part| farm.link(&part.host).map(drop))?;
            if cluster.loss.is_none() && cluster.is_preparing() {
                return Ok(api::Cluster { state: ClusterState::Starting, ..cluster.describe(id, &[]) });
            }
            (cluster.parts.len(), cluster.status.clone())
        };
        let read = self.ask_parts(id, parts);
        if parts > 1 { shared.get(read).await } else { read.await }
    }

    /// Several shards have one reading only while they stand still.
    async fn ask_parts(self, id: ClusterId, parts: usize) -> Result<api::Cluster> {
        let mut stop = None;
        if parts > 1 {
            let Answer::Lease { lease, .. } =
                self.leader.call(id, 0, Command::ForkStop { lease_ms: STATUS_STOP_MS }).await?
            else {
                return Err(unexpected());
            };
            stop = Some(lease);
        }
        let statuses = self.leader.ask_statuses(id, parts, stop).await;
        if let Some(lease) = stop {
            drop(self.leader.call(id, 0, Command::Release { lease }));
        }
        Ok(self.leader.farm().cluster(id)?.describe_at(id, &statuses?))
    }

    /// Asks again while the cluster is starting, since a host refuses alike for a shard that is to come and one that
    /// has gone.
    pub async fn once_started<T, F: Future<Output = Result<T>>>(self, id: ClusterId, ask: impl Fn() -> F) -> Result<T> {
        let deadline = Instant::now() + STATUS_PATIENCE;
        loop {
            let is_starting = self.leader.farm().cluster(id).is_ok_and(|cluster| cluster.is_preparing());
            match ask().await {
                Err(error) if is_starting && may_lack_part(&error) => {}
                answer => return answer,
            }
            if Instant::now() > deadline {
                return Err(ErrorKind::Unavailable.because(format!("cluster {id} is still starting")));
            }
            tokio::time::sleep(STATUS_RETRY_GAP).await;
        }
    }

    /// Comes before an order to a cluster that may be starting, since an order is given only once.
    pub async fn await_start(self, id: ClusterId) -> Result<()> {
        let Some(parts) = self.leader.farm().clusters.get(&id).filter(|it| it.is_preparing()).map(|it| it.parts.len())
        else {
            return Ok(());
        };
        let ask = || try_join_all((0..parts).map(|part| self.leader.call(id, part, Command::Status)));
        match self.once_started(id, ask).await {
            Err(error) if may_lack_part(&error) => self.live(id).await.and(Err(error)),
            answers => answers.map(drop),
        }
    }

    pub async fn record(self, id: ClusterId) -> Result<Record> {
        if let Some(parts) = self.parts(id) {
            match self.once_started(id, || self.ask_records(id, parts)).await {
                Err(error) if may_lack_part(&error) => {}
                record => return record,
            }
            self.await_storing(id).await?;
        }
        self.leader.objects().record(id).await
    }

    /// Once a host says that a shard has ended, the cluster's files are on their way to the object store.
    pub async fn await_storing(self, id: ClusterId) -> Result<()> {
        let slow = |_| ErrorKind::Unavailable.because(format!("cluster {id} has ended, and is not yet stored"));
        tokio::time::timeout(STATUS_PATIENCE, self.wait(id)).await.map_err(slow)?.map(drop)
    }

    async fn ask_records(self, id: ClusterId, parts: usize) -> Result<Record> {
        let record = |answer| if let Answer::Record(record) = answer { Ok(*record) } else { Err(unexpected()) };
        let answers = try_join_all((0..parts).map(|part| self.leader.call(id, part, Command::Record))).await?;
        Ok(Record::merge(answers.into_iter().map(record).collect::<Result<Vec<_>>>()?))
    }

    /// It leaves out none that the client may see. One whose objects are lost or unreadable has only its id.
    /// In no order, and one at a time, since those that have ended may have large reports.
    pub fn list(self, who: &Principal) -> impl Stream<Item = Result<api::Cluster>> + use<'a> {
        let (clusters, ended): (Vec<_>, Vec<_>) = {
            let farm = &mut *self.leader.farm();
            let callers = farm.clusters.iter().filter(|(_, cluster)| cluster.batch().is_none()).map(|(id, _)| *id);
            for id in Vec::from_iter(callers) {
                farm.clusters.modify(id, |cluster| self.leader.note_reading(id, cluster, cluster.reached));
            }
            let seen = |id: &ClusterId| Some(*id).zip(farm.team_of(*id).filter(|team| who.sees(team)));
            let live =
                farm.clusters.iter().filter(|(_, cluster)| cluster.audit.is_none()).filter_map(|(id, _)| seen(id));
            let live = live.map(|(id, team)| {
                // A farm that can only be read has no link to any host.
                if self.leader.journal.check_writable().is_err() {
                    return unreadable((id, team));
                }
                farm.clusters[&id].describe(id, &[])
            });
            let stranded = farm.stranded.keys().filter_map(seen).map(unreadable);
            (live.chain(stranded).collect(), farm.ended.keys().filter_map(seen).collect())
        };
        let read = move |(id, team)| async move {
            match self.leader.objects().status(id).await {
                Err(_) if !self.leader.farm().ended.contains_key(&id) => Ok(None),
                Err(error) if error.kind != ErrorKind::Unavailable => {
                    self.leader.journal.check_store().await.map(|()| Some(unreadable((id, team))))
                }
                status => status.map(Some),
            }
        };
        let ended = stream::iter(ended).map(read).buffer_unordered(16).try_filter_map(future::ok);
        stream::iter(clusters).map(Ok).chain(ended)
    }
}

fn may_lack_part(error: &api::Error) -> bool {
    matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotFound)
}

fn unreadable((id, team): (ClusterId, Team)) -> api::Cluster {
    let (name, clock_ns, limit_ns, warps, members, source, batch, report) = Default::default();
    api::Cluster {
        id,
        name,
        state: ClusterState::Unreadable,
        clock_ns,
        limit_ns,
        warps,
        checked_only_to_ns: None,
        members,
        source,
        batch,
        team,
        report,
    }
}
