//! A member goes off: by a fault, or by its own doing.

use super::{Power, World};
use lockstep_episode::Action;
use lockstep_record::{EventKind, KILLED_CODE};

/// A member has lost power. Its kernel must see to that before the cluster goes on, and before it is powered on again.
pub struct PowerLoss {
    pub slot: usize,
    pub reboots: bool,
}

impl World {
    pub(super) fn cut_power(
        &mut self,
        slot: usize,
        lose_unsynced: Option<bool>,
        reboots: bool,
        at_ns: u64,
    ) -> PowerLoss {
        let member = &mut self.members[slot];
        member.record.exit_code.get_or_insert(KILLED_CODE);
        member.power_off(lose_unsynced, at_ns);
        PowerLoss { slot, reboots }
    }

    /// Every part hears that a member's kernel switched itself off at `off_ns`, unless a fault has cut its power since.
    pub fn went_off(&mut self, member: u16, off_ns: u64, resets: bool, now_ns: u64) -> Option<PowerLoss> {
        let reboots = self.note_went_off(member, off_ns, resets, now_ns)?;
        if reboots {
            self.in_force.end_by(&Action::Restart { member, lose_unsynced: None });
        }
        let slot = self.slot_of(member).filter(|slot| self.members[*slot].power == Power::On)?;
        let text = format!("{} went off", self.members[slot].record.name);
        self.add_event(off_ns, EventKind::Exit, Some(member), text);
        Some(self.cut_power(slot, Some(false), reboots, now_ns))
    }
}
