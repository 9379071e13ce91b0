//! What all of a term's tasks share.

use super::{
    orders::Orders,
    state::{Batch, Farm, Host, Link, Mail, Totals},
    swarms::Swarms,
    teams::tokens::Tokens,
};
use crate::{Controller, Objects, journal::Journal, metrics::Gauges, store::Store};
use axum::extract::ws::WebSocket;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream};
use lockstep_api::link::HEARTBEAT;
use lru::LruCache;
use parking_lot::{Mutex, MutexGuard};
use std::{collections::HashMap, num::NonZeroUsize, panic::AssertUnwindSafe, sync::Arc};
use tokio::sync::{Notify, RwLock, mpsc, oneshot};
use tokio_util::sync::CancellationToken;

const TOTALS_KEPT: NonZeroUsize = NonZeroUsize::new(128).unwrap();

pub struct Leader {
    pub controller: Arc<Controller>,
    pub journal: Journal,
    pub(super) since: tokio::time::Instant,
    farm: Mutex<Farm>,
    serial: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    /// It is locked before the farm.
    pub(super) orders: Mutex<Orders>,
    /// It cannot grow far: each link has one report here at most, and the rest follows from what the leader has asked.
    pub(super) inbox: Mutex<Vec<(Arc<Link>, Mail)>>,
    /// Told when that has more.
    pub(super) posted: Notify,
    /// Told whenever there may be new work, or new room.
    pub(super) replan: Notify,
    /// Told when a batch is removed.
    pub(super) sweep: Notify,
    /// Told when a batch has verdicts to pack.
    pub(super) packing: Notify,
    /// Told when a search is done, or is cancelled.
    pub(super) search_over: Notify,
    /// Told when a cluster is discarded.
    pub(super) discarding: Notify,
    /// Read from when an episode's files are looked for until it counts as using them. Deleting files writes it.
    pub(super) accepting: RwLock<()>,
    /// Told when a host is lost.
    pub(super) host_lost: Notify,
    /// Told when an agent connects.
    pub(super) joined: Notify,
    /// Told when a drain begins, or a move ends.
    pub(super) may_move: Notify,
    /// Clients that wait for an agent to open a stream, by its number.
    pub streams: Mutex<HashMap<u64, oneshot::Sender<WebSocket>>>,
    pub swarms: Mutex<Swarms>,
    pub(super) tokens: Mutex<Tokens>,
    pub(super) catalog: Mutex<lockstep_api::catalog::Catalog>,
    pub(super) has_catalog_changed: std::sync::atomic::AtomicBool,
    /// Of the batches that were last asked about, by their folders.
    pub(super) totals: Mutex<LruCache<String, Arc<tokio::sync::Mutex<Totals>>>>,
    /// Ends the term's tasks, links and requests.
    pub deposed: CancellationToken,
}

impl Leader {
    pub(super) fn new(controller: Arc<Controller>, journal: Journal) -> Arc<Self> {
        let (replan, sweep, packing, search_over, discarding, accepting, joined, streams, deposed) = Default::default();
        let (serial, queued) = mpsc::unbounded_channel();
        let leader = Arc::new(Self {
            controller,
            journal,
            since: tokio::time::Instant::now(),
            farm: Mutex::default(),
            serial,
            orders: Mutex::default(),
            inbox: Mutex::default(),
            posted: Notify::new(),
            replan,
            sweep,
            packing,
            search_over,
            discarding,
            accepting,
            host_lost: Notify::new(),
            joined,
            may_move: Notify::new(),
            streams,
            swarms: Mutex::default(),
            tokens: Mutex::default(),
            catalog: Mutex::default(),
            has_catalog_changed: false.into(),
            totals: Mutex::new(LruCache::new(TOTALS_KEPT)),
            deposed,
        });
        let queued = stream::unfold(queued, async |mut queued| {
            let mut all = Vec::new();
            (queued.recv_many(&mut all, usize::MAX).await > 0).then(|| (stream::iter(all), queued))
        });
        // They would otherwise share one task's budget, and all be polled in vain once that is spent.
        leader.spawn(queued.flatten().for_each_concurrent(None, tokio::task::unconstrained));
        leader
    }

    pub(super) fn farm(&self) -> MutexGuard<'_, Farm> {
        self.farm.lock()
    }

    pub(crate) fn store(&self) -> Store<'_> {
        self.journal.store()
    }

    /// Whether the farm outlives this process.
    pub fn lasts(&self) -> bool {
        self.controller.config.lasting.is_some()
    }

    pub fn page_url(&self) -> Option<String> {
        self.controller.config.page.url.clone()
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

    /// The same for the steps that every episode takes under the farm's lock. They all share one task, since on several
    /// threads they would only wait for each other.
    pub fn spawn_serial(&self, steps: impl Future<Output = ()> + Send + 'static) {
        let _ = self.serial.send(steps.boxed());
    }

    pub fn gauges(&self) -> Gauges {
        let farm = self.farm();
        let (offered_cores, busy_cores) = farm.plan.room.cores();
        let clusters_of = |name: &String| (name.clone(), farm.clusters.count_on(name));
        Gauges {
            offered_cores,
            busy_cores,
            wanted_cores: farm.wanted_cores(),
            queued_core_seconds: farm.queued_core_seconds(),
            host_clusters: farm
                .hosts
                .iter()
                .filter(|(_, it)| it.is_heard())
                .map(|(name, _)| clusters_of(name))
                .collect(),
            leading: true,
            queued: farm.batches.values().map(Batch::queued).sum(),
            clusters: farm.clusters.len(),
            hosts: farm.hosts.values().map(Host::state).collect(),
            closed: farm.hosts.iter().filter_map(|(name, host)| Some((name.clone(), host.ailment()?))).collect(),
        }
    }

    /// Early in a term, waits for the agents that have yet to find this leader.
    pub(super) async fn await_links(&self) {
        let all_linked = async {
            loop {
                let joined = self.joined.notified();
                if !self.farm().hosts.values().any(Host::may_be_dialling) {
                    return;
                }
                joined.await;
            }
        };
        if self.since.elapsed() < HEARTBEAT {
            let _ = tokio::time::timeout_at(self.since + HEARTBEAT, all_linked).await;
        }
    }
}
