//! Commands go on when their controller is killed and started again.

use crate::farm_requests::cluster_ids;
use crate::support::nodes::{Nodes, kill};
use crate::support::{Running, eventually};
use std::{
    io::{BufRead, BufReader, Read, read_to_string},
    net::TcpListener,
    process::{ChildStdout, Stdio},
};

const DATA: &[&str] = &["--data", "data"];

fn begin(nodes: &Nodes, args: &[&str]) -> (Running, BufReader<ChildStdout>) {
    let mut running = Running(nodes.command(args).stdout(Stdio::piped()).spawn().unwrap());
    let output = BufReader::new(running.0.stdout.take().unwrap());
    (running, output)
}

#[test]
fn a_first_request_that_is_reset_or_closed_is_sent_again_but_not_one_that_is_refused() {
    for is_read in [false, true] {
        let nodes = Nodes::new(1);
        assert!(nodes.lockstep(&["hosts"]).exits(3).stderr.contains("no controller has answered yet"));
        let listener = TcpListener::bind(nodes.controller_address(0)).unwrap();
        let (mut asking, _output) = begin(&nodes, &["hosts"]);
        let (mut connection, _) = listener.accept().unwrap();
        assert_ne!(connection.read(&mut vec![0; if is_read { 4096 } else { 1 }]).unwrap(), 0);
        drop((listener, connection));
        let _controller = nodes.controller(0, DATA);
        assert!(asking.0.wait().unwrap().success());
    }
}

#[test]
fn a_start_is_made_again_and_leaves_one_cluster() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, DATA), nodes.agent("a", 2));
    let waiter = "command = ['sh', '-c', 'until [ -e /go ]; do sleep 0.1; done']";
    nodes.write("e.toml", format!("warp = 'off'\n[[member]]\nname = 'm'\nverdict = true\n{waiter}"));
    let (mut starting, output) = begin(&nodes, &["start", "e.toml", "--fresh", "--until", "30m"]);
    let first = eventually("it is placed", || cluster_ids(&nodes).pop_first());
    kill(&mut controller);
    let _controller = nodes.controller(0, DATA);
    let second = eventually("it is placed again", || {
        assert_eq!(starting.0.try_wait().unwrap(), None);
        cluster_ids(&nodes).into_iter().find(|id| *id != first)
    });
    let exit = eventually("it has its verdict", || {
        // The member may not have booted yet, or may end before this command does.
        nodes.lockstep(&["exec", &second, "m", "--", "touch", "/go"]);
        starting.0.try_wait().unwrap()
    });
    assert_eq!((exit.code(), read_to_string(output).unwrap().trim()), (Some(0), &*second));
    eventually("the first has gone", || cluster_ids(&nodes).iter().eq([&second]).then_some(()));
}

#[test]
fn a_followed_log_has_each_line_once() {
    let nodes = Nodes::new(1);
    let (mut controller, _agents) = (nodes.controller(0, DATA), ["a", "b"].map(|name| nodes.agent(name, 2)));
    let counter = "command = ['sh', '-c', 'for n in 1 2 3; do echo $n; echo same; sleep 10; done']";
    nodes.write("e.toml", format!("spread = 2\n[[member]]\nname = 'm'\ncount = 2\nverdict = true\n{counter}"));
    let id = nodes.lockstep(&["start", "e.toml", "--fresh", "--until", "5s"]).ok();
    let (mut following, output) = begin(&nodes, &["logs", &id, "--follow", "--json"]);
    let (mut lines, mut read) = (output.lines().map(Result::unwrap), Vec::new());
    for until in ["15s", "1m"] {
        read.extend(lines.by_ref().take(4));
        kill(&mut controller);
        controller = nodes.controller(0, DATA);
        ["a", "b"].iter().for_each(|host| nodes.await_host(host, "state", "up"));
        nodes.lockstep(&["resume", &id, "--until", until]).ok();
    }
    read.extend(lines);
    assert!(following.0.wait().unwrap().success());
    let read = Vec::from_iter(read.iter().map(|line| serde_json::from_str::<lockstep_api::LogLine>(line).unwrap()));
    for member in ["m0", "m1"] {
        let own = Vec::from_iter(read.iter().filter(|line| line.member == member).map(|line| &*line.text));
        assert_eq!(own, ["1", "same", "2", "same", "3", "same"]);
    }
}
