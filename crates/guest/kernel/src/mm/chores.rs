//! What the agent has a parked member do about its memory. No program can tell.

use super::{layers, snapshot, space};
use crate::sched;
use lockstep_device::Phase;

/// Gives the phase to answer with.
#[cold]
pub fn do_chore(chore: Phase) -> Phase {
    sched::off_the_clock(|| {
        let (before, mut answer) = (space::in_view(), Phase::Usual);
        match chore {
            Phase::Freeze if layers::freeze_store() => answer = Phase::Frozen,
            Phase::Survey => space::spaces().iter().for_each(|space| {
                space.join_pieces();
                space.survey();
            }),
            Phase::Reclaim => layers::reclaim_holes(),
            Phase::Remap => {
                space::remap_shared();
                space::spaces().iter().for_each(|space| space.hand_down_zeroes(space));
            }
            Phase::Save if snapshot::save(before.clone()).is_err() => answer = Phase::NotSaved,
            Phase::Restore => snapshot::restore(),
            _ => {}
        }
        before.inspect(|space| space.enter());
        answer
    })
}
