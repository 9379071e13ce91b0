//! Messages about links.

use super::Request;
use crate::{Change, Kind, LinkId, NamespaceId, Refusal, Result, Topology, require};
use alloc::vec::Vec;
use linux_raw_sys::{errno::*, net::AF_BRIDGE, netlink::*};
use lockstep_netlink::{self as wire, Attributes, Body};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const VETH_INFO_PEER: u32 = 1;
const MAX_ALIAS_BYTES: usize = 255;

/// Linux's `ifinfomsg`.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Fixed {
    family: u8,
    padding: u8,
    hardware_kind: u16,
    index: u32,
    flags: u32,
    flags_mask: u32,
}

/// How many counters Linux 6.1 has in `rtnl_link_stats64`, and in `rtnl_link_stats`. Those after the first four stay at zero.
const COUNTERS: [usize; 2] = [25, 24];

pub fn describe(topology: &Topology, id: LinkId) -> Body {
    let crate::Link { received, sent, .. } = topology.link(id);
    let mut counters = [0; COUNTERS[0]];
    counters[..4].copy_from_slice(&[received.packets, sent.packets, received.bytes, sent.bytes]);
    describe_settings(topology, id)
        .with(IFLA_STATS64 as u32, counters.as_bytes())
        .with(IFLA_STATS as u32, counters.map(|count| count as u32)[..COUNTERS[1]].as_bytes())
}

/// All that a subscriber hears of when it changes.
pub fn describe_settings(topology: &Topology, id: LinkId) -> Body {
    let link = topology.link(id);
    let peer = if let Kind::Veth(peer) = link.kind { Some(peer) } else { None };
    let port = link.master.map(|_| Body::default().with(IFLA_BRPORT_MODE as u32, &[link.is_hairpin.into()]).0);
    let details = link.kind_name().map(|kind| {
        let of_kind = Body::default().with_text(IFLA_INFO_KIND as u32, Some(kind.as_bytes()));
        let of_port = of_kind.with_text(IFLA_INFO_SLAVE_KIND as u32, link.master.and(Some(b"bridge")));
        of_port.with_optional(IFLA_INFO_SLAVE_DATA as u32, port).0
    });
    Body::new(Fixed {
        hardware_kind: link.hardware_kind(),
        index: link.index,
        flags: topology.flags(id),
        ..Fixed::default()
    })
    .with_text(IFLA_IFNAME as u32, Some(&link.name))
    .with_number(IFLA_TXQLEN as u32, link.queue_len)
    .with(IFLA_OPERSTATE as u32, &[topology.state(id).0])
    .with_number(IFLA_MTU as u32, link.mtu)
    .with_number(IFLA_MASTER as u32, link.master)
    .with_text(IFLA_IFALIAS as u32, Some(&link.alias[..]).filter(|alias| !alias.is_empty()))
    .with(IFLA_ADDRESS as u32, &link.hardware_address)
    .with(IFLA_BROADCAST as u32, &[if link.kind == Kind::Loopback { 0 } else { 0xff }; 6])
    .with_optional(IFLA_LINKINFO as u32, details)
    .with_number(IFLA_LINK_NETNSID as u32, peer.filter(|peer| peer.0 != id.0).map(|peer| peer.0 as u32))
    .with_number(IFLA_LINK as u32, peer.map(|peer| peer.1))
}

/// The bridge family lists only ports, with their settings.
pub fn describe_all(topology: &Topology, namespace: NamespaceId, family: u8) -> Vec<Body> {
    let is_of_ports = u32::from(family) == AF_BRIDGE;
    let links = topology[namespace].links().iter().filter(|link| !is_of_ports || link.master.is_some());
    let describe = |link: &crate::Link| {
        let mut body = describe(topology, (namespace, link.index));
        if is_of_ports {
            body.0[0] = family;
            let port = Body::default().with(IFLA_BRPORT_MODE as u32, &[link.is_hairpin.into()]);
            body = body.with(IFLA_PROTINFO as u32 | NLA_F_NESTED, &port.0);
        }
        body
    };
    links.map(describe).collect()
}

fn identify(topology: &Topology, namespace: NamespaceId, index: u32, name: Option<&[u8]>) -> Result<LinkId> {
    let link = match (index, name) {
        (0, None) => Err(Refusal::Errno(EINVAL)),
        (0, Some(name)) => topology[namespace].link_named(name),
        _ => topology[namespace].link(index),
    };
    link.map(|link| (namespace, link.index))
}

pub fn find(topology: &Topology, request: &Request) -> Result<LinkId> {
    let (Fixed { index, .. }, mut attributes) = wire::parse(request.body)?;
    let name = attributes.text(IFLA_IFNAME as u32).or_else(|| attributes.text(IFLA_ALT_IFNAME as u32));
    attributes.pass_over(&[IFLA_EXT_MASK as u32]);
    attributes.finish("this way of naming a link")?;
    identify(topology, request.namespace, index, name)
}

/// A link's index, what is to differ about it, and the attributes for its kind.
fn read<'a>(request: &Request, body: &'a [u8]) -> Result<(u32, Change<'a>, Attributes<'a>)> {
    let (Fixed { index, flags, flags_mask, .. }, mut attributes) = wire::parse(body)?;
    let mut details = attributes.nested(IFLA_LINKINFO as u32)?;
    let mut is_hairpin = None;
    for mut port in [attributes.nested(IFLA_PROTINFO as u32)?, details.nested(IFLA_INFO_SLAVE_DATA as u32)?] {
        is_hairpin = port.value::<u8>(IFLA_BRPORT_MODE as u32)?.map(|mode| mode != 0).or(is_hairpin);
        port.finish("this setting of a bridge's port")?;
    }
    let change = Change {
        namespace: request.other_namespace(&mut attributes, [IFLA_NET_NS_FD as u32, IFLA_NET_NS_PID as u32])?,
        name: attributes.text(IFLA_IFNAME as u32).filter(|name| !name.is_empty()),
        hardware_address: attributes.value(IFLA_ADDRESS as u32)?,
        mtu: attributes.value(IFLA_MTU as u32)?,
        queue_len: attributes.value(IFLA_TXQLEN as u32)?,
        alias: attributes.text(IFLA_IFALIAS as u32),
        flags,
        // Flags with no mask all count.
        flags_mask: if flags != 0 && flags_mask == 0 { !0 } else { flags_mask },
        master: attributes.value(IFLA_MASTER as u32)?,
        is_hairpin,
    };
    require(change.alias.is_none_or(|alias| alias.len() <= MAX_ALIAS_BYTES) && index <= i32::MAX as u32, EINVAL)?;
    // There is one CPU, and no queue.
    attributes.pass_over(&[IFLA_EXT_MASK as u32, IFLA_NUM_TX_QUEUES as u32, IFLA_NUM_RX_QUEUES as u32]);
    attributes.finish("this setting of a link").and(Ok((index, change, details)))
}

/// Changes a link, or makes one if `may_make` and the flags allow.
pub fn put(topology: &mut Topology, request: &Request, may_make: bool) -> Result {
    let (namespace, (index, change, mut details)) = (request.namespace, read(request, request.body)?);
    let (kind, mut of_kind) = (details.text(IFLA_INFO_KIND as u32), details.nested(IFLA_INFO_DATA as u32)?);
    let peer = (kind == Some(b"veth")).then(|| of_kind.bytes(VETH_INFO_PEER)).flatten();
    if kind == Some(b"bridge") {
        // These time the spanning tree, which stays off, and the forgetting of addresses, which are never learned.
        of_kind.pass_over(&[IFLA_BR_FORWARD_DELAY as u32, IFLA_BR_HELLO_TIME as u32, IFLA_BR_AGEING_TIME as u32]);
    }
    // `ip` learns from this whether links can be made.
    let if_absent = if may_make || index != 0 || change.name.is_some() { ENODEV } else { EINVAL };
    let may_make = may_make && request.has(NLM_F_CREATE);
    // A new link's name need only be free where it is to be.
    let home = change.namespace.filter(|_| may_make && index == 0).unwrap_or(namespace);
    match identify(topology, home, index, change.name) {
        Ok(id) => {
            require(!request.has(NLM_F_EXCL), EEXIST)?;
            of_kind.finish("this setting for a kind of link")?;
            return topology.change_link(id, &change);
        }
        Err(_) if !may_make => return Err(Refusal::Errno(if_absent)),
        Err(_) => {}
    }
    let kind = match kind {
        Some(b"veth") => None,
        Some(b"bridge") => Some(Kind::Bridge),
        Some(b"dummy") => Some(Kind::Dummy),
        Some(_) => return Err(Refusal::Unsupported("a link that is no veth, bridge or dummy")),
        None => return Err(Refusal::Errno(EOPNOTSUPP)),
    };
    of_kind.finish("this setting for a kind of link")?;
    match kind {
        Some(kind) => topology.add_link((namespace, index), kind, &change),
        None => {
            let (peer_index, peer, _) = peer.map(|body| read(request, body)).transpose()?.unwrap_or_default();
            topology.add_pair(namespace, [(index, &change), (peer_index, &peer)])
        }
    }
}
