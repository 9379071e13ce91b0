//! The host's clocks, and how much of its CPU the member has used.
//!
//! The wall clock takes a host call only where the [`counter`] traps, and the CPU clock always takes a slow one.
//! A short lap is therefore timed by the wall clock alone. A long one may have waited for the core, or for a
//! paused VM, and is checked against the CPU clock and the host's count of ticks.

use crate::{
    Global, counter, deadline,
    host::{self, private},
};
use core::cell::Cell;
use linux_raw_sys::general::{__NR_clock_gettime, CLOCK_MONOTONIC, CLOCK_THREAD_CPUTIME_ID};
use lockstep_device::layout::CLOCK_THREAD_TICKS;

/// A lap this short cannot have waited for long enough to matter.
const SHORT_LAP_NS: u64 = 50_000;
/// The CPU clock also counts hand-offs, so it is read after this many of them, or one that is slow, to keep their sum small.
const HAND_OFFS_PER_READING: u32 = 8;
/// A hand-off that takes longer than this has waited for the core. So many are then timed before one is taken on trust again.
const SLOW_HAND_OFF_NS: u64 = 16_000;
const DOUBTED_HAND_OFFS: u32 = 64;
const DEAREST_SWITCH_NS: u64 = 60_000;
/// A lap may use this much with no host tick to show for it.
const TICK_NS: u64 = 4_000_000;

static LAP_BEGAN_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
static USED_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
static LOST_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
/// The CPU time that it usually takes to lose the core and get it back. A lap that has waited is not charged for that.
static SWITCH_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
static IS_COLD: Global<Cell<bool>> = Global::new(Cell::new(false));
/// What a hand-off usually takes, and how many more are to be timed.
static HAND_OFF_NS: Global<Cell<u64>> = Global::new(Cell::new(0));
static DOUBTS: Global<Cell<u32>> = Global::new(Cell::new(DOUBTED_HAND_OFFS));

/// A host process's clocks as last read. A new process starts at zero.
#[derive(Clone, Copy, Default)]
pub(crate) struct Readings {
    cpu_ns: u64,
    ticked_ns: u64,
    /// The CPU clock when the ticks were read.
    ticks_read_ns: u64,
    /// The short laps since.
    counted_ns: u64,
    hand_offs: u32,
}

#[inline]
fn read(clock: u32) -> u64 {
    let mut time = [0_u64; 2];
    // SAFETY: it writes one timespec, which is what `time` is.
    let _ = unsafe { host::call(__NR_clock_gettime, [clock as usize, &raw mut time as usize]) };
    time[0] * 1_000_000_000 + time[1]
}

/// The host's `CLOCK_MONOTONIC`. It can be off by a few microseconds, and so go back by as much.
#[inline]
pub fn host_now_ns() -> u64 {
    counter::host_now_ns().unwrap_or_else(ask_host_ns)
}

/// The same, where a program would otherwise pay for the host call.
#[inline]
pub(crate) fn check_host_ns() -> u64 {
    counter::host_now_ns().unwrap_or_else(|| {
        deadline::DEADLINE.host_calls.update(|count| count + 1);
        ask_host_ns()
    })
}

#[inline(never)]
pub(crate) fn ask_host_ns() -> u64 {
    counter::compare(|| read(CLOCK_MONOTONIC))
}

/// Reads the CPU clocks, and returns the most that the present lap can have used.
#[cold]
fn read_cpu() -> u64 {
    let (cpu_ns, old) = (read(CLOCK_THREAD_CPUTIME_ID), private().readings.get());
    // The ticks bound only a long lap, so they are read about once a tick.
    let (ticked_ns, ticks_read_ns) = match cpu_ns.wrapping_sub(old.ticks_read_ns) {
        ..TICK_NS => (old.ticked_ns, old.ticks_read_ns),
        _ => (read(CLOCK_THREAD_TICKS), cpu_ns),
    };
    private().readings.set(Readings { cpu_ns, ticked_ns, ticks_read_ns, ..Readings::default() });
    let by_ticks_ns = (2 * ticked_ns.saturating_sub(old.ticked_ns)).max(TICK_NS);
    cpu_ns.saturating_sub(old.cpu_ns + old.counted_ns).min(by_ticks_ns)
}

/// Counts the time since the last lap or restart as used. Returns the host's time.
#[inline]
pub fn lap() -> u64 {
    let now_ns = check_host_ns();
    let mut used_ns = now_ns.saturating_sub(LAP_BEGAN_NS.replace(now_ns));
    if used_ns < SHORT_LAP_NS {
        private().readings.update(|old| Readings { counted_ns: old.counted_ns + used_ns, ..old });
    } else {
        let lost_ns = used_ns.saturating_sub(read_cpu());
        LOST_NS.update(|total| total + lost_ns);
        used_ns -= lost_ns;
        if lost_ns >= SLOW_HAND_OFF_NS {
            used_ns = used_ns.saturating_sub(SWITCH_NS.get());
        }
    }
    USED_NS.update(|total| total + used_ns);
    now_ns
}

/// Leaves out the time since the last lap, which went on a hand-off. Returns the host's time.
#[inline]
pub fn restart() -> u64 {
    restart_since(LAP_BEGAN_NS.get())
}

#[inline]
fn restart_since(hand_off_began_ns: u64) -> u64 {
    // This comes first, so that a hand-off which is timed is like those which are not.
    let now_ns = host_now_ns();
    IS_COLD.set(now_ns.saturating_sub(hand_off_began_ns) >= SLOW_HAND_OFF_NS);
    LAP_BEGAN_NS.set(now_ns);
    let is_due = count_hand_off();
    if is_cold() {
        note_slow_hand_off();
    } else if is_due {
        read_cpu();
    }
    now_ns
}

#[cold]
fn note_slow_hand_off() {
    let is_alone = private().readings.get().hand_offs == 1;
    let cost_ns = read_cpu().min(DEAREST_SWITCH_NS);
    if is_alone {
        SWITCH_NS.update(|usual_ns| (7 * usual_ns + cost_ns) / 8);
    }
    LAP_BEGAN_NS.set(host_now_ns());
}

/// Whether the last hand-off was slow, so that others have probably had the core and its caches.
#[inline]
pub fn is_cold() -> bool {
    IS_COLD.get()
}

/// Returns whether the CPU clock is to be read.
#[inline]
fn count_hand_off() -> bool {
    private().readings.update(|old| Readings { hand_offs: old.hand_offs + 1, ..old });
    private().readings.get().hand_offs >= HAND_OFFS_PER_READING
}

/// As [`restart`]. While hand-offs are quick, most of those that began at a known time are taken to have lasted as long as
/// usual, and the host's time is not read unless it `is_wanted` or takes no host call.
#[inline]
pub fn restart_after(hand_off_began_ns: Option<u64>, is_wanted: bool) -> Option<u64> {
    let Some(began_ns) = hand_off_began_ns else { return Some(restart()) };
    if !is_wanted && !counter::is_lifted() && DOUBTS.get() == 0 && !count_hand_off() {
        LAP_BEGAN_NS.set(began_ns + HAND_OFF_NS.get());
        IS_COLD.set(false);
        return None;
    }
    let now_ns = restart_since(began_ns);
    match now_ns.saturating_sub(began_ns) {
        took_ns @ ..SLOW_HAND_OFF_NS => {
            HAND_OFF_NS.update(|usual_ns| (7 * usual_ns + took_ns) / 8);
            DOUBTS.update(|count| count.saturating_sub(1));
        }
        took_ns => {
            LOST_NS.update(|total| total + took_ns - SLOW_HAND_OFF_NS);
            DOUBTS.set(DOUBTED_HAND_OFFS);
        }
    }
    Some(now_ns)
}

/// The process has waited awake. The next restart reads the CPU clock, so that no later lap can count that time.
pub(crate) fn note_spun() {
    private().readings.update(|old| Readings { hand_offs: HAND_OFFS_PER_READING, ..old });
}

/// Takes back some of what the laps have counted.
pub fn leave_out(own_ns: u64) {
    USED_NS.update(|total| total.saturating_sub(own_ns));
}

/// The host's time when the present lap began.
#[inline]
pub fn lap_began_ns() -> u64 {
    LAP_BEGAN_NS.get()
}

/// The soonest time of the host at which [`take_used_ns`] could give this much after a lap.
#[inline]
pub(crate) fn host_ns_at(used_ns: u64) -> u64 {
    (LAP_BEGAN_NS.get() + used_ns).saturating_sub(USED_NS.get())
}

/// What the laps since the last call have used.
#[inline]
pub fn take_used_ns() -> u64 {
    USED_NS.take()
}

/// How long the member has been seen to wait for its core since the last call.
#[inline]
pub(crate) fn take_lost_ns() -> u64 {
    LOST_NS.take()
}
