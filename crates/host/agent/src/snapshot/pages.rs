//! Sparse files as runs of pages. Each page is stored once, whichever files have it, and not at all if the guests'
//! [trees](super::trees) have it.

use super::{
    Trees, damaged,
    frames::{FRAME_BYTES, Frame, FrameWriter},
    trees::Excerpt,
};
use crate::Error;
use lockstep_sandbox::MemoryFile;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
};

pub const PAGE: usize = 4096;
/// The trees are searched for no more than this many times the bytes that could be found there.
const SEARCH_FACTOR: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Pages {
    chunks: Vec<Chunk>,
    files: Vec<Vec<Run>>,
}

/// Where about a frame's worth of pages comes from.
#[derive(Serialize, Deserialize)]
enum Chunk {
    /// They are kept apart from holes, since guests count the memory that has pages.
    Zeroes,
    Packed(Frame),
    InTree(Excerpt),
}

/// A chunk, and an offset in it.
type Place = (u32, u32);
const ZEROES: u32 = 0;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    /// The number of its first page in its file.
    first: u64,
    pages: u16,
    from: Place,
}

impl Run {
    fn bytes(&self) -> usize {
        usize::from(self.pages) * PAGE
    }
}

/// The first page to have some contents.
struct Unique<'a> {
    file: &'a MemoryFile,
    offset: u64,
    place: Option<Place>,
}

/// The different pages of some files.
#[derive(Default)]
struct Census<'a> {
    uniques: Vec<Unique<'a>>,
    by_digest: HashMap<blake3::Hash, usize>,
    samples: HashSet<u64>,
}

/// Tells most pages apart, at a sixteenth of the reading.
fn sample(page: &[u8]) -> u64 {
    let words = page.as_chunks().0.iter().step_by(16).map(|word| u64::from_le_bytes(*word));
    words.fold(0, |sum, word| sum.rotate_left(7).wrapping_add(word))
}

impl<'a> Census<'a> {
    /// Gives each page's offset, and its position among the unique ones unless it is all zeroes.
    fn add(&mut self, file: &'a MemoryFile) -> io::Result<Vec<(u64, Option<usize>)>> {
        let data = file.data()?;
        let spans = data.iter().flat_map(|data| data.clone().step_by(FRAME_BYTES).map(|start| (start, data.end)));
        let digest = |buffer: &mut Vec<u8>, (start, end): (u64, u64)| {
            let bytes = &mut buffer[..FRAME_BYTES.min((end - start) as usize)];
            file.read_exact_at(bytes, start)?;
            let digests =
                bytes.chunks(PAGE).map(|page| (page != [0; PAGE]).then(|| (blake3::hash(page), sample(page))));
            Ok(Vec::from_iter((start..).step_by(PAGE).zip(digests)))
        };
        let digests: io::Result<Vec<_>> =
            Vec::from_iter(spans).into_par_iter().map_init(|| vec![0; FRAME_BYTES], digest).collect();
        let mut number = |offset, (digest, sample)| {
            *self.by_digest.entry(digest).or_insert_with(|| {
                self.samples.insert(sample);
                self.uniques.push(Unique { file, offset, place: None });
                self.uniques.len() - 1
            })
        };
        Ok(digests?.into_iter().flatten().map(|(offset, page)| (offset, page.map(|it| number(offset, it)))).collect())
    }

    fn find(&self, page: &[u8]) -> Option<usize> {
        self.samples.contains(&sample(page)).then(|| self.by_digest.get(&blake3::hash(page)).copied())?
    }

    fn place_in_trees(&mut self, trees: &Trees, chunks: &mut Vec<Chunk>) {
        for (excerpt, found) in trees.search((self.uniques.len() * PAGE * SEARCH_FACTOR) as u64, |page| self.find(page))
        {
            if found.iter().any(|(number, _)| self.uniques[*number].place.is_none()) {
                for (number, offset) in found {
                    self.uniques[number].place.get_or_insert((chunks.len() as u32, offset));
                }
                chunks.push(Chunk::InTree(excerpt));
            }
        }
    }

    fn pack_the_rest(&mut self, to: &FrameWriter, chunks: &mut Vec<Chunk>) -> io::Result<()> {
        let mut rest = Vec::from_iter(self.uniques.iter_mut().filter(|unique| unique.place.is_none()));
        let pack = |(nth, uniques): (usize, &mut [&mut Unique])| {
            let (mut bytes, mut len) = (vec![0; uniques.len() * PAGE], 0);
            let follows = |one: &&mut Unique, next: &&mut Unique| {
                std::ptr::eq(one.file, next.file) && one.offset + PAGE as u64 == next.offset
            };
            for run in uniques.chunk_by(follows) {
                run[0].file.read_exact_at(&mut bytes[len..][..run.len() * PAGE], run[0].offset)?;
                len += run.len() * PAGE;
            }
            for (offset, unique) in (0..).step_by(PAGE).zip(uniques) {
                unique.place = Some(((chunks.len() + nth) as u32, offset));
            }
            to.add(&bytes).map(Chunk::Packed)
        };
        let packed: io::Result<Vec<_>> = rest.par_chunks_mut(FRAME_BYTES / PAGE).enumerate().map(pack).collect();
        packed.map(|packed| chunks.extend(packed))
    }

    fn runs(&self, pages: Vec<(u64, Option<usize>)>) -> Vec<Run> {
        let mut runs = Vec::<Run>::new();
        for (offset, number) in pages {
            let (page, from) =
                (offset / PAGE as u64, number.and_then(|it| self.uniques[it].place).unwrap_or((ZEROES, 0)));
            let goes_on = |run: &&mut Run| {
                let is_next = from.0 == ZEROES || run.from.1 as usize + run.bytes() == from.1 as usize;
                run.first + u64::from(run.pages) == page && run.from.0 == from.0 && is_next && run.bytes() < FRAME_BYTES
            };
            match runs.last_mut().filter(goes_on) {
                Some(run) => run.pages += 1,
                None => runs.push(Run { first: page, pages: 1, from }),
            }
        }
        runs
    }
}

impl Pages {
    pub fn pack(files: &[&MemoryFile], trees: &Trees, to: &FrameWriter) -> io::Result<Self> {
        let (mut census, mut chunks) = (Census::default(), vec![Chunk::Zeroes]);
        let files = files.iter().map(|file| census.add(file)).collect::<io::Result<Vec<_>>>()?;
        census.place_in_trees(trees, &mut chunks);
        census.pack_the_rest(to, &mut chunks)?;
        Ok(Self { chunks, files: files.into_iter().map(|pages| census.runs(pages)).collect() })
    }

    /// What each file takes once it is unpacked.
    pub fn file_bytes(&self) -> impl ExactSizeIterator<Item = u64> {
        self.files.iter().map(|runs| runs.iter().map(|run| run.bytes() as u64).sum())
    }

    /// Fills the files that are given. Each chunk is read once.
    pub fn unpack(&self, from: &File, trees: &Trees, files: &[Option<&MemoryFile>]) -> Result<(), Error> {
        let mut uses = vec![Vec::new(); self.chunks.len()];
        for (file, runs) in files.iter().zip(&self.files).filter_map(|(file, runs)| Some(((*file)?, runs))) {
            for run in runs {
                let fits = run.pages > 0 && run.first <= MemoryFile::BYTES / PAGE as u64 - u64::from(run.pages);
                uses.get_mut(run.from.0 as usize).filter(|_| fits).ok_or_else(damaged)?.push((file, run));
            }
        }
        self.chunks.par_iter().zip(uses).filter(|(_, uses)| !uses.is_empty()).try_for_each(|(chunk, uses)| {
            let bytes = match chunk {
                Chunk::Zeroes => vec![0; FRAME_BYTES],
                Chunk::Packed(frame) => frame.read(from)?,
                Chunk::InTree(excerpt) => trees.read(excerpt)?,
            };
            uses.into_iter().try_for_each(|(file, run)| {
                let pages = bytes.get(run.from.1 as usize..run.from.1 as usize + run.bytes()).ok_or_else(damaged)?;
                Ok(file.write_all_at(pages, run.first * PAGE as u64)?)
            })
        })
    }
}
