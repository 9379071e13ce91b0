//! Where a member hung, as far as its output tells.

use crate::{
    Record,
    output::Line,
    seek::Log,
    signs::{shape, unreadable},
};
use itertools::Itertools;
use lockstep_last_words::without_event;
use std::{io, path::Path};

const WRITES_READ: u64 = 256;
/// If so many lines differ only in a few words, those are keys or names.
const VARIANTS: usize = 4;
const BYTES_READ: u64 = 1 << 20;

/// Gives each member whose command has not ended its `hung_after`.
pub fn read(folder: &Path, record: &mut Record) -> io::Result<()> {
    for member in record.members.iter_mut().filter(|member| member.exit_code.is_none()) {
        match Log::open(folder, &member.name).and_then(|log| log.tail(WRITES_READ, BYTES_READ)?.try_collect()) {
            Ok(lines) => member.hung_after = telling_line(lines, record.clock_ns),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(unreadable(&member.name, &error)),
        }
    }
    Ok(())
}

/// The last. But a member that goes round a loop may be anywhere in it, so then one of the loop's lines stands for all.
fn telling_line(lines: Vec<Line>, end_ns: u64) -> Option<String> {
    let lines = lines.into_iter().map(Line::untagged).map(|line| (line.at_ns, without_event(&line.text)));
    let lines = lines.filter(|(_, text)| text.contains(char::is_alphabetic));
    let lines = Vec::from_iter(lines.rev().map(|(at_ns, text)| (shape(&text), at_ns, text)));
    let last = lines.first()?;
    // Its last rounds, without whatever led to them.
    let rounds = lines.iter().positions(|line| line.0 == last.0).take(8).last().map(|first| &lines[..=first])?;
    let longest_gap_ns = rounds.iter().tuple_windows().map(|(later, line)| later.1.saturating_sub(line.1)).max();
    let counts = rounds.iter().counts_by(|line| line.0);
    let is_looping = longest_gap_ns.is_some_and(|gap_ns| end_ns.saturating_sub(last.1) / 2 <= gap_ns);
    let regular = rounds.iter().filter(|line| is_looping && 2 * counts[&line.0] >= counts[&last.0]);
    let letters = |text: &str| text.chars().filter(|letter| letter.is_alphabetic()).count();
    let telling = regular.max_by_key(|line| (letters(&line.2), line.0)).unwrap_or(last);
    Some(without_keys(&telling.2, lines.iter().unique_by(|line| line.0).map(|line| &*line.2)))
}

/// `others` has a line of each shape.
fn without_keys<'a>(line: &str, others: impl Iterator<Item = &'a str>) -> String {
    let shapes = |text: &str| text.split_whitespace().map(shape).collect_vec();
    let own = shapes(line);
    let differences = |other: Vec<u32>| own.iter().zip(other).positions(|(own, other)| *own != other).collect_vec();
    let variants = others.map(shapes).filter(|other| other.len() == own.len()).map(differences);
    let variants = variants.filter(|places| places.len() <= (own.len() + 1) / 3).collect_vec();
    // Go's line names the test that hangs.
    let keys = if variants.len() < VARIANTS || line.starts_with("=== ") { Vec::new() } else { variants.concat() };
    line.split_whitespace().enumerate().map(|(nth, word)| if keys.contains(&nth) { "…" } else { word }).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line each nanosecond.
    fn of(texts: &[&str], silent_ns: u64) -> String {
        let line =
            |(at_ns, text): (u64, &&str)| Line { at_ns, stream: crate::output::Stream::Stdout, text: (*text).into() };
        telling_line((0..).zip(texts).map(line).collect(), texts.len() as u64 + silent_ns).unwrap()
    }

    #[test]
    fn random_keys_are_no_part_of_it() {
        assert_eq!(of(&["begun", "put kqz", "put wmt", "put hhy", "put zpo"], 100), "put …");
        assert_eq!(of(&["awaiting election", "awaiting backup"], 100), "awaiting backup");
    }

    #[test]
    fn a_loop_has_one_line_wherever_it_stands_and_a_silence_has_the_last() {
        let looping =
            [&["a very long line that comes only once"][..], &["no leader yet", "retrying", "asking"].repeat(5)]
                .concat();
        for end in looping.len() - 3..=looping.len() {
            assert_eq!(of(&looping[..end], 0), "no leader yet");
            assert_eq!(of(&looping[..end], 100), looping[end - 1]);
        }
    }
}
