//! What befalls a farm while a failure's evidence is being collected.

use crate::support::{
    Running, eventually, files_in,
    nodes::{Nodes, kill},
};
use rustix::process::Signal;

/// It fails on a host that miscomputes, and passes elsewhere. The evidence of `slow` comes second, and takes 40 s.
const FAILS_ONCE: &str = r#"
warp = "off"
fault = [{ at = "10ms", freeze = "slow" }]

[[member]]
name = "slow"
command = ["sleep", "1d"]
on_failure = ["sleep", "40"]

[[member]]
name = "m"
command = ["sh", "-c", "sleep 0.1; echo ending; exit $MISCOMPUTES"]
env = { MISCOMPUTES = "0" }
on_failure = ["echo", "seen"]
verdict = true
"#;

/// Gives the agents `a`, on which the episode has failed and is collecting its evidence, and `b`.
fn collecting(nodes: &Nodes) -> [Running; 2] {
    nodes.write("a.miscomputes", "");
    let a = nodes.machine("a", 1);
    nodes.submit("batch", FAILS_ONCE, &[]);
    let file = eventually("the first evidence is in", || {
        files_in(nodes.parts_folder("a")).into_iter().find(|file| file.ends_with("evidence/m.stdout"))
    });
    // The answer comes behind all that the agent has said so far.
    let record = nodes.get(0, &format!("/v1/clusters/{}/record", file.iter().nth_back(2).unwrap().display())).unwrap();
    assert!(record.contains("m exited with 1"), "{record}");
    [a, nodes.machine("b", 1)]
}

fn assert_first_failure_stands(nodes: &Nodes) {
    let report = &nodes.collect("batch", 1)[0];
    assert_eq!((&report["reason"], &report["attempts"]), (&"m exited with 1".into(), &1.into()), "{report}");
    assert!(report["notices"].to_string().contains("the evidence of the failure is lacking"), "{report}");
    assert_eq!([nodes.stdout("batch", "m"), nodes.read("out/batch/evidence/m.stdout")], ["ending\n", "seen\n"]);
}

#[test]
fn a_drains_deadline_ends_the_collection_and_keeps_the_failure() {
    let nodes = Nodes::new(1);
    let (_controller, _agents) = (nodes.controller(0, &["--data", "data"]), collecting(&nodes));
    nodes.lockstep(&["drain", "a", "--deadline", "0s", "--wait"]).exits(0);
    assert_first_failure_stands(&nodes);
}

#[test]
fn the_end_of_an_agents_notice_keeps_the_failure_too() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_NOTICE", "20s");
    let (_controller, [a, _b]) = (nodes.controller(0, &["--data", "data"]), collecting(&nodes));
    a.signal(Signal::TERM);
    assert_first_failure_stands(&nodes);
}

#[test]
fn a_failure_that_is_lost_with_its_host_lets_no_later_attempt_pass() {
    lose_the_host(false);
}

#[test]
fn a_new_leader_hears_of_the_failure_too() {
    lose_the_host(true);
}

#[test]
fn a_failure_is_known_though_its_host_and_the_leader_die_together() {
    let nodes = Nodes::new(1);
    let (mut controller, [mut a, _b]) = (nodes.controller(0, &["--data", "data"]), collecting(&nodes));
    // The leader answers once it has stored this, and so all that it heard before.
    nodes.lockstep(&["drain", "b"]).exits(0);
    nodes.lockstep(&["drain", "b", "--undo"]).exits(0);
    kill(&mut controller);
    kill(&mut a);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let report = &nodes.collect("batch", 1)[0];
    assert_eq!((&report["outcome"], &report["attempts"]), (&"fail".into(), &2.into()), "{report}");
}

fn lose_the_host(changes_leader: bool) {
    let nodes = Nodes::new(1);
    let (mut controller, [mut a, _b]) = (nodes.controller(0, &["--data", "data"]), collecting(&nodes));
    if changes_leader {
        kill(&mut controller);
        controller = nodes.controller(0, &["--data", "data"]);
        nodes.await_host("a", "state", "up");
    }
    kill(&mut a);
    let report = &nodes.collect("batch", 1)[0];
    assert_eq!((&report["outcome"], &report["attempts"]), (&"fail".into(), &2.into()), "{report}");
    assert!(report["retries"][0].to_string().contains("it had failed or timed out, and then host a"), "{report}");
    drop(controller);
}
