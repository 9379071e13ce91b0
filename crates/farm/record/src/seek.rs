//! Reads a part of members' output, however much comes before it.
//!
//! An index has the length of each write and not its place, so it is added up from whichever end is nearer.

use crate::output::{Chunk, INDEX_HEADER, Line, Lines, MAX_LINE_BYTES, Stream, index_file_name};
use itertools::Itertools;
use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufRead, BufReader, Seek, SeekFrom},
    path::Path,
};

/// How many entries of an index are read at first, and at most.
const ENTRIES_AT_ONCE: (u64, u64) = (1 << 10, 1 << 19);
const GROWTH: u64 = 8;
/// A line begins within this many bytes before its end, unless the other stream wrote in its middle.
const LEAD_BYTES: u64 = (MAX_LINE_BYTES + char::MAX.len_utf8()) as u64;
/// How much of each member's output [`before`] looks at.
const WINDOW_BYTES: u64 = 4 * LEAD_BYTES;
/// A long line is cut into the same pieces wherever a reading begins, up to this length.
const ALIGNED_BYTES: u64 = 16 << 20;
/// A write that ends a line may be followed by a kill, which ends one more on each stream.
const STEPS_PER_BYTE: u64 = 3;

/// Orders all of a cluster's lines, and names one of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub at_ns: u64,
    pub member: u16,
    pub step: u64,
}

impl Position {
    pub const END: Self = Self { at_ns: u64::MAX, member: 0, step: 0 };
}

/// One member's files.
pub struct Log<R> {
    pub member: u16,
    pub index: R,
    pub streams: [R; 2],
}

/// A place between two writes.
#[derive(Clone, Copy, Default)]
struct Cursor {
    writes: u64,
    offsets: [u64; 2],
}

impl Cursor {
    fn bytes(self) -> u64 {
        self.offsets.iter().sum()
    }
}

impl Log<BufReader<File>> {
    pub fn open(folder: &Path, member: &str) -> io::Result<Self> {
        let open = |name: String| File::open(folder.join(name)).map(BufReader::new);
        let [stdout, stderr] = Stream::BOTH.map(|stream| open(stream.file_name(member)));
        Ok(Self { member: 0, index: open(index_file_name(member))?, streams: [stdout?, stderr?] })
    }
}

impl<R: BufRead + Seek> Log<R> {
    /// The lines of its last writes, of which there are at most so many, with about so many bytes at most.
    pub fn tail(mut self, writes: u64, bytes: u64) -> io::Result<Lines<R>> {
        let end = self.end()?;
        let start =
            self.back_while(end, |_, at| end.writes - at.writes < writes && end.bytes() - at.bytes() < bytes)?;
        self.lines_at(start)
    }

    fn end(&mut self) -> io::Result<Cursor> {
        self.index.rewind()?;
        crate::output::check_header(&mut self.index)?;
        let entries = self.index.seek(SeekFrom::End(0))?.saturating_sub(INDEX_HEADER.len() as u64);
        let [stdout, stderr] = self.streams.each_mut().map(|stream| stream.seek(SeekFrom::End(0)));
        Ok(Cursor { writes: entries / Chunk::BYTES as u64, offsets: [stdout?, stderr?] })
    }

    fn seek_entry(&mut self, write: u64) -> io::Result<u64> {
        self.index.seek(SeekFrom::Start(INDEX_HEADER.len() as u64 + write * Chunk::BYTES as u64))
    }

    fn entries(&mut self, first: u64, count: u64) -> io::Result<impl DoubleEndedIterator<Item = Chunk> + use<R>> {
        let mut entries = vec![[0; Chunk::BYTES]; count as usize];
        self.seek_entry(first)?;
        self.index.read_exact(entries.as_flattened_mut())?;
        Ok(entries.into_iter().map(Chunk::from_bytes))
    }

    /// `passes` gets each write, with the place after it.
    fn back_while(&mut self, mut at: Cursor, passes: impl Fn(Chunk, Cursor) -> bool) -> io::Result<Cursor> {
        let from = at.writes;
        while at.writes > 0 {
            let count = ((from - at.writes) * GROWTH).clamp(ENTRIES_AT_ONCE.0, ENTRIES_AT_ONCE.1).min(at.writes);
            for chunk in self.entries(at.writes - count, count)?.rev() {
                if !passes(chunk, at) {
                    return Ok(at);
                }
                let offset = &mut at.offsets[chunk.stream as usize];
                (*offset, at.writes) = (offset.saturating_sub(chunk.len.into()), at.writes - 1);
            }
        }
        Ok(Cursor::default())
    }

    /// The place before the first write that may end a line at or after a position.
    fn find(&mut self, position: Position) -> io::Result<Cursor> {
        let (member, end, mut at) = (self.member, self.end()?, Cursor::default());
        let is_before = |Chunk { at_ns, .. }, after: Cursor| {
            Position { at_ns, member, step: (after.bytes() + 1) * STEPS_PER_BYTE } <= position
        };
        if position == Position::END
            || self.entries(end.writes / 2, end.writes.min(1))?.all(|middle| middle.at_ns < position.at_ns)
        {
            return self.back_while(end, |chunk, after| !is_before(chunk, after));
        }
        while at.writes < end.writes {
            let count = (at.writes * GROWTH).clamp(ENTRIES_AT_ONCE.0, ENTRIES_AT_ONCE.1).min(end.writes - at.writes);
            for chunk in self.entries(at.writes, count)? {
                let mut after = Cursor { writes: at.writes + 1, ..at };
                after.offsets[chunk.stream as usize] += u64::from(chunk.len);
                if !is_before(chunk, after) {
                    return Ok(at);
                }
                at = after;
            }
        }
        Ok(at)
    }

    fn lines_at(mut self, at: Cursor) -> io::Result<Lines<R>> {
        self.seek_entry(at.writes)?;
        for (stream, offset) in self.streams.iter_mut().zip(at.offsets) {
            stream.seek(SeekFrom::Start(offset))?;
        }
        Ok(Lines::resume(self.index, self.streams))
    }

    /// The offset at which a stream's line begins that is open at this one, unless that is too far back.
    fn line_start(&mut self, stream: usize, offset: u64) -> io::Result<Option<u64>> {
        let (mut end, mut block) = (offset, Vec::new());
        while offset - end < ALIGNED_BYTES {
            let from = end.saturating_sub((offset - end).max(1 << 10));
            block.resize((end - from) as usize, 0);
            self.streams[stream].seek(SeekFrom::Start(from))?;
            self.streams[stream].read_exact(&mut block)?;
            match block.iter().rposition(|byte| *byte == b'\n') {
                None if from > 0 => end = from,
                newline => return Ok(Some(newline.map_or(0, |at| from + at as u64 + 1))),
            }
        }
        Ok(None)
    }

    /// Its lines from at least so many bytes before a position, and whether those are all.
    fn near(
        mut self,
        position: Position,
        bytes: u64,
    ) -> io::Result<(impl Iterator<Item = io::Result<(Position, Line)>>, bool)> {
        let (member, found) = (self.member, self.find(position)?);
        let mut start = self.back_while(found, |_, at| found.bytes() - at.bytes() < bytes + LEAD_BYTES)?;
        let is_all = start.writes == 0;
        let first_whole = if is_all { 0 } else { (start.bytes() + LEAD_BYTES) * STEPS_PER_BYTE };
        for (stream, offset) in start.offsets.into_iter().enumerate().filter(|(nth, at)| *at < found.offsets[*nth]) {
            let begins = self.line_start(stream, offset)?.unwrap_or(offset);
            let is_within = |_, at: Cursor| at.offsets[stream] > begins && found.bytes() - at.bytes() < ALIGNED_BYTES;
            start = self.back_while(start, is_within)?;
        }
        let (mut lines, mut step) = (self.lines_at(start)?, 0);
        let numbered = std::iter::from_fn(move || {
            let line = lines.next()?;
            step = (step + 1).max((start.bytes() + lines.bytes_read()) * STEPS_PER_BYTE);
            Some(line.map(|line| (Position { at_ns: line.at_ns, member, step }, line)))
        });
        Ok((numbered.filter_ok(move |(at, _)| at.step >= first_whole), is_all))
    }
}

/// Members' lines from a position on, merged.
pub fn from<R: BufRead + Seek + Send>(
    logs: Vec<Log<R>>,
    position: Position,
) -> io::Result<impl Iterator<Item = io::Result<(Position, Line)>>> {
    let members = side_by_side(logs, |log| {
        let mut lines = log.near(position, 0)?.0.filter_ok(move |(at, _)| *at >= position).peekable();
        lines.peek();
        Ok(lines)
    })?;
    let rank = |line: &io::Result<(Position, Line)>| line.as_ref().ok().map(|(at, _)| *at);
    Ok(members.into_iter().kmerge_by(move |one, other| rank(one) < rank(other)))
}

/// Members' last lines before a position, merged, and whether there are earlier ones. Long lines make for fewer.
pub fn before<R: BufRead + Seek + Send>(
    logs: Vec<Log<R>>,
    position: Position,
    most: usize,
) -> io::Result<(Vec<(Position, Line)>, bool)> {
    let members = side_by_side(logs, |log| {
        let ((lines, mut is_all), mut last) = (log.near(position, WINDOW_BYTES)?, VecDeque::new());
        for line in lines.take_while(|line| !line.as_ref().is_ok_and(|(at, _)| *at >= position)) {
            last.push_back(line?);
            is_all &= last.drain(..last.len().saturating_sub(most)).len() == 0;
        }
        Ok((last, is_all))
    })?;
    // Before that, some member's lines are missing.
    let floor = members.iter().filter(|(_, is_all)| !is_all).filter_map(|(last, _)| Some(last.front()?.0)).max();
    let merged = members.into_iter().map(|(last, _)| last).kmerge_by(|one, other| one.0 < other.0);
    let mut lines = Vec::from_iter(merged.filter(|(at, _)| Some(*at) >= floor));
    let last = lines.split_off(lines.len().saturating_sub(most));
    Ok((last, floor.is_some() || !lines.is_empty()))
}

/// Each member takes a few reads, which may be of a distant store.
fn side_by_side<T: Send, U: Send>(items: Vec<T>, work: impl Fn(T) -> io::Result<U> + Sync) -> io::Result<Vec<U>> {
    const THREADS: usize = 32;
    let mut done = Vec::new();
    for items in &items.into_iter().chunks(THREADS) {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(items.map(|item| scope.spawn(|| work(item))));
            done.extend(threads.into_iter().map(|it| it.join().unwrap_or_else(|it| std::panic::resume_unwind(it))));
        });
    }
    done.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    /// How much later it is, whether it is to standard error, its length, and that of its lines.
    type Write = (u64, bool, u16, usize);

    fn logs(members: &[Vec<Write>]) -> Vec<Log<io::Cursor<Vec<u8>>>> {
        let log = |(member, writes): (u16, &Vec<Write>)| {
            let (mut index, mut streams, mut at_ns) = (INDEX_HEADER.to_vec(), [Vec::new(), Vec::new()], 0);
            for &(gap_ns, is_error, len, line_bytes) in writes {
                at_ns += gap_ns;
                index.extend(Chunk { at_ns, stream: Stream::BOTH[usize::from(is_error)], len }.to_bytes());
                let byte = |nth: usize| if nth.is_multiple_of(line_bytes) { b'\n' } else { b'a' + (nth % 26) as u8 };
                streams[usize::from(is_error)].extend((0..len.into()).rev().map(byte));
            }
            // Its last line has no newline.
            streams[0].push(b'z');
            index.extend(Chunk { at_ns, stream: Stream::Stdout, len: 1 }.to_bytes());
            Log { member, index: io::Cursor::new(index), streams: streams.map(io::Cursor::new) }
        };
        (0..).zip(members).map(log).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(12))]
        #[test]
        fn pages_in_either_direction_have_each_line_once(
            members in vec(vec((0..3u64, any::<bool>(), prop_oneof![0..3u16, 0..60_000u16], 500..40_000usize), 0..60), 1..4),
        ) {
            let whole = logs(&members).into_iter().map(|log| log.tail(u64::MAX, u64::MAX).unwrap());
            let whole = Vec::from_iter(crate::output::merge(whole.collect()).map(|line| line.unwrap().1));
            let (mut backward, mut position) = (Vec::new(), Position::END);
            loop {
                let (page, has_earlier) = before(logs(&members), position, 20).unwrap();
                position = page[0].0;
                let forward = from(logs(&members), position).unwrap().take(page.len()).map(Result::unwrap);
                prop_assert!(forward.eq(page.clone()));
                backward.splice(..0, page.into_iter().map(|(_, line)| line));
                if !has_earlier {
                    break;
                }
            }
            prop_assert!(backward == whole);
        }
    }
}
