//! Keeps [telltales](lockstep_elf::telltale) from showing the host to a run that is called replayable.
//!
//! Each is *marked* as its file is mapped: its opcode becomes one that is invalid. When a thread first comes to a mark,
//! an instruction that saves the x87 state moves to a stub, which then clears the addresses in what was saved. Any
//! other is put back, and the run cannot be replayed. A mark in code that may check its own bytes lies behind a [wire](super::wires).

use super::{AddressSpace, Backing, Extent, Region, page_floor, patch, space::in_view};
use crate::{
    machine,
    place::{JUMP_BYTES, Site, code_at, decode},
    prelude::*,
    sched,
};
use linux_raw_sys::general::{PROT_EXEC, PROT_READ, PROT_WRITE, SIGILL};
use lockstep_device::FileId;
use lockstep_elf::telltale::{self, Findings, Kind};
use lockstep_platform::Fault;

/// Each opcode and its mark. A mark says what it stands for, since a program may move its own code.
const MARKS: [(u8, u8); 3] = [(0xd9, 0x27), (0xdd, 0x2f), (0x0f, 0x3f)];
/// The `trap_number` of a fault at a mark. No CPU has it.
const AT_MARK: u64 = 256;
/// Two stores of eight bytes cover the addresses in a saved x87 environment.
const ADDRESSES_AT: [i32; 2] = [12, 18];
const STUB_BYTES: usize = 64;

/// What other members and earlier runs have found.
static KNOWN: Global<RefCell<BTreeMap<FileId, Findings>>> = Global::new(RefCell::new(BTreeMap::new()));

pub fn learn_telltales(files: Vec<(FileId, Findings)>) {
    KNOWN.borrow_mut().extend(files);
}

/// They go by inodes, which another host gives to other files.
pub(super) fn forget_known() {
    KNOWN.take();
}

impl Extent {
    fn read_exactly(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        let mut bytes = (offset.checked_add(len as u64)? <= self.size()).then(|| vec![0; len])?;
        (self.read(offset, &mut Writer::kernel(&mut bytes)) == Ok(len)).then_some(bytes)
    }

    fn findings(&self) -> Rc<Findings> {
        let find = || {
            let known = self.pristine().and_then(|base| KNOWN.borrow().get(&base.identity.get()).cloned());
            known.unwrap_or_else(|| {
                let found = sched::off_the_clock(|| telltale::find(|offset, len| self.read_exactly(offset, len)));
                self.pristine().into_iter().for_each(|base| machine::scanned(base, found.clone()));
                found
            })
        };
        self.findings.borrow_mut().get_or_insert_with(|| find().into()).clone()
    }
}

/// Maps a region with `present`, which takes the protection to give, and marks the telltales in it.
pub(super) fn present_marked(extent: &Extent, region: &Region, present: impl Fn(u32) -> Result<()>) -> Result<()> {
    let is_code = !region.shared && region.protection & PROT_EXEC != 0;
    let all = if is_code { extent.findings() } else { Rc::default() };
    let mut own = all.telltales.iter().filter(|(offset, _)| region.offsets().contains(offset)).peekable();
    if own.peek().is_none() {
        return present(region.protection);
    }
    present(region.protection | PROT_READ | PROT_WRITE)?;
    let space = in_view().expect("it is being mapped");
    for (address, room) in own.map(|(offset, room)| (region.address_of(*offset), *room)) {
        // It is read from the file, since a page that is read and then written takes two faults.
        let code = extent.read_exactly(region.offset_of(address), 4).unwrap_or_default();
        let Some((at, opcode)) = opcode_of(&code).filter(|(at, _)| address + at < region.end) else { continue };
        if let Some((_, mark)) = MARKS.iter().find(|it| it.0 == opcode)
            && (room != telltale::MAY_BE_CHECKED || space.hide_mark(region, address + at, *mark, opcode))
        {
            Addr::new(address + at).write(mark)?;
        }
    }
    space.protect_as_mapped(&region.backed(), region.protection)
}

/// Whether a patch is the mark of a telltale.
pub(super) fn is_mark(new: &[u8], old: &[u8]) -> bool {
    matches!((old, new), (&[opcode], &[mark]) if MARKS.contains(&(opcode, mark)))
}

/// The first byte that is no prefix, with its offset.
fn opcode_of(code: &[u8]) -> Option<(usize, u8)> {
    code.iter().copied().enumerate().find(|(_, byte)| !matches!(byte, 0x40..=0x4f | 0x64..=0x67 | 0xf3))
}

/// If a mark is at this address: what it stands for, and the code from there on without it.
fn unmarked(address: usize) -> Option<(Kind, Vec<u8>)> {
    let mut code = code_at(address);
    let (at, mark) = opcode_of(&code)?;
    code[at] = MARKS.iter().find(|it| it.1 == mark)?.0;
    Some((telltale::kind_of(&decode(&code)?)?, code))
}

/// Tells a fault at a mark from any other. That must be done at once, since another thread may remove the mark.
pub fn note_mark(fault: &Fault, rip: u64) -> Option<Fault> {
    (fault.signal == SIGILL && unmarked(rip as usize).is_some()).then_some(Fault { trap_number: AT_MARK, ..*fault })
}

/// Lets a thread go on from a mark, if that is what has ended its burst.
pub fn pass_mark(thread: &Thread, fault: &Fault) -> bool {
    if fault.trap_number != AT_MARK {
        return false;
    }
    let (space, address) = (AddressSpace::current(), thread.context.borrow_mut().registers().rip as usize);
    let Some(((kind, code), region)) = unmarked(address).zip(space.region_at(address)) else { return true };
    let diverted = (kind == Kind::SavesX87).then(|| divert(&space, &region, address, &code)).flatten();
    let patch = diverted.unwrap_or_else(|| {
        let name = String::from_utf8_lossy(&thread.name()).into_owned();
        machine::not_replayable(&match kind {
            Kind::SavesX87 => format!("{name} saved the x87 state in code that has no place for a patch"),
            Kind::ReadsHost(instruction) => format!("{name} ran `{instruction}`, whose result comes from the host"),
        });
        code[..=opcode_of(&code).map_or(0, |(at, _)| at)].to_vec()
    });
    (address..).zip(patch).all(|(at, byte)| {
        space.unguard(&(page_floor(at)..page_floor(at) + PAGE));
        space.region_at(at).is_some_and(|region| patch::overwrite_code(at, &[byte], region.protection).is_ok())
    })
}

/// Makes a stub, and gives the jump to it. No thread has passed the mark, so none stands in what that jump covers.
fn divert(space: &AddressSpace, region: &Region, address: usize, code: &[u8]) -> Option<Vec<u8>> {
    let Backing::File(extent) = &region.backing else { return None };
    let &(_, room) = extent.findings().telltales.iter().find(|(offset, _)| *offset == region.offset_of(address))?;
    let site = Site { address, code: code[..code.len().min(room.into())].to_vec() };
    let stores = ADDRESSES_AT.map(|offset| store_of_zero(code, offset)).into_iter().collect::<Option<Vec<_>>>()?;
    let stub = (site.code.len() >= JUMP_BYTES).then(|| patch::allocate_stub(space, address, STUB_BYTES))?.ok()?;
    let moved = site.moved_with(stub, &stores).filter(|moved| moved.code.len() <= STUB_BYTES)?;
    Addr::new(stub).write_slice(&moved.code).ok()?;
    Some(patch::jump(address, stub))
}

/// `mov qword [operand + offset], 0`, for the operand in memory of the x87 instruction that `code` starts with.
fn store_of_zero(code: &[u8], offset: i32) -> Option<Vec<u8>> {
    let (at, _) = opcode_of(code)?;
    let (prefixes, rex) = match &code[..at] {
        // That form saves a shorter environment.
        all if all.contains(&0x66) => return None,
        [others @ .., rex @ 0x40..=0x4f] => (others, *rex),
        all => (all, 0),
    };
    let mod_rm = *code.get(at + 1)?;
    let (index, rest) = code[at + 2..].split_at_checked(usize::from(mod_rm & 7 == 4))?;
    let has_no_base = mod_rm >> 6 == 0 && index.first().unwrap_or(&mod_rm) & 7 == 5;
    let distance = match mod_rm >> 6 {
        0 if !has_no_base => 0,
        1 => rest.first()?.cast_signed().into(),
        _ => i32::from_le_bytes(*rest.first_chunk()?),
    };
    let head = [rex & 0b11 | 0x48, 0xc7, mod_rm & 7 | if has_no_base { 0 } else { 0x80 }];
    Some([prefixes, &head, index, &distance.checked_add(offset)?.to_le_bytes(), &[0; 4]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand_chacha::rand_core::{RngCore, SeedableRng};
    use yaxpeax_x86::long_mode::Opcode;

    #[test]
    fn a_store_has_the_operand_of_any_instruction_that_saves() {
        let mut dice = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5000 {
            let [mode, rex, index, prefix] = dice.next_u32().to_le_bytes();
            let prefixes =
                [&[][..], &[0x40 | rex & 15], &[0x64, 0x40 | rex & 15], &[0x67]][usize::from(prefix % 4)].to_vec();
            let head = [0xd9, (mode % 3) << 6 | 0x30 | mode >> 5, index];
            let code = [&prefixes[..], &head, &(dice.next_u32() | 0x0101).to_le_bytes()].concat();
            let [saving, store] = [code.clone(), store_of_zero(&code, 0).unwrap()].map(|code| decode(&code).unwrap());
            let operand = |it: &yaxpeax_x86::long_mode::Instruction| format!("{:?}", it.operand(0));
            assert_eq!((store.opcode(), store.mem_size().unwrap().bytes_size()), (Opcode::MOV, Some(8)));
            assert_eq!((operand(&store), store.prefixes.fs()), (operand(&saving), saving.prefixes.fs()), "{code:x?}");
        }
    }
}
