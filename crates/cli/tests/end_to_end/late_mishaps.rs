//! An episode that fails only once meets each mishap at each step from its end to its hand-in, and still fails.

use crate::support::{
    BINARY, Running, eventually, files_in,
    members::verdict_member,
    nodes::{Nodes, kill, leaver, spawn},
};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

/// Its result is too large to travel with its record.
const FAILS_ONCE: &str = r#"
[[member]]
name = "m"
command = ["sh", "-c", "head -c 1M /dev/urandom > /dump; echo ending; exit $MISCOMPUTES"]
env = { MISCOMPUTES = "0" }
results = ["/dump"]
on_failure = ["echo", "seen"]
verdict = true
"#;
const STEPS: [&str; 3] = ["results", "evidence", "output"];
const CONTROLLER: [&str; 4] = ["--data", "data", "--audit", "0"];

/// A farm whose agent `small` has a failed run, and waits at one of its steps.
struct Held {
    small: Running,
    others: Vec<Running>,
    controller: Running,
    nodes: Nodes,
    step: &'static str,
}

impl Held {
    fn new(step: &'static str) -> Self {
        let mut nodes = Nodes::new(1);
        nodes.set_env("LOCKSTEP_MISCOMPUTING_FILE", "miscomputes");
        nodes.set_env("LOCKSTEP_MOVE_STEPS", "steps");
        nodes.write("miscomputes", "once").write(&format!("steps/{step}"), "");
        let (controller, small) = (nodes.controller(0, &CONTROLLER), nodes.agent_on_a_small_disk());
        Self { small, others: Vec::new(), controller, nodes, step }
    }

    fn at(step: &'static str, episode: &str) -> Self {
        let mut held = Self::new(step);
        held.nodes.submit("batch", episode, &[]);
        held.await_step();
        held
    }

    fn await_step(&mut self) {
        let nodes = &self.nodes;
        eventually("it is at the step", || (nodes.read(&format!("steps/{}", self.step)) == "reached").then_some(()));
        let is_stored = |file: &std::path::PathBuf| {
            fs::read(file).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains("m exited with 1"))
        };
        eventually("the store has the failure", || files_in(nodes.path("data")).into_iter().find(is_stored));
        self.others.push(nodes.agent("other", 1));
    }

    fn go_on(&self) {
        fs::remove_file(self.nodes.path(&format!("steps/{}", self.step))).unwrap();
    }

    fn restart_controller(&mut self) {
        kill(&mut self.controller);
        self.controller = self.nodes.controller(0, &CONTROLLER);
    }

    fn verdict(&self) -> Value {
        self.go_on();
        let report = self.nodes.collect("batch", 1).remove(0);
        assert_eq!([&report["outcome"], &report["reason"]], ["fail", "m exited with 1"], "{}: {report}", self.step);
        let has_own_files = report["attempts"] == 1 && self.nodes.path("out/batch/results/m/dump").exists();
        let notices = format!("{}{}", report["notices"], report["host_notices"]);
        assert!(has_own_files || notices != "[][]", "{}: {report}", self.step);
        report
    }
}

fn at_each_step(mishap: impl Fn(&mut Held)) -> [Value; 3] {
    STEPS.map(|step| {
        let mut held = Held::at(step, FAILS_ONCE);
        mishap(&mut held);
        held.verdict()
    })
}

#[test]
fn a_full_disk() {
    at_each_step(|held| {
        let filler = fs::File::create(format!("/proc/{}/cwd/small/filler", held.small.0.id()));
        std::io::copy(&mut std::io::repeat(0), &mut filler.unwrap()).unwrap_err();
    });
}

#[test]
fn a_dead_agent() {
    for report in at_each_step(|held| kill(&mut held.small)) {
        assert!(report["retries"][0].to_string().contains("it had failed or timed out, and then host"), "{report}");
        assert!(report["host_notices"][0].to_string().contains("a later attempt, whose outcome was pass"), "{report}");
    }
}

#[test]
fn a_dead_leader() {
    assert!(at_each_step(Held::restart_controller).iter().all(|report| report["attempts"] == 1));
}

#[test]
fn a_dead_leader_and_a_dead_agent() {
    at_each_step(|held| {
        held.controller.signal(Signal::STOP);
        kill(&mut held.small);
        held.restart_controller();
        // It has an empty disk, and spares the wait for its lease.
        held.small = held.nodes.agent_on_a_small_disk();
    });
}

#[test]
fn a_store_that_is_away() {
    at_each_step(|held| {
        let [there, away] = ["data", "away"].map(|name| held.nodes.path(name));
        fs::rename(&there, &away).and_then(|()| fs::write(&there, "")).unwrap();
        eventually("the term is over", || held.nodes.get(0, "/readyz").filter(|it| !it.ends_with("leading\n")));
        fs::remove_file(&there).and_then(|()| fs::rename(&away, &there)).unwrap();
    });
}

#[test]
fn a_drain() {
    at_each_step(|held| drop(held.nodes.lockstep(&["drain", "small", "--deadline", "0s"]).ok()));
}

#[test]
fn an_agent_that_is_told_to_stop() {
    at_each_step(|held| held.small.signal(Signal::TERM));
}

#[test]
fn a_cancel_and_a_dead_agent() {
    at_each_step(|held| {
        let _cancel = spawn(held.nodes.command(&["cancel", "batch"]));
        eventually("it is cancelled", || (held.nodes.batch("batch")["state"] == "cancelled").then_some(()));
        kill(&mut held.small);
    });
}

#[test]
fn a_cancel_while_it_waits_to_run_again() {
    let mut held = Held::at("results", FAILS_ONCE);
    held.nodes.lockstep(&["drain", "other"]).ok();
    kill(&mut held.small);
    eventually("the attempt is lost", || (held.nodes.batch("batch")["running"] == 0).then_some(()));
    held.nodes.lockstep(&["cancel", "batch"]).ok();
    let said = held.nodes.lockstep(&["collect", "batch"]).exits(1).stderr;
    assert!(said.contains("an episode failed") && said.contains("m exited with 1"), "{said}");
}

#[test]
fn a_base_runs_failure_goes_to_its_branches() {
    let branches = "[[branch]]\nname = 'a'\n[[branch]]\nname = 'b'\n";
    let episode = format!(
        "fork_at = '5s'\n{}{branches}",
        FAILS_ONCE.replace("exit $", "sleep $((9 - 9 * $MISCOMPUTES)); exit $")
    );
    let mut held = Held::at("results", &episode);
    kill(&mut held.small);
    held.go_on();
    assert_eq!(Vec::from_iter(held.nodes.collect("batch", 1).iter().map(|it| it["outcome"].clone())), ["fail"; 2]);
}

#[test]
fn a_failure_keeps_its_recording_without_the_results_that_its_host_has_no_room_for() {
    let held = Held::at("results", &FAILS_ONCE.replace("1M /dev/urandom", "60M /dev/zero"));
    let report = held.verdict();
    assert!(report["attempts"] == 1 && report["notices"].to_string().contains("No space left"), "{report}");
    assert!(report["not_replayable"].is_null() && held.nodes.stdout("batch", "m") == "ending\n", "{report}");
}

#[test]
fn a_failure_does_without_the_results_that_the_store_has_no_room_for() {
    let nodes = Nodes::new(1);
    let serve = "mkdir small && mount -t tmpfs -o size=8M none small && \
                 exec \"$0\" controller --listen $1 --data data --objects small/objects";
    let _controller =
        spawn(nodes.other_command("unshare", &["-rm", "sh", "-c", serve, BINARY, &nodes.controller_address(0)]));
    nodes.leader(&[0]);
    let _agent = nodes.agent("a", 1);
    nodes.submit("batch", &leaver("batch", 9 << 20, 1), &[]);
    let report = &nodes.collect("batch", 1)[0];
    assert!(report["attempts"] == 1 && report["notices"].to_string().contains("had no room for them"), "{report}");
    assert_eq!(nodes.stdout("batch", "m"), "woke\n");
}

#[test]
fn an_agent_that_has_told_no_leader_leaves_the_failure_to_the_next_agent() {
    let mut nodes = Nodes::new(1);
    nodes.set_env("LOCKSTEP_MISCOMPUTING_FILE", "miscomputes");
    let (mut controller, mut agent) = (nodes.controller(0, &CONTROLLER), nodes.agent("a", 1));
    nodes.write("miscomputes", "once");
    nodes.submit("batch", &format!("warp = 'off'\n{}", FAILS_ONCE.replace("echo ending", "sleep 2")), &[]);
    eventually("it has begun", || nodes.parts_folder("a").read_dir().ok()?.next()?.ok());
    kill(&mut controller);
    eventually("it has failed", || files_in(nodes.parts_folder("a")).into_iter().find(|it| it.ends_with(".failure-1")));
    kill(&mut agent);
    let _farm = (nodes.controller(0, &CONTROLLER), nodes.agent("a", 1));
    assert_eq!(nodes.collect("batch", 1)[0]["outcome"], "fail");
}

#[test]
fn a_failure_outranks_an_episode_that_could_not_be_finished() {
    let nodes = Nodes::new(1);
    let _farm = (nodes.controller(0, &CONTROLLER), nodes.agent_on_a_small_disk());
    nodes.write("suite/bug.toml", verdict_member("m", &["false"]));
    nodes.write("suite/large.toml", verdict_member("m", &["head", "-c", "60M", "/dev/zero"]));
    let said = nodes.lockstep(&["run", "suite", "--jobs", "1"]).exits(1).stdout;
    assert!(said.contains("1 failed") && said.contains("1 could not be finished"), "{said}");
}

/// A search of which every branch fails, and whose replays for evidence wait at their step.
fn search_with_evidence() -> Held {
    let held = Held::new("evidence");
    let episode =
        verdict_member("m", &["sh", "-c", "sleep 5; exit 1"]) + "on_failure = ['true']\n[[sweep]]\nactions = []\n";
    held.nodes.write("e.toml", episode);
    held
}

#[test]
fn an_interrupt_during_the_replays_for_evidence_costs_a_search_only_that() {
    let held = search_with_evidence();
    let mut search = spawn(held.nodes.command(&["search", "e.toml", "--first"]));
    eventually("the replay has failed", || (held.nodes.read("steps/evidence") == "reached").then_some(()));
    assert_eq!(held.nodes.report("e.failure-1")["outcome"], "fail");
    search.signal(Signal::INT);
    held.go_on();
    assert_eq!(search.0.wait().unwrap().code(), Some(130));
    assert!(held.nodes.read("out/search.json").contains("e.failure-1"));
}

#[test]
fn the_findings_of_an_ended_search_are_collected_with_no_host() {
    let Held { nodes, controller: _controller, .. } = &search_with_evidence();
    nodes.lockstep(&["search", "e.toml", "--first", "--batch", "night", "--detach"]).ok();
    eventually("it has ended", || (nodes.batch("night")["state"] == "finished").then_some(()));
    nodes.lockstep(&["drain", "small"]).ok();
    let said = nodes.lockstep(&["collect", "night", "--no-wait"]).exits(1).stderr;
    assert!(said.contains("no host up") && nodes.report("e.failure-1")["outcome"] == "fail", "{said}");
    assert!(nodes.lockstep(&["batches", "--json"]).json_lines().iter().all(|batch| batch["state"] != "running"));
}

#[test]
fn a_search_fails_though_its_only_failure_is_lost_with_its_leader() {
    for is_heard in [true, false] {
        let mut held = Held::new("results");
        // A base run is launched once for several branches, so this fails before they fork.
        let episode = FAILS_ONCE.replace("echo ending; exit", "sleep $((1 + 8 * (1 - $MISCOMPUTES))); exit");
        let pace = if is_heard { "" } else { "warp = 'off'\n" };
        held.nodes.write(
            "e.toml",
            format!("{pace}fork_at = '2s'\n{}[[sweep]]\nactions = []\n", episode.replace("8 *", "2 *")),
        );
        held.nodes.lockstep(&["search", "e.toml", "--branches", "2", "--batch", "s", "--detach"]).ok();
        if is_heard {
            held.await_step();
            held.controller.signal(Signal::STOP);
            kill(&mut held.small);
        } else {
            eventually("it has begun", || (!held.nodes.path("miscomputes").exists()).then_some(()));
            held.controller.signal(Signal::STOP);
            eventually("it has failed", || (held.nodes.read("steps/results") == "reached").then_some(()));
        }
        held.restart_controller();
        held.go_on();
        let said = held.nodes.lockstep(&["collect", "s"]).exits(1).stderr;
        assert!(said.contains("the farm lost that run") && said.contains("m exited with 1"), "{said}");
    }
}
