//! What the summary, `logs` and JUnit tell of a run.

use crate::support::{Farm, Running, Scratch, eventually};
use rustix::process::Signal;

const FROZEN: &str = r#"
    fault = [{ at = "1s", freeze = "server" }]
    vars = { code = 0 }
    [[member]]
    name = "server"
    command = ["sleep", "1h"]
    [[member]]
    name = "crasher"
    command = ["sh", "-c", "sleep 2; kill -SEGV $$"]
    may_crash = true
    [[member]]
    name = "judge"
    command = ["sh", "-c", "echo before; sleep 5; echo after; exit {code}"]
    verdict = true"#;

#[test]
fn faults_and_notices_are_told_whatever_the_verdict() {
    for code in [0, 1] {
        let scratch = Scratch::new();
        let run = scratch.run(FROZEN, &["--junit", "junit.xml", "--set", &format!("code={code}")]).exits(code);
        let logs = scratch.lockstep(&["logs", "out"]).exits(0).stdout;
        for text in [&run.stdout, &logs, &scratch.read("junit.xml")] {
            assert!(text.contains("freeze = ") && text.contains("crasher: "), "{text}");
        }
        let places = ["| before", "! freeze", "! crasher", "| after"].map(|part| logs.find(part).unwrap());
        assert!(places.is_sorted(), "{logs}");
        assert_eq!(scratch.lockstep(&["logs", "out", "judge"]).stdout, "before\nafter\n");
    }
}

#[test]
fn a_large_batch_still_tells_of_notices() {
    let run = Scratch::new().run(FROZEN, &["--repeat", "101", "--brief"]).exits(0);
    assert!(run.stdout.contains("101 passed (101 with notices)"), "{}", run.stdout);
    assert_eq!(run.stdout.matches("freeze = ").count(), 5);
}

#[test]
fn an_interrupt_keeps_the_output_and_gives_each_episode_an_error() {
    let farm = Farm::up(1);
    let member = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'echo the clue; sleep 30m']";
    farm.write("episode.toml", format!("warp = 'off'\n{member}"));
    let flags = ["run", "episode.toml", "--repeat", "3", "--jobs", "1", "--junit", "junit.xml"];
    let mut run = Running(farm.command(&flags).spawn().unwrap());
    eventually("it has printed", || {
        let cluster = farm.lockstep(&["status", "--json"]).json_lines().pop()?;
        farm.lockstep(&["logs", cluster["id"].as_str()?]).stdout.contains("the clue").then_some(())
    });
    // Two at once, as from `timeout`, are one interrupt.
    run.signal(Signal::TERM);
    run.signal(Signal::INT);
    assert_eq!(run.0.wait().unwrap().code(), Some(130));
    assert_eq!(farm.stdout("episode-0", "m"), "the clue\n");
    assert_eq!(farm.report("episode-0")["outcome"], "incomplete");
    let junit = farm.read("junit.xml");
    assert!(junit.matches("<error").count() == 3 && junit.contains("name=\"episode-2\""), "{junit}");
}

#[test]
fn an_interrupt_saves_every_running_episode_though_nothing_can_be_printed() {
    let farm = Farm::up(1);
    let member = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'echo the clue; sleep 30m']";
    farm.write("episode.toml", format!("warp = 'off'\n{member}"));
    let mut run = farm.command(&["run", "episode.toml", "--repeat", "2", "--jobs", "2"]);
    let mut run = Running(run.stdout(std::io::pipe().unwrap().1).spawn().unwrap());
    eventually("both have printed", || {
        let clusters = farm.lockstep(&["status", "--json"]).json_lines();
        let logs = clusters.iter().map(|cluster| farm.lockstep(&["logs", cluster["id"].as_str().unwrap()]).stdout);
        (logs.filter(|log| log.contains("the clue")).count() == 2).then_some(())
    });
    run.signal(Signal::INT);
    assert_eq!(run.0.wait().unwrap().code(), Some(130));
    assert_eq!(["episode-0", "episode-1"].map(|name| farm.stdout(name, "m")), ["the clue\n"; 2]);
}

#[test]
fn a_failing_branchs_file_gives_the_same_chance_again() {
    let scratch = Scratch::new();
    let episode = r#"
        computing = "free"
        sweep = [{ count = 2, trunks = 2, actions = ["freeze"], gap = ["1s", "2s"] }]
        [[member]]
        name = "server"
        command = ["sleep", "1h"]
        [[member]]
        name = "judge"
        command = ["sh", "-c", "for _ in 1 2; do od -N8 /dev/urandom; date +%F%T; sleep 5; done; exit 1"]
        verdict = true"#;
    scratch.run(episode, &[]).exits(1);
    let forked = scratch.stdout("episode.sweep-1", "judge");
    scratch.lockstep(&["run", "out/episode.sweep-1/branch.toml", "--out", "again"]).exits(1);
    assert_eq!(scratch.read("again/episode.sweep-1/judge.stdout"), forked);
    assert_ne!(scratch.stdout("episode.sweep-0", "judge")[..20], forked[..20]);
}
