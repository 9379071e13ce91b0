//! `NETLINK_SOCK_DIAG`, through which `ss` lists sockets.

use super::{
    address::{as_v6, field, octets},
    network::Network,
    socket::SocketFile,
    unix,
};
use crate::{machine, prelude::*, process, sched::clock};
use core::net::{IpAddr, SocketAddr};
use linux_raw_sys::{net::*, netlink::NLM_F_DUMP};
use lockstep_netlink::{Answer, Body, Message, Request, parse};
use lockstep_netstack::{IpFamily, Protocol, State, Summary};

const SOCK_DIAG_BY_FAMILY: u32 = 20;
const INET_DIAG_REQ_BYTECODE: u32 = 1;
const INET_DIAG_REQ_PROTOCOL: u32 = 3;
const INET_DIAG_INFO: u32 = 2;
const INET_DIAG_CONG: u32 = 4;
const INET_DIAG_SKV6ONLY: u32 = 11;

/// Linux's `inet_diag_sockid`, in the network's byte order. The local end comes first.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Ends {
    ports: [[u8; 2]; 2],
    addresses: [[u8; 16]; 2],
    link: u32,
    cookie: [u32; 2],
}

/// Linux's `inet_diag_req_v2`.
#[derive(FromBytes)]
#[repr(C)]
struct InetQuery {
    family: u8,
    protocol: u8,
    /// A bit for each attribute that is wanted, from the first.
    extensions: u8,
    _padding: u8,
    states: u32,
    ends: Ends,
}

/// Linux's `inet_diag_msg`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct InetEntry {
    family: u8,
    state: u8,
    timer: [u8; 2],
    ends: Ends,
    expires_ms: u32,
    queues: [u32; 2],
    uid: u32,
    inode: u32,
}

/// The sockets of a network that processes hold, by inode.
pub(super) fn held_sockets(network: &Network) -> BTreeMap<u64, Rc<SocketFile>> {
    let sockets = process::open_files().into_iter().filter_map(|open| open.downcast::<SocketFile>());
    sockets.filter(|it| it.common.namespace.network.id == network.id).map(|it| (it.common.inode, it)).collect()
}

pub(super) fn serve(network: &Network, request: &Request) -> Result<Answer> {
    if request.kind() != SOCK_DIAG_BY_FAMILY {
        return Err(machine::unsupported(&format!("sock_diag request {}", request.kind()), Errno::EOPNOTSUPP));
    }
    let is_dump = request.has(NLM_F_DUMP);
    let bodies = match field::<u8>(request.body, 0)?.into() {
        AF_INET | AF_INET6 => list_inet(network, request.body, is_dump)?,
        AF_UNIX => unix::list(held_sockets(network).into_values(), field(request.body, 0)?, is_dump),
        // As from a Linux that lacks the family's module, which `ss` expects.
        _ => return Err(Errno::ENOENT),
    };
    let mut messages = bodies.into_iter().map(|body| Message { kind: SOCK_DIAG_BY_FAMILY, body: body.0 });
    Ok(if is_dump {
        Answer::Dump(messages.collect())
    } else {
        Answer::Messages(vec![messages.next().ok_or(Errno::ENOENT)?])
    })
}

fn list_inet(network: &Network, body: &[u8], is_dump: bool) -> Result<Vec<Body>> {
    let (query, mut attributes) = parse::<InetQuery>(body)?;
    let filter = attributes.bytes(INET_DIAG_REQ_BYTECODE).unwrap_or_default();
    let family = if u32::from(query.family) == AF_INET { IpFamily::V4 } else { IpFamily::V6 };
    // MPTCP's number has TCP's in its low byte, so it comes as an attribute.
    let protocol = match attributes.value(INET_DIAG_REQ_PROTOCOL)?.unwrap_or(u32::from(query.protocol)) {
        number if number == IPPROTO_TCP as u32 => Protocol::Tcp,
        number if number == IPPROTO_UDP as u32 => Protocol::Udp,
        _ => return Err(Errno::ENOENT),
    };
    let is_of_kind = |it: &Summary| (it.family, it.protocol) == (family, protocol);
    let (held, mut bodies) = (held_sockets(network), Vec::new());
    for socket in network.with(|stack| stack.summaries(clock::now()).filter(is_of_kind).collect::<Vec<_>>()) {
        let both = [socket.local, socket.peer.unwrap_or((family.unspecified(), 0).into())];
        let inode = network.inode_of(socket.id);
        let ends = Ends::new(both, family, socket.id as u32);
        let is_wanted = match is_dump {
            // A TCP socket that is only bound is in none of Linux's tables.
            _ if (protocol, socket.state) == (Protocol::Tcp, State::Closed) => false,
            true => {
                query.states & 1 << socket.state as u8 != 0 && query.ends.has_ports_of(&ends) && passes(filter, both)?
            }
            false => (query.ends.ports, query.ends.addresses) == (ends.ports, ends.addresses),
        };
        if is_wanted {
            bodies.push(describe(&query, &socket, ends, inode, held.get(&inode)));
        }
    }
    Ok(bodies)
}

fn describe(query: &InetQuery, socket: &Summary, ends: Ends, inode: u64, file: Option<&Rc<SocketFile>>) -> Body {
    let option = |name| file.and_then(|file| file.family.option(name)?.ok());
    let extension = |kind: u32, name| {
        option(name).filter(|_| socket.protocol == Protocol::Tcp && query.extensions >> (kind - 1) & 1 != 0)
    };
    let backlog = || field(&option((SOL_TCP, TCP_INFO))?, core::mem::offset_of!(tcp_info, tcpi_sacked)).ok();
    let to_send = if socket.state == State::Listen { backlog().unwrap_or(0) } else { socket.send_queue as u32 };
    let (uid, queues) = (file.map_or(0, |file| file.common.uid), [socket.receive_queue as u32, to_send]);
    let (family, state, inode) = (query.family, socket.state as u8, inode as u32);
    let is_v6_only = option((SOL_IPV6, IPV6_V6ONLY)).filter(|_| socket.family == IpFamily::V6 && socket.peer.is_none());
    Body::new(InetEntry { family, state, timer: [0; 2], ends, expires_ms: 0, queues, uid, inode })
        .with_optional(INET_DIAG_SKV6ONLY, is_v6_only.map(|value| [value[0]]))
        .with_optional(INET_DIAG_INFO, extension(INET_DIAG_INFO, (SOL_TCP, TCP_INFO)))
        .with_optional(INET_DIAG_CONG, extension(INET_DIAG_CONG, (SOL_TCP, TCP_CONGESTION)))
}

impl Ends {
    fn new(both: [SocketAddr; 2], family: IpFamily, cookie: u32) -> Self {
        let padded = |end: SocketAddr| {
            let bytes = octets(if family == IpFamily::V6 { as_v6(end.ip()).into() } else { end.ip() });
            core::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))
        };
        Self {
            ports: both.map(|end| end.port().to_be_bytes()),
            addresses: both.map(padded),
            link: 0,
            cookie: [cookie, 0],
        }
    }

    /// A port of zero stands for any.
    fn has_ports_of(&self, other: &Self) -> bool {
        self.ports.iter().zip(other.ports).all(|(&own, others)| own == [0; 2] || own == others)
    }
}

/// Runs a filter. Each step tests one end and jumps forward. The socket passes if a jump lands just at the filter's end.
fn passes(filter: &[u8], [local, peer]: [SocketAddr; 2]) -> Result<bool> {
    let mut at = 0;
    while at < filter.len() {
        let ([code, if_yes], if_no): ([u8; 2], u16) = (field(filter, at)?, field(filter, at + 2)?);
        let port = || field::<u16>(filter, at + 6);
        let end = if matches!(code, 2 | 3 | 7 | 11) { local } else { peer };
        let holds = match code {
            0 | 1 => code == 0,
            2 | 4 => end.port() >= port()?,
            3 | 5 => end.port() <= port()?,
            7 | 8 => is_host(&filter[at + 4..], end)?,
            11 | 12 => end.port() == port()?,
            _ => return Err(machine::unsupported(&format!("sock_diag filter {code}"), Errno::EINVAL)),
        };
        at += Some(if holds { if_yes.into() } else { usize::from(if_no) })
            .filter(|&jump| jump >= 4)
            .ok_or(Errno::EINVAL)?;
    }
    Ok(at == filter.len())
}

/// Tests an end against Linux's `inet_diag_hostcond`: a family, a prefix's length, a port or -1, and an address.
fn is_host(condition: &[u8], end: SocketAddr) -> Result<bool> {
    let ([family, prefix_len], port): ([u8; 2], i32) = (field(condition, 0)?, field(condition, 4)?);
    let differing = match (family.into(), end.ip()) {
        (AF_UNSPEC, _) => Some(0),
        (AF_INET, IpAddr::V4(ip)) => Some(u128::from(u32::from_be_bytes(field(condition, 8)?) ^ ip.to_bits()) << 96),
        (AF_INET6, ip) => Some(u128::from_be_bytes(field(condition, 8)?) ^ as_v6(ip).to_bits()),
        _ => None,
    };
    Ok([-1, end.port().into()].contains(&port)
        && differing.is_some_and(|bits| bits.leading_zeros() >= prefix_len.into()))
}
