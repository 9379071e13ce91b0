//! Generating a job's faults: blindly from a boot, or aimed at the moments of a state.

use super::{
    BRANCH_STEM, BRANCHES_PER_JOB,
    moments::{Key, Moment},
    pick,
    spells::Spells,
};
use crate::{
    run::{Job, Plan, Run},
    shrink::Bounds,
};
use lockstep_episode::{Branch, Episode, Fault, Span, Sweep, time_within};
use oorandom::Rand64;
use serde::{Deserialize, Serialize};

/// The most faults in a run, unless the sweep says.
const DEFAULT_MAX_FAULTS: usize = 12;
/// Faults are aimed at whole microseconds, so that they read well.
const STEP_NS: u64 = 1000;
/// The range of a delay after a moment, if it is not drawn from the member's silence.
const DELAY_NS: [u64; 2] = [1_000_000, 10_000_000_000];

/// A sweep's rules, and the stretch of cluster time to which they confine a search.
#[derive(Serialize, Deserialize)]
pub struct Rules {
    pub sweep: Sweep,
    fork_at_ns: Option<u64>,
    /// Every fault is undone by then. A driver may count on quiet after the time that the sweep can reach.
    until_ns: u64,
}

impl Rules {
    pub fn new(sweep: Sweep, episode: &Episode) -> Self {
        let reach_ns = if sweep.actions.is_empty() { episode.limit_ns } else { sweep.reach_ns() };
        let until_ns = (episode.fork_at_ns.unwrap_or(0) + reach_ns).min(episode.limit_ns - 1);
        Self { sweep, fork_at_ns: episode.fork_at_ns, until_ns }
    }

    pub fn says_when(sweep: &Sweep) -> bool {
        sweep.faults.is_some() || sweep.gap_ns.is_some()
    }

    /// A sweep that says nothing of when leaves all of the run to a search, but for a last quarter to recover in.
    pub fn hear_of_calm_run(&mut self, end_ns: u64) {
        if !Self::says_when(&self.sweep) {
            self.until_ns = self.until_ns.max(end_ns - end_ns.saturating_sub(self.start_ns()) / 4);
        }
    }

    pub fn start_ns(&self) -> u64 {
        self.fork_at_ns.unwrap_or(0)
    }

    pub fn bounds(&self) -> Bounds {
        Bounds {
            from_ns: self.start_ns(),
            until_ns: Some(self.until_ns),
            members: Some(self.sweep.members.clone()),
            keeps_written: true,
        }
    }

    /// Whether another fault may follow this many, at this time or later.
    pub fn has_room(&self, faults: usize, at_ns: u64) -> bool {
        faults < self.sweep.faults.map_or(DEFAULT_MAX_FAULTS, usize::from) && at_ns < self.until_ns
    }

    /// Branches of a new boot, generated as a sweep generates them. The first has no faults if it is to be `calm`.
    pub fn blind_job(
        &self,
        base: &Episode,
        number: u32,
        boot: &Plan,
        calm: bool,
        random: &mut Rand64,
    ) -> (Job, Vec<Plan>) {
        let branch = |nth| {
            let mut spans = Vec::new();
            self.add_blindly(&mut spans, if calm && nth == 0 { 0 } else { usize::MAX }, base, random);
            spans
        };
        let borrowed = boot.forks.iter().filter(|fork| base.as_branch.is_empty() && fork.is_to_own_seed());
        let trunk = boot.sibling(Vec::new(), borrowed.chain(&base.as_branch).cloned().collect());
        let (episode, plans) =
            fork(base, number, &trunk, 0, self.fork_at_ns, (0..BRANCHES_PER_JOB).map(branch).collect());
        (Job { episode, follow: None }, plans)
    }

    /// A run again, with only its first few faults.
    pub fn calm_job(&self, base: &Episode, run: &Run, faults: usize) -> (Job, Plan) {
        let (mut plan, dropped_ns) = (run.plan.clone(), run.plan.spans[faults].start.at_ns);
        plan.spans.truncate(faults);
        plan.forks.retain(|fork| fork.at_ns < dropped_ns);
        (Job { episode: plan.episode(base, u64::MAX), follow: run.follow_until(dropped_ns) }, plan)
    }

    /// Branches that leave a run just after a time, with the faults that had begun by then and with randomness of their own.
    pub fn redraw_job(&self, base: &Episode, number: u32, run: &Run, after_ns: u64) -> (Job, Vec<Plan>) {
        let (mut trunk, at_ns) = (run.plan.clone(), (after_ns + 1).max(self.start_ns()));
        trunk.spans.retain(|span| span.start.at_ns < at_ns);
        trunk.forks.retain(|fork| fork.at_ns < at_ns);
        let (episode, plans) =
            fork(base, number, &trunk, at_ns, Some(at_ns), vec![trunk.spans.clone(); BRANCHES_PER_JOB as usize]);
        (Job { episode, follow: run.follow_until(at_ns) }, plans)
    }

    /// Adds up to this many faults, as far as there is room.
    fn add_blindly(&self, spans: &mut Vec<Span>, count: usize, base: &Episode, random: &mut Rand64) {
        for _ in 0..count {
            let Some(span) = self.sweep.draw(random, spans, self.start_ns(), base) else { return };
            if !self.has_room(spans.len(), span.start.at_ns) || span.end_ns() > self.until_ns {
                return;
            }
            spans.push(span);
        }
    }
}

/// What is known of the state that a job grows from.
pub struct Aim<'a> {
    pub rules: &'a Rules,
    pub run: &'a Run,
    pub spells: &'a Spells,
    /// How many of its faults the branches keep.
    pub faults: usize,
    /// With their weights: the feedback signals that it showed after just those faults, and all its events.
    pub signs: Vec<(f64, Moment)>,
    pub later: Vec<(f64, Moment)>,
}

impl Aim<'_> {
    /// A job that begins with `first`, unless there is no room for a fault. Also gives the feedback signal behind each
    /// branch.
    pub fn job(
        &self,
        base: &Episode,
        number: u32,
        first: Moment,
        random: &mut Rand64,
    ) -> (Option<(Job, Vec<Plan>)>, Vec<Key>) {
        // The branches share a base run, so all must leave the run between the same two of its faults or forks.
        let target = self.target(first, random);
        let plan = &self.run.plan;
        let kept = &plan.spans[..self.faults];
        let dropped_ns = plan.spans.get(self.faults).map_or(u64::MAX, |span| span.start.at_ns);
        let edges =
            Span::flatten(kept).into_iter().map(|fault| fault.at_ns).chain(plan.forks.iter().map(|fork| fork.at_ns));
        let edges: Vec<_> = edges.filter(|at_ns| *at_ns < dropped_ns).collect();
        let from_ns =
            edges.iter().copied().filter(|at_ns| *at_ns <= target.at_ns).fold(self.rules.start_ns(), u64::max);
        let until_ns = edges.iter().copied().filter(|at_ns| *at_ns > from_ns).fold(dropped_ns, u64::min);

        let others = Vec::from_iter((0..4 * BRANCHES_PER_JOB).filter_map(|_| {
            let sign = pick(random, self.signs.iter().copied())?;
            Some((sign.key, self.target(sign, random))).filter(|(_, other)| (from_ns..until_ns).contains(&other.at_ns))
        }));
        let targets = std::iter::once((first.key, target)).chain(others).cycle().take(2 * BRANCHES_PER_JOB as usize);
        let drawn =
            targets.filter_map(|(key, target)| Some((key, self.branch(base, target, from_ns + STEP_NS, random)?)));
        let (keys, branches): (Vec<_>, Vec<_>) = drawn.take(BRANCHES_PER_JOB as usize).unzip();

        let forks = plan.forks.iter().filter(|fork| fork.at_ns <= from_ns).cloned().collect();
        let trunk = plan.sibling(kept.to_vec(), forks);
        let (episode, plans) = fork(base, number, &trunk, from_ns + 1, None, branches);
        let last_fork_ns = episode.branches.iter().map(|branch| episode.fork_time_ns(branch)).max();
        let job = last_fork_ns.map(|at_ns| Job { episode, follow: self.run.follow_until(at_ns.min(until_ns)) });
        (job.map(|job| (job, plans)), keys)
    }

    /// The moment of a feedback signal, or a later one: a new state may be weak at a line that is not new, or at no
    /// line at all.
    fn target(&self, sign: Moment, random: &mut Rand64) -> Moment {
        let from_ns = self.spells.open_ns(sign.at_ns.max(self.rules.start_ns()));
        let dropped_ns = self.run.plan.spans.get(self.faults).map_or(u64::MAX, |span| span.start.at_ns);
        let until_ns = self.rules.until_ns.min(self.run.end_ns).max(from_ns);
        let chance = random.rand_float();
        if chance < 0.35 && sign.at_ns == from_ns {
            return sign;
        }
        let later = self.later.iter().filter(|(_, later)| (from_ns..until_ns.min(dropped_ns)).contains(&later.at_ns));
        // Sooner is better, since the state may not last.
        let later = (1..).zip(later).map(|(nth, (weight, later))| (weight / f64::from(nth).sqrt(), *later));
        let later = if chance < 0.85 { pick(random, later) } else { None };
        later.unwrap_or_else(|| {
            let at_ns = self.spells.open_ns(from_ns + skewed(random, [0, until_ns - from_ns]));
            // A spell may last to the end of the faults' time.
            let before_spell = || from_ns + skewed(random, [0, self.spells.closed_ns(from_ns).min(until_ns) - from_ns]);
            let at_ns = Some(at_ns).filter(|at_ns| *at_ns <= until_ns).unwrap_or_else(before_spell);
            Moment { at_ns, quiet_ns: 0, ..sign }
        })
    }

    /// The kept faults, one that is aimed at the target and comes no sooner than `from_ns`, and sometimes more.
    fn branch(&self, base: &Episode, target: Moment, from_ns: u64, random: &mut Rand64) -> Option<Vec<Span>> {
        let (rules, sweep) = (self.rules, &self.rules.sweep);
        let anyone = sweep.members[random.rand_range(0..sweep.members.len() as u64) as usize];
        let printer = target.member.filter(|member| sweep.members.contains(member) && random.rand_float() < 0.6);
        let fault = sweep.fault(random, printer.unwrap_or(anyone), base);
        let delay_ns = match random.rand_float() {
            ..0.6 if target.quiet_ns > 0 => skewed(random, [0, target.quiet_ns]),
            _ => of_any_size(random, DELAY_NS),
        };
        let wanted_ns = target.at_ns.checked_add(delay_ns + 1)?.max(from_ns).checked_next_multiple_of(STEP_NS)?;

        // Faults that are in the way end early, as far as the rules let them.
        let (mut spans, gap_ns) = (self.run.plan.spans[..self.faults].to_vec(), sweep.gap_ns()[0]);
        for nth in 0..spans.len() {
            if sweep.room_from_ns(&spans, &fault) + gap_ns > wanted_ns {
                let Span { start, end, .. } = &mut spans[nth];
                let soonest_ns = wanted_ns.saturating_sub(gap_ns).max(from_ns).max(start.at_ns + sweep.lasting_ns[0]);
                end.iter_mut().for_each(|end| end.at_ns = end.at_ns.min(soonest_ns));
            }
        }
        let at_ns = wanted_ns.max(sweep.room_from_ns(&spans, &fault).max(rules.start_ns()) + gap_ns);
        let left_ns =
            rules.until_ns.checked_sub(at_ns).filter(|_| at_ns < self.run.end_ns && self.spells.is_open(at_ns))?;
        let end_ns = match (fault.end_at(at_ns, base.latency_ns), sweep.lasting_ns) {
            (None, _) => None,
            (Some(_), [least_ns, _]) if least_ns > left_ns => return None,
            (Some(_), [least_ns, most_ns]) => Some(at_ns + skewed(random, [least_ns, most_ns.min(left_ns)])),
        };
        spans.push(Some(sweep.span(&spans, Fault { at_ns, ..fault }, end_ns, base)).filter(|span| span.spares(base))?);
        // A step may show nothing until the one after it has been taken too.
        let more = std::iter::repeat_with(|| random.rand_float()).take_while(|chance| *chance < 0.3).count();
        rules.add_blindly(&mut spans, more, base, random);
        Some(spans)
    }
}

/// An episode whose branches have these faults, and each one's plan. Those before `shared_ns` are the base run's.
fn fork(
    base: &Episode,
    number: u32,
    trunk: &Plan,
    shared_ns: u64,
    fork_at_ns: Option<u64>,
    branches: Vec<Vec<Span>>,
) -> (Episode, Vec<Plan>) {
    let mut episode = Episode { fork_at_ns, ..trunk.episode(base, shared_ns) };
    let mut plans = Vec::new();
    for (nth, spans) in (0..).zip(branches) {
        let faults = Span::flatten(&spans).into_iter().filter(|fault| fault.at_ns >= shared_ns).collect();
        let branch = Branch {
            name: format!("{BRANCH_STEM}{}", u64::from(number) * u64::from(BRANCHES_PER_JOB) + nth),
            faults,
            trunk: 0,
        };
        plans.push(trunk.sibling(spans, episode.only_branch(&branch).as_branch));
        episode.branches.push(branch);
    }
    (episode, plans)
}

/// A time from the range: as often evenly drawn as near its start.
fn skewed(random: &mut Rand64, [least_ns, most_ns]: [u64; 2]) -> u64 {
    let share = if random.rand_float() < 0.5 { 1.0 } else { 0.01_f64.powf(random.rand_float()) };
    time_within(random, [least_ns, least_ns + (((most_ns - least_ns) as f64 * share) as u64).min(most_ns - least_ns)])
}

/// A time from the range, with each order of magnitude as likely as any other.
fn of_any_size(random: &mut Rand64, [least_ns, most_ns]: [u64; 2]) -> u64 {
    (least_ns as f64 * (most_ns as f64 / least_ns as f64).powf(random.rand_float())) as u64
}
