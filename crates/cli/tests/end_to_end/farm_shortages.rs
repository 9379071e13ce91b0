//! What clusters share on a host may run out. That costs time, and never a verdict.

use crate::support::{
    Farm, eventually,
    members::{judge, member, verdict_member},
    nodes::Nodes,
};
use std::fs::{self, File};

/// A few of these tests at once would use up the process ids of a host with the default 32,768.
fn one_at_a_time() -> File {
    let lock = File::open("/tmp").unwrap();
    lock.lock().unwrap();
    lock
}

/// Members that each have this many idle processes from this second on.
fn pools(members: usize, processes: usize, from_s: u64) -> String {
    let command = ["/program", &processes.to_string(), &from_s.to_string()];
    format!("{}count = {members}\nfiles = {{ '/program' = 'program' }}\n", member("pool", &command))
}

/// Twelve branches that overlap, and would have 10,800 processes if all ran at once.
fn run_branches(pools_from_s: u64) -> Vec<serde_json::Value> {
    let (_lock, nodes) = (one_at_a_time(), Nodes::new(1));
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 16));
    nodes.compile("programs/pool.c", &["-static"]);
    let branches: String = (0..12).map(|index| format!("[[branch]]\nname = 'b{index}'\n")).collect();
    let members = judge(4) + &pools(5, 180, pools_from_s);
    nodes.submit("batch", &format!("warp = 'off'\nfork_at = '1s'\n{members}{branches}"), &[]);
    let reports = nodes.collect("batch", 0);
    assert_eq!(reports.len(), 12);
    reports
}

#[test]
fn branches_are_admitted_within_the_processes_that_they_share() {
    assert!(run_branches(0).iter().all(|report| report["attempts"] == 1));
}

#[test]
fn branches_that_outgrow_them_together_all_pass_in_the_end() {
    assert!(run_branches(2).iter().all(|report| report["flaky"] != true));
}

#[test]
fn a_member_with_many_processes_forks_again_and_again() {
    let (_lock, farm) = (one_at_a_time(), Farm::up(1));
    farm.compile("programs/pool.c", &["-static"]);
    let id = farm.start(&(judge(10) + &pools(1, 900, 0)), &["--until", "5s"]);
    for _ in 0..10 {
        for copy in farm.fork(&id, &["--count", "2"]) {
            farm.lockstep(&["wait", &copy]).ok();
        }
    }
}

#[test]
fn spells_of_a_full_disk_use_up_nobodys_attempts() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let agent = nodes.agent_on_a_small_disk();
    let filler = format!("/proc/{}/cwd/small/filler", agent.0.id());
    // It writes all the time, and so meets every spell.
    let script = "until [ -e /go ]; do head -c 300000 /dev/zero; sleep 0.1; done";
    nodes.submit("batch", &format!("warp = 'off'\n{}", verdict_member("m", &["sh", "-c", script])), &[]);
    let running = || {
        let clusters = nodes.lockstep(&["status", "--json"]).json_lines();
        clusters.iter().find(|it| it["state"] == "running").map(|it| it["id"].as_str().unwrap().to_owned())
    };
    for spell in 1..=5 {
        eventually("it runs", running);
        let mut fill = File::create(&filler).unwrap();
        eventually("it loses an attempt", || {
            let _ = std::io::copy(&mut std::io::repeat(0), &mut fill);
            assert_eq!(nodes.batch("batch")["cluster_failed"], 0);
            (nodes.metric(0, "lockstep_retries_total") >= spell.into()).then_some(())
        });
        fs::remove_file(&filler).unwrap();
    }
    // The attempt that runs just after the last spell may have met it too.
    eventually("it has ended", || {
        running().inspect(|id| drop(nodes.lockstep(&["exec", id, "m", "--", "touch", "/go"])));
        (nodes.batch("batch")["state"] == "finished").then_some(())
    });
    assert_ne!(nodes.collect("batch", 0)[0]["flaky"], true);
}
