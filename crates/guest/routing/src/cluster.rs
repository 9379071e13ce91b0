//! The cluster's own addresses, and the network that a member boots with.

use crate::{Address, ETHERNET, IpNet, Kind, LOOPBACK, Link, Namespace, Route};
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

const NETWORK_V4: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const PREFIX_V4: u8 = 16;
const NETWORK_V6: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0);
const PREFIX_V6: u8 = 64;
/// The default routes lead nowhere. They exist since programs use them to find their own address.
pub(crate) const GATEWAYS: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(10, 0, 255, 254)), IpAddr::V6(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0xfffe))];
/// The stack itself answers DNS queries to this address, unless a program has bound it.
pub const NAME_SERVER: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 53);
/// Proxies in Compose projects are set up to ask this one.
pub const DOCKERS_NAME_SERVER: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 11);

/// The IPv4 address of the member with this index.
pub fn member_v4(index: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(NETWORK_V4.to_bits() + u32::from(index) + 1)
}

/// The IPv6 address of the member with this index.
pub fn member_v6(index: u16) -> Ipv6Addr {
    Ipv6Addr::from_bits(NETWORK_V6.to_bits() + u128::from(index) + 1)
}

/// The index that a member with this address would have.
pub(crate) fn member_at(address: IpAddr) -> Option<u16> {
    let number = match address {
        IpAddr::V4(address) => address.to_bits().wrapping_sub(NETWORK_V4.to_bits()).into(),
        IpAddr::V6(address) => address.to_bits().wrapping_sub(NETWORK_V6.to_bits()),
    };
    number.wrapping_sub(1).try_into().ok()
}

/// Each member's IPv4 addresses, with the lengths of their prefixes.
pub type Given = Vec<Vec<(Ipv4Addr, u8)>>;

pub(crate) fn usual(member: u16) -> (Ipv4Addr, u8) {
    (member_v4(member), PREFIX_V4)
}

pub(crate) fn initial_namespace(member: u16, own: &[(Ipv4Addr, u8)]) -> Namespace {
    let (mut namespace, [a, b, c, d]) = (Namespace::new(), member_v4(member).octets());
    namespace.insert_link(Link::new(ETHERNET, b"eth0", Kind::Cluster, [2, 0, a, b, c, d]));
    for net in own.iter().map(|&(address, prefix)| IpNet::new_assert(address.into(), prefix)) {
        let v4 = Address::new(ETHERNET, net);
        namespace.addresses.push(Address { broadcast: Some(net.broadcast()), is_fixed: true, ..v4 });
    }
    let v6 = Address::new(ETHERNET, IpNet::new_assert(member_v6(member).into(), PREFIX_V6));
    namespace.addresses.push(Address { is_fixed: true, ..v6 });
    namespace.set_up(LOOPBACK, true);
    namespace.set_up(ETHERNET, true);
    for gateway in GATEWAYS {
        let default =
            Route { gateway: Some(gateway), link: ETHERNET, ..Route::new(IpNet::new_assert(gateway, 0).trunc()) };
        namespace.insert_route(default, false);
    }
    namespace
}
