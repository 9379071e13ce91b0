//! Pipes and FIFOs.

use super::{
    cuts::LastWrite,
    writers::{self, Writers},
};
use crate::{
    file::{File, OpenFile, Stat, new_inode_number, no_offset},
    prelude::*,
    process,
    sched::{Events, NEVER, Turn, WaitQueue, surcharge},
    signal,
    system::Buffered,
};
use core::{cell::LazyCell, ops::Range};
use linux_raw_sys::{
    general::{
        CAP_SYS_RESOURCE, O_ACCMODE, O_CLOEXEC, O_DIRECT, O_NONBLOCK, O_RDONLY, O_RDWR, O_WRONLY, S_IFIFO, SIGPIPE,
    },
    ioctl::FIONREAD,
};

pub const CALLS: &[Call] = calls![__NR_pipe => create_plain, __NR_pipe2 => create];

const DEFAULT_CAPACITY: usize = 64 << 10;
const SHRUNK_CAPACITY: usize = 2 * PAGE;

/// The capacity of each ordinary user's pipes.
static RESERVED_BYTES: Global<RefCell<BTreeMap<u32, usize>>> = Global::new(RefCell::new(BTreeMap::new()));

pub struct Pipe {
    bytes: RefCell<VecDeque<u8>>,
    /// How Linux would hold those bytes, which says how many more fit.
    pages: RefCell<VecDeque<Page>>,
    buffered: Buffered,
    capacity: Cell<usize>,
    /// Who made it, if that user's pipes are limited.
    user: Cell<Option<u32>>,
    readers: Side,
    writers: Side,
    inode: u64,
    queue: WaitQueue,
    /// A write with no reader fails with no `SIGPIPE`.
    never_signals: Cell<bool>,
    last_write: LastWrite,
    /// The process that made it can learn how its child ended, and so answers for what it does with a cut line.
    maker: Cell<u32>,
    authors: Writers,
}

/// Those who wait for a splice to let go of any pipe, which is rare.
static TURNS: Global<LazyCell<WaitQueue>> = Global::new(LazyCell::new(WaitQueue::default));

struct Page {
    /// Its unread bytes.
    len: usize,
    /// How many a later write may add.
    room: usize,
    /// It was written under `O_DIRECT`.
    is_packet: bool,
}

impl Page {
    fn spliced(bytes: &[u8]) -> Self {
        Self { len: bytes.len(), room: 0, is_packet: false }
    }
}

/// Counts the ends of one kind.
#[derive(Default)]
struct Side {
    open: Cell<usize>,
    /// Those that have closed again too, so that a waiting `open` cannot miss a short visit.
    ever: Cell<u64>,
    /// A splice keeps all others from it.
    is_held: Cell<bool>,
}

impl Side {
    /// Keeps all others from it, during a step that may block.
    fn hold<T>(&self, step: impl FnOnce() -> T) -> T {
        self.is_held.set(true);
        let outcome = step();
        self.is_held.set(false);
        TURNS.notify(Events::IN);
        outcome
    }
}

impl Default for Pipe {
    fn default() -> Self {
        let (bytes, pages, buffered, user, readers, writers, queue, never_signals, last_write, maker, authors) =
            Default::default();
        let (capacity, inode) = (Cell::new(DEFAULT_CAPACITY), new_inode_number());
        Self {
            bytes,
            pages,
            buffered,
            capacity,
            user,
            readers,
            writers,
            inode,
            queue,
            never_signals,
            last_write,
            maker,
            authors,
        }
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
        let most_pages = crate::system::tuned(|it| &it.pipe_user_pages) as usize;
        most_pages == 0 || reserved.is_none_or(|total| (total + bytes - self.capacity()) / PAGE <= most_pages)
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
            capacity
                if capacity as u64 > crate::system::tuned(|it| &it.pipe_max_bytes)
                    && !thread.credentials().can(CAP_SYS_RESOURCE) =>
            {
                Err(Errno::EPERM)
            }
            capacity if capacity > self.capacity() && !self.may_grow_to(capacity) => Err(Errno::EPERM),
            capacity if capacity < self.pages.borrow().len() * PAGE => Err(Errno::EBUSY),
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

    fn free_pages(&self) -> usize {
        (self.capacity() / PAGE).saturating_sub(self.pages.borrow().len())
    }

    /// Repeats an attempt at a moment when no splice holds this side. As on Linux, even a non-blocking call waits for that.
    fn retry(&self, side: &Side, interest: Events, deadline_ns: u64, attempt: impl Fn() -> Result) -> Result {
        loop {
            TURNS.retry(Events::IN, NEVER, || if side.is_held.get() { Err(Errno::EAGAIN) } else { Ok(()) })?;
            let unless_held = || (!side.is_held.get()).then(&attempt).transpose();
            if let Some(count) = self.queue.retry_in_turn(Turn::Oldest, interest, deadline_ns, unless_held)? {
                return Ok(count);
            }
        }
    }

    /// Waits for data. Gives how much there is, which is zero at the end.
    fn await_data(&self, deadline_ns: u64) -> Result {
        self.retry(&self.readers, Events::IN, deadline_ns, || match self.len() {
            0 if self.writers.open.get() > 0 => Err(Errno::EAGAIN),
            len => Ok(len),
        })
        .inspect(|len| {
            let reader = process::try_current().filter(|it| it.process.pid != self.maker.get());
            reader.inspect(|it| it.process.cuts.note_input(self.last_write.cut(*len == 0), false));
        })
    }

    /// Waits until at least this many pages are free, and gives how many are.
    fn await_pages(&self, least: usize, deadline_ns: u64) -> Result {
        self.retry(&self.writers, Events::OUT, deadline_ns, || match self.free_pages() {
            _ if self.readers.open.get() == 0 => {
                if !self.never_signals.get() {
                    signal::raise(SIGPIPE);
                }
                Err(Errno::EPIPE)
            }
            free if free < least => Err(Errno::EAGAIN),
            free => Ok(free),
        })
    }

    /// A copy of the first bytes.
    fn peek(&self, most: usize) -> Vec<u8> {
        let bytes = self.bytes.borrow();
        let (front, back) = bytes.as_slices();
        let front = &front[..most.min(front.len())];
        [front, &back[..(most - front.len()).min(back.len())]].concat()
    }

    pub(super) fn consume(&self, most: usize) {
        let (was_full, mut left) = (self.free_pages() == 0, most.min(self.len()));
        self.bytes.borrow_mut().drain(..left);
        let mut pages = self.pages.borrow_mut();
        while let Some(page) = pages.pop_front_if(|page| page.len <= left) {
            left -= page.len;
        }
        pages.front_mut().into_iter().for_each(|page| page.len -= left);
        drop(pages);
        self.buffered.set(self.len().next_multiple_of(PAGE));
        if was_full && self.free_pages() > 0 {
            self.queue.notify(Events::OUT);
        }
    }

    /// Adds bytes, and the new pages that they take.
    fn push(&self, bytes: &[u8], pages: impl IntoIterator<Item = Page>) {
        self.last_write.note_write(bytes);
        self.authors.note(bytes.len());
        self.bytes.borrow_mut().extend(bytes);
        self.pages.borrow_mut().extend(pages);
        self.buffered.set(self.len().next_multiple_of(PAGE));
        self.queue.notify(Events::IN);
    }

    /// Waits for room, and adds what `source` gives when it is told how much there is.
    pub(super) fn fill(&self, deadline_ns: u64, source: impl FnOnce(usize) -> Result<Vec<u8>>) -> Result {
        let room = self.await_pages(1, deadline_ns)? * PAGE;
        let bytes = self.writers.hold(|| source(room))?;
        self.push(&bytes, bytes.chunks(PAGE).map(Page::spliced));
        Ok(bytes.len())
    }

    /// Waits for data, and offers it to `sink`. Only what that takes leaves the pipe.
    pub(super) fn drain(&self, most: usize, deadline_ns: u64, sink: impl FnOnce(&[u8]) -> Result) -> Result {
        if self.await_data(deadline_ns)? == 0 {
            return Ok(0);
        }
        self.readers.hold(|| sink(&self.peek(most))).inspect(|&taken| self.consume(taken))
    }

    /// Copies its first pages to another pipe, or moves them, and gives their bytes. Only a page that is moved whole takes later writes.
    pub(super) fn pass_on(&self, to: &Self, most: usize, deadline_ns: u64, moves: bool) -> Result<Vec<u8>> {
        while self.await_data(deadline_ns)? > 0 {
            let free = to.await_pages(1, deadline_ns)?;
            // Another reader may have come during the wait for room.
            if !self.readers.is_held.get() && self.len() > 0 {
                let mut left = most;
                let clip = |page: &Page| {
                    let len = Some(page.len.min(left)).filter(|&len| len > 0)?;
                    left -= len;
                    Some(Page { len, room: if moves && len == page.len { page.room } else { 0 }, ..*page })
                };
                let pages: Vec<_> = self.pages.borrow().iter().take(free).map_while(clip).collect();
                let bytes = self.peek(most - left);
                to.push(&bytes, pages);
                self.consume(if moves { bytes.len() } else { 0 });
                return Ok(bytes);
            }
        }
        Ok(Vec::new())
    }

    pub(super) fn read(&self, to: &mut Writer, deadline_ns: u64) -> Result {
        if to.remaining() == 0 || self.await_data(deadline_ns)? == 0 {
            return Ok(0);
        }
        let bytes = self.bytes.borrow();
        // A read ends with the first packet that it reaches, and what does not fit of that is lost.
        let packet = self.first_packet(to.remaining());
        let (end, (front, back)) = (packet.as_ref().map_or(bytes.len(), |packet| packet.end), bytes.as_slices());
        let mut len = to.write(&front[..end.min(front.len())])?;
        if len == front.len() {
            len += to.write(&back[..end - len]).unwrap_or(0);
        }
        drop(bytes);
        self.consume(packet.filter(|packet| len > packet.start).map_or(len, |packet| packet.end));
        Ok(len)
    }

    /// Where the first packet lies, if it starts within this many bytes.
    fn first_packet(&self, within: usize) -> Option<Range<usize>> {
        let pages = self.pages.borrow();
        let placed = pages.iter().scan(0, |end, page| Some((core::mem::replace(end, *end + page.len), page)));
        let (start, page) = placed.take_while(|&(start, _)| start < within).find(|(_, page)| page.is_packet)?;
        Some(start..start + page.len)
    }

    /// As on Linux, the bytes beyond whole pages join the last page if they all fit, and the rest take new ones.
    fn write(&self, from: &mut Reader, is_packet: bool, deadline_ns: u64) -> Result {
        let total = from.remaining();
        if total == 0 {
            return Ok(0);
        }
        let mut take = |most| {
            let bytes = from.read_vec(most)?;
            surcharge::add(bytes.len() as u64 * surcharge::PIPE_KIB_NS / 1024);
            Ok::<_, Errno>(bytes)
        };
        self.await_pages(0, deadline_ns)?;
        let mut done = 0;
        if self.pages.borrow().back().is_some_and(|last| (1..=last.room).contains(&(total % PAGE))) {
            let bytes = take(total % PAGE)?;
            done = bytes.len();
            if let Some(last) = self.pages.borrow_mut().back_mut() {
                (last.len, last.room) = (last.len + done, last.room - done);
            }
            self.push(&bytes, []);
        }
        while done < total {
            let bytes = match self.await_pages(1, deadline_ns).and_then(|free| take(free * PAGE)) {
                Err(error) if done == 0 => return Err(error),
                Err(_) => break,
                Ok(bytes) => bytes,
            };
            let page = |len| Page { len, room: if is_packet { 0 } else { PAGE - len }, is_packet };
            self.push(&bytes, bytes.chunks(PAGE).map(|part| page(part.len())));
            done += bytes.len();
        }
        Ok(done)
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
        events.set(Events::OUT, self.writes && self.pipe.free_pages() > 0);
        events.set(Events::ERR, self.writes && readers.open.get() == 0);
        events
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.pipe.queue.clone())
    }

    fn stat(&self) -> Result<Stat> {
        Ok(Stat::anonymous(self.pipe.inode, S_IFIFO | 0o600))
    }

    fn name(&self) -> Vec<u8> {
        format!("pipe:[{}]", self.pipe.inode).into_bytes()
    }

    fn ioctl(&self, _: &OpenFile, request: u32, argument: Addr) -> Result {
        ioctl(self.pipe.len(), request, argument)
    }
}

/// Answers for a pipe that holds this much, or for what looks like one.
pub fn ioctl(unread_bytes: usize, request: u32, argument: Addr) -> Result {
    if request == FIONREAD { argument.cast().write(&(unread_bytes as u32)).map(|()| 0) } else { Err(Errno::ENOTTY) }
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
pub struct Fifo {
    pipe: Rc<Pipe>,
    /// Its lines [count as assertions](crate::vfs::sdk_files).
    pub is_heard: Cell<bool>,
}

impl Fifo {
    /// Opens an end, and waits for the other unless `flags` say otherwise.
    pub fn open(&self, flags: u32) -> Result<Rc<dyn File>> {
        let (pipe, access, may_wait) = (&self.pipe, flags & O_ACCMODE, flags & O_NONBLOCK == 0);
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

pub fn unread_bytes(end: &OpenFile) -> usize {
    of(end).map_or(0, |pipe| pipe.len())
}

pub fn is_one(end: &OpenFile) -> bool {
    of(end).is_some()
}

pub fn latest_writes(end: &OpenFile) -> Vec<writers::Write> {
    of(end).map(|pipe| pipe.authors.latest()).unwrap_or_default()
}

pub fn are_joined(one: &OpenFile, other: &OpenFile) -> bool {
    of(one).zip(of(other)).is_some_and(|(one, other)| Rc::ptr_eq(&one, &other))
}

pub fn never_signal(end: &OpenFile) {
    of(end).inspect(|pipe| pipe.never_signals.set(true));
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
    of(&ends[0]).inspect(|pipe| pipe.maker.set(thread.process.pid));
    let who = thread.credentials();
    of(&ends[0]).filter(|_| !who.can(CAP_SYS_RESOURCE)).inspect(|pipe| pipe.count_against(who.uid.real));
    let fds = ends.map(|end| files.install(end, flags & O_CLOEXEC != 0));
    let outcome = fds[0].and_then(|read| to.write(&[read, fds[1]?]));
    outcome.inspect_err(|_| fds.into_iter().flatten().for_each(|fd| _ = files.close(fd)))
}
