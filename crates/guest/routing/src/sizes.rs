//! How narrow a link a packet can cross. A packet here may stand for many, as a batch of segments or as fragments.

use smoltcp::wire::{IPV4_HEADER_LEN, IPV6_HEADER_LEN, IpProtocol, IpVersion, Ipv4Packet, Ipv6Packet, TcpPacket};

/// With timestamps. Linux shortens a segment that carries other options.
const TCP_HEADER_BYTES: usize = 32;

/// Says that its sender has cut a datagram into fragments of this size. Over IPv4, routers may then cut those further.
/// Over IPv6, the size stands in place of the flow label.
pub fn mark_as_fragments(packet: &mut [u8], mtu: usize) {
    match IpVersion::of_packet(packet) {
        Ok(IpVersion::Ipv4) => Ipv4Packet::new_unchecked(packet).set_dont_frag(false),
        _ => Ipv6Packet::new_unchecked(packet).set_flow_label(mtu as u32),
    }
}

/// The size of the largest frame of a packet that no router may cut. There is none if routers may cut all.
pub fn least_mtu(packet: &[u8]) -> Option<usize> {
    let (header_bytes, protocol, payload, fragment_bytes) = match IpVersion::of_packet(packet.get(..1)?).ok()? {
        IpVersion::Ipv4 => {
            let ip = Ipv4Packet::new_checked(packet).ok().filter(Ipv4Packet::dont_frag)?;
            (IPV4_HEADER_LEN, ip.next_header(), ip.payload(), 0)
        }
        IpVersion::Ipv6 => {
            let ip = Ipv6Packet::new_checked(packet).ok()?;
            (IPV6_HEADER_LEN, ip.next_header(), ip.payload(), ip.flow_label() as usize)
        }
    };
    Some(match (protocol, fragment_bytes) {
        (IpProtocol::Tcp, _) => {
            let batch = TcpPacket::new_checked(payload).ok()?;
            header_bytes + TCP_HEADER_BYTES + batch.payload().len().min(batch.checksum().into())
        }
        (_, 0) => packet.len(),
        _ => fragment_bytes.min(packet.len()),
    })
}
