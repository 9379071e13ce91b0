//! The file that holds a part and its guests: journal/snapshots.md.
//!
//! | bytes | |
//! |---|---|
//! | 16 | [`MAGIC`] |
//! | 4 | [`FORMAT`], little-endian |
//! | 32 | the digest of the build, which alone can run its guests |
//! | any | [pages](pages), in zstd frames |
//! | any | the [`Index`], as CBOR in a zstd frame |
//! | 8, 32 | that frame's length and digest |
//!
//! The digests show damage. They do not show who wrote it, and nothing checks that the part's state makes sense.

mod pages;
#[cfg(test)]
mod tests;

use crate::guest::GuestFiles;
use lockstep_sandbox::MemoryFile;
use pages::{Frame, PageWriter, Run};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::LazyLock,
};

const MAGIC: &[u8; 16] = b"lockstep-snapsht";
const FORMAT: u32 = 1;
const HEADER_BYTES: usize = MAGIC.len() + 4 + blake3::OUT_LEN;
const TRAILER_BYTES: usize = 8 + blake3::OUT_LEN;
/// Level 3 saves only 7% more.
const ZSTD_LEVEL: i32 = 1;

/// A guest's memory holds addresses in every part of its kernel's code.
static BUILD: LazyLock<blake3::Hash> = LazyLock::new(|| {
    blake3::Hasher::new().update(crate::replay::VERSION.as_bytes()).update(lockstep_kernel_image::KERNEL).finalize()
});

#[derive(Serialize, Deserialize)]
struct Index {
    /// CBOR too, which each copy reads for itself.
    #[serde(with = "serde_bytes")]
    state: Vec<u8>,
    frames: Vec<Frame>,
    guests: Vec<SavedGuest>,
}

#[derive(Serialize, Deserialize)]
struct SavedGuest {
    process_count: u32,
    memory: Vec<Run>,
    store: Vec<Run>,
}

fn unfit(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the snapshot {why}"))
}

fn damaged() -> io::Error {
    unfit("is damaged")
}

fn to_cbor(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).map_err(io::Error::other)?;
    Ok(bytes)
}

/// Writes one, a guest at a time.
pub struct SnapshotWriter<W> {
    pages: PageWriter<W>,
    guests: Vec<SavedGuest>,
}

impl<W: Write> SnapshotWriter<W> {
    pub fn new(mut to: W) -> io::Result<Self> {
        to.write_all(&[MAGIC, &FORMAT.to_le_bytes()[..], BUILD.as_bytes()].concat())?;
        Ok(Self { pages: PageWriter::new(to)?, guests: Vec::new() })
    }

    pub fn add(&mut self, GuestFiles { memory, store, process_count }: &GuestFiles) -> io::Result<()> {
        let (memory, store) = (self.pages.add(memory)?, self.pages.add(store)?);
        self.guests.push(SavedGuest { process_count: *process_count, memory, store });
        Ok(())
    }

    pub fn finish(self, state: &impl Serialize) -> io::Result<()> {
        let (mut to, frames) = self.pages.finish()?;
        let index = to_cbor(&Index { state: to_cbor(state)?, frames, guests: self.guests })?;
        let packed = zstd::bulk::compress(&index, ZSTD_LEVEL)?;
        to.write_all(&packed)?;
        to.write_all(&[&(packed.len() as u64).to_le_bytes()[..], blake3::hash(&packed).as_bytes()].concat())?;
        to.flush()
    }
}

/// One of this build, whose index is whole. Its pages are checked as they are read.
pub struct Snapshot {
    file: File,
    index: Index,
}

impl Snapshot {
    pub fn open(file: File) -> io::Result<Self> {
        let body_bytes =
            file.metadata()?.len().checked_sub((HEADER_BYTES + TRAILER_BYTES) as u64).ok_or_else(damaged)?;
        let (mut header, mut trailer) = ([0; HEADER_BYTES], [0; TRAILER_BYTES]);
        file.read_exact_at(&mut header, 0)?;
        let versioned = header.strip_prefix(MAGIC).ok_or_else(damaged)?;
        if versioned.strip_prefix(&FORMAT.to_le_bytes()) != Some(BUILD.as_bytes()) {
            return Err(unfit("was made by another build"));
        }
        let end = HEADER_BYTES as u64 + body_bytes;
        file.read_exact_at(&mut trailer, end)?;
        let (len, digest) = trailer.split_first_chunk().expect("a trailer is longer");
        let len = Some(u64::from_le_bytes(*len)).filter(|len| *len <= body_bytes).ok_or_else(damaged)?;
        let mut packed = vec![0; len as usize];
        file.read_exact_at(&mut packed, end - len)?;
        if blake3::hash(&packed) != *digest {
            return Err(damaged());
        }
        let index = ciborium::from_reader(&zstd::decode_all(&packed[..])?[..]).map_err(|_| damaged())?;
        Ok(Self { file, index })
    }

    pub fn state<T: DeserializeOwned>(&self) -> io::Result<T> {
        ciborium::from_reader(&self.index.state[..])
            .map_err(|error| unfit(&format!("has an unreadable state: {error}")))
    }

    /// New files for each guest, in the order in which they were added.
    pub fn unpack(&self) -> io::Result<Vec<GuestFiles>> {
        let new_files = |&SavedGuest { process_count, .. }| {
            Ok(GuestFiles { memory: MemoryFile::new()?, store: MemoryFile::new()?, process_count })
        };
        let all = self.index.guests.iter().map(new_files).collect::<io::Result<Vec<_>>>()?;
        let pairs = all.iter().zip(&self.index.guests);
        let targets =
            pairs.flat_map(|(files, saved)| [(&files.memory, &saved.memory[..]), (&files.store, &saved.store[..])]);
        pages::unpack(&self.file, HEADER_BYTES as u64, &self.index.frames, targets)?;
        Ok(all)
    }
}
