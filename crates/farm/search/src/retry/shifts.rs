//! A trial's faults at other times in its run and at other lengths and sizes, for a bug that has moved while no line
//! has, or is only half fixed.
//!
//! A correct program may fail under faults at times that no sweep allows. So such a failure is only known to be the bug if the
//! old programs pass the same plan.

use super::{bursts, margins::Margin};
use crate::{
    edits,
    explore::Rules,
    run::{Ancestor, Plan, Run},
};
use itertools::Itertools;
use lockstep_api::FailureKind;
use lockstep_episode::{Action, Episode, Fault, Span, Sweep, SweepAction};
use lockstep_record::Record;
use oorandom::Rand64;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A retry tries at least so many times, and each of its trials so many.
const OF_A_RETRY: u32 = 32;
const OF_A_TRIAL: u32 = 2;
/// So many trials look for bursts of work, and each tries so many of them.
const SURVEYS: u32 = 4;
const BURSTS_OF_A_SURVEY: usize = 2;
/// A fault of a link is drawn with its other end, which must come out as it was.
const MOST_DRAWS: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct Shift {
    pub plan: Plan,
    pub follow: Option<Ancestor>,
    /// A search of the new episode could have generated it, or it is the failure's whole plan.
    pub is_allowed: bool,
    /// Nothing says whether faults may come so early, or so late.
    pub margin: Option<Margin>,
    /// The new programs have failed with it, and now the old ones get it.
    pub failed: Option<(Run, FailureKind)>,
    /// It lacks the faults of that run, and only shows when members work.
    #[serde(default)]
    pub surveys: Option<Run>,
    /// It is the failure's whole plan, so every failure counts.
    #[serde(default)]
    pub is_whole: bool,
}

impl Shift {
    /// An allowed plan, which follows a run until their faults that may move begin, or until they differ.
    fn of(plan: Plan, run: &Run) -> Self {
        let starts_ns = [&plan, &run.plan].into_iter().filter_map(start_ns);
        let follow = run.follow_until(starts_ns.fold(plan.same_until_ns(&run.plan).min(run.end_ns), u64::min));
        Self { plan, follow, is_allowed: true, margin: None, failed: None, surveys: None, is_whole: false }
    }

    pub fn whole(plan: Plan, run: &Run) -> Self {
        Self { is_whole: true, ..Self::of(plan, run) }
    }

    /// Has it follow a run with no faults, if it is the same as that for longer. Shifts to later times then share their way there.
    pub fn following_further(self, calm: Option<&Run>) -> Self {
        let until_ns = |follow: Option<Ancestor>| follow.map(|ancestor| ancestor.until_ns);
        let other = calm.filter(|_| !self.is_whole && self.surveys.is_none()).and_then(|calm| {
            calm.follow_until(Some(self.plan.same_until_ns(&calm.plan)).filter(|at_ns| *at_ns < calm.end_ns)?)
        });
        if until_ns(other) > until_ns(self.follow) { Self { follow: other, ..self } } else { self }
    }

    /// With those that come of it.
    pub fn about_how_many_runs(&self) -> usize {
        1 + if self.surveys.is_some() { 2 * BURSTS_OF_A_SURVEY } else { 0 }
    }
}

/// The turns of the shifts that the shares before the `nth` have, if at least so many trials get one.
fn turns_before(nth: u32, trials: u32) -> u32 {
    (OF_A_RETRY.div_ceil(trials) * nth.min(trials)).max(OF_A_TRIAL * nth)
}

/// The runs that these shares will take. A turn has a shift of all faults, and half as many again of each other kind.
pub fn about_how_many(shares: Range<u32>, trials: u32) -> u32 {
    let turns = turns_before(shares.end, trials).saturating_sub(turns_before(shares.start, trials));
    let surveys = shares.clone().filter(|nth| *nth < SURVEYS).count() * (1 + 2 * BURSTS_OF_A_SURVEY);
    2 * turns + (shares.len() + surveys) as u32
}

/// A run without the faults that may move, if the `nth` trial is to make one.
pub fn survey(run: &Run, nth: u32) -> Option<Shift> {
    let [first_ns, _] = extent_ns(&run.plan, 0).filter(|_| nth < SURVEYS)?;
    let (mut plan, drawn) = (run.plan.clone(), has_drawn(&run.plan));
    plan.spans.retain(|span| span.start.drawn != drawn);
    plan.forks.iter_mut().filter(|fork| fork.at_ns >= first_ns).for_each(|fork| fork.after_faults = 0);
    Some(Shift { surveys: Some(run.clone()), ..Shift::of(plan, run) })
}

/// A plan without the signals of a sweep's `finish`. Faults that moved past those would meet the driver's checks.
pub fn unfinished(plan: &Plan) -> Plan {
    let spans = plan.spans.iter().filter(|span| !(span.start.is_finish() && has_drawn(plan)));
    Plan { spans: spans.cloned().collect(), ..plan.clone() }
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
}

/// The earliest time at which one of the sweeps could generate a fault, if any could generate it.
pub fn earliest_ns(sweeps: &[Sweep], fork_at_ns: u64, span: &Span, episode: &Episode) -> Option<u64> {
    let own = sweeps.iter().filter(|sweep| kind_in(sweep, span, episode).is_some());
    own.map(|sweep| fork_at_ns + sweep.gap_ns()[0]).min()
}

impl Times {
    pub fn of(episode: &Episode) -> Self {
        let fork_at_ns = episode.fork_at_ns.or(episode.after_setup.then_some(0));
        Self { fork_at_ns, sweeps: crate::explore::sweeps(episode) }
    }

    /// A run as its shifts see it. Without its `finish` it lasts as long as a `calm` one, and at least as its sweeps reach.
    pub fn unfinished_run(&self, run: &Run, calm: Option<&Run>) -> Run {
        let plan = unfinished(&run.plan);
        let reaches_ns = self.sweeps.iter().map(|sweep| self.fork_at_ns.unwrap_or(0) + sweep.reach_ns());
        let end_ns = calm.map(|calm| calm.end_ns).or(reaches_ns.max()).filter(|_| plan.spans != run.plan.spans);
        Run { plan, end_ns: run.end_ns.max(end_ns.unwrap_or(0)), ..run.clone() }
    }

    /// No shift has a plan's faults begin before this time.
    fn soonest_ns(&self, episode: &Episode, plan: &Plan) -> u64 {
        let (fork_at_ns, first) = (self.fork_at_ns.unwrap_or(0), plan.spans.iter().find(|span| span.start.drawn));
        first.and_then(|span| earliest_ns(&self.sweeps, fork_at_ns, span, episode)).unwrap_or(fork_at_ns)
    }

    /// The earliest and the latest time at which a run's faults may begin, if it has any.
    pub fn range_ns(&self, episode: &Episode, run: &Run) -> Option<[u64; 2]> {
        let ([start_ns, end_ns], windows_ns) = (extent_ns(&run.plan, 0)?, self.windows_ns(episode, run.end_ns));
        Some([self.soonest_ns(episode, &run.plan), self.until_ns(run, &windows_ns).saturating_sub(end_ns - start_ns)])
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

    /// When faults are surely over. A run's last quarter may be left to the driver's checks.
    fn until_ns(&self, run: &Run, windows_ns: &[(&Sweep, [u64; 2])]) -> u64 {
        let quiet_ns = run.end_ns - run.end_ns.saturating_sub(self.fork_at_ns.unwrap_or(0)) / 4;
        let reaches_ns = windows_ns.iter().map(|(_, window)| window[1]).filter(|_| has_drawn(&run.plan));
        reaches_ns.fold(quiet_ns, u64::max).min(run.end_ns)
    }

    fn judged(&self, episode: &Episode, run: &Run, Moved { plan, old_ns, new_ns, end_ns }: Moved) -> Shift {
        let windows_ns = self.windows_ns(episode, run.end_ns);
        Shift {
            is_allowed: windows_ns.iter().any(|rules| could_be_drawn(&plan, rules, episode)),
            margin: match end_ns >= self.until_ns(run, &windows_ns) {
                true => Some(Margin::Last { depth_ns: run.end_ns.saturating_sub(end_ns) }),
                false => (self.fork_at_ns.is_none() && new_ns < old_ns).then_some(Margin::First { depth_ns: new_ns }),
            },
            ..Shift::of(plan, run)
        }
    }

    /// The `nth` trial's shifts of a run's faults to where the first one's members were busiest in its [`survey`].
    pub fn at_bursts(&self, episode: &Episode, run: &Run, survey: &Record, nth: u32) -> Vec<Shift> {
        let first = run.plan.spans.iter().find(|span| span.start.drawn == has_drawn(&run.plan));
        let Some((first, [old_ns, end_ns])) = first.zip(extent_ns(&run.plan, 0)) else { return Vec::new() };
        let until_ns = self.until_ns(run, &self.windows_ns(episode, run.end_ns));
        let (length_ns, setup_ns) = (end_ns - old_ns, survey.setup_ns.filter(|_| episode.after_setup).unwrap_or(0));
        // A boot is busier than all else, and no other shift comes so near to it.
        let boot_ns = if self.fork_at_ns.is_some() { 0 } else { until_ns / u64::from(OF_A_RETRY) };
        let from_ns = self.soonest_ns(episode, &run.plan).max(boot_ns);
        let within_ns = setup_ns + from_ns..setup_ns + until_ns.saturating_sub(length_ns);
        let members = first.start.members();
        let bursts = bursts::times_ns(&survey.timeline, &members, &within_ns);
        let to =
            |new_ns| Moved { plan: moved(&run.plan, 0, old_ns, new_ns), old_ns, new_ns, end_ns: new_ns + length_ns };
        let own = bursts.skip(nth as usize * BURSTS_OF_A_SURVEY).take(BURSTS_OF_A_SURVEY);
        own.flatten().map(|at_ns| self.judged(episode, run, to(at_ns - setup_ns))).collect()
    }

    /// The shifts of the `nth` of at least so many trials, from a run of `episode` that had all its faults.
    pub fn shifts(&self, episode: &Episode, run: &Run, whole: Option<&Plan>, nth: u32, trials: u32) -> Vec<Shift> {
        let spans = &run.plan.spans;
        let turns = |part: u32| turns_before(nth, trials) / part..turns_before(nth + 1, trials) / part;
        let (from_ns, windows_ns) = (self.soonest_ns(episode, &run.plan), self.windows_ns(episode, run.end_ns));
        let until_ns = self.until_ns(run, &windows_ns);
        // The later faults alone move only from a moment at which none is in force, and never nearer to the earlier ones.
        let is_calm = |first: &usize| spans[..*first].iter().all(|span| span.end_ns() < spans[*first].start.at_ns);
        let firsts = Vec::from_iter((0..spans.len()).filter(is_calm));
        let delayed = |firsts: &[usize], ends_ns, turn: u32| {
            let first = firsts[(turn as usize).checked_rem(firsts.len())?];
            shift(&run.plan, first, spans[first].start.at_ns, ends_ns, turn / firsts.len() as u32)
        };
        let all = turns(1).filter_map(|turn| shift(&run.plan, 0, from_ns, [0, until_ns], turn));
        let later = turns(2).filter_map(|turn| delayed(firsts.get(1..)?, [0, until_ns], turn));
        let says_when = |(sweep, [_, until_ns]): &(&Sweep, [u64; 2])| {
            Rules::says_when(sweep) && spans.iter().all(|span| span.start.at_ns <= *until_ns)
        };
        // Only a survival nearer to the end tells a bug from a last check, so even the shortest retry needs sixteen.
        let of_last = |nth| turns_before(nth, trials).min(OF_A_RETRY).div_ceil(2).max(turns_before(nth, trials) / 3);
        let last = (of_last(nth)..of_last(nth + 1)).filter(|_| !windows_ns.iter().any(says_when));
        let last = last.filter_map(|turn| delayed(&firsts, [until_ns, run.end_ns], turn));
        let timed = |plan: &Plan| {
            Vec::from_iter(Span::flatten(&plan.spans).into_iter().map(|it| (it.at_ns, it.action, it.aim)))
        };
        let starts = [&run.plan].into_iter().chain(whole.filter(|whole| timed(whole) != timed(&run.plan)));
        let harsher =
            turns(2).cartesian_product(starts).flat_map(|(turn, plan)| harsher(episode, plan, &windows_ns, turn));
        let harsher = harsher.map(|plan| Shift::of(plan, run));
        last.chain(all).chain(later).map(|it| self.judged(episode, run, it)).chain(harsher).collect()
    }
}

/// A plan with longer or larger faults, as far as a sweep could have generated them.
fn harsher(episode: &Episode, plan: &Plan, windows_ns: &[(&Sweep, [u64; 2])], turn: u32) -> Vec<Plan> {
    let written = plan.spans.iter().filter(|span| !span.start.drawn);
    let episode = &Episode { faults: Span::flatten(written), ..episode.clone() };
    let within = |rules: &(&Sweep, [u64; 2])| {
        let &(sweep, window_ns) = rules;
        // A sweep that has generated one fault during a written one can generate a longer one there.
        let is_allowed =
            |it: &Plan| could_be_drawn(it, rules, episode) || overlaps_written(plan) && fits_beside(it, rules, episode);
        let longer = |turn| {
            let longer = lengthen(plan, |span| kind_in(sweep, span, episode).map_or(0, |_| sweep.lasting_ns[1]), turn)?;
            let [start_ns, end_ns] = extent_ns(&longer, 0)?;
            Some(moved(&longer, 0, start_ns, start_ns.checked_sub(end_ns.saturating_sub(window_ns[1]))?))
                .filter(is_allowed)
        };
        let resized = resize(longer(0).unwrap_or_else(|| plan.clone()), sweep, episode, turn);
        Vec::from_iter(longer(turn).into_iter().chain(resized.filter(is_allowed)))
    };
    windows_ns.iter().filter(|_| has_drawn(plan)).flat_map(within).collect()
}

/// Draws the sizes of a sweep's faults afresh, such as a delay or a clock's step, if they have any.
fn resize(mut plan: Plan, sweep: &Sweep, episode: &Episode, turn: u32) -> Option<Plan> {
    let (mut random, mut has_changed) = (Rand64::new(turn.into()), false);
    let has_size = |span: &&mut Span| {
        let action = span.start.action.plain();
        matches!(action, Action::Link(_) | Action::Disk(_) | Action::Throttle(_) | Action::Clock(_) | Action::Lookup(_))
            || matches!(action, Action::Pods(pods) if pods.latency_ns > 0)
    };
    for span in plan.spans.iter_mut().filter(has_size) {
        let Some(kind) = kind_in(sweep, span, episode) else { continue };
        let (sweep, start) = (Sweep { actions: vec![kind], ..sweep.clone() }, &span.start);
        let member = start.members().first().copied().unwrap_or(sweep.members[0]);
        let mut drawn = std::iter::repeat_with(|| sweep.fault(&mut random, member, episode)).take(MOST_DRAWS);
        let is_resized = |it: &Fault| has_same_targets(it, start) && it.action != start.action;
        let Some(Fault { action, .. }) = drawn.find(is_resized) else { continue };
        (span.start.action, has_changed) = (action, true);
        span.end = span.end.take().and_then(|end| span.start.end_at(end.at_ns, episode.latency_ns));
    }
    has_changed.then_some(plan)
}

/// An aimed fault keeps its own seed.
fn has_same_targets(one: &Fault, other: &Fault) -> bool {
    if let (Action::Pods(one), Action::Pods(other)) = (&one.action, &other.action) {
        return (&one.labels, one.pick) == (&other.labels, other.pick);
    }
    one.group() == other.group() && one.action.members() == other.action.members()
}

/// The kind as which a sweep may generate a fault.
fn kind_in(sweep: &Sweep, span: &Span, episode: &Episode) -> Option<SweepAction> {
    let (kind, members) = span.start.kind(episode.latency_ns)?;
    (span.start.drawn && sweep.actions.contains(&kind) && members.iter().all(|it| sweep.members.contains(it)))
        .then_some(kind)
}

fn could_be_drawn(plan: &Plan, rules: &(&Sweep, [u64; 2]), episode: &Episode) -> bool {
    fits_sweep(plan, rules, episode) && !overlaps_written(plan)
}

/// The same, though its random faults may come during the file's own.
fn fits_beside(plan: &Plan, rules: &(&Sweep, [u64; 2]), episode: &Episode) -> bool {
    fits_sweep(plan, rules, episode) && plan.spans.iter().all(|span| !span.start.drawn || span.spares(episode))
}

fn overlaps_written(plan: &Plan) -> bool {
    let (drawn, written): (Vec<_>, Vec<_>) = plan.spans.iter().partition(|span| span.start.drawn);
    drawn
        .iter()
        .cartesian_product(&written)
        .any(|(it, own)| own.end_ns() >= it.start.at_ns && it.end_ns() >= own.start.at_ns)
}

/// A shrink may have left its faults shorter and closer than the sweep generates them.
fn fits_sweep(plan: &Plan, &(sweep, [from_ns, until_ns]): &(&Sweep, [u64; 2]), episode: &Episode) -> bool {
    let mut drawn = Vec::from_iter(plan.spans.iter().filter(|span| span.start.drawn).cloned());
    drawn.dedup_by(|one, other| sweep.by_zone && one.start.at_ns == other.start.at_ns);
    let fits = |(nth, span): (usize, &Span)| {
        kind_in(sweep, span, episode).is_some()
            && sweep.faults.is_none_or(|most| nth < most.into())
            && sweep.room_from_ns(&drawn[..nth], &span.start).max(from_ns) <= span.start.at_ns
            && span.end_ns() <= until_ns.min(span.start.at_ns + sweep.lasting_ns[1])
    };
    !drawn.is_empty() && drawn.iter().enumerate().all(fits)
}

/// Beside random faults, the file's own stay as they are.
fn has_drawn(plan: &Plan) -> bool {
    plan.spans.iter().any(|span| span.start.drawn)
}

fn length_ns(span: &Span) -> u64 {
    span.end_ns() - span.start.at_ns
}

/// When the faults that may move begin.
pub fn start_ns(plan: &Plan) -> Option<u64> {
    extent_ns(plan, 0).map(|[start_ns, _]| start_ns)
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

#[cfg(test)]
mod tests {
    use super::*;
    use lockstep_episode::{Programs, parse};

    #[test]
    fn an_aimed_fault_gets_other_sizes_and_keeps_its_aim_and_its_end() {
        let text = "[[member]]\nname = 'db'\ncount = 3\ncommand = ['db']
            [[sweep]]\ncount = 9\npick = ['one', 'majority']\nactions = ['disk', 'link']";
        let episode = parse(text, "e.toml".as_ref(), Programs::OnTheFarm).unwrap();
        for plan in episode.branches.iter().map(|branch| Plan::of(&episode.only_branch(branch))) {
            let resized = resize(plan.clone(), &episode.sweeps[0], &episode, 1).unwrap();
            let (old, Span { start, end, .. }) = (&plan.spans[0].start, &resized.spans[0]);
            assert!(start.action != old.action && start.aim == old.aim && end.as_ref().unwrap().is_end_of(start));
        }
    }
}
