//! What travels on a stream: frames, each a little-endian 32-bit length and then postcard.

use super::greeting::Greeting;
use lockstep_barrier::Message;
use serde::{Deserialize, Serialize};
use std::io;

/// Far above a turn's worth of packets.
pub const MAX_FRAME_BYTES: usize = 512 << 20;
/// The most that a stranger can make an agent read.
pub const MAX_GREETING_BYTES: usize = 1024;

/// It is generic so that a message can be sent by reference.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame<M = Message> {
    Greeting(Greeting),
    Message(M),
    /// The sender's shard has ended well, with its files whole, and the end of the stream that follows is no fault.
    Goodbye,
    /// A leader's [`lockstep_api::link::knock`].
    Knock([u8; 8]),
}

pub fn encode(frame: &Frame<&Message>, into: &mut Vec<u8>) {
    let start = into.len();
    into.extend([0; 4]);
    postcard::to_io(frame, &mut *into).expect("frames always serialize");
    let len = u32::try_from(into.len() - start - 4).unwrap_or(u32::MAX);
    into[start..start + 4].copy_from_slice(&len.to_le_bytes());
}

/// Decodes the first frame if all of it is there, and says how many bytes it took.
pub fn decode(bytes: &[u8], max_bytes: usize) -> io::Result<Option<(Frame, usize)>> {
    let Some((len, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let len = u32::from_le_bytes(*len) as usize;
    if len > max_bytes {
        return Err(invalid("an oversized frame"));
    }
    let Some(payload) = rest.get(..len) else { return Ok(None) };
    Ok(Some((postcard::from_bytes(payload).map_err(|_| invalid("a malformed frame"))?, 4 + len)))
}

pub fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("it sent {what}"))
}
