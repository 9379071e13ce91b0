//! Accepts connections, with TLS where it is needed.

use axum::serve::Listener;
use rustix::net::sockopt;
use std::{io, net::SocketAddr, time::Duration};
use tokio::{net::TcpStream, task::JoinSet};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// A caller whose machine vanished is noticed after a few of these, and its `exec` stops holding the cluster.
pub const PROBE_GAP: Duration = Duration::from_secs(2);
pub const MOST_PROBES: u32 = 5;

pub fn tune(stream: &mut TcpStream) {
    let tuned = || -> io::Result<()> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&*stream, true)?;
        sockopt::set_tcp_keepidle(&*stream, PROBE_GAP)?;
        sockopt::set_tcp_keepintvl(&*stream, PROBE_GAP)?;
        Ok(sockopt::set_tcp_keepcnt(&*stream, MOST_PROBES)?)
    };
    if let Err(error) = tuned() {
        tracing::debug!(%error, "cannot set a connection's options");
    }
}

/// Handshakes run side by side, so that a slow client holds up nobody.
pub struct Tls<L> {
    inner: L,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl<L> Tls<L> {
    pub fn new(inner: L, token: &str) -> Self {
        Self { inner, acceptor: lockstep_api::tls::api_server_config(token).into(), handshakes: JoinSet::new() }
    }
}

impl<L: Listener<Io = TcpStream, Addr = SocketAddr>> Listener for Tls<L> {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (stream, address) = self.inner.accept() => {
                    let handshake = tokio::time::timeout(HANDSHAKE_PATIENCE, self.acceptor.accept(stream));
                    self.handshakes.spawn(async move { Some((handshake.await.ok()?.ok()?, address)) });
                }
                Some(finished) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = finished {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }
}
