//! The calls that set the date. As on Linux with no `hwclock`, a power-off undoes that.

use super::{Clock, SECOND_NS, Timespec, Timeval, clocks, date};
use crate::{machine, prelude::*, sched::clock};
use linux_raw_sys::general::{CAP_SYS_TIME, CLOCK_REALTIME};
use lockstep_device::LAST_DATE_NS;

pub const CALLS: &[Call] = calls![
    __NR_clock_settime => clock_settime,
    __NR_settimeofday => settimeofday,
    __NR_adjtimex => adjtimex,
    __NR_clock_adjtime => clock_adjtime,
];

/// No member can have booted before 1970.
fn set(date_ns: u64) -> Result<()> {
    if !(Clock::Monotonic.now_ns()..LAST_DATE_NS).contains(&date_ns) {
        return Err(Errno::EINVAL);
    }
    date::replace(clock::date().set(clock::now(), date_ns));
    Ok(())
}

fn clock_settime(thread: &Thread, id: i32, from: Ptr<Timespec>) -> Result<()> {
    let date_ns = Some(from.read()?.to_ns()?).filter(|_| id as u32 == CLOCK_REALTIME).ok_or(Errno::EINVAL)?;
    thread.credentials().require(CAP_SYS_TIME)?;
    set(date_ns)
}

fn settimeofday(thread: &Thread, from: Ptr<Timeval>, zone: Ptr<[i32; 2]>) -> Result<()> {
    let (date_ns, zone) = (from.read_optional()?.map(Timeval::to_ns).transpose()?, zone.read_optional()?);
    thread.credentials().require(CAP_SYS_TIME)?;
    if zone.is_some_and(|zone| zone != [0; 2]) {
        return Err(machine::unsupported("setting the kernel's time zone", Errno::EPERM));
    }
    date_ns.map_or(Ok(()), set)
}

/// Linux's `struct __kernel_timex`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Timex {
    modes: u32,
    padding: u32,
    /// The offset, the frequency, two bounds on the error, and the status.
    corrections: [i64; 5],
    time_constant: i64,
    precision_us: i64,
    tolerance: i64,
    time: Timeval,
    tick_us: i64,
    pulse_statistics: [i64; 14],
}

const ADJ_SETOFFSET: u32 = 0x100;
const ADJ_NANO: u32 = 0x2000;
const ADJ_OFFSET_SS_READ: u32 = 0xa001;

/// It can step the date, and not slew it. A member's clock is synchronized, with no error, while it shows the cluster's date.
fn adjtimex(thread: &Thread, timex: Ptr<Timex>) -> Result<u32> {
    const STA_UNSYNC: i64 = 0x40;
    const TIME_ERROR: u32 = 5;
    const MOST_ERROR_US: i64 = 16_000_000;
    let Timex { modes, time: step, .. } = timex.read()?;
    if modes & !ADJ_NANO == ADJ_SETOFFSET {
        thread.credentials().require(CAP_SYS_TIME)?;
        let nanoseconds = step.microseconds.saturating_mul(if modes & ADJ_NANO == 0 { 1000 } else { 1 });
        let date_ns = Clock::Real.now_ns() + Timespec { seconds: 0, nanoseconds }.to_ns()?;
        set(date_ns.saturating_add_signed(step.seconds.saturating_mul(SECOND_NS as i64)))?;
    } else if !matches!(modes, 0 | ADJ_OFFSET_SS_READ) {
        return Err(machine::unsupported("adjusting the clock", Errno::EPERM));
    }
    let (corrections, state) = match Clock::Real.now_ns() == machine::boot().true_epoch_ns + clock::now() {
        true => ([0; 5], 0),
        false => ([0, 0, MOST_ERROR_US, MOST_ERROR_US, STA_UNSYNC], TIME_ERROR),
    };
    let time = Timeval::from_ns(Clock::Real.now_ns());
    let fixed = Timex { time_constant: 2, precision_us: 1, tolerance: 500 << 16, tick_us: 10_000, ..Timex::default() };
    timex.write(&Timex { modes, corrections, time, ..fixed }).and(Ok(state))
}

fn clock_adjtime(thread: &Thread, id: i32, timex: Ptr<Timex>) -> Result<u32> {
    clocks::read(id)?;
    if id as u32 == CLOCK_REALTIME { adjtimex(thread, timex) } else { Err(Errno::EOPNOTSUPP) }
}
