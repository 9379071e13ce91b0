//! Reading the clocks.

use super::{Timespec, Timeval};
use crate::{
    prelude::*,
    process,
    sched::{NEVER, clock},
};
use lockstep_platform::{MONOTONIC_CLOCKS, REAL_CLOCKS};

pub const CALLS: &[Call] = calls![
    __NR_clock_gettime => clock_gettime,
    __NR_clock_getres => clock_getres,
    __NR_gettimeofday => |_: &Thread, to, zone| gettimeofday(to, zone),
    __NR_time => |_: &Thread, to| time(to),
];

/// A guest is never suspended or slewed, so every Linux clock is one of two.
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
            Self::Real => clock::date().at(clock::now()),
            Self::Monotonic => clock::now() - clock::boot_ns(),
        }
    }

    /// The cluster time at which this clock reads `reading_ns`.
    pub fn deadline_ns(self, reading_ns: u64) -> u64 {
        match self {
            Self::Real if reading_ns == NEVER => NEVER,
            Self::Real => clock::date().time_of(reading_ns),
            Self::Monotonic => reading_ns.saturating_add(clock::boot_ns()),
        }
    }
}

#[inline]
pub(super) fn read(id: i32) -> Result<u64> {
    Clock::from_id(id).map_or_else(|| process::cpu_clock_ns(id), |clock| Ok(clock.now_ns()))
}

fn clock_gettime(_: &Thread, id: i32, to: Ptr<Timespec>) -> Result<()> {
    // A call's cost is fixed, and libraries that take entropy from the clock's steps refuse equal ones.
    crate::sched::spend(clock::reading_ns());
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
