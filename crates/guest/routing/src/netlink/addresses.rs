//! Messages about addresses.

use super::Request;
use crate::{Address, ETHERNET, INITIAL, IpNet, Namespace, Refusal, Result, Topology, require};
use alloc::vec::Vec;
use linux_raw_sys::{errno::EINVAL, netlink::*};
use lockstep_netlink::{self as wire, Body};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const FOREVER: u32 = u32::MAX;
const MAX_LABEL_BYTES: usize = 15;

/// Linux's `ifaddrmsg`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Fixed {
    family: u8,
    prefix_len: u8,
    flags: u8,
    scope: u8,
    link: u32,
}

pub fn describe_all(namespace: &Namespace) -> Vec<Body> {
    let all = namespace.addresses();
    let describe = |(at, address): (usize, &Address)| {
        let &Address { link, net, broadcast, scope, is_routed, .. } = address;
        let (ip, prefix_len) = (net.addr(), net.prefix_len());
        let is_secondary = ip.is_ipv4() && all[..at].iter().any(|other| other.shares_network_with(address));
        let flags = IFA_F_PERMANENT
            | if is_secondary { IFA_F_SECONDARY } else { 0 }
            | if is_routed { 0 } else { IFA_F_NOPREFIXROUTE };
        let label = Some(namespace.label_of(address));
        Body::new(Fixed { family: wire::family_of(ip), prefix_len, flags: flags as u8, scope, link })
            .with_ip(IFA_ADDRESS as u32, ip)
            .with_ip(IFA_LOCAL as u32, Some(ip).filter(|ip| ip.is_ipv4()))
            .with_ip(IFA_BROADCAST as u32, broadcast)
            .with_text(IFA_LABEL as u32, label.filter(|_| ip.is_ipv4()))
            .with_number(IFA_FLAGS as u32, flags)
            .with(IFA_CACHEINFO as u32, [FOREVER, FOREVER, 0, 0].as_bytes())
    };
    all.iter().enumerate().map(describe).collect()
}

pub fn add(topology: &mut Topology, request: &Request) -> Result {
    let namespace = &topology[request.namespace];
    let (Fixed { family, prefix_len, flags, scope, link }, mut attributes) = wire::parse(request.body)?;
    let (local, peer) = (attributes.ip(IFA_LOCAL as u32, family)?, attributes.ip(IFA_ADDRESS as u32, family)?);
    let ip = local.or(peer).ok_or(Refusal::Errno(EINVAL))?;
    let plain = Address::new(link, IpNet::new(ip, prefix_len).or(Err(Refusal::Errno(EINVAL)))?);
    let flags = attributes.value(IFA_FLAGS as u32)?.unwrap_or(u32::from(flags));
    let label =
        attributes.text(IFA_LABEL as u32).filter(|&label| namespace.link(link).is_ok_and(|it| it.name != label));
    require(label.is_none_or(|label| label.len() <= MAX_LABEL_BYTES), EINVAL)?;
    let broadcast = attributes.ip(IFA_BROADCAST as u32, family)?.filter(|it| it.is_ipv4() && !it.is_unspecified());
    if peer.is_some_and(|peer| peer != ip) {
        return Err(Refusal::Unsupported("an address with a peer"));
    }
    if attributes.value(IFA_CACHEINFO as u32)?.is_some_and(|lifetimes: [u32; 2]| lifetimes != [FOREVER; 2]) {
        return Err(Refusal::Unsupported("an address that expires"));
    }
    if (request.namespace, link) == (INITIAL, ETHERNET) && topology.member_with(ip).is_some() && !namespace.owns(ip) {
        return Err(Refusal::Unsupported("taking another member's own address"));
    }
    attributes.finish("this setting of an address")?;
    let (scope, is_routed) = (if ip.is_ipv4() { scope } else { plain.scope }, flags & IFA_F_NOPREFIXROUTE == 0);
    let address = Address { broadcast, scope, label: label.map(Vec::from), is_routed, ..plain };
    topology[request.namespace].add_address(address, request.has(NLM_F_REPLACE) && !request.has(NLM_F_EXCL))
}

pub fn delete(namespace: &mut Namespace, request: &Request) -> Result {
    let (Fixed { family, prefix_len, link, .. }, mut attributes) = wire::parse(request.body)?;
    let (local, network) = (attributes.ip(IFA_LOCAL as u32, family)?, attributes.ip(IFA_ADDRESS as u32, family)?);
    namespace.delete_address(link, |Address { net, .. }| {
        wire::family_of(net.addr()) == family
            && local.or(network).is_none_or(|ip| ip == net.addr())
            && (network.is_none() || net.prefix_len() == prefix_len)
    })
}
