//! Accounts for every branch: how it ended, and what it covered.

use crate::{Reach, failure, run::Run};
use lockstep_api::{
    ClusterId, Coverage, DrawnFaults, FailureKind, NoVerdict, NoVerdictKind, Outcomes, SignCount, word,
};
use lockstep_episode::{Episode, Fault, Span, Sweep};
use lockstep_record::{Record, signs::shape};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_KINDS: usize = 20;
const MAX_POINTS: usize = 400;

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    pub outcomes: Outcomes,
    pub coverage: Coverage,
    pub muted: BTreeMap<String, u64>,
    #[serde(default)]
    pub muted_passes: u64,
    #[serde(default)]
    pub reach: Reach,
    /// For each kind of random fault that has missed, how many kinds did so in an untried branch, and its reason.
    #[serde(default)]
    untried: BTreeMap<String, (usize, String)>,
    /// A kind whose branches all got a verdict later keeps its place, with a count of 0.
    kinds: Vec<NoVerdict>,
}

impl Tally {
    /// A search keeps no untried branch. So it keeps the reason of one for each kind, in which the fewest others missed.
    pub fn note_untried(&mut self, own: &DrawnFaults, reason: &str) {
        let count = own.idle().count();
        for kind in own.idle() {
            if self.untried.get(kind).is_none_or(|(fewest, _)| count < *fewest) {
                self.untried.insert(kind.clone(), (count, reason.to_owned()));
            }
        }
    }

    /// Why the branches make for no pass, if they do.
    pub fn untested(&self, drawn: &DrawnFaults) -> Option<String> {
        let reason = drawn.idle().find_map(|kind| self.untried.get(kind));
        self.reach.flaw(drawn, reason.map(|(_, reason)| format!("in one of them, {reason}")).as_deref())
    }

    /// Those of the members that run instrumented programs.
    pub fn note_trees(&mut self, base: &Episode, record: &Record) {
        let instrumented = record.members.iter().filter(|member| !member.coverage.is_empty());
        for member in instrumented.filter_map(|member| base.members.get(usize::from(member.index))) {
            let tree = lockstep_api::MemberTree { image: member.image.clone(), files: member.files.clone() };
            if !self.coverage.trees.contains(&tree) {
                self.coverage.trees.push(tree);
            }
        }
    }

    pub fn new(episode: &Episode, sweeps: &[Sweep]) -> Self {
        let mut new = Self::default();
        new.muted.extend(failure::patterns(episode).into_iter().map(|pattern| (pattern, 0)));
        for sweep in sweeps {
            for action in &sweep.actions {
                let mut targets = sweep.titles(*action, episode);
                if targets.is_empty() {
                    targets.extend(sweep.members_for(*action, episode).into_iter().map(|it| name(episode, it)));
                }
                new.coverage.faults.entry(word(action)).or_default().extend(targets.into_iter().map(|it| (it, 0)));
            }
        }
        new
    }

    fn pattern(&self, failure: &FailureKind) -> Option<&String> {
        self.muted.keys().find(|pattern| failure::is_muted_by(failure, pattern))
    }

    /// Counts a branch under the first pattern that its failure matches, and says whether there was one.
    pub fn mute(&mut self, failure: &FailureKind) -> bool {
        let Some(pattern) = self.pattern(failure).cloned() else { return false };
        *self.muted.entry(pattern).or_default() += 1;
        self.outcomes.muted += 1;
        true
    }

    /// Counts a branch whose checks passed.
    pub fn add_pass(&mut self, record: &Record, is_tried: bool) {
        let Some(pattern) = record.assertions.iter().find_map(|assertion| assertion.muted_by.clone()) else {
            return *if is_tried { &mut self.outcomes.passed } else { &mut self.outcomes.untried } += 1;
        };
        *self.muted.entry(pattern).or_default() += 1;
        self.outcomes.muted += 1;
        self.muted_passes += 1;
    }

    pub fn unmuted(&self, record: &Record) -> impl Iterator<Item = FailureKind> {
        failure::all(record).into_iter().filter(|failure| self.pattern(failure).is_none())
    }

    /// The same, but a run that failed only in muted ways is counted as muted.
    pub fn sift(&mut self, record: &Record) -> Vec<FailureKind> {
        let unmuted = Vec::from_iter(self.unmuted(record));
        if let Some(muted) = failure::all(record).first().filter(|_| unmuted.is_empty()) {
            self.mute(muted);
        }
        unmuted
    }

    /// Counts the random faults that a run had after its last fork.
    pub fn cover(&mut self, episode: &Episode, run: &Run, record: &Record) {
        let fork_ns = run.plan.forks.last().map_or(0, |fork| fork.at_ns);
        let own = run.faults_that_acted(episode, record).filter(|fault| fault.at_ns >= fork_ns);
        for (action, member) in own.flat_map(|fault| hits(episode, &fault)) {
            *self.coverage.faults.entry(action).or_default().entry(member).or_default() += 1;
        }
    }

    pub fn note_signs(&mut self, point: SignCount) {
        let points = &mut self.coverage.signs;
        if point.signs > points.last().map_or(0, |last| last.signs) {
            if points.len() == MAX_POINTS {
                // The point that is nearest to the one before it says least.
                let gap = |nth: &usize| points[*nth].seconds - points[nth - 1].seconds;
                let nearest = (1..MAX_POINTS).min_by(|one, other| gap(one).total_cmp(&gap(other)));
                points.remove(nearest.unwrap_or(0));
            }
            points.push(point);
        }
    }

    /// Counts a branch with no verdict. It gives the position of its kind, unless there are too many.
    pub fn add(&mut self, episode: &Episode, kind: NoVerdictKind, run: &Run, record: &Record) -> Option<usize> {
        *match kind {
            NoVerdictKind::Incomplete => &mut self.outcomes.incomplete,
            NoVerdictKind::Lost => &mut self.outcomes.lost,
            NoVerdictKind::CutOff => &mut self.outcomes.cut_off,
        } += 1;
        let busiest = record.members.iter().max_by_key(|member| member.busy_ns);
        let happened = &run.plan.spans[..run.faults_that_happened()];
        let after = happened.iter().flat_map(Span::starts).flat_map(|fault| hits(episode, &fault));
        let after: BTreeSet<_> =
            after.map(|(action, member)| format!("{action} of {}", episode.table_of(&member))).collect();
        let new = NoVerdict {
            cluster: run.cluster,
            is_stored: false,
            kind,
            reason: record.reason.clone().unwrap_or_default(),
            busiest: busiest.filter(|_| kind == NoVerdictKind::CutOff).map(|member| member.name.clone()),
            after: after.into_iter().collect(),
            faults: happened.len() as u32,
            count: 1,
        };
        let key = |of: &NoVerdict| {
            (of.kind, shape(&of.reason), of.busiest.as_deref().map(|member| episode.table_of(member).to_owned()))
        };
        let Some(place) = self.kinds.iter().position(|known| key(known) == key(&new)) else {
            let place = Some(self.kinds.len()).filter(|place| *place < MAX_KINDS);
            self.kinds.extend(place.map(|_| new));
            return place;
        };
        let known = &mut self.kinds[place];
        known.count += 1;
        known.after.retain(|fault| new.after.contains(fault));
        if known.count == 1 {
            *known = new;
        } else if new.faults < known.faults {
            *known = NoVerdict { count: known.count, after: std::mem::take(&mut known.after), ..new };
        }
        Some(place)
    }

    /// Takes back a branch that was cut off, since it has been run again.
    pub fn take_back(&mut self, place: Option<usize>) {
        self.outcomes.cut_off -= 1;
        place.into_iter().for_each(|place| self.kinds[place].count -= 1);
    }

    pub fn kinds(&self) -> impl Iterator<Item = &NoVerdict> {
        self.kinds.iter().filter(|kind| kind.count > 0)
    }

    pub fn runs(&self) -> impl Iterator<Item = ClusterId> {
        self.kinds().map(|kind| kind.cluster)
    }
}

fn name(episode: &Episode, member: u16) -> String {
    episode.members[usize::from(member)].name.clone()
}

/// A fault's kind, with each member that it hit, or else with what it aimed at.
fn hits(episode: &Episode, fault: &Fault) -> Vec<(String, String)> {
    let Some((kind, members)) = fault.kind(episode.latency_ns) else { return Vec::new() };
    let targets = members.into_iter().map(|member| name(episode, member)).chain(fault.title());
    targets.map(|target| (word(kind), target)).collect()
}
