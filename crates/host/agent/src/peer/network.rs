//! An agent's listener, and the thread that hands each incoming stream to its cluster.

use super::{
    chunks::{self, Offers},
    frame::{self, Frame, MAX_GREETING_BYTES},
    greeting::{Key, Route},
    stream::Stream,
};
use crate::bell::Bell;
use lockstep_api::{link, tls};
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};
use std::{
    collections::{HashMap, VecDeque},
    io::{self, ErrorKind},
    net::{SocketAddr, TcpListener},
    sync::{Arc, OnceLock, Weak},
    thread,
    time::{Duration, Instant},
};

/// How long a stream may take to greet, and then to be claimed by its cluster.
const PATIENCE: Duration = Duration::from_secs(60);
/// Beyond this many streams that have not greeted, the oldest is dropped.
const MAX_STRANGERS: usize = 1024;
const SWEEP: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

#[derive(Clone, Default)]
pub struct Settings {
    /// This life of the agent. Streams meant for another are refused.
    pub incarnation: u64,
    pub token: String,
    /// For tests: holds back each message for a random time up to this, keeping their order.
    pub max_delay: Duration,
    /// Uses TLS on loopback too.
    pub always_tls: bool,
}

/// What all of an agent's clusters share. The listener closes soon after the last clone is dropped.
#[derive(Clone)]
pub struct Network(Arc<Inner>);

struct Inner {
    settings: Settings,
    key: Key,
    client: OnceLock<Arc<ClientConfig>>,
    server: OnceLock<Arc<ServerConfig>>,
    lobby: Mutex<Lobby>,
    offers: Offers,
}

#[derive(Default)]
struct Lobby {
    /// Streams that have greeted. They may come before their cluster has started here.
    arrivals: Vec<(Route, Stream, Instant)>,
    /// One for each cluster that expects streams.
    bells: HashMap<String, Weak<Bell>>,
    reserved: Vec<Weak<str>>,
}

impl Network {
    pub fn new(listener: TcpListener, settings: Settings) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        // Hundreds of clusters may start at once, and the standard library's backlog is 128.
        rustix::net::listen(&listener, 4096)?;
        let key = Key::new(&settings.token);
        let (client, server, lobby, offers) = Default::default();
        let inner = Arc::new(Inner { settings, key, client, server, lobby, offers });
        let network = Arc::downgrade(&inner);
        thread::Builder::new().name("peer-listener".into()).spawn(move || listen(&listener, &network))?;
        Ok(Self(inner))
    }

    pub(super) fn key(&self) -> &Key {
        &self.0.key
    }

    pub(super) fn max_delay(&self) -> Duration {
        self.0.settings.max_delay
    }

    pub(super) fn offers(&self) -> &Offers {
        &self.0.offers
    }

    fn lobby(&self) -> MutexGuard<'_, Lobby> {
        self.0.lobby.lock()
    }

    /// Both ends judge by the listener's address, so they agree.
    fn needs_tls(&self, listener: SocketAddr) -> bool {
        self.0.settings.always_tls || !listener.ip().to_canonical().is_loopback()
    }

    pub(super) fn dial(&self, address: SocketAddr, patience: Duration) -> io::Result<Stream> {
        let start_tls = || {
            let config =
                self.0.client.get_or_init(|| tls::client_config(&tls::Keys::from_token(&self.0.settings.token)));
            ClientConnection::new(config.clone(), tls::SERVER_NAME.try_into().expect("it is a valid name"))
        };
        let tls = self.needs_tls(address).then(start_tls).transpose().map_err(io::Error::other)?;
        Stream::dial(address, patience, tls.map(Into::into))
    }

    fn accept(&self, listener: &TcpListener) -> io::Result<Stream> {
        let (socket, _) = listener.accept()?;
        let config =
            || self.0.server.get_or_init(|| tls::server_config(&tls::Keys::from_token(&self.0.settings.token))).clone();
        let tls = self.needs_tls(socket.local_addr()?).then(|| ServerConnection::new(config()));
        Stream::accepted(socket, tls.transpose().map_err(io::Error::other)?.map(Into::into))
    }

    /// A bell that rings whenever a stream comes for the cluster.
    pub(super) fn expect(&self, cluster: &str) -> io::Result<Arc<Bell>> {
        let bell = Arc::new(Bell::new()?);
        // Streams may be waiting already.
        bell.ring();
        self.lobby().bells.insert(cluster.to_owned(), Arc::downgrade(&bell));
        Ok(bell)
    }

    /// Streams for a cluster of this name wait for it for as long as the name that is given lives.
    pub fn reserve(&self, cluster: &Arc<str>) {
        self.lobby().reserved.push(Arc::downgrade(cluster));
    }

    pub(super) fn claim(&self, route: &Route) -> Option<Stream> {
        let arrivals = &mut self.lobby().arrivals;
        let place = arrivals.iter().position(|(arrived, ..)| arrived == route)?;
        Some(arrivals.swap_remove(place).1)
    }

    #[cfg(test)]
    pub(super) fn unclaimed(&self) -> usize {
        self.lobby().arrivals.len()
    }

    /// The stream's route, once it has greeted.
    fn read_greeting(&self, stream: &mut Stream) -> io::Result<Option<Route>> {
        stream.fill()?;
        stream.send(&[])?;
        let route = match stream.next_frame(MAX_GREETING_BYTES)? {
            None => return Ok(None),
            Some(Frame::Greeting(greeting)) => self.key().check(greeting),
            Some(Frame::Knock(life)) if life == self.0.settings.incarnation.to_le_bytes() => {
                stream.send(&link::knock(self.0.settings.incarnation)).map(|_| None)?
            }
            Some(_) => None,
        };
        let route = route.filter(|route| route.to.incarnation == self.0.settings.incarnation);
        route.map(Some).ok_or_else(|| frame::invalid("a wrong greeting"))
    }

    fn admit(&self, route: Route, stream: Stream) {
        if let Some((id, bytes)) = chunks::asked_by(&route) {
            return self.serve_chunk(id, bytes, stream);
        }
        let mut lobby = self.lobby();
        let bell = lobby.bells.get(&route.cluster).and_then(Weak::upgrade);
        lobby.arrivals.push((route, stream, Instant::now()));
        if let Some(bell) = bell {
            bell.ring();
        }
    }

    pub(super) fn sweep(&self, patience: Duration) {
        let Lobby { arrivals, bells, reserved } = &mut *self.lobby();
        bells.retain(|_, bell| bell.strong_count() > 0);
        reserved.retain(|name| name.strong_count() > 0);
        let is_awaited =
            |name: &str| bells.contains_key(name) || reserved.iter().filter_map(Weak::upgrade).any(|it| *it == *name);
        arrivals.retain(|(route, _, since)| since.elapsed() < patience || is_awaited(&route.cluster));
    }
}

fn listen(listener: &TcpListener, network: &Weak<Inner>) {
    let mut strangers = VecDeque::<(Stream, Instant)>::new();
    loop {
        let mut fds: Vec<_> = strangers.iter().map(|(stream, _)| stream.poll_fd()).collect();
        fds.push(PollFd::new(listener, PollFlags::IN));
        let _ = poll(&mut fds, Some(&SWEEP));
        let stirred: Vec<_> = fds.iter().map(|fd| !fd.revents().is_empty()).collect();
        let Some(network) = network.upgrade().map(Network) else { return };
        for ((mut stream, since), stirred) in std::mem::take(&mut strangers).into_iter().zip(stirred) {
            match if stirred { network.read_greeting(&mut stream) } else { Ok(None) } {
                Ok(Some(route)) => network.admit(route, stream),
                Ok(None) if since.elapsed() < PATIENCE => strangers.push_back((stream, since)),
                _ => {}
            }
        }
        match network.accept(listener) {
            Ok(stream) => strangers.push_back((stream, Instant::now())),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            // Out of descriptors, most likely. The listener stays readable, so do not spin on it.
            Err(_) => thread::sleep(Duration::from_millis(10)),
        }
        strangers.drain(..strangers.len().saturating_sub(MAX_STRANGERS));
        network.sweep(PATIENCE);
    }
}
