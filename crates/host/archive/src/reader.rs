//! Reads the entries of a tar archive, in any of the forms that its writers use.

use crate::invalid;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};
use std::{
    collections::VecDeque,
    ffi::OsStr,
    fs::File,
    io::{self, Read, Seek},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
};
use tar_core::{
    EntryType, HEADER_SIZE, SparseEntry,
    parse::{Limits, ParseEvent, ParsedEntry, Parser},
};

/// The most that may describe one entry, its map of holes included.
const MAX_HEADER_BYTES: usize = 1 << 20;
const COPY_BYTES: u64 = 256 << 10;

pub struct Entry {
    pub kind: EntryType,
    pub path: PathBuf,
    /// A link's.
    pub target: PathBuf,
    pub mode: u32,
    pub owners: [u64; 2],
    pub modified_s: u64,
    /// Within that second.
    pub modified_ns: u32,
    /// What `setcap` gave it, or nothing.
    pub capabilities: Vec<u8>,
    /// With its holes.
    pub len: u64,
    pub hole_bytes: u64,
}

impl Entry {
    fn new(entry: &ParsedEntry, len: u64, stored_bytes: u64) -> Self {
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
            modified_ns: part_of_second_ns(entry).unwrap_or(0),
            capabilities: capabilities.map(|(_, value)| value.to_vec()).unwrap_or_default(),
            len,
            hole_bytes: len.saturating_sub(stored_bytes),
        }
    }

    /// Whether it is a file, and all of it is in the archive.
    pub fn is_plain_file(&self) -> bool {
        self.kind == EntryType::Regular && self.hole_bytes == 0
    }

    /// Gives its time in whole seconds to what is at a path, and follows no link.
    pub fn date(&self, path: &Path) -> io::Result<()> {
        self.date_with(path, 0)
    }

    /// The same, with a part of a second.
    pub fn date_with(&self, path: &Path, part_ns: u32) -> io::Result<()> {
        let time = Timespec { tv_sec: self.modified_s.cast_signed(), tv_nsec: part_ns.into() };
        Ok(utimensat(CWD, path, &Timestamps { last_access: time, last_modification: time }, AtFlags::SYMLINK_NOFOLLOW)?)
    }
}

fn part_of_second_ns(entry: &ParsedEntry) -> Option<u32> {
    let mut records = tar_core::PaxExtensions::new(entry.pax?).map_while(Result::ok);
    let (_, digits) = records.find(|it| it.key_bytes() == b"mtime")?.value().ok()?.split_once('.')?;
    format!("{digits:0<9.9}").parse().ok()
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

/// As a [`Read`], it gives what the archive holds of the last entry.
pub struct Reader<R> {
    parser: Parser,
    most_header_bytes: usize,
    is_joined: bool,
    /// What has been read ahead, and comes before the rest.
    ahead: VecDeque<u8>,
    rest: R,
    /// The unread parts of the last entry, with their places in its file. None is empty.
    extents: VecDeque<SparseEntry>,
    padding_bytes: u64,
}

fn cut_short() -> io::Error {
    invalid("it is cut short")
}

impl<R: Read> Reader<R> {
    pub fn new(source: R) -> Self {
        Self::with_headers_up_to(MAX_HEADER_BYTES, source)
    }

    /// For one archive after another. It reads its source to the end.
    pub fn joined(source: R) -> Self {
        Self { is_joined: true, ..Self::new(source) }
    }

    pub fn with_headers_up_to(most_header_bytes: usize, rest: R) -> Self {
        let mut parser = Parser::new(Limits { max_metadata_size: most_header_bytes as u32, ..Limits::permissive() });
        parser.set_allow_empty_path(true);
        // A date before 1970 is one.
        parser.set_ignore_pax_errors(true);
        let (ahead, extents) = Default::default();
        Self { parser, most_header_bytes, is_joined: false, ahead, rest, extents, padding_bytes: 0 }
    }

    pub fn source(&mut self) -> &mut R {
        &mut self.rest
    }

    pub fn next_entry(&mut self) -> io::Result<Option<Entry>> {
        io::copy(self, &mut io::sink())?;
        // `umoci insert` does not pad its last file, and container runtimes accept that.
        let mut padding = (&mut self.ahead).chain(&mut self.rest).take(self.padding_bytes);
        let skipped = io::copy(&mut padding, &mut io::sink());
        self.padding_bytes = padding.limit();
        skipped?;
        loop {
            while self.is_joined && self.ahead.make_contiguous().starts_with(&[0; HEADER_SIZE]) {
                self.ahead.drain(..HEADER_SIZE);
            }
            let event = self.parser.parse(self.ahead.make_contiguous()).map_err(|error| invalid(error.to_string()))?;
            let (consumed, stored_bytes, entry, extents) = match event {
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
                    (consumed, length, Entry::new(&entry, length, length), vec![SparseEntry { offset: 0, length }])
                }
                ParseEvent::SparseEntry { consumed, entry, sparse_map, real_size } => {
                    (consumed, entry.size, Entry::new(&entry, real_size, entry.size), sparse_map)
                }
            };
            let end = extents.iter().try_fold(0, |end, extent| {
                extent.offset.checked_add(extent.length).filter(|own| end <= extent.offset && *own <= entry.len)
            });
            if end.is_none() || extents.iter().map(|extent| extent.length).sum::<u64>() != stored_bytes {
                return Err(invalid(format!("{:?}: its map of holes does not fit its size", entry.path)));
            }
            self.ahead.drain(..consumed);
            self.extents = extents.into_iter().filter(|extent| extent.length > 0).collect();
            self.padding_bytes = stored_bytes.wrapping_neg() % HEADER_SIZE as u64;
            return Ok(Some(entry));
        }
    }

    /// Says whether there was any more. The parser starts over each time, so a long header is read in growing steps.
    fn read_ahead(&mut self, least_bytes: usize) -> io::Result<bool> {
        if least_bytes > self.most_header_bytes {
            return Err(invalid("an entry's header is too long"));
        }
        let more = least_bytes.max(2 * self.ahead.len()) - self.ahead.len();
        Ok(io::copy(&mut (&mut self.rest).take(more as u64), &mut self.ahead)? > 0)
    }

    /// Writes the contents of the last entry into an empty file.
    pub fn write(&mut self, entry: &Entry, file: &mut File) -> io::Result<()> {
        let mut buffer = vec![0; entry.len.min(COPY_BYTES) as usize];
        while let Some(&SparseEntry { offset, .. }) = self.extents.front() {
            let bytes = self.read(&mut buffer)?;
            file.write_all_at(&buffer[..bytes], offset)?;
        }
        if entry.hole_bytes > 0 { file.set_len(entry.len) } else { Ok(()) }
    }
}

impl<R: Read + Seek> Reader<R> {
    /// Passes over the contents of the last entry without reading them, and gives the place where they begin.
    pub fn skip(&mut self) -> io::Result<u64> {
        let start = self.rest.stream_position()? - self.ahead.len() as u64;
        // The last byte is left to be read, which shows that it is there.
        if let Some(bytes) = self.extents.drain(..).map(|extent| extent.length).sum::<u64>().checked_sub(1) {
            self.rest.seek(io::SeekFrom::Start(start.saturating_add(bytes))).map_err(|_| cut_short())?;
            self.ahead.clear();
            self.extents.push_back(SparseEntry { offset: bytes, length: 1 });
        }
        Ok(start)
    }
}

impl<R: Read> Read for Reader<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Some(extent) = self.extents.front_mut().filter(|_| !into.is_empty()) else { return Ok(0) };
        let bytes = (&mut self.ahead).chain(&mut self.rest).take(extent.length).read(into)?;
        (extent.offset, extent.length) = (extent.offset + bytes as u64, extent.length - bytes as u64);
        self.extents.pop_front_if(|extent| extent.length == 0);
        if bytes == 0 { Err(cut_short()) } else { Ok(bytes) }
    }
}
