//! Where verdicts are kept.
//!
//! A verdict begins as a key in the store, since it must be committed together with the end of its cluster's placement.
//! A thousand at a time are then packed into a chunk in the object store, and one key with its digest takes their place.

use crate::{
    Objects,
    farm::{
        leader::Leader,
        state::{
            Batch, CHUNK_VERDICTS, Loss, VerdictRecord, by_chunk, chunk_key, missing_upload, unknown_batch,
            verdict_keys,
        },
    },
    objects::check_version,
    source::Slot,
    store::Write,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use lockstep_api::{
    ClusterId, Error, ErrorKind, LostVerdict, Result, Verdict, VerdictLine, link::MAX_INLINE_BYTES, word,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::HashMap,
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

const CHUNK_VERSION: u32 = 1;
const REPORTS_AT_ONCE: usize = 32;
/// One reading ends when it has this much, or has taken this long.
const READING_BYTES: usize = 16 << 20;
const READING_TIME: Duration = Duration::from_secs(5);
const RANGES_AT_ONCE: usize = 4;
/// Finding what to pack takes a look at every batch, under the farm's lock.
const PACKING_GAP: Duration = Duration::from_millis(100);
const RETRY_GAP: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Chunk {
    version: u32,
    verdicts: Vec<VerdictRecord>,
}

pub(in crate::farm) async fn read_chunk(objects: &Objects, folder: &str, digest: &str) -> Result<Vec<VerdictRecord>> {
    let Chunk { version, verdicts } = objects.in_batch(folder, digest).await?;
    check_version("its chunk", version, CHUNK_VERSION).map(|()| verdicts)
}

/// Reads and packs batches' verdicts.
#[derive(Clone, Copy)]
pub struct Verdicts<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Verdicts<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    /// What tells a batch from others that have had its name.
    pub fn stamp(self, id: &str) -> Result<u64> {
        Ok(self.leader.farm().batch(id)?.record.submitted_at_ns)
    }

    /// Returns once a batch has the verdict with this number, or never will.
    pub async fn await_one(self, id: &str, seq: u64) -> Result<()> {
        let subscribe = || {
            let farm = self.leader.farm();
            let batch = farm.batch(id).ok().filter(|batch| batch.kept() <= seq && batch.queue.is_some());
            batch.map(|batch| batch.progress.subscribe())
        };
        while let Some(mut progress) = subscribe() {
            self.leader.journal.check_writable()?;
            let _ = progress.changed().await;
        }
        Ok(())
    }

    /// A stored verdict with all its failures, unless its report has been lost.
    pub async fn whole(self, mut verdict: VerdictRecord) -> Result<VerdictRecord> {
        if verdict.has_more_failures {
            let report = match self.leader.objects().status_in_term(verdict.cluster, verdict.term, usize::MAX).await {
                Err(error) if error.kind == ErrorKind::Damaged => None,
                status => status?.and_then(|(status, _)| status.report),
            };
            verdict.failures = report.map_or(verdict.failures, |report| report.failures);
        }
        Ok(verdict)
    }

    /// Whether one of a team's verdicts is this cluster's. It may read them all.
    pub async fn any_names(self, team: &lockstep_api::Team, cluster: lockstep_api::ClusterId) -> Result<bool> {
        let all = Vec::from_iter(self.leader.farm().batches.iter().map(|(id, batch)| (id.clone(), batch.kept())));
        for (id, kept) in all.into_iter().filter(|(id, _)| lockstep_api::Team::of_batch(id) == *team) {
            for seqs in by_chunk(0..kept) {
                let records = match self.records(&id, seqs).await {
                    Err(error) if matches!(error.kind, ErrorKind::Damaged | ErrorKind::NotFound) => continue,
                    records => records?,
                };
                if records.iter().any(|record| record.cluster == cluster) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Some of the durable verdicts from number `from` on, or none if there are no more yet.
    pub async fn read(self, id: &str, from: u64) -> Result<Vec<VerdictLine>> {
        let (files, kept) = self.leader.farm().batch(id).map(|batch| (batch.record.files, batch.kept()))?;
        let Some(seqs) = by_chunk(from..kept).next() else {
            // One who follows takes this for the batch's end, which must then show.
            return self.leader.journal.durable().await.map(|()| Vec::new());
        };
        let lost = |seq, what: String, error: &Error| {
            VerdictLine::Lost(LostVerdict { seq, error: error.kind.because(format!("{what}: {error}")) })
        };
        let records = match self.records(id, seqs.clone()).await {
            Err(error) if error.kind == ErrorKind::Damaged => {
                self.leader.journal.check_store().await?;
                return Ok(seqs.map(|seq| lost(seq, format!("verdict {seq}"), &error)).collect());
            }
            records => records?,
        };
        let read = async |record: VerdictRecord, seq: u64, most_bytes| {
            let VerdictRecord { slot: Slot { job, branch, .. }, outcome, cluster, term, name, losses, .. } = record;
            let (episode, repeat) = (job % files, job / files);
            let status = match self.leader.objects().status_in_term(cluster, term, most_bytes).await {
                Err(error) if error.kind == ErrorKind::Damaged => {
                    self.leader.journal.check_store().await?;
                    let name = name.unwrap_or_else(|| format!("cluster {cluster}"));
                    let what = format!("{name}, repeat {repeat}, whose outcome was {}", word(outcome));
                    return Ok(Some((lost(seq, what, &error), 0)));
                }
                status => status?,
            };
            let Some((status, bytes)) = status else { return Result::<_>::Ok(None) };
            let mut report =
                status.report.ok_or_else(|| ErrorKind::Internal.because("a stored status has no report"))?;
            report.name = name.unwrap_or(report.name);
            Loss::add_to(&mut report, losses);
            self.leader.farm().health.add_notices(&mut report);
            Ok(Some((VerdictLine::Intact(Box::new(Verdict { seq, episode, repeat, branch, cluster, report })), bytes)))
        };
        // Only small reports are read ahead.
        let ahead = |(record, seq): (VerdictRecord, u64)| async move {
            (read(record.clone(), seq, MAX_INLINE_BYTES).await, record, seq)
        };
        let mut reports = stream::iter(records.into_iter().zip(seqs)).map(ahead).buffered(REPORTS_AT_ONCE);
        let (mut lines, mut bytes, began) = (Vec::new(), 0, Instant::now());
        while bytes < READING_BYTES && (lines.is_empty() || began.elapsed() < READING_TIME) {
            let Some((small, record, seq)) = reports.next().await else { break };
            let report = if matches!(small, Ok(None)) { read(record, seq, usize::MAX).await } else { small };
            match report {
                Ok(Some((line, size))) => {
                    lines.push(line);
                    bytes += size;
                }
                Err(error) if lines.is_empty() => return Err(error),
                _ => break,
            }
        }
        Ok(lines)
    }

    /// Verdicts of one chunk that have been kept, from wherever they are by now.
    pub(in crate::farm) async fn records(self, id: &str, seqs: Range<u64>) -> Result<Vec<VerdictRecord>> {
        let (leader, count) = (self.leader, (seqs.end - seqs.start) as usize);
        let folder = leader.farm().batches.get(id).map(|batch| batch.folder(id)).ok_or_else(|| unknown_batch(id))?;
        leader.journal.durable().await?;
        let loose: Vec<VerdictRecord> = leader.store().values(verdict_keys(id, &seqs)).await?;
        if loose.len() == count {
            return Ok(loose);
        }
        let digest: Option<String> = leader.store().get(&chunk_key(id, seqs.start)).await?;
        let digest = digest.ok_or_else(|| ErrorKind::Damaged.because("it is missing from the store"))?;
        let verdicts = read_chunk(leader.objects(), &folder, &digest).await?;
        Ok(verdicts.into_iter().skip((seqs.start % CHUNK_VERDICTS) as usize).take(count).collect())
    }

    /// The term of the ending that a cluster's verdict points to, if it has one. It may read every chunk.
    pub(in crate::farm) async fn term_of(self, id: &str, cluster: ClusterId) -> Result<Option<u64>> {
        let kept = self.leader.farm().batch(id)?.kept();
        for seqs in by_chunk(0..kept) {
            let records = match self.records(id, seqs).await {
                Err(error) if error.kind == ErrorKind::Damaged => continue,
                records => records?,
            };
            if let Some(record) = records.iter().find(|record| record.cluster == cluster) {
                return Ok(Some(record.term));
            }
        }
        Ok(None)
    }

    /// The verdicts from a number on, which must not have been packed.
    pub(super) async fn loose_from(self, id: &str, from: u64) -> Result<Vec<VerdictRecord>> {
        let read = |seqs| self.leader.store().values(verdict_keys(id, &seqs));
        let mut ranges = stream::iter(by_chunk(from..u32::MAX.into())).map(read).buffered(RANGES_AT_ONCE);
        let mut verdicts = Vec::new();
        while let Some(more) = ranges.try_next().await?.filter(|more| !more.is_empty()) {
            verdicts.extend(more);
        }
        Ok(verdicts)
    }

    pub(in crate::farm) async fn keep_packing(self) -> Infallible {
        let mut failures = HashMap::new();
        loop {
            let due = |(id, batch): (&String, &Batch)| batch.has_chunk_to_pack().then(|| id.clone());
            let due: Vec<_> = self.leader.farm().batches.iter().filter_map(due).collect();
            if due.is_empty() {
                self.leader.packing.notified().await;
                continue;
            }
            let earlier = std::mem::take(&mut failures);
            for id in due {
                if let Err(error) = self.pack(&id).await {
                    if earlier.get(&id) != Some(&error) {
                        tracing::warn!(batch = id, %error, "cannot pack verdicts");
                    }
                    failures.insert(id, error);
                }
            }
            tokio::time::sleep(if failures.is_empty() { PACKING_GAP } else { RETRY_GAP }).await;
        }
    }

    /// Packs what a batch has so far. It waits for the store only once, so that it keeps up however busy that is.
    pub(in crate::farm) async fn pack(self, id: &str) -> Result<()> {
        let due = |batch: &Batch| {
            let submission = batch.queue.is_none().then(|| batch.record.submission.clone());
            (batch.to_pack(), batch.folder(id), submission, batch.storing.token())
        };
        let Ok((all, folder, submission, _storing)) = self.leader.farm().batch(id).map(due) else { return Ok(()) };
        // A chunk is the only copy of its verdicts, so it must not go to a place that the batch's objects will replace.
        if let Some(digest) = self.leader.objects().missing_file(Vec::from_iter(submission)).await? {
            return Err(missing_upload(&digest));
        }
        self.leader.journal.durable().await?;
        let store = async |seqs: Range<u64>| {
            let verdicts: Vec<VerdictRecord> = self.leader.store().values(verdict_keys(id, &seqs)).await?;
            if verdicts.len() as u64 != seqs.end - seqs.start {
                return Err(ErrorKind::Damaged.because("some are missing from the store"));
            }
            let chunk = serde_json::to_vec(&Chunk { version: CHUNK_VERSION, verdicts })?;
            Ok((seqs, self.leader.objects().put_in_batch(&folder, chunk).await?))
        };
        let mut chunks = stream::iter(by_chunk(all)).map(store).buffered(RANGES_AT_ONCE);
        while let Some((seqs, digest)) = chunks.try_next().await? {
            let mut farm = self.leader.farm();
            let Some(batch) = farm.batches.get_mut(id) else { break };
            batch.record.packed = seqs.end;
            let (chunk, loose) = (Write::put(chunk_key(id, seqs.start), &digest), verdict_keys(id, &seqs));
            self.leader.journal.write([chunk, Write::DeleteRange(loose), batch.save(id)]);
        }
        Ok(())
    }
}
