//! Clusters that last only as long as their caller keeps renewing a lease, whether or not they have ended.

use crate::{
    farm::{
        leader::Leader,
        state::{Farm, Lease, OWNER_FOLDER, owner_key},
    },
    store::Write,
};
use lockstep_api::{ClusterId, Result};
use std::{convert::Infallible, sync::Arc, time::Duration};

const TICK: Duration = Duration::from_millis(500);

impl Farm {
    /// Gives the write that keeps a cluster's owner once it has ended.
    pub(super) fn save_owner(&self, id: ClusterId) -> Option<Write> {
        self.leases.get(&id).map(|lease| Write::put(owner_key(id), &lease.owner))
    }
}

impl Leader {
    pub(super) async fn load_owners(&self, farm: &mut Farm) -> Result<()> {
        for (id, owner) in self.store().all(OWNER_FOLDER).await? {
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
