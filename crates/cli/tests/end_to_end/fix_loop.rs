//! What keeps the loop after a failure short: borrowed boots, limits of time, and branches that end early.

use crate::support::{Farm, Running, Scratch, eventually};
use rustix::process::Signal;
use serde_json::Value;
use std::fs::File;

/// It draws at its boot and again before the fork, and fails at its third start.
fn thrice(fork_at: &str) -> String {
    format!(
        "fork_at = '{fork_at}'\n[[member]]\nname = 'm'\nverdict = true\n\
         command = ['sh', '-c', 'draw() {{ od -An -N8 -tx8 /dev/urandom; }}; draw; echo >> /starts; sleep 7; draw; \
         sleep 60; test $(wc -l < /starts) -lt 3']\n\
         [[sweep]]\ncount = 2\nmembers = ['m']\nactions = ['relaunch']\nfaults = 3\ngap = ['0s', '9s']\n"
    )
}

#[test]
fn a_search_starts_from_the_base_run_that_a_run_has_left_and_its_findings_replay_from_the_boot() {
    let check = |scratch: &Scratch| {
        // The second grows from the first, so its base run has changed its seed on the way.
        scratch.write("early.toml", thrice("5s")).write("e.toml", thrice("10s"));
        scratch.lockstep(&["run", "early.toml", "e.toml"]).exits(1);
        let draws = |name| Vec::from_iter(scratch.stdout(name, "m").lines().take(2).map(str::to_owned));
        assert!(!scratch.record("e.sweep-0").seed_changes.is_empty());
        let said = scratch.lockstep(&["search", "e.toml", "--first", "--json"]).exits(1).stdout;
        let status: Value = serde_json::from_str(&said).unwrap();
        assert!(status["lost_runs"] == 0 && status["findings"][0]["faults"] == 2, "{status}");
        assert_eq!(draws("e.failure-1"), draws("e.sweep-0"));
        let elsewhere = Scratch::new();
        elsewhere.lockstep(&["replay", scratch.path("out/e.failure-1").to_str().unwrap(), "--out", "out"]).exits(1);
        assert_eq!(elsewhere.report("e.failure-1")["digest"], scratch.report("e.failure-1")["digest"]);
        scratch.lockstep(&["search", "e.toml", "--first", "--fresh"]).exits(1);
        assert_ne!(draws("e.failure-1")[0], draws("e.sweep-0")[0]);
    };
    check(&Scratch::new());
    check(&Farm::up(1));
}

/// With no warps, each run of this takes a second of real time.
const SLOW: &str = "warp = 'off'\nfault = [{ at = '300ms', relaunch = 'm' }]\n[[member]]\nname = 'm'\nverdict = true\n\
                    command = ['sh', '-c', 'echo >> /starts; sleep 0.7; test $(wc -l < /starts) = 1']";

#[test]
fn a_command_that_is_stopped_claims_nothing_and_says_so_by_its_exit_code() {
    let scratch = Scratch::new();
    scratch.run(SLOW, &[]).exits(1);
    let said = scratch.lockstep(&["why", "out/episode", "--for", "1ms", "--json"]).exits(3).stdout;
    let answer: Value = serde_json::from_str(&said).unwrap();
    assert!(answer["complete"] == false && answer["moments"].as_array().unwrap().is_empty(), "{answer}");
    let said = scratch.lockstep(&["shrink", "out/episode", "--for", "1ms"]).exits(3).stderr;
    assert!(said.contains("time was up"), "{said}");

    let mut command = scratch.command(&["why", "out/episode", "--jobs", "1"]);
    let [out, err] = ["said", "progress"].map(|name| File::create(scratch.path(name)).unwrap());
    let mut why = Running(command.stdout(out).stderr(err).spawn().unwrap());
    eventually("an estimate", || scratch.read("progress").contains(" left").then_some(()));
    why.signal(Signal::INT);
    assert_eq!(why.0.wait().unwrap().code(), Some(130));
    let said = scratch.read("said");
    assert!(said.contains("The forks that still fail") && said.contains("It was stopped"), "{said}");
}

#[test]
fn a_sweep_can_tell_its_driver_that_the_faults_are_over() {
    let scratch = Scratch::new();
    let episode = "[[member]]\nname = 'db'\ncommand = ['sleep', '999']\n[[member]]\nname = 'driver'\nverdict = true\n\
                   command = ['sh', '-c', 'trap \"exit 0\" WINCH; for n in $(seq 100); do sleep 1; done']\n\
                   [[sweep]]\ncount = 1\nactions = ['freeze']\ngap = ['5s', '5s']\nlasting = ['4500ms', '4500ms']\n";
    let seconds = |text: &str| {
        scratch.run(text, &[]).exits(0);
        scratch.record("episode.sweep-0").clock_ns / 1_000_000_000
    };
    assert_eq!(seconds(episode), 100);
    let said = scratch.lockstep(&["explain", "out/episode.sweep-0"]).ok();
    assert!(said.contains("`thaw = \"db\"` at 9.50s") && said.contains("% of the members' computing"), "{said}");
    let told = format!("{episode}finish = {{ after = '20s', process = 'sh' }}");
    assert_eq!(seconds(&told), 30);
    // A driver that does not listen, or that is done sooner, passes as it did.
    assert_eq!(seconds(&told.replace("WINCH", "USR1")), 100);
    assert_eq!(seconds(&told.replace("'20s'", "'200s'")), 100);
}
