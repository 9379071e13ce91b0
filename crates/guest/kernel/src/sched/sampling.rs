//! Which steps read the host's clock. That costs several times what a call does, so most must not.
//!
//! Work shows on the clock only at a sample. So there is one wherever others could tell that work has been done, at every
//! step of a process that has lately had long bursts, and otherwise now and then.

use super::{measured, task::Waker};
use crate::{prelude::*, process, vfs};
use linux_raw_sys::general::*;
use lockstep_platform::Registers;

/// A calm process has a sample after about this much CPU time, going by how long its latest steps took.
const SAMPLE_EVERY_NS: u64 = 200_000;
const MOST_FREE_STEPS: u64 = 512;
/// A lap holds a long burst if it took this much more than its steps usually do.
const LONG_BURST_NS: u64 = 60_000;
const USUAL_STEP_NS: u64 = 4_000;
/// A long burst earns a sample for each this much of it.
const NS_PER_EARNED_SAMPLE: u64 = 4_000;
const MOST_EARNED_SAMPLES: u64 = 1024;
/// Among many steps a short job does not stand out. So a calm process is watched for this many on trial, and then for as long
/// as long bursts recur.
const TRIAL_STEPS: u64 = 256;
/// The work before a trial doubles from this, up to so many times, until one finds a streak this long.
const FIRST_TRIAL_NS: u64 = 1_000_000;
const MOST_VAIN_TRIALS: u32 = 5;
const SURE_STREAK: u64 = 32;
/// After this many samples in a row with under `QUICK_STEP_NS` a step, a process is in a tight loop and spends none.
const QUICK_SAMPLES: u64 = 64;
const QUICK_STEP_NS: u64 = 1_000;
/// After this many calls with no sample and no idle spell, the next clock reading has one. It may be timing them.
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
            number @ (__NR_open | __NR_openat | __NR_close) if only_looks(number) => Self::Call,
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

/// Whether the running thread's call opens a file only to read it, or closes a generated one that was opened so.
/// Servers that watch themselves in `/proc` make more of these than of all other effects.
fn only_looks(number: u32) -> bool {
    let thread = process::current();
    let &mut Registers { rdi, rsi, rdx, .. } = thread.context.borrow_mut().registers();
    if number == __NR_close {
        return thread.files().get(rdi as i32).is_ok_and(|open| vfs::only_reads_generated(&open));
    }
    (if number == __NR_open { rsi } else { rdx }) as u32 & (O_ACCMODE | O_CREAT | O_TRUNC) == O_RDONLY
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

/// The calls so far are paid for, so no reading can be timing them.
#[inline]
pub(super) fn note_idle() {
    STEPS.calls.set(0);
}

pub(super) fn has_steps_since_lap() -> bool {
    measured::step() > STEPS.lapped.get() + 1
}

pub(super) fn sample_next_step() {
    STEPS.due.set(0);
    measured::set_steps(measured::step(), 0);
}

/// How closely to watch the work that one kind of wake-up begins.
#[derive(Default)]
struct Watch {
    /// The steps that are all to have samples.
    steps: Cell<u64>,
    /// The long bursts that have come since that was last zero, and the steps since the latest.
    streak: Cell<u64>,
    quiet_steps: Cell<u64>,
    /// The steps that the next is expected within.
    reach: Cell<u64>,
    /// The work since the last trial, and how many in a row have found no streak.
    untried_ns: Cell<u64>,
    vain_trials: Cell<u32>,
}

impl Watch {
    /// Returns whether more steps are now to be watched.
    #[inline]
    fn note_lap(&self, work_ns: u64, has_long_burst: bool) -> bool {
        self.untried_ns.update(|total| total + work_ns);
        if self.steps.get() == 0 {
            [&self.streak, &self.quiet_steps, &self.reach].iter().for_each(|count| count.set(0));
        }
        let steps = if has_long_burst {
            self.streak.update(|count| count + 1);
            self.reach.update(|reach| (reach * 3 / 4).max(2 * self.quiet_steps.take()));
            if self.streak.get() >= SURE_STREAK {
                self.vain_trials.set(0);
            }
            self.reach.get() + work_ns / NS_PER_EARNED_SAMPLE
        } else if self.steps.get() == 0 && self.untried_ns.get() >> self.vain_trials.get() >= FIRST_TRIAL_NS {
            self.untried_ns.set(0);
            self.vain_trials.update(|count| (count + 1).min(MOST_VAIN_TRIALS));
            self.reach.set(TRIAL_STEPS);
            TRIAL_STEPS
        } else {
            return false;
        };
        self.steps.update(|left| left.max(steps.min(MOST_EARNED_SAMPLES)));
        true
    }

    fn note_watched_step(&self) {
        self.steps.update(|count| count - 1);
        self.quiet_steps.update(|count| count + 1);
    }
}

/// What one process's laps have shown.
#[derive(Default)]
pub(super) struct Sampler {
    /// By [`Waker`], so that a server's idle ticks do not use up what its requests have earned.
    watches: [Watch; 2],
    waker: Cell<Waker>,
    quick_samples: Cell<u64>,
    free_steps: Cell<u64>,
    has_met_long_burst: Cell<bool>,
}

impl Sampler {
    #[inline]
    fn watch(&self) -> &Watch {
        &self.watches[self.waker.get() as usize]
    }

    /// Whether the last lap held one.
    pub(super) fn has_met_long_burst(&self) -> bool {
        self.has_met_long_burst.get()
    }

    #[inline]
    pub(super) fn note_lap(&self, work_ns: u64, is_measuring: bool) {
        let steps = measured::step() - STEPS.lapped.replace(measured::step());
        STEPS.work_ns.update(|total| total + work_ns);
        self.has_met_long_burst.set(work_ns >= LONG_BURST_NS + steps * USUAL_STEP_NS);
        if is_measuring && self.watch().note_lap(work_ns, self.has_met_long_burst()) {
            self.quick_samples.set(0);
            sample_next_step();
        }
    }

    /// Its process had nothing to do, and has been woken.
    #[inline]
    pub(super) fn note_woken(&self, waker: Waker) {
        if self.waker.replace(waker) != waker {
            self.note_opened();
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
        self.watch().steps.get() > 0 && self.quick_samples.get() < QUICK_SAMPLES
    }

    /// How many steps to leave after the one that has just had a sample.
    pub(super) fn steps_to_leave(&self, is_measuring: bool) -> u64 {
        let (steps, work_ns) = (measured::step() - STEPS.sampled.replace(measured::step()), STEPS.work_ns.take());
        self.quick_samples.update(|count| if work_ns < steps * QUICK_STEP_NS { count + 1 } else { 0 });
        if is_measuring && self.is_watchful() {
            self.watch().note_watched_step();
            return 0;
        }
        let fitting = steps * SAMPLE_EVERY_NS / work_ns.max(1);
        self.free_steps.update(|before| fitting.min(4 * before + 16).min(MOST_FREE_STEPS));
        self.free_steps.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a million steps of 1 us, with a job of 100 us at each `period`, the percentages of steps and of jobs that are watched.
    /// No job stands out unless it is.
    fn watched_percent(period: u64) -> (u64, u64) {
        let (watch, mut steps, mut jobs) = (Watch::default(), 0, 0);
        for step in 1..=1_000_000_u64 {
            let (is_job, is_watched) = (step.is_multiple_of(period), watch.steps.get() > 0);
            watch.note_lap(if is_job { 100_000 } else { 1000 }, is_job && is_watched);
            if watch.steps.get() > 0 {
                watch.note_watched_step();
            }
            (steps, jobs) = (steps + u64::from(is_watched), jobs + u64::from(is_job && is_watched));
        }
        (steps / 10_000, jobs * period / 10_000)
    }

    #[test]
    fn recurring_jobs_are_found_among_many_steps_and_rare_ones_cost_little() {
        assert!([3, 40, 140].into_iter().all(|period| watched_percent(period).1 >= 98));
        assert!([2_000, 50_000].into_iter().all(|period| watched_percent(period).0 <= 1));
    }
}
