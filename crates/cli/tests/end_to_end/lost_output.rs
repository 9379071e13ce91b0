//! Reading a cluster that has lost a host, or is just ending.

use crate::support::{
    members::{member, verdict_member},
    nodes::{Nodes, kill},
};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[test]
fn no_reader_takes_what_a_lost_host_left_for_the_whole() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "controller"]);
    let mut agents = ["one", "two"].map(|name| (name, nodes.agent(name, 1)));
    let episode = ["a", "b"].map(|name| member(name, &["sh", "-c", &format!("echo {name} is up; sleep 1h")])).concat();
    let id = nodes.write("two.toml", episode).lockstep(&["start", "two.toml", "--spread=2", "--until=1s"]).ok();
    let host = nodes.status(&id)["members"]["a"]["host"].clone();
    let (name, agent) = agents.iter_mut().find(|(name, _)| host == *name).unwrap();
    kill(agent);
    *agent = nodes.agent(name, 1);
    assert_eq!(nodes.status(&id)["state"], "failed");

    assert_eq!(nodes.lockstep(&["logs", &id, "b"]).ok(), "b is up");
    for (args, shows_b) in [(&["logs", &id][..], true), (&["logs", &id, "a"], false), (&["explain", &id], false)] {
        let read = nodes.lockstep(args).exits(3);
        assert!(read.stderr.contains("no output or record of a:"), "{}", read.stderr);
        assert_eq!(read.stdout.contains("b is up"), shows_b);
    }
    nodes.lockstep(&["timeline", &id, "--out", "page.html"]).ok();
    assert!(["no output or record of a:", "b is up"].iter().all(|text| nodes.read("page.html").contains(text)));
    nodes.lockstep(&["timeline", &id, "--perfetto", "--out", "trace.json"]).ok();
    assert!(nodes.read("trace.json").contains("no output or record of a:"));
    let head = |path| nodes.ask(0, "HEAD", &format!("/v1/clusters/{id}/{path}")).unwrap();
    assert!(head("logs?member=a").contains("410 Gone"));
    assert!(head("output").contains("lockstep-lost-members: 1"));
}

#[test]
fn a_record_can_be_read_all_through_its_clusters_end() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "controller"]), nodes.agent("one", 1));
    nodes.write("nap.toml", verdict_member("m", &["sleep", "5"]));
    for _ in 0..10 {
        let (id, has_ended) = (nodes.lockstep(&["start", "nap.toml", "--until=4s"]).ok(), AtomicBool::new(false));
        let read = || {
            while !has_ended.load(Relaxed) {
                let answer = nodes.get(0, &format!("/v1/clusters/{id}/record")).unwrap();
                assert!(answer.contains("200 OK"), "{answer}");
            }
        };
        let ends = std::thread::scope(|scope| {
            (0..3).for_each(|_| drop(scope.spawn(read)));
            let ends = ["resume", "wait"].map(|command| nodes.lockstep(&[command, &id]));
            has_ended.store(true, Relaxed);
            ends
        });
        ends.into_iter().for_each(|end| drop(end.ok()));
    }
}
