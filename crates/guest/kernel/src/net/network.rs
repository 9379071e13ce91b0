//! The member's network stack, tied to the agent, the timers and the sockets' waiters.

use crate::{
    entropy, machine, ns,
    prelude::*,
    process,
    sched::{Events, NEVER, Timer, WaitQueue, clock},
    system::Buffered,
};
use lockstep_netstack::{Error, SocketId, Stack};

/// One boot's stack. Sockets hold on to it, so one that outlives its boot cannot touch the next.
pub struct Network {
    pub stack: RefCell<Stack>,
    /// The waiters and the inode number of each socket that a program holds.
    held: RefCell<Vec<Option<(WaitQueue, u64)>>>,
    timer: Timer,
    /// Until a flush the timer only moves earlier, since most deadlines are gone again by then.
    timer_ns: Cell<u64>,
    on: Cell<bool>,
    buffered: Buffered,
}

/// The stack was used since the last flush.
static USED: Global<Cell<bool>> = Global::new(Cell::new(false));

impl From<Error> for Errno {
    fn from(error: Error) -> Self {
        Self(error as u32)
    }
}

/// The running thread's.
pub fn current() -> Result<Rc<Network>> {
    let own = process::try_current().map(|thread| thread.namespaces().net.network.clone());
    own.or_else(linked).filter(|network| network.on.get()).ok_or(Errno::ENETDOWN)
}

/// The one that has the member's link, while that is on.
fn linked() -> Option<Rc<Network>> {
    Some(ns::try_initial()?.net.network.clone()).filter(|network| network.on.get())
}

impl Network {
    /// An empty stack on the member's link.
    pub fn of_machine() -> Rc<Self> {
        let boot = machine::boot();
        let timer = Timer::new(|| {
            if let Some(network) = linked() {
                network.timer_ns.set(NEVER);
                network.with(|stack| stack.run_timers(clock::now()));
            }
        });
        let stack = RefCell::new(Stack::new(boot.index, boot.members.clone(), entropy::random()));
        let (held, buffered) = Default::default();
        Rc::new(Self { stack, held, timer, timer_ns: Cell::new(NEVER), on: Cell::new(true), buffered })
    }

    /// Runs a call on the stack, and then sends its packets and wakes its waiters.
    pub fn with<T>(&self, call: impl FnOnce(&mut Stack) -> T) -> T {
        let mut stack = self.stack.borrow_mut();
        let result = call(&mut stack);
        while let Some((to, packet)) = stack.next_packet() {
            if self.on.get() {
                machine::send_packet(to, &packet);
            }
        }
        self.set_timer(stack.deadline_ns().unwrap_or(NEVER).min(self.timer_ns.get()));
        self.buffered.set(stack.buffered_bytes());
        drop(stack);
        USED.set(true);
        while let Some((queue, events)) = self.next_wake_up() {
            queue.notify(events);
        }
        result
    }

    fn next_wake_up(&self) -> Option<(WaitQueue, Events)> {
        let (mut stack, held) = (self.stack.borrow_mut(), self.held.borrow());
        core::iter::from_fn(|| stack.next_event())
            .find_map(|(id, ready)| Some((held.get(id)?.clone()?.0, Events::from_bits_retain(ready.bits()))))
    }

    fn set_timer(&self, deadline_ns: u64) {
        let deadline_ns = if self.on.get() { deadline_ns } else { NEVER };
        if self.timer_ns.replace(deadline_ns) != deadline_ns {
            self.timer.set(deadline_ns);
        }
    }

    /// Records who waits on a socket and its inode number, or that it was closed.
    pub fn set_holder(&self, id: SocketId, holder: Option<(WaitQueue, u64)>) {
        let mut held = self.held.borrow_mut();
        if held.len() <= id {
            held.resize(id + 1, None);
        }
        held[id] = holder;
    }

    /// Zero if no program holds the socket.
    pub fn inode_of(&self, id: SocketId) -> u64 {
        self.held.borrow().get(id).and_then(Option::as_ref).map_or(0, |&(_, inode)| inode)
    }
}

/// From here on nothing is sent and no timer is armed. The sockets are closed afterwards.
pub fn power_off() {
    if let Some(network) = linked() {
        network.on.set(false);
        network.set_timer(NEVER);
    }
    super::unix::power_off();
}

/// Takes an IP packet from the agent. It is called outside any task.
pub fn receive(packet: &[u8]) {
    if let Some(network) = linked() {
        network.with(|stack| stack.receive_packet(clock::now(), packet));
    }
}

/// Sends the acknowledgements that no reply has carried. It comes before the member sleeps or computes for long.
/// Returns whether the stack had been used since the last time.
#[inline]
pub fn flush() -> bool {
    let used = USED.get();
    if used && let Some(network) = linked() {
        network.with(|stack| stack.flush(clock::now()));
        network.set_timer(network.stack.borrow().deadline_ns().unwrap_or(NEVER));
    }
    USED.set(false);
    used
}
