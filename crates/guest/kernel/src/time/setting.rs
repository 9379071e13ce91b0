//! The calls that set the date. As on Linux with no `hwclock`, a power-off undoes that.

use super::{Clock, Timespec, Timeval, date, discipline};
use crate::{machine, prelude::*, sched::clock};
use linux_raw_sys::general::{CAP_SYS_TIME, CLOCK_REALTIME};
use lockstep_device::LAST_DATE_NS;

pub const CALLS: &[Call] = calls![
    __NR_clock_settime => clock_settime,
    __NR_settimeofday => settimeofday,
];

/// No member can have booted before 1970.
pub(super) fn set(date_ns: u64) -> Result<()> {
    if !(Clock::Monotonic.now_ns()..LAST_DATE_NS).contains(&date_ns) {
        return Err(Errno::EINVAL);
    }
    date::replace(clock::date().set(clock::now(), date_ns));
    discipline::note_change(true, None);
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
