//! How a cluster ends: with a verdict, or with its episode back in the queue.

use super::{
    Farm, Leader,
    cluster::{Cluster, Loss, Origin, Reached, Standing, ended_key},
};
use crate::store::Write;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use lockstep_api::{
    self as api, ByteStream, ClusterId, ClusterState, ErrorKind, MemberState, Outcome, Record, Report, Result,
    link::{PartMember, PartState, ToAgent, Upload},
};
use std::{sync::Arc, time::Duration};
use tokio_util::sync::CancellationToken;

const STORE_RETRY_GAP: Duration = Duration::from_secs(1);

fn records(cluster: &Cluster) -> impl Iterator<Item = &Record> {
    cluster.parts.iter().filter_map(|part| match &part.standing {
        Standing::Held(PartState::Ended(record)) => Some(&**record),
        _ => None,
    })
}

fn is_failed(record: &Record) -> bool {
    record.outcome.is_none_or(|outcome| outcome == Outcome::ClusterFailed)
}

impl Leader {
    /// Gives up on a cluster. Its remaining parts stop and hand in what they have.
    pub(super) fn fail(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, loss: Loss) {
        let Some(cluster) = farm.clusters.get_mut(&id) else { return };
        // A part's peers notice that it is gone before its lease runs out, but the lost host is the cause.
        if cluster.loss.as_ref().is_none_or(|known| loss.of_host && !known.of_host) {
            cluster.loss = Some(loss);
        }
        farm.abort_parts(id);
        self.review(farm, id);
    }

    /// Ends a cluster if nothing more is to come from any of its parts.
    pub(super) fn review(self: &Arc<Self>, farm: &mut Farm, id: ClusterId) {
        let Some(cluster) = farm.clusters.get_mut(&id).filter(|cluster| !cluster.closing) else { return };
        if !cluster.parts.iter().all(|part| part.is_over()) {
            if records(cluster).any(is_failed) {
                farm.abort_parts(id);
            }
            return;
        }
        cluster.closing = true;
        let mut record = Record::merge(records(cluster).cloned());
        let own_failure = || record.reason.clone().filter(|_| is_failed(&record));
        let loss = cluster.loss.clone().or_else(|| own_failure().map(Loss::own));
        if let Some(loss) = &loss {
            (record.outcome, record.reason) = (Some(Outcome::ClusterFailed), Some(loss.reason.clone()));
            cluster.reached.raise((&record).into());
            let Reached { clock_ns, warps, offset_ns } = cluster.reached;
            (record.clock_ns, record.warps, record.skipped_ns) = (clock_ns, warps, offset_ns);
            record.idle_ns = record.idle_ns.max(offset_ns);
        }
        let mut status = final_status(cluster, id, &record);
        let (mut retries, bad_input) = (Vec::new(), loss.as_ref().is_some_and(|loss| loss.bad_input));
        if let Origin::Batch { batch, slot } = cluster.origin.clone() {
            let (loss, source) = (loss.map(|loss| Loss { hosts: cluster.hosts(), ..loss }), cluster.source);
            let is_own = loss.as_ref().is_some_and(|loss| !loss.of_host);
            let Some(queue) = farm.queue_mut(&batch) else { return self.discard(farm, id, Vec::new()) };
            retries = queue.retries(slot);
            if let Some(write) = loss.and_then(|loss| queue.requeue(&batch, slot, loss)) {
                tracing::warn!(cluster = %id, batch, reason = record.reason, "attempt lost");
                self.controller.metrics.retries.inc();
                if let Some(prefix) = source.filter(|_| is_own && !queue.suspects(slot.job).is_empty()) {
                    farm.clusters.entry(prefix).and_modify(|prefix| prefix.shunned = true);
                }
                return self.discard(farm, id, vec![write]);
            }
        }
        let hosts = status.members.iter().map(|(name, member)| (name.clone(), member.host.clone())).collect();
        status.report = Some(Report { bad_input, ..Report::new(status.name.clone(), &record, hosts, retries) });
        let (leader, cluster) = (self.clone(), &farm.clusters[&id]);
        let closing = cluster.store_results(leader.close(status, record, cluster.gone.clone()));
        self.spawn(closing.map(drop));
    }

    /// Stores what a part hands in. It runs to its end even if the agent hangs up, so that it leaves nothing half made.
    pub async fn hand_in(&self, id: ClusterId, part: u16, kind: Upload, body: ByteStream) -> Result<()> {
        let is_over = move || ErrorKind::Conflict.because(format!("part {part} of {id} is over"));
        let storing = {
            let farm = self.farm();
            let cluster = farm.cluster(id)?;
            cluster.parts.get(usize::from(part)).filter(|part| !part.is_over()).ok_or_else(is_over)?;
            let (objects, gone) = (self.objects().clone(), cluster.gone.clone());
            let body = stream::try_unfold((body, gone), move |(mut body, gone)| async move {
                let chunk = gone.run_until_cancelled(body.try_next()).await.ok_or_else(is_over)??;
                Ok(chunk.map(|chunk| (chunk, (body, gone))))
            });
            cluster.store_results(async move { objects.put_upload(id, kind, part, body.boxed()).await })
        };
        tokio::spawn(storing).await.map_err(|error| ErrorKind::Internal.because(error))?
    }

    /// Stores how a cluster ended, and only then the verdict that points to it.
    async fn close(self: Arc<Self>, status: api::Cluster, record: Record, gone: CancellationToken) -> Result<()> {
        let (id, outcome) = (status.id, record.outcome.unwrap_or(Outcome::ClusterFailed));
        while let Err(error) = self.objects().put_ending(&status, &record, self.journal.term()).await {
            tracing::warn!(cluster = %id, %error, "cannot store a report");
            if gone.run_until_cancelled(tokio::time::sleep(STORE_RETRY_GAP)).await.is_none() {
                return Err(error);
            }
        }
        tracing::debug!(cluster = %id, name = status.name, ?outcome, "cluster ended");
        let farm = &mut *self.farm();
        match farm.clusters.get(&id).map(|cluster| cluster.origin.clone()) {
            None => return Ok(()),
            Some(Origin::Batch { batch, slot }) => self.keep_verdict(farm, &batch, slot, id, outcome),
            Some(Origin::Caller { .. }) => {
                let ended_at_s = super::date().as_secs();
                farm.ended.insert(id, ended_at_s);
                self.retire(farm, id, vec![Write::put(ended_key(id), &ended_at_s)]);
            }
        }
        self.controller.metrics.count(&record);
        Ok(())
    }
}

impl Farm {
    fn abort_parts(&self, id: ClusterId) {
        let parts = self.clusters.get(&id).into_iter().flat_map(|cluster| &cluster.parts);
        parts.filter(|part| part.has_guests()).for_each(|part| self.tell(&part.host, ToAgent::Abort(id)));
    }
}

fn final_status(cluster: &Cluster, id: ClusterId, record: &Record) -> api::Cluster {
    let member = |index| {
        let known = record.members.iter().find(|member| member.index == index);
        // The members of a cluster that failed had no last turn in which to read the latest warps.
        let offset_ns = known.filter(|_| !is_failed(record)).map_or(record.skipped_ns, |known| known.offset_ns);
        let exit_code = known.and_then(|known| known.exit_code);
        PartMember { index, state: MemberState::Off, offset_ns, exit_code }
    };
    let members: Vec<_> = (0..cluster.episode.members.len() as u16).map(member).collect();
    let state = if is_failed(record) { ClusterState::Failed } else { ClusterState::Ended };
    api::Cluster { state, clock_ns: record.clock_ns, warps: record.warps, ..cluster.describe(id, &members) }
}
