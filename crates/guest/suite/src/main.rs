//! Lockstep's own program on the member of a `[test]` table. It is static, so it runs in any image.

mod ports;
mod process;
mod runners;
mod user;

use anyhow::{Context, Result, bail, ensure};
use lockstep_suite_plan::{
    BRANCHES_PATH, JOB_VARIABLE, Job, LISTED_PATH, PLAN_PATH, PROGRAM, Plan, RESULTS_FOLDER, SKIPPED, STARTED_PATH,
    Test, TestName,
};
use runners::{Ended, Suite};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::{collections::BTreeMap, env, fs, path::Path, process::Command, thread::sleep, time::Duration};

/// Set-up ends on a whole millisecond, and forks come then.
const FORK_WAIT: Duration = Duration::from_millis(2);
const LONGEST_FORK_WAIT: Duration = Duration::from_millis(100);

fn main() {
    let mut words = env::args();
    let called = words.next().unwrap_or_default();
    if let Some(name) = Path::new(&called).file_name().filter(|name| Some(*name) != Path::new(PROGRAM).file_name()) {
        eprintln!("lockstep: the test was not given your shell's {name:?}. Add tools = [{name:?}] to [test]");
        std::process::exit(127);
    }
    std::process::exit(run(words.collect()).unwrap_or_else(|error| {
        eprintln!("lockstep: {error:#}");
        1
    }))
}

fn read<T: DeserializeOwned>(path: &str) -> Result<T> {
    serde_json::from_slice(&fs::read(path).with_context(|| format!("cannot read {path}"))?).context(path.to_owned())
}

fn tell(line: &Value) -> Result<()> {
    Ok(fs::write("/run/lockstep/assertions", format!("{line}\n"))?)
}

fn run(words: Vec<String>) -> Result<i32> {
    let plan: Plan = read(PLAN_PATH)?;
    user::become_own(&plan)?;
    let job = serde_json::from_str(&env::var(JOB_VARIABLE).context("only the member of a [test] table can run this")?)?;
    plan.versions.iter().try_for_each(|(program, version)| check_version(program, version))?;
    fs::create_dir_all(RESULTS_FOLDER)?;
    lockstep_suite_plan::times::restore()?;
    ports::forward(&plan.ports)?;
    if plan.completes_setup {
        tell(&json!({ "antithesis_setup": { "status": "complete" } }))?;
        sleep(FORK_WAIT);
    }
    let suite = Suite::new(&plan, words)?;
    match job {
        Job::Whole | Job::Each if plan.list.is_empty() => exit_code(suite.run_whole()?, "the suite"),
        Job::Whole | Job::Each => run_in_turn(&suite),
        Job::List => fs::write(LISTED_PATH, serde_json::to_vec(&suite.list()?)?).map(|()| 0).context(LISTED_PATH),
        Job::Branch => run_alone(&suite, &test_of_branch()?, true),
        Job::Only(test) => run_alone(&suite, &test, false),
    }
}

/// A farm's hosts have system folders of their own.
fn check_version(program: &str, users: &str) -> Result<()> {
    let own = Command::new(program).arg("--version").output().map(|output| output.stdout).unwrap_or_default();
    let own = Some(String::from_utf8_lossy(own.trim_ascii())).filter(|own| !own.is_empty()).unwrap_or("missing".into());
    let help = "Install the same, or use one that is outside the system's folders, as pyenv's and uv's are";
    ensure!(own == users, "your {program} is {users}, and this host's is {own}. {help}");
    Ok(())
}

fn test_of_branch() -> Result<Test> {
    let (mut tests, mut wait) = (read::<BTreeMap<String, Test>>(BRANCHES_PATH)?, FORK_WAIT);
    loop {
        match fs::read_to_string("/run/lockstep/branch")?.trim_end_matches('\n') {
            "" => sleep(wait),
            branch => return tests.remove(branch).with_context(|| format!("the branch `{branch}` has no test")),
        }
        wait = LONGEST_FORK_WAIT.min(wait * 2);
    }
}

fn run_alone(suite: &Suite, test: &Test, may_skip: bool) -> Result<i32> {
    fs::write(STARTED_PATH, serde_json::to_vec(test)?)?;
    match suite.run(test)? {
        Ended::Skipped if !may_skip => bail!("{:?} is now skipped", test.id.name),
        ended => exit_code(ended, &test.id.name),
    }
}

fn exit_code(ended: Ended, name: &str) -> Result<i32> {
    match ended {
        Ended::Passed => Ok(0),
        Ended::Failed(code) => Ok(code),
        Ended::Skipped => {
            let reached = json!({ "assert_type": "reachability", "message": SKIPPED, "hit": true, "must_hit": true, "condition": true });
            tell(&json!({ "antithesis_assert": reached })).map(|()| 0)
        }
        Ended::NeverRan => bail!("the runner exited with 0, and never said that {name:?} had run"),
    }
}

/// The general form has no command for all its tests.
fn run_in_turn(suite: &Suite) -> Result<i32> {
    let mut has_run = false;
    for test @ Test { id: TestName { name, .. }, .. } in &suite.list()? {
        match suite.run(test)? {
            Ended::Failed(code) => return Ok(code),
            Ended::NeverRan => bail!("{name:?} never ran"),
            ended => has_run |= ended == Ended::Passed,
        }
    }
    ensure!(has_run, "every test was skipped");
    Ok(0)
}
