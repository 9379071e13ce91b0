//! One member's output and trace.

use super::spool::Spool;
use lockstep_episode::Member;
use lockstep_record::output::{Chunk, INDEX_HEADER, Stream, index_file_name};
use std::{
    io::{self, Write},
    path::Path,
};

/// How much more a file may take, and whether its end was announced.
#[derive(Clone, Copy)]
struct Allowance {
    left_bytes: u64,
    overrun: bool,
}

/// Something was left out for the first time.
pub struct LimitReached;

impl Allowance {
    fn take(&mut self, bytes: usize) -> (usize, Result<(), LimitReached>) {
        let kept = self.left_bytes.min(bytes as u64) as usize;
        self.left_bytes -= kept as u64;
        let first_overrun = kept < bytes && !std::mem::replace(&mut self.overrun, true);
        (kept, if first_overrun { Err(LimitReached) } else { Ok(()) })
    }
}

pub struct Console {
    /// Stdout, stderr, the index, and the trace if there is one. The index is written after what it describes.
    pub spools: Vec<Spool>,
    output: Allowance,
    /// Writes of a byte each would make the index far larger than the output.
    index: Allowance,
    trace: Allowance,
    growth_bytes: usize,
}

impl Console {
    pub fn new(folder: &Path, member: &Member) -> Self {
        let mut spools =
            Vec::from(Stream::BOTH.map(|stream| Spool::new(folder.join(stream.file_name(&member.name)), b"")));
        spools.push(Spool::new(folder.join(index_file_name(&member.name)), &INDEX_HEADER));
        spools.extend(member.strace.then(|| Spool::new(folder.join(format!("{}.strace", member.name)), b"")));
        let allowance = Allowance { left_bytes: member.output_bytes, overrun: false };
        let index = Allowance { left_bytes: member.output_bytes + (1 << 20), ..allowance };
        Self { spools, output: allowance, index, trace: allowance, growth_bytes: 0 }
    }

    pub fn fork(&self, folder: &Path) -> io::Result<Self> {
        Ok(Self { spools: self.spools.iter().map(|spool| spool.fork(folder)).collect::<io::Result<_>>()?, ..*self })
    }

    pub fn print(&mut self, at_ns: u64, stream: Stream, bytes: &[u8]) -> Result<(), LimitReached> {
        if self.index.take(Chunk::BYTES).0 < Chunk::BYTES {
            self.output.left_bytes = 0;
        }
        let (kept, result) = self.output.take(bytes.len());
        self.growth_bytes += kept + kept.min(1) * Chunk::BYTES;
        self.spools[stream as usize].pending.extend_from_slice(&bytes[..kept]);
        for piece in bytes[..kept].chunks(u16::MAX.into()) {
            self.spools[2].pending.extend(Chunk { at_ns, stream, len: piece.len() as u16 }.to_bytes());
        }
        result
    }

    pub fn trace(&mut self, at_ns: u64, line: &str) -> Result<(), LimitReached> {
        let Some(Spool { pending, .. }) = self.spools.get_mut(3) else { return Ok(()) };
        let start = pending.len();
        let _ = writeln!(pending, "{}.{:09} {}", at_ns / 1_000_000_000, at_ns % 1_000_000_000, line.trim_end());
        let (kept, result) = self.trace.take(pending.len() - start);
        pending.truncate(start + kept);
        self.growth_bytes += kept;
        result
    }

    /// How many bytes it has taken since the last call.
    pub fn take_growth(&mut self) -> usize {
        std::mem::take(&mut self.growth_bytes)
    }
}
