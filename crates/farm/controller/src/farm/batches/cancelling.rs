//! Cancelling a batch, at a client's word or as a submission has asked.

use super::{Batches, verdicts::Verdicts};
use crate::farm::{
    orders::Subject,
    state::{Batch, BatchRecord, Farm},
};
use lockstep_api::{self as api, BatchState, Canceller, Result, Team};
use std::time::Duration;

/// How long the reply to a cancellation waits for the output so far. A host that is unreachable takes longer.
const CANCEL_PATIENCE: Duration = Duration::from_secs(5);

impl Batch {
    pub(super) fn has_failed_enough(&self) -> bool {
        let failures = self.record.outcomes.iter().filter(|(outcome, _)| !outcome.is_clean()).map(|(_, count)| count);
        self.running_queue()
            .and_then(|queue| queue.fail_fast)
            .is_some_and(|most| failures.sum::<u64>() >= most.get().into())
    }
}

impl Batches<'_> {
    /// Drops what is queued, and has what is running hand in its output so far.
    pub async fn cancel(self, id: &str) -> Result<api::Batch> {
        self.leader.obey(Subject::Batch(id.to_owned()), || self.begin_cancel(&mut self.leader.farm(), id, None))?;
        let _ = tokio::time::timeout(CANCEL_PATIENCE, Verdicts::of(self.leader).await_one(id, u64::MAX)).await;
        self.describe(id)
    }

    pub(super) fn begin_cancel(self, farm: &mut Farm, id: &str, by: Option<Canceller>) {
        if let Some(batch) = farm.batches.get_mut(id).filter(|batch| batch.record.state == BatchState::Running) {
            batch.stage_change(id);
            (batch.record.state, batch.record.cancelled_by) = (BatchState::Cancelled, by);
            self.leader.journal.write([batch.save(id)]);
            self.note_written(batch);
            self.end_if_over(farm, id);
        }
    }

    /// Cancels the batches that a new one supersedes. If that is itself of an older job, it cancels none, and says so with `false`.
    pub(super) fn supersede(self, farm: &mut Farm, team: &Team, new: &BatchRecord) -> bool {
        let Some(key) = &new.supersede else { return true };
        let alike = || {
            farm.batches
                .iter()
                .filter(|(id, it)| it.record.supersede.as_ref() == Some(key) && Team::of_batch(id) == *team)
        };
        if new.supersede_order.is_some() && alike().any(|(_, it)| it.record.supersede_order > new.supersede_order) {
            return false;
        }
        for id in Vec::from_iter(alike().filter(|(_, it)| it.record.ended_at_s.is_none()).map(|(id, _)| id.clone())) {
            self.begin_cancel(farm, &id, Some(Canceller::Supersede));
        }
        true
    }

    /// Counts this much time against the owners that have not renewed their leases in it.
    pub(in crate::farm) fn age_leases(self, farm: &mut Farm, tick: Duration) {
        let (renewed, mut expired) = (std::mem::take(&mut farm.renewed_owners), Vec::new());
        let age = |id: &String, batch: &mut Batch| {
            let Some(lease) = batch.queue.as_mut().and_then(|queue| queue.lease.as_mut()) else { return };
            if renewed.contains(&(Team::of_batch(id), lease.owner.name.clone())) {
                lease.unrenewed = Duration::ZERO;
            }
            expired.extend(lease.runs_out_in(tick).then(|| id.clone()));
        };
        farm.batches.change_all(|_| (), age);
        expired.iter().for_each(|id| self.begin_cancel(farm, id, Some(Canceller::Owner)));
    }
}
