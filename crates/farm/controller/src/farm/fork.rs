//! Forks, on all of a cluster's hosts or on none.
//!
//! Each step is under a lease that the agents time. If the controller dies half way, the source goes on and the copies
//! that were not committed end.

use super::{
    Leader,
    cluster::{Cluster, Origin, Reached},
    control::unexpected,
    placement::Demand,
};
use futures_util::future::{join_all, try_join_all};
use lockstep_api::{
    self as api, ClusterId, ClusterState, ErrorKind, ForkRequest, Result,
    link::{Answer, Command, PartStatus, Request},
};
use std::sync::Arc;
use tokio::sync::oneshot;

const MAX_COPIES: u32 = 1000;
const LEASE_MS: u64 = 10_000;
const LEASE_MS_PER_COPY: u64 = 500;

impl Leader {
    /// Forks a caller's cluster. The copies are removed if the caller has gone by the time that they exist.
    pub async fn fork(self: &Arc<Self>, source: ClusterId, request: ForkRequest) -> Result<Vec<api::Cluster>> {
        if !(1..=MAX_COPIES).contains(&request.count) {
            return Err(ErrorKind::BadInput.because(format!("a fork makes 1 to {MAX_COPIES} copies")));
        }
        self.check_steerable(source).await?;
        let (leader, (answer, answered)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            let copies: Vec<_> = (0..request.count).map(|_| ClusterId::random()).collect();
            let made = leader.fork_for_caller(source, &copies, request.paused).await;
            let discard = || copies.iter().for_each(|copy| leader.discard(&mut leader.farm(), *copy, Vec::new()));
            if made.is_err() {
                discard();
            }
            if let Err(Ok(_)) = answer.send(made) {
                discard();
            }
        });
        answered.await.map_err(|_| ErrorKind::Unavailable.because("the controller stopped leading"))?
    }

    async fn fork_for_caller(&self, id: ClusterId, copies: &[ClusterId], paused: bool) -> Result<Vec<api::Cluster>> {
        for copy in copies {
            let farm = &mut *self.farm();
            let source = farm.cluster(id)?;
            let expected = Demand { cores: if paused { 0.0 } else { 1.0 }, memory_bytes: 0, ..source.expected };
            let cluster = Cluster::new(source.origin.clone(), source.episode.clone(), source.hosts(), expected);
            self.add_cluster(farm, *copy, cluster.forked_from(id));
        }
        let statuses = self.copy(id, copies, !paused).await?;
        let (farm, state) = (self.farm(), if paused { ClusterState::Paused } else { ClusterState::Running });
        let source = farm.cluster(id)?.describe_at(id, &statuses);
        Ok(copies.iter().map(|copy| api::Cluster { id: *copy, state, source: Some(id), ..source.clone() }).collect())
    }

    pub(super) async fn fork_branches(self: Arc<Self>, prefix: ClusterId, copies: Vec<ClusterId>) {
        let forked = self.copy(prefix, &copies, true).await;
        let farm = &mut *self.farm();
        farm.clusters.entry(prefix).and_modify(|prefix| prefix.forking = false);
        if let Err(error) = forked {
            copies.iter().for_each(|copy| self.fail(farm, *copy, error.clone().into()));
        }
        self.replan.notify_one();
    }

    /// Makes clusters that the farm already counts, and gives the status that they start with.
    async fn copy(&self, source: ClusterId, ids: &[ClusterId], resume: bool) -> Result<Vec<PartStatus>> {
        let lease_ms = LEASE_MS + LEASE_MS_PER_COPY * ids.len() as u64;
        let (parts, copies) = {
            let farm = self.farm();
            let branch = |copy: &Cluster| match &copy.origin {
                Origin::Batch { slot, .. } => slot.branch.map(|branch| copy.episode.branches[branch as usize].clone()),
                Origin::Caller { .. } => None,
            };
            let copies: Result<Vec<_>> = ids.iter().map(|id| Ok((*id, branch(farm.cluster(*id)?)))).collect();
            (farm.cluster(source)?.parts.len(), copies?)
        };
        let Answer::Lease { lease, clock_ns } = self.call(source, 0, Command::ForkStop { lease_ms }).await? else {
            return Err(unexpected());
        };
        // This is all that they will have reached if the source was paused, and it is stored while they are being made.
        let known = self.farm().cluster(source)?.reached;
        self.note_start(ids, known);
        let fork = Request::Fork { lease, copies, lease_ms };
        let forked = join_all((0..parts).map(|part| self.call(source, part, fork.clone()))).await;
        let read_and_release = async {
            let statuses = self.ask_statuses(source, parts, Some(lease)).await;
            // The source goes on by itself if this is lost.
            drop(self.call(source, 0, Command::Release { lease }));
            statuses
        };
        let commit = async {
            forked.into_iter().try_for_each(|answer| answer.map(drop))?;
            try_join_all(ids.iter().map(|copy| self.call(*copy, 0, Command::Commit { resume }))).await
        };
        let (committed, statuses) = tokio::join!(commit, read_and_release);
        let statuses = committed.and(statuses)?;
        self.note_start(ids, Reached { clock_ns, warps: statuses[0].warps, offset_ns: statuses[0].offset_ns });
        Ok(statuses)
    }

    fn note_start(&self, copies: &[ClusterId], reading: Reached) {
        let mut farm = self.farm();
        for id in copies {
            farm.clusters.entry(*id).and_modify(|copy| self.note_reading(*id, copy, reading));
        }
    }
}
