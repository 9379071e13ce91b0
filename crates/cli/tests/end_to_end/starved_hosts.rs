//! A host that gets little CPU holds up no batch, and no run is drawn twice for it.

use crate::support::{eventually, nodes::*};
use serde_json::Value;

/// It draws a number, and then computes until it is told to end with that.
const DRAWS: &str = "limit = '3000d'\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', \
                     'n=$(date +%N); echo drew $n; until [ -e /go ]; do seq 1000 | wc > /dev/null; done; echo kept $n; exit 1']\n";

#[test]
fn a_run_leaves_a_starved_host_for_an_idle_core_and_stays_the_same_run() {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--data", "data"]);
    let _farm = (nodes.machine("a", 1), nodes.machine("b", 1), controller);
    nodes.write("a.starves", "");
    nodes.submit("long", DRAWS, &[]);
    let host_of = |it: &Value| it["members"]["m"]["host"].clone();
    let on = |host: &str| nodes.lockstep(&["status", "--json"]).json_lines().into_iter().find(|it| host_of(it) == host);
    let id = eventually("it has moved", || on("b"))["id"].as_str().unwrap().to_owned();
    let moves = || Some(nodes.metric(0, "lockstep_moves_total")).filter(|moves| *moves > 0.0);
    eventually("the move is counted", moves);
    nodes.lockstep(&["exec", &id, "m", "--", "touch", "/go"]);
    let report = nodes.collect("long", 1).remove(0);
    assert!(report["attempts"] == 1 && report["outcome"] == "fail" && report["cluster"] == id, "{report}");
    let printed = nodes.read(&format!("{}/m.stdout", report["folder"].as_str().unwrap()));
    let [drew, kept] = Vec::from_iter(printed.lines())[..] else { panic!("{printed}") };
    assert_eq!(drew.replace("drew", "kept"), kept);
}

#[test]
fn a_boot_that_cannot_move_starts_again_on_an_idle_core() {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--data", "data"]);
    let _farm = (nodes.machine("a", 1), nodes.machine("b", 1), controller);
    nodes.write("a.starves", "");
    nodes.submit("long", &format!("fork_at = '2000d'\n{DRAWS}[[branch]]\nname = 'only'\n"), &[]);
    nodes.await_host("a", "clusters", 1);
    nodes.await_host("b", "clusters", 1);
    nodes.await_host("a", "clusters", 0);
    assert_eq!(nodes.metric(0, "lockstep_retries_total"), 0.0);
}

#[test]
fn a_run_leaves_a_full_disk_and_stays_the_same_run() {
    let nodes = Nodes::new(1);
    let (_controller, small) = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    nodes.submit("long", DRAWS, &[]);
    let on = |host: &str| {
        let is_there = |it: &Value| it["members"]["m"]["host"] == host && it["state"] == "running";
        Some(nodes.lockstep(&["status", "--json"]).json_lines().into_iter().find(is_there)?["id"].as_str()?.to_owned())
    };
    let id = eventually("it runs", || on("small"));
    eventually("it has drawn", || nodes.lockstep(&["logs", &id]).stdout.contains("drew").then_some(()));
    let _large = nodes.agent("large", 1);
    let filler = format!("/proc/{}/cwd/small/filler", small.0.id());
    let moved = eventually("it has moved", || {
        nodes.shell(&format!("cat /dev/zero >> {filler} 2> /dev/null || true"));
        on("large")
    });
    assert_eq!(moved, id);
}

#[test]
fn a_starved_host_is_named_and_gets_only_the_work_that_no_other_can_take() {
    let nodes = Nodes::new(1);
    let controller = nodes.controller(0, &["--data", "data"]);
    let _farm = (nodes.machine("a", 2), nodes.machine("b", 1), controller);
    // A client's cluster stays where it is, so the host stays starved.
    nodes.write("a.starves", "");
    let id = nodes.start(DRAWS);
    let doubt = eventually("it is named", || nodes.host("a").unwrap()["doubt"].as_str().map(str::to_owned));
    assert!(doubt.contains("of the CPU that they ask for, where others give 100%"), "{doubt}");
    nodes.submit("short", &napper("short", 0.0, 0), &["--repeat", "3"]);
    assert!(nodes.collect("short", 0).iter().all(|report| report["hosts"]["m"] == "b"));
    nodes.submit("wide", &format!("spread = 2\n{}count = 2\n", napper("wide", 0.0, 0)), &[]);
    nodes.collect("wide", 0);
    assert_eq!(nodes.status(&id)["members"]["m"]["host"], "a");
}
