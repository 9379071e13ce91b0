//! Loops that wait for a store. One whose whole state repeats needs no name, since every host can stop it at the same state.

use super::{
    Program,
    delay::{MOST_DELAY_ROUNDS, MOST_DELAY_STEPS, PAUSE, skip_delay},
    operands::{Span, spans},
    program::Snapshot,
    site::{code_at, decode},
};
use crate::{
    mm::{AddressSpace, patch},
    prelude::*,
    sched::dice::{self, Draw},
};
use alloc::collections::BTreeSet;
use core::result::Result;
use lockstep_platform::Trap;
use lockstep_policy::looking::Look;
use serde::{Deserialize, Serialize};
use yaxpeax_x86::long_mode::Opcode;

/// The most instructions in a round.
const MOST_STEPS: usize = 512;
/// And in one that a glance finds.
const GLANCE_STEPS: usize = 48;
/// A loop whose rounds leave more of its memory changed than this is at work.
const MOST_COUNTERS: usize = 3;
/// A brief look follows a loop that only reads for this many more, since it may poll several words in turn.
const POLLING_STEPS: usize = 128;
/// A loop that branches on what it polls may take other paths of this length in two rounds, and still be the same loop.
const DETOUR_STEPS: usize = 48;

/// A loop that has the same addresses in each round.
#[derive(Clone, Serialize, Deserialize)]
pub struct Spin {
    /// Where its instructions are.
    pub code: BTreeSet<usize>,
    /// What another thread must change to end it.
    pub polled: BTreeSet<Span>,
    /// Whether its state changes as it goes. It may then end by itself, and may not be waiting at all.
    pub counts: bool,
    /// The memory in which it counts.
    counters: BTreeSet<Span>,
}

/// What some steps have touched.
#[derive(Default)]
struct Footprint {
    /// Each byte, as it was at first.
    bytes: BTreeMap<usize, u8>,
    spans: BTreeSet<Span>,
    changed: BTreeSet<Span>,
    has_paused: bool,
    /// These are off the clock, so a look must not go through many.
    skipped_rounds: u64,
}

impl Footprint {
    /// Runs one instruction, or says that it cannot be followed.
    fn step(&mut self, program: Program) -> Result<bool, Trap> {
        let fs_base = program.thread.context.borrow_mut().fs_base();
        let code = code_at(program.rip());
        self.has_paused |= code.starts_with(&PAUSE);
        self.skipped_rounds += skip_delay(program);
        let touched = decode(&code).and_then(|it| spans(&it, &program.registers(), fs_base));
        let read = |span: Span| Some((span, span.read()?));
        let Some(before) = touched.and_then(|all| all.into_iter().map(read).collect::<Option<Vec<_>>>()) else {
            return Ok(false);
        };
        if self.skipped_rounds > 2 * MOST_DELAY_ROUNDS || !program.step()? {
            return Ok(false);
        }
        for (span, bytes) in before {
            (span.address..).zip(&bytes).for_each(|(at, byte)| _ = self.bytes.entry(at).or_insert(*byte));
            self.spans.insert(span);
            self.changed.extend((span.read() != Some(bytes)).then_some(span));
        }
        Ok(true)
    }

    fn is_as_at_first(&self) -> bool {
        self.changed.is_empty() || self.bytes.iter().all(|(&at, &byte)| Addr::new(at).read() == Ok(byte))
    }
}

/// Runs one instruction, and skips any delay that it begins.
fn step(program: Program) -> Result<bool, Trap> {
    skip_delay(program);
    program.step()
}

/// Looks for a loop that only another's store can end, and stops the thread at a state that the seed draws. So where it stops does
/// not depend on where in the loop it was.
pub fn find_spin(program: Program, look: Look) -> Result<Option<Spin>, Trap> {
    follow_loop(program, look != Look::Whole, if look == Look::Glance { GLANCE_STEPS } else { MOST_STEPS })
}

/// The same, for a round of up to `round_steps`. A look that `is_brief` finds a loop that counts too.
pub(super) fn follow_loop(program: Program, mut is_brief: bool, round_steps: usize) -> Result<Option<Spin>, Trap> {
    // A repeated instruction or a delay may be half done, and is never so again.
    for _ in 0..MOST_DELAY_STEPS {
        if !step(program)? {
            return Ok(None);
        }
    }
    let state = || (program.rip(), program.snapshot());
    let (start, stack, mut footprint) = (state(), program.registers().rsp, Footprint::default());
    let (mut visits, mut first_round, mut steps_left) = (BTreeMap::<_, usize>::new(), None, round_steps);
    while steps_left > 0 && footprint.step(program)? {
        let now = state();
        steps_left -= 1;
        *visits.entry(now).or_default() += 1;
        let code = || visits.keys().map(|(rip, _)| *rip).collect();
        if now == start && footprint.is_as_at_first() && visits.values().sum::<usize>() <= round_steps.max(MOST_STEPS) {
            let spin = Spin { code: code(), polled: footprint.spans, counts: false, counters: BTreeSet::new() };
            return Ok(stop_at_any(program, &visits)?.then_some(spin));
        }
        if is_brief && now.0 == start.0 && program.registers().rsp == stack {
            let round: Vec<_> = footprint.spans.iter().map(|span| span.read()).collect();
            let Some(first_round) = first_round.replace(round.clone()) else {
                steps_left = round_steps;
                continue;
            };
            let counters = round.iter().zip(&first_round).filter(|(new, old)| new != old).count();
            let polled = &footprint.spans - &footprint.changed;
            let spin = Spin { code: code(), polled, counts: true, counters: footprint.changed.clone() };
            let only_counts = round.len() == first_round.len() && counters <= MOST_COUNTERS;
            let is_counting = only_counts && !spin.polled.is_empty();
            // Pauses with no poll between them may be a back-off within a longer round.
            let may_back_off = footprint.has_paused && !is_counting;
            if !may_back_off && (round.len() == first_round.len() || !footprint.changed.is_empty()) {
                return Ok(is_counting.then_some(spin));
            }
            (is_brief, steps_left) = (false, if may_back_off { MOST_STEPS } else { POLLING_STEPS });
        }
    }
    Ok(None)
}

/// The state must vary: Go preempts a loop only if its signal finds that at one of some instructions.
fn stop_at_any(program: Program, visits: &BTreeMap<(usize, Snapshot), usize>) -> Result<bool, Trap> {
    let space = AddressSpace::current();
    let mut goals = visits.iter().filter(|((rip, _), count)| **count == 1 && !patch::is_in_stub(&space, *rip));
    let nth = dice::below(Draw::Stand, goals.clone().count() as u64);
    let Some((goal, _)) = goals.nth(nth as usize) else { return Ok(false) };
    for _ in 0..=visits.values().sum() {
        if program.rip() == goal.0 && program.snapshot() == goal.1 {
            return program.step_and_stand(0);
        }
        if !step(program)? {
            break;
        }
    }
    Ok(false)
}

impl Spin {
    /// Runs a thread for two rounds, unless it leaves the loop first, and says whether it did. One that soon comes back, with
    /// no call made and only its counters changed, has not: it is at work, and the store has only chosen its path.
    pub fn is_left(&self, program: Program) -> Result<bool, Trap> {
        let (mut steps_left, mut detour_steps, mut detour) =
            (2 * self.code.len().min(MOST_STEPS), 0, Footprint::default());
        loop {
            let (from, opcode) = (program.rip(), decode(&code_at(program.rip())).map(|it| it.opcode()));
            let goes_on = if !self.code.contains(&from) {
                detour_steps += 1;
                detour_steps <= DETOUR_STEPS
                    && opcode.is_some_and(|it| it != Opcode::CALL)
                    && detour.step(program)?
                    && detour.changed.is_subset(&self.counters)
            } else if steps_left > 0 {
                steps_left -= 1;
                step(program)?
            } else {
                return Ok(false);
            };
            let is_in_own_code = program.step_and_stand(0)?;
            if !is_in_own_code && opcode == Some(Opcode::JMP) {
                // It is on its way to the kernel, and a jump can be made again.
                program.go_to(from);
                program.step_and_stand(0)?;
            }
            if !goes_on || !is_in_own_code {
                return Ok(true);
            }
        }
    }
}
