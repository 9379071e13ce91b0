//! The programs that `cargo test` compiles.

use super::{Ended, Listed};
use crate::process::{self, arguments, command};
use anyhow::Result;
use lockstep_suite_plan::{Choice, Program};
use memchr::memmem;

const FLAGS_WITH_VALUES: [&str; 7] =
    ["--skip", "--test-threads", "--color", "--format", "--logfile", "--shuffle-seed", "-Z"];

/// The flags that choose no tests and leave the output as it is, and the arguments that do choose.
fn split(program: &Program) -> [Vec<&str>; 2] {
    let (mut flags, mut filters, mut arguments) = (Vec::new(), Vec::new(), arguments(program));
    while let Some(word) = arguments.next() {
        let words = [word].into_iter().chain(FLAGS_WITH_VALUES.contains(&word).then(|| arguments.next()).flatten());
        match word.split('=').next() {
            Some("-q" | "--quiet" | "--format" | "--color") => {}
            Some("--skip" | "--exact") => filters.extend(words),
            _ if word.starts_with('-') => flags.extend(words),
            _ => filters.extend(words),
        }
    }
    [flags, filters]
}

pub fn list(program: &Program, contents: &[u8]) -> Result<Listed> {
    let whole = vec![(if program.name.is_empty() { &program.words[0] } else { &program.name }.clone(), Choice::All)];
    // A harness of its own may take any flag for a reason to run.
    if memmem::find(contents, b"RUST_TEST_THREADS").is_none() {
        return Ok(whole);
    }
    let lines = process::listing(&mut command(program, split(program).concat().into_iter().chain(["--list"])))?;
    let names = lines.iter().filter_map(|line| line.strip_suffix(": test").or(line.strip_suffix(": benchmark")));
    let listed = Vec::from_iter(names.map(|name| (name.to_owned(), Choice::Cargo)));
    let totals = lines.last().into_iter().flat_map(|line| line.split(' ').flat_map(str::parse::<usize>));
    let has_totals = lines.last().is_some_and(|line| line.contains(" benchmark"));
    Ok(if has_totals && listed.len() == totals.sum::<usize>() { listed } else { whole })
}

pub fn run(program: &Program, name: &str) -> Result<Ended> {
    let [flags, _] = split(program);
    let mut command = command(program, flags.into_iter().chain(["--exact", name]));
    let (code, lines) = process::watch(&mut command, |line| line.starts_with("test result: "))?;
    let has = |totals: &str| lines.last().is_some_and(|line| line.starts_with(&format!("test result: ok. {totals};")));
    Ended::unless_failed(code, || Ok(Ended::of(has("1 passed; 0 failed"), has("0 passed; 0 failed; 1 ignored"))))
}

/// A harness of its own prints no totals, and passes by its exit code.
pub fn run_target(program: &Program) -> Result<Ended> {
    let mut command = command(program, arguments(program));
    let (code, lines) = process::watch(&mut command, |line| line.starts_with("test result: "))?;
    let has_none = |what: &str| lines.last().is_some_and(|line| line.contains(&format!(" 0 {what};")));
    Ended::unless_failed(code, || Ok(Ended::of(!has_none("passed") || !has_none("measured"), !has_none("ignored"))))
}
