//! `save`, and `start` of its file on another farm.

use crate::{
    moves::{FREE, sameness},
    replay::chatter,
    support::{
        Farm,
        members::*,
        nodes::{Nodes, kill, spawn},
        repository,
    },
};
use std::{
    fs,
    io::{BufRead, BufReader},
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
};

#[test]
fn a_saved_cluster_starts_on_another_farm_at_its_clock_with_its_faults_and_replays_from_boot() {
    let (ours, theirs) = (Farm::up(2), Farm::up(2));
    for spread in ["1", "2"] {
        let id = ours.start(&chatter(""), &["--spread", spread, "--until", "1500ms"]);
        ours.lockstep(&["fault", &id, "freeze", "m2"]).ok();
        let file = theirs.path("saved");
        ours.lockstep(&["save", &id, file.to_str().unwrap()]).ok();
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

        let copy = theirs.lockstep(&["start", "saved"]).ok();
        let [(status, logs, _), (own_status, own_logs, _)] = [sameness(&ours, &id), sameness(&theirs, &copy)];
        assert!(status == own_status && logs == own_logs && status["state"] == "paused", "{status} {own_status}");
        let frozen = theirs.lockstep(&["logs", &copy, "m2"]).ok();
        let report = theirs.finish(&copy);
        assert_eq!(report["faults"].as_array().unwrap().len(), 3);
        assert_eq!(theirs.lockstep(&["logs", &copy, "m2"]).ok(), frozen);
        assert_eq!(theirs.replay_through_the_api(&copy).json()["digest"], report["digest"]);
        assert_eq!(ours.finish(&id)["outcome"], "pass");
    }
    let later = theirs.lockstep(&["start", "saved", "--until", "3s"]).ok();
    assert_eq!(theirs.clock_ns(&later), 3 * SECOND_NS);
    let refusal = Farm::up(1).lockstep(&["start", theirs.path("saved").to_str().unwrap()]).exits(2).stderr;
    assert!(refusal.contains("2 hosts, and the farm has 1"), "{refusal}");
}

#[test]
fn start_says_why_a_file_cannot_run_and_its_output_and_episode_can_still_be_read() {
    let farm = Farm::up(1);
    let teller = verdict_member("m", &["sh", "-c", "cat /note; sleep 1d"]) + "files = { '/note' = 'note' }";
    farm.write("note", "a secret\n");
    let id = farm.start(&format!("{FREE}\nwarp = 'off'\n{teller}"), &[]);
    assert!(farm.lockstep(&["save", &id, "saved"]).stderr.contains("pause it first") && !farm.path("saved").exists());
    let id = farm.start(&format!("{FREE}\n{teller}"), &["--until", "1s"]);
    farm.lockstep(&["save", &id, "saved"]).ok();
    assert!(farm.lockstep(&["start", "saved", "--seed", "2"]).exits(2).stderr.contains("no flag"));
    for command in ["run", "check", "search"] {
        let refusal = farm.lockstep(&[command, "saved"]).exits(2).stderr;
        assert!(refusal.contains("it is a saved cluster"), "{refusal}");
    }

    let whole = fs::read(farm.path("saved")).unwrap();
    let find = |what: &[u8]| whole.windows(what.len()).position(|bytes| bytes == what).unwrap();
    let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
    let snapshot = find(b"lockstep-snapsht");
    for (bytes, why) in [
        (flipped(snapshot + 5000), "damaged"),
        (flipped(find(b"sleep 1d") + 6), "damaged"),
        (whole[..snapshot + 5000].to_vec(), "cut short"),
        (whole[..snapshot - 512].to_vec(), "cut short"),
        (flipped(find(b"\"version\":1") + 10), "has format 0"),
    ] {
        let refusal = farm.write("bad", bytes).lockstep(&["start", "bad"]).exits(2).stderr;
        assert!(refusal.contains(why), "{refusal}");
    }
    let api = r#". farm/env; api() { curl -sS -H "Authorization: Bearer $LOCKSTEP_TOKEN" "$LOCKSTEP_SERVER/v1/$@"; }"#;
    let start =
        |edit: &str| farm.shell(&format!("{api}; api snapshots -T saved | sed '{edit}' | api clusters --json @-"));
    let refusal = start(&format!(r#"s|"stored":"[0-9a-f]*"|"local":{:?}|"#, farm.path("note")));
    assert!(refusal.contains("must be uploaded") && start("").contains(r#""clock_ns":1000000000,"#), "{refusal}");
    // Another build's has another digest in its header, and is whole.
    farm.shell("mkdir unpacked; tar xf saved -C unpacked");
    let own = fs::read_dir(farm.path("unpacked/snapshots/0")).unwrap().next().unwrap().unwrap().path();
    let mut other = fs::read(&own).unwrap();
    other[16] ^= 64;
    fs::remove_file(own).unwrap();
    farm.write(&format!("unpacked/snapshots/0/{}", blake3::hash(&other)), other);
    farm.shell("cd unpacked; tar cf ../older lockstep-saved.json; rm lockstep-saved.json; tar rf ../older *");
    let refusal = farm.lockstep(&["start", "older"]).exits(2).stderr;
    assert!(refusal.contains("snapshot") && refusal.contains("lockstep logs older"), "{refusal}");
    assert_eq!(farm.lockstep(&["status", "--json"]).json_lines().len(), 3);
    assert_eq!(farm.lockstep(&["logs", "older", "m"]).ok(), "a secret");
    let replayed = farm.lockstep(&["replay", "older", "--until", "1s"]).ok();
    assert_eq!(farm.lockstep(&["logs", &replayed, "m"]).ok(), "a secret");
}

/// The file has format 1, and never changes. Its member printed a file and a line of errors, and was frozen at 1 s.
#[test]
fn a_cluster_that_60a10b8a_saved_still_gives_its_episode_and_output() {
    let farm = Farm::up(1);
    farm.shell(&format!("gunzip < {:?} > saved", repository("crates/cli/tests/stored/cluster-60a10b8a.tar.gz")));
    let refusal = farm.lockstep(&["start", "saved"]).exits(2).stderr;
    assert!(refusal.contains("build") && refusal.contains("lockstep logs saved"), "{refusal}");
    let has_output = |source: &str| {
        let lines = farm.lockstep(&["logs", source]).ok();
        assert!(lines.contains("from a file") && lines.contains("aside"), "{lines}");
    };
    has_output("saved");
    farm.lockstep(&["explain", "saved"]).ok();

    farm.shell("mkdir unpacked; tar xf saved -C unpacked; mv unpacked/snapshots/0/* snapshot");
    let snapshot =
        lockstep_agent::snapshot::Snapshot::open(fs::File::open(farm.path("snapshot")).unwrap(), None).unwrap();
    let episode: lockstep_episode::Episode = serde_json::from_str(&farm.read("unpacked/episode.json")).unwrap();
    assert_eq!((snapshot.summary.clock_ns, &snapshot.summary.as_it_ran.faults), (SECOND_NS, &episode.faults));
    snapshot.write_output(&farm.path("")).unwrap();
    assert_eq!([farm.read("m.stdout"), farm.read("m.stderr")], ["from a file\n", "aside\n"]);
    assert!(episode.members[0].command[3].starts_with("cat /note") && episode.to_toml().contains("freeze"));
}

/// It was spread over two hosts, counted from set-up, and was paused at 2 s. The file never changes.
#[test]
fn a_cluster_that_9b1f49ad_saved_is_read_as_its_manual_says_and_refuses_to_run() {
    let farm = Farm::up(2);
    farm.shell(&format!("gunzip < {:?} > saved", repository("crates/cli/tests/stored/cluster-9b1f49ad.tar.gz")));
    assert_eq!(farm.shell("tar xf saved; cat m.stdout n.stderr"), "from a file\naside\n");
    let episode: lockstep_episode::Episode = serde_json::from_str(&farm.read("episode.json")).unwrap();
    assert_eq!(episode.faults[0].at_ns, 1_005_000_000);
    let lines = farm.lockstep(&["logs", "saved"]).ok();
    for line in ["0.003183 n | aside", "0.003640 m | from a file", "1.005000   ! freeze = \"n\""] {
        assert!(lines.contains(line), "{lines}");
    }
    assert!(farm.lockstep(&["explain", "saved"]).ok().contains("kept covered 2.00s"));
    assert!(farm.read(&farm.lockstep(&["timeline", "saved"]).ok()).contains("freeze"));
    for (words, why) in
        [(&["start", "saved"][..], "only that build"), (&["replay", "saved", "--until", "2s"], "version")]
    {
        let refusal = farm.lockstep(words).exits(2).stderr;
        assert!(refusal.contains(why), "{refusal}");
    }
    assert!(farm.lockstep(&["status", "--json"]).json_lines().is_empty());
}

#[test]
fn the_start_of_a_saved_cluster_outlasts_a_controller_that_hangs_up_first() {
    let nodes = Nodes::new(1);
    let (mut controller, _agent) = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1));
    nodes.write("e.toml", "[[member]]\nname = 'm'\ncommand = ['sleep', '100']");
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    nodes.lockstep(&["save", &id, "saved"]).ok();
    kill(&mut controller);
    let dying = TcpListener::bind(nodes.controller_address(0)).unwrap();
    let mut start = spawn(nodes.command(&["start", "saved"]));
    let is_agents = |caller: &TcpStream| {
        let mut first = String::new();
        BufReader::new(caller).read_line(&mut first).is_err() || first.contains("/link/")
    };
    dying.incoming().flatten().find(|caller| !is_agents(caller));
    drop(dying);
    let _controller = nodes.controller(0, &["--data", "data"]);
    assert!(start.0.wait().unwrap().success());
}
