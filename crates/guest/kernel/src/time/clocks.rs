//! Reading the clocks. No program can set one: only a fault steps the date.

use super::{Timespec, Timeval};
use crate::{
    machine,
    prelude::*,
    process,
    sched::{NEVER, clock},
};
use linux_raw_sys::general::CLOCK_REALTIME;
use lockstep_platform::{MONOTONIC_CLOCKS, REAL_CLOCKS};

pub const CALLS: &[Call] = calls![
    __NR_clock_gettime => clock_gettime,
    __NR_clock_getres => clock_getres,
    __NR_gettimeofday => |_: &Thread, to, zone| gettimeofday(to, zone),
    __NR_time => |_: &Thread, to| time(to),
    __NR_clock_settime => clock_settime,
    __NR_settimeofday => settimeofday,
    __NR_adjtimex => adjtimex,
    __NR_clock_adjtime => clock_adjtime,
];

/// Cluster time from one of two origins. A guest is never suspended or slewed, so every Linux clock is one of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clock {
    /// From the Unix epoch.
    Real,
    /// From the member's boot.
    Monotonic,
}

impl Clock {
    /// CPU-time clocks and unknown ids give `None`.
    #[inline]
    pub fn from_id(id: i32) -> Option<Self> {
        let bit = 1_u32.checked_shl(id as u32)?;
        [(REAL_CLOCKS, Self::Real), (MONOTONIC_CLOCKS, Self::Monotonic)]
            .into_iter()
            .find_map(|(ids, clock)| (ids & bit != 0).then_some(clock))
    }

    #[inline]
    pub fn now_ns(self) -> u64 {
        match self {
            Self::Real => clock::now() + clock::epoch_ns(),
            Self::Monotonic => clock::now() - clock::boot_ns(),
        }
    }

    /// The cluster time at which this clock reads `reading_ns`.
    pub fn deadline_ns(self, reading_ns: u64) -> u64 {
        match self {
            Self::Real if reading_ns == NEVER => NEVER,
            Self::Real => reading_ns.saturating_sub(clock::epoch_ns()),
            Self::Monotonic => reading_ns.saturating_add(clock::boot_ns()),
        }
    }
}

#[inline]
fn read(id: i32) -> Result<u64> {
    Clock::from_id(id).map_or_else(|| process::cpu_clock_ns(id), |clock| Ok(clock.now_ns()))
}

fn clock_gettime(_: &Thread, id: i32, to: Ptr<Timespec>) -> Result<()> {
    to.write(&Timespec::from_ns(read(id)?))
}

fn clock_getres(_: &Thread, id: i32, to: Ptr<Timespec>) -> Result<()> {
    read(id)?;
    to.write_optional(&Timespec::from_ns(1))
}

fn gettimeofday(to: Ptr<Timeval>, zone: Ptr<[i32; 2]>) -> Result<()> {
    to.write_optional(&Timeval::from_ns(Clock::Real.now_ns()))?;
    zone.write_optional(&[0; 2])
}

fn time(to: Ptr<i64>) -> Result<i64> {
    let seconds = Timespec::from_ns(Clock::Real.now_ns()).seconds;
    to.write_optional(&seconds).map(|()| seconds)
}

fn refuse_to_set<T>() -> Result<T> {
    Err(machine::unsupported("setting the clock", Errno::EPERM))
}

fn clock_settime(_: &Thread, id: i32, from: Ptr<Timespec>) -> Result<()> {
    from.read()?.to_ns()?;
    if id as u32 == CLOCK_REALTIME { refuse_to_set() } else { Err(Errno::EINVAL) }
}

fn settimeofday(_: &Thread) -> Result<()> {
    refuse_to_set()
}

/// Linux's `struct __kernel_timex`.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct Timex {
    modes: u64,
    /// The offset, the frequency, two bounds on the error, and the status.
    corrections: [i64; 5],
    time_constant: i64,
    precision_us: i64,
    tolerance: i64,
    time: Timeval,
    tick_us: i64,
    pulse_statistics: [i64; 14],
}

/// A member's clock is synchronized with its peers', and has no error, until a fault steps it.
fn adjtimex(_: &Thread, timex: Ptr<Timex>) -> Result<u32> {
    const ADJ_OFFSET_SS_READ: u32 = 0xa001;
    const STA_UNSYNC: i64 = 0x40;
    const TIME_ERROR: u32 = 5;
    const MOST_ERROR_US: i64 = 16_000_000;
    let modes @ (0 | ADJ_OFFSET_SS_READ) = timex.cast().read()? else { return refuse_to_set() };
    let (corrections, state) = match clock::epoch_ns() == machine::boot().true_epoch_ns {
        true => ([0; 5], 0),
        false => ([0, 0, MOST_ERROR_US, MOST_ERROR_US, STA_UNSYNC], TIME_ERROR),
    };
    let time = Timeval::from_ns(Clock::Real.now_ns());
    let fixed = Timex { time_constant: 2, precision_us: 1, tolerance: 500 << 16, tick_us: 10_000, ..Timex::default() };
    timex.write(&Timex { modes: modes.into(), corrections, time, ..fixed }).and(Ok(state))
}

fn clock_adjtime(thread: &Thread, id: i32, timex: Ptr<Timex>) -> Result<u32> {
    read(id)?;
    if id as u32 == CLOCK_REALTIME { adjtimex(thread, timex) } else { Err(Errno::EOPNOTSUPP) }
}
