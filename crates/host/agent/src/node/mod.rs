//! The agent as a node of a farm: it takes its orders over a link to the controllers, and hands in what shards write.
//!
//! Nothing here is on the path of a warp, and shards go on while no controller is up. Nothing on disk outlives the process
//! either, so an agent that comes back with an old disk is no different from one with an empty disk.

mod address;
mod awaited;
mod cache;
mod calls;
mod data;
mod disk;
mod isolation;
mod leaving;
mod left;
mod linger;
mod link;
mod load;
mod moving;
mod parcels;
mod parts;
mod probes;
mod saving;
mod seen;
mod shedding;
mod shortage;
mod stay;
mod streams;
mod swarm;
mod time_sharing;
mod trunks;
mod uploads;
mod ways;

pub use data::{await_saves, is_data_folder};

use crate::{
    Host, HostConfig,
    peer::{self, Network},
};
use address::{address_for, own_address};
use cache::Cache;
use data::DataFolder;
use disk::Disk;
use lockstep_api::{
    ClusterId, Error, ErrorKind, Result,
    link::{Agent, ToController},
};
use lockstep_client::Client;
use lockstep_packing::upload::Shelf;
use parking_lot::Mutex;
use parts::Held;
use std::{
    collections::HashMap,
    net::{SocketAddr, TcpListener},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use swarm::Swarm;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

/// Each takes a thread and a connection.
const UPLOADS_AT_ONCE: usize = 16;
/// Each takes all cores, and as much memory again as its shard has. It checks for that, but not for what others will take.
const SAVES_AT_ONCE: usize = 1;

pub struct Config {
    /// The controllers' URLs, with commas between them.
    pub servers: String,
    pub token: String,
    pub name: String,
    /// The agent keeps its files in `work` in this folder, and clears that when it starts.
    pub data: PathBuf,
    /// Where other agents reach it. By default, a free port on the address that leads to the first controller.
    pub listen: Option<SocketAddr>,
    /// How many cores its clusters may keep busy. By default, all that it may run on.
    pub cores: Option<usize>,
    /// Past this, files that no shard uses are dropped from the cache.
    pub cache_bytes: u64,
    /// The most memory that cached base runs may take. By default, half of the machine's.
    pub trunk_bytes: Option<u64>,
    /// How long a batch's cluster runs from one checkpoint to the next. With zero it takes none.
    pub checkpoint_gap: Duration,
    /// For a temporary farm, where its client leaves large uploads.
    pub shelf: Shelf,
    /// For a temporary farm, the folder that its base runs are stored in.
    pub trunk_shelf: Option<PathBuf>,
    /// The folder of the farm's uploads, if that is on its disk.
    pub uploads: Option<PathBuf>,
    /// For a temporary farm, its objects and its client's local caches. The room that those take will not come back.
    pub callers_folders: Vec<PathBuf>,
    /// The farm forgets it when it goes.
    pub ephemeral: bool,
    pub flush_before_resume: bool,
}

pub struct Node {
    client: Client,
    host: Host,
    agent: Agent,
    data: DataFolder,
    stays: stay::Stays,
    seen: seen::Seen,
    disk: Disk,
    probes: probes::Probes,
    cache: Cache,
    swarm: Arc<Swarm>,
    trunk_bytes: u64,
    checkpoint_gap: Duration,
    store: trunks::Store,
    trunk_saves: trunks::Saves,
    sharing_costs: trunks::SharingCosts,
    state: Mutex<State>,
    /// Told when a shard starts, so that it is measured soon.
    started: Notify,
    /// Told when a link is lost.
    unlinked: Notify,
    uploads: Semaphore,
    saves: Semaphore,
    inline_budget: Arc<Semaphore>,
    /// Cancelled when the rest of its notice is needed for members' output.
    last_call: CancellationToken,
}

/// One lock covers both, so that each change is either in a link's `Hello` or sent on that link.
#[derive(Default)]
struct State {
    parts: HashMap<ClusterId, Held>,
    /// The one that was used longest ago comes first.
    trunks: Vec<trunks::Trunk>,
    /// It cannot grow for long: a link that the controller does not read is dropped.
    outbox: Option<mpsc::UnboundedSender<ToController>>,
    /// The controller that it last linked to, and what ends its streams and uploads when another takes over.
    controller: (Option<u64>, CancellationToken),
    /// Some agents on other machines, as the controller last named them.
    witnesses: Vec<SocketAddr>,
    /// The latest cluster time at which a shard has passed, since the run queue was last empty.
    passed_ns: u64,
    releases: calls::Releases,
    /// Copies take turns, so they look idler than they are.
    is_short: bool,
    /// Something has failed, and the disk has not taken a write since.
    doubts_disk: bool,
}

impl Node {
    /// Sets up the sandbox and the folder. It is cheapest before the process has threads or a large heap.
    pub fn new(config: Config) -> Result<Arc<Self>> {
        let Config {
            servers,
            token,
            name,
            data,
            listen,
            cores,
            cache_bytes,
            trunk_bytes,
            checkpoint_gap,
            shelf,
            trunk_shelf,
            uploads,
            callers_folders,
            ephemeral,
            flush_before_resume,
        } = config;
        if !lockstep_api::is_name(&name) {
            return Err(ErrorKind::BadInput.because(format!("a host's name must be {}", lockstep_api::NAME_RULE)));
        }
        let client = Client::for_agent(&servers, &token, &name)?;
        let seen = seen::Seen::load(&data, &servers, &token);
        let unusable = |why| ErrorKind::BadInput.because(format!("cannot use {}: {why}", data.display()));
        let data = DataFolder::open(&data).map_err(unusable)?;

        let listen = listen.map_or_else(|| own_address(&client).map(|own| SocketAddr::new(own, 0)), Ok)?;
        let refused = |error| ErrorKind::BadInput.because(format!("cannot listen on {listen}: {error}"));
        let listener = TcpListener::bind(listen).map_err(refused)?;
        let mut address = listener.local_addr()?;
        if address.ip().is_unspecified() {
            address.set_ip(address_for(address.ip(), &client)?);
        }
        let agent = load::describe(name, address, cores, &data.work, ephemeral)?;
        let settings = peer::Settings {
            incarnation: agent.incarnation,
            token: token.clone(),
            max_delay: crate::hooks::link_delay(),
            always_tls: false,
        };
        let network = Network::new(listener, settings)?;
        let swarm = Arc::new(Swarm::new(client.clone(), network.clone(), &agent));
        let store = match trunk_shelf {
            Some(folder) => trunks::Store::Shelf(trunks::TrunkShelf(folder)),
            None => trunks::Store::Farm {
                client: Box::new(client.clone()),
                token,
                swarm: swarm.clone(),
                drafts: data.work.join(data::TREES),
            },
        };
        let network = Some(network);
        let host = Host::new(HostConfig { scratch: data.work.join(data::TREES), flush_before_resume, cores, network })
            .map_err(|error| {
                ErrorKind::Internal
                    .because(format!("cannot set up the sandbox: {error}; `lockstep doctor` may say why"))
            })?;
        let cache = Cache::new(data.work.join(data::CACHE), cache_bytes, shelf, swarm.clone());
        let node = Self {
            client,
            host,
            store,
            trunk_saves: Default::default(),
            sharing_costs: Default::default(),
            trunk_bytes: trunk_bytes.unwrap_or(agent.memory_bytes / 2),
            checkpoint_gap,
            agent,
            disk: Disk::new(data.work.clone(), uploads, callers_folders),
            probes: probes::Probes::start(data.work.clone())?,
            stays: stay::Stays::new(data.work.join(data::CLUSTERS)),
            data,
            seen,
            cache,
            swarm,
            state: Mutex::default(),
            started: Notify::new(),
            unlinked: Notify::new(),
            uploads: Semaphore::new(UPLOADS_AT_ONCE),
            saves: Semaphore::new(SAVES_AT_ONCE),
            inline_budget: Arc::new(Semaphore::new(uploads::INLINE_BUDGET_BYTES)),
            last_call: CancellationToken::new(),
        };
        node.hold_what_was_left();
        Ok(Arc::new(node))
    }

    /// Cancelled once another controller leads. The old one may have stalled, and would then keep its streams for ever.
    fn takeover(&self) -> CancellationToken {
        self.state.lock().controller.1.clone()
    }
}

impl From<crate::Error> for Error {
    fn from(error: crate::Error) -> Self {
        match error {
            crate::Error::Refused(_) | crate::Error::LeaseLost | crate::Error::Ended => ErrorKind::Conflict,
            crate::Error::NoRoom { .. } => ErrorKind::NoRoom,
            crate::Error::Host(_) => ErrorKind::Internal,
            crate::Error::Unwritten(kind, _) => kind,
        }
        .because(error)
    }
}
