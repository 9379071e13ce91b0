//! A packet's way, hop by hop: through each namespace's hooks, and across the links and bridges between them.

use crate::{
    Destination, ETHERNET, INITIAL, Kind, LOOPBACK, LinkId, Namespace, NamespaceId, Reach, Topology, Unreachable,
    path::Hearer,
};
use alloc::vec::Vec;
use core::net::IpAddr;
use lockstep_netfilter::{AddressKind, Context, Hook, Packet, Rejection, Routes, Verdict, Visit};

/// Bridges that are joined in a ring would pass a packet on for ever.
const MAX_BRIDGES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Arrives(Destination),
    /// This namespace could not send it on.
    Bounces(NamespaceId, Unreachable),
    /// A rule of this namespace dropped it, and may want its sender told. A sender hears at once of what never left.
    Filtered {
        by: NamespaceId,
        rejection: Option<Rejection>,
        has_left: bool,
    },
    /// A rule of its own namespace turned it toward a link that may not carry its loopback address.
    Martian,
    /// Nobody hears of it again, unless it is waiting for a [neighbour](crate::neighbours).
    Lost,
}

/// Who is to get a broadcast or a multicast. It is never forwarded.
#[derive(Clone, Copy)]
pub struct Audience {
    pub sender: bool,
    pub others: bool,
}

/// How a packet leaves a namespace.
#[derive(Clone, Copy)]
struct Way {
    link: u32,
    /// There is none if it is for the namespace itself.
    next_hop: Option<IpAddr>,
}

/// Where a packet comes into a namespace.
#[derive(Clone, Copy)]
struct Entry {
    link: LinkId,
    /// A bridge has shown it to the first hook already.
    is_prerouted: bool,
}

/// An error is the end of the journey.
type Step<T = ()> = Result<T, Fate>;

struct Journey<'a, 'bytes> {
    topology: &'a mut Topology,
    now_ns: u64,
    packet: &'a mut Packet<'bytes>,
    has_left: bool,
}

impl Topology {
    /// What becomes of a packet that a namespace sends to one address, which has this reach.
    pub fn send(&mut self, now_ns: u64, at: NamespaceId, reach: Reach, packet: &mut Packet) -> Fate {
        let mut journey = Journey { topology: self, now_ns, packet, has_left: false };
        let end = journey.set_out(at, reach).and_then(|way| journey.travel(at, 0, way));
        end.map_or_else(|fate| fate, Fate::Arrives)
    }

    /// What becomes of a packet from another member.
    pub fn receive(&mut self, now_ns: u64, packet: &mut Packet) -> Fate {
        if !self.link((INITIAL, ETHERNET)).is_up || self.hear_neighbour(now_ns, packet) {
            return Fate::Lost;
        }
        let mut journey = Journey { topology: self, now_ns, packet, has_left: true };
        let end = journey.enter(Entry { link: (INITIAL, ETHERNET), is_prerouted: false }).and_then(|way| match way {
            Some(way) => journey.travel(INITIAL, ETHERNET, way),
            None => Ok(Destination::Namespace(INITIAL)),
        });
        end.map_or_else(|fate| fate, Fate::Arrives)
    }

    /// The copies that arrive of a broadcast or a multicast.
    pub fn send_to_everyone(
        &mut self,
        now_ns: u64,
        at: NamespaceId,
        audience: Audience,
        packet: &mut Packet,
    ) -> Result<Vec<(Destination, Vec<u8>)>, Fate> {
        let link = self.link_to(at, Some(packet.from()), packet.to()).unwrap_or(LOOPBACK);
        let mut journey = Journey { topology: self, now_ns, packet, has_left: false };
        journey.hook(at, Hook::Output, 0, link)?;
        journey.hook(at, Hook::Postrouting, 0, link)?;
        journey.count_sent((at, link));
        let (mut copies, mut hearers) = (Vec::new(), Vec::from_iter(audience.sender.then_some((at, link))));
        if audience.others && self.link((at, link)).kind == Kind::Cluster && self.link((at, link)).is_up {
            copies.extend(self.other_members().map(|index| (Destination::Member(index), packet.bytes().into())));
        } else if audience.others {
            hearers.extend(self.hearers((at, link), None).iter().map(|hearer| hearer.link));
        }
        for hearer @ (namespace, index) in hearers {
            let mut copy = packet.clone();
            copy.context = if hearer == (at, link) { copy.context } else { Context::default() };
            let mut journey = Journey { topology: self, now_ns, packet: &mut copy, has_left: true };
            if hearer != (at, link) {
                journey.count_received(hearer);
            }
            if [Hook::Prerouting, Hook::Input].into_iter().all(|hook| journey.hook(namespace, hook, index, 0).is_ok()) {
                copies.push((Destination::Namespace(namespace), copy.into_bytes()));
            }
        }
        Ok(copies)
    }
}

impl Journey<'_, '_> {
    fn count_sent(&mut self, (at, link): LinkId) {
        self.topology[at].link_mut(link).sent.add(link, self.packet.bytes());
    }

    fn count_received(&mut self, (at, link): LinkId) {
        self.topology[at].link_mut(link).received.add(link, self.packet.bytes());
    }

    /// Returns whether the destination was changed.
    #[inline]
    fn hook(&mut self, at: NamespaceId, hook: Hook, in_link: u32, out_link: u32) -> Step<bool> {
        if self.topology.filters.is_empty() { Ok(false) } else { self.filter(at, hook, in_link, out_link) }
    }

    #[inline(never)]
    fn filter(&mut self, at: NamespaceId, hook: Hook, in_link: u32, out_link: u32) -> Step<bool> {
        let Some(filter) = self.topology.filters.get_mut(&at) else { return Ok(false) };
        let (routes, to) = (&self.topology.namespaces[at], self.packet.to());
        let rejection = match filter.pass(Visit { hook, now_ns: self.now_ns, in_link, out_link, routes }, self.packet) {
            Verdict::Accept => return Ok(self.packet.to() != to),
            Verdict::Drop => None,
            Verdict::Reject(how) => Some(how),
        };
        Err(Fate::Filtered { by: at, rejection, has_left: self.has_left })
    }

    fn way(&self, at: NamespaceId, reach: Reach) -> Step<Way> {
        let to = self.packet.to();
        match reach {
            Reach::Local => Ok(Way { link: LOOPBACK, next_hop: None }),
            Reach::Everyone => Err(Fate::Lost),
            Reach::Remote => match self.topology[at].usable_route(to) {
                Ok(route) => Ok(Way { link: route.link, next_hop: Some(route.gateway.unwrap_or(to)) }),
                Err(Unreachable::Blackhole) => Err(Fate::Lost),
                Err(why) => Err(Fate::Bounces(at, why)),
            },
        }
    }

    fn way_anew(&self, at: NamespaceId) -> Step<Way> {
        self.way(at, self.topology.reach(at, self.packet.to()))
    }

    /// Whether the packet has a loopback address, where this link may not carry one.
    fn is_martian(&self, (at, link): LinkId) -> bool {
        let ends = [self.packet.from(), self.packet.to()];
        let is_barred = |end: &IpAddr| end.is_loopback() && (end.is_ipv6() || !self.topology[at].routes_loopback(link));
        link != LOOPBACK && ends.iter().any(is_barred)
    }

    fn set_out(&mut self, at: NamespaceId, reach: Reach) -> Step<Way> {
        let way = self.way(at, reach)?;
        if !self.hook(at, Hook::Output, 0, way.link)? {
            return Ok(way);
        }
        self.way_anew(at).and_then(|way| if self.is_martian((at, way.link)) { Err(Fate::Martian) } else { Ok(way) })
    }

    /// Takes a packet that has been routed to its end. Each round spends a hop.
    fn travel(&mut self, mut at: NamespaceId, mut in_link: u32, mut way: Way) -> Step<Destination> {
        loop {
            self.hook(at, Hook::Postrouting, in_link, way.link)?;
            self.has_left = true;
            self.count_sent((at, way.link));
            let entry = match (way.next_hop, self.topology.link((at, way.link)).kind) {
                (None, _) if self.topology[at].loops() => {
                    self.count_received((at, LOOPBACK));
                    self.hook(at, Hook::Prerouting, LOOPBACK, 0)?;
                    return self.hook(at, Hook::Input, LOOPBACK, 0).and(Ok(Destination::Namespace(at)));
                }
                (None, _) | (_, Kind::Loopback | Kind::Dummy) => return Err(Fate::Lost),
                (Some(next_hop), Kind::Cluster) => {
                    return self.topology.holder_of(self.now_ns, next_hop, self.packet).map(Destination::Member);
                }
                (Some(next_hop), Kind::Veth(_) | Kind::Bridge) => self.cross((at, way.link), next_hop)?,
            };
            (at, in_link) = entry.link;
            match self.enter(entry)? {
                Some(onward) => way = onward,
                None => return Ok(Destination::Namespace(at)),
            }
        }
    }

    /// Gives the way on, unless the packet is for the namespace that it enters.
    fn enter(&mut self, Entry { link: id @ (at, link), is_prerouted }: Entry) -> Step<Option<Way>> {
        self.count_received(id);
        if !is_prerouted {
            self.hook(at, Hook::Prerouting, link, 0)?;
        }
        let (own, from, to) = (&self.topology[at], self.packet.from(), self.packet.to());
        if self.is_martian(id) || from.is_ipv4() && own.has_address(from) || !own.expects(link, from) {
            return Err(Fate::Lost);
        }
        if self.topology.reach(at, to) != Reach::Remote {
            return self.hook(at, Hook::Input, link, 0).and(Ok(None));
        }
        if !own.forwards(link, to) {
            return Err(Fate::Lost);
        }
        let way = self.way(at, Reach::Remote)?;
        if !self.packet.spend_hop() {
            return Err(Fate::Bounces(at, Unreachable::TooManyHops));
        }
        let (bytes, mtu) = (self.packet.bytes(), self.topology.link((at, way.link)).mtu as usize);
        if bytes.len() > mtu && crate::sizes::least_mtu(bytes) > Some(mtu) {
            return Err(Fate::Bounces(at, Unreachable::TooBig(mtu as u16)));
        }
        self.hook(at, Hook::Forward, link, way.link).and(Ok(Some(way)))
    }

    /// The link that answers for a neighbour's address.
    fn find(&self, sender: LinkId, came_by: Option<LinkId>, neighbour: IpAddr) -> Option<Hearer> {
        let answers =
            |&Hearer { link: (namespace, index), .. }: &Hearer| self.topology[namespace].answers_for(index, neighbour);
        self.topology.hearers(sender, came_by).into_iter().find(answers)
    }

    /// Takes a packet to a neighbour. Each bridge on the way shows it to its namespace's hooks, as `br_netfilter` does.
    fn cross(&mut self, mut sender: LinkId, mut neighbour: IpAddr) -> Step<Entry> {
        let mut came_by = None;
        for _ in 0..MAX_BRIDGES {
            let Some(Hearer { link: hearer, port }) = self.find(sender, came_by, neighbour) else {
                // It may be there, but behind the port that the packet came by.
                let is_there = came_by.and_then(|_| self.find(sender, None, neighbour)).is_some();
                return Err(if is_there { Fate::Lost } else { Fate::Bounces(sender.0, Unreachable::Neighbour) });
            };
            port.into_iter().for_each(|port| self.count_received(port));
            if let Kind::Veth(last_port) = self.topology.link(hearer).kind
                && last_port != sender
            {
                self.count_sent(last_port);
            }
            let at = port.unwrap_or(hearer).0;
            let mark = if at == sender.0 { self.packet.context.mark } else { 0 };
            self.packet.context = Context::default();
            self.packet.context.mark = mark;
            let bridge = port.and_then(|port| self.topology.link(port).master);
            let Some(bridge) = bridge.filter(|_| !self.topology.filters.is_empty()) else {
                return Ok(Entry { link: hearer, is_prerouted: false });
            };
            if self.topology[at].filters_bridges[usize::from(neighbour.is_ipv6())] {
                let routed = Entry { link: (at, bridge), is_prerouted: true };
                if self.hook(at, Hook::Prerouting, bridge, 0)? {
                    match self.way_anew(at) {
                        Ok(Way { link, next_hop: Some(next_hop) }) if link == bridge => neighbour = next_hop,
                        _ => return Ok(routed),
                    }
                } else if hearer == routed.link {
                    return Ok(routed);
                }
                self.hook(at, Hook::Forward, bridge, bridge)?;
                self.hook(at, Hook::Postrouting, 0, bridge)?;
            } else if hearer == (at, bridge) {
                return Ok(Entry { link: hearer, is_prerouted: false });
            }
            (sender, came_by) = ((at, bridge), port);
        }
        Err(Fate::Lost)
    }
}

impl Routes for Namespace {
    fn describe_link(&self, link: u32) -> Option<(&[u8], u16)> {
        self.link(link).ok().map(|link| (&link.name[..], link.hardware_kind()))
    }

    fn kind_of(&self, address: IpAddr, link: Option<u32>) -> AddressKind {
        let is_on = |link| {
            self.addresses().iter().any(|it| {
                it.link == link && (it.net.addr() == address || link == LOOPBACK && it.net.contains(&address))
            })
        };
        match address {
            _ if address.is_multicast() => AddressKind::Multicast,
            _ if self.is_broadcast(address) => AddressKind::Broadcast,
            _ if self.owns(address) && link.is_none_or(is_on) => AddressKind::Local,
            _ => AddressKind::Unicast,
        }
    }

    fn link_toward(&self, address: IpAddr) -> Option<u32> {
        if self.owns(address) { Some(LOOPBACK) } else { self.usable_route(address).ok().map(|route| route.link) }
    }

    fn address_on(&self, link: u32, peer: IpAddr) -> Option<IpAddr> {
        self.best_address(link, peer)
    }
}
