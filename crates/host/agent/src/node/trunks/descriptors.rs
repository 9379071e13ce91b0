//! An agent offers its descriptors as if it kept no base runs, so those may have only what no cluster needs.

use crate::node::{Node, State, parts::ForkLineage};
use lockstep_api::link::descriptors_of_part;
use std::sync::Arc;

impl State {
    /// Drops a base run unless all fit in so many, along with the clusters. Idle ones go first.
    pub(super) fn drop_trunk_beyond(&mut self, descriptors: u64) -> Option<super::Trunk> {
        let need = |lineage: &Arc<ForkLineage>| descriptors_of_part(lineage.members.len() as u64);
        let all =
            self.trunks.iter().map(|trunk| &trunk.paused.lineage).chain(self.parts.values().map(|held| &held.lineage));
        if self.trunks.is_empty() || all.map(need).sum::<u64>() <= descriptors {
            return None;
        }
        let place = self.trunks.iter().position(|trunk| self.is_idle(trunk));
        tracing::info!("a cached base run gives up its descriptors");
        Some(self.trunks.remove(place.unwrap_or(0)))
    }
}

impl Node {
    /// Returns once cached base runs have left enough for more shards, each of so many members.
    pub(in crate::node) async fn free_descriptors(&self, parts: usize, members: usize) {
        let left = self.agent.descriptors.saturating_sub(parts as u64 * descriptors_of_part(members as u64));
        loop {
            let Some(trunk) = self.state.lock().drop_trunk_beyond(left) else { return };
            // One that is being copied or stored goes when that is done.
            if let Some(paused) = Arc::into_inner(trunk.paused) {
                paused.part.remove().await;
            }
        }
    }
}
