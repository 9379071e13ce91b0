//! Rewrites busy `syscall` sites to jump straight into the kernel, which saves a host signal on each call.
//!
//! Two shapes cover glibc, Go and Rust. In both, every address that could be a jump target or a
//! saved `rip` keeps its meaning, and the kernel still sees `rip` just past the `syscall`.
//!
//! | before | after |
//! |---|---|
//! | `mov eax, N; syscall` | `jmp stub; syscall` |
//! | `syscall; cmp rax, N` | `jmp +1; int3; jmp stub` |
//!
//! In the second, the stub holds the `cmp`, and a thread that is to go on at the `int3` is sent there.

use super::protection::{Access, allow_only};
use super::{
    AddressSpace, Mapping, Placement, page_floor,
    space::{MAPPINGS_TOP, in_view},
};
use crate::prelude::*;
use linux_raw_sys::general::{PROT_EXEC, PROT_READ, PROT_WRITE};
use lockstep_platform::{Registers, direct_entry_address};

/// A patch costs about as much as this many signals. It is prime, so that sites which trap in turn each reach it.
const TRAPS_BEFORE_PATCH: u8 = 13;
const STUB_BYTES: usize = 32;
/// Well inside the reach of a 32-bit jump.
pub(super) const REACH: usize = 1 << 30;
pub(super) const WRITABLE_CODE: u32 = PROT_READ | PROT_WRITE | PROT_EXEC;

const SYSCALL: [u8; 2] = [0x0f, 0x05];
const MOV_EAX: u8 = 0xb8;
pub const JMP: u8 = 0xe9;
const HOP_OVER_INT3: [u8; 3] = [0xeb, 0x01, 0xcc];
/// Where `enter_kernel` puts the entry's address, and how long it is.
const ENTRY_AT: usize = 9;
const ENTER_BYTES: usize = 20;

/// How often a space's sites have trapped, by a hash of their address. A collision only brings a patch forward.
/// A patch ends with its space, so traps in other spaces say nothing of its worth.
pub(super) struct TrapCounts([Cell<u8>; 251]);

impl Default for TrapCounts {
    fn default() -> Self {
        Self([const { Cell::new(0) }; _])
    }
}

impl TrapCounts {
    /// Counts a trap, and says whether its site is now to be patched.
    pub(super) fn is_due_after_one(&self, site: usize) -> bool {
        let count = &self.0[site % self.0.len()];
        count.set((count.get() + 1) % TRAPS_BEFORE_PATCH);
        count.get() == 0
    }
}

/// For each last byte of an address, whether some `int3` was put at such an address. It spares most returns a look at the code.
static MAY_BE_DISPLACED: Global<[Cell<bool>; 256]> = Global::new([const { Cell::new(false) }; 256]);

pub(super) fn note_displaced(address: usize) {
    MAY_BE_DISPLACED[address % 256].set(true);
}

/// Counts a call that came by signal, and patches its site if it is busy.
pub fn note_dispatched_call(registers: &Registers) {
    let site = (registers.rip as usize).wrapping_sub(2);
    let space = AddressSpace::current();
    if space.traps.is_due_after_one(site) {
        // A site that cannot be patched goes on working by signal.
        let _ = patch(&space, site, registers.rax);
    }
}

fn patch(space: &AddressSpace, site: usize, number: u64) -> Result<()> {
    let (before, after) = (site.saturating_sub(8), site + 2);
    let region = space.region_at(before).filter(|region| region.end >= after + 6).ok_or(Errno::EFAULT)?;
    // Generated code may be moved or rewritten by its owner.
    if !region.is_plain_code() {
        return Ok(());
    }
    let code: [u8; 16] = Ptr::new(before).read()?;
    let (is_loaded, is_compared) = (loads_number(&code[..8], number), code[10..12] == [0x48, 0x3d]);
    if !(is_loaded || is_compared) || !space.lay_wire(&region, page_floor(site)) {
        return Ok(());
    }
    let (start, replacement) = if is_loaded {
        let stub = allocate_stub(space, site, STUB_BYTES)?;
        Addr::new(stub).write_slice(&[&code[3..8], &enter_kernel(stub + 5, after)[..]].concat())?;
        (site - 5, jump(site - 5, stub))
    } else {
        let stub = allocate_stub(space, site, STUB_BYTES)?;
        let back = jump(stub + ENTER_BYTES + 6, after + 6);
        Addr::new(stub).write_slice(&[&enter_kernel(stub, after)[..], &code[10..], &back].concat())?;
        note_displaced(after);
        (site, [&HOP_OVER_INT3, &jump(site + 3, stub)[..]].concat())
    };
    if page_floor(start) != page_floor(site) && !space.lay_wire(&region, page_floor(start)) {
        return Ok(());
    }
    overwrite_code(start, &replacement, region.protection)?;
    space.note_patch(start, &replacement, &code[start - before..][..replacement.len()]);
    Ok(())
}

/// Puts back what a patch replaced. Its stub stays, since a thread may be there.
pub(super) fn withdraw(address: usize, patch: &[u8], original: &[u8], protection: u32) {
    if patch.starts_with(&HOP_OVER_INT3) {
        note_displaced(address + HOP_OVER_INT3.len());
    }
    overwrite_code(address, original, protection).expect("it was written before");
}

/// Changes code within one page, which is left with `protection`.
pub fn overwrite_code(address: usize, bytes: &[u8], protection: u32) -> Result<()> {
    let page = page_floor(address);
    if address + bytes.len() > page + PAGE {
        return Err(Errno::EFAULT);
    }
    let space = in_view().ok_or(Errno::EFAULT)?;
    space.unfold_views(&(page..page + PAGE));
    space.break_seals(&(page..page + PAGE));
    allow_only(page..page + PAGE, Access::Stores)?;
    Addr::new(address).write_slice(bytes)?;
    space.protect_on_host(&(page..page + PAGE), protection);
    Ok(())
}

/// Whether eight bytes end in `mov eax, number`, and not in a longer instruction with the same tail.
fn loads_number(code: &[u8], number: u64) -> bool {
    let takes_immediate = |opcode: u8| matches!(opcode, 0x69 | 0x81 | 0xc7 | 0xf7);
    let has_short_offset = |mod_rm: u8| mod_rm >> 6 == 1;
    let is_tail = matches!(code[2], 0x41 | 0x48 | 0x49)
        || (takes_immediate(code[1]) && has_short_offset(code[2]))
        || (takes_immediate(code[0]) && has_short_offset(code[1]));
    code[3] == MOV_EAX && code[4..] == number.to_le_bytes()[..4] && !is_tail
}

/// The operand of an instruction that ends at `end` and refers to `target`.
fn relative(end: usize, target: usize) -> [u8; 4] {
    (target.wrapping_sub(end) as u32).to_le_bytes()
}

pub(super) fn jump(at: usize, target: usize) -> Vec<u8> {
    [&[JMP], &relative(at + 5, target)[..]].concat()
}

/// `lea rcx, [return_to]; movabs r11, entry; jmp r11`. A system call may clobber both registers.
fn enter_kernel(at: usize, return_to: usize) -> Vec<u8> {
    let entry = direct_entry_address().to_le_bytes();
    [&[0x48, 0x8d, 0x0d], &relative(at + 7, return_to)[..], &[0x49, 0xbb], &entry, &[0x41, 0xff, 0xe3]].concat()
}

pub(super) fn allocate_stub(space: &AddressSpace, site: usize, bytes: usize) -> Result {
    let mut rooms = space.stub_rooms.borrow_mut();
    if let Some(room) = rooms.iter_mut().find(|room| room.len() >= bytes && room.start.abs_diff(site) < REACH) {
        room.start += bytes;
        return Ok(room.start - bytes);
    }
    // Never among the program's mappings: a gap there may be one that it has just made, and means to fill.
    let page = match is_in_executable(space, site) {
        true => space.place(Placement::Below(page_floor(site)), PAGE)?.start,
        false => MAPPINGS_TOP + rooms.len() * PAGE,
    };
    if page.abs_diff(site) >= REACH {
        return Err(Errno::ENOMEM);
    }
    space.map(Mapping::anonymous(Placement::Exactly(page), PAGE, WRITABLE_CODE))?;
    rooms.push(page + bytes..page + PAGE);
    Ok(page)
}

pub(super) fn is_in_executable(space: &AddressSpace, site: usize) -> bool {
    space.heap.borrow().start.checked_sub(site).is_some_and(|distance| distance < REACH)
}

pub fn is_in_stub(space: &AddressSpace, address: usize) -> bool {
    space.stub_rooms.borrow().iter().any(|room| room.end == page_floor(address) + PAGE)
}

/// If `address` is the `int3` of a patched site, where the instruction that stood there is now. If it is
/// the jump of a patch that has gone, the call that this stood for.
#[inline]
pub fn displaced_instruction(address: u64) -> Option<u64> {
    if !MAY_BE_DISPLACED[address as usize % 256].get() {
        return None;
    }
    let site = Ptr::<[u8; 8]>::new((address as usize).wrapping_sub(2));
    let [0xeb, 0x01, 0xcc, JMP, offset @ ..] = site.read().ok()? else {
        if let Some(reader) = AddressSpace::current().diverted_before(address as usize) {
            return Some(reader.moved_to as u64);
        }
        let call = address.wrapping_sub(HOP_OVER_INT3.len() as u64);
        let is_call = || Ptr::new(call as usize).read() == Ok(SYSCALL);
        return (AddressSpace::current().had_patch_at(call as usize) && is_call()).then_some(call);
    };
    let stub = (site.address + 8).wrapping_add_signed(i32::from_le_bytes(offset) as isize);
    let is_ours = Ptr::new(stub.wrapping_add(ENTRY_AT)).read() == Ok(direct_entry_address());
    is_ours.then_some((stub + ENTER_BYTES) as u64)
}
