//! Netfilter's settings in `/proc/sys/net`, of the opener's namespace, and its modules in `/sys/module`.

use super::network::{setting, switch};
use crate::{
    ns::{self, NetNamespace},
    prelude::*,
    sched::clock,
    vfs::{
        generated::{
            Generator,
            Node::{self, Entry, Fixed, Folder},
            folder, name_of, text,
        },
        tree::{Body, Name},
    },
};

const PREFIX: &str = "nf_conntrack_";
const COUNT: &str = "count";
const ALL_LINKS: &str = "all";
const ROUTES_LOOPBACK: &str = "route_localnet";

pub const SETTINGS: Node = Entry(|| folder(Tracking));
pub const MAX_CONNECTIONS: Node = Entry(|| tracking_setting(0));
pub const LINK_SETTINGS: Node = Entry(|| folder(Links));

pub const BRIDGE_SETTINGS: Node = Folder(&[
    ("bridge-nf-call-ip6tables", Entry(|| switch(|tables| &mut tables.filters_bridges[1]))),
    ("bridge-nf-call-iptables", Entry(|| switch(|tables| &mut tables.filters_bridges[0]))),
]);

/// Programs look here for whether they must load these. kube-proxy wants a hash table as large as its limit calls for,
/// and here none is too small.
pub const MODULES: Node = Folder(&[
    ("br_netfilter", Folder(&[])),
    ("bridge", Folder(&[])),
    ("nf_conntrack", Folder(&[("parameters", Folder(&[("hashsize", Fixed("16777216\n"))]))])),
    ("nf_nat", Folder(&[])),
    ("nf_tables", Folder(&[])),
]);

/// `/proc/sys/net/netfilter`.
struct Tracking;

/// `/proc/sys/net/ipv4/conf`.
struct Links;

/// A link's folder there, by its index, or that for all links.
struct OfLink(Option<u32>);

fn tracking_setting(index: usize) -> (u32, Body) {
    setting(
        move |NetNamespace { network, .. }| [*network.topology.borrow_mut().netfilter(network.id).setting(index)],
        move |NetNamespace { network, .. }, [value]| {
            *network.topology.borrow_mut().netfilter(network.id).setting(index) = value;
            Some(())
        },
    )
}

impl Generator for Tracking {
    fn names(&self) -> Vec<Name> {
        let names = lockstep_netfilter::SETTINGS.iter().map(|(name, _)| *name).chain([COUNT]);
        names.map(|name| name_of(format!("{PREFIX}{name}"))).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let (name, network) = (name.strip_prefix(PREFIX.as_bytes())?, ns::current().net.network.clone());
        let count = move || network.topology.borrow_mut().netfilter(network.id).connection_count(clock::now());
        match lockstep_netfilter::SETTINGS.iter().position(|(known, _)| known.as_bytes() == name) {
            None if name == COUNT.as_bytes() => Some(text(move || Ok(format!("{}\n", count()).into()))),
            index => index.map(tracking_setting),
        }
    }
}

impl Generator for Links {
    fn names(&self) -> Vec<Name> {
        let links = Vec::from_iter(ns::current().net.network.tables().links().iter().map(|it| it.name[..].into()));
        [name_of(ALL_LINKS)].into_iter().chain(links).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let index = ns::current().net.network.tables().link_named(name).map(|link| link.index).ok();
        (index.is_some() || name == ALL_LINKS.as_bytes()).then(|| folder(OfLink(index)))
    }
}

impl Generator for OfLink {
    fn names(&self) -> Vec<Name> {
        self.0.is_none().then_some("forwarding").into_iter().chain([ROUTES_LOOPBACK]).map(name_of).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        match (self.0, str::from_utf8(name).ok()?) {
            (None, "forwarding") => Some(switch(|tables| &mut tables.forwards_v4)),
            (None, ROUTES_LOOPBACK) => Some(switch(|tables| &mut tables.routes_loopback)),
            (Some(index), ROUTES_LOOPBACK) => Some(setting(
                move |it| [it.network.tables().link(index).is_ok_and(|link| link.routes_loopback).into()],
                move |NetNamespace { network, .. }, [value]| {
                    network.topology.borrow_mut()[network.id].set_routes_loopback(index, value != 0).ok()
                },
            )),
            _ => None,
        }
    }
}
