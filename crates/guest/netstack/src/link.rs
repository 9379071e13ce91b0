//! A stack's place in its member's topology, and packets on their way out.

use crate::{
    Error, MTU, Options,
    icmp::{self, Cause},
    socket::Sender,
    tcp,
    wire::IpPacket,
};
use alloc::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    vec::Vec,
};
use core::{
    cell::{Ref, RefCell},
    net::IpAddr,
};
use lockstep_routing::{
    Audience, Destination, Fate, INITIAL, Namespace, NamespaceId, Packet, Reach, Rejection, Topology, Unreachable,
};

/// Linux's `mtu_expires`.
const PATH_MTU_LASTS_NS: u64 = 600 * crate::SECOND;
/// For IPv4 and for IPv6, the least that Linux takes a path's MTU to be.
const LEAST_PATH_MTU: [u16; 2] = [552, 1280];
const MAX_NARROW_PATHS: usize = 4096;

pub struct Link {
    pub topology: Rc<RefCell<Topology>>,
    pub namespace: NamespaceId,
    /// What has yet to set out.
    sent: VecDeque<(Reach, Sender, Vec<u8>)>,
    pub outgoing: VecDeque<(Destination, Vec<u8>)>,
    looped: VecDeque<Vec<u8>>,
    /// The MTUs that errors have told of, each with the time until which it holds.
    narrow_paths: BTreeMap<IpAddr, (u16, u64)>,
}

impl From<Unreachable> for Error {
    fn from(why: Unreachable) -> Self {
        match why {
            Unreachable::Network => Self::NetworkUnreachable,
            Unreachable::Host | Unreachable::Neighbour | Unreachable::TooManyHops => Self::HostUnreachable,
            Unreachable::Prohibited => Self::AccessDenied,
            Unreachable::Blackhole => Self::Invalid,
            Unreachable::TooBig(_) => Self::MessageTooLong,
        }
    }
}

impl Link {
    pub fn new(topology: Rc<RefCell<Topology>>, namespace: NamespaceId) -> Self {
        let (sent, outgoing, looped, narrow_paths) = Default::default();
        Self { topology, namespace, sent, outgoing, looped, narrow_paths }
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

    /// That of the path to an address, as far as is known.
    pub fn mtu_to(&self, to: IpAddr) -> usize {
        let link = self.topology.borrow().link_to(self.namespace, None, to).ok();
        let of_path = self.narrow_paths.get(&to).map_or(MTU, |(mtu, _)| usize::from(*mtu));
        link.and_then(|link| Some(self.own().link(link).ok()?.mtu as usize)).unwrap_or(MTU).min(of_path)
    }

    pub fn narrow_path(&mut self, now_ns: u64, to: IpAddr, mtu: u16) {
        self.forget_old_paths(now_ns);
        let mtu = mtu.max(LEAST_PATH_MTU[usize::from(to.is_ipv6())]);
        if usize::from(mtu) < self.mtu_to(to) {
            if self.narrow_paths.len() >= MAX_NARROW_PATHS {
                self.narrow_paths.pop_first();
            }
            self.narrow_paths.insert(to, (mtu, now_ns + PATH_MTU_LASTS_NS));
        }
    }

    /// Comes before a path's MTU sizes a datagram or a new connection, so it needs no timer.
    #[inline]
    pub fn forget_old_paths(&mut self, now_ns: u64) {
        if !self.narrow_paths.is_empty() {
            self.narrow_paths.retain(|_, (_, until_ns)| now_ns < *until_ns);
        }
    }

    /// The address that an unbound socket sends from.
    pub fn source_for(&self, to: IpAddr) -> Result<IpAddr, Error> {
        Ok(self.topology.borrow().source_for(self.namespace, to)?)
    }

    /// An address that the namespace lacks is no source, though a socket is bound to it. Linux checks that only for IPv4.
    pub fn may_send_from(&self, source: IpAddr, options: &Options) -> bool {
        source.is_ipv6() || options.transparent || self.own().owns(source)
    }

    /// Queues a packet to one address. It sets out before the call that sent it returns.
    pub fn send(&mut self, reach: Reach, packet: Vec<u8>) {
        self.send_from(reach, Sender::default(), packet);
    }

    pub fn send_from(&mut self, reach: Reach, sender: Sender, packet: Vec<u8>) {
        self.sent.push_back((reach, sender, packet));
    }

    /// The next packet that has come to this stack from itself, once all that was sent has set out.
    #[inline]
    pub fn next_looped(&mut self, now_ns: u64) -> Option<Vec<u8>> {
        while let Some((reach, sender, packet)) = self.sent.pop_front() {
            // As on Linux, only a datagram's sender hears that its own rules have dropped it.
            let _ = self.send_now(now_ns, reach, sender, packet);
        }
        self.looped.pop_front()
    }

    pub fn send_now(&mut self, now_ns: u64, reach: Reach, sender: Sender, bytes: Vec<u8>) -> Result<(), Error> {
        let mut packet = Packet::new(bytes).ok_or(Error::Invalid)?;
        (packet.context.mark, packet.context.owner) = (sender.mark, sender.owner);
        let fate = self.topology.borrow_mut().send(now_ns, self.namespace, reach, &mut packet);
        self.meet(now_ns, fate, packet)
    }

    pub fn send_to_everyone(
        &mut self,
        now_ns: u64,
        audience: Audience,
        sender: Sender,
        bytes: Vec<u8>,
    ) -> Result<(), Error> {
        let mut packet = Packet::new(bytes).ok_or(Error::Invalid)?;
        (packet.context.mark, packet.context.owner) = (sender.mark, sender.owner);
        let copies = self.topology.borrow_mut().send_to_everyone(now_ns, self.namespace, audience, &mut packet);
        copies.or(Err(Error::NotPermitted))?.into_iter().for_each(|(hearer, copy)| self.queue(hearer, copy));
        Ok(())
    }

    /// Queues a packet for where it has ended up, or has its sender told why it got no further.
    pub fn meet(&mut self, now_ns: u64, fate: Fate, packet: Packet) -> Result<(), Error> {
        match fate {
            Fate::Arrives(destination) => self.queue(destination, packet.into_bytes()),
            Fate::Bounces(router, why) => _ = self.answer(now_ns, router, &packet, Cause::NoWay(why)),
            Fate::Filtered { by, rejection, has_left } => {
                rejection.and_then(|how| self.answer(now_ns, by, &packet, Cause::Rejected(how)));
                return if has_left { Ok(()) } else { Err(Error::NotPermitted) };
            }
            Fate::Martian => return Err(Error::Invalid),
            Fate::Lost => {}
        }
        Ok(())
    }

    fn queue(&mut self, destination: Destination, packet: Vec<u8>) {
        match destination == Destination::Namespace(self.namespace) {
            true => self.looped.push_back(packet),
            false => self.outgoing.push_back((destination, packet)),
        }
    }

    /// Tells a datagram's sender that nothing listens at its port.
    pub fn refuse(&mut self, now_ns: u64, back: Reach, packet: &IpPacket) {
        let is_admitted = |_: &_| may_report(&mut self.topology.borrow_mut()[self.namespace], now_ns, back, packet);
        if let Some(error) = icmp::error(packet.to, Cause::ClosedPort, packet).filter(is_admitted) {
            self.send(back, error);
        }
    }

    /// Has the namespace that stopped a packet tell its sender. An error or a reset is never answered with another.
    fn answer(&mut self, now_ns: u64, at: NamespaceId, packet: &Packet, cause: Cause) -> Option<()> {
        let (mut topology, parsed) = (self.topology.borrow_mut(), IpPacket::parse(packet.bytes())?);
        let reporter = match topology.reach(at, parsed.to) {
            Reach::Local => parsed.to,
            Reach::Remote => topology.source_for(at, parsed.from).ok()?,
            Reach::Everyone => return None,
        };
        let back = topology.reach(at, parsed.from);
        let mut answer = Packet::new(match cause {
            Cause::Rejected(Rejection::Reset) => tcp::reset(&parsed)?,
            _ => icmp::error(reporter, cause, &parsed).filter(|_| {
                matches!(cause, Cause::NoWay(Unreachable::TooBig(_)))
                    || may_report(&mut topology[at], now_ns, back, &parsed)
            })?,
        })?;
        answer.context = packet.context.of_answer();
        let fate = topology.send(now_ns, at, back, &mut answer);
        drop(topology);
        self.meet(now_ns, fate, answer).ok()
    }
}

/// Whether a packet's sender is told of an error. A namespace's own sockets always are.
fn may_report(reporter: &mut Namespace, now_ns: u64, back: Reach, packet: &IpPacket) -> bool {
    back == Reach::Local || reporter.error_limit.admits(now_ns, packet.from)
}

impl Drop for Link {
    fn drop(&mut self) {
        if self.namespace != INITIAL {
            self.topology.borrow_mut().remove_namespace(self.namespace);
        }
    }
}
