//! Timers that are read like files.

use super::{Clock, FollowsDate, Itimerspec, Timespec, deadline_after, follow_date};
use crate::{
    file::{File, OpenFile, Stat, anonymous_stat, install_anonymous, no_offset},
    prelude::*,
    sched::{Events, NEVER, Timer, WaitQueue, clock},
};
use linux_raw_sys::general::{
    CLOCK_BOOTTIME, CLOCK_BOOTTIME_ALARM, CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_REALTIME_ALARM, TFD_TIMER_ABSTIME,
    TFD_TIMER_CANCEL_ON_SET,
};

pub const CALLS: &[Call] =
    calls![__NR_timerfd_create => create, __NR_timerfd_settime => set_time, __NR_timerfd_gettime => get_time];

/// Expirations are worked out when they are read. A periodic timer that nobody reads is not armed, and costs no warps.
struct TimerFd {
    clock: Clock,
    /// The cluster time of the first expiration that has not been read. It is signed since
    /// a periodic timer on the real clock may start before the cluster did.
    first_ns: Cell<Option<i128>>,
    interval_ns: Cell<u64>,
    /// The flags that it was last set with.
    flags: Cell<u32>,
    /// The date has stepped, and its reader asked to be told.
    is_cancelled: Cell<bool>,
    timer: Timer,
    queue: WaitQueue,
}

impl TimerFd {
    /// How many expirations are unread, and when the one after them is.
    fn expirations(&self, now_ns: u64) -> (u64, Option<i128>) {
        let Some(first_ns) = self.first_ns.get() else { return (0, None) };
        match (i128::from(now_ns) - first_ns, i128::from(self.interval_ns.get())) {
            (..0, _) => (0, Some(first_ns)),
            (_, 0) => (1, None),
            (late_ns, interval_ns) => {
                let count = late_ns / interval_ns + 1;
                (count as u64, Some(first_ns + count * interval_ns))
            }
        }
    }

    fn arm(&self, first_ns: Option<i128>) {
        self.first_ns.set(first_ns);
        let deadline_ns = first_ns.map_or(NEVER, |ns| ns.clamp(0, NEVER.into()) as u64);
        if deadline_ns > clock::now() {
            self.timer.set(deadline_ns);
        } else {
            self.timer.cancel();
            self.queue.notify(Events::IN);
        }
    }

    fn setting(&self) -> Itimerspec {
        let now_ns = clock::now();
        let left_ns = self.expirations(now_ns).1.map_or(0, |next_ns| next_ns - i128::from(now_ns));
        Itimerspec { interval: Timespec::from_ns(self.interval_ns.get()), value: Timespec::from_ns(left_ns as u64) }
    }
}

impl FollowsDate for TimerFd {
    fn date_stepped(&self, ahead_ns: u64) {
        if self.flags.get() & TFD_TIMER_ABSTIME != 0 {
            self.arm(self.first_ns.get().map(|first_ns| first_ns - i128::from(ahead_ns)));
            if self.flags.get() & TFD_TIMER_CANCEL_ON_SET != 0 {
                self.is_cancelled.set(true);
                self.queue.notify(Events::IN);
            }
        }
    }
}

impl File for TimerFd {
    fn read(&self, open: &OpenFile, offset: Option<u64>, to: &mut Writer) -> Result {
        no_offset(offset)?;
        if to.remaining() < size_of::<u64>() {
            return Err(Errno::EINVAL);
        }
        self.queue.retry(Events::IN, open.deadline_ns(), || {
            if self.is_cancelled.take() {
                // Linux also forgets an expiry, and does not restart a periodic timer that had one.
                self.arm(self.first_ns.get().filter(|first_ns| *first_ns > clock::now().into()));
                return Err(Errno::ECANCELED);
            }
            let (count @ 1.., next_ns) = self.expirations(clock::now()) else { return Err(Errno::EAGAIN) };
            self.arm(next_ns);
            to.write(count.as_bytes())
        })
    }

    fn poll(&self) -> Events {
        let is_due = self.first_ns.get().is_some_and(|first_ns| first_ns <= clock::now().into());
        if is_due || self.is_cancelled.get() { Events::IN } else { Events::empty() }
    }

    fn wait_queue(&self) -> Option<WaitQueue> {
        Some(self.queue.clone())
    }

    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:[timerfd]".into()
    }
}

fn create(thread: &Thread, id: u32, flags: u32) -> Result<i32> {
    let clock = match id {
        CLOCK_REALTIME | CLOCK_REALTIME_ALARM => Clock::Real,
        CLOCK_MONOTONIC | CLOCK_BOOTTIME | CLOCK_BOOTTIME_ALARM => Clock::Monotonic,
        _ => return Err(Errno::EINVAL),
    };
    let queue = WaitQueue::default();
    let waiters = queue.clone();
    let timer = Timer::new(move || waiters.notify(Events::IN));
    let file = Rc::new(TimerFd {
        clock,
        first_ns: None.into(),
        interval_ns: 0.into(),
        flags: 0.into(),
        is_cancelled: false.into(),
        timer,
        queue,
    });
    if clock == Clock::Real {
        follow_date(Rc::<TimerFd>::downgrade(&file));
    }
    install_anonymous(thread, file, flags)
}

fn find(thread: &Thread, fd: i32) -> Result<Rc<TimerFd>> {
    thread.files().get(fd)?.downcast().ok_or(Errno::EINVAL)
}

fn set_time(thread: &Thread, fd: i32, flags: u32, new: Ptr<Itimerspec>, old: Ptr<Itimerspec>) -> Result<()> {
    let new = new.read()?;
    let (value_ns, interval_ns) = (new.value.to_ns()?, new.interval.to_ns()?);
    if flags & !(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET) != 0 {
        return Err(Errno::EINVAL);
    }
    let timer = find(thread, fd)?;
    let before = timer.setting();
    timer.interval_ns.set(interval_ns);
    timer.flags.set(flags);
    timer.arm((value_ns != 0).then(|| match timer.clock {
        _ if flags & TFD_TIMER_ABSTIME == 0 => deadline_after(value_ns).into(),
        Clock::Real if value_ns < clock::epoch_ns() => i128::from(value_ns) - i128::from(clock::epoch_ns()),
        clock => clock.deadline_ns(value_ns).into(),
    }));
    // The new setting holds all the same.
    if timer.is_cancelled.take() && value_ns != 0 && flags == TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET {
        return Err(Errno::ECANCELED);
    }
    old.write_optional(&before)
}

fn get_time(thread: &Thread, fd: i32, to: Ptr<Itimerspec>) -> Result<()> {
    to.write(&find(thread, fd)?.setting())
}
