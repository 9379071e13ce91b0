//! A host's fault may cost a batch time, and never an episode.

use crate::support::{
    eventually,
    members::verdict_member,
    nodes::{Nodes, kill, leaver, napper, spawn},
};
use rustix::process::Signal;
use std::fs;

#[test]
fn a_batch_waits_for_a_disk_that_takes_no_writes() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.run(&napper("episode", 0.0, 0), &[]).exits(0);
    // Nothing can be made there, though it still shows free blocks.
    fs::rename(nodes.path("a/work"), nodes.path("a/away")).unwrap();
    nodes.write("a/work", "");
    nodes.submit("batch", &verdict_member("m", &["true"]), &["--repeat", "10"]);
    let waits = || nodes.batch("batch")["waiting_for"].as_str().is_some_and(|why| why.contains("takes writes"));
    eventually("it says what it waits for", || waits().then_some(()));
    fs::remove_file(nodes.path("a/work"))
        .and_then(|()| fs::rename(nodes.path("a/away"), nodes.path("a/work")))
        .unwrap();
    let reports = nodes.collect("batch", 0);
    assert!(reports.len() == 10 && reports.iter().all(|report| report["flaky"] == false), "{reports:?}");
}

#[test]
fn a_cancelled_episode_whose_host_is_lost_still_gets_its_verdict() {
    cancel_and_lose(&napper("e", 1000.0, 0));
}

#[test]
fn so_does_a_trunk_which_counts_as_running_until_then() {
    cancel_and_lose(&format!("fork_at = '900s'\nbranch = [{{ name = 'a' }}]\n{}", napper("e", 1000.0, 0)));
}

fn cancel_and_lose(episode: &str) {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.submit("batch", episode, &[]);
    let runs = || nodes.lockstep(&["status", "--json"]).json_lines().iter().any(|it| it["state"] == "running");
    eventually("it runs", || runs().then_some(()));
    agent.signal(Signal::STOP);
    let _cancel = spawn(nodes.command(&["cancel", "batch"]));
    eventually("it is cancelled", || (nodes.batch("batch")["state"] == "cancelled").then_some(()));
    assert_eq!(nodes.batch("batch")["running"], 1, "a verdict is still to come");
    kill(&mut agent);
    let report = nodes.collect("batch", 1).remove(0);
    assert!(report["outcome"] == "incomplete" && report["reason"].to_string().contains("was lost"), "{report}");
    assert!(report["digest"].is_null(), "{report}");
    assert_eq!(report["lost_members"], 1);
    let shown = nodes.lockstep(&["collect", "batch", "--out", "again"]).exits(1).stdout;
    assert!(shown.contains(", 1 lost member"), "{shown}");
    assert_eq!(report["not_replayable"], "it was lost while it was being stopped");
    let output = nodes.get(0, &format!("/v1/clusters/{}/output", report["cluster"].as_str().unwrap())).unwrap();
    assert!(output.ends_with(&"\0".repeat(1024)), "its output is no archive: {output}");
}

/// Passes all on to a controller but hand-ins, and gives its own URL.
fn proxy_that_fails_hand_ins(controller: String) -> String {
    use std::{
        io::{self, Read, Write},
        net::{TcpListener, TcpStream},
        thread,
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass = move |mut near: TcpStream| -> io::Result<u64> {
        let (mut far, mut bytes) = (TcpStream::connect(&controller)?, vec![0; 1 << 16]);
        let mut back = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || io::copy(&mut back.0, &mut back.1));
        loop {
            let count = near.read(&mut bytes)?;
            if count == 0 || bytes[..count].starts_with(b"PUT /v1/link/results/") {
                near.write_all(b"HTTP/1.1 502 Bad Gateway\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")?;
                return io::copy(&mut near, &mut io::sink());
            }
            far.write_all(&bytes[..count])?;
        }
    };
    let serve = move |near| {
        drop(thread::spawn({
            let pass = pass.clone();
            move || pass(near)
        }))
    };
    thread::spawn(move || listener.incoming().flatten().for_each(serve));
    url
}

#[test]
fn output_that_a_proxy_never_passes_on_costs_an_attempt() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let proxy = proxy_that_fails_hand_ins(nodes.controller_address(0));
    let agent = nodes.command(&["agent", "--name", "behind", "--data", "behind", "--server", &proxy]);
    let _behind = spawn(agent);
    nodes.submit("batch", &leaver("e", 100_000, 0), &[]);
    nodes.await_host("behind", "clusters", 1);
    nodes.lockstep(&["drain", "behind"]).ok();
    let _direct = nodes.agent("direct", 1);
    eventually("it has passed", || (nodes.batch("batch")["passed"] == 1).then_some(()));
    assert!(nodes.collect("batch", 0)[0]["retries"].to_string().contains("502"));
}
