//! Packets on their way out.

use crate::{
    SocketId,
    address::{Host, Route},
};
use alloc::{collections::VecDeque, vec::Vec};

pub struct Link {
    pub host: Host,
    pub outgoing: VecDeque<(u16, Vec<u8>)>,
    pub looped: VecDeque<Vec<u8>>,
    /// Connections that may owe another member an acknowledgement. It waits for the flush, in
    /// case a reply carries it, and no longer: a timer for it would cost a warp.
    pub owing: VecDeque<SocketId>,
}

impl Link {
    pub fn new(host: Host) -> Self {
        let (outgoing, looped, owing) = Default::default();
        Self { host, outgoing, looped, owing }
    }

    /// Queues a packet. One for everyone is not looped back.
    pub fn send(&mut self, route: Route, packet: Vec<u8>) {
        match route {
            Route::Local => self.looped.push_back(packet),
            Route::Member(index) => self.outgoing.push_back((index, packet)),
            Route::Everyone => {
                let others = (0..self.host.members).filter(|&index| index != self.host.index);
                self.outgoing.extend(others.map(|index| (index, packet.clone())));
            }
        }
    }
}
