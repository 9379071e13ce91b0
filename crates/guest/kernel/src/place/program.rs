//! Running a thread's program a little at a time, in ways that it cannot notice.

use super::{
    site::{INT3, code_at, decode, is_repeated, length},
    stepping,
};
use crate::{
    mm::{
        AddressSpace,
        patch::{is_in_stub, overwrite_code},
    },
    prelude::*,
    sched,
};
use core::result::Result;
use linux_raw_sys::general::SIGTRAP;
use lockstep_platform::{Fault, Registers, TRAP_FLAG, Trap, USER_FLAGS, layout::GUEST_END, timer};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use yaxpeax_x86::long_mode::{Instruction, Opcode};

/// Where an XSAVE area has the XMM registers.
const XMM_AT: usize = 160;
const DIRECTION_FLAG: u64 = 0x400;

/// A thread in the middle of a burst. A method's error is the trap that ended that burst.
#[derive(Clone, Copy)]
pub struct Program<'a> {
    pub thread: &'a Thread,
    /// Runs it to the next trap that the kernel cannot serve unseen.
    pub run: &'a dyn Fn() -> Trap,
}

/// All of a thread's registers but `rip`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Snapshot {
    /// In the order in which instructions number them.
    pub general: [u64; 16],
    pub flags: u64,
    /// A digest of the others.
    pub rest: [u8; 8],
}

pub(super) fn general(registers: &Registers) -> [u64; 16] {
    let &Registers { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15, .. } = registers;
    [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15]
}

impl Program<'_> {
    pub(super) fn registers(self) -> Registers {
        *self.thread.context.borrow_mut().registers()
    }

    pub fn rip(self) -> usize {
        self.registers().rip as usize
    }

    pub(super) fn go_to(self, address: usize) {
        self.thread.context.borrow_mut().registers().rip = address as u64;
    }

    /// Leaves it at an instruction, with no sign of how it was stopped there.
    pub(super) fn stand_at(self, address: usize, flags: u64) {
        self.thread.context.borrow_mut().stand_at(address as u64, flags);
    }

    pub(super) fn snapshot(self) -> Snapshot {
        let (registers, mut context) = (self.registers(), self.thread.context.borrow_mut());
        let rest = xxh3_64([xxh3_64(&context.extended_state()), context.fs_base(), context.gs_base()].as_bytes())
            .to_le_bytes();
        Snapshot { general: general(&registers), flags: registers.rflags & USER_FLAGS, rest }
    }

    /// The XMM registers, in quarters.
    pub(super) fn lanes(self) -> [u32; 64] {
        let state = self.thread.context.borrow_mut().extended_state();
        FromBytes::read_from_prefix(&state[XMM_AT..]).expect("the area has them").0
    }

    /// Runs it until the host's next tick.
    pub fn run_to_tick(self) -> Result<(), Trap> {
        match (self.run)() {
            Trap::Tick => Ok(()),
            trap => Err(trap),
        }
    }

    /// Runs it for at most about this much real time.
    pub fn run_for(self, most_ns: u64) -> Result<(), Trap> {
        timer::hasten(most_ns);
        let ran = self.run_to_tick();
        timer::hasten(0);
        ran
    }

    /// Runs one instruction, or says that it cannot do so unnoticed.
    pub(super) fn step(self) -> Result<bool, Trap> {
        use Opcode::*;
        let (registers, at) = (self.registers(), self.rip());
        let code = code_at(at);
        let Some(instruction) = decode(&code) else { return Ok(false) };
        match instruction.opcode() {
            _ if at >= GUEST_END || registers.rflags & TRAP_FLAG != 0 => Ok(false),
            // These show the trap flag, change it or trap by themselves.
            PUSHF | POPF | SYSCALL | SYSENTER | INT | CPUID | IRET | IRETD | IRETQ => Ok(false),
            _ if is_repeated(&instruction) => self.run_to(&instruction, at + length(&instruction)),
            _ => stepping::run_one(self, &instruction, &code[..length(&instruction)]).map(|()| true),
        }
    }

    /// Whether it is neither in a stub nor in the kernel. A handler could not unwind it from those, and half way through a
    /// telltale's stub, memory still shows the host.
    pub(super) fn is_in_own_code(self) -> bool {
        self.rip() < GUEST_END && !is_in_stub(&AddressSpace::current(), self.rip())
    }

    /// Runs this many instructions, or as many as it can unnoticed. Says whether that was all, and it can be left there.
    pub fn step_and_stand(self, count: u8) -> Result<bool, Trap> {
        for _ in 0..count {
            if !self.step()? {
                return Ok(false);
            }
        }
        self.stand_at(self.rip(), self.registers().rflags);
        Ok(self.is_in_own_code())
    }

    /// A repeated instruction traps after each round.
    pub(super) fn trap_after_one(self) -> Result<(), Trap> {
        self.thread.context.borrow_mut().registers().rflags |= TRAP_FLAG;
        let trap = self.run_past_ticks();
        let mut context = self.thread.context.borrow_mut();
        context.registers().rflags &= !TRAP_FLAG;
        match trap {
            Trap::Fault(Fault { signal: SIGTRAP, trap_number: Fault::SINGLE_STEP, .. }) => return Ok(()),
            Trap::Fault(_) => {}
            // A call leaves a copy of the flags here.
            _ => context.registers().r11 &= !TRAP_FLAG,
        }
        Err(trap)
    }

    pub(super) fn run_past_ticks(self) -> Trap {
        loop {
            if let Err(trap) = self.run_to_tick() {
                return trap;
            }
        }
    }

    /// Whether the rounds that are left of a repeated instruction could come to read an address.
    fn may_read(self, instruction: &Instruction, address: usize) -> bool {
        let Registers { rsi, rdi, rcx, rflags, .. } = self.registers();
        let pointers: &[u64] = match instruction.opcode() {
            Opcode::MOVS | Opcode::LODS => &[rsi],
            Opcode::CMPS => &[rsi, rdi],
            Opcode::SCAS => &[rdi],
            _ => &[],
        };
        let item_bytes = usize::from(instruction.mem_size().and_then(|size| size.bytes_size()).unwrap_or(1));
        let space = AddressSpace::current();
        pointers.iter().map(|&pointer| pointer as usize).any(|pointer| {
            let is_upwards = rflags & DIRECTION_FLAG == 0;
            let (low, high) =
                if is_upwards { (pointer, address) } else { (address, pointer.saturating_add(item_bytes - 1)) };
            // A search for a string's end has no useful count, but it cannot cross a gap.
            let mut ends = core::iter::successors(Some(low), |&at| Some(space.region_at(at)?.end));
            high.checked_sub(low).is_some_and(|ahead| ahead / item_bytes < rcx as usize) && ends.any(|end| end > high)
        })
    }

    /// Runs a repeated instruction to its end, unless it could read the breakpoint that this takes.
    fn run_to(self, instruction: &Instruction, end: usize) -> Result<bool, Trap> {
        Ok(!self.may_read(instruction, end) && self.run_to_breakpoint(end, || Err(self.run_past_ticks()))?)
    }

    /// Has `run` run it with a breakpoint at an instruction, if that can have one. Says whether it now stands there.
    pub(super) fn run_to_breakpoint(self, at: usize, run: impl FnOnce() -> Result<(), Trap>) -> Result<bool, Trap> {
        let region = AddressSpace::current().region_at(at).filter(|it| !it.is_writable() && !it.shared);
        let (Some(region), Ok(byte)) = (region, Addr::new(at).read()) else { return Ok(false) };
        let write = |byte| sched::off_the_clock(|| overwrite_code(at, &[byte], region.protection));
        if write(INT3).is_err() {
            return Ok(false);
        }
        let ran = run();
        write(byte).expect("it was written before");
        match ran {
            Err(Trap::Fault(Fault { trap_number: Fault::BREAKPOINT, .. })) if self.rip() == at + 1 => self.go_to(at),
            ran => return ran.map(|()| false),
        }
        Ok(true)
    }
}
