//! Forks, on all of a cluster's hosts or on none.
//!
//! Each step is under a lease that the agents time. If the controller dies half way, the source goes on and the copies
//! that were not committed end.
//!
//! A client's copies are too many for one write to the store. So one key lists them from before the first is stored
//! until all exist, and a leader that finds such a key removes them. No copy's ending is stored until that key has gone,
//! so one that is there shows that the fork was confirmed, and that the store is a backup from the middle of it.

use super::launch::unexpected;
use crate::{
    farm::{
        leader::Leader,
        state::{Cluster, Farm, Origin, Reached},
    },
    store::Write,
};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use lockstep_api::{
    ClusterId, ErrorKind, Result,
    link::{Answer, Command, PartStatus, Request},
};
use std::sync::Arc;

const FOLDER: &str = "fork/";
const ENDINGS_AT_ONCE: usize = 16;
const LEASE_MS: u64 = 10_000;
const LEASE_MS_PER_COPY: u64 = 500;

fn key(copies: &[ClusterId]) -> String {
    format!("{FOLDER}{}", copies[0])
}

impl Leader {
    /// Has a later leader remove these copies, until they are confirmed.
    pub(super) fn doubt_copies(&self, copies: &[ClusterId]) {
        self.journal.write([Write::put(key(copies), &copies)]);
    }

    pub(super) fn confirm_copies(&self, copies: &[ClusterId]) {
        self.journal.write([Write::Delete(key(copies))]);
    }

    /// Removes all of a fork's copies, however many of the writes this leader lives to make.
    pub(super) fn abandon_copies(self: &Arc<Self>, farm: &mut Farm, copies: &[ClusterId]) {
        self.doubt_copies(copies);
        copies.iter().for_each(|copy| self.discard(farm, *copy, Vec::new()));
        self.journal.write([Write::Delete(key(copies))]);
    }

    pub(super) async fn abandon_unconfirmed_forks(self: &Arc<Self>, farm: &mut Farm) -> Result<()> {
        for (_, copies) in self.store().all::<Vec<ClusterId>>(FOLDER).await? {
            match self.has_any_ended(&copies).await {
                Err(_) if !copies.iter().any(|copy| farm.clusters.contains_key(copy)) => farm.doubted.push(copies),
                has_ended => self.settle_fork(farm, &copies, has_ended?),
            }
        }
        Ok(())
    }

    /// Settles the forks whose copies were stranded, once the objects can be read.
    pub(super) async fn settle_doubted_forks(self: &Arc<Self>) {
        let doubted = self.farm().doubted.clone();
        for copies in doubted {
            let Ok(has_ended) = self.has_any_ended(&copies).await else { continue };
            let farm = &mut *self.farm();
            farm.doubted.retain(|others| *others != copies);
            self.settle_fork(farm, &copies, has_ended);
        }
    }

    async fn has_any_ended(&self, copies: &[ClusterId]) -> Result<bool> {
        let endings = stream::iter(copies.to_vec()).map(|copy| self.objects().ending(copy));
        endings.buffer_unordered(ENDINGS_AT_ONCE).try_any(async |ending| ending.is_some()).await
    }

    fn settle_fork(self: &Arc<Self>, farm: &mut Farm, copies: &[ClusterId], was_confirmed: bool) {
        if was_confirmed { self.confirm_copies(copies) } else { self.abandon_copies(farm, copies) }
    }

    /// Makes clusters that the farm already counts, and gives the status that they start with.
    pub(in crate::farm) async fn copy(
        &self,
        source: ClusterId,
        ids: &[ClusterId],
        resume: bool,
    ) -> Result<Vec<PartStatus>> {
        let too_short_ms = self.farm().job_of(source).map_or(0, |open| open.failed_fork.as_millis() as u64);
        let lease_ms = LEASE_MS + LEASE_MS_PER_COPY * ids.len() as u64 + too_short_ms;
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
        if self.farm().job_of(source).is_some_and(|open| open.has_overshot(source, clock_ns)) {
            drop(self.call(source, 0, Command::Release { lease }));
            return Err(ErrorKind::Unavailable.because(format!("the trunk {source} has gone past the fork")));
        }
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
        if statuses[0].clock_ns != clock_ns {
            return Err(ErrorKind::Unavailable.because(format!("a host stalled, and {source} went on during the fork")));
        }
        self.note_start(ids, Reached { clock_ns, warps: statuses[0].warps, offset_ns: statuses[0].offset_ns });
        Ok(statuses)
    }

    fn note_start(&self, copies: &[ClusterId], reading: Reached) {
        let mut farm = self.farm();
        for id in copies {
            farm.clusters.modify(*id, |copy| self.note_reading(*id, copy, reading));
        }
    }
}
