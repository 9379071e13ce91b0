//! The files of `/proc/net`.

use super::{
    address::{as_v6, octets},
    network::Network,
    unix,
};
use crate::{ns::NetNamespace, prelude::*, sched::clock};
use alloc::collections::BTreeSet;
use core::net::{IpAddr, SocketAddr};
use lockstep_netstack::{IpFamily, Protocol, State, Summary};
use lockstep_routing::{
    Address, LOOPBACK, Link, Route, RouteKind, Traffic,
    settings::{FORWARDING, Scope},
};

/// A file's name, and what makes its text.
type ProcFile = (&'static str, fn(&Rc<NetNamespace>) -> String);

pub const PROC_FILES: &[ProcFile] = &[
    ("dev", |it| devices(&it.network)),
    ("if_inet6", |it| addresses_v6(&it.network)),
    ("igmp", |it| groups_v4(&it.network)),
    ("igmp6", |it| groups_v6(&it.network)),
    ("ipv6_route", |it| routes_v6(&it.network)),
    ("route", |it| routes_v4(&it.network)),
    ("snmp", |it| protocol_counts(&it.network)),
    ("sockstat", |it| socket_counts(&it.network)),
    ("tcp", |it| sockets(&it.network, IpFamily::V4, Protocol::Tcp)),
    ("tcp6", |it| sockets(&it.network, IpFamily::V6, Protocol::Tcp)),
    ("udp", |it| sockets(&it.network, IpFamily::V4, Protocol::Udp)),
    ("udp6", |it| sockets(&it.network, IpFamily::V6, Protocol::Udp)),
    ("unix", unix::table),
];

/// An address as 32-bit words in the machine's byte order.
fn words(ip: IpAddr) -> String {
    octets(ip).as_chunks().0.iter().map(|&word| format!("{:08X}", u32::from_ne_bytes(word))).collect()
}

fn sockets(network: &Network, wanted_family: IpFamily, wanted_protocol: Protocol) -> String {
    // `lsof` goes by these headings.
    let ends = match wanted_family {
        IpFamily::V4 => "local_address rem_address  ",
        IpFamily::V6 => "local_address                         remote_address                       ",
    };
    let mut text = format!("  sl  {ends} st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n");
    let held = super::sock_diag::held_sockets(network);
    let endpoint = |address: SocketAddr| {
        let ip = if wanted_family == IpFamily::V6 { as_v6(address.ip()).into() } else { address.ip() };
        format!("{}:{:04X}", words(ip), address.port())
    };
    let wanted = |socket: &Summary| (socket.family, socket.protocol) == (wanted_family, wanted_protocol);
    let sockets: Vec<_> = network.with(|stack| stack.summaries(clock::now()).filter(wanted).collect());
    text.extend(sockets.into_iter().enumerate().map(|(slot, socket)| {
        let Summary { id, local, peer, state, send_queue, receive_queue, .. } = socket;
        let (local, peer) = (endpoint(local), endpoint(peer.unwrap_or((wanted_family.unspecified(), 0).into())));
        let (state, inode) = (state as u8, network.inode_of(id));
        let uid = held.get(&inode).map_or(0, |file| file.common.uid);
        format!(
            "{slot:4}: {local} {peer} {state:02X} {send_queue:08X}:{receive_queue:08X} \
             00:00000000 00000000 {uid:5}        0 {inode} 1 0000000000000000\n"
        )
    }));
    text
}

fn name_of(network: &Network, link: u32) -> String {
    String::from_utf8_lossy(network.tables().name_of(link)).into()
}

/// Its `RTF` bits.
fn flags(route: &Route) -> u32 {
    let is_to_host = route.net.addr().is_ipv4() && route.net.prefix_len() == 32;
    let rejects = matches!(route.kind, RouteKind::Unreachable | RouteKind::Prohibit);
    1 | u32::from(route.gateway.is_some()) << 1 | u32::from(is_to_host) << 2 | u32::from(rejects) << 9
}

fn routes_v4(network: &Network) -> String {
    let line = |route @ &Route { net, link, gateway, metric, .. }: &Route| {
        let [to, gateway, mask] = [net.addr(), gateway.unwrap_or(IpFamily::V4.unspecified()), net.netmask()].map(words);
        format!("{}\t{to}\t{gateway}\t{:04X}\t0\t0\t{metric}\t{mask}\t0\t0\t0\n", name_of(network, link), flags(route))
    };
    let lines: String =
        network.tables().listed_routes().iter().filter(|it| it.net.addr().is_ipv4()).map(line).collect();
    format!("Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n{lines}")
}

fn routes_v6(network: &Network) -> String {
    let line = |route @ &Route { net, link, gateway, metric, .. }: &Route| {
        let (to, gateway) = (as_v6(net.addr()).to_bits(), gateway.map_or(0, |ip| as_v6(ip).to_bits()));
        let (prefix, flags, name) = (net.prefix_len(), flags(route), name_of(network, link));
        format!(
            "{to:032x} {prefix:02x} {:032} 00 {gateway:032x} {metric:08x} 00000001 00000000 {flags:08x} {name:>8}\n",
            0
        )
    };
    network.tables().listed_routes().iter().filter(|route| route.net.addr().is_ipv6()).map(line).collect()
}

fn addresses_v6(network: &Network) -> String {
    let line = |&Address { link, net, .. }: &Address| {
        let (ip, name) = (as_v6(net.addr()), name_of(network, link));
        let scope = u8::from(ip.is_loopback()) << 4 | u8::from(ip.is_unicast_link_local()) << 5;
        format!("{:032x} {link:02x} {:02x} {scope:02x} 80 {name:>8}\n", ip.to_bits(), net.prefix_len())
    };
    network.tables().addresses().iter().filter(|address| address.net.addr().is_ipv6()).map(line).collect()
}

/// The multicast groups, after those of all hosts. A group is heard on every link, and is listed for the first but `lo`.
fn groups(network: &Network) -> (u32, BTreeSet<IpAddr>) {
    let of_all = [[224, 0, 0, 1].into(), [0xff02, 0, 0, 0, 0, 0, 0, 1].into()];
    let link = network.tables().links().get(1).map_or(LOOPBACK, |link| link.index);
    (link, of_all.into_iter().chain(network.stack.borrow().groups()).collect())
}

fn groups_v4(network: &Network) -> String {
    let line = |group| format!("\t\t\t\t{}     1 0:00000000\t\t0\n", words(group));
    let (link, groups) = groups(network);
    let lines: Vec<_> = groups.into_iter().filter(IpAddr::is_ipv4).map(line).collect();
    let heading = "Idx\tDevice    : Count Querier\tGroup    Users Timer\tReporter";
    format!("{heading}\n{link}\t{:<10}: {:5}      V3\n{}", name_of(network, link), lines.len(), lines.concat())
}

fn groups_v6(network: &Network) -> String {
    let (link, groups) = groups(network);
    let line =
        |group| format!("{link:<4} {:<15} {:032x}     1 0000000C 0\n", name_of(network, link), as_v6(group).to_bits());
    groups.into_iter().filter(IpAddr::is_ipv6).map(line).collect()
}

/// The stack keeps no counts of packets, so all are zero.
fn devices(network: &Network) -> String {
    let columns = |it: Traffic| format!(" {:7} {:7}{}", it.bytes, it.packets, "    0".repeat(6));
    let line =
        |link: &Link| format!("{:>6}:{}{}\n", name_of(network, link.index), columns(link.received), columns(link.sent));
    let lines: String = network.tables().links().iter().map(line).collect();
    format!(
        "Inter-|   Receive                                                |  Transmit\n \
         face |bytes    packets errs drop fifo frame compressed multicast\
         |bytes    packets errs drop fifo colls carrier compressed\n{lines}"
    )
}

fn count(network: &Network, chosen: impl Fn(&Summary) -> bool) -> usize {
    network.with(|stack| stack.summaries(clock::now()).filter(chosen).count())
}

fn socket_counts(network: &Network) -> String {
    let of = |protocol| {
        count(network, |it| (it.family, it.protocol) == (IpFamily::V4, protocol) && it.state != State::TimeWait)
    };
    let (tcp, udp, raw) = (of(Protocol::Tcp), of(Protocol::Udp), of(Protocol::RawIcmp));
    let (all, waiting) = (count(network, |_| true), count(network, |it| it.state == State::TimeWait));
    format!(
        "sockets: used {all}\nTCP: inuse {tcp} orphan 0 tw {waiting} alloc {tcp} mem 0\nUDP: inuse {udp} mem 0\n\
         UDPLITE: inuse 0\nRAW: inuse {raw}\nFRAG: inuse 0 memory 0\n"
    )
}

/// Only the settings and the gauge: what counts packets is left out.
fn protocol_counts(network: &Network) -> String {
    let is_open =
        |it: &Summary| it.protocol == Protocol::Tcp && matches!(it.state, State::Established | State::CloseWait);
    let forwards = network.tables().setting(Scope::All, FORWARDING).is_some_and(|value| value != 0);
    let (open, forwarding) = (count(network, is_open), if forwards { 1 } else { 2 });
    format!(
        "Ip: Forwarding DefaultTTL\nIp: {forwarding} 64\n\
         Tcp: RtoAlgorithm RtoMin RtoMax MaxConn CurrEstab\nTcp: 1 200 120000 -1 {open}\n"
    )
}
