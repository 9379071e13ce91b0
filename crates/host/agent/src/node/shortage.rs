//! Keeps forks' copies from using up the host's memory.
//!
//! A copy is admitted on the little that it does not share with its source, and then grows. While memory is short, all
//! running copies stand still but for one branch, which ends in time and frees its share, and one client's fork, for which
//! somebody is waiting. Standing still shows on no clock.

use super::Node;
use crate::{
    Answer, Command, Part,
    memory::{self, Memory},
};
use futures_util::future::join_all;
use lockstep_api::{ClusterId, link::PartState};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

pub const CHECK_EVERY: Duration = Duration::from_millis(100);
/// Clients' requests wait while a cluster stands still, so each stop is short.
const STOP_FOR: Duration = Duration::from_millis(500);
const STOP_LEASE_MS: u64 = 5000;

/// `growth_bytes` is what the copies that go on may yet take.
fn is_short(memory: Memory, growth_bytes: u64) -> bool {
    memory.free_bytes < memory.reserve_bytes() + growth_bytes
}

/// Cached base runs go well before anything has to stand still.
fn is_crowded(Memory { total_bytes, free_bytes }: Memory, growth_bytes: u64) -> bool {
    is_short(Memory { total_bytes, free_bytes: free_bytes / 2 }, growth_bytes)
}

struct RunningCopy {
    id: ClusterId,
    is_callers: bool,
    memory_bytes: u64,
}

/// The batches' copies, and the clients'.
fn by_kind(copies: &[RunningCopy]) -> [impl Iterator<Item = &RunningCopy>; 2] {
    [false, true].map(|is_callers| copies.iter().filter(move |copy| copy.is_callers == is_callers))
}

/// One of each kind. All hosts have the same order, so those that share clusters cannot stop them all between them.
fn spared(copies: &[RunningCopy]) -> [Option<ClusterId>; 2] {
    by_kind(copies).map(|kind| kind.map(|copy| copy.id).min())
}

/// A copy may yet write to all that it shares, and any may be spared next. So the largest of each kind must fit a second time.
fn growth_bytes(copies: &[RunningCopy]) -> u64 {
    by_kind(copies).into_iter().filter_map(|kind| kind.map(|copy| copy.memory_bytes).max()).sum()
}

impl Node {
    pub(super) async fn stop_copies_while_short(&self) -> Infallible {
        loop {
            let (copies, growth_bytes) = self.copies_to_stop();
            if self.keeps_trunks() && is_crowded(memory::measure(), growth_bytes) && self.make_room().await {
                continue;
            }
            let short = !copies.is_empty() && is_short(memory::measure(), growth_bytes);
            let was_short = std::mem::replace(&mut self.state.lock().is_short, short);
            if short && !was_short {
                tracing::warn!(clusters = copies.len(), "memory is short, so forks take turns");
            }
            if short {
                join_all(copies.iter().map(|(copy, stop)| stop.make(copy))).await;
            } else {
                tokio::time::sleep(CHECK_EVERY).await;
            }
        }
    }

    /// With the room to keep for the others.
    fn copies_to_stop(&self) -> (Vec<(Part, BriefStop)>, u64) {
        let state = self.state.lock();
        let running = state.parts.iter().filter(|(_, held)| held.is_copy && held.state == PartState::Running);
        let running = running.filter_map(|(id, held)| Some((*id, held, held.part.as_ref()?)));
        let copies = Vec::from_iter(running.clone().map(|(id, held, part)| RunningCopy {
            id,
            is_callers: held.lineage.steered,
            memory_bytes: part.gauges().memory_bytes.load(Relaxed),
        }));
        let spared = spared(&copies);
        let others = running.filter(|(id, ..)| !spared.contains(&Some(*id)));
        (
            others.map(|(_, held, part)| (part.clone(), held.brief_stop.clone())).collect(),
            if copies.len() > 1 { growth_bytes(&copies) } else { 0 },
        )
    }
}

/// The lease under which a copy stands still for memory, while it does.
#[derive(Clone, Default)]
pub struct BriefStop(Arc<Mutex<Option<u64>>>);

impl BriefStop {
    /// A cluster that cannot stop in time is given up on, and goes on by itself.
    async fn make(&self, part: &Part) {
        let until = tokio::time::Instant::now() + STOP_FOR;
        let stopped = tokio::time::timeout_at(until, part.command(Command::ForkStop { lease_ms: STOP_LEASE_MS })).await;
        if let Ok(Ok(Answer::Lease { lease, .. })) = stopped {
            *self.0.lock() = Some(lease);
        }
        tokio::time::sleep_until(until).await;
        self.end(part).await;
    }

    pub async fn end(&self, part: &Part) {
        let Some(lease) = self.0.lock().take() else { return };
        let _ = part.command(Command::Release { lease }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_branch_and_a_callers_fork_wait_for_neither_and_each_has_its_room() {
        let copies = [(1, true, 5), (4, true, 7), (3, false, 30), (2, false, 20)]
            .map(|(id, is_callers, memory_bytes)| RunningCopy { id: ClusterId(id), is_callers, memory_bytes });
        assert_eq!((spared(&copies), growth_bytes(&copies)), ([Some(ClusterId(2)), Some(ClusterId(1))], 37));
        assert_eq!((spared(&copies[..2]), growth_bytes(&copies[..2])), ([None, Some(ClusterId(1))], 7));
    }

    #[test]
    fn copies_stop_while_one_of_them_could_still_rewrite_all_its_memory() {
        let memory = |free_gib: u64| Memory { total_bytes: 64 << 30, free_bytes: free_gib << 30 };
        assert_eq!([3, 11, 13].map(|free_gib| is_short(memory(free_gib), 8 << 30)), [true, true, false]);
        assert!(!is_short(memory(5), 1 << 20));
    }
}
