//! Notices clients whose machines have vanished.

use super::{
    Failure, Reply,
    admission::Admission,
    in_hand::InHand,
    listener::{MOST_PROBES, PROBE_GAP, Peer},
};
use crate::principal::Principal;
use axum::{
    body::Body,
    extract::{ConnectInfo, FromRequestParts, Path},
    http::request::Parts,
};
use bytes::Bytes;
use futures_util::stream;
use lockstep_api::{ErrorKind, LIFELINE_HEADER};
use std::{
    collections::{BTreeMap, HashMap},
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    task::Poll,
    time::Instant,
};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

/// Linux's gaps double from a fifth of a second, so a peer that misses this many tries has been gone for over 12 s.
const MOST_RETRANSMISSIONS: u32 = 6;
/// The timer of a shut window, in the kernel's table.
const PROBE_TIMER: &str = "04";
/// In the table's hundredths of a second. Only a window that has been shut for longer is probed this seldom.
const LONGEST_PROBE_WAIT: u64 = 600;

static LIFELINES: parking_lot::Mutex<BTreeMap<u64, Weak<Lifeline>>> = parking_lot::Mutex::new(BTreeMap::new());

/// A client's idle connection, which keep-alive goes on probing while its other connections' windows are shut.
struct Lifeline {
    id: u64,
    /// Of the latest connection. There is none until one has come here: a balancer may send it to another controller.
    peer: parking_lot::Mutex<Option<Peer>>,
}

impl Lifeline {
    fn of(id: u64) -> Arc<Self> {
        let mut all = LIFELINES.lock();
        all.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lifeline = Arc::new(Self { id, peer: <_>::default() });
            all.insert(id, Arc::downgrade(&lifeline));
            lifeline
        })
    }

    /// A proxy may close or reset it at any time, which says nothing of the client.
    fn fell_silent(&self) -> bool {
        self.peer.lock().as_ref().is_some_and(Peer::fell_silent)
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        let mut all = LIFELINES.lock();
        if all.get(&self.id).is_some_and(|listed| listed.strong_count() == 0) {
            all.remove(&self.id);
        }
    }
}

/// The reply never ends, and is dropped with its connection.
pub async fn keep_lifeline(Path(id): Path<u64>, ConnectInfo(peer): ConnectInfo<Peer>) -> Body {
    let lifeline = Lifeline::of(id);
    *lifeline.peer.lock() = Some(peer);
    Body::from_stream(stream::poll_fn(move |_| {
        let _ = &lifeline;
        Poll::<Option<Result<Bytes, Infallible>>>::Pending
    }))
}

/// The other end of a request's connection.
pub struct Caller {
    peer: SocketAddr,
    lifeline: Option<Arc<Lifeline>>,
    pub revoked: CancellationToken,
    /// A WebSocket outlasts its request.
    _admission: Option<Arc<Admission>>,
    _in_hand: Option<Arc<InHand>>,
}

impl<S: Send + Sync> FromRequestParts<S> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        let ConnectInfo::<Peer>(peer) = parts.extensions.get().expect("the server tells each request its peer");
        let bad = || ErrorKind::BadInput.because(format!("{LIFELINE_HEADER} is not a number"));
        let id = parts
            .headers
            .get(LIFELINE_HEADER)
            .map(|id| id.to_str().ok().and_then(|id| id.parse().ok()).ok_or_else(bad));
        let revoked = parts.extensions.get().map(|who: &Principal| who.revoked.clone()).unwrap_or_default();
        let (_admission, _in_hand) = (parts.extensions.get().cloned(), parts.extensions.get().cloned());
        Ok(Self { peer: peer.address, lifeline: id.transpose()?.map(Lifeline::of), revoked, _admission, _in_hand })
    }
}

impl Caller {
    /// Returns once its machine no longer acknowledges what it is sent. Keep-alive does nothing then, and
    /// `TCP_USER_TIMEOUT` would also cut off a living peer that is slow to read.
    pub async fn vanished(&self) {
        /// All connections share one reading of the kernel's tables.
        static DOUBTS: Mutex<Option<(Instant, HashMap<String, Doubt>)>> = Mutex::const_new(None);
        let peer = as_in_table(self.peer);
        loop {
            tokio::time::sleep(PROBE_GAP).await;
            let mut last = DOUBTS.lock().await;
            if last.as_ref().is_none_or(|(at, _)| at.elapsed() >= PROBE_GAP) {
                // A machine with no IPv6 has no table for it.
                let read = async |table| tokio::fs::read_to_string(table).await.unwrap_or_default();
                let tables = read("/proc/net/tcp").await + &read("/proc/net/tcp6").await;
                *last = Some((Instant::now(), tables.lines().filter_map(doubted_peer).collect()));
            }
            match last.as_ref().and_then(|(_, peers)| peers.get(&peer)) {
                Some(Doubt::Unanswering) => return,
                Some(Doubt::Unasked) if self.lifeline.as_ref().is_some_and(|lifeline| lifeline.fell_silent()) => return,
                _ => {}
            }
        }
    }
}

#[derive(Debug, PartialEq)]
enum Doubt {
    Unanswering,
    /// It has long stopped reading, so the connection will not soon show whether it is there.
    Unasked,
}

fn as_in_table(address: SocketAddr) -> String {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words: String = octets.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word))).collect();
    format!("{words}:{:04X}", address.port())
}

fn doubted_peer(row: &str) -> Option<(String, Doubt)> {
    let [_, _, peer, _, _, timer, retransmissions, _, probes, ..] = Vec::from_iter(row.split_whitespace())[..] else {
        return None;
    };
    let (retransmissions, probes) = (u32::from_str_radix(retransmissions, 16).ok()?, probes.parse::<u32>().ok()?);
    if retransmissions >= MOST_RETRANSMISSIONS || probes >= MOST_PROBES {
        return Some((peer.to_owned(), Doubt::Unanswering));
    }
    let (timer, wait) = timer.split_once(':')?;
    let is_unasked = timer == PROBE_TIMER && u64::from_str_radix(wait, 16).ok()? > LONGEST_PROBE_WAIT;
    is_unasked.then(|| (peer.to_owned(), Doubt::Unasked))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_gone_if_it_misses_retransmissions_or_probes_and_not_if_its_window_is_shut() {
        let row = |timer: &str, wait: u32, retransmissions: u32, probes: u32| {
            let ends = "0100007F:1D38 0201A8C0:C350 01 00281234:00000000";
            let row = format!("  7: {ends} {timer}:{wait:08X} {retransmissions:08X}  1000 {probes:8} 4711 2");
            let (peer, doubt) = doubted_peer(&row)?;
            assert_eq!(peer, as_in_table("192.168.1.2:50000".parse().unwrap()));
            Some(doubt)
        };
        assert_eq!([row("01", 1250, 10, 0), row("04", 1250, 0, 5)], [const { Some(Doubt::Unanswering) }; 2]);
        assert_eq!([row("01", 1250, 5, 0), row("04", 300, 0, 1)], [None, None]);
        assert_eq!(row("04", 1250, 0, 1), Some(Doubt::Unasked));
    }

    #[tokio::test]
    async fn a_lifeline_tells_against_its_caller_only_if_its_latest_connection_ended_unanswered() {
        use std::io::ErrorKind::{ConnectionReset, HostUnreachable, TimedOut};
        let lifeline = Lifeline::of(7);
        let connect = async || {
            let peer = Peer::new("192.168.1.2:50000".parse().unwrap());
            drop(keep_lifeline(Path(7), ConnectInfo(peer.clone())).await);
            peer
        };
        assert!(!lifeline.fell_silent());
        let (old, new) = (connect().await, connect().await);
        old.note(&TimedOut.into());
        new.note(&ConnectionReset.into());
        assert!(!lifeline.fell_silent());
        for silence in [TimedOut, HostUnreachable] {
            let peer = connect().await;
            assert!(!lifeline.fell_silent());
            peer.note(&silence.into());
            assert!(lifeline.fell_silent());
        }
        drop(lifeline);
        assert!(!LIFELINES.lock().contains_key(&7));
    }
}
