//! An etcd member that comes back on an old or empty disk votes, and etcd then forgets commits. The farm must not.

use crate::support::nodes::{Nodes, kill, napper};
use crate::support::{eventually, files_in};
use rustix::process::Signal;
use std::collections::HashSet;

/// Member 2 misses some commits. Then member 0 dies, and member 1 loses them by `forget` and elects member 2.
fn nothing_confirmed_is_undone(forget: &str, leader_lives: bool) {
    let nodes = Nodes::new(1);
    let mut etcd = [0, 1, 2].map(|index| nodes.etcd(index));
    let endpoints = [0, 1, 2].map(|index| nodes.etcd_url(index)).join(",");
    let flags = ["--etcd", &endpoints, "--objects", "objects"];
    let (mut controller, _agent) = (nodes.controller(0, &flags), nodes.agent("a", 4));
    let endless = napper("endless", 9999.0, 0);
    nodes.submit("removed", &napper("e", 0.0, 0), &[]);
    nodes.submit("cancelled", &endless, &[]);
    let batch_keys = |member: usize| {
        let get = ["--endpoints", &nodes.etcd_url(member), "get", "--prefix", "--keys-only", "/lockstep/batch/"];
        let read = || nodes.other_command("etcdctl", &get).output().ok().filter(|output| output.status.success());
        String::from_utf8(eventually("etcd answers", read).stdout).unwrap()
    };
    assert!([1, 2].map(batch_keys).iter().all(|keys| keys.contains("cancelled")));
    etcd[1..].iter_mut().for_each(kill);
    nodes.shell("cp -a --sparse=always etcd1 old");
    etcd[1] = nodes.etcd(1);
    batch_keys(1);

    nodes.submit("finished", &napper("e", 0.0, 0), &["--repeat", "3"]);
    let collect = || nodes.collect("finished", 0).into_iter().collect::<HashSet<_>>();
    let verdicts = collect();
    nodes.lockstep(&["cancel", "cancelled"]).ok();
    nodes.lockstep(&["cancel", "removed", "--delete"]).ok();
    nodes.submit("accepted", &endless, &[]);

    controller.signal(Signal::STOP);
    etcd[..2].iter_mut().for_each(kill);
    nodes.shell(forget);
    etcd[1] = nodes.etcd(1);
    // A new member refuses to start if it can reach one that knows it.
    eventually("member 1 has a disk", || files_in(nodes.path("etcd1/member/wal")).pop());
    etcd[2] = nodes.etcd(2);
    assert!(!batch_keys(2).contains("finished"), "etcd has forgotten nothing");
    if leader_lives {
        controller.signal(Signal::CONT);
    } else {
        kill(&mut controller);
        controller = nodes.controller(0, &flags);
    }

    assert_eq!(collect(), verdicts);
    assert!(batch_keys(2).contains("accepted"));
    assert_eq!(nodes.batch("accepted")["state"], "running");
    assert_eq!(nodes.batch("cancelled")["state"], "cancelled");
    assert!(nodes.get(0, "/v1/batches/removed").unwrap().contains("404 Not Found"));
    nodes.lockstep(&["run", "finished.toml"]).ok();
    drop(controller);
}

#[test]
fn a_member_votes_on_an_empty_disk_under_a_living_leader() {
    nothing_confirmed_is_undone("rm -r etcd1", true);
}

#[test]
fn a_member_votes_on_an_old_disk_and_the_leader_dies() {
    nothing_confirmed_is_undone("rm -r etcd1; mv old etcd1", false);
}

#[test]
fn every_member_that_is_left_has_an_empty_disk() {
    nothing_confirmed_is_undone("rm -r etcd1 etcd2", true);
}

#[test]
fn a_controller_on_another_etcd_keeps_results_for_as_long_as_was_promised() {
    let nodes = Nodes::new(1);
    let flags = ["--etcd", &nodes.etcd_url(0), "--objects", "objects"];
    let (mut etcd, mut first, _agent) = (nodes.lone_etcd(), nodes.controller(0, &flags), nodes.agent("a", 1));
    for batch in ["kept", "removed"] {
        nodes.submit(batch, &napper("e", 0.0, 0), &[]);
    }
    let [verdicts, _] = ["kept", "removed"].map(|batch| nodes.collect(batch, 0));
    kill(&mut first);
    kill(&mut etcd);
    nodes.shell("rm -r default.etcd");

    let (_etcd, _second) = (nodes.lone_etcd(), nodes.controller(0, &[&flags[..], &["--retention", "1s"]].concat()));
    // A sweep goes by the batches' names.
    nodes.lockstep(&["cancel", "removed", "--delete"]).ok();
    eventually("it has swept", || (nodes.path("objects/v1/results").read_dir().unwrap().count() < 2).then_some(()));
    assert_eq!(nodes.collect("kept", 0), verdicts);
}
