//! Hosts that are small for their clusters. Agents pose as machines of their own, whose memory the test adds up.

use crate::support::{
    Running, eventually,
    members::{judge, member, verdict_member},
    nodes::{Nodes, spawn},
    processes,
};
use serde_json::{Value, json};
use std::{collections::BTreeSet, fs, sync::mpsc, thread, time::Duration};

const MACHINE_BYTES: u64 = 400 << 20;

fn used_bytes(agent: i32) -> u64 {
    let kib = |pid: i32| {
        let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
        rollup.lines().find_map(|line| line.strip_prefix("Pss_Anon:")?.split_whitespace().next()?.parse::<u64>().ok())
    };
    processes::descendants(agent).into_iter().filter_map(kib).sum::<u64>() << 10
}

/// An agent with four cores, and what keeps its figures current for as long as it is held.
fn machine(nodes: &Nodes, number: u8) -> (Running, mpsc::Sender<()>) {
    let (name, listen) = (format!("h{number}"), format!("127.0.0.{}:0", number + 1));
    let (file, next) = (nodes.path(&format!("{name}.memory")), nodes.path(&format!("{name}.next")));
    fs::write(&file, format!("{MACHINE_BYTES} {MACHINE_BYTES}")).unwrap();
    let mut command = nodes.command(&["agent", "--name", &name, "--data", &name, "--cores", "4", "--listen", &listen]);
    command.env("LOCKSTEP_MEMORY_FILE", &file);
    let (agent, (held, dropped)) = (spawn(command), mpsc::channel());
    let pid = agent.0.id() as i32;
    thread::spawn(move || {
        while dropped.recv_timeout(Duration::from_millis(50)) == Err(mpsc::RecvTimeoutError::Timeout) {
            let figures = format!("{MACHINE_BYTES} {}", MACHINE_BYTES.saturating_sub(used_bytes(pid)));
            let _ = fs::write(&next, figures).and_then(|()| fs::rename(&next, &file));
        }
    });
    nodes.await_host(&name, "state", "up");
    (agent, held)
}

/// A program that takes this much memory, and then waits for `/go`.
fn taking(mib: u32) -> String {
    format!("import os, time\nheld = b'x' * ({mib} << 20)\nwhile not os.path.exists('/go'): time.sleep(0.1)")
}

/// Waits for an attempt to be lost, and only then lets the clusters end that are on this many hosts.
fn finish_after_a_loss(nodes: &Nodes, hosts: usize) -> Vec<Value> {
    eventually("an attempt is lost", || (nodes.metric(0, "lockstep_retries_total") > 0.0).then_some(()));
    eventually("the batch ends", || {
        for cluster in nodes.lockstep(&["status", "--json"]).json_lines() {
            let id = cluster["id"].as_str().unwrap();
            let status: Value =
                serde_json::from_str(&nodes.lockstep(&["status", id, "--json"]).stdout).unwrap_or_default();
            let members = status["members"].as_object().into_iter().flatten();
            if BTreeSet::from_iter(members.map(|(_, member)| member["host"].as_str())).len() == hosts {
                nodes.lockstep(&["exec", id, "m", "--", "touch", "/go"]);
            }
        }
        (nodes.batch("batch")["state"] != "running").then_some(())
    });
    let reports = nodes.collect("batch", 0);
    assert!(reports.iter().all(|report| report["flaky"] != true), "{reports:?}");
    assert_eq!(nodes.metric(0, "lockstep_hosts_lost_total"), 0.0);
    reports
}

fn hosts_of(report: &Value) -> usize {
    BTreeSet::from_iter(report["hosts"].as_object().unwrap().values().map(Value::as_str)).len()
}

#[test]
fn caps_do_not_spread_a_cluster_that_fits_one_host() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0), machine(&nodes, 1));
    let servers = member("s", &["sleep", "99"]) + "count = 3\nmemory = '4GiB'\n";
    nodes.submit("batch", &(servers + &judge(1)), &["--repeat", "4"]);
    assert!(nodes.collect("batch", 0).iter().all(|report| hosts_of(report) == 1 && report["attempts"] == 1));
}

#[test]
fn a_cached_base_run_gives_its_memory_to_a_cluster_that_must_move() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0));
    let holding = |mib| member("m", &["python3", "-c", &taking(mib)]);
    nodes.write("e.toml", holding(115));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "10s", "--fresh"]).ok();
    let _other = machine(&nodes, 1);
    // Its idle copy leaves too little for a restore, which needs twice the cluster's size.
    nodes.write("cached.toml", format!("fork_at = '10s'\n{}{}", holding(180), judge(11)));
    assert_eq!(nodes.lockstep(&["run", "cached.toml", "--json"]).json()["hosts"]["m"], "h1");
    nodes.lockstep(&["drain", "h0", "--wait", "--deadline", "60s"]).ok();
    assert_eq!(nodes.host_of(&id, 0), "h1");
}

#[test]
fn a_fork_counts_what_the_agent_itself_keeps_for_each_copy() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0));
    let line = |nth| {
        let message = format!("{nth:0900}");
        let found =
            json!({"assert_type": "always", "hit": true, "must_hit": true, "condition": true, "message": message});
        format!("{}\n", json!({ "antithesis_assert": found }))
    };
    nodes.write("lines", (0..10_000).map(line).collect::<String>());
    let asserter = member("m", &["sh", "-c", "cat /lines > /run/lockstep/assertions; exec sleep 100"]);
    nodes.write("e.toml", asserter + "files = { '/lines' = 'lines' }");
    let id = nodes.lockstep(&["start", "e.toml", "--until", "10s"]).ok();
    assert!(nodes.lockstep(&["fork", &id, "--count", "50", "--paused"]).stderr.contains("MiB are free"));
    nodes.lockstep(&["fork", &id, "--count", "2", "--paused"]).ok();
}

/// The cap on cached base runs goes by the figure that placement and shedding do.
#[test]
fn a_cluster_is_as_large_as_its_guests_and_what_the_agent_keeps_for_it() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _agent = spawn(nodes.command(&["agent", "--name", "h", "--data", "h", "--trunk-memory", "50MiB"]));
    let is_kept = |variables: u32| {
        let env: String = (0..variables).map(|nth| format!("V{nth} = 'x'\n")).collect();
        let late = member("late", &["true"]) + "count = 12\nstart = '1500ms'\n[member.env]\n" + &env;
        let early = verdict_member("m", &["sleep", "2"]);
        let episode = format!("fork_at = '1s'\nseed = {variables}\n{early}{late}[[branch]]\nname = 'b'\n");
        (0..2).for_each(|_| _ = nodes.run(&episode, &[]).exits(0));
        nodes.report("episode.b")["shared_seconds"].as_f64() > Some(0.0)
    };
    assert_eq!([1, 20_000].map(is_kept), [true, false]);
}

#[test]
fn a_cluster_that_outgrows_one_host_gets_two() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0), machine(&nodes, 1));
    let command = ["python3", "-c", &taking(220)];
    nodes.submit("batch", &format!("warp = 'off'\n{}{}", verdict_member("m", &command), member("n", &command)), &[]);
    let report = &finish_after_a_loss(&nodes, 2)[0];
    assert!(hosts_of(report) == 2 && report["retries"].to_string().contains("too little memory"), "{report}");
}

#[test]
fn a_host_sheds_clusters_that_grow_after_they_are_admitted() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0), machine(&nodes, 1));
    let episode = format!("warp = 'off'\n{}", verdict_member("m", &["python3", "-c", &taking(200)]));
    nodes.submit("batch", &episode, &["--repeat", "4"]);
    let reports = finish_after_a_loss(&nodes, 1);
    assert!(reports.len() == 4 && reports.iter().any(|report| report["attempts"] == 1), "{reports:?}");
}

#[test]
fn paused_trunks_of_many_prefixes_leave_their_branches_room() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), machine(&nodes, 0));
    let episode = |number: u32| {
        let server = member("s", &["python3", "-c", &taking(100 + number)]);
        let branches = "[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'\n";
        let file = format!("e{number}.toml");
        nodes.write(&file, format!("name = 'e{number}'\nfork_at = '5s'\n{server}{}{branches}", judge(6)));
        file
    };
    let files: Vec<_> = (0..5).map(episode).collect();
    let command = ["run", "--json"].into_iter().chain(files.iter().map(String::as_str));
    let reports = nodes.lockstep(&Vec::from_iter(command)).exits(0).json_lines();
    assert!(reports.len() == 10 && reports.iter().all(|report| report["flaky"] != true), "{reports:?}");
}

#[test]
fn a_verdict_adds_little_to_the_log_however_many_assertions_broke_and_none_is_lost() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let line = |nth: u32| {
        let key = String::from_iter(nth.to_string().bytes().map(|digit| char::from(digit - b'0' + b'k')));
        let message = format!("key{key} is kept{}", " in the table".repeat(70));
        let broken = serde_json::json!({ "assert_type": "always", "message": message, "hit": true, "must_hit": true, "condition": false });
        format!("{}\n", serde_json::json!({ "antithesis_assert": broken }))
    };
    nodes.write("lines", String::from_iter((0..300).map(line)));
    let member = "[[member]]\nname = 'm'\nverdict = true\nfiles = { '/lines' = 'lines' }\n";
    nodes.submit("b", &format!("{member}command = ['dd', 'if=/lines', 'of=/run/lockstep/assertions', 'bs=1M']"), &[]);
    nodes.collect("b", 1);
    let sizes = crate::support::files_in(nodes.path("data/objects/state"))
        .into_iter()
        .filter(|path| path.to_string_lossy().contains("entry-"));
    let largest = sizes.filter_map(|path| path.metadata().ok()).map(|found| found.len()).max();
    assert!(largest < Some(64 << 10), "{largest:?}");
    assert_eq!(nodes.call("GET", "/v1/batches/b/failures", &serde_json::Value::Null).as_array().unwrap().len(), 300);
}
