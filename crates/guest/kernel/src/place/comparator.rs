//! The code that a replay runs at each visit to a site. It compares a few values in line, and traps if all agree.

use super::site::{INT3, JUMP_BYTES, Site, branch};
use crate::{
    mm::{AddressSpace, page_floor, patch::JMP},
    prelude::*,
};
use core::ops::Range;
use serde::{Deserialize, Serialize};

/// Each is an invalid instruction of one byte. The jump to a comparator has only these in its offset, so that a program
/// which jumps into the middle of it traps. As the last byte, the first ones give the shortest distances.
const INVALID: [u8; 17] =
    [0x06, 0x07, 0x0e, 0x16, 0xea, 0x17, 0x1e, 0x1f, 0x27, 0xd4, 0x2f, 0xce, 0x37, 0x3f, 0x60, 0x61, 0x9a];
/// The code starts anywhere in the first page. The last holds the program's registers, since a store near code is slow.
const ROOM_BYTES: usize = 3 * PAGE;
const RCX: u8 = 1;
const JRCXZ: u8 = 0xe3;

/// Something that has this value at a place.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Probe {
    Word {
        address: usize,
        value: u32,
    },
    /// A quarter of an XMM register, counting on through all of them.
    Lane {
        nth: u8,
        value: u32,
    },
    /// Its value is among the place's registers.
    Register(u8),
    /// Stands for so many words of eight bytes, none of which is known to be the one that counts.
    Sum {
        address: usize,
        words: u16,
        value: [u8; 8],
    },
}

impl Probe {
    pub fn sum_of(address: usize, words: &[u64]) -> Self {
        let sum = words.iter().rfold(0_u64, |sum, word| sum.wrapping_mul(9).wrapping_add(*word));
        Self::Sum { address, words: words.len() as u16, value: sum.to_le_bytes() }
    }

    pub fn is_sound(&self) -> bool {
        !matches!(self, Self::Register(16..) | Self::Lane { nth: 64.., .. } | Self::Sum { words: 0 | 513.., .. })
    }
}

pub(super) struct Comparator {
    /// Pages that the program does not use. A burst that touched them would have ended.
    pub room: Range<usize>,
    pub entry: usize,
    pub code: Vec<u8>,
    /// Where each of the site's instructions was, and where it is now.
    pub starts: Vec<(usize, usize)>,
    /// What takes the site's place.
    pub patch: Vec<u8>,
}

impl Comparator {
    /// The same mappings give the same one, so a run can tell whether its replay will find room.
    pub fn new(space: &AddressSpace, site: &Site, probes: &[Probe], registers: &[u64; 16]) -> Option<Self> {
        INVALID.into_iter().find_map(|last| {
            let mut patch = vec![INVALID[0]; site.code.len()];
            (patch[0], patch[JUMP_BYTES - 1]) = (JMP, last);
            let offset = i32::from_le_bytes([patch[1], patch[2], patch[3], last]);
            let entry = (site.address + JUMP_BYTES).checked_add_signed(offset as isize)?;
            let room = Some(page_floor(entry)..page_floor(entry) + ROOM_BYTES).filter(|room| space.can_lend(room))?;
            let mut comparator = Self { room, entry, code: Vec::new(), starts: Vec::new(), patch };
            comparator.assemble(site, probes, registers).map(|()| comparator)
        })
    }

    /// The address of its `int3`.
    pub fn breakpoint(&self) -> usize {
        self.entry + self.code.len() - 1
    }

    fn here(&self) -> usize {
        self.entry + self.code.len()
    }

    fn saved_rcx(&self) -> usize {
        self.room.end - PAGE
    }

    fn add_relative(&mut self, opcode: &[u8], target: usize) -> Option<()> {
        branch(opcode, self.here(), target).map(|code| self.code.extend(code))
    }

    /// It uses no stack and changes no flag. The first probe nearly always differs, and that path takes no branch.
    fn assemble(&mut self, site: &Site, probes: &[Probe], registers: &[u64; 16]) -> Option<()> {
        const SAVE_RCX: &[u8] = &[0x48, 0x89, 0x0d];
        const RESTORE_RCX: &[u8] = &[0x48, 0x8b, 0x0d];
        let half_of_rcx = |nth: usize| Probe::Word {
            address: self.saved_rcx() + 4 * nth,
            value: (registers[usize::from(RCX)] >> (32 * nth)) as u32,
        };
        let spelled_out = |probe: &Probe| match probe {
            Probe::Register(RCX) => vec![half_of_rcx(0), half_of_rcx(1)],
            probe => vec![*probe],
        };
        let scratch = self.saved_rcx() + size_of::<u64>();
        let tests: Vec<_> = probes.iter().flat_map(spelled_out).map(|probe| test(probe, registers, scratch)).collect();
        let (first, others) = tests.split_first()?;

        self.add_relative(SAVE_RCX, self.saved_rcx())?;
        self.code.extend([&first[..], &[JRCXZ, 0]].concat());
        let (differs, hop_end) = (self.here(), self.code.len());
        self.add_relative(RESTORE_RCX, self.saved_rcx())?;
        let moved = site.moved_to(self.here())?;
        self.code.extend(moved.code);
        self.starts = moved.starts;
        self.code[hop_end - 1] = (self.code.len() - hop_end) as u8;
        for test in others {
            self.code.extend([&test[..], &[JRCXZ, JUMP_BYTES as u8]].concat());
            self.add_relative(&[JMP], differs)?;
        }
        self.add_relative(RESTORE_RCX, self.saved_rcx())?;
        self.code.push(INT3);
        (self.here() <= self.saved_rcx()).then_some(())
    }
}

/// Code that leaves zero in `rcx` if a probe has its value. It may use three words at `scratch`.
fn test(probe: Probe, registers: &[u64; 16], scratch: usize) -> Vec<u8> {
    // movabs rcx, constant
    let load = |constant: u64| [&[0x48, 0xb9][..], &constant.to_le_bytes()].concat();
    // lea ecx, [rcx - value]
    let subtract = |value: u32| [&[0x8d, 0x89][..], &value.wrapping_neg().to_le_bytes()].concat();
    match probe {
        // mov ecx, [rcx]
        Probe::Word { address, value } => [load(address as u64), vec![0x8b, 0x09], subtract(value)].concat(),
        // pextrd ecx, xmm, quarter
        Probe::Lane { nth, value } => {
            let (xmm, quarter) = (nth / 4, nth % 4);
            [vec![0x66, 0x40 | xmm >> 3 << 2, 0x0f, 0x3a, 0x16, 0xc1 | (xmm & 7) << 3, quarter], subtract(value)]
                .concat()
        }
        // lea rcx, [register + rcx]
        Probe::Register(nth) => {
            let add = vec![0x48 | nth >> 3, 0x8d, 0x4c, 0x08 | nth & 7, 0];
            [load(registers[usize::from(nth)].wrapping_neg()), add].concat()
        }
        Probe::Sum { address, words, value } => [
            // mov [rcx], rax; mov [rcx + 8], rdx; mov [rcx + 16], rsi
            &load(scratch as u64)[..],
            &[0x48, 0x89, 0x01, 0x48, 0x89, 0x51, 8, 0x48, 0x89, 0x71, 16],
            // movabs rax, address; mov edx, 0; mov ecx, words
            &[0x48, 0xb8],
            &address.to_le_bytes(),
            &[0xba, 0, 0, 0, 0, 0xb9],
            &u32::from(words).to_le_bytes(),
            // mov rsi, [rax + rcx * 8 - 8]; lea rdx, [rdx + rdx * 8]; lea rdx, [rdx + rsi]; loop
            &[0x48, 0x8b, 0x74, 0xc8, 0xf8, 0x48, 0x8d, 0x14, 0xd2, 0x48, 0x8d, 0x14, 0x32, 0xe2, 0xf1],
            // lea rcx, [rcx + rdx]; movabs rax, scratch
            &load(u64::from_le_bytes(value).wrapping_neg()),
            &[0x48, 0x8d, 0x0c, 0x11, 0x48, 0xb8],
            &scratch.to_le_bytes(),
            // mov rdx, [rax + 8]; mov rsi, [rax + 16]; mov rax, [rax]
            &[0x48, 0x8b, 0x50, 8, 0x48, 0x8b, 0x70, 16, 0x48, 0x8b, 0x00],
        ]
        .concat(),
    }
}
