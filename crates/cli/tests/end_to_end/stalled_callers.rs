//! Thousands of one team's clients that stall hold up neither the leader nor another team.

use crate::support::{
    eventually,
    nodes::{Nodes, TOKEN, leaver, spawn},
};
use crate::teams::{as_holder, new_token};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

const CALLERS: usize = 2000;
const TALKER: &str = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'seq 1000; sleep 100']\n";

/// Each sends this request, and says that so many bytes follow.
fn crowd(nodes: &Nodes, token: &str, callers: usize, request: &str, (body, bytes): (&[u8], usize)) -> Vec<TcpStream> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let head = format!(
        "{request} HTTP/1.1\r\nHost: farm\r\nAuthorization: Bearer {token}\r\n\
         Content-Type: application/json\r\nContent-Length: {bytes}\r\n\r\n"
    );
    let call = |_| {
        let mut caller = TcpStream::connect(nodes.controller_address(0)).unwrap();
        caller.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        caller.write_all(&[head.as_bytes(), body].concat()).map(|()| caller).unwrap()
    };
    (0..callers).map(call).collect()
}

/// It reads no more of the reply.
fn status(mut caller: &TcpStream) -> String {
    let mut start = [0; 12];
    caller.read_exact(&mut start).map(|()| String::from_utf8_lossy(&start[9..]).into()).unwrap()
}

/// `LIVE` and `ENDED` stand for clusters. Those that ask read only a status, and those that send never finish.
fn another_team_gets_its_verdict_beside(requests: &[&str]) {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let [red, blue] = ["red", "blue"].map(|team| new_token(&nodes, team, "submit,read,exec"));
    nodes.write("red.toml", TALKER).write("blue.toml", leaver("blue", 200_000, 0) + "\nfiles = { '/f' = 'f' }");
    let live = as_holder(&nodes, &red, &["start", "red.toml", "--until", "5s"]).ok();
    let ended = as_holder(&nodes, &red, &["start", "red.toml"]).ok();
    as_holder(&nodes, &red, &["wait", &ended]).ok();
    as_holder(&nodes, &red, &["save", &live, "saved"]).ok();
    as_holder(&nodes, &red, &["run", "red.toml", "--batch", "b"]).ok();
    let saved = std::fs::read(nodes.path("saved")).unwrap();

    for request in requests {
        let request = request.replace("LIVE", &live).replace("ENDED", &ended);
        let is_sending = request.starts_with("PUT");
        let body = if is_sending { (&saved[..600], 100 << 20) } else { Default::default() };
        let callers = crowd(&nodes, &red, CALLERS, &request, body);
        // A busy agent may be late with a stream, and its client is then told to ask again.
        let statuses = Vec::from_iter(callers.iter().filter(|_| !is_sending).map(status));
        assert!(statuses.iter().all(|status| ["200", "503"].contains(&&**status)), "{request}: {statuses:?}");
        assert!(is_sending || statuses.contains(&"200".into()), "{request}");
        let (running, ended) = mpsc::channel::<()>();
        let trickling = std::thread::spawn(move || {
            while ended.recv_timeout(Duration::from_secs(2)) == Err(RecvTimeoutError::Timeout) {
                callers.iter().filter(|_| is_sending).for_each(|mut caller| drop(caller.write(b" ")));
            }
        });
        nodes.write("f", &request);
        as_holder(&nodes, &blue, &["run", "blue.toml"]).ok();
        assert_eq!(nodes.report("blue")["attempts"], 1, "{request}");
        assert_eq!(nodes.status(&live)["state"], "paused", "{request}");
        drop(running);
        trickling.join().unwrap();
    }
}

#[test]
fn slow_senders_hold_up_nobody_else() {
    let upload = format!("PUT /v1/files/{:064}", 0);
    another_team_gets_its_verdict_beside(&[&upload, "PUT /v1/snapshots", "PUT /v1/batches/slow"]);
}

#[test]
fn readers_of_results_hold_up_nobody_else() {
    let routes = ["logs", "warps", "output", "record"].map(|route| format!("GET /v1/clusters/ENDED/{route}"));
    let routes = routes.iter().map(String::as_str).chain(["GET /v1/batches/b/verdicts?follow=true"]);
    another_team_gets_its_verdict_beside(&Vec::from_iter(routes));
}

#[test]
fn readers_of_a_live_cluster_hold_up_nobody_else() {
    let routes = ["logs?follow=true", "logs", "warps", "output", "members/m/files?path=/etc/hostname"];
    let routes = routes.map(|route| format!("GET /v1/clusters/LIVE/{route}"));
    another_team_gets_its_verdict_beside(&routes.each_ref().map(String::as_str));
}

#[test]
fn many_callers_save_and_record_one_cluster_at_once() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let id = nodes.write("e.toml", TALKER).lockstep(&["start", "e.toml", "--until", "5s"]).ok();
    let callers = [(100, "POST", "recording"), (20, "GET", "snapshot")].map(|(callers, method, route)| {
        crowd(&nodes, TOKEN, callers, &format!("{method} /v1/clusters/{id}/{route}"), Default::default())
    });
    assert_eq!(Vec::from_iter(callers.iter().flatten().map(status)), ["200"; 120]);
}

#[test]
fn a_team_cannot_take_all_of_an_agents_streams() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let [(red, reds), (blue, blues)] = ["red", "blue"].map(|team| {
        let token = new_token(nodes.write("e.toml", TALKER), team, "submit,read");
        (token.clone(), as_holder(&nodes, &token, &["start", "e.toml", "--until", "5s"]).ok())
    });
    let limit = Rlimit { current: Some(1200), maximum: Some(1200) };
    prlimit(Some(Pid::from_child(&agent.0)), Resource::Nofile, limit).unwrap();
    let request = format!("GET /v1/clusters/{reds}/logs?follow=true");
    let call = |_| crowd(&nodes, &red, 1, &request, Default::default()).remove(0);
    let callers = Vec::from_iter((0..250).map(call).map(|caller| (status(&caller), caller)));
    assert_eq!(["200", "503"].map(|one| callers.iter().filter(|(status, _)| status == one).count()), [180, 70]);
    assert!(as_holder(&nodes, &blue, &["logs", &blues]).ok().ends_with("1000"));
}

#[test]
fn a_team_is_refused_before_it_has_a_controllers_last_descriptors() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let [red, blue] = ["red", "blue"].map(|team| new_token(&nodes, team, "submit,read"));
    let limit = Rlimit { current: Some(400), maximum: Some(400) };
    prlimit(Some(Pid::from_child(&controller.0)), Resource::Nofile, limit).unwrap();
    let call = |_| crowd(&nodes, &red, 1, "GET /v1/lifelines/1", Default::default()).remove(0);
    let callers = Vec::from_iter((0..500).map(call).map(|caller| (status(&caller), caller)));
    assert_eq!(["200", "503"].map(|one| callers.iter().filter(|(status, _)| status == one).count()), [100, 400]);
    nodes.write("e.toml", leaver("e", 200_000, 0));
    as_holder(&nodes, &blue, &["run", "e.toml"]).ok();
    drop(callers);
    as_holder(&nodes, &red, &["run", "e.toml"]).ok();
}

#[test]
fn agents_fetch_uploads_though_the_operators_callers_are_refused() {
    let nodes = Nodes::new(1);
    let running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let red = new_token(&nodes, "red", "submit,read");
    prlimit(Some(Pid::from_child(&running.0.0)), Resource::Nofile, Rlimit { current: Some(400), maximum: Some(400) })
        .unwrap();
    let callers = crowd(&nodes, TOKEN, 120, "GET /v1/lifelines/1", Default::default());
    assert!(Vec::from_iter(callers.iter().map(status)).contains(&"503".to_owned()));
    nodes
        .write("f", "text")
        .write("e.toml", "[[member]]\nname = 'm'\nverdict = true\nfiles = { '/f' = 'f' }\ncommand = ['cat', '/f']");
    as_holder(&nodes, &red, &["run", "e.toml"]).ok();
}

#[test]
fn a_teams_stalled_downloads_get_only_a_share_of_a_controllers_memory() {
    let mut nodes = Nodes::new(1);
    let _agent = spawn(nodes.command(&["agent", "--name", "a", "--data", "a", "--cores", "1"]));
    nodes.write("memory", format!("{0} {0}", 16 << 20));
    nodes.set_env("LOCKSTEP_MEMORY_FILE", &nodes.path("memory").to_string_lossy());
    let _controller = nodes.controller(0, &["--data", "data"]);
    nodes.await_host("a", "state", "up");
    let [red, blue] = ["red", "blue"].map(|team| new_token(&nodes, team, "submit,read"));
    nodes.write("e.toml", "[[member]]\nname = 'm'\ncommand = ['sh', '-c', 'seq 500000; sleep 100']");
    let [reds, blues] = [&red, &blue].map(|it| as_holder(&nodes, it, &["start", "e.toml", "--until", "50s"]).ok());
    let mut callers = Vec::new();
    let mut ask = |token, path: String| {
        callers.extend(crowd(&nodes, token, 1, &format!("GET /v1/clusters/{path}"), Default::default()));
        status(callers.last().unwrap())
    };
    assert_eq!([(); 6].map(|()| ask(&red, format!("{reds}/logs"))), ["200", "200", "200", "200", "503", "503"]);
    let others = [(&red, format!("{reds}/logs?follow=true")), (&red, reds.clone()), (&blue, format!("{blues}/logs"))];
    assert_eq!(others.map(|(token, path)| ask(token, path)), ["200"; 3]);
    drop(callers);
    let again = || crowd(&nodes, &red, 1, &format!("GET /v1/clusters/{reds}/logs"), Default::default()).remove(0);
    eventually("the room is back", || (status(&again()) == "200").then_some(()));
}
