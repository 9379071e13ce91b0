//! A network namespace's files: `/proc/PID/net`, `/proc/sys/net` and `/sys/class/net`.

use super::link_settings::{Scopes, V4, V6, name_in};
use crate::{
    machine, net,
    ns::{self, NetNamespace},
    prelude::*,
    process,
    vfs::{
        generated::{
            Generator,
            Node::{self, Entry, Fixed, Folder},
            Text, folder, name_of, text,
        },
        parse_integer,
        tree::{Body, Name},
    },
};
use core::ops::RangeInclusive;
use linux_raw_sys::general::CAP_NET_ADMIN;
use lockstep_netstack::{Algorithm, Protocol, Sysctls};
use lockstep_routing::{
    Kind, LinkId, Namespace, Topology,
    settings::{FORWARDING, Scope},
};

/// `/proc/PID/net`.
pub struct Tables(pub Rc<NetNamespace>);

/// `/sys/class/net`, of the reader's namespace.
pub struct Links;

/// A link's folder there, by its index, or the folder of its counters.
struct LinkFiles(Rc<NetNamespace>, u32, &'static [(&'static str, Describe)]);

/// One of the stack's [`Sysctls`], with the values that Linux allows.
macro_rules! number {
    ($name:ident, $range:expr) => {
        Entry(|| numbers(|sysctls| core::array::from_mut(&mut sysctls.$name), $range))
    };
}

/// One that governs nothing here, which is among the behaviours that Linux allows under any value.
macro_rules! hint {
    ($name:literal, $first:expr) => {
        ($name, Entry(|| hint($name, $first)))
    };
}

/// One that guests have only at these values.
macro_rules! within {
    ($name:literal, $first:expr, $range:expr) => {
        ($name, Entry(|| kept(Scope::All, $name, $first, $range)))
    };
}

/// The table of neighbours has no limit, and forgets none.
const NEIGHBOURS: Node = Folder(&[(
    "default",
    Folder(&[
        hint!("base_reachable_time_ms", 30_000),
        hint!("gc_interval", 30),
        hint!("gc_stale_time", 60),
        hint!("gc_thresh1", 128),
        hint!("gc_thresh2", 512),
        within!("gc_thresh3", 1024, 1024..=INT_MAX),
    ]),
)]);

const INT_MAX: u32 = i32::MAX as u32;

/// `/proc/sys/net`, of the opener's namespace.
pub const SETTINGS: &[(&str, Node)] = &[
    (
        "core",
        Folder(&[
            // There are no device queues, and no filter is compiled.
            hint!("bpf_jit_enable", 1),
            hint!("bpf_jit_harden", 0),
            hint!("busy_poll", 0),
            hint!("busy_read", 0),
            ("default_qdisc", Entry(|| super::proc::hint("default_qdisc", "pfifo_fast", |name| Some(name.into())))),
            hint!("dev_weight", 64),
            hint!("netdev_budget", 300),
            hint!("netdev_budget_usecs", 8000),
            hint!("netdev_max_backlog", 1000),
            within!("optmem_max", 20_480, 20_480..=INT_MAX),
            ("rmem_default", number!(rmem_default, 2304..=INT_MAX)),
            ("rmem_max", number!(rmem_max, 2304..=INT_MAX)),
            hint!("rps_sock_flow_entries", 0),
            ("somaxconn", number!(somaxconn, 0..=INT_MAX)),
            ("wmem_default", number!(wmem_default, 4608..=INT_MAX)),
            ("wmem_max", number!(wmem_max, 4608..=INT_MAX)),
        ]),
    ),
    (
        "ipv4",
        Folder(&[
            ("conf", Entry(|| folder(Scopes(V4)))),
            within!("fwmark_reflect", 0, 0..=0),
            within!("icmp_echo_ignore_all", 0, 0..=0),
            within!("icmp_echo_ignore_broadcasts", 1, 1..=1),
            hint!("icmp_ignore_bogus_error_responses", 1),
            ("icmp_ratelimit", Entry(error_interval)),
            within!("ip_default_ttl", 64, 64..=64),
            ("ip_forward", Entry(|| kept(Scope::All, FORWARDING, 0, 0..=u32::MAX))),
            ("ip_local_port_range", Entry(local_ports)),
            ("ip_local_reserved_ports", Entry(reserved_ports)),
            ("ip_nonlocal_bind", number!(ip_nonlocal_bind, 0..=1)),
            ("ip_unprivileged_port_start", Entry(first_free_port)),
            ("neigh", NEIGHBOURS),
            ("ping_group_range", Entry(ping_groups)),
            // Linux itself ignores this, `tcp_fack` and `tcp_low_latency`.
            ("route", Folder(&[hint!("gc_timeout", 300)])),
            within!("tcp_abort_on_overflow", 0, 0..=0),
            within!("tcp_adv_win_scale", 1, 1..=1),
            ("tcp_available_congestion_control", Fixed("reno cubic\n")),
            ("tcp_congestion_control", Entry(congestion_control)),
            within!("tcp_dsack", 1, 1..=1),
            // No link marks a packet in place of dropping it.
            hint!("tcp_ecn", 2),
            hint!("tcp_fack", 0),
            // No server gives out cookies, so only the bit that lets clients ask acts.
            within!("tcp_fastopen", 1, 0..=INT_MAX),
            ("tcp_fin_timeout", number!(tcp_fin_timeout, 0..=INT_MAX)),
            ("tcp_keepalive_intvl", number!(tcp_keepalive_intvl, 0..=INT_MAX)),
            ("tcp_keepalive_probes", number!(tcp_keepalive_probes, 0..=255)),
            ("tcp_keepalive_time", number!(tcp_keepalive_time, 0..=INT_MAX)),
            hint!("tcp_low_latency", 0),
            // Only memory limits these two.
            within!("tcp_max_orphans", 4096, 4096..=INT_MAX),
            ("tcp_max_syn_backlog", number!(tcp_max_syn_backlog, 0..=INT_MAX)),
            within!("tcp_max_tw_buckets", 4096, 4096..=INT_MAX),
            ("tcp_mem", Entry(|| memory_marks(Protocol::Tcp))),
            ("tcp_moderate_rcvbuf", number!(tcp_moderate_rcvbuf, 0..=255)),
            // No link loses a packet for its size, and no connection learns from an earlier one.
            within!("tcp_mtu_probing", 0, 0..=1),
            hint!("tcp_no_metrics_save", 0),
            ("tcp_notsent_lowat", number!(tcp_notsent_lowat, 0..=u32::MAX)),
            ("tcp_orphan_retries", number!(tcp_orphan_retries, 0..=255)),
            // It only says when to doubt a route.
            within!("tcp_retries1", 3, 0..=255),
            ("tcp_retries2", number!(tcp_retries2, 0..=255)),
            ("tcp_rfc1337", number!(tcp_rfc1337, 0..=255)),
            ("tcp_rmem", Entry(|| numbers(|sysctls| &mut sysctls.tcp_rmem, 1..=INT_MAX))),
            within!("tcp_sack", 1, 1..=1),
            ("tcp_slow_start_after_idle", number!(tcp_slow_start_after_idle, 0..=255)),
            ("tcp_syn_retries", number!(tcp_syn_retries, 1..=127)),
            ("tcp_synack_retries", number!(tcp_synack_retries, 0..=255)),
            ("tcp_syncookies", number!(tcp_syncookies, 0..=255)),
            ("tcp_timestamps", number!(tcp_timestamps, 0..=255)),
            ("tcp_tw_reuse", number!(tcp_tw_reuse, 0..=2)),
            within!("tcp_window_scaling", 1, 1..=1),
            ("tcp_wmem", Entry(|| numbers(|sysctls| &mut sysctls.tcp_wmem, 1..=INT_MAX))),
            ("udp_mem", Entry(|| memory_marks(Protocol::Udp))),
            within!("udp_rmem_min", 4096, 1..=INT_MAX),
            hint!("udp_wmem_min", 4096),
        ]),
    ),
    (
        "ipv6",
        Folder(&[
            within!("bindv6only", 0, 0..=0),
            ("conf", Entry(|| folder(Scopes(V6)))),
            ("ip_nonlocal_bind", number!(ip6_nonlocal_bind, 0..=1)),
            ("neigh", NEIGHBOURS),
        ]),
    ),
    ("bridge", super::netfilter::BRIDGE_SETTINGS),
    ("netfilter", super::netfilter::SETTINGS),
    ("nf_conntrack_max", super::netfilter::MAX_CONNECTIONS),
    ("unix", Folder(&[("max_dgram_qlen", number!(max_dgram_qlen, 0..=INT_MAX))])),
];

type Describe = fn(&Topology, LinkId) -> String;

const LINK_FILES: &[(&str, Describe)] = &[
    ("address", |topology, id| topology.link(id).hardware_address.map(|byte| format!("{byte:02x}")).join(":")),
    ("carrier", |topology, id| u8::from(topology.has_carrier(id)).to_string()),
    ("ifindex", |_, (_, index)| index.to_string()),
    ("iflink", |topology, id| if let Kind::Veth(peer) = topology.link(id).kind { peer.1 } else { id.1 }.to_string()),
    ("mtu", |topology, id| topology.link(id).mtu.to_string()),
    ("operstate", |topology, id| topology.state(id).1.into()),
    ("speed", |_, _| "10000".into()),
    (COUNTERS_FOLDER, |_, _| String::new()),
    ("type", |topology, id| topology.link(id).hardware_kind().to_string()),
];

const COUNTERS_FOLDER: &str = "statistics";
const COUNTER_FILES: &[(&str, Describe)] = &[
    ("collisions", |_, _| "0".into()),
    ("multicast", |_, _| "0".into()),
    ("rx_bytes", |topology, id| topology.link(id).received.bytes.to_string()),
    ("rx_dropped", |_, _| "0".into()),
    ("rx_errors", |_, _| "0".into()),
    ("rx_packets", |topology, id| topology.link(id).received.packets.to_string()),
    ("tx_bytes", |topology, id| topology.link(id).sent.bytes.to_string()),
    ("tx_dropped", |_, _| "0".into()),
    ("tx_errors", |_, _| "0".into()),
    ("tx_packets", |topology, id| topology.link(id).sent.packets.to_string()),
];

/// A setting of the opener's namespace, which is one line of text.
fn line(
    get: impl Fn(&NetNamespace) -> String + 'static,
    set: impl Fn(&NetNamespace, &str) -> Result<()> + 'static,
) -> (u32, Body) {
    let [read, written] = [(); 2].map(|()| ns::current().net.clone());
    let accept = move |text: &str| {
        process::current().credentials().require(CAP_NET_ADMIN).or(Err(Errno::EACCES))?;
        set(&written, text.trim())
    };
    Text::new(move || Ok((get(&read) + "\n").into())).writable(accept).entry()
}

/// A setting that is some numbers, which `set` may find out of range. Those that a write leaves out stay as they are.
pub(super) fn setting<const LEN: usize>(
    get: impl Fn(&NetNamespace) -> [u32; LEN] + Copy + 'static,
    set: impl Fn(&NetNamespace, [u32; LEN]) -> Option<()> + 'static,
) -> (u32, Body) {
    line(
        move |namespace| get(namespace).map(|number| number.to_string()).join("\t"),
        move |namespace, text| {
            let mut numbers = get(namespace);
            for (number, word) in numbers.iter_mut().zip(text.split_whitespace()) {
                *number = parse_integer(word).ok_or(Errno::EINVAL)?;
            }
            set(namespace, numbers).ok_or(Errno::EINVAL)
        },
    )
}

/// A number that the routing tables keep. Values outside `range` are unsupported.
pub(super) fn kept(scope: Scope, name: &'static str, first: u32, range: RangeInclusive<u32>) -> (u32, Body) {
    setting(
        move |namespace| [namespace.network.tables().setting(scope, name).unwrap_or(first)],
        move |NetNamespace { network, .. }, [value]| {
            if !range.contains(&value) {
                machine::unsupported(&format!("sysctl {} = {value}", name_in(name)), Errno::EINVAL);
                return None;
            }
            let old = network.tables().setting(scope, name).unwrap_or(first);
            network.topology.borrow_mut()[network.id].replace_setting(scope, name, old, value);
            Some(())
        },
    )
}

pub(super) fn hint(name: &'static str, first: u32) -> (u32, Body) {
    kept(Scope::All, name, first, 0..=INT_MAX)
}

/// In pages, for the whole member.
fn memory_marks(protocol: Protocol) -> (u32, Body) {
    setting(
        move |it| it.network.stack.borrow().memory_marks(protocol).get().map(|bytes| (bytes / PAGE) as u32),
        move |it, pages| {
            it.network.stack.borrow().memory_marks(protocol).set(pages.map(|pages| pages as usize * PAGE));
            Some(())
        },
    )
}

fn sysctls(namespace: &NetNamespace) -> core::cell::RefMut<'_, Sysctls> {
    core::cell::RefMut::map(namespace.network.stack.borrow_mut(), |stack| &mut stack.sysctls)
}

fn numbers<const LEN: usize>(field: fn(&mut Sysctls) -> &mut [u32; LEN], range: RangeInclusive<u32>) -> (u32, Body) {
    setting(
        move |namespace| *field(&mut sysctls(namespace)),
        move |namespace, new| new.iter().all(|it| range.contains(it)).then(|| *field(&mut sysctls(namespace)) = new),
    )
}

fn local_ports() -> (u32, Body) {
    setting(
        |namespace| sysctls(namespace).ip_local_port_range,
        |namespace, [first, last]| {
            let is_valid = (namespace.first_free_port.get().max(1).into()..=last).contains(&first) && last <= 65_535;
            is_valid.then(|| sysctls(namespace).ip_local_port_range = [first, last])
        },
    )
}

/// A list such as `8080,9000-9100`.
fn reserved_ports() -> (u32, Body) {
    let get = |namespace: &NetNamespace| {
        let ports = Vec::from_iter(sysctls(namespace).ip_local_reserved_ports.iter().copied());
        let runs = ports.chunk_by(|port, next| port + 1 == *next).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        Vec::from_iter(runs).join(",")
    };
    line(get, |namespace, text| {
        let run = |item: &str| {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            Some(first.parse::<u16>().ok()?..=last.parse().ok()?).filter(|run| !run.is_empty())
        };
        let runs: Option<Vec<_>> = text.split(',').filter(|item| !item.is_empty()).map(run).collect();
        sysctls(namespace).ip_local_reserved_ports = runs.ok_or(Errno::EINVAL)?.into_iter().flatten().collect();
        Ok(())
    })
}

fn congestion_control() -> (u32, Body) {
    line(
        |namespace| sysctls(namespace).tcp_congestion_control.name().into(),
        |namespace, name| {
            let unknown = || machine::unsupported(&format!("tcp_congestion_control {name}"), Errno::ENOENT);
            sysctls(namespace).tcp_congestion_control = Algorithm::named(name).ok_or_else(unknown)?;
            Ok(())
        },
    )
}

pub(super) fn switch(field: fn(&mut Namespace) -> &mut bool) -> (u32, Body) {
    setting(
        move |NetNamespace { network, .. }| [(*field(&mut network.topology.borrow_mut()[network.id])).into()],
        move |NetNamespace { network, .. }, [value]| {
            *field(&mut network.topology.borrow_mut()[network.id]) = value != 0;
            Some(())
        },
    )
}

fn error_interval() -> (u32, Body) {
    setting(
        |namespace| [namespace.network.tables().error_limit.interval_v4_ms],
        |NetNamespace { network, .. }, [ms]| {
            (ms <= INT_MAX).then(|| network.topology.borrow_mut()[network.id].error_limit.interval_v4_ms = ms)
        },
    )
}

fn first_free_port() -> (u32, Body) {
    setting(
        |namespace| [namespace.first_free_port.get().into()],
        |namespace, [port]| {
            (port <= sysctls(namespace).ip_local_port_range[0]).then(|| namespace.first_free_port.set(port as u16))
        },
    )
}

fn ping_groups() -> (u32, Body) {
    setting(
        |namespace| namespace.ping_groups.get(),
        |namespace, range| range.iter().all(|&gid| gid <= INT_MAX).then(|| namespace.ping_groups.set(range)),
    )
}

impl Generator for Tables {
    fn names(&self) -> Vec<Name> {
        net::PROC_FILES.iter().map(|(name, _)| name_of(name)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let ((_, make), namespace) = (net::PROC_FILES.iter().find(|it| it.0.as_bytes() == name)?, self.0.clone());
        Some(text(move || Ok(make(&namespace).into())))
    }
}

impl Generator for Links {
    fn names(&self) -> Vec<Name> {
        ns::current().net.network.tables().links().iter().map(|link| link.name[..].into()).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let namespace = ns::current().net.clone();
        let index = namespace.network.tables().link_named(name).ok()?.index;
        Some(folder(LinkFiles(namespace, index, LINK_FILES)))
    }
}

impl Generator for LinkFiles {
    fn names(&self) -> Vec<Name> {
        self.2.iter().map(|(name, _)| name_of(name)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let (name, describe) = self.2.iter().find(|it| it.0.as_bytes() == name)?;
        if *name == COUNTERS_FOLDER {
            return Some(folder(LinkFiles(self.0.clone(), self.1, COUNTER_FILES)));
        }
        let (network, index) = (self.0.network.clone(), self.1);
        Some(text(move || {
            network.tables().link(index)?;
            Ok((describe(&network.topology.borrow(), (network.id, index)) + "\n").into())
        }))
    }
}
