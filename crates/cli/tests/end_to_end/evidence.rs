//! `on_failure`: commands that run in a fork of a failed cluster.

use crate::support::{Farm, Scratch};
use serde_json::Value;

/// The store's state is only in its memory. Its `on_failure` asks it for that, and then does all the harm that it can.
const STORE: &str = r#"
seed = 1
date = "2027-01-01T00:00:00Z"
computing = "free"

[[member]]
name = "store"
command = ["sh", "-c", "n=0; trap 'echo $n > /tmp/count; echo asked' USR1; echo $$ > /tmp/pid; echo whole > /tmp/result; while :; do sleep 1; n=$((n + 1)); done"]
results = ["/tmp/result"]
on_failure = ["sh", "-c", """
    kill -USR1 $(cat /tmp/pid); sleep 30; mkdir -p /dev/shm/evidence/dump; cp /tmp/count /dev/shm/evidence/dump
    echo spoilt > /tmp/result; kill -9 $(cat /tmp/pid); sleep 1; echo {name} has counted to $(cat /tmp/count)"""]

[[member]]
name = "check"
command = ["sh", "-c", "sleep 5.5; exit $CODE"]
env = { CODE = "1" }
verdict = true
"#;

fn notices(report: &Value) -> Vec<String> {
    let notice = |it: &Value| format!("{}: {}", it["member"].as_str().unwrap(), it["text"].as_str().unwrap());
    report["notices"].as_array().unwrap().iter().map(notice).collect()
}

#[test]
fn a_command_sees_the_failed_cluster_alive_and_changes_nothing_of_its_run() {
    let scratch = Scratch::new();
    let failed = scratch.run(STORE, &["--junit", "junit.xml"]).exits(1);
    for said in [failed.stdout, scratch.read("junit.xml")] {
        assert!(said.contains("`on_failure` of store printed") && said.contains("| store has counted to 5"), "{said}");
    }
    assert_eq!(scratch.read("out/episode/evidence/store/dump/count"), "5\n");
    assert_eq!(scratch.read("out/episode/results/store/tmp/result"), "whole\n");
    assert_eq!(scratch.stdout("episode", "store"), "");
    let report = scratch.report("episode");
    assert_eq!(notices(&report), [""; 0]);

    scratch.lockstep(&["replay", "out/episode"]).exits(1);
    assert_eq!(scratch.read("replays/episode/evidence/store.stdout"), "store has counted to 5\n");

    let (before, rest) = STORE.split_once("on_failure").unwrap();
    scratch.run(&[before, &rest[rest.find("[[member]]").unwrap()..]].concat(), &[]).exits(1);
    assert!(report["digest"].is_string() && !scratch.path("out/episode/evidence").exists());
    for key in ["digest", "cluster_seconds", "failures", "exit_codes"] {
        assert_eq!(scratch.report("episode")[key], report[key], "{key}");
    }

    scratch.run(&STORE.replace(r#"CODE = "1""#, r#"CODE = "0""#), &[]).exits(0);
    assert!(!scratch.path("out/episode/evidence").exists());
}

#[test]
fn a_command_that_fails_hangs_or_floods_is_only_a_notice_and_members_that_are_down_run_theirs() {
    let member = |name: &str, on_failure: &str| {
        format!(
            "[[member]]\nname = '{name}'\ncommand = ['sh', '-c', 'echo booted >> /boots; sync; sleep 1d']\n\
             on_failure = ['sh', '-c', '{on_failure}']\n"
        )
    };
    let members = [
        member("fails", "echo sorry >&2; exit 7"),
        member("hangs", "echo begun; mkdir /dev/shm/evidence; echo so far > /dev/shm/evidence/part; sleep 1d"),
        member("floods", "yes"),
        member("hoards", "mkdir /dev/shm/evidence; cd /dev/shm/evidence; echo kept > a; truncate -s 300M b"),
        member("killed", "sleep 5; cat /boots"),
        member("frozen", "cat /boots"),
        member("spared", "sleep 20; echo no planned fault came"),
    ];
    let faults = [("1s", "kill = 'killed'"), ("1s", "freeze = 'frozen'"), ("15s", "kill = 'spared'")];
    let faults = faults.map(|(at, action)| format!("[[fault]]\nat = '{at}'\n{action}\n"));
    let check = "[[member]]\nname = 'check'\ncommand = ['sh', '-c', 'sleep 10; exit 1']\nverdict = true\n";
    let scratch = Scratch::new();
    scratch.run(&[members.concat(), check.into(), faults.concat()].concat(), &[]).exits(1);
    let report = scratch.report("episode");
    assert_eq!((&report["outcome"], &report["reason"]), (&"fail".into(), &"check exited with 1".into()));
    assert_eq!(
        notices(&report),
        [
            "fails: its `on_failure` exited with 7",
            "hangs: its `on_failure` was stopped after 1m of cluster time",
            "floods: its `on_failure` was stopped after it had printed 4MiB",
            "hoards: /dev/shm/evidence was not collected in full: the files may take 256 MiB",
        ]
    );
    let left =
        ["fails.stderr", "hangs.stdout", "hangs/part", "hoards/a", "killed.stdout", "frozen.stdout", "spared.stdout"];
    assert_eq!(
        left.map(|name| scratch.read(&format!("out/episode/evidence/{name}"))),
        ["sorry\n", "begun\n", "so far\n", "kept\n", "booted\n", "booted\n", "no planned fault came\n"]
    );
    assert_eq!(scratch.read("out/episode/evidence/floods.stdout").len(), 4 << 20);
    assert!(!scratch.path("out/episode/evidence/hoards/b").exists());
}

#[test]
fn each_branch_on_a_farm_has_its_own_evidence_and_a_spread_cluster_gets_it_from_a_replay() {
    let episode = r#"
        limit = "20s"
        fork_at = "1s"
        branch = [{ name = "fails" }, { name = "hangs" }, { name = "passes" }]

        [[member]]
        name = "server"
        command = ["sleep", "1d"]
        on_failure = ["cat", "/run/lockstep/branch"]

        [[member]]
        name = "check"
        command = ["sh", "-c", "sleep 2; case $(cat /run/lockstep/branch) in fails) exit 1;; hangs) sleep 1d;; esac"]
        verdict = true
    "#;
    let farm = Farm::up(2);
    farm.run(episode, &[]).exits(1);
    for branch in ["fails", "hangs"] {
        assert_eq!(farm.read(&format!("out/episode.{branch}/evidence/server.stdout")), format!("{branch}\n"));
        assert_eq!(farm.report(&format!("episode.{branch}"))["clues"][0]["lines"][0], branch);
    }
    assert!(!farm.path("out/episode.passes/evidence").exists());

    let spread = farm.run(episode, &["--spread", "2", "--branch", "fails"]).exits(1);
    assert!(
        spread.stdout.contains("spread over hosts, and `lockstep replay --spread 1` collects it"),
        "{}",
        spread.stdout
    );
    assert!(!farm.path("out/episode.fails/evidence").exists());
    farm.lockstep(&["replay", "out/episode.fails", "--spread", "1"]).exits(1);
    assert_eq!(farm.read("replays/episode.fails/evidence/server.stdout"), "fails\n");
}

#[test]
fn a_search_collects_the_evidence_of_its_findings_and_of_no_branch() {
    let episode = r#"
        [[member]]
        name = "server"
        command = ["sh", "-c", "echo boot >> /boots; sync; test $(wc -l < /boots) = 1 && sleep 1d"]
        on_failure = ["cat", "/boots"]

        [[member]]
        name = "check"
        command = ["sleep", "200"]
        verdict = true

        [[sweep]]
        count = 1
        members = ["server"]
        actions = ["kill"]
    "#;
    let farm = Farm::up(1);
    let found = farm.write("episode.toml", episode).find_failure("episode.toml", &[]);
    assert!(found.stdout.contains("`on_failure` of server printed\n      | boot\n      | boot\n"), "{}", found.stdout);
    assert_eq!(farm.read("out/episode.failure-1/evidence/server.stdout"), "boot\nboot\n");
    let id = farm.report("episode.failure-1")["id"].as_str().unwrap().to_owned();
    assert_eq!(farm.status(&id)["report"]["clues"], Value::Null);
    farm.lockstep(&["replay", "out/episode.failure-1"]).exits(1);
}

#[test]
fn a_report_leaves_out_the_gaps_that_a_program_expects_and_no_others() {
    let episode = r#"
        [[member]]
        name = "node"
        env = { LOCKSTEP_EXPECTED_GAPS = "/proc/scsi|/sys/kernel/*.txt" }
        command = ["sh", "-c", """
            cat /proc/scsi /sys/kernel/a.txt /sys/kernel/new; env -i /usr/bin/head /proc/scsi
            unshare --mount env -i /usr/bin/tail /proc/scsi; exit 1"""]
        verdict = true
    "#;
    let scratch = Scratch::new();
    scratch.run(episode, &[]).exits(1);
    let report = scratch.report("episode");
    let looks = report["missing_files"]["node"].as_array().unwrap().iter();
    let looks = Vec::from_iter(looks.map(|it| [&it["process"], &it["path"]].map(|text| text.as_str().unwrap())));
    assert_eq!(looks, [["cat", "/sys/kernel/new"], ["tail", "/proc/scsi"]]);
}
