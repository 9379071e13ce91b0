//! Steps and drifts of the date. As on Linux, what waits for a date follows them, and what waits for a duration does not.

use super::Clock;
use crate::{
    prelude::*,
    sched::{self, NEVER, Task, Woken, clock},
};
use lockstep_device::Date;

/// A timer that may be set for a date.
pub trait FollowsDate {
    /// `was_ns` is the date just before. It is the present one if only the drift has changed.
    fn date_changed(&self, was_ns: u64);
}

static TIMERS: Global<RefCell<Vec<Weak<dyn FollowsDate>>>> = Global::new(RefCell::new(Vec::new()));
/// The threads that wait for a date, by id. One that a step finds due is taken out, since it may not run until after the next.
static SLEEPERS: Global<RefCell<BTreeMap<u32, Sleeper>>> = Global::new(RefCell::new(BTreeMap::new()));

struct Sleeper {
    task: Rc<Task>,
    date_ns: u64,
}

/// Tells the timer of every change, for as long as it lives.
pub fn follow_date(timer: Weak<dyn FollowsDate>) {
    let mut timers = TIMERS.borrow_mut();
    if timers.len() == timers.capacity() {
        timers.retain(|timer| timer.strong_count() > 0);
    }
    timers.push(timer);
}

pub fn change_date(step_ns: i64, drift: Option<i64>) {
    replace(clock::date().changed(clock::now(), step_ns, drift));
    super::discipline::note_change(step_ns != 0, drift);
}

pub(super) fn replace(date: Date) {
    let was_ns = Clock::Real.now_ns();
    clock::set_date(date);
    let timers = TIMERS.borrow().clone();
    timers.iter().filter_map(Weak::upgrade).for_each(|timer| timer.date_changed(was_ns));
    SLEEPERS.borrow().values().for_each(|sleeper| sleeper.task.wake());
    SLEEPERS.borrow_mut().retain(|_, sleeper| sleeper.date_ns > was_ns);
}

/// The end of a thread's wait.
#[derive(Clone, Copy)]
pub enum Deadline {
    /// In cluster time.
    At(u64),
    Date(u64),
}

impl Deadline {
    pub const NEVER: Self = Self::At(NEVER);

    /// When this clock reads `reading_ns`.
    pub fn on(clock: Clock, reading_ns: u64) -> Self {
        if clock == Clock::Real { Self::Date(reading_ns) } else { Self::At(clock.deadline_ns(reading_ns)) }
    }

    /// The cluster time, unless the date changes before then.
    #[inline]
    pub fn ns(self) -> u64 {
        match self {
            Self::At(ns) => ns,
            Self::Date(date_ns) => Clock::Real.deadline_ns(date_ns),
        }
    }

    /// As [`sched::block`]. A step counts as a notification.
    #[inline]
    pub fn block(self, thread: &Thread) -> Woken {
        let Self::Date(date_ns) = self else { return sched::block(self.ns()) };
        SLEEPERS.borrow_mut().insert(thread.tid(), Sleeper { task: sched::current(), date_ns });
        let woken = sched::block(self.ns());
        match (woken, SLEEPERS.borrow_mut().remove(&thread.tid())) {
            (Woken::Notified, None) => Woken::TimedOut,
            (Woken::TimedOut, Some(_)) if self.ns() > clock::now() => Woken::Notified,
            _ => woken,
        }
    }
}
