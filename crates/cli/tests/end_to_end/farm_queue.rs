//! The queue, placement, files and retention, on a farm in which nothing breaks.

use crate::support::nodes::{Nodes, TOKEN, kill, napper, spawn};
use crate::support::{Farm, Scratch, eventually};
use std::{
    collections::BTreeSet,
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

const SPINNER: &str =
    "limit = '1s'\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', 'while :; do :; done']";

fn files_under(folder: std::path::PathBuf) -> usize {
    walkdir::WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file()).count()
}

#[test]
fn a_queue_of_40_000_outlives_its_controller_and_does_not_starve_a_small_batch() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, &["--data", "data"]);
    nodes.submit("large", &napper("large", 0.0, 0), &["--repeat", "40000"]);
    kill(&mut controller);

    let _controller = nodes.controller(0, &["--data", "data"]);
    assert_eq!(nodes.batch("large")["queued"], 40_000);
    assert_eq!(nodes.metric(0, "lockstep_queued_episodes"), 40_000.0);
    let _agent = nodes.agent("a", 1);
    nodes.await_verdicts("large", 5);
    nodes.submit("small", &napper("small", 0.0, 0), &["--repeat", "3"]);
    assert_eq!(nodes.collect("small", 0).len(), 3);
    assert!(nodes.batch("large")["queued"].as_u64().unwrap() > 30_000);

    nodes.write("other.toml", napper("other", 0.0, 0));
    let clash = nodes.lockstep(&["run", "other.toml", "--detach", "--batch", "large"]).exits(3);
    assert!(clash.stderr.contains("another batch has the id large"), "{}", clash.stderr);
    nodes.lockstep(&["cancel", "large"]).ok();
    nodes.await_host("a", "clusters", 0);
    eventually("the agent has deleted its parts", || (files_under(nodes.parts_folder("a")) == 0).then_some(()));
}

#[test]
fn idle_clusters_share_a_core_and_busy_ones_wait_for_it() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.submit("idle", &napper("idle", 3000.0, 0), &["--repeat", "20"]);
    nodes.await_host("a", "clusters", 20);
    nodes.lockstep(&["cancel", "idle"]).ok();

    nodes.submit("busy", &SPINNER.replace("1s", "1h"), &["--repeat", "100"]);
    let is_measured = |host: &serde_json::Value| host["busy_cores"].as_f64().unwrap() > 0.0;
    eventually("a busy cluster has been measured", || nodes.host("a").filter(is_measured));
    std::thread::sleep(std::time::Duration::from_secs(2));
    let batch = nodes.batch("busy");
    assert_eq!(batch["running"], 1, "{batch}");
}

#[test]
fn the_last_of_a_batch_start_early_and_all_take_turns() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.submit("busy", &SPINNER.replace("1s", "1h"), &["--repeat", "3"]);
    let (mut waited, mut went_on) = (BTreeSet::new(), BTreeSet::new());
    eventually("two of them have waited, and gone on", || {
        for cluster in nodes.lockstep(&["status", "--json"]).json_lines() {
            let id = cluster["id"].to_string();
            if cluster["state"] == "paused" {
                waited.insert(id);
            } else if waited.contains(&id) {
                went_on.insert(id);
            }
        }
        (went_on.len() >= 2).then_some(())
    });
    nodes.lockstep(&["cancel", "busy"]).ok();
    let reports = nodes.collect("busy", 1);
    assert!(reports.len() == 3 && reports.iter().all(|it| it["outcome"] == "incomplete" && it["attempts"] == 1));
}

#[test]
fn large_episodes_whose_trunk_comes_late_do_not_wait_for_small_ones() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    for (name, cpus) in [("a", 2), ("b", 2), ("c", 2), ("d", 1), ("e", 1), ("f", 1)] {
        let episode = format!("fork_at = '{cpus}00ms'\n{}\ncpus = {cpus}", SPINNER.replace("1s", "1h"));
        nodes.write(&format!("mixed/{name}.toml"), &episode);
    }
    nodes.lockstep(&["run", "mixed", "--batch", "mixed", "--detach"]).ok();
    eventually("the large ones have joined the small one that took the free core", || {
        let clusters = nodes.lockstep(&["status", "--json"]).json_lines();
        let names = BTreeSet::from_iter(clusters.iter().map(|cluster| cluster["name"].as_str().unwrap()));
        (names == ["a", "b", "c", "d"].into()).then_some(())
    });
    nodes.lockstep(&["cancel", "mixed"]).ok();
}

#[test]
fn jobs_caps_a_batch_however_idle_its_clusters_are() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 8));
    nodes.submit("capped", &napper("capped", 0.2, 0), &["--repeat", "8", "--jobs", "2"]);
    eventually("the batch has ended", || {
        let batch = nodes.batch("capped");
        assert!(batch["running"].as_u64().unwrap() <= 2, "{batch}");
        (batch["passed"] == 8).then_some(())
    });
}

#[test]
fn a_file_is_stored_once_and_cached_and_results_go_when_they_are_old() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data", "--retention", "5s"]), nodes.agent("a", 2));
    nodes.write("app/run.sh", "cat /app/data/text").write("app/data/text", "uploaded");
    let episode = "[[member]]\nname = 'm'\ncount = 2\nverdict = true\ncommand = ['sh', '/app/run.sh']\nfiles = { '/app' = 'app' }";
    for limit in ["1m", "2m"] {
        nodes.run(&format!("limit = '{limit}'\n{episode}"), &[]).exits(0);
        assert_eq!(nodes.stdout("episode", "m1"), "uploaded");
    }
    // One upload, and the two submissions.
    assert_eq!(
        (
            files_under(nodes.path("data/objects/v1/files")),
            files_under(nodes.parts_folder("a").with_file_name("cache"))
        ),
        (3, 2)
    );

    let id = nodes.start(&napper("started", 0.0, 0));
    nodes.lockstep(&["wait", &id]).ok();
    assert!(nodes.lockstep(&["logs", &id]).ok().contains("woke"));
    eventually("the results have gone", || (files_under(nodes.path("data/objects/v1/results")) == 0).then_some(()));
    nodes.lockstep(&["status", &id]).exits(2);
    eventually("the batches have gone", || nodes.lockstep(&["batches", "--json"]).ok().is_empty().then_some(()));
}

#[test]
fn old_results_that_nothing_names_are_deleted_and_those_of_a_running_batch_are_not() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data", "--retention", "1s"]), nodes.agent("a", 2));
    nodes.write("long.toml", napper("long", 3000.0, 0));
    nodes.submit("batch", &napper("short", 0.0, 0), &["long.toml"]);
    eventually("one has passed", || (nodes.batch("batch")["passed"] == 1).then_some(()));
    let kept = files_under(nodes.path("data/objects/v1/results"));
    let stray = "data/objects/v1/results/00000000000000aa/output-0";
    nodes.write(stray, "left by a deposed leader");
    eventually("the stray has gone", || (!nodes.path(stray).exists()).then_some(()));
    assert!(kept > 0 && files_under(nodes.path("data/objects/v1/results")) == kept);
}

#[test]
fn a_slow_download_is_whole_though_its_cluster_ends_meanwhile() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    // Each member's output is more than the buffers on the way hold.
    nodes.write(
        "large.toml",
        "[[member]]\nname = 'm'\ncount = 2\nverdict = true\n\
         command = ['sh', '-c', 'head -c 40000000 /dev/zero | tr \"\\\\0\" @; sleep 2m']",
    );
    let id = nodes.lockstep(&["start", "large.toml", "--until", "1m"]).ok();
    let mut download = TcpStream::connect(nodes.controller_address(0)).unwrap();
    let head = format!("Connection: close\r\nAuthorization: Bearer {TOKEN}");
    write!(download, "GET /v1/clusters/{id}/output HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    let mut bytes = vec![0; 100];
    download.read_exact(&mut bytes).unwrap();

    nodes.lockstep(&["resume", &id]).ok();
    nodes.lockstep(&["wait", &id]).ok();
    // Time for the agent to delete the files, if it is going to.
    std::thread::sleep(Duration::from_millis(500));
    download.read_to_end(&mut bytes).unwrap();
    assert!(bytes.iter().filter(|byte| **byte == b'@').count() >= 80_000_000, "only {} bytes came", bytes.len());
    eventually("the files have gone", || (!nodes.parts_folder("a").join(&id).exists()).then_some(()));
}

#[test]
fn an_agent_that_lacks_the_program_says_so_before_the_episode_starts() {
    let farm = Farm::up(2);
    let episode = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['no-such-program']";
    let run = farm.run(episode, &[]).exits(2);
    let report = farm.report("episode");
    assert_eq!((&report["outcome"], &report["cluster_seconds"]), (&"cluster-failed".into(), &0.0.into()));
    assert!(format!("{}{}", run.stdout, run.stderr).contains("cannot run `no-such-program`"), "{run:?}");
    let start = farm.lockstep(&["start", "episode.toml"]).exits(2);
    assert!(start.stderr.contains("on host host") && start.stderr.contains("no-such-program"), "{}", start.stderr);
    assert_eq!(farm.lockstep(&["status", "--json"]).ok(), "");
}

#[test]
fn branches_share_one_prefix_and_a_prefix_that_ends_early_gives_them_all_its_verdict() {
    let scratch = Scratch::new();
    let episode = |script: &str| {
        let branches: String = (0..5).map(|index| format!("[[branch]]\nname = 'b{index}'\n")).collect();
        format!(
            "fork_at = '10s'\n[[member]]\nname = 'm'\nverdict = true\ncommand = ['sh', '-c', '{script}']\n{branches}"
        )
    };
    scratch.run(&episode("od -An -N16 -x /dev/urandom; sleep 20"), &["--jobs", "2"]).exits(0);
    let drawn: std::collections::BTreeSet<_> =
        (0..5).map(|index| scratch.stdout(&format!("episode.b{index}"), "m")).collect();
    assert_eq!(drawn.len(), 1, "{drawn:?}");

    scratch.run(&episode("echo early; exit 1"), &[]).exits(1);
    for name in (0..5).map(|index| format!("episode.b{index}")) {
        assert_eq!(
            (&scratch.report(&name)["name"], &scratch.report(&name)["outcome"]),
            (&name.as_str().into(), &"fail".into())
        );
        assert_eq!(scratch.stdout(&name, "m"), "early\n");
    }
}

#[test]
fn metrics_count_warps_pauses_declines_and_skipped_time() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 2));
    nodes.run(&napper("episode", 100.0, 0), &["--warp", "jump"]).exits(0);
    let (report, metric) = (nodes.report("episode"), |name| nodes.metric(0, name));
    assert_eq!(metric("lockstep_episodes_total{outcome=\"pass\"}"), 1.0);
    assert_eq!(metric("lockstep_warps_total"), report["warps"].as_f64().unwrap());
    assert_eq!(metric("lockstep_pause_seconds_bucket{le=\"+Inf\"}"), report["pause_us"]["count"].as_f64().unwrap());
    assert!(metric("lockstep_skipped_seconds_total") > 99.0);
    assert!(nodes.get(0, "/metrics").unwrap().contains("lockstep_declines_total{reason=\"hold\"} 0"));
}

#[test]
fn off_loopback_both_ends_prove_that_they_have_the_token() {
    let (_reserved, address) = crate::support::nodes::reserve_port(std::net::Ipv4Addr::UNSPECIFIED);
    let (mut scratch, listen, port) = (Scratch::new(), address.to_string(), address.port());
    scratch.set_env("LOCKSTEP_SERVER", &format!("https://127.0.0.1:{port}"));
    scratch.set_env("LOCKSTEP_TOKEN", TOKEN);
    let short = scratch.lockstep(&["controller", "--listen", &listen, "--data", "data", "--token", "short"]).exits(2);
    assert!(short.stderr.contains("24 characters"), "{}", short.stderr);

    let _controller = spawn(scratch.command(&["controller", "--listen", &listen, "--data", "data"]));
    let _agent = spawn(scratch.command(&["agent", "--data", "agent", "--name", "a"]));
    eventually("the agent has joined", || {
        scratch.lockstep(&["hosts", "--json"]).stdout.contains("\"up\"").then_some(())
    });
    scratch.run(&napper("episode", 0.0, 0), &[]).exits(0);

    for command in [&["hosts"][..], &["agent", "--data", "stranger"]] {
        let stranger =
            scratch.lockstep(&[command, &["--token", "the-token-of-another-farm-entirely"]].concat()).exits(2);
        assert!(stranger.stderr.contains("the token is not this farm's"), "{}", stranger.stderr);
    }
    scratch.lockstep(&["hosts", "--server", &format!("http://127.0.0.1:{port}")]).exits(3);

    let team = crate::teams::new_token(&scratch, "a", "read");
    scratch.lockstep(&["hosts", "--token", &team]).ok();

    // Another TLS implementation accepts the authority that either token gives.
    for token in [&[][..], &["--token", &team]] {
        scratch.write("ca.pem", scratch.lockstep(&[&["controller", "--print-ca"], token].concat()).ok());
        let mut curl = std::process::Command::new("curl");
        curl.args(["-sS", "--noproxy", "*", "--resolve", &format!("lockstep.invalid:{port}:127.0.0.1"), "--cacert"]);
        let curl =
            curl.arg(scratch.path("ca.pem")).arg(format!("https://lockstep.invalid:{port}/v1/hosts")).output().unwrap();
        assert!(String::from_utf8_lossy(&curl.stdout).contains("unauthorized"), "{curl:?}");
    }
}

#[test]
fn a_callers_spread_cluster_leaves_the_cores_that_it_does_not_use() {
    let nodes = Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), ["a", "b", "c", "d"].map(|name| nodes.agent(name, 3)));
    ["a", "b", "c", "d"].into_iter().for_each(|name| nodes.await_host(name, "state", "up"));
    // They wake in turn, so their shards keep one core busy between them.
    let nap = "import sys, time\nwhile True: time.sleep(4 - (time.monotonic() - int(sys.argv[1])) % 4)";
    let nappers = crate::support::members::member("m", &["python3", "-S", "-c", nap, "{index}"]);
    nodes.start(&format!("limit = '3000d'\nspread = 4\n{nappers}count = 4"));
    nodes.submit("small", &napper("small", 0.0, 0), &[]);
    eventually("the batch has run", || (nodes.batch("small")["state"] == "finished").then_some(()));
}

#[test]
fn a_warp_log_that_went_with_a_cancelled_episodes_host_is_no_damage() {
    let nodes = Nodes::new(1);
    let (_controller, mut agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.submit("b", &napper("e", 3000.0, 0), &["--keep-warps"]);
    nodes.await_host("a", "clusters", 1);
    crate::support::nodes::kill(&mut agent);
    nodes.lockstep(&["cancel", "b"]).ok();
    let collected = nodes.lockstep(&["collect", "b"]);
    let said = collected.stdout + &collected.stderr;
    assert!(said.contains("cancelled") && !said.contains("lost or altered"), "{said}");
}
