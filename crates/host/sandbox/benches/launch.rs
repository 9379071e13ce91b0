//! Times the sandbox's share of booting and forking a cluster of eight.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/probe/mod.rs"]
mod probe;

use lockstep_sandbox::Sandbox;
use probe::{PROBE, Probe};
use std::time::{Duration, Instant};

const MEMBERS: usize = 8;
const ROUNDS: usize = 300;

fn timed<T>(times: &mut Vec<Duration>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    times.push(start.elapsed());
    result
}

fn main() {
    let kernel = &*PROBE;
    let [mut first, mut namespaces, mut boots, mut forks, mut rounds] = Default::default();
    for _ in 0..ROUNDS / 10 {
        timed(&mut first, || Sandbox::start(kernel).unwrap().sandbox_group().unwrap());
    }
    let sandbox = Sandbox::start(kernel).unwrap();
    for _ in 0..ROUNDS {
        timed(&mut rounds, || {
            let sandbox_group = timed(&mut namespaces, || sandbox.sandbox_group().unwrap());
            let members = timed(&mut boots, || {
                [(); MEMBERS].map(|()| Some(Probe::start(&sandbox_group, None, None)).filter(Probe::is_alive).unwrap())
            });
            timed(&mut forks, || members.each_ref().map(Probe::fork));
        });
    }
    for (name, mut times) in [
        ("an agent's first sandbox group", first),
        ("a later sandbox group", namespaces),
        ("starting 8 members", boots),
        ("copying 8 members", forks),
        ("a whole round, with clean-up", rounds),
    ] {
        times.sort();
        println!("{name}: median {:.2?}, p90 {:.2?}", times[times.len() / 2], times[times.len() * 9 / 10]);
    }
}
