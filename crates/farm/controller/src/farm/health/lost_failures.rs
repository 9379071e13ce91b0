//! Judging the failure of a lost attempt by the files that it missed. Its agent or its leader may have stopped before that.

use super::{is_replay, peers};
use crate::farm::{
    leader::Leader,
    state::{Farm, Health, Loss, Origin},
};
use itertools::Itertools;
use lockstep_api::ClusterId;
use std::sync::Arc;

impl Farm {
    /// Those of a cluster's episode, and of its base run.
    fn losses_mut(&mut self, id: ClusterId) -> Vec<&mut Loss> {
        let origin = self.clusters.get(&id).filter(|it| !is_replay(it)).map(|it| it.origin.clone());
        let Some(Origin::Batch { batch, slot }) = origin else { return Vec::new() };
        let all = self.queue_mut(&batch).into_iter().flat_map(|queue| queue.losses.range_mut(slot.root()..=slot));
        all.filter(|(own, _)| [slot, slot.root()].contains(own)).flat_map(|(_, losses)| losses).collect()
    }
}

impl Leader {
    /// Voids each earlier failure of a cluster's episode that missed a file which most hosts have, and then goes on.
    pub(in crate::farm) fn examine_lost_failures(
        self: &Arc<Self>,
        farm: &mut Farm,
        id: ClusterId,
        then: fn(&Arc<Self>, &mut Farm, ClusterId),
    ) {
        let missed = farm.losses_mut(id).into_iter().flat_map(|loss| &loss.failure).flat_map(|it| &it.missed);
        let paths = Vec::from_iter(missed.filter(|path| !self.may_differ(path)).unique().cloned());
        if paths.is_empty() {
            return then(self, farm, id);
        }
        let leader = self.clone();
        self.spawn(async move {
            let censuses = leader.survey(paths, "").await;
            let farm = &mut *leader.farm();
            let hosts = peers(&*farm.hosts);
            let is_needed = |(path, census)| Some((String::clone(path), Health::why_needed(&hosts, path, census)?));
            let (needed, mut void) = (Vec::from_iter(censuses.iter().filter_map(is_needed)), Vec::new());
            for loss in farm.losses_mut(id) {
                let missed = loss.failure.as_mut().map(|it| std::mem::take(&mut it.missed)).unwrap_or_default();
                let lacks = Vec::from_iter(needed.iter().filter(|(path, _)| missed.contains(path)));
                let Some((_, why)) = lacks.first() else { continue };
                loss.reason = format!("it failed on a host that {why}, and then {}", loss.reason);
                loss.failed_without = lacks.iter().map(|(path, _)| path.clone()).collect();
                (loss.failure, loss.of_sick_host) = (None, true);
                void.extend(loss.cluster);
            }
            void.into_iter().for_each(|attempt| leader.void_for_search(farm, id, attempt));
            then(&leader, farm, id);
        });
    }
}
