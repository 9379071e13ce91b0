//! The files that a client copies out of a member, as a tar archive. The guest chooses their names and sizes.

use crate::room::check_spare;
use lockstep_device::{
    Copied,
    layout::{MAX_COPIED_BYTES, MAX_COPIED_ENTRIES},
};
use rustix::fs::FileType;
use std::{
    ffi::OsStr,
    fs::File,
    io::{self, BufWriter, Seek, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};
use tar::{Builder, EntryType, Header};

const BLOCK_BYTES: u64 = 512;

pub struct Archive {
    builder: Builder<BufWriter<File>>,
    /// The name of the top entry.
    top: PathBuf,
    entries: usize,
    bytes: u64,
    /// What the current file still lacks, and the padding after that.
    owed: (u64, u64),
    error: Option<io::Error>,
    /// The kernel has had its last word.
    pub has_ended: bool,
}

fn broken() -> io::Error {
    io::Error::other("its kernel broke off")
}

impl Archive {
    pub fn new(folder: &Path, guest_path: &str) -> io::Result<Self> {
        let builder = Builder::new(BufWriter::new(tempfile::tempfile_in(folder)?));
        let top = Path::new(guest_path).file_name().unwrap_or(OsStr::new("root")).into();
        Ok(Self { builder, top, entries: 0, bytes: 0, owed: (0, 0), error: None, has_ended: false })
    }

    pub fn add(&mut self, piece: Copied) {
        self.has_ended |= matches!(piece, Copied::End { .. });
        self.error = self.error.take().or_else(|| self.try_add(piece).err());
    }

    fn try_add(&mut self, piece: Copied) -> io::Result<()> {
        match piece {
            Copied::End { why_not: Some(why) } => return Err(io::Error::other(why.to_owned())),
            Copied::Bytes(bytes) => {
                self.owed.0 = self.owed.0.checked_sub(bytes.len() as u64).ok_or_else(broken)?;
                check_spare(self.builder.get_ref().get_ref(), bytes.len() as u64)?;
                self.builder.get_mut().write_all(bytes)?;
                return Ok(());
            }
            _ if self.owed.0 > 0 => return Err(broken()),
            _ => self.builder.get_mut().write_all(&vec![0; std::mem::take(&mut self.owed.1) as usize])?,
        }
        let Copied::Entry { name, mode, modified_s, modified_ns, size, target } = piece else { return Ok(()) };
        (self.entries, self.bytes) = (self.entries + 1, self.bytes.saturating_add(size));
        if self.entries > MAX_COPIED_ENTRIES || self.bytes > MAX_COPIED_BYTES {
            return Err(broken());
        }
        let below = Path::new(OsStr::from_bytes(name));
        let path: PathBuf = self.top.join(below.strip_prefix("/").unwrap_or(below)).components().collect();
        let mut header = Header::new_gnu();
        header.set_mode(mode & 0o1777);
        match modified_s.cast_signed() {
            0.. => header.set_mtime(modified_s),
            // A time before 1970 is in two's complement, here and for GNU tar.
            early => header.as_old_mut().mtime.copy_from_slice(&i128::from(early).to_be_bytes()[4..]),
        }
        header.set_size(0);
        let kind = FileType::from_raw_mode(mode);
        if !matches!(kind, FileType::RegularFile | FileType::Directory | FileType::Symlink | FileType::Fifo) {
            return Ok(());
        } else if modified_s.cast_signed() >= 0 && (1..1_000_000_000).contains(&modified_ns) {
            self.builder.append_pax_extensions([("mtime", format!("{modified_s}.{modified_ns:09}").as_bytes())])?;
        }
        match kind {
            FileType::RegularFile => {
                header.set_size(size);
                self.owed = (size, size.next_multiple_of(BLOCK_BYTES) - size);
            }
            FileType::Directory => {
                header.set_entry_type(EntryType::Directory);
                // Only root could move or delete a folder that its owner may not write.
                header.set_mode(mode & 0o1777 | 0o700);
            }
            FileType::Symlink => {
                header.set_entry_type(EntryType::Symlink);
                // The library would tidy a short target, as `a//b/.` to `a/b`.
                if header.set_link_name_literal(target).is_err() {
                    return self.builder.append_link(&mut header, path, OsStr::from_bytes(target));
                }
            }
            _ => header.set_entry_type(EntryType::Fifo),
        }
        self.builder.append_data(&mut header, path, io::empty())
    }

    pub fn finish(self) -> io::Result<File> {
        self.error.map_or(Ok(()), Err)?;
        let mut file = self.builder.into_inner()?.into_inner()?;
        file.rewind().map(|()| file)
    }
}
