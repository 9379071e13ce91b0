//! What each fault does to the world.

use super::{Power, World, switch::Link};
use crate::Error;
use lockstep_episode::Action;
use lockstep_record::{EventKind, KILLED_CODE};

/// A member has lost power. Its kernel must see to that before the cluster goes on, and before it is powered on again.
pub struct PowerLoss {
    pub slot: usize,
    pub reboots: bool,
}

impl World {
    pub fn check_fault(&self, action: &Action) -> Result<(), Error> {
        action.validate(self.plan.names.len()).map_err(|invalid| Error::Refused(invalid.to_string()))
    }

    /// The next scheduled fault that is due, for the caller to apply. Take them all at every stop, before its request.
    pub fn due_fault(&mut self, now_ns: u64) -> Option<Action> {
        self.control.pause_if_due(now_ns);
        self.redo_due_forks(now_ns);
        let fault = self.faults.pop_front_if(|fault| fault.at_ns <= now_ns)?;
        let action = fault.action.clone();
        self.lineage.note_fault(fault);
        self.note_fault(&action, false);
        Some(action)
    }

    /// Every part applies every fault, as far as it concerns that part.
    pub fn apply(&mut self, action: &Action, at_ns: u64) -> Option<PowerLoss> {
        let member = action.member();
        let slot = member.and_then(|member| self.slot_of(member));
        if slot.is_some() || (member.is_none() && self.plan.part == 0) {
            self.add_event(at_ns, EventKind::Fault, member, action.to_line(&self.plan.names));
        }
        match (action, slot) {
            (Action::Partition { sides, .. }, _) => self.switch.partition(sides),
            (Action::Heal, _) => self.switch.partition(&[]),
            (&Action::Link { from, to, latency_ns, loss, .. }, _) => {
                self.switch.set_link(from, to, Link { latency_ns, loss });
            }
            (_, None)
            | (Action::Crash { .. } | Action::Relaunch { .. } | Action::Clock { .. } | Action::Throttle { .. }, _) => {}
            (&Action::Kill { lose_unsynced, .. } | &Action::Restart { lose_unsynced, .. }, Some(slot)) => {
                self.members[slot].record.exit_code.get_or_insert(KILLED_CODE);
                self.members[slot].power_off(lose_unsynced, at_ns);
                return Some(PowerLoss { slot, reboots: matches!(action, Action::Restart { .. }) });
            }
            (Action::Freeze { .. }, Some(slot)) => {
                let member = &mut self.members[slot];
                member.frozen = member.power != Power::Off;
            }
            (Action::Thaw { .. }, Some(slot)) => self.members[slot].frozen = false,
            (&Action::Disk { flush_ns, .. }, Some(slot)) => self.members[slot].flush_ns = flush_ns,
        }
        None
    }
}
