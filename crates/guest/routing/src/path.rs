//! What the tables say about an address: whom it stands for, by which link it is reached, and who hears that link.

use crate::{
    Address, ETHERNET, INITIAL, Kind, LOOPBACK, LinkId, Namespace, NamespaceId, Route, RouteKind, Topology, cluster,
    namespace::{SCOPE_HOST, same_family},
};
use alloc::{vec, vec::Vec};
use core::net::{IpAddr, Ipv4Addr};
use linux_raw_sys::errno::{EACCES, EHOSTUNREACH, EINVAL, EMSGSIZE, ENETUNREACH};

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
    /// Nobody on the link has the next hop's address.
    Neighbour,
    Prohibited,
    /// Nobody is told, but for a sender in the same namespace.
    Blackhole,
    TooManyHops,
    /// The next link has this MTU, and the packet may not be cut to fit.
    TooBig(u16),
}

impl Unreachable {
    pub fn errno(self) -> u32 {
        match self {
            Self::Network => ENETUNREACH,
            Self::Host | Self::Neighbour | Self::TooManyHops => EHOSTUNREACH,
            Self::Prohibited => EACCES,
            Self::Blackhole => EINVAL,
            Self::TooBig(_) => EMSGSIZE,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Destination {
    Namespace(NamespaceId),
    /// Another member, by its index.
    Member(u16),
}

/// A link that hears what another sends.
#[derive(Clone, Copy)]
pub(crate) struct Hearer {
    pub link: LinkId,
    /// The port by which that enters the first bridge on its way.
    pub port: Option<LinkId>,
}

impl Namespace {
    pub(crate) fn usable_route(&self, to: IpAddr) -> Result<&Route, Unreachable> {
        let route = self.route_to(to).ok_or(Unreachable::Network)?;
        match route.kind {
            RouteKind::Unicast => Ok(route),
            RouteKind::Blackhole => Err(Unreachable::Blackhole),
            RouteKind::Unreachable => Err(Unreachable::Host),
            RouteKind::Prohibit => Err(Unreachable::Prohibited),
        }
    }

    /// The address to use on a link for talking to `peer`. It is another link's if this one has none.
    pub(crate) fn best_address(&self, link: u32, peer: IpAddr) -> Option<IpAddr> {
        let next_hop = self.route_to(peer).and_then(|route| route.gateway).unwrap_or(peer);
        let usable = self.addresses().iter().filter(|it| same_family(it.net.addr(), peer) && it.scope < SCOPE_HOST);
        // For IPv4, Linux borrows the first address of the first link, wherever the peer is.
        let borrowed_from = |it: &Address| Some(it.link).filter(|&other| other != link && peer.is_ipv4());
        let is_near = |it: &Address| borrowed_from(it).is_none() && it.net.contains(&next_hop);
        let unfitness = |it: &&Address| (it.link != link, it.scope, borrowed_from(it), !is_near(it));
        usable.min_by_key(unfitness).map(|it| it.net.addr())
    }
}

impl Topology {
    pub fn reach(&self, namespace: NamespaceId, to: IpAddr) -> Reach {
        match &self[namespace] {
            own if own.owns(to) => Reach::Local,
            own if to.is_multicast() || own.is_broadcast(to) => Reach::Everyone,
            _ => Reach::Remote,
        }
    }

    /// What a sender is told at once about a remote address. That includes the default route's dead end, unless a rule
    /// could send the packet elsewhere.
    pub fn check_route(&self, namespace: NamespaceId, to: IpAddr) -> Result<(), Unreachable> {
        let route = self[namespace].usable_route(to)?;
        let is_dead_end =
            (namespace, route.link) == (INITIAL, ETHERNET) && self.leads_nowhere(route.gateway.unwrap_or(to));
        if is_dead_end && !self.is_filtered(namespace) { Err(Unreachable::Network) } else { Ok(()) }
    }

    /// Whether a neighbour on `eth0` is a default gateway, which no member has taken for its own.
    pub(crate) fn leads_nowhere(&self, neighbour: IpAddr) -> bool {
        cluster::GATEWAYS.contains(&neighbour) && !self.neighbours.knows(neighbour)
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
        given.map_or_else(|| own.usable_route(to).map(|route| route.link), |address| Ok(address.link))
    }

    /// The address that an unbound socket sends from.
    pub fn source_for(&self, namespace: NamespaceId, to: IpAddr) -> Result<IpAddr, Unreachable> {
        let own = &self[namespace];
        if own.owns(to) {
            return Ok(if to.is_ipv4() && to.is_loopback() { Ipv4Addr::LOCALHOST.into() } else { to });
        }
        let (link, of_route) = (self.link_to(namespace, None, to)?, own.route_to(to).and_then(|route| route.source));
        of_route.or_else(|| own.best_address(link, to)).ok_or(Unreachable::Network)
    }

    /// The links that hear what this one sends, across any bridges. Ports only pass it on. A bridge that is itself passing
    /// it on from a port sends it back there only if that is a hairpin.
    pub(crate) fn hearers(&self, sender: LinkId, came_by: Option<LinkId>) -> Vec<Hearer> {
        let onward = |bridge, came_by| {
            self.ports(bridge).filter(move |&port| Some(port) != came_by || self.link(port).is_hairpin)
        };
        let (mut hearers, mut bridges, mut leaving) = (Vec::new(), Vec::new(), vec![(sender, None)]);
        while let Some((id, port)) = leaving.pop() {
            match self.link(id).kind {
                _ if !self.has_carrier(id) => {}
                Kind::Bridge => {
                    bridges.push(id);
                    leaving.extend(onward(id, came_by).map(|id| (id, port)));
                }
                Kind::Veth(peer) => match self.link(peer).master.map(|index| (peer.0, index)) {
                    None => hearers.push(Hearer { link: peer, port }),
                    Some(bridge) if self.link(bridge).is_up && !bridges.contains(&bridge) => {
                        let port = port.or(Some(peer));
                        bridges.push(bridge);
                        hearers.push(Hearer { link: bridge, port });
                        leaving.extend(onward(bridge, Some(peer)).map(|id| (id, port)));
                    }
                    Some(_) => {}
                },
                Kind::Loopback | Kind::Cluster | Kind::Dummy => {}
            }
        }
        hearers
    }
}
