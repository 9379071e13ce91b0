//! Calls that wait for the disk or for the agent's answer. As on Linux no signal ends such a wait, and a power loss gives `EIO`.

use super::{outbox, power};
use crate::{
    entropy,
    prelude::*,
    sched::{self, NEVER, Task, clock},
    vfs::{
        path_faults,
        tree::{durability, end_flushes_by},
    },
};
use lockstep_device::{DiskFault, DiskRequest, FromGuest};

/// With the timer slack of a short wait, a flush takes 200 µs, as on a quick SSD. Programs pace themselves by that time.
const LEAST_FLUSH_NS: u64 = 150_000;
/// With that slack, a read takes 100 µs.
const LEAST_READ_NS: u64 = 50_000;
/// With that slack, such a request is within the base latency, so no warp can pass it anyway.
const QUICK_NS: u64 = 200_000;
/// 4 GB/s, as on a quick SSD.
const BYTES_PER_NS: u64 = 4;

/// What a task waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    Flush,
    Read,
    Write,
    /// The end of a stall. The disk has not taken the request, so it is not in flight.
    Turn,
    /// The end of what a fault of one path adds.
    Path,
    Other,
}

struct Waiter {
    task: Rc<Task>,
    awaited: Awaited,
    /// When the disk is done, or [`NEVER`].
    until_ns: u64,
    answer: Option<bool>,
}

struct Requests {
    waiting: RefCell<BTreeMap<u64, Waiter>>,
    last_id: Cell<u64>,
    fault: Cell<Option<DiskFault>>,
    /// A bit for each kind of request of which the agent has yet to hear since that came: on the disk, and on shared volumes.
    untold: [Cell<u8>; 2],
    /// When the last flush ends, and the last request of any kind.
    flushed_ns: Cell<u64>,
    busy_until_ns: Cell<u64>,
    /// When the bytes of all reads and flushes have been moved. They share the disk's rate.
    moved_ns: Cell<u64>,
    slow_until_ns: Cell<u64>,
    flushes: Cell<u64>,
}

static REQUESTS: Global<Requests> = Global::new(Requests {
    waiting: RefCell::new(BTreeMap::new()),
    last_id: Cell::new(0),
    fault: Cell::new(None),
    untold: [const { Cell::new(0) }; 2],
    flushed_ns: Cell::new(0),
    busy_until_ns: Cell::new(0),
    moved_ns: Cell::new(0),
    slow_until_ns: Cell::new(0),
    flushes: Cell::new(0),
});

fn fault() -> DiskFault {
    REQUESTS.fault.get().unwrap_or_default()
}

impl Awaited {
    /// How long it takes beside its bytes.
    fn takes_ns(self) -> u64 {
        match self {
            Self::Flush => (fault().flush_ns + fault().write_ns).max(LEAST_FLUSH_NS),
            Self::Read => fault().read_ns.max(LEAST_READ_NS),
            Self::Write => fault().write_ns,
            Self::Turn if !fault().is_stalled => 0,
            Self::Turn | Self::Path | Self::Other => NEVER,
        }
    }
}

/// Tells the agent, if this is the first such request that a fault has had to act on.
pub fn note_disk_use(request: DiskRequest) {
    note_use(request, false);
}

/// The same for one that it does not act on, since it is for a shared volume.
pub fn note_shared_use(request: DiskRequest) {
    note_use(request, true);
}

fn note_use(request: DiskRequest, is_shared: bool) {
    let (untold, bit) = (&REQUESTS.untold[usize::from(is_shared)], 1 << request as u8);
    if untold.replace(untold.get() & !bit) & bit != 0 {
        outbox::send(&FromGuest::DiskUsed { at_ns: clock::now(), request, is_shared });
    }
}

/// Waits until the disk takes a request.
pub fn await_turn(request: DiskRequest) -> Result<()> {
    note_disk_use(request);
    while fault().is_stalled {
        wait(Awaited::Turn, NEVER, drop)?;
        note_disk_use(request);
    }
    Ok(())
}

/// Gives the disk a flush whose turn it is, and says when it ends. Flushes end in the order asked for.
pub fn start_flush(bytes: u64) -> u64 {
    REQUESTS.flushes.update(|count| count + 1);
    let end_ns = REQUESTS.flushed_ns.get().max(move_bytes(bytes) + Awaited::Flush.takes_ns());
    REQUESTS.flushed_ns.set(end_ns);
    keep_busy_until(end_ns);
    end_ns
}

pub fn await_flush(end_ns: u64) -> Result<()> {
    wait(Awaited::Flush, end_ns, drop).map(drop)
}

pub fn are_reads_sound() -> bool {
    matches!(fault(), DiskFault { read_ns: 0, failing_reads: 0, is_stalled: false, .. }) && !path_faults::hinder_reads()
}

/// Waits for bytes that are not in the cache.
pub fn read_disk(bytes: u64) -> Result<()> {
    await_turn(DiskRequest::Read)?;
    let fails = entropy::happens(fault().failing_reads);
    transfer(Awaited::Read, bytes)?;
    if fails { Err(Errno::EIO) } else { Ok(()) }
}

/// Waits for a write that no flush follows. A healthy disk takes that into its own cache at once.
pub fn write_disk() -> Result<()> {
    await_turn(DiskRequest::Write)?;
    if fault().write_ns > 0 { transfer(Awaited::Write, 0) } else { Ok(()) }
}

fn transfer(awaited: Awaited, bytes: u64) -> Result<()> {
    let end_ns = move_bytes(bytes) + awaited.takes_ns();
    keep_busy_until(end_ns);
    wait(awaited, end_ns, drop).map(drop)
}

/// Says when they have been moved, after all that were asked for before.
fn move_bytes(bytes: u64) -> u64 {
    REQUESTS.moved_ns.update(|moved_ns| moved_ns.max(clock::now()) + bytes / BYTES_PER_NS);
    REQUESTS.moved_ns.get()
}

fn keep_busy_until(end_ns: u64) {
    REQUESTS.busy_until_ns.update(|until_ns| until_ns.max(end_ns));
    if end_ns > clock::now() + QUICK_NS {
        super::signal_faults::count_time();
        REQUESTS.slow_until_ns.update(|until_ns| until_ns.max(end_ns));
        outbox::note_in_flight();
    }
}

/// It outlasts a power-off. A request in flight ends no later than one that began now.
pub(super) fn set_fault(fault: DiskFault) {
    REQUESTS.fault.set(Some(fault));
    let end_ns = |awaited: Awaited| REQUESTS.moved_ns.get().max(clock::now()).saturating_add(awaited.takes_ns());
    REQUESTS.flushed_ns.update(|flushed_ns| flushed_ns.min(end_ns(Awaited::Flush)));
    end_flushes_by(end_ns(Awaited::Flush));
    for waiter in REQUESTS.waiting.borrow_mut().values_mut() {
        // One that waits for its turn looks again, and so meets the new fault too.
        let soonest_ns = if waiter.awaited == Awaited::Turn { clock::now() } else { end_ns(waiter.awaited) };
        if soonest_ns < waiter.until_ns {
            waiter.until_ns = soonest_ns;
            waiter.task.wake();
        }
    }
    shorten_busy();
    // What was due before is none of this fault's.
    REQUESTS.untold.iter().for_each(|untold| untold.set(0));
    durability::set_fault(fault);
    path_faults::set_disk_read_only(fault.is_read_only);
    REQUESTS.untold.iter().for_each(|untold| untold.set(u8::MAX));
}

/// Some requests now end sooner.
fn shorten_busy() {
    let waiting = REQUESTS.waiting.borrow();
    let ends = waiting.values().filter(|it| it.awaited != Awaited::Other && it.until_ns != NEVER).map(|it| it.until_ns);
    let last_ns = ends.fold(REQUESTS.flushed_ns.get().max(clock::now()), u64::max);
    REQUESTS.busy_until_ns.update(|until_ns| until_ns.min(last_ns));
    REQUESTS.slow_until_ns.update(|until_ns| until_ns.min(last_ns));
}

/// Those who wait for a path then look again.
pub(super) fn set_path_fault(path: &str, new: DiskFault) {
    super::signal_faults::count_time();
    REQUESTS.fault.set(Some(fault()));
    path_faults::set(path, new);
    for waiter in REQUESTS.waiting.borrow_mut().values_mut().filter(|waiter| waiter.awaited == Awaited::Path) {
        waiter.until_ns = clock::now();
        waiter.task.wake();
    }
    shorten_busy();
}

/// Waits until a time, or until the faults of paths change. The request is in flight, unless it is stalled and has no end.
pub fn await_path(until_ns: u64) -> Result<()> {
    if until_ns != NEVER {
        keep_busy_until(until_ns);
    }
    wait(Awaited::Path, until_ns, drop).map(drop)
}

/// How many flushes there have been, and whether a slow one is in flight.
#[inline]
pub(super) fn flushes() -> (u64, bool) {
    (REQUESTS.flushes.get(), clock::now() < REQUESTS.slow_until_ns.get())
}

/// Whether a task waits for a slow or a stalled disk.
pub(super) fn is_holding_any() -> bool {
    REQUESTS.waiting.borrow().values().any(|it| it.awaited != Awaited::Other && it.until_ns > clock::now() + QUICK_NS)
        && REQUESTS.fault.get().is_some()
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
    clock::now() < REQUESTS.busy_until_ns.get()
}

/// Asks for a fault, and waits until it is in force.
pub(super) fn request_fault(line: &str) -> Result<()> {
    let ask = |id| outbox::send_in_flight(&FromGuest::Fault { id, at_ns: clock::now(), line });
    if await_agent(ask)? { Ok(()) } else { Err(Errno::EINVAL) }
}

pub(super) fn sleep_until(until_ns: u64) -> Result<()> {
    wait(Awaited::Other, until_ns, drop).map(drop)
}

/// `ask` gets the id of the answer to wait for.
pub(super) fn await_agent(ask: impl FnOnce(u64)) -> Result<bool> {
    wait(Awaited::Other, NEVER, ask)
}

fn wait(awaited: Awaited, mut until_ns: u64, ask: impl FnOnce(u64)) -> Result<bool> {
    if !power::is_on() {
        return Err(Errno::EIO);
    }
    let id = REQUESTS.last_id.replace(REQUESTS.last_id.get() + 1);
    REQUESTS.waiting.borrow_mut().insert(id, Waiter { task: sched::current(), awaited, until_ns, answer: None });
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
    REQUESTS.busy_until_ns.set(0);
    REQUESTS.moved_ns.set(0);
    REQUESTS.slow_until_ns.set(0);
    REQUESTS.waiting.take().values().for_each(|waiter| waiter.task.wake());
}
