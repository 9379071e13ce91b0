//! Sparse files as runs of numbered pages. Each page is stored once, whichever files have it.

use super::{ZSTD_LEVEL, damaged};
use lockstep_sandbox::MemoryFile;
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashMap, hash_map::Entry},
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
};
use zstd::bulk::{Compressor, Decompressor};

const PAGE: usize = 4096;
const FRAME_PAGES: usize = 256;
const FRAME_BYTES: usize = FRAME_PAGES * PAGE;

/// All but the last hold [`FRAME_PAGES`]. They lie one after another.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    packed_bytes: u32,
    #[serde(with = "serde_bytes")]
    digest: [u8; blake3::OUT_LEN],
}

/// An offset in a file, the number of the page that is there, and how many pages of that frame follow in order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run(u64, usize, usize);

pub struct PageWriter<W> {
    to: W,
    compressor: Compressor<'static>,
    numbers: HashMap<blake3::Hash, usize>,
    frames: Vec<Frame>,
    /// The pages of the next frame.
    pending: Vec<u8>,
}

impl<W: Write> PageWriter<W> {
    pub fn new(to: W) -> io::Result<Self> {
        let compressor = Compressor::new(ZSTD_LEVEL)?;
        Ok(Self { to, compressor, numbers: HashMap::new(), frames: Vec::new(), pending: Vec::new() })
    }

    /// A page of zeroes is kept apart from a hole, since guests count the shared memory that has pages.
    pub fn add(&mut self, file: &MemoryFile) -> io::Result<Vec<Run>> {
        let (mut runs, mut buffer) = (Vec::new(), vec![0; FRAME_BYTES]);
        for data in file.data()? {
            for start in data.clone().step_by(FRAME_BYTES) {
                let bytes = &mut buffer[..FRAME_BYTES.min((data.end - start) as usize)];
                file.read_exact_at(bytes, start)?;
                for (offset, page) in (start..).step_by(PAGE).zip(bytes.chunks(PAGE)) {
                    let number = self.number_of(page)?;
                    match runs.last_mut() {
                        Some(Run(at, first, count))
                            if (*at + (*count * PAGE) as u64, *first + *count) == (offset, number)
                                && number % FRAME_PAGES != 0 =>
                        {
                            *count += 1
                        }
                        _ => runs.push(Run(offset, number, 1)),
                    }
                }
            }
        }
        Ok(runs)
    }

    fn number_of(&mut self, page: &[u8]) -> io::Result<usize> {
        let next = self.numbers.len();
        match self.numbers.entry(blake3::hash(page)) {
            Entry::Occupied(known) => return Ok(*known.get()),
            Entry::Vacant(new) => new.insert(next),
        };
        if self.pending.len() == FRAME_BYTES {
            self.end_frame()?;
        }
        self.pending.extend_from_slice(page);
        Ok(next)
    }

    fn end_frame(&mut self) -> io::Result<()> {
        let packed = self.compressor.compress(&self.pending)?;
        self.pending.clear();
        self.frames.push(Frame { packed_bytes: packed.len() as u32, digest: blake3::hash(&packed).into() });
        self.to.write_all(&packed)
    }

    pub fn finish(mut self) -> io::Result<(W, Vec<Frame>)> {
        self.end_frame()?;
        Ok((self.to, self.frames))
    }
}

/// Gives each file its runs. The frames begin at `start`, and each is read once.
pub fn unpack<'a>(
    from: &File,
    mut start: u64,
    frames: &[Frame],
    targets: impl Iterator<Item = (&'a MemoryFile, &'a [Run])>,
) -> io::Result<()> {
    let mut uses = vec![Vec::new(); frames.len()];
    for (file, run) in targets.flat_map(|(file, runs)| runs.iter().map(move |run| (file, *run))) {
        uses.get_mut(run.1 / FRAME_PAGES).ok_or_else(damaged)?.push((file, run));
    }
    let (mut packed, mut pages) =
        (vec![0; zstd::zstd_safe::compress_bound(FRAME_BYTES)], Vec::with_capacity(FRAME_BYTES));
    let mut decompressor = Decompressor::new()?;
    for (frame, uses) in frames.iter().zip(uses) {
        let packed = packed.get_mut(..frame.packed_bytes as usize).ok_or_else(damaged)?;
        from.read_exact_at(packed, start)?;
        start += packed.len() as u64;
        if blake3::hash(packed) != frame.digest {
            return Err(damaged());
        }
        decompressor.decompress_to_buffer(packed, &mut pages)?;
        for (file, Run(offset, first, count)) in uses {
            let rest = pages.get(first % FRAME_PAGES * PAGE..);
            file.write_all_at(
                rest.and_then(|rest| rest.get(..count.saturating_mul(PAGE))).ok_or_else(damaged)?,
                offset,
            )?;
        }
    }
    Ok(())
}
