//! What a client leaves behind when it goes, comes late, or names the wrong cluster.

use crate::support::{
    BINARY, Farm, Finished, Running, Scratch, eventually,
    members::{member, verdict_member},
    nodes::{Nodes, napper},
};
use rustix::process::Signal;
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    path::Path,
    process::{Command, Stdio},
};

fn sleeper() -> String {
    member("m", &["sh", "-c", "echo early; sleep 1d"])
}

fn first_line(mut command: Command) -> (Running, String) {
    let mut running = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(running.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (running, line)
}

#[test]
fn a_trunk_can_be_held_and_takes_no_command() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let judge = verdict_member("m", &["sleep", "2h"]);
    nodes.submit("b", &format!("warp = 'off'\nlimit = '3h'\nfork_at = '1h'\n{judge}\n[[branch]]\nname = 'calm'"), &[]);
    let id = eventually("the trunk runs", || {
        let running =
            nodes.lockstep(&["status", "--json"]).json_lines().into_iter().find(|it| it["state"] == "running");
        Some(running?["id"].as_str()?.to_owned())
    });
    assert!(nodes.lockstep(&["exec", &id, "m", "--", "true"]).exits(3).stderr.contains("is a base run of batch b"));
    nodes.lockstep(&["hold", &id, "--", "true"]).ok();
}

#[test]
fn a_hang_up_ends_the_command_of_a_hold_unless_it_is_ignored() {
    let farm = Farm::up(1);
    let id = farm.start(&sleeper(), &["--until", "1s"]);
    let hold = |how| {
        let script = "echo $$; until [ -e go ]; do sleep 0.05; done; exit 9";
        first_line(farm.other_command("env", &[how, BINARY, "hold", &id, "--", "sh", "-c", script]))
    };
    let ((mut plain, pid), (mut immune, _)) = (hold("--default-signal=HUP"), hold("--ignore-signal=HUP"));
    immune.signal(Signal::HUP);
    plain.signal(Signal::HUP);
    let (code, is_left) = (plain.0.wait().unwrap().code(), Path::new("/proc").join(pid).exists());
    farm.write("go", "");
    assert_eq!((code, is_left, immune.0.wait().unwrap().code()), (Some(130), false, Some(9)));
}

#[test]
fn a_run_whose_reader_has_gone_cancels_only_a_batch_with_no_name() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    nodes.write("quick.toml", napper("quick", 0.0, 0)).write("slow.toml", napper("slow", 999.0, 0));
    for flags in [&[][..], &["--batch", "named"]] {
        let mut run = nodes.command(&[&["run", "quick.toml", "slow.toml"], flags].concat());
        run.stdout(std::io::pipe().unwrap().1);
        Finished::of(run).exits(141);
    }
    eventually("only the named one runs", || {
        let batches = nodes.lockstep(&["batches", "--json"]).json_lines();
        batches.iter().all(|batch| (batch["state"] == "running") == (batch["id"] == "named")).then_some(())
    });
}

#[test]
fn following_a_log_up_to_a_time_ends_though_no_later_line_comes() {
    let farm = Farm::up(1);
    let id = farm.start(&sleeper(), &["--until", "1s"]);
    let logs = ["60", BINARY, "logs", &id, "m", "--follow", "--until", "5s"];
    let mut follower = Running(farm.other_command("timeout", &logs).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(follower.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "early");
    farm.lockstep(&["resume", &id, "--until", "10s"]).ok();
    assert_eq!((lines.next(), follower.0.wait().unwrap().code()), (None, Some(0)));
}

#[test]
fn a_pause_that_was_sent_again_does_nothing_when_its_first_try_arrives() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    let id = nodes.start(&napper("slow", 999.0, 0));
    // It answers pings, keeps the first other request, and goes.
    let listener = TcpListener::bind((nodes.address, 0)).unwrap();
    let servers = format!("http://{},http://{}", listener.local_addr().unwrap(), nodes.controller_address(0));
    let keeper = std::thread::spawn(move || {
        loop {
            let caller = listener.accept().unwrap().0;
            let lines = BufReader::new(&caller).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let head = Vec::from_iter(lines).join("\r\n");
            if head.starts_with("POST") {
                return head;
            }
            let _ = write!(&caller, "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 4\r\n\r\ntrue");
        }
    });
    eventually("a first try is kept", || {
        nodes.lockstep(&["pause", &id, "--server", &servers]).ok();
        keeper.is_finished().then_some(())
    });
    nodes.lockstep(&["resume", &id]).ok();
    let (mut late, mut answer) = (TcpStream::connect(nodes.controller_address(0)).unwrap(), String::new());
    write!(late, "{}\r\nconnection: close\r\n\r\n", keeper.join().unwrap()).unwrap();
    late.read_to_string(&mut answer).unwrap();
    assert_eq!(nodes.status(&id)["state"], "running", "{answer}");
}

#[test]
fn a_search_of_another_episode_keeps_the_last_ones_summary() {
    let scratch = Scratch::new();
    let sweep = "seed = 1\nsweep = [{ faults = 1, actions = ['kill'] }]\n";
    let judge = verdict_member("judge", &["sh", "-c", "sleep 5; exit 1"]);
    scratch.write("episode.toml", format!("{sweep}{}\n{judge}", sleeper()));
    scratch.write("out/search.json", r#"{"name": "other"}"#).write("out/search.html", "its page");
    scratch.lockstep(&["search", "episode.toml", "--first", "--jobs", "2"]).exits(1);
    assert_eq!(scratch.read("out/earlier/1/search.html"), "its page");
    assert!(scratch.read("out/earlier/1/search.json").contains("other"));
    assert!(scratch.read("out/search.json").contains("episode.failure-1"));
}

#[test]
fn doctor_tries_no_episode_under_a_limit_that_is_too_low() {
    let doctor = ["-c", "ulimit -n 256; exec timeout 50 \"$0\" doctor", BINARY];
    let said = Finished::of(Scratch::new().other_command("sh", &doctor)).exits(1).stdout;
    assert!(said.contains("raise `nofile`") && said.contains("not tried"), "{said}");
}
