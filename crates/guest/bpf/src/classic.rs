//! Classic BPF, as far as seccomp allows it.

use crate::{
    MAX_INSTRUCTIONS,
    operation::{Arithmetic, Comparison, Width},
};
use alloc::{vec, vec::Vec};
use zerocopy::{FromBytes, IntoBytes};

/// The size of Linux's `seccomp_data`.
pub const INPUT_WORDS: usize = 16;
const MEMORY_WORDS: usize = 16;
/// The accumulator and the index register are kept after the scratch memory.
const A: usize = MEMORY_WORDS;
const X: usize = MEMORY_WORDS + 1;

/// Linux's `sock_filter`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes)]
#[repr(C)]
pub struct Instruction {
    pub code: u16,
    pub if_true: u8,
    pub if_false: u8,
    pub constant: u32,
}

#[derive(Clone, Copy)]
enum Operand {
    Constant(u32),
    Cell(usize),
    Input(usize),
}

#[derive(Clone, Copy)]
enum Step {
    Copy { to: usize, from: Operand },
    Compute(Arithmetic, Operand),
    Jump(usize),
    Branch { test: Comparison, with: Operand, if_true: usize, if_false: usize },
    Return(Operand),
}

pub struct Program(Vec<Step>);

impl Step {
    fn decode(Instruction { code, if_true, if_false, constant }: Instruction, next: usize) -> Option<Self> {
        let (opcode, index) = (u8::try_from(code).ok()?, constant as usize);
        let uses_x = opcode & 8 != 0;
        let second = if uses_x { Operand::Cell(X) } else { Operand::Constant(constant) };
        let (register, memory) = (if opcode & 1 == 0 { A } else { X }, (index < MEMORY_WORDS).then_some(index));
        Some(match opcode {
            0x00 | 0x01 => Self::Copy { to: register, from: Operand::Constant(constant) },
            0x02 | 0x03 => Self::Copy { to: memory?, from: Operand::Cell(register) },
            0x20 if index % 4 == 0 && index / 4 < INPUT_WORDS => Self::Copy { to: A, from: Operand::Input(index / 4) },
            0x60 | 0x61 => Self::Copy { to: register, from: Operand::Cell(memory?) },
            0x80 | 0x81 => Self::Copy { to: register, from: Operand::Constant(INPUT_WORDS as u32 * 4) },
            0x07 => Self::Copy { to: X, from: Operand::Cell(A) },
            0x87 => Self::Copy { to: A, from: Operand::Cell(X) },
            0x06 => Self::Return(Operand::Constant(constant)),
            0x16 => Self::Return(Operand::Cell(A)),
            0x05 => Self::Jump(next + index),
            0x15..=0x4d if opcode & 7 == 5 => Self::Branch {
                test: Comparison::of(opcode)?,
                with: second,
                if_true: next + usize::from(if_true),
                if_false: next + usize::from(if_false),
            },
            // Seccomp has no remainder.
            0x04..=0x84 | 0xa4..=0xac if opcode & 7 == 4 => {
                let fits = |operation: &Arithmetic| uses_x || operation.takes(Width::Half, constant.into());
                Self::Compute(Arithmetic::of(opcode).filter(fits)?, second)
            }
            _ => return None,
        })
    }
}

impl Program {
    /// Accepts exactly the programs that Linux does.
    pub fn new(instructions: &[Instruction]) -> Option<Self> {
        let steps = instructions.iter().zip(1..).map(|(&instruction, next)| Step::decode(instruction, next));
        let program = Self(steps.collect::<Option<_>>()?);
        let ends = matches!(program.0.last(), Some(Step::Return(_)));
        (ends && instructions.len() <= MAX_INSTRUCTIONS).then_some(())?;
        program.check_paths().map(|()| program)
    }

    /// Checks that jumps stay inside, and that memory is written on every way to where it is read.
    fn check_paths(&self) -> Option<()> {
        const ALL: u32 = !0;
        let mut written_by_jumpers = vec![ALL; self.0.len()];
        let mut written = 1 << A | 1 << X;
        for (at, &step) in self.0.iter().enumerate() {
            written &= written_by_jumpers[at];
            let targets = match step {
                Step::Copy { from: Operand::Cell(from), .. } if written & 1 << from == 0 => return None,
                Step::Copy { to, .. } => {
                    written |= 1 << to;
                    continue;
                }
                Step::Compute(..) | Step::Return(_) => continue,
                Step::Jump(to) => [to, to],
                Step::Branch { if_true, if_false, .. } => [if_true, if_false],
            };
            for target in targets {
                *written_by_jumpers.get_mut(target)? &= written;
            }
            written = ALL;
        }
        Some(())
    }

    /// `input` gives the word at an index below [`INPUT_WORDS`].
    pub fn run(&self, mut input: impl FnMut(usize) -> u32) -> u32 {
        let (mut cells, mut next) = ([0; MEMORY_WORDS + 2], 0);
        loop {
            let mut value = |operand| match operand {
                Operand::Constant(constant) => constant,
                Operand::Cell(index) => cells[index],
                Operand::Input(index) => input(index),
            };
            next += 1;
            match self.0[next - 1] {
                Step::Copy { to, from } => cells[to] = value(from),
                Step::Compute(Arithmetic::Divide, by) if value(by) == 0 => return 0,
                Step::Compute(operation, with) => {
                    let with = value(with).into();
                    cells[A] = operation.apply(Width::Half, cells[A].into(), with) as u32;
                }
                Step::Jump(to) => next = to,
                Step::Branch { test, with, if_true, if_false } => {
                    let with = value(with).into();
                    next = if test.holds(Width::Half, cells[A].into(), with) { if_true } else { if_false };
                }
                Step::Return(result) => return value(result),
            }
        }
    }
}
