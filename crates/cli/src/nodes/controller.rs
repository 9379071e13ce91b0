//! `lockstep controller`.

use super::identity::{Forget, notes_of_bucket, notes_of_folder};
use crate::{
    exit::{Exit, Failure, Result},
    print::Printer,
};
use lockstep_api::tls::{self, MIN_TOKEN_BYTES};
use lockstep_controller::{Compaction, Config, EtcdTls, Identity, Objects, Store};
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
pub const STORE_FILE: &str = "store.redb";
const MOUNT_LOOK_GAP: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Controller {
    /// The farm's token, such as the output of `openssl rand -hex 16`
    #[arg(long, env = "LOCKSTEP_TOKEN", hide_env_values = true, required_unless_present = "print_openapi")]
    token: Option<String>,
    /// Where to listen. Off loopback it speaks only TLS
    #[arg(long, env = "LOCKSTEP_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// The URL at which other controllers reach this one [default: from --listen, or the machine's name]
    #[arg(long, env = "LOCKSTEP_ADVERTISE", value_name = "URL")]
    advertise: Option<String>,
    /// The folder for the embedded store, and for files and results unless --objects is given
    #[arg(long, env = "LOCKSTEP_DATA", value_name = "DIR")]
    #[arg(required_unless_present_any = ["etcd", "print_ca", "print_openapi"])]
    data: Option<PathBuf>,
    /// Keep the queue and verdicts in this etcd, which several controllers can share
    #[arg(long, env = "LOCKSTEP_ETCD", value_name = "URL,...", value_delimiter = ',', requires = "objects")]
    etcd: Vec<String>,
    /// The farm's keys in etcd start with this
    #[arg(long, env = "LOCKSTEP_ETCD_PREFIX", value_name = "PREFIX", default_value = "/lockstep")]
    etcd_prefix: String,
    /// When the leader drops etcd's history, which it can only do for all keys at once
    #[arg(long, env = "LOCKSTEP_ETCD_COMPACTION", value_name = "WHEN", default_value = "if-alone")]
    etcd_compaction: WhenToCompact,
    /// The certificate authority of an etcd that speaks TLS
    #[arg(long, env = "LOCKSTEP_ETCD_CA", value_name = "PEM")]
    etcd_ca: Option<PathBuf>,
    /// One file with a client certificate and its key, for etcd
    #[arg(long, env = "LOCKSTEP_ETCD_IDENTITY", value_name = "PEM")]
    etcd_identity: Option<PathBuf>,
    /// Where files and results go: a folder that every controller sees, or s3://BUCKET/PREFIX
    #[arg(long, env = "LOCKSTEP_OBJECTS", value_name = "PLACE")]
    objects: Option<String>,
    #[command(flatten)]
    retention: Retention,
    #[command(flatten)]
    forget: Forget,
    /// Print the certificate authority that the token stands for, for clients such as curl, and exit
    #[arg(long)]
    print_ca: bool,
    /// Print the API's OpenAPI description, and exit
    #[arg(long)]
    print_openapi: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum WhenToCompact {
    /// While etcd holds no key but this farm's
    IfAlone,
    /// Keep five minutes of history, whoever else uses it
    Always,
    Never,
}

#[derive(clap::Args)]
pub struct Retention {
    /// How long results are kept once their batch or cluster has ended
    #[arg(long = "retention", env = "LOCKSTEP_RETENTION", value_name = "TIME", default_value = "7d")]
    #[arg(value_parser = |text: &str| parse_duration(text).map(Duration::from_nanos))]
    pub time: Duration,
}

impl Controller {
    pub fn run(self, printer: Printer) -> Result<Exit> {
        let token = self.token.unwrap_or_default();
        if self.print_openapi || self.print_ca {
            let text = if self.print_ca {
                tls::authority_pem(&tls::Keys::from_token(&token))
            } else {
                lockstep_controller::openapi()
            };
            return Printer { json: false }.value(&(), || text.trim_end()).map(|()| Exit::PASSED);
        }
        check_token(&token, self.listen)?;
        super::start_logging(printer, "info")?;
        super::allow_many_descriptors()?;
        let data = self.data.unwrap_or_default();
        let read =
            |path: Option<PathBuf>| path.map(|path| fs::read(&path).map_err(Failure::bad_path(&path))).transpose();
        let place = self.objects.as_deref().map(|place| (place, place.strip_prefix("s3://")));
        // etcd may be replaced, so such a farm is where its log is.
        let notes = match place.filter(|_| !self.etcd.is_empty()) {
            Some((_, Some(bucket))) => notes_of_bucket(bucket),
            Some((folder, None)) => notes_of_folder(Path::new(folder))?,
            None => notes_of_folder(&data)?,
        };
        let identity = Identity::new(notes, self.forget.farm);
        let store = match self.etcd.is_empty() {
            true => {
                await_mount(&data, &identity)?;
                embedded_store(&data)?
            }
            false => {
                let tls = EtcdTls { authority: read(self.etcd_ca)?, identity: read(self.etcd_identity)? };
                let compaction = match self.etcd_compaction {
                    WhenToCompact::IfAlone => Compaction::IfAlone,
                    WhenToCompact::Always => Compaction::Always,
                    WhenToCompact::Never => Compaction::Never,
                };
                Store::in_etcd(&self.etcd, &self.etcd_prefix, tls, compaction)?
            }
        };
        let objects = match place {
            Some((_, Some(bucket))) => Objects::in_s3(bucket)?,
            Some((folder, None)) => Objects::in_folder(Path::new(folder), true)?,
            None => Objects::in_folder(&data.join("objects"), true)?,
        };
        let (listener, url) = listen(self.listen)?;
        let url = self.advertise.unwrap_or(url);
        tracing::info!(url, "listening");
        let (retention, identity) = (self.retention.time, Some(identity));
        let config = Config { store, objects: objects.clone(), token, url, retention, shares_files: false, identity };
        let node = async { Ok(lockstep_controller::serve(listener, config).await?) };
        super::serve_and_tidy(threads(), node, objects.abort_writes())
    }
}

/// Off loopback, anybody can test guesses against the certificate.
pub fn check_token(token: &str, listen: SocketAddr) -> Result<()> {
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
    builder
}

/// Makes nothing in a folder whose store is missing.
fn await_mount(data: &Path, identity: &Identity) -> Result<()> {
    let is_missing = || !data.join(STORE_FILE).exists();
    if let Some(error) = identity.why_not_new()?.filter(|_| is_missing()) {
        tracing::error!(%error, "waiting for the store");
        while is_missing() {
            std::thread::sleep(MOUNT_LOOK_GAP);
        }
    }
    Ok(())
}

pub fn embedded_store(data: &Path) -> Result<Store> {
    fs::create_dir_all(data).map_err(Failure::bad_path(data))?;
    Ok(Store::in_file(&data.join(STORE_FILE))?)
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
