//! Keeps output within a cap by leaving out its middle, since a failure shows at its end.

use lockstep_record::output::{Chunk, Stream};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc};

/// The end waits in memory until the episode is over.
const MAX_TAIL_BYTES: u64 = 4 << 20;
/// Writes of a byte each would make the index far larger than the output, so beyond this many they are charged for.
const FREE_WRITES: u64 = 1 << 20;

/// Room for the line that marks the gap, in both streams.
const MARK_BYTES: usize = 128;

/// Something was left out for the first time.
pub struct LimitReached;

#[derive(Clone, Serialize, Deserialize)]
pub struct Cap {
    head_left_bytes: u64,
    head_left_writes: u64,
    tail_bytes: usize,
    /// A fork's copies share it until they write.
    tail: Arc<Tail>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Tail {
    writes: VecDeque<Chunk>,
    bytes: VecDeque<u8>,
    /// Of each stream.
    dropped_bytes: [u64; 2],
    last_dropped_ns: u64,
}

impl Cap {
    pub fn new(bytes: u64) -> Self {
        let tail_bytes = MAX_TAIL_BYTES.min(bytes / 2);
        Self {
            head_left_bytes: bytes - tail_bytes,
            head_left_writes: FREE_WRITES + bytes / Chunk::BYTES as u64,
            tail_bytes: tail_bytes as usize,
            tail: Arc::default(),
        }
    }

    /// Whether it can have begun as `new`.
    pub fn may_follow(&self, new: &Self) -> bool {
        let Tail { writes, bytes, dropped_bytes, .. } = &*self.tail;
        self.head_left_bytes <= new.head_left_bytes
            && self.head_left_writes <= new.head_left_writes
            && self.tail_bytes == new.tail_bytes
            && writes.iter().map(|write| usize::from(write.len)).sum::<usize>() == bytes.len()
            && lockstep_record::are_countable(dropped_bytes)
    }

    /// Takes one write. Returns the part to store now, and keeps the rest for [`Self::take_tail`].
    pub fn add<'a>(&mut self, at_ns: u64, stream: Stream, bytes: &'a [u8]) -> (&'a [u8], Result<(), LimitReached>) {
        let room = if self.head_left_writes == 0 { 0 } else { self.head_left_bytes };
        let (head, rest) = bytes.split_at(room.min(bytes.len() as u64) as usize);
        self.head_left_bytes -= head.len() as u64;
        self.head_left_writes = self.head_left_writes.saturating_sub(1);
        if rest.is_empty() {
            return (head, Ok(()));
        }
        let tail = Arc::make_mut(&mut self.tail);
        let was_whole = tail.is_whole();
        tail.bytes.extend(rest);
        tail.writes.extend(rest.chunks(u16::MAX.into()).map(|piece| Chunk { at_ns, stream, len: piece.len() as u16 }));
        tail.trim(self.tail_bytes);
        (head, if was_whole && !tail.is_whole() { Err(LimitReached) } else { Ok(()) })
    }

    /// Gives the writes that were kept back, after a line in each stream that has a gap.
    pub fn take_tail(&mut self, mut store: impl FnMut(u64, Stream, &[u8])) {
        let mut tail = Arc::unwrap_or_clone(std::mem::take(&mut self.tail));
        if !tail.is_whole() {
            tail.trim(self.tail_bytes.saturating_sub(MARK_BYTES));
        }
        let Tail { writes, mut bytes, dropped_bytes, last_dropped_ns } = tail;
        for (stream, count) in Stream::BOTH.into_iter().zip(dropped_bytes).filter(|(_, count)| *count > 0) {
            store(last_dropped_ns, stream, format!("\n[lockstep: {count} bytes were left out here]\n").as_bytes());
        }
        let mut rest = &*bytes.make_contiguous();
        for Chunk { at_ns, stream, len } in writes {
            store(at_ns, stream, rest.split_off(..len.into()).expect("each write has its bytes"));
        }
    }
}

impl Tail {
    fn is_whole(&self) -> bool {
        self.dropped_bytes == [0; 2]
    }

    fn trim(&mut self, most_bytes: usize) {
        loop {
            let excess = if self.writes.len() as u64 > FREE_WRITES {
                usize::MAX
            } else {
                self.bytes.len().saturating_sub(most_bytes)
            };
            let Some(oldest) = self.writes.front_mut().filter(|_| excess > 0) else { return };
            let dropped = excess.min(oldest.len.into());
            self.bytes.drain(..dropped);
            self.dropped_bytes[oldest.stream as usize] += dropped as u64;
            (oldest.len, self.last_dropped_ns) = (oldest.len - dropped as u16, oldest.at_ns);
            self.writes.pop_front_if(|oldest| oldest.len == 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn output_is_whole_within_the_cap_and_past_it_keeps_both_ends(writes: Vec<Vec<u8>>, most in 0..4000usize) {
            let (mut cap, mut kept, mut notices) = (Cap::new(most as u64), Vec::new(), 0);
            for write in &writes {
                let (head, result) = cap.add(0, Stream::Stderr, write);
                kept.extend(head);
                notices += usize::from(result.is_err());
            }
            cap.take_tail(|_, _, bytes| kept.extend(bytes));
            let mut expected = writes.concat();
            let is_over = expected.len() > most;
            if is_over {
                let excess = expected.len() - most + MARK_BYTES.min(most / 2);
                let line = format!("\n[lockstep: {excess} bytes were left out here]\n");
                expected.splice(most.div_ceil(2)..most.div_ceil(2) + excess, line.bytes());
            }
            assert_eq!((kept, notices), (expected, usize::from(is_over)));
        }
    }
}
