//! The pipes of a command under `exec`, and output that outlasts the command.

use crate::{
    streams::{begun, exit_code},
    support::{
        Farm,
        members::*,
        nodes::{Nodes, TOKEN},
    },
};
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::Stdio,
};

const AFTER_EXIT: &str = "while [ -e /proc/$$ ]; do sleep 0.01; done";
const NOTICE: &str = "any more of its output is cut off";

fn start(farm: &Farm) -> String {
    farm.start(&member("m", &["sleep", "1d"]), &["--until", "1s"])
}

#[test]
fn a_commands_streams_take_the_calls_that_pipes_do() {
    let farm = Farm::up(1);
    let script = "import fcntl, os\nfile = os.open('/f', os.O_RDWR | os.O_CREAT)\n\
                  os.splice(0, file, 1); os.splice(0, 1, 1); os.splice(file, 1, 1, offset_src=0)\n\
                  print(fcntl.fcntl(1, fcntl.F_GETPIPE_SZ), fcntl.fcntl(2, fcntl.F_SETPIPE_SZ, 5000))";
    farm.write("input", "ab");
    let mut exec = farm.command(&["exec", &start(&farm), "m", "--", "python3", "-c", script]);
    exec.stdin(std::fs::File::open(farm.path("input")).unwrap());
    assert_eq!(begun(exec).1, "ba65536 8192");
}

#[test]
fn the_two_outputs_keep_their_order_for_a_caller_that_keeps_up() {
    let farm = Farm::up(1);
    let script = "import os\nfor nth in range(300): os.write(1 + nth % 3 % 2, b'%d\\n' % nth)";
    let (reader, writer) = io::pipe().unwrap();
    let mut exec = farm.command(&["exec", &start(&farm), "m", "--", "python3", "-c", script]);
    assert!(exec.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap().success());
    drop(exec);
    assert!(io::read_to_string(reader).unwrap().lines().eq((0..300).map(|nth| nth.to_string())));
}

#[test]
fn a_slow_caller_gets_all_of_a_childs_large_output() {
    let farm = Farm::up(1);
    let id = start(&farm);
    let script = format!("({AFTER_EXIT}; echo; head -c 30000000 /dev/zero) &");
    let (mut slow, _) = begun(farm.command(&["exec", &id, "m", "--", "sh", "-c", &script]));
    let output = slow.0.stdout.as_mut().unwrap();
    let first = io::copy(&mut output.take(5_000_000), &mut io::sink()).unwrap();
    farm.lockstep(&["exec", &id, "m", "--", "sleep", "2.5"]).ok();
    assert_eq!(first + io::copy(output, &mut io::sink()).unwrap(), 30_000_000);
    assert_eq!(exit_code(&mut slow), Some(0));
}

#[test]
fn what_a_command_wrote_before_its_exit_outlasts_a_power_loss() {
    let farm = Farm::up(1);
    let id = start(&farm);
    // It fills all that lies between it and the client, its own pipe last.
    let script = "import os, select\nprint(flush=True)\nsent = 0\n\
                  while select.select([], [1], [], 1)[1]: sent += os.write(1, bytes(4096))\n\
                  open('/sent', 'w').write(f'{os.getpid()} {sent}')";
    let (mut slow, _) = begun(farm.command(&["exec", &id, "m", "--", "python3", "-c", script]));
    let wait = "until [ -s /sent ]; do sleep 0.1; done; read pid sent < /sent; while [ -e /proc/$pid ]; do sleep 0.1; done; echo $sent";
    let sent = farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", wait]).ok();
    farm.lockstep(&["fault", &id, "kill", "m"]).ok();
    assert_eq!(io::copy(slow.0.stdout.as_mut().unwrap(), &mut io::sink()).unwrap().to_string(), sent);
    assert_eq!(exit_code(&mut slow), Some(0));
}

#[test]
fn a_cut_is_told_whatever_makes_it() {
    let farm = Farm::up(2);
    let episode = member("other", &["sleep", "1d"]) + &member("m", &["sleep", "1d"]);
    let script = format!("({AFTER_EXIT}; echo; sleep 1d) & exit 7");
    let orders =
        [&["status"][..], &["pause"], &["fault", "freeze", "m"], &["fault", "kill", "m"], &["fault", "crash", "m"]];
    std::thread::scope(|scope| {
        for order in orders {
            let (id, farm, script) = (farm.start(&episode, &["--spread", "2", "--until", "1s"]), &farm, &script);
            scope.spawn(move || {
                let mut exec = farm.command(&["exec", &id, "m", "--", "sh", "-c", script]);
                exec.stderr(Stdio::piped());
                let (mut exec, _) = begun(exec);
                farm.lockstep(&[&[order[0], &id], &order[1..]].concat()).ok();
                assert_eq!(exit_code(&mut exec), Some(7), "{order:?}");
                assert!(io::read_to_string(exec.0.stderr.take().unwrap()).unwrap().contains(NOTICE), "{order:?}");
            });
        }
    });
}

#[test]
fn a_daemon_outlives_its_output_and_whole_output_has_no_notice() {
    let farm = Farm::up(1);
    let id = start(&farm);
    let exec = |script: &str| farm.lockstep(&["exec", "--json", &id, "m", "--", "bash", "-c", script]).json();
    let chatty = "(while echo tick; do sleep 0.1; done; touch /refused) &";
    let failed = farm.lockstep(&["exec", "--json", &id, "m", "--", "bash", "-c", chatty]).exits(3);
    assert!(failed.stderr.contains("its output is cut off"), "{}", failed.stderr);
    let cut = exec("sleep 1d &");
    assert!(cut["cut"].as_str().unwrap().contains(NOTICE) && cut["stderr"] == "", "{cut}");
    let whole = exec("until [ -e /refused ]; do sleep 0.1; done; exec > >(tac); seq 2");
    assert!(whole["cut"].is_null() && whole["stdout"] == "2\n1\n", "{whole}");
}

#[test]
fn the_end_of_a_members_command_spares_a_child_in_another_session() {
    let farm = Farm::up(1);
    let server = member("m", &["sh", "-c", "echo $$ > /pid; until [ -e /stop ]; do sleep 0.01; done"]);
    let id = farm.start(&(server + &member("other", &["sleep", "1d"])), &["--until", "1s"]);
    let work = "touch /stop; while [ -e /proc/$(cat /pid) ]; do sleep 0.01; done; echo result";
    // Only the last of the pipeline holds the output.
    let script = "setsid sh -c \"$0\" 2> /dev/null | setsid cat &";
    assert_eq!(farm.lockstep(&["exec", &id, "m", "--", "sh", "-c", script, work]).ok(), "result");
}

#[test]
fn a_socket_gets_the_exit_and_the_cut_apart_only_if_it_asks() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "c"]), nodes.agent("a", 2));
    nodes.write("e.toml", member("m", &["sleep", "1d"]));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    for (query, expected) in [("", &[1, 2, 4][..]), ("&exit_first=true", &[1, 7, 8, 4])] {
        let mut socket = TcpStream::connect(nodes.controller_address(0)).unwrap();
        let path = format!("/v1/clusters/{id}/members/m/exec?arg=sh&arg=-c&arg=echo;sleep+1d%26{query}");
        let upgrade = "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a";
        write!(socket, "GET {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {TOKEN}\r\n{upgrade}\r\n\r\n").unwrap();
        let mut socket = BufReader::new(socket);
        socket.by_ref().lines().find(|line| line.as_ref().unwrap().is_empty());
        // Binary messages of up to 125 bytes, and then a close.
        let kinds = std::iter::from_fn(|| {
            let mut head = [0; 2];
            socket.read_exact(&mut head).unwrap();
            let mut message = vec![0; head[1].into()];
            socket.read_exact(&mut message).unwrap();
            (head[0] == 0x82).then(|| message[0])
        });
        assert_eq!(Vec::from_iter(kinds), expected);
    }
}

#[test]
fn a_child_is_heard_while_it_writes_and_a_cut_of_its_output_is_no_success() {
    let farm = Farm::up(1);
    let id = start(&farm);
    let slow = "seq 20 > >(while read n; do sleep 0.15; echo $n; done)";
    assert_eq!(farm.lockstep(&["exec", &id, "m", "--", "bash", "-c", slow]).ok().lines().count(), 20);
    let endless = format!("({AFTER_EXIT}; while echo; do sleep 0.1; done) &");
    let (mut exec, _) = begun(farm.command(&["exec", &id, "m", "--", "sh", "-c", &endless]));
    farm.lockstep(&["fault", &id, "kill", "m"]).ok();
    assert_eq!(exit_code(&mut exec), Some(3));
}

#[test]
fn a_silent_child_that_is_no_daemon_is_waited_for() {
    let farm = Farm::up(1);
    let script = "echo first; (sleep 2.5; echo last) &";
    assert_eq!(farm.lockstep(&["exec", &start(&farm), "m", "--", "sh", "-c", script]).ok(), "first\nlast");
}
