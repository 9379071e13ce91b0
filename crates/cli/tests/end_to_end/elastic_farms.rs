//! Hosts that would stand idle, and what an autoscaler needs to know.

use crate::support::{
    eventually,
    nodes::{Nodes, napper, spawn},
};
use crate::teams::{as_holder, new_token};

#[test]
fn a_short_batch_passes_a_large_episode_that_waits_for_earlier_ones() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 8));
    let await_running = |batch| eventually("it runs", || (nodes.batch(batch)["running"] == 1).then_some(()));
    let await_reason = |batch, words| eventually(words, || nodes.batch(batch)["behind"].as_str()?.find(words));
    nodes.submit("earlier", &napper("earlier", 3000.0, 0), &[]);
    await_running("earlier");
    let member = |nth| format!("[[member]]\nname = 'm{nth}'\ncommand = ['sleep', '1d']\nmemory = '1TiB'\n");
    nodes.submit("large", &(napper("large", 0.0, 0) + &String::from_iter((0..32).map(member))), &[]);
    await_reason("large", "large needs memory that running episodes hold");
    let forks = "[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'\n";
    nodes.write("short.toml", napper("short", 0.0, 0) + forks).lockstep(&["run", "short.toml", "--repeat", "2"]).ok();
    nodes.submit("passing", &napper("passing", 3001.0, 0), &[]);
    await_running("passing");

    nodes.lockstep(&["cancel", "earlier"]).ok();
    nodes.collect("earlier", 1);
    nodes.submit("late", &napper("late", 0.0, 0), &[]);
    await_reason("late", "the free room is kept for an episode that needs more");
    nodes.lockstep(&["cancel", "passing"]).ok();
    nodes.collect("large", 0);
    nodes.collect("late", 0);
}

#[test]
fn the_metrics_count_only_the_work_that_more_hosts_would_start() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let metric = |name: &str| nodes.metric(0, &format!("lockstep_{name}"));
    let token = new_token(&nodes, "capped", "submit,read");
    nodes.lockstep(&["teams", "capped", "--max-cores", "3"]).ok();
    nodes.submit("serial", &napper("e", 0.0, 0), &["--repeat", "1000", "--jobs", "1"]);
    nodes.submit("free", &napper("e", 0.0, 0), &["--repeat", "20"]);
    for _ in 0..2 {
        as_holder(&nodes, &token, &["run", "free.toml", "--repeat", "5", "--detach"]).ok();
    }
    assert_eq!(["queued_episodes", "wanted_cores", "offered_cores"].map(metric), [1030.0, 24.0, 0.0]);

    let _agent = nodes.agent("a", 2);
    nodes.collect("free", 0);
    assert_eq!(metric("offered_cores"), 2.0);
    assert!(metric("queued_core_seconds") > 0.0);
    nodes.lockstep(&["cancel", "serial"]).ok();
    let figures = || ["wanted_cores", "queued_core_seconds", "busy_cores"].map(metric);
    eventually("nothing is left", || (figures() == [0.0; 3]).then_some(()));
}

#[test]
fn ephemeral_hosts_stay_empty_while_others_have_room() {
    let nodes = Nodes::new(1);
    let (_controller, _lasting) = (nodes.controller(0, &["--data", "data"]), nodes.agent("lasting", 8));
    let _spot = spawn(nodes.command(&["agent", "--name", "a-spot", "--data", "spot", "--cores", "8", "--ephemeral"]));
    nodes.await_host("a-spot", "state", "up");
    assert!(nodes.host("a-spot").unwrap()["cpu_vendor"].as_str().is_some_and(|vendor| vendor.len() == 12));
    nodes.submit("b", &napper("e", 3000.0, 0), &["--repeat", "4"]);
    let clusters = |host| nodes.metric(0, &format!("lockstep_host_clusters{{host=\"{host}\"}}"));
    eventually("they run", || (clusters("lasting") + clusters("a-spot") == 4.0).then_some(()));
    assert_eq!(clusters("a-spot"), 0.0);
}
