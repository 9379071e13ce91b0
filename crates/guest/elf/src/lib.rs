//! Turns an executable's headers into a checked plan for mapping it. Nothing here touches the machine.
#![no_std]

extern crate alloc;

pub mod core_file;
pub mod counter;
mod functions;
pub mod telltale;

use alloc::vec::Vec;
use core::ops::Range;
use object::{
    LittleEndian as Le,
    elf::{self, FileHeader64, ProgramHeader64},
    pod,
    read::elf::{FileHeader, NoteIterator},
};

const PAGE_BYTES: u64 = 4096;
const ADDRESS_LIMIT: u64 = 1 << 47;
const MAX_TABLE_BYTES: u64 = 65_536;
const MAX_PATH_BYTES: u64 = 4096;
pub const SCRIPT_HEAD_BYTES: usize = 256;
/// The size of one program header.
pub const HEADER_BYTES: u64 = size_of::<ProgramHeader64<Le>>() as u64;

/// A loadable segment. Addresses are as linked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Whole pages.
    pub pages: Range<u64>,
    /// Where the first page is in the file.
    pub offset: u64,
    /// The file's bytes end at this address.
    pub file_end: u64,
    /// The segment goes on past `file_end`, with zeroes.
    pub has_zeroes: bool,
    pub readable: bool,
    pub writable: bool,
    pub executable: bool,
}

/// An x86-64 program or dynamic linker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Elf {
    /// It may be loaded at any multiple of `alignment`.
    pub movable: bool,
    pub alignment: u64,
    /// The pages that cover every segment. Never empty.
    pub span: Range<u64>,
    pub segments: Vec<Segment>,
    /// Inside `span`, so that it is never in the guest kernel.
    pub entry: u64,
    pub headers_address: u64,
    pub header_count: u64,
    pub interpreter: Option<Vec<u8>>,
    pub executable_stack: bool,
    /// It has the note that glibc's start-up code brings.
    pub has_glibc: bool,
}

/// `read` gives exactly this many bytes from an offset in the file, or nothing.
pub fn parse(read: impl Fn(u64, usize) -> Option<Vec<u8>>) -> Option<Elf> {
    let read = |offset: u64, len: u64| (offset < ADDRESS_LIMIT).then(|| read(offset, len as usize))?;
    let head = read(0, size_of::<FileHeader64<Le>>() as u64)?;
    let header = FileHeader64::<Le>::parse(&*head).ok()?;
    let (kind, header_count) = (header.e_type.get(Le), u64::from(header.e_phnum.get(Le)));
    let sound = header.is_little_endian()
        && header.e_machine.get(Le) == elf::EM_X86_64
        && matches!(kind, elf::ET_EXEC | elf::ET_DYN)
        && u64::from(header.e_phentsize.get(Le)) == HEADER_BYTES
        && header_count * HEADER_BYTES <= MAX_TABLE_BYTES;
    sound.then_some(())?;
    let table_offset = header.e_phoff.get(Le);
    let table = read(table_offset, header_count * HEADER_BYTES)?;
    let table = pod::slice_from_all_bytes::<ProgramHeader64<Le>>(&table).ok()?;
    let of_type = |wanted| table.iter().filter(move |entry| entry.p_type.get(Le) == wanted);

    let loads = || of_type(elf::PT_LOAD).filter(|load| load.p_memsz.get(Le) > 0);
    let segments: Vec<Segment> = loads().map(segment).collect::<Option<_>>()?;
    let span = segments.iter().map(|it| it.pages.start).min()?..segments.iter().map(|it| it.pages.end).max()?;
    let alignments = loads().map(|load| load.p_align.get(Le)).filter(|align| align.is_power_of_two());
    let headers_address = loads().find_map(|load| {
        let inside = table_offset.checked_sub(load.p_offset.get(Le))?;
        (inside < load.p_filesz.get(Le)).then(|| load.p_vaddr.get(Le) + inside)
    });
    let interpreter = match of_type(elf::PT_INTERP).next() {
        Some(entry) => {
            let len = Some(entry.p_filesz.get(Le)).filter(|len| (2..=MAX_PATH_BYTES).contains(len))?;
            let path = read(entry.p_offset.get(Le), len).filter(|path| path.ends_with(&[0]))?;
            path.split(|&byte| byte == 0).next().map(<[u8]>::to_vec)
        }
        None => None,
    };
    let has_abi_tag = |entry: &ProgramHeader64<Le>| {
        let bytes = read(entry.p_offset.get(Le), entry.p_filesz.get(Le).min(PAGE_BYTES))?;
        let mut notes = NoteIterator::<FileHeader64<Le>>::new(Le, entry.p_align.get(Le), &bytes).ok()?;
        core::iter::from_fn(|| notes.next().ok()?)
            .find(|note| note.name() == elf::ELF_NOTE_GNU && note.n_type(Le) == elf::NT_GNU_ABI_TAG)
            .map(drop)
    };
    Some(Elf {
        has_glibc: of_type(elf::PT_NOTE).find_map(has_abi_tag).is_some(),
        movable: kind == elf::ET_DYN,
        alignment: alignments.fold(PAGE_BYTES, u64::max).min(1 << 30),
        entry: Some(header.e_entry.get(Le)).filter(|entry| span.contains(entry))?,
        span,
        segments,
        headers_address: headers_address.unwrap_or(0),
        header_count,
        interpreter,
        executable_stack: of_type(elf::PT_GNU_STACK).any(|stack| stack.p_flags.get(Le) & elf::PF_X != 0),
    })
}

fn segment(load: &ProgramHeader64<Le>) -> Option<Segment> {
    let (address, offset) = (load.p_vaddr.get(Le), load.p_offset.get(Le));
    let (file_bytes, memory_bytes) = (load.p_filesz.get(Le), load.p_memsz.get(Le));
    let end = address.checked_add(memory_bytes).filter(|&end| end <= ADDRESS_LIMIT)?;
    let allows = |flag| load.p_flags.get(Le) & flag != 0;
    let lead = address % PAGE_BYTES;
    let mappable = file_bytes == 0 || (offset % PAGE_BYTES == lead && offset < ADDRESS_LIMIT);
    (file_bytes <= memory_bytes && mappable).then(|| Segment {
        pages: address - lead..end.next_multiple_of(PAGE_BYTES),
        offset: if file_bytes == 0 { 0 } else { offset - lead },
        file_end: if file_bytes == 0 { address - lead } else { address + file_bytes },
        has_zeroes: memory_bytes > file_bytes,
        readable: allows(elf::PF_R),
        writable: allows(elf::PF_W),
        executable: allows(elf::PF_X),
    })
}

/// The interpreter and optional argument of a `#!` line, from a file's first [`SCRIPT_HEAD_BYTES`].
pub fn parse_script(head: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
    let blank = |byte: &u8| matches!(byte, b' ' | b'\t');
    let line = head.strip_prefix(b"#!")?.split(|byte| matches!(byte, b'\n' | 0)).next()?;
    let cut_short = line.len() + 2 == SCRIPT_HEAD_BYTES;
    let line = &line[line.iter().position(|byte| !blank(byte))?..];
    let Some(gap) = line.iter().position(blank) else { return (!cut_short).then_some((line, None)) };
    let (name, rest) = line.split_at(gap);
    let argument = rest.iter().position(|byte| !blank(byte)).zip(rest.iter().rposition(|byte| !blank(byte)));
    Some((name, argument.map(|(first, last)| &rest[first..=last])))
}

#[cfg(test)]
mod tests {
    extern crate std;
    use super::*;
    use proptest::prelude::*;

    fn parse_bytes(file: &[u8]) -> Option<Elf> {
        parse(|offset, len| file.get(offset as usize..)?.get(..len).map(<[u8]>::to_vec))
    }

    fn real_headers() -> Vec<u8> {
        std::fs::read("/bin/true").unwrap()[..4096].to_vec()
    }

    #[test]
    fn reads_a_real_program() {
        let elf = parse_bytes(&real_headers()).unwrap();
        assert_eq!(elf.interpreter.unwrap(), b"/lib64/ld-linux-x86-64.so.2");
        assert!(elf.segments.iter().any(|it| it.pages.contains(&elf.entry) && it.executable));
        assert_eq!(elf.headers_address, elf.span.start + 64);
    }

    #[test]
    fn script_lines() {
        assert_eq!(parse_script(b"#!/bin/sh\nx y"), Some((&b"/bin/sh"[..], None)));
        assert_eq!(parse_script(b"#! a \t b c \n"), Some((&b"a"[..], Some(&b"b c"[..]))));
        assert_eq!(parse_script(b"#!  \na"), None);
        assert_eq!(parse_script(&[&b"#!"[..], &[b'a'; 254]].concat()), None);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, ..Default::default() })]

        /// The loader does plain arithmetic on the plan, so whatever is accepted must keep it in range.
        #[test]
        fn damaged_headers_are_refused_or_safe_to_map(
            edits in prop::collection::vec(
                (0..100_usize, prop_oneof![any::<u64>(), 0..70_000_u64, (0..64_u32).prop_map(|bits| u64::MAX >> bits)]),
                1..5,
            ),
            len in prop_oneof![9 => Just(4096), 1 => 0..1000_usize],
        ) {
            let mut file = real_headers();
            for (word, value) in edits {
                file[word * 8..][..8].copy_from_slice(&value.to_le_bytes());
            }
            if let Some(elf) = parse_bytes(&file[..len]) {
                prop_assert!(!elf.span.is_empty() && elf.span.end <= ADDRESS_LIMIT && elf.alignment.is_power_of_two());
                prop_assert!(elf.span.contains(&elf.entry) && elf.headers_address < ADDRESS_LIMIT);
                for Segment { pages, offset, file_end, .. } in elf.segments {
                    prop_assert!((pages.start | pages.end | offset) % PAGE_BYTES == 0 && offset < ADDRESS_LIMIT);
                    prop_assert!([elf.span.start, pages.start, file_end, pages.end, elf.span.end].is_sorted());
                }
            }
        }
    }
}
