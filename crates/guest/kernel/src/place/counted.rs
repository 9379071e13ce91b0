//! Places that need no digest and no guard: after so many [counted calls](crate::mm::counted_calls) of a burst.
//!
//! The count starts anew at each system call and at the end of each leg. Those are the same in a replay, though the rounds
//! of a spin before them are not.

use super::{Arrival, Program};
use crate::{mm::counted_calls::COUNT, prelude::*};
use core::result::Result;
use lockstep_platform::Trap;
use serde::{Deserialize, Serialize};

/// A thread goes on by this share of its count, and by no more calls than the second, to come back to where it was found.
const ONWARD_CALLS: (u64, u64) = (4, 16);

static EARLIER_CALLS: Global<Cell<u64>> = Global::new(Cell::new(0));

#[derive(Serialize, Deserialize)]
pub struct Counted {
    calls: u64,
    /// It is the first visit to this instruction from there on.
    arrival: Arrival,
}

#[inline]
pub fn restart_count() {
    EARLIER_CALLS.update(|total| total.wrapping_add(COUNT.take()));
}

/// All that the member has made.
pub(super) fn total_calls() -> u64 {
    EARLIER_CALLS.get().wrapping_add(COUNT.get())
}

impl Counted {
    /// Stops a thread at its next counted call, if that comes while `run` says to go on. In a loop it goes on to the instruction at
    /// which it is now, so that it may be stopped at any. It gives the end of that call too.
    pub(super) fn run_to_next(
        program: Program,
        mut run: impl FnMut() -> Result<bool, Trap>,
    ) -> Result<Option<(Self, usize)>, Trap> {
        let found_at = program.rip();
        if !run_calls(1, &mut run)? {
            return Ok(None);
        }
        let call_end = Ptr::<usize>::new(program.registers().rsp as usize).read().unwrap_or_default();
        let (onward_calls, mut is_at_call) = ((COUNT.get() / ONWARD_CALLS.0).min(ONWARD_CALLS.1), true);
        let is_back = onward_calls > 0
            && program.run_to_breakpoint(found_at, || run_calls(onward_calls, run).map(|it| is_at_call = it))?;
        let has_stopped = (is_back || is_at_call) && program.step_and_stand(0)?;
        Ok(has_stopped.then(|| (Self { calls: COUNT.get(), arrival: Arrival::of(program) }, call_end)))
    }

    /// Runs a replayed thread to it, and says whether it got there. `goes_on` hears of each tick.
    pub fn seek(&self, program: Program, mut goes_on: impl FnMut() -> bool) -> Result<bool, Trap> {
        let mut run = || program.run_to_tick().map(|()| goes_on());
        if !run_calls(self.calls.wrapping_sub(COUNT.get()), &mut run)? {
            return Ok(false);
        }
        let run_on = || {
            while run()? {}
            Ok(())
        };
        let is_there = program.rip() == self.arrival.rip || program.run_to_breakpoint(self.arrival.rip, run_on)?;
        Ok(is_there && self.arrival.confirm(program))
    }
}

/// Has `run` take a thread through so many counted calls, of which the last ends in a tick. Says whether it did.
fn run_calls(calls: u64, mut run: impl FnMut() -> Result<bool, Trap>) -> Result<bool, Trap> {
    let (goal, mut goes_on) = (COUNT.replace(calls.wrapping_neg()).wrapping_add(calls), Ok(true));
    while COUNT.get() != 0 && matches!(goes_on, Ok(true)) {
        goes_on = run();
    }
    COUNT.update(|count| count.wrapping_add(goal));
    goes_on.map(|_| COUNT.get() == goal)
}
