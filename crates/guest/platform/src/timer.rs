//! The host timer that takes the CPU back from a program that makes no calls.
//!
//! It counts CPU time, so it costs nothing while the guest is parked. It is only as fine as the host's scheduler tick.

use crate::host::{self, Result};
use core::sync::atomic::{AtomicBool, Ordering::Relaxed};
use linux_raw_sys::general::{__NR_timer_create, __NR_timer_settime, CLOCK_THREAD_CPUTIME_ID, SIGALRM, SIGEV_SIGNAL};

pub(crate) const SIGNAL: u32 = SIGALRM;
const TICK_NS: u64 = 1_000_000;

/// Set by every tick, also by one that lands in the kernel or the vDSO and so interrupts nothing.
pub(crate) static TICKED: AtomicBool = AtomicBool::new(false);

/// Starts this process's tick.
pub(crate) fn create() -> Result<()> {
    let mut event = [0_u32; 16];
    (event[2], event[3]) = (SIGNAL, SIGEV_SIGNAL);
    let (mut id, times) = (0_i32, [[0, TICK_NS]; 2]);
    // SAFETY: they read a 64-byte sigevent and an itimerspec, and write one int, which is what these are.
    unsafe {
        let clock = CLOCK_THREAD_CPUTIME_ID as usize;
        host::call(__NR_timer_create, [clock, &raw const event as usize, &raw mut id as usize])?;
        host::call(__NR_timer_settime, [id as usize, 0, &raw const times as usize]).map(drop)
    }
}

#[inline]
pub fn has_ticked() -> bool {
    TICKED.load(Relaxed)
}

/// Whether a tick has come since the last call.
pub fn take_tick() -> bool {
    TICKED.swap(false, Relaxed)
}
