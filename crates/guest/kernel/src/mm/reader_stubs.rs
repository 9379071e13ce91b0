//! Rewrites a busy `rdtsc` or `rdtscp` to jump into the kernel, which saves a host signal each time.
//!
//! The jump also covers the start of the next instruction, which moves to the stub. The stub lies where that makes the jump's
//! byte there an `int3`, and a thread that is to go on at it is sent to the stub, as for a [call](super::patch).

use super::{AddressSpace, Mapping, Placement, page_floor, patch, space::MAPPINGS_TOP};
use crate::{
    place::{JUMP_BYTES, Site, code_at, decode},
    prelude::*,
    sched,
};
use lockstep_platform::reader_stub;
use yaxpeax_x86::long_mode::{Instruction, Opcode};

const INT3: u8 = 0xcc;
/// Its last two bytes do nothing too.
const NOP: [u8; 3] = [0x66, 0x66, 0x90];
/// Among stubs that lie this far apart in such a span, the jump's second and third bytes take every value.
const STUB_BYTES: usize = 256;
const SPAN_BYTES: usize = 17 << 20;
/// The room for other stubs, above a program's mappings.
const OTHERS_BYTES: usize = 1 << 20;

/// Counts a reader of this length that came by signal, and patches it if it is busy.
pub fn note_trapped_reader(site: usize, len: usize) {
    let space = AddressSpace::current();
    if space.traps.is_due_after_one(site) && !space.counter.diverted.borrow().contains_key(&(site + len)) {
        let moved_to = sched::off_the_clock(|| divert(&space, site, len));
        space.counter.diverted.borrow_mut().insert(site + len, moved_to.map(|moved_to| Diverted { site, moved_to }));
    }
}

#[derive(Clone, Copy)]
pub(super) struct Diverted {
    site: usize,
    /// Where the next instruction is.
    pub moved_to: usize,
}

impl AddressSpace {
    /// The reader that would end at this address, if its jump is there.
    pub(super) fn diverted_before(&self, end: usize) -> Option<Diverted> {
        let diverted = (*self.counter.diverted.borrow().get(&end)?)?;
        let stub = diverted.moved_to / STUB_BYTES * STUB_BYTES;
        (Addr::new(diverted.site).read_vec(JUMP_BYTES) == Ok(patch::jump(diverted.site, stub))).then_some(diverted)
    }
}

fn divert(space: &AddressSpace, site: usize, len: usize) -> Option<usize> {
    let region = space.region_at(site).filter(|region| region.is_plain_code())?;
    let old = code_at(site);
    let (covered, ends) = Site::new(site, &[&NOP[NOP.len() - len..], old.get(len..)?].concat())?;
    // A fault in the stub would show its address.
    let may_fault = decode(&old[len..]).is_none_or(|next| may_use_memory(&next));
    (ends.len() == 2 && ends[1] >= JUMP_BYTES && !may_fault).then_some(())?;
    space.lay_wire(&region, page_floor(site)).then_some(())?;
    let (stub, entry) = (allocate_stub(space, site, len)?, reader_stub(site, len));
    let (moved, jump) = (covered.moved_to(stub + entry.len())?, patch::jump(site, stub));
    Addr::new(stub).write_slice(&[entry, moved.code].concat()).ok()?;
    patch::overwrite_code(site, &jump, region.protection).ok()?;
    space.note_patch(site, &jump, &old[..JUMP_BYTES]);
    patch::note_displaced(site + len);
    Some(moved.starts[1].1)
}

fn may_use_memory(instruction: &Instruction) -> bool {
    use Opcode::*;
    match instruction.opcode() {
        LEA => false,
        // The decoder can give these a size in memory even if they have only registers.
        SHL | SAL | SHR | ADD | SUB | AND | OR | XOR | CMP | MOV => {
            (0..instruction.operand_count()).any(|nth| instruction.operand(nth).is_memory())
        }
        _ => instruction.mem_size().is_some(),
    }
}

fn allocate_stub(space: &AddressSpace, site: usize, len: usize) -> Option<usize> {
    let end = match patch::is_in_executable(space, site) {
        true => space.place(Placement::Below(page_floor(site)), PAGE).ok()?.end,
        false => MAPPINGS_TOP + OTHERS_BYTES + SPAN_BYTES,
    };
    let stubs = (end.saturating_sub(SPAN_BYTES)..end).step_by(STUB_BYTES).rev();
    let mut fitting = stubs.filter(|stub| stub.wrapping_sub(site + JUMP_BYTES).to_le_bytes()[len - 1] == INT3);
    let at = |stub: usize| Placement::Exactly(page_floor(stub));
    let stub = fitting.find(|stub| stub.abs_diff(site) < patch::REACH && space.place(at(*stub), PAGE).is_ok())?;
    let end = space.map(Mapping::anonymous(at(stub), PAGE, patch::WRITABLE_CODE)).ok()? + PAGE;
    space.stub_rooms.borrow_mut().push(end..end);
    Some(stub)
}
