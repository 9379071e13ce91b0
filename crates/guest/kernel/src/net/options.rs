//! Socket options, apart from those that a family keeps itself.

use super::{
    address::field,
    calls::find,
    control::Credentials,
    inet::{UDP_CORK, UDP_GRO, UDP_SEGMENT},
    socket::{Common, SocketFile},
};
use crate::{machine, prelude::*, time::Timeval};
use core::ops::RangeInclusive;
use linux_raw_sys::{
    general::{CAP_NET_ADMIN, CAP_NET_RAW},
    net::*,
    netlink::*,
};
use lockstep_netstack::Sysctls;

pub const CALLS: &[Call] = calls![__NR_getsockopt => getsockopt, __NR_setsockopt => setsockopt];

/// An option's level and number.
pub type Name = (u32, u32);

/// The most that anyone may ask for. A Unix datagram of this size must still fit the kernel's heap.
const MAX_ASKED_BYTES: u32 = 32 << 20;
const MAX_VALUE_BYTES: usize = 256;

enum Values {
    Flag,
    /// Where it starts at -1, that value restores the default.
    Range(RangeInclusive<i32>),
}

/// An integer option that is only stored, with its default. Whatever it governs looks it up.
fn plain(name: Name) -> Option<(i32, Values)> {
    Some(match name {
        (SOL_SOCKET, SO_RCVLOWAT) => (1, Values::Range(0..=i32::MAX)),
        (SOL_SOCKET, SO_REUSEADDR | SO_REUSEPORT | SO_KEEPALIVE | SO_BROADCAST | SO_PASSCRED)
        | (SOL_IP, IP_PKTINFO | IP_RECVORIGDSTADDR | IP_RECVTTL | IP_RECVTOS)
        | (SOL_IPV6, IPV6_RECVPKTINFO | IPV6_RECVORIGDSTADDR | IPV6_RECVHOPLIMIT | IPV6_RECVTCLASS | IPV6_DONTFRAG)
        | (SOL_NETLINK, NETLINK_NO_ENOBUFS)
        | (SOL_UDP, UDP_CORK) => (0, Values::Flag),
        (SOL_IP, IP_MTU_DISCOVER) | (SOL_IPV6, IPV6_MTU_DISCOVER) => (1, Values::Range(0..=5)),
        (SOL_UDP, UDP_SEGMENT) => (0, Values::Range(0..=u16::MAX.into())),
        (SOL_IP, IP_TTL) | (SOL_IPV6, IPV6_UNICAST_HOPS) => (64, Values::Range(-1..=255)),
        (SOL_IP, IP_MULTICAST_TTL) | (SOL_IPV6, IPV6_MULTICAST_HOPS) => (1, Values::Range(-1..=255)),
        (SOL_IP, IP_TOS) | (SOL_IPV6, IPV6_TCLASS | IPV6_MULTICAST_IF) => (0, Values::Range(-1..=255)),
        (SOL_IP, IP_MULTICAST_IF) => (0, Values::Range(i32::MIN..=i32::MAX)),
        _ => return hint(name),
    })
}

/// An option that governs nothing, and so gives one of the behaviours that Linux allows under it.
fn hint(name: Name) -> Option<(i32, Values)> {
    Some(match name {
        // There are no device queues, and only IP packets have marks.
        (SOL_SOCKET, SO_INCOMING_NAPI_ID) => (0, Values::Range(0..=0)),
        (SOL_SOCKET, SO_PRIORITY | SO_MARK | SO_BUSY_POLL | SO_INCOMING_CPU) => (0, Values::Range(0..=i32::MAX)),
        (SOL_SOCKET, SO_DEBUG | SO_DONTROUTE | SO_NO_CHECK) => (0, Values::Flag),
        // No packet has IP options or urgent data.
        (SOL_IP, IP_RETOPTS) | (SOL_SOCKET, SO_OOBINLINE) => (0, Values::Flag),
        // Datagrams need not be merged.
        (SOL_UDP, UDP_GRO) => (0, Values::Flag),
        // By default Linux's servers give out no cookies, so every handshake is an ordinary one.
        (SOL_TCP, TCP_FASTOPEN) => (0, Values::Range(0..=i32::MAX)),
        (SOL_TCP, TCP_FASTOPEN_CONNECT) => (0, Values::Flag),
        // No reply has more to say.
        (SOL_NETLINK, NETLINK_BROADCAST_ERROR | NETLINK_CAP_ACK | NETLINK_EXT_ACK) => (0, Values::Flag),
        _ => return None,
    })
}

/// An accepted socket starts with a copy of its listener's.
#[derive(Clone, Default)]
pub struct Settings {
    /// Zero is no time-out.
    pub receive_timeout_ns: u64,
    pub send_timeout_ns: u64,
    /// The kind of control message that tells when data arrived, if the program wants one.
    pub stamp: Option<u32>,
    linger: [i32; 2],
    /// For sending and for receiving. Zero until the socket is made.
    buffer_bytes: [i32; 2],
    plain: BTreeMap<Name, i32>,
}

impl Settings {
    /// Gives a new socket its namespace's sizes, unless it has inherited others.
    pub fn choose_buffers(&mut self, sysctls: &Sysctls) {
        if self.buffer_bytes == [0; 2] {
            self.buffer_bytes =
                [sysctls.wmem_default, sysctls.rmem_default].map(|it| it.min(2 * MAX_ASKED_BYTES) as i32);
        }
    }

    /// The value of a [`plain`] option, or a buffer's size.
    pub fn get(&self, name: Name) -> i32 {
        match name {
            (SOL_SOCKET, SO_SNDBUF) => self.buffer_bytes[0],
            (SOL_SOCKET, SO_RCVBUF) => self.buffer_bytes[1],
            _ => self.plain.get(&name).copied().or_else(|| Some(plain(name)?.0)).unwrap_or(0),
        }
    }

    pub fn set(&mut self, name: Name, value: i32) {
        self.plain.insert(name, value);
    }

    pub fn is_set(&self, name: Name) -> bool {
        self.get(name) != 0
    }
}

/// The value to store for a [`plain`] option.
pub fn check_plain(name: Name, value: &[u8]) -> Result<i32> {
    let (default, values) = plain(name).ok_or_else(|| unknown(name))?;
    match (values, integer(name, value)?) {
        (Values::Flag, value) => Ok((value != 0).into()),
        (Values::Range(range), -1) if *range.start() == -1 => Ok(default),
        (Values::Range(range), value) => Some(value).filter(|value| range.contains(value)).ok_or(Errno::EINVAL),
    }
}

/// The size to give a buffer. Linux keeps it below the namespace's limit unless that is forced, and then doubles it.
pub fn check_size(socket: &Common, name: Name, value: &[u8]) -> Result<u32> {
    let sysctls = &socket.namespace.network.stack.borrow().sysctls;
    let (least, most) = match name.1 {
        SO_SNDBUF => (4608, sysctls.wmem_max),
        SO_RCVBUF => (2304, sysctls.rmem_max),
        SO_SNDBUFFORCE => (4608, u32::MAX),
        _ => (2304, u32::MAX),
    };
    Ok((2 * integer(name, value)?.cast_unsigned().min(most).min(MAX_ASKED_BYTES)).max(least))
}

/// IP's options may be given as one byte.
pub fn integer(name: Name, value: &[u8]) -> Result<i32> {
    match (name.0, value) {
        (SOL_IP, &[byte]) => Ok(byte.into()),
        _ => field(value, 0),
    }
}

fn unknown((level, number): Name) -> Errno {
    machine::unsupported(&format!("socket option {number} of level {level}"), Errno::ENOPROTOOPT)
}

fn has_level(socket: &SocketFile, level: u32) -> Result<()> {
    let kind = socket.common.kind;
    match (level, kind.domain) {
        (SOL_SOCKET, _) | (SOL_NETLINK, AF_NETLINK) | (SOL_IP, AF_INET | AF_INET6) | (SOL_IPV6, AF_INET6) => Ok(()),
        (SOL_TCP, AF_INET | AF_INET6) if kind.kind == SOCK_STREAM => Ok(()),
        (SOL_UDP, AF_INET | AF_INET6) if kind.protocol == IPPROTO_UDP as u32 => Ok(()),
        (SOL_RAW | SOL_ICMPV6, AF_INET | AF_INET6) if kind.kind == SOCK_RAW => Ok(()),
        (_, AF_UNIX) => Err(Errno::EOPNOTSUPP),
        _ => Err(Errno::ENOPROTOOPT),
    }
}

fn getsockopt(thread: &Thread, fd: i32, level: u32, number: u32, to: Addr, len: Ptr<i32>) -> Result<()> {
    let (_, socket) = find(thread, fd)?;
    let room = usize::try_from(len.read()?).map_err(|_| Errno::EINVAL)?;
    has_level(&socket, level)
        .map_err(|error| if socket.common.kind.domain == AF_INET { Errno::EOPNOTSUPP } else { error })?;
    let mut value = socket.family.option((level, number)).unwrap_or_else(|| get(&socket, (level, number)))?;
    value.truncate(room);
    to.write_slice(&value)?;
    len.write(&(value.len() as i32))
}

fn get(socket: &SocketFile, name: Name) -> Result<Vec<u8>> {
    let nobody = || Credentials { pid: Default::default(), uid: u32::MAX, gid: u32::MAX };
    let (kind, settings) = (socket.common.kind, socket.common.settings.borrow());
    let timeval = |ns: u64| Ok(Timeval::from_ns(ns).as_bytes().to_vec());
    let value = match name {
        (SOL_SOCKET, SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW) => return timeval(settings.receive_timeout_ns),
        (SOL_SOCKET, SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW) => return timeval(settings.send_timeout_ns),
        (SOL_SOCKET, SO_LINGER) => return Ok(settings.linger.as_bytes().to_vec()),
        (SOL_SOCKET, SO_PEERCRED) => return Ok(socket.family.peer_credentials().unwrap_or_else(nobody).encode()),
        (SOL_SOCKET, SO_BINDTODEVICE) | (SOL_IP, IP_OPTIONS) => return Ok(Vec::new()),
        (SOL_SOCKET, SO_PEERSEC | SO_SNDBUFFORCE | SO_RCVBUFFORCE) => return Err(Errno::ENOPROTOOPT),
        (SOL_SOCKET, SO_DOMAIN) => kind.domain,
        (SOL_SOCKET, SO_TYPE) => kind.kind,
        (SOL_SOCKET, SO_PROTOCOL) => kind.protocol,
        (SOL_SOCKET, SO_SNDLOWAT) => 1,
        (SOL_SOCKET, SO_SNDBUF | SO_RCVBUF) => settings.get(name).cast_unsigned(),
        (SOL_SOCKET, SO_TIMESTAMP_OLD | SO_TIMESTAMPNS_OLD) => (settings.stamp == Some(name.1)).into(),
        (SOL_SOCKET, SO_ACCEPTCONN) => socket.family.is_listening().into(),
        (SOL_SOCKET, SO_ERROR) => socket.take_error().map_or(0, |error| error.0),
        _ => plain(name).map(|_| settings.get(name).cast_unsigned()).ok_or_else(|| unknown(name))?,
    };
    Ok(value.as_bytes().to_vec())
}

fn setsockopt(thread: &Thread, fd: i32, level: u32, number: u32, from: Addr, len: i32) -> Result<()> {
    let (_, socket) = find(thread, fd)?;
    let value = from.read_vec(usize::try_from(len).map_err(|_| Errno::EINVAL)?.min(MAX_VALUE_BYTES))?;
    has_level(&socket, level)?;
    let name = (level, number);
    if matches!(name, (SOL_SOCKET, SO_SNDBUFFORCE | SO_RCVBUFFORCE)) {
        thread.credentials().require(CAP_NET_ADMIN)?;
    }
    let is_transparent = matches!(name, (SOL_IP, IP_TRANSPARENT) | (SOL_IPV6, IPV6_TRANSPARENT));
    if name == (SOL_SOCKET, SO_MARK) || is_transparent && integer(name, &value)? != 0 {
        thread.credentials().require(CAP_NET_RAW).or(thread.credentials().require(CAP_NET_ADMIN))?;
    }
    if let Some(result) = socket.family.set_option(name, &value) {
        return result;
    }
    let mut settings = socket.common.settings.borrow_mut();
    match name {
        (SOL_SOCKET, SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW) => settings.receive_timeout_ns = timeout_ns(&value)?,
        (SOL_SOCKET, SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW) => settings.send_timeout_ns = timeout_ns(&value)?,
        (SOL_SOCKET, SO_LINGER) => settings.linger = field(&value, 0)?,
        (SOL_SOCKET, SO_TYPE | SO_DOMAIN | SO_PROTOCOL | SO_ERROR | SO_SNDLOWAT) => return Err(Errno::ENOPROTOOPT),
        (SOL_SOCKET, SO_SNDBUF | SO_SNDBUFFORCE | SO_RCVBUF | SO_RCVBUFFORCE) => {
            let receives = matches!(number, SO_RCVBUF | SO_RCVBUFFORCE);
            settings.buffer_bytes[usize::from(receives)] = check_size(&socket.common, name, &value)? as i32;
        }
        (SOL_SOCKET, SO_TIMESTAMP_OLD | SO_TIMESTAMPNS_OLD) => {
            settings.stamp = (integer(name, &value)? != 0).then_some(number)
        }
        _ => settings.set(name, check_plain(name, &value)?),
    }
    Ok(())
}

/// A negative time-out is the shortest one.
fn timeout_ns(timeval: &[u8]) -> Result<u64> {
    let timeval: Timeval = field(timeval, 0)?;
    if timeval.seconds < 0 { Ok(1) } else { timeval.to_ns().or(Err(Errno::EDOM)) }
}
