//! The socket options that the network stack acts on.

use super::{Inet, UDP_CORK};
use crate::{
    machine,
    net::{
        address::{self, field, octets},
        interfaces,
        options::{Name, check_plain, check_size, integer},
    },
    prelude::*,
    sched::clock,
    time::SECOND_NS,
};
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use linux_raw_sys::net::*;
use lockstep_netstack::{Algorithm, MTU, Options, State};
use lockstep_routing::Namespace;

const MILLISECOND_NS: u64 = 1_000_000;

/// `SO_ORIGINAL_DST` and `IP6T_SO_ORIGINAL_DST`.
pub const ORIGINAL_DESTINATION: u32 = 80;
const ICMP_FILTER: u32 = 1;
/// The size of `tcp_info`.
const INFO_BYTES: usize = 232;

/// Where an integer option is kept.
enum Slot<'a> {
    Flag(&'a mut bool),
    /// The stored value is checked as for other families.
    Bytes(&'a mut usize),
    /// Zero for none, or else raised to this least value.
    Limit(&'a mut usize, u32),
    /// With the highest value.
    Count(&'a mut u32, i32),
    /// With the unit and the lowest and highest values.
    Time(&'a mut u64, u64, i32, i32),
}

fn slot(options: &mut Options, name: Name) -> Option<Slot<'_>> {
    Some(match name {
        (SOL_SOCKET, SO_REUSEADDR) => Slot::Flag(&mut options.reuse_address),
        (SOL_SOCKET, SO_REUSEPORT) => Slot::Flag(&mut options.reuse_port),
        (SOL_SOCKET, SO_BROADCAST) => Slot::Flag(&mut options.broadcast),
        (SOL_SOCKET, SO_KEEPALIVE) => Slot::Flag(&mut options.keep_alive),
        (SOL_SOCKET, SO_SNDBUF) => Slot::Bytes(&mut options.send_buffer_bytes),
        (SOL_SOCKET, SO_RCVBUF) => Slot::Bytes(&mut options.receive_buffer_bytes),
        (SOL_SOCKET, SO_RCVLOWAT) => Slot::Bytes(&mut options.receive_low_water_bytes),
        (SOL_IPV6, IPV6_V6ONLY) => Slot::Flag(&mut options.v6_only),
        (SOL_IP, IP_FREEBIND) | (SOL_IPV6, IPV6_FREEBIND) => Slot::Flag(&mut options.free_bind),
        (SOL_IP, IP_TRANSPARENT) | (SOL_IPV6, IPV6_TRANSPARENT) => Slot::Flag(&mut options.transparent),
        (SOL_IP, IP_RECVERR) | (SOL_IPV6, IPV6_RECVERR) => Slot::Flag(&mut options.receive_errors),
        (SOL_IP, IP_MULTICAST_LOOP) | (SOL_IPV6, IPV6_MULTICAST_LOOP) => Slot::Flag(&mut options.multicast_loop),
        (SOL_IP, IP_MULTICAST_ALL) | (SOL_IPV6, IPV6_MULTICAST_ALL) => Slot::Flag(&mut options.multicast_all),
        (SOL_IP, IP_BIND_ADDRESS_NO_PORT) => Slot::Flag(&mut options.defers_port),
        (SOL_TCP, TCP_CORK) => Slot::Flag(&mut options.corked),
        (SOL_TCP, TCP_NOTSENT_LOWAT) => Slot::Limit(&mut options.unsent_low_water_bytes, 1),
        (SOL_TCP, TCP_WINDOW_CLAMP) => Slot::Limit(&mut options.window_clamp_bytes, 1152),
        (SOL_TCP, TCP_NODELAY) => Slot::Flag(&mut options.no_delay),
        (SOL_TCP, TCP_KEEPCNT) => Slot::Count(&mut options.keep_count, 127),
        (SOL_TCP, TCP_SYNCNT) => Slot::Count(&mut options.syn_retries, 127),
        (SOL_TCP, TCP_KEEPIDLE) => Slot::Time(&mut options.keep_idle_ns, SECOND_NS, 1, 32_767),
        (SOL_TCP, TCP_KEEPINTVL) => Slot::Time(&mut options.keep_interval_ns, SECOND_NS, 1, 32_767),
        (SOL_TCP, TCP_USER_TIMEOUT) => Slot::Time(&mut options.user_timeout_ns, MILLISECOND_NS, 0, i32::MAX),
        _ => return None,
    })
}

/// How long a handshake takes in which the SYN-ACK is repeated this often.
fn deferred_seconds(retries: u32) -> u32 {
    (0..retries).map(|retry| (1 << retry.min(7)).min(120)).sum()
}

fn congestion_control(name: &[u8]) -> Result<Algorithm> {
    let name = String::from_utf8_lossy(name.split(|&byte| byte == 0).next().unwrap_or_default());
    Algorithm::named(&name).ok_or_else(|| machine::unsupported(&format!("TCP_CONGESTION {name}"), Errno::ENOENT))
}

/// The address, as `in_addr` holds it, that an `in_addr`, an `ip_mreq` or an `ip_mreqn` picks.
fn multicast_source(tables: &Namespace, request: &[u8]) -> Result<i32> {
    let address = match field(request, 8) {
        Ok(index @ 1..) => interfaces::address_v4(tables, index)?.net.addr(),
        _ => IpAddr::from(field::<[u8; 4]>(request, 4).or_else(|_| field(request, 0))?),
    };
    if address.is_unspecified() || tables.owns(address) {
        field(&octets(address), 0)
    } else {
        Err(Errno::EADDRNOTAVAIL)
    }
}

impl Inet {
    /// That of the link that leads to its peer.
    fn mtu(&self) -> u32 {
        let stack = self.stack();
        stack.summary(self.id).peer.map_or(MTU, |peer| stack.mtu_to(peer.ip())) as u32
    }

    /// What its peer, or itself, asked for before NAT. Each level of options knows only its own version's connections.
    pub(super) fn original_destination(&self, level: u32) -> Result<Vec<u8>> {
        if !self.is_stream() {
            return Err(Errno::ENOPROTOOPT);
        }
        let (summary, is_v4) = (self.stack().summary(self.id), level == SOL_IP);
        let peer = summary.peer.filter(|peer| peer.is_ipv4() == is_v4).ok_or(Errno::ENOENT)?;
        let mut topology = self.network.topology.borrow_mut();
        let filter = topology.is_filtered(self.network.id).then(|| topology.netfilter(self.network.id));
        let found = filter.and_then(|filter| filter.original_destination(clock::now(), [summary.local, peer]));
        Ok(address::encode(found.ok_or(Errno::ENOENT)?, if is_v4 { AF_INET } else { AF_INET6 }).to_vec())
    }

    pub(super) fn stack_option(&self, name: Name) -> Option<Vec<u8>> {
        let own = *self.stack().options(self.id);
        let mut options = self.stack().sysctls.complete(&own);
        let value = match name {
            (SOL_SOCKET, SO_LINGER) => {
                let linger = options.linger_ns.map_or([0, 0], |ns| [1, (ns / SECOND_NS) as u32]);
                return Some(linger.as_bytes().to_vec());
            }
            (SOL_TCP, TCP_INFO) => return Some(self.tcp_info()),
            (SOL_TCP, TCP_CONGESTION) => return Some(format!("{:\0<16}", options.algorithm.name()).into()),
            (SOL_TCP, TCP_QUICKACK) => (!self.stack().tcp_info(self.id).is_interactive).into(),
            (SOL_SOCKET, SO_MARK) => options.sender.mark,
            (SOL_TCP, TCP_DEFER_ACCEPT) => deferred_seconds(options.defer_accept_retries),
            (SOL_TCP, TCP_LINGER2) => options.fin_wait_ns.map_or(u32::MAX, |ns| (ns / SECOND_NS) as u32),
            (SOL_TCP, TCP_MAXSEG) => match (self.stack().tcp_info(self.id).segment_bytes, options.max_segment_bytes) {
                (0, 0) => 536,
                (0, bytes) | (bytes, _) => bytes as u32,
            },
            (SOL_IP, IP_MTU) | (SOL_IPV6, IPV6_MTU) => self.mtu(),
            _ => match slot(&mut options, name)? {
                Slot::Flag(flag) => (*flag).into(),
                Slot::Bytes(bytes) | Slot::Limit(bytes, _) => *bytes as u32,
                Slot::Count(count, _) => *count,
                Slot::Time(ns, unit_ns, ..) => (*ns / unit_ns) as u32,
            },
        };
        Some(value.as_bytes().to_vec())
    }

    /// Returns whether the option is one of the stack's.
    pub(super) fn set_stack_option(&self, name: Name, value: &[u8]) -> Result<bool> {
        let mut options = *self.stack().options(self.id);
        let within =
            |least, most| integer(name, value).ok().filter(|value| (least..=most).contains(value)).ok_or(Errno::EINVAL);
        let membership = |group: IpAddr, sender, member| {
            Ok(self.stack().set_membership(self.id, group, sender, member).map(|()| true)?)
        };
        match name {
            (SOL_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP) => {
                return membership(Ipv4Addr::from_octets(field(value, 0)?).into(), None, name.1 == IP_ADD_MEMBERSHIP);
            }
            (SOL_IP, IP_ADD_SOURCE_MEMBERSHIP | IP_DROP_SOURCE_MEMBERSHIP) => {
                let [group, _, sender] = field::<[[u8; 4]; 3]>(value, 0)?.map(IpAddr::from);
                return membership(group, Some(sender), name.1 == IP_ADD_SOURCE_MEMBERSHIP);
            }
            (SOL_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP) => {
                return membership(Ipv6Addr::from_octets(field(value, 0)?).into(), None, name.1 == IPV6_ADD_MEMBERSHIP);
            }
            (SOL_IPV6, IPV6_V6ONLY) if self.stack().summary(self.id).local.port() != 0 => return Err(Errno::EINVAL),
            (SOL_RAW | SOL_ICMPV6, ICMP_FILTER) => self.stack().set_icmp_filter(self.id, value)?,
            // ICMP always has its checksum.
            (SOL_RAW, IPV6_CHECKSUM) => {}
            (SOL_SOCKET, SO_MARK) => options.sender.mark = field(value, 0)?,
            (SOL_TCP, TCP_CONGESTION) => options.algorithm = congestion_control(value)?,
            (SOL_TCP, TCP_QUICKACK) => {
                let is_quick = integer(name, value)? != 0;
                self.network.with(|stack| stack.set_quick_ack(self.id, clock::now(), is_quick));
                return Ok(true);
            }
            (SOL_IP, IP_MULTICAST_IF) => {
                self.common.settings.borrow_mut().set(name, multicast_source(&self.network.tables(), value)?)
            }
            (SOL_UDP, UDP_CORK) if integer(name, value)? == 0 => return self.uncork().or(Ok(())).map(|()| false),
            (SOL_TCP, TCP_DEFER_ACCEPT) => {
                let seconds = integer(name, value)?.max(0).cast_unsigned();
                options.defer_accept_retries =
                    (0..255).find(|&count| deferred_seconds(count) >= seconds).unwrap_or(255);
            }
            (SOL_TCP, TCP_LINGER2) => {
                let seconds = u64::try_from(integer(name, value)?).ok();
                options.fin_wait_ns = seconds.map(|seconds| seconds.min(120) * SECOND_NS);
            }
            (SOL_SOCKET, SO_SNDBUF | SO_SNDBUFFORCE) => {
                (options.send_buffer_bytes, options.fixes_send_buffer) =
                    (check_size(&self.common, name, value)? as usize, true);
            }
            (SOL_SOCKET, SO_RCVBUF | SO_RCVBUFFORCE) => {
                options.receive_buffer_bytes = check_size(&self.common, name, value)? as usize;
                options.fixes_receive_buffer = true;
            }
            (SOL_TCP, TCP_MAXSEG) => options.max_segment_bytes = within(88, 32_767).or_else(|_| within(0, 0))? as usize,
            (SOL_SOCKET, SO_LINGER) => {
                let [on, seconds]: [u32; 2] = field(value, 0)?;
                options.linger_ns = (on != 0).then_some(u64::from(seconds) * SECOND_NS);
            }
            _ => match slot(&mut options, name) {
                None => return Ok(false),
                Some(Slot::Flag(flag)) => *flag = integer(name, value)? != 0,
                Some(Slot::Bytes(bytes)) => {
                    *bytes = check_plain(name, value)?.max(1) as usize;
                    self.common.settings.borrow_mut().set(name, *bytes as i32);
                }
                Some(Slot::Limit(bytes, least)) => {
                    *bytes = Some(integer(name, value)?.cast_unsigned())
                        .filter(|&it| it != 0)
                        .map_or(0, |it| it.max(least)) as usize;
                }
                Some(Slot::Count(count, most)) => *count = within(1, most)? as u32,
                Some(Slot::Time(ns, unit_ns, least, most)) => *ns = within(least, most)? as u64 * unit_ns,
            },
        }
        self.network.with(|stack| stack.set_options(self.id, clock::now(), options));
        Ok(true)
    }

    /// Linux's `tcp_info`. The fields that the stack does not keep are zero.
    fn tcp_info(&self) -> Vec<u8> {
        let (mtu, stack) = (self.mtu(), self.stack());
        let (summary, info) = (stack.summary(self.id), stack.tcp_info(self.id));
        let state = if summary.state == State::TimeWait { State::Closed } else { summary.state };
        let mut bytes = vec![0; INFO_BYTES];
        bytes[..4].copy_from_slice(&[state as u8, info.trouble, info.retransmits as u8, info.probes as u8]);
        let mut put = |offset: usize, value: u64| bytes[offset..][..4].copy_from_slice((value as u32).as_bytes());
        put(core::mem::offset_of!(tcp_info, tcpi_rto), info.timeout_ns / 1000);
        put(core::mem::offset_of!(tcp_info, tcpi_snd_mss), info.segment_bytes as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_rcv_mss), info.segment_bytes as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_pmtu), mtu.into());
        put(core::mem::offset_of!(tcp_info, tcpi_snd_cwnd), info.window.into());
        put(core::mem::offset_of!(tcp_info, tcpi_snd_ssthresh), info.threshold.into());
        put(core::mem::offset_of!(tcp_info, tcpi_sacked), info.sacked_segments as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_lost), info.lost_segments as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_retrans), info.resent_segments as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_total_retrans), info.total_resent_segments.into());
        put(core::mem::offset_of!(tcp_info, tcpi_rtt), info.round_trip_ns / 1000);
        put(core::mem::offset_of!(tcp_info, tcpi_rttvar), info.round_trip_variance_ns / 1000);
        put(core::mem::offset_of!(tcp_info, tcpi_notsent_bytes), info.unsent_bytes as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_unacked), info.unacknowledged_segments as u64);
        if summary.peer.is_some() {
            let ms_since = |ns: u64| clock::now().saturating_sub(ns) / MILLISECOND_NS;
            put(core::mem::offset_of!(tcp_info, tcpi_min_rtt), info.least_round_trip_ns.div_ceil(1000));
            put(core::mem::offset_of!(tcp_info, tcpi_last_data_sent), ms_since(info.sent_ns));
            put(core::mem::offset_of!(tcp_info, tcpi_last_data_recv), ms_since(info.received_ns));
            put(core::mem::offset_of!(tcp_info, tcpi_last_ack_recv), ms_since(info.heard_ns));
        }
        let counts = [info.acknowledged_bytes, info.received_bytes];
        bytes[core::mem::offset_of!(tcp_info, tcpi_bytes_acked)..][..16].copy_from_slice(counts.as_bytes());
        bytes
    }
}
