//! The last host to be heard may be dead, or only cut off. Its callers' clusters cannot run again, so failing them gains
//! nothing until somebody needs an answer. They are kept in *limbo*, and go on if their host comes back with them.

use super::Hosts;
use crate::farm::{
    solitude::FINDING_TIME,
    state::{Farm, Host, Presence},
};
use std::time::Duration;

impl Hosts<'_> {
    pub(super) fn may_be_cut_off(self, farm: &Farm) -> bool {
        !self.leader.controller.config.has_own_hosts && !farm.hosts.values().any(Host::is_heard)
    }

    /// A drain waits for no agent that has hung up and left its address.
    pub(super) fn end_limbo_of_dead(self, farm: &mut Farm, name: &str) {
        let is_dead = |host: &Host| host.has_hung_up && host.presence() == Some(Presence::Gone);
        if farm.limbo.contains_key(name) && farm.hosts.get(name).is_some_and(is_dead) {
            self.lose_parts(farm, name, super::EXPIRY, |_| false);
        }
    }

    /// A cluster's limbo ends when other hosts have been back for a while, when its host is given up, or when a caller asks about it.
    /// But no request costs a cluster whose agent answers a knock, and no mere look one whose machine may be cut off.
    pub(super) fn age_limbo(self, farm: &mut Farm, tick: Duration) {
        let (asked, looked_at) = (self.leader.askers.subjects(), self.leader.onlookers.subjects());
        if farm.limbo.is_empty() {
            return;
        }
        let is_alone = self.may_be_cut_off(farm);
        for name in Vec::from_iter(farm.limbo.keys().cloned()) {
            farm.limbo.entry(name.clone()).and_modify(|late| *late += tick * u32::from(!is_alone));
            let is_expected = farm.hosts.get(&name).is_some_and(Host::is_expected);
            let signs = farm.hosts.get(&name).and_then(|host| Some((host.presence()?, host.has_hung_up)));
            let is_due = |about| match signs {
                Some((Presence::Answers, _)) => false,
                Some((Presence::Unreachable, false)) => asked.contains(&about),
                _ => asked.contains(&about) || looked_at.contains(&about),
            };
            if is_alone && is_due(None) || farm.limbo[&name] >= FINDING_TIME || !is_expected {
                self.lose_parts(farm, &name, super::EXPIRY, |_| false);
            } else if is_alone && farm.clusters.on(&name).any(|(id, _)| is_due(Some(id))) {
                self.lose_parts(farm, &name, super::EXPIRY, |id| !is_due(Some(id)));
            }
        }
    }
}
