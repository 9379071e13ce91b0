//! Reading signals from a descriptor.

use super::{Info, SignalSet, calls::check_set_size, send};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, install_anonymous},
    prelude::*,
    process,
    sched::{Events, WaitQueue},
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_signalfd => |thread: &Thread, fd, mask, set_bytes| signalfd(thread, fd, mask, set_bytes, 0),
    __NR_signalfd4 => signalfd,
];

struct SignalFile {
    mask: Cell<SignalSet>,
}

/// Linux's `signalfd_siginfo`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Record {
    signal: u32,
    errno: i32,
    code: i32,
    sender: [u32; 2],
    fd: i32,
    timer: u32,
    band: u32,
    overruns: u32,
    trap_number: u32,
    status: u32,
    integer: u32,
    pointer: u64,
    user_ticks: u64,
    system_ticks: u64,
    address: u64,
    rest: [u64; 6],
}

impl From<Info> for Record {
    fn from(info: Info) -> Self {
        let Info { signal, errno, code, origin, value, .. } = info;
        let plain = Self { signal, errno, code, ..Self::new_zeroed() };
        match code {
            SI_TIMER => Self { timer: origin[0], overruns: origin[1], integer: value as u32, pointer: value, ..plain },
            1.. if signal == SIGCHLD => {
                Self { sender: origin, status: value as u32, user_ticks: info.rest[0], ..plain }
            }
            1.. if SignalSet::FAULTS.has(signal) => Self { address: info.address(), ..plain },
            _ => Self { sender: origin, integer: value as u32, pointer: value, ..plain },
        }
    }
}

impl File for SignalFile {
    fn read(&self, open: &OpenFile, _: Option<u64>, to: &mut Writer) -> Result {
        let (thread, room) = (process::current(), to.remaining() / size_of::<Record>());
        if room == 0 {
            return Err(Errno::EINVAL);
        }
        let take = || send::take(&thread, self.mask.get());
        let first =
            thread.process.signals.arrivals.retry(Events::IN, open.deadline_ns(), || take().ok_or(Errno::EAGAIN))?;
        let taken = [first].into_iter().chain(core::iter::from_fn(take)).take(room);
        taken.map(|info| to.write(Record::from(info).as_bytes())).sum()
    }

    fn poll(&self) -> Events {
        let of_thread = |thread: Rc<Thread>| thread.signals.pending() | thread.process.signals.pending();
        let pending = process::try_current().map_or(SignalSet::EMPTY, of_thread);
        if (pending & self.mask.get()).is_empty() { Events::empty() } else { Events::IN }
    }

    /// As on Linux, an epoll hears only of the signals of the process that added the descriptor.
    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(process::try_current()?.process.signals.arrivals.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:[signalfd]".to_vec()
    }
}

fn signalfd(thread: &Thread, fd: i32, mask: Ptr<SignalSet>, set_bytes: usize, flags: u32) -> Result<i32> {
    check_set_size(set_bytes)?;
    let mask = mask.read()? & !SignalSet::UNBLOCKABLE;
    if fd != -1 {
        thread.files().get(fd)?.downcast::<SignalFile>().ok_or(Errno::EINVAL)?.mask.set(mask);
        thread.process.signals.arrivals.notify(Events::IN);
        return Ok(fd);
    }
    install_anonymous(thread, Rc::new(SignalFile { mask: mask.into() }), flags)
}
