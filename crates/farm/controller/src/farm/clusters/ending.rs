//! How a cluster ends: with a verdict, or with its episode back in the queue.

use crate::{
    farm::{
        batches::Batches,
        leader::Leader,
        state::{Cluster, Farm, Life, Loss, Origin, Part, Reached, Standing, ended_key, ending_key},
    },
    objects::{Ending, Files},
    store::Write,
};
use futures_util::FutureExt;
use lockstep_api::{
    self as api, Cause, ClusterId, ClusterState, ErrorKind, MemberState, Outcome, Record, Report, Result,
    link::{PartMember, PartState, Request},
};
use std::{sync::Arc, time::Duration};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

const STORE_RETRY_GAP: Duration = Duration::from_secs(1);

fn inline_output(part: &Part) -> Option<&bytes::Bytes> {
    if let Standing::Held(PartState::Ended(_, output)) = &part.standing { output.as_ref() } else { None }
}

fn is_failed(record: &Record) -> bool {
    record.outcome.is_none_or(|outcome| outcome == Outcome::ClusterFailed)
}

impl Cluster {
    /// A client's cluster cannot run again, so it waits for an unreachable host unless it has failed already.
    pub(in crate::farm) fn waits_for_hosts(&self) -> bool {
        self.batch().is_none() && self.loss.is_none() && !self.records().any(is_failed)
    }
}

impl Leader {
    pub(in crate::farm) fn part_changed(
        self: &Arc<Self>,
        farm: &mut Farm,
        host: &str,
        id: ClusterId,
        state: PartState,
    ) {
        let is_its =
            farm.clusters.get(&id).and_then(|cluster| cluster.part_on(host)).is_some_and(|part| !part.is_over());
        if is_its && matches!(&state, PartState::Ended(record, _) if record.cause == Some(Cause::LostPeer)) {
            self.count_unmoved(farm, id);
        }
        let Some(part) = farm.clusters.get_mut(&id).and_then(|cluster| cluster.part_on_mut(host)) else {
            return self.disown(farm, host, id);
        };
        if !part.is_over() {
            part.standing = Standing::Held(state);
            farm.clusters.modify(id, |cluster| cluster.inherited &= !cluster.is_alive());
            self.replan.notify_one();
            self.ask_to_end_once_durable(farm, id);
            self.review(farm, id);
        }
    }

    /// Gives up on a cluster. Its remaining shards stop and hand in what they have.
    pub(in crate::farm) fn fail(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, loss: Loss) {
        if loss.cause == Cause::LostHost {
            self.count_unmoved(farm, id);
        }
        let Some(cluster) = farm.clusters.get_mut(&id) else { return };
        // A shard's peers notice that it is gone before its lease runs out, but the lost host is the cause.
        if cluster.loss.as_ref().is_none_or(|known| loss.cause > known.cause) {
            cluster.loss = Some(loss);
        }
        farm.abort_parts(id);
        self.review(farm, id);
    }

    /// Takes in that a cluster is failing for want of a host, in case somebody waits for the drain of any of its hosts.
    pub(super) fn count_unmoved(&self, farm: &mut Farm, id: ClusterId) {
        let is_news =
            |it: &&mut Cluster| it.loss.is_none() && !it.is_trunk() && it.audit.is_none() && !it.moves.is_unmoved;
        let Some(cluster) = farm.clusters.get_mut(&id).filter(is_news) else { return };
        cluster.moves.is_unmoved = true;
        for part in cluster.parts.iter().filter(|part| !matches!(part.standing, Standing::Held(PartState::Ended(..)))) {
            if let Some(host) = farm.hosts.get_mut(&part.host).filter(|host| host.record.draining) {
                host.record.drain.unmoved += 1;
                self.journal.write(host.save());
            }
        }
    }

    /// Ends a cluster if nothing more is to come from any of its shards.
    pub(in crate::farm) fn review(self: &Arc<Self>, farm: &mut Farm, id: ClusterId) {
        let Some(cluster) = farm.clusters.get_mut(&id).filter(|cluster| !cluster.life.is_closing()) else { return };
        if !cluster.parts.iter().all(|part| part.is_over()) {
            if cluster.records().any(|record| is_failed(record) || record.forced) {
                farm.abort_parts(id);
            }
            return;
        }
        cluster.life.reach(Life::Closing);
        match cluster.inherited {
            true => self.spawn(self.clone().end_inherited(id, cluster.gone.clone())),
            false => self.end(farm, id),
        }
    }

    /// Its shards may have handed in their output to objects that a backup has replaced since, so they do that again.
    async fn end_inherited(self: Arc<Self>, id: ClusterId, gone: CancellationToken) {
        let keeps_warps = {
            let farm = self.farm();
            let batch = farm.clusters.get(&id).and_then(Cluster::batch).and_then(|batch| farm.batches.get(batch));
            batch.is_none_or(|batch| batch.record.keep_warps)
        };
        let Some(stored) = until_stored(id, &gone, || self.objects().parts_with_output(id, keeps_warps)).await else {
            return;
        };
        let lacks = |(nth, part): (usize, &Part)| {
            let is_lacking = stored.as_ref().is_some_and(|stored| !stored.contains(&(nth as u64)));
            (is_lacking && inline_output(part).is_none() && part.standing != Standing::Lost)
                .then(|| (nth, part.host.clone()))
        };
        let parts = |cluster: &Cluster| Vec::from_iter(cluster.parts.iter().enumerate().filter_map(lacks));
        let (lacking, mut lost) = (self.farm().clusters.get(&id).map(parts).unwrap_or_default(), None);
        for (part, host) in lacking {
            let Some(done) = gone.run_until_cancelled(self.ask_for_output(id, part, &host)).await else { return };
            let why = |error| format!("its output is not in the object store, and host {host} cannot give it: {error}");
            lost = lost.or(done.err().map(why));
        }
        {
            let farm = &mut *self.farm();
            let Some(cluster) = farm.clusters.get_mut(&id) else { return };
            // A client's cluster cannot run again, so it keeps its verdict.
            if cluster.loss.is_none() && cluster.batch().is_some() && !cluster.records().any(is_failed) {
                cluster.loss = lost.map(|why| Loss::new(Cause::Outage, why));
            }
            if cluster.loss.is_none() {
                return self.end(farm, id);
            }
        }
        self.adopt_ending(id, gone).await;
    }

    async fn ask_for_output(&self, id: ClusterId, part: usize, host: &str) -> Result<()> {
        let may_answer = || self.farm().hosts.get(host).is_some_and(|host| host.record.lost_at_s.is_none());
        loop {
            match self.call(id, part, Request::HandIn).await {
                Err(error) if error.kind == ErrorKind::Unavailable && may_answer() => {}
                done => return done.map(drop),
            }
            tokio::time::sleep(STORE_RETRY_GAP).await;
        }
    }

    /// A cluster that its hosts no longer have may have ended under an earlier leader, which stopped before it kept the
    /// verdict. Or it did keep it, and this is an older copy of the store. Either way that ending stands.
    async fn adopt_ending(self: Arc<Self>, id: ClusterId, gone: CancellationToken) {
        let reached_ns = self.farm().clusters.get(&id).map_or(0, |cluster| cluster.reached.clock_ns);
        let Some(ending) = until_stored(id, &gone, || self.standing_ending(id, reached_ns)).await else { return };
        match ending {
            Some(ending) => self.keep_ending(&mut self.farm(), id, &ending),
            None => self.end(&mut self.farm(), id),
        }
    }

    /// An ending that the cluster has outlived was never committed.
    pub(super) async fn standing_ending(&self, id: ClusterId, reached_ns: u64) -> Result<Option<Ending>> {
        let is_callers = self.farm().clusters.get(&id).is_some_and(|cluster| cluster.batch().is_none());
        let ending =
            if is_callers { self.objects().ending(id).await } else { self.objects().ending_of_attempt(id).await };
        Ok(ending?.filter(|ending| ending.record.clock_ns >= reached_ns))
    }

    fn end(self: &Arc<Self>, farm: &mut Farm, id: ClusterId) {
        if !self.end_audit(farm, id) {
            self.examine_lost_failures(farm, id, |leader, farm, id| leader.examine(farm, id, Self::end_examined));
        }
    }

    fn end_examined(self: &Arc<Self>, farm: &mut Farm, id: ClusterId) {
        let Some(cluster) = farm.clusters.get(&id) else { return };
        let mut record = Record::merge(cluster.records().cloned());
        let reported = record.outcome.filter(|_| is_failed(&record)).map(|_| Loss::reported(&record));
        let mut loss = reported.into_iter().chain(cluster.loss.clone()).max_by_key(|loss| loss.cause);
        if let Some(loss) = &mut loss {
            // Another cause may outrank a sick host, and the run is void all the same.
            loss.of_sick_host |= cluster.loss.as_ref().is_some_and(|own| own.of_sick_host);
            cluster.bequeath_failure(&record, loss);
        }
        if cluster.failure.is_some() && loss.as_ref().is_some_and(|loss| loss.failure.is_none()) {
            self.void_for_search(farm, id, id);
        }
        match &mut loss {
            Some(loss) => farm.note_loss(id, loss),
            None => farm.note_success(id),
        }
        if loss.as_ref().is_none_or(|loss| !loss.of_host) {
            farm.warmth.end(id);
        }
        let Some(cluster) = farm.clusters.get_mut(&id) else { return };
        if let Some(loss) = &loss {
            record.end(loss.cause, &loss.reason);
            cluster.reached.raise((&record).into());
            let Reached { clock_ns, warps, offset_ns } = cluster.reached;
            (record.clock_ns, record.warps, record.skipped_ns) = (clock_ns, warps, offset_ns);
            record.idle_ns = record.idle_ns.max(offset_ns);
        }
        let mut status = final_status(cluster, id, &record);
        let is_cut_short = loss.is_some() || record.forced;
        let resumed_from = farm.resumed_from(&farm.clusters[&id]);
        let cluster = &farm.clusters[&id];
        let (mut drawn_faults, mut is_withheld) = (api::DrawnFaults::default(), false);
        let (mut retries, bad_input) = (Vec::new(), loss.as_ref().is_some_and(|loss| loss.bad_input));
        if let Origin::Batch { batch, slot } = cluster.origin.clone() {
            let loss = loss.clone().map(|loss| Loss {
                cluster: Some(id),
                hosts: cluster.hosts(),
                wall: cluster.placed.elapsed(),
                ..loss
            });
            let Some(lost) = Batches::of(self).judge(farm, &batch, slot, id, loss, &mut record) else { return };
            let keeping = farm.queue_mut(&batch).map(|queue| queue.source.keeping());
            is_withheld = keeping.is_some_and(|keeping| keeping.withholds(farm.clusters[&id].parts.len(), &record));
            retries = lost;
        }
        farm.clusters.modify(id, |cluster| cluster.uphold_failure(&retries, loss.as_ref(), &mut record));
        if let Origin::Batch { batch, slot } = farm.clusters[&id].origin.clone() {
            farm.clusters[&id].weigh_lost_failures(&retries, &mut record);
            let episode = farm.queue_mut(&batch).and_then(|queue| queue.open(slot)).map(|open| &open.job.episode);
            if let Some(episode) = episode {
                (drawn_faults, _) = lockstep_search::drawn_faults(episode, slot.branch, &record);
            }
        }
        let hosts = status.members.iter().map(|(name, member)| (name.clone(), member.host.clone())).collect();
        let mut report = Report {
            bad_input: bad_input && is_failed(&record),
            drawn_faults,
            resumed_from,
            ..Report::new(status.name.clone(), &record, hosts, Vec::new())
        };
        report.id = Some(id);
        farm.describe_hosts(id, &mut report);
        report.failures = lockstep_search::failure::named(Some(&farm.clusters[&id].episode), &record);
        Loss::add_to(&mut report, retries);
        status.report = Some(report);
        if let Origin::Batch { batch, slot } = farm.clusters[&id].origin.clone()
            && is_withheld
        {
            if !Batches::of(self).wants(farm, &batch, slot, id, &record) {
                self.controller.metrics.count(&record);
                return self.discard(farm, id, Vec::new());
            }
            farm.clusters.modify(id, |cluster| cluster.life.reach(Life::Wanted));
        }
        let Some(cluster) = farm.clusters.get_mut(&id) else { return };
        let inline = inline_output(&cluster.parts[0]).cloned();
        let close = self.clone().close(status, record, inline, is_withheld, is_cut_short, cluster.gone.clone());
        self.spawn_serial(self.store_results(id, cluster, close).map(drop));
    }

    /// Stores how a cluster ended, and only then the verdict that points to it.
    async fn close(
        self: Arc<Self>,
        status: api::Cluster,
        record: Record,
        inline: Option<bytes::Bytes>,
        is_withheld: bool,
        is_cut_short: bool,
        gone: CancellationToken,
    ) -> Result<()> {
        let (id, term) = (status.id, self.journal.term());
        let confirmed = self.farm().clusters.get(&id).and_then(|cluster| cluster.confirmed.clone());
        if let Some(confirmed) = confirmed {
            let Some(()) = gone.run_until_cancelled(confirmed.cancelled()).await else { return Ok(()) };
        }
        if is_withheld && !matches!(gone.run_until_cancelled(self.call(id, 0, Request::HandIn)).await, Some(Ok(_))) {
            // The jobs that were to follow this run start afresh from its seed and faults.
            self.discard(&mut self.farm(), id, Vec::new());
            return Ok(());
        }
        // A later leader would adopt it, though it might not know of the cancel.
        if record.cause == Some(Cause::Cancelled) {
            self.journal.durable().await?;
        }
        let stamp =
            status.batch.as_ref().and_then(|batch| Some(self.farm().batches.get(batch)?.record.submitted_at_ns));
        let mut files = Files { inline, handed_in: None };
        if files.inline.is_none() && (is_cut_short || is_failed(&record) || record.cause == Some(Cause::Cancelled)) {
            let Some(names) = until_stored(id, &gone, || self.objects().result_names(id)).await else { return Ok(()) };
            files.handed_in = names;
        }
        let whole = Arc::new((status, Ending { term, record }, files));
        // Encoding and storing need no lock, and so get a task of their own.
        let put = || {
            let (leader, whole) = (self.clone(), whole.clone());
            let put = tokio::spawn(async move {
                let (status, ending, files) = &*whole;
                leader.objects().put_ending(status, stamp, &ending.record, files, term).await
            });
            AbortOnDropHandle::new(put).map(|put| self.note_storing(id, put?))
        };
        if until_stored(id, &gone, put).await.is_some() {
            let (status, ending, _) = &*whole;
            tracing::debug!(cluster = %id, name = status.name, outcome = ?ending.record.outcome, "cluster ended");
            self.keep_ending(&mut self.farm(), id, ending);
        }
        Ok(())
    }

    pub(in crate::farm) fn keep_ending(self: &Arc<Self>, farm: &mut Farm, id: ClusterId, ending: &Ending) {
        match farm.clusters.get(&id).map(|cluster| cluster.origin.clone()) {
            None => return,
            Some(_) if farm.clusters[&id].life == Life::Wanted => self.retire(farm, id, Vec::new()),
            Some(Origin::Batch { batch, slot }) => {
                self.offer_for_audit(farm, id, &ending.record);
                Batches::of(self).keep_verdicts(farm, &batch, slot, id, ending);
            }
            Some(Origin::Caller { .. }) => {
                let ended_at_s = crate::farm::date().as_secs();
                farm.ended.insert(id, ended_at_s);
                let writes = [
                    Some(Write::put(ended_key(id), &ended_at_s)),
                    farm.keep_uploads(id),
                    farm.keep_team(id),
                    farm.save_owner(id),
                ];
                let writes = writes.into_iter().flatten().chain([Write::put(ending_key(id), &ending.term)]).collect();
                self.objects().name_ending(id, ending.term);
                self.retire(farm, id, writes);
            }
        }
        self.controller.metrics.count(&ending.record);
    }
}

/// Keeps trying the object store, for as long as a cluster is in the farm.
async fn until_stored<T, F>(id: ClusterId, gone: &CancellationToken, attempt: impl Fn() -> F) -> Option<T>
where
    F: Future<Output = Result<T>>,
{
    loop {
        match attempt().await {
            Ok(done) => return Some(done),
            Err(error) => tracing::warn!(cluster = %id, %error, "cannot store a report"),
        }
        gone.run_until_cancelled(tokio::time::sleep(STORE_RETRY_GAP)).await?;
    }
}

fn final_status(cluster: &Cluster, id: ClusterId, record: &Record) -> api::Cluster {
    let member = |index| {
        let known = record.members.iter().find(|member| member.index == index);
        // The members of a cluster that failed had no last turn in which to read the latest warps.
        let offset_ns =
            known.filter(|_| !is_failed(record) && !record.forced).map_or(record.skipped_ns, |known| known.offset_ns);
        let exit_code = known.and_then(|known| known.exit_code);
        PartMember { index, state: MemberState::Off, offset_ns, exit_code, moved_to: None }
    };
    let members: Vec<_> = (0..cluster.episode.members.len() as u16).map(member).collect();
    let state = if is_failed(record) { ClusterState::Failed } else { ClusterState::Ended };
    api::Cluster { state, clock_ns: record.clock_ns, warps: record.warps, ..cluster.describe(id, &members) }
}
