//! One sweep on a whole farm: several trunks, late forks, and one trunk on several hosts.

use crate::support::Scratch;
use serde_json::Value;
use std::collections::BTreeSet;

/// Its first line differs from boot to boot: the date shows how long it computed. Each branch computes a little too.
const MEMBERS: &str = r#"
limit = '10m'
[[member]]
name = 'victim'
command = ['sleep', '1h']
[[member]]
name = 'm'
verdict = true
command = ['python3', '-uc', '''
import os, time
sum(range(2_000_000))
print(time.monotonic_ns(), os.urandom(8).hex())
time.sleep(100)
sum(range(SPIN))
print(open("/run/lockstep/branch").read().strip())
''']
"#;

fn sweep(first: &str, spin: u32, table: &str) -> String {
    let members = MEMBERS.replace("SPIN", &spin.to_string());
    format!("name = 'e'\n{first}\n{members}[[sweep]]\nactions = ['freeze']\nlasting = ['1s', '2s']\n{table}")
}

/// Checks that each branch knew its own name, and gives the boots that they grew from.
fn boots(scratch: &Scratch, count: usize) -> BTreeSet<String> {
    let boot = |branch: String| {
        let output = scratch.stdout(&format!("e.{branch}"), "m");
        let (boot, name) = output.trim_end().split_once('\n').unwrap();
        assert_eq!(name, branch);
        boot.to_owned()
    };
    (0..count).map(|index| boot(format!("sweep-{index}"))).collect()
}

#[test]
fn with_no_fork_at_each_branch_is_forked_at_its_first_fault_from_one_of_its_trunks() {
    let scratch = Scratch::new();
    scratch.run(&sweep("", 0, "count = 12\ntrunks = 3\ngap = ['5s', '90s']"), &[]).exits(0);
    assert_eq!(boots(&scratch, 12).len(), 3);
    for index in 0..12 {
        let record: Value = serde_json::from_str(&scratch.read(&format!("out/e.sweep-{index}/record.json"))).unwrap();
        let first = |kind| {
            &record["record"]["events"].as_array().unwrap().iter().find(|it| it["kind"] == kind).unwrap()["at_ns"]
        };
        assert_eq!(first("fork"), first("fault"));
    }
}

#[test]
fn branches_whose_first_fault_comes_after_the_end_are_incomplete_and_the_others_pass() {
    let scratch = Scratch::new();
    let branch = |name, at| format!("[[branch]]\nname = '{name}'\nfault = [{{ at = '{at}', freeze = 'victim' }}]\n");
    let branches = [branch("late", "200s"), branch("early", "50s"), branch("later", "300s")].concat();
    scratch.run(&format!("{}{branches}", MEMBERS.replace("SPIN", "0")), &[]).exits(1);
    let outcomes = ["early", "late", "later"].map(|name| scratch.report(&format!("episode.{name}"))["outcome"].clone());
    assert_eq!(outcomes, ["pass", "incomplete", "incomplete"]);
}
