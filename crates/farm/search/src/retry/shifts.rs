//! A trial's faults at other times in its run and at greater lengths, for a bug that has moved while no line has, or is only half mended.
//!
//! A correct program may fail under faults at times that no sweep allows. So such a failure is only known to be the bug if the
//! old programs pass the same plan.

use super::margins::Margin;
use crate::{
    edits,
    explore::Rules,
    run::{Ancestor, Plan, Run, pair},
};
use itertools::Itertools;
use lockstep_api::FailureKind;
use lockstep_episode::{Episode, Span, Sweep, SweepAction};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// A retry tries at least so many times, and each of its trials so many.
const OF_A_RETRY: u32 = 32;
const OF_A_TRIAL: u32 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Shift {
    pub plan: Plan,
    pub follow: Option<Ancestor>,
    /// A search of the new episode could have drawn it, or it is no harsher than that episode's own faults.
    pub is_allowed: bool,
    /// Nothing says whether faults may come so early, or so late.
    pub margin: Option<Margin>,
    /// The new programs have failed with it, and now the old ones get it.
    pub failed: Option<(Run, FailureKind)>,
}

/// A plan in which some faults began at one time, and now begin and end at others.
struct Moved {
    plan: Plan,
    old_ns: u64,
    new_ns: u64,
    end_ns: u64,
}

/// What the new episode says of when faults may come.
#[derive(Default, Serialize, Deserialize)]
pub struct Times {
    fork_at_ns: Option<u64>,
    sweeps: Vec<Sweep>,
    /// Its own faults, and those of the branch that the failure came from.
    #[serde(default)]
    written: Vec<Span>,
}

impl Times {
    pub fn of(episode: &Episode, failed: &Episode) -> Self {
        let branches = episode.branches.iter().filter(|it| failed.as_branch.iter().any(|fork| fork.name == it.name));
        let faults = episode.faults.iter().chain(branches.flat_map(|branch| &branch.faults));
        Self {
            fork_at_ns: episode.fork_at_ns.or(episode.after_setup.then_some(0)),
            sweeps: crate::explore::sweeps(episode),
            written: pair(faults.cloned().sorted_by_key(|fault| fault.at_ns).as_slice(), episode.latency_ns),
        }
    }

    /// Each sweep, with the times that a search would use in a run of this length.
    fn windows_ns(&self, episode: &Episode, end_ns: u64) -> Vec<(&Sweep, [u64; 2])> {
        let episode = Episode { fork_at_ns: self.fork_at_ns, ..episode.clone() };
        let window = |sweep: &Sweep| {
            let mut rules = Rules::new(sweep.clone(), &episode);
            rules.hear_of_calm_run(end_ns);
            [rules.start_ns() + sweep.gap_ns()[0], rules.bounds().until_ns.unwrap_or(end_ns)]
        };
        self.sweeps.iter().filter(|sweep| !sweep.actions.is_empty()).map(|sweep| (sweep, window(sweep))).collect()
    }

    /// The shifts of the `nth` of at least so many trials, from a run of `episode` that had all its faults.
    pub fn shifts(&self, episode: &Episode, run: &Run, nth: u32, trials: u32) -> Vec<Shift> {
        let (spans, count) = (&run.plan.spans, OF_A_RETRY.div_ceil(trials).max(OF_A_TRIAL));
        let turns = |part: u32| nth * count / part..(nth + 1) * count / part;
        let (from_ns, windows_ns) = (self.fork_at_ns.unwrap_or(0), self.windows_ns(episode, run.end_ns));
        // The last quarter may be left to the driver's checks.
        let quiet_ns = run.end_ns - run.end_ns.saturating_sub(from_ns) / 4;
        let reaches_ns = windows_ns.iter().map(|(_, window)| window[1]).filter(|_| has_drawn(&run.plan));
        let until_ns = reaches_ns.fold(quiet_ns, u64::max).min(run.end_ns);
        // The later faults alone move only from a moment at which none is in force, and never nearer to the earlier ones.
        let is_calm = |first: &usize| spans[..*first].iter().all(|span| span.end_ns() < spans[*first].start.at_ns);
        let firsts = Vec::from_iter((0..spans.len()).filter(is_calm));
        let delayed = |firsts: &[usize], ends_ns, turn: u32| {
            let first = firsts[(turn as usize).checked_rem(firsts.len())?];
            shift(&run.plan, first, spans[first].start.at_ns, ends_ns, turn / firsts.len() as u32)
        };
        let whole = turns(1).filter_map(|turn| shift(&run.plan, 0, from_ns, [0, until_ns], turn));
        let later = turns(2).filter_map(|turn| delayed(firsts.get(1..)?, [0, until_ns], turn));
        let says_when = |(sweep, [_, until_ns]): &(&Sweep, [u64; 2])| {
            Rules::says_when(sweep) && spans.iter().all(|span| span.start.at_ns <= *until_ns)
        };
        let last = turns(3).filter(|_| !windows_ns.iter().any(says_when));
        let last = last.filter_map(|turn| delayed(&firsts, [until_ns, run.end_ns], turn));
        let judged = |Moved { plan, old_ns, new_ns, end_ns }| Shift {
            is_allowed: windows_ns.iter().any(|(_, window_ns)| could_be_drawn(&plan, *window_ns)),
            margin: match end_ns >= until_ns {
                true => Some(Margin::Last { depth_ns: run.end_ns - end_ns }),
                false => (self.fork_at_ns.is_none() && new_ns < old_ns).then_some(Margin::First { depth_ns: new_ns }),
            },
            plan,
            follow: run.follow_until(old_ns.min(new_ns)),
            failed: None,
        };
        let longer = turns(2).filter_map(|turn| {
            let plan = self.lengthened(&run.plan, &windows_ns, episode.latency_ns, turn)?;
            let follow = run.follow_until(extent_ns(&plan, 0)?[0]);
            Some(Shift { plan, follow, is_allowed: true, margin: None, failed: None })
        });
        last.chain(whole).chain(later).map(judged).chain(longer).collect()
    }

    /// A plan with faults that last longer, as far as a sweep allows or the episode's own faults do.
    fn lengthened(&self, plan: &Plan, windows_ns: &[(&Sweep, [u64; 2])], latency_ns: u64, turn: u32) -> Option<Plan> {
        if !has_drawn(plan) {
            let written =
                |span: &Span| Vec::from_iter(self.written.iter().filter(|it| it.start.action == span.start.action));
            let longer = lengthen(plan, |span| written(span).into_iter().map(length_ns).max().unwrap_or(0), turn)?;
            let last_ns = self.written.iter().map(Span::end_ns).max();
            return (Some(extent_ns(&longer, 0)?[1]) <= last_ns).then_some(longer);
        }
        windows_ns.iter().sorted_by_key(|(sweep, _)| Reverse(sweep.lasting_ns[1])).find_map(|&(sweep, window_ns)| {
            let draws = |span: &Span| {
                SweepAction::of(&span.start.action, latency_ns).is_some_and(|(kind, members)| {
                    sweep.actions.contains(&kind) && members.iter().all(|it| sweep.members.contains(it))
                })
            };
            let longer = lengthen(plan, |span| if draws(span) { sweep.lasting_ns[1] } else { 0 }, turn)?;
            let [start_ns, end_ns] = extent_ns(&longer, 0)?;
            let fitted = moved(&longer, 0, start_ns, start_ns.checked_sub(end_ns.saturating_sub(window_ns[1]))?);
            could_be_drawn(&fitted, window_ns).then_some(fitted)
        })
    }
}

fn could_be_drawn(plan: &Plan, [from_ns, until_ns]: [u64; 2]) -> bool {
    let (drawn, written): (Vec<_>, Vec<_>) = plan.spans.iter().partition(|span| span.start.drawn);
    let is_apart =
        |span: &Span| written.iter().all(|it| it.end_ns() < span.start.at_ns || span.end_ns() < it.start.at_ns);
    !drawn.is_empty() && drawn.iter().all(|it| from_ns <= it.start.at_ns && it.end_ns() <= until_ns && is_apart(it))
}

/// Beside drawn faults, the file's own stay as they are.
fn has_drawn(plan: &Plan) -> bool {
    plan.spans.iter().any(|span| span.start.drawn)
}

fn length_ns(span: &Span) -> u64 {
    span.end_ns() - span.start.at_ns
}

/// When the faults that may move, from the `first` on, begin and are over.
fn extent_ns(plan: &Plan, first: usize) -> Option<[u64; 2]> {
    let drawn = has_drawn(plan);
    let spans = plan.spans[first..].iter().filter(|span| span.start.drawn == drawn);
    Some([spans.clone().map(|span| span.start.at_ns).min()?, spans.map(Span::end_ns).max()?])
}

/// A part of a time. Each turn after the zeroth halves one of the longest gaps that those before it left.
fn part_ns(whole_ns: u64, turn: u32) -> u64 {
    ((u128::from(whole_ns) * u128::from(turn.reverse_bits())) >> u32::BITS) as u64
}

/// Moves the faults from the `first` on, so that they begin no sooner than `from_ns` and are over between two times.
fn shift(plan: &Plan, first: usize, from_ns: u64, [soonest_ns, latest_ns]: [u64; 2], turn: u32) -> Option<Moved> {
    let [old_ns, end_ns] = extent_ns(plan, first)?;
    let length_ns = end_ns - old_ns;
    let from_ns = from_ns.max(soonest_ns.saturating_sub(length_ns));
    let new_ns = from_ns + part_ns(latest_ns.checked_sub(length_ns + from_ns + 1)?, turn + 1);
    Some(Moved { plan: moved(plan, first, old_ns, new_ns), old_ns, new_ns, end_ns: new_ns + length_ns })
}

/// Has what the faults from the `first` on do from one time on happen from another, with their forks.
fn moved(plan: &Plan, first: usize, old_ns: u64, new_ns: u64) -> Plan {
    let (mut plan, drawn) = (plan.clone(), has_drawn(plan));
    let spans = Vec::from_iter(plan.spans[first..].iter_mut().filter(|span| span.start.drawn == drawn));
    let is_moved = |at_ns| at_ns >= old_ns && spans.iter().any(|span| span.start.at_ns == at_ns);
    plan.forks
        .iter_mut()
        .filter(|fork| is_moved(fork.at_ns))
        .for_each(|fork| fork.at_ns = fork.at_ns - old_ns + new_ns);
    spans.into_iter().for_each(|span| edits::shift(std::slice::from_mut(span), old_ns, new_ns));
    plan.forks.sort_by_key(|fork| fork.at_ns);
    plan.spans.sort_by_key(|span| span.start.at_ns);
    plan
}

/// Has all faults last longer, or one of them, by turns. What came after each keeps its distance.
///
/// A shrink leaves them just long enough for the old programs, so a slightly longer time-out would pass for a fix.
fn lengthen(plan: &Plan, longest_ns: impl Fn(&Span) -> u64, turn: u32) -> Option<Plan> {
    let drawn = has_drawn(plan);
    let movable = |plan: &Plan| Vec::from_iter(plan.spans.iter().filter(|it| it.start.drawn == drawn).cloned());
    let before = movable(plan);
    let short = Vec::from_iter(before.iter().positions(|span| (1..longest_ns(span)).contains(&length_ns(span))));
    let choices = Vec::from_iter([&short[..]].into_iter().chain(short.chunks(1)).dedup());
    let (chosen, turn) = (choices[turn as usize % choices.len()], turn / choices.len() as u32);
    let longer = chosen.iter().fold(plan.clone(), |longer, &nth| {
        let (most_ns, span) = (longest_ns(&before[nth]), &movable(&longer)[nth]);
        let wanted_ns = most_ns - part_ns(most_ns - length_ns(&before[nth]), turn);
        moved(&longer, 0, span.end_ns(), span.end_ns().max(span.start.at_ns + wanted_ns))
    });
    // One that was in force meanwhile has grown too.
    let fits = |(old, new): (&Span, &Span)| length_ns(new) <= longest_ns(old).max(length_ns(old));
    (!chosen.is_empty() && before.iter().zip(&movable(&longer)).all(fits)).then_some(longer)
}
