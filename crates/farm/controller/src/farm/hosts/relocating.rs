//! A caller's cluster may have moved since the backup that a farm was restored from, and a lost store cannot say where.
//!
//! A move leaves its old parts fenced for good, so any other is of the one living copy, and names its hosts.
//! Until agents have had a lease in which to come, such a cluster is neither failed where it was nor removed where it is.

use super::{Hosts, LEASE};
use crate::farm::{
    leader::Leader,
    state::{Cluster, Farm, Standing},
};
use lockstep_api::{
    ClusterId, Result,
    link::{Agent, Answer, PartState},
    moving::{Move, Placement, Step, Undecided},
};
use std::{sync::Arc, time::Duration};

const DOUBT_GAP: Duration = Duration::from_millis(100);

impl Farm {
    /// It may though its hosts have reported it, since a fenced part is reported like any other.
    fn may_turn_up(&self, id: ClusterId) -> bool {
        let is_sought = |cluster: &Cluster| cluster.batch().is_none() && cluster.loss.is_none();
        self.is_restored && self.hearing_time < LEASE && self.clusters.get(&id).is_some_and(is_sought)
    }

    pub(in crate::farm) fn may_have_moved(&self, id: ClusterId) -> bool {
        self.may_turn_up(id) && self.clusters[&id].inherited
    }
}

impl Leader {
    /// Takes a cluster's hosts from one that holds it, if it may have moved, and says whether it may.
    pub(in crate::farm) fn look_for(self: &Arc<Self>, farm: &Farm, id: ClusterId, holder: &str) -> bool {
        let may_turn_up = farm.may_turn_up(id);
        if may_turn_up {
            self.ask_holder(farm, id, holder);
        }
        may_turn_up
    }

    /// A try that the record does not name may have been decided in a store that is lost, so its old parts must wait.
    pub(in crate::farm) async fn await_holders(&self, id: ClusterId, attempt: Placement) {
        let is_in_doubt = |farm: &Farm| farm.may_turn_up(id) && farm.clusters[&id].moves.placement != attempt;
        while is_in_doubt(&self.farm()) {
            tokio::time::sleep(DOUBT_GAP).await;
        }
    }

    /// Any spread cluster's parts may have changed places among the same hosts. Those are asked whenever all have come,
    /// and when a move has failed, since an answer can be lost.
    pub(in crate::farm) fn check_order(self: &Arc<Self>, farm: &Farm, id: ClusterId) {
        let hosts = farm.clusters.get(&id).filter(|_| farm.is_restored).map(Cluster::hosts).unwrap_or_default();
        if hosts.len() > 1 && hosts.iter().all(|host| farm.link(host).is_ok()) {
            hosts.iter().for_each(|host| self.ask_holder(farm, id, host));
        }
    }

    fn ask_holder(self: &Arc<Self>, farm: &Farm, id: ClusterId, holder: &str) {
        let relocated = self.clone().relocate(id, holder.to_owned(), farm.clusters[&id].moves.placement);
        self.spawn(async { drop(relocated.await) });
    }

    /// Only a part that is not where the farm has it is believed, so no answer changes a record that is right.
    async fn relocate(self: Arc<Self>, id: ClusterId, holder: String, placement: Placement) -> Result<()> {
        let located = self.farm().call_host(&holder, id, Step::Locate.into());
        match located.await? {
            Answer::Spec(spec) => {
                let farm = &mut *self.farm();
                if farm.clusters.get(&id).is_some_and(|it| it.hosts().get(usize::from(spec.part)) != Some(&holder)) {
                    // The backup's placement would lift the fence of a part that was left behind.
                    self.record_move(farm, id, placement, Move { to: Placement(rand::random()), agents: spec.agents });
                }
            }
            Answer::Undecided(Undecided { from: Some(from), attempt }) if ![from, attempt.to].contains(&placement) => {
                self.finish_move(id, placement, attempt).await?;
            }
            _ => {}
        }
        Ok(())
    }

    /// If a cluster's only part awaits a try's decision on both its old host and its new one, neither has run on.
    async fn finish_move(&self, id: ClusterId, placement: Placement, attempt: Move) -> Result<()> {
        let [new] = &attempt.agents[..] else { return Ok(()) };
        let located = self.farm().call_host(&new.name, id, Step::Locate.into());
        let Answer::Undecided(arrival) = located.await? else { return Ok(()) };
        let farm = &mut *self.farm();
        if arrival.attempt.to == attempt.to && farm.may_turn_up(id) {
            self.record_move(farm, id, placement, attempt);
        }
        Ok(())
    }

    /// It does nothing unless the cluster is as it was under that placement, and all its new agents have joined.
    fn record_move(&self, farm: &mut Farm, id: ClusterId, placement: Placement, Move { to, agents }: Move) {
        let has_joined =
            |agent: &Agent| farm.hosts.get(&agent.name).is_some_and(|it| it.is_heard() && it.record.agent == *agent);
        let is_as_it_was = |it: &Cluster| {
            it.loss.is_none() && !it.life.is_closing() && it.moves.placement == placement && it.moves.targets.is_empty()
        };
        if farm.clusters.get(&id).is_some_and(is_as_it_was) && agents.iter().all(has_joined) {
            let reported = |agent: &Agent| Some(farm.clusters[&id].part_on(&agent.name)?.standing.clone());
            let standings: Option<Vec<_>> = agents.iter().map(reported).collect();
            let standings = standings.filter(|_| farm.unfound.iter().all(|(missing, ..)| *missing != id));
            if standings.is_none() {
                // An agent says what it holds when it connects.
                agents.iter().filter_map(|agent| farm.link(&agent.name).ok()).for_each(|link| link.closed.cancel());
            }
            farm.clusters.change_hosts(id, agents.iter().map(|agent| agent.name.clone()));
            farm.clusters.modify(id, |cluster| {
                cluster.moves.placement = to;
                let mut standings = standings.into_iter().flatten();
                for part in &mut cluster.parts {
                    part.standing = standings.next().unwrap_or(Standing::Held(PartState::Preparing));
                }
                self.journal.write(cluster.save(id));
            });
            farm.unfound.retain(|(missing, ..)| *missing != id);
        }
    }
}

impl Hosts<'_> {
    pub(super) fn age_unfound(self, farm: &mut Farm, tick: Duration) {
        farm.hearing_time += tick * u32::from(!farm.spares_callers);
        if farm.hearing_time >= LEASE {
            std::mem::take(&mut farm.unfound)
                .into_iter()
                .for_each(|(id, host, loss)| self.lose_part(farm, id, &host, loss));
        }
    }
}
