//! What a farm has confirmed stays, whatever happens to its two stores, and what it cannot give back it names.

use crate::support::nodes::{Nodes, TOKEN, leaver, napper};
use crate::support::{eventually, files_in};
use rustix::process::Signal;
use serde_json::Value;
use std::{fs, io::Write, net::TcpStream, path::PathBuf};

const DATA: &[&str] = &["--data", "data"];

fn result_file(nodes: &Nodes, report: &Value, kind: &str) -> PathBuf {
    let files = files_in(nodes.path("data/objects/v1/results").join(report["cluster"].as_str().unwrap()));
    files.into_iter().find(|file| file.file_name().unwrap().to_str().unwrap().starts_with(kind)).unwrap()
}

/// Replaces some text with as many bytes.
fn alter(path: PathBuf, text: &str, with: &str) {
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(text.len()).rposition(|window| window == text.as_bytes()).unwrap();
    bytes[at..at + text.len()].copy_from_slice(with.as_bytes());
    fs::write(path, bytes).unwrap();
}

#[test]
fn an_older_backup_changes_no_result_that_was_confirmed() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, DATA), nodes.agent("a", 4));
    let waiter = "warp = 'off'\n[[member]]\nname = 'm'\nverdict = true\n\
                  command = ['sh', '-c', 'echo confirmed; until [ -e /go ]; do sleep 0.05; done']";
    nodes.submit("batch", waiter, &[]);
    let started = nodes.start(waiter);
    let ids = eventually("both are running", || {
        let running =
            nodes.lockstep(&["status", "--json"]).json_lines().into_iter().filter(|it| it["state"] == "running");
        Some(running.map(|it| it["id"].as_str().unwrap().to_owned()).collect::<Vec<_>>()).filter(|ids| ids.len() == 2)
    });
    let back_up = |name| nodes.lockstep(&["backup", "--data", "data", name]).ok();
    back_up("old");
    for id in &ids {
        nodes.lockstep(&["exec", id, "m", "--", "touch", "/go"]);
    }
    let confirmed = || {
        let [report] = &nodes.collect("batch", 0)[..] else { panic!() };
        assert_eq!(nodes.stdout("batch", "m"), "confirmed\n");
        (report.clone(), nodes.lockstep(&["wait", &started, "--json"]).json(), nodes.lockstep(&["logs", &started]).ok())
    };
    let before = confirmed();
    eventually("the agent has let go", || files_in(nodes.parts_folder("a")).is_empty().then_some(()));

    back_up("right");
    for backup in ["old", "right"] {
        nodes.lockstep(&["restore", "--data", "data", backup]).ok();
        nodes.leader(&[0]);
        nodes.await_host("a", "state", "up");
        assert_eq!(confirmed(), before);
    }
}

#[test]
fn collect_gives_all_that_is_intact_and_names_the_rest() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, DATA), nodes.agent("a", 2));
    nodes.submit("batch", &leaver("e", 100_000, 0), &["--repeat", "10"]);
    let reports = nodes.collect("batch", 0);
    fs::remove_dir_all(nodes.path("out")).unwrap();

    fs::remove_dir_all(result_file(&nodes, &reports[0], "output").parent().unwrap()).unwrap();
    fs::remove_file(result_file(&nodes, &reports[1], "output")).unwrap();
    fs::remove_file(result_file(&nodes, &reports[2], "ending")).unwrap();
    alter(result_file(&nodes, &reports[3], "output"), "woke\n", "wake\n");
    alter(result_file(&nodes, &reports[4], "output"), "m.stdout", "n.stdout");
    alter(result_file(&nodes, &reports[5], "ending"), "pass", "fail");
    fs::copy(result_file(&nodes, &reports[9], "output"), result_file(&nodes, &reports[6], "output")).unwrap();

    let collected = nodes.lockstep(&["collect", "batch", "--junit", "junit.xml"]).exits(3);
    for (index, report) in reports.iter().enumerate() {
        let (folder, cluster) = (report["folder"].as_str().unwrap(), report["cluster"].as_str().unwrap());
        let output = fs::read_to_string(nodes.path(folder).join("m.stdout")).ok();
        assert_eq!(output.as_deref(), (index >= 7).then_some("woke\n"), "{index}");
        assert_eq!(collected.stderr.contains(cluster), index < 7, "{index}: {}", collected.stderr);
    }
    assert!(nodes.read("junit.xml").contains("errors=\"7\""), "{}", nodes.read("junit.xml"));
    nodes.lockstep(&["logs", reports[3]["cluster"].as_str().unwrap()]).exits(3);

    let chunk = eventually("the verdicts are packed", || files_in(nodes.path("data/objects/v1/batches")).pop());
    alter(chunk, "pass", "fail");
    eventually("the chunk is read", || {
        nodes.lockstep(&["collect", "batch"]).exits(3).stderr.contains("verdict 9").then_some(())
    });
    nodes.lockstep(&["cancel", "batch", "--delete"]).ok();
    eventually("the chunk has gone", || files_in(nodes.path("data/objects/v1/batches")).is_empty().then_some(()));
}

#[test]
fn a_small_verdict_is_one_object_and_no_part_of_it_can_be_altered_unseen() {
    let nodes = Nodes::new(1);
    let (_controller, _agent) = (nodes.controller(0, DATA), nodes.agent("a", 2));
    nodes.submit("batch", &napper("e", 0.0, 0), &["--repeat", "5"]);
    let reports = nodes.collect("batch", 0);
    fs::remove_dir_all(nodes.path("out")).unwrap();
    assert_eq!(files_in(nodes.path("data/objects/v1/results")).len(), 5);
    let ending = |nth: usize| result_file(&nodes, &reports[nth], "ending");
    alter(ending(0), "\"version\":1", "\"version\":0");
    alter(ending(1), "\"ended\"", "\"Ended\"");
    alter(ending(2), "\"pass\"", "\"fail\"");
    let mut bytes = fs::read(ending(3)).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    fs::write(ending(3), bytes).unwrap();
    let [intact] = &nodes.collect("batch", 3)[..] else { panic!("not just one is intact") };
    assert_eq!(intact["cluster"], reports[4]["cluster"]);
    assert_eq!(nodes.read(&format!("{}/m.stdout", intact["folder"].as_str().unwrap())), "woke\n");
}

#[test]
fn a_controller_that_is_stopped_leaves_no_half_of_an_upload() {
    let nodes = Nodes::new(1);
    let mut controller = nodes.controller(0, DATA);
    let (mut upload, digest) = (TcpStream::connect(nodes.controller_address(0)).unwrap(), "0".repeat(64));
    let head =
        format!("PUT /v1/files/{digest} HTTP/1.0\r\nAuthorization: Bearer {TOKEN}\r\nContent-Length: 99000000\r\n\r\n");
    upload.write_all(&[head.as_bytes(), &vec![0; 12 << 20]].concat()).unwrap();
    eventually("its first part is stored", || files_in(nodes.path("data/objects/v1/files")).pop());
    controller.signal(Signal::TERM);
    controller.0.wait().unwrap();
    assert_eq!(files_in(nodes.path("data/objects/v1/files")), [] as [PathBuf; 0]);
}

#[test]
fn batches_and_clusters_go_on_by_themselves_once_their_objects_are_back() {
    let nodes = Nodes::new(1);
    let (controller, _agent) = (nodes.controller(0, DATA), nodes.agent("a", 2));
    nodes.write("e.toml", napper("e", 0.2, 0)).write("given", "");
    let [kept, removed] = [(); 2].map(|()| nodes.lockstep(&["start", "e.toml", "--until", "100ms"]).ok());
    nodes.lockstep(&["drain", "a"]).ok();
    nodes.submit("batch", &(napper("e", 0.0, 0) + "files = { '/given' = 'given' }"), &["--repeat", "5"]);
    drop(controller);
    nodes.shell("mkdir away; mv data/objects/v1 away");
    let _controller = nodes.controller(0, DATA);
    nodes.await_host("a", "state", "draining");
    nodes.lockstep(&["drain", "a", "--undo"]).ok();
    let waits_for = |words: &str| nodes.batch("batch")["waiting_for"].as_str().unwrap().contains(words);
    assert!(waits_for("is missing") && nodes.lockstep(&["status", &kept]).exits(3).stderr.contains("is missing"));
    nodes.lockstep(&["rm", &removed]).ok();

    // All but the upload.
    nodes.shell("mkdir -p data/objects/v1/files; cp $(grep -l members away/v1/files/*) data/objects/v1/files");
    eventually("it waits for the upload", || waits_for("the file").then_some(()));
    nodes.shell("cp -an away/v1/files data/objects/v1");
    eventually("it has ended", || (nodes.batch("batch")["state"] == "finished").then_some(()));
    assert_eq!(nodes.collect("batch", 0).len(), 5);
    assert_eq!(nodes.status(&kept)["state"], "paused");
    nodes.lockstep(&["resume", &kept]);
    nodes.lockstep(&["wait", &kept]).ok();
    eventually("the agent has let go", || files_in(nodes.parts_folder("a")).is_empty().then_some(()));
}

#[test]
fn a_batch_waits_for_a_file_that_goes_missing_under_its_leader() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, DATA);
    nodes.write("given", "unusual");
    nodes.submit("batch", &(napper("e", 0.0, 0) + "files = { '/given' = 'given' }"), &["--repeat", "5"]);
    nodes.shell("mkdir away; mv $(grep -l unusual data/objects/v1/files/*) away");
    let _agent = nodes.agent("a", 2);
    let waits = |batch: &Value| batch["waiting_for"].as_str().is_some_and(|why| why.contains("is missing"));
    let batch = eventually("it waits or ends", || {
        Some(nodes.batch("batch")).filter(|it| waits(it) || it["state"] != "running")
    });
    assert_eq!(batch["cluster_failed"], 0);
    nodes.write("other.toml", napper("other", 0.0, 0)).lockstep(&["run", "other.toml"]).ok();
    nodes.shell("mv away/* data/objects/v1/files");
    assert!(nodes.collect("batch", 0).iter().all(|report| report["flaky"] == false));
}
