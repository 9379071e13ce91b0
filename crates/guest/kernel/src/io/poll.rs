//! `poll` and `select`.

use crate::{
    file::FdTable,
    prelude::*,
    process,
    sched::{self, Events, NEVER, Woken, clock},
    signal,
    time::{self, Timespec, Timeval},
};
use linux_raw_sys::general::{POLLERR, POLLHUP, POLLIN, POLLNVAL, POLLOUT, POLLPRI};
use smallvec::{SmallVec, smallvec};

pub const CALLS: &[Call] =
    calls![__NR_poll => poll, __NR_ppoll => ppoll, __NR_select => select, __NR_pselect6 => pselect];

/// For each of `select`'s three sets, the event that it asks for and the others that also count.
const SETS: [(u32, u32); 3] = [(POLLIN, POLLHUP | POLLERR), (POLLOUT, POLLERR), (POLLPRI, 0)];
const FD_SETSIZE: usize = 1024;

/// Linux's `pollfd`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Watch {
    fd: i32,
    events: u16,
    ready: u16,
}

type Watches = SmallVec<[Watch; 16]>;

/// A timeout in nanoseconds, where a negative one is none.
pub(super) fn milliseconds(timeout_ms: i32) -> u64 {
    u64::try_from(timeout_ms).map_or(NEVER, |ms| ms * 1_000_000)
}

/// Fills in `ready` once some watch has events that `counts` gives for it, and says how many have.
/// `timeout_ns` becomes the time that was left.
fn wait(files: &FdTable, watches: &mut [Watch], timeout_ns: &mut u64, counts: impl Fn(u32) -> u32) -> Result {
    let check = |watches: &mut [Watch]| {
        let mut count = 0;
        for watch in watches {
            let events = || files.get(watch.fd).map_or(POLLNVAL, |open| open.file.poll().bits());
            watch.ready = if watch.fd < 0 { 0 } else { (events() & (counts(watch.events.into()) | POLLNVAL)) as u16 };
            count += usize::from(watch.ready != 0);
        }
        count
    };
    let count = check(watches);
    match (count, *timeout_ns) {
        // Programs poll with no timeout and an open mask in order to take their signals.
        (0, 0) if sched::current().is_interrupted() => return Err(Errno::ERESTARTNOHAND),
        (0, 1..) => {}
        _ => return Ok(count),
    }
    let deadline_ns = if *timeout_ns == NEVER { NEVER } else { time::deadline_after(*timeout_ns) };
    // As on Linux, a file stays open while it is waited on.
    let subscribe = |watch: &Watch| {
        let open = files.get(watch.fd).ok()?;
        Some((open.file.wait_queue()?.subscribe_current(Events::from_bits_retain(watch.events.into())), open))
    };
    let _subscriptions: SmallVec<[_; 4]> = watches.iter().filter_map(subscribe).collect();
    let outcome = loop {
        match (sched::block(deadline_ns), check(watches)) {
            (Woken::Notified, 0) => {}
            (Woken::Interrupted, 0) => break Err(Errno::ERESTARTNOHAND),
            (_, count) => break Ok(count),
        }
    };
    if deadline_ns != NEVER {
        *timeout_ns = deadline_ns.saturating_sub(clock::now());
    }
    outcome
}

/// Runs a wait whose timeout is a `timespec`, and writes back what is left of it.
fn with_timespec(timeout: Ptr<Timespec>, wait: impl FnOnce(&mut u64) -> Result) -> Result {
    let given_ns = timeout.read_timeout_ns()?;
    let mut left_ns = given_ns;
    let outcome = wait(&mut left_ns);
    if left_ns == given_ns { outcome } else { write_back(outcome, || timeout.write(&Timespec::from_ns(left_ns))) }
}

/// As on Linux, a call whose timeout cannot be updated is not restarted, and fails for nothing else.
fn write_back(outcome: Result, write: impl FnOnce() -> Result<()>) -> Result {
    let is_written = !process::current().process.options.has_sticky_timeouts() && write().is_ok();
    if !is_written && outcome == Err(Errno::ERESTARTNOHAND) { Err(Errno::EINTR) } else { outcome }
}

fn poll_list(thread: &Thread, list: Ptr<Watch>, len: u32, timeout_ns: &mut u64) -> Result {
    let files = thread.files();
    if len as usize > files.limit.get() {
        return Err(Errno::EINVAL);
    }
    let mut watches: Watches = smallvec![Watch::new_zeroed(); len as usize];
    list.read_slice(&mut watches)?;
    let outcome = wait(&files, &mut watches, timeout_ns, |events| events | POLLERR | POLLHUP);
    // Only `ready` is written, since another thread may have changed the rest meanwhile.
    for (index, watch) in watches.iter().enumerate() {
        list.at(index).cast::<u16>().at(3).write(&watch.ready)?;
    }
    outcome
}

/// Linux restarts this one after a stop with its first deadline, and the others with the time that was left.
fn poll(thread: &Thread, list: Ptr<Watch>, len: u32, timeout_ms: i32) -> Result {
    let mut timeout_ns = milliseconds(timeout_ms);
    if timeout_ms > 0 {
        let now_ns = clock::now();
        timeout_ns = thread.first_deadline_ns(now_ns + timeout_ns).saturating_sub(now_ns);
    }
    poll_list(thread, list, len, &mut timeout_ns)
}

fn ppoll(thread: &Thread, list: Ptr<Watch>, len: u32, timeout: Ptr<Timespec>, mask: Addr, size: usize) -> Result {
    with_timespec(timeout, |timeout_ns| {
        signal::with_mask(mask.cast(), size, || poll_list(thread, list, len, timeout_ns))
    })
}

fn select_sets(thread: &Thread, fd_limit: i32, sets: [Ptr<u64>; 3], timeout_ns: &mut u64) -> Result {
    let files = thread.files();
    let mut fd_limit = usize::try_from(fd_limit).map_err(|_| Errno::EINVAL)?;
    if fd_limit > FD_SETSIZE {
        // Some programs pass their descriptor limit with ordinary sets, and Linux reads no further than its table.
        fd_limit = fd_limit.min(files.numbers().last().map_or(0, |&fd| fd as usize + 1).max(FD_SETSIZE));
    }
    let mut watches = Watches::new();
    for word in 0..fd_limit.div_ceil(64) {
        let mut bits = [0; 3];
        for (bits, set) in bits.iter_mut().zip(sets).filter(|(_, set)| !set.is_null()) {
            *bits = set.at(word).read()?;
        }
        let any = bits[0] | bits[1] | bits[2];
        for bit in (0..(fd_limit - 64 * word).min(64)).filter(|bit| any >> bit & 1 != 0) {
            let events: u32 = bits.iter().zip(SETS).map(|(bits, (event, _))| (bits >> bit & 1) as u32 * event).sum();
            let fd = (64 * word + bit) as i32;
            files.descriptor(fd)?;
            watches.push(Watch { fd, events: events as u16, ready: 0 });
        }
    }
    let counts = |events| SETS.iter().filter(|set| events & set.0 != 0).fold(0, |all, set| all | set.0 | set.1);
    wait(&files, &mut watches, timeout_ns, counts)?;

    let mut count = 0;
    for (set, (event, others)) in sets.into_iter().zip(SETS).filter(|(set, _)| !set.is_null()) {
        let mut words: SmallVec<[u64; 16]> = smallvec![0; fd_limit.div_ceil(64)];
        let counts = (event | others | POLLNVAL) as u16;
        for watch in watches.iter().filter(|watch| watch.events & event as u16 != 0 && watch.ready & counts != 0) {
            words[watch.fd as usize / 64] |= 1 << (watch.fd % 64);
            count += 1;
        }
        set.write_slice(&words)?;
    }
    Ok(count)
}

fn select(
    thread: &Thread,
    fd_limit: i32,
    read: Ptr<u64>,
    write: Ptr<u64>,
    except: Ptr<u64>,
    timeout: Ptr<Timeval>,
) -> Result {
    // Unlike other calls, this one takes more than a second's worth of microseconds.
    let carried = |Timeval { seconds, microseconds }| Timeval {
        seconds: seconds.saturating_add(microseconds / 1_000_000),
        microseconds: microseconds % 1_000_000,
    };
    let given_ns = timeout.read_optional()?.map(carried).map_or(Ok(NEVER), Timeval::to_ns)?;
    let mut left_ns = given_ns;
    let outcome = select_sets(thread, fd_limit, [read, write, except], &mut left_ns);
    if left_ns == given_ns { outcome } else { write_back(outcome, || timeout.write(&Timeval::from_ns(left_ns))) }
}

fn pselect(
    thread: &Thread,
    fd_limit: i32,
    read: Ptr<u64>,
    write: Ptr<u64>,
    except: Ptr<u64>,
    timeout: Ptr<Timespec>,
    mask_and_size: Ptr<[usize; 2]>,
) -> Result {
    let [mask, size] = mask_and_size.read_optional()?.unwrap_or_default();
    with_timespec(timeout, |timeout_ns| {
        signal::with_mask(Ptr::new(mask), size, || select_sets(thread, fd_limit, [read, write, except], timeout_ns))
    })
}
