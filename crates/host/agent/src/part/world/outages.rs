//! Keeps the undoing of a planned stop from ending the same stop that a guest or a caller has asked for.

use super::World;
use lockstep_episode::{Action, Fault, InForce};
use lockstep_record::FaultSource;

/// The stops that each would have in force, whether or not they found the member running.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Outages {
    planned: InForce<()>,
    requested: InForce<()>,
}

impl Outages {
    pub fn are_possible(&self, members: usize) -> bool {
        self.planned.is_possible(members) && self.requested.is_possible(members)
    }
}

impl World {
    /// Takes in the next fault, and says whether it is left out.
    pub fn leaves_stopped(&mut self, fault: &Fault, source: FaultSource) -> bool {
        let (Fault { at_ns, action, optional, by_caller, .. }, Outages { planned, requested }) =
            (fault, &mut self.outages);
        let Some(member) = action.member().filter(|_| action.stops_or_starts()) else { return false };
        if source != FaultSource::Episode || *by_caller {
            requested.apply(action, ());
            return false;
        }
        let ended = planned.apply(action, ());
        let undone = ended.iter().map(|(stop, ())| stop).find(|stop| *optional && action.undoes(stop, 0));
        let is_same = |stop: &Action, other: &Action| stop.undoing(0) == other.undoing(0);
        if !undone.is_some_and(|stop| requested.beside(action).any(|other| is_same(stop, other))) {
            requested.end_by(action);
            return false;
        }
        if let Some(slot) = self.slot_of(member) {
            let why = "a guest or a caller has stopped the member too";
            self.members[slot].note_idle_fault(*at_ns, action, &self.plan.names, why);
        }
        true
    }
}
