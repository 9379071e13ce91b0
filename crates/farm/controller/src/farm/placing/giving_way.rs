//! A paused base run uses no core, so it counts against no share. But it holds memory, processes and descriptors, and gives
//! those up to a batch that has the better right to them, or to a client's cluster that must move.
//! It boots again when its own turn comes.

use crate::farm::{
    leader::Leader,
    state::{Activity, Farm, Recording},
};
use itertools::Itertools;
use lockstep_api::{ClusterId, Team};
use lockstep_placing::Quota;
use std::{collections::HashMap, sync::Arc, time::Duration};

/// One base run goes at a time, and its host's figures must show that before the next does.
const GAP: Duration = Duration::from_secs(1);
/// Only the first few that keep room are looked at.
const MOST_KEEPERS: usize = 8;

/// What a team's batches have on hosts.
#[derive(Clone, Copy, Default)]
struct Holding {
    /// A base run and one branch count as one, since whoever gets a base run's room will have both.
    clusters: usize,
    trunks: usize,
}

/// Takes the batch of each cluster, and whether it is a base run.
fn holdings<'a>(clusters: impl Iterator<Item = (&'a str, bool)>) -> HashMap<Team, Holding> {
    let mut holdings = HashMap::<Team, Holding>::new();
    for (batch, kinds) in clusters.into_group_map() {
        let trunks = kinds.iter().filter(|is_trunk| **is_trunk).count();
        let holding = holdings.entry(Team::of_batch(batch)).or_default();
        holding.clusters += trunks.max(kinds.len() - trunks);
        holding.trunks += trunks;
    }
    holdings
}

/// Follows a round in which room was kept for these batches.
pub fn make_way(leader: &Arc<Leader>, farm: &mut Farm, keepers: &[String]) {
    if keepers.is_empty() && farm.plan.kept_for_caller.is_empty() || farm.agenda.is_making_way {
        return;
    }
    let before_caller = farm.idle_trunks(farm.plan.kept_for_caller.iter().copied()).into_iter().map(|(trunk, _)| trunk);
    if let Some(trunk) = before_caller.max_by_key(|trunk| farm.clusters[trunk].placed) {
        tracing::info!(cluster = %trunk, "a paused base run is evicted for a client's cluster that must move");
        leader.discard(farm, trunk, Vec::new());
    } else if let Some((trunk, keeper)) = farm.trunk_in_the_way(keepers) {
        tracing::info!(cluster = %trunk, batch = keeper, "a paused base run is evicted");
        leader.discard(farm, trunk, Vec::new());
    }
    farm.agenda.is_making_way = true;
    let later = leader.clone();
    leader.spawn(async move {
        tokio::time::sleep(GAP).await;
        later.farm().agenda.is_making_way = false;
        later.replan.notify_one();
    });
}

impl Farm {
    /// Those on these hosts, with their batches. A base run that has several branches at work is not idle: their ends
    /// bring room.
    fn idle_trunks(&self, hosts: impl Iterator<Item = usize>) -> Vec<(ClusterId, &str)> {
        let trunks = hosts.flat_map(|host| &self.plan.parts[host]).filter(|part| part.is_trunk);
        let idle = |id: ClusterId| {
            let batch = self.clusters.get(&id)?.batch()?;
            let jobs =
                || self.batches.get(batch).and_then(|it| it.queue.as_ref()).into_iter().flat_map(|it| it.waiting());
            let open =
                jobs().find(|open| open.replicas.iter().any(|it| it.cluster == id && it.activity == Activity::Idle))?;
            let is_busy = self.plan.running.count(batch) > jobs().map(|open| open.replicas.len()).sum();
            (open.recording != Recording::Taking && !is_busy).then_some((id, batch))
        };
        trunks.filter_map(|part| idle(part.cluster)).collect()
    }

    /// The youngest that must give way to one of these batches, and that batch.
    fn trunk_in_the_way<'a>(&self, keepers: &'a [String]) -> Option<(ClusterId, &'a str)> {
        let trunks = self.idle_trunks((0..self.plan.names.len()).filter(|host| self.plan.room.is_crowded(*host)));
        trunks.first()?;
        let holdings =
            holdings(self.clusters.iter().filter_map(|(id, it)| Some((it.batch()?, self.replica(*id).is_some()))));
        let standing = |team: &Team| (holdings.get(team).copied().unwrap_or_default(), self.quota(team));
        let gives_way = |batch: &str, keeper: &str| {
            let [team, other] = [batch, keeper].map(Team::of_batch);
            if team == other {
                return self.batches[batch].record.priority < self.batches[keeper].record.priority;
            }
            let ((own, Quota { weight, most, .. }), (theirs, quota)) = (standing(&team), standing(&other));
            // The other team must not be the one to give way once it has the room.
            own.trunks > most || own.clusters * quota.weight as usize > (theirs.clusters + 1) * weight as usize
        };
        keepers.iter().take(MOST_KEEPERS).find_map(|keeper| {
            let yielding = trunks.iter().filter(|(_, batch)| gives_way(batch, keeper));
            yielding.max_by_key(|(id, _)| self.clusters[id].placed).map(|(id, _)| (*id, &**keeper))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trunk_with_one_branch_holds_no_more_than_a_newcomer_would() {
        let held = |clusters: &[(&str, bool)]| holdings(clusters.iter().copied())[&Team::of_batch("a@red")].clusters;
        let [trunk, branch, other] = [("a@red", true), ("a@red", false), ("b@red", false)];
        assert_eq!([held(&[trunk]), held(&[trunk, branch])], [1; 2]);
        assert_eq!([held(&[trunk, other]), held(&[trunk, trunk, branch]), held(&[trunk, branch, branch])], [2; 3]);
    }
}
