//! Echoes and errors. Both versions of ICMP lay these out alike, with different numbers.

use crate::{
    Datagram, Error, Protocol, Refused, SocketId, Stack,
    wire::{self, IpPacket},
};
use alloc::vec::Vec;
use core::net::IpAddr;
use lockstep_routing::{Reach, Rejection, Unreachable};
use smoltcp::wire::{Icmpv4Packet, Icmpv6Packet, IpProtocol};

const HEADER_BYTES: usize = 8;
/// As much of a refused datagram's data as Linux sends back over IPv4.
const QUOTED_BYTES: usize = 520;
/// The last byte of an error's header, which is otherwise unused, if the cause is a neighbour that is not there.
const NO_NEIGHBOUR: u8 = 1;

/// The type and code of each message.
struct Numbers {
    echo_request: [u8; 2],
    echo_reply: [u8; 2],
}

/// For IPv4 and for IPv6, the types of the two errors.
const UNREACHABLE: [u8; 2] = [3, 1];
const TIME_EXCEEDED: [u8; 2] = [11, 3];
/// For each, the type and code that tell of a narrow link.
const TOO_BIG: [[u8; 2]; 2] = [[3, 4], [2, 0]];

/// Why a packet went no further.
#[derive(Clone, Copy)]
pub enum Cause {
    ClosedPort,
    NoWay(Unreachable),
    Rejected(Rejection),
}

impl Cause {
    /// The type and code that say so.
    fn numbers(self, address: IpAddr) -> Option<[u8; 2]> {
        let (kinds, codes) = match self {
            Self::ClosedPort => (UNREACHABLE, [3, 4]),
            Self::NoWay(Unreachable::Network) => (UNREACHABLE, [0, 0]),
            Self::NoWay(Unreachable::Host | Unreachable::Neighbour) => (UNREACHABLE, [1, 3]),
            Self::NoWay(Unreachable::Prohibited) => (UNREACHABLE, [13, 1]),
            Self::NoWay(Unreachable::TooManyHops) => (TIME_EXCEEDED, [0, 0]),
            Self::NoWay(Unreachable::TooBig(_)) => return Some(TOO_BIG[usize::from(address.is_ipv6())]),
            Self::Rejected(Rejection::Unreachable(code)) => (UNREACHABLE, [code; 2]),
            Self::NoWay(Unreachable::Blackhole) | Self::Rejected(Rejection::Reset) => return None,
        };
        Some([kinds, codes].map(|versions| versions[usize::from(address.is_ipv6())]))
    }
}

/// The error that Linux makes of an ICMP message of this type and code.
fn error_of(address: IpAddr, message: &[u8]) -> Option<Error> {
    let (&[kind, code], version) = (message.first_chunk()?, usize::from(address.is_ipv6()));
    Some(match (version, code) {
        _ if kind == TIME_EXCEEDED[version] => Error::HostUnreachable,
        _ if [kind, code] == TOO_BIG[version] => Error::MessageTooLong,
        _ if kind != UNREACHABLE[version] => return None,
        (_, 0) | (0, 6 | 9 | 11) => Error::NetworkUnreachable,
        (0, 2) => Error::NoProtocol,
        (0, 3) | (1, 4) => Error::Refused,
        (1, 1 | 5 | 6) => Error::AccessDenied,
        _ => Error::HostUnreachable,
    })
}

/// Whether a message with this type and code is a refusal, which asking again will not change.
pub fn is_lasting(address: IpAddr, [kind, code]: [u8; 2]) -> bool {
    let version = usize::from(address.is_ipv6());
    [kind, code] == TOO_BIG[version]
        || kind == UNREACHABLE[version] && matches!((version, code), (0, 2 | 3 | 6..=10 | 13..) | (1, 1 | 4..))
}

fn numbers(address: IpAddr) -> Numbers {
    match address {
        IpAddr::V4(_) => Numbers { echo_request: [8, 0], echo_reply: [0, 0] },
        IpAddr::V6(_) => Numbers { echo_request: [128, 0], echo_reply: [129, 0] },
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

/// What `reporter` tells a packet's sender, which quotes the packet's start. An error is never answered with another.
pub fn error(reporter: IpAddr, cause: Cause, packet: &IpPacket) -> Option<Vec<u8>> {
    let IpPacket { from, to, protocol, payload, .. } = *packet;
    let [kind, code] = cause.numbers(to)?;
    let quoted = match protocol {
        IpProtocol::Udp => {
            packet.udp().map(|(from, to, data)| wire::udp(from, to, &data[..data.len().min(QUOTED_BYTES)]))?
        }
        IpProtocol::Icmp | IpProtocol::Icmpv6 if error_of(to, payload).is_some() => return None,
        _ => {
            let len = payload.len().min(QUOTED_BYTES);
            wire::ip(from, to, protocol, len, |start| start.copy_from_slice(&payload[..len]))
        }
    };
    let [high, low] = match cause {
        Cause::NoWay(Unreachable::Neighbour) => [0, NO_NEIGHBOUR],
        Cause::NoWay(Unreachable::TooBig(mtu)) => mtu.to_be_bytes(),
        _ => [0; 2],
    };
    Some(build(reporter, from, [kind, code, 0, 0, 0, 0, high, low], &quoted))
}

impl Stack {
    /// Keeps from a raw socket the types of message whose bits are set.
    pub fn set_icmp_filter(&mut self, id: SocketId, bits: &[u8]) -> Result<(), Error> {
        self.mailbox(id)?.icmp_filter = core::array::from_fn(|index| bits.get(index).copied().unwrap_or(0));
        Ok(())
    }

    pub(crate) fn receive_icmp(&mut self, now_ns: u64, packet: &IpPacket, back: Reach) {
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
        } else if let Some(error) = error_of(packet.to, &header) {
            self.report_error(now_ns, packet, error, body);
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

    fn report_error(&mut self, now_ns: u64, packet: &IpPacket, error: Error, quoted: &[u8]) -> Option<()> {
        let quoted = IpPacket::parse(quoted)?;
        let mtu = u16::from_be_bytes(*packet.payload.get(HEADER_BYTES - 2..)?.first_chunk()?);
        let mtu = (error == Error::MessageTooLong).then_some(mtu);
        mtu.inspect(|mtu| self.link.narrow_path(now_ns, quoted.to, *mtu));
        if quoted.protocol == IpProtocol::Tcp {
            let &[a, b, c, d] = quoted.payload.first_chunk()?;
            let (local, remote) = ((quoted.from, u16::from_be_bytes([a, b])), (quoted.to, u16::from_be_bytes([c, d])));
            let lacks_neighbour = packet.payload.get(HEADER_BYTES - 1) == Some(&NO_NEIGHBOUR);
            self.report_unreachable(now_ns, local.into(), remote.into(), error, lacks_neighbour);
            return Some(());
        }
        let (local, remote, data) = Some(quoted).filter(|quoted| quoted.protocol == IpProtocol::Udp)?.udp()?;
        let id = self.best_match(self.udp_receivers(remote, local.port()), remote, local.ip())?;
        let (datagram, cause) = (Datagram::new(now_ns, remote, packet, data), *packet.payload.first_chunk()?);
        self.post_refusal(id, Refused { datagram, error, mtu, reporter: packet.from, cause });
        Some(())
    }
}
