//! Shrinking one failure: dropping faults, and then shortening those that are left.
//!
//! It goes in rounds. A round tries some edits of the best run so far, a few times each, and ends as soon as one of them
//! fails the same way. Each try follows the best run's recording up to its first edit.

mod bounds;
mod cues;

pub use bounds::Bounds;

use crate::{
    edits, failure,
    run::{Job, Plan, Run, could_not_follow, is_lost},
};
use cues::Cue;
use lockstep_api::FailureKind;
use lockstep_episode::{Action, Computing, Episode, Span};
use lockstep_record::Record;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

const MILLISECOND_NS: u64 = 1_000_000;
/// No fault is made shorter than this.
const SHORTEST_NS: u64 = MILLISECOND_NS;
/// A fault is short enough once it is known to within this share.
const PRECISION: u64 = 8;
/// With more faults than this, several are dropped at once.
const FEW_FAULTS: usize = 6;
/// Computing is measured afresh after an edit, so an edit may pass once and fail the next time.
const TRIES: usize = 3;
/// About what it takes to find how long a fault must last.
const TRIES_TO_SHORTEN: usize = 6;

#[derive(Serialize, Deserialize)]
pub struct Shrinker {
    best: Failed,
    step: Step,
    round: u32,
    #[serde(default)]
    bounds: Bounds,
    /// This round's tries that are yet to be given out. A restart begins the round again, so no try is stored.
    #[serde(skip)]
    waiting: VecDeque<Edit>,
    #[serde(skip)]
    under_way: BTreeMap<usize, Try>,
    given: usize,
    /// A fault has been shortened since all drops were last tried.
    shortened: bool,
}

/// A run that failed.
#[derive(Serialize, Deserialize)]
pub struct Failed {
    pub run: Run,
    pub failure: FailureKind,
    /// For each of its faults.
    cues: Vec<Option<Cue>>,
}

/// The faults to try. If it has cues for them and they miss one, it is tried again.
struct Try {
    spans: Vec<Span>,
    cues: Vec<Option<Cue>>,
    /// How often the farm has lost it. That says nothing of the faults, so it is tried again.
    losses: usize,
}

/// A try that waits. A round may have three drops for each fault, so those are spelled out only when their turn comes.
enum Edit {
    Drop { first: usize, count: usize, follows_cues: bool },
    Whole(Try),
}

/// Names a try: its round, and its position in that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket(u32, usize);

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

impl Failed {
    pub fn new(run: Run, failure: FailureKind, record: &Record) -> Self {
        Self { cues: run.plan.spans.iter().map(|span| Cue::of(span, record)).collect(), run, failure }
    }
}

impl Shrinker {
    pub fn new(base: &Episode, best: Failed, bounds: Bounds) -> Self {
        let (round, waiting, under_way, given, shortened) = Default::default();
        let mut new = Self { best, step: Step::Done, round, bounds, waiting, under_way, given, shortened };
        new.begin(base, Step::Drop { count: usize::MAX });
        new
    }

    pub fn bounds(&self) -> &Bounds {
        &self.bounds
    }

    pub fn best(&self) -> &Failed {
        &self.best
    }

    pub fn is_done(&self) -> bool {
        self.step == Step::Done
    }

    /// An estimate of the tries that have yet to end, if no more faults can go.
    pub fn tries_left(&self) -> usize {
        let (faults, of_round) = (self.best.run.faults_that_happened(), self.waiting.len() + self.under_way.len());
        let shortenings = |first| (first..faults).filter(|span| self.length_to_try(*span, 0).is_some()).count();
        let later = match self.step {
            Step::Drop { count: 1 } if self.shortened => 0,
            Step::Drop { count } => shortenings(0) * TRIES_TO_SHORTEN + faults * TRIES * count.min(2),
            Step::Shorten { span, .. } => shortenings(span) * TRIES_TO_SHORTEN + faults * TRIES,
            Step::Done => 0,
        };
        of_round + later
    }

    /// A try, unless all of this round's are under way.
    pub fn next(&mut self, base: &Episode) -> Option<(Ticket, Job, Plan)> {
        let next = self.waiting.pop_front().map(|edit| self.spell_out(base, edit))?;
        let (best, ticket) = (&self.best.run, Ticket(self.round, self.given));
        let plan = best.plan.sibling(next.spans.clone(), best.plan.forks.clone());
        self.under_way.insert(self.given, next);
        self.given += 1;
        let (before, episode) = (Span::flatten(&best.plan.spans), plan.alone(base));
        let same = before.iter().zip(&episode.faults).take_while(|(one, other)| one == other).count();
        let edited_ns = [&before, &episode.faults].iter().filter_map(|faults| Some(faults.get(same)?.at_ns)).min();
        Some((ticket, Job { episode, follow: best.follow_until(edited_ns.unwrap_or(0)) }, plan))
    }

    /// Whether a try is of a round that is over.
    pub fn is_past(&self, Ticket(round, _): Ticket) -> bool {
        round != self.round
    }

    /// Hears how a try ended, and says whether it is now the best.
    pub fn hear(&mut self, base: &Episode, Ticket(round, nth): Ticket, run: Run, record: &Record) -> bool {
        let tried = (round == self.round).then(|| self.under_way.remove(&nth)).flatten();
        let failure = failure::all(record).into_iter().find(|own| failure::same(base, own, &self.best.failure));
        let failure = failure.filter(|_| run.replayable || !self.best.run.replayable);
        match (failure.map(|failure| Failed::new(run, failure, record)), tried) {
            (Some(failed), Some(_)) => {
                self.shortened |= matches!(self.step, Step::Shorten { .. });
                self.best = failed;
                self.begin(base, self.step);
                return true;
            }
            (Some(failed), None) => return self.offer(base, failed),
            (None, None) => {}
            (None, Some(_)) if could_not_follow(record) && self.best.run.replayable => {
                self.best.run.replayable = false;
                self.begin(base, self.step);
            }
            (None, Some(tried)) if is_lost(record) && tried.losses < TRIES => {
                self.waiting.push_front(Edit::Whole(Try { losses: tried.losses + 1, ..tried }));
            }
            (None, Some(mut again)) => {
                let before = again.spans.clone();
                let moved = cues::follow(base, &self.bounds, &mut again.spans, &mut again.cues, record).is_some()
                    && !edits::is_harsher(&before, &again.spans, base.latency_ns);
                if moved && self.bounds.allow(base, &self.best.run.plan.spans, &again.spans) {
                    self.waiting.push_front(Edit::Whole(again));
                }
                if self.waiting.is_empty() && self.under_way.is_empty() {
                    self.begin(base, self.step_after());
                }
            }
        }
        false
    }

    /// Starts again from another run that failed alike, if it had fewer faults. Says whether it did.
    ///
    /// A run that replays is better than any that does not.
    pub fn offer(&mut self, base: &Episode, failed: Failed) -> bool {
        let size = |run: &Run| (!run.replayable, run.faults_that_happened());
        let smaller = size(&failed.run) < size(&self.best.run);
        if smaller {
            (self.best, self.shortened) = (failed, false);
            self.begin(base, Step::Drop { count: usize::MAX });
        }
        smaller
    }

    /// Goes on from another run of the best one's faults.
    pub fn replace(&mut self, base: &Episode, failed: Failed) {
        self.best = failed;
        self.restart(base);
    }

    /// The tries that are under way will never be heard of.
    pub fn restart(&mut self, base: &Episode) {
        self.begin(base, self.step);
    }

    /// Starts a round at this step, or at the first after it that has anything to try.
    fn begin(&mut self, base: &Episode, step: Step) {
        let faults = self.best.run.faults_that_happened();
        self.step = match step {
            Step::Drop { count } => Step::Drop { count: if faults > FEW_FAULTS { count.min(faults / 2) } else { 1 } },
            step => step,
        };
        (self.round, self.given, self.under_way) = (self.round + 1, 0, BTreeMap::new());
        let repeats = base.computing == Computing::Free && self.best.run.replayable;
        loop {
            self.waiting = match self.step {
                Step::Drop { count } => self.drops(base, count, if count == 1 && !repeats { TRIES } else { 1 }),
                Step::Shorten { span, too_short_ns } => self.shortenings(base, span, too_short_ns),
                Step::Done => VecDeque::new(),
            };
            if !self.waiting.is_empty() || self.is_done() {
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
                None if span + 1 < self.best.run.plan.spans.len() => Step::Shorten { span: span + 1, too_short_ns: 0 },
                None if self.shortened => Step::Drop { count: 1 },
                None => Step::Done,
            },
            Step::Done => Step::Done,
        }
    }

    /// Faults that came after the end go first. Then later ones go before earlier ones, since less changes.
    fn drops(&self, base: &Episode, count: usize, times: usize) -> VecDeque<Edit> {
        let (all, happened) = (&self.best.run.plan.spans, self.best.run.faults_that_happened());
        let has_loose = |spans: &[Span]| spans.iter().any(|span| !self.bounds.fixes(span));
        let trimmed = has_loose(&all[happened..]).then_some(happened);
        let firsts =
            (0..happened).step_by(count).rev().filter(|first| has_loose(&all[*first..happened.min(first + count)]));
        let firsts = trimmed.into_iter().chain(firsts);
        let drops = |time| firsts.clone().map(move |first| Edit::Drop { first, count, follows_cues: time == 0 });
        let unfrozen = (0..happened).filter(|_| count == 1).filter_map(|nth| self.without_freeze(base, nth));
        (0..times).flat_map(drops).chain(unfrozen).collect()
    }

    /// A freeze may only hold its member in the state that the next fault needs. That fault then comes as much sooner.
    fn without_freeze(&self, base: &Episode, nth: usize) -> Option<Edit> {
        let best = &self.best.run.plan.spans;
        let (Span { start, end, .. }, next) = (&best[nth], &best.get(nth + 1)?.start);
        let (Action::Freeze { .. }, Some(end)) = (&start.action, end) else { return None };
        let (_, kept) = edits::keep(best, base.latency_ns, |other| other != nth);
        let mut spans = kept.clone();
        edits::shift(&mut spans, end.at_ns, start.at_ns);
        let fits = next.possible_members() == start.possible_members()
            && end.at_ns <= next.at_ns
            && self.bounds.allow(base, best, &spans)
            && !edits::is_harsher(&kept, &spans, base.latency_ns);
        fits.then_some(Edit::Whole(Try { spans, cues: Vec::new(), losses: 0 }))
    }

    fn spell_out(&self, base: &Episode, edit: Edit) -> Try {
        match edit {
            Edit::Whole(whole) => whole,
            Edit::Drop { first, count, follows_cues } => {
                let (best, happened) = (&self.best.run.plan.spans, self.best.run.faults_that_happened());
                let stays =
                    |nth| nth < first || (first + count..happened).contains(&nth) || self.bounds.fixes(&best[nth]);
                let (kept, spans) = edits::keep(best, base.latency_ns, stays);
                let cues = kept.into_iter().filter(|_| follows_cues).map(|nth| self.best.cues[nth]).collect();
                Try { spans, cues, losses: 0 }
            }
        }
    }

    /// Later faults may depend on the time, or on what the recovery action sets off. So they stay, or move up with it.
    fn shortenings(&self, base: &Episode, span: usize, too_short_ns: u64) -> VecDeque<Edit> {
        let Some(length_ns) = self.length_to_try(span, too_short_ns) else { return VecDeque::new() };
        let best = &self.best.run.plan.spans;
        let (old_ns, new_ns) = (best[span].end_ns(), best[span].start.at_ns + length_ns);
        let mut alone = best.clone();
        edits::shorten(&mut alone[span], new_ns, base.latency_ns);
        let mut together = alone.clone();
        edits::shift(&mut together, old_ns, new_ns);
        // That takes from the time in which the cluster got over an earlier fault, so then they move only with their cues.
        let is_between = together != alone && best.iter().any(|other| other.end_ns() < old_ns);
        let mut tries = if is_between { vec![alone] } else { vec![together, alone] };
        tries.dedup();
        tries.retain(|spans| {
            let is_in_order = spans.is_sorted_by_key(|span| span.start.at_ns);
            is_in_order && self.bounds.allow(base, best, spans) && !edits::is_harsher(best, spans, base.latency_ns)
        });
        let cues = if is_between { &self.best.cues[..] } else { &[] };
        tries.into_iter().map(|spans| Edit::Whole(Try { spans, cues: cues.to_vec(), losses: 0 })).collect()
    }

    /// The next length to try for a fault, unless it is short enough.
    fn length_to_try(&self, span: usize, too_short_ns: u64) -> Option<u64> {
        let span = self.best.run.plan.spans.get(span).filter(|span| !self.bounds.fixes(span))?;
        let length_ns = span.end_ns().min(self.best.run.end_ns).saturating_sub(span.start.at_ns);
        if length_ns <= too_short_ns + (length_ns / PRECISION).max(2 * SHORTEST_NS) {
            return None;
        }
        // Many faults need not last at all. Otherwise the right length may be of any size, so halve the ratio.
        let middle_ns = (u128::from(too_short_ns) * u128::from(length_ns)).isqrt() as u64;
        Some(middle_ns.next_multiple_of(MILLISECOND_NS).max(too_short_ns + SHORTEST_NS))
    }
}
