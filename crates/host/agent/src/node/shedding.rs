//! Ends batches' clusters before the host runs out of memory, which would first make it too slow to be heard.
//!
//! The youngest goes first, so the oldest gets to its end. The farm runs the others again.

use super::{Node, State, parts::Held, shortage::CHECK_EVERY};
use crate::{Part, memory};
use lockstep_api::{Cause, ClusterId, link::PartState};
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// The host takes a while to free the memory of processes that have ended.
const FREEING: Duration = Duration::from_millis(300);

/// Why a cluster was ended, in words that follow its host's name.
pub(super) fn why(cause: Cause) -> &'static str {
    if cause == Cause::Outgrown {
        "has too little memory for it"
    } else {
        "ran short of memory, and kept its other work"
    }
}

impl State {
    fn live_parts(&self) -> impl Iterator<Item = (ClusterId, &Held)> {
        self.parts.iter().filter(|(_, held)| held.is_live() && held.shed.is_none()).map(|(id, held)| (*id, held))
    }

    /// The shards of batches that are in a state, from the oldest on.
    fn sheddable(&self, state: &PartState) -> Vec<ClusterId> {
        let parts = self.live_parts().filter(|(_, held)| !held.lineage.steered && held.state == *state);
        let mut parts: Vec<_> = parts.map(|(id, held)| (held.since, id)).collect();
        parts.sort_unstable();
        parts.into_iter().map(|(_, id)| id).collect()
    }

    /// The youngest paused base run that a shard does not come from.
    fn trunk_beside(&self, spared: Option<ClusterId>) -> Option<ClusterId> {
        let is_kin = |id: &ClusterId| {
            spared.is_some_and(|spared| Arc::ptr_eq(&self.parts[id].lineage, &self.parts[&spared].lineage))
        };
        self.sheddable(&PartState::Paused).into_iter().rfind(|id| !is_kin(id))
    }

    fn shed(&mut self, id: ClusterId, cause: Cause) -> Option<Part> {
        tracing::warn!(cluster = %id, "this host {}", why(cause));
        let held = self.parts.get_mut(&id)?;
        held.shed = Some(cause);
        held.part.clone()
    }

    /// The last that runs may go further into the reserve, since it has nowhere better to go.
    fn shed_one(&mut self, memory: &memory::Memory) -> Option<Part> {
        let parts = self.live_parts().filter_map(|(_, held)| held.part.as_ref());
        let held_bytes: u64 = parts.map(|part| part.gauges().memory_bytes.load(Relaxed)).sum();
        // Ending them would then gain little: other programs have the memory.
        if held_bytes < memory.free_bytes {
            return None;
        }
        let running = self.sheddable(&PartState::Running);
        let oldest = running.first().copied();
        if let Some(id) = running.into_iter().skip(1).last().or_else(|| self.trunk_beside(oldest)) {
            return self.shed(id, Cause::CrowdedOut);
        }
        if !std::mem::take(&mut self.trunks).is_empty() || memory.free_bytes >= memory.reserve_bytes() / 4 {
            return None;
        }
        // The controller weighs what clients' clusters hold.
        let has_company = held_bytes < memory.total_bytes / 4;
        self.shed(oldest?, if has_company { Cause::CrowdedOut } else { Cause::Outgrown })
    }
}

async fn remove(part: Option<Part>) -> bool {
    let Some(part) = part else { return false };
    part.remove().await;
    tokio::time::sleep(FREEING).await;
    true
}

impl Node {
    pub(super) async fn shed_while_exhausted(&self) -> Infallible {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let has_parts = !self.state.lock().parts.is_empty();
            let is_exhausted = |memory: &memory::Memory| memory.free_bytes < memory.reserve_bytes() / 2;
            if let Some(memory) = has_parts.then(memory::measure).filter(is_exhausted)
                && !self.make_room().await
            {
                let part = self.state.lock().shed_one(&memory);
                remove(part).await;
            }
        }
    }

    /// Ends another base run for a batch's fork that does not fit, if nothing runs that would free the room in time.
    pub(super) async fn shed_for_fork(&self, source: ClusterId) -> bool {
        let part = {
            let state = &mut *self.state.lock();
            let is_stuck = state.parts.get(&source).is_some_and(|held| !held.lineage.steered && held.shed.is_none())
                && state.sheddable(&PartState::Running).is_empty();
            is_stuck
                .then(|| state.trunk_beside(Some(source)))
                .flatten()
                .and_then(|id| state.shed(id, Cause::CrowdedOut))
        };
        remove(part).await
    }
}
