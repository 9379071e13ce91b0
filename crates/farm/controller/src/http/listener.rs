//! Accepts connections, with TLS where it is needed.

use axum::serve::Listener;
use rustix::net::sockopt;
use std::{
    io::{self, ErrorKind, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    sync::Notify,
    task::JoinSet,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// A client whose machine vanished is noticed after a few of these, and its `exec` stops holding the cluster.
pub const PROBE_GAP: Duration = Duration::from_secs(2);
pub const MOST_PROBES: u32 = 5;

fn tune(stream: &TcpStream) {
    let tuned = || -> io::Result<()> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(stream, true)?;
        sockopt::set_tcp_keepidle(stream, PROBE_GAP)?;
        sockopt::set_tcp_keepintvl(stream, PROBE_GAP)?;
        Ok(sockopt::set_tcp_keepcnt(stream, MOST_PROBES)?)
    };
    if let Err(error) = tuned() {
        tracing::debug!(%error, "cannot set a connection's options");
    }
}

/// The other end of a connection.
#[derive(Clone, Debug)]
pub struct Peer {
    pub address: SocketAddr,
    fell_silent: Arc<AtomicBool>,
    flushes: Arc<Notify>,
}

impl Peer {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, fell_silent: Arc::default(), flushes: Arc::default() }
    }

    /// For a reply's body: waits until the socket has all that the body has given. The server and TLS each flush the
    /// connection only once their own buffer is empty.
    pub async fn written(&self) {
        let flushed = self.flushes.notified();
        // With nothing buffered, the server may not flush until it is woken.
        tokio::task::yield_now().await;
        flushed.await;
    }

    /// Whether the connection ended for want of answers. A close or a reset comes from a machine that is there.
    pub fn fell_silent(&self) -> bool {
        self.fell_silent.load(Ordering::Relaxed)
    }

    pub fn note(&self, error: &io::Error) {
        // In place of the time-out, Linux gives what ARP or a router last said of the way there.
        if matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable) {
            self.fell_silent.store(true, Ordering::Relaxed);
        }
    }
}

/// Notes its flushes and how it ends in its `Peer`, since the HTTP server tells no handler.
pub struct Connection {
    stream: TcpStream,
    peer: Peer,
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        if let Poll::Ready(Err(error)) = &read {
            self.peer.note(error);
        }
        read
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.peer.flushes.notify_waiters();
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

pub struct Plain(pub TcpListener);

impl Listener for Plain {
    type Io = Connection;
    type Addr = Peer;

    async fn accept(&mut self) -> (Connection, Peer) {
        let (stream, address) = Listener::accept(&mut self.0).await;
        tune(&stream);
        let peer = Peer::new(address);
        (Connection { stream, peer: peer.clone() }, peer)
    }

    fn local_addr(&self) -> io::Result<Peer> {
        self.0.local_addr().map(Peer::new)
    }
}

/// Handshakes run side by side, so that a slow client holds up nobody.
pub struct Tls {
    inner: Plain,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<Option<(TlsStream<Connection>, Peer)>>,
}

impl Tls {
    pub fn new(inner: Plain, config: Arc<tokio_rustls::rustls::ServerConfig>) -> Self {
        Self { inner, acceptor: config.into(), handshakes: JoinSet::new() }
    }
}

impl Listener for Tls {
    type Io = TlsStream<Connection>;
    type Addr = Peer;

    async fn accept(&mut self) -> (Self::Io, Peer) {
        loop {
            tokio::select! {
                (stream, peer) = self.inner.accept() => {
                    let handshake = tokio::time::timeout(HANDSHAKE_PATIENCE, self.acceptor.accept(stream));
                    self.handshakes.spawn(async move { Some((handshake.await.ok()?.ok()?, peer)) });
                }
                Some(finished) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = finished {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Peer> {
        self.inner.local_addr()
    }
}
