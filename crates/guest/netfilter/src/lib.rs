//! One network namespace's netfilter: the rules of nf_tables, connection tracking and NAT.
//!
//! It does no I/O, reads no clock and has no timer: what has expired is found to be gone when something looks.
//! Routing shows it each packet at each [`Hook`], and [`netlink`] reads and changes it. `iptables` is served too, in
//! the form that stores its rules in nf_tables.
#![no_std]

extern crate alloc;

mod conntrack;
pub mod netlink;
mod packet;
mod rules;

pub use conntrack::SETTINGS;
pub use packet::{Context, Packet};

use alloc::{
    collections::BTreeMap,
    rc::{Rc, Weak},
    vec::Vec,
};
use conntrack::{Connections, Side, Tuple};
use core::net::{IpAddr, SocketAddr};
use rules::{Counter, Name, RecentList, Ruleset, Run, Set, Stage};

/// The index of every namespace's `lo`.
pub const LOOPBACK: u32 = 1;

const MILLISECOND: u64 = 1_000_000;
const SECOND: u64 = 1_000 * MILLISECOND;
/// About what Linux spends on a tracked connection, and on an element of a set.
const CONNECTION_BYTES: usize = 320;
const ELEMENT_BYTES: usize = 96;

/// The places on a packet's way through a namespace, with Linux's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hook {
    Prerouting,
    Input,
    Forward,
    Output,
    Postrouting,
}

impl Hook {
    pub const ALL: [Self; 5] = [Self::Prerouting, Self::Input, Self::Forward, Self::Output, Self::Postrouting];

    /// The end of a packet that NAT changes here.
    fn side(self) -> Option<Side> {
        match self {
            Self::Prerouting | Self::Output => Some(Side::Destination),
            Self::Input | Self::Postrouting => Some(Side::Source),
            Self::Forward => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Accept,
    Drop,
    /// It is dropped, and its sender is to be told.
    Reject(Rejection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// With a TCP reset.
    Reset,
    /// With this code of ICMP's "destination unreachable", in the packet's version.
    Unreachable(u8),
}

/// Whom an address stands for, with Linux's `RTN` numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddressKind {
    Unicast = 1,
    Local = 2,
    Broadcast = 3,
    Multicast = 5,
}

/// What rules can ask about their namespace. Links go by their indexes.
pub trait Routes {
    /// Its name and `ARPHRD` number.
    fn describe_link(&self, link: u32) -> Option<(&[u8], u16)>;
    /// With a link, only that link's addresses are local.
    fn kind_of(&self, address: IpAddr, link: Option<u32>) -> AddressKind;
    fn link_toward(&self, address: IpAddr) -> Option<u32>;
    /// The address to use on a link, for talking to `peer`.
    fn address_on(&self, link: u32, peer: IpAddr) -> Option<IpAddr>;
}

/// A packet's passing of a hook.
#[derive(Clone, Copy)]
pub struct Visit<'a> {
    pub hook: Hook,
    pub now_ns: u64,
    /// Zero where there is none.
    pub in_link: u32,
    pub out_link: u32,
    pub routes: &'a dyn Routes,
}

pub struct Netfilter {
    ruleset: Ruleset,
    /// What the ruleset has each hook do, for IPv4 and for IPv6.
    stages: [[Vec<Stage>; Hook::ALL.len()]; 2],
    /// Some rule drops a share of packets, to stand for a lossy link.
    drops_a_share: bool,
    connections: Connections,
    /// Of all sets.
    elements: usize,
    /// Those of iptables' `recent`, each of which lasts as long as a rule names it.
    recent_lists: BTreeMap<Name, Weak<RecentList>>,
    /// The named counters of `nfacct`.
    accounts: BTreeMap<Name, Rc<Counter>>,
    random: fastrand::Rng,
}

impl Netfilter {
    /// One with no rules. Ports and random matches are drawn from `seed`.
    pub fn new(seed: u64) -> Self {
        let (ruleset, stages, drops_a_share, connections, recent_lists, accounts) = Default::default();
        Self {
            ruleset,
            stages,
            drops_a_share,
            connections,
            elements: 0,
            recent_lists,
            accounts,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn with_most_connections(mut self, count: u32) -> Self {
        self.connections.settings.0[conntrack::Setting::Max as usize] = count;
        self
    }

    pub fn most_connections(&self) -> u32 {
        self.connections.settings.0[conntrack::Setting::Max as usize]
    }

    pub fn reseed(&mut self, seed: u64) {
        self.random.seed(seed);
    }

    /// What its connections and sets would take of Linux's memory, with those that have expired since the last sweep.
    pub fn held_bytes(&self) -> usize {
        self.connections.count() * CONNECTION_BYTES + self.elements * ELEMENT_BYTES
    }

    /// Frees what has expired.
    pub fn sweep(&mut self, now_ns: u64) {
        self.connections.sweep(now_ns);
        self.ruleset.sets().for_each(|set| set.purge(now_ns));
        self.count_elements();
    }

    fn count_elements(&mut self) {
        self.elements = self.ruleset.sets().map(Set::count).sum();
    }

    /// Whether any packet meets a rule or a policy.
    pub fn is_in_use(&self) -> bool {
        self.stages.as_flattened().iter().any(|stages| !stages.is_empty())
    }

    pub fn drops_a_share(&self) -> bool {
        self.drops_a_share
    }

    /// The value of the entry of [`SETTINGS`] at this index.
    pub fn setting(&mut self, index: usize) -> &mut u32 {
        &mut self.connections.settings.0[index]
    }

    pub fn connection_count(&mut self, now_ns: u64) -> usize {
        self.connections.all(now_ns).count()
    }

    /// Where the first packet of a TCP connection was going before NAT, given the two ends of one of its sockets.
    pub fn original_destination(&mut self, now_ns: u64, [own, peer]: [SocketAddr; 2]) -> Option<SocketAddr> {
        let tuple = Tuple { ports: [own.port(), peer.port()], addresses: [own.ip(), peer.ip()], protocol: packet::TCP };
        let Tuple { ports: [_, port], addresses: [_, ip], .. } =
            self.connections.find(now_ns, &tuple)?.borrow().tuples[0];
        Some((ip, port).into())
    }

    /// Judges a packet at a hook, and may change it.
    pub fn pass(&mut self, visit: Visit, packet: &mut Packet) -> Verdict {
        let Self { ruleset, stages, connections, elements, random, .. } = self;
        let stages = &mut stages[usize::from(packet.to().is_ipv6())][visit.hook as usize];
        let mut run = Run { ruleset, connections, elements, random, visit, packet, counters: None };
        stages.iter_mut().map(|stage| run.stage(stage)).find(|&it| it != Verdict::Accept).unwrap_or(Verdict::Accept)
    }
}
