//! The socket options that the network stack acts on.

use super::Inet;
use crate::{
    net::{
        address::field,
        options::{Name, check_plain, integer},
    },
    prelude::*,
    sched::clock,
    time::SECOND_NS,
};
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use linux_raw_sys::net::*;
use lockstep_netstack::{MTU, Options, State};

const MILLISECOND_NS: u64 = 1_000_000;

const ICMP_FILTER: u32 = 1;
/// The size of `tcp_info`.
const INFO_BYTES: usize = 232;

/// Where an integer option is kept.
enum Slot<'a> {
    Flag(&'a mut bool),
    /// The stored value is checked as for other families.
    Bytes(&'a mut usize),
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
        (SOL_IP, IP_RECVERR) | (SOL_IPV6, IPV6_RECVERR) => Slot::Flag(&mut options.receive_errors),
        (SOL_IP, IP_MULTICAST_LOOP) | (SOL_IPV6, IPV6_MULTICAST_LOOP) => Slot::Flag(&mut options.multicast_loop),
        (SOL_TCP, TCP_NODELAY) => Slot::Flag(&mut options.no_delay),
        (SOL_TCP, TCP_KEEPCNT) => Slot::Count(&mut options.keep_count, 127),
        (SOL_TCP, TCP_SYNCNT) => Slot::Count(&mut options.syn_retries, 127),
        (SOL_TCP, TCP_KEEPIDLE) => Slot::Time(&mut options.keep_idle_ns, SECOND_NS, 1, 32_767),
        (SOL_TCP, TCP_KEEPINTVL) => Slot::Time(&mut options.keep_interval_ns, SECOND_NS, 1, 32_767),
        (SOL_TCP, TCP_USER_TIMEOUT) => Slot::Time(&mut options.user_timeout_ns, MILLISECOND_NS, 0, i32::MAX),
        _ => return None,
    })
}

impl Inet {
    pub(super) fn stack_option(&self, name: Name) -> Option<Vec<u8>> {
        let mut options = *self.stack().options(self.id);
        let value = match name {
            (SOL_SOCKET, SO_LINGER) => {
                let linger = options.linger_ns.map_or([0, 0], |ns| [1, (ns / SECOND_NS) as u32]);
                return Some(linger.as_bytes().to_vec());
            }
            (SOL_TCP, TCP_INFO) => return Some(self.tcp_info()),
            (SOL_TCP, TCP_CONGESTION) => return Some(b"reno\0\0\0\0\0\0\0\0\0\0\0\0".to_vec()),
            (SOL_TCP, TCP_MAXSEG) => match (self.stack().tcp_info(self.id).segment_bytes, options.max_segment_bytes) {
                (0, 0) => 536,
                (0, bytes) | (bytes, _) => bytes as u32,
            },
            (SOL_IP, IP_MTU) | (SOL_IPV6, IPV6_MTU) => MTU as u32,
            _ => match slot(&mut options, name)? {
                Slot::Flag(flag) => (*flag).into(),
                Slot::Bytes(bytes) => *bytes as u32,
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
        let membership =
            |group: IpAddr, member| Ok(self.stack().set_membership(self.id, group, member).map(|()| true)?);
        match name {
            (SOL_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP) => {
                return membership(Ipv4Addr::from_octets(field(value, 0)?).into(), name.1 == IP_ADD_MEMBERSHIP);
            }
            (SOL_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP) => {
                return membership(Ipv6Addr::from_octets(field(value, 0)?).into(), name.1 == IPV6_ADD_MEMBERSHIP);
            }
            (SOL_IPV6, IPV6_V6ONLY) if self.stack().summary(self.id).local.port() != 0 => return Err(Errno::EINVAL),
            (SOL_RAW | SOL_ICMPV6, ICMP_FILTER) => self.stack().set_icmp_filter(self.id, value)?,
            // There is no congestion to control, and ICMP always has its checksum.
            (SOL_TCP, TCP_CONGESTION) | (SOL_RAW, IPV6_CHECKSUM) => {}
            (SOL_TCP, TCP_MAXSEG) => options.max_segment_bytes = within(88, 32_767).or_else(|_| within(0, 0))? as usize,
            (SOL_SOCKET, SO_LINGER) => {
                let [on, seconds]: [u32; 2] = field(value, 0)?;
                options.linger_ns = (on != 0).then_some(u64::from(seconds) * SECOND_NS);
            }
            _ => match slot(&mut options, name) {
                None => return Ok(false),
                Some(Slot::Flag(flag)) => *flag = integer(name, value)? != 0,
                Some(Slot::Bytes(bytes)) => *bytes = check_plain(name, value)?.max(1) as usize,
                Some(Slot::Count(count, most)) => *count = within(1, most)? as u32,
                Some(Slot::Time(ns, unit_ns, least, most)) => *ns = within(least, most)? as u64 * unit_ns,
            },
        }
        self.network.with(|stack| stack.set_options(self.id, clock::now(), options));
        Ok(true)
    }

    /// Linux's `tcp_info`. The fields that have no meaning here are zero.
    fn tcp_info(&self) -> Vec<u8> {
        let stack = self.stack();
        let (summary, info) = (stack.summary(self.id), stack.tcp_info(self.id));
        let state = if summary.state == State::TimeWait { State::Closed } else { summary.state };
        let mut bytes = vec![0; INFO_BYTES];
        bytes[..4].copy_from_slice(&[state as u8, 0, info.retransmits as u8, info.probes as u8]);
        let mut put = |offset: usize, value: u64| bytes[offset..][..4].copy_from_slice((value as u32).as_bytes());
        put(core::mem::offset_of!(tcp_info, tcpi_rto), info.timeout_ns / 1000);
        put(core::mem::offset_of!(tcp_info, tcpi_snd_mss), info.segment_bytes as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_rcv_mss), info.segment_bytes as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_pmtu), MTU as u64);
        put(core::mem::offset_of!(tcp_info, tcpi_rtt), info.round_trip_ns / 1000);
        put(core::mem::offset_of!(tcp_info, tcpi_rttvar), info.round_trip_variance_ns / 1000);
        put(core::mem::offset_of!(tcp_info, tcpi_notsent_bytes), info.unsent_bytes as u64);
        if state == State::Listen {
            put(core::mem::offset_of!(tcp_info, tcpi_unacked), summary.receive_queue as u64);
        }
        bytes
    }
}
