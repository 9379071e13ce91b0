//! Turns text into the lines of histories, and gives each line to the history that it names.

use crate::{
    Faults, Judgement, Settings,
    history::{History, Line},
    register,
    syntax::{Dialect, Stop, Tape},
    value::{IndexMap, IndexSet, Value},
};
use itertools::izip;
use std::sync::OnceLock;

/// What one thread parses at a time.
const PIECE_BYTES: usize = 128 << 10;
const MAX_OPERATION_BYTES: usize = 64 << 20;
const MAX_HISTORIES: usize = 100_000;
const DEFAULT_NAME: &str = "the history";

#[derive(Default)]
pub struct Reader {
    /// These come before what a history says of itself.
    settings: Settings,
    is_parallel: bool,
    dialect: Option<Dialect>,
    /// The start of an operation that the next text completes.
    rest: Vec<u8>,
    lines_read: usize,
    opened_lists: i64,
    /// The names whose instances are one history.
    joined: IndexSet<String>,
    /// By name and instance.
    histories: IndexMap<(String, Option<String>), History>,
    latest: usize,
    /// Those of the lines that hold one key's whole history.
    of_keys: IndexMap<String, Judgement>,
    error: Option<String>,
}

impl Reader {
    pub fn new(settings: Settings) -> Self {
        Self { settings, ..Self::default() }
    }

    /// Parses on all cores.
    pub fn in_parallel(self) -> Self {
        Self { is_parallel: true, ..self }
    }

    /// Makes one history of all that have this name.
    pub fn join(&mut self, name: &str) {
        self.joined.insert(name.to_owned());
    }

    /// Takes the next text, which may end anywhere. It is parsed fastest in pieces of some megabytes.
    pub fn read(&mut self, text: &[u8]) {
        for text in text.chunks(MAX_OPERATION_BYTES) {
            if self.error.is_some() {
                return;
            }
            let mut rest = std::mem::take(&mut self.rest);
            rest.extend_from_slice(text);
            match self.take(&rest) {
                Ok(end) if rest.len() - end > MAX_OPERATION_BYTES => {
                    self.error = Some(format!("line {}: an operation is over 64 MiB", self.lines_read + 1));
                }
                Ok(end) => _ = rest.drain(..end),
                Err(why) => self.error = Some(why),
            }
            self.rest = rest;
        }
    }

    /// One for each history. If any text was malformed, there is only one, which says so.
    pub fn judge(mut self, faults: Faults) -> Vec<Judgement> {
        self.read(b"\n");
        let is_cut = !self.rest.iter().all(|byte| b"[]() \n\r\t".contains(byte)) || self.opened_lists != 0;
        let cut = is_cut.then(|| format!("line {}: the text ends in the middle of a value", self.lines_read + 1));
        if let Some(why) = self.error.or(cut) {
            let name = self.histories.get_index(self.latest).map_or(DEFAULT_NAME, |((name, _), _)| name);
            return vec![Judgement::unchecked(name, why)];
        }
        let judged = self.histories.into_iter().map(|((name, _), history)| history.judge(&name, faults));
        let judged = Vec::from_iter(judged.chain(self.of_keys.into_values()));
        if judged.is_empty() { vec![Judgement::unchecked(DEFAULT_NAME, "it has no operation".into())] } else { judged }
    }

    /// Returns how many bytes it has used.
    fn take(&mut self, bytes: &[u8]) -> Result<usize, String> {
        let text = match str::from_utf8(bytes) {
            Ok(text) => text,
            Err(error) if error.error_len().is_none() => bytes.utf8_chunks().next().map_or("", |it| it.valid()),
            Err(error) => return Err(self.at_line(&bytes[..error.valid_up_to()], "it is not UTF-8")),
        };
        self.dialect = self.dialect.or_else(|| Dialect::of(text));
        let Some(dialect) = self.dialect else { return Ok(0) };
        // Pieces are cut at lines' ends. That was right as long as each one ends with a whole operation.
        let mut end = 0;
        if self.is_parallel {
            let pieces = pieces(text);
            let tapes = Vec::from_iter(pieces.iter().map(|_| OnceLock::new()));
            let lines = Vec::from_iter(pieces.iter().map(|_| OnceLock::new()));
            // This thread takes each piece while the others parse those after it.
            rayon::in_place_scope_fifo(|scope| {
                for (piece, tape, lines) in izip!(pieces, &tapes, &lines) {
                    scope
                        .spawn_fifo(move |_| _ = lines.set(lines_of(tape.get_or_init(|| Tape::parse(piece, dialect)))));
                }
                let parsed = tapes.iter().zip(&lines).map(|(tape, lines)| (tape.wait(), lines.wait()));
                let mut whole = parsed.take_while(|(tape, _)| tape.stop.is_none());
                whole.try_for_each(|(tape, lines)| self.take_tape(tape, lines).map(|used| end += used))
            })?;
        }
        let tape = Tape::parse(&text[end..], dialect);
        Ok(end + self.take_tape(&tape, &lines_of(&tape))?)
    }

    fn take_tape(&mut self, tape: &Tape, lines: &[Line]) -> Result<usize, String> {
        let bytes = tape.source.as_bytes();
        for (line, &(_, start)) in lines.iter().zip(&tape.operations) {
            self.take_line(line).map_err(|why| self.at_line(&bytes[..start as usize], &why))?;
        }
        if let Some(Stop::Wrong(why)) = tape.stop {
            return Err(self.at_line(&bytes[..tape.end], why));
        }
        self.lines_read += memchr::memchr_iter(b'\n', &bytes[..tape.end]).count();
        self.opened_lists += tape.opened;
        Ok(tape.end)
    }

    fn at_line(&self, before: &[u8], why: &str) -> String {
        format!("line {}: {why}", self.lines_read + memchr::memchr_iter(b'\n', before).count() + 1)
    }

    fn take_line(&mut self, line: &Line) -> Result<(), String> {
        let name = match line.history {
            None => DEFAULT_NAME,
            Some(name) if let Some(name) = name.text() => name,
            Some(whole) => return self.take_key(whole),
        };
        let instance = line.instance.and_then(Value::text).filter(|_| !self.joined.contains(name));
        if self.histories.get_index(self.latest).is_none_or(|(key, _)| (&*key.0, key.1.as_deref()) != (name, instance))
        {
            if self.histories.len() >= MAX_HISTORIES {
                return Err(format!("there are over {MAX_HISTORIES} histories"));
            }
            let entry = self.histories.entry((name.to_owned(), instance.map(str::to_owned)));
            self.latest = entry.index();
            entry.or_insert_with(|| History::new(self.settings));
        }
        self.histories[self.latest].take(line)
    }

    fn take_key(&mut self, whole: Value) -> Result<(), String> {
        let key: register::History = serde_json::from_str(&whole.to_string()).map_err(|error| error.to_string())?;
        if self.settings.model.is_some_and(|model| model != crate::Model::Register) {
            return Err("it is a history of registers".to_owned());
        }
        let judged = key.judge();
        match self.of_keys.get_mut(&key.name) {
            Some(earlier) => earlier.add(judged),
            None => _ = self.of_keys.insert(key.name, judged),
        }
        Ok(())
    }
}

fn lines_of<'a>(tape: &'a Tape) -> Vec<Line<'a>> {
    tape.operations.iter().map(|&(token, _)| Line::new(Value::new(tape, token))).collect()
}

fn pieces(mut text: &str) -> Vec<&str> {
    let next = || {
        let start = PIECE_BYTES.min(text.len());
        let end = memchr::memchr(b'\n', &text.as_bytes()[start..]).map_or(text.len(), |end| start + end + 1);
        let piece;
        (piece, text) = text.split_at(end);
        (!piece.is_empty()).then_some(piece)
    };
    std::iter::from_fn(next).collect()
}
