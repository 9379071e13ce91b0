//! Counts many runs' failures by their signatures, and tells which are new.

use super::Signature;
use itertools::Itertools;
use lockstep_api::{ClusterId, FailureGroup, FailureKind, Resemblance};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt,
};

/// A [`Signature`], short enough to store for every batch: the hash of all but its line, and that of its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub(super) u64, pub(super) u32);

impl Fingerprint {
    /// Those that were stored under another rule cannot be compared with these.
    pub const RULE: u32 = 3;

    pub fn of(failure: &FailureKind) -> Self {
        Signature::of_named(failure).fingerprint()
    }

    /// For one that does not name its member's table, in a retry. An edit may add a line before a hang, so that is left out.
    pub(crate) fn within(episode: &Episode, failure: &FailureKind) -> Self {
        let signature = Signature::of(episode, failure);
        if failure.outcome == lockstep_record::Outcome::Timeout { signature.in_any_build() } else { signature }
            .fingerprint()
    }

    pub(crate) fn in_any_build(self) -> Self {
        Self(self.0, 0)
    }

    /// Whether one of these differs from it at most in its line.
    pub fn has_like_in(self, others: &BTreeSet<Self>) -> bool {
        others.range(Self(self.0, 0)..=Self(self.0, u32::MAX)).next().is_some()
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}{:08x}", self.0, self.1)
    }
}

#[derive(Clone, Default)]
pub struct Groups(BTreeMap<Fingerprint, FailureGroup>);

impl Groups {
    /// Counts so many runs with these failures, and says whether one is the first of its kind.
    pub fn add(&mut self, episode: &str, id: Option<ClusterId>, failures: &[FailureKind], runs: u64) -> bool {
        let known = self.0.len();
        // Subtests may differ only in their values.
        for (fingerprint, failure) in BTreeMap::from_iter(failures.iter().rev().map(|it| (Fingerprint::of(it), it))) {
            let first = || FailureGroup {
                signature: fingerprint.to_string(),
                count: 0,
                rate: 0.0,
                message: failure.headline(),
                failure: failure.clone(),
                example: id,
                episode: episode.to_owned(),
                new: None,
                first_batch: None,
                resembles: None,
            };
            self.0.entry(fingerprint).or_insert_with(first).count += runs;
        }
        self.0.len() > known
    }

    pub fn fingerprints(&self) -> impl ExactSizeIterator<Item = Fingerprint> {
        self.0.keys().copied()
    }

    /// The largest first, with their shares of so many runs.
    pub fn list(&self, runs: u64) -> Vec<FailureGroup> {
        let rated = |it: &FailureGroup| FailureGroup { rate: it.count as f64 / runs.max(1) as f64, ..it.clone() };
        let mut groups = Vec::from_iter(self.0.values().map(rated));
        // Only their packages or files may tell two apart.
        let twins = groups.iter().map(|group| group.message.clone()).duplicates().collect::<BTreeSet<_>>();
        for FailureGroup { message, failure, .. } in groups.iter_mut().filter(|group| twins.contains(&group.message)) {
            message.extend(failure.suite.iter().map(|suite| format!(" in {suite}")));
        }
        groups.sort_by_key(|group| Reverse(group.count));
        groups
    }
}

/// Marks each group as new or not, by whether the others have it, unless that cannot be told.
pub fn compare(groups: &mut [FailureGroup], others: &[FailureGroup]) {
    let known = Comparison::of(groups).known_by(&others.iter().map(|it| Fingerprint::of(&it.failure)).collect());
    let are_known = !others.iter().any(|group| group.failure.is_unknown());
    for (group, is_known) in groups.iter_mut().zip(known) {
        group.new = Some(!is_known).filter(|_| (are_known || is_known) && !group.failure.is_unknown());
        group.resembles = resemblance(&group.failure, others).filter(|_| !is_known);
    }
}

/// The first of some groups whose failure differs from this one at most in its line.
pub fn resemblance(failure: &FailureKind, others: &[FailureGroup]) -> Option<Resemblance> {
    let own = Fingerprint::of(failure).in_any_build();
    let like = others.iter().find(|it| Fingerprint::of(&it.failure).in_any_build() == own)?;
    Some(Resemblance { signature: like.signature.clone(), place: like.failure.place.clone()?, batch: None })
}

/// Some groups' fingerprints, with and without their suites.
pub struct Comparison(Vec<[Fingerprint; 2]>);

impl Comparison {
    pub fn of(groups: &[FailureGroup]) -> Self {
        let bare = |it: &FailureKind| Fingerprint::of(&FailureKind { suite: None, ..it.clone() });
        Self(groups.iter().map(|it| [Fingerprint::of(&it.failure), bare(&it.failure)]).collect())
    }

    /// For each group, whether it is among earlier failures.
    ///
    /// One may lack its suite, as all did in earlier releases. It then stands for the group that is like it, if there is only one.
    pub fn known_by(&self, earlier: &BTreeSet<Fingerprint>) -> Vec<bool> {
        let counts = self.0.iter().map(|[_, bare]| bare).counts();
        self.0
            .iter()
            .map(|[whole, bare]| earlier.contains(whole) || counts[bare] == 1 && earlier.contains(bare))
            .collect()
    }
}
