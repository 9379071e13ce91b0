//! The controller: the queue, placement, verdicts and the HTTP API.
//!
//! A controller keeps nothing of its own but a note of which farm it serves.
//! Of those that share a store, one leads for a term: it loads the farm's state,
//! holds the agents' links and writes every change back. The others pass requests on to it, and take over if it stops.

mod budget;
mod candidate;
mod credentials;
mod farm;
mod http;
mod identity;
#[cfg(test)]
mod idle;
mod journal;
mod metrics;
mod objects;
mod source;
mod store;
mod term;

pub use http::openapi;
pub use identity::{FarmId, Identity, Notes};
pub use objects::{DiskSharing, FILES, Objects};
pub use store::{Compaction, EtcdTls, Store};

use credentials::Credentials;
use farm::Leader;
use journal::Journal;
use lockstep_api::{Client, Error, ErrorKind, Result};
use metrics::Metrics;
use std::{
    convert::Infallible,
    net::TcpListener,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use term::Log;
use tokio::{sync::watch, time::Instant};

/// Before it leads again after damage, which waits for a person, or after a leader on another etcd has taken over.
const LONG_REST: Duration = Duration::from_secs(30);

pub struct Config {
    pub store: Store,
    pub objects: Objects,
    pub token: String,
    /// Where other controllers reach this one.
    pub url: String,
    /// How long results are kept once their batch or cluster has ended.
    pub retention: Duration,
    /// Episodes may name files that were not uploaded. It suits only a farm that is all on its one caller's machine.
    pub shares_files: bool,
    /// A farm that ends with its process needs none.
    pub identity: Option<Identity>,
}

#[derive(Clone)]
enum Role {
    /// No leader is known, or the store is out of reach.
    Waiting,
    Following {
        url: String,
    },
    Leading(Arc<Leader>),
    /// Nobody leads and it cannot write, so it may read the store.
    Reading {
        why: Error,
        farm: Arc<candidate::ReadFarm>,
    },
}

struct Controller {
    config: Config,
    credentials: Credentials,
    role: watch::Sender<Role>,
    metrics: Metrics,
    /// For passing requests on to the leader.
    peers: Client,
    /// When an agent or a caller last asked it anything.
    last_request: parking_lot::Mutex<Option<Instant>>,
    /// How many requests wait for the beginning of their answers.
    open_requests: AtomicUsize,
    /// Held by the request that is committing to the log alone.
    changing_unled: tokio::sync::Mutex<()>,
}

impl Controller {
    fn new(mut config: Config) -> Result<Arc<Self>> {
        let credentials = Credentials::from_token(&config.token);
        config.objects.set_log_owner(&credentials.log_owner);
        let (peers, role) = (Client::new(&config.url, &config.token)?, watch::Sender::new(Role::Waiting));
        let metrics = Metrics::new(config.objects.carried.clone());
        let (last_request, open_requests, changing_unled) = Default::default();
        Ok(Arc::new(Self { config, credentials, role, metrics, peers, last_request, open_requests, changing_unled }))
    }
}

/// Serves the API until the future is dropped. A listener that is not on loopback speaks only TLS.
pub async fn serve(listener: TcpListener, config: Config) -> Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let controller = Controller::new(config)?;
    tokio::select! {
        result = http::serve(listener, controller.clone()) => result,
        result = take_terms(&controller) => result,
        never = note_once_following(&controller) => match never {},
    }
}

/// A controller that has only followed may be the first to start after an outage.
async fn note_once_following(controller: &Controller) -> Infallible {
    let Config { store, objects, identity, .. } = &controller.config;
    while let Some(identity) = identity {
        let _ = controller.role.subscribe().wait_for(|role| matches!(role, Role::Following { .. })).await;
        if identity.check(store, objects).await.is_ok() && identity.note(store, async { Ok(()) }).await.is_ok() {
            break;
        }
        tokio::time::sleep(term::RENEWAL).await;
    }
    std::future::pending().await
}

/// Leads whenever nobody else does. It returns only if this build cannot use the stores at all.
async fn take_terms(controller: &Arc<Controller>) -> Result<()> {
    let Config { store, objects, url, .. } = &controller.config;
    let (process, mut rest, mut lease_ends) = (rand::random(), Duration::ZERO, Instant::now());
    loop {
        let (appender, writer) = term::stand(store, url, process, &**controller, rest, &mut lease_ends).await?;
        controller.role.send_replace(Role::Waiting);
        // Another controller may have the object store that this one lacks.
        rest = term::LEASE + 2 * term::RENEWAL;
        let lead = async {
            if !store.is_shared() {
                return lead(controller, appender.into_journal(store)).await;
            }
            let (appender, logging) = Log::open(store, objects, appender).await?.into_appender();
            rest = Duration::ZERO;
            let lead = async {
                tokio::time::sleep_until(lease_ends).await;
                lead(controller, appender.into_journal(store)).await
            };
            tokio::select! { ended = logging => ended, ended = lead => ended }
        };
        let Err(error) = tokio::select! { ended = writer.run(store) => ended, ended = lead => ended };
        if error.kind == ErrorKind::BadInput {
            return Err(error);
        }
        tracing::warn!(%error, "no longer leading");
        controller.role.send_replace(Role::Waiting);
        if matches!(error.kind, ErrorKind::Damaged | ErrorKind::Conflict) {
            rest = LONG_REST;
        }
        tokio::time::sleep(term::RENEWAL).await;
    }
}

async fn lead(controller: &Arc<Controller>, journal: Journal) -> Result<Infallible> {
    tracing::info!(term = journal.term(), "leading");
    let Config { store, objects, identity, .. } = &controller.config;
    if let Some(identity) = identity {
        identity.check(journal.store(), objects).await?;
    }
    let leader = Leader::load(controller.clone(), journal).await?;
    let _deposed = leader.deposed.clone().drop_guard();
    if let Some(identity) = identity {
        identity.note(leader.store(), async { leader.raise_mark().await.map(drop) }).await?;
    }
    controller.role.send_replace(Role::Leading(leader.clone()));
    tokio::select! { ended = leader.run() => ended, never = store.keep_compacting() => match never {} }
}
