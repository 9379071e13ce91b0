//! What is wrong with a file, where, and the likely fix.

use super::values::At;
use crate::Invalid;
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

impl FileError {
    pub fn excerpt_of(line: &str) -> String {
        const EXCERPT_CHARS: usize = 160;
        line.chars().take(EXCERPT_CHARS).map(|c| if c.is_control() { ' ' } else { c }).collect()
    }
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

/// A problem before its location has been turned into a line.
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

    pub fn offset(&self) -> Option<usize> {
        self.span.as_ref().map(|span| span.start)
    }

    pub fn in_file(self, path: &Path, text: &str) -> FileError {
        let line = self.offset().map(|offset| text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1);
        let excerpt = line.and_then(|line| text.lines().nth(line - 1)).unwrap_or_default();
        let help = if excerpt.starts_with("```") { "remove the Markdown fence".to_owned() } else { self.help };
        let excerpt = FileError::excerpt_of(excerpt);
        FileError { path: path.to_owned(), line, excerpt, message: self.message, help }
    }

    /// Finds the key in the text, parsed again, so that the tables need not keep a location for each of their values.
    pub fn key_offset(&self, root: &DeTable) -> Option<usize> {
        let key = self.key?;
        let table = match &self.span {
            Some(span) => table_at(root, span)?,
            None => root,
        };
        table.keys().find(|name| name.get_ref() == key).map(|name| name.span().start)
    }
}

/// Finds a table, which may be in an array of tables at any depth.
fn table_at<'a, 'text>(parent: &'a DeTable<'text>, span: &Range<usize>) -> Option<&'a DeTable<'text>> {
    let items = parent.values().filter_map(|value| value.get_ref().as_array()).flat_map(|array| array.iter());
    let mut items = items.chain(parent.values());
    items.find_map(|item| match item.get_ref() {
        DeValue::Table(table) if item.span() == *span => Some(table),
        DeValue::Table(table) => table_at(table, span),
        _ => None,
    })
}
