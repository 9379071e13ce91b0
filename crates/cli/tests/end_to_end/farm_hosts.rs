//! Nodes on machines that are not set up as the tests' usually are.

use crate::support::nodes::{Nodes, napper, spawn};
use crate::support::{BINARY, Scratch, eventually};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

#[test]
fn files_that_nothing_uses_give_way_on_a_small_disk() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    for build in 0..4 {
        let batch = format!("build{build}");
        nodes.write("server", vec![build; 20 << 20]);
        nodes.submit(&batch, &(napper("e", 0.0, 0) + "files = { '/server' = 'server' }"), &[]);
        eventually("it has run", || (nodes.batch(&batch)["state"] == "finished").then_some(()));
        assert_eq!(nodes.batch(&batch)["passed"], 1);
    }
}

#[test]
fn an_agent_beside_its_controller_gives_an_address_that_other_machines_can_reach() {
    let nodes = Nodes::new(0);
    let script = "ip link set lo up && ip link add here type veth peer name there && ip link set there up && \
        ip address add 192.0.2.1/24 dev here && ip link set here up && \
        until ip link show here | grep -q 'state UP'; do sleep 0.05; done && \
        exec unshare --map-user=1000 --map-group=1000 sh -c \"$1\" \"$0\"";
    let farm = "export LOCKSTEP_SERVER=https://127.0.1.1:7480
        \"$0\" controller --listen 0.0.0.0:7480 --data c & c=$!
        \"$0\" agent --name a --data a & a=$!
        for _ in $(seq 600); do \"$0\" hosts --json | grep address && break; sleep 0.1; done; kill $a $c; wait";
    let mut command = nodes.other_command("unshare", &["--map-root-user", "--net", "sh", "-c", script, BINARY, farm]);
    let said = command.output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("\"192.0.2.1:"), "{said:?}");
}

#[test]
fn an_agent_waits_for_its_controller_to_be_upgraded() {
    let nodes = Nodes::new(1);
    let old = TcpListener::bind(nodes.controller_address(0)).unwrap();
    let mut agent = spawn(nodes.command(&["agent", "--name", "a", "--data", "a"]));
    let body = r#"{"kind":"bad_input","message":"the agent speaks version 9, and the controller 2"}"#;
    let (mut stream, _) = old.accept().unwrap();
    BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
    write!(stream, "HTTP/1.1 400 Bad Request\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    drop((stream, old));
    let _controller = nodes.controller(0, &["--data", "data"]);
    eventually("it joins", || {
        assert_eq!(agent.0.try_wait().unwrap(), None);
        nodes.host("a")
    });
}

#[test]
fn https_on_loopback_gets_an_error_that_says_to_use_http() {
    let nodes = Nodes::new(1);
    let address = nodes.controller_address(0).to_string();
    let url = format!("https://{address}");
    let refusal = nodes.lockstep(&["controller", "--data", "data", "--listen", &address, "--advertise", &url]).exits(2);
    assert!(refusal.stderr.contains("needs http://"), "{}", refusal.stderr);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let refusal = nodes.lockstep(&["hosts", "--server", &url]).exits(3);
    assert!(refusal.stderr.contains("needs http://"), "{}", refusal.stderr);
}

#[test]
fn up_refuses_a_short_token_off_loopback() {
    let scratch = Scratch::new();
    scratch.shell("mkdir farm && echo a > farm/token");
    // No machine has this address, so nothing is served even if the token passes.
    let refusal = scratch.lockstep(&["up", "--data", "farm", "--listen", "192.0.2.1:0"]).exits(2);
    assert!(refusal.stderr.contains("24 characters"), "{}", refusal.stderr);
}
