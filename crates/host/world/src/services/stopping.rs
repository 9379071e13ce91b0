//! Services that are stopped together stop in the reverse of the order in which they start.

use super::World;
use lockstep_device::ToGuest;

impl World {
    /// A service hears of it only after all the faults of this stop, since those may be its dependants' shutdowns.
    pub(in super::super) fn order_shutdown(&mut self, slot: usize, grace_ns: u64, at_ns: u64) {
        let member = &mut self.members[slot];
        match self.plan.episode.container(member.record.index) {
            Some(_) => _ = member.untold_grace_ns.get_or_insert(grace_ns),
            None => member.inbox.push(at_ns, &ToGuest::ShutDown { grace_ns }),
        }
    }

    pub(super) fn stop_services(&mut self, now_ns: u64) {
        let (specs, lives) = (&self.plan.episode.members, &self.lives);
        for member in &mut self.members {
            let is_needed = || {
                let mut stopping = specs.iter().zip(lives).filter(|(_, life)| life.shutdown().is_some());
                stopping.any(|(spec, _)| spec.dependencies().any(|(name, _)| *name == member.record.name))
            };
            if let Some(grace_ns) = member.untold_grace_ns.take_if(|_| !is_needed()) {
                member.inbox.push(now_ns, &ToGuest::ShutDown { grace_ns });
            }
        }
    }
}
