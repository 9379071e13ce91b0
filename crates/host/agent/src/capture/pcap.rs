//! A packet capture in the pcap format, with nanosecond stamps and raw IP packets.

use super::spool::Spool;
use serde::{Deserialize, Serialize};
use std::{io, path::Path};

const NANOSECOND_MAGIC: u32 = 0xa1b2_3c4d;
const VERSION_2_4: u32 = 4 << 16 | 2;
const LINKTYPE_RAW: u32 = 101;
/// Later packets are left out.
const MAX_BYTES: usize = 4 << 30;

#[derive(Serialize, Deserialize)]
pub struct Pcap {
    pub spool: Spool,
    bytes: usize,
}

impl Pcap {
    pub fn new(folder: &Path, part: u16) -> Self {
        let longest = lockstep_device::layout::MAX_PACKET_BYTES as u32;
        let header = [NANOSECOND_MAGIC, VERSION_2_4, 0, 0, longest, LINKTYPE_RAW].map(u32::to_le_bytes);
        Self { spool: Spool::new(folder.join(format!("capture-{part}.pcap")), header.as_flattened()), bytes: 0 }
    }

    pub fn fork(&self) -> io::Result<Self> {
        Ok(Self { spool: self.spool.fork()?, ..*self })
    }

    /// The stamp is cluster time itself, so that tools show the same seconds as the episode file and the logs.
    /// The original length has the sender's index added, until the shards are joined. Returns whether this packet
    /// filled the capture.
    pub fn add(&mut self, from: u16, at_ns: u64, packet: &[u8]) -> bool {
        let had_room = self.bytes < MAX_BYTES;
        if had_room {
            let length = packet.len() as u32;
            let header =
                [(at_ns / 1_000_000_000) as u32, (at_ns % 1_000_000_000) as u32, length, length + u32::from(from)];
            self.spool.pending.extend_from_slice(header.map(u32::to_le_bytes).as_flattened());
            self.spool.pending.extend_from_slice(packet);
            self.bytes += size_of_val(&header) + packet.len();
        }
        had_room && self.bytes >= MAX_BYTES
    }
}
