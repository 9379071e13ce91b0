//! A cluster that a drain or SIGTERM has moved is the same cluster.

use crate::{
    replay::chatter,
    support::{
        Farm, Running, Scratch, eventually,
        members::*,
        nodes::{Nodes, kill, napper, spawn},
        repository,
    },
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{fs, process::Stdio};

pub const FREE: &str = "computing = 'free'\ndate = '2030-01-01T00:00:00Z'\nseed = 1";
/// Each with its flags. `LOCKSTEP_MOVED_EXAMPLES` names others, which take longer.
const EXAMPLES: &str = "etcd, sentinel --branch failover, supervisor --branch power-loss --spread 2";
const COUNTERS: &str = "limit = '3000d'\n[[member]]\nname = 'm'\ncount = 2\n\
                        command = ['sh', '-c', 'while echo $((n += 1)); do sleep 1h; done']\n";

/// A paused cluster's status without its id and hosts, its output and its warp log.
pub fn sameness(farm: &Scratch, id: &str) -> (Value, String, String) {
    let mut status = farm.status(id);
    status["id"].take();
    status["members"].as_object_mut().unwrap().values_mut().for_each(|member| drop(member["host"].take()));
    (status, farm.lockstep(&["logs", id]).ok(), farm.lockstep(&["warps", id]).ok())
}

impl Scratch {
    #[track_caller]
    pub fn finish(&self, id: &str) -> Value {
        self.lockstep(&["resume", id]).ok();
        serde_json::from_str(&self.lockstep(&["wait", id, "--json"]).stdout).unwrap()
    }

    pub fn host_of(&self, id: &str, member: usize) -> String {
        let status = self.status(id);
        let members = Vec::from_iter(status["members"].as_object().unwrap().values());
        members[member % members.len()]["host"].as_str().unwrap().to_owned()
    }

    /// Moves a paused cluster off a member's host.
    #[track_caller]
    pub fn move_paused(&self, id: &str, member: usize) {
        let (host, before) = (self.host_of(id, member), sameness(self, id));
        let drained = self.lockstep(&["drain", &host, "--wait", "--deadline", "100s"]);
        assert_eq!(drained.code, Some(0), "{drained:?} {}", self.status(id));
        self.lockstep(&["drain", &host, "--undo"]).ok();
        assert_ne!(self.host_of(id, member), host);
        assert_eq!(sameness(self, id), before);
    }

    /// Starts an episode, moves it at three random times within this span, and gives its id and report.
    fn run_with_moves(&self, start: &[&str], span_ms: u64, dice: &mut SmallRng) -> (String, Value) {
        let id = self.lockstep(&[start, &["--until", "0s"]].concat()).ok();
        for nth in 0..3 {
            let at = format!("{}ms", (nth * span_ms + dice.random_range(0..span_ms)) / 3);
            self.lockstep(&["resume", &id, "--until", &at]).ok();
            self.move_paused(&id, dice.random_range(0..100));
        }
        let report = self.finish(&id);
        (id, report)
    }

    #[track_caller]
    fn check_like_an_unmoved_run(&self, start: &[&str], dice: &mut SmallRng) {
        let plain = self.finish(&self.lockstep(&[start, &["--until", "0s"]].concat()).ok());
        let (_, moved) = self.run_with_moves(start, (plain["cluster_seconds"].as_f64().unwrap() * 1e3) as u64, dice);
        for key in ["outcome", "digest", "cluster_seconds", "faults", "assertions"] {
            assert_eq!(moved[key], plain[key], "{key} of {start:?}: {moved}");
        }
        assert_eq!(plain["outcome"], "pass");
    }
}

#[test]
fn under_every_kind_of_fault_it_has_the_digest_of_an_unmoved_run_and_replays_from_boot() {
    let (farm, mut dice) = (Farm::up(3), SmallRng::seed_from_u64(1));
    let planned = faults(&[
        (1, "partition = [['m0'], ['m2']]"),
        (1, "disk = { member = 'judge', flush = '50ms' }\noptional = true"),
        (1, "clock = { member = 'm2', ahead = '30s' }"),
        (1, "throttle = { member = 'judge', by = 2 }\noptional = true"),
        (1, "signal = { member = 'm1', process = 'python3', signal = 'STOP' }"),
        (1, "clock = { member = 'm0', behind = '1h', drift = 0.25 }"),
        (2, "freeze = 'm2'"),
        (2, "crash = 'm0'"),
        (3, "kill = 'm1'"),
        (3, "relaunch = 'm0'"),
        (4, "thaw = 'm2'"),
        (4, "heal = true"),
        (4, "corrupt = { member = 'm1', path = '/etc/hostname' }"),
        (4, "wipe = 'm1'"),
        (4, "reboot = 'm0'"),
    ]);
    farm.write("free.toml", chatter(FREE) + &planned).write("charged.toml", chatter("") + &planned);
    for spread in ["1", "2"] {
        farm.check_like_an_unmoved_run(&["start", "free.toml", "--spread", spread], &mut dice);
        let (id, report) = farm.run_with_moves(&["start", "charged.toml", "--spread", spread], 5000, &mut dice);
        assert_eq!(farm.replay_through_the_api(&id).json()["digest"], report["digest"]);
    }
}

#[test]
fn examples_have_the_digests_of_unmoved_runs() {
    let (farm, mut dice) = (Farm::up(3), SmallRng::seed_from_u64(2));
    let all = std::env::var("LOCKSTEP_MOVED_EXAMPLES").unwrap_or_else(|_| EXAMPLES.to_owned());
    for example in all.split(',') {
        let [name, flags @ ..] = &Vec::from_iter(example.split_whitespace())[..] else { panic!("{all}") };
        let path = repository(&format!("examples/{name}/{name}.toml"));
        let free = ["--computing", "free", "--seed", "1", "--date", "2030-01-01T00:00:00Z"];
        farm.check_like_an_unmoved_run(&[&["start", path.to_str().unwrap()], &free[..], flags].concat(), &mut dice);
    }
}

#[test]
fn a_moved_replay_goes_on_following_and_keeps_its_core_files() {
    let farm = Farm::up(2);
    let crasher = member("crasher", &["sh", "-c", "kill -SEGV $$"]) + "may_crash = true\n";
    farm.run(&chatter(&crasher), &[]).ok();
    let id = farm.lockstep(&["replay", "out/episode", "--until", "1500ms"]).ok();
    let core = || farm.shell(&format!("cd farm/{}/work/clusters/{id}; cksum *.core", farm.host_of(&id, 0)));
    let before = core();
    farm.move_paused(&id, 0);
    assert_eq!(core(), before);
    assert_eq!(farm.finish(&id)["digest"], farm.report("episode")["digest"]);
}

impl Nodes {
    /// Its moves wait at each step that [`Self::stop_at`] names.
    fn mover(&self, name: &str, flags: &[&str]) -> Running {
        let mut command = self.command(&[&["agent", "--name", name, "--data", name, "--cores", "8"], flags].concat());
        command.env("LOCKSTEP_MOVE_STEPS", self.path("steps"));
        let running = spawn(command);
        self.await_host(name, "pid", running.0.id());
        running
    }

    /// Drains a host, and returns with a move waiting at this step.
    fn stop_at(&self, step: &str, host: &str) -> impl FnOnce() {
        let file = format!("steps/{step}");
        self.write(&file, "").lockstep(&["drain", host]).ok();
        eventually("the move has reached its step", || (!self.read(&file).is_empty()).then_some(()));
        move || fs::remove_file(self.path(&file)).unwrap()
    }

    fn start_counters(&self, spread: &str) -> String {
        self.write("counters.toml", COUNTERS);
        self.lockstep(&["start", "counters.toml", "--spread", spread, "--until", "150m"]).ok()
    }

    fn holders(&self, id: &str) -> Vec<&'static str> {
        ["a", "b", "c"].into_iter().filter(|host| self.parts_folder(host).join(id).exists()).collect()
    }
}

#[test]
fn holds_until_and_followed_logs_outlast_a_slow_move() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "c0"]), ["a", "b", "c"].map(|name| nodes.mover(name, &[])));
    for spread in ["1", "2"] {
        let id = nodes.start_counters(spread);
        let mut follow = nodes.command(&["logs", &id, "m0", "--follow"]);
        let _follow = Running(follow.stdout(fs::File::create(nodes.path("followed")).unwrap()).spawn().unwrap());
        eventually("the log is followed", || (nodes.read("followed") == "1\n2\n3\n").then_some(()));
        let (holds, lease) = (format!("/v1/clusters/{id}/holds"), json!({"lease_ms": 600_000}));
        let hold = format!("{holds}/{}", nodes.call("POST", &holds, &lease)["id"]);
        let mut resume = spawn(nodes.command(&["resume", &id, "--until", "270m"]));
        let before = eventually("it runs", || Some(nodes.status(&id)).filter(|status| status["state"] == "running"));

        let source = nodes.host_of(&id, 0);
        let go_on = nodes.stop_at("saved", &source);
        let fenced_ns = nodes.call("PUT", &hold, &lease)["clock_ns"].as_u64().unwrap();
        let mut fault = spawn(nodes.command(&["fault", &id, "freeze", "m1"]));
        go_on();
        nodes.lockstep(&["drain", &source, "--wait"]).ok();
        assert!(fault.0.wait().unwrap().success());
        let after = nodes.status(&id);
        assert_eq!((&after["warps"], &after["members"]["m1"]["state"]), (&before["warps"], &json!("frozen")));
        assert!(before["clock_ns"].as_u64() <= Some(fenced_ns) && Some(fenced_ns) < after["clock_ns"].as_u64());
        assert!(resume.0.try_wait().unwrap().is_none());

        assert!(nodes.call("DELETE", &hold, &Value::Null)["clock_ns"].as_u64() < Some(160 * 60 * SECOND_NS));
        assert!(resume.0.wait().unwrap().success());
        assert_eq!(nodes.status(&id)["clock_ns"], 270 * 60 * SECOND_NS);
        eventually("the log goes on", || nodes.read("followed").ends_with("5\n").then_some(()));
        assert_eq!(nodes.read("followed"), "1\n2\n3\n4\n5\n");
        nodes.lockstep(&["rm", &id]).ok();
        nodes.lockstep(&["drain", &source, "--undo"]).ok();
    }
}

#[test]
fn a_move_waits_for_a_command_and_a_cluster_that_misses_the_deadline_fails() {
    let nodes = Nodes::new(1);
    let _nodes = (nodes.controller(0, &["--data", "c0"]), nodes.mover("a", &[]));
    let enter = |id: &str| {
        let mut command = nodes.command(&["exec", id, "m0", "--", "sh", "-c", "echo in; cat"]);
        let running =
            command.stdin(Stdio::piped()).stdout(fs::File::create(nodes.path("said")).unwrap()).spawn().unwrap();
        eventually("the command runs", || (!nodes.read("said").is_empty()).then_some(()));
        Running(running)
    };
    let [patient, stuck] = [(); 2].map(|()| nodes.start_counters("1"));
    let [mut first, _second] = [&patient, &stuck].map(|id| enter(id));
    let _other = nodes.mover("b", &[]);
    nodes.lockstep(&["drain", "a"]).ok();
    eventually("the drain waits", || nodes.host("a")?["waiting_for"].as_str()?.contains("is open").then_some(()));
    drop(first.0.stdin.take());
    assert!(first.0.wait().unwrap().success());
    eventually("it has moved", || (nodes.host_of(&patient, 0) == "b").then_some(()));

    nodes.lockstep(&["drain", "a", "--wait", "--deadline", "0s"]).exits(3);
    let reason = nodes.lockstep(&["wait", &stuck]).exits(3).stdout;
    assert!(reason.contains("had not moved by the deadline"), "{reason}");
    assert_eq!(nodes.lockstep(&["logs", &stuck, "m0"]).ok(), "1\n2\n3");

    nodes.lockstep(&["rm", &patient]).ok();
    nodes.submit("again", &napper("nap", 600.0, 0), &[]);
    let running = |but: &Value| {
        let is_new = |cluster: &Value| cluster["state"] == "running" && cluster["id"] != *but;
        eventually("it runs", || nodes.lockstep(&["status", "--json"]).json_lines().into_iter().find(is_new))
    };
    let attempt = running(&Value::Null);
    nodes.lockstep(&["drain", "b", "--wait", "--deadline", "0s"]).exits(3);
    nodes.lockstep(&["drain", "a", "--undo"]).ok();
    assert_eq!(running(&attempt["id"])["members"]["m"]["host"], "a");
}

#[test]
fn a_move_that_is_open_during_a_restore_of_a_whole_store_costs_no_cluster() {
    for (step, spread, from) in [("saved", "1", "backup"), ("restored", "2", "--as-it-is")] {
        let nodes = Nodes::new(1);
        let _nodes = (nodes.controller(0, &["--data", "c0"]), ["a", "b", "c"].map(|name| nodes.mover(name, &[])));
        let id = nodes.start_counters(spread);
        let (source, before) = (nodes.host_of(&id, 0), sameness(&nodes, &id));
        nodes.lockstep(&["backup", "--data", "c0", "backup"]).ok();
        let go_on = nodes.stop_at(step, &source);
        nodes.lockstep(&["restore", "--data", "c0", from]).ok();
        go_on();
        nodes.lockstep(&["drain", &source, "--wait"]).ok();
        eventually("its hosts are back", || (nodes.status(&id)["state"] != "starting").then_some(()));
        assert_eq!(sameness(&nodes, &id), before, "{step}");
        assert_ne!(nodes.host_of(&id, 0), source);
    }
}

/// Kills a node at each step of a move. Unless the cluster's one holder by then was killed, it must go on.
fn kill_at_each_step(victim: &str, spread: &str) {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "c0"]);
    let mut agents = ["a", "b", "c"].map(|name| (name, nodes.mover(name, &[])));
    for step in ["fenced", "saved", "restored", "decided"] {
        nodes.lockstep(&["drain", "c"]).ok();
        let id = nodes.start_counters(spread);
        let (source, before) = (nodes.host_of(&id, 0), sameness(&nodes, &id));
        if spread == "1" {
            nodes.lockstep(&["drain", if source == "a" { "b" } else { "a" }]).ok();
        }
        nodes.lockstep(&["drain", "c", "--undo"]).ok();
        let go_on = nodes.stop_at(step, &source);
        let host = if victim == "source" { source.as_str() } else { "c" };
        match agents.iter_mut().find(|(name, _)| victim != "leader" && *name == host) {
            Some((name, agent)) => {
                kill(agent);
                *agent = nodes.mover(name, &[]);
            }
            None => {
                kill(&mut controller);
                controller = nodes.controller(0, &["--data", "c0"]);
            }
        }
        go_on();
        if victim == if step == "decided" { "target" } else { "source" } {
            assert_eq!(nodes.lockstep(&["wait", &id]).code, Some(3), "{step}");
            assert_eq!(nodes.status(&id)["clock_ns"], before.0["clock_ns"]);
            eventually("no host has it", || nodes.holders(&id).is_empty().then_some(()));
        } else {
            eventually("it has moved", || (nodes.host_of(&id, 0) == "c").then_some(()));
            eventually("its source has let go", || (!nodes.holders(&id).contains(&source.as_str())).then_some(()));
            eventually("its hosts are back", || (nodes.status(&id)["state"] != "starting").then_some(()));
            assert_eq!(sameness(&nodes, &id), before, "{step}");
            nodes.lockstep(&["resume", &id, "--until", "210m"]).ok();
            assert_eq!(nodes.lockstep(&["logs", &id, "m0"]).ok(), "1\n2\n3\n4", "{step}");
        }
        nodes.lockstep(&["rm", &id]).ok();
        ["a", "b"].into_iter().for_each(|host| drop(nodes.lockstep(&["drain", host, "--undo"]).ok()));
    }
}

#[test]
fn the_death_of_the_leader_at_any_step_leaves_one_cluster() {
    ["1", "2"].into_iter().for_each(|spread| kill_at_each_step("leader", spread));
}

#[test]
fn the_death_of_the_source_fails_the_cluster_only_before_the_decision() {
    ["1", "2"].into_iter().for_each(|spread| kill_at_each_step("source", spread));
}

#[test]
fn the_death_of_the_target_fails_the_cluster_only_after_the_decision() {
    ["1", "2"].into_iter().for_each(|spread| kill_at_each_step("target", spread));
}

#[test]
fn after_sigterm_no_attempt_is_lost_and_only_an_ephemeral_host_is_forgotten() {
    let nodes = Nodes::new(1);
    let (_controller, mut spot) =
        (nodes.controller(0, &["--data", "c0"]), nodes.mover("a", &["--ephemeral", "--notice", "60s"]));
    let waiter = verdict_member("m", &["sh", "-c", "echo began; until [ -e /tmp/end ]; do sleep 0.1; done"]);
    nodes.submit("plain", &format!("warp = 'off'\n{waiter}"), &[]);
    nodes.submit(
        "forked",
        &format!("warp = 'off'\nfork_at = '50ms'\n{waiter}[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'"),
        &[],
    );
    let batches = eventually("all three run", || {
        let clusters = nodes.lockstep(&["status", "--json"]).json_lines();
        let is_attempt = |cluster: &Value| cluster["state"] == "running" && cluster["name"] != "forked";
        (clusters.len() == 3 && clusters.iter().all(is_attempt)).then_some(clusters)
    });
    let (own, mut lasting) = (nodes.start_counters("1"), nodes.mover("b", &["--notice", "60s"]));
    let before = sameness(&nodes, &own);

    spot.signal(Signal::TERM);
    assert!(spot.0.wait().unwrap().success());
    eventually("it is forgotten", || nodes.host("a").is_none().then_some(()));
    let _third = nodes.mover("c", &[]);
    lasting.signal(Signal::TERM);
    assert!(lasting.0.wait().unwrap().success() && nodes.host("b").is_some());
    let _again = nodes.mover("b", &[]);
    assert_eq!(nodes.host("b").unwrap()["state"], "up");

    assert_eq!((nodes.host_of(&own, 0).as_str(), sameness(&nodes, &own)), ("c", before));
    nodes.lockstep(&["rm", &own]).ok();
    for cluster in batches {
        nodes.lockstep(&["exec", cluster["id"].as_str().unwrap(), "m", "--", "touch", "/tmp/end"]);
    }
    for report in ["plain", "forked"].into_iter().flat_map(|batch| nodes.collect(batch, 0)) {
        assert!(report["attempts"] == 1 && report["hosts"]["m"] == "c", "{report}");
    }
}

#[test]
fn with_nowhere_to_go_a_cluster_fails_within_the_notice_and_a_trunk_costs_no_attempt() {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "c0"]), nodes.mover("a", &["--notice", "4s"]));
    let own = nodes.start_counters("1");
    let branches = "[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'";
    nodes.submit("long", &format!("fork_at = '500s'\n{}{branches}", napper("nap", 600.0, 0)), &[]);
    nodes.await_host("a", "clusters", 2);
    nodes.submit("short", &format!("fork_at = '4s'\n{}{branches}", napper("nap", 4.1, 0)), &[]);
    eventually("it has begun", || {
        Some(nodes.batch("short")).filter(|batch| batch["running"] != 0 || batch["passed"] != 0)
    });
    agent.signal(Signal::TERM);
    assert!(agent.0.wait().unwrap().success());
    let reason = nodes.lockstep(&["wait", &own]).exits(3).stdout;
    assert!(reason.contains("by the deadline: no other host"), "{reason}");

    let mut agent = nodes.mover("a", &["--ephemeral", "--notice", "1h"]);
    assert!(nodes.collect("short", 0).iter().map(|report| &report["attempts"]).eq([1, 1]));
    nodes.await_host("a", "clusters", 1);
    assert_eq!(nodes.metric(0, "lockstep_retries_total"), 0.0);
    agent.signal(Signal::INT);
    assert!(agent.0.wait().unwrap().success());
}

#[test]
fn a_trunk_moves_both_on_its_way_and_at_its_fork() {
    let farm = Farm::up(2);
    let waiter = "od -An -N8 -tx8 /dev/urandom; sleep 3; until [ -e /tmp/end ]; do sleep 0.1; done";
    let branches =
        ["x", "y"].map(|name| format!("[[branch]]\nname = '{name}'\nfault = [{{ at = '2s', heal = true }}]\n"));
    farm.write("e.toml", format!("warp = 'off'\n{}{}", verdict_member("m", &["sh", "-c", waiter]), branches.concat()));
    farm.lockstep(&["run", "e.toml", "--batch", "e", "--jobs", "1", "--detach"]).ok();
    let await_cluster = |name: &str| {
        let is_live = |cluster: &Value| cluster["state"] == "running" || cluster["state"] == "paused";
        let all = || farm.lockstep(&["status", "--json"]).json_lines().into_iter();
        eventually(name, || all().find(|it| it["name"] == name && is_live(it)))["id"].as_str().unwrap().to_owned()
    };
    let trunk = await_cluster("e");
    for reached in ["e", "e.x"] {
        await_cluster(reached);
        let host = farm.host_of(&trunk, 0);
        farm.lockstep(&["drain", &host, "--wait"]).ok();
        farm.lockstep(&["drain", &host, "--undo"]).ok();
        assert_ne!(farm.host_of(&trunk, 0), host);
    }
    for branch in ["e.x", "e.y"] {
        farm.lockstep(&["exec", &await_cluster(branch), "m", "--", "touch", "/tmp/end"]);
    }
    let reports = farm.lockstep(&["collect", "e", "--json"]).json_lines();
    assert!(reports.len() == 2 && reports.iter().all(|report| report["attempts"] == 1), "{reports:?}");
    assert_eq!(farm.stdout("e.x", "m"), farm.stdout("e.y", "m"));
}
