//! Whatever befalls one request of a move, before or after it has acted, the cluster moves and runs as if it never had.

use crate::{
    moves::{FREE, sameness},
    support::{
        eventually,
        members::verdict_member,
        nodes::{Nodes, kill, spawn},
    },
};
use lockstep_api::link::{self, ToAgent};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex, mpsc},
    thread,
};

/// Each is a farm that takes its share of the cases, since most of the time goes to waiting.
const LANES: usize = 4;
/// Nine calls on the links, the snapshot's two legs, and each host's question for the decision.
const REQUESTS: usize = 13;

/// Tells the test that a connection is held, which goes on when the test drops what it is sent.
type Alarm = mpsc::Sender<(TcpStream, mpsc::Sender<()>)>;

struct Trap {
    /// How many requests pass first.
    spared: usize,
    /// It lets the request act, and holds the answer.
    is_after: bool,
    alarm: Alarm,
}

/// Stands between the agents and the controller.
#[derive(Default)]
struct Proxy {
    trap: Mutex<Option<Trap>>,
    open: Mutex<Vec<TcpStream>>,
}

/// Whether these bytes begin a move's HTTP request, or are WebSocket frames with a call among them.
fn has_request(bytes: &[u8], is_link: bool) -> bool {
    let (length, rest) = match bytes {
        [0x82, 126, high, low, rest @ ..] if is_link => (u16::from_be_bytes([*high, *low]), rest),
        [0x82, length @ ..126, rest @ ..] if is_link => (u16::from(*length), rest),
        _ => return bytes.starts_with(b"GET /v1/link/moves/") || bytes.starts_with(b"GET /v1/link/streams/"),
    };
    rest.split_at_checked(length.into()).is_some_and(|(frame, rest)| {
        matches!(link::decode(frame), Ok(ToAgent::Call { .. })) || has_request(rest, is_link)
    })
}

impl Proxy {
    fn new(from: &str, to: String) -> Arc<Self> {
        let (listener, proxy) = (TcpListener::bind(from).unwrap(), Arc::new(Self::default()));
        let own = proxy.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&to) else { continue };
                let own = own.clone();
                own.open.lock().unwrap().push(near.try_clone().unwrap());
                thread::spawn(move || own.join(&near, &far));
            }
        });
        proxy
    }

    fn join(&self, near: &TcpStream, far: &TcpStream) {
        let (mut head, awaited) = ([0; 20], &Mutex::new(None));
        let is_link =
            near.peek(&mut head).is_ok() && head.starts_with(format!("GET /v1/link/{}", link::VERSION).as_bytes());
        let pump = |mut from: &TcpStream, mut to: &TcpStream| -> io::Result<()> {
            let mut buffer = vec![0; 1 << 16];
            to.set_nodelay(true)?;
            while let length @ 1.. = from.read(&mut buffer)? {
                let mut alarm = awaited.lock().unwrap().take();
                match has_request(&buffer[..length], is_link).then(|| self.spring()).flatten() {
                    Some(trap) if trap.is_after => *awaited.lock().unwrap() = Some(trap.alarm),
                    Some(trap) => alarm = Some(trap.alarm),
                    None => {}
                }
                if let Some(alarm) = alarm {
                    let (held, released) = mpsc::channel();
                    drop(alarm.send((near.try_clone()?, held)));
                    released.recv().unwrap_err();
                }
                to.write_all(&buffer[..length])?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            for (from, to) in [(near, far), (far, near)] {
                scope.spawn(move || drop((pump(from, to), to.shutdown(Shutdown::Both))));
            }
        });
    }

    fn spring(&self) -> Option<Trap> {
        self.trap.lock().unwrap().take_if(|trap| trap.spared.checked_sub(1).map(|rest| trap.spared = rest).is_none())
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    LeaderDies,
    ConnectionBreaks,
    /// It goes on once the cluster has moved all the same.
    ConnectionStalls,
    /// The same, and all others break, so the next try does not wait for it.
    TryIsOvertaken,
}

fn run_lane(fault: Fault, lane: usize) {
    let (nodes, mut dice) = (Nodes::new(1), SmallRng::seed_from_u64(lane as u64));
    let mut controller = nodes.controller(0, &["--data", "c0"]);
    let proxy = Proxy::new(&nodes.controller_address(1), nodes.controller_address(0));
    let server = format!("http://{}", nodes.controller_address(1));
    let _agents = ["a", "b"].map(|name| {
        let agent = spawn(nodes.command(&["agent", "--name", name, "--data", name, "--server", &server]));
        nodes.await_host(name, "state", "up");
        agent
    });
    let drawer = "for n in $(seq 100); do od -An -N4 -tx4 /dev/urandom; sleep 1; done";
    nodes.write("e.toml", format!("{FREE}\n{}", verdict_member("m", &["sh", "-c", drawer])));
    let start = || nodes.lockstep(&["start", "e.toml", "--until", "0s"]).ok();
    let (undisturbed, id, mut at_ms) = (nodes.finish(&start()), start(), 0);
    for case in (lane..2 * REQUESTS).step_by(LANES) {
        at_ms += dice.random_range(1..3000);
        nodes.lockstep(&["resume", &id, "--until", &format!("{at_ms}ms")]).ok();
        let (before, (alarm, sprung)) = (sameness(&nodes, &id), mpsc::channel());
        let reopen = |host: &str| {
            nodes.lockstep(&["drain", host, "--undo"]).ok();
            ["a", "b"].into_iter().for_each(|host| nodes.await_host(host, "state", "up"));
        };
        // A host that hears the decision on its link gives up its question, so a move may end with no answer to hold.
        let (source, (connection, held)) = eventually(&format!("case {case} is reached"), || {
            let source = nodes.host_of(&id, 0);
            *proxy.trap.lock().unwrap() =
                Some(Trap { spared: case / 2, is_after: case % 2 == 1, alarm: alarm.clone() });
            nodes.lockstep(&["drain", &source]).ok();
            let has_moved = || nodes.host(&source).is_some_and(|host| host["clusters"] == 0);
            let caught = eventually("it is held or has moved", || {
                sprung.try_recv().ok().map(Some).or_else(|| has_moved().then_some(None))
            });
            *proxy.trap.lock().unwrap() = None;
            let caught = caught.or_else(|| sprung.try_recv().ok());
            if caught.is_none() {
                reopen(&source);
            }
            Some((source, caught?))
        });
        match fault {
            Fault::LeaderDies => kill(&mut controller),
            Fault::ConnectionBreaks => connection.shutdown(Shutdown::Both).unwrap(),
            Fault::ConnectionStalls => {}
            Fault::TryIsOvertaken => {
                let mut open = proxy.open.lock().unwrap();
                let others = open.drain(..).filter(|other| other.peer_addr().ok() != connection.peer_addr().ok());
                others.for_each(|other| drop(other.shutdown(Shutdown::Both)));
            }
        }
        if let Fault::LeaderDies = fault {
            let _ = connection.shutdown(Shutdown::Both);
            controller = nodes.controller(0, &["--data", "c0"]);
        }
        nodes.await_host(&source, "clusters", 0);
        assert_eq!(sameness(&nodes, &id), before, "case {case}");
        drop(held);
        reopen(&source);
    }
    let moved = nodes.finish(&id);
    assert!(moved["outcome"] == "pass" && moved["digest"] == undisturbed["digest"], "{moved}");
}

fn at_each_request(fault: Fault) {
    thread::scope(|scope| (0..LANES).for_each(|lane| drop(scope.spawn(move || run_lane(fault, lane)))));
}

#[test]
fn the_leader_dies() {
    at_each_request(Fault::LeaderDies);
}

#[test]
fn its_connection_breaks() {
    at_each_request(Fault::ConnectionBreaks);
}

#[test]
fn its_connection_stalls() {
    at_each_request(Fault::ConnectionStalls);
}

#[test]
fn the_next_try_overtakes_it() {
    at_each_request(Fault::TryIsOvertaken);
}
