//! The `conf` folders of `/proc/sys/net`, with the settings of each link of the opener's namespace.

use super::network::kept;
use crate::{
    ns,
    prelude::*,
    vfs::{
        generated::{Generator, folder, name_of},
        tree::{Body, Name},
    },
};
use lockstep_routing::settings::{
    ACCEPT_REDIRECTS, ARP_IGNORE, DISABLE_IPV6, FORWARDING, FORWARDING_V6, ROUTE_LOCALNET, RP_FILTER, Scope,
};

/// Its key, which is its name after any `/`, its first value, and the least and the greatest that it can have here.
type Setting = (&'static str, u32, [u32; 2]);

const ANY: [u32; 2] = [0, u32::MAX];

/// No packet is a redirect or has a source route, nothing is logged, and no neighbour learns from another's question.
pub const V4: &[Setting] = &[
    ("accept_local", 0, [0, 0]),
    (ACCEPT_REDIRECTS, 1, ANY),
    ("accept_source_route", 0, ANY),
    ("arp_announce", 0, ANY),
    ("arp_filter", 0, [0, 0]),
    (ARP_IGNORE, 0, [0, 1]),
    ("arp_notify", 0, ANY),
    (FORWARDING, 0, ANY),
    ("log_martians", 0, ANY),
    ("promote_secondaries", 1, [1, 1]),
    ("proxy_arp", 0, [0, 0]),
    (ROUTE_LOCALNET, 0, ANY),
    (RP_FILTER, 0, ANY),
    ("secure_redirects", 1, ANY),
    ("send_redirects", 1, ANY),
    // There are no routing rules for a mark to choose among.
    ("src_valid_mark", 0, ANY),
];

/// No router advertises itself, and no address is found to be a duplicate. Only the `forwarding` of all links forwards.
pub const V6: &[Setting] = &[
    ("v6/accept_dad", 1, ANY),
    ("v6/accept_ra", 1, ANY),
    ("v6/accept_redirects", 1, ANY),
    ("v6/accept_source_route", 0, ANY),
    ("v6/autoconf", 1, ANY),
    (DISABLE_IPV6, 0, ANY),
    ("v6/enhanced_dad", 1, ANY),
    (FORWARDING_V6, 0, ANY),
    ("v6/ndisc_notify", 0, ANY),
    ("v6/proxy_ndp", 0, [0, 0]),
    ("v6/router_solicitations", 0, ANY),
    ("v6/use_tempaddr", 0, ANY),
];

const SHARED_SCOPES: [(&str, Scope); 2] = [("all", Scope::All), ("default", Scope::Default)];

/// A version's `conf`.
pub struct Scopes(pub &'static [Setting]);

/// A folder there.
struct Settings(&'static [Setting], Scope);

pub(super) fn name_in(key: &str) -> &str {
    key.split_once('/').map_or(key, |(_, name)| name)
}

impl Generator for Scopes {
    fn names(&self) -> Vec<Name> {
        let links = Vec::from_iter(ns::current().net.network.tables().links().iter().map(|it| it.name[..].into()));
        SHARED_SCOPES.iter().map(|(name, _)| name_of(name)).chain(links).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let link = || Some(Scope::Link(ns::current().net.network.tables().link_named(name).ok()?.index));
        let scope = SHARED_SCOPES.iter().find(|it| it.0.as_bytes() == name).map(|it| it.1).or_else(link)?;
        Some(folder(Settings(self.0, scope)))
    }
}

impl Generator for Settings {
    fn names(&self) -> Vec<Name> {
        self.0.iter().map(|(key, ..)| name_of(name_in(key))).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let (key, first, [least, greatest]) = *self.0.iter().find(|(key, ..)| name_in(key).as_bytes() == name)?;
        Some(kept(self.1, key, first, least..=greatest))
    }
}
