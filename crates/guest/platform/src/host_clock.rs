//! The host's `CLOCK_MONOTONIC`.
//!
//! While `rdtsc` traps, reading it takes a host call. In a process whose programs cannot reach that
//! instruction the trap can be lifted, and the counter then fills in between one call and the next.

use crate::{
    Global,
    host::{self, Result, private},
};
use core::{arch::x86_64::_rdtsc, cell::Cell};
use linux_raw_sys::{
    general::{__NR_clock_gettime, __NR_prctl, CLOCK_MONOTONIC},
    prctl::{PR_SET_TSC, PR_TSC_ENABLE, PR_TSC_SIGSEGV},
};

/// How long the counter is trusted after a host call. It bounds the error on a host whose counters disagree.
const TRUSTED_NS: u64 = 1_000_000;
/// A host call that took longer than this was interrupted, and says little about the counter.
const STEADY_CALL_CYCLES: u64 = 4_000;

/// The counter and the clock at one moment, and the rate since the moment before.
#[derive(Clone, Copy)]
struct Fix {
    cycles: u64,
    ns: u64,
    /// Times 2^32, or zero if it is not known yet.
    ns_per_cycle: u64,
}

static FIX: Global<Cell<Fix>> = Global::new(Cell::new(Fix { cycles: 0, ns: 0, ns_per_cycle: 0 }));
static LATEST_NS: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Sets whether `rdtsc` traps in the current space, and in those forked from it.
pub fn trap_rdtsc(trap: bool) -> Result<()> {
    let setting = if trap { PR_TSC_SIGSEGV } else { PR_TSC_ENABLE };
    // SAFETY: it touches no memory, and the flag below keeps the kernel off a trapping instruction.
    unsafe { host::call(__NR_prctl, [PR_SET_TSC as usize, setting as usize]) }?;
    private().has_counter.set(!trap);
    Ok(())
}

/// The host's time. It never goes back.
#[inline]
pub fn host_now_ns() -> u64 {
    let ns = if private().has_counter.get() { from_counter() } else { from_host() };
    LATEST_NS.set(LATEST_NS.get().max(ns));
    LATEST_NS.get()
}

#[inline]
fn from_host() -> u64 {
    let mut time = [0_u64; 2];
    // SAFETY: it writes one timespec, which is what `time` is.
    let _ = unsafe { host::call(__NR_clock_gettime, [CLOCK_MONOTONIC as usize, &raw mut time as usize]) };
    time[0] * 1_000_000_000 + time[1]
}

fn counter() -> u64 {
    // SAFETY: it has no effect, and callers have checked that it does not trap.
    unsafe { _rdtsc() }
}

#[inline]
fn from_counter() -> u64 {
    let fix = FIX.get();
    let since_ns = (u128::from(counter().wrapping_sub(fix.cycles)) * u128::from(fix.ns_per_cycle)) >> 32;
    if fix.ns_per_cycle != 0 && since_ns < u128::from(TRUSTED_NS) { fix.ns + since_ns as u64 } else { renew(fix) }
}

#[cold]
fn renew(old: Fix) -> u64 {
    let (before, ns, after) = (counter(), from_host(), counter());
    if after.wrapping_sub(before) < STEADY_CALL_CYCLES && ns > old.ns + TRUSTED_NS / 2 {
        let cycles = before.midpoint(after);
        let rate = (u128::from(ns - old.ns) << 32) / u128::from(cycles.wrapping_sub(old.cycles).max(1));
        FIX.set(Fix { cycles, ns, ns_per_cycle: if old.ns == 0 { 0 } else { rate.try_into().unwrap_or(0) } });
    }
    ns
}
