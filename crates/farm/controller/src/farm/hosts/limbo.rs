//! The last host to be heard may be dead, or only cut off. Its callers' clusters cannot run again, so failing them gains
//! nothing until somebody needs an answer. They are kept in *limbo*, and go on if their host comes back with them.

use super::Hosts;
use crate::farm::{
    solitude::FINDING_TIME,
    state::{Farm, Host, Presence},
};
use lockstep_api::{ClusterId, ErrorKind, Result};
use std::time::Duration;

impl Farm {
    /// Fails if nothing but a `wait` or an order will end a cluster's limbo, so that no reader waits for that.
    pub(in crate::farm) fn check_within_reach(&self, id: ClusterId) -> Result<()> {
        let is_away = |host: &Host| host.presence() == Some(Presence::Unreachable) && !host.has_hung_up;
        let mut hosts = self.clusters.get(&id).into_iter().flat_map(|cluster| &cluster.parts).map(|part| &part.host);
        let away = hosts.find(|name| self.limbo.contains_key(*name) && self.hosts.get(*name).is_some_and(is_away));
        away.map_or(Ok(()), |name| {
            Err(ErrorKind::Conflict.because(format!(
                "host {name} is lost. Cluster {id} goes on if that comes back with it; `lockstep wait {id}` gives it up"
            )))
        })
    }
}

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
