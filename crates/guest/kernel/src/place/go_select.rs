//! Go's busy loops around a `select`, with free computing.
//!
//! Such a loop only waits, but its state never repeats: each round draws the order of its cases from the runtime's generator.
//! That has a random seed, so any value is one that it could have on Linux. Held at one that the seed draws, it makes the loop a
//! [spin](super::find_spin), and nothing is left of how many rounds the host has run.

use super::{Program, Spin, spin::follow_loop};
use crate::{
    mm::{AddressSpace, counted_calls::COUNT},
    prelude::*,
    sched::dice::{self, Draw},
};
use core::result::Result;
use lockstep_platform::Trap;

/// Where a goroutine points to its thread's `m`. That begins with a pointer to a goroutine that points back.
const THREAD_AT: usize = 48;
/// The generator is among so many of the first words of an `m`. Its offset changes between releases.
const THREAD_WORDS: usize = 256;
/// Since Go 1.18 it is wyrand, which adds this at each draw.
const INCREMENT: u64 = 0xa076_1d64_78bd_642f;
const INVERSE: u64 = 0x939c_72e4_af1e_62cf;
const _: () = assert!(INCREMENT.wrapping_mul(INVERSE) == 1);
/// No other change to a word looks like fewer draws than this, and no tick has time for more.
const MOST_DRAWS: u64 = 1 << 32;
/// A loop only waits if so many draws lead to no other change. It has this many ticks for them.
const PROVING_DRAWS: u64 = 10_000;
const PROVING_TICKS: usize = 16;
/// The longest round that each look in turn can find, in instructions.
const ROUND_STEPS: [usize; 5] = [256, 512, 1024, 4096, 4096];

fn draws(from: u64, to: u64) -> u64 {
    to.wrapping_sub(from).wrapping_mul(INVERSE)
}

/// Stops a thread that is in such a loop at a state that the seed draws. Any other has only run on for a tick.
pub fn find_select_spin(program: Program) -> Result<Option<Spin>, Trap> {
    let Some(word) = find_generator(program)? else { return Ok(None) };
    let (space, before) = (AddressSpace::current(), program.thread.context.borrow_mut().duplicate());
    let calls = COUNT.get();
    if !space.begin_undo() {
        return Ok(None);
    }
    // A trap is undone too, since the thread has come to it with other draws than its own.
    let spin = Generator { program, word, held: dice::below(Draw::Generator, u64::MAX) }.prove(&space).ok().flatten();
    if space.end_undo(spin.is_none()) {
        *program.thread.context.borrow_mut() = before;
        COUNT.set(calls);
    }
    Ok(spin)
}

/// Where a thread of Go has its generator, if it draws from that within a tick.
fn find_generator(program: Program) -> Result<Option<Ptr<u64>>, Trap> {
    let thread_of = |goroutine: u64| Ptr::<u64>::new((goroutine as usize).checked_add(THREAD_AT)?).read().ok();
    let Some(thread) = thread_of(program.registers().r14) else { return Ok(None) };
    let words = Ptr::<u64>::new(thread as usize);
    let Some(old) = words.read_vec(THREAD_WORDS).ok().filter(|old| thread_of(old[0]) == Some(thread)) else {
        return Ok(None);
    };
    program.run_to_tick()?;
    let new = words.read_vec(THREAD_WORDS).unwrap_or_default();
    let has_drawn = |(old, new): (&u64, &u64)| (1..MOST_DRAWS).contains(&draws(*old, *new));
    Ok(old.iter().zip(&new).position(has_drawn).map(|nth| words.at(nth)))
}

struct Generator<'a> {
    program: Program<'a>,
    word: Ptr<u64>,
    held: u64,
}

impl Generator<'_> {
    /// One order of the cases may hide work that another does. So the loop runs freely between two stops, which must agree.
    fn prove(&self, space: &AddressSpace) -> Result<Option<Spin>, Trap> {
        if self.stop()?.is_none() {
            return Ok(None);
        }
        let state = || (self.program.rip(), self.program.snapshot());
        let first = state();
        space.guard();
        let (spin, copies) = space.copying_on_write(|| if self.run_freely()? { self.stop() } else { Ok(None) });
        let is_same = copies.len() as u64 == space.guard_faults()
            && copies.iter().all(|(page, old)| Ptr::new(*page).read_vec(old.len()).as_ref() == Ok(old));
        Ok(spin?.filter(|_| is_same && state() == first))
    }

    fn run_freely(&self) -> Result<bool, Trap> {
        for _ in 0..PROVING_TICKS {
            self.program.run_to_tick()?;
            if self.word.read().is_ok_and(|now| (PROVING_DRAWS..MOST_DRAWS).contains(&draws(self.held, now))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn stop(&self) -> Result<Option<Spin>, Trap> {
        let run = || {
            let trap = (self.program.run)();
            self.word.write(&self.held).expect("the program has written it");
            trap
        };
        let program = Program { run: &run, ..self.program };
        // A look that fails still overwrites what came of earlier draws.
        ROUND_STEPS.into_iter().find_map(|steps| follow_loop(program, false, steps).transpose()).transpose()
    }
}
