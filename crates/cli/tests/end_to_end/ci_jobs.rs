//! What a CI job needs of a farm: to reach it, to outlast its store, and to yield to a newer job.

use crate::support::{
    Finished, Running, eventually,
    nodes::{Nodes, TOKEN, napper, reserve_port, spawn},
};
use serde_json::json;
use std::{fs::File, net::TcpStream};

#[test]
fn an_older_job_is_superseded_whenever_it_arrives() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    nodes.write("e.toml", napper("e", 0.0, 0));
    let job = |order: &str, rest: &[&str]| {
        nodes.lockstep(&[&["run", "e.toml", "--supersede=main", "--supersede-order", order], rest].concat())
    };
    job("7", &["--detach", "--batch=seven"]).ok();
    job("9", &["--detach", "--batch=nine"]).ok();
    assert!(job("8", &[]).exits(4).stderr.contains("a newer batch superseded it"));
    nodes.lockstep(&["collect", "seven"]).exits(4);
    assert_eq!(nodes.batch("nine")["state"], "running");

    job("9", &["--detach", "--batch=again"]).ok();
    assert_eq!(nodes.batch("nine")["state"], "cancelled");
    nodes.lockstep(&["cancel", "again"]).ok();
    nodes.lockstep(&["collect", "again"]).exits(3);
    job("8", &[]).exits(4);
}

#[test]
fn a_command_of_another_version_is_refused_before_its_batch_runs() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    nodes.write("e.toml", napper("e", 0.0, 0));
    let mut episode = nodes.lockstep(&["check", "--json", "e.toml"]).json();
    episode["version"] = json!(4);
    nodes.write("body", json!({ "episodes": [episode], "repeat": 1 }).to_string()).lockstep(&["hosts"]).ok();
    let submit = |header: &str| {
        let (url, token) =
            (format!("{}/v1/batches/b", nodes.controller_address(0)), format!("Authorization: Bearer {TOKEN}"));
        let args = ["-sX", "PUT", &url, "-H", &token, "-H", header, "--json", "@body"];
        Finished::of(nodes.other_command("curl", &args)).json()
    };
    for header in ["Lockstep-Formats: 99.1", "Lockstep-Try: 1.0"] {
        let answer = submit(header).to_string();
        assert!(answer.contains("another version"), "{header}: {answer}");
    }
    nodes.lockstep(&["batches", "b"]).exits(2);
    assert_eq!(submit("User-Agent: a program that uses the API")["state"], "running");
}

#[test]
fn callers_pass_a_proxy_that_ends_tls_once_they_trust_it() {
    let mut nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let (_reserved, front) = reserve_port(nodes.address);
    nodes.shell(&format!(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=ingress \
         -addext subjectAltName=IP:{} -addext basicConstraints=CA:FALSE 2> /dev/null",
        front.ip()
    ));
    let listen = format!(
        "OPENSSL-LISTEN:{},bind={},reuseaddr,reuseport,fork,cert=cert.pem,key=key.pem,verify=0",
        front.port(),
        front.ip()
    );
    let _proxy = spawn(nodes.other_command("socat", &[&listen, &format!("TCP:{}", nodes.controller_address(0))]));
    eventually("the proxy listens", || TcpStream::connect(front).ok());
    nodes.write("e.toml", napper("e", 0.0, 0)).lockstep(&["hosts"]).ok();
    nodes.set_env("LOCKSTEP_SERVER", &format!("https://{front}"));
    nodes.set_env("NO_PROXY", "*");
    assert!(nodes.lockstep(&["hosts"]).exits(2).stderr.contains("LOCKSTEP_TRUST=system"));
    nodes.set_env("LOCKSTEP_TRUST", "system");
    assert!(nodes.lockstep(&["hosts"]).exits(2).stderr.contains("does not trust"));

    nodes.set_env("SSL_CERT_FILE", "cert.pem");
    nodes.lockstep(&["run", "e.toml", "--cancel-on-disconnect"]).ok();
    let id = nodes.start("warp = 'off'\nmember = [{ name = 'm', command = ['sleep', '1d'] }]");
    assert_eq!(nodes.lockstep(&["exec", &id, "m", "--", "echo", "through"]).ok(), "through");
}

#[test]
fn a_plain_url_goes_through_no_proxy_whatever_is_trusted() {
    let mut nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let (_reserved, nowhere) = reserve_port(nodes.address);
    ["HTTP_PROXY", "http_proxy"].iter().for_each(|name| nodes.set_env(name, &format!("http://{nowhere}")));
    ["NO_PROXY", "no_proxy"].iter().for_each(|name| nodes.set_env(name, "other.invalid"));
    nodes.set_env("LOCKSTEP_TRUST", "system");
    nodes.lockstep(&["hosts"]).ok();
}

#[test]
fn a_follower_that_cannot_reach_its_leader_is_not_ready() {
    let nodes = Nodes::new(2);
    nodes.shell("mkdir objects");
    let (objects, (_reserved, nowhere)) = (nodes.path("objects").display().to_string(), reserve_port(nodes.address));
    let _leader = nodes.controller(0, &["--objects", &objects, "--advertise", &format!("http://{nowhere}")]);
    nodes.leader(&[0]);
    let _follower = nodes.follower(1, &["--objects", &objects], &nowhere.to_string());
    let answer = nodes.get(1, "/readyz").unwrap();
    assert!(answer.contains("cannot reach the leader") && answer.contains("503 Service"), "{answer}");
}

#[test]
fn a_run_waits_for_its_batch_through_an_outage_of_the_store() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_LEADER_PATIENCE_MS", "3000");
    nodes.shell("mkdir objects");
    let _controller = nodes.controller(0, &["--objects", &nodes.path("objects").display().to_string()]);
    nodes.write("e.toml", napper("e", 0.0, 0));
    nodes.leader(&[0]);
    let mut command = nodes.command(&["run", "e.toml", "--batch=b"]);
    let mut run = Running(command.stderr(File::create(nodes.path("errors")).unwrap()).spawn().unwrap());
    eventually("it is accepted", || nodes.read("errors").contains("watch it at").then_some(()));
    nodes.shell("mv objects away && touch objects");
    // Each of these outlasts the patience that the run would have had.
    for _ in 0..2 {
        eventually("another command gives up", || (nodes.lockstep(&["batches"]).code == Some(3)).then_some(()));
    }
    assert_eq!(run.0.try_wait().unwrap(), None, "{}", nodes.read("errors"));
    nodes.shell("rm objects && mv away objects");
    let _agent = nodes.agent("a", 2);
    assert!(eventually("the run ends", || run.0.try_wait().unwrap()).success(), "{}", nodes.read("errors"));
}

#[test]
fn a_run_that_is_told_to_stop_does_not_wait_out_an_outage_of_the_store() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_LEADER_PATIENCE_MS", "3000");
    nodes.shell("mkdir objects");
    let _controller = nodes.controller(0, &["--objects", &nodes.path("objects").display().to_string()]);
    nodes.write("e.toml", napper("e", 0.0, 0));
    let mut command = nodes.command(&["run", "e.toml"]);
    let mut run = Running(command.stderr(File::create(nodes.path("errors")).unwrap()).spawn().unwrap());
    eventually("it is accepted", || nodes.read("errors").contains("watch it at").then_some(()));
    nodes.shell("mv objects away && touch objects");
    eventually("it says that it waits", || nodes.read("errors").contains("waiting: ").then_some(()));
    run.signal(rustix::process::Signal::TERM);
    assert_eq!(eventually("the run ends", || run.0.try_wait().unwrap()).code(), Some(130));
    assert!(nodes.read("errors").contains("cannot stop the batch"), "{}", nodes.read("errors"));
}
