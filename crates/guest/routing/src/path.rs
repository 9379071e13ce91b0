//! Where a packet goes: from route to neighbour, through as many namespaces as forward it.

use crate::{
    Address, ETHERNET, INITIAL, Kind, LOOPBACK, LinkId, NamespaceId, Route, RouteKind, Topology, cluster,
    namespace::{SCOPE_HOST, same_family},
};
use alloc::{vec, vec::Vec};
use core::net::{IpAddr, Ipv4Addr};
use linux_raw_sys::errno::{EACCES, EHOSTUNREACH, EINVAL, ENETUNREACH};

/// Whom an address stands for, as one namespace sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Local,
    Remote,
    /// A broadcast or a multicast.
    Everyone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreachable {
    Network,
    Host,
    Prohibited,
    /// Nobody is told, but for a sender in the same namespace.
    Blackhole,
    TooManyHops,
}

impl Unreachable {
    pub fn errno(self) -> u32 {
        match self {
            Self::Network => ENETUNREACH,
            Self::Host | Self::TooManyHops => EHOSTUNREACH,
            Self::Prohibited => EACCES,
            Self::Blackhole => EINVAL,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Destination {
    Namespace(NamespaceId),
    /// Another member, by its index.
    Member(u16),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// With what is left of its hop limit.
    Arrives(Destination, u8),
    /// This namespace could not send it on.
    Bounces(NamespaceId, Unreachable),
    Lost,
}

impl Topology {
    pub fn reach(&self, namespace: NamespaceId, to: IpAddr) -> Reach {
        match &self[namespace] {
            own if own.owns(to) => Reach::Local,
            own if to.is_multicast() || own.is_broadcast(to) => Reach::Everyone,
            _ => Reach::Remote,
        }
    }

    fn usable_route(&self, namespace: NamespaceId, to: IpAddr) -> Result<&Route, Unreachable> {
        let route = self[namespace].route_to(to).ok_or(Unreachable::Network)?;
        match route.kind {
            RouteKind::Unicast => Ok(route),
            RouteKind::Blackhole => Err(Unreachable::Blackhole),
            RouteKind::Unreachable => Err(Unreachable::Host),
            RouteKind::Prohibit => Err(Unreachable::Prohibited),
        }
    }

    /// What a sender is told at once about a remote address. That includes a neighbour on `eth0` that is no member.
    pub fn check_route(&self, namespace: NamespaceId, to: IpAddr) -> Result<(), Unreachable> {
        let route = self.usable_route(namespace, to)?;
        if (namespace, route.link) == (INITIAL, ETHERNET) { self.other_member(route, to).map(drop) } else { Ok(()) }
    }

    fn other_member(&self, route: &Route, to: IpAddr) -> Result<u16, Unreachable> {
        let index = cluster::member_at(route.gateway.unwrap_or(to));
        index.filter(|&index| index < self.members && index != self.member).ok_or(match route.gateway {
            Some(gateway) if cluster::GATEWAYS.contains(&gateway) => Unreachable::Network,
            _ => Unreachable::Host,
        })
    }

    /// The link that packets to an address leave by. The source chooses that of a multicast, if one is given.
    pub fn link_to(&self, namespace: NamespaceId, from: Option<IpAddr>, to: IpAddr) -> Result<u32, Unreachable> {
        let own = &self[namespace];
        let of_source = || own.addresses().iter().find(|address| Some(address.net.addr()) == from);
        let given = match self.reach(namespace, to) {
            Reach::Local => return Ok(LOOPBACK),
            Reach::Everyone => own.broadcaster(to).or_else(of_source),
            Reach::Remote => None,
        };
        given.map_or_else(|| self.usable_route(namespace, to).map(|route| route.link), |address| Ok(address.link))
    }

    /// The address that an unbound socket sends from.
    pub fn source_for(&self, namespace: NamespaceId, to: IpAddr) -> Result<IpAddr, Unreachable> {
        let own = &self[namespace];
        if own.owns(to) {
            return Ok(if to.is_ipv4() && to.is_loopback() { Ipv4Addr::LOCALHOST.into() } else { to });
        }
        let (link, route) = (self.link_to(namespace, None, to)?, own.route_to(to));
        let next_hop = route.and_then(|route| route.gateway).unwrap_or(to);
        let usable = own.addresses().iter().filter(|it| same_family(it.net.addr(), to) && it.scope < SCOPE_HOST);
        let unfitness = |it: &&Address| (it.link != link, it.scope, !it.net.contains(&next_hop));
        let chosen = route.and_then(|route| route.source).or(usable.min_by_key(unfitness).map(|it| it.net.addr()));
        chosen.ok_or(Unreachable::Network)
    }

    /// The links that hear what this one sends, across any bridges. Ports only pass it on.
    fn neighbours(&self, sender: LinkId) -> Vec<LinkId> {
        let (mut hearers, mut bridges, mut leaving) = (Vec::new(), Vec::new(), vec![sender]);
        while let Some(id) = leaving.pop() {
            match self.link(id).kind {
                _ if !self.has_carrier(id) => {}
                Kind::Bridge => {
                    bridges.push(id);
                    leaving.extend(self.ports(id));
                }
                Kind::Veth(peer) => match self.link(peer).master.map(|index| (peer.0, index)) {
                    None => hearers.push(peer),
                    Some(bridge) if self.link(bridge).is_up && !bridges.contains(&bridge) => {
                        bridges.push(bridge);
                        hearers.push(bridge);
                        leaving.extend(self.ports(bridge).filter(|&port| port != peer || self.link(peer).is_hairpin));
                    }
                    Some(_) => {}
                },
                Kind::Loopback | Kind::Cluster | Kind::Dummy => {}
            }
        }
        hearers
    }

    /// Those who get a broadcast or a multicast. It is never forwarded.
    pub fn audience(&self, namespace: NamespaceId, from: IpAddr, to: IpAddr) -> Vec<Destination> {
        match self.link_to(namespace, Some(from), to).map(|index| (namespace, index)) {
            Ok(link @ (INITIAL, ETHERNET)) if self.link(link).is_up => {
                (0..self.members).filter(|&index| index != self.member).map(Destination::Member).collect()
            }
            Ok(link) => self.neighbours(link).into_iter().map(|(hearer, _)| Destination::Namespace(hearer)).collect(),
            Err(_) => Vec::new(),
        }
    }

    /// What becomes of a packet that a namespace sends to a remote address.
    pub fn send(&self, mut at: NamespaceId, to: IpAddr, mut hop_limit: u8) -> Fate {
        loop {
            let route = match self.usable_route(at, to) {
                Ok(route) => route,
                Err(Unreachable::Blackhole) => return Fate::Lost,
                Err(why) => return Fate::Bounces(at, why),
            };
            let next_hop = route.gateway.unwrap_or(to);
            // Any of a namespace's links answers for an IPv4 address of its, but only the right one for an IPv6 one.
            let answers = |&(namespace, index): &LinkId| match next_hop {
                IpAddr::V4(_) => self[namespace].owns(next_hop),
                IpAddr::V6(_) => {
                    self[namespace].addresses().iter().any(|it| (it.link, it.net.addr()) == (index, next_hop))
                }
            };
            let next = match self.link((at, route.link)).kind {
                Kind::Loopback | Kind::Dummy => return Fate::Lost,
                Kind::Cluster => match self.other_member(route, to) {
                    Ok(index) => return Fate::Arrives(Destination::Member(index), hop_limit),
                    Err(why) => return Fate::Bounces(at, why),
                },
                Kind::Veth(_) | Kind::Bridge => self.neighbours((at, route.link)).into_iter().find(answers),
            };
            let Some((next, _)) = next else { return Fate::Bounces(at, Unreachable::Host) };
            if let Some(fate) = self.take_in(next, to, hop_limit) {
                return fate;
            }
            (at, hop_limit) = (next, hop_limit - 1);
        }
    }

    /// What becomes of a packet from another member.
    pub fn receive(&self, to: IpAddr, hop_limit: u8) -> Fate {
        if !self.link((INITIAL, ETHERNET)).is_up {
            return Fate::Lost;
        }
        self.take_in(INITIAL, to, hop_limit).unwrap_or_else(|| self.send(INITIAL, to, hop_limit - 1))
    }

    /// The end of a packet that reaches a namespace, unless it is to be forwarded.
    fn take_in(&self, namespace: NamespaceId, to: IpAddr, hop_limit: u8) -> Option<Fate> {
        let forwards = if to.is_ipv4() { self[namespace].forwards_v4 } else { self[namespace].forwards_v6 };
        match self.reach(namespace, to) {
            _ if to.is_loopback() => Some(Fate::Lost),
            Reach::Local | Reach::Everyone => Some(Fate::Arrives(Destination::Namespace(namespace), hop_limit)),
            Reach::Remote if !forwards => Some(Fate::Lost),
            Reach::Remote => (hop_limit <= 1).then_some(Fate::Bounces(namespace, Unreachable::TooManyHops)),
        }
    }
}
