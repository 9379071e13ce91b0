//! The host timers that take the CPU back from a program that makes no calls.
//!
//! The tick counts CPU time, so it costs nothing while the guest is parked, but it is only as
//! fine as the host's scheduler tick. The alarm is exact, and costs a microsecond or two to set.

use crate::{
    Global,
    host::{self, Result, private},
};
use core::cell::Cell;
use linux_raw_sys::general::{
    __NR_timer_create, __NR_timer_settime, CLOCK_MONOTONIC, CLOCK_THREAD_CPUTIME_ID, SIGALRM, SIGEV_SIGNAL,
    TIMER_ABSTIME,
};

pub(crate) const SIGNAL: u32 = SIGALRM;
const TICK_NS: u64 = 1_000_000;
/// An alarm that lands in the kernel is ignored, so it rings again this much later.
const ALARM_REPEAT_NS: u64 = 200_000;

static ALARM_AT: Global<Cell<Option<u64>>> = Global::new(Cell::new(None));

/// Makes this process's timers and starts its tick.
pub(crate) fn create() -> Result<()> {
    private().alarm_timer.set(new_timer(CLOCK_MONOTONIC)?);
    set(new_timer(CLOCK_THREAD_CPUTIME_ID)?, 0, TICK_NS, TICK_NS)
}

/// Interrupts the running program when the host's clock reads `host_ns`.
/// Parking, or entering another space, cancels it.
pub fn set_alarm(host_ns: u64) {
    if ALARM_AT.replace(Some(host_ns)) != Some(host_ns) {
        let _ = set(private().alarm_timer.get(), TIMER_ABSTIME, host_ns, ALARM_REPEAT_NS);
    }
}

#[inline]
pub fn cancel_alarm() {
    if ALARM_AT.take().is_some() {
        let _ = set(private().alarm_timer.get(), 0, 0, 0);
    }
}

fn new_timer(clock: u32) -> Result<i32> {
    let mut event = [0_u32; 16];
    (event[2], event[3]) = (SIGNAL, SIGEV_SIGNAL);
    let mut id = 0_i32;
    // SAFETY: it reads a 64-byte sigevent and writes one int, which is what these are.
    unsafe { host::call(__NR_timer_create, [clock as usize, &raw const event as usize, &raw mut id as usize]) }?;
    Ok(id)
}

fn set(timer: i32, flags: u32, value_ns: u64, interval_ns: u64) -> Result<()> {
    let times = [interval_ns, value_ns].map(|ns| [ns / 1_000_000_000, ns % 1_000_000_000]);
    // SAFETY: it only reads the itimerspec.
    unsafe { host::call(__NR_timer_settime, [timer as usize, flags as usize, &raw const times as usize]) }.map(drop)
}
