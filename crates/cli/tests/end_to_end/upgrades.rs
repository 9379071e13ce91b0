//! A client's cluster that an orderly stop cannot move leaves its output and its results in the store.

use crate::support::{Running, nodes::*};
use rustix::process::Signal;

const WRITERS: &str = "spread = 2\nlimit = '3000d'\n[[member]]\nname = 'm'\ncount = 2\nresults = ['/left']\n\
                       command = ['sh', '-c', 'echo kept > /left; echo said; while sleep 1h; do :; done']\n";

/// One cluster is paused, and the other runs.
fn check_all_is_kept(stop: impl FnOnce(&Nodes, &mut [Running; 2])) {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_NOTICE", "1h");
    let controller = nodes.controller(0, &["--data", "data"]);
    let mut agents = ["a", "b"].map(|name| nodes.agent(name, 2));
    let ids = [(); 2].map(|()| nodes.write("e.toml", WRITERS).lockstep(&["start", "e.toml", "--until", "1m"]).ok());
    nodes.lockstep(&["resume", &ids[0]]).ok();
    assert!(nodes.host("a").unwrap()["build"].is_string());
    stop(&nodes, &mut agents);
    drop((agents, controller));

    let _controller = nodes.controller(0, &["--data", "data"]);
    for id in ids {
        let report = nodes.lockstep(&["collect", &id, "--out", &id, "--json"]).exits(3);
        let report: serde_json::Value = serde_json::from_str(&report.stdout).unwrap();
        assert!(report["reason"].as_str().unwrap().contains("had not moved by the deadline"), "{report}");
        let folder = report["folder"].as_str().unwrap();
        assert_eq!(["m0", "m1"].map(|member| nodes.read(&format!("{folder}/results/{member}/left"))), ["kept\n"; 2]);
        assert_eq!(nodes.lockstep(&["logs", &id]).ok().matches("said").count(), 2);
    }
}

#[test]
fn a_drain_with_nowhere_to_go_keeps_output_and_results() {
    check_all_is_kept(|nodes, _| {
        nodes.lockstep(&["drain", "b"]).ok();
        nodes.lockstep(&["drain", "a", "--wait", "--deadline", "1s"]).exits(3);
    });
}

#[test]
fn stopping_every_agent_keeps_output_and_results() {
    check_all_is_kept(|_, agents| {
        agents.iter().for_each(|agent| agent.signal(Signal::TERM));
        assert!(agents.iter_mut().all(|agent| agent.0.wait().unwrap().success()));
    });
}
