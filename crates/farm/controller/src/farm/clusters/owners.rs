//! Clusters that last only as long as their client keeps renewing a lease, whether or not they have ended, and batches
//! that run only that long.

use super::steering::check_owner;
use crate::{
    farm::{
        batches::Batches,
        leader::Leader,
        state::{Farm, OWNER_FOLDER, owner_key},
    },
    principal::Principal,
    store::Write,
};
use lockstep_api::{ClusterId, ErrorKind, Owner, Result, Team};
use lockstep_liveness::OwnersClock;
use std::{convert::Infallible, sync::Arc, time::Duration};

pub const UNCLAIMED_FOLDER: &str = "unclaimed-1/";
const TICK: Duration = Duration::from_millis(500);
const CLAIM_PATIENCE: Duration = Duration::from_secs(8);

impl Farm {
    pub(super) fn end_wait_for_claim(&mut self, id: ClusterId) -> Option<Write> {
        self.unclaimed.remove(&id).map(|_| Write::Delete(format!("{UNCLAIMED_FOLDER}{id}")))
    }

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
        for (id, ()) in self.store().all(UNCLAIMED_FOLDER).await? {
            farm.unclaimed.insert(id.parse()?, Some(Duration::ZERO));
        }
        Ok(())
    }

    /// Checks a fork's owner. The copies are their source's team's, so an owner of another team is `NAME@TEAM` to them.
    pub fn owner_of_copies(&self, source: ClusterId, owner: Owner, team: &Team) -> Result<Owner> {
        check_owner(Some(&owner))?;
        let is_own = self.farm().team_of(source).as_ref() == Some(team);
        Ok(if is_own { owner } else { Owner { name: format!("{}@{team}", owner.name), ..owner } })
    }

    pub fn renew_owner(&self, name: &str, team: &Team) {
        let mut farm = self.farm();
        farm.renewed_owners.insert((team.clone(), name.to_owned()));
        let elsewhere = format!("{name}@{team}");
        let is_its = |id, owner: &str| owner == elsewhere || owner == name && farm.team_of(id).as_ref() == Some(team);
        let its = farm.leases.iter().filter(|(id, lease)| is_its(**id, &lease.owner.name));
        for id in Vec::from_iter(its.map(|(id, _)| *id)) {
            farm.leases.entry(id).and_modify(|lease| lease.unrenewed = Duration::ZERO);
        }
    }

    /// Has new clusters removed unless they are claimed soon.
    pub fn await_claim(&self, clusters: impl IntoIterator<Item = ClusterId>) {
        let mut farm = self.farm();
        for id in clusters {
            self.expect_claim(&mut farm, id);
            farm.unclaimed.insert(id, Some(Duration::ZERO));
        }
    }

    /// The same before a cluster's client has its answer, so the time runs only under a later leader.
    pub(super) fn expect_claim(&self, farm: &mut Farm, id: ClusterId) {
        if farm.unclaimed.insert(id, None).is_none() {
            self.journal.write([Write::put(format!("{UNCLAIMED_FOLDER}{id}"), &())]);
        }
    }

    /// The time for a cluster's claim begins only once this work is over.
    pub(super) async fn without_claim<T>(&self, id: ClusterId, work: impl Future<Output = T>) -> T {
        let set = |waited| _ = self.farm().unclaimed.entry(id).and_modify(|known| *known = waited);
        scopeguard::defer!(set(Some(Duration::ZERO)));
        // An earlier try of the same request may end at any time, and start the count.
        let keep = async {
            loop {
                set(None);
                tokio::time::sleep(TICK).await;
            }
        };
        tokio::select! { done = work => done, never = keep => never }
    }

    /// What takes a team's room may be a lost try of this very request. So a refusal for room counts only once each cluster
    /// that was unclaimed has been claimed or removed.
    pub(super) async fn despite_unclaimed<T, F: Future<Output = Result<T>>>(
        &self,
        team: Option<&Team>,
        make: impl Fn() -> F,
    ) -> Result<T> {
        let unclaimed = {
            let farm = self.farm();
            let awaited = farm.unclaimed.iter().filter(|(_, waited)| waited.is_some()).map(|(id, _)| *id);
            Vec::from_iter(awaited.filter(|id| farm.team_of(*id).as_ref() == team))
        };
        match make().await {
            Err(error) if error.kind == ErrorKind::NoRoom && !unclaimed.is_empty() => {}
            made => return made,
        }
        while unclaimed.iter().any(|id| self.farm().unclaimed.get(id).is_some_and(Option::is_some)) {
            tokio::time::sleep(TICK).await;
        }
        make().await
    }

    pub fn claim(&self, clusters: &[ClusterId], who: &Principal) -> Result<()> {
        let mut farm = self.farm();
        let own =
            Vec::from_iter(clusters.iter().filter(|id| farm.team_of(**id).is_some_and(|its| who.may_change(&its))));
        own.iter().filter_map(|id| farm.end_wait_for_claim(**id)).for_each(|write| self.journal.write([write]));
        // A fork's copies run out together. If only some have gone, another client has removed those.
        let gone = clusters.first().filter(|_| own.is_empty());
        let why = |id| {
            format!("cluster {id} has been removed, as a new one is unless it is claimed within {CLAIM_PATIENCE:?}")
        };
        gone.map_or(Ok(()), |id| Err(ErrorKind::Conflict.because(why(id))))
    }

    /// Time is counted in ticks, so that a controller that was stalled, or has just taken over, blames nobody.
    pub(in crate::farm) async fn keep_watching_owners(self: &Arc<Self>) -> Infallible {
        let mut clock = OwnersClock::default();
        loop {
            let ((), Ok(())) = tokio::join!(tokio::time::sleep(TICK), self.journal.can_answer()) else { continue };
            let (farm, mut expired) = (&mut *self.farm(), Vec::new());
            let hosts = farm.hosts.values().filter(|host| host.is_expected() && !host.liveness.is_dead()).count();
            let counted = clock.count(TICK, farm.heard_hosts(), hosts);
            for (id, lease) in &mut farm.leases {
                if lease.runs_out_in(counted) {
                    tracing::info!(cluster = %id, owner = lease.owner.name, "removed, since its owner's lease ran out");
                    expired.push(*id);
                }
            }
            farm.unclaimed.values_mut().flatten().for_each(|waited| *waited += TICK);
            expired
                .extend(farm.unclaimed.iter().filter(|(_, waited)| **waited > Some(CLAIM_PATIENCE)).map(|(id, _)| *id));
            expired.into_iter().for_each(|id| self.discard(farm, id, Vec::new()));
            Batches::of(self).age_leases(farm, counted);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::farm::{
        hosts::fake::FakeAgent,
        tests::{HOST, Stores, add_callers},
    };

    #[tokio::test]
    async fn a_lease_stands_still_in_a_cut_though_its_owner_was_heard_in_it() {
        let work = async |leader: &Arc<Leader>| {
            let _agent = FakeAgent::join(leader, HOST);
            FakeAgent::join(leader, "away").hang_up();
            let id = add_callers(leader).await;
            {
                let farm = &mut *leader.farm();
                farm.lease(id, Some(Owner { name: "owner".to_owned(), lease_ms: 60_000 }));
            }
            // The wait for a claim shows when a tick has passed.
            leader.await_claim([id]);
            let tick = async {
                while leader.farm().unclaimed[&id] == Some(Duration::ZERO) {
                    tokio::time::sleep(TICK / 10).await;
                }
            };
            tokio::select! { never = leader.keep_watching_owners() => match never {}, () = tick => {} }
            assert_eq!(leader.farm().leases[&id].unrenewed, Duration::ZERO);
        };
        Stores::new().term(usize::MAX, work).await.unwrap();
    }
}
