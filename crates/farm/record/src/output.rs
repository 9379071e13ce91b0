//! A member's output, and the index that stamps it in cluster time.
//!
//! An index is [`INDEX_HEADER`] and then one [`Chunk`] for each write, in order.

use crate::seek::Log;
use lockstep_last_words::LastWords;
pub use lockstep_last_words::uncoloured;
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufRead, BufReader, ErrorKind, Read},
    path::Path,
};

/// The format's name and version.
pub const INDEX_HEADER: [u8; 8] = *b"LSINDEX1";
/// A longer line is given in pieces. Each goes on to the end of its last character.
pub(crate) const MAX_LINE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    Stdout,
    Stderr,
}

impl Stream {
    pub const BOTH: [Self; 2] = [Self::Stdout, Self::Stderr];

    pub fn file_name(self, member: &str) -> String {
        format!("{member}.{}", ["stdout", "stderr"][self as usize])
    }
}

pub fn index_file_name(member: &str) -> String {
    format!("{member}.index")
}

/// The next `len` bytes of a stream were written at this cluster time. With none, the member's programs were killed,
/// which ends their lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub at_ns: u64,
    pub stream: Stream,
    pub len: u16,
}

impl Chunk {
    pub const BYTES: usize = 11;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [self.stream as u8; Self::BYTES];
        bytes[1..3].copy_from_slice(&self.len.to_le_bytes());
        bytes[3..].copy_from_slice(&self.at_ns.to_le_bytes());
        bytes
    }

    pub fn from_bytes([stream, low, high, at_ns @ ..]: [u8; Self::BYTES]) -> Self {
        let stream = Stream::BOTH[usize::from(stream != 0)];
        Self { at_ns: u64::from_le_bytes(at_ns), stream, len: u16::from_le_bytes([low, high]) }
    }
}

/// One line, without its newline, stamped with the write that ended it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    pub at_ns: u64,
    pub stream: Stream,
    pub text: Vec<u8>,
}

impl Line {
    pub(crate) fn add_to(&self, words: &mut LastWords) {
        words.add(self.at_ns, self.stream == Stream::Stderr, &self.text);
    }

    /// Whether it is a piece of a long line, which goes on in the stream's next.
    pub fn continues(&self) -> bool {
        self.text.len() >= MAX_LINE_BYTES
    }

    /// What its program said. A followed file's line starts with the file's path, and a pod's then with its runtime's stamp.
    pub fn untagged(mut self) -> Self {
        let tag_bytes = self.text.windows(2).position(|pair| pair == b"] ").filter(|_| self.text.starts_with(b"[/"));
        let Some(rest) = tag_bytes.map(|at| &self.text[at + 2..]) else { return self };
        self.text = match Vec::from_iter(rest.splitn(4, |&byte| byte == b' '))[..] {
            [_, b"stdout" | b"stderr", b"F" | b"P", said] => said.to_vec(),
            _ => rest.to_vec(),
        };
        self
    }
}

/// One member's lines from both streams, in the order written. Files that are still growing give what they have.
pub struct Lines<R> {
    index: R,
    streams: [R; 2],
    bytes_read: u64,
    /// The start of an entry that was still being written.
    entry: Vec<u8>,
    chunk: Chunk,
    unfinished: [Vec<u8>; 2],
    /// When each stream was last written.
    written_ns: [u64; 2],
    /// When the member's programs were killed, if that was the last entry.
    killed_ns: Option<u64>,
    since_ns: u64,
    is_by_write: bool,
    is_whole: bool,
}

impl Lines<BufReader<File>> {
    pub fn open(folder: &Path, member: &str) -> io::Result<Self> {
        let Log { index, streams: [stdout, stderr], .. } = Log::open(folder, member)?;
        Self::new(index, stdout, stderr)
    }
}

pub(crate) fn check_header(index: &mut impl Read) -> io::Result<()> {
    match read_whole(index, &mut Vec::new())?.is_some_and(|header| header != INDEX_HEADER) {
        true => Err(io::Error::new(ErrorKind::InvalidData, "the output index has an unknown format or version")),
        false => Ok(()),
    }
}

impl<R: BufRead> Lines<R> {
    pub fn new(mut index: R, stdout: R, stderr: R) -> io::Result<Self> {
        check_header(&mut index).map(|()| Self::resume(index, [stdout, stderr]))
    }

    /// Each reader is at the start of the same write.
    pub(crate) fn resume(index: R, streams: [R; 2]) -> Self {
        let chunk = Chunk { at_ns: 0, stream: Stream::Stdout, len: 0 };
        let (entry, unfinished, written_ns, killed_ns, since_ns, is_by_write, is_whole) = Default::default();
        Self {
            index,
            streams,
            bytes_read: 0,
            entry,
            chunk,
            unfinished,
            written_ns,
            killed_ns,
            since_ns,
            is_by_write,
            is_whole,
        }
    }

    /// Of both streams.
    pub(crate) fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Leaves out the lines that are stamped before this time.
    pub fn since(self, since_ns: u64) -> Self {
        Self { since_ns, ..self }
    }

    /// If so, [`Self::since`] goes by a line's last write. One with no newline may be stamped later than that, since it
    /// comes after what the other stream wrote meanwhile.
    pub fn by_write(self, is_by_write: bool) -> Self {
        Self { is_by_write, ..self }
    }

    /// If so, a last line that has no newline is left out. One that a kill ends counts as new at the kill, and has the stamp
    /// of its own last write.
    pub fn whole(self, is_whole: bool) -> Self {
        Self { is_whole, ..self }
    }

    /// The lines that have been finished so far. It can be called again once the files have grown.
    pub fn finished(&mut self) -> impl Iterator<Item = io::Result<Line>> {
        std::iter::from_fn(|| self.read_line().transpose())
    }

    fn read_line(&mut self) -> io::Result<Option<Line>> {
        loop {
            while self.chunk.len == 0 {
                if self.killed_ns.is_some()
                    && let Some(line) = self.finish_any()
                {
                    return Ok(Some(line));
                }
                let Some(bytes) = read_whole(&mut self.index, &mut self.entry)? else { return Ok(None) };
                let chunk = Chunk::from_bytes(bytes);
                self.killed_ns = (chunk.len == 0).then_some(chunk.at_ns);
                if self.killed_ns.is_none() {
                    (self.chunk, self.written_ns[chunk.stream as usize]) = (chunk, chunk.at_ns);
                }
            }
            if self.chunk.at_ns < self.since_ns && self.skip_lines()? {
                continue;
            }
            let stream = self.chunk.stream;
            let text = &mut self.unfinished[stream as usize];
            if text.len() >= MAX_LINE_BYTES {
                let next = self.streams[stream as usize].fill_buf()?.first();
                if text.len() + 1 == MAX_LINE_BYTES + char::MAX.len_utf8()
                    || next.is_none_or(|byte| byte & 0xc0 != 0x80)
                {
                    match self.finish(stream) {
                        None => continue,
                        piece => return Ok(piece),
                    }
                }
            }
            let room = usize::from(self.chunk.len).min(MAX_LINE_BYTES.saturating_sub(text.len()).max(1));
            let read = self.streams[stream as usize].by_ref().take(room as u64).read_until(b'\n', text)?;
            self.bytes_read += read as u64;
            self.chunk.len = if read == 0 { 0 } else { self.chunk.len - read as u16 };
            if text.pop_if(|last| *last == b'\n').is_some()
                && let Some(line) = self.finish(stream)
            {
                return Ok(Some(line));
            }
        }
    }

    /// Passes over all of the chunk's lines that end in the buffer, and says whether any does.
    fn skip_lines(&mut self) -> io::Result<bool> {
        let stream = self.chunk.stream as usize;
        let buffer = self.streams[stream].fill_buf()?;
        let own = &buffer[..buffer.len().min(self.chunk.len.into())];
        let Some(bytes) = own.iter().rposition(|byte| *byte == b'\n').map(|last| last + 1) else { return Ok(false) };
        self.streams[stream].consume(bytes);
        self.unfinished[stream].clear();
        self.bytes_read += bytes as u64;
        self.chunk.len -= bytes as u16;
        Ok(true)
    }

    fn finish(&mut self, stream: Stream) -> Option<Line> {
        let text = std::mem::take(&mut self.unfinished[stream as usize]);
        let written_ns = self.written_ns[stream as usize];
        let (new_ns, at_ns) = match self.killed_ns {
            Some(killed_ns) if self.is_whole => (killed_ns, written_ns),
            _ if self.is_by_write => (written_ns, self.chunk.at_ns),
            _ => (self.chunk.at_ns, self.chunk.at_ns),
        };
        (new_ns >= self.since_ns).then_some(Line { at_ns, stream, text })
    }

    fn finish_any(&mut self) -> Option<Line> {
        Stream::BOTH.into_iter().find_map(|stream| self.finish(stream).filter(|line| !line.text.is_empty()))
    }
}

impl<R: BufRead> Iterator for Lines<R> {
    type Item = io::Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_line().transpose().or_else(|| (!self.is_whole).then(|| self.finish_any())?.map(Ok))
    }
}

/// What there is of an unfinished value waits in `start`.
fn read_whole<const BYTES: usize>(from: &mut impl Read, start: &mut Vec<u8>) -> io::Result<Option<[u8; BYTES]>> {
    from.take((BYTES - start.len()) as u64).read_to_end(start)?;
    Ok(start.first_chunk().copied().inspect(|_| start.clear()))
}

/// Merges members' lines in cluster time. Each comes with its member's position in `members`. After its end it asks
/// them all again.
pub fn merge(
    mut members: Vec<impl Iterator<Item = io::Result<Line>>>,
) -> impl Iterator<Item = io::Result<(usize, Line)>> {
    let mut heads: Vec<Option<Line>> = vec![None; members.len()];
    let mut unread: Vec<usize> = (0..members.len()).collect();
    let mut order = BinaryHeap::new();
    std::iter::from_fn(move || {
        while let Some(member) = unread.pop() {
            match members[member].next() {
                Some(Ok(line)) => order.push(Reverse((heads[member].insert(line).at_ns, member))),
                Some(Err(error)) => return Some(Err(error)),
                None => {}
            }
        }
        let Some(Reverse((_, member))) = order.pop() else {
            unread.extend(0..members.len());
            return None;
        };
        unread.push(member);
        heads[member].take().map(|line| Ok((member, line)))
    })
}

#[cfg(test)]
mod tests {
    use super::{Stream::*, *};
    use std::io::Cursor;

    fn lines(writes: &[(u64, Stream, &str)]) -> Lines<Cursor<Vec<u8>>> {
        let (mut index, mut streams) = (INDEX_HEADER.to_vec(), [Vec::new(), Vec::new()]);
        for &(at_ns, stream, text) in writes {
            index.extend(Chunk { at_ns, stream, len: text.len() as u16 }.to_bytes());
            streams[stream as usize].extend(text.bytes());
        }
        let [stdout, stderr] = streams.map(Cursor::new);
        Lines::new(Cursor::new(index), stdout, stderr).unwrap()
    }

    #[test]
    fn lines_merge_by_the_write_that_ended_them() {
        let first = lines(&[(1, Stdout, "a"), (2, Stderr, "b\n\n"), (5, Stdout, "c\nd")]);
        let merged = merge(vec![first, lines(&[(3, Stdout, "e\n")])]).map(Result::unwrap);
        let merged: Vec<_> =
            merged.map(|(member, line)| format!("{member}@{}:{}", line.at_ns, line.text.escape_ascii())).collect();
        assert_eq!(merged, ["0@2:b", "0@2:", "1@3:e", "0@5:ac", "0@5:d"]);
    }

    #[test]
    fn reading_from_a_time_gives_the_lines_that_reading_all_stamps_from_then() {
        let texts = ["a", "b\nc\nd", "", "e\n", "\n\nf", "g", "h\ni"];
        for (first, streams) in (0..texts.len()).flat_map(|first| (0..128).map(move |streams| (first, streams))) {
            let write = |nth: usize| (nth as u64, Stream::BOTH[streams >> nth & 1], texts[(first + nth) % texts.len()]);
            let writes = Vec::from_iter((0..texts.len()).map(write));
            let read = |since_ns| lines(&writes).since(since_ns).map(Result::unwrap).map(|it| (it.at_ns, it.text));
            for since_ns in 1..8 {
                assert!(read(since_ns).eq(read(0).filter(|(at_ns, _)| *at_ns >= since_ns)), "{since_ns} {writes:?}");
            }
        }
    }

    #[test]
    fn text_with_no_newline_is_not_taken_for_later_output() {
        let said = |writes: &[_], since_ns| -> Vec<_> {
            let lines = lines(writes).since(since_ns).by_write(true).map(Result::unwrap);
            lines.map(|line| format!("{}:{}", line.at_ns, line.text.escape_ascii())).collect()
        };
        let killed = [(1, Stdout, "ready"), (5, Stdout, ""), (6, Stdout, "again\n")];
        assert_eq!(said(&killed, 0), ["1:ready", "6:again"]);
        let overtaken = [(1, Stdout, "ready"), (6, Stderr, "late\n")];
        assert_eq!(said(&overtaken, 0), ["6:late", "6:ready"]);
        assert_eq!([said(&killed, 5), said(&overtaken, 5)], [["6:again"], ["6:late"]]);
    }

    #[test]
    fn a_time_splits_lines_by_their_stamps() {
        let writes =
            [(1, Stdout, "ready"), (4, Stderr, "late\n"), (5, Stdout, ""), (6, Stderr, "a"), (8, Stdout, "b\n")];
        for since_ns in 0..10 {
            let later = lines(&writes).map(Result::unwrap).filter(|line| line.at_ns >= since_ns);
            assert!(lines(&writes).since(since_ns).map(Result::unwrap).eq(later), "{since_ns}");
        }
    }

    #[test]
    fn a_line_that_a_kill_makes_whole_is_new_then_and_stamped_with_its_own_write() {
        let writes = [(1, Stdout, "elected"), (4, Stderr, "tick\n"), (5, Stdout, "")];
        let read = |since_ns| Vec::from_iter(lines(&writes).since(since_ns).whole(true).map(Result::unwrap));
        assert_eq!(read(5), [Line { at_ns: 1, stream: Stdout, text: b"elected".into() }]);
        assert_eq!(read(6), []);
    }

    #[test]
    fn an_endless_line_comes_in_pieces() {
        let text = "x".repeat(50_000);
        let lengths: Vec<_> = lines(&[(1, Stdout, &*text); 2]).map(|line| line.unwrap().text.len()).collect();
        assert_eq!(lengths, [MAX_LINE_BYTES, 100_000 - MAX_LINE_BYTES]);
    }

    #[test]
    fn the_pieces_of_a_line_have_whole_characters_and_all_but_the_last_say_that_it_goes_on() {
        for (lead, count) in (0..8).flat_map(|lead| (1..4).map(move |count| (lead, count))) {
            let [start, end] = ["x".repeat(MAX_LINE_BYTES - 1 - lead), "😀".repeat(count)];
            let writes = [(1, Stdout, &*start), (2, Stdout, &*end), (3, Stdout, "\n")];
            let pieces = Vec::from_iter(lines(&writes).map(Result::unwrap));
            assert_eq!(pieces.iter().position(|piece| !piece.continues()), Some(pieces.len() - 1));
            let joined = String::from_iter(pieces.iter().map(|piece| str::from_utf8(&piece.text).unwrap()));
            assert!(joined == start + &end);
        }
    }

    #[test]
    fn a_followed_line_says_what_its_program_said() {
        let written = "[/a b.log] up\n[/0.log] 2027-01-05T12:00:00Z stderr F panic: no\n[INFO] own\n";
        let said: Vec<_> = lines(&[(1, Stderr, written)]).map(|line| line.unwrap().untagged().text).collect();
        assert_eq!(said, [&b"up"[..], b"panic: no", b"[INFO] own"]);
    }

    #[test]
    fn another_version_is_refused() {
        assert!(Lines::new(&b"LSINDEX2"[..], &[], &[]).is_err());
    }
}
