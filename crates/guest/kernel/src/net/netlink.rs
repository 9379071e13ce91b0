//! Netlink sockets. Each of the [`PROTOCOLS`] answers its own messages.

use super::{
    address::{self, Address, field},
    network::Network,
    options::{Name, Settings},
    socket::{Common, Incoming, Kind, Outgoing, SocketFamily, SocketFile},
};
use crate::{
    machine,
    ns::Namespace,
    prelude::*,
    process,
    sched::{Events, clock},
    vfs::{self, tree::Body},
};
use linux_raw_sys::{
    general::CAP_NET_ADMIN,
    net::{AF_NETLINK, MSG_PEEK, SO_RCVBUF, SO_SNDBUF, SOCK_DGRAM, SOCK_RAW, SOL_NETLINK, SOL_SOCKET},
    netlink::*,
};
use lockstep_netlink::{Answer, Header, Message, Request, requests};
use lockstep_routing::{
    NamespaceId,
    netlink::{self, Reference, Snapshot},
};

/// What the shortest reply takes of a socket's buffer on Linux.
const REPLY_COST_BYTES: usize = 832;

/// Serves the requests of one datagram.
type Protocol = fn(&Netlink, &[u8]);

const PROTOCOLS: &[(u32, Protocol)] = &[
    (NETLINK_ROUTE, |socket, datagram| socket.serve_each(datagram, serve_route)),
    (NETLINK_SOCK_DIAG, |socket, datagram| socket.serve_each(datagram, super::sock_diag::serve)),
    (NETLINK_NETFILTER, serve_netfilter),
];

struct Netlink {
    this: Weak<Self>,
    common: Rc<Common>,
    protocol: Protocol,
    /// Zero until it is bound.
    port: Cell<u32>,
    replies: RefCell<VecDeque<Vec<u8>>>,
    /// A reply was dropped for want of room, and the program has yet to hear of it.
    overran: Cell<bool>,
    /// A bit for each group that it listens to, and what it has been told of them.
    groups: Cell<u32>,
    known: RefCell<Snapshot>,
}

static SUBSCRIBERS: Global<RefCell<Vec<Weak<Netlink>>>> = Global::new(RefCell::new(Vec::new()));

pub fn open(kind: Kind) -> Result<Rc<SocketFile>> {
    if !matches!(kind.kind, SOCK_RAW | SOCK_DGRAM) {
        return Err(Errno::ESOCKTNOSUPPORT);
    }
    let Some(&(_, protocol)) = PROTOCOLS.iter().find(|(number, _)| *number == kind.protocol) else {
        return Err(machine::unsupported(&format!("netlink protocol {}", kind.protocol), Errno::EPROTONOSUPPORT));
    };
    let (common, (port, replies, overran, groups, known)) =
        (Common::new(kind, Settings::default()), Default::default());
    let socket =
        Rc::new_cyclic(|this| Netlink { this: this.clone(), common, protocol, port, replies, overran, groups, known });
    Ok(SocketFile::new(socket.common.clone(), socket))
}

/// Tells the sockets that listen what has become of their namespaces' links, addresses and routes.
pub(super) fn announce_changes() {
    let subscribers = SUBSCRIBERS.borrow().clone();
    for socket in subscribers.iter().filter_map(Weak::upgrade) {
        let old = socket.known.replace(socket.snapshot());
        let changes = socket.known.borrow().changes_since(&old);
        for Message { kind, body } in changes {
            socket.post(|| vec![Header::default().message(kind, 0, &body)]);
        }
    }
}

/// What `mq_notify` sends to a socket, for the C library to start a thread on. It says whether a message came.
pub struct Cookie {
    socket: Rc<Netlink>,
    bytes: [u8; 32],
}

impl Cookie {
    pub fn new(socket: &crate::file::OpenFile, bytes: [u8; 32]) -> Result<Self> {
        let family: Rc<dyn core::any::Any> = socket.downcast::<SocketFile>().ok_or(Errno::ENOTSOCK)?.family.clone();
        Ok(Self { socket: family.downcast().or(Err(Errno::EINVAL))?, bytes })
    }

    pub fn send(mut self, has_message: bool) {
        self.bytes[31] = if has_message { 1 } else { 2 };
        self.socket.post(|| vec![self.bytes.into()]);
    }
}

fn netlink_address(port: u32, groups: u32) -> Address {
    address::build(AF_NETLINK, &[&[0; 2], port.as_bytes(), groups.as_bytes()])
}

fn resolve(reference: Reference) -> Result<NamespaceId> {
    let thread = process::current();
    match reference {
        Reference::Process(number) => {
            Ok(thread.process.find_thread(number).ok_or(Errno::ESRCH)?.namespaces().net.network.id)
        }
        Reference::Descriptor(fd) => match &vfs::location_of(&thread.files().get(fd)?).as_last_seen().inode().body {
            Body::Namespace(Namespace::Net(namespace)) => Ok(namespace.network.id),
            _ => Err(Errno::EINVAL),
        },
    }
}

fn serve_route(network: &Network, request: &Request) -> Result<Answer> {
    let (kind, flags, body) = (request.kind(), request.header.flags.into(), request.body);
    let (may_change, resolve) = (super::may(CAP_NET_ADMIN), &|named| resolve(named).map_err(|error| error.0));
    let request = netlink::Request { namespace: network.id, kind, flags, body, may_change, resolve };
    let outcome = netlink::serve(&mut network.topology.borrow_mut(), &request);
    if request.is_change() {
        announce_changes();
        // Other members are told of a new address.
        network.with(|_| ());
    }
    Ok(outcome?)
}

fn serve_netfilter(socket: &Netlink, datagram: &[u8]) {
    let (network, is_privileged) = (&socket.common.namespace.network, super::may(CAP_NET_ADMIN));
    let mut topology = network.topology.borrow_mut();
    let outcomes =
        lockstep_netfilter::netlink::serve(topology.netfilter(network.id), clock::now(), is_privileged, datagram);
    drop(topology);
    network.count_filters();
    outcomes.into_iter().for_each(|(request, outcome)| socket.reply(&request, outcome.map_err(Errno::from)));
}

impl Netlink {
    /// Programs expect the process id, as their first socket gets on Linux.
    fn port(&self) -> u32 {
        self.port.update(|port| if port == 0 { process::current().process.own_pid() } else { port });
        self.port.get()
    }

    fn snapshot(&self) -> Snapshot {
        let network = &self.common.namespace.network;
        Snapshot::new(&network.topology.borrow(), network.id, self.groups.get())
    }

    fn subscribe(&self, groups: u32) -> Result<()> {
        let protocol = self.common.kind.protocol;
        if groups != 0 && protocol != NETLINK_ROUTE {
            return Err(machine::unsupported(&format!("listening to netlink protocol {protocol}"), Errno::EOPNOTSUPP));
        }
        self.groups.set(groups);
        let mut subscribers = SUBSCRIBERS.borrow_mut();
        subscribers.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&self.this));
        if groups != 0 {
            subscribers.push(self.this.clone());
            self.known.replace(self.snapshot());
        }
        Ok(())
    }

    /// Queues some datagrams, which are only made if there is room.
    fn post(&self, make: impl FnOnce() -> Vec<Vec<u8>>) {
        if self.replies.borrow().len() < self.buffer_bytes(SO_RCVBUF) / REPLY_COST_BYTES {
            let datagrams = make();
            self.replies.borrow_mut().extend(datagrams);
        } else if !self.common.settings.borrow().is_set((SOL_NETLINK, NETLINK_NO_ENOBUFS)) {
            self.overran.set(true);
        }
        self.common.queue.notify(self.poll() - Events::OUT);
    }

    fn buffer_bytes(&self, option: u32) -> usize {
        self.common.settings.borrow().get((SOL_SOCKET, option)) as usize
    }

    fn reply(&self, request: &Request, outcome: Result<Answer>) {
        let port = self.port();
        if outcome != Ok(Answer::DONE) || request.has(NLM_F_ACK) {
            self.post(|| request.replies(port, outcome.map_err(|error| error.0)));
        }
    }

    /// For a protocol whose requests stand alone.
    fn serve_each(&self, datagram: &[u8], serve: fn(&Network, &Request) -> Result<Answer>) {
        for request in requests(datagram) {
            let network = &self.common.namespace.network;
            self.reply(&request, if request.is_for_protocol() { serve(network, &request) } else { Ok(Answer::DONE) });
        }
    }
}

impl SocketFamily for Netlink {
    fn bind(&self, address: &[u8]) -> Result<()> {
        self.connect(address)?;
        let [port, groups] = field(address, 4)?;
        if self.port.get() != 0 && self.port.get() != port {
            return Err(Errno::EINVAL);
        }
        self.port.set(port);
        self.port();
        self.subscribe(groups)
    }

    fn set_option(&self, name: Name, value: &[u8]) -> Option<Result<()>> {
        // `ip` asks at each start, and filters lists itself either way. So this is not worth a line in the report.
        if name == (SOL_NETLINK, NETLINK_GET_STRICT_CHK) {
            return Some(Err(Errno::ENOPROTOOPT));
        }
        let (SOL_NETLINK, change @ (NETLINK_ADD_MEMBERSHIP | NETLINK_DROP_MEMBERSHIP)) = name else { return None };
        let group = field::<u32>(value, 0).and_then(|group| group.checked_sub(1).ok_or(Errno::EINVAL));
        // The higher groups are of things that a guest does not have.
        Some(group.map(|group| 1u32.unbounded_shl(group)).and_then(|bit| {
            self.subscribe(if change == NETLINK_ADD_MEMBERSHIP {
                self.groups.get() | bit
            } else {
                self.groups.get() & !bit
            })
        }))
    }

    /// The kernel is the only peer.
    fn connect(&self, address: &[u8]) -> Result<()> {
        if address::domain_of(address)? == AF_NETLINK && address.len() >= 12 { Ok(()) } else { Err(Errno::EINVAL) }
    }

    fn local_address(&self) -> Address {
        netlink_address(self.port.get(), self.groups.get())
    }

    fn peer_address(&self) -> Result<Address> {
        Ok(netlink_address(0, 0))
    }

    fn send(&self, _: &mut Outgoing, data: &mut Reader) -> Result<()> {
        if data.remaining() > self.buffer_bytes(SO_SNDBUF) {
            return Err(Errno::EMSGSIZE);
        }
        (self.protocol)(self, &data.read_vec(usize::MAX)?);
        Ok(())
    }

    fn receive(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        self.take_error().map_or(Ok(()), Err)?;
        let mut replies = self.replies.borrow_mut();
        let reply =
            if flags & MSG_PEEK == 0 { replies.pop_front() } else { replies.front().cloned() }.ok_or(Errno::EAGAIN)?;
        data.write(&reply)?;
        Ok(Incoming { len: reply.len(), from: netlink_address(0, 0), ..Incoming::default() })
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
