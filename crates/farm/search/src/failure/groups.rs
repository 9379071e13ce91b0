//! Counts many runs' failures by their signatures, and tells which are new.

use super::Signature;
use itertools::Itertools;
use lockstep_api::{ClusterId, FailureGroup, FailureKind};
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

    /// Whether a failure that is among `now` was among `earlier` too. An edit may have moved its line, but not from a line
    /// that still fails. If more lines have come than gone, any of them may be new, so none counts as known.
    pub fn is_in(self, earlier: &BTreeSet<Self>, now: &BTreeSet<Self>) -> bool {
        self.find_in(earlier, now).is_some()
    }

    /// Which of them it was.
    pub fn find_in(self, earlier: &BTreeSet<Self>, now: &BTreeSet<Self>) -> Option<Self> {
        let only_in = |these: &BTreeSet<Self>, those: &BTreeSet<Self>| {
            Vec::from_iter(
                these.range(Self(self.0, 0)..=Self(self.0, u32::MAX)).filter(|it| !those.contains(it)).copied(),
            )
        };
        earlier.get(&self).copied().or_else(|| {
            let (gone, come) = (only_in(earlier, now), only_in(now, earlier));
            come.iter().position(|it| *it == self).filter(|_| come.len() <= gone.len()).map(|nth| gone[nth])
        })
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
    let known = Comparison::of(groups).known_among(others);
    let are_known = !others.iter().any(|group| group.failure.is_unknown());
    for (group, is_known) in groups.iter_mut().zip(known) {
        group.new = Some(!is_known).filter(|_| (are_known || is_known) && !group.failure.is_unknown());
    }
}

/// Two failures had the same programs if either of their hashes is the same.
type Programs = [Option<u32>; 2];

fn programs(group: &FailureGroup) -> Programs {
    [group.failure.programs, group.failure.undated_programs]
}

/// Some groups' fingerprints, with and without their suites, and their programs.
pub struct Comparison([Vec<Fingerprint>; 2], Vec<Programs>);

impl Comparison {
    pub fn of(groups: &[FailureGroup]) -> Self {
        let bare = |it: &FailureGroup| Fingerprint::of(&FailureKind { suite: None, ..it.failure.clone() });
        let whole = groups.iter().map(|it| Fingerprint::of(&it.failure)).collect();
        Self([whole, groups.iter().map(bare).collect()], groups.iter().map(programs).collect())
    }

    /// For each group, whether it is among earlier ones. No line has moved if the programs are the same.
    pub fn known_among(&self, earlier: &[FailureGroup]) -> Vec<bool> {
        let programs = BTreeMap::from_iter(earlier.iter().map(|it| (Fingerprint::of(&it.failure), programs(it))));
        let found = self.find_among(&programs.keys().copied().collect());
        let holds = |(it, unless): (Fingerprint, Programs)| {
            unless.iter().zip(programs[&it]).all(|(own, its)| own.is_none() || *own != its)
        };
        found.into_iter().map(|found| found.is_some_and(holds)).collect()
    }

    /// The same, if their fingerprints are enough to tell.
    pub fn known_by(&self, earlier: &BTreeSet<Fingerprint>) -> Option<Vec<bool>> {
        let found = self.find_among(earlier);
        found
            .iter()
            .flatten()
            .all(|(_, unless)| *unless == [None; 2])
            .then(|| found.iter().map(Option::is_some).collect())
    }

    /// For each group, the earlier failure that it is, with its own programs if its line must have moved for that.
    ///
    /// One may lack its suite, as all did in earlier releases. It then stands for the group that is like it, if there is only one.
    fn find_among(&self, earlier: &BTreeSet<Fingerprint>) -> Vec<Option<(Fingerprint, Programs)>> {
        let ([whole, bare], [now, bare_now]) = (&self.0, self.0.each_ref().map(|all| all.iter().copied().collect()));
        let counts = bare.iter().counts();
        let find = |(whole, bare, programs): (&Fingerprint, &Fingerprint, &Programs)| {
            let found = whole
                .find_in(earlier, &now)
                .or_else(|| bare.find_in(earlier, &bare_now).filter(|_| counts[bare] == 1))?;
            Some((found, programs.map(|it| it.filter(|_| found.1 != whole.1))))
        };
        itertools::izip!(whole, bare, &self.1).map(find).collect()
    }
}
