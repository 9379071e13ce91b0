//! Holds back what one network namespace sends to others, as netem on a pod's link would.

use crate::{
    ns,
    prelude::*,
    sched::{NEVER, Timer, clock},
};
use linux_raw_sys::general::CAP_NET_ADMIN;
use lockstep_routing::Destination;

/// As in netem, later ones are dropped.
const MOST_PACKETS: usize = 1000;

pub(super) struct Delay {
    by_ns: Cell<u64>,
    /// Since the delay was last raised.
    has_held: Cell<bool>,
    /// In the order in which they were sent, each with the time at which it goes on.
    held: RefCell<VecDeque<(u64, Destination, Vec<u8>)>>,
    timer: Timer,
}

impl Delay {
    /// The timer is to call [`release`](Self::release).
    pub fn new(timer: Timer) -> Self {
        Self { by_ns: Cell::new(0), has_held: Cell::new(false), held: RefCell::default(), timer }
    }

    #[inline]
    pub fn is_set(&self) -> bool {
        self.by_ns.get() > 0
    }

    pub fn hold(&self, to: Destination, packet: Vec<u8>) {
        let (mut held, due_ns) = (self.held.borrow_mut(), clock::now().saturating_add(self.by_ns.get()));
        self.has_held.set(true);
        if held.is_empty() {
            self.timer.set(due_ns);
        }
        if held.len() < MOST_PACKETS {
            held.push_back((due_ns, to, packet));
        }
    }

    /// Gives the packets that are due.
    pub fn release(&self) -> Vec<(Destination, Vec<u8>)> {
        let mut held = self.held.borrow_mut();
        let due = core::iter::from_fn(|| held.pop_front_if(|(due_ns, ..)| *due_ns <= clock::now()));
        let due = due.map(|(_, to, packet)| (to, packet)).collect();
        self.timer.set(held.front().map_or(NEVER, |(due_ns, ..)| *due_ns));
        due
    }
}

/// A write to `/run/lockstep/.delay`: nanoseconds to add to the delay of the writer's namespace, or to take from it.
pub fn add_delay(text: &str) -> Result<()> {
    let by_ns: i64 = text.trim().parse().map_err(|_| Errno::EINVAL)?;
    if !super::may(CAP_NET_ADMIN) {
        return Err(Errno::EPERM);
    }
    let delay = &ns::current().net.network.delay;
    delay.by_ns.update(|delay_ns| delay_ns.saturating_add_signed(by_ns));
    delay.has_held.update(|has_held| has_held && by_ns <= 0);
    Ok(())
}

/// A read of that file: 1 if a packet has been held since the delay was last raised, and else 0.
pub fn has_delayed() -> Result<Vec<u8>> {
    Ok(if ns::current().net.network.delay.has_held.get() { b"1" } else { b"0" }.into())
}
