//! The programs that `go test` compiles.

use super::{Ended, Listed};
use crate::process::{self, arguments, command};
use anyhow::Result;
use lockstep_suite_plan::{Choice, Program};
use memchr::{memchr, memmem};
use std::{
    collections::{BTreeMap, HashSet},
    time::Instant,
};

const BENCHMARK: &str = "Benchmark";
const PREFIXES: [&str; 4] = ["Test", "Example", "Fuzz", BENCHMARK];

/// A pattern that matches just this text.
pub fn quoted(text: &str) -> String {
    text.chars().flat_map(|it| r"\.+*?()|[]{}^$".contains(it).then_some('\\').into_iter().chain([it])).collect()
}

/// The arguments without a flag, and its last value.
pub fn take_flag<'a>(mut arguments: impl Iterator<Item = &'a str>, name: &str) -> (Vec<&'a str>, Option<&'a str>) {
    let (mut others, mut value) = (Vec::new(), None);
    while let Some(word) = arguments.next() {
        match word.strip_prefix("--").or(word.strip_prefix('-')).and_then(|flag| flag.strip_prefix(name)) {
            Some("") => value = arguments.next(),
            Some(rest) if rest.starts_with('=') => value = Some(&rest[1..]),
            _ => others.push(word),
        }
    }
    (others, value)
}

/// The alternatives of `-test.run`, each as its pattern for top-level tests and what it has for their subtests.
fn alternatives(pattern: &str) -> Vec<(&str, &str)> {
    let (mut all, mut start, mut slash) = (Vec::new(), 0, None);
    let (mut brackets, mut parentheses, mut is_escaped) = (0, 0, false);
    for (at, letter) in pattern.char_indices() {
        match letter {
            _ if std::mem::take(&mut is_escaped) => {}
            '\\' => is_escaped = true,
            '[' => brackets += 1,
            ']' => brackets = 0.max(brackets - 1),
            '(' if brackets == 0 => parentheses += 1,
            ')' if brackets == 0 => parentheses -= 1,
            '/' if brackets == 0 && parentheses == 0 => slash = slash.or(Some(at - start)),
            '|' if brackets == 0 && parentheses == 0 => {
                all.push(pattern[start..at].split_at(slash.take().unwrap_or(at - start)));
                start = at + 1;
            }
            _ => {}
        }
    }
    all.push(pattern[start..].split_at(slash.unwrap_or(pattern.len() - start)));
    all
}

/// The names of the functions in a program that could be tests.
fn functions(contents: &[u8]) -> HashSet<&[u8]> {
    let starts = PREFIXES.iter().flat_map(|prefix| Vec::from_iter(memmem::find_iter(contents, &format!(".{prefix}"))));
    starts.filter_map(|at| Some(&contents[at + 1..at + memchr(0, &contents[at..])?])).collect()
}

/// `TestMain` may print anything among the names, and even on the line of the first.
fn name_in<'a>(line: &'a str, functions: &HashSet<&[u8]>) -> Option<&'a str> {
    let is_name = |end: &&str| {
        let rest = PREFIXES.iter().find_map(|prefix| end.strip_prefix(prefix));
        // A `TestMain` that takes a `*testing.T` is a test like any other.
        rest.is_some_and(|rest| !rest.starts_with(char::is_lowercase)) && (*end != "TestMain" || *end == line)
    };
    line.char_indices().map(|(at, _)| &line[at..]).filter(is_name).find(|end| functions.contains(end.as_bytes()))
}

pub fn list(program: &Program, contents: &[u8]) -> Result<Listed> {
    let functions = functions(contents);
    let named = |pattern: &str, are_benchmarks: bool| -> Result<Vec<String>> {
        let flag = format!("-test.list=(?:{pattern})");
        let lines = process::listing(&mut command(program, [&*flag].into_iter().chain(arguments(program))))?;
        let names = lines.iter().filter_map(|line| name_in(line, &functions));
        Ok(names.filter(|name| name.starts_with(BENCHMARK) == are_benchmarks).map(str::to_owned).collect())
    };
    let [run, skip, bench] =
        ["test.run", "test.skip", "test.bench"].map(|flag| take_flag(arguments(program), flag).1.unwrap_or_default());
    let whole = alternatives(skip).into_iter().filter(|(top, below)| !top.is_empty() && below.is_empty());
    let whole = Vec::from_iter(whole.map(|(top, _)| top));
    let chosen = |pattern: &str, are_benchmarks: bool, choice: fn(String) -> Choice| -> Result<Listed> {
        let skipped = if whole.is_empty() { Vec::new() } else { named(&whole.join("|"), are_benchmarks)? };
        let (mut tops, mut patterns) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        alternatives(pattern).into_iter().for_each(|(top, below)| tops.entry(below).or_default().push(top));
        for (below, tops) in tops {
            for name in named(&tops.join("|"), are_benchmarks)?.into_iter().filter(|name| !skipped.contains(name)) {
                patterns.entry(name.clone()).or_default().push(format!("^{name}${below}"));
            }
        }
        Ok(patterns.into_iter().map(|(name, patterns)| (name, choice(patterns.join("|")))).collect())
    };
    let mut listed = chosen(run, false, Choice::Go)?;
    if !bench.is_empty() {
        listed.extend(chosen(bench, true, Choice::GoBenchmark)?);
    }
    if listed.is_empty()
        && !program.name.is_empty()
        && (run.is_empty() && skip.is_empty() || named("", false)?.is_empty())
    {
        listed.push((program.name.clone(), Choice::GoPackage));
    }
    Ok(listed)
}

/// The program with this pattern for its tests, and no benchmarks.
pub fn only(program: &Program, pattern: &str) -> Program {
    let others = take_flag(take_flag(arguments(program), "test.run").0.into_iter(), "test.bench").0;
    let words = [program.words[0].clone(), format!("-test.run={pattern}")];
    Program { words: words.into_iter().chain(others.into_iter().map(str::to_owned)).collect(), ..program.clone() }
}

/// Runs it with these flags, and ends with the line that `go test` would print. Go's own lines have a mark that a test's lack.
fn run_with(program: &Program, others: Vec<&str>) -> Result<(i32, Vec<String>)> {
    let others = others.into_iter().filter(|word| !word.trim_start_matches('-').split('=').take(1).eq(["test.v"]));
    let (mut command, began) = (command(program, ["-test.v=test2json"].into_iter().chain(others)), Instant::now());
    let (code, lines) =
        process::watch(&mut command, |line| line.contains("--- ") || line.contains("=== RUN   Benchmark"))?;
    if !program.name.is_empty() {
        println!(
            "{}\t{}\t{:.3}s",
            if code == 0 { "ok  " } else { "FAIL" },
            program.name,
            began.elapsed().as_secs_f64()
        );
    }
    Ok((code.min(1), lines))
}

/// As for `go test`, only its exit code can fail it. A benchmark that passes gets no line that says so.
pub fn run_package(program: &Program) -> Result<Ended> {
    let (code, lines) = run_with(program, arguments(program).collect())?;
    let has = |result: &str| lines.iter().any(|line| line.contains(&format!("\x16--- {result}: ")));
    let has_benchmarks = take_flag(arguments(program), "test.bench").1.is_some();
    Ended::unless_failed(code, || Ok(Ended::of(has("PASS") || has("FAIL") || has_benchmarks, has("SKIP"))))
}

pub fn run(program: &Program, name: &str, pattern: &str) -> Result<Ended> {
    let (code, lines) = run_with(program, arguments(&only(program, pattern)).collect())?;
    ended(code, &lines, &format!("{name} ("), false)
}

pub fn run_benchmark(program: &Program, name: &str, pattern: &str) -> Result<Ended> {
    let (flag, no_tests) = (format!("-test.bench={pattern}"), only(program, "^$"));
    let (code, lines) = run_with(program, [&*flag].into_iter().chain(arguments(&no_tests)).collect())?;
    let has = |words: &str| lines.iter().any(|line| line.contains(words));
    let code = if has("--- FAIL: ") { 1 } else { code };
    let is_skipped = lines.iter().any(|line| line.ends_with(&format!("--- SKIP: {name}")));
    Ended::unless_failed(code, || Ok(Ended::of(!is_skipped && has(&format!("=== RUN   {name}")), is_skipped)))
}

/// It has passed only if it names a test that has.
pub fn run_unlisted(program: &Program) -> Result<Ended> {
    let (code, lines) = run_with(program, arguments(program).collect())?;
    ended(code, &lines, "", true)
}

fn ended(code: i32, lines: &[String], name_start: &str, may_run_nothing: bool) -> Result<Ended> {
    let has = |result: &str| lines.iter().any(|line| line.contains(&format!("\x16--- {result}: {name_start}")));
    // A `TestMain` that calls `os.Exit(0)` hides failures from the exit code.
    let code = if has("FAIL") { 1 } else { code };
    Ended::unless_failed(code, || Ok(Ended::of(has("PASS"), may_run_nothing || has("SKIP"))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_split_as_go_splits_it() {
        assert_eq!(alternatives(""), [("", "")]);
        assert_eq!(alternatives(r"A/b/c|(D|E)[/|]\/F|/g"), [("A", "/b/c"), (r"(D|E)[/|]\/F", ""), ("", "/g")]);
    }

    #[test]
    fn only_a_function_of_the_program_is_a_name() {
        let functions = functions(b"kv.TestPut\0kv.TestTestPut\0kv.TestMain\0kv.Testing\0");
        let lines = ["TestPut", "starting...TestTestPut", "TestCluster", "in TestMain", "Testing"];
        assert_eq!(
            lines.map(|line| name_in(line, &functions)),
            [Some("TestPut"), Some("TestTestPut"), None, None, None]
        );
    }
}
