//! What becomes of a batch's cluster when it has ended: another attempt, or verdicts.

use super::{Batches, queue::Open, verdicts::VerdictRecord};
use crate::{
    farm::{Farm, clusters::Loss, placing},
    objects::Ending,
    source::Slot,
};
use lockstep_api::{BatchState, ClusterId, Outcome, Record};

impl Batches<'_> {
    /// Discards an attempt that is to give no verdict. For any other, it gives the attempts that were lost before it.
    pub(in crate::farm) fn judge(
        self,
        farm: &mut Farm,
        id: &str,
        slot: Slot,
        cluster: ClusterId,
        loss: Option<Loss>,
        record: &mut Record,
    ) -> Option<Vec<Loss>> {
        let (source, is_cut_off) = farm.clusters.get(&cluster).map(|own| (own.source, own.cut_off.is_some()))?;
        let Some(queue) = farm.queue_mut(id).filter(|queue| queue.open(slot).is_some()) else {
            self.leader.discard(farm, cluster, Vec::new());
            return None;
        };
        let retries = queue.retries(slot);
        if queue.open(slot)?.is_trunk(slot) && record.outcome == Some(Outcome::Pass) {
            (record.outcome, record.reason) = (Some(Outcome::Incomplete), Some("it ended before its fork".to_owned()));
        }
        if queue.open_mut(slot)?.can_spare(cluster, loss.as_ref()) {
            tracing::info!(%cluster, batch = id, reason = record.reason, "a trunk's replica was lost");
            self.leader.discard(farm, cluster, Vec::new());
            return None;
        }
        // A second try at a replay could hide the difference.
        let is_final = is_cut_off || record.differed;
        let Some(loss) = loss.filter(|_| !is_final) else { return Some(retries) };
        let is_own = !loss.of_host;
        let Some(write) = queue.requeue(id, slot, loss) else { return Some(retries) };
        tracing::warn!(%cluster, batch = id, reason = record.reason, "attempt lost");
        self.leader.controller.metrics.retries.inc();
        if let Some(source) = source.filter(|_| is_own && !queue.suspects(slot).is_empty())
            && let Some(replica) = queue.open_mut(slot)?.replica_mut(source)
        {
            replica.shunned = true;
        }
        self.leader.discard(farm, cluster, vec![write]);
        None
    }

    /// Keeps a cluster's verdict and retires the cluster, in one commit. A trunk's goes to the branches that it never
    /// reached, in as many commits. It retires in the first, or a later leader could discard what a verdict points to.
    pub(in crate::farm) fn keep_verdicts(
        self,
        farm: &mut Farm,
        id: &str,
        slot: Slot,
        cluster: ClusterId,
        ending: &Ending,
    ) {
        let Some(batch) = farm.batches.get_mut(id) else { return };
        let (outcome, mut commits) = (ending.record.outcome.unwrap_or(Outcome::ClusterFailed), Vec::new());
        let is_cancelled = batch.record.state == BatchState::Cancelled;
        let mut heirs = match batch.queue.as_ref().and_then(|queue| queue.open(slot)) {
            Some(open) if open.is_trunk(slot) => named(open, unreached(open, cluster, &ending.record)),
            Some(open) => named(open, [slot]),
            None => Vec::new(),
        };
        // One copy of the output so far is enough.
        heirs.truncate(if is_cancelled { 1 } else { usize::MAX });
        let mut forgotten = Vec::new();
        for (slot, name) in heirs {
            let Some(queue) = &mut batch.queue else { break };
            queue.last_end_ns = Some(ending.record.clock_ns);
            queue.claim(slot);
            forgotten.extend(queue.finish(id, slot));
            if !queue.source.hear(slot, cluster, &ending.record) {
                continue;
            }
            if batch.record.search.is_some() {
                commits.extend(batch.stored.keep(id, cluster));
            } else {
                let verdict = VerdictRecord { slot, outcome, cluster, term: ending.term, name: Some(name) };
                commits.push(batch.append(id, &verdict));
            }
        }
        if batch.has_chunk_to_pack() {
            self.leader.packing.notify_one();
        }
        if let Some(open) = batch.queue.as_mut().and_then(|queue| queue.open_mut(slot))
            && open.is_trunk(slot)
            && !commits.is_empty()
            && open.wants_recording()
        {
            placing::take_recording(self.leader, id, open, cluster, ending.record.clock_ns.saturating_sub(1));
        }
        let mut commits = commits.into_iter();
        match commits.next() {
            Some(first) => self.leader.retire(farm, cluster, vec![first]),
            None => self.leader.discard(farm, cluster, Vec::new()),
        }
        commits.chain(forgotten).for_each(|write| self.leader.journal.write([write]));
        self.end_if_over(farm, id);
    }
}

fn named(open: &Open, slots: impl IntoIterator<Item = Slot>) -> Vec<(Slot, String)> {
    slots.into_iter().map(|slot| (slot, slot.name(&open.job.episode))).collect()
}

/// The pending branches whose fork a trunk did not live to see.
fn unreached(open: &Open, cluster: ClusterId, record: &Record) -> Vec<Slot> {
    let goal_ns = open.replicas.iter().find(|replica| replica.cluster == cluster).map_or(0, |replica| replica.at_ns);
    let from_ns = if record.outcome == Some(Outcome::ClusterFailed) { 0 } else { record.clock_ns.min(goal_ns) };
    open.pending.range((from_ns, None)..).map(|pending| open.slot(*pending)).collect()
}
