//! The packets that partitions and narrow links stop, what their senders are told, and the evidence of both.

use super::Switch;
use lockstep_episode::{Action, Partition, Protocol, Traffic};
use lockstep_netstack::in_transit::{self, Carried};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A partition, in the form that is quick to ask.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Cut {
    /// Each member's sides, in order.
    pub sides: Vec<Vec<usize>>,
    one_way: bool,
    traffic: Traffic,
}

impl Cut {
    pub fn new(partition: &Partition, members: usize) -> Self {
        let (one_way, traffic) = (partition.one_way, partition.traffic());
        let mut cut = Self { sides: vec![Vec::new(); members], one_way, traffic };
        for (side, members) in partition.sides.iter().enumerate() {
            members.iter().for_each(|member| cut.sides[usize::from(*member)].push(side));
        }
        cut
    }

    pub fn parts(&self, from: u16, to: u16) -> bool {
        let (from, to) = (&self.sides[usize::from(from)], &self.sides[usize::from(to)]);
        from.first().zip(to.last()).is_some_and(|(first, last)| !self.one_way || first < last)
            && !from.iter().any(|side| to.contains(side))
    }

    /// One that refuses is a firewall, so it lets neighbours find each other.
    pub fn stops(&self, packet: &[u8]) -> bool {
        let Traffic { port, protocol, is_refused } = self.traffic;
        let carried = || match in_transit::carried(packet)? {
            Carried::Tcp => Some(Protocol::Tcp),
            Carried::Udp => Some(Protocol::Udp),
            Carried::Icmp => Some(Protocol::Icmp),
        };
        port.is_none_or(|port| lockstep_netstack::ports(packet).is_some_and(|ports| ports.contains(&port)))
            && protocol.is_none_or(|protocol| carried() == Some(protocol))
            && (!is_refused || carried().is_some())
    }
}

/// What has been stopped since the partitions or the links last changed, by sender and receiver.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Drops {
    /// By partitions that do not simply drop all.
    cut: BTreeSet<(u16, u16, Traffic)>,
    /// The size of the largest that was too large.
    largest: BTreeMap<(u16, u16), usize>,
}

impl Drops {
    pub fn are_possible(&self, members: usize) -> bool {
        self.cut.iter().all(|(from, to, _)| usize::from(*from.max(to)) < members)
    }
}

impl Switch {
    pub fn cuts_all(&self, from: u16, to: u16) -> bool {
        self.cuts(from, to).any(|cut| cut.traffic == Traffic::default())
    }

    pub(super) fn cuts(&self, from: u16, to: u16) -> impl Iterator<Item = &Cut> {
        self.partitions.iter().filter(move |cut| cut.parts(from, to))
    }

    /// Whether a packet that is on its way is lost.
    pub fn cut(&mut self, from: u16, to: u16, packet: &[u8]) -> bool {
        self.stop(from, to, packet, false).is_some()
    }

    /// If partitions stop a packet, whether it is refused. It is not if any of them drops it.
    fn stop(&mut self, from: u16, to: u16, packet: &[u8], may_refuse: bool) -> Option<bool> {
        let stopping = || self.partitions.iter().filter(|cut| cut.parts(from, to) && cut.stops(packet));
        let is_refused = stopping().map(|cut| cut.traffic.is_refused).min()? && may_refuse;
        for Cut { traffic, .. } in stopping().filter(|cut| is_refused || !cut.traffic.is_refused) {
            self.cut_ports.extend(traffic.port);
            self.drops.cut.extend((*traffic != Traffic::default()).then_some((from, to, *traffic)));
        }
        Some(is_refused)
    }

    /// Whether a packet gets onto its link. If not, there may be [an answer](Self::take_answer).
    pub(super) fn admits(&mut self, from: u16, to: u16, sent_ns: u64, packet: &[u8]) -> bool {
        let answer = if let Some(is_refused) = self.stop(from, to, packet, true) {
            is_refused.then(|| in_transit::refusal(packet))
        } else if let Some(conditions) = self.links.get(&(from, to)).map(|link| link.conditions)
            && let Some(mtu) = conditions.mtu
            && let Some(bytes) = in_transit::least_mtu(packet).filter(|bytes| *bytes > mtu.into())
        {
            let largest = self.drops.largest.entry((from, to)).or_default();
            *largest = bytes.max(*largest);
            (!conditions.black_hole).then(|| in_transit::too_big(packet, mtu))
        } else {
            return true;
        };
        // No sooner than the receiver could have answered, which is all that the sender's window allows for.
        let latency_ns = |ends @ (from, to)| {
            self.links.get(&ends).map_or(self.usual_latency_ns(from, to), |link| link.conditions.latency_ns)
        };
        self.answer = answer.flatten().map(|bytes| (sent_ns + latency_ns((from, to)) + latency_ns((to, from)), bytes));
        false
    }

    /// What the sender of the latest packet is told of its loss, and when.
    pub fn take_answer(&mut self) -> Option<(u64, Vec<u8>)> {
        self.answer.take()
    }

    /// Whether a fault that stops only some packets has stopped one since [`Self::forget_drops`].
    pub fn has_dropped(&self, action: &Action) -> bool {
        match action.plain() {
            Action::Partition(partition) => {
                let cut = Cut::new(&partition, self.members);
                self.drops.cut.iter().any(|&(from, to, traffic)| cut.traffic == traffic && cut.parts(from, to))
            }
            Action::Link(link) => link
                .mtu
                .zip(self.drops.largest.get(&(link.from, link.to)))
                .is_some_and(|(mtu, bytes)| *bytes > mtu.into()),
            _ => false,
        }
    }

    pub fn forget_drops(&mut self) {
        self.drops = Drops::default();
    }
}
