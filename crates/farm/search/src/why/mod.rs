//! Finds the moments at which a failure became likely, by forking its run at earlier times and drawing what follows afresh.

mod curve;

pub use curve::{Jump, Point};

use crate::edits;
use curve::Curve;
use lockstep_episode::{Episode, Follow, ForkPoint, Span};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

const FIRST_STEPS: u64 = 6;
/// With more faults, the first round does not fork around each.
const MOST_BRACKETED: usize = 6;
const MILLISECOND_NS: u64 = 1_000_000;
const MOST_ROUNDS: u32 = 16;

/// What a fork does with the faults that its run had later. Those in force are undone as they were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LaterFaults {
    /// A jump then shows where luck decided.
    Kept,
    /// A jump then shows from when it needed no more faults.
    Dropped,
}

#[derive(Clone, Copy, Debug)]
pub struct Try {
    at_ns: u64,
    later_faults: LaterFaults,
    number: u32,
}

#[derive(Serialize)]
pub struct Answer {
    pub later_faults: LaterFaults,
    pub points: Vec<Point>,
    pub jump: Option<Jump>,
}

pub struct Inquiry {
    replay: Episode,
    spans: Vec<Span>,
    curves: Vec<(LaterFaults, Curve)>,
    rounds: u32,
    tries: u32,
}

impl Inquiry {
    /// Takes the episode that replays a failure.
    pub fn new(replay: Episode, end_ns: u64) -> Self {
        // A timeout ends at the limit, where nothing can be forked.
        let end_ns = end_ns.min(replay.limit_ns - 1);
        let spans = Span::pair(&replay.faults, replay.latency_ns);
        let starts_ns = Vec::from_iter(spans.iter().map(|span| span.start.at_ns).filter(|at_ns| *at_ns < end_ns));
        let bracketed = starts_ns.iter().filter(|_| starts_ns.len() <= MOST_BRACKETED);
        let around_ns = bracketed.flat_map(|&at_ns| [at_ns, end_ns.min(at_ns + MILLISECOND_NS)]);
        let even_ns = (0..FIRST_STEPS).map(|step| end_ns / FIRST_STEPS * step).chain([end_ns]);
        let curve = Curve::new(even_ns.chain(around_ns), (end_ns / 100).clamp(MILLISECOND_NS, 500 * MILLISECOND_NS));
        let kinds = [LaterFaults::Kept].into_iter().chain((!starts_ns.is_empty()).then_some(LaterFaults::Dropped));
        Self { curves: kinds.map(|kind| (kind, curve.clone())).collect(), replay, spans, rounds: 0, tries: 0 }
    }

    /// It is empty once there is no more to learn.
    pub fn next_round(&mut self) -> Vec<Try> {
        self.rounds += 1;
        let mut tries = Vec::<Try>::new();
        for &(later_faults, ref curve) in self.curves.iter().filter(|_| self.rounds <= MOST_ROUNDS) {
            for (at_ns, runs) in curve.wanted() {
                let shared = tries.iter().filter(|it| it.at_ns == at_ns && !self.has_faults_from(at_ns)).count();
                for _ in shared as u32..runs {
                    tries.push(Try { at_ns, later_faults, number: self.tries + tries.len() as u32 });
                }
            }
        }
        self.tries += tries.len() as u32;
        // One try of each time comes first. That leaves a base run there for the others, and soon gives the whole curve
        // roughly.
        let mut counts = BTreeMap::new();
        tries.sort_by_cached_key(|it| (*counts.entry(it.at_ns).and_modify(|count| *count += 1).or_insert(0), it.at_ns));
        tries
    }

    /// An estimate of the tries that come after this round.
    pub fn later_tries(&self) -> u32 {
        self.curves.iter().map(|(_, curve)| curve.later_runs()).sum()
    }

    fn has_faults_from(&self, at_ns: u64) -> bool {
        self.spans.last().is_some_and(|span| span.start.at_ns >= at_ns)
    }

    pub fn episode(&self, Try { at_ns, later_faults, number }: Try) -> Episode {
        let mut episode = self.replay.clone();
        let first_later = episode.as_branch.partition_point(|fork| fork.at_ns < at_ns);
        if later_faults == LaterFaults::Dropped {
            let (_, begun) = edits::keep(&self.spans, episode.latency_ns, |nth| self.spans[nth].start.at_ns < at_ns);
            episode.faults = Span::flatten(&begun);
        }
        // Members still read the later forks' names, which must not bring the run's own randomness back.
        for fork in &mut episode.as_branch[first_later..] {
            let faults = episode.faults.iter().filter(|fault| fault.at_ns == fork.at_ns).count();
            (fork.seed, fork.after_faults) = (None, fork.after_faults.min(faults as u32));
        }
        let name = format!("why-{number}");
        episode.follow = episode.follow.filter(|_| at_ns > 0).map(|it| Follow { until_ns: Some(at_ns), ..it });
        let fork = ForkPoint { at_ns, name: name.clone(), after_faults: 0, unnamed: true, seed: None, draws: None };
        episode.as_branch.insert(first_later, fork);
        Episode { name, ..episode }
    }

    /// Takes in whether each try of a round failed alike, as far as they have ended. Failures may end sooner than passes, so
    /// of each time's tries only those count that come before the first which has not.
    pub fn hear_round(&mut self, tries: &[Try], failed_alike: &[Option<bool>]) {
        let mut open = BTreeSet::new();
        for (tried, failed_alike) in tries.iter().zip(failed_alike) {
            match failed_alike.filter(|_| !open.contains(&tried.at_ns)) {
                Some(failed_alike) => self.hear(*tried, failed_alike),
                None => drop(open.insert(tried.at_ns)),
            }
        }
    }

    fn hear(&mut self, tried: Try, failed_alike: bool) {
        let is_of_both = !self.has_faults_from(tried.at_ns);
        let curves = self.curves.iter_mut().filter(|(kind, _)| is_of_both || *kind == tried.later_faults);
        curves.for_each(|(_, curve)| curve.hear(tried.at_ns, failed_alike));
    }

    pub fn answers(&self) -> Vec<Answer> {
        let answer = |(kind, curve): &(_, Curve)| {
            let points = curve.points().into_iter().filter(|point| point.runs > 0).collect();
            Answer { later_faults: *kind, points, jump: curve.jump() }
        };
        self.curves.iter().map(answer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::Member;

    #[test]
    fn a_round_that_is_stopped_does_not_favour_the_forks_that_end_soonest() {
        let mut inquiry = Inquiry::new(Episode::new("e", vec![Member::new("m", ["true"])]), 6000 * MILLISECOND_NS);
        let tries = inquiry.next_round();
        let times = tries.len() / 4;
        assert!(tries[..times].is_sorted_by(|one, next| one.at_ns < next.at_ns));
        // Of each time's four, the second is still on its way to a pass.
        inquiry.hear_round(&tries, &[Some(false), None, Some(true), Some(true)].map(|it| vec![it; times]).concat());
        let points = &inquiry.answers()[0].points;
        assert!(points.len() == times && points.iter().all(|it| (it.runs, it.failed) == (1, 0)), "{points:?}");
    }
}
