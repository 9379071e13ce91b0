//! The host timer that takes the CPU back from a program that makes no calls.
//!
//! It counts CPU time, so it costs nothing while the guest is parked. It is only as fine as the host's scheduler tick.

use crate::host::{self, Result};
use core::sync::atomic::{AtomicBool, Ordering::Relaxed};
use linux_raw_sys::general::{
    __NR_timer_create, __NR_timer_settime, CLOCK_MONOTONIC, CLOCK_THREAD_CPUTIME_ID, SIGALRM, SIGEV_SIGNAL,
};

pub(crate) const SIGNAL: u32 = SIGALRM;
const TICK_NS: u64 = 1_000_000;
/// What that comes to on most hosts.
pub const USUAL_TICK_NS: u64 = 4_000_000;

/// In a nested VM a tick costs 20 µs, so a much quicker series would leave the program no time.
const FINEST_REPEAT_NS: u64 = 100_000;
/// The value that the finer tick's signal carries.
pub(crate) const FINE: u32 = 1;

/// Set by every tick but the finer, also by one that lands in the kernel or the vDSO and so interrupts nothing.
pub(crate) static TICKED: AtomicBool = AtomicBool::new(false);

/// Starts this process's tick.
pub(crate) fn create() -> Result<()> {
    set(new_timer(CLOCK_THREAD_CPUTIME_ID, 0)?, TICK_NS, TICK_NS)
}

/// Adds a finer tick, by the wall clock, until this is called with zero. It rings again in case the first lands in the kernel.
pub fn hasten(first_ns: u64) {
    let timer = &host::private().fine_timer;
    if timer.get() == 0 {
        let made = host::only_errors(new_timer(CLOCK_MONOTONIC, FINE), &[], format_args!("make a timer"));
        timer.set(made.unwrap_or_default() + 1);
    }
    let _ = set(timer.get() - 1, first_ns, first_ns.max(FINEST_REPEAT_NS));
}

fn new_timer(clock: u32, value: u32) -> Result<i32> {
    let (mut event, mut id) = ([0_u32; 16], 0_i32);
    (event[0], event[2], event[3]) = (value, SIGNAL, SIGEV_SIGNAL);
    // SAFETY: it reads a 64-byte sigevent and writes one int, which is what these are.
    unsafe { host::call(__NR_timer_create, [clock as usize, &raw const event as usize, &raw mut id as usize]) }?;
    Ok(id)
}

/// Both times are under a second.
fn set(id: i32, first_ns: u64, every_ns: u64) -> Result<()> {
    let times = [[0, every_ns], [0, first_ns]];
    // SAFETY: it reads an itimerspec, which is what this is.
    unsafe { host::call(__NR_timer_settime, [id as usize, 0, &raw const times as usize]) }.map(drop)
}

#[inline]
pub fn has_ticked() -> bool {
    TICKED.load(Relaxed)
}

/// Whether a tick has come since the last call.
pub fn take_tick() -> bool {
    TICKED.swap(false, Relaxed)
}
