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
    /// The first expiration that has not been read: a date if it was set for one, and else a cluster time.
    first_ns: Cell<Option<u64>>,
    /// The latest that it had. As on Linux, a spent timer shows time left once the date has stepped back before that.
    last_ns: Cell<u64>,
    /// The first has come, though the date has stepped back since.
    has_expired: Cell<bool>,
    interval_ns: Cell<u64>,
    /// The flags that it was last set with.
    flags: Cell<u32>,
    /// The date has stepped, and its reader asked to be told.
    is_cancelled: Cell<bool>,
    timer: Timer,
    queue: WaitQueue,
}

impl TimerFd {
    fn is_for_a_date(&self) -> bool {
        self.clock == Clock::Real && self.flags.get() & TFD_TIMER_ABSTIME != 0
    }

    fn now_ns(&self) -> u64 {
        if self.is_for_a_date() { Clock::Real.now_ns() } else { clock::now() }
    }

    fn is_due_at(&self, now_ns: u64) -> bool {
        self.has_expired.get() || self.first_ns.get().is_some_and(|first_ns| first_ns <= now_ns)
    }

    /// How many expirations are unread, and when the one after them is.
    fn expirations(&self) -> (u64, Option<u64>) {
        let Some(first_ns) = self.first_ns.get() else { return (0, None) };
        match (self.now_ns().checked_sub(first_ns), self.interval_ns.get()) {
            (None, 0) if self.has_expired.get() => (1, None),
            (None, _) => (0, Some(first_ns)),
            (Some(_), 0) => (1, None),
            (Some(late_ns), interval_ns) => {
                let count = late_ns / interval_ns + 1;
                (count, Some(first_ns.saturating_add(count.saturating_mul(interval_ns))))
            }
        }
    }

    fn arm(&self, first_ns: Option<u64>) {
        self.first_ns.set(first_ns);
        self.last_ns.update(|last_ns| first_ns.unwrap_or(last_ns));
        self.has_expired.set(false);
        match first_ns.unwrap_or(NEVER) {
            first_ns if first_ns <= self.now_ns() => {
                self.timer.cancel();
                self.queue.notify(Events::IN);
            }
            date_ns if self.is_for_a_date() => self.timer.set(Clock::Real.deadline_ns(date_ns)),
            deadline_ns => self.timer.set(deadline_ns),
        }
    }

    fn setting(&self) -> Itimerspec {
        let left_ns = self.expirations().1.unwrap_or(self.last_ns.get()).saturating_sub(self.now_ns());
        Itimerspec { interval: Timespec::from_ns(self.interval_ns.get()), value: Timespec::from_ns(left_ns) }
    }
}

impl FollowsDate for TimerFd {
    fn date_changed(&self, was_ns: u64) {
        if !self.is_for_a_date() {
            return;
        }
        if self.is_due_at(was_ns) {
            self.has_expired.set(true)
        } else {
            self.arm(self.first_ns.get())
        }
        if self.flags.get() & TFD_TIMER_CANCEL_ON_SET != 0 && was_ns != self.now_ns() {
            self.is_cancelled.set(true);
            self.queue.notify(Events::IN);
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
                self.arm(self.first_ns.get().filter(|_| !self.is_due_at(self.now_ns())));
                return Err(Errno::ECANCELED);
            }
            if !self.is_due_at(self.now_ns()) {
                return Err(Errno::EAGAIN);
            }
            let (count, next_ns) = self.expirations();
            self.arm(next_ns);
            // As on Linux, a step back takes a periodic timer's expiry away, and the read then gives nothing.
            match count {
                0 if open.deadline_ns() == 0 => Err(Errno::EAGAIN),
                0 => Ok(0),
                _ => to.write(count.as_bytes()),
            }
        })
    }

    fn poll(&self) -> Events {
        if self.is_due_at(self.now_ns()) || self.is_cancelled.get() { Events::IN } else { Events::empty() }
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
        last_ns: 0.into(),
        has_expired: false.into(),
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
    timer.last_ns.set(0);
    timer.arm((value_ns != 0).then(|| match timer.clock {
        _ if flags & TFD_TIMER_ABSTIME == 0 => deadline_after(value_ns),
        Clock::Real => value_ns,
        clock => clock.deadline_ns(value_ns),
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
