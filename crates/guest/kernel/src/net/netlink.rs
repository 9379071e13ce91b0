//! The part of `NETLINK_ROUTE` that lists interfaces, addresses and routes. Nothing can be changed.

use super::{
    address::{self, Address, field, octets},
    interfaces::{self, ETHERNET, Interface, LOOPBACK, ROUTES, Route},
    options::{BUFFER_BYTES, Settings},
    socket::{Common, Family, Incoming, Kind, Outgoing, SocketFile},
};
use crate::{machine, prelude::*, process, sched::Events};
use core::net::IpAddr;
use linux_raw_sys::{
    net::{AF_INET, AF_INET6, AF_NETLINK, AF_UNSPEC, MSG_PEEK, SOCK_DGRAM, SOCK_RAW, SOL_NETLINK},
    netlink::{rt_class_t::RT_TABLE_MAIN, rt_scope_t::*, rtattr_type_t::*, *},
};

const HEADER_BYTES: usize = size_of::<Header>();
const MAX_QUEUED_REPLIES: usize = 256;

/// Linux's `nlmsghdr`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    len: u32,
    kind: u16,
    flags: u16,
    sequence: u32,
    port: u32,
}

struct Netlink {
    common: Rc<Common>,
    /// Zero until it is bound.
    port: Cell<u32>,
    replies: RefCell<VecDeque<Vec<u8>>>,
    /// A reply was dropped for want of room, and the program has yet to hear of it.
    overran: Cell<bool>,
}

pub fn open(kind: Kind) -> Result<Rc<SocketFile>> {
    match (kind.kind, kind.protocol) {
        (SOCK_RAW | SOCK_DGRAM, NETLINK_ROUTE) => {}
        (SOCK_RAW | SOCK_DGRAM, number) => {
            return Err(machine::unsupported(&format!("netlink protocol {number}"), Errno::EPROTONOSUPPORT));
        }
        _ => return Err(Errno::ESOCKTNOSUPPORT),
    }
    let common = Common::new(kind, Settings::default());
    Ok(SocketFile::new(
        common.clone(),
        Rc::new(Netlink { common, port: Cell::new(0), replies: RefCell::default(), overran: Cell::new(false) }),
    ))
}

fn netlink_address(port: u32) -> Address {
    address::build(AF_NETLINK, &[&[0; 2], port.as_bytes(), &[0; 4]])
}

fn domain_of(ip: IpAddr) -> u8 {
    (if ip.is_ipv4() { AF_INET } else { AF_INET6 }) as u8
}

/// The body of a reply: a fixed part, and then attributes.
struct Body(Vec<u8>);

impl Body {
    fn with(mut self, kind: u32, value: &[u8]) -> Self {
        self.0.extend_from_slice([4 + value.len() as u16, kind as u16].as_bytes());
        self.0.extend_from_slice(value);
        self.0.resize(self.0.len().next_multiple_of(4), 0);
        self
    }

    fn with_optional(self, kind: u32, ip: Option<IpAddr>) -> Self {
        match ip {
            Some(ip) => self.with(kind, &octets(ip)),
            None => self,
        }
    }
}

/// The value of one of a request's attributes, which follow its fixed part.
fn attribute(request: &[u8], fixed_bytes: usize, wanted: u32) -> Option<&[u8]> {
    let mut rest = request.get(fixed_bytes..)?;
    loop {
        let [len, kind]: [u16; 2] = field(rest, 0).ok()?;
        let value = rest.get(4..len.into())?;
        if u32::from(kind) == wanted {
            return Some(value);
        }
        rest = rest.get(usize::from(len).next_multiple_of(4)..)?;
    }
}

fn link(interface: &Interface) -> Body {
    const OPERATING: u8 = 6;
    let fixed = [[0, interface.hardware_kind].as_bytes(), [interface.index, interface.flags, 0].as_bytes()].concat();
    Body(fixed)
        .with(IFLA_IFNAME as u32, &[interface.name.as_bytes(), &[0]].concat())
        .with(IFLA_TXQLEN as u32, interfaces::QUEUE_LEN.as_bytes())
        .with(IFLA_OPERSTATE as u32, &[OPERATING])
        .with(IFLA_MTU as u32, interface.mtu.as_bytes())
        .with(IFLA_ADDRESS as u32, &interface.hardware_address)
        .with(IFLA_BROADCAST as u32, &[if interface.broadcast.is_some() { 0xff } else { 0 }; 6])
}

fn addresses(interface: &Interface) -> [Body; 2] {
    let scope = if interface.index == LOOPBACK { RT_SCOPE_HOST } else { RT_SCOPE_UNIVERSE } as u8;
    let start = |ip: IpAddr, prefix| {
        let fixed = [&[domain_of(ip), prefix, IFA_F_PERMANENT as u8, scope], interface.index.as_bytes()].concat();
        Body(fixed).with(IFA_ADDRESS as u32, &octets(ip))
    };
    let v4 = start(interface.v4.0.into(), interface.v4.1)
        .with(IFA_LOCAL as u32, &interface.v4.0.octets())
        .with_optional(IFA_BROADCAST as u32, interface.broadcast.map(IpAddr::V4))
        .with(IFA_LABEL as u32, &[interface.name.as_bytes(), &[0]].concat());
    [v4, start(interface.v6.0.into(), interface.v6.1)]
}

fn route(&Route { network, prefix, gateway }: &Route) -> Body {
    let interface = &interfaces::all()[usize::from(!network.is_loopback())];
    let source = if network.is_ipv4() { IpAddr::V4(interface.v4.0) } else { IpAddr::V6(interface.v6.0) };
    let scope = if gateway.is_none() && network.is_ipv4() { RT_SCOPE_LINK } else { RT_SCOPE_UNIVERSE } as u8;
    let (table, origin, kind) = (RT_TABLE_MAIN as u8, RTPROT_BOOT as u8, RTN_UNICAST as u8);
    Body(vec![domain_of(network), prefix, 0, 0, table, origin, scope, kind, 0, 0, 0, 0])
        .with(RTA_TABLE as u32, u32::from(table).as_bytes())
        .with_optional(RTA_DST as u32, (prefix > 0).then_some(network))
        .with_optional(RTA_GATEWAY as u32, gateway)
        .with(RTA_PREFSRC as u32, &octets(source))
        .with(RTA_OIF as u32, (if network.is_loopback() { LOOPBACK } else { ETHERNET }).as_bytes())
}

/// The route that a packet to this address takes.
fn route_to(destination: &[u8]) -> Result<Body> {
    let network =
        field::<[u8; 16]>(destination, 0).map(IpAddr::from).or(field::<[u8; 4]>(destination, 0).map(IpAddr::from))?;
    let covering = ROUTES.iter().filter(|route| {
        route.network.is_ipv4() == network.is_ipv4()
            && destination.starts_with(&octets(route.network)[..usize::from(route.prefix / 8)])
    });
    let gateway =
        covering.max_by_key(|route| route.prefix).and_then(|route| route.gateway).filter(|_| !network.is_loopback());
    Ok(route(&Route { network, prefix: 8 * octets(network).len() as u8, gateway }))
}

fn answer(kind: u32, dump: bool, request: &[u8]) -> Result<Vec<Body>> {
    const GET_LINK: u32 = RTM_GETLINK as u32;
    const GET_ADDRESS: u32 = RTM_GETADDR as u32;
    const GET_ROUTE: u32 = RTM_GETROUTE as u32;
    let domain = request.first().copied().unwrap_or(0);
    let wanted = |body: &Body| u32::from(domain) == AF_UNSPEC || body.0[0] == domain;
    Ok(match (kind, dump) {
        (GET_LINK, true) => interfaces::all().iter().map(link).collect(),
        (GET_LINK, false) => {
            let name = attribute(request, 16, IFLA_IFNAME as u32);
            vec![link(&name.map_or_else(|| interfaces::numbered(field(request, 4)?), interfaces::named)?)]
        }
        (GET_ADDRESS, true) => {
            let mut bodies: Vec<_> = interfaces::all().iter().flat_map(addresses).filter(wanted).collect();
            bodies.sort_by_key(|body| body.0[0]);
            bodies
        }
        (GET_ROUTE, true) => ROUTES.iter().map(route).filter(wanted).collect(),
        (GET_ROUTE, false) => vec![route_to(attribute(request, 12, RTA_DST as u32).ok_or(Errno::EINVAL)?)?],
        // Messages come in fours: new, delete, get and set. There are no neighbours, rules or queues to list.
        (_, true) if kind % 4 == 2 => Vec::new(),
        _ => return Err(machine::unsupported(&format!("netlink route message {kind}"), Errno::EOPNOTSUPP)),
    })
}

impl Netlink {
    /// Programs expect the process id, as their first socket gets on Linux.
    fn port(&self) -> u32 {
        self.port.update(|port| if port == 0 { process::current().process.own_pid() } else { port });
        self.port.get()
    }

    fn reply(&self, request: Header, body: &[u8]) {
        let message = |kind: u32, flags: u32, body: &[u8]| {
            let len = (HEADER_BYTES + body.len()) as u32;
            [Header { len, kind: kind as u16, flags: flags as u16, port: self.port(), ..request }.as_bytes(), body]
                .concat()
        };
        let status = |code: i32| message(NLMSG_ERROR, NLM_F_CAPPED, &[code.as_bytes(), request.as_bytes()].concat());
        let (kind, flags) = (u32::from(request.kind), u32::from(request.flags));
        let dump = flags & NLM_F_DUMP != 0;
        let mut replies = self.replies.borrow_mut();
        match answer(kind, dump, body) {
            Err(error) => replies.push_back(status(-error.0.cast_signed())),
            Ok(bodies) => {
                let flag = if dump { NLM_F_MULTI } else { 0 };
                let messages: Vec<u8> = bodies.iter().flat_map(|body| message(kind - 2, flag, &body.0)).collect();
                replies.extend(Some(messages).filter(|messages| !messages.is_empty()));
                replies.extend(dump.then(|| message(NLMSG_DONE, flag, &[0; 4])));
                replies.extend((!dump && flags & NLM_F_ACK != 0).then(|| status(0)));
            }
        }
    }
}

impl Family for Netlink {
    fn bind(&self, address: &[u8]) -> Result<()> {
        self.connect(address)?;
        let port = field(address, 4)?;
        if self.port.get() != 0 && self.port.get() != port {
            return Err(Errno::EINVAL);
        }
        self.port.set(port);
        self.port();
        Ok(())
    }

    /// The kernel is the only peer.
    fn connect(&self, address: &[u8]) -> Result<()> {
        if address::domain_of(address)? == AF_NETLINK && address.len() >= 12 { Ok(()) } else { Err(Errno::EINVAL) }
    }

    fn local_address(&self) -> Address {
        netlink_address(self.port.get())
    }

    fn peer_address(&self) -> Result<Address> {
        Ok(netlink_address(0))
    }

    fn send(&self, _: &mut Outgoing, data: &mut Reader) -> Result<()> {
        if data.remaining() > BUFFER_BYTES as usize {
            return Err(Errno::EMSGSIZE);
        }
        let bytes = data.read_vec(usize::MAX)?;
        let mut rest = &bytes[..];
        while let Ok(header) = field::<Header>(rest, 0)
            && let Some(body) = rest.get(HEADER_BYTES..header.len as usize)
        {
            if self.replies.borrow().len() < MAX_QUEUED_REPLIES {
                self.reply(header, body);
            } else if !self.common.settings.borrow().is_set((SOL_NETLINK, NETLINK_NO_ENOBUFS)) {
                self.overran.set(true);
            }
            self.common.queue.notify(self.poll() - Events::OUT);
            rest = rest.get((header.len as usize).next_multiple_of(4)..).unwrap_or_default();
        }
        Ok(())
    }

    fn receive(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        self.take_error().map_or(Ok(()), Err)?;
        let mut replies = self.replies.borrow_mut();
        let reply =
            if flags & MSG_PEEK == 0 { replies.pop_front() } else { replies.front().cloned() }.ok_or(Errno::EAGAIN)?;
        data.write(&reply)?;
        Ok(Incoming { len: reply.len(), from: netlink_address(0), ..Incoming::default() })
    }

    fn poll(&self) -> Events {
        let mut events = Events::OUT;
        events.set(Events::IN, !self.replies.borrow().is_empty());
        events.set(Events::ERR, self.overran.get());
        events
    }

    fn take_error(&self) -> Option<Errno> {
        self.overran.take().then_some(Errno::ENOBUFS)
    }

    fn queued(&self) -> (usize, usize) {
        (self.replies.borrow().front().map_or(0, Vec::len), 0)
    }
}
