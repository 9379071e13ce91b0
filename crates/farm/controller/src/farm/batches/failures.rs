//! What a batch's verdicts add up to: its failures by cause, and each episode's outcomes.
//!
//! Only the verdicts are stored. They are added up when somebody asks, and the sums are kept for the next time.

use super::{searches::Searches, verdicts::Verdicts};
use crate::farm::{
    leader::Leader,
    state::{Batch, MAX_FINGERPRINTS, Totals, VerdictRecord, by_chunk},
};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lockstep_api::{ErrorKind, FailureGroup, Outcome, Resemblance, Result, Team};
use lockstep_page::episodes::{Query, Row};
use lockstep_search::failure::{self, Comparison, Fingerprint, Groups};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};
use tokio::sync::OwnedMutexGuard;

const CHUNKS_AT_ONCE: usize = 32;

#[derive(Clone, Copy)]
pub struct Failures<'a> {
    leader: &'a Arc<Leader>,
}

impl<'a> Failures<'a> {
    pub fn of(leader: &'a Arc<Leader>) -> Self {
        Self { leader }
    }

    /// The largest first. They are new if `against` lacks them, or without that if every earlier batch does.
    pub async fn groups(self, id: &str, against: Option<&str>) -> Result<Vec<FailureGroup>> {
        let mut groups = self.own_groups(id).await?;
        self.trace(id, &mut groups).await?;
        if let Some(other) = against {
            failure::compare(&mut groups, &self.own_groups(other).await?);
        }
        Ok(groups)
    }

    async fn own_groups(self, id: &str) -> Result<Vec<FailureGroup>> {
        if self.leader.farm().batch(id)?.record.search.is_none() {
            let totals = self.totals(id).await?;
            return Ok(totals.groups.list(totals.verdicts));
        }
        let (status, mut groups) = (Searches::of(self.leader).status(id).await?, Groups::default());
        for finding in status.findings {
            groups.add(&status.name, Some(finding.cluster), &[finding.failure], finding.count);
        }
        Ok(groups.list(status.branches))
    }

    /// Finds the first batch that had each.
    async fn trace(self, id: &str, groups: &mut [FailureGroup]) -> Result<()> {
        let earlier = {
            let farm = self.leader.farm();
            let (own_ns, team) = (farm.batch(id)?.record.submitted_at_ns, Team::of_batch(id));
            let had_failures = |(other, Batch { record, .. }): (&String, &Batch)| {
                let has_failed = [Outcome::Fail, Outcome::Timeout].iter().any(|it| record.outcomes.contains_key(it));
                let is_current = record.fingerprint_rule == Fingerprint::RULE;
                let stored =
                    (is_current && record.fingerprints.len() < MAX_FINGERPRINTS).then(|| record.fingerprints.clone());
                let counts = record.submitted_at_ns < own_ns
                    && !record.removed
                    && (has_failed || !record.fingerprints.is_empty() || record.search.is_some() && !is_current);
                (counts && Team::of_batch(other) == team).then(|| {
                    (record.submitted_at_ns, other.clone(), stored, has_failed && record.fingerprints.is_empty())
                })
            };
            farm.batches.iter().filter_map(had_failures).collect_vec()
        };
        let (comparison, mut are_known) = (Comparison::of(groups), true);
        let own = Vec::from_iter(groups.iter().map(|group| Fingerprint::of(&group.failure)));
        let mut open = Vec::from_iter(groups.iter_mut().zip(0..).filter(|(it, _)| !it.failure.is_unknown()));
        let mut resembled = BTreeMap::new();
        for (_, other, stored, kept_no_causes) in earlier.into_iter().sorted_by_key(|(at_ns, ..)| *at_ns) {
            are_known &= !kept_no_causes;
            if open.is_empty() || kept_no_causes {
                continue;
            }
            let prints = match stored {
                Some(stored) => stored,
                None => match self.earlier_groups(&other).await? {
                    Some(its) => self.renew_fingerprints(&other, &its),
                    None => continue,
                },
            };
            let (known, alike) =
                (comparison.known_by(&prints), open.iter().filter(|(_, nth)| own[*nth].has_like_in(&prints)));
            resembled.extend(alike.map(|(_, nth)| (*nth, other.clone())));
            for (group, _) in open.extract_if(.., |(_, nth)| known[*nth]) {
                (group.new, group.first_batch) = (Some(false), Some(other.clone()));
            }
        }
        for (group, _) in open.iter_mut().filter(|_| are_known) {
            (group.new, group.first_batch) = (Some(true), Some(id.to_owned()));
        }
        let alike = open.into_iter().filter_map(|(group, nth)| Some((resembled.remove(&nth)?, group)));
        for (other, groups) in alike.into_group_map() {
            let its = self.earlier_groups(&other).await?.unwrap_or_default();
            for group in groups {
                let like = failure::resemblance(&group.failure, &its);
                group.resembles = like.map(|like| Resemblance { batch: Some(other.clone()), ..like });
            }
        }
        Ok(())
    }

    /// Unless that batch has gone meanwhile, or cannot be read.
    async fn earlier_groups(self, id: &str) -> Result<Option<Vec<FailureGroup>>> {
        match self.own_groups(id).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Damaged) => Ok(None),
            groups => groups.map(Some),
        }
    }

    /// Gives those of its groups. A batch that has ended remembers them, so that it need not be read for each question.
    fn renew_fingerprints(self, id: &str, groups: &[FailureGroup]) -> Arc<BTreeSet<Fingerprint>> {
        let all = BTreeSet::from_iter(groups.iter().map(|group| Fingerprint::of(&group.failure)));
        if let Some(Batch { record, .. }) =
            self.leader.farm().batches.get_mut(id).filter(|it| it.record.ended_at_s.is_some())
        {
            record.fingerprints = Arc::new(all.iter().copied().take(MAX_FINGERPRINTS).collect());
            record.fingerprint_rule = Fingerprint::RULE;
        }
        Arc::new(all)
    }

    /// Of all verdicts that had been kept when this was called.
    pub async fn totals(self, id: &str) -> Result<OwnedMutexGuard<Totals>> {
        let (folder, kept) = self.leader.farm().batch(id).map(|batch| (batch.folder(id), batch.kept()))?;
        let totals = self.leader.totals.lock().get_or_insert(folder, Arc::default).clone();
        let mut totals = totals.lock_owned().await;
        let mut chunks = self.chunks(id, totals.verdicts..kept);
        while let Some(verdicts) = chunks.try_next().await? {
            for verdict in verdicts {
                totals.add(&Verdicts::of(self.leader).whole(verdict).await?);
            }
            tokio::task::yield_now().await;
        }
        Ok(totals)
    }

    /// The first so many that a query chooses.
    pub async fn verdicts(self, id: &str, query: &Query, most: usize) -> Result<Vec<Row>> {
        let (files, repeats, kept) =
            self.leader.farm().batch(id).map(|it| (it.record.files, it.record.repeat, it.kept()))?;
        let title = |VerdictRecord { slot, cluster, name, .. }: &VerdictRecord| {
            let name = name.clone().unwrap_or_else(|| cluster.to_string());
            if repeats > 1 { format!("{name}-{}", slot.job / files) } else { name }
        };
        let is_chosen = |(verdict, _): &(VerdictRecord, u64)| {
            let has = |cause: &String| verdict.failures.iter().any(|it| Fingerprint::of(it).to_string() == *cause);
            query.outcome.is_none_or(|outcome| outcome == verdict.outcome)
                && query.name.as_ref().is_none_or(|name| {
                    verdict.name.as_ref() == Some(name) || verdict.row() == *name || title(verdict) == *name
                })
                && query
                    .q
                    .as_deref()
                    .map(str::trim)
                    .is_none_or(|text| title(verdict).contains(text) || verdict.row() == text)
                && query.cause.as_ref().is_none_or(has)
        };
        let row = |(verdict, seq)| {
            let (title, VerdictRecord { outcome, cluster, failures, .. }) = (title(&verdict), verdict);
            let is_asked = |it: &_| query.cause.as_ref().is_none_or(|cause| Fingerprint::of(it).to_string() == *cause);
            Row { seq, id: cluster, title, outcome, failure: failures.into_iter().find(is_asked) }
        };
        let (mut seqs, mut rows) = (query.from.unwrap_or(0).min(kept)..kept, Vec::new());
        let mut chunks = self.chunks(id, seqs.clone());
        while rows.len() < most
            && let Some(verdicts) = chunks.try_next().await?
        {
            for (verdict, seq) in verdicts.into_iter().zip(&mut seqs) {
                let needs_all = query.cause.is_some() && rows.len() < most;
                let verdict = if needs_all { Verdicts::of(self.leader).whole(verdict).await? } else { verdict };
                rows.extend(Some((verdict, seq)).filter(|it| rows.len() < most && is_chosen(it)).map(row));
            }
            tokio::task::yield_now().await;
        }
        Ok(rows)
    }

    fn chunks(self, id: &str, seqs: Range<u64>) -> impl Stream<Item = Result<Vec<VerdictRecord>>> + Unpin {
        let read = move |seqs| Verdicts::of(self.leader).records(id, seqs);
        stream::iter(by_chunk(seqs).collect_vec()).map(read).buffered(CHUNKS_AT_ONCE)
    }
}
