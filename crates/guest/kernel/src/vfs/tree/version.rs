//! One state of a file's contents, and the way back to the last state that was flushed.

use crate::{mm::Extent, prelude::*};
use core::ops::Range;
use lockstep_platform::base::BaseFile;
use rangemap::RangeSet;

const COPY_CHUNK_BYTES: u64 = 128 * 1024;

#[derive(Clone, Default)]
pub enum Bytes {
    #[default]
    Zero,
    Base(Rc<BaseFile>),
    Own(Rc<Extent>),
}

#[derive(Clone, Default)]
pub struct Version {
    pub bytes: Bytes,
    pub size: u64,
    /// The whole pages that count against the cap. Those that were only reserved take no memory.
    pub allocated: RangeSet<u64>,
}

/// What it takes to go back to a version whose extent is being changed in place.
pub struct Undo {
    version: Version,
    /// The old bytes of the `saved` ranges, at their own offsets.
    old_bytes: Bytes,
    saved: RangeSet<u64>,
}

impl Bytes {
    pub fn read(&self, offset: u64, most: usize, to: &mut Writer) -> Result {
        match self {
            Self::Zero => to.write_zeroes(most),
            Self::Base(file) => to.fill_with(most, |sink, moved| Ok(file.read(offset + moved as u64, sink)?)),
            Self::Own(extent) => extent.read(offset, most, to),
        }
    }

    /// The first run of data inside a range.
    pub fn next_data(&self, within: Range<u64>) -> Option<Range<u64>> {
        let data = match self {
            Self::Zero => None,
            Self::Base(_) => Some(within.clone()),
            Self::Own(extent) => extent.next_data(within.start),
        }?;
        Some(data.start..data.end.min(within.end)).filter(|data| !data.is_empty())
    }

    /// Copies a range to the same place in an extent that holds zeroes there. A long range keeps its holes.
    pub fn copy_to(&self, extent: &Extent, mut range: Range<u64>) -> Result<()> {
        while !range.is_empty() {
            // The host takes time in proportion to a whole run of data to find its end.
            let is_short = range.end - range.start <= COPY_CHUNK_BYTES;
            let Some(data) = (if is_short { Some(range.clone()) } else { self.next_data(range.clone()) }) else {
                break;
            };
            for start in data.clone().step_by(COPY_CHUNK_BYTES as usize) {
                let mut chunk = vec![0; (data.end - start).min(COPY_CHUNK_BYTES) as usize];
                let len = self.read(start, chunk.len(), &mut Writer::kernel(&mut chunk))?;
                extent.write(start, len, &mut Reader::kernel(&chunk))?;
            }
            range.start = data.end;
        }
        Ok(())
    }

    pub fn extent(&self) -> Option<&Rc<Extent>> {
        match self {
            Self::Own(extent) => Some(extent),
            _ => None,
        }
    }
}

impl Undo {
    pub fn new(version: Version) -> Box<Self> {
        Box::new(Self { version, old_bytes: Bytes::Zero, saved: RangeSet::new() })
    }

    /// Keeps the old bytes of a range that is about to change. What is appended has none.
    pub fn save(&mut self, range: Range<u64>) -> Result<()> {
        let range = range.start..range.end.min(self.version.size);
        if range.is_empty() || self.version.bytes.extent().is_none() {
            return Ok(());
        }
        let store = self.old_bytes.extent().cloned().map_or_else(Extent::new, Ok)?;
        self.old_bytes = Bytes::Own(store.clone());
        self.saved.gaps(&range).try_for_each(|gap| self.version.bytes.copy_to(&store, gap))?;
        self.saved.insert(range);
        Ok(())
    }

    pub fn restore(self) -> Result<Version> {
        if let Some(extent) = self.version.bytes.extent() {
            extent.discard(self.version.size..Extent::BYTES);
            for range in self.saved {
                extent.discard(range.clone());
                self.old_bytes.copy_to(extent, range)?;
            }
        }
        Ok(self.version)
    }
}
