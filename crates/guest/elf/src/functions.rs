//! Where a file says that its functions are. Only from such a start can code be told from the tables that lie among it.

use alloc::vec::Vec;
use core::ops::Range;
use gimli::{BaseAddresses, CieOrFde, EhFrame, LittleEndian, UnwindSection};
use object::{
    LittleEndian as Le,
    elf::{self, FileHeader64, SectionHeader64, Sym64},
    pod,
    read::elf::FileHeader,
};

const MAX_SECTION_BYTES: u64 = 64 << 20;
const MAX_FUNCTION_BYTES: u64 = 1 << 20;
/// How much is looked at of a function whose symbol has no size, as is usual in assembly.
const UNSIZED_BYTES: u64 = 128;

pub struct Function {
    /// In the file.
    pub offsets: Range<u64>,
    /// Otherwise it is taken to end with its first return or jump.
    pub is_sized: bool,
}

/// Those that the unwinding tables or the symbols name, in order. None overlaps another.
pub fn functions(read: &impl Fn(u64, usize) -> Option<Vec<u8>>) -> Option<Vec<Function>> {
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
    // Go's compiler has no telltale instructions, and what is linked with it has unwinding tables.
    if let Some(symbols) = named(b".symtab").or(named(b".dynsym")).filter(|_| named(b".go.buildinfo").is_none()) {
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
    Some(functions)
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
