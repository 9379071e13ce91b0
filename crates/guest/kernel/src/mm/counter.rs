//! Counters in loops that make no calls, so that such a loop can be stopped at a place that a replay finds again.
//!
//! One instruction of the loop becomes a jump to a stub, which counts the thread's rounds, runs the instruction and
//! jumps back. Every so many rounds it traps. An instruction too short for a jump becomes a breakpoint and traps each
//! time, which only a loop that does nothing but wait can afford.

use super::{
    AddressSpace, Backing, Region,
    patch::{allocate_stub, jump, overwrite_code, relative},
};
use crate::prelude::*;
use linux_raw_sys::general::{PROT_EXEC, PROT_WRITE, SIGTRAP};
use lockstep_platform::{Registers, TRAP_FLAG, Trap};
use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::long_mode::{InstDecoder, Instruction, Opcode, Operand, RegSpec};

const ROUNDS: u64 = 20_000;
/// The least that those rounds take on any CPU, and what a round of waiting costs.
const TRAP_COST_NS: u64 = 5_000;
const TRACED_INSTRUCTIONS: usize = 4000;
const JUMP_BYTES: usize = 5;
const INT3: u8 = 0xcc;
/// The CPU's exception for a single step.
const DEBUG_TRAP: u64 = 1;

/// The running thread's rounds before its next trap, and its `rax` while a stub has that register.
pub type Count = [u64; 2];
pub const FIRST_COUNT: Count = [ROUNDS, 0];
pub static COUNT: Global<Cell<Count>> = Global::new(Cell::new(FIRST_COUNT));

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CounterSite {
    offset: u64,
    code: [u8; 32],
}

/// A counter in one address space.
#[derive(Clone, Copy)]
pub(super) struct Planted {
    pub site: usize,
    /// Where the site's instruction is now.
    moved_to: usize,
    breakpoint: usize,
}

static ANY_PLANTED: Global<Cell<bool>> = Global::new(Cell::new(false));
/// Those that this run has found, beside the ones that it booted with.
static LEARNED: Global<RefCell<Vec<CounterSite>>> = Global::new(RefCell::new(Vec::new()));

fn find(wanted: impl Fn(&Planted) -> bool) -> Option<Planted> {
    ANY_PLANTED.get().then(|| AddressSpace::current().counters.borrow().iter().copied().find(wanted))?
}

/// Lets a thread that is about to run a breakpoint's site run the instruction itself.
#[inline]
pub fn pass_breakpoint(registers: &mut Registers) {
    if let Some(planted) = find(|it| it.site == it.breakpoint && it.site as u64 == registers.rip) {
        registers.rip = planted.moved_to as u64;
    }
}

/// Puts a thread that trapped in a stub back at its site, where its runtime knows the code.
/// If the trap was the counter's, returns its cost.
pub fn leave_stub(registers: &mut Registers, is_breakpoint: bool) -> Option<u64> {
    let rip = registers.rip as usize;
    let planted = find(|it| if is_breakpoint { it.breakpoint + 1 == rip } else { it.moved_to == rip })?;
    registers.rip = planted.site as u64;
    is_breakpoint.then(|| COUNT.set(FIRST_COUNT)).map(|()| TRAP_COST_NS)
}

fn is_file_code(region: &Region) -> bool {
    region.file.is_some() && !region.shared && region.protection & (PROT_EXEC | PROT_WRITE) == PROT_EXEC
}

/// Puts the known counters in code that has just been mapped.
pub(super) fn plant_known(space: &AddressSpace, region: &Region) {
    if is_file_code(region) {
        for site in &*LEARNED.borrow() {
            plant(space, region, site);
        }
    }
}

/// It has the file's own code, since what is mapped may have patches nearby that a later boot does not have yet.
fn site_at(region: &Region, at: usize) -> Option<CounterSite> {
    let (Backing::File(extent), mut code) = (&region.backing, [0; _]) else { return None };
    extent.read(region.offset_of(at), &mut Writer::kernel(&mut code)).ok()?;
    Some(CounterSite { offset: region.offset_of(at), code })
}

fn plant(space: &AddressSpace, region: &Region, site: &CounterSite) -> Option<()> {
    let within = usize::try_from(site.offset.checked_sub(region.offset)?).ok().filter(|it| *it < region.bytes())?;
    let at = region.start + within;
    (site_at(region, at)? == *site).then_some(())?;
    let instruction = decode(&site.code).filter(is_movable)?;
    let len = length(&instruction);
    // Another patch may have taken the place.
    (Addr::new(at).read_vec(len).ok()? == site.code[..len]).then_some(())?;
    let counts = len >= JUMP_BYTES;
    let (rounds, saved) = (COUNT.as_ptr() as usize, COUNT.as_ptr() as usize + size_of::<u64>());
    let [store, load] = [0xa3, 0xa1].map(|opcode| move |at: usize| [&[0x48, opcode][..], &at.to_le_bytes()].concat());
    // It changes no flag and uses no stack. The count goes through rax to rcx, for `jrcxz`.
    let (decrement, exchange) = ([0x48, 0x8d, 0x40, 0xff], [0x48, 0x91]);
    let restore = [&exchange[..], &load(saved)].concat();
    let over_the_rest = [0xe3, (restore.len() + len + JUMP_BYTES) as u8];
    let count = [&store(saved)[..], &load(rounds), &decrement, &store(rounds), &exchange, &over_the_rest, &restore];
    let mut code = if counts { count.concat() } else { Vec::new() };

    let stub = allocate_stub(space, at, code.len() + len.max(JUMP_BYTES) + JUMP_BYTES + restore.len() + 1).ok()?;
    let moved_to = stub + code.len();
    code.extend(moved(&instruction, &site.code[..len], at, moved_to)?);
    code.extend(jump(stub + code.len(), at + len));
    code.extend([&restore[..], &[INT3]].concat());
    Addr::new(stub).write_slice(&code).ok()?;
    overwrite_code(at, &if counts { jump(at, stub) } else { vec![INT3] }, region.protection).ok()?;
    let breakpoint = if counts { stub + code.len() - 1 } else { at };
    space.counters.borrow_mut().retain(|old| old.site != at);
    space.counters.borrow_mut().push(Planted { site: at, moved_to, breakpoint });
    ANY_PLANTED.set(true);
    Some(())
}

fn decode(code: &[u8]) -> Option<Instruction> {
    InstDecoder::default().decode_slice(code).ok()
}

fn length(instruction: &Instruction) -> usize {
    instruction.len().to_const() as usize
}

fn operands(instruction: &Instruction) -> impl Iterator<Item = Operand> {
    (0..instruction.operand_count()).map(|nth| instruction.operand(nth))
}

/// Whether it does the same anywhere, once an offset from `rip` is mended.
fn is_movable(instruction: &Instruction) -> bool {
    use Opcode::*;
    let opcode = instruction.opcode();
    let branches = opcode.is_jcc() || matches!(opcode, JMP | CALL | RETURN | JRCXZ | LOOP | LOOPZ | LOOPNZ | XBEGIN);
    !branches && !matches!(opcode, SYSCALL | INT | CPUID | RDTSC | RDTSCP) && !instruction.prefixes.rep_any()
        || opcode == NOP
        || jump_offset(instruction).is_some()
}

/// Where a direct `jmp` leads, from its own end. An empty loop has no other instruction.
fn jump_offset(instruction: &Instruction) -> Option<isize> {
    match (instruction.opcode(), operands(instruction).next()?) {
        (Opcode::JMP, Operand::ImmediateI8 { imm }) => Some(imm.into()),
        (Opcode::JMP, Operand::ImmediateI32 { imm }) => Some(imm as isize),
        _ => None,
    }
}

/// The bytes of an instruction at `from`, for the address `to`.
fn moved(instruction: &Instruction, bytes: &[u8], from: usize, to: usize) -> Option<Vec<u8>> {
    if let Some(offset) = jump_offset(instruction) {
        return Some(jump(to, (from + bytes.len()).wrapping_add_signed(offset)));
    }
    let mut bytes = bytes.to_vec();
    let offset = operands(instruction).find_map(|operand| match operand {
        Operand::Disp { base: RegSpec::RIP, disp } => Some(disp),
        _ => None,
    });
    if let Some(offset) = offset {
        let target = from.wrapping_add_signed(offset as isize);
        i32::try_from(target.wrapping_sub(to) as isize).ok()?;
        let place = bytes.windows(4).position(|field| field == offset.to_le_bytes())?;
        bytes[place..][..4].copy_from_slice(&relative(to, target));
    }
    Some(bytes)
}

/// What came of looking for a place for a counter.
pub enum Search {
    /// The loop ended by itself meanwhile.
    Ended(Trap),
    Planted,
    /// Its code is generated, or has no fit place.
    Failed,
}

/// Steps through a loop that had to be preempted, and gives it a counter from now on. `step` runs the thread's code.
pub fn learn_site(thread: &Thread, step: &dyn Fn() -> Trap) -> Search {
    // For each instruction, how often it ran, and its registers unless they changed from one round to the next.
    let mut seen: BTreeMap<usize, (usize, Option<Registers>)> = BTreeMap::new();
    let was_stepping = thread.context.borrow_mut().registers().rflags & TRAP_FLAG;
    for _ in 0..TRACED_INSTRUCTIONS {
        let before = *thread.context.borrow_mut().registers();
        let (times, registers) = seen.entry(before.rip as usize).or_insert((0, Some(before)));
        *times += 1;
        registers.take_if(|first| first.as_bytes() != before.as_bytes());
        thread.context.borrow_mut().registers().rflags |= TRAP_FLAG;
        let trap = step();
        let mut context = thread.context.borrow_mut();
        context.registers().rflags &= !TRAP_FLAG | was_stepping;
        match trap {
            Trap::Tick => {}
            Trap::Fault(fault) if (fault.signal, fault.trap_number) == (SIGTRAP, DEBUG_TRAP) && was_stepping == 0 => {}
            trap => {
                if !matches!(trap, Trap::Fault(_)) {
                    context.registers().r11 &= !TRAP_FLAG | was_stepping;
                }
                return Search::Ended(trap);
            }
        }
    }
    let space = AddressSpace::current();
    let only_waits = seen.values().all(|(times, registers)| *times == 1 || registers.is_some());
    let candidate = |(&at, &(times, _)): (&usize, &(usize, _))| {
        let region = space.region_at(at).filter(is_file_code)?;
        let site = site_at(&region, at)?;
        let is_long = length(&decode(&site.code).filter(is_movable)?) >= JUMP_BYTES;
        // The outermost loop's counter costs least.
        (is_long || only_waits).then_some(((!is_long, times < 3, times), site, region))
    };
    let mut candidates: Vec<_> = seen.iter().filter_map(candidate).collect();
    candidates.sort_by_key(|(rank, ..)| *rank);
    // Where the trace began gives some instructions one round more, and must not decide among them.
    let (is_short, is_rare, times) = candidates.first().map(|(rank, ..)| *rank).unwrap_or_default();
    let tied = candidates.partition_point(|(rank, ..)| *rank <= (is_short, is_rare, times + 1));
    candidates[..tied].sort_by_key(|(_, site, _)| *site);
    let Some((_, site, _)) = candidates.into_iter().find(|(_, site, region)| plant(&space, region, site).is_some())
    else {
        return Search::Failed;
    };
    LEARNED.borrow_mut().push(site);
    Search::Planted
}
