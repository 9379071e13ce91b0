//! Counts the visits to a few `call` instructions of a large program, so that a [place](crate::place::Counted) can be a number.
//!
//! Such a call goes through a stub, which keeps every register and flag. No thread is ever seen inside one.

use super::{AddressSpace, page_floor, patch};
use crate::prelude::*;
use alloc::collections::BTreeSet;
use linux_raw_sys::general::{PROT_EXEC, PROT_READ};
use lockstep_platform::Registers;

pub const CALL_BYTES: usize = 5;
const CALL: u8 = 0xe8;
/// Each takes a page of its own, and two more of the host's mappings.
const MOST_SITES: usize = 256;
/// Less code than this is left as it is, since a function that reads only itself would meet no wire.
const LEAST_CODE_BYTES: usize = 2 << 20;

/// Offsets in a stub: where `rax` has been saved, where the count has been stored, where it is in `rcx`, and the `int3`.
const SAVED_AT: usize = 10;
const STORED_AT: usize = 34;
const SWAPPED_AT: core::ops::Range<usize> = 36..40;
const INT3_AT: usize = 55;
/// A thread that has run the `int3` is still inside.
const STUB_BYTES: usize = 64;

/// A stub traps when this comes to zero.
pub static COUNT: Global<Cell<u64>> = Global::new(Cell::new(0));
static SAVED_RAX: Global<Cell<u64>> = Global::new(Cell::new(0));

#[derive(Clone, Default)]
pub(super) struct CountedCalls {
    /// Each stub's target.
    targets: BTreeMap<usize, usize>,
    /// Those that are counted, or have been.
    sites: BTreeSet<usize>,
}

impl AddressSpace {
    /// Where the direct call at `site` leads, if it can be patched.
    fn target_of_call(&self, site: usize) -> Option<usize> {
        self.region_at(site).filter(|region| region.is_plain_code() && site % PAGE + CALL_BYTES <= PAGE)?;
        let [CALL, offset @ ..] = Ptr::<[u8; CALL_BYTES]>::new(site).read().ok()? else { return None };
        Some((site + CALL_BYTES).wrapping_add_signed(i32::from_le_bytes(offset) as isize))
    }

    /// Whether the bytes at `site` are those of a call within a large mapping, which has never been counted.
    pub fn could_count(&self, site: usize) -> bool {
        let sites = &self.counted_calls.borrow().sites;
        let region = self.region_at(site).filter(|it| it.bytes() >= LEAST_CODE_BYTES);
        let is_near = |target| region.is_some_and(|it| (it.start..it.end).contains(&target));
        sites.len() < MOST_SITES && !sites.contains(&site) && self.target_of_call(site).is_some_and(is_near)
    }

    /// Does nothing if it cannot.
    pub fn start_counting(&self, site: usize) -> Option<()> {
        let (region, target) =
            self.region_at(site).zip(self.target_of_call(site)).filter(|_| self.could_count(site))?;
        self.counted_calls.borrow_mut().sites.insert(site);
        self.lay_wire(&region, page_floor(site)).then_some(())?;
        let stub = patch::allocate_stub(self, site, STUB_BYTES).ok()?;
        i32::try_from(target.abs_diff(stub) + STUB_BYTES).ok()?;
        Addr::new(stub).write_slice(&counting_code(stub, target)).ok()?;
        self.counted_calls.borrow_mut().targets.insert(stub, target);
        patch::overwrite_code(site, &call(site, stub), region.protection).ok()?;
        self.note_patch(site, &call(site, stub), &call(site, target));
        Some(())
    }

    pub fn stop_counting(&self, site: usize) -> Option<()> {
        let target = *self.counted_calls.borrow().targets.get(&self.target_of_call(site)?)?;
        patch::overwrite_code(site, &call(site, target), PROT_READ | PROT_EXEC).ok()
    }

    /// If a trap has found a thread in a stub, does the rest of that. Says whether it had.
    pub fn leave_counting_stub(&self, registers: &mut Registers) -> bool {
        let (calls, rip) = (self.counted_calls.borrow(), registers.rip as usize);
        let Some((stub, &target)) = calls.targets.range(rip.saturating_sub(STUB_BYTES - 1)..=rip).next_back() else {
            return false;
        };
        let offset = rip - stub;
        if SWAPPED_AT.contains(&offset) || offset >= INT3_AT {
            registers.rcx = registers.rax;
        }
        if offset >= SAVED_AT {
            registers.rax = SAVED_RAX.get();
        }
        COUNT.update(|count| count.wrapping_add((offset < STORED_AT).into()));
        registers.rip = target as u64;
        true
    }
}

fn call(at: usize, target: usize) -> Vec<u8> {
    [&[CALL], &patch::jump(at, target)[1..]].concat()
}

fn counting_code(stub: usize, target: usize) -> Vec<u8> {
    const ADD_ONE: &[u8] = &[0x48, 0x8d, 0x40, 1]; // lea rax, [rax + 1]
    const SWAP: &[u8] = &[0x48, 0x91]; // xchg rax, rcx
    const TRAP_AT_ZERO: &[u8] = &[0xe3, 17]; // jrcxz to the int3
    // movabs, from memory to rax or back
    let moving =
        |opcode: u8, word: &Cell<u64>| [&[0x48, opcode], word.as_ptr().expose_provenance().as_bytes()].concat();
    let (load, store) = (|word| moving(0xa1, word), |word| moving(0xa3, word));
    let counting = [&store(&SAVED_RAX), &load(&COUNT), ADD_ONE, &store(&COUNT), SWAP, TRAP_AT_ZERO, SWAP].concat();
    [counting, load(&SAVED_RAX), patch::jump(stub + INT3_AT - CALL_BYTES, target), vec![0xcc]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::place::decode;
    use yaxpeax_x86::long_mode::Opcode::*;

    #[test]
    fn the_offsets_are_those_of_the_code() {
        let code = counting_code(PAGE, 2 * PAGE);
        let offsets = [SAVED_AT, STORED_AT, SWAPPED_AT.start, SWAPPED_AT.end, INT3_AT - CALL_BYTES, INT3_AT];
        assert_eq!(offsets.map(|at| decode(&code[at..]).unwrap().opcode()), [MOV, XCHG, JRCXZ, MOV, JMP, INT]);
        assert_eq!(SWAPPED_AT.start + 2 + usize::from(code[SWAPPED_AT.start + 1]), INT3_AT);
    }
}
