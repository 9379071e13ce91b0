//! A command outlasts the loss of its requests and their answers, for as long as a leader answers it.

use crate::{
    late_requests::{deliver, read_request},
    support::{
        eventually,
        nodes::{Nodes, kill, napper, spawn},
    },
};
use rustix::process::Signal;
use serde_json::Value;
use std::{
    collections::HashMap,
    fs::File,
    io::Write,
    net::{TcpListener, TcpStream},
    process::Command,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

/// It stands for the minute that a command waits for a leader.
const PATIENCE: Duration = Duration::from_millis(250);

/// How often each request line has come.
type Counts = Arc<Mutex<HashMap<String, usize>>>;

/// Loses each request twice, and then its answer twice. More than a command's patience lies between the two of a pair.
fn lossy_proxy(nodes: &Nodes) -> (String, Counts) {
    let (listener, counts) = (TcpListener::bind((nodes.address, 0)).unwrap(), Counts::default());
    let (url, controller) = (format!("http://{}", listener.local_addr().unwrap()), nodes.controller_address(0));
    let serve = |mut caller: TcpStream, controller: &str, counts: &Counts| {
        let request = read_request(&caller)?;
        let line = request.lines().next()?.to_owned();
        // These are how a command learns that a farm is there, and that a leader is.
        let is_question = ["/v1/ping ", "/v1/token ", "/v1/requests/", "/healthz "].iter().any(|it| line.contains(it));
        let is_renewal = line.starts_with("PUT") && line.contains("/holds/");
        let nth = (!is_question && !is_renewal)
            .then(|| *counts.lock().unwrap().entry(line).and_modify(|it| *it += 1).or_insert(1));
        let answer = nth.is_none_or(|nth| nth > 2).then(|| deliver(controller, &request).ok()).flatten();
        if matches!(nth, Some(2 | 4)) {
            thread::sleep(PATIENCE + Duration::from_millis(50));
        }
        caller.write_all(answer.filter(|_| nth.is_none_or(|nth| nth > 4))?.as_bytes()).ok()
    };
    let counted = counts.clone();
    thread::spawn(move || {
        for caller in listener.incoming().map_while(Result::ok) {
            let (controller, counts) = (controller.clone(), counted.clone());
            thread::spawn(move || serve(caller, &controller, &counts));
        }
    });
    (url, counts)
}

fn hasty(nodes: &Nodes, args: &[&str]) -> Command {
    let mut command = nodes.command(args);
    command.env("LOCKSTEP_LEADER_PATIENCE_MS", PATIENCE.as_millis().to_string());
    command
}

/// Runs a command through a proxy of its own, and gives what it printed and the requests that it lost.
fn despite_losses(nodes: &Nodes, args: &[&str]) -> (String, String) {
    let (url, counts) = lossy_proxy(nodes);
    let output = hasty(nodes, args).env("LOCKSTEP_SERVER", url).output().unwrap();
    assert!(output.status.success(), "{args:?}: {output:?}");
    let counts = counts.lock().unwrap();
    assert!(counts.values().any(|count| *count >= 5), "{args:?}: {counts:?}");
    (String::from_utf8(output.stdout).unwrap().trim().to_owned(), format!("{:?}", counts.keys()))
}

fn ids(nodes: &Nodes) -> Vec<Value> {
    Vec::from_iter(nodes.lockstep(&["status", "--json"]).json_lines().iter().map(|it| it["id"].clone()))
}

#[test]
fn every_command_about_a_cluster_outlasts_two_lost_requests_and_two_lost_answers() {
    let nodes = &Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    nodes.write("e.toml", "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'echo hi; sleep 100']");
    let run = |args: &[&str]| despite_losses(nodes, args).0;
    let id = &run(&["start", "e.toml", "--until", "1s"]);
    thread::scope(|scope| {
        let copy = scope.spawn(|| run(&["fork", id, "--paused"]));
        scope.spawn(|| assert_eq!(run(&["logs", id, "m"]), "hi"));
        for args in
            [&["status", id][..], &["status"], &["warps", id], &["pause", id], &["hosts"], &["drain", "a", "--undo"]]
        {
            let args = args.to_vec();
            scope.spawn(move || run(&args));
        }
        let copy = copy.join().unwrap();
        eventually("the clusters of lost answers have gone", || (ids(nodes).len() == 2).then_some(()));
        run(&["rm", &copy]);
    });
    run(&["resume", id, "--until", "5s"]);
    assert_eq!((ids(nodes), &nodes.status(id)["clock_ns"]), (vec![id.clone().into()], &5_000_000_000u64.into()));
    assert!(despite_losses(nodes, &["hold", id, "true"]).1.contains("DELETE"));
    nodes.lockstep(&["resume", id]).ok();
    run(&["wait", id]);
}

#[test]
fn so_does_every_command_about_a_batch() {
    let nodes = &Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    nodes.write("e.toml", napper("e", 9999.0, 0));
    despite_losses(nodes, &["run", "e.toml", "--batch", "b", "--detach"]);
    assert_eq!(nodes.lockstep(&["batches", "--json"]).json_lines().len(), 1);
    for args in [&["batches"][..], &["cancel", "b"], &["cancel", "b", "--delete"]] {
        despite_losses(nodes, args);
    }
    assert!(nodes.lockstep(&["batches", "--json"]).json_lines().is_empty());
}

#[test]
fn a_long_start_keeps_its_cluster_through_restarts_of_the_leader_and_takes_it_along_if_it_is_killed() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.write("e.toml", napper("e", 9999.0, 0));
    let mut start = spawn(nodes.command(&["start", "e.toml", "--until", "30m", "--fresh"]));
    // An unclaimed cluster lasts 8 s, and its start is answered after 2 s.
    let await_clock = |seconds: u64| {
        let clusters = || nodes.lockstep(&["status", "--json"]).json_lines();
        let is_past = |it: &Value| nodes.status(it["id"].as_str().unwrap())["clock_ns"].as_u64() > Some(seconds << 30);
        eventually("it runs on", || clusters().into_iter().find(is_past))["id"].clone()
    };
    let id = await_clock(4);
    for seconds in [6, 16] {
        kill(&mut controller);
        controller = nodes.controller(0, &["--data", "data"]);
        assert_eq!((await_clock(seconds), ids(&nodes).len()), (id.clone(), 1));
    }
    assert!(start.0.try_wait().unwrap().is_none());
    kill(&mut start);
    eventually("it is removed", || ids(&nodes).is_empty().then_some(()));
}

#[test]
fn commands_say_that_they_wait_for_a_silent_host_and_go_on_once_it_is_back() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let id = &nodes.start(&napper("e", 9999.0, 0));
    agent.signal(Signal::STOP);
    nodes.await_host("a", "state", "silent");
    let commands = [
        &["resume", id][..],
        &["fork", id, "--paused"],
        &["fault", id, "clock", "m", "ahead=1s"],
        &["exec", id, "m", "true"],
        &["hold", id, "true"],
        &["logs", id],
    ];
    let mut running = commands.map(|args| {
        let errors = File::create(nodes.path(args[0])).unwrap();
        crate::support::Running(hasty(&nodes, args).stderr(errors).spawn().unwrap())
    });
    for args in commands {
        eventually("it says why", || {
            nodes.read(args[0]).contains("waiting: the farm does not hear host a").then_some(())
        });
    }
    thread::sleep(4 * PATIENCE);
    agent.signal(Signal::CONT);
    for (command, args) in running.iter_mut().zip(commands) {
        assert!(command.0.wait().unwrap().success(), "{args:?}: {}", nodes.read(args[0]));
    }
}

#[test]
fn so_do_a_fault_and_a_command_that_come_before_the_silence_shows_and_each_happens_once() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let id = &nodes.start(&napper("e", 9999.0, 0));
    let year = || nodes.lockstep(&["exec", id, "m", "--", "date", "+%Y"]).ok().parse::<u32>().unwrap();
    let first_year = year();
    agent.signal(Signal::STOP);
    let commands =
        [&["fault", id, "clock", "m", "ahead=366d"][..], &["exec", id, "m", "--", "sh", "-c", "echo x >> /x"]];
    let mut running = commands.map(|args| spawn(nodes.command(args)));
    nodes.await_host("a", "state", "lost");
    agent.signal(Signal::CONT);
    assert!(running.iter_mut().all(|command| command.0.wait().unwrap().success()));
    assert_eq!((year(), nodes.lockstep(&["exec", id, "m", "cat", "/x"]).ok()), (first_year + 1, "x".to_owned()));
}

#[test]
fn a_followed_log_outlasts_a_silent_host() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let script = "echo begun; until test -e /go; do sleep 0.1; done; echo ended";
    let id = &nodes
        .start(&format!("warp = 'off'\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', '{script}']"));
    let [lines, errors] = ["lines", "errors"].map(|name| File::create(nodes.path(name)).unwrap());
    let mut follow = hasty(&nodes, &["logs", id, "m", "--follow"]);
    let mut follow = crate::support::Running(follow.stdout(lines).stderr(errors).spawn().unwrap());
    eventually("it follows", || nodes.read("lines").contains("begun").then_some(()));
    agent.signal(Signal::STOP);
    eventually("it says why", || nodes.read("errors").contains("the farm does not hear host a").then_some(()));
    thread::sleep(4 * PATIENCE);
    agent.signal(Signal::CONT);
    // The member's end may cut the command short.
    nodes.lockstep(&["exec", id, "m", "touch", "/go"]);
    assert!(follow.0.wait().unwrap().success(), "{}", nodes.read("errors"));
    assert_eq!(nodes.read("lines"), "begun\nended\n");
}

#[test]
fn a_command_that_must_not_act_twice_says_that_it_may_have_acted() {
    let nodes = &Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.write("e.toml", "[[member]]\nname = 'm'\ncommand = ['sleep', '1d']");
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    for args in [&["fault", id.trim(), "kill", "m"][..], &["token", "create", "--team", "ci"]] {
        let (url, counts) = lossy_proxy(nodes);
        let output = hasty(nodes, args).env("LOCKSTEP_SERVER", url).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(3) && said.contains("may have taken effect"), "{args:?}: {output:?}");
        assert!(counts.lock().unwrap().iter().all(|(line, count)| !line.starts_with("POST") || *count == 1));
    }
}
