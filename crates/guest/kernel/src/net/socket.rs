//! What all sockets share: blocking, time-outs and `SIGPIPE`.

use super::{
    address::Address,
    control::{Control, Credentials},
    interfaces,
    options::{Name, Settings},
};
use crate::{
    file::{File, OpenFile, Stat, new_inode_number, no_offset},
    io::cuts::LastWrite,
    ns::{self, NetNamespace},
    prelude::*,
    process,
    sched::{self, Events, NEVER, WaitQueue, clock},
    signal,
    time::{Timespec, Timeval, deadline_after},
};
use core::any::Any;
use linux_raw_sys::{
    general::{O_NONBLOCK, S_IFSOCK, SIGPIPE},
    ioctl::{FIONREAD, SIOCATMARK, TIOCOUTQ},
    net::*,
};
use lockstep_routing::settings::Scope;

const MSG_FASTOPEN: u32 = 0x2000_0000;
const SIOCGSTAMP_OLD: u32 = 0x8906;
const SIOCGSTAMPNS_OLD: u32 = 0x8907;
const SIOCOUTQNSD: u32 = 0x894b;

/// The three arguments of `socket`, without flags.
#[derive(Clone, Copy)]
pub struct Kind {
    pub domain: u32,
    pub kind: u32,
    pub protocol: u32,
}

/// A message to send, apart from its data.
#[derive(Default)]
pub struct Outgoing {
    pub to: Address,
    pub control: Control,
    pub flags: u32,
}

/// A received message, apart from its data.
#[derive(Default)]
pub struct Incoming {
    /// The whole length of a datagram, of which less may have fitted.
    pub len: usize,
    pub from: Address,
    pub control: Control,
    pub arrived_ns: Option<u64>,
}

impl Incoming {
    /// What a datagram socket gives once reading is shut down. That only ends a wait, since more may yet come.
    pub fn after_shutdown(flags: u32) -> Result<Self> {
        if flags & MSG_DONTWAIT == 0 { Ok(Self::default()) } else { Err(Errno::EAGAIN) }
    }
}

/// The part of a socket that its family sees.
pub struct Common {
    pub kind: Kind,
    pub namespace: Rc<NetNamespace>,
    pub inode: u64,
    /// Who made it.
    pub uid: u32,
    pub queue: WaitQueue,
    pub settings: RefCell<Settings>,
}

impl Common {
    pub fn new(kind: Kind, settings: Settings) -> Rc<Self> {
        Self::within(ns::current().net.clone(), kind, settings)
    }

    pub fn within(namespace: Rc<NetNamespace>, kind: Kind, mut settings: Settings) -> Rc<Self> {
        settings.choose_buffers(&namespace.network.stack.borrow().sysctls);
        Rc::new(Self {
            kind,
            namespace,
            inode: new_inode_number(),
            uid: process::try_current().map_or(0, |thread| thread.credentials().uid.fs),
            queue: WaitQueue::default(),
            settings: settings.into(),
        })
    }
}

/// A family's behaviour. No method blocks: it gives `EAGAIN`, and notifies the socket's queue later.
pub trait SocketFamily: Any {
    fn bind(&self, address: &[u8]) -> Result<()>;
    /// `EINPROGRESS` and `EALREADY` say that a later call gives the outcome.
    fn connect(&self, address: &[u8]) -> Result<()>;
    fn local_address(&self) -> Address;
    fn peer_address(&self) -> Result<Address>;
    /// Sends one datagram, or some of a stream. It takes the control messages that it has sent.
    fn send(&self, message: &mut Outgoing, data: &mut Reader) -> Result<()>;
    fn receive(&self, flags: u32, data: &mut Writer) -> Result<Incoming>;
    fn poll(&self) -> Events;

    /// Goes on with a `connect` whose caller has been waiting.
    fn finish_connect(&self, address: &[u8]) -> Result<()> {
        self.connect(address)
    }

    /// How often a program has dissolved a connection of this socket.
    fn dissolutions(&self) -> u64 {
        0
    }

    /// Reads the error queue.
    fn receive_error(&self, _data: &mut Writer) -> Result<Incoming> {
        Err(Errno::EAGAIN)
    }

    fn listen(&self, _backlog: usize) -> Result<()> {
        Err(Errno::EOPNOTSUPP)
    }

    /// The next connection, and its peer's address.
    fn accept(&self) -> Result<(Rc<SocketFile>, Address)> {
        Err(Errno::EOPNOTSUPP)
    }

    fn shutdown(&self, _read: bool, _write: bool) -> Result<()> {
        Err(Errno::EOPNOTSUPP)
    }

    /// Numbers for this end of a connection and the other, which both ends agree on. They outlast the other's close.
    fn ends(&self) -> Option<[u64; 2]> {
        None
    }

    fn is_listening(&self) -> bool {
        false
    }

    fn take_error(&self) -> Option<Errno> {
        None
    }

    fn peer_credentials(&self) -> Option<Credentials> {
        None
    }

    /// The bytes that a read would get, and those sent that the peer has yet to take.
    fn queued(&self) -> (usize, usize);

    /// The part of those sent that has yet to leave, for a family that can tell.
    fn unsent_bytes(&self) -> Option<usize> {
        None
    }

    /// The value of an option that the family keeps itself.
    fn option(&self, _name: Name) -> Option<Result<Vec<u8>>> {
        None
    }

    /// Sets such an option.
    fn set_option(&self, _name: Name, _value: &[u8]) -> Option<Result<()>> {
        None
    }

    /// Whether what a stream has next may join what one call has already read.
    fn continues(&self, _: &Incoming) -> bool {
        true
    }
}

pub struct SocketFile {
    pub common: Rc<Common>,
    pub family: Rc<dyn SocketFamily>,
    /// When the last datagram that was read had arrived.
    last_arrival_ns: Cell<Option<u64>>,
    /// An error that a call has met and left for the next, since it had something else to report.
    kept_error: Cell<Option<Errno>>,
    pub(super) last_write: LastWrite,
}

/// A call with a time-out is never restarted after a signal or a stop.
fn unless_timed(error: Errno, deadline_ns: u64) -> Errno {
    if error == Errno::ERESTARTSYS && deadline_ns != NEVER { Errno::EINTR } else { error }
}

impl SocketFile {
    pub fn new(common: Rc<Common>, family: Rc<dyn SocketFamily>) -> Rc<Self> {
        let (last_arrival_ns, kept_error, last_write) = Default::default();
        Rc::new(Self { common, family, last_arrival_ns, kept_error, last_write })
    }

    pub fn keep_error(&self, error: Errno) {
        self.kept_error.set(Some(error));
    }

    pub fn take_error(&self) -> Option<Errno> {
        self.kept_error.take().or_else(|| self.family.take_error())
    }

    fn deadline_ns(&self, open: &OpenFile, flags: u32, interest: Events) -> u64 {
        let settings = self.common.settings.borrow();
        match if interest == Events::IN { settings.receive_timeout_ns } else { settings.send_timeout_ns } {
            _ if open.has_flag(O_NONBLOCK) || flags & MSG_DONTWAIT != 0 => 0,
            0 => NEVER,
            timeout_ns => deadline_after(timeout_ns),
        }
    }

    fn retry<T>(&self, interest: Events, deadline_ns: u64, attempt: impl FnMut() -> Result<T>) -> Result<T> {
        self.common.queue.retry(interest, deadline_ns, attempt).map_err(|error| unless_timed(error, deadline_ns))
    }

    /// Waits for data of a stream. As on Linux, a connection that is dissolved meanwhile keeps its error for the next call.
    fn await_stream<T>(&self, deadline_ns: u64, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let before = self.family.dissolutions();
        let attempt = || if self.family.dissolutions() == before { attempt() } else { Err(Errno::EPIPE) };
        self.retry(Events::IN, deadline_ns, attempt)
    }

    /// Waits for a connection or a datagram, which wakes only one of those that do.
    fn take_next<T>(&self, deadline_ns: u64, attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let taken = self.common.queue.retry_in_turn(sched::Turn::Oldest, Events::IN, deadline_ns, attempt);
        taken.map_err(|error| unless_timed(error, deadline_ns))
    }

    pub fn connect(&self, open: &OpenFile, address: &[u8]) -> Result<()> {
        self.connect_by(self.deadline_ns(open, 0, Events::OUT), address)
    }

    fn connect_by(&self, deadline_ns: u64, address: &[u8]) -> Result<()> {
        let (mut unfinished, dissolutions) = (None, self.family.dissolutions());
        let step = |has_begun| match has_begun {
            false => self.family.connect(address),
            true if self.family.dissolutions() != dissolutions => Err(Errno::EPIPE),
            true => self.family.finish_connect(address),
        };
        let mut attempt = || match step(unfinished.is_some()) {
            Err(error @ (Errno::EINPROGRESS | Errno::EALREADY)) => {
                unfinished.get_or_insert(error);
                Err(Errno::EAGAIN)
            }
            result => result,
        };
        // A handshake over loopback is done by the time that the first attempt returns.
        let result = match attempt() {
            Err(Errno::EAGAIN) if deadline_ns != 0 => self.retry(Events::OUT, deadline_ns, attempt),
            result => result,
        };
        result.map_err(|error| unfinished.filter(|_| error == Errno::EAGAIN).unwrap_or(error))
    }

    pub fn accept(&self, open: &OpenFile) -> Result<(Rc<Self>, Address)> {
        let deadline_ns = self.deadline_ns(open, 0, Events::IN);
        match self.take_next(deadline_ns, || self.family.accept()) {
            // A Unix listener that is shut down only ends a wait.
            Err(Errno::EINVAL) if deadline_ns == 0 && self.family.is_listening() => Err(Errno::EAGAIN),
            result => result,
        }
    }

    pub fn send(&self, open: &OpenFile, message: Outgoing, data: &mut Reader) -> Result {
        data.await_mapped()?;
        let sent = self.may_carry_faults().then(|| data.clone());
        let count = self.send_waiting(open, message, data)?;
        sent.into_iter().for_each(|data| self.note_sent(data, count));
        Ok(count)
    }

    fn send_waiting(&self, open: &OpenFile, mut message: Outgoing, data: &mut Reader) -> Result {
        let kind = self.common.kind.kind;
        if message.flags & MSG_OOB != 0 {
            return Err(if kind == SOCK_STREAM { urgent_data() } else { Errno::EOPNOTSUPP });
        }
        self.kept_error.take().map_or(Ok(()), Err)?;
        let (deadline_ns, before) = (self.deadline_ns(open, message.flags, Events::OUT), data.done());
        if message.flags & MSG_FASTOPEN != 0 && self.is_tcp() {
            let setting = self.common.namespace.network.tables().setting(Scope::All, "tcp_fastopen");
            if setting.is_some_and(|bits| bits & 1 == 0) {
                return Err(Errno::EOPNOTSUPP);
            }
            self.connect_by(deadline_ns, &message.to)?;
        }
        let (is_unix_stream, mut has_waited) = (kind == SOCK_STREAM && !self.is_tcp(), false);
        let result = self.retry(Events::OUT, deadline_ns, || {
            // What ends a wait for room on a Unix stream raises no signal.
            if core::mem::replace(&mut has_waited, true) && is_unix_stream {
                message.flags |= MSG_NOSIGNAL;
                self.family.take_error().map_or(Ok(()), Err)?;
            }
            loop {
                // An error is left for the next call, which has no count to report.
                if data.done() > before && self.family.poll().contains(Events::ERR) {
                    return Ok(());
                }
                self.family.send(&mut message, data)?;
                if kind != SOCK_STREAM || data.remaining() == 0 {
                    return Ok(());
                }
            }
        });
        match result {
            Err(error) if kind != SOCK_STREAM || data.done() == before => {
                let quiet = message.flags & MSG_NOSIGNAL != 0 || kind != SOCK_STREAM;
                if error == Errno::EPIPE && !quiet && sched::current().owner::<Thread>().is_some() {
                    signal::raise(SIGPIPE);
                }
                Err(error)
            }
            _ => Ok(data.done() - before),
        }
    }

    pub fn receive(&self, open: &OpenFile, flags: u32, data: &mut Writer) -> Result<Incoming> {
        data.await_mapped()?;
        let received = self.receive_waiting(open, flags, data);
        self.note_read(received.as_ref().is_ok_and(|it| it.len > 0));
        received
    }

    fn receive_waiting(&self, open: &OpenFile, flags: u32, data: &mut Writer) -> Result<Incoming> {
        let stream = self.common.kind.kind == SOCK_STREAM;
        if flags & MSG_ERRQUEUE != 0 {
            return self.family.receive_error(data).map(|message| self.stamped(message));
        }
        if flags & MSG_OOB != 0 && (stream || self.common.kind.domain == AF_UNIX) {
            return Err(if stream { Errno::EINVAL } else { Errno::EOPNOTSUPP });
        }
        self.kept_error.take().map_or(Ok(()), Err)?;
        let (deadline_ns, before) = (self.deadline_ns(open, flags, Events::IN), data.done());
        let flags = if deadline_ns == 0 { flags | MSG_DONTWAIT } else { flags };
        if !stream {
            let next = self.take_next(deadline_ns, || self.family.receive(flags, data));
            return next.inspect(|it| self.last_arrival_ns.set(it.arrived_ns)).map(|it| self.stamped(it));
        }
        let low_water = self.common.settings.borrow().get((SOL_SOCKET, SO_RCVLOWAT)) as usize;
        let (waits_for_all, peeks) = (flags & MSG_WAITALL != 0, flags & MSG_PEEK != 0);
        let mut least = if waits_for_all { data.remaining() } else { low_water.min(data.remaining()) };
        if self.is_tcp() && (peeks || !waits_for_all) {
            // TCP wakes a reader only at the mark, which it keeps within its buffer. It takes what is there before it waits.
            let is_at_mark = || !waits_for_all && self.family.poll().contains(Events::IN);
            if deadline_ns != 0 && least > 1 {
                let is_enough = || self.family.queued().0 >= least || is_at_mark();
                if !peeks && !is_enough() && self.family.queued().0 > 0 {
                    let first = self.family.receive(flags, data)?;
                    if self.await_bytes(deadline_ns, is_enough).is_ok() && self.family.queued().0 > 0 {
                        let _ = self.family.receive(flags, data);
                    }
                    return Ok(self.stamped(Incoming { len: data.done() - before, ..first }));
                }
                self.await_bytes(deadline_ns, is_enough)?;
            }
            least = 0;
        }
        let mut message = self.await_stream(deadline_ns, || self.family.receive(flags, data))?;
        // More may be wanted than the buffers hold, so it is taken as it comes.
        while !peeks && (1..least).contains(&message.len) && message.control.rights.is_empty() {
            // An error or the end of the stream is left for the next call.
            let more = self.await_stream(deadline_ns, || match self.family.queued() {
                (0, _) if self.family.poll().intersects(Events::ERR | Events::RDHUP) => Err(Errno::EPIPE),
                _ if !self.family.continues(&message) => Err(Errno::EPIPE),
                _ => self.family.receive(flags, data),
            });
            let Ok(more) = more else { break };
            message = Incoming { len: data.done() - before, ..more };
        }
        Ok(self.stamped(message))
    }

    fn is_tcp(&self) -> bool {
        self.common.kind.kind == SOCK_STREAM && self.common.kind.domain != AF_UNIX
    }

    /// Waits until enough can be read, or no more may come. After a time-out or a signal, less will do.
    fn await_bytes(&self, deadline_ns: u64, is_enough: impl Fn() -> bool) -> Result<()> {
        let is_ended = || self.family.poll().intersects(Events::ERR | Events::HUP | Events::RDHUP);
        let check = || if is_enough() || is_ended() { Ok(()) } else { Err(Errno::EAGAIN) };
        if self.family.is_listening() {
            return Ok(());
        }
        self.await_stream(deadline_ns, check)
            .or_else(|error| if self.family.queued().0 > 0 { Ok(()) } else { Err(error) })
    }

    /// Puts the time of arrival first among the control messages, if the program asked for it.
    fn stamped(&self, mut message: Incoming) -> Incoming {
        if let Some((kind, ns)) = self.common.settings.borrow().stamp.zip(message.arrived_ns) {
            message.control.others.insert(0, ((SOL_SOCKET, kind), stamp(ns, kind == SO_TIMESTAMPNS_OLD)));
        }
        message
    }
}

/// A cluster time as a date, in a `timespec` or a `timeval`.
fn stamp(ns: u64, is_fine: bool) -> Vec<u8> {
    let date_ns = clock::date().at(ns).cast_signed().max(0).cast_unsigned();
    if is_fine { Timespec::from_ns(date_ns).as_bytes().into() } else { Timeval::from_ns(date_ns).as_bytes().into() }
}

fn urgent_data() -> Errno {
    crate::machine::unsupported("send with MSG_OOB", Errno::EOPNOTSUPP)
}

impl File for SocketFile {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        let before = to.done();
        match offset {
            Some(_) => Err(Errno::ESPIPE),
            None if to.remaining() == 0 => Ok(0),
            None => self.receive(open, 0, to).map(|_| to.done() - before),
        }
    }

    fn write(&self, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        no_offset(offset)?;
        self.send(open, Outgoing::default(), from)
    }

    fn poll(&self) -> Events {
        self.family.poll() | if self.kept_error.get().is_some() { Events::ERR } else { Events::empty() }
    }

    fn heeds_nonblocking_splice(&self) -> bool {
        self.common.kind.domain == AF_UNIX
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.common.queue.clone())
    }

    fn stat(&self) -> Result<Stat> {
        Ok(Stat { uid: self.common.uid, ..Stat::anonymous(self.common.inode, S_IFSOCK | 0o777) })
    }

    fn name(&self) -> Vec<u8> {
        format!("socket:[{}]", self.common.inode).into()
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        let count = match request {
            FIONREAD | TIOCOUTQ | SIOCOUTQNSD if self.family.is_listening() => return Err(Errno::EINVAL),
            FIONREAD => self.family.queued().0,
            TIOCOUTQ => self.family.queued().1,
            SIOCOUTQNSD => self.family.unsent_bytes().ok_or(Errno::ENOTTY)?,
            SIOCATMARK if self.common.kind.kind == SOCK_STREAM => 0,
            SIOCGSTAMP_OLD | SIOCGSTAMPNS_OLD if self.common.kind.domain != AF_UNIX => {
                let ns = self.last_arrival_ns.get().ok_or(Errno::ENOENT)?;
                return argument.write_slice(&stamp(ns, request == SIOCGSTAMPNS_OLD)).map(|()| 0);
            }
            _ => return interfaces::ioctl(&self.common.namespace.network, request, argument).map(|()| 0),
        };
        argument.cast().write(&(count as i32)).map(|()| 0)
    }
}
