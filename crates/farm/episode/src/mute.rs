//! Patterns of known failures.

use crate::Invalid;
use crate::patterns::compile;

/// The most that a sweep may list. An episode may list those of ten.
pub(crate) const MAX_OF_SWEEP: usize = 100;
pub const MAX_MUTES: usize = 10 * MAX_OF_SWEEP;

/// Whether a pattern of `mute` is found in a message. People paste messages, so it also counts as plain text.
///
/// It is only that if, as a regular expression, it would cover more than it names: each field of a pasted line, or any text.
pub fn mutes(pattern: &str, message: &str) -> bool {
    let matches = |regex: std::sync::Arc<regex::Regex>| regex.is_match(message) && !regex.is_match("");
    message.contains(pattern) || !pattern.contains(" | ") && compile(pattern).is_ok_and(matches)
}

/// `reason` quotes the message. A pattern that happens to be in the member's name or in our own words names no assertion.
pub fn mutes_assertion(pattern: &str, message: &str, reason: &str) -> bool {
    let (name, rest) = reason.split_once(' ').unwrap_or_default();
    let is_beside = || rest.split(&format!("{message:?}")).chain([name]).any(|words| mutes(pattern, words.trim()));
    mutes(pattern, message) || mutes(pattern, reason) && !is_beside()
}

/// For a text about a test command, of whose name the pattern must take in some.
pub fn mutes_test(pattern: &str, command: &str, text: &str) -> bool {
    mutes(pattern, command) || mutes(pattern, text) && !text.split(command).any(|words| mutes(pattern, words))
}

/// For patterns as people type them. Stored episodes may have any.
pub(crate) fn check_typed<'a>(mut patterns: impl Iterator<Item = &'a String>) -> Result<(), Invalid> {
    patterns.find(|pattern| compile(pattern).is_ok_and(|regex| regex.is_match(""))).map_or(Ok(()), |pattern| {
        let message = format!("`{pattern}` matches the empty text, so it would mute every failure");
        Err(Invalid::new("mute", message, format!("for this very text, write '{}'", regex::escape(pattern))))
    })
}

pub(crate) fn check(patterns: &[String], most: usize) -> Result<(), Invalid> {
    if patterns.len() > most || patterns.iter().any(String::is_empty) {
        return Err(Invalid::new("mute", "`mute` has an empty pattern, or too many", format!("list at most {most}")));
    }
    let Some((pattern, error)) = patterns.iter().find_map(|pattern| Some((pattern, compile(pattern).err()?))) else {
        return Ok(());
    };
    let error = error.to_string();
    let message = format!("`{pattern}` is no regular expression: {}", error.rsplit("error: ").next().unwrap_or(""));
    Err(Invalid::new("mute", message, r"write `.*` for any text, and put `\` before each of ( ) [ ] * + ?"))
}
