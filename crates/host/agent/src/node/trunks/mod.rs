//! Base runs (*trunks* in the code) that this host caches, paused, so that an episode with the same prefix need not boot.
//!
//! They are only a cache, as are those in the [store]. A launch that finds none, or cannot copy the one that it finds, boots as usual.

mod boot;
mod checkpoints;
mod dated;
mod descriptors;
mod launch;
mod periodic;
mod points;
mod replayed;
mod shelf;
mod store;
mod stored;
mod storing;
mod worth;

pub use launch::{Launch, Ties};
pub use shelf::TrunkShelf;
pub use store::Store;
pub use storing::Saves;
pub use worth::SharingCosts;

use super::{
    Node, State,
    load::processes_for_trunks,
    parts::{ForkLineage, remove_folder, remove_part},
};
use crate::{Answer, Command, CopySpec, Error, Part, PartSpec};
use boot::Boot;
use checkpoints::NextCheckpoint;
use lockstep_api::{
    ClusterId, Result,
    catalog::{Label, Request},
    link::{KeptTrunk, Prefix, Start},
};
use lockstep_episode::{PrefixKey, SharedPoint};
use points::{Passed, Route};
use replayed::Past;
use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use stored::{Restored, is_storable};
use storing::Unstored;

/// A base run that is only for its batch goes once no cluster here has shared it for this long. Its takers went elsewhere.
const MAX_UNTAKEN: Duration = Duration::from_secs(15);
/// Each keeps a thread. Their memory, processes and descriptors are counted too.
const MAX_TRUNKS: usize = 256;
const LEASE_MS: u64 = 60_000;

pub struct Trunk {
    key: PrefixKey,
    boot: Arc<Boot>,
    /// How many more episodes are to start from it, if it is only for its batch.
    takers: Option<u32>,
    /// As measured before its first copy, after which its files no longer count as its own.
    memory_bytes: u64,
    /// The real time that it saves.
    cost: Duration,
    expires: Instant,
    /// Set if it followed a recording to where it is.
    past: Option<Past>,
    paused: Arc<Paused>,
}

/// It lasts until the last copy of it that is under way has been made.
struct Paused {
    part: Part,
    folder: PathBuf,
    /// It keeps the members' files.
    lineage: Arc<ForkLineage>,
}

impl Drop for Paused {
    fn drop(&mut self) {
        let (part, folder, files) = (self.part.clone(), self.folder.clone(), self.lineage.clone());
        let remove = async move {
            remove_part(part, folder).await;
            drop(files);
        };
        // With no runtime the agent is ending, and its folder goes at its next start.
        drop(tokio::runtime::Handle::try_current().map(|runtime| runtime.spawn(remove)));
    }
}

/// With each one's thread.
pub(super) fn processes_of(trunks: &[Trunk]) -> u64 {
    trunks.iter().map(|trunk| trunk.paused.part.gauges().processes.load(Relaxed) + 1).sum()
}

impl State {
    /// Whether no cluster shares its memory, so that dropping it would free that.
    fn is_idle(&self, trunk: &Trunk) -> bool {
        !self.parts.values().any(|held| held.lineage.prefix.as_ref().is_some_and(|prefix| prefix.has(trunk.key)))
    }

    /// What the controller needs to know of them, and the memory that they would give up for a cluster.
    pub(super) fn describe_trunks(&mut self) -> (Vec<KeptTrunk>, u64) {
        let is_paused = |trunk: &Trunk| matches!(*trunk.paused.part.state().borrow(), crate::State::Paused { .. });
        for nth in 0..self.trunks.len() {
            if self.trunks[nth].takers.is_some() && !self.is_idle(&self.trunks[nth]) {
                self.trunks[nth].expires = Instant::now() + MAX_UNTAKEN;
            }
        }
        self.trunks.retain(|trunk| is_paused(trunk) && Instant::now() < trunk.expires);
        let idle_bytes = self.trunks.iter().filter(|trunk| self.is_idle(trunk)).map(|trunk| trunk.memory_bytes).sum();
        (
            self.trunks
                .iter()
                .map(|trunk| KeptTrunk { key: trunk.key, boot: trunk.boot.id, left: trunk.boot.left() })
                .collect(),
            idle_bytes,
        )
    }

    /// Drops the idle one that was used longest ago, and gives it for the caller to await its end.
    fn drop_idle_trunk(&mut self) -> Option<Part> {
        let place = self.trunks.iter().position(|trunk| self.is_idle(trunk))?;
        Some(self.trunks.remove(place).paused.part.clone())
    }

    fn find_trunk(
        &mut self,
        key: PrefixKey,
        (branches, earliest_ns): (u32, u64),
        limit_ns: u64,
    ) -> Option<(Arc<Paused>, Arc<Boot>, Duration)> {
        // No key has the limit, or the time of a stage.
        let is_in_time = |it: &Trunk| matches!(*it.paused.part.state().borrow(), crate::State::Paused { clock_ns } if clock_ns < limit_ns);
        let serves = |it: &&Trunk| {
            it.key == key && it.boot.left() >= branches && it.boot.epoch_ns >= earliest_ns && is_in_time(it)
        };
        self.trunks.iter().find(serves).map(|trunk| (trunk.paused.clone(), trunk.boot.clone(), trunk.cost))
    }

    fn note_use(&mut self, paused: &Arc<Paused>, is_taken: bool) {
        for trunk in self.trunks.iter_mut().filter(|trunk| is_taken && Arc::ptr_eq(&trunk.paused, paused)) {
            trunk.takers = trunk.takers.map(|takers| takers - 1);
        }
        self.trunks.sort_by_key(|trunk| Arc::ptr_eq(&trunk.paused, paused));
        self.trunks.retain(|trunk| trunk.boot.left() > 0 && trunk.takers != Some(0));
    }
}

/// Does something while a shard stands still, with the lease of that stop.
async fn fork_stop<T, F: Future<Output = Result<T, Error>>>(
    part: &Part,
    act: impl FnOnce(u64) -> F,
) -> Result<T, Error> {
    let Answer::Lease { lease, .. } = part.command(Command::ForkStop { lease_ms: LEASE_MS }).await? else {
        return Err(Error::LeaseLost);
    };
    let done = act(lease).await;
    part.command(Command::Release { lease }).await.and(done)
}

/// A paused copy of a shard on one host, which goes on as `spec` says.
async fn continuation(part: &Part, spec: &PartSpec) -> Result<Part, Error> {
    let make = async {
        let (cluster, folder) = (spec.cluster.clone(), spec.folder.clone());
        let copies = vec![CopySpec { cluster, branch: None, folder, continuation: Some(Box::new(spec.clone())) }];
        let copy = fork_stop(part, |lease| part.fork(lease, copies, LEASE_MS)).await?.remove(0);
        copy.command(Command::Commit { resume: false }).await.map(|_| copy)
    };
    let made = make.await;
    if made.is_err() {
        remove_folder(&spec.folder).await;
    }
    made
}

impl Node {
    /// The shard that a launch asks for, paused at the last of its points that has a base run, with that time, its cost
    /// and its boot.
    async fn copy_trunk(
        &self,
        prefix: &Prefix,
        spec: &PartSpec,
        lineage: &Arc<ForkLineage>,
    ) -> Option<(Part, ((u64, Duration), Arc<Boot>))> {
        let preferred = match prefix.start {
            Start::Anywhere => None,
            Start::Boot => return None,
            Start::Stored(boot) => Some(boot),
        };
        for &point @ SharedPoint { at_ns, key, takers, .. } in prefix.points.iter().rev() {
            if takers.is_some() && !self.state.lock().trunks.iter().any(|trunk| trunk.key == key) {
                continue;
            }
            let wanted = (prefix.branches, dated::earliest_boot_ns(spec, point).await);
            if let Some((copy, boot, cost)) = self.copy_kept(key, wanted, spec).await {
                return Some((copy, ((at_ns, cost), boot)));
            }
            if takers.is_none()
                && let Some(Restored { part, label, boot }) = self.restore_prefix(key, wanted, preferred, spec).await
            {
                if boot.left() > 0
                    && let Ok((paused, _)) = self.copy_to_keep(&part, spec, lineage).await
                {
                    let (boot, Label { memory_bytes, cost, .. }) = (boot.clone(), label);
                    self.keep(Trunk {
                        key,
                        expires: boot.expires(),
                        boot,
                        takers,
                        memory_bytes,
                        cost,
                        past: None,
                        paused,
                    });
                    self.report_load();
                }
                return Some((part, ((at_ns, label.cost), boot)));
            }
        }
        None
    }

    async fn copy_kept(
        &self,
        key: PrefixKey,
        wanted: (u32, u64),
        spec: &PartSpec,
    ) -> Option<(Part, Arc<Boot>, Duration)> {
        loop {
            let (paused, boot, cost) = self.state.lock().find_trunk(key, wanted, spec.episode.limit_ns)?;
            let is_taken = boot.claim(&self.store, wanted.0).await;
            self.state.lock().note_use(&paused, is_taken);
            if is_taken {
                let copy = self.copy_or_drop(&paused, spec).await;
                if let Err(Error::Refused(_)) = copy {
                    let _ = self.store.ask(Request::Distrust { boot: boot.id }).await;
                }
                return Some((copy.ok()?, boot, cost));
            }
        }
    }

    /// A cluster has failed by itself, and the base run that it grew from may be why.
    pub(super) async fn distrust(&self, id: ClusterId, prefix: Option<&Prefix>, was_aborted: bool) {
        let boot = {
            let State { trunks, parts, .. } = &mut *self.state.lock();
            let dropped = Vec::from_iter(trunks.extract_if(.., |trunk| prefix.is_some_and(|it| it.has(trunk.key))));
            trunks.retain(|trunk| !dropped.iter().any(|dropped| Arc::ptr_eq(&dropped.boot, &trunk.boot)));
            parts.get(&id).and_then(|held| held.ties.boot.clone()).filter(|_| !was_aborted)
        };
        if let Some(boot) = boot {
            let _ = self.store.ask(Request::Distrust { boot: boot.id }).await;
        }
    }

    async fn copy_or_drop(&self, paused: &Arc<Paused>, spec: &PartSpec) -> Result<Part, Error> {
        let copy = continuation(&paused.part, spec).await;
        if let Err(error) = &copy {
            tracing::info!(%error, "a cached base run is dropped");
            self.state.lock().trunks.retain(|trunk| !Arc::ptr_eq(&trunk.paused, paused));
        }
        copy
    }

    /// Keeps a copy of a shard that stands still at a point, and stores it if that is a `fork_at`. The error says why not.
    async fn keep_trunk(
        self: &Arc<Self>,
        id: ClusterId,
        SharedPoint { at_ns, key, takers, .. }: SharedPoint,
        spec: &PartSpec,
        (boot, cost): (&Arc<Boot>, Duration),
    ) -> Result<()> {
        let (part, lineage) = self.part(id)?;
        let branches = lineage.prefix.as_ref().map_or(0, |prefix| prefix.branches as usize);
        let may_be_followed = lineage.has_other_hosts && branches > self.agent.cores;
        if boot.left() == 0 && !may_be_followed {
            return Ok(());
        }
        let pays = match takers {
            Some(_) => self.sharing_costs.is_worth_sharing(&part, cost),
            None => worth::is_worth_keeping(&part, cost),
        };
        if !pays {
            return Err(Error::Refused("it boots in less time than its forks would take".to_owned()).into());
        }
        let (is_to_be_stored, since) = (is_storable(spec) && worth::is_worth_storing(&part, cost), Instant::now());
        let (paused, memory_bytes) = self.copy_to_keep(&part, spec, &lineage).await?;
        if takers.is_some() {
            self.sharing_costs.note_fork(&part, since.elapsed());
        } else if is_to_be_stored {
            let (boot, paused) = (boot.clone(), paused.clone());
            self.store_trunk(Unstored { key, at_ns, past: None, boot, memory_bytes, cost, paused }).await;
        }
        if boot.left() > 0 {
            let expires = takers.map_or(boot.expires(), |_| Instant::now() + MAX_UNTAKEN);
            self.keep(Trunk { key, boot: boot.clone(), takers, memory_bytes, cost, expires, past: None, paused });
        }
        Ok(())
    }

    /// The same for a shard of its own, which is no cluster's.
    fn spec_of_trunk(&self, spec: &PartSpec) -> PartSpec {
        let id = ClusterId::random();
        PartSpec { cluster: id.to_string(), folder: self.stays.first_folder(id), ..spec.clone() }
    }

    /// A paused copy of a shard, with that one's memory.
    async fn copy_to_keep(
        &self,
        part: &Part,
        spec: &PartSpec,
        lineage: &Arc<ForkLineage>,
    ) -> Result<(Arc<Paused>, u64)> {
        let over_cap = || Error::Refused("it is over the agent's cap on cached base runs".to_owned());
        let (memory_bytes, spec) = (self.size_to_keep(part).ok_or_else(over_cap)?, self.spec_of_trunk(spec));
        let paused = Paused { part: continuation(part, &spec).await?, folder: spec.folder, lineage: lineage.clone() };
        Ok((Arc::new(paused), memory_bytes))
    }

    /// A shard's memory, if it is within the caps on cached base runs.
    fn size_to_keep(&self, part: &Part) -> Option<u64> {
        Some(part.gauges().memory_bytes.load(Relaxed)).filter(|memory_bytes| *memory_bytes <= self.trunk_bytes)
    }

    /// A search leaves many base runs that nothing else can use, so those make room for each other first.
    fn keep(&self, new: Trunk) {
        let (most_processes, mut state) = (processes_for_trunks(), self.state.lock());
        let trunks = &mut state.trunks;
        trunks.push(new);
        while trunks.iter().map(|trunk| trunk.memory_bytes).sum::<u64>() > self.trunk_bytes
            || trunks.len() > MAX_TRUNKS
            || processes_of(trunks) > most_processes
        {
            let earlier = &trunks[..trunks.len() - 1];
            trunks.remove(earlier.iter().position(|trunk| trunk.past.is_some()).unwrap_or(0));
        }
        while state.drop_trunk_beyond(self.agent.descriptors).is_some() {}
    }

    pub(super) fn keeps_trunks(&self) -> bool {
        !self.state.lock().trunks.is_empty()
    }

    /// Gives a base run's memory to the clusters, and returns whether there was one to give.
    pub(super) async fn make_room(&self) -> bool {
        let Some(part) = self.state.lock().drop_idle_trunk() else { return false };
        tracing::info!("a cached base run is evicted to make room");
        part.remove().await;
        true
    }
}
