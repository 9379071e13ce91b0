//! A packet on its way, and the fields that tracking reads and NAT rewrites.
//!
//! Guests send no fragments and no IPv6 extension headers. Only ICMP has a checksum to keep right.

use crate::conntrack::{Side, Tracking, Tuple};
use alloc::{borrow::Cow, vec::Vec};
use core::net::IpAddr;
use smoltcp::wire::{Icmpv4Packet, Icmpv6Packet};

pub(crate) const ICMP: u8 = 1;
pub(crate) const TCP: u8 = 6;
pub(crate) const UDP: u8 = 17;
pub(crate) const ICMPV6: u8 = 58;
const ICMP_HEADER_BYTES: usize = 8;

/// What goes with a packet inside one namespace.
#[derive(Clone, Default)]
pub struct Context {
    pub mark: u32,
    /// The user and the group of the socket that sent it.
    pub owner: Option<[u32; 2]>,
    pub(crate) tracking: Tracking,
}

impl Context {
    /// That of an error which answers this packet. NAT gives it the addresses that the sender knows.
    pub fn of_answer(&self) -> Self {
        Self { tracking: self.tracking.of_answer(), ..Self::default() }
    }
}

/// Its bytes are copied only if they change.
#[derive(Clone)]
pub struct Packet<'a> {
    bytes: Cow<'a, [u8]>,
    layout: Layout,
    pub context: Context,
}

/// Where an IP header's fields are.
#[derive(Clone, Copy)]
struct Layout {
    is_v6: bool,
    header_bytes: usize,
}

impl Layout {
    fn of(bytes: &[u8]) -> Option<Self> {
        let layout = match *bytes.first()? {
            first @ 0x45..=0x4f => Self { is_v6: false, header_bytes: usize::from(first & 15) * 4 },
            0x60..=0x6f => Self { is_v6: true, header_bytes: 40 },
            _ => return None,
        };
        (bytes.len() >= layout.header_bytes).then_some(layout)
    }

    fn address_at(self, side: Side) -> usize {
        (if self.is_v6 { [8, 24] } else { [12, 16] })[side as usize]
    }

    fn address(self, bytes: &[u8], side: Side) -> IpAddr {
        read_address(self.is_v6, &bytes[self.address_at(side)..])
    }

    fn protocol(self, bytes: &[u8]) -> u8 {
        bytes[if self.is_v6 { 6 } else { 9 }]
    }

    fn is_icmp(self, bytes: &[u8]) -> bool {
        self.protocol(bytes) == if self.is_v6 { ICMPV6 } else { ICMP }
    }

    fn tuple(self, bytes: &[u8]) -> Option<Tuple> {
        let word = |at| Some(u16::from_be_bytes(*bytes.get(self.header_bytes + at..)?.first_chunk()?));
        let ports = match self.protocol(bytes) {
            TCP | UDP => [word(0)?, word(2)?],
            _ if self.is_icmp(bytes) => [word(4)?, word(0)?],
            _ => return None,
        };
        let addresses = [Side::Source, Side::Destination].map(|side| self.address(bytes, side));
        Some(Tuple { ports, addresses, protocol: self.protocol(bytes) })
    }

    fn set_address(self, bytes: &mut [u8], side: Side, address: IpAddr) {
        with_octets(address, |octets| bytes[self.address_at(side)..][..octets.len()].copy_from_slice(octets));
    }

    /// Gives one end of a packet, whose tuple can be read, the address and port that it has in `target`.
    fn set_end(self, bytes: &mut [u8], side: Side, target: &Tuple) {
        self.set_address(bytes, side, target.addresses[side as usize]);
        let (at, port) =
            if self.is_icmp(bytes) { (4, target.ports[0]) } else { (2 * side as usize, target.ports[side as usize]) };
        bytes[self.header_bytes + at..][..2].copy_from_slice(&port.to_be_bytes());
    }
}

/// The address at the start of some bytes, which the caller knows to be enough.
pub(crate) fn read_address(is_v6: bool, bytes: &[u8]) -> IpAddr {
    let address = if is_v6 {
        bytes.first_chunk::<16>().map(|&it| it.into())
    } else {
        bytes.first_chunk::<4>().map(|&it| it.into())
    };
    address.expect("the caller has checked the length")
}

pub(crate) fn with_octets<T>(address: IpAddr, take: impl FnOnce(&[u8]) -> T) -> T {
    match address {
        IpAddr::V4(address) => take(&address.octets()),
        IpAddr::V6(address) => take(&address.octets()),
    }
}

impl<'a> Packet<'a> {
    /// Gives nothing unless it has a whole IP header.
    pub fn new(bytes: impl Into<Cow<'a, [u8]>>) -> Option<Self> {
        let bytes = bytes.into();
        Some(Self { layout: Layout::of(&bytes)?, bytes, context: Context::default() })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes.into_owned()
    }

    pub fn from(&self) -> IpAddr {
        self.address(Side::Source)
    }

    pub fn to(&self) -> IpAddr {
        self.address(Side::Destination)
    }

    pub(crate) fn address(&self, side: Side) -> IpAddr {
        self.layout.address(&self.bytes, side)
    }

    pub(crate) fn is_in_addresses(&self, offsets: core::ops::Range<usize>) -> bool {
        let [from, to] = [Side::Source, Side::Destination].map(|side| self.layout.address_at(side));
        from <= offsets.start && offsets.end <= to + (to - from)
    }

    pub fn protocol(&self) -> u8 {
        self.layout.protocol(&self.bytes)
    }

    /// What follows the IP header.
    pub fn payload(&self) -> &[u8] {
        &self.bytes[self.layout.header_bytes..]
    }

    /// Takes one from its hop limit, unless that is its last.
    pub fn spend_hop(&mut self) -> bool {
        let at = if self.layout.is_v6 { 7 } else { 8 };
        let has_more = self.bytes[at] > 1;
        if has_more {
            self.bytes.to_mut()[at] -= 1;
        }
        has_more
    }

    pub(crate) fn tuple(&self) -> Option<Tuple> {
        self.layout.tuple(&self.bytes)
    }

    /// The packet that it quotes, if it is an ICMP error.
    fn quoted(&self) -> Option<&[u8]> {
        let is_error = matches!((self.layout.is_v6, self.payload().first()?), (false, 3..=5 | 11 | 12) | (true, ..128));
        self.payload().get(ICMP_HEADER_BYTES..).filter(|_| is_error && self.layout.is_icmp(&self.bytes))
    }

    pub(crate) fn quoted_tuple(&self) -> Option<Tuple> {
        let quoted = self.quoted()?;
        Layout::of(quoted).filter(|layout| layout.is_v6 == self.layout.is_v6)?.tuple(quoted)
    }

    /// Makes one end look like that of the answers to `opposite`. An error also gets that in the packet that it quotes.
    pub(crate) fn translate(&mut self, side: Side, opposite: &Tuple) {
        let (layout, target) = (self.layout, opposite.inverse());
        if let Some(inner) = self.quoted_tuple().and(self.quoted()).and_then(Layout::of) {
            let bytes = self.bytes.to_mut();
            inner.set_end(&mut bytes[layout.header_bytes + ICMP_HEADER_BYTES..], side.other(), opposite);
            layout.set_address(bytes, side, target.addresses[side as usize]);
        } else if self.tuple().is_some() {
            layout.set_end(self.bytes.to_mut(), side, &target);
        }
        if layout.is_icmp(&self.bytes) && self.payload().len() >= ICMP_HEADER_BYTES {
            let ends = (self.from(), self.to());
            let message = &mut self.bytes.to_mut()[layout.header_bytes..];
            match ends {
                (IpAddr::V6(from), IpAddr::V6(to)) => Icmpv6Packet::new_unchecked(message).fill_checksum(&from, &to),
                _ => Icmpv4Packet::new_unchecked(message).fill_checksum(),
            }
        }
    }
}
