//! Echoes and "port unreachable". Both versions of ICMP lay these out alike, with different numbers.

use crate::{
    Datagram, Error, Protocol, SocketId, Stack,
    address::Route,
    wire::{self, IpPacket},
};
use alloc::vec::Vec;
use core::net::IpAddr;
use smoltcp::wire::{Icmpv4Packet, Icmpv6Packet, IpProtocol};

const HEADER_BYTES: usize = 8;
/// As much of a refused datagram's data as Linux sends back over IPv4.
const QUOTED_BYTES: usize = 520;

/// The type and code of each message.
struct Numbers {
    echo_request: [u8; 2],
    echo_reply: [u8; 2],
    port_unreachable: [u8; 2],
}

fn numbers(address: IpAddr) -> Numbers {
    match address {
        IpAddr::V4(_) => Numbers { echo_request: [8, 0], echo_reply: [0, 0], port_unreachable: [3, 3] },
        IpAddr::V6(_) => Numbers { echo_request: [128, 0], echo_reply: [129, 0], port_unreachable: [1, 4] },
    }
}

/// Programs see these messages whole, so they do get a checksum.
fn build(from: IpAddr, to: IpAddr, header: [u8; HEADER_BYTES], body: &[u8]) -> Vec<u8> {
    let protocol = if to.is_ipv4() { IpProtocol::Icmp } else { IpProtocol::Icmpv6 };
    wire::ip(from, to, protocol, HEADER_BYTES + body.len(), |message| {
        message[..HEADER_BYTES].copy_from_slice(&header);
        message[HEADER_BYTES..].copy_from_slice(body);
        match (from, to) {
            (IpAddr::V6(from), IpAddr::V6(to)) => Icmpv6Packet::new_unchecked(message).fill_checksum(&from, &to),
            _ => Icmpv4Packet::new_unchecked(message).fill_checksum(),
        }
    })
}

/// A program's message. A ping socket sends only echo requests, under its own `identifier`.
pub fn from_program(from: IpAddr, to: IpAddr, identifier: Option<u16>, message: &[u8]) -> Result<Vec<u8>, Error> {
    let (&(mut header), body) = message.split_first_chunk::<HEADER_BYTES>().ok_or(Error::Invalid)?;
    if let Some(identifier) = identifier {
        if header[..2] != numbers(to).echo_request {
            return Err(Error::Invalid);
        }
        header[4..6].copy_from_slice(&identifier.to_be_bytes());
    }
    Ok(build(from, to, header, body))
}

/// The answer to a UDP datagram that nothing receives. It quotes the start of the datagram.
pub fn port_unreachable(packet: &IpPacket) -> Vec<u8> {
    let [kind, code] = numbers(packet.to).port_unreachable;
    let quoted = packet
        .udp()
        .map(|(from, to, data)| wire::udp(from, to, &data[..data.len().min(QUOTED_BYTES)]))
        .unwrap_or_default();
    build(packet.to, packet.from, [kind, code, 0, 0, 0, 0, 0, 0], &quoted)
}

impl Stack {
    /// Keeps from a raw socket the types of message whose bits are set.
    pub fn set_icmp_filter(&mut self, id: SocketId, bits: &[u8]) -> Result<(), Error> {
        self.mailbox(id)?.icmp_filter = core::array::from_fn(|index| bits.get(index).copied().unwrap_or(0));
        Ok(())
    }

    pub(crate) fn receive_icmp(&mut self, now_ns: u64, packet: &IpPacket, back: Route) {
        let Some((&(mut header), body)) = packet.payload.split_first_chunk::<HEADER_BYTES>() else { return };
        // A raw socket gets the IP header too, but only of IPv4.
        self.post_to_all(
            now_ns,
            Protocol::RawIcmp,
            0,
            packet,
            if packet.to.is_ipv4() { packet.whole } else { packet.payload },
        );
        let numbers = numbers(packet.to);
        if header[..2] == numbers.echo_request {
            header[..2].copy_from_slice(&numbers.echo_reply);
            self.link.send(back, build(packet.to, packet.from, header, body));
        } else if header[..2] == numbers.echo_reply {
            self.post_to_all(
                now_ns,
                Protocol::Ping,
                u16::from_be_bytes([header[4], header[5]]),
                packet,
                packet.payload,
            );
        } else if header[..2] == numbers.port_unreachable {
            self.report_refusal(now_ns, packet, body);
        }
    }

    fn post_to_all(&mut self, now_ns: u64, protocol: Protocol, port: u16, packet: &IpPacket, data: &[u8]) {
        let receivers = self.users(protocol, port).filter(|&id| {
            let socket = &self.sockets[id];
            socket.covers(packet.to) && socket.local.is_ipv4() == packet.to.is_ipv4()
        });
        for id in receivers.collect::<Vec<_>>() {
            let kind = usize::from(packet.payload[0]);
            if self.mailbox(id).is_ok_and(|mailbox| mailbox.icmp_filter[kind / 8] & 1 << (kind % 8) == 0) {
                self.post(id, Datagram::new(now_ns, (packet.from, 0).into(), packet, data));
            }
        }
    }

    fn report_refusal(&mut self, now_ns: u64, packet: &IpPacket, quoted: &[u8]) -> Option<()> {
        let (local, remote, data) = IpPacket::parse(quoted)?.udp()?;
        let id = self.best_match(self.udp_receivers(remote, local.port()), remote, local.ip())?;
        self.post_refusal(id, Datagram::new(now_ns, remote, packet, data));
        Some(())
    }
}
