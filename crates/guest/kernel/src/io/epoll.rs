//! `epoll`. A file that announces an event is put on a list, and is asked again when the list is read.

use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, install_anonymous},
    prelude::*,
    sched::{Events, NEVER, Subscription, Turn, WaitQueue, Watcher},
    signal,
    time::{self, Timespec},
};
use linux_raw_sys::general::{
    EPOLL_CLOEXEC, EPOLL_CTL_ADD, EPOLL_CTL_DEL, EPOLL_CTL_MOD, EPOLLERR, EPOLLET, EPOLLEXCLUSIVE, EPOLLHUP, EPOLLIN,
    EPOLLONESHOT, EPOLLOUT, EPOLLWAKEUP,
};

pub const CALLS: &[Call] = calls![
    __NR_epoll_create => create_sized,
    __NR_epoll_create1 => create,
    __NR_epoll_ctl => control,
    __NR_epoll_wait => wait_ms,
    __NR_epoll_pwait => wait_ms_masked,
    __NR_epoll_pwait2 => wait_masked,
];

/// The longest chain of epolls that watch one another, as on Linux.
const MAX_NESTING: usize = 5;
/// The bits of an interest that are not events.
const MODES: u32 = EPOLLET | EPOLLONESHOT | EPOLLEXCLUSIVE | EPOLLWAKEUP;

/// Linux's `epoll_event`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Event {
    events: u32,
    data: u64,
}

#[derive(Default)]
struct Epoll {
    /// By descriptor and the open file's address, which an item's weak pointer keeps from being reused.
    items: RefCell<BTreeMap<(i32, usize), Rc<Item>>>,
    /// Items that may be ready, oldest first.
    candidates: RefCell<VecDeque<Weak<Item>>>,
    /// The items of other epolls that watch this one.
    watched_by: RefCell<Vec<Weak<Item>>>,
    queue: WaitQueue,
}

/// It does not keep its file open. Once that has closed, the item is never ready.
struct Item {
    epoll: Weak<Epoll>,
    open: Weak<OpenFile>,
    /// The events that count, with the `MODES`.
    interest: Cell<u32>,
    data: Cell<u64>,
    is_candidate: Cell<bool>,
    subscription: Cell<Option<Subscription>>,
}

impl Item {
    fn ready(&self) -> u32 {
        self.open.upgrade().map_or(0, |open| open.file.poll().bits() & self.interest.get() & !MODES)
    }

    fn watch(self: &Rc<Self>, queue: &WaitQueue, event: Event) {
        let interest = event.events | EPOLLERR | EPOLLHUP;
        self.interest.set(interest);
        self.data.set(event.data);
        self.subscription.set(Some(queue.subscribe(Events::from_bits_retain(interest), Rc::<Self>::downgrade(self))));
        self.clone().notify(Events::empty());
    }

    fn inner(&self) -> Option<Rc<Epoll>> {
        self.open.upgrade()?.downcast()
    }
}

impl Watcher for Item {
    fn notify(self: Rc<Self>, events: Events) {
        // A file that announces something may be in no state to be asked about it yet.
        let is_news = if events.is_empty() { self.ready() != 0 } else { self.interest.get() & !MODES != 0 };
        if let Some(epoll) = self.epoll.upgrade().filter(|_| is_news) {
            if !self.is_candidate.replace(true) {
                epoll.candidates.borrow_mut().push_back(Rc::downgrade(&self));
            }
            epoll.queue.notify(Events::IN);
        }
    }

    /// An exclusive item does if it would wake a waiter.
    fn claims_event(&self) -> bool {
        let is_asleep = |epoll: Rc<Epoll>| epoll.queue.has_sleeper_in_line();
        self.interest.get() & EPOLLEXCLUSIVE != 0 && self.epoll.upgrade().is_some_and(is_asleep)
    }
}

impl Epoll {
    /// The first candidate that is ready, with its events. It stays first, and those before it are struck off.
    #[inline]
    fn first_ready(&self) -> Option<(Rc<Item>, u32)> {
        loop {
            let first = self.candidates.borrow().front()?.upgrade();
            if let Some(item) = first {
                if let events @ 1.. = item.ready() {
                    return Some((item, events));
                }
                item.is_candidate.set(false);
            }
            self.candidates.borrow_mut().pop_front();
        }
    }

    /// Reports up to `most` events, or gives `EAGAIN`.
    fn collect(&self, to: Ptr<Event>, most: usize) -> Result {
        let (mut count, mut still_ready, mut failure) = (0, smallvec::SmallVec::<[_; 8]>::new(), Errno::EAGAIN);
        while let Some((item, events)) = (count < most).then(|| self.first_ready()).flatten() {
            if let Err(error) = to.at(count).write(&Event { events, data: item.data.get() }) {
                failure = error;
                break;
            }
            count += 1;
            let candidate = self.candidates.borrow_mut().pop_front();
            let interest = item.interest.get();
            if interest & EPOLLONESHOT != 0 {
                item.interest.set(interest & MODES);
            }
            match interest & (EPOLLET | EPOLLONESHOT) {
                0 => still_ready.extend(candidate),
                _ => item.is_candidate.set(false),
            }
        }
        self.candidates.borrow_mut().extend(still_ready);
        if count > 0 { Ok(count) } else { Err(failure) }
    }

    /// The longest chain of epolls from this one down, or an error if one leads to `outer`.
    fn depth(&self, outer: &Epoll) -> Result {
        if core::ptr::eq(self, outer) {
            return Err(Errno::ELOOP);
        }
        let items = self.items.borrow();
        let mut inner = items.values().filter_map(|item| item.inner());
        inner.try_fold(1, |deepest, inner| Ok(deepest.max(1 + inner.depth(outer)?)))
    }

    /// The longest chain of epolls from this one up.
    fn height(&self) -> usize {
        let watchers = self.watched_by.borrow();
        1 + watchers.iter().filter_map(|item| Some(item.upgrade()?.epoll.upgrade()?.height())).max().unwrap_or(0)
    }

    fn add(self: &Rc<Self>, key: (i32, usize), open: &Rc<OpenFile>) -> Result<Rc<Item>> {
        let item = Rc::new(Item {
            epoll: Rc::downgrade(self),
            open: Rc::downgrade(open),
            interest: Cell::new(0),
            data: Cell::new(0),
            is_candidate: Cell::new(false),
            subscription: Cell::new(None),
        });
        if let Some(inner) = item.inner() {
            if self.height() + inner.depth(self)? > MAX_NESTING {
                return Err(Errno::ELOOP);
            }
            let mut watchers = inner.watched_by.borrow_mut();
            watchers.retain(|item| item.strong_count() > 0);
            watchers.push(Rc::downgrade(&item));
        }
        let mut items = self.items.borrow_mut();
        // Many programs close a file without removing it. Its item goes when its number is next used.
        items.extract_if((key.0, 0)..=(key.0, usize::MAX), |_, old| old.open.strong_count() == 0).for_each(drop);
        items.insert(key, item.clone());
        let mut candidates = self.candidates.borrow_mut();
        if candidates.len() > 2 * items.len() {
            candidates.retain(|item| item.strong_count() > 0);
        }
        Ok(item)
    }
}

impl File for Epoll {
    fn poll(&self) -> Events {
        self.first_ready().map_or(Events::empty(), |_| Events::IN)
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.queue.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:[eventpoll]".into()
    }
}

fn create_sized(thread: &Thread, size: i32) -> Result<i32> {
    if size > 0 { create(thread, 0) } else { Err(Errno::EINVAL) }
}

fn create(thread: &Thread, flags: u32) -> Result<i32> {
    if flags & !EPOLL_CLOEXEC != 0 {
        return Err(Errno::EINVAL);
    }
    install_anonymous(thread, Rc::new(Epoll::default()), flags)
}

fn control(thread: &Thread, epoll_fd: i32, operation: u32, fd: i32, event: Ptr<Event>) -> Result<()> {
    let event = if operation == EPOLL_CTL_DEL { Event::new_zeroed() } else { event.read()? };
    let files = thread.files();
    let (outer, open) = (files.get(epoll_fd)?, files.get(fd)?);
    let queue = &open.file.wait_queue().ok_or(Errno::EPERM)?;
    let epoll = outer.downcast::<Epoll>().filter(|_| !Rc::ptr_eq(&outer, &open)).ok_or(Errno::EINVAL)?;
    let with_exclusive = EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | MODES & !EPOLLONESHOT;
    if event.events & EPOLLEXCLUSIVE != 0
        && (operation != EPOLL_CTL_ADD || event.events & !with_exclusive != 0 || open.downcast::<Epoll>().is_some())
    {
        return Err(Errno::EINVAL);
    }
    let key = (fd, Rc::as_ptr(&open).addr());
    let existing = epoll.items.borrow().get(&key).cloned();
    match (operation, existing) {
        (EPOLL_CTL_ADD, None) => epoll.add(key, &open)?.watch(queue, event),
        (EPOLL_CTL_MOD, Some(item)) if item.interest.get() & EPOLLEXCLUSIVE == 0 => item.watch(queue, event),
        (EPOLL_CTL_DEL, Some(_)) => drop(epoll.items.borrow_mut().remove(&key)),
        (EPOLL_CTL_ADD, Some(_)) => return Err(Errno::EEXIST),
        (EPOLL_CTL_MOD | EPOLL_CTL_DEL, None) => return Err(Errno::ENOENT),
        _ => return Err(Errno::EINVAL),
    }
    Ok(())
}

#[inline]
fn wait(thread: &Thread, fd: i32, to: Ptr<Event>, most: i32, timeout_ns: u64) -> Result {
    let open = thread.files().get(fd)?;
    let epoll = open.downcast::<Epoll>().filter(|_| most > 0).ok_or(Errno::EINVAL)?;
    let collect = || epoll.collect(to, most as usize);
    // The clock is read only if there is a wait.
    let outcome = match (collect(), timeout_ns) {
        (Err(Errno::EAGAIN), 1..) => {
            let deadline_ns = if timeout_ns == NEVER { NEVER } else { time::deadline_after(timeout_ns) };
            epoll.queue.retry_in_turn(Turn::Newest, Events::IN, deadline_ns, collect)
        }
        (outcome, _) => outcome,
    };
    match outcome {
        Err(Errno::EAGAIN) => Ok(0),
        Err(Errno::ERESTARTSYS) => Err(Errno::EINTR),
        outcome => outcome,
    }
}

fn wait_ms(thread: &Thread, fd: i32, to: Ptr<Event>, most: i32, timeout_ms: i32) -> Result {
    wait(thread, fd, to, most, super::poll::milliseconds(timeout_ms))
}

fn wait_ms_masked(thread: &Thread, fd: i32, to: Ptr<Event>, most: i32, ms: i32, mask: Addr, size: usize) -> Result {
    signal::with_mask(mask.cast(), size, || wait_ms(thread, fd, to, most, ms))
}

fn wait_masked(
    thread: &Thread,
    fd: i32,
    to: Ptr<Event>,
    most: i32,
    timeout: Ptr<Timespec>,
    mask: Addr,
    size: usize,
) -> Result {
    let timeout_ns = timeout.read_timeout_ns()?;
    signal::with_mask(mask.cast(), size, || wait(thread, fd, to, most, timeout_ns))
}
