//! The farm as its leader sees it.
//!
//! All state is behind one lock, which is never held across a wait. A change is made in memory and queued for the store
//! in one step. Agents act on it at once, since a later leader removes whatever the store does not know of. Callers are
//! told only once it is durable: every reply waits for the changes that were queued before it.
//!
//! | job | done by |
//! |---|---|
//! | agents' links and leases | [`Hosts`] |
//! | accepting and ending batches | [`Batches`] |
//! | reading and packing verdicts | [`Verdicts`] |
//! | storing searches | [`Searches`] |
//! | moving episodes from the queue to hosts | [`placing`] |
//! | callers' own clusters | [`Steering`] |
//! | reading a cluster | [`Inspector`] |
//! | streams from agents | [`streams`] |
//! | spreading uploads among agents | [`swarms`] |
//! | refusing orders that come late | [`orders`] |
//! | telling whose the objects are | [`mark`] |
//! | noticing that the leader is cut off | [`solitude`] |
//! | deleting what is old | [`Sweeper`] |
//! | a cluster's life from launch to verdict, which all of those share | [`Leader`] itself, in [`clusters`] |

mod batches;
mod clusters;
mod hosts;
mod mark;
mod orders;
mod placing;
mod solitude;
pub mod streams;
mod swarms;
mod sweeper;
#[cfg(test)]
mod tests;
mod tracked;
mod uploads;

pub use batches::{Batches, Searches, Verdicts, batch_folder, verdict_folders};
pub use clusters::{Inspector, Keeper, Steering, unknown_cluster};
pub use hosts::{Hosts, Link};
pub use mark::expect_mount;
pub use orders::{Moment, Sent, Try};
pub use solitude::hears_no_host;

use crate::{Controller, Objects, journal::Journal, metrics::Gauges, store::Read};
use axum::extract::ws::WebSocket;
use batches::Batch;
use clusters::Clusters;
use futures_util::FutureExt;
use hosts::Host;
use lockstep_api::{ClusterId, Error, ErrorKind, Result};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    panic::AssertUnwindSafe,
    sync::Arc,
    time::{Duration, SystemTime},
};
use sweeper::Sweeper;
use tokio::sync::{Notify, RwLock, oneshot, watch};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tracked::Tracked;

const REVIVAL_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Farm {
    hosts: Tracked<String, Host>,
    batches: Tracked<String, Batch>,
    clusters: Clusters,
    /// Callers' clusters that have ended, with the date, until they are removed.
    ended: HashMap<ClusterId, u64>,
    ended_uploads: HashMap<ClusterId, HashSet<String>>,
    /// Callers' clusters whose episodes cannot be read from the object store. Their hosts keep them meanwhile.
    stranded: HashMap<ClusterId, (clusters::ClusterRecord, Error)>,
    /// The copies of each fork that an earlier leader left unconfirmed, while they are stranded.
    doubted: Vec<Vec<ClusterId>>,
    /// Callers' clusters that have an owner.
    leases: HashMap<ClusterId, clusters::Lease>,
    /// Clusters whose results are still to be deleted, with the writes that must end first.
    discarded: HashMap<ClusterId, TaskTracker>,
    /// Clusters that an earlier leader placed, and that nothing wants.
    orphans: Vec<ClusterId>,
    /// Those of each stranded batch. They run no more, but may have left verdicts among its objects.
    unsettled: HashMap<String, Vec<(ClusterId, clusters::ClusterRecord)>>,
    demands: lockstep_placing::Demands,
    warmth: placing::Warmth,
    /// These two follow from the hosts, the batches and the clusters, as of the last call of [`Farm::plan`].
    plan: placing::Plan,
    agenda: placing::Agenda,
}

pub struct Leader {
    controller: Arc<Controller>,
    pub journal: Journal,
    since: tokio::time::Instant,
    farm: Mutex<Farm>,
    /// It is locked before the farm.
    orders: Mutex<orders::Orders>,
    /// Told whenever there may be new work, or new room.
    replan: Notify,
    /// Told when a batch is removed.
    sweep: Notify,
    /// Told when a batch has verdicts to pack.
    packing: Notify,
    /// Told when a search is done, or is cancelled.
    search_over: Notify,
    /// Told when a cluster is discarded.
    discarding: Notify,
    /// Read from when an episode's files are looked for until it counts as using them. Deleting files writes it.
    accepting: RwLock<()>,
    last_raise: mark::LastRaise,
    is_cut_off: watch::Sender<bool>,
    /// Told when an agent connects.
    joined: Notify,
    /// Callers that wait for an agent to open a stream, by its number.
    pub streams: Mutex<HashMap<u64, oneshot::Sender<WebSocket>>>,
    pub swarms: Mutex<swarms::Swarms>,
    /// Ends the term's tasks, links and requests.
    pub deposed: CancellationToken,
}

/// The date, from the Unix epoch.
pub fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Leader {
    pub(crate) async fn load(controller: Arc<Controller>, journal: Journal) -> Result<Arc<Self>> {
        let (replan, sweep, packing, search_over, discarding, accepting, joined, streams, deposed) = Default::default();
        let leader = Arc::new(Self {
            controller,
            journal,
            since: tokio::time::Instant::now(),
            farm: Mutex::default(),
            orders: Mutex::default(),
            replan,
            sweep,
            packing,
            search_over,
            discarding,
            accepting,
            last_raise: Default::default(),
            is_cut_off: Default::default(),
            joined,
            streams,
            swarms: Mutex::default(),
            deposed,
        });
        expect_mount(leader.store(), leader.objects()).await?;
        let (hosts, batches) = (Hosts::of(&leader).load().await?, Batches::of(&leader).load().await?);
        let mut farm = Farm { hosts: hosts.into(), batches: batches.into(), ..Farm::default() };
        leader.load_discarded(&mut farm).await?;
        leader.load_uploads(&mut farm).await?;
        leader.load_clusters(&mut farm).await?;
        leader.load_tries().await?;
        *leader.farm() = farm;
        Ok(leader)
    }

    /// Whatever takes the farm's lock has tasks of its own, so the caller's goes on accepting and committing meanwhile.
    pub(crate) async fn run(self: &Arc<Self>) -> Result<Infallible> {
        let [placer, watcher, keeper] = [(); 3].map(|()| self.clone());
        self.spawn(async move { match placing::keep_placing(&placer).await {} });
        self.spawn(async move { match Hosts::of(&watcher).keep_watching_leases().await {} });
        self.spawn(async move { match keeper.keep_house().await {} });
        self.deposed.cancelled().await;
        Err(ErrorKind::Internal.because("a task has panicked"))
    }

    async fn keep_house(self: &Arc<Self>) -> Infallible {
        let sweeper = Sweeper::of(self);
        tokio::select! {
            never = self.keep_watching_owners() => never,
            never = self.keep_reviving() => never,
            never = Verdicts::of(self).keep_packing() => never,
            never = Searches::of(self).keep_saving() => never,
            never = Searches::of(self).keep_watching() => never,
            never = self.keep_listening() => never,
            never = self.keep_marking() => never,
            never = sweeper.keep_sweeping() => never,
            never = sweeper.keep_deleting_strays() => never,
            never = self.keep_deleting_discarded() => never,
        }
    }

    /// Lets what is stranded go on once its objects are back, as after a late mount.
    async fn keep_reviving(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(REVIVAL_GAP).await;
            self.revive_clusters().await;
            Batches::of(self).revive_all().await;
        }
    }

    fn farm(&self) -> MutexGuard<'_, Farm> {
        self.farm.lock()
    }

    pub(crate) fn store(&self) -> &dyn Read {
        self.journal.store()
    }

    pub fn objects(&self) -> &Objects {
        &self.controller.config.objects
    }

    /// Runs a task until it or the term ends. A panic ends the term, so that the next one takes up the task's work.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let deposed = self.deposed.clone();
        tokio::spawn(async move {
            if let Some(Err(_)) = deposed.run_until_cancelled(AssertUnwindSafe(task).catch_unwind()).await {
                deposed.cancel();
            }
        });
    }

    pub fn gauges(&self) -> Gauges {
        let farm = self.farm();
        Gauges {
            leading: true,
            queued: farm.batches.values().map(Batch::queued).sum(),
            clusters: farm.clusters.len(),
            hosts: farm.hosts.values().map(Host::state).collect(),
        }
    }
}
