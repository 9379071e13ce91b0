//! Calls that wait for the disk or for the agent's answer. As on Linux no signal ends such a wait, and a power loss gives `EIO`.

use super::{outbox, power};
use crate::{
    prelude::*,
    sched::{self, NEVER, Task, clock},
};
use lockstep_device::FromGuest;

/// With the timer slack of a short wait, a flush takes 200 µs, as on a quick SSD. Programs pace themselves by that time.
const LEAST_FLUSH_NS: u64 = 150_000;

struct Waiter {
    task: Rc<Task>,
    answer: Option<bool>,
}

struct Requests {
    waiting: RefCell<BTreeMap<u64, Waiter>>,
    last_id: Cell<u64>,
    /// How long each flush takes, and when the last one asked for ends.
    flush_ns: Cell<u64>,
    flushed_ns: Cell<u64>,
    slow_until_ns: Cell<u64>,
    flushes: Cell<u64>,
}

static REQUESTS: Global<Requests> = Global::new(Requests {
    waiting: RefCell::new(BTreeMap::new()),
    last_id: Cell::new(0),
    flush_ns: Cell::new(0),
    flushed_ns: Cell::new(0),
    slow_until_ns: Cell::new(0),
    flushes: Cell::new(0),
});

/// Waits until the disk has flushed. Flushes end in the order asked for, even if the disk has become faster since.
pub fn flush_disk() -> Result<()> {
    if !power::is_on() {
        return Err(Errno::EIO);
    }
    REQUESTS.flushes.update(|count| count + 1);
    let end_ns = REQUESTS.flushed_ns.get().max(clock::now() + REQUESTS.flush_ns.get().max(LEAST_FLUSH_NS));
    REQUESTS.flushed_ns.set(end_ns);
    // A quick one is within the base latency, so no warp can pass it anyway.
    if end_ns > clock::now() + LEAST_FLUSH_NS {
        REQUESTS.slow_until_ns.set(end_ns);
        outbox::note_in_flight();
    }
    wait(end_ns, drop).map(drop)
}

/// It outlasts a power-off.
pub(super) fn set_flush_ns(flush_ns: u64) {
    REQUESTS.flush_ns.set(flush_ns);
}

/// How many flushes there have been, and whether a slow one is in flight.
#[inline]
pub(super) fn flushes() -> (u64, bool) {
    (REQUESTS.flushes.get(), clock::now() < REQUESTS.slow_until_ns.get())
}

#[inline]
pub(super) fn is_flushing() -> bool {
    clock::now() < REQUESTS.flushed_ns.get()
}

/// Asks for a fault, and waits until it is in force.
pub fn request_fault(line: &str) -> Result<()> {
    if !power::is_on() {
        return Err(Errno::EIO);
    }
    let ask = |id| outbox::send_in_flight(&FromGuest::Fault { id, at_ns: clock::now(), line: outbox::clipped(line) });
    if wait(NEVER, ask)? { Ok(()) } else { Err(Errno::EINVAL) }
}

fn wait(until_ns: u64, ask: impl FnOnce(u64)) -> Result<bool> {
    let id = REQUESTS.last_id.replace(REQUESTS.last_id.get() + 1);
    REQUESTS.waiting.borrow_mut().insert(id, Waiter { task: sched::current(), answer: None });
    ask(id);
    loop {
        sched::block_uninterruptibly(until_ns);
        let answer = REQUESTS.waiting.borrow().get(&id).ok_or(Errno::EIO)?.answer;
        if let Some(answer) = answer.or((clock::now() >= until_ns).then_some(true)) {
            REQUESTS.waiting.borrow_mut().remove(&id);
            return Ok(answer);
        }
    }
}

pub(super) fn answer(id: u64, accepted: bool) {
    if let Some(waiter) = REQUESTS.waiting.borrow_mut().get_mut(&id) {
        waiter.answer = Some(accepted);
        waiter.task.wake();
    }
}

pub(super) fn abandon_all() {
    REQUESTS.flushed_ns.set(0);
    REQUESTS.slow_until_ns.set(0);
    REQUESTS.waiting.take().values().for_each(|waiter| waiter.task.wake());
}
