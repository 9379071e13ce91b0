//! A caller's cluster may have moved since the backup that a farm was restored from, and a lost store cannot say where.
//!
//! A move leaves its old parts fenced for good, so a part that takes commands is of the one living copy, and names its hosts.
//! Until agents have had a lease in which to come, such a cluster is neither failed where it was nor removed where it is.

use super::{Hosts, LEASE};
use crate::farm::{
    leader::Leader,
    state::{Cluster, Farm, Standing},
};
use lockstep_api::{
    ClusterId, Result,
    link::{Agent, Answer, Command, PartState},
    moving::Step,
};
use std::{sync::Arc, time::Duration};

impl Farm {
    pub(in crate::farm) fn may_have_moved(&self, id: ClusterId) -> bool {
        let is_unheard = |cluster: &Cluster| cluster.inherited && cluster.batch().is_none() && cluster.loss.is_none();
        self.is_restored && self.hearing_time < LEASE && self.clusters.get(&id).is_some_and(is_unheard)
    }
}

impl Leader {
    /// Takes a cluster's hosts from one that holds it. Each of that host's heartbeats is another try.
    pub(in crate::farm) async fn relocate(self: Arc<Self>, id: ClusterId, holder: String) -> Result<()> {
        let call = |request| self.farm().call_host(&holder, id, request);
        call(Command::Status.into()).await?;
        let Answer::Spec(spec) = call(Step::Describe.into()).await? else { return Ok(()) };
        let farm = &mut *self.farm();
        let has_joined =
            |agent: &Agent| farm.hosts.get(&agent.name).is_some_and(|it| it.is_heard() && it.record.agent == *agent);
        if farm.may_have_moved(id)
            && farm.clusters[&id].part_on(&holder).is_none()
            && spec.agents.iter().all(has_joined)
        {
            farm.clusters.change_hosts(id, spec.agents.iter().map(|agent| agent.name.clone()));
            farm.clusters.modify(id, |cluster| {
                cluster.parts.iter_mut().for_each(|part| part.standing = Standing::Held(PartState::Preparing));
                self.journal.write(cluster.save(id));
            });
            farm.unfound.retain(|(missing, ..)| *missing != id);
            // An agent says what it holds when it connects.
            spec.agents.iter().filter_map(|agent| farm.link(&agent.name).ok()).for_each(|link| link.closed.cancel());
        }
        Ok(())
    }
}

impl Hosts<'_> {
    pub(super) fn age_unfound(self, farm: &mut Farm, tick: Duration) {
        farm.hearing_time += tick;
        if farm.hearing_time >= LEASE {
            std::mem::take(&mut farm.unfound)
                .into_iter()
                .for_each(|(id, host, loss)| self.lose_part(farm, id, &host, loss));
        }
    }
}
