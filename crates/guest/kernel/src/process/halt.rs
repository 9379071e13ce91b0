//! Halting a thread, for its process's stop, its group's freeze or its tracer.
//!
//! As on Linux, a thread that is in a call is interrupted, and halts once it has left that call. So it keeps nothing from
//! others, and a write that had begun comes up short. Nobody is told of the halt until then.

use super::{Process, State, Status, notify_parent};
use crate::{prelude::*, sched, signal};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Outside,
    InCall,
    /// A halt has interrupted its call. That stands even if the halt is over.
    Leaving,
}

#[derive(Default)]
pub(super) struct Halting {
    /// How many of the process's threads are leaving a call.
    leaving: Cell<usize>,
    /// The signal of a stop that the parent has yet to be told of.
    untold_stop: Cell<Option<u32>>,
}

impl Thread {
    /// Keeps it off the CPU while it is halted, or its group is throttled.
    pub fn update_hold(&self) {
        let group = self.process.cgroup();
        let must_halt = self.tracing.is_stopped() || self.process.state() == State::Stopped || group.is_frozen();
        if must_halt && self.stage.get() == Stage::InCall {
            self.stage.set(Stage::Leaving);
            self.process.halting.leaving.update(|count| count + 1);
            self.task.set_interrupted(true);
        }
        let is_held = must_halt && !self.is_leaving_call() || group.is_throttled();
        let group = Some(group).filter(|group| !group.is_root());
        if self.task.cgroup.replace(group.clone()).as_ref().map(Rc::as_ptr) != group.as_ref().map(Rc::as_ptr) {
            self.memory_leeway.take();
            crate::sched::review_claim(&self.task);
        }
        self.task.set_held(is_held && !self.is_ending());
    }

    pub fn is_leaving_call(&self) -> bool {
        self.stage.get() == Stage::Leaving
    }

    /// If the call is interrupted, [`Self::leave_call`] must follow.
    #[inline]
    pub(super) fn serve_call(&self, call: impl FnOnce() -> Result) -> Result {
        self.stage.set(Stage::InCall);
        let outcome = call();
        self.stage.update(|stage| if stage == Stage::InCall { Stage::Outside } else { stage });
        outcome
    }

    pub fn is_in_call(&self) -> bool {
        self.stage.get() != Stage::Outside
    }

    /// Lets the running thread halt where it is from now on, and waits out any halt that is due.
    pub(super) fn leave_call(&self) {
        if self.stage.take() != Stage::Leaving {
            return;
        }
        let process = &self.process;
        process.halting.leaving.update(|count| count - 1);
        signal::review(self);
        self.update_hold();
        self.tell_tracer();
        if !process.has_leaving_threads() {
            process.tell_of_stop();
            process.cgroup().review_freeze();
        }
        if self.task.is_held() {
            sched::spend(0);
        }
    }
}

impl Process {
    pub fn has_leaving_threads(&self) -> bool {
        self.halting.leaving.get() > 0
    }

    /// Stops it for this signal, if it is running.
    pub fn stop(&self, signal: u32) {
        if self.state() == State::Running {
            self.enter(State::Stopped);
            self.halting.untold_stop.set(Some(signal));
            self.tell_of_stop();
        }
    }

    /// Lets it go on, if it is stopped.
    pub fn go_on(&self) {
        if self.state() == State::Stopped {
            self.enter(State::Running);
            notify_parent(self, Status::Continued);
        }
    }

    fn enter(&self, state: State) {
        self.state.set(state);
        self.threads.borrow().iter().for_each(|thread| thread.update_hold());
    }

    fn tell_of_stop(&self) {
        if self.state() == State::Stopped && !self.has_leaving_threads() {
            self.halting.untold_stop.take().inspect(|&signal| notify_parent(self, Status::Stopped(signal)));
        }
    }
}
