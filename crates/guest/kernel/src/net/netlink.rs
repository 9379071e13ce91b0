//! `NETLINK_ROUTE` sockets. [`lockstep_routing::netlink`] answers their messages.

use super::{
    address::{self, Address, field},
    options::{BUFFER_BYTES, Name, Settings},
    socket::{Common, Incoming, Kind, Outgoing, SocketFamily, SocketFile},
};
use crate::{
    machine,
    ns::Namespace,
    prelude::*,
    process,
    sched::Events,
    vfs::{self, tree::Body},
};
use linux_raw_sys::{
    general::CAP_NET_ADMIN,
    net::{AF_NETLINK, MSG_PEEK, SOCK_DGRAM, SOCK_RAW, SOL_NETLINK},
    netlink::*,
};
use lockstep_routing::{
    NamespaceId,
    netlink::{self, Message, Reference, Request, Snapshot},
};

/// Linux fills a page with the entries of a list, and programs read no more at once.
const DATAGRAM_BYTES: usize = 3776;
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
    this: Weak<Self>,
    common: Rc<Common>,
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
    match (kind.kind, kind.protocol) {
        (SOCK_RAW | SOCK_DGRAM, NETLINK_ROUTE) => {}
        (SOCK_RAW | SOCK_DGRAM, number) => {
            return Err(machine::unsupported(&format!("netlink protocol {number}"), Errno::EPROTONOSUPPORT));
        }
        _ => return Err(Errno::ESOCKTNOSUPPORT),
    }
    let (common, (port, replies, overran, groups, known)) =
        (Common::new(kind, Settings::default()), Default::default());
    let socket = Rc::new_cyclic(|this| Netlink { this: this.clone(), common, port, replies, overran, groups, known });
    Ok(SocketFile::new(socket.common.clone(), socket))
}

/// Tells the sockets that listen what has become of their namespaces' links, addresses and routes.
pub(super) fn announce_changes() {
    let subscribers = SUBSCRIBERS.borrow().clone();
    for socket in subscribers.iter().filter_map(Weak::upgrade) {
        let old = socket.known.replace(socket.snapshot());
        let changes = socket.known.borrow().changes_since(&old);
        for Message { kind, body } in changes {
            socket.post(|| vec![Header::new_zeroed().message(kind, 0, &body)]);
        }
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
        Reference::Descriptor(fd) => match &vfs::location_of(&thread.files().get(fd)?).inode().body {
            Body::Namespace(Namespace::Net(namespace)) => Ok(namespace.network.id),
            _ => Err(Errno::EINVAL),
        },
    }
}

impl Header {
    /// A message with this one's sequence number and port.
    fn message(self, kind: u32, flags: u32, body: &[u8]) -> Vec<u8> {
        let len = (HEADER_BYTES + body.len()) as u32;
        [Self { len, kind: kind as u16, flags: flags as u16, ..self }.as_bytes(), body].concat()
    }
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

    fn subscribe(&self, groups: u32) {
        self.groups.set(groups);
        let mut subscribers = SUBSCRIBERS.borrow_mut();
        subscribers.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&self.this));
        if groups != 0 {
            subscribers.push(self.this.clone());
            self.known.replace(self.snapshot());
        }
    }

    /// Queues some datagrams, which are only made if there is room.
    fn post(&self, make: impl FnOnce() -> Vec<Vec<u8>>) {
        if self.replies.borrow().len() < MAX_QUEUED_REPLIES {
            let datagrams = make();
            self.replies.borrow_mut().extend(datagrams);
        } else if !self.common.settings.borrow().is_set((SOL_NETLINK, NETLINK_NO_ENOBUFS)) {
            self.overran.set(true);
        }
        self.common.queue.notify(self.poll() - Events::OUT);
    }

    fn serve(&self, header: Header, body: &[u8]) {
        let (network, kind, flags) = (&self.common.namespace.network, header.kind.into(), header.flags.into());
        let (may_change, resolve) = (super::may(CAP_NET_ADMIN), &|named| resolve(named).map_err(|error| error.0));
        let request = Request { namespace: network.id, kind, flags, body, may_change, resolve };
        let outcome = match flags & NLM_F_REQUEST != 0 && kind >= NLMSG_MIN_TYPE {
            true => netlink::serve(&mut network.topology.borrow_mut(), &request).map_err(Errno::from),
            false => Ok(Vec::new()),
        };
        if request.is_change() {
            announce_changes();
        }
        let reply = Header { port: self.port(), ..header };
        let status =
            |code: i32| reply.message(NLMSG_ERROR, NLM_F_CAPPED, &[code.as_bytes(), header.as_bytes()].concat());
        self.post(|| match outcome {
            Err(error) => vec![status(-error.0.cast_signed())],
            Ok(entries) if request.is_dump() => {
                let mut datagrams = Vec::<Vec<u8>>::new();
                for entry in entries.iter().map(|entry| reply.message(entry.kind, NLM_F_MULTI, &entry.body)) {
                    match datagrams.last_mut().filter(|last| last.len() + entry.len() <= DATAGRAM_BYTES) {
                        Some(last) => last.extend(entry),
                        None => datagrams.push(entry),
                    }
                }
                datagrams.into_iter().chain([reply.message(NLMSG_DONE, NLM_F_MULTI, &[0; 4])]).collect()
            }
            Ok(answers) => {
                let answers = answers.iter().map(|answer| reply.message(answer.kind, 0, &answer.body));
                answers.chain((flags & NLM_F_ACK != 0).then(|| status(0))).collect()
            }
        });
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
        self.subscribe(groups);
        Ok(())
    }

    fn set_option(&self, name: Name, value: &[u8]) -> Option<Result<()>> {
        // `ip` asks at each start, and filters lists itself either way. So this is not worth a line in the report.
        if name == (SOL_NETLINK, NETLINK_GET_STRICT_CHK) {
            return Some(Err(Errno::ENOPROTOOPT));
        }
        let (SOL_NETLINK, change @ (NETLINK_ADD_MEMBERSHIP | NETLINK_DROP_MEMBERSHIP)) = name else { return None };
        let group = field::<u32>(value, 0).and_then(|group| group.checked_sub(1).ok_or(Errno::EINVAL));
        // The higher groups are of things that a guest does not have.
        Some(group.map(|group| 1u32.unbounded_shl(group)).map(|bit| {
            self.subscribe(if change == NETLINK_ADD_MEMBERSHIP {
                self.groups.get() | bit
            } else {
                self.groups.get() & !bit
            });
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
        if data.remaining() > BUFFER_BYTES as usize {
            return Err(Errno::EMSGSIZE);
        }
        let bytes = data.read_vec(usize::MAX)?;
        let mut rest = &bytes[..];
        while let Ok(header) = field::<Header>(rest, 0)
            && let Some(body) = rest.get(HEADER_BYTES..header.len as usize)
        {
            self.serve(header, body);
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
