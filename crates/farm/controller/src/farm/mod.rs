//! The farm as its leader sees it.
//!
//! All state is behind one lock, which is never held across a wait. A change is made in memory and queued for the store
//! in one step. Agents act on it at once, since a later leader removes whatever the store does not know of. Callers are
//! told only once it is durable: every reply waits for the changes that were queued before it.

mod batch;
mod cluster;
mod control;
mod demands;
mod discard;
mod ending;
mod fork;
mod host;
mod link;
mod placement;
mod queue;
mod retention;
mod schedule;
#[cfg(test)]
mod tests;

pub use cluster::unknown_cluster;
pub use link::Link;

use crate::{Controller, Objects, Store, metrics::Gauges, term::Journal};
use axum::extract::ws::WebSocket;
use batch::Batch;
use cluster::Cluster;
use host::Host;
use lockstep_api::{ClusterId, Result};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, HashMap},
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::{Notify, RwLock, oneshot};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

#[derive(Default)]
struct Farm {
    hosts: BTreeMap<String, Host>,
    batches: BTreeMap<String, Batch>,
    clusters: HashMap<ClusterId, Cluster>,
    /// Callers' clusters that have ended, with the date, until they are removed.
    ended: HashMap<ClusterId, u64>,
    /// Clusters whose results are still to be deleted, with the writes that must end first.
    discarded: HashMap<ClusterId, TaskTracker>,
    demands: demands::Demands,
}

pub struct Leader {
    controller: Arc<Controller>,
    pub journal: Journal,
    farm: Mutex<Farm>,
    /// Told whenever there may be new work, or new room.
    replan: Notify,
    /// Told when a batch is removed.
    sweep: Notify,
    /// Told when a cluster is discarded.
    discarding: Notify,
    /// Read from when an episode's files are looked for until it counts as using them. Deleting files writes it.
    accepting: RwLock<()>,
    /// Told when an agent connects.
    joined: Notify,
    /// Callers that wait for an agent to open a stream, by its number.
    pub streams: Mutex<HashMap<u64, oneshot::Sender<WebSocket>>>,
    /// Ends the term's tasks, links and requests.
    pub deposed: CancellationToken,
}

/// The date, from the Unix epoch.
fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Leader {
    pub(crate) async fn load(controller: Arc<Controller>, journal: Journal) -> Result<Arc<Self>> {
        let (replan, sweep, discarding, accepting, joined, streams, deposed) = Default::default();
        let leader = Arc::new(Self {
            controller,
            journal,
            farm: Mutex::default(),
            replan,
            sweep,
            discarding,
            accepting,
            joined,
            streams,
            deposed,
        });
        let mut farm =
            Farm { hosts: leader.load_hosts().await?, batches: leader.load_batches().await?, ..Farm::default() };
        leader.load_clusters(&mut farm).await?;
        leader.load_discarded(&mut farm).await?;
        *leader.farm() = farm;
        Ok(leader)
    }

    pub(crate) async fn run(self: &Arc<Self>) -> Result<Infallible> {
        tokio::select! {
            never = self.keep_scheduling() => Ok(never),
            never = self.keep_watching_leases() => Ok(never),
            never = self.keep_sweeping() => Ok(never),
            never = self.keep_deleting_discarded() => Ok(never),
            never = self.keep_deleting_strays() => Ok(never),
            never = self.keep_compacting() => Ok(never),
        }
    }

    fn farm(&self) -> MutexGuard<'_, Farm> {
        self.farm.lock()
    }

    fn store(&self) -> &Store {
        &self.controller.config.store
    }

    pub fn objects(&self) -> &Objects {
        &self.controller.config.objects
    }

    /// Runs a task until it or the term ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.deposed.clone().run_until_cancelled_owned(task));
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
