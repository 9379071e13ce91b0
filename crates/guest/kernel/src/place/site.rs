//! The code at a place, which a replay replaces with a jump and runs elsewhere.

use crate::{mm::patch::JMP as JMP_OPCODE, prelude::*};
use core::convert::identity;
use serde::{Deserialize, Serialize};
use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::long_mode::{InstDecoder, Instruction, Opcode, Operand, RegSpec};

pub const JUMP_BYTES: usize = 5;
pub(super) const INT3: u8 = 0xcc;
/// Room for the longest instruction, even if it starts at a jump's last byte.
const CODE_BYTES: usize = 20;
const EVEX: u8 = 0x62;

#[derive(Serialize, Deserialize)]
pub struct Site {
    pub address: usize,
    /// The whole instructions that a jump covers. If they branch away sooner, whatever follows makes up its length.
    pub code: Vec<u8>,
}

/// The site's instructions, for another address.
pub struct Moved {
    pub code: Vec<u8>,
    /// Each one's old address, and its new one.
    pub starts: Vec<(usize, usize)>,
}

pub fn code_at(address: usize) -> Vec<u8> {
    let read = |bytes| Addr::new(address).read_vec(bytes);
    read(CODE_BYTES).or_else(|_| read(PAGE - address % PAGE)).unwrap_or_default()
}

pub fn decode(code: &[u8]) -> Option<Instruction> {
    InstDecoder::default().decode_slice(code).ok()
}

pub(super) fn length(instruction: &Instruction) -> usize {
    instruction.len().to_const() as usize
}

/// Whether a thread can be stopped half way through it.
pub(super) fn is_repeated(instruction: &Instruction) -> bool {
    use Opcode::*;
    matches!(instruction.opcode(), MOVS | STOS | CMPS | SCAS | LODS) && instruction.prefixes.rep_any()
}

/// The instructions that a jump at the start of `code` would cover, each with its offset.
fn covered(code: &[u8]) -> Option<Vec<(usize, Instruction)>> {
    let (mut instructions, mut end) = (Vec::new(), 0);
    while end < JUMP_BYTES {
        let instruction = decode(&code[end..])?;
        instructions.push((end, instruction));
        end += length(&instruction);
        if matches!(instruction.opcode(), Opcode::JMP | Opcode::RETURN) {
            break;
        }
    }
    Some(instructions)
}

impl Site {
    /// `code` is what starts at `address`. Returns the site, and the offset at which each of its instructions ends.
    pub fn new(address: usize, code: &[u8]) -> Option<(Self, Vec<usize>)> {
        let instructions = covered(code).filter(|all| !is_repeated(&all[0].1))?;
        let ends: Vec<_> = instructions.iter().map(|(start, instruction)| start + length(instruction)).collect();
        let code = code.get(..JUMP_BYTES.max(*ends.last()?))?.to_vec();
        Some(Self { address, code }).filter(Self::is_sound).zip(Some(ends))
    }

    /// Whether a jump can take its place, within one page.
    pub fn is_sound(&self) -> bool {
        (JUMP_BYTES..=CODE_BYTES).contains(&self.code.len()) && self.address % PAGE + self.code.len() <= PAGE
    }

    pub fn contains(&self, address: usize) -> bool {
        (self.address..self.address + self.code.len()).contains(&address)
    }

    /// Code that does the same at `to`, and then goes on where the site would.
    pub fn moved_to(&self, to: usize) -> Option<Moved> {
        self.moved_with(to, &[])
    }

    /// The same, with instructions added after the first. Their offsets from `rip` count from that one's end.
    pub fn moved_with(&self, to: usize, added: &[Vec<u8>]) -> Option<Moved> {
        let (mut moved, mut end) = (Moved { code: Vec::new(), starts: Vec::new() }, self.address);
        for (start, instruction) in covered(&self.code)? {
            let (bytes, at) = (&self.code[start..][..length(&instruction)], to + moved.code.len());
            moved.starts.push((end, at));
            end += bytes.len();
            moved.code.extend(relocated(&instruction, bytes, end, at, identity)?);
            for bytes in added.iter().filter(|_| start == 0) {
                moved.code.extend(relocated(&decode(bytes)?, bytes, end, to + moved.code.len(), identity)?);
            }
        }
        moved.code.extend(branch(&[JMP_OPCODE], to + moved.code.len(), end)?);
        Some(moved)
    }
}

/// An instruction at `at` that ends in the distance to `target`.
pub(super) fn branch(opcode: &[u8], at: usize, target: usize) -> Option<Vec<u8>> {
    Some([opcode, &distance(at + opcode.len() + 4, target)?.to_le_bytes()].concat())
}

fn distance(from: usize, to: usize) -> Option<i32> {
    i32::try_from(to.wrapping_sub(from).cast_signed()).ok()
}

fn offset_from_rip(instruction: &Instruction) -> Option<i32> {
    (0..instruction.operand_count()).find_map(|nth| match instruction.operand(nth) {
        Operand::Disp { base: RegSpec::RIP, disp } => Some(disp),
        Operand::MemDeref { base: RegSpec::RIP } => Some(0),
        _ => None,
    })
}

/// What does at `to` as an instruction that ends at `end` does there. A jump goes to what stands in for its target.
pub(super) fn relocated(
    instruction: &Instruction,
    bytes: &[u8],
    end: usize,
    to: usize,
    stand_in: impl Fn(usize) -> usize,
) -> Option<Vec<u8>> {
    use Opcode::*;
    let target = |offset: i32| end.wrapping_add_signed(offset as isize);
    let first_operand = (instruction.operand_count() > 0).then(|| instruction.operand(0));
    let jump = match first_operand {
        Some(Operand::ImmediateI8 { imm }) => Some((stand_in(target(imm.into())), 1)),
        Some(Operand::ImmediateI32 { imm }) => Some((stand_in(target(imm)), 4)),
        _ => None,
    };
    match (instruction.opcode(), jump) {
        (JMP, Some((target, _))) => return branch(&[JMP_OPCODE], to, target),
        (opcode, Some((target, offset_bytes))) if opcode.is_jcc() => {
            return branch(&[0x0f, 0x80 | bytes[bytes.len() - offset_bytes - 1] & 15], to, target);
        }
        // These leave their address behind, or have only a short form.
        (CALL | CALLF | INT | JRCXZ | JECXZ | LOOP | LOOPZ | LOOPNZ | XBEGIN, _) => return None,
        _ if bytes[0] == EVEX => return None,
        _ => {}
    }
    let Some(offset) = offset_from_rip(instruction) else { return Some(bytes.to_vec()) };
    let mended = distance(to + bytes.len(), target(offset))?;
    // Only an immediate operand can follow the offset.
    [0, 1, 2, 4].into_iter().find_map(|immediate_bytes| {
        let mut bytes = bytes.to_vec();
        let at = bytes.len().checked_sub(4 + immediate_bytes)?;
        bytes[at..][..4].copy_from_slice(&mended.to_le_bytes());
        (offset_from_rip(&decode(&bytes)?) == Some(mended)).then_some(bytes)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT: usize = 0x40_1000;
    const TO: usize = AT + 0x1000;

    fn moved(code: &[u8]) -> Option<Vec<u8>> {
        Some(Site::new(AT, &[code, &[0x90; 8]].concat())?.0.moved_to(TO)?.code)
    }

    #[test]
    fn offsets_from_rip_are_mended_wherever_they_lie() {
        // lea rax, [rip]
        assert_eq!(moved(&[0x48, 0x8d, 0x05, 0, 0, 0, 0]).unwrap()[..7], [0x48, 0x8d, 0x05, 0, 0xf0, 0xff, 0xff]);
        // mov dword [rip + 1], 1
        let store = moved(&[0xc7, 0x05, 1, 0, 0, 0, 1, 0, 0, 0]).unwrap();
        assert_eq!(store[..10], [0xc7, 0x05, 1, 0xf0, 0xff, 0xff, 1, 0, 0, 0]);
    }

    #[test]
    fn short_branches_grow_and_keep_their_targets() {
        // dec rax; jnz back to it
        let [back, on] = [branch(&[0x0f, 0x85], TO + 3, AT), branch(&[JMP_OPCODE], TO + 9, AT + 5)].map(Option::unwrap);
        assert_eq!(moved(&[0x48, 0xff, 0xc8, 0x75, 0xfb]).unwrap(), [&[0x48, 0xff, 0xc8], &back[..], &on].concat());
        assert_eq!(moved(&[0xeb, 0xfe]).unwrap()[..5], branch(&[JMP_OPCODE], TO, AT).unwrap());
    }

    /// An instruction's opcode, and the address that it names from `rip`, if it names one.
    fn meaning(code: &[u8], at: usize) -> (Opcode, Option<usize>) {
        let instruction = decode(code).unwrap();
        let branches = instruction.opcode().is_jcc() || instruction.opcode() == Opcode::JMP;
        let offset = match branches.then(|| instruction.operand(0)) {
            Some(Operand::ImmediateI8 { imm }) => Some(imm.into()),
            Some(Operand::ImmediateI32 { imm }) => Some(imm),
            _ => offset_from_rip(&instruction),
        };
        (instruction.opcode(), offset.map(|it| (at + length(&instruction)).wrapping_add_signed(it as isize)))
    }

    #[test]
    fn any_bytes_are_refused_or_keep_their_meaning() {
        use rand_chacha::rand_core::{RngCore, SeedableRng};
        let (mut dice, mut sites) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..30_000 {
            let mut code = vec![0; dice.next_u32() as usize % (CODE_BYTES + 1)];
            dice.fill_bytes(&mut code);
            let Some(moved) = Site::new(AT, &code).and_then(|(site, _)| site.moved_to(TO)) else { continue };
            for (from, to) in moved.starts {
                assert_eq!(meaning(&moved.code[to - TO..], to), meaning(&code[from - AT..], from), "{code:x?}");
            }
            sites += 1;
        }
        assert!(sites > 5000, "{sites}");
    }

    #[test]
    fn calls_and_repeated_instructions_are_no_sites() {
        assert_eq!((moved(&[0xe8, 0, 0, 0, 0]), moved(&[0xf3, 0xa4])), (None, None));
    }
}
