//! pytest, which gets a plugin through its variables. So the command may be anything that runs it once.

use super::{Ended, Listed};
use crate::process::{self, arguments, command};
use anyhow::{Context, Result, ensure};
use lockstep_suite_plan::{Choice, Program, RESULTS_FOLDER};
use std::{
    env, fs,
    hash::{BuildHasher, RandomState},
    path::Path,
    process::Command,
};

const PLUGIN_FOLDER: &str = "/lockstep/pytest";
/// The plugin adds a line for each session.
const ANSWER: &str = "/lockstep/pytest/answer.jsonl";

pub fn is_command(words: &[String]) -> bool {
    let is_pytest = |word: &String| ["pytest", "py.test"].iter().any(|name| Path::new(word).ends_with(name));
    let is_under_uv = words.starts_with(&["uv", "run"].map(String::from)) && words.iter().any(is_pytest);
    is_pytest(&words[0]) || is_under_uv || words.windows(2).any(|pair| pair[0] == "-m" && pair[1] == "pytest")
}

fn put_first(command: &mut Command, variable: &str, value: &str, separator: &str) {
    let values = Vec::from_iter([value.to_owned()].into_iter().chain(env::var(variable)));
    command.env(variable, values.join(separator));
}

/// Its output names only the tests that fail. A `--junitxml` of the user's comes later, and wins.
fn with_junit(program: &Program) -> Command {
    let mut command = command(program, arguments(program));
    put_first(&mut command, "PYTEST_ADDOPTS", &format!("--junitxml={RESULTS_FOLDER}/pytest.xml"), " ");
    command
}

pub fn run_whole(program: &Program) -> Result<i32> {
    process::run(&mut with_junit(program))
}

/// Gives the exit code, and the words of each session that ended.
fn ask(mut command: Command, hash_seed: u32) -> Result<(i32, Vec<Vec<String>>)> {
    if !env::var("PYTHONHASHSEED").is_ok_and(|own| own.parse::<u32>().is_ok()) {
        command.env("PYTHONHASHSEED", hash_seed.to_string());
    }
    fs::create_dir_all(PLUGIN_FOLDER)?;
    fs::write(Path::new(PLUGIN_FOLDER).join("lockstep_one_test.py"), include_str!("lockstep_one_test.py"))?;
    fs::write(ANSWER, "")?;
    put_first(&mut command, "PYTHONPATH", PLUGIN_FOLDER, ":");
    put_first(&mut command, "PYTEST_PLUGINS", "lockstep_one_test", ",");
    let code = process::run(command.env("LOCKSTEP_PYTEST_ANSWER", ANSWER))?;
    Ok((code, fs::read_to_string(ANSWER)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?))
}

pub fn list(program: &Program) -> Result<Listed> {
    let hash_seed = RandomState::new().hash_one(()) as u32;
    let (code, mut sessions) = ask(command(program, arguments(program)), hash_seed)?;
    ensure!(code == 0, "`{}` exited with {code} as it listed the tests", program.words[0]);
    ensure!(sessions.len() < 2, "`{}` runs pytest more than once", program.words[0]);
    Ok(sessions.pop().context("pytest never ran")?.into_iter().map(|name| (name, Choice::Pytest(hash_seed))).collect())
}

pub fn run(program: &Program, name: &str, hash_seed: u32) -> Result<Ended> {
    let mut command = with_junit(program);
    command.env("LOCKSTEP_PYTEST_TEST", name);
    let (code, sessions) = ask(command, hash_seed)?;
    let has = |outcome: &str| sessions.iter().flatten().any(|it| it == outcome);
    // A script around pytest may lose its exit code.
    let code = if has("failed") { 1 } else { code };
    Ended::unless_failed(code, || Ok(Ended::of(has("passed"), has("skipped"))))
}
