//! A leader that is cut off costs no cluster.

use crate::support::eventually;
use crate::support::nodes::{Nodes, TOKEN, kill, napper, spawn};
use rustix::process::Signal;
use std::{
    io::{self, BufRead, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

/// Passes connections on until it is cut.
struct Relay(Arc<Mutex<Option<Vec<TcpStream>>>>);

impl Relay {
    fn new(from: &str, to: String) -> Self {
        let (listener, open) = (TcpListener::bind(from).unwrap(), Arc::new(Mutex::new(Some(Vec::new()))));
        let relay = Self(open.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (Some(open), Ok(far)) = (&mut *open.lock().unwrap(), TcpStream::connect(&to)) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    thread::spawn(move || drop((io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))));
                }
                open.push(near);
            }
        });
        relay
    }

    fn mend(&self) {
        *self.0.lock().unwrap() = Some(Vec::new());
    }

    fn cut(&self) {
        self.0.lock().unwrap().take().into_iter().flatten().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }
}

#[test]
fn a_leader_that_reaches_only_the_store_is_replaced_before_it_fences_a_host() {
    replace_a_leader(0);
}

#[test]
fn so_is_one_that_other_controllers_wait_for_in_vain() {
    replace_a_leader(3);
}

fn replace_a_leader(advertised: usize) {
    // Everybody knows the first controller by the relay's address.
    let nodes = Nodes::new(2);
    let relay = Relay::new(&nodes.controller_address(0), nodes.controller_address(2));
    let (flags, advertise) = (["--objects", "objects"], format!("http://{}", nodes.controller_address(advertised)));
    let _silent = TcpListener::bind(nodes.controller_address(3)).unwrap();
    let _first = nodes.controller(2, &[&flags[..], &["--advertise", &advertise]].concat());
    let (_second, _agent) = (nodes.follower(1, &flags, &advertise), nodes.agent("a", 2));
    nodes.write("e.toml", "[[member]]\nname = 'm'\ncommand = ['sleep', '1d']");
    let id = nodes.lockstep(&["start", "e.toml", "--until", "10s"]).ok();

    relay.cut();
    nodes.leader(&[1]);
    nodes.await_host("a", "state", "up");
    assert_eq!(nodes.status(&id)["state"], "paused");
}

#[test]
fn a_lone_controller_that_hears_nobody_fences_nobody() {
    outlast_a_cut(&["a", "b"]);
}

#[test]
fn nor_does_it_fence_its_only_host() {
    outlast_a_cut(&["a"]);
}

#[test]
fn a_command_that_already_waits_hears_that_the_only_host_has_stalled() {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let id = nodes.start(&format!("patience = '10s'\n{}", napper("e", 9999.0, 0)));
    let mut waiting = spawn(nodes.command(&["wait", &id]));
    agent.signal(Signal::STOP);
    assert_eq!(eventually("it is told", || waiting.0.try_wait().unwrap()).code(), Some(3));
    kill(&mut agent);
}

#[test]
fn a_bare_request_that_already_waits_hears_that_the_only_host_has_died() {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let mut waiting = wait_for(&nodes, &nodes.start(&napper("e", 9999.0, 0)));
    // Its request must come before the silence does.
    thread::sleep(Duration::from_secs(1));
    kill(&mut agent);
    let mut answer = String::new();
    waiting.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    waiting.read_to_string(&mut answer).unwrap();
    assert!(answer.contains(r#""state":"failed""#), "{answer}");
}

#[test]
fn one_that_waits_for_a_stalled_host_is_told_so_and_hears_of_a_failure_only_after_the_clusters_patience() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let ids = ["patience = '10s'", ""].map(|keys| nodes.start(&format!("{keys}\n{}", napper("e", 9999.0, 0))));
    let answer = |waiting: TcpStream| {
        waiting.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        io::read_to_string(waiting).unwrap()
    };
    let waiting = ids.each_ref().map(|id| wait_for(&nodes, id));
    agent.signal(Signal::STOP);
    let [hasty, patient] = waiting.map(answer);
    assert!(hasty.contains(r#""state":"failed""#) && hasty.contains("`patience` of 10s"), "{hasty}");
    assert!(patient.starts_with("HTTP/1.1 503") && patient.contains("`patience` of 10m"), "{patient}");
    agent.signal(Signal::CONT);
    assert_eq!(
        ids.map(|id| eventually("it answers", || Some(nodes.lockstep(&["status", &id, "--json"]))
            .filter(|it| it.code == Some(0)))
        .json()["state"]
            .clone()),
        ["failed", "running"]
    );
}

fn wait_for(nodes: &Nodes, id: &str) -> TcpStream {
    let mut stream = TcpStream::connect(nodes.controller_address(0)).unwrap();
    let headers = format!("Connection: close\r\nAuthorization: Bearer {TOKEN}");
    stream.write_all(format!("GET /v1/clusters/{id}/wait HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    stream
}

fn outlast_a_cut(hosts: &[&str]) {
    let nodes = Nodes::new(1);
    let relay = Relay::new(&nodes.controller_address(0), nodes.controller_address(1));
    let _controller = nodes.controller(1, &["--data", "data"]);
    let _agents = Vec::from_iter(hosts.iter().map(|host| nodes.agent(host, 2)));
    nodes.write("e.toml", "[[member]]\nname = 'm'\ncommand = ['sleep', '1d']");
    let id = nodes.lockstep(&["start", "e.toml", "--until", "10s"]).ok();
    // A request that the network partition ends is no sign of a client.
    let _waiting = wait_for(&nodes, &nodes.start(&napper("e", 9999.0, 0)));
    assert_eq!(nodes.status(&id)["state"], "paused");

    relay.cut();
    // A host that has hung up has 3 s.
    thread::sleep(Duration::from_secs(5));
    relay.mend();
    hosts.iter().for_each(|host| nodes.await_host(host, "state", "up"));
    assert_eq!(nodes.status(&id)["state"], "paused");
}

#[test]
fn an_agent_that_leaves_a_quiet_link_closes_it_only_once_it_has_another() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(1, &["--data", "data"]);
    let front = TcpListener::bind(nodes.controller_address(0)).unwrap();
    let _agent = spawn(nodes.command(&["agent", "--name", "a", "--data", "a"]));
    // Of all that the leader sends, only the head of its reply gets through.
    let upward = eventually("a link", || {
        let (mut near, far) = (front.accept().unwrap().0, TcpStream::connect(nodes.controller_address(1)).unwrap());
        let pass_head = |from: &TcpStream, mut to: &TcpStream| {
            let lines = io::BufReader::new(from).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            to.write_all((Vec::from_iter(lines).join("\r\n") + "\r\n\r\n").as_bytes()).ok()
        };
        near.peek(&mut [0]).ok().filter(|bytes| *bytes > 0)?;
        pass_head(&near, &far).and_then(|()| pass_head(&far, &near))?;
        near.peek(&mut [0]).ok().filter(|bytes| *bytes > 0)?;
        Some(thread::spawn(move || {
            let _ = io::copy(&mut near, &mut &far);
            let _ = io::copy(&mut near, &mut io::sink());
        }))
    });
    (0..3).for_each(|_| drop(front.accept()));
    assert!(!upward.is_finished());
    drop(front);
    let _relay = Relay::new(&nodes.controller_address(0), nodes.controller_address(1));
    eventually("it is closed", || upward.is_finished().then_some(()));
}
