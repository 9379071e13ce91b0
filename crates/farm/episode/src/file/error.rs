//! What is wrong with a file, where, and the likely fix.

use super::values::At;
use crate::{Invalid, suggest};
use std::{
    fmt,
    ops::Range,
    path::{Path, PathBuf},
};
use toml::de::{DeTable, DeValue};

/// A refused episode file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileError {
    pub path: PathBuf,
    /// From 1. A problem with the file as a whole has none.
    pub line: Option<usize>,
    /// The start of that line.
    pub excerpt: String,
    pub message: String,
    pub help: String,
}

impl std::error::Error for FileError {}

impl fmt::Display for FileError {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { path, line, excerpt, message, help } = self;
        match line {
            Some(line) => writeln!(out, "{}:{line}: {message}\n{line:>5} | {excerpt}", path.display())?,
            None => writeln!(out, "{}: {message}", path.display())?,
        }
        write!(out, " help: {help}")
    }
}

/// A problem before its place has been turned into a line.
pub struct Problem {
    /// A value or a table. With neither this nor `key`, the whole file is meant.
    span: Option<Range<usize>>,
    /// The key to point at, if the table has it.
    key: Option<&'static str>,
    pub message: String,
    pub help: String,
}

/// Places a broken rule in the table that broke it.
pub trait Locate<T> {
    fn within<U>(self, table: &At<U>) -> Result<T, Problem>;
}

impl<T> Locate<T> for Result<T, Invalid> {
    fn within<U>(self, table: &At<U>) -> Result<T, Problem> {
        self.map_err(|invalid| Problem { span: Some(table.span()), ..Problem::at_top(invalid) })
    }
}

impl Problem {
    pub fn new(span: Option<Range<usize>>, message: impl Into<String>, help: impl Into<String>) -> Self {
        Self { span, key: None, message: message.into(), help: help.into() }
    }

    /// A rule broken by a top-level key.
    pub fn at_top(Invalid { key, message, help }: Invalid) -> Self {
        Self { span: None, key: Some(key), message, help }
    }

    pub fn in_file(self, path: &Path, text: &str) -> FileError {
        const EXCERPT_CHARS: usize = 160;
        let offset = self.key_offset(text).or(self.span.map(|span| span.start));
        let line = offset.map(|offset| text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1);
        let excerpt = line.and_then(|line| text.lines().nth(line - 1)).unwrap_or_default();
        let help = if excerpt.starts_with("```") { "remove the Markdown fence".to_owned() } else { self.help };
        let excerpt = excerpt.chars().take(EXCERPT_CHARS).map(|c| if c.is_control() { ' ' } else { c }).collect();
        FileError { path: path.to_owned(), line, excerpt, message: self.message, help }
    }

    /// Parses the text again to find the key, so that the tables need not keep a place for each of their values.
    fn key_offset(&self, text: &str) -> Option<usize> {
        let key = self.key?;
        let root = DeTable::parse(text).ok()?.into_inner();
        let table = match &self.span {
            Some(span) => table_at(&root, span)?,
            None => &root,
        };
        table.keys().find(|name| name.get_ref() == key).map(|name| name.span().start)
    }
}

/// Finds a table in an array of tables, at any depth.
fn table_at<'a, 'text>(parent: &'a DeTable<'text>, span: &Range<usize>) -> Option<&'a DeTable<'text>> {
    let mut items = parent.values().filter_map(|value| value.get_ref().as_array()).flat_map(|array| array.iter());
    items.find_map(|item| match item.get_ref() {
        DeValue::Table(table) if item.span() == *span => Some(table),
        DeValue::Table(table) => table_at(table, span),
        _ => None,
    })
}

impl From<toml::de::Error> for Problem {
    fn from(error: toml::de::Error) -> Self {
        let (message, help) = advise(error.message().trim_end());
        Self::new(error.span(), message, help)
    }
}

/// Turns the words of serde and the TOML parser into a problem and a fix.
fn advise(message: &str) -> (String, String) {
    let mut quoted = message.split('`').skip(1).step_by(2);
    let word = quoted.next().unwrap_or_default();
    if message.starts_with("unknown field") {
        let known_elsewhere = suggest::nearest(word, quoted.clone()).is_none() && TOP_LEVEL_KEYS.contains(&word);
        let help = match known_elsewhere {
            true => format!("move `{word}` to the top of the file, above the first [[table]]"),
            false => suggest::choose_from(word, quoted),
        };
        (format!("unknown key `{word}`"), help)
    } else if message.starts_with("unknown variant") {
        (format!("unknown value `{word}`"), suggest::choose_from(word, quoted))
    } else if message.starts_with("missing field") {
        (format!("`{word}` is missing"), format!("add `{word} = ...` to this table"))
    } else if message.starts_with("invalid type: map, expected a sequence") {
        ("expected a list of tables".into(), "use double brackets, as in [[member]]".into())
    } else if message.starts_with("invalid type: string") && message.ends_with("expected a sequence") {
        (
            "expected a list, not a string".into(),
            "write each item in brackets, as in [\"sh\", \"-c\", \"a | b\"]".into(),
        )
    } else if let Some((found, wanted)) = message.split_once(", expected ").filter(|_| message.starts_with("invalid "))
    {
        (found.to_owned(), format!("write {}", wanted.replace("u16", "a number up to 65535")))
    } else if let Some((problem, help)) = message.rsplit_once("; ") {
        (problem.to_owned(), help.to_owned())
    } else {
        (message.to_owned(), "text and durations go in straight quotes; pasted text may hide no-break spaces".into())
    }
}

/// Keys that end up inside the last table when they are added at the end of a file.
const TOP_LEVEL_KEYS: [&str; 12] = [
    "limit",
    "real_limit",
    "seed",
    "date",
    "computing",
    "warp",
    "slack",
    "latency",
    "spread",
    "guest_faults",
    "pcap",
    "fork_at",
];
