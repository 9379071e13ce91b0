//! Shrinking one failure: dropping faults, and then shortening those that are left.
//!
//! It goes in rounds. A round tries some edits of the best run so far, a few times each, and ends as soon as one of them
//! fails the same way. Each try follows the best run's recording up to its first edit.

use crate::{
    failure,
    run::{Job, Plan, Run},
};
use lockstep_api::FailureKind;
use lockstep_episode::{Computing, Episode, Span};
use serde::{Deserialize, Serialize};

const MILLISECOND_NS: u64 = 1_000_000;
/// No fault is made shorter than this.
const SHORTEST_NS: u64 = MILLISECOND_NS;
/// A fault is short enough once it is known to within this share.
const PRECISION: u64 = 8;
/// With more faults than this, several are dropped at once.
const FEW_FAULTS: usize = 6;
/// Computing is measured afresh after an edit, so an edit may pass once and fail the next time.
const TRIES: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Shrinker {
    best: Run,
    failure: FailureKind,
    step: Step,
    round: u32,
    /// The edited faults that this round tries, and how many tries have been given out and heard of.
    edits: Vec<Vec<Span>>,
    given: usize,
    heard: usize,
    /// A fault has been shortened since all drops were last tried.
    shortened: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Step {
    /// Drop this many faults in a row.
    Drop {
        count: usize,
    },
    /// Find how long one fault must last.
    Shorten {
        span: usize,
        too_short_ns: u64,
    },
    Done,
}

impl Shrinker {
    pub fn new(base: &Episode, best: Run, failure: FailureKind) -> Self {
        let step = Step::Done;
        let mut new = Self { best, failure, step, round: 0, edits: Vec::new(), given: 0, heard: 0, shortened: false };
        new.begin(base, Step::Drop { count: usize::MAX });
        new
    }

    pub fn best(&self) -> &Run {
        &self.best
    }

    pub fn failure(&self) -> &FailureKind {
        &self.failure
    }

    pub fn is_done(&self) -> bool {
        self.step == Step::Done
    }

    /// A try and its round, unless all of this round's are under way.
    pub fn next(&mut self, base: &Episode) -> Option<(u32, Job, Plan)> {
        if self.given >= self.tries(base) {
            return None;
        }
        let plan = Plan { spans: self.edits[self.given % self.edits.len()].clone(), ..self.best.plan.clone() };
        self.given += 1;
        let (before, faults) = (Span::flatten(&self.best.plan.spans), Span::flatten(&plan.spans));
        let same = before.iter().zip(&faults).take_while(|(one, other)| one == other).count();
        let edited_ns = [&before, &faults].iter().filter_map(|faults| Some(faults.get(same)?.at_ns)).min();
        let episode = Episode { faults, seed: plan.seed, as_branch: plan.forks.clone(), follow: None, ..base.clone() };
        let follow = self.best.follow_until(edited_ns.unwrap_or(0));
        Some((self.round, Job { episode, follow }, plan))
    }

    /// Hears how a try ended, and says whether it is now the best. `differed` says that it left the recording early.
    pub fn hear(&mut self, base: &Episode, round: u32, run: Run, failure: Option<FailureKind>, differed: bool) -> bool {
        match failure.filter(|failure| failure::same(failure, &self.failure)) {
            Some(failure) if round == self.round => {
                self.shortened |= matches!(self.step, Step::Shorten { .. });
                (self.best, self.failure) = (run, failure);
                self.begin(base, self.step);
                return true;
            }
            Some(failure) => return self.offer(base, run, failure),
            None if round != self.round => {}
            None if differed && self.best.replayable => {
                self.best.replayable = false;
                self.begin(base, self.step);
            }
            None => {
                self.heard += 1;
                if self.heard == self.tries(base) {
                    self.begin(base, self.step_after());
                }
            }
        }
        false
    }

    /// Starts again from another run that failed alike, if it had fewer faults. Says whether it did.
    pub fn offer(&mut self, base: &Episode, run: Run, failure: FailureKind) -> bool {
        let smaller = run.faults_that_happened() < self.best.faults_that_happened();
        if smaller {
            (self.best, self.failure, self.shortened) = (run, failure, false);
            self.begin(base, Step::Drop { count: usize::MAX });
        }
        smaller
    }

    /// The tries that are under way will never be heard of.
    pub fn restart(&mut self) {
        (self.given, self.heard) = (0, 0);
    }

    fn tries(&self, base: &Episode) -> usize {
        let repeats = base.computing == Computing::Free && self.best.replayable;
        let dropping = self.step == Step::Drop { count: 1 };
        self.edits.len() * if dropping && !repeats { TRIES } else { 1 }
    }

    /// Starts a round at this step, or at the first after it that has anything to try.
    fn begin(&mut self, base: &Episode, step: Step) {
        let faults = self.best.faults_that_happened();
        self.step = match step {
            Step::Drop { count } => Step::Drop { count: if faults > FEW_FAULTS { count.min(faults / 2) } else { 1 } },
            step => step,
        };
        (self.round, self.given, self.heard) = (self.round + 1, 0, 0);
        loop {
            self.edits = match self.step {
                Step::Drop { count } => self.drops(count),
                Step::Shorten { span, too_short_ns } => self.shortenings(span, too_short_ns),
                Step::Done => Vec::new(),
            };
            if self.tries(base) > 0 || self.is_done() {
                return;
            }
            self.step = self.step_after();
        }
    }

    /// What follows a round in which no edit failed the same way.
    fn step_after(&self) -> Step {
        match self.step {
            Step::Drop { count: count @ 2.. } => Step::Drop { count: count / 2 },
            Step::Drop { .. } if self.shortened => Step::Done,
            Step::Drop { .. } => Step::Shorten { span: 0, too_short_ns: 0 },
            Step::Shorten { span, too_short_ns } => match self.length_to_try(span, too_short_ns) {
                Some(too_short_ns) => Step::Shorten { span, too_short_ns },
                None if span + 1 < self.best.plan.spans.len() => Step::Shorten { span: span + 1, too_short_ns: 0 },
                None if self.shortened => Step::Drop { count: 1 },
                None => Step::Done,
            },
            Step::Done => Step::Done,
        }
    }

    /// Faults that came after the end go first. Then later ones go before earlier ones, since less changes.
    fn drops(&self, count: usize) -> Vec<Vec<Span>> {
        let all = &self.best.plan.spans;
        let spans = &all[..self.best.faults_that_happened()];
        let without = |first: usize| [&spans[..first], &spans[spans.len().min(first + count)..]].concat();
        let trimmed = (spans.len() < all.len()).then(|| spans.to_vec());
        trimmed.into_iter().chain((0..spans.len()).step_by(count).rev().map(without)).collect()
    }

    /// Later faults may depend on the time, or on what the undoing sets off. So they stay, or move up with it.
    fn shortenings(&self, span: usize, too_short_ns: u64) -> Vec<Vec<Span>> {
        let Some(length_ns) = self.length_to_try(span, too_short_ns) else { return Vec::new() };
        let mut alone = self.best.plan.spans.clone();
        let (old_ns, new_ns) = (alone[span].end_ns(), alone[span].start.at_ns + length_ns);
        alone[span].end.iter_mut().for_each(|end| end.at_ns = new_ns);
        let mut together = alone.clone();
        let faults = together.iter_mut().flat_map(|span| std::iter::once(&mut span.start).chain(&mut span.end));
        faults.filter(|fault| fault.at_ns >= old_ns).for_each(|fault| fault.at_ns -= old_ns - new_ns);
        together.sort_by_key(|span| span.start.at_ns);
        vec![alone, together]
    }

    /// The next length to try for a fault, unless it is short enough.
    fn length_to_try(&self, span: usize, too_short_ns: u64) -> Option<u64> {
        let span = self.best.plan.spans.get(span)?;
        let length_ns = span.end_ns().min(self.best.end_ns).saturating_sub(span.start.at_ns);
        if length_ns <= too_short_ns + (length_ns / PRECISION).max(2 * SHORTEST_NS) {
            return None;
        }
        // Many faults need not last at all. Otherwise the right length may be of any size, so halve the ratio.
        let middle_ns = (u128::from(too_short_ns) * u128::from(length_ns)).isqrt() as u64;
        Some(middle_ns.next_multiple_of(MILLISECOND_NS).max(too_short_ns + SHORTEST_NS))
    }
}
