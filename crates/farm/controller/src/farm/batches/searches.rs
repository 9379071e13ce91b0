//! Storing searches, and the runs that they keep.
//!
//! A search's whole state is stored as a snapshot about once a second, and a later leader goes on from the last one.
//! Each run that it keeps has a key, from its end until a snapshot that does without it is durable.

use super::Batches;
use crate::{
    Objects,
    farm::{
        clusters::inspector::Inspector,
        leader::Leader,
        state::{Batch, BatchRecord, Farm, Host, Queue, digest_of, kept_folder, kept_key, note_kept, unknown_batch},
    },
    source::{Descent, Rank, Saved, Snapshot, status_in},
    store::Write,
};
use futures_util::future::try_join_all;
use lockstep_api::{BatchState, ClusterId, ErrorKind, Result, SearchStatus};
use lockstep_episode::Source;
use lockstep_search::Running;
use serde_json::value::RawValue;
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

const WATCH_GAP: Duration = Duration::from_millis(200);
const SNAPSHOT_GAP: Duration = Duration::from_secs(1);
/// A large search is stored less often, so that this takes at most one part in so many of the leader's time.
const SNAPSHOT_SHARE: u32 = 10;

impl BatchRecord {
    /// For a search that has ended. A muted failure makes no finding, and keeps it from passing by itself.
    fn note_lost_failure(&self, status: &mut SearchStatus) {
        let lost = self.first_failures.first().filter(|_| status.findings.is_empty() && status.ended_by_muted() == 0);
        status.lost_failure = lost.map(|(_, reason)| reason.clone());
    }

    /// A search's, with its digest. Only one that has grown from it can stand in for the one that this names, whose
    /// findings clients have seen.
    pub(in crate::farm) async fn latest_snapshot(
        &self,
        folder: &str,
        objects: &Objects,
    ) -> Result<Option<(String, Box<RawValue>)>> {
        let named = self.snapshot.as_ref();
        let (mut latest, mut highest, mut damage) = (None, None, None);
        let mut base = named.map(|_| (self.snapshot_line, self.snapshot_rank));
        let (mut names, spares) = objects.snapshots(folder).await?;
        names.retain(|name| Some(name) != named);
        names.splice(..0, named.cloned());
        let first_spare = names.len();
        for (nth, name) in names.into_iter().chain(spares).enumerate() {
            // A spare may be from much later in a copy than the results are.
            if nth == first_spare && latest.is_some() {
                break;
            }
            let (digest, snapshot) = match objects.snapshot(folder, &name).await {
                Err(error) if error.kind == ErrorKind::Damaged => {
                    damage = damage.or((Some(&name) == named).then_some(error));
                    continue;
                }
                snapshot => snapshot?,
            };
            let descent = Descent::of(&snapshot)?;
            // Earlier releases stored no rank.
            if Some(&name) == named {
                base = Some((descent.line, descent.rank));
            }
            if base.is_none_or(|(line, rank)| descent.includes(line, rank)) && Some(descent.rank) > highest {
                (latest, highest) = (Some((digest, snapshot)), Some(descent.rank));
            }
        }
        damage.filter(|_| latest.is_none()).map_or(Ok(latest), Err)
    }
}

impl Farm {
    /// Shows a batch's source what runs, and cuts off what it has no more patience for.
    fn watch(&mut self, id: &str) {
        let running =
            self.runs_of(id).filter(|(_, run, _, is_trunk)| !(run.life.is_closing() || *is_trunk && run.is_paused()));
        let running = Vec::from_iter(running.map(|(cluster, run, slot, is_trunk)| Running {
            cluster,
            job: slot.job,
            is_trunk,
            has_begun: !run.is_preparing(),
        }));
        let is_heard = |run: &Running| {
            self.clusters[&run.cluster].parts.iter().all(|part| self.hosts.get(&part.host).is_some_and(Host::is_heard))
        };
        let (is_served, has_runs) = (running.iter().any(is_heard), self.runs_of(id).any(|(.., is_trunk)| !is_trunk));
        if let Some(queue) = self.queue_mut(id) {
            let has_waiting = has_runs || !running.is_empty() || queue.waiting().next().is_some();
            queue.source.note_service(is_served, has_waiting);
        }
        for (cluster, why) in self.queue_mut(id).map(|queue| queue.source.watch(&running)).unwrap_or_default() {
            self.cut_off(cluster, &why);
        }
        self.queue_mut(id).into_iter().for_each(Queue::relocate_unwanted);
    }

    fn live_searches(&self) -> Vec<String> {
        self.batches.iter().filter(|(_, batch)| batch.owes_snapshot()).map(|(id, _)| id.clone()).collect()
    }
}

#[derive(Clone, Copy)]
pub struct Searches<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Searches<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    pub async fn status(self, id: &str) -> Result<SearchStatus> {
        let mut status = self.stored_status(id).await?;
        note_kept(&mut status, id, &self.leader.journal.state().records);
        if let Some(ended) = self.leader.farm().batches.get(id).filter(|batch| batch.record.ended_at_s.is_some()) {
            ended.record.note_lost_failure(&mut status);
        }
        if self.leader.farm().batch(id)?.record.state == lockstep_api::BatchState::Cancelled {
            status.outcomes.cut_off += std::mem::take(&mut status.outcomes.running);
        }
        Ok(status)
    }

    async fn stored_status(self, id: &str) -> Result<SearchStatus> {
        let (folder, digest) = {
            let farm = self.leader.farm();
            let batch = farm.batch(id)?;
            match (&batch.stored.status, &batch.record.snapshot) {
                (Some(status), _) => return Ok(status.clone()),
                (_, Some(digest)) => (batch.folder(id), digest.clone()),
                _ => {
                    let unknown = || ErrorKind::NotFound.because(format!("batch {id} is not a search"));
                    return Err(batch.damage.clone().unwrap_or_else(unknown));
                }
            }
        };
        status_in(&self.leader.objects().snapshot_or_its_spare(&folder, &digest).await?)
    }

    /// Has a batch's source go on from what was stored. If the store does not name the latest snapshot, as an older copy
    /// does not, that one takes its place with the runs that it keeps. A copy of the objects may lack some of those.
    pub(super) async fn restore(self, id: &str, batch: &mut Batch, mut saved: Saved) -> Result<()> {
        let (digest, snapshot) = match (batch.owes_snapshot(), batch.folder(id)) {
            (true, folder) => batch.record.latest_snapshot(&folder, self.leader.objects()).await?.unzip(),
            (false, _) => (None, None),
        };
        let is_behind = digest != batch.record.snapshot;
        saved.snapshot = snapshot;
        let Some(Queue { source, .. }) = &mut batch.queue else { return Ok(()) };
        for run in source.restore(saved)?.into_iter().filter(|_| is_behind) {
            self.leader.journal.write([Write::put(kept_key(id, run), &())]);
        }
        batch.stored.status = source.status();
        let findings = batch.stored.status.iter().flat_map(|status| &status.findings);
        let lost = self.leader.objects().lacking_results(findings.map(|finding| finding.cluster).collect()).await?;
        lost.iter().for_each(|run| tracing::warn!(batch = id, %run, "a finding lacks its results, and is run again"));
        source.recover(&lost);
        Ok(())
    }

    /// The recording of a run that a search has kept, as an upload. There is none if the run's host was lost before it
    /// had handed that in, a backup lacks it or another version made it. The same seed and faults still come close.
    pub(in crate::farm) async fn recording(self, id: &str, run: ClusterId) -> Result<Option<Source>> {
        let cell = |batch: &mut Batch| batch.stored.recordings.entry(run).or_default().clone();
        let cell = self.leader.farm().batches.get_mut(id).map(cell).ok_or_else(|| unknown_batch(id))?;
        let upload = async {
            // Its output may still be on its way from its host. A sweep that waited for that would hold up every submission.
            if !cell.initialized() {
                Inspector::of(self.leader).wait(run).await?;
            }
            let _accepting = self.leader.accepting.read().await;
            cell.get_or_try_init(async || self.leader.upload_recording(run).await.map(|(upload, _)| upload)).await
        };
        match upload.await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => Ok(None),
            recording => recording.cloned().map(Some),
        }
    }

    /// Gives the write that has a run from an earlier term go with its batch. It cannot go sooner, since a later copy of
    /// the store may have it as a finding.
    pub(in crate::farm) fn adopt(farm: &Farm, id: &str, run: ClusterId) -> Option<Write> {
        farm.batches.get(id).map(|_| Write::put(kept_key(id, run), &()))
    }

    /// The runs that are kept for a batch, by any leader.
    pub(in crate::farm) async fn kept_runs(self, id: &str) -> Result<Vec<ClusterId>> {
        self.leader.journal.durable().await?;
        self.leader.store().all::<()>(&kept_folder(id)).await?.iter().map(|(run, ())| run.parse()).collect()
    }

    pub(in crate::farm) async fn keep_watching(self) -> Infallible {
        loop {
            tokio::time::sleep(WATCH_GAP).await;
            let mut farm = self.leader.farm();
            farm.live_searches().iter().for_each(|id| farm.watch(id));
        }
    }

    pub(in crate::farm) async fn keep_saving(self) -> Infallible {
        loop {
            let (live, began) = (self.leader.farm().live_searches(), Instant::now());
            for id in live {
                if let Err(error) = self.save(&id).await {
                    tracing::warn!(batch = id, %error, "cannot store a search");
                    tokio::time::sleep(SNAPSHOT_GAP).await;
                }
            }
            let gap = (began.elapsed() * SNAPSHOT_SHARE).clamp(SNAPSHOT_GAP, SNAPSHOT_GAP * SNAPSHOT_SHARE);
            let _ = tokio::time::timeout(gap, self.leader.search_over.notified()).await;
        }
    }

    /// Stores a snapshot, deletes what only earlier ones needed, and ends a search that is over.
    pub(in crate::farm) async fn save(self, id: &str) -> Result<()> {
        let (folder, json, place, status, end, _storing) = {
            let farm = &mut *self.leader.farm();
            farm.watch(id);
            let awaits_runs = farm.awaits_runs(id);
            let Some(batch) = farm.batches.get_mut(id) else { return Ok(()) };
            let (folder, is_last) = (batch.folder(id), batch.running_queue().is_none() && !awaits_runs);
            let end = is_last.then(|| batch.end_state(BatchState::Finished));
            let snapshot = batch.queue.as_mut().map(|queue| queue.source.snapshot(end)).transpose()?;
            let Some(Snapshot { json, rank, line, status, end, released }) = snapshot.flatten() else { return Ok(()) };
            batch.stored.released.extend(released);
            (folder, json, (line, rank), status, end, batch.storing.token())
        };
        // Nothing would ever delete the folder of a batch that the store does not get to know of.
        self.leader.journal.durable().await?;
        let digest = self.leader.objects().put_snapshot(&folder, self.leader.journal.term(), json).await?;
        let (earlier, uploads) = self.commit(&mut self.leader.farm(), id, (digest, place, status), end);
        self.leader.journal.durable().await?;
        if let Some(earlier) = earlier {
            self.leader.objects().delete_in_batch(&self.leader.journal.lease(), &folder, &earlier).await?;
        }
        self.delete_unused(uploads).await
    }

    /// Files are stored by content, and two runs can have the same recording.
    async fn delete_unused(self, uploads: Vec<String>) -> Result<()> {
        if uploads.is_empty() {
            return Ok(());
        }
        self.leader.look_up_uploads().await?;
        let _no_uploads = self.leader.accepting.write().await;
        if !self.leader.farm().knows_files_in_use() {
            return Ok(());
        }
        let in_use = self.leader.farm().files_in_use();
        self.leader.journal.still_leads().await?;
        let lease = self.leader.journal.lease();
        let unused = uploads.iter().filter(|digest| !in_use.contains(*digest));
        try_join_all(unused.map(|digest| self.leader.objects().delete_file(&lease, digest))).await.map(drop)
    }

    /// Gives the snapshot and the uploads that are to be deleted once this is durable.
    fn commit(
        self,
        farm: &mut Farm,
        id: &str,
        (digest, place, mut status): (String, (u64, Rank), SearchStatus),
        end: Option<BatchState>,
    ) -> (Option<String>, Vec<String>) {
        let Some(batch) = farm.batches.get_mut(id).filter(|batch| batch.queue.is_some()) else {
            return Default::default();
        };
        batch.record.snapshot = Some(digest.clone());
        batch.note_failures(status.findings.iter().map(|finding| &finding.failure));
        (batch.record.snapshot_line, batch.record.snapshot_rank) = place;
        let (end, stored) = (end.map(|state| batch.end_state(state)), &mut batch.stored);
        let mut released = std::mem::take(&mut stored.released);
        let mut unused: Vec<_> = released.iter().filter_map(|run| stored.recordings.remove(run)).collect();
        if end.is_some() {
            released.extend(stored.runs.difference(&status.runs().collect()));
            unused.extend(stored.recordings.drain().map(|(_, recording)| recording));
        }
        released.retain(|run| stored.runs.remove(run));
        if end.is_some() {
            batch.record.note_lost_failure(&mut status);
        }
        batch.record.conclusion = end.map(|state| lockstep_search::conclude(&status, state));
        batch.stored.status = Some(status);
        let earlier = batch.stored.snapshot.replace(digest);
        match end {
            Some(state) => Batches::of(self.leader).end(farm, id, state),
            None => self.leader.journal.write([batch.save(id)]),
        }
        released.into_iter().for_each(|run| self.leader.discard(farm, run, vec![Write::Delete(kept_key(id, run))]));
        (earlier, unused.iter().filter_map(|recording| digest_of(recording).cloned()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::farm::tests::{BATCH, Stores, add_trunk};
    use crate::source::{self, Slot};
    use futures_util::FutureExt;
    use lockstep_api::{Cause, Record};
    use lockstep_episode::{Episode, Follow, Member};
    use std::collections::HashMap;
    use tokio::sync::OnceCell;

    #[test]
    fn once_a_search_has_stopped_looking_only_a_job_that_has_begun_waits() {
        let judge = Member { verdict: true, ..Member::new("judge", ["true"]) };
        let episode = Episode::new("e", vec![Member::new("m", ["true"]), judge]);
        let submission = serde_json::json!({ "episodes": [episode], "repeat": 1, "search": { "goal": "all", "for_ns": 1u64 << 50 } });
        let mut queue = Queue::new(source::open(serde_json::from_value(submission).unwrap(), 1, 0), None);
        let [first, second, _, begun] = [(); 4].map(|()| queue.open_next().unwrap());
        queue.source.begin(Slot { branch: Some(1), ..begun });
        // It stops looking if the farm loses this many runs and finishes none.
        for slot in
            [first, second].into_iter().flat_map(|root| (0..8).map(move |nth| Slot { branch: Some(nth), ..root }))
        {
            queue.claim(slot);
            queue.source.hear(slot, ClusterId(1), &Record::failed(Cause::Broken, "its kernel died"));
        }
        assert!(queue.source.is_done() && !queue.is_done());
        assert!(queue.waiting().map(|open| open.job.root).eq([begun]));
    }

    #[tokio::test]
    async fn a_run_that_was_lost_with_its_host_leaves_nothing_to_follow() {
        let work = async |leader: &Arc<Leader>| {
            add_trunk(leader).await;
            assert_eq!(Searches::of(leader).recording(BATCH, ClusterId(1)).await.unwrap(), None);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test]
    async fn waiting_for_a_runs_output_holds_up_no_sweep_or_submission() {
        let work = async |leader: &Arc<Leader>| {
            let run = add_trunk(leader).await;
            let mut waiting = std::pin::pin!(Searches::of(leader).recording(BATCH, run));
            assert!(waiting.as_mut().now_or_never().is_none());
            assert!(leader.accepting.try_write().is_ok());
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }

    #[tokio::test]
    async fn a_recording_stays_while_a_batch_that_ended_under_an_earlier_leader_has_it() {
        let stores = Stores::new();
        let replay = async |leader: &Arc<Leader>| {
            let digest = leader.objects().put_value(&"a recording").await.unwrap();
            let follow = Some(Follow { recording: Source::Stored(digest.clone()), until_ns: None });
            let members = vec![Member { verdict: true, ..Member::new("m", ["true"]) }];
            let submission =
                serde_json::json!({ "episodes": [Episode { follow, ..Episode::new("e", members) }], "repeat": 1 });
            Batches::of(leader).submit(BATCH, serde_json::from_value(submission).unwrap()).await.unwrap();
            Batches::of(leader).cancel(BATCH).await.unwrap();
            leader.journal.durable().await.map(|()| digest).unwrap()
        };
        let digest = stores.term(usize::MAX, replay).await.unwrap();
        let release = async |leader: &Arc<Leader>| {
            Searches::of(leader).delete_unused(vec![digest.clone()]).await.unwrap();
            leader.objects().file_date_s(&digest).await.unwrap()
        };
        assert!(stores.term(usize::MAX, release).await.unwrap().is_some());
    }

    #[tokio::test]
    async fn a_recording_stays_while_any_kept_run_has_the_same_one() {
        let work = async |leader: &Arc<Leader>| {
            add_trunk(leader).await;
            let digest = leader.objects().put_value(&"a recording").await.unwrap();
            let twin = Arc::new(OnceCell::from(Source::Stored(digest.clone())));
            for (recordings, stays) in [(HashMap::from([(ClusterId(1), twin)]), true), (HashMap::new(), false)] {
                leader.farm().batches.get_mut(BATCH).unwrap().stored.recordings = recordings;
                Searches::of(leader).delete_unused(vec![digest.clone()]).await.unwrap();
                assert_eq!(leader.objects().file_date_s(&digest).await.unwrap().is_some(), stays);
            }
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
}
