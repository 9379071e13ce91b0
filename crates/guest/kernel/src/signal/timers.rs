//! Timers that send signals: `alarm`, interval timers and POSIX timers.

use super::{Info, LAST_SIGNAL, send};
use crate::{
    prelude::*,
    process::{CpuClock, Process},
    sched::{
        NEVER, Timer, clock,
        dice::{self, Draw},
    },
    time::{Clock, FollowsDate, Itimerspec, SECOND_NS, Timespec, Timeval, follow_date},
};
use linux_raw_sys::general::*;

pub const CALLS: &[Call] = calls![
    __NR_alarm => alarm,
    __NR_getitimer => |thread: &Thread, which, to: Ptr<_>| to.write(&interval_timer(thread, which)?.get().map(Timeval::from_ns)),
    __NR_setitimer => setitimer,
    __NR_timer_create => timer_create,
    __NR_timer_settime => timer_settime,
    __NR_timer_gettime => |thread: &Thread, id, to: Ptr<_>| to.write(&posix_timer(thread, id)?.get().map(Timespec::from_ns)),
    __NR_timer_getoverrun => |thread: &Thread, id| Ok(posix_timer(thread, id)?.last_overruns.get()),
    __NR_timer_delete => timer_delete,
];

const MAX_OVERRUNS: u64 = i32::MAX as u64;
/// A faster timer counts its expiries as overruns, and so cannot keep its program from running.
const LEAST_PERIOD_NS: u64 = 20_000;
/// CPU clocks are checked no more often than Linux's tick.
const CPU_CHECK_NS: u64 = 4_000_000;

#[derive(Default)]
pub(super) struct Timers {
    pub intervals: RefCell<[Option<Rc<SignalTimer>>; 3]>,
    pub posix: RefCell<BTreeMap<u32, Rc<SignalTimer>>>,
    /// For the soft and the hard `RLIMIT_CPU`.
    pub cpu_limits: RefCell<Vec<Rc<SignalTimer>>>,
    next_id: Cell<u32>,
}

impl Timers {
    /// Fills in the overruns of a POSIX timer's signal as it is taken.
    pub fn note_taken(&self, info: &mut Info) {
        if let Some(timer) = info.timer().and_then(|id| self.posix.borrow().get(&id).cloned()) {
            timer.last_overruns.set(timer.expiries.take().saturating_sub(1).min(MAX_OVERRUNS));
            info.origin[1] = timer.last_overruns.get() as u32;
        }
    }
}

enum Base {
    /// Counts in cluster time, unless it is set for a date.
    Elapsed(Clock),
    Cpu(CpuClock),
}

pub(super) struct SignalTimer {
    base: Base,
    process: Weak<Process>,
    /// The thread that it signals, if not the whole process.
    thread: Option<Weak<Thread>>,
    info: Option<Info>,
    due_ns: Cell<u64>,
    is_absolute: Cell<bool>,
    interval_ns: Cell<u64>,
    /// How many expiries its queued signal stands for.
    expiries: Cell<u64>,
    last_overruns: Cell<u64>,
    timer: Timer,
}

impl FollowsDate for SignalTimer {
    fn date_changed(&self, _: u64) {
        if self.is_for_a_date() {
            self.check();
        }
    }
}

impl SignalTimer {
    fn new(owner: &Rc<Process>, base: Base, thread: Option<Weak<Thread>>, info: Option<Info>) -> Rc<Self> {
        Rc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            Self {
                base,
                process: Rc::downgrade(owner),
                thread,
                info,
                due_ns: Cell::new(NEVER),
                is_absolute: Cell::new(false),
                interval_ns: Cell::new(0),
                expiries: Cell::new(0),
                last_overruns: Cell::new(0),
                timer: Timer::new(move || this.upgrade().iter().for_each(|this| this.check())),
            }
        })
    }

    fn is_for_a_date(&self) -> bool {
        matches!(self.base, Base::Elapsed(Clock::Real)) && self.is_absolute.get()
    }

    fn now_ns(&self) -> Option<u64> {
        match &self.base {
            _ if self.is_for_a_date() => Some(Clock::Real.now_ns()),
            Base::Elapsed(_) => Some(clock::now()),
            Base::Cpu(clock) => clock.read_ns(),
        }
    }

    /// Moves the deadline past `now_ns`, and returns how many expiries that took.
    fn advance(&self, now_ns: u64) -> u64 {
        let Some(late_ns) = now_ns.checked_sub(self.due_ns.get()) else { return 0 };
        let missed = late_ns.checked_div(self.interval_ns.get());
        let next_ns = |missed: u64| self.due_ns.get().saturating_add(self.interval_ns.get().saturating_mul(missed + 1));
        self.due_ns.set(missed.map_or(NEVER, next_ns));
        missed.unwrap_or(0) + 1
    }

    /// Signals if it is due, and arms the next check. A CPU clock runs no faster than cluster time on each CPU.
    fn check(&self) {
        let (Some(now_ns), Some(info), Some(process)) = (self.now_ns(), self.info, self.process.upgrade()) else {
            return;
        };
        let expiries = self.advance(now_ns);
        let in_cluster_time = |due_ns| if self.is_for_a_date() { Clock::Real.deadline_ns(due_ns) } else { due_ns };
        self.timer.set(match (&self.base, self.due_ns.get()) {
            (_, NEVER) => NEVER,
            (Base::Cpu(_), due_ns) => {
                let least_ns = (due_ns - now_ns) / u64::from(crate::sched::all_cpus().len());
                clock::now().saturating_add(least_ns.max(CPU_CHECK_NS))
            }
            (_, due_ns) if expiries > 0 && self.interval_ns.get() < LEAST_PERIOD_NS => {
                in_cluster_time(due_ns).max(clock::now() + LEAST_PERIOD_NS)
            }
            (_, due_ns) => in_cluster_time(due_ns),
        });
        let thread = self.thread.as_ref().and_then(Weak::upgrade);
        if expiries == 0 || thread.is_some() != self.thread.is_some() {
            return;
        }
        let pending = thread.as_ref().map_or(&process.signals.pending, |thread| &thread.signals.pending);
        if info.timer().is_some() && pending.queue.borrow().iter().any(|queued| queued.timer() == info.timer()) {
            return self.expiries.update(|earlier| earlier.saturating_add(expiries));
        }
        self.expiries.set(expiries);
        if info.signal == SIGXCPU && info.timer().is_none() {
            process.raise_cpu_limit(self.due_ns.get() / SECOND_NS);
        }
        if let (Base::Cpu(clock), None) = (&self.base, &thread) {
            process.signals.offer_first_to(user_of(clock, &process), info.signal);
        }
        let _ = send::send(&process, thread.as_deref(), info);
    }

    /// The interval and the time left.
    fn get(&self) -> [u64; 2] {
        let now_ns = self.now_ns().unwrap_or(0);
        if self.info.is_none() {
            self.advance(now_ns);
        }
        let due_ns = self.due_ns.get();
        [self.interval_ns.get(), if due_ns == NEVER { 0 } else { due_ns.saturating_sub(now_ns).max(1) }]
    }

    /// Returns the old setting. A value of zero disarms it.
    fn set(&self, [interval_ns, value_ns]: [u64; 2], is_absolute: bool) -> [u64; 2] {
        let old = self.get();
        self.is_absolute.set(is_absolute);
        self.due_ns.set(match &self.base {
            _ if value_ns == 0 => NEVER,
            _ if !is_absolute => value_ns.saturating_add(self.now_ns().unwrap_or(0)),
            Base::Elapsed(Clock::Monotonic) => Clock::Monotonic.deadline_ns(value_ns),
            Base::Elapsed(Clock::Real) | Base::Cpu(_) => value_ns,
        });
        self.interval_ns.set(if value_ns == 0 { 0 } else { interval_ns });
        self.check();
        old
    }
}

/// The thread that has moved a CPU clock last. Linux signals the one that its tick meets, which is what profilers sample.
fn user_of(clock: &CpuClock, process: &Process) -> Weak<Thread> {
    if let CpuClock::Thread(thread) = clock {
        return thread.clone();
    }
    let threads: Vec<_> = process.survey_threads(|all| {
        let latest_ns = all.iter().map(|thread| thread.task.had_cpu_until_ns()).max();
        all.iter().filter(|thread| Some(thread.task.had_cpu_until_ns()) == latest_ns).cloned().collect()
    });
    threads.get(dice::below(Draw::Taker, threads.len() as u64) as usize).map(Rc::downgrade).unwrap_or_default()
}

/// Arms what the process's `RLIMIT_CPU` calls for: `SIGXCPU` each second from the soft limit, and death at the hard one.
pub fn watch_cpu_limit(process: &Rc<Process>) {
    let limit = process.limit(RLIMIT_CPU);
    let steps = [(limit.hard, SIGKILL), (limit.soft, SIGXCPU)].into_iter().filter(|&(seconds, _)| seconds != u64::MAX);
    let timers = steps.map(|(seconds, signal)| {
        let clock = Base::Cpu(CpuClock::Process(Rc::downgrade(process)));
        let timer = SignalTimer::new(process, clock, None, Some(Info::of_kernel(signal)));
        timer.set([SECOND_NS, seconds.max(1).saturating_mul(SECOND_NS)], true);
        timer
    });
    process.signals.timers.cpu_limits.replace(timers.collect());
}

fn interval_timer(thread: &Thread, which: usize) -> Result<Rc<SignalTimer>> {
    let signal = *[SIGALRM, SIGVTALRM, SIGPROF].get(which).ok_or(Errno::EINVAL)?;
    let base = match signal {
        SIGALRM => Base::Elapsed(Clock::Monotonic),
        _ => Base::Cpu(CpuClock::Process(Rc::downgrade(&thread.process))),
    };
    let slot = &mut thread.process.signals.timers.intervals.borrow_mut()[which];
    Ok(slot.get_or_insert_with(|| SignalTimer::new(&thread.process, base, None, Some(Info::of_kernel(signal)))).clone())
}

fn alarm(thread: &Thread, seconds: u32) -> Result<u64> {
    let [_, left_ns] = interval_timer(thread, ITIMER_REAL as usize)?.set([0, u64::from(seconds) * SECOND_NS], false);
    Ok((left_ns.saturating_add(SECOND_NS / 2) / SECOND_NS).max(left_ns.min(1)))
}

fn setitimer(thread: &Thread, which: u32, new: Ptr<[Timeval; 2]>, old: Ptr<[Timeval; 2]>) -> Result<()> {
    let [interval, value] = new.read_optional()?.unwrap_or_default();
    let before = interval_timer(thread, which as usize)?.set([interval.to_ns()?, value.to_ns()?], false);
    old.write_optional(&before.map(Timeval::from_ns))
}

/// The start of Linux's `sigevent`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
pub struct Notification {
    pub value: u64,
    pub signal: u32,
    pub how: u32,
    tid: u32,
    padding: u32,
}

fn timer_create(thread: &Thread, clock: i32, event: Ptr<Notification>, id_out: Ptr<u32>) -> Result<()> {
    let (process, timers) = (&thread.process, &thread.process.signals.timers);
    if matches!(clock as u32, CLOCK_MONOTONIC_RAW | CLOCK_REALTIME_COARSE | CLOCK_MONOTONIC_COARSE) {
        return Err(Errno::EOPNOTSUPP);
    }
    let base = Clock::from_id(clock)
        .map_or_else(|| CpuClock::from_id(thread, clock).map(Base::Cpu), |it| Ok(Base::Elapsed(it)))?;
    let id = timers.next_id.get();
    let default = Notification { value: id.into(), signal: SIGALRM, how: SIGEV_SIGNAL, tid: 0, padding: 0 };
    let event = event.read_optional()?.unwrap_or(default);
    let sibling = process.find_thread(event.tid).filter(|target| target.process.pid == process.pid);
    let target = match event.how {
        SIGEV_NONE => None,
        _ if !(1..=LAST_SIGNAL).contains(&event.signal) => return Err(Errno::EINVAL),
        SIGEV_SIGNAL | SIGEV_THREAD => None,
        SIGEV_THREAD_ID => Some(Rc::downgrade(&sibling.ok_or(Errno::EINVAL)?)),
        _ => return Err(Errno::EINVAL),
    };
    if timers.posix.borrow().len() as u64 >= process.limit(RLIMIT_SIGPENDING).soft || id == i32::MAX as u32 {
        return Err(Errno::EAGAIN);
    }
    id_out.write(&id)?;
    let info = (event.how != SIGEV_NONE).then(|| Info::of_timer(event.signal, id, event.value));
    let timer = SignalTimer::new(&thread.process, base, target, info);
    if matches!(timer.base, Base::Elapsed(Clock::Real)) {
        follow_date(Rc::<SignalTimer>::downgrade(&timer));
    }
    timers.posix.borrow_mut().insert(id, timer);
    timers.next_id.set(id + 1);
    Ok(())
}

fn posix_timer(thread: &Thread, id: u32) -> Result<Rc<SignalTimer>> {
    thread.process.signals.timers.posix.borrow().get(&id).cloned().ok_or(Errno::EINVAL)
}

fn timer_settime(thread: &Thread, id: u32, flags: u32, new: Ptr<Itimerspec>, old: Ptr<[Timespec; 2]>) -> Result<()> {
    let Itimerspec { interval, value } = new.read_optional()?.ok_or(Errno::EINVAL)?;
    let before = posix_timer(thread, id)?.set([interval.to_ns()?, value.to_ns()?], flags & TIMER_ABSTIME != 0);
    old.write_optional(&before.map(Timespec::from_ns))
}

fn timer_delete(thread: &Thread, id: u32) -> Result<()> {
    thread.process.signals.timers.posix.borrow_mut().remove(&id).map(drop).ok_or(Errno::EINVAL)
}
