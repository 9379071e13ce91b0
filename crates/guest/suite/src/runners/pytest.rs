//! pytest, which gets a plugin through its variables. So the command may be anything that runs it once.

use super::{Ended, Listed};
use crate::process::{self, arguments, command};
use anyhow::{Context, Result, ensure};
use lockstep_suite_plan::{Choice, Program, RESULTS_FOLDER};
use quick_xml::{Reader, events::Event};
use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

const PLUGIN_FOLDER: &str = "/lockstep/pytest";
/// The plugin adds a line for each session.
const ANSWER: &str = "/lockstep/pytest/answer.jsonl";
/// The one test to run, as JSON, or `null` for a listing.
const WANTED: &str = "/lockstep/pytest/wanted.json";
/// It never changes, so that a name means the same parameter in every run.
const HASH_SEED: u32 = 1;

/// A test's name with the place of its parameters, if it has any, or else an outcome.
type Word = (String, Option<String>);

pub fn is_command(words: &[String]) -> bool {
    let is_pytest = |word: &String| ["pytest", "py.test"].iter().any(|name| Path::new(word).ends_with(name));
    let is_under_uv = words.starts_with(&["uv", "run"].map(String::from)) && words.iter().any(is_pytest);
    is_pytest(&words[0]) || is_under_uv || words.windows(2).any(|pair| pair[0] == "-m" && pair[1] == "pytest")
}

fn put_first(command: &mut Command, variable: &str, value: &str, separator: &str) {
    let values = Vec::from_iter([value.to_owned()].into_iter().chain(env::var(variable)));
    command.env(variable, values.join(separator));
}

fn junit_file() -> PathBuf {
    Path::new(RESULTS_FOLDER).join("pytest.xml")
}

/// Its output names only the tests that fail. A `--junitxml` of the user's comes later, and wins.
fn with_junit(program: &Program) -> Command {
    let mut command = command(program, arguments(program));
    put_first(&mut command, "PYTEST_ADDOPTS", &format!("--junitxml={}", junit_file().display()), " ");
    command
}

/// A wrapper may run pytest several times, and the report is only that of the last.
pub fn run_whole(program: &Program) -> Result<Ended> {
    let is_all_skipped = || {
        // It counts an expected failure as skipped, though that has run.
        let text = fs::read_to_string(junit_file()).ok().filter(|it| !it.contains(r#"type="pytest.xfail""#))?;
        let mut reader = Reader::from_str(&text);
        let suite = std::iter::from_fn(|| reader.read_event().ok().filter(|it| *it != Event::Eof)).find_map(|it| {
            if let Event::Start(tag) = it { Some(tag).filter(|it| it.name().0 == b"testsuite") } else { None }
        })?;
        let [tests, skipped] = ["tests", "skipped"].map(|key| Some(suite.try_get_attribute(key).ok()??.value));
        Some(tests? == skipped.filter(|count| **count != *b"0")?)
    };
    let code = process::run(&mut with_junit(program))?;
    Ended::unless_failed(code, || Ok(Ended::of(!is_command(&program.words) || is_all_skipped() != Some(true), true)))
}

/// The folders with pytest's package, of the Pythons on `PATH` and in the project.
fn package_folders(project: &str) -> Vec<PathBuf> {
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let search_path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&search_path).flat_map(|bin| [bin.clone(), bin.join("pytest"), bin.join("python3")]);
    let on_path = on_path.filter_map(|path| {
        let real = path.canonicalize().ok()?;
        Some(real.ancestors().nth(if real.is_dir() { 1 } else { 2 })?.to_owned())
    });
    let prefixes = on_path.chain(env::var_os("VIRTUAL_ENV").map(PathBuf::from)).chain(entries(project.into()));
    let libraries = BTreeSet::from_iter(prefixes).into_iter().flat_map(|prefix| entries(prefix.join("lib")));
    let pythons =
        libraries.filter(|it| it.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"python")));
    let folders = pythons.flat_map(|python| ["site-packages", "dist-packages"].map(|name| python.join(name)));
    folders.filter(|folder| folder.join("_pytest").is_dir()).collect()
}

/// Gives the exit code, and the words of each session that ended.
fn ask(program: &Program, wanted: Option<Word>, hash_seed: u32) -> Result<(i32, Vec<Vec<Word>>)> {
    let mut command = with_junit(program);
    if !env::var("PYTHONHASHSEED").is_ok_and(|own| own.parse::<u32>().is_ok()) {
        command.env("PYTHONHASHSEED", hash_seed.to_string());
    }
    fs::create_dir_all(PLUGIN_FOLDER)?;
    let install = |folder: &Path| fs::write(folder.join("lockstep_one_test.py"), include_str!("lockstep_one_test.py"));
    install(PLUGIN_FOLDER.as_ref())?;
    // A wrapper may replace `PYTHONPATH`. These folders are the member's own copies, though its user may not own them.
    package_folders(&program.folder).iter().for_each(|folder| _ = install(folder));
    fs::write(WANTED, serde_json::to_vec(&wanted)?)?;
    fs::write(ANSWER, "")?;
    put_first(&mut command, "PYTHONPATH", PLUGIN_FOLDER, ":");
    put_first(&mut command, "PYTEST_PLUGINS", "lockstep_one_test", ",");
    let code = process::run(command.env("LOCKSTEP_PYTEST_ANSWER", ANSWER).env("LOCKSTEP_PYTEST_WANTED", WANTED))?;
    Ok((code, fs::read_to_string(ANSWER)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?))
}

pub fn list(program: &Program) -> Result<Listed> {
    let (code, mut sessions) = ask(program, None, HASH_SEED)?;
    ensure!(code == 0, "`{}` exited with {code} as it listed the tests", program.words[0]);
    ensure!(sessions.len() < 2, "`{}` runs pytest more than once", program.words[0]);
    let choice = |place: Option<_>| place.map_or(Choice::Pytest(HASH_SEED), |it| Choice::PytestValues(HASH_SEED, it));
    Ok(sessions.pop().context("pytest never ran")?.into_iter().map(|(name, place)| (name, choice(place))).collect())
}

pub fn run(program: &Program, name: &str, hash_seed: u32, place: Option<String>) -> Result<Ended> {
    let (code, sessions) = ask(program, Some((name.to_owned(), place)), hash_seed)?;
    let has = |outcome: &str| sessions.iter().flatten().any(|it| it.0 == outcome);
    // A script around pytest may lose its exit code.
    let code = if has("failed") { 1 } else { code };
    Ended::unless_failed(code, || Ok(Ended::of(has("passed"), has("skipped"))))
}
