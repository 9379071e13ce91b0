//! A trial's faults at other times in its run, for a bug that has moved while no line has, or is only half mended.
//!
//! A correct program may fail under faults at times that no sweep allows. So such a failure is only known to be the bug if the
//! old programs pass the same plan.

use crate::{
    explore::Rules,
    run::{Ancestor, Plan, Run},
};
use lockstep_api::FailureKind;
use lockstep_episode::{Episode, Span, Sweep};
use serde::{Deserialize, Serialize};

/// A retry tries at least so many times, and each of its trials so many.
const OF_A_RETRY: u32 = 32;
const OF_A_TRIAL: u32 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Shift {
    pub plan: Plan,
    pub follow: Option<Ancestor>,
    /// A search of the new episode could have drawn it.
    pub is_allowed: bool,
    /// It is earlier than the failure's, and nothing says from when the cluster is ready for faults.
    pub may_hit_setup: bool,
    /// The new programs have failed with it, and now the old ones get it.
    pub failed: Option<(Run, FailureKind)>,
}

/// What the new episode says of when faults may come.
#[derive(Default, Serialize, Deserialize)]
pub struct Times {
    fork_at_ns: Option<u64>,
    sweeps: Vec<Sweep>,
}

impl Times {
    pub fn of(episode: &Episode) -> Self {
        Self {
            fork_at_ns: episode.fork_at_ns.or(episode.after_setup.then_some(0)),
            sweeps: crate::explore::sweeps(episode),
        }
    }

    /// For each sweep, the times that a search would use in a run of this length.
    fn windows_ns(&self, episode: &Episode, end_ns: u64) -> Vec<[u64; 2]> {
        let episode = Episode { fork_at_ns: self.fork_at_ns, ..episode.clone() };
        let window = |sweep: &Sweep| {
            let mut rules = Rules::new(sweep.clone(), &episode);
            rules.hear_of_calm_run(end_ns);
            [rules.start_ns() + sweep.gap_ns()[0], rules.bounds().until_ns.unwrap_or(end_ns)]
        };
        self.sweeps.iter().filter(|sweep| !sweep.actions.is_empty()).map(window).collect()
    }

    /// The shifts of the `nth` of at least so many trials, from a run of `episode` that had all its faults.
    pub fn shifts(&self, episode: &Episode, run: &Run, nth: u32, trials: u32) -> Vec<Shift> {
        let (spans, count) = (&run.plan.spans, OF_A_RETRY.div_ceil(trials).max(OF_A_TRIAL));
        let (from_ns, windows_ns) = (self.fork_at_ns.unwrap_or(0), self.windows_ns(episode, run.end_ns));
        // The last quarter is left to the driver's checks.
        let quiet_ns = run.end_ns - run.end_ns.saturating_sub(from_ns) / 4;
        let reaches_ns = windows_ns.iter().map(|window| window[1]).filter(|_| spans.iter().any(|it| it.start.drawn));
        let until_ns = reaches_ns.fold(quiet_ns, u64::max).min(run.end_ns);
        let whole = (nth * count..(nth + 1) * count).filter_map(|turn| shift(run, 0, [from_ns, until_ns], turn));
        // The later faults alone move only from a moment at which none is in force, and never nearer to the earlier ones.
        let is_calm = |first: &usize| spans[..*first].iter().all(|span| span.end_ns() < spans[*first].start.at_ns);
        let firsts = Vec::from_iter((1..spans.len()).filter(is_calm));
        let later = (nth * count / 2..(nth + 1) * count / 2).filter_map(|turn| {
            let first = firsts[(turn as usize).checked_rem(firsts.len())?];
            shift(run, first, [spans[first].start.at_ns, until_ns], turn / firsts.len() as u32)
        });
        let judged = |(plan, [old_ns, new_ns]): (Plan, [u64; 2])| Shift {
            is_allowed: windows_ns.iter().any(|window_ns| could_be_drawn(&plan, *window_ns)),
            may_hit_setup: self.fork_at_ns.is_none() && new_ns < old_ns,
            plan,
            follow: run.follow_until(old_ns.min(new_ns)),
            failed: None,
        };
        whole.chain(later).map(judged).collect()
    }
}

fn could_be_drawn(plan: &Plan, [from_ns, until_ns]: [u64; 2]) -> bool {
    let (drawn, written): (Vec<_>, Vec<_>) = plan.spans.iter().partition(|span| span.start.drawn);
    let is_apart =
        |span: &Span| written.iter().all(|it| it.end_ns() < span.start.at_ns || span.end_ns() < it.start.at_ns);
    !drawn.is_empty() && drawn.iter().all(|it| from_ns <= it.start.at_ns && it.end_ns() <= until_ns && is_apart(it))
}

/// Moves the faults from the `first` on with their forks, and gives their old and new time. Beside drawn ones, the file's own stay.
///
/// Each turn halves one of the longest gaps that those before it left.
fn shift(run: &Run, first: usize, [from_ns, until_ns]: [u64; 2], turn: u32) -> Option<(Plan, [u64; 2])> {
    let (mut plan, has_drawn) = (run.plan.clone(), run.plan.spans.iter().any(|span| span.start.drawn));
    let moved = Vec::from_iter(plan.spans[first..].iter_mut().filter(|span| span.start.drawn == has_drawn));
    let old_ns = moved.iter().map(|span| span.start.at_ns).min()?;
    let end_ns = moved.iter().map(|span| span.end_ns()).max()?;
    let room_ns = until_ns.checked_sub(end_ns - old_ns + from_ns + 1)?;
    let new_ns = from_ns + ((u128::from(room_ns) * u128::from((turn + 1).reverse_bits())) >> u32::BITS) as u64;
    let forks = plan.forks.iter_mut().filter(|fork| moved.iter().any(|span| span.start.at_ns == fork.at_ns));
    forks.for_each(|fork| fork.at_ns = fork.at_ns - old_ns + new_ns);
    for fault in moved.into_iter().flat_map(|span| [&mut span.start].into_iter().chain(&mut span.end)) {
        fault.at_ns = fault.at_ns - old_ns + new_ns;
    }
    plan.forks.sort_by_key(|fork| fork.at_ns);
    plan.spans.sort_by_key(|span| span.start.at_ns);
    Some((plan, [old_ns, new_ns]))
}
