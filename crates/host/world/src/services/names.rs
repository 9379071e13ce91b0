//! As in Docker, a service that has stopped has no names for the other services.

use super::{
    super::life::{Command, Machine},
    World,
};
use lockstep_device::ToGuest;

impl World {
    /// An episode of an earlier format keeps all its names.
    pub(in super::super) fn is_absent(&self, member: u16) -> bool {
        let (episode, life) = (&self.plan.episode, self.life(member));
        let is_off = matches!(life.machine(), Machine::Off { .. });
        (is_off || matches!(life.command(), Command::Exited { .. } | Command::Killed { .. }))
            && episode.members[usize::from(member)].service.is_some()
            && !episode.predates(4)
    }

    /// The services that have no names for this member. Only another service misses any.
    pub(in super::super) fn absent_for(&self, member: u16) -> Vec<u16> {
        let is_service = self.plan.episode.members[usize::from(member)].service.is_some();
        self.other_services(member).into_iter().filter(|other| is_service && self.is_absent(*other)).collect()
    }

    fn other_services(&self, member: u16) -> Vec<u16> {
        let others =
            (0..).zip(&self.plan.episode.members).filter(|(other, it)| *other != member && it.service.is_some());
        others.map(|(other, _)| other).collect()
    }

    pub(in super::super) fn tell_of_absence(&mut self, member: u16, now_ns: u64) {
        let message = ToGuest::Absent { member, is_absent: self.is_absent(member) };
        self.other_services(member).into_iter().for_each(|other| self.order(other, now_ns, &message));
    }
}
