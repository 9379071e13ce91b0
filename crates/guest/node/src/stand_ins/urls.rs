//! Serves what was fetched outside, on the test's loopback, under an authority that only the test trusts.

use anyhow::Result;
use axum::{
    Router,
    extract::{Request, State},
    http::{StatusCode, Uri, header},
    serve::Listener,
};
use lockstep_node_plan::{TRUSTED_PATH, url_path};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose};
use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, OpenOptions},
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::ring, pki_types::PrivatePkcs8KeyDer},
    server::TlsStream,
};
use walkdir::{DirEntry, WalkDir};

/// All names lead here, which leaves the ports of 127.0.0.1 to the suite.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 80, 0, 1);
const SYSTEM_BUNDLE: &str = "/etc/ssl/certs/ca-certificates.crt";

/// The files of one port, by host and then by path and query.
type Site = BTreeMap<(String, String), String>;

fn place(host: &Uri, path: &Uri) -> (String, String) {
    let path = path.path_and_query().map_or("/", |it| it.as_str());
    (host.host().unwrap_or_default().to_ascii_lowercase(), path.to_owned())
}

pub async fn serve(urls: &[String]) -> Result<()> {
    if urls.is_empty() {
        return Ok(());
    }
    let (mut sites, mut hosts) = (BTreeMap::<_, Site>::new(), BTreeSet::new());
    for (nth, url) in urls.iter().enumerate() {
        let url: Uri = url.parse()?;
        let (is_secure, place) = (url.scheme_str() == Some("https"), place(&url, &url));
        let address = if place.0 == "localhost" { Ipv4Addr::LOCALHOST } else { ADDRESS };
        let port = url.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        hosts.insert(place.0.clone());
        sites.entry((SocketAddr::from((address, port)), is_secure)).or_default().insert(place, url_path(nth));
    }
    let names = hosts.iter().filter(|host| *host != "localhost");
    append("/etc/hosts", &String::from_iter(names.map(|host| format!("{ADDRESS} {host}\n"))))?;
    let acceptor = certify(Vec::from_iter(hosts))?;
    for ((address, is_secure), site) in sites {
        let (tcp, router) =
            (TcpListener::bind(address).await?, Router::new().fallback(answer).with_state(Arc::new(site)));
        if is_secure {
            let secure = Secure { tcp, acceptor: acceptor.clone(), greetings: JoinSet::new() };
            tokio::spawn(axum::serve(secure, router).into_future());
        } else {
            tokio::spawn(axum::serve(tcp, router).into_future());
        }
    }
    Ok(())
}

/// Lockstep does not know what another URL would give, so it does not say 404.
async fn answer(State(site): State<Arc<Site>>, request: Request) -> Result<Vec<u8>, (StatusCode, String)> {
    let host = request.headers().get(header::HOST).and_then(|host| Uri::try_from(host.as_bytes()).ok());
    let (place, method) = (place(&host.unwrap_or_default(), request.uri()), request.method().clone());
    let Some(path) = site.get(&place).filter(|_| method == "GET" || method == "HEAD") else {
        let message = format!("lockstep: {method} {}{} is not among the `urls` of [kubernetes]\n", place.0, place.1);
        eprint!("{message}");
        return Err((StatusCode::FORBIDDEN, message));
    };
    fs::read(path).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}

fn append(path: impl AsRef<Path>, text: &str) -> io::Result<()> {
    path.as_ref().parent().map_or(Ok(()), fs::create_dir_all)?;
    write!(OpenOptions::new().create(true).append(true).open(path)?, "\n{text}")
}

/// Python's `requests` trusts only the bundle of `certifi`, which each environment has. That may be on `PATH`, or in the project.
fn bundles_of_python() -> BTreeSet<PathBuf> {
    let project = env::current_dir().ok().filter(|folder| folder.parent().is_some());
    let in_project = project.into_iter().flat_map(|folder| WalkDir::new(folder).max_depth(3)).flatten();
    let prefixes = super::folders_of_path().map(|folder| folder.join("..")).chain(in_project.map(DirEntry::into_path));
    let libraries = prefixes.flat_map(|prefix| fs::read_dir(prefix.join("lib"))).flatten().flatten();
    libraries.flat_map(|it| it.path().join("site-packages/certifi/cacert.pem").canonicalize()).collect()
}

fn certify(hosts: Vec<String>) -> Result<TlsAcceptor> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "The URLs of a Lockstep episode");
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
    let (mut server, key) = (CertificateParams::new(hosts)?, KeyPair::generate()?);
    server.use_authority_key_identifier_extension = true;
    let certificate = server.signed_by(&key, &authority)?;
    for bundle in bundles_of_python().into_iter().chain([SYSTEM_BUNDLE.into(), TRUSTED_PATH.into()]) {
        append(bundle, &authority.pem())?;
    }
    let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
    let config =
        ServerConfig::builder_with_provider(ring::default_provider().into()).with_safe_default_protocol_versions()?;
    Ok(Arc::new(config.with_no_client_auth().with_single_cert(vec![certificate.into()], key)?).into())
}

/// A caller that never finishes its handshake holds up no other.
struct Secure {
    tcp: TcpListener,
    acceptor: TlsAcceptor,
    greetings: JoinSet<io::Result<TlsStream<TcpStream>>>,
}

impl Listener for Secure {
    type Io = TlsStream<TcpStream>;
    type Addr = ();

    async fn accept(&mut self) -> (Self::Io, ()) {
        loop {
            tokio::select! {
                (caller, _) = Listener::accept(&mut self.tcp) => drop(self.greetings.spawn(self.acceptor.accept(caller))),
                Some(greeted) = self.greetings.join_next() => if let Ok(Ok(stream)) = greeted {
                    return (stream, ());
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}
