//! Faults of names, addresses, connections and paths in whole episodes, and restart policies.
//! `network/hindrances.py` has what programs see of each.

use crate::{
    snapshots::{BRANCHES, check_like_a_plain_fork},
    support::{Scratch, TWO_HOSTS, members::*, nodes::Nodes, repository},
};
use lockstep_episode::SweepAction;
use std::collections::BTreeSet;

const FREE: &str = "computing = 'free'\ndate = '2030-01-01T00:00:00Z'\nseed = 1\n";

fn shell(name: &str, script: &str) -> String {
    member(name, &["sh", "-c", script])
}

#[test]
fn sentinel_never_fails_over_while_its_lookups_time_out() {
    let scratch = Scratch::new();
    let episode = std::fs::read_to_string(repository("examples/sentinel/lookups.toml")).unwrap();
    let fault = r#"lookup = { member = "sentinel", error = "timeout" }"#;
    scratch.run(&episode, &[]).exits(1);
    assert_eq!(scratch.stdout("episode", "check"), "slave\n");
    assert!(scratch.stdout("episode", "sentinel0").contains("+tilt"));
    scratch.run(&episode.replace(fault, "heal = true"), &[]).exits(0);
}

#[test]
fn only_a_client_that_caches_an_address_fails_when_its_server_moves() {
    for (host, code) in [("db", 0), ("$cached", 1)] {
        let script = format!(
            "cached=$(getent ahostsv4 db | head -1 | cut -d' ' -f1); sleep 1; for _ in 1 2; do redis-cli -h {host} ping || exit; sleep 9; done"
        );
        let db = member("db", &["redis-server", "--protected-mode", "no"]);
        let scratch = Scratch::new();
        scratch
            .run(
                &(db + &verdict_member("client", &["sh", "-c", &script]) + &faults(&[(5, "readdress = 'db'")])),
                TWO_HOSTS,
            )
            .exits(code);
        assert_eq!(scratch.stdout("episode", "client").matches("PONG").count(), 2 - code as usize);
        scratch.check_replay("episode", &[]);
    }
}

#[test]
fn a_fault_of_a_path_acts_there_alone() {
    let scratch = Scratch::new();
    scratch.run(&format!("guest_faults = true\n{}verdict = true\n", script("db", "path_faults.py", &[])), &[]).exits(0);
}

#[test]
fn a_paths_stall_holds_copies_that_the_kernel_makes() {
    let program = "import os, time
os.mkdir('/data'); source, target = os.open('/etc/hosts', os.O_RDONLY), os.open('/data/copy', os.O_CREAT | os.O_WRONLY)
os.write((own := os.open('/own', os.O_CREAT | os.O_RDWR)), b'x'); os.write((pipe := os.pipe())[1], b'x')
for copy in ('sendfile(target, source, 0, 1)', 'copy_file_range(own, target, 1, 0)', 'splice(pipe[0], target, 1)'):
    time.sleep(5); began = time.monotonic(); print(eval(f'os.{copy}'), round(time.monotonic() - began))";
    let [stall, end] = [", stall = true", ""].map(|keys| format!("disk = {{ member = 'a', path = '/data'{keys} }}"));
    let planned = faults(&[(2, &stall), (10, &end), (12, &stall), (20, &end), (22, &stall), (30, &end)]);
    let scratch = Scratch::new();
    let copier = verdict_member("a", &["python3", "-c", program]);
    scratch.run(&format!("{FREE}{copier}{}{planned}", judge(35)), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "a"), "1 5\n".repeat(3));
}

#[test]
fn a_fault_that_begins_and_ends_beneath_another_paths_stall_is_no_pass() {
    let planned = faults(&[
        (2, "disk = { member = 'a', path = '/data', stall = true }"),
        (2, "disk = { member = 'a', path = '/data/log', fail = 1.0 }"),
        (5, "disk = { member = 'a', path = '/data/log' }"),
        (6, "disk = { member = 'a', path = '/data' }"),
    ]);
    let (scratch, writer) =
        (Scratch::new(), verdict_member("a", &["sh", "-ec", "mkdir /data; sleep 3; echo > /data/log"]));
    scratch.run(&format!("{FREE}{writer}{planned}"), &[]);
    let report = scratch.report("episode");
    assert!(report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains("`fail`"), "{report:#}");
}

#[test]
fn slow_lookups_take_no_name_from_a_member_that_asks_another_server() {
    let asker =
        verdict_member("a", &["sh", "-ec", "echo nameserver 10.9.9.9 > /etc/resolv.conf; sleep 3; getent hosts a b"]);
    let (scratch, planned) = (Scratch::new(), faults(&[(2, "lookup = { member = 'a', delay = '100ms' }")]));
    scratch.run(&format!("{FREE}{asker}{}{planned}", shell("b", "sleep 9")), &[]);
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
}

#[test]
fn two_name_servers_that_disagree_make_no_answer_stale() {
    let program = "import socket, time
own, servers = socket.socket(type=socket.SOCK_DGRAM), [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
own.bind(('127.0.0.1', 5000)); [server.bind((f'127.0.0.{8 + nth}', 53)) for nth, server in enumerate(servers)]
for nth in [0, 1] * 3:
    header, record = [0, 1, 129, 128, 0, 1, 0, 1, 0, 0, 0, 0], [192, 12, 0, 1, 0, 1, 0, 0, 0, 5, 0, 4, 10, 0, 0, nth]
    servers[nth].sendto(bytes(header + [1, 97, 0, 0, 1, 0, 1] + record), own.getsockname())
    print(own.recv(99)[-1], end=''); time.sleep(2)";
    let (scratch, asker) = (Scratch::new(), verdict_member("a", &["python3", "-c", program]));
    scratch.run(&format!("{FREE}{asker}{}", faults(&[(3, "lookup = { member = 'a', stale = true }")])), &[]);
    assert_eq!(scratch.stdout("episode", "a"), "010101");
    assert_eq!(scratch.report("episode")["outcome"], "incomplete");
}

#[test]
fn faults_and_a_new_address_outlast_a_change_of_leader() {
    let nodes = Nodes::new(2);
    let mut controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let _agent = nodes.agent("a", 2);
    nodes.write("e.toml", format!("{FREE}{}{}", shell("a", "sleep 1d"), shell("b", "mkdir /data; sleep 1d")));
    let (id, leader) = (nodes.lockstep(&["start", "e.toml", "--until", "2s"]).ok(), nodes.leader(&[0, 1]));
    let ask = |id: &str, faults: &[&str]| faults.iter().for_each(|it| _ = nodes.lockstep(&["fault", id, it]).ok());
    ask(&id, &["readdress a", "lookup b error=servfail", "disk b path=/data read_only", "partition a b refuse"]);
    controllers[leader].signal(rustix::process::Signal::KILL);
    controllers[leader].0.wait().unwrap();
    nodes.leader(&[1 - leader]);
    nodes.await_host("a", "state", "up");

    let copy = nodes.lockstep(&["fork", &id, "--paused"]).ok();
    let look = "getent hosts a || echo unknown; touch /data/x 2>&1; busybox nc 10.0.255.253 9 2>&1; true";
    for id in [&id, &copy] {
        assert_eq!(nodes.status(id)["members"]["a"]["address"], "10.0.255.253");
        let seen = nodes.lockstep(&["exec", id, "b", "--", "sh", "-c", look]).ok();
        assert!(["unknown", "Read-only", "refused"].iter().all(|it| seen.contains(it)), "{seen}");
        ask(id, &["lookup b", "disk b path=/data", "heal"]);
        nodes.lockstep(&["exec", id, "b", "--", "sh", "-ec", "touch /data/x; busybox ping -c1 a"]).ok();
    }
}

#[test]
fn a_fault_that_meets_nothing_is_no_pass() {
    let cases = [
        ("lookup = { member = 'a', delay = '1s' }", "got no answer from a name server"),
        ("lookup = { member = 'b', error = 'nxdomain' }", "got no answer from a name server"),
        ("lookup = { member = 'b', stale = true }", "no name that the member looked up had changed"),
        ("reset = 'a'", "no connection was open"),
        ("partition = [['a'], ['b']]\nprotocol = 'tcp'", "no packet of that protocol"),
        ("partition = [['a'], ['judge']]\nrefuse = true", "no packet to refuse"),
        ("link = { from = 'a', to = 'b', mtu = 1400 }", "no packet was too large"),
        ("disk = { member = 'a', path = '/etc', fail = 1.0 }", "that path had no such request"),
        ("disk = { member = 'b', read_only = true }", "no such request as its `read_only` needs"),
        ("readdress = 'late'", "the member had yet to start"),
    ];
    let a = shell("a", "while sleep 1; do busybox ping -c1 10.0.0.2; echo >> /log; done");
    let b = shell("b", "while sleep 1; do getent hosts nobody; done");
    let mut episode = format!("{FREE}fork_at = '1s'\n{a}{b}{}start = '3s'\n{}", shell("late", "sleep 9"), judge(5));
    for (nth, (fault, _)) in cases.iter().enumerate() {
        episode += &format!("[[branch]]\nname = 'b{nth}'\n[[branch.fault]]\nat = '2s'\n{fault}\n");
    }
    let scratch = Scratch::new();
    assert_ne!(scratch.run(&episode, TWO_HOSTS).code, Some(0));
    for (nth, (fault, why)) in cases.iter().enumerate() {
        let report = scratch.report(&format!("episode.b{nth}"));
        assert!(
            report["outcome"] == "incomplete" && report["reason"].as_str().unwrap().contains(why),
            "{fault}: {report:#}"
        );
    }
}

#[test]
fn a_restart_policy_brings_back_a_member_that_a_fault_made_exit() {
    let db = shell("db", "echo up; while echo >> /log; do sleep 1; done; exit 3");
    let planned = faults(&[(5, "disk = { member = 'db', read_only = true }"), (8, "disk = { member = 'db' }")]);
    for (policy, code) in [("on-failure", 0), ("on-failure:1", 1), ("no", 1)] {
        let scratch = Scratch::new();
        scratch.run(&format!("{FREE}{db}restart = '{policy}'\n{}{planned}", judge(200)), TWO_HOSTS).exits(code);
        assert_eq!(scratch.stdout("episode", "db").lines().count() > 2, code == 0);
        scratch.check_replay("episode", &[]);
    }
    let (scratch, broken) = (Scratch::new(), shell("db", "exit 3"));
    scratch.run(&format!("{broken}restart = 'always'\n{}", judge(600)), &[]).exits(1);
    assert!(scratch.report("episode")["reason"].as_str().unwrap().contains("db keeps exiting with 3"));
}

#[test]
fn a_search_shrinks_a_cached_address_to_the_one_move() {
    let script = "sleep 1; db=$(getent ahostsv4 db | head -1 | cut -d' ' -f1); sleep 60; busybox ping -c1 $db";
    let sweep = "[[sweep]]\ncount = 8\nfaults = 3\nlasting = ['1s', '5s']\nmembers = ['db']\nactions = ['readdress', 'slow_lookup', 'read_only']\n";
    let db = shell("db", "while sleep 0.2; do getent hosts client; touch /log; done");
    let scratch = Scratch::new();
    scratch.write(
        "e.toml",
        format!("{FREE}fork_at = '3s'\n{db}{}{sweep}", verdict_member("client", &["sh", "-c", script])),
    );
    scratch.find_failure("e.toml", &[]);
    let shrunk = scratch.read("out/e.failure-1/branch.toml");
    assert!(shrunk.matches("[[fault]]").count() == 1 && shrunk.contains("readdress = \"db\""), "{shrunk}");
}

pub fn busy_peers() -> String {
    script("peer", "busy_peer.py", &["peer0", "peer1", "peer2"]) + "count = 3\nrestart = 'always'\n"
}

#[test]
fn faults_that_are_in_force_outlast_a_snapshot() {
    let planned = faults(&[
        (2, "lookup = { member = 'peer0', stale = true, delay = '2s' }"),
        (2, "link = { from = 'peer1', to = 'peer2', mtu = 1280 }"),
        (2, "disk = { member = 'peer2', path = '/data', flush = '3s' }"),
        (3, "readdress = 'peer1'"),
        (4, "partition = [['peer0'], ['peer2']]\nrefuse = true"),
    ]);
    let episode = format!("{FREE}fork_at = '6s'\n{}{}{planned}{BRANCHES}", busy_peers(), judge(12));
    check_like_a_plain_fork(&Scratch::new(), &episode, TWO_HOSTS);
}

/// The names of all actions that a sweep can generate for members.
pub fn all_actions() -> Vec<String> {
    let schema = serde_json::to_value(lockstep_episode::json_schema()).unwrap();
    let choices = schema["definitions"]["SweepAction"]["oneOf"].as_array().unwrap().iter();
    choices
        .map(|choice| choice["const"].as_str().unwrap().to_owned())
        .filter(|it| !["delete", "evict", "drain", "run"].contains(&&**it))
        .collect()
}

#[test]
fn all_kinds_of_fault_together_act_and_end_and_replay() {
    let (scratch, actions, count) = (Scratch::new(), all_actions(), 12);
    let sweep = format!(
        "[[sweep]]\ncount = {count}\nseed = 1\nfaults = 16\noverlap = 2\ngap = ['0s', '2s']\nlasting = ['2s', '4s']\ngrace = '1s'\n\
         actions = {actions:?}\nprocesses = ['python3']\nports = [7000]\npaths = ['/data']\n"
    );
    scratch.run(&format!("seed = 1\nfork_at = '3s'\n{}{}{sweep}", busy_peers(), judge(120)), TWO_HOSTS);
    let mut acted = BTreeSet::new();
    for name in (0..count).map(|nth| format!("episode.sweep-{nth}")) {
        let (report, record) = (scratch.report(&name), scratch.record(&name));
        let idle = Vec::from_iter(record.members.iter().flat_map(|it| &it.idle_faults).map(|it| it.at_ns));
        let missed = Vec::from_iter(record.unmet_needs.iter().flatten().map(|it| it.at_ns).chain(idle));
        let episode =
            lockstep_episode::load(&scratch.path("episode.toml"), lockstep_episode::Programs::OnTheFarm).unwrap();
        let branch = episode.branches.iter().find(|it| name.ends_with(&format!(".{}", it.name))).unwrap();
        let (misses, hits): (Vec<_>, _) =
            branch.faults.iter().filter(|it| !it.optional).partition(|it| missed.contains(&it.at_ns));
        assert_eq!(report["outcome"], if misses.is_empty() { "pass" } else { "untried" }, "{misses:?} {report:#}");
        acted.extend(
            hits.iter()
                .filter_map(|it| SweepAction::of(&it.action, episode.latency_ns))
                .map(|it| lockstep_api::word(it.0)),
        );
        for peer in ["peer0", "peer1", "peer2"] {
            assert_eq!(scratch.stdout(&name, peer).lines().last(), Some("broken:"), "{name} {peer}");
        }
        let replay = scratch.lockstep(&["replay", &format!("out/{name}"), "--json"]).stdout;
        assert_eq!(serde_json::from_str::<serde_json::Value>(&replay).unwrap()["digest"], report["digest"], "{name}");
    }
    assert_eq!(acted, BTreeSet::from_iter(actions));
}
