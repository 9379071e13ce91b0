//! What failed last time starts first, and can be run alone.

use crate::support::{Farm, Finished, Scratch};
use serde_json::Value;

/// Four episodes, of which `c` fails unless `code` is set to 0.
fn write_suite(scratch: &Scratch) {
    for name in ["a", "b", "c", "d"] {
        let code = if name == "c" { "{code}" } else { "0" };
        let member = format!("name = '{name}', verdict = true, command = ['sh', '-c', 'exit {code}']");
        scratch.write(&format!("suite/{name}.toml"), format!("vars = {{ code = 1 }}\nmember = [{{ {member} }}]"));
    }
}

/// One at a time, so reports are in the order of their starts.
fn run(scratch: &Scratch, flags: &[&str]) -> Finished {
    scratch.lockstep(&[&["run", "--jobs", "1", "--json"], flags].concat())
}

fn reports(finished: &Finished) -> Vec<Value> {
    finished.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Sorted, since downloads may pass each other.
fn names(finished: Finished) -> Vec<String> {
    let name = |report: &Value| report["folder"].as_str().unwrap().rsplit('/').next().unwrap().to_owned();
    let mut names = Vec::from_iter(reports(&finished).iter().map(name));
    names.sort();
    names
}

#[test]
fn an_episode_that_failed_starts_first_by_the_folder_of_results_or_by_the_farms_memory() {
    let (scratch, farm) = (Scratch::new(), Farm::up(1));
    for (place, later_out) in [(&scratch, "out"), (&*farm, "elsewhere")] {
        write_suite(place);
        let until_failure = |out| names(run(place, &["suite", "--fail-fast", "1", "--out", out]).exits(1));
        assert_eq!(until_failure("out"), ["a", "b", "c"]);
        assert_eq!(until_failure(later_out), ["c"]);
        run(place, &["suite", "--set", "code=0"]).ok();
        assert_eq!(until_failure("out"), ["a", "b", "c"]);
    }
}

#[test]
fn a_partial_repeat_keeps_seeds_and_folders_and_is_no_pass() {
    let farm = Farm::up(1);
    write_suite(&farm);
    let again = |flags: &[&str]| run(&farm, &[&["suite", "--repeat", "2", "--only-failed"], flags].concat());
    assert_eq!(names(again(&[]).exits(1)).len(), 8);
    let seeds = || ["c-0", "c-1", "d-1"].map(|name| farm.report(name)["seed"].clone());
    let (before, passed) = (seeds(), farm.report("a-1"));
    farm.shell("rm -r out/b-1");
    assert_eq!(names(again(&[]).exits(1)), ["b-1", "c-0", "c-1"]);
    let fixed = again(&["--set", "code=0", "--batch", "part", "--junit", "junit.xml"]).exits(5);
    assert!(fixed.stderr.contains("only 2 of 8 episodes were run again"), "{}", fixed.stderr);
    assert_eq!((seeds(), farm.report("a-1")), (before, passed));
    assert!(farm.read("junit.xml").contains(r#"tests="3""#) && farm.read("junit.xml").contains(r#"errors="1""#));
    assert_eq!(farm.lockstep(&["batches", "part", "--json"]).json()["conclusion"]["result"], "incomplete");
    farm.lockstep(&["collect", "part", "--out", "collected"]).exits(5);
    assert!(again(&[]).exits(5).stderr.contains("nothing was run"));
}

#[test]
fn a_pass_of_which_only_the_report_was_kept_is_left_out_too() {
    let scratch = Scratch::new();
    write_suite(&scratch);
    run(&scratch, &["suite", "--brief"]).exits(1);
    let fixed = run(&scratch, &["suite", "--brief", "--only-failed", "--set", "code=0"]).exits(5);
    assert_eq!(names(fixed), ["c"]);
}

#[test]
fn so_it_is_with_the_tests_of_a_suite() {
    let scratch = Scratch::new();
    let test = "each = true\nlist = ['sh', '-c', 'seq 4']\ncommand = ['sh', '-c', 'test $0 != {bad}']";
    let episode =
        format!("vars = {{ bad = 3 }}\nmember = [{{ name = 'db', command = ['sleep', '1d'] }}]\n[test]\n{test}");
    scratch.write("project/e.toml", episode);
    let test =
        |flags: &[&str]| scratch.lockstep(&[&["test", "project/e.toml", "--jobs", "1", "--json"], flags].concat());
    assert_eq!(names(test(&[]).exits(1)), ["e.1", "e.2", "e.3", "e.4"]);
    assert_eq!(names(test(&["--fail-fast", "1"]).exits(1)), ["e.3"]);
    let seed = scratch.report("e.3")["seed"].clone();
    assert_eq!(names(test(&["--only-failed", "--set", "bad=0"]).exits(5)), ["e.3"]);
    assert_eq!(scratch.report("e.3")["seed"], seed);
}
