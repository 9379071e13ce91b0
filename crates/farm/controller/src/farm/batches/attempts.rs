//! What becomes of a batch's cluster when it has ended: another attempt, or verdicts.

use super::{Batches, recording::take_recording};
use crate::{
    farm::state::{Backoff, CANCELLED, Farm, Loss, Open, Queue, Replica, VerdictRecord},
    objects::Ending,
    source::{Keep, Slot},
    store::Write,
};
use lockstep_api::{BatchState, Cause, ClusterId, Outcome, Record};
use lockstep_episode::PlanNs;
use std::{collections::HashSet, time::Instant};

#[derive(Default)]
struct Heard {
    /// The writes that keep the cluster's results.
    kept: Vec<Write>,
    /// The writes that forget lost attempts and recordings.
    forgotten: Vec<Write>,
}

impl Batches<'_> {
    /// Discards an attempt that is to give no verdict. For any other, it gives the attempts that were lost before it.
    pub(in crate::farm) fn judge(
        self,
        farm: &mut Farm,
        id: &str,
        slot: Slot,
        cluster: ClusterId,
        mut loss: Option<Loss>,
        record: &mut Record,
    ) -> Option<Vec<Loss>> {
        let (source, cut_off) = farm.clusters.get(&cluster).map(|own| (own.source, own.cut_off.clone()))?;
        let fits_nowhere = loss.as_mut().is_some_and(|loss| farm.fits_nowhere(id, slot, loss));
        let batch = farm.batches.get(id)?;
        let (is_cancelled, is_search) = (batch.record.state == BatchState::Cancelled, batch.record.search.is_some());
        let cut_off = cut_off.or_else(|| (is_cancelled && !is_search).then(|| CANCELLED.to_owned()));
        // A search that was cancelled has no use for a lost run.
        let has_failed = loss.as_ref().is_some_and(|loss| loss.failure.is_some());
        let is_dropped = loss.is_some() && !has_failed && is_cancelled && is_search;
        let Some(queue) = farm.queue_mut(id).filter(|queue| queue.open(slot).is_some() && !is_dropped) else {
            self.leader.discard(farm, cluster, Vec::new());
            self.end_if_over(farm, id);
            return None;
        };
        let retries = queue.retries(slot);
        self.back_off(id, queue, slot, loss.as_ref());
        if queue.open(slot)?.is_trunk(slot) && record.outcome.is_some_and(Outcome::is_clean) {
            record.end(Cause::Early, "it ended before its fork");
        }
        if queue.open_mut(slot)?.can_spare(cluster, loss.as_ref()) {
            tracing::info!(%cluster, batch = id, reason = record.reason, "a base run's replica was lost");
            self.leader.discard(farm, cluster, Vec::new());
            return None;
        }
        if let Some(why) = cut_off {
            if let Some(loss) = loss {
                record.end(Cause::Cancelled, format_args!("{why}, and {}", loss.reason));
                record.not_replayable = Some("it was lost while it was being stopped".to_owned());
            }
            return Some(retries);
        }
        // A second try at a replay could hide the difference.
        let Some(loss) = loss.filter(|_| !record.differed && !is_cancelled) else { return Some(retries) };
        let (may_be_sick, outgrew) = (!loss.of_host || loss.is_shortage(), loss.outgrew);
        if fits_nowhere {
            queue.give_up(slot);
        }
        let starved = loss.starved_bytes > 0;
        let Some(write) = queue.requeue(id, slot, loss) else { return Some(retries) };
        tracing::warn!(%cluster, batch = id, reason = record.reason, "attempt lost");
        self.leader.controller.metrics.retries.inc();
        let is_misplaced = outgrew
            || may_be_sick && !queue.suspects(slot).is_empty()
            || starved && queue.open(slot)?.starved_bytes_of_boot(Instant::now()) > 0;
        if let Some(source) = source
            && let Some(replica) = queue.open_mut(slot)?.replica_mut(source)
        {
            replica.must_relocate |= is_misplaced || replica.is_cramped;
        }
        self.leader.discard(farm, cluster, vec![write]);
        None
    }

    /// Has a batch wait after a loss that may well come again at once. A verdict shows that the trouble is over.
    fn back_off(self, id: &str, queue: &mut Queue, slot: Slot, loss: Option<&Loss>) {
        let Some(loss) = loss.filter(|loss| !loss.is_too_large()) else { return queue.backoff = None };
        // A host that is lost gets no more work, unless it keeps coming back and there is no other.
        let may_recur = loss.cause != Cause::LostHost
            || queue.suspects(slot).iter().any(|host| loss.hosts.iter().any(|own| own == host));
        if loss.of_host && !loss.bad_input && may_recur {
            let backoff = Backoff::after(queue.backoff.take(), &loss.reason, Instant::now());
            let (leader, id, until) = (self.leader.clone(), id.to_owned(), queue.backoff.insert(backoff).until());
            self.leader.spawn(async move {
                tokio::time::sleep_until(until.into()).await;
                leader.farm().batches.touch(&id);
                leader.replan.notify_one();
            });
        }
    }

    /// Keeps a cluster's verdict and retires the cluster, in one commit. A base run's goes to the branches that it never
    /// reached, in as many commits. It retires in the first, or a later leader could discard what a verdict points to.
    pub(in crate::farm) fn keep_verdicts(
        self,
        farm: &mut Farm,
        id: &str,
        slot: Slot,
        cluster: ClusterId,
        ending: &Ending,
    ) {
        let Heard { kept, forgotten } = self.hear(farm, id, slot, cluster, &ending.record, ending.term);
        let mut kept = kept.into_iter();
        match kept.next() {
            Some(first) => self.leader.retire(farm, cluster, vec![first]),
            None => self.leader.discard(farm, cluster, Vec::new()),
        }
        kept.for_each(|write| self.leader.journal.write([write]));
        farm.batches.get_mut(id).into_iter().for_each(|batch| self.note_written(batch));
        forgotten.into_iter().for_each(|write| self.leader.journal.write([write]));
        self.end_if_over(farm, id);
    }

    /// Tells a source of a run whose output is still on its host, and says whether it wants that.
    pub(in crate::farm) fn wants(
        self,
        farm: &mut Farm,
        id: &str,
        slot: Slot,
        cluster: ClusterId,
        record: &Record,
    ) -> bool {
        let Heard { kept, forgotten } = self.hear(farm, id, slot, cluster, record, self.leader.journal.term());
        let is_wanted = !kept.is_empty();
        // Its job would discard it as spent, before it has handed in.
        farm.job_of(cluster).into_iter().for_each(|open| open.replicas.retain(|replica| replica.cluster != cluster));
        kept.into_iter().chain(forgotten).for_each(|write| self.leader.journal.write([write]));
        is_wanted
    }

    /// Ends the slots that a cluster's ending decides, and tells their source.
    fn hear(self, farm: &mut Farm, id: &str, slot: Slot, cluster: ClusterId, record: &Record, term: u64) -> Heard {
        let mut heard = Heard::default();
        let Some(batch) = farm.batches.get_mut(id) else { return heard };
        let Some(open) = batch.queue.as_ref().and_then(|queue| queue.open(slot)) else { return heard };
        let is_trunk = open.is_trunk(slot);
        // One that ended before its set-up has seen no fork.
        let end_ns = open.job.episode.plan_time(record.clock_ns, record.setup_ns).unwrap_or(PlanNs::START);
        let mut heirs = if is_trunk { unreached(open, cluster, record, end_ns) } else { vec![slot] };
        // One copy of the output so far is enough. If this store does not know of the cancel, it runs the rest.
        let is_cancelled = batch.record.state == BatchState::Cancelled
            || record.outcome == Some(Outcome::Incomplete)
                && record.reason.as_ref().is_some_and(|reason| reason.starts_with(CANCELLED));
        heirs.truncate(if is_cancelled { 1 } else { usize::MAX });
        let (episode, replicas) = (open.job.episode.clone(), open.replicas.clone());
        let core_seconds = record.wall_ns as f64 / 1e9 * farm.demands.seen(open.kind).cores;
        if !is_trunk && !is_cancelled {
            farm.costs.learn(core_seconds);
            batch.queue.iter_mut().for_each(|queue| queue.costs.learn(core_seconds));
        }
        // The cluster itself is counted as it ends.
        heirs.iter().skip(1).for_each(|_| self.leader.controller.metrics.count_outcome(record));
        for slot in heirs {
            let Some(queue) = &mut batch.queue else { break };
            queue.last_end_ns = Some(end_ns);
            queue.progress.hear_end(record);
            queue.claim(slot);
            let losses = queue.losses.get(&slot).filter(|_| is_trunk).cloned().unwrap_or_default();
            heard.forgotten.extend(queue.finish(id, slot));
            match queue.source.hear(slot, cluster, record) {
                Keep::Nothing => {}
                Keep::Run => heard.kept.extend(batch.stored.keep(id, cluster)),
                Keep::Verdict => {
                    let (outcome, name) = (record.outcome.unwrap_or(Outcome::ClusterFailed), slot.name(&episode));
                    farm.failed.note(&queue.team, &name, outcome, batch.record.submitted_at_ns);
                    let (drawn, reach) = lockstep_search::drawn_faults(&episode, slot.branch, record);
                    let failures = lockstep_search::failure::named(Some(&episode), record);
                    let verdict = VerdictRecord {
                        slot,
                        outcome,
                        cluster,
                        term,
                        name: Some(name),
                        losses,
                        drawn,
                        reach,
                        is_replay: episode.follow.as_ref().is_some_and(|follow| follow.until_ns.is_none()),
                        untried: false,
                        failures,
                        has_more_failures: false,
                    };
                    heard.kept.push(batch.append(id, &verdict));
                }
            }
        }
        if batch.has_chunk_to_pack() {
            self.leader.packing.notify_one();
        }
        match batch.queue.as_mut().and_then(|queue| queue.open_mut(slot)) {
            Some(open) if open.is_trunk(slot) && !heard.kept.is_empty() && open.wants_recording() => {
                take_recording(self.leader, id, open, cluster, PlanNs(end_ns.0.saturating_sub(1)));
            }
            Some(_) => {}
            None => {
                let left = replicas.iter().filter(|replica| replica.cluster != cluster);
                left.for_each(|replica| self.leader.discard(farm, replica.cluster, Vec::new()));
            }
        }
        heard
    }
}

impl Farm {
    /// Whether a slot has now been too large for a disk at least twice, and for that of every host that could run it.
    /// While the only others are away, it waits as for any trouble of the farm's.
    fn fits_nowhere(&self, id: &str, slot: Slot, loss: &mut Loss) -> bool {
        let queue = self.batches.get(id).and_then(|batch| batch.queue.as_ref()).filter(|_| loss.is_too_large());
        let Some((queue, open)) = queue.and_then(|queue| Some((queue, queue.open(slot)?))) else { return false };
        let earlier = Vec::from_iter(queue.losses.get(&slot).into_iter().flatten().filter(|it| it.is_too_large()));
        if earlier.is_empty() {
            return false;
        }
        let tried: HashSet<_> = earlier.into_iter().chain([&*loss]).flat_map(|loss| &loss.hosts).collect();
        let may_serve = self.hosts.iter().filter(|(_, host)| host.is_expected() && !host.record.draining);
        let untried = may_serve.filter(|(name, _)| !tried.contains(name) && queue.is_fit(&open.job, name));
        let any_open = untried.map(|(_, host)| host.is_open()).max();
        loss.of_host = any_open == Some(false);
        any_open.is_none()
    }
}

/// The pending branches whose fork a base run did not live to see.
fn unreached(open: &Open, cluster: ClusterId, record: &Record, end_ns: PlanNs) -> Vec<Slot> {
    let replica = open.replicas.iter().find(|replica| replica.cluster == cluster);
    let goal_ns = replica.and_then(Replica::goal_ns).unwrap_or(PlanNs::NEVER);
    let from_ns = if record.outcome == Some(Outcome::ClusterFailed) { PlanNs::START } else { end_ns.min(goal_ns) };
    open.pending.range((from_ns, None)..).map(|pending| open.slot(*pending)).collect()
}
