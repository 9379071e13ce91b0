//! Running one instruction from a copy that ends in `int3`. The trap flag's exception leaves a virtual machine, and that does not.

use super::{
    Program,
    program::general,
    site::{INT3, relocated},
};
use crate::{mm::AddressSpace, prelude::*};
use core::result::Result;
use lockstep_platform::{Fault, Trap, layout::GUEST_END, meter::host_now_ns, step_page};
use yaxpeax_x86::long_mode::{Instruction, Opcode};

/// Where a jump leads in the copy, and where a call has its return address.
const TAKEN_AT: usize = 16;
const RETURN_AT: usize = 24;

/// The quickest step by the trap flag so far, and how many were taken without it.
static TRAPPED_NS: Global<Cell<Option<u64>>> = Global::new(Cell::new(None));
static COPIED_STEPS: Global<Cell<u64>> = Global::new(Cell::new(0));

/// Runs `work`, and returns a little less than what copies have saved it.
pub fn with_saving<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let (before, outcome) = (COPIED_STEPS.get(), work());
    (outcome, (COPIED_STEPS.get() - before) * TRAPPED_NS.get().unwrap_or(0) * 3 / 4)
}

/// Runs the instruction at which a thread stands, and which has these bytes.
pub(super) fn run_one(program: Program, instruction: &Instruction, bytes: &[u8]) -> Result<(), Trap> {
    let (space, at) = (AddressSpace::current(), program.rip());
    let can_run = at % PAGE + bytes.len() <= PAGE && space.can_fetch(at);
    let next = can_run.then(|| run_copy(program, instruction, bytes)).flatten();
    program.go_to(next.unwrap_or(at));
    if next.is_some() {
        space.leave_counting_stub(program.thread.context.borrow_mut().registers());
        COPIED_STEPS.update(|count| count + 1);
        return Ok(());
    }
    let began_ns = host_now_ns();
    program.trap_after_one()?;
    TRAPPED_NS.set(Some(TRAPPED_NS.get().unwrap_or(u64::MAX).min(host_now_ns() - began_ns)));
    Ok(())
}

/// Gives the next instruction's address. If it gives none, nothing but `rip` has changed, and any fault will come again.
fn run_copy(program: Program, instruction: &Instruction, bytes: &[u8]) -> Option<usize> {
    let (registers, end, taken) = (program.registers(), program.rip() + bytes.len(), Cell::new(0));
    // push qword [the return address]
    let call = |target: usize| (vec![0xff, 0x35, RETURN_AT as u8 - 6, 0, 0, 0], target);
    let (mut code, next) = match *bytes {
        [0xe8, a, b, c, d] => call(end.wrapping_add_signed(i32::from_le_bytes([a, b, c, d]) as isize)),
        [0xff, register @ 0xd0..=0xd7] => call(general(&registers)[usize::from(register & 7)] as usize),
        // lea rsp, [rsp + 8]
        [0xc3] => (vec![0x48, 0x8d, 0x64, 0x24, 8], Ptr::new(registers.rsp as usize).read().ok()?),
        [0x70..=0x7f | 0xeb | 0xe9, ..] | [0x0f, 0x80..=0x8f, ..] => {
            let stand_in = |target| (taken.set(target), step_page::ADDRESS + TAKEN_AT).1;
            (relocated(instruction, bytes, end, step_page::ADDRESS, stand_in)?, end)
        }
        // It may count from `eip`.
        _ if instruction.prefixes.address_size() => return None,
        _ if is_common(instruction.opcode()) => (relocated(instruction, bytes, end, step_page::ADDRESS, |it| it)?, end),
        _ => return None,
    };
    (next.max(taken.get()) < GUEST_END).then_some(())?;
    let code_bytes = code.len();
    code.resize(RETURN_AT, INT3);
    code.extend(end.to_le_bytes());
    step_page::write(&code);
    program.go_to(step_page::ADDRESS);
    let has_run = matches!(program.run_past_ticks(), Trap::Fault(Fault { trap_number: Fault::BREAKPOINT, .. }));
    has_run.then(|| if program.rip() == step_page::ADDRESS + code_bytes + 1 { next } else { taken.get() })
}

/// These are nearly all that programs run, and none of them shows its own address or branches.
fn is_common(opcode: Opcode) -> bool {
    use Opcode::*;
    opcode.is_cmovcc()
        || opcode.is_setcc()
        || matches!(opcode, MOV | MOVZX | MOVSX | MOVSXD | LEA | PUSH | POP | NOP | XCHG | CMPXCHG | XADD | BSWAP)
        || matches!(opcode, ADD | SUB | ADC | SBB | INC | DEC | NEG | CMP | MUL | IMUL | MULX | ADCX | ADOX)
        || matches!(opcode, AND | ANDN | OR | XOR | NOT | TEST | BT | SHL | SHR | SAR | ROL | ROR | RORX)
        || matches!(opcode, MOVUPS | MOVAPS | MOVDQU | MOVDQA | VMOVDQU | MOVQ | XORPS | PXOR)
}
