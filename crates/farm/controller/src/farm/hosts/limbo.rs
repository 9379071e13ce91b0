//! The last host to be heard may be dead, or only cut off. Its callers' clusters cannot run again, so failing them gains
//! nothing until somebody needs an answer. They are kept in *limbo*, and go on if their host comes back with them.

use super::Hosts;
use crate::farm::{
    solitude::FINDING_TIME,
    state::{Farm, Host},
};
use std::time::Duration;

impl Hosts<'_> {
    pub(super) fn may_be_cut_off(self, farm: &Farm) -> bool {
        !self.leader.controller.config.has_own_hosts && !farm.hosts.values().any(Host::is_heard)
    }

    /// A cluster's limbo ends when a caller asks about it, when other hosts have been back for a while, or when its host is given up.
    pub(super) fn age_limbo(self, farm: &mut Farm, tick: Duration) {
        let asked = self.leader.askers.subjects();
        if farm.limbo.is_empty() {
            return;
        }
        let is_alone = self.may_be_cut_off(farm);
        for name in Vec::from_iter(farm.limbo.keys().cloned()) {
            farm.limbo.entry(name.clone()).and_modify(|late| *late += tick * u32::from(!is_alone));
            let is_expected = farm.hosts.get(&name).is_some_and(Host::is_expected);
            if is_alone && asked.contains(&None) || farm.limbo[&name] >= FINDING_TIME || !is_expected {
                self.lose_parts(farm, &name, super::EXPIRY, |_| false);
            } else if is_alone && farm.clusters.on(&name).any(|(id, _)| asked.contains(&Some(id))) {
                self.lose_parts(farm, &name, super::EXPIRY, |id| !asked.contains(&Some(id)));
            }
        }
    }
}
