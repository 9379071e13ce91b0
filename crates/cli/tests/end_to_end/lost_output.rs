//! Reading a cluster that has lost a host, or is just starting or ending.

use crate::support::{
    eventually,
    members::{member, verdict_member},
    nodes::{Nodes, kill, spawn},
};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[test]
fn no_reader_takes_what_a_lost_host_left_for_the_whole() {
    let nodes = Nodes::new(1);
    nodes.shell("mkdir spool");
    let mut controller =
        nodes.command(&["controller", "--listen", &nodes.controller_address(0), "--data", "controller"]);
    controller.env("TMPDIR", nodes.path("spool"));
    let _controller = spawn(controller);
    nodes.leader(&[0]);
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
    assert!(["logs", "output"].iter().all(|path| head(path).contains("lockstep-lost-members: 1")));

    // Another failure is not taken for the loss.
    nodes.shell("mv spool gone");
    let read = nodes.lockstep(&["logs", &id]).exits(3);
    assert!(read.stderr.contains("TMPDIR") && read.stderr.contains("spool"), "{}", read.stderr);
}

#[test]
fn readers_get_what_is_left_and_hear_of_the_rest_all_through_the_loss_of_a_host() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "controller"]);
    let mut agents = ["one", "two"].map(|name| (name, nodes.agent(name, 1)));
    let talker = |name| member(name, &["sh", "-c", &format!("echo {name} is up; sleep 20; echo late; sleep 1h")]);
    nodes.write("two.toml", ["a", "b"].map(talker).concat());
    for _ in 0..3 {
        let id = nodes.lockstep(&["start", "two.toml", "--spread=2", "--until=30s"]).ok();
        let (host, has_ended) = (nodes.status(&id)["members"]["b"]["host"].clone(), AtomicBool::new(false));
        let ask = |path| {
            while !has_ended.load(Relaxed) {
                let answer = nodes.ask(0, "HEAD", &format!("/v1/clusters/{id}/{path}")).unwrap();
                assert!(!answer.contains("409 Conflict"), "{path}: {answer}");
            }
        };
        let print = || {
            while !has_ended.load(Relaxed) {
                let read = nodes.lockstep(&["logs", &id, "--until=10s"]);
                if !read.stdout.contains("b is up") {
                    read.exits(3);
                }
            }
        };
        let state = std::thread::scope(|scope| {
            ["logs", "output"].into_iter().for_each(|path| drop(scope.spawn(move || ask(path))));
            (0..6).for_each(|_| drop(scope.spawn(print)));
            let loss = scope.spawn(|| {
                nodes.lockstep(&["logs", &id]).ok();
                let (name, agent) = agents.iter_mut().find(|(name, _)| host == *name).unwrap();
                kill(agent);
                *agent = nodes.agent(name, 1);
                nodes.status(&id)["state"].clone()
            });
            let state = loss.join();
            has_ended.store(true, Relaxed);
            state.unwrap()
        });
        assert_eq!(state, "failed");
    }
}

#[test]
fn a_cluster_can_be_read_as_soon_as_it_is_listed() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "controller"]), nodes.agent("one", 1));
    nodes.write("big.toml", member("m", &["sleep", "1h"]) + "files = { '/big' = 'big' }\n");
    for path in ["record", "logs", "warps", "output"] {
        nodes.shell(&format!("yes {path} | head -c 30M > big"));
        let id = std::thread::scope(|scope| {
            let start = scope.spawn(|| nodes.lockstep(&["start", "big.toml", "--until=1s"]).ok());
            let id = eventually("it is listed", || {
                let listing = nodes.get(0, "/v1/clusters")?;
                let clusters: serde_json::Value = serde_json::from_str(listing.split_once("\r\n\r\n")?.1).ok()?;
                Some(clusters[0]["id"].as_str()?.to_owned())
            });
            let answer = nodes.ask(0, "HEAD", &format!("/v1/clusters/{id}/{path}")).unwrap();
            assert!(answer.contains("200 OK"), "{path}: {answer}");
            start.join().unwrap()
        });
        nodes.lockstep(&["rm", &id]).ok();
    }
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

#[test]
fn a_cluster_has_no_verdict_if_a_cleaner_has_taken_a_quiet_members_output() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("e.toml", "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'echo ready; sleep 100']");
    for (harm, outcome) in [("rm m.stdout", "cluster-failed"), (": > m.stdout", "cluster-failed"), ("true", "pass")] {
        let id = nodes.lockstep(&["start", "e.toml", "--until", "50s"]).ok();
        assert_eq!(nodes.lockstep(&["logs", &id, "m"]).ok(), "ready");
        nodes.shell(&format!("cd {} && {harm}", nodes.parts_folder("a").join(&id).display()));
        nodes.lockstep(&["resume", &id]);
        assert!(nodes.lockstep(&["wait", &id]).stdout.starts_with(outcome), "{harm}");
    }
}
