//! Storing base runs on a shard's way, where nobody else would stop it. No client can tell that it has stood still.

use super::{
    Boot, LEASE_MS, launch::LEAST_COST, replayed::Past, stored::is_storable, storing::Unstored, worth::is_worth_storing,
};
use crate::{
    Answer, Command, Part, PartSpec, State,
    capture::has_crash_cores,
    node::{Node, parts::ForkLineage},
};
use lockstep_api::ClusterId;
use lockstep_episode::{PrefixKey, SharedPoint};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// The cluster time of a shard's next one.
pub type NextCheckpoint = watch::Receiver<u64>;

pub(super) struct Checkpoints {
    pub points: Vec<SharedPoint>,
    /// Set if episodes with the same prefix may start there. Otherwise only runs that follow this one's recording can.
    pub boot: Option<Arc<Boot>>,
    /// One that would save less real time than this is left out.
    pub least_cost: Duration,
    /// The real time that the base run from which the shard has started saves.
    pub saved: Duration,
}

/// Times at which a replay has come a third of the rest of its way. Going back by some time then costs at most half as much again.
pub(super) fn on_the_way(from_ns: u64, to_ns: u64) -> Vec<u64> {
    const LEAST_NS: u64 = 100_000_000;
    let rests_ns = std::iter::successors(Some(to_ns.saturating_sub(from_ns)), |rest_ns| Some(rest_ns / 3 * 2));
    rests_ns.skip(1).take_while(|rest_ns| *rest_ns >= LEAST_NS).map(|rest_ns| to_ns - rest_ns).collect()
}

impl Checkpoints {
    pub fn along_recording(key: PrefixKey, times_ns: Vec<u64>) -> Self {
        let points = times_ns.into_iter().map(|at_ns| SharedPoint::at(at_ns, key)).collect();
        Self { points, boot: None, least_cost: LEAST_COST, saved: Duration::ZERO }
    }

    /// The shard must not be running yet.
    pub fn book(self, node: Arc<Node>, part: Part, spec: PartSpec, lineage: Arc<ForkLineage>) -> NextCheckpoint {
        let points = self.points.iter().filter(|_| is_storable(&spec));
        let stops = Vec::from_iter(points.map(|point| (*point, part.fork_stop_at(*point, LEASE_MS))));
        let (tell, next) = watch::channel(0);
        tokio::spawn(async move {
            let mut since = Instant::now();
            for (SharedPoint { at_ns, key, steps, .. }, stop) in stops {
                // The end of a step may come at any time, or never.
                let known_ns = Some(at_ns).filter(|_| steps <= Some(0));
                tell.send_replace(known_ns.unwrap_or(u64::MAX));
                let Ok(Answer::Lease { lease, clock_ns }) = stop.await else { return };
                let (at_ns, cost) = (known_ns.unwrap_or(clock_ns), self.saved + since.elapsed());
                tell.send_replace(at_ns);
                // One along a recording is restored many times, so its save counts for little.
                let pays = self.boot.is_none() || is_worth_storing(&part, cost);
                // A snapshot has no core files, so a replay that began there would lack them.
                let is_whole = clock_ns == at_ns && !has_crash_cores(&spec.folder);
                let copy = match is_whole && cost >= self.least_cost && pays {
                    true => Some(node.copy_to_keep(&part, &spec, &lineage).await),
                    false => None,
                };
                let _ = part.command(Command::Release { lease }).await;
                match copy {
                    Some(Ok((paused, memory_bytes))) => {
                        let past = self.boot.is_none().then(|| Past::of(&spec.episode, at_ns));
                        let boot = self.boot.clone().unwrap_or_else(|| Boot::serving(ClusterId::random(), 0, 0));
                        node.store_trunk(Unstored { key, at_ns, past, boot, memory_bytes, cost, paused }).await;
                        if steps.is_none() {
                            since = Instant::now();
                        }
                    }
                    Some(Err(error)) => tracing::info!(%error, "a base run is not stored"),
                    None => {}
                }
            }
        });
        next
    }
}

impl Node {
    /// Waits until those behind a paused shard are safe from what its client does next. A temporary farm may end at once.
    pub(in crate::node) async fn await_checkpoints(&self, id: ClusterId, part: &Part) {
        let Some(mut next) = self.state.lock().parts.get(&id).and_then(|held| held.ties.next_checkpoint.clone()) else {
            return;
        };
        let State::Paused { clock_ns } = *part.state().borrow() else { return };
        let _ = next.wait_for(|next_ns| *next_ns > clock_ns).await;
        if let super::Store::Shelf(_) = self.store {
            self.trunk_saves.finish().await;
        }
    }
}
