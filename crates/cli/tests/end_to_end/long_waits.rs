//! Waits that must outlast a change of leader, or end.

use crate::support::{
    Farm, Running, eventually,
    nodes::{Nodes, kill, napper, spawn},
};
use rustix::process::Signal;
use std::{
    fs::File,
    io,
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// Sends new connections to the controller with this index, and leaves open ones alone.
fn balance(nodes: &Nodes, healthy: Arc<AtomicUsize>) -> String {
    let (front, backs) =
        (TcpListener::bind((nodes.address, 0)).unwrap(), [0, 1].map(|nth| nodes.controller_address(nth)));
    let url = format!("http://{}", front.local_addr().unwrap());
    std::thread::spawn(move || {
        for caller in front.incoming().map_while(Result::ok).map(Arc::new) {
            let Ok(back) = TcpStream::connect(&backs[healthy.load(Relaxed)]).map(Arc::new) else { continue };
            for (from, to) in [(caller.clone(), back.clone()), (back, caller)] {
                std::thread::spawn(move || (io::copy(&mut &*from, &mut &*to), to.shutdown(Shutdown::Both)));
            }
        }
    });
    url
}

fn code_of(command: &mut Running) -> Option<i32> {
    eventually("the command ends", || command.0.try_wait().unwrap()).code()
}

#[test]
fn commands_leave_a_leader_that_stalls_behind_a_balancer() {
    let (nodes, healthy) = (Nodes::new(2), Arc::<AtomicUsize>::default());
    nodes.shell("mkdir objects");
    let objects = nodes.path("objects").display().to_string();
    let controllers = [0, 1].map(|nth| nodes.controller(nth, &["--objects", &objects]));
    let (_agent, leader) = (nodes.agent("a", 2), nodes.leader(&[0, 1]));
    healthy.store(leader, Relaxed);
    let server = format!("--server={}", balance(&nodes, healthy.clone()));
    let script = "echo hi; until [ -e /go ]; do sleep 0.1; done; echo bye";
    let id = nodes.start(&format!(
        "warp = 'off'\nmember = [{{ name = 'm', verdict = true, command = ['sh', '-c', '{script}'] }}]"
    ));
    let begin = |name: &str, rest: &[&str]| {
        let mut command = nodes.command(&[&[name, &server, &id], rest].concat());
        Running(command.stdout(File::create(nodes.path(name)).unwrap()).spawn().unwrap())
    };
    let mut commands =
        [begin("wait", &[]), begin("logs", &["m", "-f"]), begin("exec", &["m", "--", "sh", "-c", "echo hi; sleep 1d"])];
    eventually("they have begun", || (nodes.read("logs") + &nodes.read("exec") == "hi\nhi\n").then_some(()));
    controllers[leader].signal(Signal::STOP);
    healthy.store(1 - leader, Relaxed);
    eventually("the cluster ends", || {
        nodes.lockstep(&["exec", &server, &id, "m", "--", "touch", "/go"]);
        nodes.status(&id)["report"].as_object().map(drop)
    });
    assert_eq!(commands.each_mut().map(code_of), [0, 0, 3].map(Some));
    assert_eq!(nodes.read("logs"), "hi\nbye\n");
}

#[test]
fn a_resume_up_to_a_time_outlasts_a_restart() {
    let nodes = Nodes::new(1);
    let (mut controller, agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    let id = nodes.write("e.toml", napper("e", 999.0, 0)).lockstep(&["start", "e.toml", "--until", "0s"]).ok();
    let mut resume = spawn(nodes.command(&["resume", &id, "--until", "3s"]));
    eventually("it runs", || (nodes.status(&id)["clock_ns"] != 0).then_some(()));
    kill(&mut controller);
    let _nodes = (agent, nodes.controller(0, &["--data", "data"]));
    assert_eq!(code_of(&mut resume), Some(0));
    assert_eq!(nodes.status(&id)["clock_ns"], 3_000_000_000u64);
}

#[test]
fn a_replay_that_every_host_must_refuse_waits_for_no_drained_one() {
    let farm = Farm::up(2);
    farm.run(&napper("e", 0.0, 0), &[]).ok();
    let host = farm.lockstep(&["hosts", "--json"]).json_lines().remove(0);
    farm.lockstep(&["drain", host["name"].as_str().unwrap()]).ok();
    for (change, why) in [("echo >>", "is damaged"), ("sed -i '1s/ / 0/'", "only that version")] {
        farm.shell(&format!("{change} out/e/recording/0"));
        assert_eq!(code_of(&mut spawn(farm.command(&["replay", "out/e", "--out", "again"]))), Some(2));
        assert!(farm.read("again/e/report.json").contains(why));
    }
}
