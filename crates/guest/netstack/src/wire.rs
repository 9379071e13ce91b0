//! Packets as bytes. Checksums are not computed, since nothing between members damages a packet.

use alloc::{vec, vec::Vec};
use core::net::{IpAddr, SocketAddr};
use smoltcp::{
    phy::ChecksumCapabilities,
    wire::{IpProtocol, IpRepr, IpVersion, Ipv4Packet, Ipv6Packet, TcpPacket, TcpRepr, UDP_HEADER_LEN, UdpPacket},
};

/// The fields of an IP header that a program can set and read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks {
    pub hop_limit: u8,
    pub traffic_class: u8,
}

impl Default for Marks {
    fn default() -> Self {
        Self { hop_limit: 64, traffic_class: 0 }
    }
}

impl Marks {
    /// Reads a packet that has been parsed.
    pub(crate) fn of(packet: &IpPacket) -> Self {
        if packet.to.is_ipv4() {
            let ip = Ipv4Packet::new_unchecked(packet.whole);
            Self { hop_limit: ip.hop_limit(), traffic_class: ip.dscp() << 2 | ip.ecn() }
        } else {
            let ip = Ipv6Packet::new_unchecked(packet.whole);
            Self { hop_limit: ip.hop_limit(), traffic_class: ip.traffic_class() }
        }
    }

    pub(crate) fn apply(self, to: IpAddr, packet: &mut [u8]) {
        if to.is_ipv4() {
            let mut ip = Ipv4Packet::new_unchecked(packet);
            ip.set_hop_limit(self.hop_limit);
            ip.set_dscp(self.traffic_class >> 2);
            ip.set_ecn(self.traffic_class & 3);
        } else {
            let mut ip = Ipv6Packet::new_unchecked(packet);
            ip.set_hop_limit(self.hop_limit);
            ip.set_traffic_class(self.traffic_class);
        }
    }
}

/// What an IP header says, and what follows it.
#[derive(Clone, Copy)]
pub struct IpPacket<'a> {
    pub from: IpAddr,
    pub to: IpAddr,
    pub protocol: IpProtocol,
    pub payload: &'a [u8],
    pub whole: &'a [u8],
}

impl<'a> IpPacket<'a> {
    pub fn parse(whole: &'a [u8]) -> Option<Self> {
        let (from, to, protocol, payload) = match IpVersion::of_packet(whole.get(..1)?).ok()? {
            IpVersion::Ipv4 => {
                let ip = Ipv4Packet::new_checked(whole).ok()?;
                (ip.src_addr().into(), ip.dst_addr().into(), ip.next_header(), ip.payload())
            }
            IpVersion::Ipv6 => {
                let ip = Ipv6Packet::new_checked(whole).ok()?;
                (ip.src_addr().into(), ip.dst_addr().into(), ip.next_header(), ip.payload())
            }
        };
        Some(Self { from, to, protocol, payload, whole })
    }

    pub fn tcp(&self) -> Option<TcpRepr<'a>> {
        let packet = TcpPacket::new_checked(self.payload).ok()?;
        TcpRepr::parse(&packet, &self.from.into(), &self.to.into(), &ChecksumCapabilities::ignored()).ok()
    }

    /// The era of a TCP packet that has been parsed.
    pub fn tcp_era(&self) -> u16 {
        if self.to.is_ipv4() {
            Ipv4Packet::new_unchecked(self.whole).ident()
        } else {
            Ipv6Packet::new_unchecked(self.whole).flow_label() as u16
        }
    }

    /// A UDP datagram's sender, receiver and data.
    pub fn udp(&self) -> Option<(SocketAddr, SocketAddr, &'a [u8])> {
        let udp = UdpPacket::new_checked(self.payload).ok()?;
        Some(((self.from, udp.src_port()).into(), (self.to, udp.dst_port()).into(), udp.payload()))
    }
}

/// Builds a packet between two addresses of one family. `fill` writes its payload.
pub fn ip(from: IpAddr, to: IpAddr, protocol: IpProtocol, len: usize, fill: impl FnOnce(&mut [u8])) -> Vec<u8> {
    let header = IpRepr::new(from.into(), to.into(), protocol, len, Marks::default().hop_limit);
    let mut packet = vec![0; header.buffer_len()];
    header.emit(&mut packet[..], &ChecksumCapabilities::ignored());
    fill(&mut packet[header.header_len()..]);
    packet
}

/// A TCP packet, whose data stands for segments of this size. `era` says how often its timestamp has wrapped.
pub fn batch(from: IpAddr, to: IpAddr, segment: &TcpRepr, segment_bytes: usize, era: u16) -> Vec<u8> {
    let mut bytes = ip(from, to, IpProtocol::Tcp, segment.buffer_len(), |payload| {
        let mut packet = TcpPacket::new_unchecked(payload);
        segment.emit(&mut packet, &from.into(), &to.into(), &ChecksumCapabilities::ignored());
        packet.set_checksum(segment_bytes as u16);
    });
    if to.is_ipv4() {
        Ipv4Packet::new_unchecked(&mut bytes).set_ident(era);
    } else {
        Ipv6Packet::new_unchecked(&mut bytes).set_flow_label(era.into());
    }
    bytes
}

/// The caller has checked that `data` fits.
pub fn udp(from: SocketAddr, to: SocketAddr, data: &[u8]) -> Vec<u8> {
    let len = UDP_HEADER_LEN + data.len();
    ip(from.ip(), to.ip(), IpProtocol::Udp, len, |payload| {
        let mut udp = UdpPacket::new_unchecked(payload);
        udp.set_src_port(from.port());
        udp.set_dst_port(to.port());
        udp.set_len(len as u16);
        udp.payload_mut().copy_from_slice(data);
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_era_and_the_marks_leave_each_other_alone() {
        let marks = Marks { hop_limit: 9, traffic_class: 0xab };
        for address in ["127.0.0.1", "::1"].map(|text| text.parse().unwrap()) {
            let bare = ip(address, address, IpProtocol::Tcp, 20, |tcp| (tcp[1], tcp[3], tcp[12]) = (1, 2, 5 << 4));
            let mut bytes = batch(address, address, &IpPacket::parse(&bare).unwrap().tcp().unwrap(), 0, 0xfedc);
            marks.apply(address, &mut bytes);
            let packet = IpPacket::parse(&bytes).unwrap();
            assert_eq!((packet.tcp_era(), Marks::of(&packet)), (0xfedc, marks));
        }
    }
}
