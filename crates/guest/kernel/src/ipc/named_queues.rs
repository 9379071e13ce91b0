//! POSIX message queues.

use super::{
    line::Line,
    registry::{READ, WRITE},
};
use crate::{
    file::{File, OpenFile, Stat, new_inode_number},
    net::Cookie,
    ns,
    prelude::*,
    process::{self, Process},
    sched::{Events, WaitQueue, Woken},
    signal::{self, Info, LAST_SIGNAL, Notification},
    system::Buffered,
    time::{Deadline, Timespec},
    vfs::Credentials,
};
use core::cmp::Reverse;
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_mq_open => open,
    __NR_mq_unlink => unlink,
    __NR_mq_timedsend => send,
    __NR_mq_timedreceive => receive,
    __NR_mq_notify => notify,
    __NR_mq_getsetattr => get_and_set_attributes,
];

/// The most messages and the longest one that root may ask for.
const HARD_SIZES: [usize; 2] = [65_536, 16 << 20];
const PRIORITIES: u32 = 32_768;
/// About what a message costs beyond its text.
const OVERHEAD_BYTES: usize = 96;

/// Linux's `mq_attr`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Attributes {
    flags: u64,
    sizes: [usize; 2],
    count: usize,
    reserved: [u64; 4],
}

/// The one process that is to hear when the empty queue gets a message, and how.
struct Listener {
    process: Weak<Process>,
    how: Notification,
    cookie: Option<Cookie>,
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.cookie.take().into_iter().for_each(|cookie| cookie.send(false));
    }
}

/// Orders messages by priority, and then by age.
type Place = (Reverse<u32>, u64);

pub struct NamedQueue {
    name: Vec<u8>,
    stat: Stat,
    sizes: [usize; 2],
    messages: RefCell<BTreeMap<Place, Vec<u8>>>,
    sent: Cell<u64>,
    bytes: Cell<usize>,
    buffered: Buffered,
    /// Each is given a priority and a text.
    receivers: Line<(), (u32, Vec<u8>)>,
    /// Each brings those, and is told whether the queue was empty.
    senders: Line<(u32, Cell<Vec<u8>>), bool>,
    listener: RefCell<Option<Listener>>,
    changed: WaitQueue,
}

/// A description of a queue. Closing it ends the listening that was set up through it.
struct Descriptor {
    queue: Rc<NamedQueue>,
    has_listener: Cell<bool>,
}

impl NamedQueue {
    fn new(
        thread: &Thread,
        name: &[u8],
        mode: u32,
        asked: Option<Attributes>,
        others: &BTreeMap<Vec<u8>, Rc<Self>>,
    ) -> Result<Rc<Self>> {
        let (who, namespace) = (Credentials::effective(), thread.namespaces().ipc.clone());
        let maxima = namespace.limits.named_maxima.each_ref().map(|most| most.get() as usize);
        let defaults = [0, 1].map(|nth| maxima[nth].min(namespace.limits.named_defaults[nth].get() as usize));
        let sizes = asked.map_or(defaults, |asked| asked.sizes);
        let most = if who.can(CAP_SYS_RESOURCE) { HARD_SIZES } else { maxima };
        if sizes.iter().zip(most).any(|(size, most)| !(1..=most).contains(size)) {
            return Err(Errno::EINVAL);
        }
        let room = |[count, len]: [usize; 2]| (count * (len + OVERHEAD_BYTES)) as u64;
        let own = others.values().filter(|other| other.stat.uid == who.uid);
        if room(sizes) + own.map(|other| room(other.sizes)).sum::<u64>() > thread.process.limit(RLIMIT_MSGQUEUE).soft {
            return Err(Errno::EMFILE);
        }
        let mode = S_IFREG | mode & 0o777 & !thread.fs().umask();
        let stat = Stat { uid: who.uid, gid: who.gid, ..Stat::anonymous(new_inode_number(), mode) };
        let (messages, sent, bytes, buffered, receivers, senders, listener, changed) = Default::default();
        Ok(Rc::new(Self {
            name: name.into(),
            stat,
            sizes,
            messages,
            sent,
            bytes,
            buffered,
            receivers,
            senders,
            listener,
            changed,
        }))
    }

    fn len(&self) -> usize {
        self.messages.borrow().len()
    }

    fn note_change(&self, bytes: usize, events: Events) {
        self.bytes.set(bytes);
        self.buffered.set(bytes + self.len() * OVERHEAD_BYTES);
        self.changed.notify(events);
    }

    fn events(&self) -> Events {
        let mut events = Events::empty();
        events.set(Events::IN, self.len() > 0);
        events.set(Events::OUT, self.len() < self.sizes[0]);
        events
    }

    /// Completes every waiting call that can be.
    fn settle(&self) {
        let take = |_: &Thread, _: &()| {
            let ((Reverse(priority), _), text) = self.messages.borrow_mut().pop_first()?;
            self.note_change(self.bytes.get() - text.len(), Events::OUT);
            Some(Ok((priority, text)))
        };
        let put = |_: &Thread, (priority, text): &(u32, Cell<Vec<u8>>)| {
            let (text, is_first) = ((self.len() < self.sizes[0]).then(|| text.take())?, self.len() == 0);
            let bytes = self.bytes.get() + text.len();
            self.messages.borrow_mut().insert((Reverse(*priority), self.sent.replace(self.sent.get() + 1)), text);
            self.note_change(bytes, Events::IN);
            Some(Ok(is_first))
        };
        while self.receivers.serve(take) || self.senders.serve(put) {}
    }

    fn wait<R, A>(&self, line: &Line<R, A>, request: R, open: &OpenFile, deadline: Deadline) -> Result<A> {
        let (thread, may_wait) = (process::current(), !open.has_flag(O_NONBLOCK));
        match line.wait(request, || self.settle(), || if may_wait { deadline.block(&thread) } else { Woken::TimedOut })
        {
            Err(Errno::ETIMEDOUT) if !may_wait => Err(Errno::EAGAIN),
            outcome => outcome,
        }
    }

    fn listening_process(&self) -> Option<Rc<Process>> {
        self.listener.borrow().as_ref()?.process.upgrade().filter(|process| process.is_alive())
    }

    /// What its file holds.
    pub fn describe(&self) -> String {
        let (listener, pid) = (self.listener.borrow(), self.listening_process().map_or(0, |it| it.own_pid()));
        let (how, signal) = listener.as_ref().map_or((0, 0), |it| (it.how.how, it.how.signal));
        format!("QSIZE:{:<10} NOTIFY:{how:<5} SIGNO:{signal:<5} NOTIFY_PID:{pid:<6}\n", self.bytes.get())
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let closer = process::try_current().map(|thread| thread.process.pid);
        if self.has_listener.get() && self.queue.listening_process().map(|process| process.pid) == closer {
            self.queue.listener.take();
        }
    }
}

impl File for Descriptor {
    fn poll(&self) -> Events {
        self.queue.events()
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.queue.changed.clone())
    }

    fn stat(&self) -> Result<Stat> {
        Ok(self.queue.stat)
    }

    fn name(&self) -> Vec<u8> {
        [b"/", &self.queue.name[..]].concat()
    }
}

fn read_name(from: Addr) -> Result<Vec<u8>> {
    match from.read_string(NAME_MAX as usize + 1)? {
        name if name.is_empty() => Err(Errno::ENOENT),
        name if name.contains(&b'/') || name == b"." || name == b".." => Err(Errno::EACCES),
        name => Ok(name),
    }
}

fn open(thread: &Thread, name: Addr, flags: u32, mode: u32, attributes: Ptr<Attributes>) -> Result<i32> {
    let (name, attributes, namespace) =
        (read_name(name)?, attributes.read_optional()?, thread.namespaces().ipc.clone());
    let rights = *[READ, WRITE, READ | WRITE].get((flags & O_ACCMODE) as usize).ok_or(Errno::EINVAL)?;
    thread.files().require_room()?;
    let (mut queues, who) = (namespace.named_queues.borrow_mut(), Credentials::effective());
    let may_use = |Stat { mode, uid, gid, .. }| who.is_granted(mode, (uid, gid), rights) || who.can(CAP_DAC_OVERRIDE);
    let queue = match queues.get(&name) {
        Some(_) if flags & O_CREAT != 0 && flags & O_EXCL != 0 => return Err(Errno::EEXIST),
        Some(queue) if !may_use(queue.stat) => return Err(Errno::EACCES),
        Some(queue) => queue.clone(),
        None if flags & O_CREAT == 0 => return Err(Errno::ENOENT),
        None if queues.len() as u64 >= namespace.limits.named_queues.get() && !who.can(CAP_SYS_RESOURCE) => {
            return Err(Errno::ENOSPC);
        }
        None => NamedQueue::new(thread, &name, mode, attributes, &queues)?,
    };
    queues.insert(name, queue.clone());
    let descriptor = Rc::new(Descriptor { queue, has_listener: Cell::new(false) });
    thread.files().install(OpenFile::new(descriptor, flags & (O_ACCMODE | O_NONBLOCK)), true)
}

fn unlink(_: &Thread, name: Addr) -> Result<()> {
    let (name, namespaces, who) = (read_name(name)?, ns::current(), Credentials::effective());
    let mut queues = namespaces.ipc.named_queues.borrow_mut();
    if queues.get(&name).ok_or(Errno::ENOENT)?.stat.uid != who.uid && !who.can(CAP_FOWNER) {
        return Err(Errno::EPERM);
    }
    queues.remove(&name);
    Ok(())
}

fn find(thread: &Thread, fd: i32, allows: fn(&OpenFile) -> bool) -> Result<(Rc<OpenFile>, Rc<Descriptor>)> {
    let open = thread.files().get(fd)?;
    let descriptor = open.downcast().filter(|_| allows(&open)).ok_or(Errno::EBADF)?;
    Ok((open, descriptor))
}

fn read_deadline(until: Ptr<Timespec>) -> Result<Deadline> {
    until.read_optional()?.map_or(Ok(Deadline::NEVER), |date| date.to_ns().map(Deadline::Date))
}

fn send(thread: &Thread, fd: i32, from: Addr, len: usize, priority: u32, until: Ptr<Timespec>) -> Result<()> {
    let deadline = read_deadline(until)?;
    if priority >= PRIORITIES {
        return Err(Errno::EINVAL);
    }
    let (open, descriptor) = find(thread, fd, OpenFile::is_writable)?;
    let queue = &descriptor.queue;
    if len > queue.sizes[1] {
        return Err(Errno::EMSGSIZE);
    }
    let text = from.read_vec(len)?;
    let was_first = queue.wait(&queue.senders, (priority, text.into()), &open, deadline)?;
    // A message that a waiting receiver took is no news.
    if was_first
        && queue.len() > 0
        && let Some(process) = queue.listening_process()
        && let Some(mut listener) = queue.listener.take()
    {
        listener.cookie.take().into_iter().for_each(|cookie| cookie.send(true));
        if let Notification { how: SIGEV_SIGNAL, signal: signal @ 1.., value, .. } = listener.how {
            let mut info = Info::of_sender(signal, SI_MESGQ, thread);
            info.value = value;
            let _ = signal::send(&process, None, info);
        }
    }
    Ok(())
}

fn receive(thread: &Thread, fd: i32, to: Addr, room: usize, priority: Ptr<u32>, until: Ptr<Timespec>) -> Result {
    let deadline = read_deadline(until)?;
    let (open, descriptor) = find(thread, fd, OpenFile::is_readable)?;
    let queue = &descriptor.queue;
    if room < queue.sizes[1] {
        return Err(Errno::EMSGSIZE);
    }
    let (rank, text) = queue.wait(&queue.receivers, (), &open, deadline)?;
    priority.write_optional(&rank).and(to.write_slice(&text)).and(Ok(text.len()))
}

fn notify(thread: &Thread, fd: i32, how: Ptr<Notification>) -> Result<()> {
    let how = how.read_optional()?;
    let cookie = match how.as_ref().map(|it| (it.how, it.signal, it.value)) {
        None | Some((SIGEV_NONE, ..) | (SIGEV_SIGNAL, ..=LAST_SIGNAL, _)) => None,
        Some((SIGEV_THREAD, socket, bytes)) => {
            let bytes = Ptr::new(bytes as usize).read()?;
            Some(Cookie::new(&*thread.files().get(socket as i32)?, bytes)?)
        }
        _ => return Err(Errno::EINVAL),
    };
    let (_, descriptor) = find(thread, fd, |_| true)?;
    match (descriptor.queue.listening_process(), how) {
        (Some(_), Some(_)) => return Err(Errno::EBUSY),
        (Some(other), None) if other.pid != thread.process.pid => {}
        (_, how) => {
            descriptor.has_listener.set(how.is_some());
            descriptor.queue.listener.replace(how.map(|how| Listener {
                process: Rc::downgrade(&thread.process),
                how,
                cookie,
            }));
        }
    }
    Ok(())
}

fn get_and_set_attributes(thread: &Thread, fd: i32, new: Ptr<Attributes>, old: Ptr<Attributes>) -> Result<()> {
    let new = new.read_optional()?;
    if new.as_ref().is_some_and(|new| new.flags & !u64::from(O_NONBLOCK) != 0) {
        return Err(Errno::EINVAL);
    }
    let (open, descriptor) = find(thread, fd, |_| true)?;
    let (flags, queue) = ((open.flags.get() & O_NONBLOCK).into(), &descriptor.queue);
    new.into_iter().for_each(|new| open.flags.update(|own| own & !O_NONBLOCK | new.flags as u32));
    old.write_optional(&Attributes { flags, sizes: queue.sizes, count: queue.len(), reserved: [0; 4] })
}
