//! Waiting for an object to change.

use super::{Task, Woken, block, current};
use crate::prelude::*;
use linux_raw_sys::general as linux;
use smallvec::SmallVec;

bitflags::bitflags! {
    /// Readiness, with the values of `poll` and `epoll`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Events: u32 {
        const IN = linux::POLLIN | linux::POLLRDNORM;
        const OUT = linux::POLLOUT | linux::POLLWRNORM;
        const PRI = linux::POLLPRI;
        const ERR = linux::POLLERR;
        const HUP = linux::POLLHUP;
        const RDHUP = linux::POLLRDHUP;
        const _ = !0;
    }
}

/// Something to tell when an object changes. It must not block.
pub trait Watcher {
    fn notify(self: Rc<Self>, events: Events);

    /// Of the watchers that say so, only the first hears of an event, unless that is an error or a hang-up.
    fn claims_event(&self) -> bool {
        false
    }
}

impl Watcher for Task {
    fn notify(self: Rc<Self>, _: Events) {
        self.wake();
    }
}

#[derive(Default)]
struct Lists {
    watchers: RefCell<Vec<(Events, Weak<dyn Watcher>)>>,
    /// Those that are woken one at a time, in this order. Each waits for either `IN` or `OUT`.
    line: RefCell<VecDeque<(Events, Rc<Task>)>>,
}

/// Those who watch one object. Clones share the lists.
#[derive(Clone, Default)]
pub struct WaitQueue(Rc<Lists>);

/// Which of the tasks that wait for the same thing is woken first.
#[derive(Clone, Copy)]
pub enum Turn {
    Oldest,
    Newest,
}

/// The running task's place in a line. However it leaves, it wakes the next, for which something may be left.
struct Place<'a> {
    queue: &'a WaitQueue,
    interest: Events,
    task: Rc<Task>,
}

/// A place on a [`WaitQueue`], given up when dropped.
pub struct Subscription {
    queue: WaitQueue,
    interest: Events,
    watcher: Weak<dyn Watcher>,
}

impl WaitQueue {
    /// Tells `watcher` of events in `interest`, and of errors and hang-ups always.
    pub fn subscribe(&self, interest: Events, watcher: Weak<dyn Watcher>) -> Subscription {
        let interest = interest | Events::ERR | Events::HUP;
        self.0.watchers.borrow_mut().push((interest, watcher.clone()));
        Subscription { queue: self.clone(), interest, watcher }
    }

    /// Wakes the running task on events in `interest`.
    pub fn subscribe_current(&self, interest: Events) -> Subscription {
        self.subscribe(interest, Rc::<Task>::downgrade(&current()))
    }

    /// Announces events. Call it at each new one, even if the object was ready already: edge-triggered epoll needs that.
    pub fn notify(&self, events: Events) {
        let watchers = self.0.watchers.borrow();
        let interested = watchers.iter().filter(|(interest, _)| interest.intersects(events));
        let interested: SmallVec<[_; 4]> = interested.filter_map(|(_, watcher)| watcher.upgrade()).collect();
        drop(watchers);
        let mut is_claimed = false;
        for watcher in interested {
            let claims = !events.intersects(Events::ERR | Events::HUP) && watcher.claims_event();
            if !(claims && is_claimed) {
                watcher.notify(events);
            }
            is_claimed |= claims;
        }
        // An end is news for all, and the first in line may be long in getting a CPU to pass it on.
        if events.intersects(Events::ERR | Events::HUP | Events::RDHUP) {
            return self.0.line.borrow().iter().for_each(|(_, task)| task.wake());
        }
        for interest in [Events::IN, Events::OUT] {
            if events.intersects(interest) {
                self.wake_next(interest);
            }
        }
    }

    /// Those that are awake will try again anyway. One that is held may not do so soon, and does not count.
    #[inline]
    fn wake_next(&self, interest: Events) {
        for (_, task) in self.0.line.borrow().iter().filter(|(its, task)| *its == interest && task.is_blocked()) {
            task.wake();
            if !task.is_held() {
                break;
            }
        }
    }

    /// Whether a task sleeps in [`Self::retry_in_turn`].
    pub fn has_sleeper_in_line(&self) -> bool {
        self.0.line.borrow().iter().any(|(_, task)| task.is_blocked())
    }

    /// Repeats `attempt` until it gives anything but `EAGAIN`, sleeping between tries.
    /// Gives `EAGAIN` at the deadline, so a deadline of zero never blocks, and `ERESTARTSYS` on a signal.
    pub fn retry<T>(&self, interest: Events, deadline_ns: u64, attempt: impl FnMut() -> Result<T>) -> Result<T> {
        retry_with(|| self.subscribe_current(interest), deadline_ns, attempt)
    }

    /// As [`Self::retry`], but `IN` or `OUT` wakes only one of those that wait for it this way. An error or a hang-up wakes all.
    /// So whenever one's attempt gives `EAGAIN`, so must those of the others with its interest.
    pub fn retry_in_turn<T>(
        &self,
        turn: Turn,
        interest: Events,
        deadline_ns: u64,
        attempt: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let join = || {
            match turn {
                Turn::Oldest => self.0.line.borrow_mut().push_back((interest, current())),
                Turn::Newest => self.0.line.borrow_mut().push_front((interest, current())),
            }
            Place { queue: self, interest, task: current() }
        };
        retry_with(join, deadline_ns, attempt)
    }
}

/// Keeps what `join` gives from the first sleep to the end.
#[inline]
fn retry_with<P, T>(join: impl Fn() -> P, deadline_ns: u64, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut place = None;
    let mut woken = if deadline_ns == 0 { Woken::TimedOut } else { Woken::Notified };
    loop {
        match (attempt(), woken) {
            (Err(Errno::EAGAIN), Woken::Notified) => {}
            (Err(Errno::EAGAIN), Woken::Interrupted) => return Err(Errno::ERESTARTSYS),
            (outcome, _) => return outcome,
        }
        place.get_or_insert_with(&join);
        woken = block(deadline_ns);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut line = self.queue.0.line.borrow_mut();
        if let Some(index) = line.iter().position(|(_, task)| Rc::ptr_eq(task, &self.task)) {
            line.remove(index);
        }
        drop(line);
        self.queue.wake_next(self.interest);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut watchers = self.queue.0.watchers.borrow_mut();
        let mine =
            watchers.iter().rposition(|(interest, other)| *interest == self.interest && other.ptr_eq(&self.watcher));
        if let Some(index) = mine {
            watchers.remove(index);
        }
    }
}
