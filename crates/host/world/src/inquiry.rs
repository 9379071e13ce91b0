//! The copy of a failed cluster in which its evidence is collected.

use super::{Plan, Power, World, control::Control};
use lockstep_device::ToGuest;
use lockstep_episode::Episode;
use std::sync::Arc;

impl World {
    /// A copy that runs at once, and that nothing ends. The faults in force stay, and no planned one comes.
    pub fn into_inquiry(self, now_ns: u64) -> Self {
        let (faults, as_branch, follow) = Default::default();
        let episode = Episode { faults, as_branch, follow, pcap: false, ..self.plan.episode.clone() }.without_end();
        let plan = Arc::new(Plan { episode, ..Plan::clone(&self.plan) });
        let mut copy = Self { plan, control: Control::new(None), faults: <_>::default(), ..self };
        copy.lineage.expect_forks(Vec::new());
        copy.findings.cut_off = None;
        copy.become_copy(None, "evidence", now_ns);
        copy
    }

    /// Lets a member run a command: thaws it, or boots it without its own command.
    pub fn rouse(&mut self, slot: usize, now_ns: u64) {
        if self.members[slot].power == Power::On {
            return self.members[slot].set_frozen(false, now_ns);
        }
        let mut boot = Box::new(self.boot_of(slot, now_ns));
        boot.service.is_held = true;
        self.members[slot].inbox.push(now_ns, &ToGuest::PowerOn(boot));
        self.members[slot].power = Power::On;
    }
}
