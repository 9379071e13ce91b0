//! Waiting for nothing but time.

use super::{Clock, Deadline, Timespec};
use crate::{
    prelude::*,
    process,
    sched::{self, Woken, clock},
};
use linux_raw_sys::general::{
    CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME_COARSE, CLOCK_THREAD_CPUTIME_ID,
    TIMER_ABSTIME,
};

pub const CALLS: &[Call] = calls![__NR_nanosleep => nanosleep, __NR_clock_nanosleep => clock_nanosleep];

/// The cluster time that is this far ahead.
#[inline]
pub fn deadline_after(duration_ns: u64) -> u64 {
    clock::now().saturating_add(duration_ns)
}

/// Gives the time that was left, if a signal came first.
fn sleep_until(thread: &Thread, deadline: Deadline) -> Option<u64> {
    if deadline.ns() <= clock::now() {
        sched::sleep_out_slack(deadline.ns());
        return None;
    }
    loop {
        match deadline.block(thread) {
            Woken::Notified => {}
            Woken::TimedOut => return None,
            Woken::Interrupted => return deadline.ns().checked_sub(clock::now()),
        }
    }
}

/// CPU time cannot pass faster than the clock on each CPU, so sleeping for that share of what is left never overshoots.
fn sleep_on_cpu_clock(thread: &Thread, id: i32, reading_ns: u64) -> Result<Option<u64>> {
    loop {
        let left_ns = reading_ns.saturating_sub(process::cpu_clock_ns(id)?);
        if left_ns == 0 {
            return Ok(None);
        }
        if sleep_until(thread, Deadline::At(deadline_after(left_ns.div_ceil(sched::all_cpus().len().into())))).is_some()
        {
            return Ok(Some(reading_ns.saturating_sub(process::cpu_clock_ns(id)?)));
        }
    }
}

fn nanosleep(thread: &Thread, duration: Ptr<Timespec>, left: Ptr<Timespec>) -> Result<()> {
    clock_nanosleep(thread, CLOCK_MONOTONIC as i32, 0, duration, left)
}

#[inline]
fn clock_nanosleep(thread: &Thread, id: i32, flags: u32, time: Ptr<Timespec>, left: Ptr<Timespec>) -> Result<()> {
    if let CLOCK_MONOTONIC_RAW | CLOCK_MONOTONIC_COARSE | CLOCK_REALTIME_COARSE | CLOCK_THREAD_CPUTIME_ID = id as u32 {
        return Err(Errno::EOPNOTSUPP);
    }
    let (time_ns, absolute) = (time.read()?.to_ns()?, flags & TIMER_ABSTIME != 0);
    let interrupted = match (Clock::from_id(id), absolute) {
        (Some(clock), true) => sleep_until(thread, Deadline::on(clock, time_ns)),
        (Some(_), false) => sleep_until(thread, Deadline::At(thread.first_deadline_ns(deadline_after(time_ns)))),
        (None, true) => sleep_on_cpu_clock(thread, id, time_ns)?,
        (None, false) => sleep_on_cpu_clock(
            thread,
            id,
            thread.first_deadline_ns(process::cpu_clock_ns(id)?.saturating_add(time_ns)),
        )?,
    };
    let Some(left_ns) = interrupted else { return Ok(()) };
    if !absolute {
        left.write_optional(&Timespec::from_ns(left_ns))?;
    }
    Err(Errno::ERESTARTNOHAND)
}
