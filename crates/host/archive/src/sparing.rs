//! Stops an unpacking short of a full disk.

use std::io::{self, Read};

/// It checks after so much. Small entries take up to eight times their size on a disk.
const STEP_BYTES: u64 = 1 << 20;

/// Fails unless there is room for so many more bytes.
pub type CheckRoom<'a> = &'a (dyn Fn(u64) -> io::Result<()> + Sync);

/// An archive that is not compressed, and that can be read on only while there is room for what it holds.
pub struct Sparing<'a, R> {
    archive: R,
    check: CheckRoom<'a>,
    unchecked_bytes: u64,
}

impl<'a, R> Sparing<'a, R> {
    pub fn new(archive: R, check: CheckRoom<'a>) -> Self {
        Self { archive, check, unchecked_bytes: 0 }
    }
}

impl<R: Read> Read for Sparing<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.archive.read(buffer)?;
        self.unchecked_bytes += len as u64;
        if self.unchecked_bytes >= STEP_BYTES {
            (self.check)(std::mem::take(&mut self.unchecked_bytes))?;
        }
        Ok(len)
    }
}
