//! The part of extended BPF that device filters use: arithmetic, forward jumps, and reads of a small context.
//! There are no maps, helpers, stack or loops.

use crate::{
    MAX_INSTRUCTIONS,
    operation::{Arithmetic, Comparison, Width},
};
use alloc::{vec, vec::Vec};
use zerocopy::{FromBytes, IntoBytes};

/// The frame pointer is the next one.
const REGISTERS: usize = 10;
const RESULT: usize = 0;
const CONTEXT: usize = 1;

/// Linux's `bpf_insn`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes)]
#[repr(C)]
pub struct Instruction {
    pub opcode: u8,
    /// The destination's number in the low half, and the source's in the high one.
    pub registers: u8,
    pub offset: i16,
    pub constant: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Malformed,
    /// It may read a register that was never set, or outside its context.
    Unsafe,
    /// Linux may take it, but it needs more than is here.
    Unsupported,
}

#[derive(Clone, Copy)]
enum Operand {
    Constant(u64),
    Register(usize),
}

#[derive(Clone, Copy)]
enum Step {
    Compute { operation: Arithmetic, width: Width, to: usize, with: Operand },
    Load { to: usize, base: usize, offset: usize, bytes: usize },
    Jump(usize),
    Branch { test: Comparison, width: Width, left: usize, right: Operand, if_true: usize },
    Exit,
}

/// What a register holds on every way to an instruction.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    Nothing,
    Context,
    /// A number that has no bits but these.
    Number(u64),
}

/// A program that gives 0 or 1.
pub struct Program(Vec<Step>);

impl Step {
    fn decode(Instruction { opcode, registers, offset, constant }: Instruction, next: usize) -> Result<Self, Refusal> {
        let register = |number: u8| match usize::from(number) {
            number @ ..REGISTERS => Ok(number),
            REGISTERS => Err(Refusal::Unsupported),
            _ => Err(Refusal::Malformed),
        };
        let (to, source) = (register(registers & 15)?, register(registers >> 4)?);
        // The field that an instruction does not use must be zero.
        let second = match opcode & 8 {
            0 if source == 0 => Ok(Operand::Constant(i64::from(constant) as u64)),
            8 if constant == 0 => Ok(Operand::Register(source)),
            _ => Err(Refusal::Malformed),
        };
        let target = usize::try_from(offset).map(|offset| next + offset).or(Err(Refusal::Unsupported));
        let width = if matches!(opcode & 7, 4 | 6) { Width::Half } else { Width::Full };
        match (opcode, opcode & 7) {
            (0x95, _) if (registers, offset, constant) == (0, 0, 0) => Ok(Self::Exit),
            (0x05, _) if (registers, constant) == (0, 0) => target.map(Self::Jump),
            (0x61 | 0x69 | 0x71, _) if constant == 0 => {
                let offset = usize::try_from(offset).or(Err(Refusal::Unsafe))?;
                Ok(Self::Load { to, base: source, offset, bytes: 4 >> (opcode >> 3 & 3) })
            }
            // Calls, byte swaps, wide constants and all other uses of memory.
            (0x85 | 0xd4 | 0xdc, _) | (_, 0..=3) => Err(Refusal::Unsupported),
            (_, 4 | 7) => match (Arithmetic::of(opcode).filter(|_| offset == 0).ok_or(Refusal::Malformed)?, second?) {
                (Arithmetic::Negate, Operand::Register(_) | Operand::Constant(1..)) => Err(Refusal::Malformed),
                (operation, Operand::Constant(value)) if !operation.takes(width, value) => Err(Refusal::Malformed),
                (operation, with) => Ok(Self::Compute { operation, width, to, with }),
            },
            _ => {
                let test = Comparison::of(opcode).ok_or(Refusal::Malformed)?;
                Ok(Self::Branch { test, width, left: to, right: second?, if_true: target? })
            }
        }
    }

    /// Updates what is known, and gives the steps that may follow.
    fn check(self, known: &mut [Known; REGISTERS], next: usize, context_bytes: usize) -> Result<Vec<usize>, Refusal> {
        let bits = |operand| match operand {
            Operand::Constant(value) => Ok(value),
            Operand::Register(register) => match known[register] {
                Known::Number(bits) => Ok(bits),
                Known::Context => Err(Refusal::Unsupported),
                Known::Nothing => Err(Refusal::Unsafe),
            },
        };
        match self {
            Self::Compute { operation: Arithmetic::Move, width: Width::Full, to, with: Operand::Register(from) }
                if known[from] == Known::Context =>
            {
                known[to] = Known::Context;
            }
            Self::Compute { operation, width, to, with } => {
                let left = if operation == Arithmetic::Move { 0 } else { bits(Operand::Register(to))? };
                let right = bits(with)?;
                known[to] = Known::Number(match (operation, with) {
                    (Arithmetic::Move | Arithmetic::And | Arithmetic::Or, _)
                    | (Arithmetic::ShiftLeft | Arithmetic::ShiftRight, Operand::Constant(_)) => {
                        operation.apply(width, left, right)
                    }
                    (Arithmetic::Xor, _) => width.unsigned(left | right),
                    _ => width.unsigned(!0),
                });
            }
            Self::Load { to, base, offset, bytes } => {
                // As on Linux, only the first word may be read in parts.
                let end = if bytes < 4 { context_bytes.min(4) } else { context_bytes };
                if known[base] != Known::Context || offset % bytes != 0 || offset + bytes > end {
                    return Err(Refusal::Unsafe);
                }
                known[to] = Known::Number((1 << (bytes * 8)) - 1);
            }
            Self::Jump(to) => return Ok(vec![to]),
            Self::Branch { left, right, if_true, .. } => {
                return bits(Operand::Register(left)).and(bits(right)).map(|_| vec![next, if_true]);
            }
            Self::Exit if bits(Operand::Register(RESULT))? > 1 => return Err(Refusal::Malformed),
            Self::Exit => return Ok(Vec::new()),
        }
        Ok(vec![next])
    }
}

impl Known {
    fn either(self, other: Self) -> Self {
        match (self, other) {
            (Self::Number(bits), Self::Number(more)) => Self::Number(bits | more),
            _ if self == other => self,
            _ => Self::Nothing,
        }
    }
}

impl Program {
    pub fn new(instructions: &[Instruction], context_bytes: usize) -> Result<Self, Refusal> {
        if instructions.len() > MAX_INSTRUCTIONS {
            return Err(Refusal::Unsupported);
        }
        let steps = instructions.iter().zip(1..).map(|(&instruction, next)| Step::decode(instruction, next));
        let steps = steps.collect::<Result<Vec<_>, _>>()?;
        // Every way to a step comes from an earlier one, so one pass sees them all.
        let mut on_arrival = vec![None; steps.len()];
        let at_start =
            core::array::from_fn(|register| if register == CONTEXT { Known::Context } else { Known::Nothing });
        *on_arrival.first_mut().ok_or(Refusal::Malformed)? = Some(at_start);
        for (at, step) in steps.iter().enumerate() {
            let mut known = on_arrival[at].ok_or(Refusal::Malformed)?;
            for target in step.check(&mut known, at + 1, context_bytes)? {
                let merged = on_arrival.get_mut(target).ok_or(Refusal::Malformed)?.get_or_insert(known);
                *merged = core::array::from_fn(|register| merged[register].either(known[register]));
            }
        }
        Ok(Self(steps))
    }

    /// `context` must be as long as [`Self::new`] was told.
    pub fn run(&self, context: &[u8]) -> bool {
        let (mut registers, mut next) = ([0; REGISTERS], 0);
        loop {
            let value = |operand| match operand {
                Operand::Constant(value) => value,
                Operand::Register(register) => registers[register],
            };
            next += 1;
            match self.0[next - 1] {
                Step::Compute { operation, width, to, with } => {
                    registers[to] = operation.apply(width, registers[to], value(with));
                }
                Step::Load { to, offset, bytes, .. } => {
                    registers[to] =
                        context[offset..][..bytes].iter().rfold(0, |high, &byte| high << 8 | u64::from(byte));
                }
                Step::Jump(to) => next = to,
                Step::Branch { test, width, left, right, if_true } => {
                    next = if test.holds(width, registers[left], value(right)) { if_true } else { next };
                }
                Step::Exit => {
                    debug_assert!(registers[RESULT] <= 1, "the check bounds the result");
                    return registers[RESULT] != 0;
                }
            }
        }
    }
}
