//! Running a page of code from a copy, so that a replay can stop in it while the program still reads it as it was.
//!
//! The page loses its right to run, and each of its bytes gets a *slot*: what the instruction that starts there does, and a
//! jump to the slot of the next. Memory and registers come out as they would have, so return addresses are the page's own.
//!
//! Code that runs on over the page's edge traps there. If that keeps happening, the next shadow covers both pages.

use super::{
    Program,
    site::{JUMP_BYTES, Site, branch, code_at, decode, length, relocated},
};
use crate::{
    mm::{
        AddressSpace,
        patch::{JMP, overwrite_code},
    },
    prelude::*,
};
use core::{convert::identity, ops::Range};
use yaxpeax_x86::long_mode::{Opcode, Operand};

const SLOT_BYTES: usize = 64;
const LONGEST_INSTRUCTION_BYTES: usize = 15;
/// After the slots come the code for returns and other indirect jumps, and a page for what that saves.
const TAIL_BYTES: usize = 2 * PAGE;
/// The site's page, and one on each side.
const MOST_PAGES: usize = 3;
/// So many traps at an edge cost about as much as a new shadow.
const MOST_CROSSINGS: u32 = 100;
/// The room is sought at multiples of this from the page, well within the reach of its offsets from `rip`.
const STRIDE_BYTES: isize = 8 << 20;
const MOST_STRIDES: isize = 64;
const NOP: [u8; JUMP_BYTES] = [0x0f, 0x1f, 0x44, 0, 0];
const RET: u8 = 0xc3;
const POP_RAX: u8 = 0x58;
/// To an offset from `rip`, which follows.
const STORE_RAX: [u8; 3] = [0x48, 0x89, 0x05];

pub(super) struct Shadow {
    pub pages: Range<usize>,
    /// Pages that the program does not use.
    pub room: Range<usize>,
    /// An instruction that does nothing, and that is run just before each visit to the true site.
    pub site: Site,
    /// The bytes that the slots were made from.
    text: RefCell<Vec<u8>>,
    /// For each byte of the page, whether its slot can stand for it. Any other slot leads back to the page.
    is_moved: Vec<Cell<bool>>,
    /// How many traps there have been at an edge, and the page beyond the last.
    crossings: Cell<(u32, usize)>,
}

impl Shadow {
    /// Returns the code for its room too.
    pub fn new(space: &AddressSpace, site: usize, pages: Range<usize>) -> Option<(Self, Vec<u8>)> {
        let (page, bytes) = (pages.start, pages.len());
        let starts =
            (1..MOST_STRIDES).flat_map(|nth| [nth, -nth]).filter_map(|nth| page.checked_add_signed(nth * STRIDE_BYTES));
        let room =
            starts.map(|start| start..start + bytes * SLOT_BYTES + TAIL_BYTES).find(|room| space.can_lend(room))?;
        let text = Addr::new(page).read_vec(bytes).ok()?.into();
        let site = Site { address: room.start + (site - page) * SLOT_BYTES, code: NOP.to_vec() };
        let shadow =
            Self { pages, room, site, text, is_moved: vec![Cell::new(false); bytes], crossings: Cell::default() };
        let mut code = Vec::new();
        for offset in 0..bytes {
            code.extend(shadow.make_slot(offset)?);
        }
        shadow.add_dispatch(&mut code)?;
        Some((shadow, code))
    }

    fn make_slot(&self, offset: usize) -> Option<Vec<u8>> {
        let (address, slot) = (self.pages.start + offset, self.stand_in(self.pages.start + offset));
        let mut code = if slot == self.site.address { NOP.to_vec() } else { Vec::new() };
        let at = slot + code.len();
        let moved = self.moved(&self.text.borrow()[offset..], address, at);
        self.is_moved[offset].set(moved.is_some());
        code.extend(moved.or_else(|| branch(&[JMP], at, address))?);
        code.resize(SLOT_BYTES, 0);
        Some(code)
    }

    /// Makes anew the slots that a store to the page has outdated. It fails if the thread is half way through one.
    pub fn keep_up(&self, program: Program, protection: u32) -> bool {
        // The store may have rewritten itself, so the thread leaves its slot first.
        let mut rip = program.rip();
        if self.room.contains(&rip)
            && !(rip - self.room.start).is_multiple_of(SLOT_BYTES)
            && let [JMP, a, b, c, d, ..] = code_at(rip)[..]
        {
            rip = (rip + JUMP_BYTES).wrapping_add_signed(i32::from_le_bytes([a, b, c, d]) as isize);
            program.go_to(rip);
        }
        let Ok(now) = Addr::new(self.pages.start).read_vec(self.pages.len()) else { return false };
        let changed: Vec<_> = now.iter().zip(&*self.text.borrow()).map(|(new, old)| new != old).collect();
        let (Some(first), Some(last)) = (changed.iter().position(|it| *it), changed.iter().rposition(|it| *it)) else {
            return true;
        };
        self.text.borrow_mut().copy_from_slice(&now);
        (first.saturating_sub(LONGEST_INSTRUCTION_BYTES)..=last).all(|offset| {
            let slot = self.stand_in(self.pages.start + offset);
            self.make_slot(offset).is_some_and(|code| {
                Addr::new(slot).read_vec(SLOT_BYTES).as_ref() == Ok(&code)
                    || !(slot + 1..slot + SLOT_BYTES).contains(&rip) && overwrite_code(slot, &code, protection).is_ok()
            })
        })
    }

    /// Where a thread that has come to an address of the page goes on, unless it must run one instruction there.
    pub fn entry_for(&self, address: usize) -> Option<usize> {
        self.is_moved.get(address.checked_sub(self.pages.start)?)?.get().then(|| self.stand_in(address))
    }

    /// A thread has trapped on its way to this address.
    pub fn note_entry(&self, address: usize) {
        let beyond = if address <= self.pages.start {
            self.pages.start.wrapping_sub(PAGE)
        } else if address + LONGEST_INSTRUCTION_BYTES >= self.pages.end && self.entry_for(address).is_none() {
            self.pages.end
        } else {
            return;
        };
        self.crossings.update(|(count, _)| (count.saturating_add(1), beyond));
    }

    /// The pages that a new shadow had better cover, if a loop lies across an edge of this one.
    pub fn wider(&self, space: &AddressSpace) -> Option<Range<usize>> {
        let ((count, page), protection) = (self.crossings.get(), |at| space.region_at(at).map(|it| it.protection));
        (count >= MOST_CROSSINGS
            && self.pages.len() < MOST_PAGES * PAGE
            && protection(page) == protection(self.pages.start))
        .then(|| self.pages.start.min(page)..self.pages.end.max(page + PAGE))
    }

    fn stand_in(&self, address: usize) -> usize {
        if self.pages.contains(&address) {
            self.room.start + (address - self.pages.start) * SLOT_BYTES
        } else {
            address
        }
    }

    /// What does at `at` as the instruction that `code` starts with does at `address`, and then goes on.
    fn moved(&self, code: &[u8], address: usize, at: usize) -> Option<Vec<u8>> {
        let instruction = decode(code)?;
        let (bytes, end) = (&code[..length(&instruction)], address + length(&instruction));
        // push low; mov dword [rsp + 4], high
        let [low, high] = [end as u32, (end >> 32) as u32].map(u32::to_le_bytes);
        let push = [&[0x68][..], &low, &[0xc7, 0x44, 0x24, 4], &high].concat();
        let (save, dispatch) = (branch(&STORE_RAX, at, self.scratch()[0])?, self.room.end - TAIL_BYTES);
        let (moved, next) = match (instruction.opcode(), bytes) {
            (Opcode::RETURN, [RET] | [0xf3, RET]) => ([&save[..], &[POP_RAX]].concat(), dispatch),
            (opcode @ (Opcode::CALL | Opcode::JMP), _) if let Some(load) = load_of_target(bytes) => {
                let load = relocated(&decode(&load)?, &load, end, at + save.len(), identity)?;
                ([save, load, if opcode == Opcode::CALL { push } else { Vec::new() }].concat(), dispatch)
            }
            (Opcode::CALL, _) => {
                let Operand::ImmediateI32 { imm } = instruction.operand(0) else { return None };
                (push, end.wrapping_add_signed(imm as isize))
            }
            _ if end == self.pages.end => return None,
            _ => (relocated(&instruction, bytes, end, at, |target| self.stand_in(target))?, end),
        };
        Some([&moved[..], &branch(&[JMP], at + moved.len(), self.stand_in(next))?].concat())
    }

    /// Where `rax`, `rcx` and a jump's target are kept.
    fn scratch(&self) -> [usize; 3] {
        [0, 8, 16].map(|offset| self.room.end - PAGE + offset)
    }

    /// A jump to `rax` that goes to a slot in place of the page, which saves a trap. It restores `rax`, and changes no
    /// other register and no flag.
    fn add_dispatch(&self, code: &mut Vec<u8>) -> Option<()> {
        let [rax, rcx, target] = self.scratch();
        let constant = |value: usize| [&[0x48, 0xb9][..], &value.to_le_bytes()].concat();
        let (page_bytes, shift) = ((self.pages.len() as u32).to_le_bytes(), SLOT_BYTES.ilog2() as u8);
        let parts: [(&[u8], Option<usize>); 14] = [
            // mov [target], rax; mov [rcx], rcx; lahf; seto al
            (&STORE_RAX, Some(target)),
            (&[0x48, 0x89, 0x0d], Some(rcx)),
            (&[0x9f, 0x0f, 0x90, 0xc0], None),
            // movabs rcx, -page; add rcx, [target]
            (&constant(self.pages.start.wrapping_neg()), None),
            (&[0x48, 0x03, 0x0d], Some(target)),
            // cmp rcx, page_bytes; jae past the next four; shl rcx, shift
            (&[&[0x48, 0x81, 0xf9][..], &page_bytes, &[0x73, 28, 0x48, 0xc1, 0xe1, shift]].concat(), None),
            // mov [target], rcx; movabs rcx, slots; add [target], rcx
            (&[0x48, 0x89, 0x0d], Some(target)),
            (&constant(self.room.start), None),
            (&[0x48, 0x01, 0x0d], Some(target)),
            // add al, 127; sahf
            (&[0x04, 0x7f], None),
            (&[0x9e], None),
            // mov rax, [rax]; mov rcx, [rcx]; jmp [target]
            (&[0x48, 0x8b, 0x05], Some(rax)),
            (&[0x48, 0x8b, 0x0d], Some(rcx)),
            (&[0xff, 0x25], Some(target)),
        ];
        for (bytes, operand) in parts {
            let at = self.room.start + code.len();
            code.extend(operand.map_or(Some(bytes.to_vec()), |address| branch(bytes, at, address))?);
        }
        Some(())
    }
}

/// `mov rax` from the operand of an indirect call or jump.
fn load_of_target(bytes: &[u8]) -> Option<Vec<u8>> {
    match *bytes {
        // `notrack` and `bnd` are only hints.
        [0x3e | 0xf2, ref rest @ ..] => load_of_target(rest),
        [0xff, mode, ref rest @ ..] => Some([&[0x48, 0x8b, mode & 0xc7], rest].concat()),
        [rex @ 0x40..=0x4f, 0xff, mode, ref rest @ ..] => Some([&[0x48 | rex & 3, 0x8b, mode & 0xc7], rest].concat()),
        _ => None,
    }
}
