//! One member's network namespaces, with their links, addresses and routes.
//!
//! A [`Topology`] does no I/O and reads no clock. It [takes a packet](Topology::send) as far as that gets in this member,
//! and [`netlink`] reads and changes it. Links carry IP packets rather than frames: where Linux would ask its neighbours
//! who has an address, the topology looks. Only for an address that moves between members does it have to ask.
#![no_std]

extern crate alloc;

pub mod cluster;
mod error_limit;
mod journey;
mod links;
mod namespace;
mod neighbours;
pub mod netlink;
mod path;
pub mod settings;
pub mod sizes;

pub use ipnet::IpNet;
pub use journey::{Audience, Fate};
pub use links::{Change, Kind, Link, Traffic};
pub use lockstep_netfilter::{Context, LOOPBACK, Packet, Rejection};
pub use lockstep_netlink::Refusal;
pub use namespace::{Address, Namespace, Route, RouteKind};
pub use path::{Destination, Reach, Unreachable};

use alloc::collections::BTreeMap;
use core::net::Ipv4Addr;
use linux_raw_sys::errno::ENOSPC;
use lockstep_netfilter::Netfilter;
use lockstep_netlink::{Result, require};
use slab::Slab;

/// The namespace that has the link to the other members.
pub const INITIAL: NamespaceId = 0;
/// The index of `eth0` in the initial namespace.
pub const ETHERNET: u32 = 2;
/// The size of the largest packet between members.
pub const MTU: usize = 65_535;
/// Of namespaces, and of the links, the addresses and the routes in each.
const MAX_ENTRIES: usize = 4096;

pub type NamespaceId = usize;
/// A namespace, and an index in it.
pub type LinkId = (NamespaceId, u32);

pub struct Topology {
    namespaces: Slab<Namespace>,
    /// Of the namespaces in which a program has used one.
    filters: BTreeMap<NamespaceId, Netfilter>,
    neighbours: neighbours::Neighbours,
    /// This member's index, and how many there are.
    member: u16,
    members: u16,
    /// Empty if members have the usual addresses.
    given: cluster::Given,
    /// Each of the members' first addresses that has been left, with the one that has taken its place.
    moves: BTreeMap<Ipv4Addr, Ipv4Addr>,
    /// The default of `nf_conntrack_max`.
    most_connections: u32,
    random: fastrand::Rng,
}

/// What Linux tracks with over 4 GiB of memory.
const MOST_CONNECTIONS: u32 = lockstep_netfilter::SETTINGS[0].1;

impl Topology {
    /// That of a member that has just booted. Hardware addresses are drawn from `seed`.
    pub fn new(member: u16, members: u16, seed: u64) -> Self {
        let (namespaces, filters, neighbours) = Default::default();
        let mut topology = Self {
            namespaces,
            filters,
            neighbours,
            member,
            members,
            given: cluster::Given::new(),
            moves: BTreeMap::new(),
            most_connections: MOST_CONNECTIONS,
            random: fastrand::Rng::with_seed(seed),
        };
        topology.namespaces.insert(cluster::initial_namespace(member, &[cluster::usual(member)]));
        topology
    }

    /// Gives a new member the IPv4 addresses that it has in `given`, and a way to each of those `reached`.
    pub fn with_addresses(mut self, given: cluster::Given, reached: impl Iterator<Item = Ipv4Addr>) -> Self {
        let mut namespace = cluster::initial_namespace(self.member, &given[usize::from(self.member)]);
        for address in reached.map(core::net::IpAddr::V4) {
            if !namespace.addresses().iter().any(|own| own.net.contains(&address)) {
                namespace.insert_route(Route { link: ETHERNET, ..Route::new(address.into()) }, false);
            }
        }
        self[INITIAL] = namespace;
        Self { given, ..self }
    }

    /// From now on, members have other addresses in place of their first ones. This one's own change only as it boots.
    pub fn set_moves(&mut self, moves: BTreeMap<Ipv4Addr, Ipv4Addr>) {
        let changes = moves.iter().map(|(first, new)| (self.present(*first).into(), (*new).into())).collect();
        self[INITIAL].follow_moves(&changes);
        self.moves = moves;
    }

    /// What has taken the place of a member's first address, or else that.
    pub fn present(&self, first: Ipv4Addr) -> Ipv4Addr {
        *self.moves.get(&first).unwrap_or(&first)
    }

    /// It has only a loopback link, which is down.
    pub fn add_namespace(&mut self) -> Result<NamespaceId> {
        require(self.namespaces.len() < MAX_ENTRIES, ENOSPC)?;
        let mut namespace = Namespace::new();
        namespace.inherit_settings(&self[INITIAL]);
        Ok(self.namespaces.insert(namespace))
    }

    /// Deletes the links that programs put in it, and their peers.
    pub fn empty_namespace(&mut self, id: NamespaceId) {
        while let Some(index) = self[id].links().iter().rfind(|link| link.kind_name().is_some()).map(|link| link.index)
        {
            self.unplug((id, index));
        }
    }

    pub fn remove_namespace(&mut self, id: NamespaceId) {
        self.empty_namespace(id);
        self.namespaces.remove(id);
        self.filters.remove(&id);
    }

    /// From here on its rules draw other numbers and ports than they would have.
    pub fn reseed(&mut self, seed: u64) {
        self.random.seed(seed);
        self.filters.values_mut().for_each(|filter| filter.reseed(self.random.u64(..)));
    }

    /// What all namespaces' tracked connections and sets would take of Linux's memory.
    #[inline]
    pub fn filter_bytes(&self) -> usize {
        self.filters.values().map(Netfilter::held_bytes).sum()
    }

    /// Frees those that have expired.
    pub fn sweep_filters(&mut self, now_ns: u64) {
        self.filters.values_mut().for_each(|filter| filter.sweep(now_ns));
    }

    /// Sizes the tables of tracked connections as Linux does for this much memory.
    pub fn fit_to_memory(&mut self, bytes: usize) {
        self.most_connections = match bytes {
            ..=0x4000_0000 => (bytes >> 17).max(1024) as u32,
            0x4000_0001..=0x1_0000_0000 => 65_536,
            _ => MOST_CONNECTIONS,
        };
    }

    /// A new one starts with the first namespace's limit on connections.
    pub fn netfilter(&mut self, id: NamespaceId) -> &mut Netfilter {
        let first = self.filters.get(&INITIAL).map_or(self.most_connections, Netfilter::most_connections);
        self.filters.entry(id).or_insert_with(|| Netfilter::new(self.random.u64(..)).with_most_connections(first))
    }

    /// Whether rules may stop, answer or redirect a namespace's packets.
    #[inline]
    pub fn is_filtered(&self, id: NamespaceId) -> bool {
        self.filters.get(&id).is_some_and(Netfilter::is_in_use)
    }

    /// Whether a rule of any namespace drops a share of packets.
    #[inline]
    pub fn drops_a_share(&self) -> bool {
        self.filters.values().any(Netfilter::drops_a_share)
    }
}

impl core::ops::Index<NamespaceId> for Topology {
    type Output = Namespace;

    fn index(&self, id: NamespaceId) -> &Namespace {
        &self.namespaces[id]
    }
}

impl core::ops::IndexMut<NamespaceId> for Topology {
    fn index_mut(&mut self, id: NamespaceId) -> &mut Namespace {
        &mut self.namespaces[id]
    }
}
