//! Streams into and out of a cluster: a slow end is waited for, a dead one is not, and a cut one never looks whole.

use crate::support::{
    BINARY, Farm, Running, Scratch, eventually,
    members::*,
    nodes::{Nodes, napper, spawn},
};
use rustix::process::Signal;
use std::{
    fs::File,
    io::{self, BufRead, BufReader, ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    os::unix::fs::MetadataExt,
    process::{Command, Stdio},
    time::Duration,
};

/// Starts a command, and gives the first line that it prints. It reads no further.
pub fn begun(mut command: Command) -> (Running, String) {
    let mut running = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut line = String::new();
    BufReader::with_capacity(1, running.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (running, line.trim().to_owned())
}

pub fn exit_code(command: &mut Running) -> Option<i32> {
    eventually("the command ends", || command.0.try_wait().unwrap()).code()
}

pub fn await_pause(farm: &Scratch, id: &str) {
    eventually("it is paused again", || (farm.status(id)["state"] == "paused").then_some(()));
}

/// A member that does this with each connection `c` to its port 80.
pub fn server(first: &str, each: &str) -> String {
    let head = "import socket, struct, time\ns = socket.create_server(('', 80))";
    let script = format!("{head}\n{first}\nwhile True:\n    c = s.accept()[0]\n    {}", each.replace('\n', "\n    "));
    member("m", &["python3", "-u", "-c", &script])
}

/// Sends until nothing more is taken.
fn fill(client: &mut TcpStream) {
    client.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    assert_eq!(io::copy(&mut io::repeat(0), client).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn readers_and_members_may_stop_reading_for_longer_than_a_dead_peer_is_waited_for() {
    const BYTES: u64 = 40_000_000;
    let farm = Farm::up(1);
    let episode = server("for _ in range(1000): print('x' * 39999)", &format!("c.sendall(bytes({BYTES})); c.close()"));
    let id = farm.start(&episode, &["--until", "30s"]);
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(address).unwrap();
    let exec = |script: &str| farm.command(&["exec", &id, "m", "--", "sh", "-c", script]);
    let (mut printer, _) = begun(exec(&format!("echo; head -c {BYTES} /dev/zero")));
    let (mut logs, _) = begun(farm.command(&["logs", &id, "m"]));
    let mut late = exec(&format!("echo; until [ -e /go ]; do sleep 0.1; done; head -c {BYTES} | wc -c"));
    late.stdin(File::open("/dev/zero").unwrap());
    let (mut late, _) = begun(late);

    std::thread::sleep(Duration::from_secs(13));
    farm.lockstep(&["exec", &id, "m", "--", "touch", "/go"]).ok();
    let count = |from: &mut dyn Read| io::copy(from, &mut io::sink()).unwrap();
    assert_eq!(count(&mut client), BYTES);
    assert_eq!(count(printer.0.stdout.as_mut().unwrap()), BYTES);
    assert_eq!(count(logs.0.stdout.as_mut().unwrap()), BYTES - 40_000);
    assert_eq!(io::read_to_string(late.0.stdout.as_mut().unwrap()).unwrap(), format!("{BYTES}\n"));
    assert_eq!([&mut printer, &mut logs, &mut late].map(exit_code), [Some(0); 3]);
}

#[test]
fn a_forwarded_connection_ends_one_direction_at_a_time() {
    let farm = Farm::up(1);
    let each = "c.sendall(b'hello'); c.shutdown(socket.SHUT_WR)\nprint(len(c.makefile('rb').read()))";
    let id = farm.start(&server("", each), &["--until", "10s"]);
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(address).unwrap();
    assert_eq!(io::read_to_string(&client).unwrap(), "hello");
    client.write_all(&vec![0; 3_000_000]).unwrap();
    drop(client);
    await_pause(&farm, &id);
    farm.lockstep(&["resume", &id, "--until", "10m"]).ok();
    assert_eq!(farm.lockstep(&["logs", &id, "m"]).ok(), "3000000");
}

#[test]
fn a_reply_that_was_whole_outlives_its_cluster_and_the_forwarder() {
    let farm = Farm::up(1);
    // More than a channel's window would leave its end in the member, which the verdict may then power off.
    let episode = server("", "c.sendall(bytes(250000)); c.close(); break") + "verdict = true";
    let id = farm.start(&episode, &["--until", "10s"]);
    let (mut forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(address).unwrap();
    assert_eq!(exit_code(&mut forward), Some(0));
    assert_eq!(io::copy(&mut client, &mut io::sink()).unwrap(), 250_000);
}

#[test]
fn a_reset_at_either_end_of_a_forwarded_connection_reaches_the_other() {
    let farm = Farm::up(1);
    let each = "c.sendall(b'half')\ntry: asked = c.recv(1)\nexcept ConnectionResetError: print('reset')\n\
                c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)); c.close()";
    let id = farm.start(&server("", each), &["--until", "10s"]);
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(&address).unwrap();
    client.read_exact(&mut [0; 4]).unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);

    // Closing a socket with unread data resets it.
    TcpStream::connect(&address).unwrap().peek(&mut [0]).unwrap();
    await_pause(&farm, &id);
    farm.lockstep(&["resume", &id, "--until", "10m"]).ok();
    assert_eq!(farm.lockstep(&["logs", &id, "m"]).ok(), "reset");
}

#[test]
fn a_caller_that_dies_with_its_input_backed_up_holds_nothing() {
    let farm = Farm::up(1);
    let id = farm.start(&server("", "c.sendall(b'hello'); time.sleep(9999)"), &["--until", "10s"]);
    let mut exec = farm.command(&["exec", &id, "m", "--", "sh", "-c", "echo; sleep 9999"]);
    exec.stdin(File::open("/dev/zero").unwrap());
    let (exec, _) = begun(exec);
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(address).unwrap();
    fill(&mut client);
    exec.signal(Signal::KILL);
    drop(client);
    await_pause(&farm, &id);
}

#[test]
fn streams_from_a_paused_host_end_in_errors() {
    let nodes = Nodes::new(1);
    let (_controller, agent) = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 2));
    nodes.write("e.toml", server("print('up')", "c.sendall(b'hello'); time.sleep(9999)"));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "10s", "--patience", "10s"]).ok();
    let (mut exec, _) = begun(nodes.command(&["exec", &id, "m", "--", "sh", "-c", "echo; sleep 9999"]));
    let (mut logs, _) = begun(nodes.command(&["logs", &id, "m", "--follow"]));
    let (mut forward, address) = begun(nodes.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(address).unwrap();
    client.read_exact(&mut [0; 5]).unwrap();
    agent.signal(Signal::STOP);
    assert_eq!([&mut exec, &mut logs].map(exit_code), [Some(3); 2]);
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    exit_code(&mut forward);
}

#[test]
fn a_command_under_a_stalled_leader_is_cut_and_holds_nothing() {
    let nodes = Nodes::new(2);
    let controllers = [0, 1].map(|index| nodes.controller(index, &["--objects", "objects"]));
    let _agent = nodes.agent("a", 2);
    nodes.write("e.toml", member("m", &["sleep", "9999"]));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    // With its input backed up, the agent cannot hear the leader's silence.
    let mut exec = nodes.command(&["exec", &id, "m", "--", "sh", "-c", "sleep 1; echo; sleep 9999"]);
    exec.stdin(File::open("/dev/zero").unwrap());
    let (mut exec, _) = begun(exec);
    controllers[nodes.leader(&[0, 1])].signal(Signal::STOP);
    assert_eq!(exit_code(&mut exec), Some(3));
    await_pause(&nodes, &id);
}

#[test]
fn following_up_to_a_time_gives_every_hosts_lines_once() {
    let farm = Farm::up(2);
    let episode = member("late", &["sh", "-c", "echo first; sleep 40; echo late; sleep 1000"])
        + &member("early", &["sh", "-c", "seq 20000; sleep 1000"]);
    let id = farm.start(&episode, &["--spread", "2", "--until", "60s"]);
    let lines = farm.lockstep(&["logs", &id, "--follow", "--until", "30s", "--json"]).json_lines();
    let said =
        |name| lines.iter().filter(move |line| line["member"] == name).map(|line| line["text"].as_str().unwrap());
    assert!(said("early").eq((1..=20000).map(|number| number.to_string())) && said("late").eq(["first"]));
}

#[test]
fn a_lost_hold_kills_all_that_its_command_started() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let script = "(setsid sh -c 'sleep 100 & echo $!; wait' &); sleep 100";
    let (mut hold, grandchild) = begun(farm.command(&["hold", &id, "--", "sh", "-c", script]));
    farm.lockstep(&["rm", &id]).ok();
    assert_eq!(exit_code(&mut hold), Some(3));
    assert!(!std::path::Path::new("/proc").join(grandchild).exists());
}

#[test]
fn a_hold_that_is_cut_short_spares_what_its_shell_had_started() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    // The stranger leaves an orphan while the hold is on.
    let stranger = "(read _ < go; (sleep 100 & echo $! > orphan); echo > done; exec sleep 100) & echo $! > stranger";
    let held = "echo > go; read _ < done; sleep 100 & echo $!; wait";
    let script = format!("{stranger}; exec \"$0\" hold {id} -- sh -c '{held}'");
    farm.shell("mkfifo go done");
    for code in [130, 3] {
        let (mut hold, own) = begun(farm.other_command("sh", &["-c", &script, BINARY]));
        match code {
            130 => hold.signal(Signal::TERM),
            _ => drop(farm.lockstep(&["rm", &id]).ok()),
        }
        assert_eq!(exit_code(&mut hold), Some(code));
        assert!(!std::path::Path::new("/proc").join(own).exists());
        farm.shell("kill $(cat stranger orphan)");
    }
}

#[test]
fn a_daemon_that_ends_under_a_hold_is_gone() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let script = "pid=$(sleep 100 > /dev/null & echo $!); kill $pid; while kill -0 $pid; do sleep 0.01; done; exit 7";
    assert_eq!(exit_code(&mut spawn(farm.command(&["hold", &id, "--", "sh", "-c", script]))), Some(7));
}

#[test]
fn a_hold_ends_with_its_command_even_if_sigchld_is_blocked() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "9999"]), &["--until", "1s"]);
    let args = ["--block-signal=CHLD", crate::support::BINARY, "hold", &id, "--", "sh", "-c", "exit 7"];
    assert_eq!(exit_code(&mut spawn(farm.other_command("env", &args))), Some(7));
}

#[test]
fn a_copy_keeps_times_modes_and_link_targets_but_no_set_id_bit() {
    let farm = Farm::up(1);
    let script =
        "mkdir -p /d/tmp; cd /d; echo > old; echo > tmp/zero; chmod 1777 tmp; chmod 6755 old; ln -s a//b/. link
                  touch -d @0 tmp/zero; touch -d @-1000.5 early; touch -h -d @1000000000 old link tmp .; sleep 9999";
    let id = farm.start(&member("m", &["sh", "-c", script]), &["--until", "10s"]);
    farm.lockstep(&["cp", &format!("{id}:m:/d"), "d"]).ok();
    let look = |name| farm.path(name).symlink_metadata().map(|it| (it.mode() & 0o7777, it.mtime())).unwrap();
    let old = 1_000_000_000;
    assert_eq!(
        ["d", "d/old", "d/tmp", "d/tmp/zero", "d/link"].map(look),
        [(0o755, old), (0o755, old), (0o1777, old), (0o644, 0), (0o777, old)]
    );
    assert_eq!(look("d/early").1, -1001);
    assert_eq!(farm.path("d/link").read_link().unwrap().as_os_str(), "a//b/.");
}

#[test]
fn a_core_that_breaks_off_leaves_the_old_one() {
    let nodes = Nodes::new(1);
    let listener = std::net::TcpListener::bind(nodes.controller_address(0)).unwrap();
    nodes.write("m.2.core", "old");
    let mut core = spawn(nodes.command(&["core", "0000000000000001", "m", "2"]));
    let (mut caller, _) = listener.accept().unwrap();
    BufReader::new(&caller).lines().find(|line| line.as_ref().unwrap().is_empty());
    caller.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf").unwrap();
    drop(caller);
    assert_eq!((exit_code(&mut core), &*nodes.read("m.2.core")), (Some(3), "old"));
}

#[test]
fn what_a_request_cannot_carry_or_should_not_have_is_refused_as_bad_input() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 2));
    nodes.write("e.toml", member("m", &["sleep", "9999"]));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let exec = |bytes| nodes.lockstep(&["exec", &id, "m", "--", "true", &"x".repeat(bytes)]);
    exec(65_000).ok();
    assert!(exec(66_000).exits(2).stderr.contains("give it its data as input"));

    let refusal = nodes.ask(0, "DELETE", &format!("/v1/clusters/{id}?keep=true")).unwrap();
    assert!(refusal.contains("400 Bad") && refusal.contains("`keep`"), "{refusal}");
    let pause = |body: &str| {
        let mut stream = TcpStream::connect(nodes.controller_address(0)).unwrap();
        let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", crate::support::nodes::TOKEN, body.len());
        write!(stream, "POST /v1/clusters/{id}/pause HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
        io::read_to_string(stream).unwrap()
    };
    assert!(pause(r#"{"until_ns": 5}"#).contains("unknown field `until_ns`") && pause("{}").contains("200 OK"));
}

#[test]
fn a_command_that_waits_for_a_batch_does_not_take_another_of_its_name_for_it() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 2));
    nodes.write("bad.toml", napper("bad", 9999.0, 1));
    let mut waiting = spawn(nodes.command(&["run", "bad.toml", "--batch", "b"]));
    eventually("it runs", || nodes.lockstep(&["status"]).ok().contains("running").then_some(()));
    waiting.signal(Signal::STOP);
    assert!(nodes.ask(0, "DELETE", "/v1/batches/b").unwrap().contains("200 OK"));
    let replace = || nodes.write("good.toml", napper("good", 0.0, 0)).lockstep(&["run", "good.toml", "--batch", "b"]);
    eventually("its name is free", || (replace().code == Some(0)).then_some(()));
    waiting.signal(Signal::CONT);
    assert_ne!(exit_code(&mut waiting), Some(0));
}

#[test]
fn a_forwarder_takes_all_the_descriptors_that_it_may_and_outlives_their_end() {
    let farm = Farm::up(1);
    // A client that has given up may have reset its connection by then.
    let greet = "kept.append(c)\ntry: c.sendall(b'hello')\nexcept ConnectionError: pass";
    let id = farm.start(&server("kept = []", greet), &["--until", "10s"]);
    let mut limited = Command::new("prlimit");
    let forward = farm.command(&["forward", &id, "m:80"]);
    limited.args(["--nofile=40:200", BINARY]).args(forward.get_args());
    limited.envs(forward.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let (_forward, address) = begun(limited);
    let greeted = || {
        let mut client = TcpStream::connect(&address)?;
        client.set_read_timeout(Some(Duration::from_secs(10)))?;
        // Closing a socket with unread data resets it.
        client.read_exact(&mut [0; 4]).map(|()| client)
    };
    let mut clients: Vec<_> = (0..30).map(|_| greeted().unwrap()).collect();
    let refusal = loop {
        match greeted() {
            Ok(client) => clients.push(client),
            Err(error) => break error,
        }
    };
    assert_ne!(refusal.kind(), ErrorKind::UnexpectedEof, "no reply may look like an empty one");
    clients.clear();
    eventually("it serves again", || greeted().ok());
}

#[test]
fn a_command_is_told_how_much_input_waits() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "1d"]), &["--until", "1s"]);
    let script = "import fcntl, select, termios\nselect.select([0], [], [])\n\
                  print(*(fcntl.ioctl(fd, termios.FIONREAD, bytes(4))[0] for fd in (0, 1)))";
    farm.shell("echo hello > input");
    let mut exec = farm.command(&["exec", &id, "m", "--", "python3", "-c", script]);
    exec.stdin(File::open(farm.path("input")).unwrap());
    assert_eq!(begun(exec).1, "6 0");
}

#[test]
fn small_writes_of_a_commands_processes_stay_whole() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "1d"]), &["--until", "1s"]);
    let write = "import os, sys\nfor _ in range(3000): os.write(1, sys.argv[1].encode() * 2999 + b'\\n')";
    let script = "for letter in a b c d; do python3 -c \"$0\" $letter & done; wait";
    let output = farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", script, write]).ok();
    let is_whole = |line: &&str| line.len() == 2999 && line.bytes().all(|byte| byte == line.as_bytes()[0]);
    assert_eq!(output.lines().filter(is_whole).count(), 12_000);
}

#[test]
fn output_that_outlasts_a_command_is_passed_on_but_a_daemon_is_not_waited_for() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "1d"]), &["--until", "1s"]);
    let exec = |script: &str| farm.lockstep(&["exec", &id, "m", "--", "bash", "-c", script]);
    assert_eq!(exec("exec > >(sort); echo b; echo a; exit 7").exits(7).stdout, "a\nb\n");
    assert_eq!(exec("exec 2> >(sort >&2); echo b >&2; exit 7").exits(7).stderr, "b\n");
    exec("sleep 1d & echo $! > /daemon; exit 7").exits(7);
    exec("kill $(cat /daemon)").ok();
    exec("while echo tick; do sleep 0.1; done & exit 7").exits(7);
    exec("yes & exit 7").exits(7);
}

#[test]
fn nor_is_it_lost_to_a_slow_caller() {
    let farm = Farm::up(1);
    let id = farm.start(&member("m", &["sleep", "1d"]), &["--until", "1s"]);
    // It fills all that lies between it and the client, however much that is.
    let script = "import os, select, time\nprint(flush=True)\n\
                  while select.select([], [1], [], 1)[1]: os.write(1, bytes(4096))\n\
                  if os.fork(): os._exit(0)\n\
                  if not os.fork(): os.close(1); os.close(2); time.sleep(5); open('/late', 'w'); os._exit(0)\n\
                  os.write(1, b'x' * 500_000)";
    let (mut slow, _) = begun(farm.command(&["exec", &id, "m", "--", "python3", "-c", script]));
    farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", "until [ -e /late ]; do sleep 0.1; done"]).ok();
    let output = io::read_to_string(slow.0.stdout.as_mut().unwrap()).unwrap();
    assert_eq!(output.trim_start_matches('\0').len(), 500_000);
    assert_eq!(exit_code(&mut slow), Some(0));
}

#[test]
fn a_forwarded_connection_finds_a_server_on_any_of_the_members_addresses() {
    let farm = Farm::up(1);
    for (address, family) in [("fd00::1", "AF_INET6"), ("127.0.0.2", "AF_INET")] {
        let rebind = format!("s.close(); s = socket.create_server(('{address}', 80), family=socket.{family})");
        let id = farm.start(&server(&rebind, "c.sendall(b'hello'); c.close()"), &["--until", "30s"]);
        let (_forward, local) = begun(farm.command(&["forward", &id, "m:80"]));
        assert_eq!(io::read_to_string(TcpStream::connect(local).unwrap()).unwrap(), "hello");
    }
}

#[test]
fn but_not_on_one_that_has_moved_to_another_member() {
    let farm = Farm::up(1);
    let serve = "import socket\ns = socket.create_server(('10.0.0.200', 80))\nwhile True: s.accept()[0].close()";
    let take = "ip addr add 10.0.0.200/16 dev eth0; python3 -c \"$0\"";
    let first = format!("{take} & sleep 10; ip addr del 10.0.0.200/16 dev eth0; wait");
    let episode =
        member("a", &["sh", "-c", &first, serve]) + &member("b", &["sh", "-c", &format!("sleep 11; {take}"), serve]);
    let id = farm.start(&episode, &["--until", "30s"]);
    for (target, outcome) in [("a:80", Err(ErrorKind::ConnectionReset)), ("b:80", Ok(String::new()))] {
        let (_forward, local) = begun(farm.command(&["forward", &id, target]));
        assert_eq!(TcpStream::connect(local).and_then(io::read_to_string).map_err(|error| error.kind()), outcome);
    }
}

#[test]
fn a_command_that_has_exited_keeps_its_code_and_its_daemon() {
    let farm = Farm::up(2);
    let watcher = verdict_member("m", &["sh", "-c", "until [ -e /go ]; do sleep 0.1; done"]);
    let episode = format!("guest_faults = true\n{watcher}{}", member("other", &["sleep", "1d"]));
    let script = |then: &str| format!("(while [ -e /proc/$$ ]; do sleep 0.01; done; {then}; sleep 1d) & exit 7");
    for then in
        ["touch /go", "echo 'kill = \"m\"' > /run/lockstep/fault", "echo 'freeze = \"m\"' > /run/lockstep/fault"]
    {
        for spread in [1, 2] {
            let id = farm.start(&format!("spread = {spread}\n{episode}"), &["--until", "1s"]);
            farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", &script(then)]).exits(7);
        }
    }
    let id = farm.start(&episode, &["--until", "1s"]);
    let (mut caller, _) = begun(farm.command(&["exec", &id, "m", "--", "sh", "-c", &script("echo")]));
    caller.signal(Signal::KILL);
    exit_code(&mut caller);
    await_pause(&farm, &id);
    farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", "sleep 0.5; pgrep -f 'sleep 1[d]'"]).ok();
}

#[test]
fn the_end_of_a_members_command_spares_children_that_exec_waits_for() {
    let farm = Farm::up(1);
    let server = member("m", &["sh", "-c", "echo $$ > /pid; until [ -e /stop ]; do sleep 0.01; done"]);
    let id = farm.start(&(server + &member("other", &["sleep", "1d"])), &["--until", "1s"]);
    let gone = |pid| format!("while [ -e /proc/{pid} ]; do sleep 0.01; done");
    let script = format!("({}; touch /stop; {}; echo result) &", gone("$$"), gone("$(cat /pid)"));
    assert_eq!(farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", &script]).ok(), "result");
}

#[test]
fn a_client_that_has_closed_holds_nothing_and_its_server_still_gets_all_that_it_sent() {
    let farm = Farm::up(1);
    let each = "c.sendall(b'!'); time.sleep(1200)\nprint(len(c.makefile('rb').read()))";
    let id = farm.start(&server("", each), &["--until", "10s"]);
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    let mut client = TcpStream::connect(address).unwrap();
    client.read_exact(&mut [0]).and_then(|()| client.write_all(&vec![0; 200_000])).unwrap();
    drop(client);
    await_pause(&farm, &id);
    farm.lockstep(&["resume", &id, "--until", "40m"]).ok();
    assert_eq!(farm.lockstep(&["logs", &id, "m"]).ok(), "200000");
}

#[test]
fn a_server_that_writes_to_a_client_that_has_closed_is_soon_told() {
    let farm = Farm::up(1);
    let each =
        "c.sendall(b'!')\ntry:\n  for _ in range(4): time.sleep(600); c.sendall(b'x')\nexcept OSError: print('told')";
    let id = farm.start(&server("", each), &["--until", "10s"]);
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    TcpStream::connect(address).unwrap().read_exact(&mut [0]).unwrap();
    await_pause(&farm, &id);
    farm.lockstep(&["resume", &id, "--until", "55m"]).ok();
    assert_eq!(farm.lockstep(&["logs", &id, "m"]).ok(), "told");
}

#[test]
fn a_paused_cluster_does_not_warp_as_its_client_closes() {
    let farm = Farm::up(1);
    let id = farm.start(&server("", "c.sendall(b'!'); time.sleep(1800)"), &["--until", "10s"]);
    let warps = farm.status(&id)["warps"].as_u64().unwrap();
    let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
    TcpStream::connect(address).unwrap().read_exact(&mut [0]).unwrap();
    await_pause(&farm, &id);
    assert_eq!(farm.status(&id)["warps"], warps);
}
