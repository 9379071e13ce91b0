//! A limit of real time and a cancel end an episode, even if the stop that should end it cannot come.

use crate::support::{eventually, nodes::*, processes::guests_under};
use rustix::process::{Pid, Signal, kill_process};

/// Stopped guests answer no turn, and the host of the other shard gets no vote.
fn outcome_with_stuck_guests(top: &str, then: impl FnOnce(&Nodes)) -> String {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let agents = ["a", "b"].map(|name| nodes.agent(name, 1));
    nodes.submit("stuck", &format!("{top}\n{SPREAD_TICKERS}verdict = true"), &[]);
    let warps = || nodes.lockstep(&["status", "--json"]).json_lines().pop()?["warps"].as_u64();
    eventually("it warps", || warps().filter(|warps| *warps > 0));
    for guest in agents.iter().flat_map(guests_under) {
        let _ = kill_process(Pid::from_raw(guest).unwrap(), Signal::STOP);
    }
    then(&nodes);
    let report = nodes.collect("stuck", 1).remove(0);
    assert!(report["outcome"] == "incomplete" && report["attempts"] == 1, "{report}");
    assert!(report["not_replayable"].as_str().is_some_and(|why| why.contains("by force")), "{report}");
    report["reason"].to_string()
}

#[test]
fn the_limit_of_real_time_ends_a_cluster_that_cannot_stop() {
    assert!(outcome_with_stuck_guests("real_limit = '10s'", |_| ()).contains("of real time"));
}

#[test]
fn a_cancel_ends_a_cluster_that_cannot_stop() {
    assert!(outcome_with_stuck_guests("", |nodes| drop(nodes.lockstep(&["cancel", "stuck"]).ok())).contains("cancel"));
}

#[test]
fn a_cancel_ends_a_cluster_whose_sleeping_guest_cannot_power_off() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.submit("stuck", &napper("stuck", 999.0, 0), &[]);
    let clock_ns = || nodes.lockstep(&["status", "--json"]).json_lines().pop()?["clock_ns"].as_u64();
    eventually("it sleeps", || clock_ns().filter(|clock_ns| *clock_ns > 1_000_000_000));
    for guest in guests_under(&agent) {
        let _ = kill_process(Pid::from_raw(guest).unwrap(), Signal::STOP);
    }
    nodes.lockstep(&["cancel", "stuck"]).ok();
    let report = nodes.collect("stuck", 1).remove(0);
    assert!(report["not_replayable"].as_str().is_some_and(|why| why.contains("by force")), "{report}");
}
