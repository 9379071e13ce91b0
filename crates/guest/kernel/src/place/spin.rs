//! Loops that only wait. Such a loop comes back to the same whole state, so every host can stop it at the same one.

use super::{Memory, Program, program::general};
use crate::{mm::AddressSpace, prelude::*};
use core::result::Result;
use lockstep_platform::Trap;

/// The most instructions in a round.
const MOST_STEPS: usize = 512;

/// Stops a thread that will never leave its loop by itself, and says whether it did.
/// Where it stops does not depend on where in the loop it was.
pub fn stop_if_spinning(program: Program) -> Result<bool, Trap> {
    let space = AddressSpace::current();
    let position = || (program.rip(), general(&program.registers()));
    let memory = || Memory::of(space.written().into_iter());
    let step_until = |has_arrived: &mut dyn FnMut() -> bool| {
        for _ in 0..MOST_STEPS {
            match program.step()? {
                true if has_arrived() => return Ok(true),
                true => {}
                false => break,
            }
        }
        Ok::<_, Trap>(false)
    };
    // A repeated instruction may be half done, and is never so again.
    if !program.step()? {
        return Ok(false);
    }
    // Most loops fail this, which needs no guards.
    let start = position();
    if !step_until(&mut || position() == start)? {
        return Ok(false);
    }
    let written = space.written();
    space.guard();
    // By the end of this, every page that a round writes has lost its guard.
    let mut steps = 0;
    let is_stepping = step_until(&mut || (steps += 1, steps == MOST_STEPS).1)?;
    let (start, first_memory) = ((program.rip(), program.snapshot()), memory());
    let mut visits = BTreeMap::<_, usize>::new();
    let is_spinning = is_stepping
        && step_until(&mut || {
            let now = (program.rip(), program.snapshot());
            *visits.entry(now).or_default() += 1;
            now == start && memory() == first_memory
        })?;
    if !is_spinning {
        // The burst goes on, and may yet need a name that covers these.
        written.iter().for_each(|run| _ = space.unguard(run));
    }
    let Some((goal, _)) = visits.into_iter().find(|(_, count)| is_spinning && *count == 1) else { return Ok(false) };
    let has_arrived = step_until(&mut || (program.rip(), program.snapshot()) == goal)?;
    program.stand_at(program.rip(), program.registers().rflags);
    Ok(has_arrived)
}
