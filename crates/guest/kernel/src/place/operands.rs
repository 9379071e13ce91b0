//! The memory that an instruction is about to read or write.

use super::{program::general, site::length};
use crate::prelude::*;
use lockstep_platform::Registers;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use yaxpeax_x86::long_mode::{Instruction, Opcode, Operand, RegSpec, register_class};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub address: usize,
    pub bytes: u8,
}

impl Span {
    /// What it holds in the current space, if it can be read.
    pub fn read(self) -> Option<SmallVec<[u8; 16]>> {
        let mut bytes = SmallVec::from_elem(0, self.bytes.into());
        Addr::new(self.address).read_slice(&mut bytes).ok().map(|()| bytes)
    }
}

/// All that it may write, and all that it may read apart from what it pops. `None` if its operands do not tell.
pub(super) fn spans(instruction: &Instruction, registers: &Registers, fs_base: u64) -> Option<SmallVec<[Span; 2]>> {
    use Opcode::*;
    let (mut spans, prefixes) = (SmallVec::new(), instruction.prefixes);
    let operands = || (0..instruction.operand_count()).map(|nth| instruction.operand(nth));
    let is_to_memory = operands().next().is_some_and(|first| first.is_memory());
    match instruction.opcode() {
        LEA | NOP | PREFETCHNTA | PREFETCH0 | PREFETCH1 | PREFETCH2 | PREFETCHW => return Some(spans),
        MOVS | STOS | CMPS | SCAS | LODS | XLAT | ENTER | CALLF | CLZERO | MOVDIR64B => return None,
        MASKMOVQ | MASKMOVDQU | VMASKMOVDQU => return None,
        // A register's bit number reaches past the operand, and a pop moves the stack pointer before it stores.
        BT | BTS | BTR | BTC if is_to_memory && matches!(instruction.operand(1), Operand::Register { .. }) => {
            return None;
        }
        POP if is_to_memory => return None,
        PUSH | CALL => spans.push(Span { address: registers.rsp.wrapping_sub(8) as usize, bytes: 8 }),
        _ => {}
    }
    let value = |register: RegSpec| match register.class() {
        register_class::Q => Some(general(registers)[usize::from(register.num())]),
        register_class::RIP => Some(registers.rip + length(instruction) as u64),
        _ => None,
    };
    let scaled = |index, scale: u8| Some(value(index)?.wrapping_mul(scale.into()));
    for operand in operands().filter(Operand::is_memory) {
        let (base, offset) = match operand {
            _ if prefixes.gs() || prefixes.address_size() => return None,
            Operand::AbsoluteU32 { addr } => (0, addr.cast_signed()),
            Operand::AbsoluteU64 { addr } => (addr, 0),
            Operand::MemDeref { base } => (value(base)?, 0),
            Operand::Disp { base, disp } => (value(base)?, disp),
            Operand::MemIndexScale { index, scale } => (scaled(index, scale)?, 0),
            Operand::MemIndexScaleDisp { index, scale, disp } => (scaled(index, scale)?, disp),
            Operand::MemBaseIndexScale { base, index, scale } => (value(base)?.wrapping_add(scaled(index, scale)?), 0),
            Operand::MemBaseIndexScaleDisp { base, index, scale, disp } => {
                (value(base)?.wrapping_add(scaled(index, scale)?), disp)
            }
            _ => return None,
        };
        let address = base.wrapping_add_signed(offset.into()).wrapping_add(if prefixes.fs() { fs_base } else { 0 });
        spans.push(Span { address: address as usize, bytes: instruction.mem_size()?.bytes_size()? });
    }
    Some(spans)
}

#[cfg(test)]
mod tests {
    use super::{super::site::decode, *};

    fn touched(code: &[u8]) -> Option<Vec<(usize, u8)>> {
        let registers = Registers { rax: 0x1000, rcx: 3, rsp: 0x8000, rip: 0x40_0000, ..Registers::default() };
        Some(spans(&decode(code)?, &registers, 0x7000)?.iter().map(|span| (span.address, span.bytes)).collect())
    }

    #[test]
    fn addresses_are_the_cpus() {
        // cmp dword [rip - 1], 0
        assert_eq!(touched(&[0x83, 0x3d, 0xff, 0xff, 0xff, 0xff, 0]).unwrap(), [(0x40_0006, 4)]);
        // lock cmpxchg [rax + rcx * 8 + 16], rdx
        assert_eq!(touched(&[0xf0, 0x48, 0x0f, 0xb1, 0x54, 0xc8, 0x10]).unwrap(), [(0x1028, 8)]);
        // inc byte fs:[-8]
        assert_eq!(touched(&[0x64, 0xfe, 0x04, 0x25, 0xf8, 0xff, 0xff, 0xff]).unwrap(), [(0x6ff8, 1)]);
        // call [rax]
        assert_eq!(touched(&[0xff, 0x10]).unwrap(), [(0x7ff8, 8), (0x1000, 8)]);
        // vmovdqu [rax], ymm0
        assert_eq!(touched(&[0xc5, 0xfe, 0x7f, 0x00]).unwrap(), [(0x1000, 32)]);
        // pause; lea rax, [rax]
        assert_eq!([touched(&[0xf3, 0x90]).unwrap(), touched(&[0x48, 0x8d, 0x00]).unwrap()], [[], []]);
    }

    #[test]
    fn those_that_reach_further_are_refused() {
        // rep stosb; bts [rax], ecx; xsave [rax]; vpgatherdd xmm0, [rax + xmm1], xmm2
        let codes: [&[u8]; 4] = [&[0xf3, 0xaa], &[0x0f, 0xab, 8], &[0x0f, 0xae, 0x20], &[0xc4, 0xe2, 0x69, 0x90, 4, 8]];
        assert!(codes.into_iter().all(|code| decode(code).is_some() && touched(code).is_none()));
    }
}
