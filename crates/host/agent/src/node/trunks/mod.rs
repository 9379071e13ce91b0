//! Trunks that this host keeps paused, so that an episode with the same prefix need not boot.
//!
//! They are only a cache, and the farm's store knows nothing of them. A launch that finds none, or cannot copy the one that
//! it finds, boots as usual.

mod dated;
mod points;
mod replayed;

pub use points::{Passed, Route};

use super::{
    Node, State,
    parts::{ForkLineage, remove_folder, remove_part},
};
use crate::{Answer, Command, CopySpec, Error, Part, PartSpec};
use lockstep_api::{
    ClusterId, Result,
    link::{KeptTrunk, Prefix},
};
use lockstep_episode::{PrefixKey, SharedPoint, limits::BRANCHES_PER_TRUNK};
use replayed::Past;
use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// A branch has its trunk's date, and programs may hold that against their files, such as certificates.
const MAX_AGE: Duration = Duration::from_secs(12 * 3600);
/// A trunk that is only for its batch goes once no cluster here has shared it for this long. Its takers went elsewhere.
const MAX_UNTAKEN: Duration = Duration::from_secs(15);
/// Each keeps a thread, and some descriptors for each member.
const MAX_MEMBERS: usize = 256;
const LEASE_MS: u64 = 60_000;

/// What the trunks that grew from one boot have in common.
pub struct Boot {
    epoch_ns: u64,
    /// How many more branches may grow from them.
    left: AtomicU32,
    expires: Instant,
}

impl Boot {
    /// One that has these branches of its own.
    pub fn new(epoch_ns: u64, branches: u32) -> Arc<Self> {
        Self::serving(epoch_ns, BRANCHES_PER_TRUNK.saturating_sub(branches))
    }

    fn serving(epoch_ns: u64, left: u32) -> Arc<Self> {
        Arc::new(Self { epoch_ns, left: left.into(), expires: Instant::now() + MAX_AGE })
    }

    fn left(&self) -> u32 {
        self.left.load(Relaxed)
    }
}

pub struct Trunk {
    key: PrefixKey,
    boot: Arc<Boot>,
    /// How many more episodes are to start from it, if it is only for its batch.
    takers: Option<u32>,
    /// As measured before its first copy, after which its files no longer count as its own.
    memory_bytes: u64,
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
        (self.trunks.iter().map(|trunk| KeptTrunk { key: trunk.key, left: trunk.boot.left() }).collect(), idle_bytes)
    }

    /// Drops the idle one that was used longest ago, and gives it for the caller to await its end.
    fn drop_idle_trunk(&mut self) -> Option<Part> {
        let place = self.trunks.iter().position(|trunk| self.is_idle(trunk))?;
        Some(self.trunks.remove(place).paused.part.clone())
    }

    /// A cluster that grew from such a trunk has failed by itself, and the trunk may be why.
    pub(super) fn distrust(&mut self, prefix: &Prefix) {
        let dropped = Vec::from_iter(self.trunks.extract_if(.., |trunk| prefix.has(trunk.key)));
        self.trunks.retain(|trunk| !dropped.iter().any(|dropped| Arc::ptr_eq(&dropped.boot, &trunk.boot)));
    }

    fn take_trunk(&mut self, key: PrefixKey, branches: u32, earliest_ns: u64) -> Option<(Arc<Paused>, Arc<Boot>)> {
        let serves = |it: &&mut Trunk| it.key == key && it.boot.left() >= branches && it.boot.epoch_ns >= earliest_ns;
        let trunk = self.trunks.iter_mut().find(serves)?;
        trunk.boot.left.fetch_sub(branches, Relaxed);
        trunk.takers = trunk.takers.map(|takers| takers - 1);
        let (paused, boot) = (trunk.paused.clone(), trunk.boot.clone());
        self.trunks.sort_by_key(|trunk| Arc::ptr_eq(&trunk.paused, &paused));
        self.trunks.retain(|trunk| trunk.boot.left() > 0 && trunk.takers != Some(0));
        Some((paused, boot))
    }
}

/// A paused copy of a part on one host, which goes on as `spec` says.
async fn sequel(part: &Part, spec: &PartSpec) -> std::result::Result<Part, Error> {
    let make = async {
        let Answer::Lease { lease, .. } = part.command(Command::ForkStop { lease_ms: LEASE_MS }).await? else {
            return Err(Error::LeaseLost);
        };
        let (cluster, folder) = (spec.cluster.clone(), spec.folder.clone());
        let copies = vec![CopySpec { cluster, branch: None, folder, sequel: Some(Box::new(spec.clone())) }];
        let copies = part.fork(lease, copies, LEASE_MS).await;
        part.command(Command::Release { lease }).await?;
        let copy = copies?.remove(0);
        copy.command(Command::Commit { resume: false }).await.map(|_| copy)
    };
    let made = make.await;
    if made.is_err() {
        remove_folder(&spec.folder).await;
    }
    made
}

impl Node {
    /// The part that a launch asks for, paused at the last of its points that has a trunk, with that time and its boot.
    pub(super) async fn copy_trunk(&self, prefix: &Prefix, spec: &PartSpec) -> Option<(Part, (u64, Arc<Boot>))> {
        for &SharedPoint { at_ns, key, .. } in prefix.points.iter().rev() {
            if !self.state.lock().trunks.iter().any(|trunk| trunk.key == key) {
                continue;
            }
            let own = spec.clone();
            let earliest_ns = tokio::task::spawn_blocking(move || dated::earliest_boot_ns(&own, at_ns)).await.ok()?;
            let Some((paused, boot)) = self.state.lock().take_trunk(key, prefix.branches, earliest_ns) else {
                continue;
            };
            if let Some(copy) = self.copy_or_drop(&paused, spec).await {
                return Some((copy, (at_ns, boot)));
            }
        }
        None
    }

    async fn copy_or_drop(&self, paused: &Arc<Paused>, spec: &PartSpec) -> Option<Part> {
        let copy = sequel(&paused.part, spec).await;
        if let Err(error) = &copy {
            tracing::info!(%error, "a kept trunk is dropped");
            self.state.lock().trunks.retain(|trunk| !Arc::ptr_eq(&trunk.paused, paused));
        }
        copy.ok()
    }

    /// Keeps a copy of a part that is paused at a point. The error says why not.
    async fn keep_trunk(&self, id: ClusterId, point: SharedPoint, spec: &PartSpec, boot: &Arc<Boot>) -> Result<()> {
        let ((part, lineage), SharedPoint { key, takers, .. }) = (self.part(id)?, point);
        if boot.left() == 0 {
            return Ok(());
        }
        let over_cap = || Error::Refused("it is over the agent's cap on kept trunks".to_owned());
        let memory_bytes = self.size_to_keep(&part, &lineage).ok_or_else(over_cap)?;
        let id = ClusterId::random();
        let spec = PartSpec { cluster: id.to_string(), folder: self.folder(id), ..spec.clone() };
        let paused = Arc::new(Paused { part: sequel(&part, &spec).await?, folder: spec.folder, lineage });
        let expires = takers.map_or(boot.expires, |_| Instant::now() + MAX_UNTAKEN);
        self.keep(Trunk { key, boot: boot.clone(), takers, memory_bytes, expires, past: None, paused });
        Ok(())
    }

    /// A part's memory, if it is within the caps on kept trunks.
    fn size_to_keep(&self, part: &Part, lineage: &ForkLineage) -> Option<u64> {
        let memory_bytes = part.gauges().memory_bytes.load(Relaxed);
        (memory_bytes <= self.trunk_bytes && lineage.members.len() <= MAX_MEMBERS).then_some(memory_bytes)
    }

    /// A search leaves many trunks that nothing else can use, so those make room for each other first.
    fn keep(&self, new: Trunk) {
        let trunks = &mut self.state.lock().trunks;
        trunks.push(new);
        while trunks.iter().map(|trunk| trunk.memory_bytes).sum::<u64>() > self.trunk_bytes
            || trunks.iter().map(|trunk| trunk.paused.lineage.members.len()).sum::<usize>() > MAX_MEMBERS
        {
            let earlier = &trunks[..trunks.len() - 1];
            trunks.remove(earlier.iter().position(|trunk| trunk.past.is_some()).unwrap_or(0));
        }
    }

    pub(super) fn keeps_trunks(&self) -> bool {
        !self.state.lock().trunks.is_empty()
    }

    /// Gives a trunk's memory to the clusters, and returns whether there was one to give.
    pub(super) async fn make_room(&self) -> bool {
        let Some(part) = self.state.lock().drop_idle_trunk() else { return false };
        tracing::info!("a kept trunk makes room");
        part.remove().await;
        true
    }
}
