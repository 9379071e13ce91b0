//! One member's output, histories and trace.

use super::{
    cap::{Cap, LimitReached},
    spool::Spool,
};
use lockstep_episode::Member;
use lockstep_record::{
    history,
    output::{Chunk, INDEX_HEADER, Stream, index_file_name},
};
use serde::{Deserialize, Serialize};
use std::{io, path::Path};

#[derive(Serialize, Deserialize)]
pub struct Console {
    /// Stdout, stderr, the index, the histories, and the trace if there is one. The index is written after what it describes.
    pub spools: Vec<Spool>,
    output: Cap,
    trace: Cap,
    history_room_bytes: u64,
    #[serde(skip)]
    growth_bytes: usize,
    /// The last write to each stream left a line unfinished.
    is_mid_line: [bool; 2],
}

fn store_output(spools: &mut [Spool], at_ns: u64, stream: Stream, bytes: &[u8]) {
    spools[stream as usize].pending.extend_from_slice(bytes);
    for piece in bytes.chunks(u16::MAX.into()) {
        spools[2].pending.extend(Chunk { at_ns, stream, len: piece.len() as u16 }.to_bytes());
    }
}

impl Console {
    pub fn new(folder: &Path, member: &Member) -> Self {
        let mut spools =
            Vec::from(Stream::BOTH.map(|stream| Spool::new(folder.join(stream.file_name(&member.name)), b"")));
        spools.push(Spool::new(folder.join(index_file_name(&member.name)), &INDEX_HEADER));
        spools.push(Spool::optional(folder.join(history::file_name(&member.name))));
        spools.extend(member.strace.then(|| Spool::new(folder.join(format!("{}.strace", member.name)), b"")));
        Self {
            spools,
            output: Cap::new(member.output_bytes),
            trace: Cap::new(member.output_bytes),
            history_room_bytes: member.output_bytes,
            growth_bytes: 0,
            is_mid_line: [false; 2],
        }
    }

    /// Has it keep next to nothing of the output and the trace.
    pub fn forgo_output(&mut self) {
        (self.output, self.trace) = (Cap::new(0), Cap::new(0));
    }

    /// Whether it can have begun as `new`.
    pub fn may_follow(&self, new: &Self) -> bool {
        self.spools.iter().map(Spool::name).eq(new.spools.iter().map(Spool::name))
            && self.output.may_follow(&new.output)
            && self.trace.may_follow(&new.trace)
            && self.history_room_bytes <= new.history_room_bytes
    }

    pub fn fork(&self) -> io::Result<Self> {
        let spools = self.spools.iter().map(Spool::fork).collect::<io::Result<_>>()?;
        Ok(Self { spools, output: self.output.clone(), trace: self.trace.clone(), ..*self })
    }

    pub fn print(&mut self, at_ns: u64, stream: Stream, bytes: &[u8]) -> Result<(), LimitReached> {
        if let Some(&last) = bytes.last() {
            self.is_mid_line[stream as usize] = last != b'\n';
        }
        let (head, result) = self.output.add(at_ns, stream, bytes);
        self.growth_bytes += head.len() + head.len().min(1) * Chunk::BYTES;
        store_output(&mut self.spools, at_ns, stream, head);
        result
    }

    /// Adds a line of its own to the standard error, even if a program is in the middle of one.
    pub fn print_line(&mut self, at_ns: u64, line: &[u8]) -> Result<(), LimitReached> {
        let start: &[u8] = if self.is_mid_line[Stream::Stderr as usize] { b"\n" } else { b"" };
        self.print(at_ns, Stream::Stderr, &[start, line, b"\n"].concat())
    }

    /// Its programs have been killed, so later ones do not go on with their lines.
    pub fn end_lines(&mut self, at_ns: u64) {
        if std::mem::take(&mut self.is_mid_line).contains(&true) {
            self.spools[2].pending.extend(Chunk { at_ns, stream: Stream::Stdout, len: 0 }.to_bytes());
            self.growth_bytes += Chunk::BYTES;
        }
    }

    /// Keeps the line whole, or not at all.
    pub fn keep_history(&mut self, line: &[u8]) -> Result<(), LimitReached> {
        self.history_room_bytes = self.history_room_bytes.checked_sub(line.len() as u64 + 1).ok_or(LimitReached)?;
        self.spools[3].pending.extend(line.iter().chain(b"\n"));
        self.growth_bytes += line.len();
        Ok(())
    }

    pub fn trace(&mut self, at_ns: u64, line: &str) -> Result<(), LimitReached> {
        let Some(Spool { pending, .. }) = self.spools.get_mut(4) else { return Ok(()) };
        let line = format!("{}.{:09} {}\n", at_ns / 1_000_000_000, at_ns % 1_000_000_000, line.trim_end());
        let (head, result) = self.trace.add(at_ns, Stream::Stdout, line.as_bytes());
        pending.extend_from_slice(head);
        self.growth_bytes += head.len();
        result
    }

    /// Adds the ends that were kept back. Nothing more may come.
    pub fn finish(&mut self) {
        self.output.take_tail(|at_ns, stream, bytes| store_output(&mut self.spools, at_ns, stream, bytes));
        if let Some(trace) = self.spools.get_mut(4) {
            self.trace.take_tail(|_, _, bytes| trace.pending.extend_from_slice(bytes));
        }
    }

    /// How many bytes it has taken since the last call.
    pub fn take_growth(&mut self) -> usize {
        std::mem::take(&mut self.growth_bytes)
    }
}
