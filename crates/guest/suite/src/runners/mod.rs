//! Listing a suite's tests, and running one. A test passes only if its runner says that this very test has.

mod cargo;
mod ginkgo;
mod go;
mod pytest;

use crate::process::{self, arguments, command};
use anyhow::{Context, Result, bail, ensure};
use lockstep_suite_plan::{Choice, Plan, Program, Runner, Test, TestName};
use memchr::memmem;
use std::{collections::BTreeMap, env, fs, path::Path};

/// As in Automake and Meson.
const SKIPPED_CODE: i32 = 77;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ended {
    Passed,
    Skipped,
    Failed(i32),
    NeverRan,
}

impl Ended {
    /// A runner's report counts only once it has exited with 0.
    fn unless_failed(code: i32, reported: impl FnOnce() -> Result<Self>) -> Result<Self> {
        if code == 0 { reported() } else { Ok(Self::Failed(code)) }
    }

    /// One run of a test that passed outweighs those that were skipped.
    fn of(has_passed: bool, was_skipped: bool) -> Self {
        match (has_passed, was_skipped) {
            (true, _) => Self::Passed,
            (_, true) => Self::Skipped,
            _ => Self::NeverRan,
        }
    }
}

/// Tests' names, each with the way to choose it.
type Listed = Vec<(String, Choice)>;

pub struct Suite<'a> {
    plan: &'a Plan,
    programs: Vec<Program>,
}

impl<'a> Suite<'a> {
    pub fn new(plan: &'a Plan, words: Vec<String>) -> Result<Self> {
        ensure!(!words.is_empty(), "there is no command");
        let own = Program { folder: env::current_dir()?.display().to_string(), words, ..Program::default() };
        Ok(Self { plan, programs: if plan.compiled.is_empty() { vec![own] } else { plan.compiled.clone() } })
    }

    /// The first failure gives the exit code. It is skipped if its runner says that of some tests, and passes none.
    pub fn run_whole(&self) -> Result<Ended> {
        let run = |program: &Program| match self.plan.runner.filter(|_| !self.plan.compiled.is_empty()) {
            Some(Runner::Go | Runner::Ginkgo) => go::run_package(program),
            Some(Runner::Cargo) => cargo::run_target(program),
            None if self.plan.runner == Some(Runner::Pytest) || pytest::is_command(&program.words) => {
                pytest::run_whole(program)
            }
            _ => run_plainly(program),
        };
        let all = self.programs.iter().map(run).collect::<Result<Vec<_>>>()?;
        let is_skipped = all.contains(&Ended::Skipped) && !all.contains(&Ended::Passed);
        let failed = all.into_iter().find(|it| matches!(it, Ended::Failed(_)));
        Ok(failed.unwrap_or(if is_skipped { Ended::Skipped } else { Ended::Passed }))
    }

    /// There is at least one, and no two have the same name.
    pub fn list(&self) -> Result<Vec<Test>> {
        let (mut tests, mut known) = (Vec::new(), BTreeMap::new());
        for (nth, program) in self.programs.iter().enumerate() {
            for (name, choice) in self.list_one(program)? {
                let id = TestName { program: program.name.clone(), name };
                match known.insert(id.clone(), (nth, choice.clone())) {
                    None => tests.push(Test { id, choice }),
                    // One run makes the same choice for both.
                    Some(earlier) => ensure!(earlier == (nth, choice), "two tests are named {:?}. Rename one", id.name),
                }
            }
        }
        ensure!(!tests.is_empty(), "the listing has no tests");
        Ok(tests)
    }

    fn list_one(&self, program: &Program) -> Result<Listed> {
        if !self.plan.list.is_empty() {
            let lister = Program { words: self.plan.list.clone(), ..program.clone() };
            let names = process::listing(&mut command(&lister, arguments(&lister)))?;
            let names = names.into_iter().filter(|name| !name.trim().is_empty());
            return Ok(names.map(|name| (name, Choice::Argument)).collect());
        }
        let contents = contents_of(program);
        let has = |text: &str| memmem::find(&contents, text.as_bytes()).is_some();
        let runner = match self.plan.runner {
            Some(runner) => runner,
            None if pytest::is_command(&program.words) => Runner::Pytest,
            None if has("testing.(*M).Run") => Runner::Go,
            None if has("RUST_TEST_THREADS") => Runner::Cargo,
            None => bail!("cannot tell how `{}` lists its tests. Give [test] a `runner` or a `list`", program.words[0]),
        };
        match runner {
            Runner::Pytest => pytest::list(program),
            Runner::Cargo => cargo::list(program, &contents),
            Runner::Go | Runner::Ginkgo if has("onsi/ginkgo/v2.RunSpecs\0") => {
                ginkgo::list_package(program, &contents, ginkgo::list)
            }
            Runner::Go | Runner::Ginkgo if has("onsi/ginkgo.RunSpecs") => {
                ginkgo::list_package(program, &contents, ginkgo::list_1)
            }
            Runner::Go if has("testing.(*M).Run") => go::list(program, &contents),
            Runner::Go => bail!("`{}` is neither `go test` nor a compiled test of Go", program.words[0]),
            Runner::Ginkgo => ginkgo::list(program),
        }
    }

    pub fn run(&self, Test { id: TestName { program, name }, choice }: &Test) -> Result<Ended> {
        let mut programs = self.programs.iter().filter(|it| it.name == *program);
        let found = programs.next().context("the test's program is gone")?;
        ensure!(programs.next().is_none(), "two programs are named {program:?}");
        Self::run_chosen(found, name, choice)
    }

    fn run_chosen(program: &Program, name: &str, choice: &Choice) -> Result<Ended> {
        match choice {
            Choice::Argument => match process::run(&mut command(program, arguments(program).chain([name])))? {
                SKIPPED_CODE => Ok(Ended::Skipped),
                code => Ended::unless_failed(code, || Ok(Ended::Passed)),
            },
            Choice::All => run_plainly(program),
            Choice::Go(pattern) => go::run(program, name, pattern),
            Choice::GoBenchmark(pattern) => go::run_benchmark(program, name, pattern),
            Choice::InGoTest(pattern, inner) => Self::run_chosen(&go::only(program, pattern), name, inner),
            Choice::GoPackage => go::run_unlisted(program),
            Choice::Ginkgo { description, specs } => ginkgo::run(program, description, specs),
            Choice::Ginkgo1 => ginkgo::run_1(program, name),
            Choice::Pytest(hash_seed) => pytest::run(program, name, *hash_seed, None),
            Choice::PytestValues(hash_seed, place) => pytest::run(program, name, *hash_seed, Some(place.clone())),
            Choice::Cargo => cargo::run(program, name),
        }
    }
}

fn run_plainly(program: &Program) -> Result<Ended> {
    Ended::unless_failed(process::run(&mut command(program, arguments(program)))?, || Ok(Ended::Passed))
}

/// Those of the program's file, if it is found.
fn contents_of(Program { folder, words, .. }: &Program) -> Vec<u8> {
    let search_path = if words[0].contains('/') { folder.into() } else { env::var_os("PATH").unwrap_or_default() };
    env::split_paths(&search_path).find_map(|path| fs::read(Path::join(&path, &words[0])).ok()).unwrap_or_default()
}
