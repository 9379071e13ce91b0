//! CPU time. It is the cluster time for which a thread ran, and all of it counts as user time.

use super::{Process, current, shown};
use crate::{
    prelude::*,
    time::{Clock, Timeval},
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![__NR_getrusage => getrusage, __NR_times => times];

/// The unit of `clock_t`.
pub const TICK_NS: u64 = 10_000_000;

impl Thread {
    pub fn cpu_ns(&self) -> u64 {
        self.task.cpu_ns()
    }
}

impl Process {
    pub fn cpu_ns(&self) -> u64 {
        self.ended_threads_cpu_ns.get() + self.threads.borrow().iter().map(|thread| thread.cpu_ns()).sum::<u64>()
    }

    /// Of the descendants that have been waited for.
    pub fn children_cpu_ns(&self) -> u64 {
        self.children_cpu_ns.get()
    }
}

#[derive(Clone)]
pub enum CpuClock {
    Thread(Weak<Thread>),
    Process(Weak<Process>),
}

impl CpuClock {
    /// A negative id holds a complemented thread or process id, and below it a bit for a thread.
    pub fn from_id(caller: &Thread, id: i32) -> Result<Self> {
        let (named, of_thread) = match id as u32 {
            CLOCK_PROCESS_CPUTIME_ID => (0, false),
            CLOCK_THREAD_CPUTIME_ID => (0, true),
            _ if id < 0 && id & 3 != 3 => (!(id >> 3), id & 4 != 0),
            _ => return Err(Errno::EINVAL),
        };
        let thread = caller.or_other(named).map_err(|_| Errno::EINVAL)?;
        match of_thread {
            true if thread.process.pid != caller.process.pid => Err(Errno::EINVAL),
            true => Ok(Self::Thread(Rc::downgrade(&thread))),
            false => Ok(Self::Process(Rc::downgrade(&thread.process))),
        }
    }

    /// Nothing, once its thread or process is gone.
    pub fn read_ns(&self) -> Option<u64> {
        match self {
            Self::Thread(thread) => Some(thread.upgrade()?.cpu_ns()),
            Self::Process(process) => Some(process.upgrade()?.cpu_ns()),
        }
    }
}

/// Reads a CPU clock for the running thread.
pub fn cpu_clock_ns(id: i32) -> Result<u64> {
    CpuClock::from_id(&current(), id)?.read_ns().ok_or(Errno::EINVAL)
}

/// Linux's `rusage`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Usage {
    user: Timeval,
    system: Timeval,
    peak_kib: u64,
    counters: [u64; 13],
}

impl Usage {
    pub(super) fn new(cpu_ns: u64, peak_bytes: u64) -> Self {
        Self { user: Timeval::from_ns(cpu_ns), peak_kib: shown(|_| peak_bytes >> 10), ..Self::new_zeroed() }
    }
}

fn getrusage(thread: &Thread, who: i32, to: Ptr<Usage>) -> Result<()> {
    let own = |cpu_ns| Usage::new(cpu_ns, thread.process.peak_bytes());
    to.write(&match who as u32 {
        RUSAGE_SELF => own(thread.process.cpu_ns()),
        RUSAGE_THREAD => own(thread.cpu_ns()),
        _ if who == RUSAGE_CHILDREN => {
            Usage::new(thread.process.children_cpu_ns(), thread.process.children_peak_bytes.get())
        }
        _ => return Err(Errno::EINVAL),
    })
}

fn times(thread: &Thread, to: Ptr<[u64; 4]>) -> Result<u64> {
    to.write_optional(&[thread.process.cpu_ns() / TICK_NS, 0, thread.process.children_cpu_ns() / TICK_NS, 0])?;
    Ok(Clock::Monotonic.now_ns() / TICK_NS)
}
