//! What a rule can load into a register.

use super::{Family, Run};
use crate::{
    AddressKind, Hook, LOOPBACK, MILLISECOND,
    conntrack::{Part, Side, Tracking},
    packet::with_octets,
};
use alloc::vec::Vec;
use core::cell::Cell;

const LINK_NAME_BYTES: usize = 16;

/// Numbers are in the machine's byte order, unless they are taken from a packet. A link goes by the [`Side`] that it is on.
pub enum Source {
    Constant(Vec<u8>),
    /// Bytes of the packet, counted from its start or from the end of its IP header.
    Bytes {
        skips_header: bool,
        offset: usize,
        len: usize,
    },
    Address(Side),
    Length,
    EtherType,
    Family,
    Protocol,
    Mark,
    /// Its socket's user, or with `true` the group. It fails for a packet that has no socket.
    Owner(bool),
    /// The same as iptables compares it: whether there is a socket, and then the id with its high byte first.
    OrderedOwner(bool),
    Link(Side),
    LinkName(Side),
    LinkKind(Side),
    /// A number below the modulus, plus an offset. It is drawn at random unless it keeps the last one.
    Number {
        modulus: u32,
        offset: u32,
        last: Option<Cell<u32>>,
    },
    /// The kind of one of the packet's addresses, on one of its links or on any.
    AddressKind {
        of: Side,
        on: Option<Side>,
    },
    /// The link that leads to one of the packet's addresses. It may have to be one of the packet's own.
    Route {
        to: Side,
        through: Option<Side>,
        as_name: bool,
        as_flag: bool,
    },
    Tracked(Tracked),
}

/// What tracking knows. An index of 1 means the reply's tuple.
#[derive(Clone, Copy)]
pub enum Tracked {
    /// A bit for each state. iptables has other bits for `untracked`, and two for NAT.
    State {
        for_iptables: bool,
    },
    Direction,
    Status,
    Mark,
    Expiration,
    Id,
    Family,
    Protocol,
    Address(usize, Side, Family),
    Port(usize, Side),
}

impl Source {
    /// The most that it writes.
    pub fn len(&self) -> usize {
        match self {
            Self::Constant(bytes) => bytes.len(),
            Self::Bytes { len, .. } => *len,
            Self::LinkName(_) | Self::Route { as_name: true, .. } => LINK_NAME_BYTES,
            Self::Address(_) | Self::Tracked(Tracked::Address(.., Family::V6 | Family::Both)) => 16,
            Self::OrderedOwner(_) => 8,
            _ => 4,
        }
    }
}

impl Tracking {
    pub(super) fn state_bits(&self, for_iptables: bool) -> u32 {
        match self {
            Self::None => 1,
            Self::Untracked => 1 << if for_iptables { 8 } else { 6 },
            Self::Part(Part { state, connection, .. }) => {
                let translated =
                    connection.borrow().status & (Side::Source.translated() | Side::Destination.translated());
                2 << *state as u32 | if for_iptables { translated << 2 } else { 0 }
            }
        }
    }
}

/// Fills whole registers, of four bytes each.
fn put(to: &mut [u8], bytes: &[u8]) {
    to[..bytes.len().next_multiple_of(4)].fill(0);
    to[..bytes.len()].copy_from_slice(bytes);
}

impl Run<'_, '_> {
    fn link(&self, side: Side) -> u32 {
        if side == Side::Source { self.visit.in_link } else { self.visit.out_link }
    }

    pub(super) fn family(&self) -> Family {
        if self.packet.to().is_ipv4() { Family::V4 } else { Family::V6 }
    }

    fn put_name(&self, to: &mut [u8], link: u32) {
        to[..LINK_NAME_BYTES].fill(0);
        put(to, self.visit.routes.describe_link(link).map_or(&[], |(name, _)| name));
    }

    pub(super) fn load(&mut self, source: &Source, to: &mut [u8]) -> Option<()> {
        let (packet, routes) = (&*self.packet, self.visit.routes);
        match *source {
            Source::Constant(ref bytes) => put(to, bytes),
            Source::Bytes { skips_header, offset, len } => {
                put(to, if skips_header { packet.payload() } else { packet.bytes() }.get(offset..offset + len)?)
            }
            Source::Address(side) => with_octets(packet.address(side), |octets| put(to, octets)),
            Source::Length => put(to, &(packet.bytes().len() as u32).to_ne_bytes()),
            Source::EtherType => put(to, if self.family() == Family::V4 { &[8, 0] } else { &[0x86, 0xdd] }),
            Source::Family => put(to, &[self.family() as u8]),
            Source::Protocol => put(to, &[packet.protocol()]),
            Source::Mark => put(to, &packet.context.mark.to_ne_bytes()),
            Source::Owner(is_group) => put(to, &packet.context.owner?[usize::from(is_group)].to_ne_bytes()),
            Source::OrderedOwner(is_group) => {
                let ordered = packet.context.owner.map_or(0, |ids| 1 << 32 | u64::from(ids[usize::from(is_group)]));
                put(to, &ordered.to_be_bytes());
            }
            Source::Link(side) => put(to, &self.link(side).to_ne_bytes()),
            Source::LinkName(side) => self.put_name(to, self.link(side)),
            Source::LinkKind(side) => {
                // For `iiftype`, Linux asks the link that has the packet, which at the last hook is the one that it leaves by.
                let side = if self.visit.hook == Hook::Postrouting { Side::Destination } else { side };
                put(to, &routes.describe_link(self.link(side))?.1.to_ne_bytes())
            }
            Source::Number { modulus, offset, ref last } => {
                let number = last.as_ref().map_or_else(|| self.random.u32(..modulus), |it| it.get().wrapping_add(1));
                last.iter().for_each(|last| last.set(number % modulus));
                put(to, &(number % modulus).wrapping_add(offset).to_ne_bytes());
            }
            Source::AddressKind { of, on } => {
                let link = on.map(|side| self.link(side)).filter(|&link| link != 0);
                put(to, &(routes.kind_of(packet.address(of), link) as u32).to_ne_bytes());
            }
            Source::Route { to: end, through, as_name, as_flag } => {
                let (address, wanted) = (packet.address(end), through.map(|side| self.link(side)));
                let found = routes.link_toward(address).filter(|&link| match wanted {
                    Some(wanted) => link == wanted,
                    None => routes.kind_of(address, None) != AddressKind::Local,
                });
                // Linux looks up nothing for what came by `lo`.
                let found = if self.visit.in_link == LOOPBACK { Some(LOOPBACK) } else { found };
                match (as_flag, as_name) {
                    (true, _) => put(to, &[found.is_some().into()]),
                    (false, true) => self.put_name(to, found.unwrap_or(0)),
                    (false, false) => put(to, &found.unwrap_or(0).to_ne_bytes()),
                }
            }
            Source::Tracked(what) => self.load_tracked(what, to)?,
        }
        Some(())
    }

    fn load_tracked(&self, what: Tracked, to: &mut [u8]) -> Option<()> {
        let tracking = &self.packet.context.tracking;
        let known = tracking.part().map(|part| part.connection.borrow());
        match what {
            Tracked::State { for_iptables } => put(to, &tracking.state_bits(for_iptables).to_ne_bytes()),
            Tracked::Direction => put(to, &[tracking.part()?.is_reply.into()]),
            Tracked::Status => put(to, &known?.status.to_ne_bytes()),
            Tracked::Mark => put(to, &known?.mark.to_ne_bytes()),
            Tracked::Expiration => {
                put(to, &((known?.expires_ns.saturating_sub(self.visit.now_ns) / MILLISECOND) as u32).to_ne_bytes())
            }
            Tracked::Id => put(to, &known?.id.to_be_bytes()),
            Tracked::Family => put(to, &[known.and(Some(self.family() as u8))?]),
            Tracked::Protocol => put(to, &[known?.tuples[0].protocol]),
            Tracked::Address(tuple, side, family) => {
                let known = known.filter(|_| [Family::Both, self.family()].contains(&family))?;
                with_octets(known.tuples[tuple].addresses[side as usize], |octets| put(to, octets));
            }
            Tracked::Port(tuple, side) => put(to, &known?.tuples[tuple].ports[side as usize].to_be_bytes()),
        }
        Some(())
    }
}
