//! The start of a core file, in the form that Linux writes and debuggers read.

use alloc::vec::Vec;
use core::ops::Range;
use object::elf::{
    EM_X86_64, ET_CORE, NT_AUXV, NT_FILE, NT_FPREGSET, NT_PRPSINFO, NT_PRSTATUS, NT_SIGINFO, PT_LOAD, PT_NOTE,
};

const PAGE: usize = 4096;
const FILE_HEADER_BYTES: usize = 64;
/// The count of program headers has 16 bits, and one of them is for the notes.
pub const MAX_SEGMENTS: usize = 65_000;

pub struct Core {
    pub pid: u32,
    pub name: Vec<u8>,
    pub arguments: Vec<u8>,
    /// The `siginfo_t` of the signal that killed it, if one did.
    pub signal: Option<[u8; 128]>,
    pub auxv: Vec<[u64; 2]>,
    /// A debugger starts at the first.
    pub threads: Vec<Thread>,
    pub files: Vec<MappedFile>,
    pub segments: Vec<Segment>,
}

pub struct Thread {
    pub tid: u32,
    /// Linux's `user_regs_struct`.
    pub registers: [u64; 27],
    /// As `fxsave` writes them.
    pub floating_point: [u8; 512],
}

pub struct MappedFile {
    pub range: Range<usize>,
    pub offset: u64,
    pub path: Vec<u8>,
}

/// Whole pages of memory. The file holds the first `stored_bytes`, and the rest are a mapped file's or zero.
pub struct Segment {
    pub range: Range<usize>,
    pub stored_bytes: usize,
    /// `PF_` bits.
    pub flags: u32,
}

fn words(words: impl IntoIterator<Item = u64>) -> Vec<u8> {
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

/// Zeroes, with these bytes at these offsets.
fn structure(len: usize, fields: &[(usize, &[u8])]) -> Vec<u8> {
    let mut bytes = alloc::vec![0; len];
    fields.iter().for_each(|(at, field)| bytes[*at..][..field.len()].copy_from_slice(field));
    bytes
}

fn add_note(notes: &mut Vec<u8>, kind: u32, contents: &[u8]) {
    notes.extend([5, contents.len() as u32, kind].map(u32::to_le_bytes).as_flattened());
    notes.extend(b"CORE\0\0\0\0".iter().chain(contents));
    notes.resize(notes.len().next_multiple_of(4), 0);
}

impl Core {
    /// All that comes before the segments' stored bytes, which follow in order.
    pub fn head(&self) -> Vec<u8> {
        let (notes, count) = (self.notes(), self.segments.len() + 1);
        let mut head = structure(
            FILE_HEADER_BYTES,
            &[
                (0, b"\x7fELF\x02\x01\x01"),
                (16, [ET_CORE, EM_X86_64, 1].map(u16::to_le_bytes).as_flattened()),
                (32, &[FILE_HEADER_BYTES as u8]),
                (
                    52,
                    [FILE_HEADER_BYTES as u16, crate::HEADER_BYTES as u16, count as u16]
                        .map(u16::to_le_bytes)
                        .as_flattened(),
                ),
            ],
        );
        let mut add_header = |kind: u32, flags: u32, offset, range: &Range<usize>, stored_bytes, alignment| {
            head.extend([kind, flags].map(u32::to_le_bytes).as_flattened());
            head.extend(words([offset, range.start, 0, stored_bytes, range.len(), alignment].map(|word| word as u64)));
        };
        let notes_at = FILE_HEADER_BYTES + count * crate::HEADER_BYTES as usize;
        add_header(PT_NOTE, 0, notes_at, &(0..0), notes.len(), 4);
        let mut offset = (notes_at + notes.len()).next_multiple_of(PAGE);
        for Segment { range, stored_bytes, flags } in &self.segments {
            add_header(PT_LOAD, *flags, offset, range, *stored_bytes, PAGE);
            offset += stored_bytes;
        }
        head.extend(notes);
        head.resize(head.len().next_multiple_of(PAGE), 0);
        head
    }

    fn notes(&self) -> Vec<u8> {
        let (mut notes, signal) = (Vec::new(), self.signal.as_ref().map_or(&[][..], |info| &info[..1]));
        let (name, arguments) =
            (&self.name[..self.name.len().min(15)], &self.arguments[..self.arguments.len().min(79)]);
        add_note(
            &mut notes,
            NT_PRPSINFO,
            &structure(136, &[(24, &self.pid.to_le_bytes()), (40, name), (56, arguments)]),
        );
        add_note(&mut notes, NT_AUXV, &words(self.auxv.as_flattened().iter().copied()));

        let place = |file: &MappedFile| [file.range.start as u64, file.range.end as u64, file.offset / PAGE as u64];
        let mut files =
            words([self.files.len() as u64, PAGE as u64].into_iter().chain(self.files.iter().flat_map(place)));
        files.extend(self.files.iter().flat_map(|file| file.path.iter().chain(&[0])));
        add_note(&mut notes, NT_FILE, &files);

        for thread in &self.threads {
            let fields = [(0, signal), (12, signal), (32, &thread.tid.to_le_bytes()), (112, &words(thread.registers))];
            add_note(&mut notes, NT_PRSTATUS, &structure(336, &fields));
            add_note(&mut notes, NT_FPREGSET, &thread.floating_point);
            self.signal.iter().for_each(|info| add_note(&mut notes, NT_SIGINFO, info));
        }
        notes
    }
}
