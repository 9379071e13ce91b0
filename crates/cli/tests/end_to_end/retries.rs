//! `retry` agrees with `run` of the new file, and tries the failed branch's whole plan.

use crate::support::{Farm, Scratch};
use serde_json::{Value, json};

/// It gives up after `most` seconds with a full disk. If it `loses`, it fails in another way once the disk is free again.
const MEMBER: &str = r#"
computing = 'free'
seed = 1
date = '2027-01-01T00:00:00Z'
vars = { most = 5, loses = 0 }
member = [{ name = 'm', verdict = true, command = ['bash', '-c',
    'exec 3< <(sleep 99); for n in $(seq 50); do read -t 1 -u 3; if echo > /f$n; then ((bad && {loses})) && exit 7; bad=0; else ((++bad < {most})) || exit 1; fi; done'] }]
"#;
const SWEEP: &str = "sweep = [{ count = 1, faults = 1, members = ['m'], actions = ['full'], gap = ['12s', '13s'], lasting = ['15s', '16s'] }]";

/// Fills the disk and frees it by turns.
fn faults(seconds: &[u32]) -> String {
    let fault = |(at, full): (_, _)| format!("{{ at = '{at}s', disk = {{ member = 'm'{full} }} }}");
    let all = Vec::from_iter(seconds.iter().zip([", full = true", ""].into_iter().cycle()).map(fault));
    format!("fault = [{}]\n", all.join(", "))
}

fn freed_at(seconds: u32) -> String {
    format!("branch = [{{ name = 'freed', fault = [{{ at = '{seconds}s', disk = {{ member = 'm' }} }}] }}]")
}

fn fail(scratch: &Scratch, plan: &str) {
    scratch.write("e.toml", format!("{MEMBER}{plan}")).lockstep(&["run", "e.toml"]).exits(1);
}

fn retry(scratch: &Scratch, folder: &str, vars: &[&str]) -> Value {
    let flags = Vec::from_iter(vars.iter().flat_map(|var| ["--set", var]));
    let ran = scratch.lockstep(&[&["retry", folder, "e.toml", "--runs", "3", "--json"], &flags[..]].concat());
    ran.stdout.parse::<Value>().unwrap_or_else(|_| panic!("{ran:?}"))["retry"].take()
}

fn conclusion(scratch: &Scratch, folder: &str, vars: &[&str]) -> Value {
    retry(scratch, folder, vars)["conclusion"].take()
}

#[test]
fn a_sweeps_faults_come_though_its_trunk_failed_before_the_fork_or_a_shrink_dropped_them() {
    for fork_at in ["12s", "0s"] {
        let farm = Farm::up(1);
        fail(&farm, &format!("fork_at = '{fork_at}'\n{}{SWEEP}", faults(&[1, 9])));
        farm.lockstep(&["shrink", "out/e.sweep-0"]).ok();
        // The file no longer generates them, so only the folders can tell.
        farm.write("e.toml", format!("{MEMBER}{}", faults(&[1, 9])));
        for folder in ["out/e.sweep-0", "shrunk/e.sweep-0"] {
            assert_eq!(conclusion(&farm, folder, &["most=12"]), "still_fails", "{fork_at} {folder}");
        }
        assert_eq!(conclusion(&farm, "shrunk/e.sweep-0", &["most=20"]), "fixed", "{fork_at}");
    }
}

#[test]
fn a_branch_undoes_its_trunks_faults_and_any_failure_in_it_counts() {
    for trunk in [&[10][..], &[1, 9, 15]] {
        let farm = Farm::up(1);
        fail(&farm, &format!("fork_at = '20s'\n{}{}", faults(trunk), freed_at(35)));
        assert_eq!(conclusion(&farm, "out/e.freed", &["most=30"]), "fixed");
        assert_eq!(conclusion(&farm, "out/e.freed", &["most=30", "loses=1"]), "fails_otherwise");
    }
}

#[test]
fn a_branch_of_any_trunk_of_the_new_file_can_still_fail_and_gets_a_folder() {
    let farm = Farm::up(1);
    fail(&farm, &faults(&[1, 9]));
    farm.write("e.toml", format!("{MEMBER}fork_at = '2s'\n{}", SWEEP.replace("count = 1", "count = 4, trunks = 2")));
    let retried = retry(&farm, "out/e", &["most=12"]);
    assert_eq!((&retried["conclusion"], &retried["after"]["failed"]), (&json!("still_fails"), &json!(0)));
    farm.lockstep(&["run", "retried/e.retry-1/branch.toml"]).exits(1);
    let retried = retry(&farm, "out/e", &["most=20"]);
    assert_eq!((&retried["conclusion"], &retried["file"]["passed"]), (&json!("fixed"), &json!(4)));
    assert!(retried["untried_ns"].is_array(), "{retried}");
}

#[test]
fn results_with_no_plan_never_show_a_fix() {
    for fork_at in ["12s", "20s"] {
        let farm = Farm::up(1);
        fail(&farm, &format!("fork_at = '{fork_at}'\n{}{}", faults(&[10]), freed_at(25)));
        farm.lockstep(&["shrink", "out/e.freed"]).ok();
        assert_eq!(conclusion(&farm, "out/e.freed", &["most=99"]), "fixed");
        farm.shell("rm out/e.freed/plan.json shrunk/e.freed/plan.json");
        assert_eq!(conclusion(&farm, "out/e.freed", &[]), "still_fails");
        assert_eq!(conclusion(&farm, "out/e.freed", &["most=99"]), "no_verdict");
        assert_eq!(conclusion(&farm, "shrunk/e.freed", &["most=99"]), "no_verdict");
    }
}

#[test]
fn what_a_fault_must_meet_comes_from_new_runs_of_the_old_programs() {
    let farm = Farm::up(1);
    let episode = r#"computing = 'free'
        seed = 1
        vars = { check = 'exit 1' }
        fault = [{ at = '12s', restart = 'db' }]
        sweep = [{ count = 1, members = ['cache'], actions = ['disk'], gap = ['1s', '2s'], lasting = ['3s', '4s'] }]
        member = [{ name = 'db', command = ['sh', '-c', '[ -e /booted ] && {check}; : > /booted; sync; sleep 1d'] },
            { name = 'cache', command = ['sleep', '1d'] }, { name = 'driver', verdict = true, command = ['sleep', '60'] }]"#;
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    // 9b1f49ad noted nothing of a disk fault that hit no request.
    let mut file: Value = farm.read("out/e.sweep-0/record.json").parse().unwrap();
    file["record"]["unmet_needs"].take();
    let cache = &mut file["record"]["members"][1];
    (cache["idle_faults"], cache["notices"]) = (json!([]), json!([]));
    farm.write("out/e.sweep-0/record.json", file.to_string());
    assert_eq!(conclusion(&farm, "out/e.sweep-0", &["check=true"]), "fixed");
}

#[test]
fn a_retry_that_is_out_of_time_says_so() {
    let scratch = Scratch::new();
    fail(&scratch, &faults(&[1, 9]));
    let said = scratch.lockstep(&["retry", "out/e", "e.toml", "--set", "most=20", "--for", "1ms"]).exits(3).stdout;
    assert!(said.contains("time was up; raise --for") && !said.contains("too seldom"), "{said}");
}

/// Fetches the run of a folder by its id, and gives the new folder.
fn by_id(farm: &Farm, folder: &str) -> String {
    let report: Value = farm.read(&format!("{folder}/report.json")).parse().unwrap();
    let (name, id) = (report["name"].as_str().unwrap(), report["id"].as_str().unwrap());
    farm.lockstep(&["collect", id, "--out", &format!("by-id/{name}.{id}")]).exits(1);
    format!("by-id/{name}.{id}")
}

#[test]
fn a_run_that_is_fetched_by_its_id_has_its_whole_plan_or_none() {
    let farm = Farm::up(1);
    fail(&farm, &format!("fork_at = '12s'\n{}{SWEEP}", faults(&[1, 9])));
    farm.lockstep(&["shrink", "out/e.sweep-0"]).ok();
    farm.lockstep(&["replay", "shrunk/e.sweep-0"]).exits(1);
    fail(&farm, &faults(&[1, 9]));
    // A patience of 12 s is enough for the base run's fault, and not for the sweep's.
    for (folder, of_half_a_fix) in [
        ("shrunk/e.sweep-0", "still_fails"),
        ("out/e.sweep-0", "no_verdict"),
        ("replays/e.sweep-0", "no_verdict"),
        ("out/e", "fixed"),
    ] {
        assert_eq!(conclusion(&farm, &by_id(&farm, folder), &["most=12"]), of_half_a_fix, "{folder}");
    }
}

#[test]
fn a_collected_branch_that_failed_before_its_fork_has_its_whole_plan() {
    let farm = Farm::up(1);
    farm.write("e.toml", format!("{MEMBER}fork_at = '12s'\n{}{SWEEP}", faults(&[1, 9])));
    farm.lockstep(&["run", "e.toml", "--batch", "b", "--detach"]).ok();
    farm.lockstep(&["collect", "b"]).exits(1);
    farm.write("e.toml", format!("{MEMBER}{}", faults(&[1, 9])));
    assert_eq!(conclusion(&farm, "out/e.sweep-0", &["most=12"]), "still_fails");
    assert_eq!(conclusion(&farm, "out/e.sweep-0", &["most=20"]), "fixed");
}

#[test]
fn a_known_failure_later_in_the_whole_plan_is_named_as_what_withholds_a_fix() {
    let farm = Farm::up(1);
    let episode = r#"computing = 'free'
        seed = 1
        mute = ['cold']
        vars = { db = 'exit 1', cache = 'exit 2' }
        fault = [{ at = '5s', restart = 'db' }, { at = '20s', restart = 'cache', drawn = true }]
        member = [{ name = 'db', command = ['sh', '-c', 'mkdir /b || {db}; sync; sleep 1d'] },
            { name = 'cache', command = ['sh', '-c', 'mkdir /b || { echo cold >&2; {cache}; }; sync; sleep 1d'] },
            { name = 'driver', verdict = true, command = ['sleep', '60'] }]"#;
    farm.write("e.toml", episode).lockstep(&["run", "e.toml"]).exits(1);
    let said = farm.lockstep(&["retry", "out/e", "e.toml", "--runs", "3", "--set", "db=true"]).exits(3).stdout;
    assert!(
        said.contains("3 runs passed the shrunk faults") && said.contains("all the faults of the original branch"),
        "{said}"
    );
    assert_eq!(conclusion(&farm, "out/e", &["db=true", "cache=true"]), "fixed");
}
