//! The cluster's addresses, and the route to each.

use crate::Error;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

pub const NETWORK_V4: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
pub const PREFIX_V4: u8 = 16;
pub const BROADCAST_V4: Ipv4Addr = Ipv4Addr::new(10, 0, 255, 255);
pub const NETWORK_V6: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0);
pub const PREFIX_V6: u8 = 64;
/// The default routes lead nowhere. They exist since programs use them to find their own address.
pub const GATEWAY_V4: Ipv4Addr = Ipv4Addr::new(10, 0, 255, 254);
pub const GATEWAY_V6: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0xfffe);
/// The stack itself answers DNS queries to this address, unless a program has bound it.
pub const NAME_SERVER: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);

/// The IPv4 address of the member with this index.
pub fn member_v4(index: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(NETWORK_V4.to_bits() + u32::from(index) + 1)
}

/// The IPv6 address of the member with this index.
pub fn member_v6(index: u16) -> Ipv6Addr {
    Ipv6Addr::from_bits(NETWORK_V6.to_bits() + u128::from(index) + 1)
}

/// Where a packet goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Local,
    Member(u16),
    /// A broadcast or a multicast.
    Everyone,
}

/// A member's place in its cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Host {
    pub index: u16,
    pub members: u16,
}

impl Host {
    pub fn route(self, to: IpAddr) -> Result<Route, Error> {
        let (number, subnet_size) = match to {
            _ if to.is_loopback() => return Ok(Route::Local),
            _ if to.is_multicast() || is_broadcast(to) => return Ok(Route::Everyone),
            IpAddr::V4(to) => (to.to_bits().wrapping_sub(NETWORK_V4.to_bits()).into(), 1 << (32 - PREFIX_V4)),
            IpAddr::V6(to) => (to.to_bits().wrapping_sub(NETWORK_V6.to_bits()), 1 << (128 - PREFIX_V6)),
        };
        match u16::try_from(number.wrapping_sub(1)) {
            Ok(index) if index == self.index => Ok(Route::Local),
            Ok(index) if index < self.members => Ok(Route::Member(index)),
            _ if number < subnet_size => Err(Error::HostUnreachable),
            _ => Err(Error::NetworkUnreachable),
        }
    }

    /// The address that an unbound socket sends from.
    pub fn source_for(self, to: IpAddr) -> IpAddr {
        match to {
            IpAddr::V4(to) if to.is_loopback() => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(to) if to.is_loopback() => Ipv6Addr::LOCALHOST.into(),
            IpAddr::V4(_) => member_v4(self.index).into(),
            IpAddr::V6(_) => member_v6(self.index).into(),
        }
    }
}

pub(crate) fn is_broadcast(address: IpAddr) -> bool {
    address == Ipv4Addr::BROADCAST || address == BROADCAST_V4
}
