//! Which steps read the host's clock. That costs several times what a call does, so most must not.
//!
//! Work shows on the clock only at a sample. So there is one wherever others could tell that work has been done, at every
//! step of a process that has lately had long bursts, and otherwise now and then.

use super::measured;
use crate::prelude::*;
use linux_raw_sys::general::*;

/// A calm process has a sample after about this much CPU time, going by how long its latest steps took.
const SAMPLE_EVERY_NS: u64 = 200_000;
const MOST_FREE_STEPS: u64 = 512;
/// A lap holds a long burst if it took this much more than its steps usually do.
const LONG_BURST_NS: u64 = 60_000;
const USUAL_STEP_NS: u64 = 4_000;
/// A long burst earns a sample for each this much of it, which bounds their share of the CPU time.
const NS_PER_EARNED_SAMPLE: u64 = 4_000;
const MOST_EARNED_SAMPLES: u64 = 4096;
/// After this many samples in a row with under `QUICK_STEP_NS` a step, a process is in a tight loop and spends none.
const QUICK_SAMPLES: u64 = 64;
const QUICK_STEP_NS: u64 = 1_000;
/// After this many calls with no sample, the next clock reading has one. It may be timing them.
const CALLS_BEFORE_READING: u64 = 24;

/// What ends a burst.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    /// A call that another process, another member or the disk could tell has been made.
    Effect,
    Call,
    Other,
}

impl Step {
    #[inline]
    #[expect(non_upper_case_globals, reason = "they are Linux's names")]
    pub(super) fn of(call: Option<u64>) -> Self {
        let Some(number) = call else { return Self::Other };
        match number as u32 {
            __NR_write | __NR_writev | __NR_pwrite64 | __NR_pwritev | __NR_pwritev2 | __NR_sendfile | __NR_splice
            | __NR_copy_file_range | __NR_sendto | __NR_sendmsg | __NR_sendmmsg | __NR_connect | __NR_shutdown
            | __NR_fsync | __NR_fdatasync | __NR_msync | __NR_truncate | __NR_ftruncate | __NR_flock | __NR_rename
            | __NR_renameat | __NR_renameat2 | __NR_unlink | __NR_unlinkat | __NR_link | __NR_linkat | __NR_symlink
            | __NR_symlinkat | __NR_mkdir | __NR_mkdirat | __NR_rmdir | __NR_open | __NR_openat | __NR_close
            | __NR_kill | __NR_semop | __NR_semtimedop | __NR_msgsnd | __NR_exit_group => Self::Effect,
            _ => Self::Call,
        }
    }
}

struct Steps {
    /// Those of the last lap and of the last sample, and the one that is to have the next.
    lapped: Cell<u64>,
    sampled: Cell<u64>,
    due: Cell<u64>,
    /// Since the last sample.
    calls: Cell<u64>,
    work_ns: Cell<u64>,
}

static STEPS: Global<Steps> = Global::new(Steps {
    lapped: Cell::new(0),
    sampled: Cell::new(0),
    due: Cell::new(0),
    calls: Cell::new(0),
    work_ns: Cell::new(0),
});

/// Takes a step, unless it needs a sample.
#[inline]
pub(super) fn try_pass(step: Step) -> bool {
    match step {
        Step::Effect => false,
        Step::Call if STEPS.calls.replace(STEPS.calls.get() + 1) >= CALLS_BEFORE_READING => {
            // With no free steps, a reading in the vDSO traps.
            let is_passed = measured::step() < STEPS.due.get();
            measured::set_steps(measured::step() + u64::from(is_passed), 0);
            is_passed
        }
        Step::Call | Step::Other => measured::try_step(),
    }
}

/// Takes a step that has had a sample, and leaves this many without.
pub(super) fn take_step(free_steps: u64) {
    let step = measured::step() + 1;
    STEPS.calls.set(0);
    STEPS.due.set(step + free_steps);
    measured::set_steps(step, free_steps);
}

pub(super) fn has_steps_since_lap() -> bool {
    measured::step() > STEPS.lapped.get() + 1
}

pub(super) fn sample_next_step() {
    STEPS.due.set(0);
    measured::set_steps(measured::step(), 0);
}

/// What one process's laps have shown.
#[derive(Default)]
pub(super) struct Sampler {
    earned_samples: Cell<u64>,
    quick_samples: Cell<u64>,
    free_steps: Cell<u64>,
    has_met_long_burst: Cell<bool>,
}

impl Sampler {
    /// Whether the last lap held one.
    pub(super) fn has_met_long_burst(&self) -> bool {
        self.has_met_long_burst.get()
    }

    #[inline]
    pub(super) fn note_lap(&self, work_ns: u64, is_measuring: bool) {
        let steps = measured::step() - STEPS.lapped.replace(measured::step());
        STEPS.work_ns.update(|total| total + work_ns);
        self.has_met_long_burst.set(is_measuring && work_ns >= LONG_BURST_NS + steps * USUAL_STEP_NS);
        if self.has_met_long_burst() {
            self.earned_samples.update(|count| (count + work_ns / NS_PER_EARNED_SAMPLE).min(MOST_EARNED_SAMPLES));
            self.quick_samples.set(0);
            sample_next_step();
        }
    }

    /// Its process runs again, after another.
    pub(super) fn note_opened(&self) {
        let free_steps = if self.is_watchful() { 0 } else { self.free_steps.get() };
        STEPS.calls.set(0);
        STEPS.due.set(measured::step() + free_steps);
        measured::set_steps(measured::step(), free_steps);
    }

    fn is_watchful(&self) -> bool {
        self.earned_samples.get() > 0 && self.quick_samples.get() < QUICK_SAMPLES
    }

    /// How many steps to leave after the one that has just had a sample.
    pub(super) fn steps_to_leave(&self, is_measuring: bool) -> u64 {
        let (steps, work_ns) = (measured::step() - STEPS.sampled.replace(measured::step()), STEPS.work_ns.take());
        self.quick_samples.update(|count| if work_ns < steps * QUICK_STEP_NS { count + 1 } else { 0 });
        if is_measuring && self.is_watchful() {
            self.earned_samples.update(|count| count - 1);
            return 0;
        }
        let fitting = steps * SAMPLE_EVERY_NS / work_ns.max(1);
        self.free_steps.update(|before| fitting.min(4 * before + 16).min(MOST_FREE_STEPS));
        self.free_steps.get()
    }
}
