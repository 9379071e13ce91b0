//! One sweep on a whole farm: several base runs, late forks, and one base run on several hosts.

use crate::support::nodes::{Nodes, kill, spawn};
use crate::support::{Running, Scratch, eventually};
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

/// An agent with one core, whose address makes it a machine of its own.
fn machine(nodes: &Nodes, index: u8) -> Running {
    let (name, listen) = (format!("h{index}"), format!("127.0.0.{}:0", index + 1));
    let running =
        spawn(nodes.command(&["agent", "--name", &name, "--data", &name, "--cores", "1", "--listen", &listen]));
    nodes.await_host(&name, "state", "up");
    running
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

fn hosts(reports: &[Value]) -> BTreeSet<&str> {
    reports.iter().map(|report| report["hosts"]["m"].as_str().unwrap()).collect()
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

#[test]
fn one_trunk_gives_branches_to_every_host() {
    let nodes = Nodes::new(1);
    let (_controller, _agents) =
        (nodes.controller(0, &["--data", "data"]), [0, 1, 2].map(|index| machine(&nodes, index)));
    for (batch, fork_at) in [("exact", "fork_at = '5s'"), ("late", "")] {
        nodes.submit(batch, &sweep(fork_at, 10_000_000, "count = 30\ntrunks = 1\ngap = ['5s', '20s']"), &[]);
        let reports = nodes.collect(batch, 0);
        assert_eq!((hosts(&reports).len(), boots(&nodes, 30).len()), (3, 1), "{batch}");
        assert!(reports.iter().all(|report| report["attempts"] == 1), "{batch}");
    }
}

#[test]
fn other_hosts_follow_a_kept_trunk_that_another_seed_booted() {
    let nodes = Nodes::new(1);
    let (_controller, _first) = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0));
    nodes.submit("first", &sweep("fork_at = '5s'", 10_000_000, "count = 1"), &[]);
    let (first, boot) = (nodes.collect("first", 0), boots(&nodes, 1));
    let _second = machine(&nodes, 1);
    nodes.submit("second", &sweep("fork_at = '5s'", 10_000_000, "count = 30"), &[]);
    let reports = nodes.collect("second", 0);
    assert_eq!((hosts(&reports).len(), boots(&nodes, 30)), (2, boot));
    assert!(reports.iter().all(|report| report["seed"] == reports[0]["seed"] && report["seed"] != first[0]["seed"]));
    let elsewhere = reports.iter().find(|report| report["hosts"]["m"] == "h1").unwrap();
    nodes.lockstep(&["replay", elsewhere["folder"].as_str().unwrap()]).exits(0);
}

#[test]
fn a_trunks_branches_go_on_elsewhere_when_its_host_and_then_the_leader_die() {
    let nodes = Nodes::new(1);
    let (mut controller, mut first) = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0));
    nodes.submit("e", &sweep("fork_at = '5s'", 10_000_000, "count = 40\ntrunks = 1"), &[]);
    nodes.await_verdicts("e", 1);
    let _second = machine(&nodes, 1);
    eventually("the other host has a branch", || nodes.host("h1").filter(|host| host["clusters"].as_u64() > Some(1)));
    kill(&mut first);
    nodes.await_verdicts("e", 2);
    kill(&mut controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let reports = nodes.collect("e", 0);
    assert_eq!((hosts(&reports).len(), boots(&nodes, 40).len()), (2, 1));
}

#[test]
fn another_host_follows_a_trunk_that_began_as_another_episode() {
    let nodes = Nodes::new(1);
    let (_controller, _first) = (nodes.controller(0, &["--data", "controller"]), machine(&nodes, 0));
    // Its draw comes after it has taken its own seed. With a `fork_at`, a stored base run would serve instead.
    let late = |episode: String| episode.replace("sum(range(2_000_000))", "time.sleep(7)");
    let earlier = format!("name = 'a'\n{MEMBERS}[[fault]]\nat = '5s'\nfreeze = 'victim'").replace("SPIN", "20000000");
    nodes.write("a.toml", late(earlier));
    nodes.submit("b", &late(sweep("", 20_000_000, "count = 16\ngap = ['10s', '10s']")), &["a.toml"]);
    nodes.await_verdicts("b", 2);
    let _second = machine(&nodes, 1);
    eventually("a branch runs beside its trunk there", || {
        (nodes.host("h1")?["clusters"].as_u64() >= Some(2)).then_some(())
    });
    nodes.collect("b", 0);
    assert_eq!(boots(&nodes, 16).len(), 1);
}

#[test]
fn metrics_count_a_trunks_warps_once_and_each_branchs_wait() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let branches = String::from_iter((0..10).map(|nth| format!("[[branch]]\nname = 'b{nth}'\n")));
    let member = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '1000']\n";
    nodes.write("e.toml", format!("fork_at = '990s'\n{member}{branches}")).lockstep(&["run", "e.toml"]).ok();
    for name in ["cluster", "idle", "skipped"] {
        let seconds = nodes.metric(0, &format!("lockstep_{name}_seconds_total"));
        assert!((1050.0..1130.0).contains(&seconds), "{name}: {seconds}");
    }
    assert!(nodes.metric(0, "lockstep_queue_wait_seconds_count") >= 10.0);
}
