//! Feedback signals (*signs* in the code), which are what a member's output tells a search: when each shape of line was
//! printed, and its last words.
//!
//! A line's shape is its words without its numbers and ids, so the lines of one print statement share a shape.

pub use crate::focus::Focus;

use crate::{
    Complaint, EventKind, Record, cases,
    focus::Focusing,
    output::{Line, Lines},
};
use serde::{Deserialize, Serialize};
use std::{
    cell::Cell,
    collections::{HashMap, HashSet},
    io,
    path::Path,
};

/// Past this many, only new shapes are noted, and past twice as many nothing is.
const MAX_SIGNS: usize = 1024;
/// This many first lines of each shape are all noted.
pub const FIRST_LINES: u32 = 6;
/// A number above this is a counter or a measurement, and does not name a state.
pub const MAX_SMALL_NUMBER: u8 = 12;
const NUMBERS_KEPT: usize = 4;
const WORDS_KEPT: usize = 24;
const BYTES_READ: usize = 400;
/// If more lines than this differ only in a few rare words, those words are ids.
const VARIANTS_OF_A_SHAPE: u32 = 20;
/// A word is rare if it is in no more distinct lines than this, and a line has no more ids than this.
const FEW: usize = 3;
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Signs {
    /// In time order. Of each shape: the first few lines, and after each fault the 1st, 2nd, 4th and so on.
    pub lines: Vec<Sign>,
    /// The message of the last complaint.
    pub last_words: String,
    /// Why it ended: the tests that failed, or what it said near its end. Earlier versions stored only `last_words`.
    #[serde(default)]
    pub complaints: Vec<Complaint>,
    /// How its tests ended. Only searches note that.
    #[serde(default)]
    pub tests: cases::Roll,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Sign {
    pub at_ns: u64,
    /// How long the member then printed nothing.
    pub quiet_ns: u64,
    pub shape: u32,
    /// Its first numbers, but for those in times and addresses. Large ones read 255.
    pub numbers: Vec<u8>,
}

/// Gives each of a record's members its feedback signals, from the output in a folder. One with no files there printed
/// nothing.
pub fn read_all(folder: &Path, record: &mut Record, focus: Focus) -> io::Result<()> {
    let faults = record.events.iter().filter(|event| event.kind == EventKind::Fault);
    let faults_ns: Vec<_> = faults.map(|event| event.at_ns).collect();
    for member in &mut record.members {
        let trouble = &Cell::new(None::<io::Error>);
        let lines = || {
            let opened = Lines::open(folder, &member.name).map_err(|error| trouble.set(Some(error)));
            let lines = opened.into_iter().flatten().map_while(|line| line.map_err(|it| trouble.set(Some(it))).ok());
            lines.map(Line::untagged)
        };
        let lines = noted(lines, &faults_ns, record.clock_ns, focus);
        if let Some(error) = trouble.take().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            return Err(unreadable(&member.name, &error));
        }
        member.signs = Some(Signs { lines, ..Signs::of_complaints(folder, &member.name)? });
    }
    Ok(())
}

/// Gives each member whose command has failed feedback signals that have its complaints, and no lines.
pub fn read_complaints(folder: &Path, record: &mut Record) -> io::Result<()> {
    for member in record.members.iter_mut().filter(|member| member.exit_code.is_some_and(|code| code != 0)) {
        member.signs = Some(Signs { tests: <_>::default(), ..Signs::of_complaints(folder, &member.name)? });
    }
    Ok(())
}

pub(crate) fn unreadable(member: &str, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("the output of {member} cannot be read: {error}"))
}

/// FNV-1a. Stored searches hold such hashes, so it must not change with the compiler.
pub fn hash(bytes: impl IntoIterator<Item = u8>) -> u32 {
    bytes.into_iter().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// The shape of one line, taken alone.
pub fn shape(text: &str) -> u32 {
    join(split(text.as_bytes()).0.iter())
}

fn join<'a>(words: impl Iterator<Item = &'a u32>) -> u32 {
    hash(words.flat_map(|word| word.to_le_bytes()))
}

/// The hashes of a line's words, and its numbers.
fn split(text: &[u8]) -> (Vec<u32>, Vec<u8>) {
    let (mut words, mut numbers) = (Vec::new(), Vec::new());
    let joins = |byte: &u8| b".:-/".contains(byte);
    let in_word = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
    for phrase in text[..text.len().min(BYTES_READ)].split(|byte| !in_word(byte) && !joins(byte)) {
        let tokens = || phrase.split(joins).filter(|token| !token.is_empty());
        let has_digit = |token: &&[u8]| token.iter().any(u8::is_ascii_digit);
        words.extend(tokens().filter(|token| !has_digit(token)).map(|word| hash(word.iter().copied())));
        let mut numeric = tokens().filter(has_digit);
        if let (Some(token), None) = (numeric.next(), numeric.next()) {
            let digits = &token[token.iter().take_while(|byte| byte.is_ascii_alphabetic()).count()..];
            numbers.push(str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()).unwrap_or(u8::MAX));
        }
    }
    words.truncate(WORDS_KEPT);
    numbers.truncate(NUMBERS_KEPT);
    (words, numbers)
}

/// For each shape that has random words in it, the shape without them.
fn without_random_words(lines: impl Iterator<Item = Line>) -> HashMap<u32, u32> {
    let mut distinct = HashSet::new();
    for line in lines {
        if distinct.insert(split(&line.text).0) && distinct.len() == MAX_REMEMBERED {
            break;
        }
    }
    let mut uses = HashMap::<u32, usize>::new();
    distinct.iter().flatten().for_each(|word| *uses.entry(*word).or_default() += 1);
    let blank = |words: &Vec<u32>| {
        let is_rare = |word: &&u32| uses[*word] <= FEW;
        let blanked = join(words.iter().map(|word| if is_rare(&word) { &0 } else { word }));
        (words.iter().filter(is_rare).count() <= FEW.min(words.len() / 2)).then(|| (join(words.iter()), blanked))
    };
    let mut shapes: HashMap<_, _> = distinct.iter().filter_map(blank).collect();
    let mut variants = HashMap::<u32, u32>::new();
    shapes.values().for_each(|blanked| *variants.entry(*blanked).or_default() += 1);
    shapes.retain(|_, blanked| variants[blanked] > VARIANTS_OF_A_SHAPE);
    shapes
}

/// What has been seen of one shape.
#[derive(Default)]
struct Seen {
    lines: u32,
    /// How many faults had happened at its last line, and its lines since the last of them.
    faults: usize,
    lines_since: u32,
    /// For each of its numbers, a bit for each small value that it had.
    values: [u16; NUMBERS_KEPT],
}

impl Seen {
    /// Counts a line, and says whether it is worth noting.
    fn add(&mut self, faults: usize, numbers: &[u8]) -> bool {
        if self.faults != faults {
            (self.faults, self.lines_since) = (faults, 0);
        }
        self.lines += 1;
        self.lines_since += 1;
        let before = self.values;
        for (values, number) in self.values.iter_mut().zip(numbers) {
            *values |= 1 << (*number).min(MAX_SMALL_NUMBER + 1);
        }
        self.lines <= FIRST_LINES || self.lines_since.is_power_of_two() || self.values != before
    }
}

/// Reads a member's lines, twice. `faults_ns` has the times of the cluster's faults, in order.
fn noted<Lines: Iterator<Item = Line>>(
    lines: impl Fn() -> Lines,
    faults_ns: &[u64],
    end_ns: u64,
    focus: Focus,
) -> Vec<Sign> {
    let (shapes, mut seen) = (without_random_words(lines()), HashMap::<u32, Seen>::new());
    let (mut signs, mut focusing) = (Vec::new(), Focusing::new(focus));
    let faults_by = |at_ns| faults_ns.partition_point(|fault_ns| *fault_ns <= at_ns);
    let mut lines = lines().filter(|line| !line.text.trim_ascii().is_empty()).enumerate().peekable();
    while let Some((number, line)) = lines.next() {
        let (at_ns, next_ns) = (line.at_ns, lines.peek().map_or(end_ns, |(_, next)| next.at_ns));
        let (words, numbers) = split(&line.text);
        let whole = join(words.iter());
        let shape = shapes.get(&whole).copied().unwrap_or(whole);
        if seen.len() < MAX_REMEMBERED {
            let (seen, faults) = (seen.entry(shape).or_default(), faults_by(at_ns));
            // The last line before a fault tells what the fault interrupted.
            let is_last = faults != faults_by(next_ns);
            let wanted = seen.add(faults, &numbers) || is_last;
            let sign = Sign { at_ns, quiet_ns: next_ns.saturating_sub(at_ns), shape, numbers };
            focusing.add(number, &sign, is_last);
            if wanted && signs.len() < MAX_SIGNS * if seen.lines == 1 { 2 } else { 1 } {
                signs.push((number, sign));
            }
        }
    }
    focusing.with(signs)
}

impl Signs {
    /// Those of a member that left only these lines.
    pub fn read<Lines: Iterator<Item = Line>>(lines: impl Fn() -> Lines, faults_ns: &[u64], end_ns: u64) -> Self {
        Self::read_with(lines, faults_ns, end_ns, Focus::Cues(&[]))
    }

    pub fn read_with<Lines: Iterator<Item = Line>>(
        lines: impl Fn() -> Lines,
        faults_ns: &[u64],
        end_ns: u64,
        focus: Focus,
    ) -> Self {
        let mut last_words = lockstep_last_words::LastWords::default();
        lines().for_each(|line| line.add_to(&mut last_words));
        Self::new(noted(lines, faults_ns, end_ns, focus), last_words.complaints())
    }

    fn of_complaints(folder: &Path, member: &str) -> io::Result<Self> {
        let (complaints, tests) = cases::complaints_and_roll(folder, member).map_err(|it| unreadable(member, &it))?;
        Ok(Self { tests, ..Self::new(Vec::new(), complaints) })
    }

    fn new(lines: Vec<Sign>, complaints: Vec<Complaint>) -> Self {
        Self {
            lines,
            last_words: complaints.last().map(|it| it.message.clone()).unwrap_or_default(),
            complaints,
            tests: <_>::default(),
        }
    }

    /// At least one, though it may say nothing.
    pub fn complaints(&self) -> Vec<Complaint> {
        match self.complaints.is_empty() {
            true => vec![Complaint { message: self.last_words.clone(), ..Complaint::default() }],
            false => self.complaints.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::Stream;

    /// A line each millisecond.
    fn read(lines: impl IntoIterator<Item = impl Into<Vec<u8>>>, faults_ms: &[u64]) -> Signs {
        let line = |(ms, text): (u64, _)| Line { at_ns: ms * 1_000_000, stream: Stream::Stdout, text };
        let faults_ns: Vec<_> = faults_ms.iter().map(|ms| ms * 1_000_000).collect();
        let lines = Vec::from_iter((0..).zip(lines.into_iter().map(Into::into)).map(line));
        Signs::read(|| lines.iter().cloned(), &faults_ns, u64::MAX)
    }

    #[test]
    fn times_ids_and_lists_do_not_change_a_shape() {
        let one = "2027-01-05T12:00:03.120Z node1 lost [4, 5, 6] at term 3 from 8e9e05c52164694d";
        assert_eq!(shape(one), shape("2027-01-05T12:41:00.007Z node2 lost [17] at term 40 from 91bc3c398fb3c146"));
        assert_ne!(shape(one), shape(&one.replace("lost", "kept")));
        assert_eq!(split(b"12:00:03.120 node1 pass 3 of 900 to 10.0.0.1:80").1, [1, 3, 255]);
    }

    #[test]
    fn a_repeated_line_is_noted_again_after_each_fault() {
        let noted = read(["tick"; 30], &[20]).lines.into_iter().map(|sign| sign.at_ns / 1_000_000);
        assert_eq!(Vec::from_iter(noted), [0, 1, 2, 3, 4, 5, 7, 15, 19, 20, 21, 23, 27]);
    }

    #[test]
    fn blank_lines_are_no_last_words() {
        let cases: [(&[&str], _); 2] = [
            (&["up", "panic: index 7", "", "goroutine 1 [running]:", "\tmain.go:9"], "panic: index 7"),
            (&["Traceback (most recent call last):", "AssertionError: lost 3", " "], "AssertionError: lost 3"),
        ];
        for (lines, words) in cases {
            assert_eq!(read(lines.iter().copied(), &[]).last_words, words);
        }
    }

    #[test]
    fn output_that_cannot_be_read_is_not_taken_for_none() {
        let folder = tempfile::tempdir().unwrap();
        let member = crate::MemberRecord { name: "m".to_owned(), ..Default::default() };
        let mut record = Record { members: vec![member], ..Record::default() };
        read_all(folder.path(), &mut record, Focus::Faults).unwrap();
        for name in Stream::BOTH.map(|it| it.file_name("m")).into_iter().chain([crate::output::index_file_name("m")]) {
            std::fs::write(folder.path().join(name), "not what any of these files begins with").unwrap();
        }
        read_all(folder.path(), &mut record, Focus::Faults).unwrap_err();
    }

    #[test]
    fn random_words_make_no_shapes() {
        let word = |n: u32| String::from_iter([n % 26, n / 26 % 26, n / 676].map(|digit| (b'a' + digit as u8) as char));
        let signs =
            read((0..5000).map(|n| format!("stored X{}", word(n))).chain(["stored nothing at all".into()]), &[]);
        let shapes: HashSet<_> = signs.lines.iter().map(|sign| sign.shape).collect();
        assert_eq!(shapes.len(), 2);
    }
}
