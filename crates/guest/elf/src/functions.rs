//! Where a file says that its functions are. Only from such a start can code be told from the tables that lie among it.

use alloc::vec::Vec;
use core::ops::Range;
use gimli::{BaseAddresses, CieOrFde, EhFrame, LittleEndian, UnwindSection};
use object::{
    LittleEndian as Le, U32, U64,
    elf::{self, FileHeader64, SectionHeader64, Sym64},
    pod,
    read::elf::FileHeader,
};

const MAX_SECTION_BYTES: u64 = 64 << 20;
const MAX_FUNCTION_BYTES: u64 = 1 << 20;
/// How much is looked at of a function whose symbol has no size, as is usual in assembly.
const UNSIZED_BYTES: u64 = 128;
const GO_MAGICS: [u32; 2] = [0xffff_fff0, 0xffff_fff1];
/// Go starts each function at a multiple of this.
const GO_ALIGNMENT: u64 = 32;

pub struct Function {
    /// In the file.
    pub offsets: Range<u64>,
    /// Otherwise it is taken to end with its first return or jump.
    pub is_sized: bool,
}

#[derive(Default)]
pub struct Code {
    /// In the file.
    pub sections: Vec<Range<u64>>,
    /// Those that the unwinding tables, the symbols or Go's table name, in order. None overlaps another.
    pub functions: Vec<Function>,
}

pub fn code(read: &impl Fn(u64, usize) -> Option<Vec<u8>>) -> Option<Code> {
    let head = read(0, size_of::<FileHeader64<Le>>())?;
    let header = FileHeader64::<Le>::parse(&*head).ok().filter(|header| header.e_machine.get(Le) == elf::EM_X86_64)?;
    let table = read(header.e_shoff.get(Le), usize::from(header.e_shnum.get(Le)) * size_of::<SectionHeader64<Le>>())?;
    let sections: &[SectionHeader64<Le>] = pod::slice_from_all_bytes(&table).ok()?;
    let contents = |section: &SectionHeader64<Le>| {
        let bytes = Some(section.sh_size.get(Le)).filter(|bytes| *bytes <= MAX_SECTION_BYTES);
        bytes.and_then(|bytes| read(section.sh_offset.get(Le), bytes as usize)).unwrap_or_default()
    };
    let names = contents(sections.get(usize::from(header.e_shstrndx.get(Le)))?);
    let named = |name: &[u8]| {
        let is_named = |rest: &[u8]| rest.strip_prefix(name).is_some_and(|after| after.first() == Some(&0));
        sections.iter().find(|section| names.get(section.sh_name.get(Le) as usize..).is_some_and(is_named))
    };

    let mut spans = named(b".eh_frame").map_or_else(Vec::new, |it| unwound(&contents(it), it.sh_addr.get(Le)));
    let go_table = named(b".gopclntab").or(named(b".data.rel.ro.gopclntab"));
    if let Some((table, text)) = go_table.zip(named(b".text")).filter(|_| named(b".symtab").is_none()) {
        spans.extend(of_go(read, table.sh_offset.get(Le), text).into_iter().flatten());
    }
    if let Some(symbols) = named(b".symtab").or(named(b".dynsym")) {
        let bytes = contents(symbols);
        let symbols = pod::slice_from_all_bytes::<Sym64<Le>>(&bytes).unwrap_or_default().iter();
        let symbols = symbols.filter(|symbol| symbol.st_type() == elf::STT_FUNC);
        spans.extend(symbols.map(|symbol| (symbol.st_value.get(Le), symbol.st_size.get(Le))));
    }
    // Of two with one start, the shorter is the surer: a symbol's size may take in a table.
    spans.sort_unstable_by_key(|&(start, bytes)| (start, bytes.wrapping_sub(1)));

    let code = sections.iter().filter(|section| section.sh_flags.get(Le) & u64::from(elf::SHF_EXECINSTR) != 0);
    let code: Vec<_> = code.take(64).collect();
    let mut functions = Vec::<Function>::new();
    for (start, bytes) in spans.into_iter().filter(|(_, bytes)| *bytes <= MAX_FUNCTION_BYTES) {
        let offsets = code.iter().find_map(|section| {
            let (base, size) = (section.sh_offset.get(Le), section.sh_size.get(Le));
            let from = start.checked_sub(section.sh_addr.get(Le)).filter(|from| *from < size)?;
            let to = size.min(from.checked_add(if bytes == 0 { UNSIZED_BYTES } else { bytes })?);
            Some(base.checked_add(from)?..base.checked_add(to)?)
        });
        let Some(offsets) = offsets else { continue };
        match functions.last_mut() {
            Some(last) if !last.is_sized && last.offsets.start < offsets.start => {
                last.offsets.end = last.offsets.end.min(offsets.start);
            }
            Some(last) if offsets.start < last.offsets.end => continue,
            _ => {}
        }
        functions.push(Function { offsets, is_sized: bytes > 0 });
    }
    let span =
        |it: &&SectionHeader64<Le>| it.sh_offset.get(Le)..it.sh_offset.get(Le).saturating_add(it.sh_size.get(Le));
    Some(Code { sections: code.iter().map(span).collect(), functions })
}

/// The address and the length of each function in the table that Go keeps at this offset, since 1.18, for its own stack traces.
fn of_go(
    read: &impl Fn(u64, usize) -> Option<Vec<u8>>,
    offset: u64,
    text: &SectionHeader64<Le>,
) -> Option<Vec<(u64, u64)>> {
    let header = read(offset, 9 * size_of::<u64>())?;
    let words: &[U64<Le>] = pod::slice_from_all_bytes(&header).ok()?;
    let [magic, count, base, entries_at] = [0, 1, 3, 8].map(|nth| words[nth].get(Le));
    if !GO_MAGICS.contains(&(magic as u32)) || count >= MAX_SECTION_BYTES / 8 {
        return None;
    }
    // Each begins with its function's offset from the base, and the last with where they end.
    let entries = read(offset.checked_add(entries_at)?, count as usize * 8 + 4)?;
    let words: &[U32<Le>] = pod::slice_from_all_bytes(&entries).ok()?;
    let starts: Vec<u64> = words.iter().step_by(2).map(|word| word.get(Le).into()).collect();
    // From 1.26 on it names no base. That is the section's start if Go's code fills it.
    let fills_text = text.sh_size.get(Le).abs_diff(*starts.last()?) < GO_ALIGNMENT;
    let base = Some(base).filter(|base| *base != 0).or(fills_text.then_some(text.sh_addr.get(Le)))?;
    starts.array_windows().map(|[start, end]| base.checked_add(*start).zip(end.checked_sub(*start))).collect()
}

/// The address and the length of all that an `.eh_frame` section describes.
fn unwound(section: &[u8], address: u64) -> Vec<(u64, u64)> {
    let (frames, bases) = (EhFrame::new(section, LittleEndian), BaseAddresses::default().set_eh_frame(address));
    let (mut entries, mut spans) = (frames.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        if let CieOrFde::Fde(entry) = entry {
            spans.extend(entry.parse(EhFrame::cie_from_offset).map(|it| (it.initial_address(), it.len())));
        }
    }
    spans
}
