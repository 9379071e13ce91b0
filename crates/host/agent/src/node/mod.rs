//! The agent as a node of a farm: it takes its orders over a link to the controllers, and hands in what parts write.
//!
//! Nothing here is on the path of a warp, and parts go on while no controller is up. Nothing on disk outlives the process
//! either, so an agent that comes back with an old disk is no different from one with an empty disk.

mod cache;
mod calls;
mod isolation;
mod link;
mod load;
mod parts;
mod streams;

use crate::{
    Host, HostConfig,
    peer::{self, Network},
};
use cache::Cache;
use lockstep_api::{
    Client, ClusterId, Error, ErrorKind, Result,
    link::{Agent, ToController},
};
use parking_lot::Mutex;
use parts::Held;
use rustix::fs::{StatVfsMountFlags, statvfs};
use std::{
    collections::HashMap,
    fs::{self, File},
    net::{SocketAddr, TcpListener, UdpSocket},
    path::PathBuf,
    sync::Arc,
};
use tokio::sync::{Notify, Semaphore, mpsc};

/// Each takes a thread and a connection.
const UPLOADS_AT_ONCE: usize = 16;

pub struct Config {
    /// The controllers' URLs, with commas between them.
    pub servers: String,
    pub token: String,
    pub name: String,
    /// The agent empties `work` in this folder when it starts.
    pub data: PathBuf,
    /// Where other agents reach it. By default, a free port on the address that leads to the first controller.
    pub listen: Option<SocketAddr>,
    /// How many cores its clusters may keep busy. By default, all that it may run on.
    pub cores: Option<usize>,
    /// Past this, files that no part uses are dropped from the cache.
    pub cache_bytes: u64,
    pub flush_before_resume: bool,
}

pub struct Node {
    client: Client,
    host: Host,
    agent: Agent,
    work: PathBuf,
    cache: Cache,
    state: Mutex<State>,
    /// Told when a part starts, so that it is measured soon.
    started: Notify,
    /// Told when a link is lost or made.
    relinking: Notify,
    uploads: Semaphore,
    /// Keeps a second agent out of the folder.
    _lock: File,
}

/// One lock covers both, so that each change is either in a link's `Hello` or sent on that link.
#[derive(Default)]
struct State {
    parts: HashMap<ClusterId, Held>,
    /// It cannot grow for long: a link that the controller does not read is dropped.
    outbox: Option<mpsc::UnboundedSender<ToController>>,
    /// Some agents on other machines, as the controller last named them.
    witnesses: Vec<SocketAddr>,
}

impl Node {
    /// Sets up the sandbox and the folder. It is cheapest before the process has threads or a large heap.
    pub fn new(config: Config) -> Result<Arc<Self>> {
        let Config { servers, token, name, data, listen, cores, cache_bytes, flush_before_resume } = config;
        if !lockstep_api::is_name(&name) {
            return Err(ErrorKind::BadInput.because(format!("a host's name must be {}", lockstep_api::NAME_RULE)));
        }
        let client = Client::new(&servers, &token)?;
        let unusable = |why: String| ErrorKind::BadInput.because(format!("cannot use {}: {why}", data.display()));
        let lock = fs::create_dir_all(&data).and_then(|()| File::create(data.join("lock")));
        let lock = lock.map_err(|error| unusable(error.to_string()))?;
        lock.try_lock().map_err(|_| unusable("another agent has it".to_owned()))?;
        // Guests' programs are mapped from here, so each episode that brings one would fail as if by its own fault.
        if statvfs(&data).map_err(std::io::Error::from)?.f_flag.contains(StatVfsMountFlags::NOEXEC) {
            let why = "it is mounted noexec; choose another folder with --data, or with TMPDIR for a temporary farm";
            return Err(unusable(why.to_owned()));
        }
        let work = data.canonicalize()?.join("work");
        if work.exists() {
            fs::remove_dir_all(&work)?;
        }

        let listen = listen.map_or_else(|| own_address(&client), Ok)?;
        let refused = |error| ErrorKind::BadInput.because(format!("cannot listen on {listen}: {error}"));
        let listener = TcpListener::bind(listen).map_err(refused)?;
        let mut address = listener.local_addr()?;
        if address.ip().is_unspecified() {
            address.set_ip(own_address(&client)?.ip());
        }
        let agent = load::describe(name, address, cores)?;
        let settings = peer::Settings {
            incarnation: agent.incarnation,
            token,
            max_delay: crate::hooks::link_delay(),
            always_tls: false,
        };
        let network = Some(Network::new(listener, settings)?);
        let host =
            Host::new(HostConfig { scratch: work.join("trees"), flush_before_resume, network }).map_err(|error| {
                ErrorKind::Internal
                    .because(format!("cannot set up the sandbox: {error}; `lockstep doctor` may say why"))
            })?;
        let cache = Cache::new(work.join("cache"), cache_bytes);
        Ok(Arc::new(Self {
            client,
            host,
            agent,
            work,
            cache,
            state: Mutex::default(),
            started: Notify::new(),
            relinking: Notify::new(),
            uploads: Semaphore::new(UPLOADS_AT_ONCE),
            _lock: lock,
        }))
    }

    fn folder(&self, id: ClusterId) -> PathBuf {
        self.work.join("clusters").join(id.to_string())
    }
}

/// This machine's address on the way to the first controller that has a route. A dead one may have lost its name too.
fn own_address(client: &Client) -> Result<SocketAddr> {
    let towards = |index: usize| {
        let server = &client.servers()[index];
        server.socket_addrs(|| None).and_then(address_towards).map_err(|error| format!("no route to {server}: {error}"))
    };
    (1..client.servers().len())
        .fold(towards(0), |found, next| found.or_else(|_| towards(next)))
        .map_err(|why| ErrorKind::Unavailable.because(why))
}

/// Asks the routing table, and sends nothing.
fn address_towards(addresses: Vec<SocketAddr>) -> std::io::Result<SocketAddr> {
    let controller = *addresses.first().ok_or(std::io::ErrorKind::NotFound)?;
    let socket = UdpSocket::bind(if controller.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(controller)?;
    Ok(SocketAddr::new(socket.local_addr()?.ip(), 0))
}

impl From<crate::Error> for Error {
    fn from(error: crate::Error) -> Self {
        match error {
            crate::Error::Refused(_) | crate::Error::LeaseLost | crate::Error::Ended => ErrorKind::Conflict,
            crate::Error::NoRoom { .. } => ErrorKind::NoRoom,
            crate::Error::Host(_) => ErrorKind::Internal,
        }
        .because(error)
    }
}
