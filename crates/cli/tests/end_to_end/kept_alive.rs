//! Connections through `forward` that stay open while their cluster is sent on to a later time.

use crate::{
    streams::{await_pause, begun, exit_code, server},
    support::{Farm, Running, eventually, members::*, nodes::spawn},
};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    time::Duration,
};

/// A server on the last of two hosts, which runs each command that it is sent, and a client of it. They speak Redis's protocol.
struct Session {
    client: BufReader<TcpStream>,
    _forward: Running,
    id: String,
    farm: Farm,
}

impl Session {
    fn new() -> Self {
        let farm = Farm::up(2);
        let say = "def say(first=b''): c.sendall(first + b':%d\\r\\n' % time.monotonic_ns())\n\
            def say_half(): say(b'*2\\r\\n')";
        let episode = "limit = '30d'\n".to_owned()
            + &member("ticker", &["sh", "-c", "while sleep 100; do :; done"])
            + &server(
                &format!("import select\n{say}"),
                "for line in c.makefile(): line[0] in '*$' or exec(line)\nc.close()",
            );
        let id = farm.start(&episode, &["--spread", "2", "--until", "10s"]);
        let (_forward, address) = begun(farm.command(&["forward", &id, "m:80"]));
        let client = TcpStream::connect(address).unwrap();
        client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut session = Self { client: BufReader::new(client), _forward, id, farm };
        session.ask("say()");
        session
    }

    /// Gives the server's clock at the first line of its answer.
    fn ask(&mut self, line: &str) -> u64 {
        self.send(line);
        self.hear()
    }

    fn send(&mut self, line: &str) {
        self.client.get_mut().write_all(format!("*1\r\n${}\r\n{line}\r\n", line.len()).as_bytes()).unwrap();
    }

    fn hear(&mut self) -> u64 {
        (&mut self.client).lines().find_map(|line| line.unwrap().strip_prefix(':')?.parse().ok()).unwrap()
    }

    fn resume_until(&self, time: &str) -> Running {
        spawn(self.farm.command(&["resume", &self.id, "--until", time]))
    }

    /// How much of this span of cluster time warps have skipped.
    fn skipped_ns(&self, from_ns: u64, to_ns: u64) -> u64 {
        let warps = self.farm.lockstep(&["warps", &self.id]).json_lines();
        let spans = warps.iter().map(|warp| ["from_ns", "to_ns"].map(|end| warp[end].as_u64().unwrap()));
        spans.map(|[from, to]| to.min(to_ns).saturating_sub(from.max(from_ns))).sum()
    }

    fn now_ns(&self) -> u64 {
        self.farm.clock_ns(&self.id)
    }
}

const SECOND_NS: u64 = 1_000_000_000;

#[test]
fn an_idle_connection_lets_time_pass_and_its_next_request_is_answered() {
    let mut session = Session::new();
    for hours in [1, 2] {
        assert_eq!(exit_code(&mut session.resume_until(&format!("{hours}h"))), Some(0));
        assert_eq!(session.now_ns(), hours * 3600 * SECOND_NS);
        assert!(session.ask("say()") > (hours * 3600 - 1) * SECOND_NS);
    }
    drop(session.client);
    await_pause(&session.farm, &session.id);
}

#[test]
fn no_warp_comes_while_a_request_is_unanswered_or_half_answered() {
    let mut session = Session::new();
    let began_ns = session.now_ns();
    // It watches its connection during the first wait, as Go's servers do.
    session.send("select.select([c], [], [], 2); say_half(); time.sleep(2); say()");
    let mut resume = session.resume_until("1h");
    assert_eq!(exit_code(&mut resume), Some(0));
    assert_eq!(session.skipped_ns(began_ns, began_ns + 5 * SECOND_NS), 0);
    assert!(session.hear() < session.hear());
}

#[test]
fn nor_while_a_server_that_waits_to_read_owes_the_rest_of_its_answer() {
    for stall in [
        "select.select([c], [], [], 2); say()",
        "threading.Timer(0.1, lambda: [say_half(), time.sleep(2), say()]).start()",
    ] {
        let mut session = Session::new();
        let began_ns = session.now_ns();
        session.ask(&format!("import threading; say_half(); {stall}"));
        let until = format!("{}s", session.now_ns() / SECOND_NS + 3);
        assert_eq!(exit_code(&mut session.resume_until(&until)), Some(0));
        assert_eq!(session.skipped_ns(began_ns, began_ns + 2 * SECOND_NS), 0, "{stall}");
    }
}

#[test]
fn a_server_that_speaks_on_an_idle_connection_holds_the_cluster_again() {
    let mut session = Session::new();
    let began_ns = session.now_ns();
    let began_on_server_ns = session.ask(
        "import signal; say(); signal.signal(14, lambda *_: [say(), time.sleep(2), c.shutdown(socket.SHUT_WR)]); signal.alarm(1000)",
    );
    let asked_ns = session.now_ns();
    assert_eq!(exit_code(&mut session.resume_until("1h")), Some(0));
    let waited_ns = session.hear() - began_on_server_ns;
    assert!(session.skipped_ns(began_ns, began_ns + waited_ns) > 900 * SECOND_NS);
    assert_eq!(session.skipped_ns(asked_ns + waited_ns, began_ns + waited_ns + SECOND_NS), 0);
}

#[test]
fn an_idle_connection_still_holds_a_cluster_that_runs_free_and_a_pause_lasts() {
    let mut session = Session::new();
    let began_ns = session.now_ns();
    session.farm.lockstep(&["resume", &session.id]).ok();
    eventually("time passes", || (session.now_ns() > began_ns + 2 * SECOND_NS).then_some(()));
    session.farm.lockstep(&["pause", &session.id]).ok();
    let paused_ns = session.now_ns();
    session.send("say()");
    assert_eq!(session.skipped_ns(began_ns, u64::MAX), 0);
    assert_eq!(session.now_ns(), paused_ns);
    session.farm.lockstep(&["resume", &session.id]).ok();
    session.hear();
}

#[test]
fn no_warp_passes_an_unknown_protocol_whose_reader_leaves_the_rest_to_another_thread() {
    let mut session = Session::new();
    let began_ns = session.now_ns();
    writeln!(session.client.get_mut(), "import threading; say(); threading.Timer(1000, say).start()").unwrap();
    session.hear();
    session.farm.lockstep(&["pause", &session.id]).ok();
    let until = format!("{}s", session.now_ns() / SECOND_NS + 3);
    assert_eq!(exit_code(&mut session.resume_until(&until)), Some(0));
    assert_eq!(session.skipped_ns(began_ns, u64::MAX), 0);
}
