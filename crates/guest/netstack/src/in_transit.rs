//! What a firewall or a router between two members sees of a packet, and what it answers.

use crate::{
    icmp::{self, Cause},
    tcp,
    wire::IpPacket,
};
use alloc::vec::Vec;
use lockstep_routing::Unreachable;
pub use lockstep_routing::sizes::least_mtu;
use smoltcp::wire::IpProtocol;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Carried {
    Tcp,
    Udp,
    Icmp,
}

/// There is nothing for what members send in place of ARP.
pub fn carried(packet: &[u8]) -> Option<Carried> {
    match IpPacket::parse(packet)?.protocol {
        IpProtocol::Tcp => Some(Carried::Tcp),
        IpProtocol::Udp => Some(Carried::Udp),
        IpProtocol::Icmp | IpProtocol::Icmpv6 => Some(Carried::Icmp),
        _ => None,
    }
}

/// As netfilter's `reject` answers: a segment with a reset, and any other that its port is unreachable.
pub fn refusal(packet: &[u8]) -> Option<Vec<u8>> {
    let packet = IpPacket::parse(packet)?;
    if packet.protocol == IpProtocol::Tcp { tcp::reset(&packet) } else { error(Cause::ClosedPort, &packet) }
}

/// What tells a packet's sender of a link with this MTU.
pub fn too_big(packet: &[u8], mtu: u16) -> Option<Vec<u8>> {
    error(Cause::NoWay(Unreachable::TooBig(mtu)), &IpPacket::parse(packet)?)
}

/// It comes from the packet's destination. If that is a broadcast or a multicast, no stack takes it in.
fn error(cause: Cause, packet: &IpPacket) -> Option<Vec<u8>> {
    icmp::error(packet.to, cause, packet)
}
