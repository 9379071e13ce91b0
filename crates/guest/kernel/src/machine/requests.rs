//! Calls that wait for the disk or for the agent's answer. As on Linux no signal ends such a wait, and a power loss gives `EIO`.

use super::{outbox, power};
use crate::{
    prelude::*,
    sched::{self, NEVER, Task, clock},
    vfs::tree::end_flushes_by,
};
use lockstep_device::FromGuest;

/// With the timer slack of a short wait, a flush takes 200 µs, as on a quick SSD. Programs pace themselves by that time.
const LEAST_FLUSH_NS: u64 = 150_000;
/// With that slack, a read takes 100 µs.
const LEAST_READ_NS: u64 = 50_000;
/// With that slack, such a request is within the base latency, so no warp can pass it anyway.
const QUICK_NS: u64 = 200_000;
/// 4 GB/s, as on a quick SSD.
const BYTES_PER_NS: u64 = 4;

struct Waiter {
    task: Rc<Task>,
    /// When the disk is done, or [`NEVER`] if it waits for the agent.
    until_ns: u64,
    answer: Option<bool>,
}

struct Requests {
    waiting: RefCell<BTreeMap<u64, Waiter>>,
    last_id: Cell<u64>,
    /// How long each flush takes, and when the disk's last request ends.
    flush_ns: Cell<u64>,
    flushed_ns: Cell<u64>,
    /// When the bytes of all reads and flushes have been moved. They share the disk's rate.
    moved_ns: Cell<u64>,
    slow_until_ns: Cell<u64>,
    flushes: Cell<u64>,
}

static REQUESTS: Global<Requests> = Global::new(Requests {
    waiting: RefCell::new(BTreeMap::new()),
    last_id: Cell::new(0),
    flush_ns: Cell::new(0),
    flushed_ns: Cell::new(0),
    moved_ns: Cell::new(0),
    slow_until_ns: Cell::new(0),
    flushes: Cell::new(0),
});

/// Gives the disk a flush, and says when it ends. Flushes end in the order asked for.
pub fn start_flush(bytes: u64) -> u64 {
    REQUESTS.flushes.update(|count| count + 1);
    let end_ns = REQUESTS.flushed_ns.get().max(move_bytes(bytes) + REQUESTS.flush_ns.get().max(LEAST_FLUSH_NS));
    keep_busy_until(end_ns);
    end_ns
}

/// Waits for bytes that are not in the cache.
pub fn read_disk(bytes: u64) -> Result<()> {
    let end_ns = move_bytes(bytes) + LEAST_READ_NS;
    keep_busy_until(end_ns);
    await_disk(end_ns)
}

/// Says when they have been moved, after all that were asked for before.
fn move_bytes(bytes: u64) -> u64 {
    REQUESTS.moved_ns.update(|moved_ns| moved_ns.max(clock::now()) + bytes / BYTES_PER_NS);
    REQUESTS.moved_ns.get()
}

fn keep_busy_until(end_ns: u64) {
    REQUESTS.flushed_ns.update(|flushed_ns| flushed_ns.max(end_ns));
    if end_ns > clock::now() + QUICK_NS {
        super::signal_faults::count_time();
        REQUESTS.slow_until_ns.update(|until_ns| until_ns.max(end_ns));
        outbox::note_in_flight();
    }
}

pub fn await_disk(end_ns: u64) -> Result<()> {
    if !power::is_on() {
        return Err(Errno::EIO);
    }
    wait(end_ns, drop).map(drop)
}

/// It outlasts a power-off. A flush in flight ends no later than one that began now.
pub(super) fn set_flush_ns(flush_ns: u64) {
    REQUESTS.flush_ns.set(flush_ns);
    let end_ns = REQUESTS.moved_ns.get().max(clock::now()) + flush_ns.max(LEAST_FLUSH_NS);
    REQUESTS.flushed_ns.update(|flushed_ns| flushed_ns.min(end_ns));
    REQUESTS.slow_until_ns.update(|until_ns| until_ns.min(end_ns));
    end_flushes_by(end_ns);
    for waiter in REQUESTS.waiting.borrow_mut().values_mut().filter(|it| (end_ns + 1..NEVER).contains(&it.until_ns)) {
        waiter.until_ns = end_ns;
        waiter.task.wake();
    }
}

/// How many flushes there have been, and whether a slow one is in flight.
#[inline]
pub(super) fn flushes() -> (u64, bool) {
    (REQUESTS.flushes.get(), clock::now() < REQUESTS.slow_until_ns.get())
}

/// When the latest slow request ends, or ended.
pub(super) fn last_slow_end_ns() -> u64 {
    REQUESTS.slow_until_ns.get()
}

/// When the slow requests that are in flight end, or [`NEVER`] if there is none.
pub(super) fn slow_until_ns() -> u64 {
    Some(REQUESTS.slow_until_ns.get()).filter(|&until_ns| clock::now() < until_ns).unwrap_or(NEVER)
}

#[inline]
pub(super) fn is_flushing() -> bool {
    clock::now() < REQUESTS.flushed_ns.get()
}

/// Asks for a fault, and waits until it is in force.
pub(super) fn request_fault(line: &str) -> Result<()> {
    if !power::is_on() {
        return Err(Errno::EIO);
    }
    let ask = |id| outbox::send_in_flight(&FromGuest::Fault { id, at_ns: clock::now(), line });
    if wait(NEVER, ask)? { Ok(()) } else { Err(Errno::EINVAL) }
}

fn wait(mut until_ns: u64, ask: impl FnOnce(u64)) -> Result<bool> {
    let id = REQUESTS.last_id.replace(REQUESTS.last_id.get() + 1);
    REQUESTS.waiting.borrow_mut().insert(id, Waiter { task: sched::current(), until_ns, answer: None });
    ask(id);
    loop {
        sched::block_uninterruptibly(until_ns);
        let answer;
        (answer, until_ns) = REQUESTS.waiting.borrow().get(&id).map(|it| (it.answer, it.until_ns)).ok_or(Errno::EIO)?;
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
    REQUESTS.moved_ns.set(0);
    REQUESTS.slow_until_ns.set(0);
    REQUESTS.waiting.take().values().for_each(|waiter| waiter.task.wake());
}
