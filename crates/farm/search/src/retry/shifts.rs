//! A trial's faults at other times all over its run, for a bug that has moved while no line has.
//!
//! A correct program may fail under faults at times that nobody allowed, such as during its driver's last check. So such a
//! failure counts only if the old programs pass the same plan.

use crate::run::{Ancestor, Plan, Run};
use lockstep_api::FailureKind;
use lockstep_episode::{Episode, Span};
use serde::{Deserialize, Serialize};

/// A retry tries at least so many times, and each of its trials so many.
const OF_A_RETRY: u32 = 32;
const OF_A_TRIAL: u32 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Shift {
    pub plan: Plan,
    pub follow: Option<Ancestor>,
    /// The new programs have failed with it, and now the old ones get it.
    pub failed: Option<(Run, FailureKind)>,
}

pub fn allowed_ns(episode: &Episode) -> Option<(u64, u64)> {
    let (start_ns, sweeps) = (episode.fork_at_ns.unwrap_or(0), episode.sweeps.iter());
    let from_ns = sweeps.clone().map(|sweep| start_ns + sweep.gap_ns()[0]).min();
    from_ns.zip(sweeps.map(|sweep| start_ns + sweep.reach_ns()).max())
}

/// Those of the `nth` of at least so many trials, from a run that had all its faults. None comes before `from_ns`.
pub fn of_trial(run: &Run, nth: u32, trials: u32, from_ns: u64) -> Vec<Shift> {
    let (spans, count) = (&run.plan.spans, OF_A_RETRY.div_ceil(trials).max(OF_A_TRIAL));
    let whole = (nth * count..(nth + 1) * count).filter_map(|turn| shift(run, 0, from_ns, turn));
    // The later faults alone move only from a moment at which none is in force, and never nearer to the earlier ones.
    let is_calm = |first: &usize| spans[..*first].iter().all(|span| span.end_ns() < spans[*first].start.at_ns);
    let firsts = Vec::from_iter((1..spans.len()).filter(is_calm));
    let later = (nth * count / 2..(nth + 1) * count / 2).filter_map(|turn| {
        let first = firsts[(turn as usize).checked_rem(firsts.len())?];
        shift(run, first, spans[first].start.at_ns, turn / firsts.len() as u32)
    });
    whole.chain(later).collect()
}

/// Moves the faults from the `first` on, and their forks. Each turn halves one of the longest gaps that those before it left.
fn shift(run: &Run, first: usize, from_ns: u64, turn: u32) -> Option<Shift> {
    let mut plan = run.plan.clone();
    let moved = &mut plan.spans[first..];
    let (old_ns, end_ns) = (moved.iter().map(|span| span.start.at_ns).min()?, moved.iter().map(Span::end_ns).max()?);
    let room_ns = run.end_ns.checked_sub(end_ns - old_ns + from_ns + 1)?;
    let new_ns = from_ns + ((u128::from(room_ns) * u128::from((turn + 1).reverse_bits())) >> u32::BITS) as u64;
    let forks = plan.forks.iter_mut().filter(|fork| moved.iter().any(|span| span.start.at_ns == fork.at_ns));
    forks.for_each(|fork| fork.at_ns = fork.at_ns - old_ns + new_ns);
    for fault in moved.iter_mut().flat_map(|span| [&mut span.start].into_iter().chain(&mut span.end)) {
        fault.at_ns = fault.at_ns - old_ns + new_ns;
    }
    plan.forks.sort_by_key(|fork| fork.at_ns);
    Some(Shift { plan, follow: run.follow_until(old_ns.min(new_ns)), failed: None })
}
