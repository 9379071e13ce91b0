//! Accepting a batch.

use super::Batches;
use crate::{
    farm::{
        clusters::steering::check_owner,
        date,
        orders::Subject,
        state::{Batch, BatchRecord, Change},
    },
    source::{self, Rank},
};
use indexmap::map::Entry;
use lockstep_api::{self as api, BatchState, ErrorKind, Result, Submission};
use std::{collections::BTreeMap, mem::take};
use tokio::task::spawn_blocking;

impl Batches<'_> {
    pub async fn submit(self, id: &str, mut submission: Submission) -> Result<api::Batch> {
        let refuse = |why: String| Err(ErrorKind::BadInput.because(why));
        if !id.splitn(2, '@').all(api::is_name) {
            return refuse(format!("a batch's id must be {}", api::NAME_RULE));
        }
        api::check_labels(&submission.labels)?;
        let per_repeat: u64 = submission.episodes.iter().map(|episode| episode.branches.len().max(1) as u64).sum();
        let slots = per_repeat.saturating_mul(submission.repeat.into());
        if !(1..=Submission::MAX_SLOTS).contains(&slots) || submission.jobs == Some(0) {
            let most = Submission::MAX_SLOTS;
            return refuse(format!("a batch needs 1 to {most} episodes and at least one job; this has {slots}"));
        }
        if let Some(episode) = submission.episodes.iter().find(|episode| !episode.has_verdict()) {
            return refuse(format!("{} has no verdict member, so it could only time out", episode.name));
        }
        let (most, longest) = (Submission::MAX_PRIORITY, Submission::MAX_SUPERSEDE_CHARS);
        if submission.priority.is_some_and(|priority| priority.unsigned_abs() > most) {
            return refuse(format!("a priority is from -{most} to {most}"));
        }
        if submission.supersede.as_ref().is_some_and(|key| !(1..=longest).contains(&key.chars().count())) {
            return refuse(format!("the key by which a batch supersedes others has 1 to {longest} characters"));
        }
        // These change no run, so they do not make another submission.
        let (numbered, first) = (take(&mut submission.numbered), take(&mut submission.first));
        check_owner(submission.owner.as_ref())?;
        let accepting = self.leader.accepting.read().await;
        self.leader.check_episodes(&mut submission.episodes).await?;
        if let Some(why) = source::refusal(&submission) {
            return refuse(why);
        }
        let (json, submission) = spawn_blocking(|| (serde_json::to_vec(&submission), submission)).await?;
        let mut batch = Batch::new(BatchRecord {
            submission: self.leader.objects().put_json(json?).await?,
            files: submission.episodes.len() as u32,
            repeat: submission.repeat,
            numbered,
            keep_warps: submission.keep_warps,
            namesakes: Vec::new(),
            namesake_bits: None,
            slots: 0,
            left_out: 0,
            search: submission.search,
            submitted_at_ns: date().as_nanos() as u64,
            state: BatchState::Running,
            cancelled_by: None,
            priority: submission.priority.unwrap_or(0),
            supersede: submission.supersede.clone(),
            supersede_order: submission.supersede_order,
            outcomes: BTreeMap::new(),
            sweeps: <_>::default(),
            skips: Some(<_>::default()),
            conclusion: None,
            untried: 0,
            fingerprints: <_>::default(),
            fingerprint_rule: lockstep_search::failure::Fingerprint::RULE,
            labels: submission.labels.clone(),
            progress: None,
            snapshot: None,
            snapshot_rank: Rank::default(),
            snapshot_line: 0,
            first_failures: Vec::new(),
            packed: 0,
            ended_at_s: None,
            removed: false,
        });
        self.leader.free_name(id).await?;
        let earlier = self.earlier_digest(id, &batch.record.submission).await?;
        let digest = earlier.unwrap_or_else(|| batch.record.submission.clone());
        let queue = batch.compile_and_open(id, submission).await?;
        let mut failed = self.leader.farm().failed.names(&queue.team);
        failed.extend(first.into_iter().take(Submission::MOST_FIRST));
        if !failed.is_empty() {
            queue.put_first(&failed);
        }
        let (left, status) = (queue.source.left(), queue.source.status());
        if batch.record.search.is_none() {
            if left == Some(0) {
                return refuse("`only` names none of its episodes".to_owned());
            }
            batch.record.left_out = slots - left.unwrap_or(slots);
        }
        (batch.record.slots, batch.stored.status) = (left.unwrap_or(0), status);
        self.leader.obey(Subject::Batch(id.to_owned()), || self.add(id, batch, &digest))??;
        drop(accepting);
        self.leader.replan.notify_one();
        self.complete(id).await?;
        self.describe(id)
    }

    /// Does nothing if the batch of this id has the submission with this digest.
    fn add(self, id: &str, mut batch: Batch, digest: &str) -> Result<()> {
        let farm = &mut *self.leader.farm();
        batch.queue.iter_mut().for_each(|queue| queue.served = farm.agenda.served.advance());
        // That comes first, so that a client who must ask the next leader again leaves none running.
        let is_outdated =
            !farm.batches.contains_key(id) && !self.supersede(farm, &api::Team::of_batch(id), &batch.record);
        match farm.batches.entry(id.to_owned()) {
            Entry::Vacant(new) => {
                batch.uncommitted.stage(Change::Submitted);
                self.leader.journal.write([batch.save(id)]);
                self.note_written(new.insert(batch));
            }
            Entry::Occupied(old) if old.get().record.removed => {
                return Err(ErrorKind::Unavailable.because(format!("an earlier batch {id} is still being deleted")));
            }
            Entry::Occupied(old) if old.get().record.submission == digest => {}
            Entry::Occupied(_) => return Err(ErrorKind::Conflict.because(format!("another batch has the id {id}"))),
        }
        if is_outdated {
            self.begin_cancel(farm, id, Some(api::Canceller::Supersede));
        }
        Ok(())
    }
}
