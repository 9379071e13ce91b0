//! How agents that need the same upload or stored base run at the same time get its chunks from each other.
//!
//! The leader only says where each chunk should come from. An agent checks the whole against its digest, and takes from
//! the object store whatever it does not get, so no peer can cost it more than time.

use serde::{Deserialize, Serialize};
use std::{net::SocketAddr, ops::Range, time::Duration};

const LEAST_CHUNK_BYTES: u64 = 4 << 20;
const MAX_CHUNKS: u64 = 256;
/// Others are sent to an agent for this long after it last asked.
pub const OFFER_LIFE: Duration = Duration::from_secs(30);

/// The bytes of each chunk of an upload.
pub fn chunks(bytes: u64) -> Vec<Range<u64>> {
    let each = bytes.div_ceil(MAX_CHUNKS).max(LEAST_CHUNK_BYTES);
    (0..bytes.div_ceil(each)).map(|index| index * each..bytes.min((index + 1) * each)).collect()
}

/// How long a peer may take over a chunk of this size.
pub fn patience(bytes: u64) -> Duration {
    Duration::from_secs(3 * bytes.div_ceil(LEAST_CHUNK_BYTES))
}

/// One agent's copy of an upload, whole or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spool {
    pub address: SocketAddr,
    pub incarnation: u64,
    pub id: u64,
}

/// Asks for one more chunk. The answer is a [`Transfer`], or nothing once the rest are on their way.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    pub spool: Spool,
    /// The size of the upload.
    pub bytes: u64,
    pub has: Vec<usize>,
    /// A peer that did not give the last chunk.
    pub failed: Option<Spool>,
    /// The store cannot serve it in chunks, so there is no transfer of one that no peer has.
    pub is_only_with_peers: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    pub chunk: usize,
    /// A peer, or else the object store.
    pub from: Option<Spool>,
}
