//! Clusters that last only as long as their caller keeps renewing a lease, whether or not they have ended.

use crate::{
    farm::{Farm, Leader},
    store::Write,
};
use lockstep_api::{ClusterId, Owner, Result};
use std::{convert::Infallible, sync::Arc, time::Duration};

/// A cluster that is on hosts has its owner in its placement. One that has ended has it here.
const FOLDER: &str = "owner/";
const TICK: Duration = Duration::from_millis(500);

pub struct Lease {
    pub owner: Owner,
    /// The time since its owner was heard from.
    unrenewed: Duration,
}

pub fn owner_key(id: ClusterId) -> String {
    format!("{FOLDER}{id}")
}

impl Farm {
    pub(super) fn lease(&mut self, id: ClusterId, owner: Option<Owner>) {
        self.leases.extend(owner.map(|owner| (id, Lease { owner, unrenewed: Duration::ZERO })));
    }

    /// Gives the write that keeps a cluster's owner once it has ended.
    pub(super) fn save_owner(&self, id: ClusterId) -> Option<Write> {
        self.leases.get(&id).map(|lease| Write::put(owner_key(id), &lease.owner))
    }
}

impl Leader {
    pub(super) async fn load_owners(&self, farm: &mut Farm) -> Result<()> {
        for (id, owner) in self.store().all(FOLDER).await? {
            farm.lease(id.parse()?, owner);
        }
        Ok(())
    }

    pub fn renew_owner(&self, name: &str) {
        let mut farm = self.farm();
        farm.leases
            .values_mut()
            .filter(|lease| lease.owner.name == name)
            .for_each(|own| own.unrenewed = Duration::ZERO);
    }

    /// Time is counted in ticks, so that a controller that was stalled, or has just taken over, blames nobody.
    pub(in crate::farm) async fn keep_watching_owners(self: &Arc<Self>) -> Infallible {
        loop {
            let ((), Ok(())) = tokio::join!(tokio::time::sleep(TICK), self.may_blame()) else { continue };
            let (farm, mut expired) = (&mut *self.farm(), Vec::new());
            for (id, Lease { owner, unrenewed }) in &mut farm.leases {
                if unrenewed.as_millis() >= owner.lease_ms.into() {
                    tracing::info!(cluster = %id, owner = owner.name, "removed, since its owner's lease ran out");
                    expired.push(*id);
                }
                *unrenewed += TICK;
            }
            expired.into_iter().for_each(|id| self.discard(farm, id, Vec::new()));
        }
    }
}
