//! Accepts connections, with TLS where it is needed, and notices peers whose machines have vanished.

use axum::serve::Listener;
use rustix::net::sockopt;
use std::{
    collections::HashSet,
    io,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};
use tokio::{net::TcpStream, sync::Mutex, task::JoinSet};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// A caller whose machine vanished is noticed after a few of these, and its `exec` stops holding the cluster.
const PROBE_GAP: Duration = Duration::from_secs(2);
/// Linux's gaps double from a fifth of a second, so a peer that misses this many tries has been gone for over 12 s.
const MOST_RETRANSMISSIONS: u32 = 6;
const MOST_PROBES: u32 = 5;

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

/// Returns once a peer's machine no longer acknowledges what it is sent. Keep-alive does nothing then, and
/// `TCP_USER_TIMEOUT` would also cut off a living peer that is slow to read.
pub async fn vanished(peer: SocketAddr) {
    /// All connections share one reading of the kernel's tables.
    static UNANSWERING: Mutex<Option<(Instant, HashSet<String>)>> = Mutex::const_new(None);
    let peer = as_in_table(peer);
    loop {
        tokio::time::sleep(PROBE_GAP).await;
        let mut last = UNANSWERING.lock().await;
        if last.as_ref().is_none_or(|(at, _)| at.elapsed() >= PROBE_GAP) {
            // A machine with no IPv6 has no table for it.
            let read = async |table| tokio::fs::read_to_string(table).await.unwrap_or_default();
            let tables = read("/proc/net/tcp").await + &read("/proc/net/tcp6").await;
            *last = Some((Instant::now(), tables.lines().filter_map(unanswering_peer).collect()));
        }
        if last.as_ref().is_some_and(|(_, peers)| peers.contains(&peer)) {
            return;
        }
    }
}

fn as_in_table(address: SocketAddr) -> String {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words: String = octets.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word))).collect();
    format!("{words}:{:04X}", address.port())
}

fn unanswering_peer(row: &str) -> Option<String> {
    let [_, _, peer, _, _, _, retransmissions, _, probes, ..] = Vec::from_iter(row.split_whitespace())[..] else {
        return None;
    };
    let (retransmissions, probes) = (u32::from_str_radix(retransmissions, 16).ok()?, probes.parse::<u32>().ok()?);
    (retransmissions >= MOST_RETRANSMISSIONS || probes >= MOST_PROBES).then(|| peer.to_owned())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_gone_if_it_misses_retransmissions_or_probes_and_not_if_its_window_is_shut() {
        let row = |timer: &str, retransmissions: u32, probes: u32| {
            let ends = "0100007F:1D38 0201A8C0:C350 01 00281234:00000000";
            unanswering_peer(&format!("  7: {ends} {timer}:000004E2 {retransmissions:08X}  1000 {probes:8} 4711 2"))
        };
        let peer = Some(as_in_table("192.168.1.2:50000".parse().unwrap()));
        assert_eq!([row("01", 10, 0), row("04", 0, 5)], [peer.clone(), peer]);
        assert_eq!([row("01", 5, 0), row("04", 0, 1)], [None, None]);
    }
}
