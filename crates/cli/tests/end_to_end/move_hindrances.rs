//! Neither readers, connections, checkpoints nor small disks cost a moving cluster or its neighbours their lives.

use crate::{
    moves::sameness,
    support::{
        Farm, Running, eventually, files_in,
        members::verdict_member,
        nodes::{Nodes, kill, napper, spawn},
    },
};
use rustix::process::Signal;
use std::{
    io::{self, BufRead, Read, Write},
    net::TcpStream,
    process::Stdio,
};

/// Starts a command, and reads only the first byte of its output.
fn unread(farm: &Farm, words: &[&str]) -> Running {
    let mut running = Running(farm.command(words).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    running.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    running
}

#[test]
fn a_cluster_that_has_come_back_keeps_its_files_when_a_reader_of_its_last_stay_goes() {
    let farm = Farm::up(2);
    let talker = verdict_member("m", &["sh", "-c", "yes $(seq -s. 300) | head -c 30M; sleep 9"]);
    let id = farm.start(&talker, &["--until", "5s", "--computing", "free"]);
    let (home, mut reader) = (farm.host_of(&id, 0), unread(&farm, &["logs", &id, "--follow"]));
    for _ in 0..2 {
        let host = farm.host_of(&id, 0);
        ["--wait", "--undo"].into_iter().for_each(|flag| drop(farm.lockstep(&["drain", &host, flag]).ok()));
    }
    reader.0.kill().unwrap();
    let stays = farm.parts_folder(&format!("farm/{home}"));
    eventually("the first stay has gone", || (stays.read_dir().unwrap().count() < 2).then_some(()));
    assert!(!files_in(stays).is_empty());
    assert_eq!(farm.finish(&id)["outcome"], "pass");
    assert!(farm.lockstep(&["logs", &id, "m"]).ok().len() >= 30 << 20);
}

#[test]
fn open_connections_are_cut_in_time_for_the_deadline() {
    let farm = Farm::up(2);
    let id = farm.start(&verdict_member("m", &["sleep", "999"]), &["--until", "1s"]);
    let host = farm.host_of(&id, 0);
    let [mut idle, mut flooded] =
        ["echo in; sleep 999", "yes"].map(|it| unread(&farm, &["exec", &id, "m", "--", "sh", "-c", it]));
    farm.lockstep(&["drain", &host, "--wait", "--deadline", "20s"]).ok();
    flooded.0.kill().unwrap();
    let said = io::read_to_string(idle.0.stderr.take().unwrap()).unwrap();
    assert!(said.contains("had to move") && !idle.0.wait().unwrap().success(), "{said}");
    assert!(farm.status(&id)["state"] == "paused" && farm.host_of(&id, 0) != host);
}

#[test]
fn a_cluster_moves_before_it_has_reached_the_time_that_it_was_started_for() {
    let farm = Farm::up(2);
    let _start = spawn(farm.write("e.toml", napper("e", 999.0, 0)).command(&["start", "e.toml", "--until", "900s"]));
    let is_running = |cluster: &serde_json::Value| cluster["state"] == "running";
    let cluster =
        eventually("it runs", || farm.lockstep(&["status", "--json"]).json_lines().into_iter().find(is_running));
    let id = cluster["id"].as_str().unwrap();
    farm.lockstep(&["drain", &farm.host_of(id, 0), "--wait", "--deadline", "100s"]).ok();
    assert!(is_running(&farm.status(id)));
}

#[test]
fn a_snapshot_leaves_a_small_disk_its_reserve_and_its_cluster_finds_another_host() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    nodes.write("e.toml", verdict_member("m", &["sh", "-c", "head -c 40M /dev/urandom > /large; sleep 999"]));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "500s", "--fresh"]).ok();
    let (before, refusal) = (sameness(&nodes, &id), "MiB for running clusters");
    let saved = nodes.lockstep(&["save", &id, "saved"]);
    assert!(saved.stderr.contains(refusal), "{saved:?}");

    let _first = nodes.agent("x", 1);
    nodes.move_paused(&id, 0);
    nodes.lockstep(&["save", &id, "saved"]).ok();
    let copy = nodes.lockstep(&["start", "saved"]).ok();
    assert_eq!(nodes.host_of(&copy, 0), "x");
    nodes.lockstep(&["rm", &copy]).ok();

    nodes.lockstep(&["drain", "x"]).ok();
    eventually("it is refused", || nodes.host("x")?["waiting_for"].as_str()?.contains(refusal).then_some(()));
    let _second = nodes.agent("y", 1);
    nodes.await_host("x", "clusters", 0);
    assert_eq!((nodes.host_of(&id, 0).as_str(), sameness(&nodes, &id)), ("y", before));
}

#[test]
fn a_paused_cluster_does_not_wait_for_a_connection_that_its_client_has_closed() {
    let farm = Farm::up(2);
    let id = farm.start(&verdict_member("m", &["socat", "TCP-LISTEN:7,fork", "PIPE"]), &["--until", "5s"]);
    let mut forward = Running(farm.command(&["forward", &id, "m:7"]).stdout(Stdio::piped()).spawn().unwrap());
    let address = io::BufReader::new(forward.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let mut client = TcpStream::connect(address).unwrap();
    client.write_all(b"x").and_then(|()| client.read_exact(&mut [0])).unwrap();
    farm.lockstep(&["pause", &id]).ok();
    drop(client);
    let host = farm.host_of(&id, 0);
    farm.lockstep(&["drain", &host]).ok();
    eventually("it has moved", || (farm.host_of(&id, 0) != host).then_some(()));
}

#[test]
fn moves_leave_no_streams_that_a_part_could_take_for_its_own_later() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), ["a", "b", "c"].map(|name| nodes.agent(name, 1)));
    nodes.write("e.toml", crate::support::nodes::SPREAD_TICKERS);
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    (0..4).for_each(|_| nodes.move_paused(&id, 1));
    let staying = nodes.host(&nodes.host_of(&id, 0)).unwrap();
    let sockets =
        procfs::net::tcp().unwrap().into_iter().filter(|it| staying["address"] == it.local_address.to_string());
    let open = std::collections::BTreeSet::from_iter(sockets.map(|socket| socket.inode).filter(|inode| *inode != 0));
    assert!(open.len() <= 2, "it needs its listener and one stream, and has {open:?}");
}

#[test]
fn a_fork_whose_leader_dies_leaves_its_source_free_to_move() {
    let nodes = Nodes::new(1);
    let (mut controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("e.toml", verdict_member("m", &["sleep", "100"]) + "\nmemory = '16MiB'");
    let (id, _other) = (nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok(), nodes.agent("b", 1));
    // The agent takes the stop, whose lease is 60 s, only once the leader is dead.
    agent.signal(Signal::STOP);
    let mut fork = spawn(nodes.command(&["fork", &id, "--count", "100", "--paused"]));
    eventually("the fork has begun", || (nodes.lockstep(&["status"]).ok().lines().count() > 100).then_some(()));
    [&mut fork, &mut controller].into_iter().for_each(kill);
    agent.signal(Signal::CONT);
    let _controller = nodes.controller(0, &["--data", "data"]);
    ["a", "b"].into_iter().for_each(|host| nodes.await_host(host, "state", "up"));
    nodes.lockstep(&["drain", "a", "--wait", "--deadline", "45s"]).ok();
    assert_eq!(nodes.finish(&id)["outcome"], "pass");
}

#[test]
fn forks_that_stand_still_for_memory_leave_before_the_one_that_is_spared() {
    let nodes = Nodes::new(1);
    let set_free = |mib: u64| {
        nodes.write("next", format!("{} {}", 16u64 << 30, mib << 20));
        std::fs::rename(nodes.path("next"), nodes.path("memory")).unwrap();
    };
    set_free(14_000);
    let mut agent = nodes.command(&["agent", "--name", "a", "--data", "a", "--cores", "1"]);
    agent.env("LOCKSTEP_MEMORY_FILE", nodes.path("memory")).stderr(std::fs::File::create(nodes.path("log")).unwrap());
    let _nodes = (nodes.controller(0, &["--data", "data"]), Running(agent.spawn().unwrap()));
    nodes.await_host("a", "state", "up");
    nodes.write("e.toml", napper("e", 3000.0, 0) + "memory = '16MiB'");
    let source = nodes.lockstep(&["start", "e.toml", "--until", "10ms"]).ok();
    let copies = nodes.lockstep(&["fork", &source, "--count", "4"]).ok();
    let spared = copies.lines().min().unwrap();
    // No move takes a cluster with an open command.
    let mut exec = nodes.command(&["exec", spared, "m", "--", "sh", "-c", "echo; sleep 3000"]);
    let mut exec = Running(exec.stdout(Stdio::piped()).spawn().unwrap());
    exec.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let _other = nodes.agent("b", 4);
    set_free(1400);
    eventually("memory is short", || nodes.read("log").contains("forks take turns").then_some(()));
    nodes.lockstep(&["drain", "a"]).ok();
    for copy in copies.lines().filter(|copy| *copy != spared) {
        eventually("it has moved", || (nodes.host_of(copy, 0) == "b").then_some(()));
    }
}
