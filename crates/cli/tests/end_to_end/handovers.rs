//! Nodes that are stopped in any order: a leader hands over, and the next agent hands in what the last one left.

use crate::support::{Farm, Scratch, eventually, nodes::*};
use rustix::process::Signal;
use serde_json::Value;

const WRITER: &str = "limit = '3000d'\n[[member]]\nname = 'm'\nresults = ['/left']\n\
                      command = ['sh', '-c', 'echo kept > /left; echo said; while sleep 1h; do :; done']\n";

#[test]
fn a_leader_that_is_told_to_stop_resigns_and_its_clusters_go_on() {
    let nodes = Nodes::new(2);
    let mut controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let _agent = nodes.agent("a", 1);
    let (id, leader) = (nodes.start(WRITER), nodes.leader(&[0, 1]));
    // The other cannot claim the log, so that ends with the leader's last entry.
    controllers[1 - leader].signal(Signal::STOP);
    controllers[leader].signal(Signal::TERM);
    assert!(controllers[leader].0.wait().unwrap().success());
    assert_eq!(nodes.shell("grep -rlaF '\"resigns\":true' objects/state | wc -l").trim(), "1");
    controllers[1 - leader].signal(Signal::CONT);
    nodes.leader(&[1 - leader]);
    assert_eq!(nodes.status(&id)["state"], "running");
}

#[test]
fn an_agent_that_stops_with_no_leader_leaves_output_and_results_to_the_next() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_NOTICE", "1h");
    let controller = nodes.controller(0, &["--data", "data"]);
    let mut agent = nodes.agent("a", 2);
    let ids = [(); 2].map(|()| nodes.write("e.toml", WRITER).lockstep(&["start", "e.toml", "--until", "1m"]).ok());
    nodes.lockstep(&["resume", &ids[0]]).ok();
    nodes.submit("queued", &napper("long", 9999.0, 0), &[]);
    nodes.await_host("a", "clusters", 3);
    drop(controller);
    agent.signal(Signal::TERM);
    assert!(agent.0.wait().unwrap().success());

    let _controller = nodes.controller(0, &["--data", "data"]);
    nodes.set_env("LOCKSTEP_NOTICE", "0s");
    let _agent = nodes.agent("a", 2);
    for id in ids {
        nodes.lockstep(&["wait", &id]);
        let report = nodes.lockstep(&["collect", &id, "--out", &id, "--json"]).exits(3);
        let report: Value = serde_json::from_str(&report.stdout).unwrap();
        assert_eq!(report["reason"], "host a was lost: its agent started again");
        assert_eq!(nodes.read(&format!("{}/results/m/left", report["folder"].as_str().unwrap())), "kept\n");
        assert_eq!(nodes.lockstep(&["logs", &id]).ok().matches("said").count(), 1);
    }
    let folders = || std::fs::read_dir(nodes.parts_folder("a")).unwrap().count();
    eventually("only the batch's next attempt has a folder", || (folders() == 1).then_some(()));
}

#[test]
fn a_spread_cluster_that_is_stopped_with_no_leader_keeps_the_results_of_each_living_shard() {
    for (stopped, is_other_killed) in [(0, false), (1, false), (1, true)] {
        let mut nodes = Nodes::new(1);
        nodes.set_env("LOCKSTEP_NOTICE", "1h");
        let controller = nodes.controller(0, &["--data", "data"]);
        let mut agents = ["a", "b"].map(|name| (name, nodes.agent(name, 1)));
        nodes.write("e.toml", format!("spread = 2\n{WRITER}count = 2\n"));
        let id = nodes.lockstep(&["start", "e.toml", "--until", "1m"]).ok();
        let host = nodes.status(&id)["members"][format!("m{stopped}")]["host"].clone();
        agents.sort_by_key(|(name, _)| host != *name);
        let [(name, agent), (others_name, other)] = &mut agents;
        drop(controller);
        if is_other_killed {
            other.0.kill().and_then(|()| other.0.wait()).unwrap();
        }
        agent.signal(Signal::TERM);
        assert!(agent.0.wait().unwrap().success());

        let _controller = nodes.controller(0, &["--data", "data"]);
        nodes.set_env("LOCKSTEP_NOTICE", "0s");
        let _agents = (nodes.agent(name, 1), is_other_killed.then(|| nodes.agent(others_name, 1)));
        nodes.lockstep(&["wait", &id]);
        let report = nodes.lockstep(&["collect", &id, "--out", "out", "--json"]).exits(3);
        let report: Value = serde_json::from_str(&report.stdout).unwrap();
        let has_results = nodes.path(report["folder"].as_str().unwrap()).join("results/m1/left").exists();
        let says_so = report["notices"].to_string().contains("`results` were not collected");
        assert_eq!((has_results, says_so), (true, false), "{report}");
        let logs = nodes.lockstep(&["logs", &id]).exits(if is_other_killed { 3 } else { 0 });
        assert_eq!(logs.stdout.matches("said").count(), if is_other_killed { 1 } else { 2 });
    }
}

#[test]
fn a_snapshot_goes_from_agent_to_agent_or_else_through_the_leader() {
    const BYTES: f64 = 20e6;
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _a = nodes.machine("a", 1);
    let large = WRITER.replace("echo kept", &format!("head -c {BYTES} /dev/urandom"));
    let id = nodes.write("e.toml", large).lockstep(&["start", "e.toml", "--until", "1m"]).ok();
    let sum = || nodes.lockstep(&["exec", &id, "m", "--", "md5sum", "/left"]).ok();
    let (_b, before) = (nodes.machine("b", 1), sum());
    let carried_in_drain_of = |host| {
        let carried = nodes.metric(0, "lockstep_carried_bytes_total");
        nodes.lockstep(&["drain", host, "--wait"]).ok();
        nodes.lockstep(&["drain", host, "--undo"]).ok();
        nodes.metric(0, "lockstep_carried_bytes_total") - carried
    };
    assert!(carried_in_drain_of("a") < BYTES / 20.0);
    nodes.write("b.refuses", "");
    assert!(carried_in_drain_of("b") > BYTES);
    assert!(nodes.status(&id)["members"]["m"]["host"] == "a" && sum() == before);
}

#[test]
fn results_that_a_notice_is_too_short_for_do_not_take_the_output_with_them() {
    let mut nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    nodes.write("output", "");
    nodes.set_env("LOCKSTEP_MOVE_STEPS", ".");
    nodes.set_env("LOCKSTEP_NOTICE", "20s");
    let mut agent = nodes.agent("a", 1);
    let large = WRITER.replace("echo kept", "head -c 5000000 /dev/urandom");
    let id = nodes.write("e.toml", large).lockstep(&["start", "e.toml", "--until", "1m"]).ok();
    agent.signal(Signal::TERM);
    assert!(agent.0.wait().unwrap().success());
    let report = nodes.lockstep(&["collect", &id, "--out", "out", "--json"]).exits(3);
    let report: Value = serde_json::from_str(&report.stdout).unwrap();
    assert!(nodes.lockstep(&["logs", &id]).ok().contains("said"));
    assert!(!nodes.path(report["folder"].as_str().unwrap()).join("results").exists());
    assert!(report["notices"].to_string().contains("its `results` are left out"), "{report}");
}

#[test]
fn a_short_notice_with_no_leader_costs_no_verdict_and_no_files_of_a_cluster_that_has_moved() {
    let mut nodes = Nodes::new(1);
    let (controller, _first) = (nodes.controller(0, &["--data", "data"]), nodes.machine("a", 1));
    let moved = nodes.write("e.toml", WRITER).lockstep(&["start", "e.toml", "--until", "1m"]).ok();
    nodes.set_env("LOCKSTEP_NOTICE", "8s");
    nodes.set_env("LOCKSTEP_MOVE_STEPS", ".");
    let mut agent = nodes.machine("b", 2);
    nodes.lockstep(&["drain", "a", "--wait"]).ok();
    let stayed = nodes.write("output", "").lockstep(&["start", "e.toml", "--until", "1m"]).ok();
    let passed = nodes.start(&napper("passes", 0.1, 0));
    eventually("it has ended", || (nodes.read("output") == "reached").then_some(()));
    drop(controller);
    agent.signal(Signal::TERM);
    assert!(agent.0.wait().unwrap().success());

    nodes.shell("rm output");
    nodes.set_env("LOCKSTEP_NOTICE", "0s");
    let _farm = (nodes.controller(0, &["--data", "data"]), nodes.machine("b", 2));
    assert_eq!(nodes.lockstep(&["collect", &passed, "--out", "passed", "--json"]).json()["outcome"], "pass");
    for id in [moved, stayed] {
        let report = nodes.lockstep(&["collect", &id, "--out", &id, "--json"]).exits(3);
        let report: Value = serde_json::from_str(&report.stdout).unwrap();
        assert_eq!(nodes.read(&format!("{}/results/m/left", report["folder"].as_str().unwrap())), "kept\n");
    }
}

#[track_caller]
fn assert_has_its_files(scratch: &Scratch, id: &str) {
    let report = scratch.lockstep(&["collect", id, "--out", id, "--json"]).exits(3);
    let report: Value = serde_json::from_str(&report.stdout).unwrap();
    assert_eq!(scratch.read(&format!("{}/results/m/left", report["folder"].as_str().unwrap())), "kept\n");
    assert_eq!(scratch.lockstep(&["logs", id, "m"]).ok(), "said");
}

#[test]
fn a_drains_deadline_in_the_middle_of_a_move_costs_no_results() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_MOVE_STEPS", ".");
    let _farm = (nodes.controller(0, &["--data", "data"]), nodes.machine("a", 1));
    let id = nodes.write("e.toml", WRITER).lockstep(&["start", "e.toml", "--until", "1m"]).ok();
    let _b = nodes.machine("b", 1);
    nodes.write("restored", "").lockstep(&["drain", "a"]).ok();
    eventually("it has arrived", || (nodes.read("restored") == "reached").then_some(()));
    nodes.lockstep(&["drain", "a", "--deadline", "0s", "--wait"]).exits(3);
    assert_has_its_files(&nodes, &id);
}

#[test]
fn what_a_leader_has_not_taken_by_the_end_of_a_notice_is_left_to_the_next_agent() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_MOVE_STEPS", ".");
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("output", "");
    let id = nodes.start(&napper("passes", 0.1, 0));
    eventually("it has ended", || (nodes.read("output") == "reached").then_some(()));
    agent.signal(Signal::TERM);
    assert!(agent.0.wait().unwrap().success());
    nodes.shell("rm output");
    let _agent = nodes.agent("a", 1);
    assert_eq!(nodes.lockstep(&["collect", &id, "--out", "out", "--json"]).json()["outcome"], "pass");
    assert_eq!(nodes.lockstep(&["logs", &id, "m"]).ok(), "woke");
}

#[test]
fn a_lasting_local_farm_that_is_stopped_keeps_its_clusters_files() {
    for signal in [Signal::TERM, Signal::INT] {
        let mut farm = Farm::up(1);
        let id = farm.start(WRITER, &["--until", "1m"]);
        farm.up.signal(signal);
        assert!(farm.up.0.wait().unwrap().success());
        let _again = spawn(farm.command(&["up", "--data", "farm"]));
        eventually("it is up again", || farm.path("farm/env").exists().then_some(()));
        assert_has_its_files(&farm, &id);
    }
}

#[test]
fn a_standby_with_another_token_is_not_ready_and_gives_the_lead_back() {
    let nodes = Nodes::new(2);
    let (first, _agent) = (nodes.controller(0, &["--objects", "objects"]), nodes.agent("a", 1));
    let flags = ["--objects", "objects", "--token", "another-token-that-is-long-enough-too"];
    let _standby = nodes.follower(1, &flags, "it has another token");
    drop(first);
    nodes.leader(&[1]);
    let _first = nodes.controller(0, &["--objects", "objects"]);
    nodes.leader(&[0]);
    nodes.await_host("a", "state", "up");
}
