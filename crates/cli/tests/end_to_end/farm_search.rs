//! A search on a farm: it shares it, outlives its nodes, and leaves only its findings.

use crate::support::eventually;
use crate::support::nodes::{Nodes, kill, napper};
use serde_json::Value;

/// The victim fails when it boots again. The watcher's lines give the search states to keep.
pub const EPISODE: &str = r#"
[[member]]
name = 'victim'
command = ['sh', '-c', 'mkdir /booted || { echo booted twice; exit 1; }; sync; sleep 1h']
[[member]]
name = 'watcher'
verdict = true
command = ['sh', '-c', 'for word in one two three; do sleep 20; echo $word; done']
[[sweep]]
actions = ['restart', 'freeze']
gap = ['1s', '10s']
lasting = ['1s', '2s']
"#;

fn count(nodes: &Nodes, folder: &str) -> usize {
    nodes.path("data/objects/v1").join(folder).read_dir().into_iter().flatten().count()
}

fn ask(nodes: &Nodes, method: &str, path: &str) -> Value {
    let answer = nodes.ask(0, method, path).unwrap();
    serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
}

fn status(nodes: &Nodes) -> Value {
    ask(nodes, "GET", "/v1/batches/hunt/search")
}

fn await_more_branches(nodes: &Nodes) -> Value {
    let before = status(nodes)["branches"].as_u64();
    eventually("more branches have ended", || Some(status(nodes)).filter(|status| status["branches"].as_u64() > before))
}

fn start_search(nodes: &Nodes) {
    nodes.write("e.toml", EPISODE).lockstep(&["search", "e.toml", "--for", "1h", "--detach", "--batch", "hunt"]).ok();
    eventually("it has shrunk a failure", || (status(nodes)["findings"][0]["shrunk"] == true).then_some(()));
}

#[test]
fn a_search_shares_the_farm_and_goes_on_when_a_host_and_the_leader_die() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    let mut agents = ["a", "b"].map(|name| nodes.agent(name, 2));
    start_search(&nodes);
    nodes.run(&napper("small", 0.0, 0), &["--repeat", "3"]).ok();
    kill(&mut agents[0]);
    let before = await_more_branches(&nodes);
    kill(&mut controller);

    let _controller = nodes.controller(0, &["--data", "data"]);
    assert!(status(&nodes)["branches"].as_u64() >= before["branches"].as_u64());
    let after = await_more_branches(&nodes);
    assert_eq!(after["findings"][0]["found_after_branches"], before["findings"][0]["found_after_branches"]);
    nodes.lockstep(&["cancel", "hunt"]).ok();
    let collected = nodes.lockstep(&["collect", "hunt", "--json"]).exits(1);
    let found: Value = serde_json::from_str(&collected.stdout).unwrap();
    assert!(nodes.read(&format!("{}/victim.stdout", found["folders"][0].as_str().unwrap())).contains("booted twice"));
    let replayed: Value = nodes.lockstep(&["replay", "out/e.failure-1", "--json"]).exits(1).stdout.parse().unwrap();
    assert!(replayed["digest"].is_string() && replayed["digest"] == nodes.report("e.failure-1")["digest"]);
}

#[test]
fn a_search_that_has_ended_has_stored_only_its_findings() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    start_search(&nodes);
    eventually("it keeps a state", || (status(&nodes)["states"].as_u64() > Some(0)).then_some(()));
    await_more_branches(&nodes);
    nodes.lockstep(&["cancel", "hunt"]).ok();
    eventually("it has ended", || (nodes.batch("hunt")["state"] == "cancelled").then_some(()));
    let findings = status(&nodes)["findings"].as_array().unwrap().len();
    // The one file is the submission.
    eventually("the rest has gone", || {
        ((count(&nodes, "results"), count(&nodes, "files")) == (findings, 1)).then_some(())
    });
    nodes.lockstep(&["cancel", "hunt", "--delete"]).ok();
    eventually("all has gone", || (count(&nodes, "results") + count(&nodes, "batches") == 0).then_some(()));
}

#[test]
fn a_search_that_ends_deletes_no_recording_that_a_caller_has_stored() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    start_search(&nodes);
    let finding = status(&nodes)["findings"][0]["cluster"].take();
    let replay = ask(&nodes, "POST", &format!("/v1/clusters/{}/recording", finding.as_str().unwrap()));
    nodes.lockstep(&["cancel", "hunt"]).ok();
    // The other is the submission.
    eventually("only two files are left", || (count(&nodes, "files") <= 2).then_some(()));
    nodes.lockstep(&["cancel", "hunt", "--delete"]).ok();
    eventually("the search has gone", || (count(&nodes, "batches") == 0).then_some(()));
    let digest = replay["follow"]["recording"]["stored"].as_str().unwrap();
    assert_eq!(ask(&nodes, "GET", &format!("/v1/files/{digest}/present")), true);
}

#[test]
fn a_search_runs_again_what_a_lost_host_or_leader_had_begun() {
    let nodes = Nodes::new(1);
    let (mut controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    // The failure comes after a recovery that outlasts the looking. A slow flush takes real time, and needs no core.
    let episode = EPISODE.replace("echo booted twice", "echo > /log; sync /log; echo booted twice");
    let slow = "[[fault]]\nat = '500ms'\ndisk = { member = 'victim', flush = '5s' }\n";
    nodes.write("e.toml", episode.replace("'restart', 'freeze'", "'restart'") + "faults = 1\n" + slow);
    nodes.lockstep(&["search", "e.toml", "--branches", "2", "--first", "--detach", "--batch", "hunt"]).ok();
    let await_seconds = |least: f64| {
        let is_over = || nodes.batch("hunt")["state"] == "finished";
        eventually("time has passed", || (status(&nodes)["seconds"].as_f64() > Some(least) || is_over()).then_some(()));
    };
    await_seconds(3.0);
    kill(&mut agent);
    let _agent = nodes.agent("a", 2);
    await_seconds(status(&nodes)["seconds"].as_f64().unwrap() + 1.0);
    kill(&mut controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    assert!(nodes.lockstep(&["collect", "hunt"]).exits(1).stdout.contains("booted twice"));
}

#[test]
fn collect_writes_the_findings_that_are_intact_and_names_one_that_is_lost() {
    let nodes = Nodes::new(1);
    let _running = [nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2)];
    let victim =
        |name| format!("[[member]]\nname = '{name}'\ncommand = ['sh', '-c', 'mkdir /b || exit 1; sync; sleep 1h']\n");
    nodes.write("e.toml", victim("other") + EPISODE);
    nodes.lockstep(&["search", "e.toml", "--for", "1h", "--detach", "--batch", "hunt"]).ok();
    eventually("it has two findings", || status(&nodes)["findings"].get(1).cloned());
    nodes.lockstep(&["cancel", "hunt"]).ok();
    nodes.lockstep(&["collect", "hunt", "--out", "whole"]).exits(1);

    nodes.shell(&format!(
        "rm -r data/objects/v1/results/{}",
        status(&nodes)["findings"][0]["cluster"].as_str().unwrap()
    ));
    let collected = nodes.lockstep(&["collect", "hunt", "--out", "out"]).exits(1);
    assert!(collected.stderr.contains("e.failure-1: its results are lost"), "{}", collected.stderr);
    let saved: Value = serde_json::from_str(&nodes.read("out/search.json")).unwrap();
    assert!(saved["folders"][0].is_null() && nodes.path("out/e.failure-2/report.json").exists(), "{saved}");
}
