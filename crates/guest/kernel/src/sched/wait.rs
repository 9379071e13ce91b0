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

type Watchers = RefCell<Vec<(Events, Weak<dyn Watcher>)>>;

/// Those who watch one object. Clones share the list.
#[derive(Clone, Default)]
pub struct WaitQueue(Rc<Watchers>);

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
        self.0.borrow_mut().push((interest, watcher.clone()));
        Subscription { queue: self.clone(), interest, watcher }
    }

    /// Wakes the running task on events in `interest`.
    pub fn subscribe_current(&self, interest: Events) -> Subscription {
        self.subscribe(interest, Rc::<Task>::downgrade(&current()))
    }

    /// Announces events. Call it at each new one, even if the object was ready already: edge-triggered epoll needs that.
    pub fn notify(&self, events: Events) {
        let watchers = self.0.borrow();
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
    }

    /// Repeats `attempt` until it gives anything but `EAGAIN`, sleeping between tries.
    /// Gives `EAGAIN` at the deadline, so a deadline of zero never blocks, and `ERESTARTSYS` on a signal.
    pub fn retry<T>(&self, interest: Events, deadline_ns: u64, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let mut subscription = None;
        let mut woken = if deadline_ns == 0 { Woken::TimedOut } else { Woken::Notified };
        loop {
            match (attempt(), woken) {
                (Err(Errno::EAGAIN), Woken::Notified) => {}
                (Err(Errno::EAGAIN), Woken::Interrupted) => return Err(Errno::ERESTARTSYS),
                (outcome, _) => return outcome,
            }
            subscription.get_or_insert_with(|| self.subscribe_current(interest));
            woken = block(deadline_ns);
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut watchers = self.queue.0.borrow_mut();
        let mine =
            watchers.iter().rposition(|(interest, other)| *interest == self.interest && other.ptr_eq(&self.watcher));
        if let Some(index) = mine {
            watchers.remove(index);
        }
    }
}
