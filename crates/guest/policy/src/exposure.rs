//! Signs that it matters where in its code other threads find a thread.

use crate::HostNs;

/// A thread's next task is expected within this many bursts of its start, or of the last that used this much.
const TASK_RECURS_BURSTS: u32 = 16;
pub const SHORTEST_TASK: HostNs = HostNs(250_000);

/// What one thread's bursts have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure {
    /// Another thread has run while this one paid at a call or a reading, and it has not been stopped elsewhere since.
    pub(crate) is_seen: bool,
    /// Its burst has been stopped half way.
    was_stopped: bool,
    /// And not in a spin.
    was_split: bool,
    /// Such a burst has ended in the call that follows an unlocking.
    has_unlocked: bool,
    /// The bursts since its last task.
    calm_bursts: u32,
}

impl Exposure {
    pub fn note_seen(&mut self) {
        self.is_seen = true;
    }

    /// Whether its next burst may be a *task*: one so long that its results would show well before their time.
    #[inline]
    pub(crate) fn expects_task(&self) -> bool {
        self.calm_bursts < TASK_RECURS_BURSTS
    }

    #[inline]
    pub fn note_used(&mut self, used: HostNs) {
        if used >= SHORTEST_TASK {
            self.calm_bursts = 0;
        }
    }

    pub fn note_split(&mut self) {
        self.was_split = true;
    }

    /// A burst has ended, or been stopped. It `has_released` if it has ended another's spin.
    /// Returns whether it held a spin lock at a split, which another waited for.
    #[inline]
    pub fn note_end(&mut self, is_stopped: bool, has_released: bool, is_unlocking: impl FnOnce() -> bool) -> bool {
        self.calm_bursts = self.calm_bursts.saturating_add(1);
        self.is_seen &= !is_stopped;
        self.has_unlocked = core::mem::replace(&mut self.was_stopped, is_stopped) && is_unlocking();
        core::mem::take(&mut self.was_split) && has_released
    }

    /// The thread has woken another. Returns whether that waited for a lock which it held at a stop.
    #[inline]
    pub fn note_wake(&mut self) -> bool {
        core::mem::take(&mut self.has_unlocked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lock_that_was_held_at_a_stop_counts_as_contended() {
        let mut exposure = Exposure::default();
        assert!(!exposure.note_end(false, true, || true) && !exposure.note_wake());
        exposure.note_end(true, false, || false);
        exposure.note_split();
        assert!(exposure.note_end(false, true, || true) && exposure.note_wake());
        assert!(!exposure.note_wake() && !exposure.note_end(false, true, || true));
    }
}
