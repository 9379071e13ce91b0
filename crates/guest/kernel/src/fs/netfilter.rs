//! Netfilter's settings in `/proc/sys/net`, of the opener's namespace, and its modules in `/sys/module`.

use super::network::{hint, setting, switch};
use crate::{
    ns::{self, NetNamespace},
    prelude::*,
    sched::clock,
    vfs::{
        generated::{
            Generator,
            Node::{self, Entry, Folder},
            folder, name_of, text,
        },
        tree::{Body, Name},
    },
};

const PREFIX: &str = "nf_conntrack_";
const COUNT: &str = "count";
/// The table is a tree, and no other protocol is carried.
const HINTS: [(&str, u32); 2] = [("buckets", HASH_SIZE), ("generic_timeout", 600)];
/// kube-proxy wants a hash table as large as its limit calls for, and here none is too small.
const HASH_SIZE: u32 = 1 << 24;

pub const SETTINGS: Node = Entry(|| folder(Tracking));
pub const MAX_CONNECTIONS: Node = Entry(|| tracking_setting(0));

pub const BRIDGE_SETTINGS: Node = Folder(&[
    // There is no ARP.
    ("bridge-nf-call-arptables", Entry(|| hint("bridge-nf-call-arptables", 1))),
    ("bridge-nf-call-ip6tables", Entry(|| switch(|tables| &mut tables.filters_bridges[1]))),
    ("bridge-nf-call-iptables", Entry(|| switch(|tables| &mut tables.filters_bridges[0]))),
]);

/// Programs look here for whether they must load these.
pub const MODULES: Node = Folder(&[
    ("br_netfilter", Folder(&[])),
    ("bridge", Folder(&[])),
    ("nf_conntrack", Folder(&[("parameters", Folder(&[("hashsize", Entry(|| hint("buckets", HASH_SIZE)))]))])),
    ("nf_nat", Folder(&[])),
    ("nf_tables", Folder(&[])),
]);

/// `/proc/sys/net/netfilter`.
struct Tracking;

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
        let names = lockstep_netfilter::SETTINGS.iter().chain(&HINTS).map(|(name, _)| *name).chain([COUNT]);
        names.map(|name| name_of(format!("{PREFIX}{name}"))).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let (name, network) = (name.strip_prefix(PREFIX.as_bytes())?, ns::current().net.network.clone());
        let count = move || network.topology.borrow_mut().netfilter(network.id).connection_count(clock::now());
        match lockstep_netfilter::SETTINGS.iter().position(|(known, _)| known.as_bytes() == name) {
            None if name == COUNT.as_bytes() => Some(text(move || Ok(format!("{}\n", count()).into()))),
            None => HINTS.iter().find(|it| it.0.as_bytes() == name).map(|&(name, first)| hint(name, first)),
            Some(index) => Some(tracking_setting(index)),
        }
    }
}
