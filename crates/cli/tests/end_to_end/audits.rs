//! Replays on other hosts find a host that computes wrongly, and blame no other.

use crate::support::{Running, eventually, nodes::*};
use serde_json::Value;

const SAME: &str = "lockstep_audits_total{result=\"same\"}";
const DIFFERED: &str = "lockstep_audits_total{result=\"differed\"}";

fn farm(nodes: &Nodes) -> [Running; 4] {
    let controller = nodes.controller(0, &["--data", "data", "--audit", "1000"]);
    let [a, b, c] = ["a", "b", "c"].map(|name| nodes.machine(name, 2));
    [a, b, c, controller]
}

fn episode(script: &str) -> String {
    format!("[[member]]\nname = 'm'\nverdict = true\nenv.MISCOMPUTES = '0'\ncommand = ['sh', '-c', '{script}']\n")
}

/// Runs batches until something is so, and gives their names.
fn run_until(nodes: &Nodes, prefix: &str, episode: &str, is_so: impl Fn() -> bool) -> Vec<String> {
    let mut batches = Vec::new();
    eventually("the replays have come so far", || {
        let batch = format!("{prefix}{}", batches.len());
        nodes.submit(&batch, episode, &["--repeat", "6"]);
        nodes.lockstep(&["collect", &batch, "--out", "out"]);
        batches.push(batch);
        is_so().then_some(())
    });
    batches
}

fn reports(nodes: &Nodes, batches: &[String]) -> Vec<Value> {
    let of_batch = |batch: &String| nodes.lockstep(&["collect", batch, "--out", "out", "--json"]).stdout;
    String::from_iter(batches.iter().map(of_batch)).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_host_that_miscomputes_is_closed_whether_its_runs_fail_or_pass() {
    for (script, wrong, right) in [("exit $MISCOMPUTES", "fail", "pass"), ("test $MISCOMPUTES = 1", "pass", "fail")] {
        let nodes = Nodes::new(1);
        let _farm = farm(&nodes);
        let episode = episode(&format!("sleep 1; {script}"));
        nodes.write("a.miscomputes", "");
        let meanwhile = run_until(&nodes, "sick", &episode, || nodes.host("a").unwrap()["state"] == "closed");
        let why = nodes.host("a").unwrap()["closed_because"].as_str().unwrap().to_owned();
        assert!(why.starts_with("computes other results than 2 other hosts"), "{why}");
        let (own, others): (Vec<_>, Vec<_>) =
            reports(&nodes, &meanwhile).into_iter().partition(|it| it["hosts"]["m"] == "a");
        let notice = format!("host a was closed after this verdict, since it {why}");
        assert!(own.iter().all(|it| it["outcome"] == wrong && it["host_notices"][0] == notice), "{own:?}");
        assert!(!own.is_empty() && others.iter().all(|it| it["outcome"] == right), "{others:?}");
        assert!(
            reports(&nodes, &run_until(&nodes, "later", &episode, || true)).iter().all(|it| it["outcome"] == right)
        );
        assert_eq!(nodes.metric(0, "lockstep_hosts_closed_total"), 1.0);

        nodes.shell("rm a.miscomputes");
        nodes.lockstep(&["drain", "a", "--undo"]).ok();
        nodes.await_host("a", "state", "up");
        let before = nodes.metric(0, SAME);
        let sound = run_until(&nodes, "sound", &episode, || nodes.metric(0, SAME) >= before + 3.0);
        assert!(reports(&nodes, &sound).iter().all(|it| it["outcome"] == right));
        assert!(nodes.metric(0, DIFFERED) > 0.0 && nodes.host("a").unwrap()["state"] == "up");
        ["a", "b", "c"].iter().for_each(|name| nodes.await_host(name, "clusters", 0));
    }
}

#[test]
fn a_run_that_no_host_repeats_closes_none_and_gets_a_notice() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    nodes.write("a.miscomputes", "once");
    nodes.submit("once", &format!("warp = 'off'\n{}", episode("echo $MISCOMPUTES; sleep 0.1")), &[]);
    nodes.collect("once", 0);
    let notice =
        eventually("it has a notice", || nodes.collect("once", 0)[0]["host_notices"][0].as_str().map(str::to_owned));
    assert!(notice.contains("computed something else than 2 other hosts that replayed this run"), "{notice}");
    assert_eq!(nodes.metric(0, "lockstep_hosts{state=\"up\"}"), 3.0);
}

#[test]
fn a_host_that_miscomputes_stays_closed_through_a_drain_and_a_restore() {
    let nodes = Nodes::new(1);
    let _farm = farm(&nodes);
    nodes.lockstep(&["backup", "--data", "data", "backup"]).exits(0);
    nodes.write("a.miscomputes", "");
    let state = || nodes.host("a").unwrap()["state"].clone();
    run_until(&nodes, "sick", &episode("sleep 1; test $MISCOMPUTES = 1"), || state() == "closed");
    ["--wait", "--undo"].iter().for_each(|flag| drop(nodes.lockstep(&["drain", "a", flag]).ok()));
    assert_ne!(state(), "up");

    nodes.lockstep(&["restore", "--data", "data", "backup"]).exits(0);
    eventually("the backup's state is served", || {
        nodes.lockstep(&["batches", "--json"]).stdout.is_empty().then_some(())
    });
    let is_heard = |state: &Value| *state == "up" || *state == "closed";
    assert_eq!(eventually("it has joined", || Some(nodes.host("a")?["state"].clone()).filter(is_heard)), "closed");
}
