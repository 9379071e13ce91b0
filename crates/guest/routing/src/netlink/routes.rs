//! Messages about routes. There is only the main table.

use super::Request;
use crate::{
    IpNet, LOOPBACK, Namespace, NamespaceId, Refusal, Result, Route, RouteKind, Topology, Unreachable, require,
};
use alloc::vec::Vec;
use core::{mem::offset_of, net::IpAddr};
use linux_raw_sys::{
    errno::*,
    netlink::{rt_class_t::*, rt_scope_t::*, rtattr_type_t::*, *},
};
use lockstep_netlink::{self as wire, Body};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const KINDS: [RouteKind; 4] = [RouteKind::Unicast, RouteKind::Blackhole, RouteKind::Unreachable, RouteKind::Prohibit];

/// Linux's `rtmsg`.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Fixed {
    family: u8,
    prefix_len: u8,
    source_prefix_len: u8,
    service: u8,
    table: u8,
    origin: u8,
    scope: u8,
    kind: u8,
    flags: u32,
}

fn describe(route: &Route, kind: u8, flags: u32) -> Body {
    let &Route { net, link, gateway, is_on_link, source, metric, scope, origin, .. } = route;
    let (family, prefix_len, table) = (wire::family_of(net.addr()), net.prefix_len(), RT_TABLE_MAIN as u8);
    let flags = flags | if is_on_link { RTNH_F_ONLINK } else { 0 };
    Body::new(Fixed { family, prefix_len, table, origin, scope, kind, flags, ..Fixed::default() })
        .with_number(RTA_TABLE as u32, u32::from(table))
        .with_ip(RTA_DST as u32, (prefix_len > 0).then_some(net.addr()))
        .with_number(RTA_PRIORITY as u32, (metric != 0).then_some(metric))
        .with_ip(RTA_PREFSRC as u32, source)
        .with_ip(RTA_GATEWAY as u32, gateway)
        .with_number(RTA_OIF as u32, (link != 0).then_some(link))
}

pub fn describe_all(topology: &Topology, namespace: NamespaceId) -> Vec<Body> {
    let routes = topology[namespace].listed_routes();
    let is_cut = |route: &Route| route.link != 0 && !topology.has_carrier((namespace, route.link));
    routes.iter().map(|it| describe(it, it.kind as u8, if is_cut(it) { RTNH_F_LINKDOWN } else { 0 })).collect()
}

/// What tells a described route from others, whatever its link's carrier.
pub fn without_state(body: &Body) -> Vec<u8> {
    [&body.0[..offset_of!(Fixed, flags)], &body.0[size_of::<Fixed>()..]].concat()
}

/// The way that a packet to one address would take.
pub fn look_up(topology: &Topology, request: &Request) -> Result<Body> {
    let (Fixed { family, .. }, mut attributes) = wire::parse(request.body)?;
    let to = attributes.ip(RTA_DST as u32, family)?.unwrap_or(wire::unspecified(family)?);
    let refuse = |why: Unreachable| Refusal::Errno(why.errno());
    let (namespace, own) = (request.namespace, &topology[request.namespace]);
    let link = topology.link_to(namespace, None, to).map_err(refuse)?;
    let gateway = own.route_to(to).and_then(|route| route.gateway).filter(|_| link != LOOPBACK);
    let source = topology.source_for(namespace, to).ok();
    let route = Route { link, gateway, source, origin: RTPROT_UNSPEC as u8, ..Route::new(to.into()) };
    Ok(describe(&route, if own.owns(to) { RTN_LOCAL as u8 } else { RTN_UNICAST as u8 }, 0))
}

/// The route that a request spells, and its fixed part, which says what was left open.
fn read(request: &Request) -> Result<(Route, Fixed, Option<u32>)> {
    let (fixed @ Fixed { family, .. }, mut attributes) = wire::parse(request.body)?;
    let table = attributes.value(RTA_TABLE as u32)?.unwrap_or(u32::from(fixed.table));
    if ![RT_TABLE_UNSPEC as u32, RT_TABLE_MAIN as u32].contains(&table)
        || (fixed.source_prefix_len, fixed.service) != (0, 0)
    {
        return Err(Refusal::Unsupported("routing by anything but the destination"));
    }
    let to = attributes.ip(RTA_DST as u32, family)?.unwrap_or(wire::unspecified(family)?);
    let net = IpNet::new(to, fixed.prefix_len).or(Err(Refusal::Errno(EINVAL)))?;
    let kind = KINDS.into_iter().find(|&kind| kind as u8 == fixed.kind.max(RTN_UNICAST as u8));
    let metric = attributes.value(RTA_PRIORITY as u32)?.filter(|&metric| metric != 0);
    let is_given = |ip: &IpAddr| !ip.is_unspecified();
    let plain = Route::new(if to.is_ipv4() { net } else { net.trunc() });
    let route = Route {
        kind: kind.ok_or(Refusal::Unsupported("this type of route"))?,
        link: attributes.value(RTA_OIF as u32)?.unwrap_or(0),
        gateway: attributes.ip(RTA_GATEWAY as u32, family)?.filter(is_given),
        is_on_link: fixed.flags & RTNH_F_ONLINK != 0,
        source: attributes.ip(RTA_PREFSRC as u32, family)?.filter(is_given),
        metric: metric.unwrap_or(plain.metric),
        scope: if to.is_ipv4() { fixed.scope } else { plain.scope },
        origin: fixed.origin,
        ..plain
    };
    attributes.finish("this setting of a route").and(Ok((route, fixed, metric)))
}

pub fn add(namespace: &mut Namespace, request: &Request) -> Result {
    let route = namespace.complete_route(read(request)?.0)?;
    let is_rival = |other: &Route| (other.net, other.metric) == (route.net, route.metric);
    match namespace.routes().iter().any(is_rival) {
        true if request.has(NLM_F_EXCL) => return Err(Refusal::Errno(EEXIST)),
        true if namespace.routes().contains(&route) => return require(request.has(NLM_F_REPLACE), EEXIST),
        true if request.has(NLM_F_REPLACE) => namespace.delete_route(is_rival)?,
        _ => require(request.has(NLM_F_CREATE), ENOENT)?,
    }
    namespace.insert_route(route, request.has(NLM_F_APPEND));
    Ok(())
}

pub fn delete(namespace: &mut Namespace, request: &Request) -> Result {
    let (asked, fixed, metric) = read(request)?;
    namespace.delete_route(|route| {
        route.net == asked.net
            && [0, route.kind as u8].contains(&fixed.kind)
            && [0, route.origin].contains(&asked.origin)
            && [RT_SCOPE_NOWHERE as u8, route.scope].contains(&asked.scope)
            && [0, route.link].contains(&asked.link)
            && [None, route.gateway].contains(&asked.gateway)
            && [None, route.source].contains(&asked.source)
            && metric.is_none_or(|metric| metric == route.metric)
    })
}
