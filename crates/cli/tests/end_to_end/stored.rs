//! What earlier releases stored opens whole. The archives were made by those releases, and never change.

use crate::support::{Running, eventually, files_in, nodes::Nodes, repository};
use serde_json::Value;

pub fn unpack(release: &str, into: &str) -> Nodes {
    let (mut nodes, archive) = (Nodes::new(1), repository(&format!("crates/cli/tests/stored/farm-{release}.tar.gz")));
    nodes.shell(&format!("mkdir -p {into} && tar -xzmf '{}' -C {into}", archive.display()));
    nodes.set_env("LOCKSTEP_RETENTION", "3650d");
    nodes
}

/// An etcd with the keys and values that are a file's lines.
pub fn etcd_with(nodes: &Nodes, file: &str) -> Running {
    let (etcd, url) = (nodes.lone_etcd(), nodes.etcd_url(0));
    let put =
        format!("printf %s \"$value\" | etcdctl --endpoints {url} --command-timeout 60s --dial-timeout 60s put $key");
    nodes.shell(&format!("while read -r key && read -r value; do {put} || exit; done < {file}"));
    etcd
}

fn start(nodes: &Nodes) -> [Running; 2] {
    [nodes.controller(0, &["--data", "data"]), nodes.agent("host0", 2)]
}

pub fn check_the_ended_batch(nodes: &Nodes) {
    let mut ended: Vec<_> =
        nodes.collect("ended", 1).iter().map(|it| format!("{} {}", it["name"], it["outcome"])).collect();
    ended.sort();
    assert_eq!(ended, [r#""early.x" "fail""#, r#""early.y" "fail""#, r#""good" "pass""#]);
    assert_eq!([nodes.stdout("good", "m"), nodes.stdout("early.y", "m")], ["from a file\n", "too soon\n"]);
}

/// The archive has what `lockstep up` of that commit left when it was stopped: a batch and a cluster that had ended, and
/// a batch with two verdicts, two lost attempts, a paused base run, two running branches and two queued ones.
#[test]
fn the_store_and_queue_of_3e5d2b2_open_whole() {
    let nodes = unpack("3e5d2b2", "data");
    // The second leader finds what the first has packed.
    for _ in 0..2 {
        let _running = start(&nodes);
        check_the_ended_batch(&nodes);
        assert!(nodes.lockstep(&["logs", "a43ecafafd91569d"]).ok().contains("from a file"));

        let half = nodes.collect("half", 0);
        assert_eq!(half.len(), 6);
        for (report, branch) in half.iter().map(|it| (it, it["name"].as_str().unwrap().replace("forked.", ""))) {
            let output = nodes.read(&format!("{}/m.stdout", report["folder"].as_str().unwrap()));
            assert_eq!(output.trim_end(), format!("from a file\n{branch}"));
        }
        eventually("both are packed", || (files_in(nodes.path("data/objects/v1/batches")).len() == 2).then_some(()));
    }
}

/// The archive has the same, and two searches that have found one failure: `found` had ended, and `hunt` was running.
#[test]
fn the_store_and_queue_of_596ea74_open_whole() {
    let nodes = unpack("596ea74", ".");
    let status = || {
        let answer = nodes.get(0, "/v1/batches/hunt/search").unwrap();
        serde_json::from_str::<Value>(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    let branches = || status()["branches"].as_u64().unwrap();
    for is_first in [true, false] {
        let _running = start(&nodes);
        if is_first {
            assert!(branches() >= 298);
            eventually("the search goes on", || (branches() > 360).then_some(()));
            assert_eq!(status()["lost_runs"], 0, "{}", status()["last_loss"]);
            nodes.lockstep(&["cancel", "hunt"]).ok();
        }
        check_the_ended_batch(&nodes);
        assert_eq!(nodes.read("out/good/results/m/result"), "kept\n");
        let warps = nodes.lockstep(&["warps", "73bf75523bcf683d"]).ok();
        assert_eq!(warps, nodes.read("results/good/warps.jsonl").trim_end());
        assert_eq!(nodes.status("a3949753e418d876")["report"]["outcome"], "pass");
        assert!(nodes.lockstep(&["logs", "a3949753e418d876"]).ok().contains("from a file"));

        let half = nodes.collect("half", 0);
        assert_eq!(half.len(), 6);
        for report in half {
            assert_eq!(nodes.read(&format!("{}/m.stdout", report["folder"].as_str().unwrap())), "from a file\ndone\n");
        }
        for search in ["found", "hunt"] {
            let out = format!("{search}-{is_first}");
            nodes.lockstep(&["collect", search, "--out", &out]).exits(1);
            assert!(nodes.read(&format!("{out}/hunt.failure-1/victim.stdout")).contains("booted twice"));
        }
    }
}

#[test]
fn boots_that_an_earlier_release_did_not_note_are_not_counted() {
    let nodes = unpack("3e5d2b2", "data");
    let _controller = nodes.controller(0, &["--data", "data"]);
    let printed = nodes.lockstep(&["collect", "ended"]).exits(1).stdout;
    let summary = printed.lines().last().unwrap();
    assert!(summary.contains("Results are in") && !summary.contains("boot"), "{summary}");
}

#[test]
fn results_of_a_later_release_are_refused_by_their_version_whatever_else_is_new() {
    let nodes = unpack("596ea74", ".");
    nodes.write("results/good/episode.json", r#"{"version": 999, "novelty": 1}"#);
    let refused = nodes.lockstep(&["replay", "results/good"]).exits(2).stderr;
    assert!(refused.contains("format version 999"), "{refused}");
}

#[test]
fn the_results_of_596ea74_open_whole() {
    let nodes = unpack("596ea74", ".");
    for (folder, line) in [("results/good", "from a file"), ("findings/hunt.failure-1", "booted twice")] {
        assert!(nodes.lockstep(&["logs", folder]).ok().contains(line));
        nodes.lockstep(&["explain", folder]).ok();
        nodes.lockstep(&["timeline", folder, "--out", "timeline.html"]).ok();
    }
    let _running = [nodes.controller(0, &["--data", "new"]), nodes.agent("a", 2)];
    nodes.lockstep(&["run", "findings/hunt.failure-1/branch.toml"]).exits(1);
    // An episode that names a file as the results keep it.
    let upload = files_in(nodes.path("results/good/uploads")).pop().unwrap();
    let member = "[[member]]\nname = 'm'\nverdict = true\ncommand = ['cat', '/given/text']";
    nodes.run(&format!("{member}\nfiles = {{ '/given' = '{}' }}", upload.display()), &[]).exits(0);
    assert_eq!(nodes.stdout("episode", "m"), "from a file\n");
}

/// The archive has a farm on each kind of store, with the same batches but for the running search, which has found nothing yet.
fn check_the_farm_of(release: &str, kind: &str) {
    let nodes = unpack(release, ".");
    let (url, objects) = (nodes.etcd_url(0), format!("{kind}/objects"));
    let etcd = (kind == "etcd").then(|| etcd_with(&nodes, "etcd/keys"));
    let store = if etcd.is_some() { ["--etcd", &url] } else { ["--data", kind] };
    let flags = [&store[..], &["--objects", &objects]].concat();
    // Once it has been imported, the same flags do without it.
    drop((nodes.controller(0, &flags), nodes.leader(&[0]), etcd));
    nodes.shell("rm embedded/store.redb");
    let _running = [nodes.controller(0, &flags), nodes.agent("host0", 2)];
    check_the_ended_batch(&nodes);
    assert!(
        nodes.lockstep(&["logs", nodes.read(&format!("{kind}/ended-cluster")).trim()]).ok().contains("from a file")
    );
    let half = nodes.collect("half", 0);
    assert_eq!(half.len(), 6);
    for report in half {
        assert_eq!(nodes.read(&format!("{}/m.stdout", report["folder"].as_str().unwrap())), "from a file\ndone\n");
    }
    let has_found = || nodes.get(0, "/v1/batches/hunt/search").filter(|answer| answer.contains("booted twice"));
    eventually("the search goes on", has_found);
    nodes.lockstep(&["cancel", "hunt"]).ok();
    nodes.lockstep(&["collect", "found", "--out", "found"]).exits(1);
    assert!(nodes.read("found/hunt.failure-1/victim.stdout").contains("booted twice"));
}

#[test]
fn the_embedded_store_and_queue_of_82a61bc_open_whole() {
    check_the_farm_of("82a61bc", "embedded");
}

#[test]
fn the_etcd_store_and_queue_of_82a61bc_open_whole() {
    check_the_farm_of("82a61bc", "etcd");
}

#[test]
fn the_embedded_store_and_queue_of_4f9a60a0_open_whole() {
    check_the_farm_of("4f9a60a0", "embedded");
}

#[test]
fn the_etcd_store_and_queue_of_4f9a60a0_open_whole() {
    check_the_farm_of("4f9a60a0", "etcd");
}

/// The archive has a store and its backup, each with a batch that had ended, one that was queued, an ended cluster and
/// two tokens. One of those was revoked after the backup.
fn check_the_farm_of_9b1f49ad(nodes: &Nodes, knows_of_revocation: bool) {
    let _running = start(nodes);
    for (batch, count) in [("ended", 3), ("queued", 2)] {
        let outputs =
            nodes.collect(batch, 0).into_iter().map(|it| format!("{}/m.stdout", it["folder"].as_str().unwrap()));
        assert_eq!(Vec::from_iter(outputs.map(|file| nodes.read(&file))), vec!["from a file\n"; count]);
        nodes.shell("rm -r out");
    }
    assert!(nodes.lockstep(&["logs", nodes.read("ended-cluster").trim()]).ok().contains("from a file"));
    nodes.lockstep(&["batches", "--token", nodes.read("kept-token").trim()]).ok();
    if knows_of_revocation {
        nodes.lockstep(&["batches", "--token", nodes.read("revoked-token").trim()]).exits(2);
    }
    nodes.lockstep(&["backup", "--data", "data", "again"]).ok();
}

#[test]
fn the_store_of_9b1f49ad_opens_whole() {
    let mut nodes = unpack("9b1f49ad", ".");
    nodes.set_env("LOCKSTEP_NEW_FARM", "2020-01-01");
    check_the_farm_of_9b1f49ad(&nodes, true);
}

#[test]
fn the_backup_of_9b1f49ad_opens_whole_though_it_is_older_than_the_retention() {
    for has_store in [true, false] {
        let mut nodes = unpack("9b1f49ad", ".");
        nodes.set_env("LOCKSTEP_RETENTION", "10m");
        if !has_store {
            nodes.shell("rm -r data");
        }
        nodes.lockstep(&["restore", "--data", "data", "backup"]).ok();
        check_the_farm_of_9b1f49ad(&nodes, has_store);
    }
}

/// The archive has the same as that of 9b1f49ad. It also has a cluster that had moved and stood at 5 s when its agent
/// died, and a host that was drained after the backup.
fn check_the_farm_of_0ff946fc(nodes: &Nodes, has_store: bool) {
    check_the_farm_of_9b1f49ad(nodes, has_store);
    let _running = (start(nodes), nodes.agent("host1", 1));
    nodes.await_host("host1", "state", if has_store { "draining" } else { "up" });
    let moved = nodes.status(nodes.read("moved-cluster").trim());
    assert_eq!((&moved["state"], &moved["clock_ns"]), (&"failed".into(), &5_000_000_000u64.into()));
}

#[test]
fn the_store_of_0ff946fc_opens_whole() {
    let mut nodes = unpack("0ff946fc", ".");
    nodes.set_env("LOCKSTEP_NEW_FARM", "2020-01-01");
    check_the_farm_of_0ff946fc(&nodes, true);
}

#[test]
fn the_backup_of_0ff946fc_opens_whole_and_its_store_keeps_a_later_drain() {
    for has_store in [true, false] {
        let nodes = unpack("0ff946fc", ".");
        if !has_store {
            nodes.shell("rm -r data");
        }
        nodes.lockstep(&["restore", "--data", "data", "backup"]).ok();
        check_the_farm_of_0ff946fc(&nodes, has_store);
    }
}
