//! Pauses, forks, copies of files, cores and placements change nothing in a run.

use crate::support::{
    Farm,
    members::{member, script},
};
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Two threads whose timers often lie within the slack of each other. A third never waits for a while, which raises its fixed costs.
const TICKER: &str = "import threading, time
def tick(period):
    while True: time.sleep(period); print(period, time.monotonic_ns(), flush=True)
for period in 0.0103, 0.0171: threading.Thread(target=tick, args=[period]).start()
while True:
    time.sleep(0.5)
    end = time.monotonic() + 0.01
    while time.monotonic() < end: pass";

fn check(keys: &str, seed: u64) {
    let talkers = ["m0", "m1", "judge"];
    let episode = format!(
        "computing = 'free'\nseed = {seed}\ndate = '2027-01-05T12:00:00Z'\n{keys}\n{}count = 2\n{}verdict = true\n{}",
        script("m", "chatter.py", &talkers),
        script("judge", "chatter.py", &talkers),
        member("ticker", &["python3", "-S", "-c", TICKER])
    );
    let (farm, mut dice) = (Farm::up(3), StdRng::seed_from_u64(seed));
    farm.run(&episode, &[]).ok();
    let digest = &farm.report("episode")["digest"];
    for spread in ["1", "3"] {
        let (id, mut copies) = (farm.start(&episode, &["--spread", spread, "--until", "300ms"]), Vec::new());
        for step in 1..=15 {
            let name = ["m0", "m1", "judge", "ticker"][dice.random_range(0..4)];
            match step % 3 {
                0 => copies.extend(farm.fork(&id, &["--paused"])),
                1 => drop(farm.lockstep(&["cp", &format!("{id}:{name}:/etc/hostname"), &format!("{id}-{step}")]).ok()),
                _ => drop(farm.lockstep(&["core", &id, name, "2", "--out", &format!("{id}-{step}")]).ok()),
            }
            let until_us = 300_000 * step + dice.random_range(1..300_000);
            farm.lockstep(&["resume", &id, "--until", &format!("{until_us}us")]).ok();
        }
        let [run, copy] = [&id, copies.last().unwrap()].map(|id| {
            farm.lockstep(&["resume", id]).ok();
            let report = farm.lockstep(&["wait", id, "--json"]).json();
            assert_eq!(farm.replay_through_the_api(id).json()["digest"], report["digest"]);
            report
        });
        assert!(run["digest"] == *digest && copy["digest"] != *digest, "on {spread}: {run:#}");
    }
}

#[test]
fn in_jump_mode_they_leave_the_digest_alone_and_each_run_replays() {
    check("", 1);
}

#[test]
fn in_slack_mode_they_leave_the_digest_alone_and_each_run_replays() {
    check("warp = 'slack'\nslack = '8ms'", 2);
}
