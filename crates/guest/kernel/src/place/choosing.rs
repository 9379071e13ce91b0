//! Which calls to count, and when to wait for one. Only a run decides that. It logs each [`Recount`] with a leg.
//!
//! A thread that has made none lately shows which it lacks: those on its stack. One that is made so often that counting would
//! slow the program is given up for good.

use super::{
    Counted, Program,
    counted::{restart_count, total_calls},
    site::{decode, length},
};
use crate::{
    mm::{
        AddressSpace,
        counted_calls::{CALL_BYTES, COUNT},
    },
    prelude::*,
    sched,
};
use core::result::Result;
use lockstep_platform::Trap;
use serde::{Deserialize, Serialize};

/// So many calls are taken from so many words of a stack.
const NEW_SITES: usize = 4;
const STACK_WORDS: usize = 256;
const LONGEST_INSTRUCTION_BYTES: usize = 15;
/// Decoding that begins this far before an instruction has nearly always found the true boundaries by then.
const LEAD_BYTES: usize = 96;
/// Counting takes about a nanosecond. It is too much if calls are closer than this, for as long as the second.
const CLOSEST_CALLS_NS: u64 = 50;
const SHORTEST_MEAN_NS: u64 = 2_000_000;
/// Each counted place lets a space wait in vain once, up to this many times in a row.
const MOST_VAIN_WAITS: u8 = 8;
/// A wait that is not near is made up for by so many that are, or by so many names.
const NAMES_PER_FAR_WAIT: i8 = 4;
const MOST_NEARNESS: i8 = 12;

/// The member's CPU time and its calls, when they were last found not to be too close.
static LAST_SPARSE: Global<Cell<(u64, u64)>> = Global::new(Cell::new((0, 0)));

#[derive(Serialize, Deserialize)]
pub enum Recount {
    Start(usize),
    Stop(usize),
}

/// What a run has learned of one space's calls.
#[derive(Default)]
pub struct Choices {
    wanted: RefCell<Vec<Recount>>,
    vain_waits_left: Cell<u8>,
    nearness: Cell<i8>,
    pub(super) savings: super::cost::Savings,
    pub(super) history: super::guarding::History,
}

impl Choices {
    /// Whether to count the place of a split for a race. It would miss a window that has no counted call, so it is named instead
    /// where waits often [carry a thread away](Self::note_distance).
    pub fn may_count_for_race(&self) -> bool {
        self.nearness.replace(self.nearness.get() + i8::from(self.nearness.get() < 0)) >= 0
    }

    /// A wait `is_near` if it was brief, or came back to the same instruction.
    pub fn note_distance(&self, is_near: bool) {
        let nearness = self.nearness.get() + if is_near { 1 } else { -NAMES_PER_FAR_WAIT };
        self.nearness.set(nearness.clamp(-MOST_NEARNESS, MOST_NEARNESS));
    }

    pub fn most_waits_succeed(&self) -> bool {
        self.vain_waits_left.get() > 0
    }
}

/// Stops a thread at a counted place, if one is likely to come while `run` says to go on.
pub fn count_soon(program: Program, run: impl FnMut() -> Result<bool, Trap>) -> Result<Option<Counted>, Trap> {
    let space = AddressSpace::current();
    let (choices, has_counted) = (&space.choices, COUNT.get() > 0);
    // Generated code would be stopped only where it calls other code.
    if !space.region_at(program.rip()).is_some_and(|region| region.is_plain_code()) {
        return Ok(None);
    }
    let (stack, waits_left) = (read_stack(program), choices.vain_waits_left.get());
    let found = if has_counted || waits_left > 0 { Counted::run_to_next(program, run) } else { Ok(None) };
    if let Ok(Some((_, call_end))) = found {
        choices.vain_waits_left.set((waits_left + 1).min(MOST_VAIN_WAITS));
        if counts_too_often() {
            choices.wanted.borrow_mut().push(Recount::Stop(call_end.wrapping_sub(CALL_BYTES)));
            LAST_SPARSE.set((sched::used_ns(), total_calls()));
        }
    } else {
        choices.vain_waits_left.set(waits_left.saturating_sub(1));
        let sites = stack.into_iter().map(|word| word.wrapping_sub(CALL_BYTES));
        let calls = sites.filter(|&site| space.could_count(site) && begins_an_instruction(site));
        sched::off_the_clock(|| choices.wanted.borrow_mut().extend(calls.take(NEW_SITES).map(Recount::Start)));
    }
    Ok(found?.map(|(place, _)| place))
}

/// Whether the running space is to be stopped at a counted place, so that it loses that call.
pub fn counts_too_often() -> bool {
    let ((then_ns, then_calls), now @ (now_ns, calls)) = (LAST_SPARSE.get(), (sched::used_ns(), total_calls()));
    if now_ns - then_ns < SHORTEST_MEAN_NS {
        return false;
    }
    let is_dense = calls.wrapping_sub(then_calls) > (now_ns - then_ns) / CLOSEST_CALLS_NS;
    if !is_dense {
        LAST_SPARSE.set(now);
    }
    is_dense && COUNT.get() > 0
}

/// What the running space's next leg is to log. Its code may have changed since a call was chosen.
pub fn take_recounts() -> Vec<Recount> {
    let mut wanted = AddressSpace::current().choices.wanted.take();
    wanted.retain(|it| !matches!(*it, Recount::Start(site) if !sched::off_the_clock(|| begins_an_instruction(site))));
    wanted
}

/// Call it as soon as a leg has been run, in a run and in its replay.
pub fn recount(changes: &[Recount]) {
    restart_count();
    for change in changes {
        sched::off_the_clock(|| match *change {
            Recount::Start(site) => AddressSpace::current().start_counting(site),
            Recount::Stop(site) => AddressSpace::current().stop_counting(site),
        });
    }
}

/// The word below its top may be left from the last call that has returned.
fn read_stack(program: Program) -> Vec<usize> {
    let top = Ptr::<usize>::new((program.registers().rsp as usize).wrapping_sub(size_of::<usize>()));
    (0..STACK_WORDS).map_while(|nth| top.at(nth).read().ok()).collect()
}

/// A word on a stack may be anything, and a byte of a longer instruction may look like a call.
fn begins_an_instruction(address: usize) -> bool {
    Addr::new(address.wrapping_sub(LEAD_BYTES))
        .read_vec(LEAD_BYTES + LONGEST_INSTRUCTION_BYTES)
        .is_ok_and(|code| is_boundary(&code, LEAD_BYTES))
}

/// One of the first few bytes of any code begins an instruction. So `offset` does, if all that can be decoded from them lead there.
fn is_boundary(code: &[u8], offset: usize) -> bool {
    let after = |at: &usize| Some(at + length(&decode(code.get(*at..)?)?));
    let end_from = |start| core::iter::successors(Some(start), after).find(|at| *at >= offset);
    (0..LONGEST_INSTRUCTION_BYTES).filter_map(end_from).max() == Some(offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operand_that_looks_like_a_call_is_no_boundary() {
        // Each ends in the bytes of a call, which in the second are the operand of `movabs rax`.
        let code = |before: &[u8]| [&[0x90; 30], before, &[0xe8, 1, 0, 0, 0], &[0x90; 15]].concat();
        assert!(is_boundary(&code(&[0x31, 0xc0]), 32));
        assert!(!is_boundary(&code(&[0x48, 0xb8]), 32));
    }
}
