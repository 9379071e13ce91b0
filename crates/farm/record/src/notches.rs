//! A few bytes for each entry of a trail, so that a replay is compared at every one, wherever it is paused.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::sync::Arc;

/// A fork's copies share each chunk that has reached this size.
const CHUNK_BYTES: usize = 16 << 10;
/// That is 32 MiB, or about six million entries. Later ones get no notch.
const MAX_CHUNKS: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notch {
    /// From the entry before it.
    pub step_ns: i64,
    /// The low end of the running digest, so each later notch checks this entry again.
    pub digest: [u8; 3],
}

/// A chunk, and an offset in it. A replay that has not differed has its notches at the same places as its run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place(usize, usize);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notches {
    pub count: u64,
    /// The time and the place of the last.
    pub last_ns: u64,
    pub last: Place,
    full: Vec<Arc<ByteBuf>>,
    #[serde(with = "serde_bytes")]
    open: Vec<u8>,
}

impl Notches {
    pub fn add(&mut self, at_ns: u64, digest: u64) {
        if self.full.len() >= MAX_CHUNKS {
            return;
        }
        let [digest @ .., _] = (digest as u32).to_le_bytes();
        let notch = Notch { step_ns: at_ns.wrapping_sub(self.last_ns).cast_signed(), digest };
        (self.count, self.last_ns, self.last) = (self.count + 1, at_ns, self.next());
        self.open = postcard::to_extend(&notch, std::mem::take(&mut self.open)).expect("a notch is plain data");
        if self.open.len() >= CHUNK_BYTES {
            self.full.push(Arc::new(self.open.clone().into()));
            self.open.clear();
        }
    }

    pub fn next(&self) -> Place {
        Place(self.full.len(), self.open.len())
    }

    pub fn at(&self, Place(chunk, offset): Place) -> Option<Notch> {
        let bytes = if chunk == self.full.len() { &self.open[..] } else { self.full.get(chunk)? };
        postcard::from_bytes(bytes.get(offset..)?).ok()
    }

    /// With its share of what copies have in common.
    pub fn held_bytes(&self) -> usize {
        self.open.capacity() + self.full.iter().map(|chunk| chunk.len() / Arc::strong_count(chunk)).sum::<usize>()
    }
}
