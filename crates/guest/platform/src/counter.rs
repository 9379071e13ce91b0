//! The host's time by its time-stamp counter, which takes no host call.
//!
//! `rdtsc` traps for a whole process or not at all. So the kernel [lifts](lift) the trap only where it has seen that the program can
//! reach no such instruction. Whatever gives a page the right to run [puts it back](trap).

use crate::{
    Global,
    host::{self, private},
};
use core::cell::Cell;
use linux_raw_sys::{
    general::__NR_prctl,
    prctl::{PR_SET_TSC, PR_TSC_ENABLE, PR_TSC_SIGSEGV},
};

/// The counter is compared with the host's clock after so many cycles, which is a few milliseconds.
const SPAN_CYCLES: u64 = 1 << 23;
/// A comparison that takes longer than this has been interrupted.
const SLOWEST_CALL_CYCLES: u64 = 8000;
/// The counter is trusted while its rate in two spans in a row agrees to one part in so many.
const RATE_PER_ERROR: u64 = 1000;
pub(crate) const RATE_SHIFT: u32 = 32;

/// The last comparison.
#[repr(C)]
pub(crate) struct Scale {
    pub cycles: Cell<u64>,
    pub host_ns: Cell<u64>,
    /// Nanoseconds in a cycle, shifted.
    pub rate: Cell<u64>,
    /// For how many cycles it holds. It is zero while the counter is not trusted.
    pub span: Cell<u64>,
}

pub(crate) static SCALE: Global<Scale> =
    Global::new(Scale { cycles: Cell::new(0), host_ns: Cell::new(0), rate: Cell::new(0), span: Cell::new(0) });

#[inline]
pub fn is_lifted() -> bool {
    private().has_counter.get()
}

/// Lets `rdtsc` run in the current space. Its program must have no way to one.
pub fn lift() {
    set_mode(PR_TSC_ENABLE);
}

#[inline]
pub fn trap() {
    if is_lifted() {
        set_mode(PR_TSC_SIGSEGV);
    }
}

pub(crate) fn set_mode(mode: u32) {
    // SAFETY: it touches no memory, and the kernel runs `rdtsc` only while the flag below is set.
    let set = unsafe { host::call(__NR_prctl, [PR_SET_TSC as usize, mode as usize]) };
    let _ = host::only_errors(set, &[], format_args!("trap the time-stamp counter"));
    private().has_counter.set(mode == PR_TSC_ENABLE);
}

#[inline]
fn cycles() -> u64 {
    // SAFETY: it only reads a register.
    unsafe { core::arch::x86_64::_rdtsc() }
}

/// The host's time, if the counter can tell it. The [vDSO](crate::vdso) does the same.
#[inline]
pub(crate) fn host_now_ns() -> Option<u64> {
    let passed = is_lifted().then(cycles)?.wrapping_sub(SCALE.cycles.get());
    (passed < SCALE.span.get()).then(|| SCALE.host_ns.get() + ((passed * SCALE.rate.get()) >> RATE_SHIFT))
}

/// Returns the host's time as `ask` gives it, and compares the counter with that if it is due.
#[inline]
pub(crate) fn compare(ask: impl Fn() -> u64) -> u64 {
    if !is_lifted() {
        return ask();
    }
    let (before, host_ns, after) = (cycles(), ask(), cycles());
    let passed = after.wrapping_sub(SCALE.cycles.get());
    if passed >= SPAN_CYCLES && after.wrapping_sub(before) < SLOWEST_CALL_CYCLES {
        let passed_ns = host_ns.wrapping_sub(SCALE.host_ns.replace(host_ns));
        let rate = ((u128::from(passed_ns) << RATE_SHIFT) / u128::from(passed)) as u64;
        let is_steady = rate.abs_diff(SCALE.rate.replace(rate)) < rate / RATE_PER_ERROR;
        SCALE.span.set(if is_steady { SPAN_CYCLES } else { 0 });
        SCALE.cycles.set(after);
    }
    host_ns
}

/// The kernel has come to another host.
pub(crate) fn forget_scale() {
    SCALE.span.set(0);
    SCALE.rate.set(0);
}
