//! The files that hold a member's state.

use lockstep_device::layout::MEMORY_FILE_BYTES;
use rustix::{
    fs::{self, MemfdFlags, SealFlags, SeekFrom},
    io::Errno,
};
use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    time::Duration,
};

/// A sparse file in memory, whose length nobody can change.
#[derive(Debug)]
pub struct MemoryFile(OwnedFd);

impl MemoryFile {
    /// The size of each, nearly all of which is a hole.
    pub const BYTES: u64 = MEMORY_FILE_BYTES;

    pub fn new() -> io::Result<Self> {
        let file = fs::memfd_create("lockstep-member", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, MEMORY_FILE_BYTES)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        Ok(Self(file))
    }

    /// Makes it unchangeable, once no process has a mapping that could write.
    pub fn seal(&self, timeout: Duration) -> io::Result<()> {
        crate::patiently(timeout, || Ok(fs::fcntl_add_seals(self, SealFlags::WRITE).map_err(io::Error::from)))
    }

    /// Copies the parts that hold data. The member must be parked.
    pub fn copy(&self) -> io::Result<Self> {
        let copy = Self::new()?;
        let mut offset = 0;
        loop {
            offset = match fs::seek(self, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => return Ok(copy),
                start => start?,
            };
            let end = fs::seek(self, SeekFrom::Hole(offset))?;
            while offset < end {
                let (mut target, len) = (offset, (end - offset) as usize);
                if fs::copy_file_range(self, Some(&mut offset), &copy, Some(&mut target), len)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
        }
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
