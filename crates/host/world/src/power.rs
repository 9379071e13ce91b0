//! A member goes off: by a fault, or by its own doing.

use super::{
    Power, World,
    life::{Event, Stop},
};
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
        if matches!(self.members[slot].power, Power::Waiting { .. }) && !reboots {
            self.join_volumes(slot, at_ns);
        }
        let member = &mut self.members[slot];
        member.record.exit_code.get_or_insert(KILLED_CODE);
        member.power_off(lose_unsynced, at_ns);
        self.note_power_off(slot, reboots, at_ns);
        PowerLoss { slot, reboots }
    }

    /// Takes in what may end all of a member's processes, and gives the stops that it ends.
    pub(super) fn upset(&mut self, member: u16, event: Event, now_ns: u64) -> Vec<Stop> {
        let before = self.life(member).ends();
        let ended = self.step(member, event, now_ns);
        if self.life(member).ends() > before {
            if self.life(member).switched_ns() == now_ns {
                self.end_relays(member, now_ns);
            }
            self.note_outage(member);
        }
        ended
    }

    /// Every shard hears that a member's kernel switched itself off at `off_ns`, unless a fault has cut its power since.
    pub fn went_off(&mut self, member: u16, off_ns: u64, resets: bool, now_ns: u64) -> Option<PowerLoss> {
        self.life(member).is_on_since(off_ns).then(|| self.upset(member, Event::WentOff { resets }, now_ns))?;
        let reboots = self.life(member).is_powered(now_ns);
        let slot = self.slot_of(member).filter(|slot| self.members[*slot].power == Power::On)?;
        let text = format!("{} went off", self.members[slot].record.name);
        self.add_event(off_ns, EventKind::Exit, Some(member), text);
        Some(self.cut_power(slot, Some(false), reboots, now_ns))
    }
}
