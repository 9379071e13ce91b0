//! Episodes, records and reports that are too large for the link between an agent and its controller.

use crate::support::{
    Running, eventually, files_in,
    members::*,
    nodes::{Nodes, kill, napper, spawn},
};
use itertools::Itertools;
use std::fs;

/// The most memory that a process has had.
fn peak_mib(process: &Running) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", process.0.id())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse().ok());
    kib.map(|kib: u64| kib >> 10).unwrap()
}

/// A verdict member that declares this many assertions of about 2 kB, and then does `then`.
fn asserter(count: u32, then: &str) -> String {
    let script = format!(
        "import json, os, time
with open('/run/lockstep/assertions', 'w') as file:
    for key in range({count}):
        found = dict(assert_type='always', hit=True, must_hit=True, condition=True, message=f'{{key}} ' + 'm' * 900)
        print(json.dumps(dict(antithesis_assert=dict(found, location=dict(file='f' * 900, begin_line=1)))), file=file)
{then}"
    );
    verdict_member("m", &["python3", "-c", &script])
}

#[test]
fn a_host_joins_again_with_ended_records_that_no_message_could_hold_together() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 8));
    nodes.write("e.toml", asserter(5000, "time.sleep(100)"));
    let source = nodes.lockstep(&["start", "e.toml", "--until", "50s"]).ok();
    assert!(nodes.get(0, &format!("/v1/clusters/{source}/record")).unwrap().len() > 9_000_000);
    let copies = nodes.lockstep(&["fork", &source, "--count", "12", "--paused"]).ok();

    // Endings are named after the leader's term.
    nodes.submit("small", &napper("small", 0.0, 0), &[]);
    nodes.collect("small", 0);
    let stored = files_in(nodes.path("c/objects/v1/results"))
        .into_iter()
        .filter_map(|path| path.file_name()?.to_str().map(str::to_owned));
    let record = stored.filter(|name| name.starts_with("ending-")).exactly_one().unwrap();
    // They hand in their output, and then stay on their host, since their records cannot be stored.
    for id in copies.lines() {
        fs::create_dir_all(nodes.path(&format!("c/objects/v1/results/{id}/{record}/in-the-way"))).unwrap();
    }
    let resumed: Vec<_> = copies.lines().map(|id| spawn(nodes.command(&["resume", id]))).collect();
    for id in copies.lines() {
        let output = nodes.path(&format!("c/objects/v1/results/{id}/output-0.sealed"));
        eventually("its output is stored", || output.exists().then_some(()));
    }
    assert!(nodes.lockstep(&["status", "--json"]).json_lines().iter().all(|cluster| cluster["report"].is_null()));
    kill(&mut controller);
    drop(resumed);
    for id in copies.lines() {
        fs::remove_dir_all(nodes.path(&format!("c/objects/v1/results/{id}/{record}"))).unwrap();
    }
    let _controller = nodes.controller(0, &["--data", "c"]);
    for id in copies.lines() {
        assert_eq!(nodes.lockstep(&["wait", id, "--json"]).json()["assertions"].as_array().unwrap().len(), 5000);
    }
}

#[test]
fn large_verdicts_are_read_a_few_at_a_time() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 2));
    // The base run fails before its fork, so each branch has its report of 2 MB.
    let sweep = "[[sweep]]\nseed = 1\ncount = 150\ntrunks = 1\nactions = ['kill']\n";
    let episode = format!("fork_at = '60s'\n{}{}{sweep}", asserter(1000, "exit(1)"), member("n", &["sleep", "1d"]));
    nodes.submit("b", &episode, &[]);
    eventually("it has ended", || (nodes.batch("b")["failed"] == 150).then_some(()));
    let before_mib = peak_mib(&controller);
    let verdicts = nodes.get(0, "/v1/batches/b/verdicts").unwrap();
    assert_eq!(verdicts.lines().filter(|line| line.starts_with("{\"seq\"") && line.len() > 1_800_000).count(), 150);
    assert!(peak_mib(&controller).saturating_sub(before_mib) < 200);
}

#[test]
fn a_list_of_clusters_with_large_reports_is_not_kept_in_memory() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 2));
    nodes.write("e.toml", asserter(1000, "time.sleep(100)"));
    let source = nodes.lockstep(&["start", "e.toml", "--until", "50s"]).ok();
    for _ in 0..10 {
        let copies = nodes.lockstep(&["fork", &source, "--count", "10"]).ok();
        copies.lines().for_each(|id| drop(nodes.lockstep(&["wait", id]).ok()));
    }
    let before_mib = peak_mib(&controller);
    let ids = nodes.lockstep(&["status"]).ok().lines().skip(1).map(|row| row[..16].to_owned()).collect_vec();
    assert!(ids.len() == 101 && ids.is_sorted());
    assert!(peak_mib(&controller).saturating_sub(before_mib) < 150);
}

#[test]
fn a_trunk_is_not_sent_its_branches_faults_and_large_calls_arrive() {
    let nodes = Nodes::new(1);
    let (controller, agent) = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 8));
    // Its command and its branches' names each make a launch too large for the link.
    let long = "x".repeat(100_000);
    let episode = "fork_at = '1s'\nlimit = '1d'\n".to_owned()
        + &member("node", &["sh", "-c", "sleep 1d", &long])
        + "count = 3\n"
        + &judge(10_000)
        + "[[sweep]]\nseed = 1\ncount = 10000\nfaults = 20\nactions = ['partition']\n";
    nodes.submit("sweep", &episode, &[]);
    let submitted_mib = peak_mib(&controller);
    nodes.await_verdicts("sweep", 20);
    nodes.submit("small", &napper("small", 0.0, 0), &[]);
    assert_eq!(nodes.collect("small", 0)[0]["attempts"], 1);
    let peaks = [peak_mib(&controller).saturating_sub(submitted_mib), peak_mib(&agent)];
    assert!(peaks.iter().all(|mib| *mib < 200), "{peaks:?}");
}
