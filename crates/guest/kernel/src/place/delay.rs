//! Loops that only pause and count. Their rounds leave no trace, so a look need not step through them.

use super::{
    Program,
    program::general,
    site::{code_at, decode, length},
};
use lockstep_platform::Registers;
use yaxpeax_x86::long_mode::{Opcode, Operand, register_class};

pub(super) const PAUSE: [u8; 2] = [0xf3, 0x90];
/// The most instructions in one, and the most rounds that are skipped.
pub(super) const MOST_DELAY_STEPS: usize = 4;
pub(super) const MOST_DELAY_ROUNDS: u64 = 4096;

/// Takes a thread that is at the head of one to its last round. Returns how many that has skipped.
pub(super) fn skip_delay(program: Program) -> u64 {
    let code = code_at(program.rip());
    let Some((nth, last, rounds)) = last_round(&code, &general(&program.registers())) else { return 0 };
    let mut context = program.thread.context.borrow_mut();
    let Registers { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15, .. } =
        context.registers();
    *[rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15][nth] = last;
    rounds
}

/// The register that counts, its value in the last round, and the rounds before that.
fn last_round(code: &[u8], general: &[u64; 16]) -> Option<(usize, u64, u64)> {
    use Opcode::*;
    let mut rest = code.strip_prefix(&PAUSE)?;
    let mut next = || decode(rest).inspect(|it| rest = &rest[length(it)..]);
    let value = |operand| match operand {
        Operand::Register { reg } if [register_class::D, register_class::Q].contains(&reg.class()) => {
            // Wider values would need each width's and each jump's own arithmetic.
            i32::try_from(general[usize::from(reg.num())]).ok()
        }
        Operand::ImmediateI8 { imm } => Some(imm.into()),
        Operand::ImmediateI32 { imm } => Some(imm),
        _ => None,
    };
    let count = next()?;
    let stride = match count.opcode() {
        INC => 1,
        DEC => -1,
        ADD | SUB if !matches!(count.operand(1), Operand::Register { .. }) => {
            value(count.operand(1))?.checked_mul(if count.opcode() == ADD { 1 } else { -1 })?
        }
        _ => return None,
    };
    let counter @ Operand::Register { reg } = count.operand(0) else { return None };
    let is_counter = |operand| matches!(operand, Operand::Register { reg: other } if other.num() == reg.num());
    let test = next()?;
    let (last, jump, jumps) = match (stride, test.opcode()) {
        (-1, _) => (1, test, [JNZ; 3]),
        (1, CMP) if test.operand(0) == counter && !is_counter(test.operand(1)) => {
            (value(test.operand(1))?.checked_sub(1)?, next()?, [JNZ, JL, JB])
        }
        (1, CMP) if test.operand(1) == counter && !is_counter(test.operand(0)) => {
            (value(test.operand(0))?.checked_sub(1)?, next()?, [JNZ, JG, JA])
        }
        _ => return None,
    };
    let rounds = u64::try_from((i64::from(last) - i64::from(value(counter)?)) * i64::from(stride)).ok()?;
    let is_loop = jumps.contains(&jump.opcode()) && value(jump.operand(0))? == rest.len() as i32 - code.len() as i32;
    (is_loop && rounds <= MOST_DELAY_ROUNDS).then_some((reg.num().into(), last.try_into().ok()?, rounds))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn skipped(after_pause: &[u8], rax: u64) -> Option<(usize, u64, u64)> {
        let mut general = [0; 16];
        (general[0], general[2]) = (rax, 700);
        last_round(&[&PAUSE, after_pause].concat(), &general)
    }

    #[test]
    fn a_delay_goes_to_its_last_round() {
        // sub eax, 1; jnz
        assert_eq!(skipped(&[0x83, 0xe8, 1, 0x75, 0xf9], 1000), Some((0, 1, 999)));
        // inc eax; cmp eax, 1000; jl
        assert_eq!(skipped(&[0xff, 0xc0, 0x3d, 0xe8, 3, 0, 0, 0x7c, 0xf5], 9), Some((0, 999, 990)));
        // add eax, 1; cmp edx, eax; jg
        assert_eq!(skipped(&[0x83, 0xc0, 1, 0x39, 0xc2, 0x7f, 0xf7], 0), Some((0, 699, 699)));
    }

    #[test]
    fn other_loops_are_left_alone() {
        let down = [0x83, 0xe8, 1, 0x75, 0xf9];
        assert_eq!([0, 5000, 1 << 32 | 9].map(|rax| skipped(&down, rax)), [None; 3]);
        // It jumps further back; it counts in memory; it compares with memory; it compares with itself; it jumps the other way.
        let others: [&[u8]; 5] = [
            &[0x83, 0xe8, 1, 0x75, 0xf0],
            &[0x83, 0x28, 1, 0x75, 0xf9],
            &[0x83, 0xc0, 1, 0x3b, 0x02, 0x7c, 0xf7],
            &[0x83, 0xc0, 1, 0x39, 0xc0, 0x75, 0xf7],
            &[0x83, 0xc0, 1, 0x39, 0xc2, 0x7c, 0xf7],
        ];
        assert_eq!(others.map(|code| skipped(code, 9)), [None; 5]);
    }
}
