//! Requests that arrive after their clients have given them up, and given other orders.

use crate::support::{
    eventually,
    nodes::{Nodes, TOKEN, kill, napper, spawn},
};
use rustix::process::Signal;
use serde_json::json;
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};

/// Stands before the controller, and hands each request that would change something to the test instead.
struct Proxy {
    url: String,
    kept: mpsc::Receiver<(String, TcpStream)>,
}

impl Proxy {
    fn new(nodes: &Nodes) -> Self {
        Self::keeping(nodes, |request| !request.starts_with("GET"))
    }

    fn keeping(nodes: &Nodes, is_kept: fn(&str) -> bool) -> Self {
        let (listener, (keep, kept)) = (TcpListener::bind((nodes.address, 0)).unwrap(), mpsc::channel());
        let (url, controller) = (format!("http://{}", listener.local_addr().unwrap()), nodes.controller_address(0));
        std::thread::spawn(move || {
            for mut caller in listener.incoming().map_while(Result::ok) {
                let Some(request) = read_request(&caller) else { continue };
                if is_kept(&request) {
                    keep.send((request, caller)).unwrap();
                } else if let Ok(mut farm) = TcpStream::connect(&controller) {
                    let _ = farm.write_all(request.as_bytes()).and_then(|()| std::io::copy(&mut farm, &mut caller));
                }
            }
        });
        Self { url, kept }
    }

    fn next(&self) -> (String, TcpStream) {
        eventually("a request is kept", || self.kept.try_recv().ok())
    }

    /// The request of a command that was killed as it waited.
    fn abandoned(&self, nodes: &Nodes, args: &[&str]) -> String {
        let mut command = spawn(nodes.command(&[args, &["--server", &self.url]].concat()));
        let (request, _caller) = self.next();
        kill(&mut command);
        request
    }
}

pub fn read_request(caller: &TcpStream) -> Option<String> {
    let mut reader = BufReader::new(caller);
    let head = Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    head.first()?;
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut request = format!("{}\r\nconnection: close\r\n\r\n", head.join("\r\n"));
    reader.take(length.unwrap_or(0)).read_to_string(&mut request).ok().map(|_| request)
}

pub fn deliver(controller: &str, request: &str) -> std::io::Result<String> {
    let (mut stream, mut answer) = (TcpStream::connect(controller)?, String::new());
    stream.write_all(request.as_bytes())?;
    stream.read_to_string(&mut answer).map(|_| answer)
}

fn status_of(nodes: &Nodes, request: &str) -> String {
    deliver(&nodes.controller_address(0), request).unwrap().split(' ').nth(1).unwrap().to_owned()
}

#[test]
fn an_order_whose_caller_has_gone_undoes_no_later_one_under_any_leader() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (id, proxy) = (nodes.start(&napper("slow", 999.0, 0)), Proxy::new(&nodes));
    nodes.write("gone.toml", napper("quick", 0.0, 0));
    let submit = ["run", "gone.toml", "--detach", "--batch", "gone"];
    let late = [&["pause", &id][..], &["drain", "a"], &submit].map(|args| proxy.abandoned(&nodes, args));
    for args in [&["resume", &id][..], &["drain", "a", "--undo"], &submit, &["cancel", "gone", "--delete"]] {
        nodes.lockstep(args).ok();
    }
    let nothing_changes = || {
        let answers = late.each_ref().map(|request| status_of(&nodes, request));
        assert_eq!(nodes.status(&id)["state"], "running");
        assert_eq!(nodes.host("a").unwrap()["state"], "up");
        assert!(nodes.get(0, "/v1/batches/gone").unwrap().contains("not_found"));
        assert_eq!(answers, ["412"; 3]);
    };
    nothing_changes();
    kill(&mut controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    nothing_changes();
}

#[test]
fn an_order_whose_caller_still_waits_is_obeyed_whatever_overtakes_it() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (id, proxy) = (nodes.start(&napper("slow", 999.0, 0)), Proxy::new(&nodes));
    let mut resume = spawn(nodes.command(&["resume", &id, "--server", &proxy.url]));
    for nth in 0.. {
        let (request, mut caller) = proxy.next();
        if nth == 0 {
            kill(&mut controller);
            controller = nodes.controller(0, &["--data", "data"]);
        }
        nodes.lockstep(&["pause", &id]).ok();
        let answer = deliver(&nodes.controller_address(0), &request).unwrap();
        caller.write_all(answer.as_bytes()).unwrap();
        if !answer.contains("overtaken") {
            assert_eq!(nth, 3, "{answer}");
            break;
        }
    }
    assert!(resume.0.wait().unwrap().success());
    assert_eq!(nodes.status(&id)["state"], "running");
}

#[test]
fn a_hold_whose_caller_has_gone_runs_no_cluster_that_was_paused_since() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let id = nodes.start("member = [{ name = 'm', command = ['sleep', '1000'] }]\nwarp = 'off'");
    let holds = format!("/v1/clusters/{id}/holds");
    let hold = nodes.call("POST", &holds, &json!({ "lease_ms": 600_000 }))["id"].clone();
    let ping = nodes.get(0, "/v1/ping").unwrap();
    let moment = ping.lines().find(|line| line.starts_with("lockstep-moment")).unwrap();
    let late = |target: &str, run: bool| {
        let body = json!({ "lease_ms": 600_000, "run": run }).to_string();
        let head = format!("Authorization: Bearer {TOKEN}\r\nContent-Type: application/json\r\n{moment}");
        status_of(&nodes, &format!("{target} HTTP/1.0\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()))
    };
    let paused = nodes.lockstep(&["pause", &id, "--json"]).json();
    let (take, renew) = (format!("POST {holds}"), format!("PUT {holds}/{hold}"));
    let answers = [late(&take, true), late(&renew, true), late(&renew, false)];
    assert_eq!(nodes.status(&id), paused);
    assert_eq!(answers, ["412", "412", "200"]);
    let next = hold.as_u64().unwrap() + 1;
    eventually("the refused hold has ended", || {
        let renewed = nodes.call("PUT", &format!("{holds}/{next}"), &json!({ "lease_ms": 600_000 }));
        (renewed["kind"] == "conflict").then_some(())
    });
}

#[test]
fn a_first_try_that_outlasts_its_leader_is_refused_and_no_try_is_stored() {
    let nodes = Nodes::new(1);
    let start = || nodes.controller(0, &["--objects", "objects"]);
    let (mut controller, _agent) = (start(), nodes.agent("a", 1));
    let ping = format!("curl -sfo /dev/null -H 'Authorization: Bearer {TOKEN}' -w '%header{{lockstep-moment}}'");
    let moment = || nodes.shell(&format!("{ping} http://{}/v1/ping", nodes.controller_address(0)));
    let drain = |nth: &str, moment: &str| {
        let head = format!("Authorization: Bearer {TOKEN}\r\nLockstep-Try: {nth}\r\nLockstep-Moment: {moment}");
        let body = "Content-Type: application/json\r\nContent-Length: 14\r\n\r\n{\"drain\":true}";
        status_of(&nodes, &format!("PUT /v1/hosts/a/drain HTTP/1.0\r\n{head}\r\n{body}"))
    };
    let first = moment();
    kill(&mut controller);
    let _controller = start();
    nodes.await_host("a", "state", "up");
    assert_eq!([drain("7.0", &first), drain("7.1", &moment()), drain("7.0", &moment())], ["412", "200", "409"]);
    assert_eq!(drain("8.1", &moment()), "200");
    assert_eq!(nodes.shell("grep -rls tries objects/state || true"), "");
    let answers = ["7.2", "7.1", "8.0", "7.3", "9.0"].map(|nth| drain(nth, &moment()));
    assert_eq!(answers, ["200", "409", "409", "200", "200"]);
}

#[test]
fn a_later_leader_knows_which_tries_without_a_moment_were_overtaken() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let drain = |nth: &str| {
        let head = format!("Authorization: Bearer {TOKEN}\r\nLockstep-Try: {nth}");
        let body = "Content-Type: application/json\r\nContent-Length: 14\r\n\r\n{\"drain\":true}";
        status_of(&nodes, &format!("PUT /v1/hosts/a/drain HTTP/1.0\r\n{head}\r\n{body}"))
    };
    assert_eq!(["7.1", "7.2", "8.1"].map(drain), ["200"; 3]);
    for _ in 0..2 {
        kill(&mut controller);
        controller = nodes.controller(0, &["--data", "data"]);
        nodes.lockstep(&["drain", "a", "--undo"]).ok();
        assert_eq!(["7.0", "7.1", "8.0"].map(drain), ["409"; 3]);
        nodes.await_host("a", "state", "up");
        assert_eq!(["7.3", "9.0"].map(drain), ["200"; 2]);
    }
}

#[test]
fn an_order_that_was_often_overtaken_still_names_its_leader() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let proxy = Proxy::new(&nodes);
    let mut drain = spawn(nodes.command(&["drain", "a", "--server", &proxy.url]));
    let answers = [0, 1, 2, 3, 4].map(|nth| {
        let (request, mut caller) = proxy.next();
        if nth == 3 {
            kill(&mut controller);
            controller = nodes.controller(0, &["--data", "data"]);
        }
        nodes.lockstep(&["drain", "a", "--undo"]).ok();
        let answer = deliver(&nodes.controller_address(0), &request).unwrap();
        caller.write_all(answer.as_bytes()).unwrap();
        answer.split(' ').nth(1).unwrap().to_owned()
    });
    assert_eq!(answers, ["412", "412", "412", "412", "200"]);
    assert!(drain.0.wait().unwrap().success());
}

#[test]
fn a_try_that_named_no_moment_stays_overtaken_though_pings_are_fresh_again() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let proxy = Proxy::new(&nodes);
    let mut drain = spawn(nodes.command(&["drain", "a", "--server", &proxy.url]));
    let refusal = json!({ "kind": "overtaken", "message": "its ping was stale" });
    let late = loop {
        let (request, mut caller) = proxy.next();
        if !request.contains("lockstep-moment") {
            break request;
        }
        write!(caller, "HTTP/1.1 412 Precondition Failed\r\nconnection: close\r\n\r\n{refusal}").unwrap();
    };
    let (request, mut caller) = proxy.next();
    caller.write_all(deliver(&nodes.controller_address(0), &request).unwrap().as_bytes()).unwrap();
    assert!(drain.0.wait().unwrap().success());
    nodes.lockstep(&["drain", "a", "--undo"]).ok();
    kill(&mut controller);
    let _controller = nodes.controller(0, &["--data", "data"]);
    assert_eq!(status_of(&nodes, &late), "409");
}

#[test]
fn a_hold_outlasts_a_proxys_error() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (id, proxy) = (nodes.start(&napper("slow", 999.0, 0)), Proxy::new(&nodes));
    let mut hold = spawn(nodes.command(&["hold", "--server", &proxy.url, &id, "sleep", "60"]));
    let (take, mut caller) = proxy.next();
    caller.write_all(deliver(&nodes.controller_address(0), &take).unwrap().as_bytes()).unwrap();
    proxy.next().1.write_all(b"HTTP/1.1 502 Bad Gateway\r\nconnection: close\r\n\r\n").unwrap();
    let (renewal, mut caller) = proxy.next();
    nodes.lockstep(&["rm", &id]).ok();
    let _ = caller.write_all(deliver(&nodes.controller_address(0), &renewal).unwrap().as_bytes());
    assert!(!hold.0.wait().unwrap().success());
}

#[test]
fn a_wait_outlasts_a_proxys_time_outs() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (id, proxy) = (nodes.start(&napper("slow", 1.0, 0)), Proxy::keeping(&nodes, |it| it.contains("/wait ")));
    let mut wait = spawn(nodes.command(&["wait", &id, "--server", &proxy.url]));
    for status in [504, 502, 503] {
        write!(proxy.next().1, "HTTP/1.1 {status} Sorry\r\nconnection: close\r\n\r\n").unwrap();
    }
    let (request, mut caller) = proxy.next();
    caller.write_all(deliver(&nodes.controller_address(0), &request).unwrap().as_bytes()).unwrap();
    assert!(wait.0.wait().unwrap().success());
}

#[test]
fn a_proxy_that_could_not_see_a_streams_cut_gets_none() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let id = nodes.start(&napper("slow", 999.0, 0));
    let ask = |(path, version)| {
        let head = format!("Authorization: Bearer {TOKEN}\r\nConnection: close");
        status_of(&nodes, &format!("GET /v1/clusters/{id}{path} HTTP/{version}\r\n{head}\r\n\r\n"))
    };
    let asked = [("/logs", "1.0"), ("/output", "1.0"), ("/logs", "1.1"), ("", "1.0")];
    assert_eq!(asked.map(ask), ["400", "400", "200", "200"]);
}

#[test]
fn a_reader_misses_no_verdict_that_a_restore_has_numbered_anew() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    for (name, code) in [("bad", 1), ("one", 0), ("two", 0)] {
        nodes.write(&format!("{name}.toml"), napper(name, 0.0, code));
    }
    nodes.lockstep(&["run", "bad.toml", "one.toml", "two.toml", "--batch", "b", "--out", "first"]).exits(1);
    let verdicts = nodes.get(0, "/v1/batches/b/verdicts").unwrap();
    let line = |name| verdicts.lines().find(|line| line.contains(&format!("\"name\":\"{name}\""))).unwrap();
    let (before, after) = (line("one"), ["bad", "two", "one"].map(|name| format!("{}\n", line(name))));
    let Proxy { url, kept } = Proxy::keeping(&nodes, |request| request.contains("/verdicts?"));
    let cut = format!("HTTP/1.1 200 OK\r\ncontent-length: 9999999\r\n\r\n{before}\n");
    std::thread::spawn(move || {
        kept.recv().unwrap().1.write_all(cut.as_bytes()).unwrap();
        for (request, mut caller) in kept {
            let from: usize = request.split_once("from=").unwrap().1[..1].parse().unwrap();
            let _ = write!(caller, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{}", after[from..].concat());
        }
    });
    let printed = nodes.lockstep(&["collect", "b", "--server", &url]).exits(1).stdout;
    assert!(printed.contains("2 passed, 1 failed"), "{printed}");
}

#[test]
fn an_interrupt_ends_a_hold_whose_release_gets_no_answer() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (id, proxy) = (nodes.start(&napper("slow", 999.0, 0)), Proxy::keeping(&nodes, |it| it.starts_with("DELETE")));
    for is_in_its_command in [false, true] {
        let script = if is_in_its_command { "touch begun; exec sleep 999" } else { "true" };
        let mut hold = spawn(nodes.command(&["hold", "--server", &proxy.url, &id, "--", "sh", "-c", script]));
        if is_in_its_command {
            eventually("it has begun", || nodes.path("begun").exists().then_some(()));
        }
        let _release = (!is_in_its_command).then(|| proxy.next());
        hold.signal(Signal::TERM);
        assert_eq!(eventually("it has ended", || hold.0.try_wait().unwrap()).code(), Some(130));
    }
}

#[test]
fn a_start_or_a_fork_whose_caller_has_gone_leaves_no_cluster() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let (id, proxy) = (nodes.start(&napper("slow", 999.0, 0)), Proxy::new(&nodes));
    nodes.write("late.toml", napper("late", 999.0, 0));
    for args in [["start", "late.toml"], ["fork", &id]] {
        assert_eq!(status_of(&nodes, &proxy.abandoned(&nodes, &args)), "200");
    }
    let list = || nodes.lockstep(&["status", "--json"]).ok();
    assert!(eventually("one is left", || Some(list()).filter(|left| left.lines().count() < 2)).contains(&id));
}

#[test]
fn a_fork_or_a_removal_whose_reply_is_lost_is_sent_again_and_counts_once() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    let id = nodes.start(&napper("slow", 999.0, 0));
    let proxy = Proxy::keeping(&nodes, |request| request.starts_with("DELETE") || request.contains("/forks "));
    for (command, left) in [("fork", 2), ("rm", 1)] {
        let mut running = spawn(nodes.command(&[command, &id, "--server", &proxy.url]));
        assert_eq!(status_of(&nodes, &proxy.next().0), "200");
        let (request, mut caller) = proxy.next();
        caller.write_all(deliver(&nodes.controller_address(0), &request).unwrap().as_bytes()).unwrap();
        assert!(running.0.wait().unwrap().success());
        let count = || nodes.lockstep(&["status", "--json"]).json_lines().len();
        eventually("only what was asked for is left", || (count() == left).then_some(()));
    }
}

#[test]
fn a_resume_that_is_sent_again_undoes_no_later_order() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    let (id, proxy) = (nodes.start(&napper("slow", 999.0, 0)), Proxy::new(&nodes));
    for (first, later, state) in [(&["--until", "0s"][..], "resume", "running"), (&[], "pause", "paused")] {
        let mut running = spawn(nodes.command(&[&["resume", &id, "--server", &proxy.url], first].concat()));
        assert_eq!(status_of(&nodes, &proxy.next().0), "200");
        nodes.lockstep(&[later, &id]).ok();
        let (request, mut caller) = proxy.next();
        let controller = nodes.controller_address(0);
        let repeat = std::thread::spawn(move || caller.write_all(deliver(&controller, &request).unwrap().as_bytes()));
        let since_ns = nodes.status(&id)["clock_ns"].as_u64().unwrap();
        eventually("it is answered, or the cluster has run on", || {
            let has_run_on = nodes.status(&id)["clock_ns"].as_u64().unwrap() > since_ns + 1_000_000_000;
            (repeat.is_finished() || has_run_on).then_some(())
        });
        assert_eq!(nodes.status(&id)["state"], state);
        nodes.lockstep(&["pause", &id]).ok();
        assert!(running.0.wait().unwrap().success());
    }
}

#[test]
fn a_start_or_a_fork_is_not_refused_for_the_room_that_its_own_lost_try_takes() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    let id = nodes.start(&napper("slow", 999.0, 0));
    nodes.lockstep(&["teams", "operator", "--max-cores", "3"]).ok();
    let lost = [["fork", &id], ["start", "started.toml"]].map(|args| {
        let proxy = Proxy::keeping(&nodes, |request| request.starts_with("POST /v1/clusters"));
        let running = spawn(nodes.command(&[&args[..], &["--server", &proxy.url]].concat()));
        assert_eq!(status_of(&nodes, &proxy.next().0), "200");
        (running, proxy)
    });
    std::thread::scope(|scope| {
        for (mut running, proxy) in lost {
            let controller = nodes.controller_address(0);
            scope.spawn(move || {
                let (request, mut caller) = proxy.next();
                caller.write_all(deliver(&controller, &request).unwrap().as_bytes()).unwrap();
                assert!(running.0.wait().unwrap().success());
            });
        }
    });
    eventually("only what was asked for is left", || {
        (nodes.lockstep(&["status", "--json"]).json_lines().len() == 3).then_some(())
    });
    assert!(nodes.lockstep(&["fork", &id]).exits(3).stderr.contains("cap"));
}
