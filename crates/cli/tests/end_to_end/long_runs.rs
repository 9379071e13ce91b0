//! A long run leaves checkpoints, from which its replays and its next attempt start.

use crate::support::{
    Running, eventually,
    nodes::{Nodes, kill},
};
use crate::teams::{ALL, as_holder, new_token};
use serde_json::Value;
use std::fs::File;

/// With no warps it lasts as long in real time. All that it prints is random, and a fault changes when.
fn episode(seconds: u32, keys: &str) -> String {
    format!(
        r#"
warp = "off"
{keys}

[[member]]
name = "server"
command = ["sh", "-c", "while :; do od -An -N8 -tx8 /dev/urandom; sleep 0.3; done"]

[[member]]
name = "test"
command = ["sh", "-c", """sleep 0.1; echo '{{"antithesis_setup": {{"status": "complete"}}}}' > /run/lockstep/assertions; sleep {seconds}"""]
verdict = true
"#
    )
}

const FAULTS: &str =
    "fault = [{ at = '1s', freeze = 'server' }, { at = '2s', thaw = 'server' }, { at = '7s', restart = 'server' }]";

fn agent(nodes: &Nodes, name: &str) -> Running {
    let listen = format!("127.0.0.{}:0", name.as_bytes()[0]);
    let flags = ["--name", name, "--data", name, "--cores", "4", "--listen", &listen, "--checkpoint-every", "500ms"];
    let log = File::create(nodes.path(&format!("{name}.log"))).unwrap();
    let agent = Running(nodes.command(&[&["agent"], &flags[..]].concat()).stderr(log).spawn().unwrap());
    nodes.await_host(name, "state", "up");
    agent
}

/// The report of a replay that is paused on its way.
fn replay(nodes: &Nodes, folder: &str, flags: &[&str]) -> Value {
    let id = nodes.lockstep(&[&["replay", folder], flags].concat()).ok();
    nodes.lockstep(&["resume", &id]).ok();
    nodes.lockstep(&["wait", &id, "--json"]).json()
}

#[test]
fn a_replay_starts_from_a_checkpoint_of_its_run_and_is_exact() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), agent(&nodes, "a"));
    let branch = format!("branch = [{{ name = 'b', {FAULTS} }}]");
    nodes.write("plain.toml", episode(10, FAULTS));
    nodes.write("forked.toml", episode(10, &format!("fork_at = '500ms'\n{branch}")));
    nodes.write("set-up.toml", episode(10, &format!("fork_at = 'setup_complete'\n{branch}")));
    nodes.lockstep(&["run", "plain.toml", "forked.toml", "set-up.toml"]).exits(0);
    for name in ["plain", "forked.b", "set-up.b"] {
        let report = replay(&nodes, &format!("out/{name}"), &["--until", "10s"]);
        assert_eq!(report["digest"], nodes.report(name)["digest"], "{report}");
        assert!(report["shared_seconds"].as_f64() > Some(0.0), "{report}");
    }
    assert_eq!(replay(&nodes, "out/plain", &["--until", "1s", "--fresh"])["shared_seconds"], 0.0);
}

#[test]
fn a_replay_starts_from_no_checkpoint_of_another_team() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), agent(&nodes, "a"));
    let [own, other] = ["own", "other"].map(|team| new_token(&nodes, team, ALL));
    as_holder(nodes.write("plain.toml", episode(6, "")), &own, &["run", "plain.toml"]).exits(0);
    let has_shared = |token: &String| {
        let id = as_holder(&nodes, token, &["replay", "out/plain", "--until", "6s"]).ok();
        as_holder(&nodes, token, &["resume", &id]).ok();
        as_holder(&nodes, token, &["wait", &id, "--json"]).json()["shared_seconds"] != 0.0
    };
    assert_eq!([&other, &own].map(has_shared), [false, true]);
}

#[test]
fn the_next_attempt_goes_on_from_a_checkpoint_as_the_lost_one_would_have() {
    let nodes = Nodes::new(1);
    let (_controller, mut a) = (nodes.controller(0, &["--data", "data"]), agent(&nodes, "a"));
    let episode = episode(20, &format!("seed = 7\ndate = 2027-01-01T00:00:00Z\ncomputing = 'free'\n{FAULTS}"));
    nodes.submit("batch", &episode, &[]);
    eventually("three checkpoints are stored", || {
        nodes.read("a.log").matches("a checkpoint is stored").nth(2).map(drop)
    });
    kill(&mut a);
    let _b = agent(&nodes, "b");
    let report = &nodes.collect("batch", 0)[0];
    assert!(report["attempts"] == 2 && report["resumed_at_seconds"].as_f64() > Some(0.0), "{report}");

    nodes.write("whole.toml", &episode).lockstep(&["run", "whole.toml", "--warp", "jump"]).exits(0);
    assert_eq!(nodes.stdout("batch", "server"), nodes.stdout("whole", "server"));
    assert_eq!(report["faults"], nodes.report("whole")["faults"]);
    assert_eq!(replay(&nodes, "out/batch", &["--until", "19s"])["digest"], report["digest"]);
}

#[test]
fn a_batchs_checkpoints_are_deleted_with_it_and_no_others() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), agent(&nodes, "a"));
    let stored = || {
        let files = nodes.path("data/objects/v1/snapshots").read_dir().into_iter().flatten();
        std::collections::BTreeSet::from_iter(files.map(|file| file.unwrap().path()))
    };
    let [of_kept, of_deleted] = ["kept", "deleted"].map(|batch| {
        let before = stored();
        nodes.submit(batch, &episode(9999, ""), &["--fresh"]);
        let is_logged =
            |id: &str| nodes.read("a.log").lines().any(|it| it.contains("checkpoint is stored") && it.contains(id));
        let running = || nodes.lockstep(&["status", "--json"]).json_lines().into_iter().find(|it| it["batch"] == batch);
        eventually("it has a checkpoint", || is_logged(running()?["id"].as_str()?).then_some(()));
        nodes.lockstep(&["cancel", batch]).ok();
        nodes.await_host("a", "clusters", 0);
        &stored() - &before
    });
    nodes.lockstep(&["cancel", "deleted", "--delete"]).ok();
    eventually("they have gone", || {
        (!of_deleted.is_subset(&stored()) && stored().len() <= of_kept.len() + 1).then_some(())
    });
    assert!(!stored().is_disjoint(&of_kept));
}
