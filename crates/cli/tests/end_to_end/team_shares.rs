//! Caps, priorities, and the batches that a farm cancels by itself.

use crate::support::{
    eventually,
    nodes::{Nodes, kill, napper, spawn},
};
use crate::teams::{as_holder, new_token};

fn await_cancel(nodes: &Nodes, batch: &str, by: &str) {
    eventually("the batch is cancelled", || (nodes.batch(batch)["cancelled_by"] == by).then_some(()));
}

#[test]
fn started_clusters_their_copies_and_batches_share_one_cap() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 8));
    let token = new_token(&nodes, "a", "submit,read");
    let run = |args: &[&str]| as_holder(&nodes, &token, args);
    let refuses = |args: &[&str]| assert!(run(args).exits(3).stderr.contains("team a is capped at 2 core(s)"));
    let await_running = |count| eventually("they run", || (nodes.batch("b@a")["running"] == count).then_some(()));
    nodes.lockstep(&["teams", "a", "--max-cores", "2"]).ok();
    nodes.write("e.toml", napper("e", 3000.0, 0));
    let source = run(&["start", "e.toml"]).ok();
    refuses(&["fork", &source, "--count", "2"]);
    let copy = run(&["fork", &source, "--paused"]).ok();
    refuses(&["start", "e.toml"]);

    run(&["run", "e.toml", "--repeat", "9", "--detach", "--batch", "low", "--priority", "-1"]).ok();
    run(&["run", "e.toml", "--repeat", "9", "--detach", "--batch", "b"]).ok();
    eventually("it says why", || nodes.batch("b@a")["waiting_for"].as_str()?.contains("capped").then_some(()));
    run(&["rm", &copy]).ok();
    await_running(1);
    refuses(&["start", "e.toml"]);
    nodes.lockstep(&["start", "e.toml"]).ok();
    nodes.lockstep(&["teams", "a", "--max-cores", "4"]).ok();
    await_running(3);
    assert_eq!(nodes.batch("low@a")["running"], 0);
}

#[test]
fn a_batch_that_fails_fast_exits_as_its_failures_do() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.write("long.toml", napper("long", 3000.0, 0)).write("bad.toml", napper("bad", 0.0, 1));
    let flags = ["run", "bad.toml", "--repeat", "50", "--jobs", "1", "--fail-fast", "3", "--batch", "b"];
    for finished in [nodes.lockstep(&flags), nodes.lockstep(&["collect", "b", "--junit", "j.xml"])] {
        let stdout = finished.exits(1).stdout;
        assert!(stdout.contains("limit of failures: 47 of 50 episodes have no verdict"), "{stdout}");
    }
    assert!(nodes.read("j.xml").contains("it has no verdict: the batch was cancelled, since it reached"));
    nodes.lockstep(&["run", "long.toml", "bad.toml", "--fail-fast", "1"]).exits(1);
}

#[test]
fn a_batch_supersedes_only_its_own_teams_earlier_ones_with_its_key() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    let [a, b] = ["a", "b"].map(|team| new_token(&nodes, team, "submit,read"));
    nodes.write("e.toml", napper("e", 0.0, 0));
    let submit = |token, batch, key| {
        as_holder(&nodes, token, &["run", "e.toml", "--detach", "--batch", batch, "--supersede", key]).ok()
    };
    submit(&a, "old", "refs/pull/7");
    submit(&a, "other", "refs/pull/8");
    submit(&b, "old", "refs/pull/7");
    kill(&mut controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    submit(&a, "new", "refs/pull/7");
    submit(&a, "old", "refs/pull/7");
    let states = ["old@a", "other@a", "old@b", "new@a"].map(|batch| nodes.batch(batch)["state"].clone());
    assert_eq!(states, ["cancelled", "running", "running", "running"]);
    assert!(as_holder(&nodes, &a, &["collect", "old"]).exits(4).stderr.contains("a newer batch superseded it"));
}

#[test]
fn a_batch_that_is_tied_to_its_command_runs_for_as_long_as_that_lives() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.write("e.toml", napper("e", 3000.0, 0));
    let [_living, mut killed] = ["living", "killed"].map(|batch| {
        let command = spawn(nodes.command(&["run", "e.toml", "--batch", batch, "--cancel-on-disconnect"]));
        eventually("it is accepted", || nodes.lockstep(&["batches"]).ok().contains(batch).then_some(()));
        command
    });
    kill(&mut killed);
    await_cancel(&nodes, "killed", "owner");
    assert_eq!(nodes.batch("living")["state"], "running");
}
