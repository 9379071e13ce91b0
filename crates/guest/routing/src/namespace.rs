//! One namespace's tables, and Linux's rules for changing its addresses and routes.

use crate::{
    IpNet, Kind, LOOPBACK, Link, MAX_ENTRIES, Refusal, Result, error_limit::ErrorLimit, require, settings::Scope,
};
use alloc::{collections::BTreeMap, vec, vec::Vec};
use core::{
    cmp::Reverse,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};
use linux_raw_sys::{
    errno::*,
    netlink::{RTPROT_BOOT, RTPROT_KERNEL, rt_scope_t},
};

pub(crate) const SCOPE_UNIVERSE: u8 = rt_scope_t::RT_SCOPE_UNIVERSE as u8;
pub(crate) const SCOPE_LINK: u8 = rt_scope_t::RT_SCOPE_LINK as u8;
pub(crate) const SCOPE_HOST: u8 = rt_scope_t::RT_SCOPE_HOST as u8;
/// The metrics of IPv6 routes that come with an address, and of those that are added without one.
const METRIC_OF_PREFIX_V6: u32 = 256;
const METRIC_V6: u32 = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub link: u32,
    /// The address, with the length of its network's prefix.
    pub net: IpNet,
    pub broadcast: Option<IpAddr>,
    pub scope: u8,
    /// Shown in place of the link's name.
    pub label: Option<Vec<u8>>,
    /// A route to its network comes and goes with it.
    pub is_routed: bool,
    /// It is the member's own, by which the others know it.
    pub is_fixed: bool,
}

/// With Linux's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteKind {
    Unicast = 1,
    Blackhole = 6,
    Unreachable = 7,
    Prohibit = 8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub net: IpNet,
    pub kind: RouteKind,
    /// Zero if it leads nowhere.
    pub link: u32,
    pub gateway: Option<IpAddr>,
    /// The gateway is taken to be on the link, whatever the other routes say.
    pub is_on_link: bool,
    pub source: Option<IpAddr>,
    pub metric: u32,
    pub scope: u8,
    /// Who added it, as an `RTPROT` number.
    pub origin: u8,
}

pub struct Namespace {
    /// In order of index.
    links: Vec<Link>,
    last_index: u32,
    pub(crate) addresses: Vec<Address>,
    /// The longest prefix first, and then the lowest metric.
    routes: Vec<Route>,
    /// A copy of its setting, which every packet needs.
    pub(crate) forwards_v6: bool,
    pub(crate) settings: BTreeMap<(Scope, &'static str), u32>,
    /// For IPv4 and for IPv6, whether what a bridge passes on meets the rules.
    pub filters_bridges: [bool; 2],
    pub error_limit: ErrorLimit,
}

pub(crate) fn same_family(one: IpAddr, other: IpAddr) -> bool {
    one.is_ipv4() == other.is_ipv4()
}

impl Address {
    pub fn new(link: u32, net: IpNet) -> Self {
        let scope = match net.addr() {
            ip if ip.is_loopback() => SCOPE_HOST,
            IpAddr::V6(ip) if ip.is_unicast_link_local() => SCOPE_LINK,
            _ => SCOPE_UNIVERSE,
        };
        Self { link, net, broadcast: None, scope, label: None, is_routed: true, is_fixed: false }
    }

    fn has_network(&self) -> bool {
        self.net.prefix_len() < self.net.max_prefix_len()
    }

    fn route(&self) -> Option<Route> {
        let route = Route { link: self.link, origin: RTPROT_KERNEL as u8, ..Route::new(self.net.trunc()) };
        match self.net.addr() {
            _ if !self.is_routed || self.net.addr().is_loopback() => None,
            ip @ IpAddr::V4(_) if self.link != LOOPBACK && self.has_network() && !route.net.addr().is_unspecified() => {
                Some(Route { source: Some(ip), scope: SCOPE_LINK, ..route })
            }
            IpAddr::V4(_) => None,
            IpAddr::V6(_) => Some(Route { metric: METRIC_OF_PREFIX_V6, ..route }),
        }
    }

    /// Another of the same link and network, which gives way to the first.
    pub(crate) fn shares_network_with(&self, other: &Self) -> bool {
        self.link == other.link && self.net.trunc() == other.net.trunc()
    }
}

impl Route {
    pub fn new(net: IpNet) -> Self {
        let (kind, scope, origin) = (RouteKind::Unicast, SCOPE_UNIVERSE, RTPROT_BOOT as u8);
        let metric = if net.addr().is_ipv4() { 0 } else { METRIC_V6 };
        Self { net, kind, link: 0, gateway: None, is_on_link: false, source: None, metric, scope, origin }
    }

    fn rank(&self) -> impl Ord + use<> {
        (Reverse(self.net.prefix_len()), self.metric)
    }
}

impl Namespace {
    pub(crate) fn new() -> Self {
        let links = vec![Link { mtu: 65_536, ..Link::new(LOOPBACK, b"lo", Kind::Loopback, [0; 6]) }];
        let (addresses, routes, forwards_v6, settings, error_limit) = Default::default();
        let (last_index, filters_bridges) = (LOOPBACK, [true; 2]);
        Self { links, last_index, addresses, routes, forwards_v6, settings, filters_bridges, error_limit }
    }

    pub fn links(&self) -> &[Link] {
        &self.links
    }

    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// In the order of Linux's trie, where IPv6 has its default routes last.
    pub fn listed_routes(&self) -> Vec<Route> {
        let mut routes = self.routes.clone();
        routes.sort_by_key(|route| (route.net.addr().is_ipv6() && route.net.prefix_len() == 0, route.net.addr()));
        routes
    }

    pub(crate) fn routes(&self) -> &[Route] {
        &self.routes
    }

    fn position(&self, index: u32) -> Result<usize, usize> {
        self.links.binary_search_by_key(&index, |link| link.index)
    }

    pub fn link(&self, index: u32) -> Result<&Link> {
        self.position(index).map(|at| &self.links[at]).or(Err(Refusal::Errno(ENODEV)))
    }

    pub(crate) fn link_mut(&mut self, index: u32) -> &mut Link {
        let at = self.position(index).expect("the caller has found the link");
        &mut self.links[at]
    }

    pub fn link_named(&self, name: &[u8]) -> Result<&Link> {
        self.links.iter().find(|link| link.name == name).ok_or(Refusal::Errno(ENODEV))
    }

    pub fn name_of(&self, link: u32) -> &[u8] {
        self.link(link).map_or(b"*", |link| &link.name)
    }

    pub fn label_of<'a>(&'a self, address: &'a Address) -> &'a [u8] {
        address.label.as_deref().unwrap_or(self.name_of(address.link))
    }

    /// Gives it another index if its own is zero or taken, and returns the one that it has.
    pub(crate) fn insert_link(&mut self, mut link: Link) -> u32 {
        while link.index == 0 || self.link(link.index).is_ok() {
            self.last_index = self.last_index % i32::MAX as u32 + 1;
            link.index = self.last_index;
        }
        let (index, at) = (link.index, self.links.partition_point(|other| other.index < link.index));
        self.links.insert(at, link);
        index
    }

    /// Takes out a link, which loses its addresses, its routes, and its place in or ports of a bridge.
    pub(crate) fn take_link(&mut self, index: u32) -> Link {
        self.set_up(index, false);
        while let Some(at) = self.addresses.iter().position(|address| address.link == index) {
            self.remove_address(at);
        }
        self.links.iter_mut().filter(|port| port.master == Some(index)).for_each(|port| port.set_master(None));
        self.link_mut(index).set_master(None);
        self.settings.retain(|&(scope, _), _| scope != Scope::Link(index));
        self.links.remove(self.position(index).expect("it was just there"))
    }

    pub(crate) fn set_up(&mut self, index: u32, up: bool) {
        if core::mem::replace(&mut self.link_mut(index).is_up, up) == up {
            return;
        }
        if !up {
            self.routes.retain(|route| route.link != index);
            // IPv6 addresses do not outlast this, but for the member's own.
            self.addresses.retain(|address| address.link != index || address.net.addr().is_ipv4() || address.is_fixed);
            return;
        }
        if index == LOOPBACK {
            self.address_loopback();
        }
        (0..self.addresses.len()).for_each(|at| self.route_address(at, index));
    }

    pub(crate) fn address_loopback(&mut self) {
        let own = [IpNet::new_assert(Ipv4Addr::LOCALHOST.into(), 8), IpAddr::from(Ipv6Addr::LOCALHOST).into()];
        let count = if self.has_v6(LOOPBACK) { 2 } else { 1 };
        self.addresses.retain(|address| address.link != LOOPBACK || !own.contains(&address.net));
        self.addresses.splice(..0, own.into_iter().take(count).map(|net| Address::new(LOOPBACK, net)));
    }

    pub(crate) fn forget_v6(&mut self, link: u32) {
        while let Some(at) = self.addresses.iter().position(|it| it.link == link && it.net.addr().is_ipv6()) {
            self.remove_address(at);
        }
        self.routes.retain(|route| route.link != link || route.net.addr().is_ipv4());
    }

    /// Adds the route that comes with an address, if that is of this link and the first of its network.
    fn route_address(&mut self, at: usize, link: u32) {
        let address = &self.addresses[at];
        let is_first = !self.addresses[..at].iter().any(|other| other.shares_network_with(address));
        let is_in_use = address.link == link && is_first && self.link(link).is_ok_and(|link| link.is_up);
        if let Some(route) = address.route().filter(|route| is_in_use && !self.routes.contains(route)) {
            self.insert_route(route, true);
        }
    }

    pub fn add_address(&mut self, new: Address, may_replace: bool) -> Result {
        let (link, ip) = (new.link, new.net.addr());
        let is_same = |old: &Address| old.link == link && (old.net == new.net || ip.is_ipv6() && old.net.addr() == ip);
        let old = self.addresses.iter().position(is_same);
        require(ip.is_ipv4() || self.has_v6(link), EACCES)?;
        require(old.is_none() || may_replace, EEXIST)?;
        require(
            ip.is_ipv4() || !(ip.is_unspecified() || ip.is_multicast() || ip.is_loopback() && link != LOOPBACK),
            EADDRNOTAVAIL,
        )?;
        if old.is_none() && !ip.is_unspecified() {
            require(self.link(link).map(|_| self.addresses.len() < MAX_ENTRIES)?, ENOSPC)?;
            self.addresses.push(new);
            self.route_address(self.addresses.len() - 1, link);
        }
        Ok(())
    }

    /// Deletes the first address of a link that is `chosen`.
    pub fn delete_address(&mut self, link: u32, chosen: impl Fn(&Address) -> bool) -> Result {
        self.link(link)?;
        match self.addresses.iter().position(|address| address.link == link && chosen(address)) {
            // Other members would go on sending here, since they ask nobody about such an address.
            Some(at) if self.addresses[at].is_fixed => Err(Refusal::Unsupported("taking away a member's own address")),
            at => at.map(|at| self.remove_address(at)).ok_or(Refusal::Errno(EADDRNOTAVAIL)),
        }
    }

    fn remove_address(&mut self, at: usize) {
        let gone = self.addresses.remove(at);
        let (link, ip) = (gone.link, gone.net.addr());
        let is_kin = |address: &Address| address.link == link && same_family(address.net.addr(), ip);
        let (was_last, is_lost) = (ip.is_ipv4() && !self.addresses.iter().any(is_kin), !self.has_address(ip));
        let heir = self.addresses.iter().position(|other| other.shares_network_with(&gone));
        self.routes.retain(|route| {
            let is_stranded = was_last && route.link == link && route.net.addr().is_ipv4();
            !(is_stranded || Some(*route) == gone.route() || is_lost && ip.is_ipv4() && route.source == Some(ip))
        });
        self.routes.iter_mut().for_each(|route| _ = route.source.take_if(|source| is_lost && *source == ip));
        // As with `promote_secondaries`, which distributions set.
        heir.into_iter().for_each(|heir| self.route_address(heir, link));
    }

    /// Changes the member's own addresses, and the routes from and to those of members. Each stays in its network.
    pub(crate) fn follow_moves(&mut self, changes: &BTreeMap<IpAddr, IpAddr>) {
        let moved = |ip: IpAddr| *changes.get(&ip).unwrap_or(&ip);
        for own in self.addresses.iter_mut().filter(|address| address.is_fixed) {
            own.net = IpNet::new_assert(moved(own.net.addr()), own.net.prefix_len());
        }
        for route in self.routes.iter_mut().filter(|route| route.link == crate::ETHERNET && route.gateway.is_none()) {
            route.source = route.source.map(moved);
            if route.net.prefix_len() == route.net.max_prefix_len() {
                route.net = moved(route.net.addr()).into();
            }
        }
    }

    pub(crate) fn has_address(&self, ip: IpAddr) -> bool {
        self.addresses.iter().any(|address| address.net.addr() == ip)
    }

    /// Each IPv4 address, also as a number and with the mask of its host part. Every packet is compared with these.
    fn networks_v4(&self) -> impl Iterator<Item = (&Address, u32, u32)> {
        self.addresses.iter().filter_map(|address| match address.net {
            IpNet::V4(net) => Some((address, net.addr().to_bits(), u32::MAX.unbounded_shr(net.prefix_len().into()))),
            IpNet::V6(_) => None,
        })
    }

    /// Whether packets to this address are for the namespace itself. All of an IPv4 network on `lo` is.
    pub fn owns(&self, ip: IpAddr) -> bool {
        let IpAddr::V4(v4) = ip else { return self.has_address(ip) };
        self.networks_v4().any(|(address, own, host_bits)| {
            own == v4.to_bits()
                || address.link == LOOPBACK && own | host_bits == v4.to_bits() | host_bits && self.loops()
        })
    }

    /// Whether `lo` is up, without which it cannot reach itself.
    pub fn loops(&self) -> bool {
        self.links[0].is_up
    }

    /// The address whose network this is the broadcast of.
    pub(crate) fn broadcaster(&self, to: IpAddr) -> Option<&Address> {
        let IpAddr::V4(v4) = to else { return None };
        let found = self.networks_v4().find(|&(address, own, host_bits)| {
            address.link != LOOPBACK
                && (address.broadcast == Some(to) || host_bits > 1 && own | host_bits == v4.to_bits())
        });
        found.map(|(address, ..)| address)
    }

    pub fn is_broadcast(&self, to: IpAddr) -> bool {
        to == Ipv4Addr::BROADCAST || self.broadcaster(to).is_some()
    }

    pub fn route_to(&self, to: IpAddr) -> Option<&Route> {
        self.routes.iter().find(|route| route.net.contains(&to))
    }

    /// Puts it before or after those that are as good.
    pub(crate) fn insert_route(&mut self, route: Route, after: bool) {
        let at =
            self.routes.partition_point(|other| other.rank() < route.rank() || after && other.rank() == route.rank());
        self.routes.insert(at, route);
    }

    /// Checks a new route, and finds its link if only its gateway was given.
    pub(crate) fn complete_route(&self, mut route: Route) -> Result<Route> {
        let is_v4 = route.net.addr().is_ipv4();
        require(
            route.net == route.net.trunc() && route.scope <= SCOPE_HOST && self.routes.len() < MAX_ENTRIES,
            EINVAL,
        )?;
        require(route.source.is_none_or(|source| self.owns(source)), EINVAL)?;
        if route.kind != RouteKind::Unicast {
            return require(route.gateway.is_none() && route.link == 0, EINVAL).and(Ok(route));
        }
        if let Some(gateway) = route.gateway {
            require(route.scope < SCOPE_LINK && (route.link != 0 || !route.is_on_link), EINVAL)?;
            let is_link_local = matches!(gateway, IpAddr::V6(ip) if ip.is_unicast_link_local());
            if !(route.is_on_link || is_link_local && route.link != 0) {
                let is_direct = |other: &&Route| other.gateway.is_none() && (!is_v4 || other.scope >= SCOPE_LINK);
                let leads_there =
                    |other: &&Route| other.net.contains(&gateway) && [0, other.link].contains(&route.link);
                let direct = self.routes.iter().filter(is_direct).find(leads_there);
                route.link = direct.ok_or(Refusal::Errno(if is_v4 { ENETUNREACH } else { EHOSTUNREACH }))?.link;
            }
        }
        require(self.link(route.link)?.is_up, ENETDOWN).and(Ok(route))
    }

    /// Deletes the first route that is `chosen`.
    pub(crate) fn delete_route(&mut self, chosen: impl Fn(&Route) -> bool) -> Result {
        let at = self.routes.iter().position(chosen).ok_or(Refusal::Errno(ESRCH))?;
        self.routes.remove(at);
        Ok(())
    }
}
