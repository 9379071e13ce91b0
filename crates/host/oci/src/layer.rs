//! Reads the entries of a tar archive, in any of the forms that its writers use.

use crate::invalid;
use std::{
    collections::VecDeque,
    ffi::OsStr,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
};
use tar_core::{
    EntryType, HEADER_SIZE, SparseEntry,
    parse::{Limits, ParseEvent, ParsedEntry, Parser},
};

/// The most that may describe one entry, its map of holes included.
const MAX_HEADER_BYTES: usize = 64 << 20;

pub struct Entry {
    pub kind: EntryType,
    pub path: PathBuf,
    /// A link's.
    pub target: PathBuf,
    pub mode: u32,
    pub owners: [u64; 2],
    pub modified_s: u64,
    /// What `setcap` gave it, or nothing.
    pub capabilities: Vec<u8>,
    /// With its holes.
    pub len: u64,
    /// Its parts that are in the archive, in the archive's order.
    extents: Vec<SparseEntry>,
}

impl Entry {
    fn new(entry: &ParsedEntry, len: u64, extents: Vec<SparseEntry>) -> Self {
        let path = |bytes: &[u8]| PathBuf::from(OsStr::from_bytes(bytes));
        let capabilities = entry.xattrs.iter().rev().find(|(name, _)| **name == *b"security.capability");
        // Linux refuses a value of any other length.
        let capabilities = capabilities.filter(|(_, value)| matches!(value.len(), 20 | 24));
        Self {
            kind: kind_of(entry),
            path: path(&entry.path),
            target: path(entry.link_target.as_deref().unwrap_or_default()),
            mode: entry.mode,
            owners: [entry.uid, entry.gid],
            modified_s: entry.mtime,
            capabilities: capabilities.map(|(_, value)| value.to_vec()).unwrap_or_default(),
            len,
            extents,
        }
    }
}

/// The oldest form has no kind for folders, and ends their names with a slash.
fn kind_of(entry: &ParsedEntry) -> EntryType {
    const KIND_AT: usize = 156;
    let is_old_folder = entry.header.as_bytes()[KIND_AT] == 0 && entry.path.ends_with(b"/");
    if is_old_folder { EntryType::Directory } else { entry.entry_type }
}

/// Container runtimes read no contents after these, whatever size their headers give.
fn is_header_only(kind: EntryType) -> bool {
    use EntryType::*;
    matches!(kind, Link | Symlink | Char | Block | Directory | Fifo)
}

pub struct Layer<R> {
    parser: Parser,
    /// What has been read ahead, and comes before the rest.
    ahead: VecDeque<u8>,
    rest: R,
    /// Of the last entry's contents.
    unread_bytes: u64,
    padding_bytes: u64,
}

fn cut_short() -> io::Error {
    invalid("it is cut short".to_owned())
}

impl<R: Read> Layer<R> {
    pub fn new(rest: R) -> Self {
        let mut parser = Parser::new(Limits { max_metadata_size: MAX_HEADER_BYTES as u32, ..Limits::permissive() });
        parser.set_allow_empty_path(true);
        // A date before 1970 is one.
        parser.set_ignore_pax_errors(true);
        Self { parser, ahead: VecDeque::new(), rest, unread_bytes: 0, padding_bytes: 0 }
    }

    fn pass(&mut self, bytes: u64, to: &mut impl io::Write) -> io::Result<bool> {
        Ok(io::copy(&mut (&mut self.ahead).chain(&mut self.rest).take(bytes), to)? == bytes)
    }

    pub fn next(&mut self) -> io::Result<Option<Entry>> {
        self.pass(self.unread_bytes, &mut io::sink())?.then_some(()).ok_or_else(cut_short)?;
        // `umoci insert` does not pad its last file, and container runtimes accept that.
        self.pass(self.padding_bytes, &mut io::sink())?;
        loop {
            let event = self.parser.parse(self.ahead.make_contiguous()).map_err(|error| invalid(error.to_string()))?;
            let (consumed, stored_bytes, entry) = match event {
                ParseEvent::End { .. } => return Ok(None),
                ParseEvent::NeedData { min_bytes } => match self.read_ahead(min_bytes)? {
                    true => continue,
                    false => return self.ahead.iter().all(|byte| *byte == 0).then_some(None).ok_or_else(cut_short),
                },
                ParseEvent::GlobalExtensions { consumed, .. } => {
                    self.ahead.drain(..consumed);
                    continue;
                }
                ParseEvent::Entry { consumed, entry } => {
                    let length = if is_header_only(kind_of(&entry)) { 0 } else { entry.size };
                    (consumed, length, Entry::new(&entry, length, vec![SparseEntry { offset: 0, length }]))
                }
                ParseEvent::SparseEntry { consumed, entry, sparse_map, real_size } => {
                    (consumed, entry.size, Entry::new(&entry, real_size, sparse_map))
                }
            };
            let end = entry.extents.iter().try_fold(0, |end, extent| {
                extent.offset.checked_add(extent.length).filter(|own| end <= extent.offset && *own <= entry.len)
            });
            if end.is_none() || entry.extents.iter().map(|extent| extent.length).sum::<u64>() != stored_bytes {
                return Err(invalid(format!("{:?}: its map of holes does not fit its size", entry.path)));
            }
            self.ahead.drain(..consumed);
            (self.unread_bytes, self.padding_bytes) = (stored_bytes, stored_bytes.wrapping_neg() % HEADER_SIZE as u64);
            return Ok(Some(entry));
        }
    }

    /// Says whether there was any more. The parser starts over each time, so a long header is read in growing steps.
    fn read_ahead(&mut self, least_bytes: usize) -> io::Result<bool> {
        if least_bytes > MAX_HEADER_BYTES {
            return Err(invalid("an entry's header is too long".to_owned()));
        }
        let more = least_bytes.max(2 * self.ahead.len()) - self.ahead.len();
        Ok(io::copy(&mut (&mut self.rest).take(more as u64), &mut self.ahead)? > 0)
    }

    /// Writes the contents of the last entry into an empty file.
    pub fn write(&mut self, entry: &Entry, file: &mut File) -> io::Result<()> {
        for extent in &entry.extents {
            file.seek(SeekFrom::Start(extent.offset))?;
            self.pass(extent.length, file)?.then_some(()).ok_or_else(cut_short)?;
        }
        self.unread_bytes = 0;
        file.set_len(entry.len)
    }
}
