//! Packets on their way out, and the choice of when to send a bare acknowledgement.
//!
//! A packet to a sleeping member costs a hand-off to that member, while a second packet in the
//! same turn is almost free. So an acknowledgement that its receiver is not waiting for is held
//! until something else goes to that member, if that has lately happened soon enough. If it has
//! not, holding would only add a timer and a warp, so the acknowledgement goes at once.

use crate::{
    MILLISECOND, SocketId,
    address::{Host, Route},
};
use alloc::{collections::VecDeque, vec::Vec};

/// The longest that an acknowledgement is held. Senders wait at least 200 ms past the round trip.
pub const HOLD_NS: u64 = 150 * MILLISECOND;
/// Acknowledgements are held while a peer's confidence is at least this.
const CONFIDENT: u8 = 2;

#[derive(Default)]
struct Peer {
    /// Connections that may owe this member an acknowledgement.
    owed: Vec<SocketId>,
    /// Something went or must go to this member since the last flush.
    woken: bool,
    /// It is in `Link::touched`.
    touched: bool,
    /// When an acknowledgement last had nothing to travel with.
    lonely_ns: Option<u64>,
    /// Rises when company comes within `HOLD_NS`, and falls twice as fast when it does not.
    confidence: u8,
}

pub struct Link {
    pub host: Host,
    pub outgoing: VecDeque<(u16, Vec<u8>)>,
    pub looped: VecDeque<Vec<u8>>,
    peers: Vec<Peer>,
    /// The members that the next flush must look at.
    touched: Vec<u16>,
    /// The members whose acknowledgements are held, and until when, earliest first.
    held: VecDeque<(u16, u64)>,
}

impl Link {
    pub fn new(host: Host) -> Self {
        let peers = (0..host.members).map(|_| Peer::default()).collect();
        let (outgoing, looped, held) = Default::default();
        Self { host, outgoing, looped, peers, touched: Vec::new(), held }
    }

    /// Queues a packet. One for everyone is not looped back.
    pub fn send(&mut self, route: Route, packet: Vec<u8>) {
        match route {
            Route::Local => self.looped.push_back(packet),
            Route::Member(index) => {
                self.touch(index).woken = true;
                self.outgoing.push_back((index, packet));
            }
            Route::Everyone => {
                let Host { index: own, members } = self.host;
                for index in (0..members).filter(|&index| index != own) {
                    self.send(Route::Member(index), packet.clone());
                }
            }
        }
    }

    /// Notes that a connection owes an acknowledgement. `first` says that it owed none before.
    pub fn owe(&mut self, index: u16, id: SocketId, first: bool, awaited: bool) {
        let peer = self.touch(index);
        peer.woken |= awaited;
        if first {
            peer.owed.push(id);
        }
    }

    fn touch(&mut self, index: u16) -> &mut Peer {
        let peer = &mut self.peers[usize::from(index)];
        if !core::mem::replace(&mut peer.touched, true) {
            self.touched.push(index);
        }
        peer
    }

    pub fn needs_flush(&self) -> bool {
        !self.touched.is_empty()
    }

    /// Calls `acknowledge` for each connection whose acknowledgement must go before the member sleeps.
    pub fn flush(&mut self, now_ns: u64, mut acknowledge: impl FnMut(&mut Self, SocketId)) {
        while let Some(index) = self.touched.pop() {
            let peer = &mut self.peers[usize::from(index)];
            if let Some(lonely_ns) = peer.lonely_ns.take() {
                peer.confidence = if now_ns - lonely_ns < HOLD_NS {
                    (peer.confidence + 1).min(CONFIDENT + 1)
                } else {
                    peer.confidence.saturating_sub(2)
                };
            }
            if !peer.woken {
                peer.lonely_ns = Some(now_ns);
            }
            if peer.woken || peer.confidence < CONFIDENT {
                self.release(index, &mut acknowledge);
                continue;
            }
            peer.touched = false;
            if !self.held.iter().any(|&(held, _)| held == index) {
                self.held.push_back((index, now_ns + HOLD_NS));
            }
        }
    }

    pub fn deadline_ns(&self) -> Option<u64> {
        self.held.front().map(|&(_, until_ns)| until_ns)
    }

    /// Lets go of the acknowledgements that waited in vain. It follows a flush.
    pub fn expire(&mut self, now_ns: u64, mut acknowledge: impl FnMut(&mut Self, SocketId)) {
        while let Some(&(index, _)) = self.held.front().filter(|&&(_, until_ns)| until_ns <= now_ns) {
            self.release(index, &mut acknowledge);
        }
    }

    fn release(&mut self, index: u16, acknowledge: &mut impl FnMut(&mut Self, SocketId)) {
        // The acknowledgements themselves are no news for the next flush.
        self.peers[usize::from(index)].touched = true;
        while let Some(id) = self.peers[usize::from(index)].owed.pop() {
            acknowledge(self, id);
        }
        let peer = &mut self.peers[usize::from(index)];
        (peer.woken, peer.touched) = (false, false);
        self.held.retain(|&(held, _)| held != index);
    }
}
