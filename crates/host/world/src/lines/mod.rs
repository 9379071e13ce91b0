//! Joins what a member's threads write to the file of assertions into *lines*: JSON objects, however they are laid out, and
//! any other text up to its newline.

mod begun;
mod line;
mod process;

pub use begun::shows_a_broken_assertion;
pub use line::{Line, as_json};

use process::ProcessLines;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The most that one member's unfinished lines may take, and how many there may be.
pub const MAX_UNFINISHED_BYTES: usize = 16 << 20;
const MAX_UNFINISHED_LINES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub process: u32,
    pub thread: u32,
}

/// One member's lines that are still being written.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lines {
    /// Of the processes that have any.
    processes: BTreeMap<u32, ProcessLines>,
    pieces: u64,
}

impl Lines {
    pub fn are_possible(&self) -> bool {
        lockstep_record::are_countable([&self.pieces]) && self.processes.values().all(ProcessLines::are_possible)
    }

    /// The memory that they take.
    pub fn unfinished_bytes(&self) -> usize {
        self.processes.values().flat_map(ProcessLines::lines).map(|line| size_of::<Line>() + line.bytes.len()).sum()
    }

    /// Takes a thread's next bytes, and returns the lines that they finish. One that finds no room is cut short.
    pub fn add(&mut self, Writer { process, thread }: Writer, at_ns: u64, piece: &[u8]) -> Vec<Line> {
        let (mut own, mut lines) = (self.processes.remove(&process).unwrap_or_default(), Vec::new());
        self.pieces += 1;
        own.add(thread, (at_ns, self.pieces), piece, &mut lines);
        let sizes = self.processes.values().map(ProcessLines::size);
        let (count, bytes) = sizes.fold(own.size(), |sums, size| (sums.0 + size.0, sums.1 + size.1));
        if count > MAX_UNFINISHED_LINES || bytes > MAX_UNFINISHED_BYTES {
            own.cut_short(thread, &mut lines);
        }
        if !own.is_empty() {
            self.processes.insert(process, own);
        }
        lines
    }

    /// Each with the time from which it counts as given up, unless its writer goes sooner.
    pub fn unfinished(&self) -> impl Iterator<Item = (u64, Line)> {
        self.processes.values().cloned().flat_map(ProcessLines::unfinished)
    }

    /// Takes out those of one process, or of all.
    pub fn take(&mut self, process: Option<u32>) -> Self {
        let taken = self.processes.extract_if(.., |own, _| process.is_none_or(|process| process == *own));
        Self { processes: taken.collect(), pieces: self.pieces }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    fn join(pieces: &[(u32, &str)]) -> Vec<String> {
        let mut lines = Lines::default();
        let add = |&(thread, piece): &(u32, &str)| lines.add(Writer { process: 1, thread }, 0, piece.as_bytes());
        pieces.iter().flat_map(add).map(|line| String::from_utf8(line.bytes).unwrap()).collect()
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

    #[test]
    fn text_that_threads_have_torn_is_marked() {
        let mut lines = Lines::default();
        for (thread, piece) in [(1, "{\"antith"), (2, "esis_assert\": ?}")] {
            lines.add(Writer { process: 1, thread }, 0, piece.as_bytes());
        }
        assert!(lines.unfinished().any(|(_, line)| line.is_torn));
    }

    #[test]
    fn a_whole_check_counts_at_once_wherever_its_key_stands() {
        let check = r#"{"ts":NaN,"antithesis_assert":{}}"#;
        assert_eq!(join(&[(1, r#"{"samples":["#), (2, check)]), [check]);
    }

    #[test]
    fn a_siblings_pieces_renew_a_line_only_if_they_can_be_its_rest() {
        let start = r#"{"antithesis_assert":["#.to_owned() + &"1,".repeat(4096);
        for (between, expected_ns) in [("\n", 0), (",", 6)] {
            let mut lines = Lines::default();
            lines.add(Writer { process: 1, thread: 1 }, 0, start.as_bytes());
            for (at_ns, piece) in (1..).zip([r#"{"tick":1}"#, between].repeat(3)) {
                lines.add(Writer { process: 1, thread: 2 }, at_ns, piece.as_bytes());
            }
            let checks = lines.unfinished().filter(|(_, line)| line::has_known_key(&line.bytes));
            assert_eq!(checks.map(|(at_ns, _)| at_ns).min(), Some(expected_ns + process::STALLED_NS));
        }
    }

    #[test]
    fn a_siblings_events_do_not_wait_for_a_long_line_to_double() {
        for open in ["[1,", "[1],", "\"text"] {
            let start = format!(r#"{{"long":"{}","rest":{open}"#, "x".repeat(8192));
            let events = [(2, r#"{"tick":1}"#), (2, "\n")].repeat(5);
            assert_eq!(join(&[&[(1, &start[..])], &events[..]].concat()), [r#"{"tick":1}"#; 5], "{open}");
        }
    }

    const OBJECTS: [&str; 5] = [
        r#"{"antithesis_assert":{"message":"a{b}\"c","details":[{"x":-1.5e3},{}],"condition":false}}"#,
        r#"{"lockstep_history":{"operations":[{"write":1},{"read":null},{"read":2}]}}"#,
        r#"{"state":{"of":[10,20,{"y":true}]}}"#,
        r#"{"}":"{"}"#,
        "{}",
    ];

    /// Some objects as one text, cut into pieces of these lengths.
    fn cut(objects: &[usize], end: &str, lengths: &[usize]) -> Vec<String> {
        let text: String = objects.iter().flat_map(|nth| [OBJECTS[*nth], end]).collect();
        let mut rest = &text[..];
        let next = |length: &usize| {
            let piece;
            (piece, rest) = rest.split_at(rest.len().min(*length));
            (!piece.is_empty()).then(|| piece.to_owned())
        };
        lengths.iter().cycle().map_while(next).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5000, ..ProptestConfig::default() })]

        #[test]
        fn threads_that_each_write_whole_objects_cut_anywhere_are_kept_apart(
            writers in vec((vec(0..OBJECTS.len(), 1..4), any::<bool>(), vec(1..30usize, 1..4)), 2..4),
            mut turns in vec(0..3usize, 0..200),
        ) {
            let pieces = Vec::from_iter(writers.iter().map(|(objects, newline, lengths)| {
                cut(objects, if *newline { "\n" } else { "" }, lengths)
            }));
            turns.extend(pieces.iter().enumerate().flat_map(|(thread, own)| vec![thread; own.len()]));
            let mut left = Vec::from_iter(pieces.iter().map(|own| own.iter()));
            let next = |thread: usize| Some((thread as u32, left.get_mut(thread)?.next()?.as_str()));
            let mut found = join(&Vec::from_iter(turns.into_iter().filter_map(next)));
            let mut written = Vec::from_iter(writers.iter().flat_map(|(objects, ..)| objects).map(|nth| OBJECTS[*nth]));
            found.sort();
            written.sort();
            prop_assert_eq!(found, written);
        }

        #[test]
        fn one_text_cut_anywhere_may_pass_from_thread_to_thread(objects in vec(0..3usize, 1..4), lengths in vec(1..30usize, 1..4)) {
            let pieces = cut(&objects, "\n", &lengths);
            let found = join(&Vec::from_iter((0..).zip(pieces.iter().map(String::as_str))));
            prop_assert_eq!(found, Vec::from_iter(objects.iter().map(|nth| OBJECTS[*nth])));
        }

        #[test]
        fn what_one_thread_writes_alone_is_never_torn(pieces in vec(r#"[{}\[\]":,a1 \n]{1,6}"#, 1..6)) {
            let mut lines = Lines::default();
            let add = |piece: &String| lines.add(Writer { process: 1, thread: 1 }, 0, piece.as_bytes());
            let found = Vec::from_iter(pieces.iter().flat_map(add));
            prop_assert!(found.into_iter().chain(lines.unfinished().map(|it| it.1)).all(|line| !line.is_torn));
        }

        /// A piece that starts with a brace can leave both readings open. Then the check must be seen to be unread.
        #[test]
        fn a_check_that_a_pool_of_threads_writes_is_never_misread(
            object in 0..2usize, lengths in vec(1..30usize, 1..4), threads in vec(0..4u32, 1..20),
        ) {
            let (pieces, mut lines) = (cut(&[object], "\n", &lengths), Lines::default());
            let add = |(thread, piece): (u32, &String)| lines.add(Writer { process: 1, thread }, 0, piece.as_bytes());
            let found = Vec::from_iter(threads.into_iter().cycle().zip(&pieces).flat_map(add));
            if !matches!(&found[..], [line] if line.bytes == OBJECTS[object].as_bytes()) {
                let mut unread = found.into_iter().filter(|line| !line.is_sound()).chain(lines.unfinished().map(|it| it.1));
                prop_assert!(pieces[1..].iter().any(|piece| piece.starts_with('{')), "nothing was in doubt");
                prop_assert!(unread.any(|line| line.is_torn || line::has_known_key(&line.bytes)));
            }
        }
    }
}
