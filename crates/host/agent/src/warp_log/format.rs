//! The bytes of a segment: a magic string with the version, then blocks.
//!
//! A block is its payload's length and CRC-32, as little-endian 32-bit words, and then an [`Entry`] in postcard.

use lockstep_barrier::{Position, Warp};
use serde::{Deserialize, Serialize};
use std::{fs, io, path::Path};

pub const MAGIC: &[u8] = b"lockstep warps 1\n";
const SEGMENT_PREFIX: &str = "segment-";

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The first block. Pages that were never flushed can be trusted only within this boot of the host.
    Start { boot_id: String, position: Position },
    /// For each warp, the time since the last one ended and its own length.
    Warps(Vec<(u64, u64)>),
    /// The cluster ended, and nothing follows.
    Closed,
}

impl Entry {
    /// Packs warps that follow `position`, and advances it.
    pub fn pack(position: &mut Position, warps: &[Warp]) -> Self {
        let pack = |&warp: &Warp| {
            let before = std::mem::replace(position, position.after(warp).expect("the barrier checks each warp"));
            (warp.from_ns - before.now_ns, warp.to_ns - warp.from_ns)
        };
        Self::Warps(warps.iter().map(pack).collect())
    }

    pub fn to_block(&self) -> Vec<u8> {
        let payload = postcard::to_stdvec(self).expect("entries always serialize");
        let len = u32::try_from(payload.len()).expect("a block holds one page of warps");
        [&len.to_le_bytes()[..], &crc32fast::hash(&payload).to_le_bytes(), &payload].concat()
    }

    /// Takes a block off the front of `bytes`, unless it is torn or damaged.
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (len, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        let is_whole = crc32fast::hash(payload) == u32::from_le_bytes(*checksum);
        let entry = postcard::from_bytes(is_whole.then_some(payload)?).ok()?;
        *bytes = rest;
        Some(entry)
    }
}

pub fn unpack(position: Position, (lived_ns, skipped_ns): (u64, u64)) -> Option<Warp> {
    let from_ns = position.now_ns.checked_add(lived_ns)?;
    Some(Warp { seq: position.seq.checked_add(1)?, from_ns, to_ns: from_ns.checked_add(skipped_ns)? })
}

pub fn segment_name(number: u64) -> String {
    format!("{SEGMENT_PREFIX}{number:08}")
}

pub fn segment_number(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_prefix(SEGMENT_PREFIX)?.parse().ok()
}

pub fn boot_id() -> io::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned())
}
