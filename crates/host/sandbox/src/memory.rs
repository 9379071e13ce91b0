//! The files that hold a member's state.

use lockstep_device::layout::MEMORY_FILE_BYTES;
use rustix::{
    fs::{self, MemfdFlags, SealFlags, SeekFrom},
    io::Errno,
};
use std::{
    fs::File,
    io,
    ops::Range,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::FileExt,
    },
    time::Duration,
};

/// A sparse file in memory, whose length nobody can change.
#[derive(Debug)]
pub struct MemoryFile(File);

impl MemoryFile {
    /// The size of each, nearly all of which is a hole.
    pub const BYTES: u64 = MEMORY_FILE_BYTES;

    pub fn new() -> io::Result<Self> {
        let file = fs::memfd_create("lockstep-member", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, MEMORY_FILE_BYTES)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        Ok(Self(file.into()))
    }

    /// Makes it unchangeable, once no process has a mapping that could write.
    pub fn seal(&self, timeout: Duration) -> io::Result<()> {
        crate::patiently(timeout, || Ok(fs::fcntl_add_seals(self, SealFlags::WRITE).map_err(io::Error::from)))
    }

    /// The parts that hold data, in whole pages. The member must be parked.
    pub fn data(&self) -> io::Result<Vec<Range<u64>>> {
        let mut parts = Vec::<Range<u64>>::new();
        loop {
            let start = match fs::seek(self, SeekFrom::Data(parts.last().map_or(0, |last| last.end))) {
                Err(Errno::NXIO) => return Ok(parts),
                start => start?,
            };
            parts.push(start..fs::seek(self, SeekFrom::Hole(start))?);
        }
    }

    /// Copies those parts.
    pub fn copy(&self) -> io::Result<Self> {
        let copy = Self::new()?;
        for Range { start: mut offset, end } in self.data()? {
            while offset < end {
                let (mut target, len) = (offset, (end - offset) as usize);
                if fs::copy_file_range(self, Some(&mut offset), &copy, Some(&mut target), len)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
        Ok(copy)
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    /// The host memory that the file takes.
    pub fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(fs::fstat(self)?.st_blocks.unsigned_abs() * 512)
    }
}

impl AsFd for MemoryFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
