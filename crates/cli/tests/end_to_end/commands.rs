//! The commands that need a farm, as a script would use them.

use crate::support::{Farm, Running, eventually, members::SECOND_NS};
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    process::Stdio,
};

/// It runs in real time, so that it does not reach its limit between two commands.
const ECHO: &str = r#"
    warp = "off"
    [[member]]
    name = "echo"
    command = ["perl", "-MIO::Socket::INET", "-e", '''
        $| = 1;
        $listener = IO::Socket::INET->new(LocalPort => 7, Listen => 5);
        print "ready\n";
        while ($client = $listener->accept) { print $client uc join "", <$client>; close $client }
    ''']"#;

fn start_echo(farm: &Farm) -> String {
    let id = farm.start(ECHO, &[]);
    eventually("it listens", || (farm.lockstep(&["logs", &id, "echo"]).ok() == "ready").then_some(()));
    id
}

#[test]
fn a_cluster_is_stepped_forked_broken_and_removed() {
    let farm = Farm::up(1);
    let episode = "[[member]]\nname = 'a'\ncommand = ['sh', '-c', 'sleep 100; echo woke; sleep 100']\nverdict = true";
    let id = farm.start(episode, &["--until", "1m"]);
    assert_eq!(
        [&farm.status(&id)["state"], &farm.status(&id)["clock_ns"]],
        [&serde_json::json!("paused"), &(60 * SECOND_NS).into()]
    );
    assert_eq!(farm.lockstep(&["resume", &id, "--until", "150s"]).ok(), "paused at 2m30s");
    assert_eq!(farm.lockstep(&["logs", &id, "a"]).ok(), "woke");

    let copies = farm.lockstep(&["fork", &id, "--count", "2", "--paused"]).ok();
    let (killed, spared) = copies.split_once('\n').unwrap();
    assert_eq!(farm.lockstep(&["status", "--json"]).json_lines().len(), 3);
    assert_eq!(farm.lockstep(&["fault", killed, "kill", "a", "--json"]).json()["clock_ns"], 150 * SECOND_NS);
    assert!(farm.lockstep(&["fault", spared, "kill", "b"]).exits(2).stderr.contains("no member `b`"));
    farm.lockstep(&["resume", spared]).ok();
    assert_eq!(farm.lockstep(&["wait", spared, "--json"]).json()["outcome"], "pass");
    farm.lockstep(&["resume", killed]).ok();
    farm.lockstep(&["wait", killed]).exits(1);

    let warps = farm.status(&id)["warps"].clone();
    assert_eq!(farm.lockstep(&["exec", &id, "a", "hostname"]).ok(), "a");
    assert_eq!((&farm.status(&id)["state"], &farm.status(&id)["warps"]), (&"paused".into(), &warps));

    let skipped = |warp: &serde_json::Value| warp["to_ns"].as_u64().unwrap() - warp["from_ns"].as_u64().unwrap();
    let offset_ns: u64 = farm.lockstep(&["warps", &id]).json_lines().iter().map(skipped).sum();
    assert_eq!(farm.status(&id)["members"]["a"]["offset_ns"], offset_ns);
    assert!(farm.lockstep(&["explain", &id]).ok().contains("episode covered 2m"));
    farm.lockstep(&["rm", &id, killed, spared]).ok();
    farm.lockstep(&["status", &id]).exits(2);
    farm.lockstep(&["hosts", "--token", "not-the-token-of-this-farm"]).exits(2);
}

#[test]
fn exec_passes_on_input_output_and_the_exit_code() {
    let farm = Farm::up(1);
    let id = start_echo(&farm);
    let input = "a line of input\n".repeat(100_000);
    let mut exec = farm.command(&["exec", &id, "echo", "--", "sh", "-c", "cat; hostname >&2; exit 9"]);
    let ran = exec.stdin(std::fs::File::open(farm.write("input", &input).path("input")).unwrap()).output().unwrap();
    assert_eq!((ran.status.code(), &ran.stderr[..]), (Some(9), &b"echo\n"[..]));
    assert!(ran.stdout == input.as_bytes());

    // It ends with its command, though its own input stays open.
    let mut exec = Running(farm.command(&["exec", &id, "echo", "true"]).stdin(Stdio::piped()).spawn().unwrap());
    assert!(eventually("exec ends", || exec.0.try_wait().unwrap()).success());
    assert_eq!(farm.lockstep(&["exec", "--json", &id, "echo", "--", "echo", "--json"]).json()["stdout"], "--json\n");
}

#[test]
fn forward_carries_a_half_closed_connection() {
    let farm = Farm::up(1);
    let id = start_echo(&farm);
    let mut forward = Running(farm.command(&["forward", &id, "echo:7"]).stdout(Stdio::piped()).spawn().unwrap());
    let address = BufReader::new(forward.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let mut connection = TcpStream::connect(address).unwrap();
    connection.write_all(b"hello").and_then(|()| connection.shutdown(Shutdown::Write)).unwrap();
    let mut reply = String::new();
    connection.read_to_string(&mut reply).unwrap();
    assert_eq!(reply, "HELLO");
    farm.lockstep(&["forward", &id, "nobody:7"]).exits(2);
}

#[test]
fn hold_passes_on_the_exit_code_unless_the_hold_is_lost() {
    let farm = Farm::up(1);
    let id = start_echo(&farm);
    farm.lockstep(&["hold", &id, "--", "sh", "-c", "exit 5"]).exits(5);
    farm.lockstep(&["hold", &id, "--", "no-such-program"]).exits(2);
    farm.lockstep(&["hold", &id, "--", crate::support::BINARY, "rm", &id]).exits(3);
}

#[test]
fn a_detached_batch_is_collected_later_and_never_runs_twice() {
    let farm = Farm::up(1);
    let episode = "[[member]]\nname = 'a'\ncommand = ['cat', '/proc/sys/kernel/random/uuid']\nverdict = true";
    let flags = ["--repeat", "3", "--batch", "nightly"];
    assert_eq!(farm.run(episode, &[&flags[..], &["--detach"]].concat()).ok(), "nightly");
    assert_eq!(farm.lockstep(&["collect", "nightly", "--json"]).json_lines().len(), 3);
    let first = farm.stdout("episode-2", "a");
    farm.run(episode, &flags).ok();
    assert_eq!(farm.stdout("episode-2", "a"), first);
    assert_eq!(farm.lockstep(&["batches", "--json"]).json()["passed"], 3);
}

#[test]
fn a_drained_host_starts_nothing_and_a_cancelled_batch_is_not_a_pass() {
    let farm = Farm::up(1);
    let host = farm.lockstep(&["hosts", "--json"]).json();
    assert_eq!(farm.lockstep(&["drain", host["name"].as_str().unwrap(), "--json"]).json()["state"], "draining");
    let batch = farm.run("[[member]]\nname = 'a'\ncommand = ['true']\nverdict = true", &["--detach"]).ok();
    farm.lockstep(&["collect", &batch, "--no-wait"]).exits(3);
    assert_eq!(farm.lockstep(&["cancel", &batch, "--json"]).json()["state"], "cancelled");
    assert!(farm.lockstep(&["collect", &batch]).exits(3).stderr.contains("1 of 1 episodes have no verdict"));
}

#[test]
fn an_interrupted_run_cancels_its_batch() {
    let farm = Farm::up(1);
    farm.write("episode.toml", format!("{ECHO}\nverdict = true"));
    let mut run = Running(farm.command(&["run", "episode.toml"]).spawn().unwrap());
    let batch = || farm.lockstep(&["batches", "--json"]).json_lines().pop();
    eventually("it runs", || batch().filter(|batch| batch["running"] == 1));
    run.signal(rustix::process::Signal::INT);
    assert_eq!(run.0.wait().unwrap().code(), Some(130));
    assert_eq!(batch().unwrap()["state"], "cancelled");
}
