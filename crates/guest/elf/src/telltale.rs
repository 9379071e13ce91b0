//! Finding a file's *telltales*: instructions that show something of the host, and that no host can be made to trap.

use crate::{
    counter::{self, Readers},
    functions::{self, Code, Function},
};
use alloc::vec::Vec;
use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::long_mode::{InstDecoder, Instruction, Opcode, Operand};

/// Functions are read together, until they span this much.
const BATCH_BYTES: u64 = 64 << 10;
/// The compiler tests this many bytes side by side.
const BLOCK_BYTES: usize = 32;
/// No real file has nearly as many telltales, or findings of all kinds.
const MOST_TELLTALES: usize = 1024;
pub const MOST: usize = 1536;

/// Its offset in the file, and how many bytes from there on are reached in no other way than through it.
pub type Telltale = (u64, u8);
/// In place of that count, which only a patch needs: the file may refuse to run unless this one reads as it was built.
pub const MAY_BE_CHECKED: u8 = 0;

/// What the search of a file has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Findings {
    /// In order.
    pub telltales: Vec<Telltale>,
    pub readers: Readers,
}

impl Findings {
    pub fn count(&self) -> usize {
        self.telltales.len() + self.readers.sites.len() + self.readers.sure_pages.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It stores the address of the last x87 instruction, which AMD's CPUs forget when the host switches tasks.
    SavesX87,
    /// It gives the host's random numbers, core or cycles. Careful programs ask `cpuid`, and then leave it alone.
    ReadsHost(&'static str),
}

pub fn kind_of(instruction: &Instruction) -> Option<Kind> {
    Some(match instruction.opcode() {
        Opcode::FNSTENV | Opcode::FNSAVE => Kind::SavesX87,
        Opcode::RDRAND => Kind::ReadsHost("rdrand"),
        Opcode::RDSEED => Kind::ReadsHost("rdseed"),
        Opcode::RDPID => Kind::ReadsHost("rdpid"),
        Opcode::RDPRU => Kind::ReadsHost("rdpru"),
        Opcode::LSL => Kind::ReadsHost("lsl"),
        _ => return None,
    })
}

/// `read` gives exactly this many bytes from an offset in the file, or nothing.
pub fn find(read: impl Fn(u64, usize) -> Option<Vec<u8>>) -> Findings {
    let Code { sections, functions } = functions::code(&read).unwrap_or_default();
    let (mut found, mut has_aes) = (Vec::new(), false);
    let mut rest = &functions[..];
    while let Some(start) = rest.first().map(|first| first.offsets.start) {
        let batch;
        (batch, rest) = rest.split_at(rest.partition_point(|it| it.offsets.end - start <= BATCH_BYTES).max(1));
        let Some(code) = read(start, (batch[batch.len() - 1].offsets.end - start) as usize) else { break };
        let mut suspects = &suspects(&code, !has_aes)[..];
        for function in batch {
            let [from, to] = [function.offsets.start, function.offsets.end].map(|at| (at - start) as usize);
            let own = suspects.split_off(..suspects.partition_point(|at| *at < to)).unwrap_or_default();
            if let Some(last) = own.last().and_then(|last| last.checked_sub(from)) {
                let code = &code[from..to];
                let mut near = instructions(code).take_while(|(at, _)| *at <= last).map(|(_, it)| it);
                if near.any(|it| kind_of(&it).is_some() || it.opcode() == Opcode::AESENC && !has_aes) {
                    has_aes |= instructions(code).any(|(_, it)| it.opcode() == Opcode::AESENC);
                    found.extend(in_function(function, code).unwrap_or_default());
                }
            }
        }
    }
    // Certified code for cryptography hashes its own bytes.
    let room = |kind, room| if has_aes && kind != Kind::SavesX87 { MAY_BE_CHECKED } else { room };
    let telltales = found.into_iter().map(|(kind, (offset, bytes))| (offset, room(kind, bytes)));
    let readers = counter::find(&read, sections.into_iter(), &functions).unwrap_or_default();
    Findings { telltales: telltales.take(MOST_TELLTALES).collect(), readers }
}

/// One that a thread can reach from the instruction at `entry`, by direct jumps and calls within `code`.
///
/// A table may follow a call that never returns. So past a call, only those count whose bytes seldom come by chance.
pub fn find_from(code: &[u8], entry: usize) -> Option<Kind> {
    use Opcode::*;
    suspects(code, false).first()?;
    let (mut is_seen, mut ways) = (alloc::vec![false; code.len()], [alloc::vec![entry], Vec::new()]);
    while let Some((at, is_past_call)) = ways[0].pop().zip(Some(false)).or_else(|| ways[1].pop().zip(Some(true))) {
        if is_seen.get_mut(at).is_none_or(|seen| core::mem::replace(seen, true)) || code[at..].starts_with(&[0, 0]) {
            continue;
        }
        let Ok(instruction) = InstDecoder::default().decode_slice(&code[at..]) else { continue };
        let (opcode, next) = (instruction.opcode(), at + length(&instruction));
        if let Some(kind) = kind_of(&instruction).filter(|_| !is_past_call || is_rare_by_chance(opcode)) {
            return Some(kind);
        }
        let distance = (opcode.is_jcc() || matches!(opcode, JMP | CALL)).then(|| distance_of(&instruction)).flatten();
        ways[usize::from(is_past_call)].extend(distance.map(|distance| next.wrapping_add_signed(distance)));
        if !matches!(opcode, JMP | RETURN | UD2 | HLT | INT) {
            ways[usize::from(is_past_call || opcode == CALL)].push(next);
        }
    }
    None
}

/// One whose bytes seldom come by chance, in code whose entries are not known.
///
/// Decoding that starts at a wrong byte falls into step within a few instructions, so it passes over operands. What follows
/// one that was meant to run leads to a jump or a return, which a table's bytes seldom do. `code` starts at a multiple of eight.
pub fn find_anywhere(code: &[u8]) -> Option<Kind> {
    let decoded = |at: usize| InstDecoder::default().decode_slice(&code[at..]).ok();
    let is_rare = |at: &usize| decoded(*at).is_some_and(|it| kind_of(&it).is_some() && is_rare_by_chance(it.opcode()));
    let last = suspects(code, false).into_iter().rfind(is_rare)?;
    // Zeroes fill the gaps between functions, and an odd number of them would swallow the next byte.
    let past = |at: usize| at + decoded(at).filter(|_| code[at] != 0).map_or(1, |it| length(&it));
    let leads_on = |at: &usize| {
        let mut run = instructions(&code[*at..]).take_while(|(offset, _)| code[at + offset] != 0);
        // Most tables among code hold addresses.
        let is_in_address = matches!(code[at & !7..], [_, _, _, _, _, 1..=0x7f, 0, 0, ..]);
        !is_in_address && run.any(|(_, it)| matches!(it.opcode(), Opcode::JMP | Opcode::RETURN))
    };
    let starts = core::iter::successors(Some(0), |&at| Some(past(at)).filter(|next| *next <= last));
    kind_of(&decoded(starts.filter(is_rare).find(leads_on)?)?)
}

fn is_rare_by_chance(opcode: Opcode) -> bool {
    !matches!(opcode, Opcode::FNSTENV | Opcode::FNSAVE | Opcode::LSL)
}

/// How far a jump or a call goes, if it says.
fn distance_of(instruction: &Instruction) -> Option<isize> {
    match instruction.operand(0) {
        Operand::ImmediateI8 { imm } => Some(imm.into()),
        Operand::ImmediateI32 { imm } => Some(imm as isize),
        _ => None,
    }
}

/// The offsets of bytes that could be the opcode of a telltale, or if `with_aes`, of `aesenc`.
fn suspects(code: &[u8], with_aes: bool) -> Vec<usize> {
    suspects_where(code, |[first, second, third]| {
        let saves_x87 = (first & 0xfb == 0xd9) & (second & 0x38 == 0x30) & (second < 0xc0);
        let is_other = (third >= 0xc0) & (second == 0x03) | (third >= 0xf0) & (second == 0xc7);
        let is_rare = (second == 0x01) & (third == 0xfd) | with_aes & (second == 0x38) & (third == 0xdc);
        saves_x87 | (first == 0x0f) & (is_other | is_rare)
    })
}

/// The offsets from which three bytes pass a test, which should have no branches.
pub(crate) fn suspects_where(code: &[u8], is_suspect: impl Fn([u8; 3]) -> bool) -> Vec<usize> {
    let (mut found, byte) = (Vec::new(), |at: usize| code.get(at).copied().unwrap_or(0));
    for start in (0..code.len()).step_by(BLOCK_BYTES) {
        let has_any = |block: &[u8; BLOCK_BYTES + 2]| {
            (0..BLOCK_BYTES).fold(false, |any, at| any | is_suspect([block[at], block[at + 1], block[at + 2]]))
        };
        if code[start..].first_chunk().is_none_or(has_any) {
            found.extend((start..start + BLOCK_BYTES).filter(|&at| is_suspect([byte(at), byte(at + 1), byte(at + 2)])));
        }
    }
    found
}

pub(crate) fn length(instruction: &Instruction) -> usize {
    instruction.len().to_const() as usize
}

/// Each with its offset, up to the first bytes that are none.
fn instructions(code: &[u8]) -> impl Iterator<Item = (usize, Instruction)> {
    let at = |offset: usize| Some((offset, InstDecoder::default().decode_slice(&code[offset..]).ok()?));
    core::iter::successors(at(0), move |(offset, instruction)| at(offset + length(instruction)))
}

/// A function's instructions. All offsets are from its start.
pub(crate) struct Whole {
    pub instructions: Vec<(usize, Instruction)>,
    pub end: usize,
    /// Where its own jumps lead, and its end.
    entries: Vec<usize>,
    has_unknown_entries: bool,
}

/// Gives nothing unless the whole function reads as code. To patch a table would change what its program computes.
pub(crate) fn whole_function(function: &Function, code: &[u8]) -> Option<Whole> {
    use Opcode::*;
    let mut all: Vec<_> = instructions(code).collect();
    if !function.is_sized {
        all.truncate(all.iter().position(|(_, it)| matches!(it.opcode(), RETURN | JMP))? + 1);
    }
    let end = all.last().filter(|(_, it)| matches!(it.opcode(), RETURN | JMP | CALL | UD2 | HLT | INT | NOP));
    let end = end.map(|(at, it)| at + length(it)).filter(|end| *end == code.len() || !function.is_sized)?;
    let (mut entries, mut has_unknown_entries) = (alloc::vec![end], false);
    for (at, instruction) in all.iter().filter(|(_, it)| it.opcode().is_jcc() || it.opcode() == JMP) {
        match distance_of(instruction).map(|distance| (at + length(instruction)).wrapping_add_signed(distance)) {
            Some(target) if target < end => entries.push(all[all.binary_search_by_key(&target, |it| it.0).ok()?].0),
            // A switch's table, or a cold part that lies elsewhere, may lead to any instruction.
            target => has_unknown_entries |= target.is_none() || instruction.opcode() != JMP,
        }
    }
    Some(Whole { instructions: all, end, entries, has_unknown_entries })
}

fn in_function(function: &Function, code: &[u8]) -> Option<Vec<(Kind, Telltale)>> {
    let Whole { instructions: all, mut entries, has_unknown_entries, .. } = whole_function(function, code)?;
    entries.sort_unstable();
    let telltale = |(at, instruction): &(usize, Instruction)| {
        let next_entry = entries[entries.partition_point(|entry| entry <= at)];
        let room = if has_unknown_entries { length(instruction) } else { next_entry - at };
        Some((kind_of(instruction)?, (function.offsets.start + *at as u64, room.try_into().unwrap_or(u8::MAX))))
    };
    Some(all.iter().filter_map(telltale).collect())
}

#[cfg(test)]
mod tests {
    extern crate std;
    use super::*;
    use proptest::{prelude::*, sample::Index};

    const FNSTENV: [u8; 2] = [0xd9, 0x37];

    fn rooms(parts: &[&[u8]]) -> Vec<u8> {
        let code = parts.concat();
        let found = in_function(&Function { offsets: 0..code.len() as u64, is_sized: true }, &code);
        found.into_iter().flatten().map(|(_, (_, room))| room).collect()
    }

    fn find_in(file: &[u8]) -> Vec<Telltale> {
        find(|offset, len| file.get(offset as usize..)?.get(..len).map(<[u8]>::to_vec)).telltales
    }

    #[test]
    fn room_ends_where_anything_else_could_come_in() {
        let nops = &[0x90; 4];
        assert_eq!(rooms(&[&FNSTENV, nops, &[0xc3]]), [7]);
        // je to the second nop; jmp rax; je to a cold part
        assert_eq!(rooms(&[&[0x74, 3], &FNSTENV, nops, &[0xc3]]), [3]);
        assert_eq!(rooms(&[&FNSTENV, nops, &[0xff, 0xe0]]), [2]);
        assert_eq!(rooms(&[&[0x74, 0x80], &FNSTENV, nops, &[0xc3]]), [2]);
    }

    #[test]
    fn bytes_within_an_instruction_or_a_table_are_no_telltale() {
        // mov rcx, rbx; xor eax, eax
        assert_eq!(rooms(&[&[0x48, 0x89, 0xd9, 0x31, 0xc0, 0xc3]]), []);
        assert_eq!(rooms(&[&[0xc3], &FNSTENV, &[0x06, 0xc3]]), []);
        assert_eq!(rooms(&[&[0xeb, 1], &FNSTENV, &[0xc3]]), []);
    }

    #[test]
    fn generated_code_is_followed_only_where_it_can_go() {
        let found = |parts: &[&[u8]]| find_from(&parts.concat(), 0);
        let (rdrand, call_rax) = (&[0x0f, 0xc7, 0xf0], &[0xff, 0xd0]);
        // je over a ret
        assert_eq!(found(&[&[0x74, 1, 0xc3], &FNSTENV]), Some(Kind::SavesX87));
        assert_eq!(found(&[call_rax, rdrand]), Some(Kind::ReadsHost("rdrand")));
        // A table after a return or a call, and the operand of `mov eax`.
        assert_eq!(
            [found(&[&[0xc3], rdrand]), found(&[call_rax, &FNSTENV]), found(&[&[0xb8], rdrand, &[0]])],
            [None; 3]
        );
    }

    #[test]
    fn code_with_no_known_entry_is_told_from_operands_and_tables() {
        let found = |parts: &[&[u8]]| find_anywhere(&parts.concat()).is_some();
        let (rdrand, ret) = (&[0x48, 0x0f, 0xc7, 0xf0], &[0xc3]);
        for gap in [&[][..], &[0], &[0; 2], &[0; 15], &[0xcc; 7]] {
            assert!(found(&[ret, gap, rdrand, ret]), "{gap:?}");
        }
        // The offset of a call, a table that ends in zeroes, and two bytes that any table has.
        assert!(!found(&[&[0xe8], &rdrand[1..], &[0xff], ret]));
        assert!(!found(&[ret, rdrand, &[0; 8], ret]));
        assert!(!found(&[ret, &FNSTENV, ret]));
        // Addresses in a switch's table, which go on as `nop; lodsb; jg` and as `ret`.
        assert!([0x7fac_90f1_c70f_u64, 0x7fac_c3f1_c70f].iter().all(|it| !found(&[&it.to_le_bytes()])));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 300, ..Default::default() })]

        #[test]
        fn a_damaged_file_causes_no_panic(edits in prop::collection::vec((any::<Index>(), any::<bool>(), any::<u8>()), 0..200)) {
            let mut file = std::fs::read("/lib/x86_64-linux-gnu/libgcc_s.so.1").unwrap();
            prop_assert!(!find_in(&file).is_empty());
            for (place, is_in_headers, byte) in edits {
                let from = if is_in_headers && byte > 230 { file.len() - 2048 } else { 0 };
                *place.get_mut(&mut file[from..]) = byte;
            }
            prop_assert!(find_in(&file).iter().all(|(offset, _)| *offset < file.len() as u64));
        }
    }
}
