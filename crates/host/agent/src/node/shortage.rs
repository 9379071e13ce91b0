//! Keeps forks' copies from using up the host's memory.
//!
//! A copy is admitted on the little that it does not share with its source, and then grows. While memory is short, all
//! running copies but one stand still. That one ends in time and frees its share. Standing still shows on no clock.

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
/// Callers' requests wait while a cluster stands still, so each stop is short.
const STOP_FOR: Duration = Duration::from_millis(500);
const STOP_LEASE_MS: u64 = 5000;

/// The copy that goes on may yet write to all that it shares, so the largest must still fit a second time.
fn is_short(memory: Memory, largest_copy_bytes: u64) -> bool {
    memory.free_bytes < memory.reserve_bytes() + largest_copy_bytes
}

/// Kept trunks go well before anything has to stand still.
fn is_crowded(Memory { total_bytes, free_bytes }: Memory, largest_copy_bytes: Option<u64>) -> bool {
    is_short(Memory { total_bytes, free_bytes: free_bytes / 2 }, largest_copy_bytes.unwrap_or(0))
}

/// Of copies and whether each is a caller's. A batch's comes first, since a caller's need never end.
/// All hosts have the same order, so those that share clusters cannot stop them all between them.
fn spared(copies: impl IntoIterator<Item = (ClusterId, bool)>) -> Option<ClusterId> {
    copies.into_iter().min_by_key(|(id, is_callers)| (*is_callers, *id)).map(|(id, _)| id)
}

impl Node {
    pub(super) async fn stop_copies_while_short(&self) -> Infallible {
        loop {
            let copies = self.copies_to_stop();
            let largest_bytes = copies.iter().map(|(copy, _)| copy.gauges().memory_bytes.load(Relaxed)).max();
            if self.keeps_trunks() && is_crowded(memory::measure(), largest_bytes) && self.make_room().await {
                continue;
            }
            let short = largest_bytes.is_some_and(|bytes| is_short(memory::measure(), bytes));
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

    fn copies_to_stop(&self) -> Vec<(Part, BriefStop)> {
        let state = self.state.lock();
        let running = state.parts.iter().filter(|(_, held)| held.is_copy && held.state == PartState::Running);
        let spared = spared(running.clone().map(|(id, held)| (*id, held.lineage.steered)));
        running
            .filter(|(id, _)| Some(**id) != spared)
            .filter_map(|(_, held)| Some((held.part.clone()?, held.brief_stop.clone())))
            .collect()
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
    fn no_branch_waits_for_a_callers_fork_to_end() {
        let copies = [(ClusterId(1), true), (ClusterId(3), false), (ClusterId(2), false)];
        assert_eq!([spared(copies), spared([copies[0]])], [Some(ClusterId(2)), Some(ClusterId(1))]);
    }

    #[test]
    fn copies_stop_while_one_of_them_could_still_rewrite_all_its_memory() {
        let memory = |free_gib: u64| Memory { total_bytes: 64 << 30, free_bytes: free_gib << 30 };
        assert_eq!([3, 11, 13].map(|free_gib| is_short(memory(free_gib), 8 << 30)), [true, true, false]);
        assert!(!is_short(memory(5), 1 << 20));
    }
}
