//! The controller: the queue, placement, verdicts and the HTTP API.
//!
//! A controller keeps nothing of its own but a marker file of which farm it serves.
//! Of those that share an object store, one leads for a term: it loads the farm's state,
//! holds the agents' links and writes every change back. The others pass requests on to it, and take over if it stops.

pub mod backup;
mod credentials;
mod election;
mod farm;
mod halted;
mod hooks;
mod http;
mod journal;
mod lock;
mod metrics;
mod principal;
mod source;
mod store;
mod unled;

pub use http::{
    openapi,
    page::{Certificate, Page},
};
pub use lockstep_import::{Earlier, EtcdTls};
pub use lockstep_store::{
    DiskSharing, FILES, Objects, STATE,
    identity::{Identity, Notes},
    make_folder,
};

use credentials::Credentials;
use election::Election;
use farm::Leader;
use journal::Journal;
use lockstep_api::{Error, Result};
use lockstep_client::Client;
use lockstep_liveness::Petitioners;
use lockstep_store::{self as objects, budget, identity};
use metrics::Metrics;
use std::{convert::Infallible, net::TcpListener, sync::Arc, time::Duration};
use tokio::{sync::watch, time::Instant};

pub struct Config {
    pub objects: Objects,
    pub token: String,
    /// Where other controllers reach this one.
    pub url: String,
    /// How long results are kept once their batch or cluster has ended.
    pub retention: Duration,
    /// No host is closed for lacking these, or anything beneath them.
    pub may_differ: Vec<std::path::PathBuf>,
    /// The share of batches' time that goes on replaying their runs on other hosts.
    pub audit_share: f64,
    /// Episodes may name files that were not uploaded. It suits only a farm that is all on its one client's machine.
    pub shares_files: bool,
    /// It has started agents on its own machine.
    pub has_own_hosts: bool,
    /// Its machine's, within the limits of its control group.
    pub memory_bytes: u64,
    /// The one whose recordings its agents can follow.
    pub version: &'static str,
    /// A farm that ends with its process needs none.
    pub lasting: Option<Lasting>,
    pub page: Page,
}

/// What a farm needs whose state is in its object store.
pub struct Lasting {
    pub identity: Identity,
    pub earlier: Option<Earlier>,
    /// The controller's own folder. Whoever next holds its lock need not wait for this one's lease to run out.
    pub data: Option<std::path::PathBuf>,
    /// The objects are in that folder, so no other controller is expected.
    pub is_alone: bool,
    /// Whether it waits for the right store, or ends if the first that it finds is refused.
    pub waits: bool,
}

#[derive(Clone)]
enum Role {
    /// No leader is known, or the store is out of reach.
    Waiting,
    Following {
        url: String,
    },
    Leading(Arc<Leader>),
    /// It cannot lead, and knows of nobody who does. If that is only since it cannot write, the farm can be read.
    Refusing {
        why: Error,
        farm: Option<Arc<unled::Unled>>,
    },
}

struct Controller {
    config: Config,
    credentials: Credentials,
    role: watch::Sender<Role>,
    metrics: Metrics,
    /// For passing requests on to the leader.
    peers: Client,
    since: Instant,
    /// The agents that have lately asked it anything, at times that count from then.
    petitioners: parking_lot::Mutex<Petitioners<String>>,
    halted: parking_lot::Mutex<Option<Arc<lockstep_state::State>>>,
    /// The one that it leads.
    term: parking_lot::Mutex<Option<lockstep_state::Appender>>,
}

impl Controller {
    fn new(config: Config) -> Result<Arc<Self>> {
        let credentials = Credentials::from_token(&config.token);
        let (peers, role) = (Client::new(&config.url, &config.token)?, watch::Sender::new(Role::Waiting));
        let metrics = Metrics::new(config.objects.carried.clone());
        let (since, (petitioners, halted, term)) = (Instant::now(), <_>::default());
        Ok(Arc::new(Self { config, credentials, role, metrics, peers, since, petitioners, halted, term }))
    }
}

/// Serves the API until the future is dropped. A listener that is not on loopback speaks only TLS.
pub async fn serve(listener: TcpListener, config: Config) -> Result<()> {
    serve_until(listener, config, std::future::pending()).await
}

/// The same until `stop` comes. A leader then resigns, so that another takes over at once.
pub async fn serve_until(listener: TcpListener, config: Config, stop: impl Future<Output = ()>) -> Result<()> {
    let controller = Controller::new(config)?;
    tokio::select! {
        result = http::serve(listener, controller.clone()) => return result,
        Err(error) = take_terms(&controller) => return Err(error),
        () = stop => {}
    }
    controller.role.send_replace(Role::Waiting);
    let Some(term) = controller.term.lock().take() else { return Ok(()) };
    term.resign().await.unwrap_or_else(|error| tracing::warn!(%error, "cannot hand over"));
    Ok(())
}

/// It returns only if the controller cannot go on.
async fn take_terms(controller: &Arc<Controller>) -> Result<Infallible> {
    let Some(lasting) = &controller.config.lasting else {
        let state = Arc::new(parking_lot::RwLock::new(lockstep_store::new_farm()));
        loop {
            state.write().begin_term_in_memory();
            let Err(error) = election::lead(controller, Journal::new(state.clone())).await;
            tracing::warn!(%error, "no longer leading");
            controller.role.send_replace(Role::Waiting);
            tokio::time::sleep(lockstep_state::RENEWAL).await;
        }
    };
    scopeguard::defer!(lasting.identity.write_last_notes());
    tokio::select! {
        ended = Election::new(controller, lasting).take_terms() => ended,
        never = lasting.identity.keep_noting() => Ok(never),
    }
}
