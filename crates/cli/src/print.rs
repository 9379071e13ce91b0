//! Standard output, for people or as JSON.

use crate::exit::Result;
use itertools::Itertools;
use lockstep_api::Report;
pub use lockstep_api::text::{counted, nanoseconds, seconds};
use serde::Serialize;
use std::{
    borrow::Cow,
    fmt::Display,
    io::{self, Write},
    path::PathBuf,
};

#[derive(Clone, Copy)]
pub struct Printer {
    pub json: bool,
}

impl Printer {
    /// Prints one line of JSON, or the text.
    pub fn value<T: Display>(self, value: &impl Serialize, text: impl FnOnce() -> T) -> Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text().to_string() };
        Ok(writeln!(io::stdout(), "{line}")?)
    }

    /// Tells a person why the command is taking its time.
    pub fn waiting(self, reason: impl Display) {
        if !self.json {
            let _ = writeln!(io::stderr(), "waiting: {reason}");
        }
    }

    /// Tells a person where to watch a batch.
    pub fn link(self, url: &str) {
        if !self.json {
            let _ = writeln!(io::stderr(), "watch it at {url}");
        }
    }

    /// Tells of something that the command's answer does not cover, with `--json` too.
    pub fn notice(self, text: impl Display) {
        let _ = writeln!(io::stderr(), "notice: {text}");
    }

    /// Names the sockets and devices that an upload left out.
    pub fn left_out(self, paths: &[PathBuf]) {
        if let Some(first) = paths.first() {
            let (count, first) = (paths.len(), first.display());
            self.notice(format_args!("sockets and devices are left out ({count}, such as {first})"));
        }
    }

    /// Names what a search for episode files left out.
    pub fn skipped(self, paths: &[PathBuf]) {
        const SHOWN: usize = 10;
        if !paths.is_empty() {
            let shown = paths.iter().take(SHOWN).map(|path| path.display()).join(", ");
            let more = if paths.len() > SHOWN { format!(" and {} more", paths.len() - SHOWN) } else { String::new() };
            self.notice(format_args!("skipped, as no episode files: {shown}{more}"));
        }
    }

    /// Prints a line of JSON for each item, or a table with tabs between the cells of `header` and of each `row`.
    pub fn rows<T: Serialize>(self, items: &[T], header: &str, row: impl Fn(&T) -> String) -> Result<()> {
        if self.json {
            return items.iter().try_for_each(|item| self.value(item, String::new));
        }
        Ok(writeln!(io::stdout(), "{}", table(header, items.iter().map(row)))?)
    }
}

/// Lines up the cells between tabs.
pub fn table(header: &str, rows: impl IntoIterator<Item = String>) -> String {
    let text = std::iter::once(header.to_owned()).chain(rows).collect::<Vec<_>>().join("\n");
    let mut aligned = tabwriter::TabWriter::new(Vec::new());
    aligned.write_all(text.as_bytes()).expect("it writes to memory");
    String::from_utf8_lossy(&aligned.into_inner().expect("it writes to memory")).into_owned()
}

/// A line for each attempt that was lost before a run.
pub fn retries(report: &Report) -> impl Iterator<Item = String> {
    report.retries.iter().map(|reason| format!("an earlier attempt was lost: {reason}"))
}

/// A cluster time in seconds, to the microsecond, in a column of even width.
pub fn stamp(at_ns: u64) -> impl Display {
    std::fmt::from_fn(move |out| write!(out, "{:>5}.{:06}", at_ns / 1_000_000_000, at_ns / 1000 % 1_000_000))
}

/// A guest's text with its control characters spelled out, so that it cannot drive the reader's terminal.
pub fn harmless(text: &str) -> Cow<'_, str> {
    let harmful = |c: char| c.is_control() && c != '\t';
    if !text.contains(harmful) {
        return text.into();
    }
    text.chars().map(|c| if harmful(c) { c.escape_default().to_string() } else { c.to_string() }).collect()
}

/// A path as it must be typed for a shell.
pub fn shell_word(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| text.to_owned(), Into::into)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_do_not_reach_the_terminal() {
        assert_eq!(harmless("é\t\x1b[2J\r"), "é\t\\u{1b}[2J\\r");
    }
}
