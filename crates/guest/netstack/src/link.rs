//! A stack's place in its member's topology, and packets on their way out.

use crate::{
    Error, MTU, icmp,
    wire::{IpPacket, Marks},
};
use alloc::{collections::VecDeque, rc::Rc, vec::Vec};
use core::{
    cell::{Ref, RefCell},
    net::IpAddr,
};
use lockstep_routing::{Destination, Fate, INITIAL, Namespace, NamespaceId, Reach, Topology, Unreachable};

pub struct Link {
    pub topology: Rc<RefCell<Topology>>,
    pub namespace: NamespaceId,
    pub outgoing: VecDeque<(Destination, Vec<u8>)>,
    pub looped: VecDeque<Vec<u8>>,
}

impl From<Unreachable> for Error {
    fn from(why: Unreachable) -> Self {
        match why {
            Unreachable::Network => Self::NetworkUnreachable,
            Unreachable::Host | Unreachable::TooManyHops => Self::HostUnreachable,
            Unreachable::Prohibited => Self::AccessDenied,
            Unreachable::Blackhole => Self::Invalid,
        }
    }
}

impl Link {
    pub fn new(topology: Rc<RefCell<Topology>>, namespace: NamespaceId) -> Self {
        let (outgoing, looped) = Default::default();
        Self { topology, namespace, outgoing, looped }
    }

    pub fn own(&self) -> Ref<'_, Namespace> {
        Ref::map(self.topology.borrow(), |topology| &topology[self.namespace])
    }

    pub fn reach(&self, address: IpAddr) -> Reach {
        self.topology.borrow().reach(self.namespace, address)
    }

    /// As [`Self::reach`], for an address that is to be sent to.
    pub fn route(&self, to: IpAddr) -> Result<Reach, Error> {
        match self.reach(to) {
            // The default route does not lead there while `lo` is down.
            Reach::Remote if to.is_loopback() => Err(Error::NetworkUnreachable),
            Reach::Remote => Ok(self.topology.borrow().check_route(self.namespace, to).and(Ok(Reach::Remote))?),
            reach => Ok(reach),
        }
    }

    /// That of the link that leads to an address.
    pub fn mtu_to(&self, to: IpAddr) -> usize {
        let link = self.topology.borrow().link_to(self.namespace, None, to).ok();
        link.and_then(|link| Some(self.own().link(link).ok()?.mtu as usize)).unwrap_or(MTU).min(MTU)
    }

    /// The address that an unbound socket sends from.
    pub fn source_for(&self, to: IpAddr) -> Result<IpAddr, Error> {
        Ok(self.topology.borrow().source_for(self.namespace, to)?)
    }

    /// Queues a packet. One for everyone is not looped back.
    pub fn send(&mut self, reach: Reach, packet: Vec<u8>) {
        match reach {
            Reach::Local if self.own().loops() => self.looped.push_back(packet),
            Reach::Local => {}
            Reach::Remote => self.carry(packet, |topology, at, to, hop_limit| topology.send(at, to, hop_limit)),
            Reach::Everyone => {
                let Some(IpPacket { from, to, .. }) = IpPacket::parse(&packet) else { return };
                let audience = self.topology.borrow().audience(self.namespace, from, to);
                self.outgoing.extend(audience.into_iter().map(|hearer| (hearer, packet.clone())));
            }
        }
    }

    /// Queues a packet for wherever `trace` says that it ends up.
    pub fn carry(&mut self, mut packet: Vec<u8>, trace: impl FnOnce(&Topology, NamespaceId, IpAddr, u8) -> Fate) {
        let Some(parsed) = IpPacket::parse(&packet) else { return };
        let (to, marks) = (parsed.to, Marks::of(&parsed));
        let fate = trace(&self.topology.borrow(), self.namespace, to, marks.hop_limit);
        match fate {
            Fate::Arrives(destination, hop_limit) => {
                if hop_limit != marks.hop_limit {
                    Marks { hop_limit, ..marks }.apply(to, &mut packet);
                }
                self.queue(destination, packet);
            }
            Fate::Bounces(router, why) => self.bounce(router, why, &parsed),
            Fate::Lost => {}
        }
    }

    fn queue(&mut self, destination: Destination, packet: Vec<u8>) {
        match destination == Destination::Namespace(self.namespace) {
            true => self.looped.push_back(packet),
            false => self.outgoing.push_back((destination, packet)),
        }
    }

    /// Has the namespace that could not send a packet on tell its sender.
    fn bounce(&mut self, router: NamespaceId, why: Unreachable, packet: &IpPacket) {
        let source = self.topology.borrow().source_for(router, packet.from);
        let Some(error) = source.ok().and_then(|source| icmp::error(source, Some(why), packet)) else { return };
        if self.topology.borrow()[router].owns(packet.from) {
            self.queue(Destination::Namespace(router), error);
        } else {
            self.carry(error, |topology, _, to, hop_limit| topology.send(router, to, hop_limit));
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if self.namespace != INITIAL {
            self.topology.borrow_mut().remove_namespace(self.namespace);
        }
    }
}
