//! The files that hold a member's state.

use lockstep_device::layout::{ARENA_OFFSET, MEMORY_FILE_BYTES};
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

const PAGE_BYTES: usize = 4096;
pub(crate) const HUGE_PAGE_BYTES: u64 = 2 << 20;
const SCANNED_BYTES: u64 = 64 << 10;
/// The part that the guest kernel may put in huge pages, up to its `SMALL_BLOCKS_END`. To it a hole is the same as zeroes.
const DENSE_ARENA: Range<u64> = ARENA_OFFSET..ARENA_OFFSET + (32 << 20);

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
        self.copy_parts(self.data()?)
    }

    /// The same for a member's memory. It leaves out the zeroes that fill its kernel's huge pages, which a copy does not have.
    pub fn copy_unpadded(&self) -> io::Result<Self> {
        let (mut parts, mut bytes) = (Vec::new(), vec![0; SCANNED_BYTES as usize]);
        for Range { mut start, end } in self.data()? {
            let first = start.max(DENSE_ARENA.start).next_multiple_of(HUGE_PAGE_BYTES);
            let last = end.min(DENSE_ARENA.end) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            for at in (first..last).step_by(bytes.len()) {
                self.read_exact_at(&mut bytes, at)?;
                for (page, at) in bytes.chunks(PAGE_BYTES).zip((at..).step_by(PAGE_BYTES)) {
                    if page == [0; PAGE_BYTES] {
                        parts.push(start..at);
                        start = at + PAGE_BYTES as u64;
                    }
                }
            }
            parts.push(start..end);
        }
        self.copy_parts(parts)
    }

    fn copy_parts(&self, parts: Vec<Range<u64>>) -> io::Result<Self> {
        let copy = Self::new()?;
        for Range { start: mut offset, end } in parts {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_leaves_out_only_the_zeroes_of_the_kernels_huge_pages() {
        const PAGE: u64 = PAGE_BYTES as u64;
        let (source, Range { start, end }) = (MemoryFile::new().unwrap(), DENSE_ARENA);
        let filled = [start - PAGE..start + HUGE_PAGE_BYTES + PAGE, end - HUGE_PAGE_BYTES..end + HUGE_PAGE_BYTES];
        let written = [start + 2 * PAGE - 1, start + 2 * PAGE, end - HUGE_PAGE_BYTES];
        for part in filled {
            source.write_all_at(&vec![0; (part.end - part.start) as usize], part.start).unwrap();
        }
        written.iter().for_each(|at| source.write_all_at(&[7], *at).unwrap());

        let copy = source.copy_unpadded().unwrap();
        let contents = |file: &MemoryFile| {
            let mut bytes = vec![1; (end + HUGE_PAGE_BYTES) as usize];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes).unwrap()
        };
        assert!(contents(&copy) == contents(&source));
        let kept = [
            start - PAGE..start,
            start + PAGE..start + 3 * PAGE,
            start + HUGE_PAGE_BYTES..start + HUGE_PAGE_BYTES + PAGE,
            end - HUGE_PAGE_BYTES..end - HUGE_PAGE_BYTES + PAGE,
            end..end + HUGE_PAGE_BYTES,
        ];
        assert_eq!(copy.data().unwrap(), kept);
    }
}
