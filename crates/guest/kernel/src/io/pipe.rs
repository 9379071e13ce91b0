//! Pipes and FIFOs.

use crate::{
    file::{File, OpenFile, Stat, new_inode_number, no_offset},
    prelude::*,
    sched::{Events, NEVER, WaitQueue, surcharge},
    signal,
    system::Buffered,
};
use core::ops::Range;
use linux_raw_sys::{
    general::{
        CAP_SYS_RESOURCE, O_ACCMODE, O_CLOEXEC, O_DIRECT, O_NONBLOCK, O_RDONLY, O_RDWR, O_WRONLY, S_IFIFO, SIGPIPE,
    },
    ioctl::FIONREAD,
};

pub const CALLS: &[Call] = calls![__NR_pipe => create_plain, __NR_pipe2 => create];

/// A write of up to this many bytes is never split.
const PIPE_BUF: usize = 4096;
const DEFAULT_CAPACITY: usize = 64 << 10;
/// Linux's default `pipe-max-size`.
const MAX_CAPACITY: usize = 1 << 20;
/// Linux's default `pipe-user-pages-soft`, and the size of an ordinary user's new pipes past it.
pub const SOFT_LIMIT_PAGES: usize = 16_384;
const SHRUNK_CAPACITY: usize = 2 * PAGE;

/// The capacity of each ordinary user's pipes.
static RESERVED_BYTES: Global<RefCell<BTreeMap<u32, usize>>> = Global::new(RefCell::new(BTreeMap::new()));

pub struct Pipe {
    bytes: RefCell<VecDeque<u8>>,
    /// How many bytes have left it.
    consumed: Cell<usize>,
    /// What was written under `O_DIRECT` and is not yet read, as places in all that was ever written.
    packets: RefCell<VecDeque<Range<usize>>>,
    buffered: Buffered,
    capacity: Cell<usize>,
    /// Who made it, if that user's pipes are limited.
    user: Cell<Option<u32>>,
    readers: Side,
    writers: Side,
    inode: u64,
    queue: WaitQueue,
}

/// Counts the ends of one kind.
#[derive(Default)]
struct Side {
    open: Cell<usize>,
    /// Those that have closed again too, so that a waiting `open` cannot miss a short visit.
    ever: Cell<u64>,
}

impl Default for Pipe {
    fn default() -> Self {
        let (bytes, consumed, packets, buffered, user, readers, writers, queue) = Default::default();
        let (capacity, inode) = (Cell::new(DEFAULT_CAPACITY), new_inode_number());
        Self { bytes, consumed, packets, buffered, capacity, user, readers, writers, inode, queue }
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.set_capacity(0);
    }
}

impl Pipe {
    fn set_capacity(&self, bytes: usize) {
        let before = self.capacity.replace(bytes);
        if let Some(user) = self.user.get() {
            RESERVED_BYTES
                .borrow_mut()
                .entry(user)
                .and_modify(|total| *total = *total + bytes - before)
                .or_insert(bytes);
        }
    }

    /// Whether its user's limit allows it this size.
    fn may_grow_to(&self, bytes: usize) -> bool {
        let reserved = self.user.get().and_then(|user| RESERVED_BYTES.borrow().get(&user).copied());
        reserved.is_none_or(|total| total + bytes - self.capacity() <= SOFT_LIMIT_PAGES * PAGE)
    }

    fn count_against(&self, user: u32) {
        self.capacity.set(0);
        self.user.set(Some(user));
        self.set_capacity(if self.may_grow_to(DEFAULT_CAPACITY) { DEFAULT_CAPACITY } else { SHRUNK_CAPACITY });
    }

    pub(super) fn capacity(&self) -> usize {
        self.capacity.get()
    }

    pub(super) fn resize(&self, thread: &Thread, bytes: usize) -> Result {
        match bytes.max(PAGE).next_power_of_two() {
            _ if bytes > 1 << 31 => Err(Errno::EINVAL),
            capacity if capacity > MAX_CAPACITY && !thread.credentials().can(CAP_SYS_RESOURCE) => Err(Errno::EPERM),
            capacity if capacity > self.capacity() && !self.may_grow_to(capacity) => Err(Errno::EPERM),
            capacity if capacity < self.len() => Err(Errno::EBUSY),
            capacity => {
                self.set_capacity(capacity);
                self.queue.notify(Events::OUT);
                Ok(capacity)
            }
        }
    }

    fn len(&self) -> usize {
        self.bytes.borrow().len()
    }

    /// A packet takes a page, however short it is.
    fn room(&self) -> usize {
        self.capacity().saturating_sub(self.len().max(self.packets.borrow().len() * PAGE))
    }

    /// Waits for data. Gives how much there is, which is zero at the end.
    pub(super) fn await_data(&self, deadline_ns: u64) -> Result {
        self.queue.retry(Events::IN, deadline_ns, || match self.len() {
            0 if self.writers.open.get() > 0 => Err(Errno::EAGAIN),
            len => Ok(len),
        })
    }

    /// Waits for room for `least` bytes, and gives how much there is.
    pub(super) fn await_room(&self, least: usize, deadline_ns: u64) -> Result {
        self.queue.retry(Events::OUT, deadline_ns, || match self.room() {
            _ if self.readers.open.get() == 0 => {
                signal::raise(SIGPIPE);
                Err(Errno::EPIPE)
            }
            room if room < least => Err(Errno::EAGAIN),
            room => Ok(room),
        })
    }

    /// A copy of the first bytes.
    pub(super) fn peek(&self, most: usize) -> Vec<u8> {
        self.bytes.borrow().iter().take(most).copied().collect()
    }

    pub(super) fn consume(&self, most: usize) {
        let (was_full, len) = (self.room() < PIPE_BUF, most.min(self.len()));
        self.bytes.borrow_mut().drain(..len);
        self.consumed.update(|consumed| consumed + len);
        while self.packets.borrow_mut().pop_front_if(|packet| packet.end <= self.consumed.get()).is_some() {}
        self.buffered.set(self.len().next_multiple_of(PAGE));
        if was_full {
            self.queue.notify(Events::OUT);
        }
    }

    /// Adds bytes whether or not they fit.
    pub(super) fn push(&self, bytes: &[u8]) {
        self.bytes.borrow_mut().extend(bytes);
        self.buffered.set(self.len().next_multiple_of(PAGE));
        self.queue.notify(Events::IN);
    }

    pub(super) fn read(&self, to: &mut Writer, deadline_ns: u64) -> Result {
        if to.remaining() == 0 || self.await_data(deadline_ns)? == 0 {
            return Ok(0);
        }
        let bytes = self.bytes.borrow();
        // A read ends with the first packet that it reaches, and what does not fit of that is lost.
        let offset = |place: usize| place.saturating_sub(self.consumed.get());
        let packet = self.packets.borrow().front().map(|packet| offset(packet.start)..offset(packet.end));
        let (end, (front, back)) = (packet.as_ref().map_or(bytes.len(), |packet| packet.end), bytes.as_slices());
        let mut len = to.write(&front[..end.min(front.len())])?;
        if len == front.len() {
            len += to.write(&back[..end - len]).unwrap_or(0);
        }
        drop(bytes);
        self.consume(packet.filter(|packet| len > packet.start).map_or(len, |packet| packet.end));
        Ok(len)
    }

    fn write(&self, from: &mut Reader, in_packets: bool, deadline_ns: u64) -> Result {
        let total = from.remaining();
        let least = if total <= PIPE_BUF || in_packets { total.min(PIPE_BUF) } else { 1 };
        let most = if in_packets { PIPE_BUF } else { usize::MAX };
        while from.remaining() > 0 {
            match self.await_room(least, deadline_ns).and_then(|room| from.read_vec(room.min(most))) {
                Ok(bytes) => {
                    let start = self.consumed.get() + self.len();
                    self.packets.borrow_mut().extend(in_packets.then(|| start..start + bytes.len()));
                    surcharge::add(bytes.len() as u64 * surcharge::PIPE_KIB_NS / 1024);
                    self.push(&bytes);
                }
                Err(error) if from.remaining() == total => return Err(error),
                Err(_) => break,
            }
        }
        Ok(total - from.remaining())
    }
}

struct End {
    pipe: Rc<Pipe>,
    reads: bool,
    writes: bool,
    /// A FIFO's reader that opened without waiting sees no hang-up until this count has moved.
    writers_ever_at_open: Option<u64>,
}

impl End {
    fn new(pipe: &Rc<Pipe>, access: u32) -> Self {
        let writers_ever_at_open = (pipe.writers.open.get() == 0).then(|| pipe.writers.ever.get());
        let end =
            Self { pipe: pipe.clone(), reads: access != O_WRONLY, writes: access != O_RDONLY, writers_ever_at_open };
        for side in end.sides() {
            side.open.update(|count| count + 1);
            side.ever.update(|count| count + 1);
        }
        end
    }

    fn sides(&self) -> impl Iterator<Item = &Side> {
        [self.reads.then_some(&self.pipe.readers), self.writes.then_some(&self.pipe.writers)].into_iter().flatten()
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.sides().for_each(|side| side.open.update(|count| count - 1));
        match (self.pipe.readers.open.get(), self.pipe.writers.open.get()) {
            (0, 0) => {
                self.pipe.consume(usize::MAX);
                self.pipe.bytes.take();
                self.pipe.set_capacity(DEFAULT_CAPACITY);
            }
            (0, _) | (_, 0) => self.pipe.queue.notify(Events::HUP | Events::ERR),
            _ => {}
        }
    }
}

impl File for End {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        no_offset(offset)?;
        self.pipe.read(to, open.deadline_ns())
    }

    fn write(&self, open: &OpenFile, offset: Option<u64>, from: &mut Reader) -> Result {
        no_offset(offset)?;
        self.pipe.write(from, open.has_flag(O_DIRECT), open.deadline_ns())
    }

    fn poll(&self) -> Events {
        let Pipe { readers, writers, .. } = &*self.pipe;
        let hung_up = writers.open.get() == 0 && self.writers_ever_at_open != Some(writers.ever.get());
        let mut events = Events::empty();
        events.set(Events::IN, self.reads && self.pipe.len() > 0);
        events.set(Events::HUP, self.reads && hung_up);
        events.set(Events::OUT, self.writes && self.pipe.room() >= PIPE_BUF);
        events.set(Events::ERR, self.writes && readers.open.get() == 0);
        events
    }

    fn wait_queue(&self) -> Option<&WaitQueue> {
        Some(&self.pipe.queue)
    }

    fn stat(&self) -> Result<Stat> {
        Ok(Stat::anonymous(self.pipe.inode, S_IFIFO | 0o600))
    }

    fn name(&self) -> Vec<u8> {
        format!("pipe:[{}]", self.pipe.inode).into_bytes()
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        if request == FIONREAD {
            argument.cast().write(&(self.pipe.len() as u32)).map(|()| 0)
        } else {
            Err(Errno::ENOTTY)
        }
    }
}

/// The pipe that a file is an end of.
pub(super) fn of(open: &OpenFile) -> Option<Rc<Pipe>> {
    open.downcast::<End>().map(|end| end.pipe.clone())
}

/// Another end of the pipe that `open` is an end of, as opening its link in `/proc` gives.
pub fn reopen(open: &OpenFile, flags: u32) -> Option<Rc<dyn File>> {
    Some(Rc::new(End::new(&of(open)?, flags & O_ACCMODE)))
}

/// The pipe behind a name on the disk.
#[derive(Default)]
pub struct Fifo(Rc<Pipe>);

impl Fifo {
    /// Opens an end, and waits for the other unless `flags` say otherwise.
    pub fn open(&self, flags: u32) -> Result<Rc<dyn File>> {
        let (pipe, access, may_wait) = (&self.0, flags & O_ACCMODE, flags & O_NONBLOCK == 0);
        let others = match access {
            O_RDONLY => &pipe.writers,
            O_WRONLY if !may_wait && pipe.readers.open.get() == 0 => return Err(Errno::ENXIO),
            O_WRONLY | O_RDWR => &pipe.readers,
            _ => return Err(Errno::EINVAL),
        };
        let end = End::new(pipe, access);
        // No end ever reports PRI, so it is free to announce arrivals.
        pipe.queue.notify(Events::PRI);
        if may_wait && others.open.get() == 0 {
            let seen = others.ever.get();
            pipe.queue
                .retry(Events::PRI, NEVER, || if others.ever.get() == seen { Err(Errno::EAGAIN) } else { Ok(()) })?;
        }
        Ok(Rc::new(end))
    }
}

/// The read end and the write end of a new pipe, with these status flags.
pub fn pair(flags: u32) -> [Rc<OpenFile>; 2] {
    let pipe = Rc::default();
    [O_RDONLY, O_WRONLY].map(|access| OpenFile::new(Rc::new(End::new(&pipe, access)), access | flags))
}

fn create_plain(thread: &Thread, to: Ptr<[i32; 2]>) -> Result<()> {
    create(thread, to, 0)
}

fn create(thread: &Thread, to: Ptr<[i32; 2]>, flags: u32) -> Result<()> {
    if flags & !(O_CLOEXEC | O_NONBLOCK | O_DIRECT) != 0 {
        return Err(Errno::EINVAL);
    }
    let (files, ends) = (thread.files(), pair(flags & O_NONBLOCK));
    ends[1].flags.update(|own| own | flags & O_DIRECT);
    let who = thread.credentials();
    of(&ends[0]).filter(|_| !who.can(CAP_SYS_RESOURCE)).inspect(|pipe| pipe.count_against(who.uid.real));
    let fds = ends.map(|end| files.install(end, flags & O_CLOEXEC != 0));
    let outcome = fds[0].and_then(|read| to.write(&[read, fds[1]?]));
    outcome.inspect_err(|_| fds.into_iter().flatten().for_each(|fd| _ = files.close(fd)))
}
