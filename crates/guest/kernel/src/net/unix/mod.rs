//! Unix sockets: streams, datagrams and sequenced packets.

mod listing;
mod names;
mod queue;
mod rings;

pub use listing::list;
pub use names::Names;
pub use rings::power_off;

use super::{
    address::{self, Address},
    control::Credentials,
    options::Settings,
    socket::{Common, Incoming, Kind, Outgoing, SocketFamily, SocketFile},
};
use crate::{
    ns::NetNamespace,
    prelude::*,
    sched::{Events, clock, surcharge},
};
use core::{any::Any, fmt::Write};
use linux_raw_sys::net::*;
use queue::{Message, Queue, Refund};

#[derive(Default)]
enum Role {
    #[default]
    Fresh,
    Listener {
        backlog: usize,
        pending: VecDeque<Rc<Unix>>,
    },
    /// The peer's name outlives the peer.
    Connected(Weak<Unix>, Rc<RefCell<Vec<u8>>>),
}

pub struct Unix {
    this: Weak<Unix>,
    common: Rc<Common>,
    name: Rc<RefCell<Vec<u8>>>,
    key: RefCell<Option<names::Key>>,
    /// What it is bound to, whose mount is busy meanwhile.
    node: core::cell::OnceCell<crate::vfs::Path>,
    role: RefCell<Role>,
    incoming: RefCell<Queue>,
    /// What it has sent and nobody has read yet, to all receivers together.
    sent_bytes: Cell<usize>,
    /// `max_dgram_qlen`, as it was when the socket was made.
    most_datagrams: usize,
    /// Sockets that wait for room in `incoming` or in the backlog, by inode.
    waiting: RefCell<BTreeMap<u64, Weak<Unix>>>,
    /// A listener keeps its own here, for those who connect.
    peer_credentials: RefCell<Option<Credentials>>,
    peer_inode: Cell<u64>,
    read_shut: Cell<bool>,
    write_shut: Cell<bool>,
    error: Cell<Option<Errno>>,
}

pub fn open(kind: Kind) -> Result<Rc<SocketFile>> {
    let kind = match (kind.kind, kind.protocol) {
        (_, 2..) => return Err(Errno::EPROTONOSUPPORT),
        (SOCK_STREAM | SOCK_SEQPACKET, _) => Kind { protocol: 0, ..kind },
        (SOCK_DGRAM | SOCK_RAW, _) => Kind { kind: SOCK_DGRAM, protocol: 0, ..kind },
        _ => return Err(Errno::ESOCKTNOSUPPORT),
    };
    Ok(Unix::new(kind, Settings::default()).into_file())
}

/// Connects two fresh sockets to each other.
pub fn pair(first: &SocketFile, second: &SocketFile) -> Result<()> {
    let unix =
        |socket: &SocketFile| (socket.family.clone() as Rc<dyn Any>).downcast::<Unix>().or(Err(Errno::EOPNOTSUPP));
    let (first, second) = (unix(first)?, unix(second)?);
    first.join(&second, Some(Credentials::effective()));
    second.join(&first, Some(Credentials::effective()));
    Ok(())
}

/// `/proc/net/unix`, which lists the sockets that have names.
pub fn table(namespace: &Rc<NetNamespace>) -> String {
    let mut text = String::from("Num       RefCount Protocol Flags    Type St Inode Path\n");
    for socket in names::all(namespace) {
        let name = String::from_utf8_lossy(&socket.name.borrow()).trim_end_matches('\0').replace('\0', "@");
        let (flags, kind, inode) = (u32::from(socket.is_listening()) << 16, socket.kind(), socket.common.inode);
        let _ = writeln!(text, "{:016}: 00000002 00000000 {flags:08X} {kind:04X} 01 {inode:5} {name}", 0);
    }
    text
}

impl Unix {
    fn new(kind: Kind, settings: Settings) -> Rc<Self> {
        let (name, key, role, incoming, waiting, peer_credentials, read_shut, write_shut, error) = Default::default();
        let common = Common::new(kind, settings);
        let most_datagrams = common.namespace.network.stack.borrow().sysctls.max_dgram_qlen as usize;
        Rc::new_cyclic(|this| {
            let this = this.clone();
            let node = Default::default();
            Self {
                this,
                common,
                name,
                key,
                node,
                role,
                incoming,
                sent_bytes: Cell::new(0),
                most_datagrams,
                waiting,
                peer_credentials,
                peer_inode: Cell::new(0),
                read_shut,
                write_shut,
                error,
            }
        })
    }

    fn into_file(self: Rc<Self>) -> Rc<SocketFile> {
        SocketFile::new(self.common.clone(), self)
    }

    fn kind(&self) -> u32 {
        self.common.kind.kind
    }

    fn setting(&self, number: u32) -> usize {
        self.common.settings.borrow().get((SOL_SOCKET, number)) as usize
    }

    fn join(&self, peer: &Self, credentials: Option<Credentials>) {
        self.role.replace(Role::Connected(peer.this.clone(), peer.name.clone()));
        self.peer_credentials.replace(credentials);
        self.peer_inode.set(peer.common.inode);
    }

    /// `None` if not connected, and `Some(None)` if the peer has closed.
    fn peer(&self) -> Option<Option<Rc<Self>>> {
        match &*self.role.borrow() {
            Role::Connected(peer, _) => Some(peer.upgrade()),
            _ => None,
        }
    }

    /// Has this socket woken when `full` has room again.
    fn wait_for(&self, full: &Self) -> Errno {
        let mut waiting = full.waiting.borrow_mut();
        if waiting.insert(self.common.inode, self.this.clone()).is_none() && waiting.len().is_power_of_two() {
            waiting.retain(|_, other| other.strong_count() > 0);
        }
        Errno::EAGAIN
    }

    fn wake_waiting(&self) {
        self.waiting
            .take()
            .values()
            .filter_map(Weak::upgrade)
            .for_each(|socket| socket.common.queue.notify(Events::OUT));
    }

    fn has_room(&self) -> bool {
        self.sent_bytes.get() <= self.setting(SO_SNDBUF) / 4
    }

    /// Whether a socket that anyone may send to has too many datagrams.
    fn is_crowded(&self) -> bool {
        self.incoming.borrow().count() > self.most_datagrams && self.peer().is_none()
    }

    /// Whether `poll` calls this socket writable. If not, it is woken later.
    fn is_writable(&self, peer: Option<Rc<Self>>) -> bool {
        let crowded = peer.filter(|peer| peer.is_crowded());
        crowded.map(|peer| self.wait_for(&peer)).is_none() && self.has_room()
    }

    fn shut(&self, read: bool, write: bool) {
        self.read_shut.update(|shut| shut || read);
        self.write_shut.update(|shut| shut || write);
        self.common.queue.notify(self.poll() | Events::OUT);
    }

    /// A datagram socket that is connected hears only from its peer.
    fn check_welcome(&self, receiver: &Self) -> Result<()> {
        match &*receiver.role.borrow() {
            Role::Connected(peer, _) if !peer.ptr_eq(&self.this) => Err(Errno::EPERM),
            _ => Ok(()),
        }
    }

    /// A datagram socket that leaves its peer drops what it has not read. A peer that was connected to it is told.
    fn leave_peer(&self) {
        let Some(peer) = self.peer() else { return };
        self.role.take();
        let unread = self.incoming.take();
        let is_mutual = |peer: &Rc<Self>| peer.peer().flatten().is_some_and(|it| it.this.ptr_eq(&self.this));
        if let Some(peer) = peer.filter(|peer| !unread.is_empty() && is_mutual(peer)) {
            peer.error.set(Some(Errno::ECONNRESET));
            peer.common.queue.notify(Events::ERR);
        }
        self.wake_waiting();
    }

    fn receiver(&self, to: &[u8]) -> Result<Rc<Self>> {
        match (self.peer(), self.kind()) {
            (_, SOCK_DGRAM) if !to.is_empty() => names::find(self, to),
            (Some(_), SOCK_STREAM) if !to.is_empty() => Err(Errno::EISCONN),
            (None, SOCK_STREAM) if !to.is_empty() => Err(Errno::EOPNOTSUPP),
            (None, _) => Err(Errno::ENOTCONN),
            (Some(None), SOCK_DGRAM) => {
                self.leave_peer();
                Err(Errno::ECONNREFUSED)
            }
            (Some(peer), _) => peer.ok_or(Errno::EPIPE),
        }
    }
}

/// Each message that is used up is an edge for epoll.
fn refund((sender, bytes): Refund) {
    let Some(sender) = sender.upgrade() else { return };
    sender.sent_bytes.update(|sent| sent - bytes);
    if sender.has_room() {
        sender.common.queue.notify(Events::OUT);
    }
}

impl Drop for Unix {
    fn drop(&mut self) {
        self.key.take().inspect(|key| names::release(key, self));
        self.wake_waiting();
        rings::note_closed(self);
        if let Some(Some(peer)) = self.peer().filter(|_| self.kind() != SOCK_DGRAM) {
            // Linux overlooks one empty message.
            if self.incoming.borrow().count() > 1 || self.incoming.borrow().unread_bytes() > 0 {
                peer.error.set(Some(Errno::ECONNRESET));
            }
            peer.shut(true, true);
        }
        if let Role::Listener { pending, .. } = self.role.take() {
            let clients = pending.iter().filter_map(|server| server.peer().flatten());
            clients.for_each(|client| client.error.set(Some(Errno::ECONNRESET)));
        }
    }
}

impl SocketFamily for Unix {
    fn bind(&self, address: &[u8]) -> Result<()> {
        let mut name = names::parse(address)?;
        if !self.name.borrow().is_empty() {
            return if name.is_empty() { Ok(()) } else { Err(Errno::EINVAL) };
        }
        self.key.replace(Some(names::claim(self, &mut name)?));
        self.name.replace(name);
        Ok(())
    }

    fn connect(&self, address: &[u8]) -> Result<()> {
        if self.kind() == SOCK_DGRAM && address::domain_of(address)? == AF_UNSPEC {
            self.leave_peer();
            return Ok(());
        }
        let other = names::find(self, address)?;
        if self.kind() == SOCK_DGRAM {
            self.check_welcome(&other)?;
            if !self.peer().flatten().is_some_and(|peer| Rc::ptr_eq(&peer, &other)) {
                self.leave_peer();
            }
            self.join(&other, None);
            return Ok(());
        }
        match (&*other.role.borrow(), &*self.role.borrow()) {
            (Role::Fresh | Role::Connected(..), _) => return Err(Errno::ECONNREFUSED),
            _ if other.read_shut.get() => return Err(Errno::ECONNREFUSED),
            (Role::Listener { backlog, pending }, _) if pending.len() > *backlog => return Err(self.wait_for(&other)),
            (_, Role::Connected(..)) => return Err(Errno::EISCONN),
            (_, Role::Listener { .. }) => return Err(Errno::EINVAL),
            (_, Role::Fresh) => {}
        }
        let server = Self::new(other.common.kind, other.common.settings.borrow().clone());
        server.name.replace(other.name.borrow().clone());
        server.join(self, Some(Credentials::effective()));
        self.join(&server, other.peer_credentials.borrow().clone());
        if let Role::Listener { pending, .. } = &mut *other.role.borrow_mut() {
            pending.push_back(server);
        }
        other.common.queue.notify(Events::IN);
        Ok(())
    }

    fn local_address(&self) -> Address {
        address::build(AF_UNIX, &[&self.name.borrow()])
    }

    fn ends(&self) -> Option<[u64; 2]> {
        Some([self.common.inode, self.peer_inode.get()])
    }

    fn peer_address(&self) -> Result<Address> {
        match &*self.role.borrow() {
            Role::Connected(_, name) => Ok(address::build(AF_UNIX, &[&name.borrow()])),
            _ => Err(Errno::ENOTCONN),
        }
    }

    fn send(&self, message: &mut Outgoing, data: &mut Reader) -> Result<()> {
        surcharge::add(surcharge::UNIX_SEND_NS);
        let (stream, buffer_bytes) = (self.kind() == SOCK_STREAM, self.setting(SO_SNDBUF));
        if !stream && data.remaining() > buffer_bytes - 32 {
            return Err(Errno::EMSGSIZE);
        }
        let is_full = self.sent_bytes.get() >= buffer_bytes;
        match self.kind() {
            SOCK_SEQPACKET | SOCK_DGRAM if let Some(error) = self.error.take() => return Err(error),
            SOCK_DGRAM if self.write_shut.get() => return Err(Errno::EPIPE),
            // Linux makes the datagram before it looks at the receiver.
            SOCK_DGRAM if is_full && (!message.to.is_empty() || self.peer().is_some()) => return Err(Errno::EAGAIN),
            _ => {}
        }
        let receiver = self.receiver(&message.to)?;
        self.check_welcome(&receiver)?;
        if self.write_shut.get() || receiver.read_shut.get() {
            return Err(Errno::EPIPE);
        }
        if stream && data.remaining() == 0 {
            return Ok(());
        }
        if is_full {
            return Err(Errno::EAGAIN);
        }
        if receiver.is_crowded() {
            return Err(self.wait_for(&receiver));
        }
        let bytes = data.read_vec(if stream { (buffer_bytes / 2).min(36 * 1024) } else { buffer_bytes })?;
        if !stream && data.remaining() > 0 {
            return Err(Errno::EFAULT);
        }
        let mut control = core::mem::take(&mut message.control);
        message.control.credentials = Some(control.credentials.get_or_insert_with(Credentials::real).clone());
        control.others.clear();
        let from = if self.name.borrow().is_empty() { Address::new() } else { self.local_address() };
        rings::note_sent(&receiver, &control.rights);
        let message = Message { sender: self.this.clone(), data: bytes, from, control, arrived_ns: clock::now() };
        self.sent_bytes.update(|sent| sent + message.charge());
        receiver.incoming.borrow_mut().push(message);
        receiver.common.queue.notify(Events::IN);
        Ok(())
    }

    fn receive(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        let (peek, pass_credentials) = (flags & MSG_PEEK != 0, self.setting(SO_PASSCRED) != 0);
        let mut incoming = self.incoming.borrow_mut();
        let mut message = match (self.kind(), self.peer()) {
            (SOCK_STREAM, None) => return Err(Errno::EINVAL),
            (SOCK_SEQPACKET, None) => return Err(Errno::ENOTCONN),
            (SOCK_SEQPACKET | SOCK_DGRAM, _) if let Some(error) = self.error.take() => return Err(error),
            (SOCK_DGRAM, _) if incoming.is_empty() && self.read_shut.get() => return Incoming::after_shutdown(flags),
            _ if incoming.is_empty() => {
                let nothing = if self.read_shut.get() { Ok(Incoming::default()) } else { Err(Errno::EAGAIN) };
                return self.error.take().map_or(nothing, Err);
            }
            (SOCK_STREAM, _) => incoming.read_stream(peek, pass_credentials, data)?,
            _ => incoming.read_datagram(peek, data)?,
        };
        let refunds = incoming.take_refunds();
        drop(incoming);
        message.control.credentials.take_if(|_| !pass_credentials);
        if !refunds.is_empty() && !self.is_crowded() {
            self.wake_waiting();
        }
        refunds.into_iter().for_each(refund);
        Ok(message)
    }

    fn poll(&self) -> Events {
        let (read_shut, write_shut, peer) = (self.read_shut.get(), self.write_shut.get(), self.peer());
        let mut events = Events::empty();
        match &*self.role.borrow() {
            Role::Listener { pending, .. } => events.set(Events::IN, !pending.is_empty() || read_shut),
            role => {
                events.set(Events::IN, !self.incoming.borrow().is_empty() || read_shut);
                events.set(Events::OUT, self.is_writable(peer.flatten()));
                events.set(Events::HUP, matches!(role, Role::Fresh) && self.kind() != SOCK_DGRAM);
            }
        }
        events.set(Events::RDHUP, read_shut);
        events.set(Events::ERR, self.error.get().is_some());
        if read_shut && write_shut { events | Events::HUP } else { events }
    }

    fn listen(&self, wanted: usize) -> Result<()> {
        match &mut *self.role.borrow_mut() {
            _ if self.kind() == SOCK_DGRAM => return Err(Errno::EOPNOTSUPP),
            Role::Listener { backlog, .. } => *backlog = wanted,
            role @ Role::Fresh if self.key.borrow().is_some() => {
                *role = Role::Listener { backlog: wanted, pending: VecDeque::new() };
            }
            _ => return Err(Errno::EINVAL),
        }
        self.peer_credentials.replace(Some(Credentials::effective()));
        self.wake_waiting();
        Ok(())
    }

    fn accept(&self) -> Result<(Rc<SocketFile>, Address)> {
        let server = match &mut *self.role.borrow_mut() {
            _ if self.kind() == SOCK_DGRAM => Err(Errno::EOPNOTSUPP),
            Role::Listener { pending, .. } if !self.read_shut.get() || !pending.is_empty() => {
                pending.pop_front().ok_or(Errno::EAGAIN)
            }
            _ => Err(Errno::EINVAL),
        }?;
        self.wake_waiting();
        let peer = server.peer_address()?;
        Ok((server.into_file(), peer))
    }

    fn shutdown(&self, read: bool, write: bool) -> Result<()> {
        self.shut(read, write);
        if let Some(Some(peer)) = self.peer().filter(|_| self.kind() != SOCK_DGRAM) {
            peer.shut(write, read);
        }
        Ok(())
    }

    fn continues(&self, read: &Incoming) -> bool {
        let incoming = self.incoming.borrow();
        read.control.credentials.as_ref().zip(incoming.first_sender()).is_none_or(|(last, next)| last == next)
    }

    fn is_listening(&self) -> bool {
        matches!(*self.role.borrow(), Role::Listener { .. })
    }

    fn take_error(&self) -> Option<Errno> {
        self.error.take()
    }

    fn peer_credentials(&self) -> Option<Credentials> {
        self.peer_credentials.borrow().clone()
    }

    fn queued(&self) -> (usize, usize) {
        let incoming = self.incoming.borrow();
        let readable = if self.kind() == SOCK_DGRAM { incoming.first_len() } else { incoming.unread_bytes() };
        (readable, self.sent_bytes.get())
    }
}
