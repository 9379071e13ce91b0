//! The zstd frames that make up a snapshot. Whatever names one has its digest, so the summary's digest covers them all.

use super::damaged;
use crate::{Error, room::check_spare};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
};

/// The most that one holds.
pub const FRAME_BYTES: usize = 1 << 20;
/// Level 3 saves only 7% more.
const ZSTD_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Frame {
    offset: u64,
    packed_bytes: u32,
    bytes: u32,
    digest: [u8; blake3::OUT_LEN],
}

/// Bytes of any length.
#[derive(Default, Serialize, Deserialize)]
pub struct Frames(Vec<Frame>);

/// Many threads may add frames at once.
pub struct FrameWriter<'a> {
    to: &'a File,
    end: Mutex<u64>,
}

impl<'a> FrameWriter<'a> {
    pub fn new(to: &'a File) -> Self {
        Self { to, end: 0.into() }
    }

    /// Gives the offset that the bytes got.
    pub fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let mut end = self.end.lock();
        check_spare(self.to, bytes.len() as u64)?;
        let offset = *end;
        *end += bytes.len() as u64;
        self.to.write_all_at(bytes, offset).map(|()| offset)
    }

    pub fn add(&self, bytes: &[u8]) -> io::Result<Frame> {
        let packed = zstd::bulk::compress(bytes, ZSTD_LEVEL)?;
        let (offset, digest) = (self.append(&packed)?, blake3::hash(&packed).into());
        Ok(Frame { offset, packed_bytes: packed.len() as u32, bytes: bytes.len() as u32, digest })
    }

    pub fn add_all(&self, mut from: impl Read) -> io::Result<Frames> {
        let (mut frames, mut bytes) = (Vec::new(), Vec::new());
        while from.by_ref().take(FRAME_BYTES as u64).read_to_end(&mut bytes)? > 0 {
            frames.push(self.add(&bytes)?);
            bytes.clear();
        }
        Ok(Frames(frames))
    }
}

/// Gives nothing if the file ends too soon.
pub fn read_at(file: &File, offset: u64, len: usize) -> io::Result<Option<Vec<u8>>> {
    if offset.saturating_add(len as u64) > file.metadata()?.len() {
        return Ok(None);
    }
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset).map(|()| Some(bytes))
}

impl Frame {
    pub fn read(&self, from: &File) -> Result<Vec<u8>, Error> {
        let (packed_bytes, bytes) = (self.packed_bytes as usize, self.bytes as usize);
        if bytes == 0 || bytes > FRAME_BYTES || packed_bytes > zstd::zstd_safe::compress_bound(bytes) {
            return Err(damaged());
        }
        let packed = read_at(from, self.offset, packed_bytes)?.filter(|packed| blake3::hash(packed) == self.digest);
        let unpacked = packed.and_then(|packed| zstd::bulk::decompress(&packed, bytes).ok());
        unpacked.filter(|unpacked| unpacked.len() == bytes).ok_or_else(damaged)
    }
}

impl Frames {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|frame| u64::from(frame.bytes)).sum()
    }

    pub fn read_each(&self, from: &File, mut each: impl FnMut(&[u8]) -> io::Result<()>) -> Result<(), Error> {
        self.0.iter().try_for_each(|frame| Ok(each(&frame.read(from)?)?))
    }

    pub fn read(&self, from: &File) -> Result<Vec<u8>, Error> {
        let mut whole = Vec::new();
        self.read_each(from, |bytes| io::Write::write_all(&mut whole, bytes)).map(|()| whole)
    }
}
