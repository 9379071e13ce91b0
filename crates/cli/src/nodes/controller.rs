//! `lockstep controller`.

use super::{
    identity::{Choices, notes_of_folder},
    page::PageFlags,
    place::Place,
};
use crate::{
    exit::{Exit, Failure, Result},
    print::Printer,
};
use lockstep_api::tls::{self, MIN_TOKEN_BYTES};
use lockstep_controller::{Config, Earlier, EtcdTls, Identity, Lasting, STATE};
use lockstep_episode::units::parse_duration;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    time::Duration,
};

/// Room for every agent of a large farm to dial a new leader at once.
const BACKLOG: i32 = 4096;
/// Where earlier releases kept the records of a farm with one controller.
pub const STORE_FILE: &str = "store.redb";
const HANDOVER_PATIENCE: Duration = Duration::from_secs(2);
const MOUNT_LOOK_GAP: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Controller {
    /// The farm's token, such as the output of `openssl rand -hex 16`
    #[arg(long, env = "LOCKSTEP_TOKEN", hide_env_values = true, required_unless_present = "print_openapi")]
    token: Option<String>,
    /// Where to listen. On any address but loopback it accepts only TLS
    #[arg(long, env = "LOCKSTEP_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// The URL at which other controllers reach this one [default: from --listen, or the machine's name]
    #[arg(long, env = "LOCKSTEP_ADVERTISE", value_name = "URL")]
    advertise: Option<String>,
    /// The controller's own folder. Without --objects the whole farm is in it
    #[arg(long, env = "LOCKSTEP_DATA", value_name = "DIR")]
    #[arg(required_unless_present_any = ["objects", "print_ca", "print_openapi"])]
    data: Option<PathBuf>,
    /// Where the farm keeps its queue, files and results: s3://BUCKET/PREFIX, az://CONTAINER/PREFIX, or a folder that every controller sees
    #[arg(long, env = "LOCKSTEP_OBJECTS", value_name = "PLACE")]
    objects: Option<Place>,
    #[command(flatten)]
    retention: Retention,
    /// A file or folder in which hosts may differ. No host is closed to work for lacking it, or anything beneath it
    #[arg(long, env = "LOCKSTEP_MAY_DIFFER", value_name = "PATH", value_delimiter = ',', value_parser = absolute)]
    may_differ: Vec<PathBuf>,
    /// The share of batches' time that is spent replaying their runs on other hosts, to find a host that computes wrongly
    #[arg(long, env = "LOCKSTEP_AUDIT", value_name = "PERCENT", default_value = "1.5", value_parser = percentage)]
    audit: f64,
    #[command(flatten)]
    choices: Choices,
    /// Print the certificate authority that is derived from the token, for clients such as curl, and exit
    #[arg(long)]
    print_ca: bool,
    /// Print the API's OpenAPI description, and exit
    #[arg(long)]
    print_openapi: bool,
    #[command(flatten)]
    etcd: Etcd,
    #[command(flatten)]
    page: PageFlags,
}

#[derive(clap::Args)]
#[group(skip)]
struct Etcd {
    /// Import the farm that an earlier release has kept in this etcd, unless that has been done
    #[arg(long, env = "LOCKSTEP_ETCD", value_name = "URL,...", value_delimiter = ',', requires = "objects")]
    etcd: Vec<String>,
    /// The prefix of that farm's keys in etcd
    #[arg(long, env = "LOCKSTEP_ETCD_PREFIX", value_name = "PREFIX", default_value = "/lockstep")]
    etcd_prefix: String,
    /// Has no effect
    #[arg(long, value_name = "WHEN", hide = true)]
    etcd_compaction: Option<String>,
    /// The certificate authority of an etcd that speaks TLS
    #[arg(long, env = "LOCKSTEP_ETCD_CA", value_name = "PEM")]
    etcd_ca: Option<PathBuf>,
    /// One file with a client certificate and its key, for etcd
    #[arg(long, env = "LOCKSTEP_ETCD_IDENTITY", value_name = "PEM")]
    etcd_identity: Option<PathBuf>,
}

impl Etcd {
    fn open(self) -> Result<Option<Earlier>> {
        if self.etcd.is_empty() {
            return Ok(None);
        }
        let read =
            |path: Option<PathBuf>| path.map(|path| fs::read(&path).map_err(Failure::bad_path(&path))).transpose();
        let tls = EtcdTls { authority: read(self.etcd_ca)?, identity: read(self.etcd_identity)? };
        Ok(Some(Earlier::in_etcd(&self.etcd, &self.etcd_prefix, tls)?))
    }
}

#[derive(clap::Args)]
pub struct Retention {
    /// How long results are kept once their batch or cluster has ended
    #[arg(long = "retention", env = "LOCKSTEP_RETENTION", value_name = "TIME", default_value = "7d")]
    #[arg(value_parser = |text: &str| parse_duration(text).map(Duration::from_nanos))]
    pub time: Duration,
}

fn absolute(path: &str) -> Result<PathBuf, &'static str> {
    path.starts_with('/').then(|| path.into()).ok_or("it must start with /")
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    let number = text.strip_suffix('%').unwrap_or(text).parse().ok();
    number.filter(|number| (0.0..=1000.0).contains(number)).ok_or("it must be a number from 0 to 1000")
}

impl Controller {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        let token = self.token.unwrap_or_default();
        if self.print_openapi || self.print_ca {
            let text = if self.print_ca { tls::authority_pem(&token) } else { lockstep_controller::openapi() };
            return Printer { json: false }.value(&(), || text.trim_end()).map(|()| Exit::PASSED);
        }
        check_token(&token, self.listen)?;
        let advertised = self.advertise.as_deref().unwrap_or_default().trim_end_matches('/');
        if self.listen.ip().is_loopback() && advertised == format!("https://{}", self.listen) {
            return Err(
                Exit::BAD_INPUT.because("on loopback a controller serves plain HTTP, so --advertise needs http://")
            );
        }
        super::start_logging(printer, "info")?;
        super::allow_many_descriptors()?;
        let (etcd, data, is_alone) = (self.etcd.open()?, self.data, self.objects.is_none());
        // An earlier release on etcd made no use of its folder, so several farms may have been given the same.
        let own = data.as_deref().filter(|_| etcd.is_none());
        // A folder may be mounted late, so it always has a marker file of its own.
        let noted = self.objects.as_ref().filter(|place| own.is_none() || matches!(place, Place::Folder(_)));
        let elsewhere = self.objects.as_ref().map(Place::notes).transpose()?;
        let of_data = own.map(|data| notes_of_folder(data).map(|notes| notes.serving(elsewhere.as_ref())));
        let notes = of_data.into_iter().chain(noted.map(Place::notes));
        let until = self.choices.may_begin_until();
        let identity = Identity::new(notes.collect::<Result<_>>()?, self.choices.forgotten, until)?;
        let store = self.objects.map_or_else(|| await_mount(own.unwrap_or("".as_ref()), &identity), Ok)?;
        let (listener, url) = listen(self.listen).map_err(may_pass)?;
        let (retention, page) = (self.retention.time, self.page.open(may_pass)?);
        let objects = store.make()?;
        let earlier = etcd.or(own.map(|data| Earlier::in_file(data.join(STORE_FILE))));
        let lasting = Some(Lasting { identity, earlier, data, is_alone, waits: true });
        let url = self.advertise.unwrap_or(url);
        tracing::info!(url, "listening");
        let config = Config {
            objects: objects.clone(),
            token,
            url,
            retention,
            may_differ: self.may_differ,
            audit_share: self.audit / 100.0,
            shares_files: false,
            version: &lockstep_agent::VERSION,
            has_own_hosts: false,
            memory_bytes: lockstep_agent::memory_bytes(),
            lasting,
            page,
        };
        let stop = tokio::sync::Notify::new();
        let node = async { Ok(lockstep_controller::serve_until(listener, config, stop.notified()).await?) };
        let hand_over = async {
            stop.notify_one();
            tokio::time::sleep(HANDOVER_PATIENCE).await;
        };
        super::run_node(threads(), node, hand_over, objects.abort_writes())
    }
}

pub fn refuse_teams_token(token: &str) -> Result<()> {
    let refusal = |_| Err(Exit::BAD_INPUT.because("a node needs the farm's own token, and this is a team's"));
    lockstep_api::team::authority_in(token).map_or(Ok(()), refusal)
}

/// Off loopback, anybody can test guesses against the certificate.
pub fn check_token(token: &str, listen: SocketAddr) -> Result<()> {
    refuse_teams_token(token)?;
    if token.len() < MIN_TOKEN_BYTES && !listen.ip().is_loopback() || token.is_empty() {
        let why = format!("the token needs {MIN_TOKEN_BYTES} characters or more; try `openssl rand -hex 16`");
        return Err(Exit::BAD_INPUT.because(why));
    }
    Ok(())
}

/// The controller's state is behind one lock, so more threads than this would only help with TLS.
pub fn threads() -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(std::thread::available_parallelism().map_or(1, usize::from).min(8));
    // Looking at the log uses spare threads in turn, so after a burst none would be idle for long enough to end.
    builder.thread_keep_alive(Duration::from_millis(500));
    builder
}

/// Makes nothing in a folder whose store is missing.
fn await_mount(data: &Path, identity: &Identity) -> Result<Place> {
    let mut has_told = false;
    while let Some(error) = identity.check_may_be_new().err().filter(|_| !has_store(data)) {
        if error.kind == lockstep_api::ErrorKind::BadInput {
            return Err(error.into());
        } else if !std::mem::replace(&mut has_told, true) {
            tracing::error!(%error, "waiting for the store");
        }
        std::thread::sleep(MOUNT_LOOK_GAP);
    }
    Ok(Place::within(data))
}

/// Whether a farm that is all in one folder has been begun there, by this release or an earlier one.
pub fn has_store(data: &Path) -> bool {
    data.join("objects").join(STATE).exists() || Earlier::is_in(&data.join(STORE_FILE))
}

/// A port may be busy for a moment, and an address come late. A service is not started again after bad input.
fn may_pass(error: lockstep_api::Error) -> lockstep_api::Error {
    lockstep_api::ErrorKind::Unavailable.because(error)
}

/// A controller's listener, and its URL.
pub fn listen(address: SocketAddr) -> lockstep_api::Result<(TcpListener, String)> {
    let bind = || -> std::io::Result<_> {
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let socket = net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        net::sockopt::set_socket_reuseaddr(&socket, true)?;
        net::bind(&socket, &address)?;
        net::listen(&socket, BACKLOG)?;
        Ok(TcpListener::from(socket))
    };
    let refused = |error| lockstep_api::ErrorKind::BadInput.because(format!("cannot listen on {address}: {error}"));
    let listener = bind().map_err(refused)?;
    let url = match listener.local_addr()? {
        address if address.ip().is_loopback() => format!("http://{address}"),
        address if address.ip().is_unspecified() => format!("https://{}:{}", super::machine_name(), address.port()),
        address => format!("https://{address}"),
    };
    Ok((listener, url))
}
