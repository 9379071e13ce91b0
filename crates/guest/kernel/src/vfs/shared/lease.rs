//! Whose turn it is with a volume. All kernels hear the same requests in the same order, so each keeps the same queue.

use super::{REPLICAS, Replica, changes::Change};
use crate::{
    machine,
    prelude::*,
    sched::{self, NEVER, Task, Timer, clock},
};
use lockstep_device::{BASE_LATENCY_NS, decode, encode};
use serde::{Deserialize, Serialize};

/// A member that has waited for the lease keeps it for this long, so that it gets some calls done.
const LEAST_HOLD_NS: u64 = 4 * BASE_LATENCY_NS;
/// Watches and mappings ask for no lease, and see a change after this long.
const SEND_AFTER_NS: u64 = 50_000_000;
const MESSAGE_BYTES: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub(super) enum Message<'a> {
    Request,
    Release,
    /// The sender has had its turn at [filling](super::filling) the volume, and that is still empty.
    Pass,
    Change(#[serde(borrow)] Change<'a>),
}

pub(super) struct Lease {
    /// The holder, and those who wait. True stands for this member. The first holder is the filling.
    queue: RefCell<VecDeque<bool>>,
    state: Cell<State>,
    waiting: RefCell<Vec<Rc<Task>>>,
    outgoing: RefCell<Vec<u8>>,
    timer: Timer,
    timer_ns: Cell<u64>,
    send_after_ns: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Away,
    Requested,
    /// No task has used it yet.
    Granted,
    Held {
        since_ns: u64,
    },
}

impl Lease {
    pub(super) fn new(number: u32) -> Self {
        let timer = Timer::new(move || {
            let replica = Replica::numbered(number);
            replica.lease.timer_ns.set(NEVER);
            sched::off_the_clock(|| replica.send_changes());
            replica.review();
        });
        let boot = machine::boot();
        let is_urgent =
            boot.service.mounts.iter().flat_map(|it| it.shared).any(|it| it.volume == number && it.is_urgent);
        let send_after_ns = if is_urgent { 0 } else { SEND_AFTER_NS };
        let (queue, (waiting, outgoing)) = (RefCell::new([false].into()), Default::default());
        Self { queue, state: State::Away.into(), waiting, outgoing, timer, timer_ns: NEVER.into(), send_after_ns }
    }

    pub(super) fn is_here(&self) -> bool {
        !matches!(self.state.get(), State::Away | State::Requested)
    }

    fn wake_by(&self, at_ns: u64) {
        if at_ns < self.timer_ns.get() {
            self.timer_ns.set(at_ns);
            self.timer.set(at_ns);
        }
    }

    pub(super) fn send_soon(&self) {
        self.wake_by(clock::now() + self.send_after_ns);
    }
}

impl Replica {
    /// What cannot wait, such as the collection of results, sees the copy as it is.
    #[cold]
    pub(super) fn acquire(&self) -> Result<()> {
        let (lease, Some(task)) = (&self.lease, sched::try_current().filter(|_| machine::is_on())) else {
            return Ok(());
        };
        while !lease.is_here() {
            if lease.state.replace(State::Requested) == State::Away {
                self.send(&Message::Request);
                self.post();
            }
            lease.waiting.borrow_mut().push(task.clone());
            sched::block_uninterruptibly(NEVER);
            lease.waiting.borrow_mut().retain(|other| !Rc::ptr_eq(other, &task));
            if !machine::is_on() {
                return Err(Errno::EIO);
            }
        }
        if lease.state.get() == State::Granted {
            lease.state.set(State::Held { since_ns: clock::now() });
            self.review();
        }
        Ok(())
    }

    /// Gives the lease up if another member waits and it is time, and sends what there is to send.
    fn review(&self) {
        let lease = &self.lease;
        let due_ns = match lease.state.get() {
            State::Away | State::Requested => NEVER,
            _ if lease.queue.borrow().len() < 2 => NEVER,
            _ if !machine::is_on() || machine::is_frozen() => 0,
            State::Granted => NEVER,
            State::Held { since_ns } => since_ns + LEAST_HOLD_NS,
        };
        if due_ns <= clock::now() {
            self.send_changes();
            self.send(&Message::Release);
            lease.state.set(State::Away);
        } else {
            lease.wake_by(due_ns);
        }
        self.post();
    }

    pub(super) fn send(&self, message: &Message) {
        encode(message, &mut self.lease.outgoing.borrow_mut());
        if self.lease.outgoing.borrow().len() >= MESSAGE_BYTES {
            self.post();
        }
    }

    pub(super) fn post(&self) {
        let bytes = self.lease.outgoing.take();
        if !bytes.is_empty() {
            machine::relay(self.number, &bytes);
        }
    }
}

/// Takes in what a member has sent, which may be this one.
pub fn hear(number: u32, from: Option<u16>, mut bytes: &[u8]) {
    let replica = Replica::numbered(number);
    let lease = &replica.lease;
    while !bytes.is_empty() {
        match (decode(&mut bytes).expect("another member's kernel sends sound messages"), from) {
            (Message::Change(change), Some(from)) => replica.mirror(change, from),
            (Message::Change(_), None) => {}
            (Message::Pass, _) => replica.hear_pass(),
            (Message::Release, _) => {
                lease.queue.borrow_mut().pop_front();
                if lease.queue.borrow().front() == Some(&true) {
                    lease.state.set(State::Granted);
                }
            }
            (Message::Request, _) => {
                lease.queue.borrow_mut().push_back(from.is_none());
                if *lease.queue.borrow() == [true] {
                    lease.state.set(State::Granted);
                }
            }
        }
    }
    if lease.state.get() == State::Granted {
        lease.waiting.borrow().iter().for_each(|task| task.wake());
        // Those that asked may have gone in a power loss.
        if lease.waiting.borrow().is_empty() {
            lease.state.set(State::Held { since_ns: 0 });
        }
    }
    replica.review();
}

/// Sends all changes now. A member that is frozen or off also gives up its leases, so that it holds up no other.
pub fn settle_all() {
    let replicas = REPLICAS.borrow().clone();
    for replica in replicas.values() {
        replica.lease.waiting.borrow().iter().for_each(|task| task.wake());
        replica.lease.state.update(|state| if state == State::Granted { State::Held { since_ns: 0 } } else { state });
        replica.send_changes();
        replica.review();
    }
}
