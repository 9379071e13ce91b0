//! The numbers that a namespace keeps for each link, and for all of them, under the names of Linux's `conf` folders.
//!
//! The names of IPv6's begin with `v6/`.

use crate::{LOOPBACK, Namespace};
use alloc::vec::Vec;
use core::net::IpAddr;

pub const ARP_IGNORE: &str = "arp_ignore";
pub const ACCEPT_REDIRECTS: &str = "accept_redirects";
pub const DISABLE_IPV6: &str = "v6/disable_ipv6";
pub const FORWARDING: &str = "forwarding";
pub const FORWARDING_V6: &str = "v6/forwarding";
pub const ROUTE_LOCALNET: &str = "route_localnet";
pub const RP_FILTER: &str = "rp_filter";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    All,
    /// For each link that has no value of its own.
    Default,
    Link(u32),
}

impl Namespace {
    /// Nothing, while it has its first value.
    pub fn setting(&self, scope: Scope, name: &'static str) -> Option<u32> {
        let get = |scope| self.settings.get(&(scope, name)).copied();
        get(scope).or_else(|| get(Scope::Default).filter(|_| scope != Scope::All))
    }

    pub fn set_setting(&mut self, scope: Scope, name: &'static str, value: u32) {
        self.replace_setting(scope, name, self.setting(scope, name).unwrap_or(0), value);
    }

    /// For a setting whose first value may not be 0.
    pub fn replace_setting(&mut self, scope: Scope, name: &'static str, old: u32, value: u32) {
        let links = Vec::from_iter(self.links().iter().map(|link| link.index));
        let had_v6 = Vec::from_iter(links.iter().map(|&link| self.has_v6(link)));
        match (scope, name) {
            (Scope::All, FORWARDING) if value == old => {}
            (Scope::All, DISABLE_IPV6 | FORWARDING | FORWARDING_V6) => {
                self.settings.retain(|&(_, other), _| other != name);
                self.settings.insert((Scope::Default, name), value);
                if name == FORWARDING {
                    self.settings.insert((Scope::All, ACCEPT_REDIRECTS), (value == 0).into());
                }
            }
            // These leave the links that there are as they were.
            (Scope::Default, _) if name == FORWARDING || name.starts_with("v6/") => {
                links.iter().for_each(|&link| _ = self.settings.entry((Scope::Link(link), name)).or_insert(old));
            }
            _ => {}
        }
        if (scope, name) == (Scope::All, FORWARDING_V6) {
            self.forwards_v6 = value != 0;
        }
        self.settings.insert((scope, name), value);
        for (link, had_v6) in links.into_iter().zip(had_v6) {
            match self.has_v6(link) {
                false if had_v6 => self.forget_v6(link),
                true if !had_v6 && link == LOOPBACK && self.loops() => self.address_loopback(),
                _ => {}
            }
        }
    }

    /// As on Linux, a new namespace starts with the first one's choices for IPv4.
    pub(crate) fn inherit_settings(&mut self, initial: &Self) {
        let is_inherited = |&(scope, name): &(Scope, &str)| {
            !matches!(scope, Scope::Link(_)) && [ARP_IGNORE, FORWARDING, ROUTE_LOCALNET, RP_FILTER].contains(&name)
        };
        self.settings.extend(initial.settings.iter().filter(|(key, _)| is_inherited(key)));
    }

    /// Whether it passes on any packet at all.
    pub fn may_forward(&self) -> bool {
        self.forwards_v6 || self.settings.iter().any(|(&(_, name), &value)| value != 0 && name == FORWARDING)
    }

    fn own(&self, link: u32, name: &'static str) -> u32 {
        self.setting(Scope::Link(link), name).unwrap_or(0)
    }

    fn higher(&self, link: u32, name: &'static str) -> u32 {
        self.own(link, name).max(self.setting(Scope::All, name).unwrap_or(0))
    }

    pub(crate) fn has_v6(&self, link: u32) -> bool {
        self.own(link, DISABLE_IPV6) == 0
    }

    /// Whether it passes on what comes by a link for this address.
    pub(crate) fn forwards(&self, link: u32, to: IpAddr) -> bool {
        if to.is_ipv4() { self.own(link, FORWARDING) != 0 } else { self.forwards_v6 }
    }

    /// Whether a link may carry packets from and to 127.0.0.0/8.
    pub(crate) fn routes_loopback(&self, link: u32) -> bool {
        self.higher(link, ROUTE_LOCALNET) != 0
    }

    /// Whether a packet may come by a link from this address, to judge by the way back.
    #[inline]
    pub(crate) fn expects(&self, link: u32, from: IpAddr) -> bool {
        match if from.is_ipv4() && !self.settings.is_empty() { self.higher(link, RP_FILTER) } else { 0 } {
            0 => true,
            strictness => self.usable_route(from).is_ok_and(|route| route.link == link || strictness != 1),
        }
    }

    /// Whether it tells a neighbour on a link that it has an address. For IPv6 that must be the link's own.
    pub(crate) fn answers_for(&self, link: u32, ip: IpAddr) -> bool {
        match self.higher(link, ARP_IGNORE) {
            0 if ip.is_ipv4() => self.owns(ip),
            _ => self.addresses().iter().any(|it| (it.link, it.net.addr()) == (link, ip)),
        }
    }
}
