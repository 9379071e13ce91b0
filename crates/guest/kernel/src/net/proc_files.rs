//! The files of `/proc/net`.

use super::{
    address::{as_v6, octets},
    interfaces::{self, ETHERNET, LOOPBACK, ROUTES, Route, netmask},
    network, unix,
};
use crate::{prelude::*, sched::clock};
use alloc::collections::BTreeSet;
use core::net::{IpAddr, SocketAddr};
use lockstep_netstack::{Family, Protocol, Summary};

/// A file's name, and what makes its text.
type ProcFile = (&'static str, fn() -> String);

pub const PROC_FILES: &[ProcFile] = &[
    ("dev", devices),
    ("if_inet6", addresses_v6),
    ("igmp", groups_v4),
    ("igmp6", groups_v6),
    ("ipv6_route", routes_v6),
    ("route", routes_v4),
    ("tcp", || sockets(Family::V4, Protocol::Tcp)),
    ("tcp6", || sockets(Family::V6, Protocol::Tcp)),
    ("udp", || sockets(Family::V4, Protocol::Udp)),
    ("udp6", || sockets(Family::V6, Protocol::Udp)),
    ("unix", unix::table),
];

/// An address as 32-bit words in the machine's byte order.
fn words(ip: IpAddr) -> String {
    octets(ip).as_chunks().0.iter().map(|&word| format!("{:08X}", u32::from_ne_bytes(word))).collect()
}

fn sockets(wanted_family: Family, wanted_protocol: Protocol) -> String {
    let mut text = String::from(
        "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n",
    );
    let Ok(network) = network::current() else { return text };
    let endpoint = |address: SocketAddr| {
        let ip = if wanted_family == Family::V6 { as_v6(address.ip()).into() } else { address.ip() };
        format!("{}:{:04X}", words(ip), address.port())
    };
    let wanted = |socket: &Summary| (socket.family, socket.protocol) == (wanted_family, wanted_protocol);
    let sockets: Vec<_> = network.with(|stack| stack.summaries(clock::now()).filter(wanted).collect());
    text.extend(sockets.into_iter().enumerate().map(|(slot, socket)| {
        let Summary { id, local, peer, state, send_queue, receive_queue, .. } = socket;
        let (local, peer) = (endpoint(local), endpoint(peer.unwrap_or((wanted_family.unspecified(), 0).into())));
        let (state, inode) = (state as u8, network.inode_of(id));
        format!(
            "{slot:4}: {local} {peer} {state:02X} {send_queue:08X}:{receive_queue:08X} \
             00:00000000 00000000     0        0 {inode} 1 0000000000000000\n"
        )
    }));
    text
}

fn routes_v4() -> String {
    let line = |&Route { network, prefix, gateway }: &Route| {
        let flags = if gateway.is_some() { 3 } else { 1 };
        let (gateway, mask) = (words(gateway.unwrap_or(Family::V4.unspecified())), words(netmask(prefix).into()));
        format!("eth0\t{}\t{gateway}\t{flags:04X}\t0\t0\t0\t{mask}\t0\t0\t0\n", words(network))
    };
    let lines: String = ROUTES.iter().filter(|route| route.network.is_ipv4()).map(line).collect();
    format!("Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n{lines}")
}

fn routes_v6() -> String {
    let line = |&Route { network, prefix, gateway }: &Route| {
        let flags = if gateway.is_some() { 3 } else { 1 };
        let (network, gateway) = (as_v6(network).to_bits(), gateway.map_or(0, |ip| as_v6(ip).to_bits()));
        format!(
            "{network:032x} {prefix:02x} {:032} 00 {gateway:032x} 00000100 00000001 00000000 {flags:08x}     eth0\n",
            0
        )
    };
    ROUTES.iter().filter(|route| route.network.is_ipv6()).map(line).collect()
}

fn addresses_v6() -> String {
    let lines = interfaces::all().map(|interfaces::Interface { index, name, v6: (ip, prefix), .. }| {
        let scope = if index == LOOPBACK { 0x10 } else { 0 };
        format!("{:032x} {index:02x} {prefix:02x} {scope:02x} 80 {name:>8}\n", ip.to_bits())
    });
    lines.concat()
}

/// The multicast groups of [`ETHERNET`], after those of all hosts.
fn groups() -> BTreeSet<IpAddr> {
    let joined: Vec<_> =
        network::current().map(|network| network.stack.borrow().groups().collect()).unwrap_or_default();
    [[224, 0, 0, 1].into(), [0xff02, 0, 0, 0, 0, 0, 0, 1].into()].into_iter().chain(joined).collect()
}

fn groups_v4() -> String {
    let line = |group| format!("\t\t\t\t{}     1 0:00000000\t\t0\n", words(group));
    let lines: Vec<_> = groups().into_iter().filter(IpAddr::is_ipv4).map(line).collect();
    let heading = "Idx\tDevice    : Count Querier\tGroup    Users Timer\tReporter";
    format!("{heading}\n{ETHERNET}\teth0      : {:5}      V3\n{}", lines.len(), lines.concat())
}

fn groups_v6() -> String {
    let line = |group| format!("{ETHERNET:<4} eth0            {:032x}     1 0000000C 0\n", as_v6(group).to_bits());
    groups().into_iter().filter(IpAddr::is_ipv6).map(line).collect()
}

/// The stack keeps no counts of packets, so all are zero.
fn devices() -> String {
    let lines =
        interfaces::all().map(|interface| format!("{:>6}:{}\n", interface.name, "       0".repeat(16))).concat();
    format!(
        "Inter-|   Receive                                                |  Transmit\n \
         face |bytes    packets errs drop fifo frame compressed multicast\
         |bytes    packets errs drop fifo colls carrier compressed\n{lines}"
    )
}
