//! Batches that an earlier release accepted.

use super::{Batches, searches::Searches};
use crate::farm::state::BatchRecord;
use lockstep_api::{ErrorKind, Result, RetrySettings, Submission};
use lockstep_episode::{Branch, Episode, guess_tables};
use tokio::task::spawn_blocking;

impl Batches<'_> {
    /// Fills in what an earlier release did not note of a batch, unless its submission is lost.
    pub async fn complete(self, id: &str) -> Result<()> {
        self.conclude_search(id).await?;
        let digest = |record: &BatchRecord| record.namesake_bits.is_none().then(|| record.submission.clone());
        let Some(digest) = digest(&self.leader.farm().batch(id)?.record) else { return Ok(()) };
        let submission = match self.leader.objects().value(&digest).await {
            Err(error) if error.kind == ErrorKind::Damaged => return Ok(()),
            submission => submission?,
        };
        let mut farm = self.leader.farm();
        let same = farm.batches.get_mut(id).filter(|batch| batch.record.submission == digest);
        same.into_iter().for_each(|batch| batch.record.note(&submission));
        Ok(())
    }

    async fn conclude_search(self, id: &str) -> Result<()> {
        let unconcluded = |it: &BatchRecord| {
            (it.search.is_some() && it.ended_at_s.is_some() && it.conclusion.is_none()).then_some(it.submitted_at_ns)
        };
        let Some(stamp) = unconcluded(&self.leader.farm().batch(id)?.record) else { return Ok(()) };
        let status = match Searches::of(self.leader).status(id).await {
            Err(error) if error.kind != ErrorKind::Unavailable => return Ok(()),
            status => status?,
        };
        if let Some(batch) = self.leader.farm().batches.get_mut(id).filter(|it| unconcluded(&it.record) == Some(stamp))
        {
            batch.record.conclusion = Some(lockstep_search::conclude(&status, batch.record.state));
        }
        Ok(())
    }

    /// The digest of the submission that has this id, if that is this one as an earlier release wrote it.
    pub(super) async fn earlier_digest(self, id: &str, digest: &str) -> Result<Option<String>> {
        let stored = self.leader.farm().batch(id).map(|batch| batch.record.submission.clone());
        let Some(stored) = stored.ok().filter(|stored| stored != digest) else { return Ok(None) };
        let objects = self.leader.objects();
        let (mut old, mut new): (Submission, Submission) =
            match tokio::try_join!(objects.value(&stored), objects.value(digest)) {
                Err(error) if error.kind == ErrorKind::Damaged => return Ok(None),
                both => both?,
            };
        let compare = move || {
            if blake3::hash(&serde_json::to_vec(&old)?).to_hex().as_str() == stored {
                return Ok(None);
            }
            // Up to 9b1f49ad a retry named no failure, and a shrink may have had no record. Up to 0ff946fc neither had a
            // plan, and a retry had only the written branches of its file.
            if old.retry.as_ref().is_none_or(|old| old.plan.is_none()) && new.retry.is_some() {
                new.episodes.iter_mut().for_each(|episode| episode.branches.retain(Branch::is_written));
                new.retry = new.retry.zip(old.retry.as_ref()).map(|(it, old)| RetrySettings {
                    failure: it.failure.filter(|_| old.failure.is_some()),
                    plan: None,
                    ..it
                });
            }
            old.episodes.iter_mut().chain(&mut new.episodes).for_each(Episode::forget_marks);
            if old != new {
                // It may not have had tables.
                for episode in &mut new.episodes {
                    episode.members.iter_mut().for_each(|member| member.table.clear());
                    guess_tables(&mut episode.members);
                }
            }
            Ok((old == new).then_some(stored))
        };
        spawn_blocking(compare).await?
    }
}
