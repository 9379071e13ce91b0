//! Results among the user's files, and several copies of one run.

use crate::support::{Farm, Scratch, files_in, members::*, nodes::leaver};

#[test]
fn a_suite_leaves_out_only_what_a_run_wrote() {
    let scratch = Scratch::new();
    let bad = verdict_member("m", &["false"]);
    scratch.write("suite/dns/record.json", r#"{"type": "A"}"#).write("suite/dns/bad.toml", &bad);
    scratch.write("suite/raft.toml", verdict_member("m", &["true"])).write("suite/raft/bad.toml", &bad);
    scratch.write("suite/forks.toml", format!("fork_at = '1ns'\nbranch = [{{ name = 'a' }}]\n{bad}"));
    for _ in 0..2 {
        let ran = scratch.lockstep(&["run", "suite", "--out", "suite", "--json"]).exits(1);
        assert_eq!(ran.stdout.lines().count(), 4, "{}", ran.stdout);
        assert!(scratch.path("suite/raft/record.json").exists() && scratch.path("suite/forks.a/branch.toml").exists());
    }
}

#[test]
fn an_upload_has_no_results_unless_it_names_them() {
    let farm = Farm::up(1);
    let lister = |source| verdict_member("m", &["find", "/app"]) + &format!("files = {{ '/app' = '{source}' }}\n");
    farm.write("project/e.toml", lister(".")).write("project/build/app", "program");
    for (batch, out) in [("a", "project/out"), ("a", "project/out"), ("b", "project/build"), ("b", "project/build")] {
        let flags = ["--repeat", "2", "--batch", batch, "--out", out, "--junit", "project/junit.xml"];
        farm.lockstep(&[&["run", "project/e.toml"], &flags[..]].concat()).ok();
        assert_eq!(farm.shell(&format!("sort {out}/e-0/m.stdout")), "/app\n/app/build\n/app/build/app\n/app/e.toml\n");
    }
    farm.run(&lister("project/out"), &[]).ok();
    assert!(farm.stdout("episode", "m").contains("/app/e-1/report.json"));
}

#[test]
fn a_brief_copy_replaces_an_earlier_run_and_no_whole_copy_of_its_own() {
    let farm = Farm::up(1);
    farm.run(&leaver("e", 10, 0), &["--batch", "nightly"]).ok();
    let whole = files_in(farm.path("out"));
    farm.lockstep(&["collect", "nightly", "--brief"]).ok();
    farm.run(&leaver("e", 10, 0), &["--batch", "nightly", "--brief"]).ok();
    assert_eq!(files_in(farm.path("out")), whole);
    farm.run(&leaver("e", 10, 0), &["--brief"]).ok();
    assert_eq!(files_in(farm.path("out")), [farm.path("out/e/report.json")]);
}

#[test]
fn collect_writes_what_run_does_and_a_second_copy_is_no_second_failure() {
    let farm = Farm::up(1);
    let episode = verdict_member("m", &["sh", "-c", "sleep 100; exit 1"]);
    farm.run(&episode, &["--batch", "b", "--repeat", "1", "--keep-warps"]).exits(1);
    farm.lockstep(&["collect", "b"]).exits(1);
    assert_eq!(farm.shell("ls out"), "episode-0\n");
    let id = farm.report("episode-0")["id"].as_str().unwrap().to_owned();
    farm.lockstep(&["collect", &id]).exits(1);
    assert_eq!(farm.read(&format!("out/episode.{id}/warps.jsonl")), farm.read("out/episode-0/warps.jsonl"));
    assert_eq!(farm.lockstep(&["failures", "./out", "--json"]).json()["count"], 1);
}

#[test]
fn logs_tell_output_that_was_not_kept_from_none() {
    let farm = Farm::up(1);
    for (kept, code) in [("output", 0), ("report", 3)] {
        farm.run(&verdict_member("m", &["true"]), &["--keep-passes", kept]).ok();
        for source in [farm.report("episode")["id"].as_str().unwrap(), "out/episode"] {
            assert_eq!(farm.lockstep(&["logs", source]).exits(code).stderr.contains("not kept"), code == 3);
            farm.lockstep(&["timeline", source]).ok();
        }
    }
}

#[test]
fn logs_give_a_long_line_as_it_was_printed() {
    let farm = Farm::up(1);
    let script =
        "import sys; print('€' * 30000, end='', flush=True); print('aside', file=sys.stderr); print('€' * 30000)";
    farm.run(&verdict_member("m", &["python3", "-c", script]), &[]).ok();
    for source in [farm.report("episode")["id"].as_str().unwrap(), "out/episode"] {
        assert!(farm.lockstep(&["logs", source, "m"]).ok() == format!("aside\n{}", "€".repeat(60_000)));
        assert_eq!(farm.lockstep(&["logs", source, "--json"]).json_lines().len(), 2);
    }
}
