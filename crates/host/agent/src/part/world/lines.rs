//! Joins what a member's threads write to the file of assertions into *lines*: JSON objects, however they are laid out, and
//! any other text up to its newline.

use serde::de::IgnoredAny;
use std::{collections::BTreeMap, mem};

/// The most that one member's unfinished lines may take, and how many there may be.
pub const MAX_UNFINISHED_BYTES: usize = 16 << 20;
const MAX_UNFINISHED_LINES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub process: u32,
    pub thread: u32,
}

/// One member's lines that are still being written.
#[derive(Clone, Default)]
pub struct Lines {
    /// Each with the number of its last piece.
    unfinished: BTreeMap<Writer, (u64, Line)>,
    pieces: u64,
}

#[derive(Clone, Default)]
struct Line {
    bytes: Vec<u8>,
    /// How many braces are open. It stays 0 in a line that is no object.
    depth: usize,
    in_string: bool,
    is_escaped: bool,
}

impl Line {
    /// Says whether the byte ends it.
    fn push(&mut self, byte: u8) -> bool {
        self.bytes.push(byte);
        match byte {
            b'{' if self.bytes.len() == 1 => self.depth = 1,
            b'\n' => return self.depth == 0 || self.in_string,
            _ if self.depth == 0 || mem::take(&mut self.is_escaped) => {}
            b'"' => self.in_string ^= true,
            _ if self.in_string => self.is_escaped = byte == b'\\',
            b'{' => self.depth += 1,
            b'}' => {
                self.depth -= 1;
                return self.depth == 0;
            }
            _ => {}
        }
        false
    }

    /// Whether its writer has left it open, and begins another with this text.
    fn is_given_up_for(&self, text: &[u8]) -> bool {
        let wants_value = || matches!(self.bytes.trim_ascii_end().last(), Some(b'[' | b':' | b','));
        text.starts_with(b"{") && self.bytes.ends_with(b"\n") && (has_known_key(text) || !wants_value())
    }
}

fn has_known_key(object: &[u8]) -> bool {
    [&b"\"antithesis_"[..], b"\"lockstep_history"].iter().any(|key| object[1..].trim_ascii_start().starts_with(key))
}

/// Whether a piece is the start of a line, and not a part of an object that happens to start with a brace.
fn begins_line(piece: &[u8]) -> bool {
    let first_line = piece.iter().position(|byte| *byte == b'\n').map(|end| &piece[..end]);
    let is_whole = |line: &[u8]| line == b"{" || serde_json::from_slice::<IgnoredAny>(line).is_ok();
    piece.starts_with(b"{") && (has_known_key(piece) || first_line.is_some_and(is_whole))
}

impl Lines {
    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished.values().map(|(_, line)| line.bytes.len()).sum()
    }

    /// Takes a thread's next bytes, and returns the lines that they finish. One that finds no room is cut short.
    pub fn add(&mut self, writer: Writer, piece: &[u8]) -> Vec<Vec<u8>> {
        let (mut line, mut lines) = (self.take_continued(writer, piece).unwrap_or_default(), Vec::new());
        for (nth, &byte) in piece.iter().enumerate() {
            if line.is_given_up_for(&piece[nth..]) {
                lines.push(mem::take(&mut line).bytes);
            }
            if !(line.bytes.is_empty() && byte.is_ascii_whitespace()) && line.push(byte) {
                lines.push(mem::take(&mut line).bytes);
            }
        }
        let room = MAX_UNFINISHED_BYTES.saturating_sub(self.unfinished().map(<[u8]>::len).sum());
        self.pieces += 1;
        if line.bytes.len() > room || (!line.bytes.is_empty() && self.unfinished.len() >= MAX_UNFINISHED_LINES) {
            lines.push(line.bytes);
        } else if !line.bytes.is_empty() {
            self.unfinished.insert(writer, (self.pieces, line));
        }
        lines
    }

    /// The line that a piece goes on with. Some runtimes do each write on another thread, so it may be a sibling's.
    fn take_continued(&mut self, writer: Writer, piece: &[u8]) -> Option<Line> {
        let of_sibling = || {
            let siblings =
                self.unfinished.range(Writer { thread: 0, ..writer }..=Writer { thread: u32::MAX, ..writer });
            let (sibling, _) = siblings.max_by_key(|(_, (last, _))| *last).filter(|_| !begins_line(piece))?;
            Some(*sibling)
        };
        let owner = self.unfinished.contains_key(&writer).then_some(writer).or_else(of_sibling)?;
        self.unfinished.remove(&owner).map(|(_, line)| line)
    }

    pub fn unfinished(&self) -> impl Iterator<Item = &[u8]> {
        self.unfinished.values().map(|(_, line)| &line.bytes[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join(pieces: &[(u32, &str)]) -> Vec<String> {
        let mut lines = Lines::default();
        let add = |&(thread, piece): &(u32, &str)| lines.add(Writer { process: 1, thread }, piece.as_bytes());
        pieces.iter().flat_map(add).map(|line| String::from_utf8(line).unwrap()).collect()
    }

    #[test]
    fn an_object_ends_with_its_brace_and_other_text_with_its_line() {
        let indented = "{\n\"a\": [\n{\n\"b\": \"}\\\"\\\\\"\n}\n]\n}";
        assert_eq!(join(&[(1, indented), (1, "\n no } {\n{}{}")]), [indented, "no } {\n", "{}", "{}"]);
    }

    #[test]
    fn an_object_that_is_left_open_does_not_swallow_the_next() {
        for (open, next) in [("{\"a\n", "{}"), ("{\"a\": 1\n", "{}"), ("{\"a\": [\n", "{\"antithesis_assert\": 1}")] {
            assert_eq!(join(&[(1, open), (1, next)]), [open, next]);
        }
    }

    #[test]
    fn a_line_may_pass_from_thread_to_thread_while_others_write_their_own() {
        let pieces =
            [(1, "{\"a\": ["), (2, "{\"event\": 1}\n"), (3, "{}"), (4, "{\"antithesis_"), (4, "x\": 1}"), (2, "]}")];
        assert_eq!(join(&pieces), ["{\"event\": 1}", "{\"antithesis_x\": 1}", "{\"a\": [{}]}"]);
    }
}
