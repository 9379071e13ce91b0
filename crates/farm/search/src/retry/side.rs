//! What the runs of the old programs, or of the new, have shown.

use super::{lacks::Lacks, target::Sighting};
use crate::{
    failure::{self, Fingerprint},
    run::{Plan, Run},
};
use itertools::Itertools;
use lockstep_api::{FailureKind, Finding, Rate};
use lockstep_episode::Episode;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_OTHER_FAILURES: usize = 20;

#[derive(Serialize, Deserialize)]
pub struct Side {
    /// With no faults.
    pub episode: Episode,
    pub rate: Rate,
    /// How many of those with no verdict passed their checks, and only missed a fault.
    #[serde(default)]
    pub misses: u32,
    /// What the faults went without, in each run that counts as passed and had such faults.
    #[serde(default)]
    pub lacking: Vec<Lacks>,
    /// One for each of the first ways in which it failed.
    pub failures: Vec<Finding>,
    /// By the positions of those.
    #[serde(default)]
    pub plans: BTreeMap<usize, Plan>,
    /// Every way in which it failed, but for muted ones.
    #[serde(default)]
    seen: BTreeSet<Fingerprint>,
    /// For each fault that has a cue, how often it was placed, and how often on that cue.
    #[serde(default)]
    aims: BTreeMap<usize, [u64; 2]>,
    /// For each fault and each way to aim it, how often its line came, and how often within its reach.
    #[serde(default)]
    reaches: BTreeMap<usize, Vec<[u64; 2]>>,
}

pub struct Counts {
    pub rate: Rate,
    misses: u32,
}

impl Counts {
    /// Whether a run with no verdict could hide the failure. A short fault may find nothing to act on by chance, so misses
    /// cannot if the old programs had some too, and these experienced their faults at least half as often.
    pub fn may_hide_it(&self, old: &Self) -> bool {
        let met = |side: &Self| side.rate.runs() - side.misses;
        let are_usual =
            old.misses > 0 && 2 * met(self) * old.rate.runs() >= met(old) * self.rate.runs() && met(self) > 0;
        self.rate.no_verdict > if are_usual { self.misses } else { 0 }
    }
}

impl Side {
    pub fn new(episode: Episode) -> Self {
        let (rate, misses, lacking, failures, plans, seen, aims, reaches) = Default::default();
        Self { episode, rate, misses, lacking, failures, plans, seen, aims, reaches }
    }

    /// `is_it` says that the retry is about this one. It gives the finding, if it has made one.
    pub fn note_failure(&mut self, run: &Run, failure: FailureKind, is_it: bool) -> Option<&mut Finding> {
        self.seen.insert(Fingerprint::within(&self.episode, &failure));
        let is_alike = |known: &&mut Finding| failure::alike(&self.episode, &known.failure, &failure);
        if let Some(known) = self.failures.iter_mut().find(is_alike) {
            known.count += 1;
        } else if is_it || self.failures.len() < MAX_OTHER_FAILURES {
            self.plans.insert(self.failures.len(), run.plan.clone());
            self.failures.push(run.finding(&self.episode, failure));
            return self.failures.last_mut();
        }
        None
    }

    pub fn note_miss(&mut self, reason: Option<String>) {
        self.misses += 1;
        self.note_no_verdict(reason);
    }

    pub fn note_no_verdict(&mut self, reason: Option<String>) {
        self.rate.no_verdict += 1;
        self.rate.no_verdict_reason = reason;
    }

    pub fn note_sightings(&mut self, nth: usize, sightings: &[Sighting]) {
        let count =
            |[all, found]: &mut [u64; 2], it| (*all, *found) = (*all + 1, *found + u64::from(it == Sighting::Found));
        if sightings[0] != Sighting::Needless {
            self.rate.cued_faults += 1;
            self.rate.cues_found += u32::from(matches!(sightings[0], Sighting::Found | Sighting::Replaced));
            count(self.aims.entry(nth).or_default(), sightings[0]);
        }
        let reaches = self.reaches.entry(nth).or_insert_with(|| vec![[0; 2]; sightings.len()]).iter_mut();
        let came = reaches.zip(sightings).filter(|(_, it)| matches!(it, Sighting::Found | Sighting::OutOfReach));
        came.for_each(|(counts, sighting)| count(counts, *sighting));
    }

    /// An earlier version stored only the findings.
    fn fingerprints(&self) -> BTreeSet<Fingerprint> {
        let listed = self.failures.iter().map(|finding| Fingerprint::within(&self.episode, &finding.failure));
        listed.chain(self.seen.iter().copied()).collect()
    }

    /// Its counts, where a pass is a miss if its faults went without more than they do in the failure.
    pub fn counts(&self, in_failure: &Lacks) -> Counts {
        let missed = Vec::from_iter(self.lacking.iter().filter_map(|lacks| lacks.first_beyond(in_failure)));
        let (mut rate, count) = (self.rate.clone(), missed.len() as u32);
        (rate.passed, rate.no_verdict) = (rate.passed - count, rate.no_verdict + count);
        rate.no_verdict_reason = rate.no_verdict_reason.or(missed.last().map(|text| (*text).to_owned()));
        Counts { rate, misses: self.misses + count }
    }

    /// An edit moves lines, so only their number counts: a failure is new if more lines have it than did.
    pub fn fails_otherwise_than(&self, old: &Self) -> bool {
        let [earlier, now] =
            [old, self].map(|side| side.fingerprints().into_iter().counts_by(Fingerprint::in_any_build));
        now.iter().any(|(failure, lines)| Some(lines) > earlier.get(failure))
    }

    /// Whether [`Side::missed_aim`] depends on how the old programs did.
    pub fn may_have_missed_aim(&self) -> bool {
        self.aims.values().chain(self.reaches.values().flatten()).any(|[all, found]| 2 * found < *all)
    }

    /// Why these programs were not put to the test that the old ones were, if a fault found its line less than half as often.
    pub fn missed_aim(&self, old: &Self) -> Option<String> {
        let is_off = |[all, found]: [u64; 2], [old_all, old_found]: [u64; 2]| 2 * found * old_all < old_found * all;
        let is_lost = |(nth, own): &(&usize, &[u64; 2])| old.aims.get(nth).is_some_and(|old| is_off(**own, *old));
        if let Some((nth, _)) = self.aims.iter().find(is_lost) {
            let advice = "keep the wording of that log line, and keep its time within 5 s or what the sweep allows";
            return Some(format!("fault {} seldom found the line that it followed; {advice}", nth + 1));
        }
        // A line that the old programs print at any time says nothing by moving.
        let has_moved = |(own, old): (&[u64; 2], &[u64; 2])| 10 * old[1] >= 9 * old[0] && is_off(*own, *old);
        let mut reaches = self.reaches.iter().filter_map(|(nth, own)| Some((nth, own, old.reaches.get(nth)?)));
        let (nth, ..) = reaches.find(|(_, own, old)| own.iter().zip(*old).any(has_moved))?;
        Some(format!("a line that came before fault {} has moved too far in time for the fault to follow it", nth + 1))
    }
}
