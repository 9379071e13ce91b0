//! The address at which other agents reach this one.

use lockstep_api::{ErrorKind, Result, link::address_towards};
use lockstep_client::Client;
use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags};
use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr},
};

/// This machine's address on the way to the first controller that has a route. A dead one may have lost its name too.
pub fn own_address(client: &Client) -> Result<IpAddr> {
    own_address_among(client, |_| true)
}

/// The same for a listener on an unspecified address. That of IPv4 takes no other family, which may be all that controllers have.
pub fn address_for(listening: IpAddr, client: &Client) -> Result<IpAddr> {
    let own = own_address(client)?;
    if listening.is_ipv6() || own.is_ipv4() {
        return Ok(own);
    }
    let same_way = own_address_among(client, IpAddr::is_ipv4).ok();
    let outward = || outward_address(IpAddr::is_ipv4).filter(|_| !own.is_loopback());
    Ok(same_way.or_else(outward).unwrap_or(Ipv4Addr::LOCALHOST.into()))
}

fn own_address_among(client: &Client, is_usable: fn(&IpAddr) -> bool) -> Result<IpAddr> {
    let (mut loopback, mut failure) = (None, String::new());
    for server in client.servers() {
        match server.socket_addrs(|| None).and_then(|all| {
            address_towards(all.into_iter().find(|it| is_usable(&it.ip())).ok_or(io::ErrorKind::NotFound)?)
        }) {
            // Only a controller that other machines can reach speaks TLS, and their agents must reach this one too.
            Ok(address) if address.is_loopback() && server.scheme() == "https" => loopback = Some(address),
            Ok(address) => return Ok(address),
            Err(error) => failure = format!("no route to {server}: {error}"),
        }
    }
    loopback.map(|own| outward_address(is_usable).unwrap_or(own)).ok_or_else(|| ErrorKind::Unavailable.because(failure))
}

/// An address of the interface that has the default route, or else of the first that is connected.
fn outward_address(is_usable: fn(&IpAddr) -> bool) -> Option<IpAddr> {
    let routes = fs::read_to_string("/proc/net/route").unwrap_or_default();
    let default = routes.lines().find_map(|route| Some(route.split_once("\t00000000\t")?.0));
    let connected = getifaddrs().ok()?.filter(|interface| interface.flags.contains(InterfaceFlags::IFF_RUNNING));
    let addresses = connected.filter_map(|interface| {
        let address = interface.address?;
        let v6 = || address.as_sockaddr_in6().map(|it| it.ip()).filter(|it| !it.is_unicast_link_local());
        let address = address.as_sockaddr_in().map(|it| IpAddr::V4(it.ip())).or_else(|| v6().map(IpAddr::V6))?;
        (!address.is_loopback() && is_usable(&address)).then_some((default != Some(&interface.interface_name), address))
    });
    addresses.min_by_key(|(is_aside, address)| (*is_aside, address.is_ipv6())).map(|(_, address)| address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_of_ipv4_is_never_given_an_address_of_ipv6() {
        let client = Client::new("http://[::1]:1,http://127.0.0.1:1", "token").unwrap();
        assert_eq!(address_for(Ipv4Addr::UNSPECIFIED.into(), &client).unwrap(), Ipv4Addr::LOCALHOST);
    }
}
