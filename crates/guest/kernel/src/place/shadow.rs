//! Running a page of code from a copy, so that a replay can stop in it while the program still reads it as it was.
//!
//! The page loses its right to run, and each of its bytes gets a *slot*: what the instruction that starts there does, and a
//! jump to the slot of the next. Memory and registers come out as they would have, so return addresses are the page's own.
//!
//! Each way back into the page from other code is a trap. If those keep coming, the thread is stepped for a while, and the
//! next shadow has slots for the other pages that it ran too. Those keep their right to run.

use super::{
    Program,
    comparator::{Comparator, Probe},
    site::{JUMP_BYTES, Site, branch, code_at, decode, length, relocated},
};
use crate::{
    mm::{
        AddressSpace, page_floor,
        patch::{JMP, overwrite_code},
    },
    prelude::*,
};
use core::{convert::identity, ops::Range};
use lockstep_platform::Trap;
use rangemap::RangeSet;
use yaxpeax_x86::long_mode::{Opcode, Operand};

const SLOT_BYTES: usize = 64;
const LONGEST_INSTRUCTION_BYTES: usize = 15;
/// After the slots come the code for returns and other indirect jumps, and a page for what that saves.
const TAIL_BYTES: usize = 2 * PAGE;
/// Each takes a few milliseconds to copy, at every place.
const MOST_PAGES: usize = 16;
/// So many traps cost about as much as so many steps, and as a new shadow. The steps come again whenever the traps have doubled.
const ENTRIES_BEFORE_STEPS: u32 = 1024;
const STEPS: u32 = 1000;
/// The room is sought at multiples of this from the page, well within the reach of its offsets from `rip`.
const STRIDE_BYTES: isize = 8 << 20;
const MOST_STRIDES: isize = 64;
const NOP: [u8; JUMP_BYTES] = [0x0f, 0x1f, 0x44, 0, 0];
const RET: u8 = 0xc3;
const POP_RAX: u8 = 0x58;
/// To an offset from `rip`, which follows.
const STORE_RAX: [u8; 3] = [0x48, 0x89, 0x05];

pub(super) struct Shadow {
    /// The site's.
    pub page: Range<usize>,
    /// An instruction that does nothing, and that is run just before each visit to the true site.
    pub site: Site,
    pub parts: Vec<Part>,
    /// The pages of those, and any others that the thread has been seen to run.
    wanted: RefCell<RangeSet<usize>>,
    pub entries: Cell<u32>,
    steps_left: Cell<u32>,
    is_outgrown: Cell<bool>,
}

impl Shadow {
    /// Returns the code for each part's room too.
    pub fn new(space: &AddressSpace, site: usize, pages: RangeSet<usize>) -> Option<(Self, Vec<Vec<u8>>)> {
        let own = pages.get(&site)?;
        let room = find_room(space, own, &RangeSet::new())?;
        let (page, address) = (page_floor(site), room.start + (site - own.start) * SLOT_BYTES);
        let site = Site { address, code: NOP.to_vec() };
        let mut taken =
            RangeSet::from([room.clone(), Comparator::new(space, &site, &[Probe::Register(0)], &[0; 16])?.room]);
        let mut layout = vec![(own.clone(), room)];
        for run in pages.iter().filter(|run| *run != own) {
            let room = find_room(space, run, &taken)?;
            taken.insert(room.clone());
            layout.push((run.clone(), room));
        }
        let layout = Layout::from(layout);
        let (parts, codes) = layout.iter().map(|it| Part::new(it.clone(), &layout, address)).collect::<Option<_>>()?;
        let (page, wanted) = (page..page + PAGE, pages.into());
        let (entries, steps_left, is_outgrown) = Default::default();
        Some((Self { page, site, parts, wanted, entries, steps_left, is_outgrown }, codes))
    }

    /// Runs a thread to its next trap. If the site's page `is_barred`, a load from there is one.
    pub fn run(&self, program: Program, space: &AddressSpace, is_barred: bool) -> Trap {
        while let Some(left) = self.steps_left.get().checked_sub(1) {
            self.steps_left.set(left);
            let rip = program.rip();
            let ends = [rip, rip + decode(&code_at(rip)).map_or(0, |it| length(&it) - 1)].map(page_floor);
            let is_own = program.is_in_own_code();
            let pages = ends.into_iter().filter(|page| is_own && space.can_fetch(*page));
            self.wanted.borrow_mut().extend(pages.map(|page| page..page + PAGE));
            match program.step() {
                Ok(true) => {}
                Ok(false) => break,
                Err(trap) => return trap,
            }
        }
        if is_barred { space.barring(&self.page, program.run) } else { (program.run)() }
    }

    /// A thread has trapped on its way into the page. Gives where it goes on, unless it must run one instruction there.
    pub fn enter(&self, address: usize) -> Option<usize> {
        let bytes: usize = self.parts.iter().map(|part| part.pages.len()).sum();
        let is_wider = (bytes + 1..=MOST_PAGES * PAGE).contains(&self.wanted.borrow().iter().map(Range::len).sum());
        self.is_outgrown.set(is_wider && self.steps_left.get() == 0);
        self.entries.update(|count| count.saturating_add(1));
        if self.entries.get() >= ENTRIES_BEFORE_STEPS && self.entries.get().is_power_of_two() {
            self.steps_left.set(STEPS);
        }
        let part = self.parts.iter().find(|part| part.pages.contains(&address))?;
        part.is_moved[address - part.pages.start].get().then(|| part.stand_in(address))
    }

    /// The pages that a new shadow had better cover, as of the last entry.
    pub fn wider(&self) -> Option<RangeSet<usize>> {
        self.is_outgrown.get().then(|| self.wanted.borrow().clone())
    }
}

/// Pages that the program does not use, for the slots of these.
fn find_room(space: &AddressSpace, pages: &Range<usize>, taken: &RangeSet<usize>) -> Option<Range<usize>> {
    let strides = (1..MOST_STRIDES).flat_map(|nth| [nth, -nth]);
    let starts = strides.filter_map(|nth| pages.start.checked_add_signed(nth * STRIDE_BYTES));
    let mut rooms = starts.map(|start| start..start + pages.len() * SLOT_BYTES + TAIL_BYTES);
    rooms.find(|room| space.can_lend(room) && !taken.overlaps(room))
}

/// Each part's pages and its room.
type Layout = Rc<[(Range<usize>, Range<usize>)]>;

/// The slots for one run of pages.
pub(super) struct Part {
    pub pages: Range<usize>,
    pub room: Range<usize>,
    layout: Layout,
    site_slot: usize,
    /// The bytes that the slots were made from.
    text: RefCell<Vec<u8>>,
    /// For each of those, whether its slot can stand for it. Any other slot leads back to the page.
    is_moved: Vec<Cell<bool>>,
}

impl Part {
    fn new((pages, room): (Range<usize>, Range<usize>), layout: &Layout, site_slot: usize) -> Option<(Self, Vec<u8>)> {
        let (text, is_moved) =
            (Addr::new(pages.start).read_vec(pages.len()).ok()?, vec![Cell::new(false); pages.len()]);
        let part = Self { pages, room, layout: layout.clone(), site_slot, text: text.into(), is_moved };
        let mut code = Vec::new();
        for offset in 0..part.pages.len() {
            code.extend(part.make_slot(offset)?);
        }
        part.add_dispatch(&mut code)?;
        Some((part, code))
    }

    fn make_slot(&self, offset: usize) -> Option<Vec<u8>> {
        let (address, slot) = (self.pages.start + offset, self.stand_in(self.pages.start + offset));
        let mut code = if slot == self.site_slot { NOP.to_vec() } else { Vec::new() };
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

    fn stand_in(&self, address: usize) -> usize {
        let part = self.layout.iter().find(|(pages, _)| pages.contains(&address));
        part.map_or(address, |(pages, room)| room.start + (address - pages.start) * SLOT_BYTES)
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
            _ => (relocated(&instruction, bytes, end, at, |target| self.stand_in(target))?, end),
        };
        Some([&moved[..], &branch(&[JMP], at + moved.len(), self.stand_in(next))?].concat())
    }

    /// Where `rax`, `rcx` and a jump's target are kept.
    fn scratch(&self) -> [usize; 3] {
        [0, 8, 16].map(|offset| self.room.end - PAGE + offset)
    }

    /// A jump to `rax` that goes to a slot in place of any page that has them, which saves a trap. It restores `rax`, and changes no
    /// other register and no flag.
    fn add_dispatch(&self, code: &mut Vec<u8>) -> Option<()> {
        let [rax, rcx, target] = self.scratch();
        let constant = |value: usize| [&[0x48, 0xb9][..], &value.to_le_bytes()].concat();
        let mut add = |parts: &[(&[u8], Option<usize>)]| {
            parts.iter().try_for_each(|&(bytes, operand)| {
                let at = self.room.start + code.len();
                operand.map_or(Some(bytes.to_vec()), |address| branch(bytes, at, address)).map(|it| code.extend(it))
            })
        };
        // mov [target], rax; mov [rcx], rcx; lahf; seto al
        add(&[(&STORE_RAX, Some(target)), (&[0x48, 0x89, 0x0d], Some(rcx)), (&[0x9f, 0x0f, 0x90, 0xc0], None)])?;
        for (pages, room) in self.layout.iter() {
            let (page_bytes, shift) = ((pages.len() as u32).to_le_bytes(), SLOT_BYTES.ilog2() as u8);
            add(&[
                // movabs rcx, -page; add rcx, [target]
                (&constant(pages.start.wrapping_neg()), None),
                (&[0x48, 0x03, 0x0d], Some(target)),
                // cmp rcx, page_bytes; jae past the next four; shl rcx, shift
                (&[&[0x48, 0x81, 0xf9][..], &page_bytes, &[0x73, 28, 0x48, 0xc1, 0xe1, shift]].concat(), None),
                // mov [target], rcx; movabs rcx, slots; add [target], rcx
                (&[0x48, 0x89, 0x0d], Some(target)),
                (&constant(room.start), None),
                (&[0x48, 0x01, 0x0d], Some(target)),
            ])?;
        }
        add(&[
            // add al, 127; sahf
            (&[0x04, 0x7f, 0x9e], None),
            // mov rax, [rax]; mov rcx, [rcx]; jmp [target]
            (&[0x48, 0x8b, 0x05], Some(rax)),
            (&[0x48, 0x8b, 0x0d], Some(rcx)),
            (&[0xff, 0x25], Some(target)),
        ])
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
