//! System V message queues.

use super::{line::Line, registry::*};
use crate::{
    machine,
    ns::{IpcNamespace, Pid},
    prelude::*,
    sched::{self, Events, NEVER, WaitQueue},
    system::Buffered,
};
use linux_raw_sys::general::CAP_SYS_RESOURCE;

pub const CALLS: &[Call] =
    calls![__NR_msgget => msgget, __NR_msgsnd => msgsnd, __NR_msgrcv => msgrcv, __NR_msgctl => msgctl];

const IPC_NOWAIT: u32 = 0o4000;
const MSG_NOERROR: u32 = 0o10000;
const MSG_EXCEPT: u32 = 0o20000;
const MSG_COPY: u32 = 0o40000;
const MSG_STAT: u32 = 11;
const MSG_INFO: u32 = 12;
const MSG_STAT_ANY: u32 = 13;
/// About what a message costs beyond its text.
const OVERHEAD_BYTES: usize = 64;

/// A type and a text.
type Message = (i64, Vec<u8>);

/// What a receiver asks for.
struct Wish {
    wanted: i64,
    room: usize,
    flags: u32,
}

#[derive(Default)]
pub struct Queue {
    /// Oldest first.
    messages: RefCell<VecDeque<Message>>,
    bytes: Cell<usize>,
    /// The most bytes, and also the most messages.
    capacity: Cell<usize>,
    buffered: Buffered,
    /// When and by whom.
    last_sent: RefCell<(u64, Pid)>,
    last_received: RefCell<(u64, Pid)>,
    receivers: Line<Wish, Message>,
    /// As on Linux, they are only woken, and try again.
    senders: WaitQueue,
    removed: Cell<bool>,
}

/// Linux's `msqid64_ds`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Status {
    permissions: Permissions,
    times: [u64; 3],
    bytes: usize,
    count: usize,
    capacity: usize,
    pids: [u32; 2],
    unused: [u64; 2],
}

impl Queue {
    fn len(&self) -> usize {
        self.messages.borrow().len()
    }

    /// Gives each waiting receiver what it has asked for, if that is there.
    fn settle(&self) {
        while self.receivers.serve(|thread, wish| self.take(thread, wish)) {}
    }

    /// The same for a message that has just come, which is the only one that a waiting receiver can want.
    fn offer(&self, kind: i64) {
        let wants = |wish: &Wish| choose([kind].into_iter(), wish.wanted, wish.flags & MSG_EXCEPT != 0).is_some();
        let len = self.len();
        while self.len() == len && self.receivers.serve(|thread, wish| wants(wish).then(|| self.take(thread, wish))?) {}
    }

    /// The same for one receiver.
    fn settle_for(&self, receiver: &Thread) {
        self.receivers.serve(|thread, wish| core::ptr::eq(thread, receiver).then(|| self.take(thread, wish))?);
    }

    fn take(&self, thread: &Thread, &Wish { wanted, room, flags }: &Wish) -> Option<Result<Message>> {
        if self.removed.get() {
            return Some(Err(Errno::EIDRM));
        }
        let mut messages = self.messages.borrow_mut();
        let Some(index) = choose(messages.iter().map(|&(kind, _)| kind), wanted, flags & MSG_EXCEPT != 0) else {
            return (flags & IPC_NOWAIT != 0).then_some(Err(Errno::ENOMSG));
        };
        if messages[index].1.len() > room && flags & MSG_NOERROR == 0 {
            return Some(Err(Errno::E2BIG));
        }
        let message = messages.remove(index)?;
        drop(messages);
        self.note_change(self.bytes.get() - message.1.len(), &self.last_received, thread);
        self.senders.notify(Events::OUT);
        Some(Ok(message))
    }

    fn note_change(&self, bytes: usize, last: &RefCell<(u64, Pid)>, thread: &Thread) {
        self.bytes.set(bytes);
        self.buffered.set(bytes + self.len() * OVERHEAD_BYTES);
        last.replace((date(), thread.process.numbers.clone()));
    }
}

/// No wait here goes on after a handler.
fn never_restart(error: Errno) -> Errno {
    if error == Errno::ERESTARTSYS { Errno::ERESTARTNOHAND } else { error }
}

/// Which of these types a receiver takes: any for zero, the one named, or for a negative one the lowest up to its size.
fn choose(types: impl Iterator<Item = i64>, wanted: i64, is_excluded: bool) -> Option<usize> {
    let mut types = types.enumerate();
    match wanted {
        0 => types.next(),
        1.. => types.find(|&(_, kind)| (kind == wanted) != is_excluded),
        _ => types.filter(|&(_, kind)| kind <= wanted.saturating_neg()).min_by_key(|&(_, kind)| kind),
    }
    .map(|(index, _)| index)
}

fn msgget(thread: &Thread, key: i32, flags: u32) -> Result<i32> {
    let make = || {
        Ok(Queue { capacity: Cell::new(thread.namespaces().ipc.limits.queue_bytes.get() as usize), ..Queue::default() })
    };
    thread.namespaces().ipc.message_queues.open(key, flags, |_| true, make)
}

fn msgsnd(thread: &Thread, id: i32, from: Ptr<i64>, len: usize, flags: u32) -> Result<()> {
    let kind = from.read()?;
    if kind < 1 || len as u64 > thread.namespaces().ipc.limits.message_bytes.get() {
        return Err(Errno::EINVAL);
    }
    let (text, object) = (from.at(1).cast().read_vec(len)?, thread.namespaces().ipc.message_queues.get(id)?);
    let queue = &object.body;
    let fits = || queue.bytes.get() + len <= queue.capacity.get() && queue.len() < queue.capacity.get();
    let attempt = || match object.require(WRITE) {
        _ if queue.removed.get() => Err(Errno::EIDRM),
        Ok(()) if !fits() => Err(Errno::EAGAIN),
        allowed => allowed,
    };
    queue
        .senders
        .retry(Events::OUT, if flags & IPC_NOWAIT == 0 { NEVER } else { 0 }, attempt)
        .map_err(never_restart)?;
    queue.messages.borrow_mut().push_back((kind, text));
    queue.note_change(queue.bytes.get() + len, &queue.last_sent, thread);
    queue.offer(kind);
    Ok(())
}

fn msgrcv(thread: &Thread, id: i32, to: Ptr<i64>, room: isize, wanted: i64, flags: u32) -> Result {
    if flags & MSG_COPY != 0 {
        return Err(machine::unsupported("msgrcv with MSG_COPY", Errno::ENOSYS));
    }
    let room = usize::try_from(room).or(Err(Errno::EINVAL))?;
    let object = thread.namespaces().ipc.message_queues.get(id)?;
    let queue = &object.body;
    object.require(READ)?;
    let waited =
        queue.receivers.wait(Wish { wanted, room, flags }, || queue.settle_for(thread), || sched::block(NEVER));
    let (kind, mut text) = waited.map_err(never_restart)?;
    text.truncate(room);
    to.write(&kind).and(to.at(1).cast().write_slice(&text)).and(Ok(text.len()))
}

fn status(thread: &Thread, object: &Object<Queue>) -> Status {
    let queue = &object.body;
    let (sent, received) = (queue.last_sent.borrow(), queue.last_received.borrow());
    Status {
        permissions: object.permissions.get(),
        times: [sent.0, received.0, object.changed_at.get()],
        bytes: queue.bytes.get(),
        count: queue.len(),
        capacity: queue.capacity.get(),
        pids: [&sent.1, &received.1].map(|pid| pid.number_in(thread.process.pid_namespace())),
        unused: [0; 2],
    }
}

fn msgctl(thread: &Thread, id: i32, command: u32, argument: Addr) -> Result {
    let IpcNamespace { message_queues: queues, limits, .. } = &*thread.namespaces().ipc;
    let [message_bytes, queue_bytes, most] =
        [&limits.message_bytes, &limits.queue_bytes, &queues.most].map(|it| it.get() as usize);
    match command {
        IPC_INFO | MSG_INFO => {
            let all = queues.all();
            let total = |of: fn(&Queue) -> usize| all.iter().map(|it| of(&it.body)).sum();
            let [used, count, bytes] = match command {
                MSG_INFO => [all.len(), total(Queue::len), total(|queue| queue.bytes.get())],
                _ => [512_000, 16_384, 16_384],
            };
            let info = [used, count, message_bytes, queue_bytes, most, 16, bytes, u16::MAX.into()];
            argument.cast().write(&info.map(|figure| figure as u32)).and(Ok(queues.highest_id()))
        }
        IPC_STAT | MSG_STAT | MSG_STAT_ANY => {
            let object = queues.get_to_read(id, command == MSG_STAT_ANY)?;
            argument.cast().write(&status(thread, &object)).and(Ok(if command == IPC_STAT { 0 } else { id as usize }))
        }
        IPC_SET => {
            let (capacity, object) = (argument.cast::<Status>().read()?.capacity, queues.get(id)?);
            if capacity > queue_bytes {
                thread.credentials().require(CAP_SYS_RESOURCE)?;
            }
            object.set_permissions(argument.cast())?;
            object.body.capacity.set(capacity);
            object.body.senders.notify(Events::OUT);
            Ok(0)
        }
        IPC_RMID => {
            let object = queues.get(id)?;
            object.require_owner()?;
            object.body.removed.set(true);
            object.body.senders.notify(Events::OUT);
            object.body.settle();
            queues.retain(|other| !other.body.removed.get());
            Ok(0)
        }
        _ => Err(Errno::EINVAL),
    }
}

/// `/proc/sysvipc/msg`.
pub fn table(thread: &Thread) -> String {
    let heading = "key msqid perms cbytes qnum lspid lrpid uid gid cuid cgid stime rtime ctime";
    thread.namespaces().ipc.message_queues.table(heading, |object| {
        let Status { bytes, count, pids: [sender, receiver], times, .. } = status(thread, object);
        (vec![bytes as u64, count as u64, sender.into(), receiver.into()], times.into())
    })
}

#[cfg(test)]
mod tests {
    use super::choose;

    #[test]
    fn a_receiver_takes_the_oldest_of_the_type_that_it_asks_for() {
        let pick = |wanted, is_excluded| choose([5, 3, 7, 3].into_iter(), wanted, is_excluded);
        assert_eq!(
            [0, 3, 4, -4, -2, i64::MIN].map(|it| pick(it, false)),
            [Some(0), Some(1), None, Some(1), None, Some(1)]
        );
        assert_eq!(pick(5, true), Some(1));
    }
}
