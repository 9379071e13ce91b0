//! A fault in the farm may cost time, but never changes a verdict or loses an accepted episode.

use crate::support::nodes::{Nodes, SPREAD_TICKERS, kill, napper, spawn};
use crate::support::processes::{guests_under, signal_each};
use crate::support::{BINARY, Running, eventually};
use rustix::process::Signal;
use serde_json::Value;
use std::time::Duration;

fn count(reports: &[Value], name: &str, outcome: &str) -> usize {
    reports.iter().filter(|report| report["name"] == name && report["outcome"] == outcome).count()
}

#[test]
fn a_killed_agents_episodes_run_again_and_its_old_disk_counts_for_nothing() {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 4));
    let started = nodes.start(&napper("started", 3000.0, 0));
    nodes.submit("batch", &napper("batch", 4.0, 0), &["--repeat", "3"]);
    eventually("all are running", || (nodes.metric(0, "lockstep_queue_wait_seconds_count") == 3.0).then_some(()));
    kill(&mut agent);

    let failed = nodes.lockstep(&["wait", &started, "--json"]).exits(3);
    assert!(failed.stdout.contains("host a was lost"), "{failed:?}");
    assert_eq!(
        (&nodes.status(&started)["state"], &nodes.host("a").unwrap()["state"]),
        (&"failed".into(), &"lost".into())
    );
    assert!(nodes.parts_folder("a").join(&started).exists());

    let _agent = nodes.agent("a", 4);
    assert!(!nodes.parts_folder("a").join(&started).exists());
    let reports = nodes.collect("batch", 0);
    assert_eq!(count(&reports, "batch", "pass"), 3);
    for report in reports {
        assert_eq!(report["attempts"], 2);
        let record: Value =
            serde_json::from_str(&nodes.read(&format!("{}/record.json", report["folder"].as_str().unwrap()))).unwrap();
        assert!(report["wall_seconds"].as_f64().unwrap() > record["record"]["wall_ns"].as_f64().unwrap() / 1e9 + 0.001);
        assert!(report["retries"][0].as_str().unwrap().starts_with("host a was lost"), "{report}");
    }
}

#[test]
fn a_paused_host_stops_its_clusters_time_and_is_fenced() {
    let nodes = Nodes::new(1);
    let (_controller, paused) = (nodes.controller(0, &["--data", "data"]), nodes.agent("paused", 4));
    nodes.submit("batch", &napper("batch", 4.0, 0), &[]);
    eventually("it is running", || (nodes.metric(0, "lockstep_queue_wait_seconds_count") == 1.0).then_some(()));
    // The nap must not end while the rest is set up, however long that takes.
    let nap = eventually("it has a guest", || Some(guests_under(&paused)).filter(|guests| !guests.is_empty()));
    signal_each(&nap, Signal::STOP);
    let _other = nodes.agent("other", 4);
    let spread = nodes.start(&format!("patience = '10s'\n{SPREAD_TICKERS}"));
    let before_ns =
        eventually("it warps", || nodes.status(&spread)["clock_ns"].as_u64().filter(|ns| *ns > 10_000_000_000));
    paused.signal(Signal::STOP);
    signal_each(&nap, Signal::CONT);

    let report = nodes.collect("batch", 0).remove(0);
    assert_eq!((&report["attempts"], &report["hosts"]["m"]), (&2.into(), &"other".into()));
    nodes.lockstep(&["wait", &spread]).exits(3);
    let log = nodes.lockstep(&["warps", &spread]).json_lines();
    let (stopped_ns, last_warp_ns) =
        (nodes.status(&spread)["clock_ns"].as_u64().unwrap(), log.last().unwrap()["to_ns"].as_u64().unwrap());
    // The ten real seconds of the lease do not show on the survivor's clock.
    assert!(stopped_ns >= before_ns && stopped_ns - last_warp_ns < 2_000_000_000, "{stopped_ns} {last_warp_ns}");

    paused.signal(Signal::CONT);
    nodes.await_host("paused", "state", "up");
    eventually("it holds nothing", || nodes.parts_folder("paused").read_dir().unwrap().next().is_none().then_some(()));
    assert_eq!(nodes.collect("batch", 0), [report]);
    let failed = nodes.status(&spread);
    assert_eq!(failed["state"], "failed");
    assert_eq!(failed["members"]["m0"]["offset_ns"], failed["members"]["m1"]["offset_ns"]);
}

#[test]
fn warps_and_episodes_go_on_while_no_controller_is_up() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    let _agents = [nodes.agent("a", 4), nodes.agent("b", 4)];
    let spread = nodes.start(SPREAD_TICKERS);
    nodes.submit("batch", &napper("batch", 1.0, 0), &["--repeat", "2"]);
    eventually("both are running", || (nodes.metric(0, "lockstep_queue_wait_seconds_count") == 2.0).then_some(()));
    nodes.batch("batch");
    kill(&mut controller);

    let warps = || nodes.logged_warps("a", &spread);
    // Well past the time for which an agent waits for a controller.
    std::thread::sleep(Duration::from_secs(4));
    let before = warps();
    eventually("it has warped again", || (warps() > before + 10).then_some(()));

    let _controller = nodes.controller(0, &["--data", "data"]);
    assert!(nodes.collect("batch", 0).iter().map(|report| &report["attempts"]).eq([1, 1].iter()));
    eventually("it is steered again", || (nodes.lockstep(&["pause", &spread]).code == Some(0)).then_some(()));
    assert!(nodes.status(&spread)["warps"].as_u64().unwrap() > before);
}

#[test]
fn a_host_with_no_controller_goes_on_until_it_is_cut_off_from_other_hosts_too() {
    let nodes = Nodes::new(1);
    // The whole farm is in a network of its own, which the test can take down.
    let network =
        spawn(nodes.other_command("unshare", &["--map-root-user", "--net", "sh", "-c", "touch made; exec sleep 600"]));
    eventually("the network is made", || nodes.path("made").exists().then_some(()));
    let pid = network.0.id().to_string();
    let inside = |args: &[&str]| {
        nodes.other_command("nsenter", &[&["-t", &pid, "-U", "-n", "--preserve-credentials"], args].concat())
    };
    let set_link = |state| assert!(inside(&["ip", "link", "set", "lo", state]).status().unwrap().success());
    let lockstep =
        |args: &[&str]| inside(&[&["unshare", "--map-user=1000", "--map-group=1000", BINARY], args].concat());
    let printed = |args: &[&str]| String::from_utf8(lockstep(args).output().unwrap().stdout).unwrap();
    let await_hosts =
        |up| eventually("it has joined", || (printed(&["hosts"]).matches(" up ").count() == up).then_some(()));

    set_link("up");
    let mut controller =
        spawn(lockstep(&["controller", "--data", "data", "--listen", &format!("{}:7480", nodes.address)]));
    // Agents at different addresses count as different machines.
    let agent = |name, listen| spawn(lockstep(&["agent", "--name", name, "--data", name, "--listen", listen]));
    let _witness = agent("b", "127.0.0.3:0");
    await_hosts(1);
    printed(&["drain", "b"]);
    let _agent = agent("a", "127.0.0.2:0");
    await_hosts(1);
    nodes.write("episode.toml", SPREAD_TICKERS.replace("spread = 2", ""));
    let id = printed(&["start", "episode.toml"]);
    let moves = || {
        let before = nodes.logged_warps("a", id.trim());
        std::thread::sleep(Duration::from_secs(1));
        nodes.logged_warps("a", id.trim()) > before
    };

    kill(&mut controller);
    std::thread::sleep(Duration::from_secs(3));
    eventually("it goes on with no controller", || moves().then_some(()));
    set_link("down");
    eventually("it stands still", || (0..3).all(|_| !moves()).then_some(()));
    set_link("up");
    eventually("it goes on again", || moves().then_some(()));
}

#[test]
fn no_status_goes_back_when_a_cluster_is_forked_or_its_hosts_stall_or_die() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let mut agents = [nodes.agent("a", 4), nodes.agent("b", 4)];
    let id = nodes.start(SPREAD_TICKERS);
    nodes.lockstep(&["pause", &id]).ok();
    let until = format!("{}s", nodes.status(&id)["clock_ns"].as_u64().unwrap() / 1_000_000_000 + 60);
    let paused = nodes.lockstep(&["resume", &id, "--until", &until, "--json"]).json();
    let copy = nodes.lockstep(&["fork", &id, "--paused", "--json"]).json();
    assert!(["clock_ns", "warps", "members"].iter().all(|key| copy[key] == paused[key]), "{copy} {paused}");

    agents[1].signal(Signal::STOP);
    std::thread::scope(|scope| {
        let status = scope.spawn(|| nodes.status(&id));
        std::thread::sleep(Duration::from_secs(3));
        agents[1].signal(Signal::CONT);
        assert_eq!(status.join().unwrap(), paused);
    });

    agents.iter_mut().for_each(kill);
    let failed = nodes.status(&id);
    assert_eq!((&failed["state"], &failed["clock_ns"]), (&"failed".into(), &paused["clock_ns"]));
}

#[test]
fn a_cluster_that_is_lost_together_with_its_controller_reads_no_lower_than_a_caller_was_told() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    let mut agents = [nodes.agent("a", 4), nodes.agent("b", 4)];
    let id = nodes.start(SPREAD_TICKERS);
    eventually("it warps", || nodes.status(&id)["warps"].as_u64().filter(|warps| *warps > 10));
    let copy = nodes.lockstep(&["fork", &id, "--paused", "--json"]).json();
    let paused = nodes.lockstep(&["pause", &id, "--json"]).json();
    kill(&mut controller);
    agents.iter_mut().for_each(kill);

    let _controller = nodes.controller(0, &["--data", "data"]);
    let _agents = [nodes.agent("a", 4), nodes.agent("b", 4)];
    for told in [paused, copy] {
        let failed = nodes.status(told["id"].as_str().unwrap());
        assert_eq!(failed["state"], "failed");
        assert!(["clock_ns", "warps"].iter().all(|key| failed[key] == told[key]), "{failed} {told}");
    }
}

/// A test cannot cut the power, so it watches the order of the calls.
#[test]
fn a_deletion_is_flushed_before_the_store_forgets_the_results() {
    let nodes = Nodes::new(1);
    let listen = nodes.controller_address(0);
    let trace = ["-D", "-f", "-y", "-e", "trace=fsync,fdatasync,unlinkat", "-o", "calls"];
    let controller = [BINARY, "controller", "--data", "data", "--listen", &listen];
    let _controller = spawn(nodes.other_command("strace", &[&trace[..], &controller].concat()));
    nodes.leader(&[0]);
    let _agent = nodes.agent("a", 1);
    let id = nodes.start(&napper("brief", 0.0, 0));
    nodes.lockstep(&["wait", &id]).ok();
    nodes.lockstep(&["rm", &id]).ok();
    let flushes = eventually("the store has forgotten it", || {
        let calls = nodes.read("calls");
        let (_, after) = calls.split_once(&format!("{id}\", AT_REMOVEDIR"))?;
        after.split_once("/state/entry-").map(|(between, _)| between.to_owned())
    });
    assert!(flushes.lines().any(|call| call.contains("fsync(") && call.contains("/v1/results>")), "{flushes}");
}

#[test]
fn a_second_agent_cannot_take_a_living_ones_name_or_folder() {
    let nodes = Nodes::new(1);
    let (_controller, first) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    assert!(nodes.lockstep(&["agent", "--name", "b", "--data", "a"]).exits(2).stderr.contains("another agent has it"));
    let mut command = nodes.command(&["agent", "--name", "a", "--data", "second"]);
    command.stderr(std::fs::File::create(nodes.path("second.log")).unwrap());
    let _second = spawn(command);
    eventually("it is refused", || nodes.read("second.log").contains("is already named a").then_some(()));
    assert_eq!(nodes.host("a").unwrap()["pid"], first.0.id());
}

#[test]
fn a_host_whose_disk_fills_fails_its_cluster_cleanly_and_the_episode_passes_elsewhere() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    let _small = nodes.agent_on_a_small_disk();

    let flood = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['head', '-c', '64000000', '/dev/zero']";
    let started = nodes.start(flood);
    assert!(nodes.lockstep(&["wait", &started, "--json"]).exits(3).stdout.contains("No space left"));
    nodes.run(&napper("episode", 0.0, 0), &[]).exits(0);

    let _large = nodes.agent("large", 4);
    nodes.submit("flood", flood, &["--repeat", "2"]);
    assert_eq!(count(&nodes.collect("flood", 0), "flood", "pass"), 2);
    assert_eq!(nodes.path("out/flood-1/m.stdout").metadata().unwrap().len(), 64_000_000);
}

#[test]
fn on_s3_every_episode_gets_one_right_verdict_whatever_dies() {
    let mut nodes = Nodes::new(3);
    let s3 = nodes.s3();
    let controller = |index| nodes.controller(index, &["--objects", "s3://farm/test"]);
    let mut controllers = [0, 1, 2].map(controller);
    let mut agents = ["a", "b", "c"].map(|name| nodes.agent(name, 4));

    // Past the size at which an upload to S3 comes in parts.
    nodes.write("large", vec![7; 11 << 20]);
    let spread = "name = 'spread'\nspread = 2\n[[member]]\nname = 'm'\ncount = 2\nverdict = true\n\
                  command = ['sh', '-c', 'sleep 60; wc -c < /large']\nfiles = { '/large' = 'large' }";
    let forked =
        format!("fork_at = '100ms'\n{}[[branch]]\nname = 'x'\n[[branch]]\nname = 'y'", napper("forked", 0.3, 0));
    nodes.write("wrong.toml", napper("wrong", 0.3, 1)).write("spread.toml", spread).write("forked.toml", forked);
    nodes.submit(
        "batch",
        &napper("right", 0.3, 0),
        &["wrong.toml", "spread.toml", "forked.toml", "--repeat", "40", "--jobs", "3"],
    );
    let started = nodes.start("limit = '1d'\nwarp = 'off'\n[[member]]\nname = 'm'\ncommand = ['sleep', '1d']");
    let survivor = nodes.status(&started)["members"]["m"]["host"].as_str().unwrap().to_owned();
    // Each controller carries a command to the member, whether it leads or passes it on.
    for server in
        nodes.command(&[]).get_envs().filter(|(name, _)| *name == "LOCKSTEP_SERVER").flat_map(|(_, urls)| urls)
    {
        for url in server.to_str().unwrap().split(',') {
            assert_eq!(nodes.lockstep(&["exec", "--server", url, &started, "m", "--", "echo", "hi"]).ok(), "hi");
        }
    }

    let reports = std::thread::scope(|scope| {
        let collector = scope.spawn(|| nodes.collect("batch", 1));
        nodes.await_verdicts("batch", 3);
        let first = nodes.leader(&[0, 1, 2]);
        kill(&mut controllers[first]);
        nodes.await_verdicts("batch", 3);
        controllers[first] = controller(first);

        s3.0.signal(Signal::STOP);
        let leads = |index| nodes.get(index, "/readyz").is_some_and(|answer| answer.ends_with("leading\n"));
        eventually("nobody leads", || (!(0..3).any(leads)).then_some(()));
        s3.0.signal(Signal::CONT);
        nodes.await_verdicts("batch", 3);

        let stalled = nodes.leader(&[0, 1, 2]);
        controllers[stalled].signal(Signal::STOP);
        nodes.leader(&[(stalled + 1) % 3, (stalled + 2) % 3]);
        std::thread::sleep(Duration::from_secs(2));
        controllers[stalled].signal(Signal::CONT);
        nodes.await_verdicts("batch", 3);

        let (victim, name) = if survivor == "a" { (1, "b") } else { (0, "a") };
        kill(&mut agents[victim]);
        agents[victim] = nodes.agent(name, 4);
        collector.join().unwrap()
    });
    let expected =
        [("right", "pass"), ("wrong", "fail"), ("spread", "pass"), ("forked.x", "pass"), ("forked.y", "pass")];
    assert_eq!(expected.map(|(name, outcome)| count(&reports, name, outcome)), [40; 5]);
    assert_eq!(reports.len(), 200);
    assert_eq!(nodes.stdout("spread-39", "m1"), format!("{}\n", 11 << 20));
    assert_eq!(nodes.status(&started)["state"], "running");
    assert_eq!(nodes.collect("batch", 1).len(), 200);
}

fn one_of_several(nodes: &Nodes, index: usize) -> Running {
    nodes.controller(index, &["--objects", "objects"])
}

/// A farm with a leader, a follower and an agent.
struct Followed {
    follower: Running,
    /// For a client that does not know the leader, and finds only the follower until controller 2 starts.
    servers: String,
    others: Vec<Running>,
}

impl Followed {
    fn start(nodes: &Nodes) -> Self {
        let mut others = vec![one_of_several(nodes, 1)];
        let follower = one_of_several(nodes, 0);
        others.push(nodes.agent("a", 2));
        let servers = [0, 2].map(|index| format!("http://{}", nodes.controller_address(index))).join(",");
        Self { follower, servers, others }
    }
}

#[test]
fn a_stalled_controller_is_passed_over_before_a_request_and_left_during_one() {
    let nodes = Nodes::new(2);
    let Followed { follower, servers, others: _others } = Followed::start(&nodes);
    let id = nodes.start("warp = 'off'\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sleep', '5']");
    let mut waiting = spawn(nodes.command(&["wait", &id, "--server", &servers]));
    std::thread::sleep(Duration::from_secs(1));
    let _late = one_of_several(&nodes, 2);
    follower.signal(Signal::STOP);
    // Neither has a time limit of its own.
    nodes.start(&napper("e", 0.0, 0));
    eventually("the wait has ended", || waiting.0.try_wait().unwrap().map(|status| assert!(status.success())));
}

#[test]
fn a_command_that_runs_through_a_stalled_controller_is_cut() {
    let nodes = Nodes::new(2);
    let Followed { follower, servers, others: _others } = Followed::start(&nodes);
    let id = nodes.start(&napper("e", 9999.0, 0));
    let exec = ["exec", &id, "m", "--server", &servers, "--", "sh", "-c", "touch /in; sleep 9999"];
    let mut inside = spawn(nodes.command(&exec));
    eventually("it runs", || (nodes.lockstep(&["exec", &id, "m", "--", "ls", "/in"]).code == Some(0)).then_some(()));
    let _late = one_of_several(&nodes, 2);
    follower.signal(Signal::STOP);
    assert!(!eventually("it is cut", || inside.0.try_wait().unwrap()).success());
}
